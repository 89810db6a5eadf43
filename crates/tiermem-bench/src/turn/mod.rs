//! `tiermem-bench turn`: the throughput and latency of agent turns, each a recall and a commit.

mod content;
mod generator;
pub mod peers;
mod report;
mod store;
#[cfg(test)]
mod tests;
mod tiermem_store;
mod usage;
mod verifier;
mod workload;

use std::io::Write;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::cluster::{self, ClusterArguments, run_until_signal};
use crate::host::Hardware;
use crate::run_arguments::RunArguments;
pub(crate) use content::{PRELOAD_BYTES, estimate_recent_bytes};
pub(crate) use generator::{Load, generate_load};
pub use peers::exec::{ExecArguments, run_program};
use peers::{Comparison, PeerArguments};
use report::TurnReport;
use store::Store;
pub(crate) use tiermem_store::TiermemStore;
use usage::Usage;
pub(crate) use workload::{Turn, Workload, ZIPF_EXPONENT};

/// The options of `turn`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("10s")))]
pub struct TurnArguments {
    /// Closed loop: the number of clients that each run one turn at a time
    #[arg(long, value_name = "COUNT", default_value = "1024")]
    concurrency: NonZeroUsize,
    /// Open loop: the mean number of turns that start each second
    #[arg(long, conflicts_with = "concurrency", value_parser = parse_rate)]
    rate: Option<f64>,
    /// The length of the measurement
    #[arg(long, default_value = "15s", value_parser = cluster::parse_positive_duration)]
    duration: Duration,
    /// The time under load before the measurement
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = cluster::parse_duration)]
    warmup: Duration,
    /// The number of groups; each is preloaded with 150 KiB
    #[arg(long, value_name = "COUNT", default_value = "20000")]
    groups: NonZeroUsize,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    peers: PeerArguments,
}

/// The options that differ between the measured systems.
#[derive(Clone, Copy)]
struct LoadOptions {
    concurrency: NonZeroUsize,
    duration: Duration,
}

pub(crate) fn parse_rate(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    ensure!((0.01..=1e7).contains(&rate), "the rate must be between 0.01 and 10,000,000");
    Ok(rate)
}

/// Runs the benchmark. Fails after the report if an answer was wrong or no turn completed.
pub fn run_benchmark(arguments: &TurnArguments, output: &mut dyn Write) -> Result<()> {
    let seed = arguments.run.resolve_seed();
    let group_count = arguments.groups.get();
    let cpus = arguments.cluster.assign_cpus()?;
    let peers = peers::prepare_peers(arguments)?;
    let (report, verdict) =
        arguments.cluster.run_with_cluster(arguments.run.timeout, async |cluster| {
            let store = TiermemStore::new(&cluster.client, group_count);
            let workload = Workload::new(store, seed, group_count)?;
            let result = run_until_signal(async {
                preload_workload(arguments, seed, &workload).await?;
                let mut tracker = None;
                let read_usage = async || usage::read_cluster_usage(cluster, &mut tracker).await;
                let hardware = cluster.hardware.clone();
                let options = LoadOptions {
                    concurrency: arguments.concurrency,
                    duration: arguments.duration,
                };
                measure_workload(arguments, seed, options, &workload, hardware, read_usage).await
            })
            .await;
            if cluster.local.is_none()
                && let Err(error) = run_until_signal(workload.delete_groups()).await
            {
                eprintln!(
                    "warning: cannot delete the namespaces \"bench-*\" of this run: {error:#}"
                );
            }
            result
        })?;
    let mut comparison = Comparison::new(report);
    let verdict = verdict
        .and_then(|()| peers::measure_peers(&peers, arguments, seed, &cpus, &mut comparison));
    crate::write_report(output, &comparison, arguments.run.json)?;
    verdict
}

async fn preload_workload(
    arguments: &TurnArguments,
    seed: u64,
    workload: &Arc<Workload<impl Store>>,
) -> Result<()> {
    eprintln!("preloading {} groups with seed {seed}", arguments.groups);
    workload.preload_groups().await
}

/// Returns the report, and a verdict that is an error if an answer was wrong or no turn completed.
async fn measure_workload(
    arguments: &TurnArguments,
    seed: u64,
    LoadOptions { concurrency, duration }: LoadOptions,
    workload: &Arc<Workload<impl Store>>,
    hardware: Hardware,
    read_usage: impl AsyncFnMut() -> Usage,
) -> Result<(TurnReport, Result<()>)> {
    let TurnArguments { groups, warmup, .. } = *arguments;
    let load = match arguments.rate {
        Some(rate) => Load::OpenLoop { rate },
        None => Load::ClosedLoop { concurrency: concurrency.get() },
    };
    eprintln!("warming up for {warmup:?}, then measuring for {duration:?}");
    let start_time = Instant::now() + warmup;
    let window = start_time..start_time + duration;
    let server_cpus = hardware.server_cpus.as_deref().unwrap_or_default();
    let (measurements, machine_usage, usage) = tokio::join!(
        generate_load(workload.clone(), load, seed, window.clone()),
        usage::measure_machine_usage(server_cpus, window.clone()),
        usage::measure_usage(read_usage, window)
    );
    let measurements = measurements?;

    eprintln!("verifying all groups");
    let verification = workload.verify_groups().await;
    let turn_count = measurements.completed_turn_count;
    let divide_by_turns =
        |total: Option<u64>| Some(total.filter(|_| turn_count > 0)? as f64 / turn_count as f64);
    let machine_cpu_time_us = (machine_usage.cpu_time_us.zip(usage.generator_cpu_time_us))
        .map(|(machine_us, generator_us)| machine_us.saturating_sub(generator_us));
    let report = TurnReport {
        seed,
        group_count: groups.get(),
        load,
        warmup_s: warmup.as_secs_f64(),
        duration_s: duration.as_secs_f64(),
        turn_count,
        turns_per_second: turn_count as f64 / duration.as_secs_f64(),
        unsent_turn_count: measurements.unsent_turn_count,
        recall: measurements.recall.compute_summary(),
        commit: measurements.commit.compute_summary(),
        turn: measurements.turn.compute_summary(),
        errors: workload.errors.get_count(),
        wrong_answers: workload.wrong_answers.get_count(),
        server_cpu_us_per_turn: divide_by_turns(usage.server_cpu_time_us),
        machine_cpu_us_per_turn: divide_by_turns(machine_cpu_time_us),
        context_switches_per_turn: divide_by_turns(machine_usage.context_switch_count),
        system_calls_per_turn: divide_by_turns(machine_usage.system_call_count),
        generator_cpu_us_per_turn: divide_by_turns(usage.generator_cpu_time_us),
        disk_bytes_per_turn: divide_by_turns(usage.server_written_bytes),
        device_bytes_per_turn: divide_by_turns(usage.device_written_bytes),
        hardware,
    };
    let verdict = check_report(&report).and(verification);
    Ok((report, verdict))
}

fn check_report(report: &TurnReport) -> Result<()> {
    let TurnReport { wrong_answers, turn_count, duration_s, .. } = *report;
    ensure!(wrong_answers == 0, "{wrong_answers} answers were wrong");
    ensure!(turn_count > 0, "no turn completed in the measurement window of {duration_s} s");
    Ok(())
}
