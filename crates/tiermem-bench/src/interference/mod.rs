//! `tiermem-bench interference`: the latency of a victim tenant while a node is slow or lost, or
//! while a neighbor tenant overloads the cluster.
//!
//! Each case has its own cluster. The victim runs open-loop turns and month-old reads through a
//! quiet period, the disturbance, a recovery period and a second quiet period.

mod case;
mod disk_fault;
mod faults;
mod import;
mod monitor;
mod neighbors;
mod network_fault;
mod report;
mod run;
mod targets;
mod victim;

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::{Value, json};

use crate::cluster::{ClusterArguments, parse_duration, parse_positive_duration};
use crate::delay;
use crate::run_arguments::RunArguments;
use crate::turn::parse_rate;
use case::Case;

/// Names the one case of a process that runs in its own network namespace.
const CASE_VARIABLE: &str = "TIERMEM_BENCH_CASE";

/// The options of `interference`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("10s")))]
pub struct InterferenceArguments {
    /// The cases to run [default: all]
    #[arg(long = "case", value_name = "CASE,...", value_delimiter = ',')]
    cases: Vec<Case>,
    /// The victim's turns each second [default: a quarter of the saturation rate; node-loss: 70%;
    /// cold-scan: a twentieth of --groups]
    #[arg(long, value_parser = parse_rate)]
    rate: Option<f64>,
    /// The turns each second at saturation [default: measured in each case]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    saturation_rate: Option<f64>,
    /// The victim's first reads of month-old files each second
    #[arg(long, value_name = "RATE", default_value = "20", value_parser = parse_rate)]
    month_old_rate: f64,
    /// The number of groups on which the victim runs turns
    #[arg(long, value_name = "COUNT", default_value = "2000")]
    groups: NonZeroUsize,
    /// The clients of the neighbor tenant, which also scale its data [default: as in the case]
    #[arg(long, value_name = "COUNT")]
    clients: Option<NonZeroUsize>,
    /// The time under load before the first quiet period
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    warmup: Duration,
    /// The length of the quiet periods before and after the disturbance
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_positive_duration)]
    quiet: Duration,
    /// The length of the disturbance; a join, a drain and the uploads last until they are complete
    #[arg(long, default_value = "30s", value_parser = parse_positive_duration)]
    duration: Duration,
    /// The time between the end of the disturbance and the second quiet period
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_positive_duration)]
    recovery: Duration,
    /// The node to disturb [default: the one that leads the most shards]
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// The number of nodes [default: 5; drain: 6]
    #[arg(long, value_name = "COUNT", conflicts_with = "endpoints")]
    nodes: Option<usize>,
    /// The Unix time at which the disturbance starts. With --endpoints, you inject the fault of a
    /// node then, and remove it after --duration [default: as soon as possible, and printed]
    #[arg(long, value_name = "SECONDS")]
    onset_time: Option<u32>,
    /// For slow-disk: a cgroup with the io or blkio controller, in which a child may be created
    #[arg(long, value_name = "DIR", conflicts_with = "endpoints")]
    cgroup: Option<PathBuf>,
    /// The addresses of `tiermem-bench tcp-reference` on the machines behind --endpoints
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    tcp_reference: Vec<String>,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl InterferenceArguments {
    fn get_client_count(&self, case: Case) -> Option<usize> {
        case.get_client_count().map(|count| self.clients.map_or(count, NonZeroUsize::get))
    }

    fn compute_traffic_duration(&self) -> Duration {
        self.warmup + 2 * self.quiet + self.duration + self.recovery
    }
}

/// A case needs something that this machine or these options do not provide.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unsupported(String);

/// Runs the cases. Fails after the report if a case has failed or given a wrong answer, or if a
/// case that `--case` names is unsupported.
pub fn run_benchmark(arguments: &InterferenceArguments, output: &mut dyn Write) -> Result<()> {
    let cases = match std::env::var(CASE_VARIABLE) {
        Ok(name) => vec![Case::from_str(&name, false).map_err(anyhow::Error::msg)?],
        Err(_) if arguments.cases.is_empty() => Case::value_variants().to_vec(),
        Err(_) => arguments.cases.clone(),
    };
    ensure!(
        cases.len() == 1 || !arguments.cluster.has_endpoints() && arguments.onset_time.is_none(),
        "--endpoints and --onset-time require exactly one --case"
    );
    let (mut reports, mut failures) = (Vec::new(), Vec::new());
    for case in cases {
        let mut text = Vec::new();
        let report = run_case(arguments, case, &mut text).unwrap_or_else(|error| {
            let is_skipped = error.is::<Unsupported>() && arguments.cases.is_empty();
            let key = if is_skipped { "skipped" } else { "error" };
            text = format!("{}: {key}: {error:#}\n\n", case.get_name()).into_bytes();
            json!({"case": case, key: format!("{error:#}")})
        });
        let error = report["error"].as_str();
        failures.extend(error.map(|error| format!("{}: {error}", case.get_name())));
        reports.push(report);
        if !arguments.run.json {
            output.write_all(&text)?;
        }
    }
    if arguments.run.json {
        writeln!(output, "{:#}", json!({"cases": reports}))?;
    }
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(())
}

/// Returns the JSON report, and writes the readable one to `text`.
fn run_case(arguments: &InterferenceArguments, case: Case, text: &mut Vec<u8>) -> Result<Value> {
    if case.has_network_fault() && !arguments.cluster.has_endpoints() && !delay::is_in_namespace() {
        return run_case_in_namespace(case, text);
    }
    // A run pins its thread to the CPUs of the generator, so each case needs a new thread.
    let run = || run::measure_case(arguments, case);
    let report = std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    writeln!(text, "{report}")?;
    Ok(serde_json::to_value(report)?)
}

/// Repeats the command line of this process for `case` alone, in a new network namespace.
fn run_case_in_namespace(case: Case, text: &mut Vec<u8>) -> Result<Value> {
    let mut command = delay::create_namespace_command()?;
    let command = command.env(CASE_VARIABLE, case.get_name()).stderr(Stdio::inherit());
    let child = command.output().context(Unsupported("cannot run unshare".into()))?;
    ensure!(!child.stdout.is_empty(), Unsupported("cannot create a network namespace".into()));
    *text = child.stdout;
    Ok(match serde_json::from_slice::<Value>(text) {
        Ok(mut report) => report["cases"][0].take(),
        Err(_) => json!({"error": (!child.status.success()).then(|| child.status.to_string())}),
    })
}
