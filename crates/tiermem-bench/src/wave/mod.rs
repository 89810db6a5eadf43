//! `tiermem-bench wave`: the recall latency of turns while a large share of the data is demoted.
//!
//! `files` describes the kinds of waves. With `--endpoints`, the servers must be empty and use the
//! configuration from `--print-config`.

pub(crate) mod churn;
pub(crate) mod dataset;
mod disk_probe;
pub(crate) mod files;
mod io;
mod monitor;
mod plan;
pub(crate) mod probes;
pub(crate) mod report;
mod run;
pub(crate) mod traffic;

use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_config::{Config, SchedulerMode};

use crate::cluster::{ClusterArguments, parse_duration, parse_positive_duration, run_until_signal};
use crate::profile::GATE_BYTES_PER_SECOND;
use crate::run_arguments::RunArguments;
use crate::turn;
pub(crate) use files::WaveKind;
use run::Run;

const SATURATION_CONCURRENCY: usize = 128;
const SETUP_TIMEOUT: Duration = Duration::from_secs(900);

/// The options of `wave`.
#[derive(Debug, clap::Args)]
pub struct WaveArguments {
    /// What becomes due
    #[arg(long, value_enum, default_value = "cooling")]
    kind: WaveKind,
    /// The I/O scheduler of the servers: feedback, fixed or off [default: as configured]
    #[arg(long, value_name = "MODE")]
    scheduler: Option<SchedulerMode>,
    /// The payload bytes that become due; the default takes 60 s at the rate of the gate
    #[arg(long, value_name = "SIZE", default_value = "8.34GB", value_parser = parse_wave_size)]
    wave_size: ByteSize,
    /// The percentage of the stored bytes and objects that becomes due
    #[arg(long, default_value = "30", value_parser = clap::value_parser!(u64).range(1..=100))]
    wave_percent: u64,
    /// Turns each second [default: a quarter of the measured saturation rate, at least 2000]
    #[arg(long, value_parser = turn::parse_rate)]
    rate: Option<f64>,
    /// The number of groups that run turns
    #[arg(long, value_name = "COUNT", default_value = "20000")]
    groups: NonZeroUsize,
    /// The `policy.upload_delay` of the servers [default: 30s for a cooling wave, otherwise 6h]
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    upload_delay: Option<Duration>,
    /// The nodes that share the gate and the `scheduler.rate` of one disk [default: all local nodes, or 1]
    #[arg(long, value_name = "COUNT")]
    nodes_per_disk: Option<NonZeroU32>,
    /// The time under load before the quiet period [default: twice --upload-delay for a cooling wave, otherwise 20s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    warmup: Option<Duration>,
    /// The length of the quiet periods before and after the wave
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_positive_duration)]
    quiet: Duration,
    /// Read this many month-old files of each of 16 KiB, 256 KiB and 1 MiB, and through new clients
    #[arg(long, value_name = "COUNT", default_value = "0")]
    probes: usize,
    /// The addresses of `tiermem-bench tcp-reference` on the machines behind --endpoints
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    tcp_reference: Vec<String>,
    /// The limit for freeing the space and reaching the cost gate, after the last migration
    /// [default: 60s, plus eight times its duration at the gate for a cooling wave without --kill-node]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    reclamation_timeout: Option<Duration>,
    /// Kill one node when half of the wave has migrated; with --endpoints, ask for it then
    #[arg(long)]
    kill_node: bool,
    /// Overrides `cluster.failure_timeout`
    #[arg(long, value_name = "DURATION", value_parser = parse_positive_duration)]
    failure_timeout: Option<Duration>,
    /// Print the configuration that the servers behind --endpoints need, and exit
    #[arg(long)]
    print_config: bool,
    #[command(flatten)]
    run: RunArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

fn parse_wave_size(text: &str) -> Result<ByteSize> {
    let size = text.parse().map_err(anyhow::Error::msg)?;
    let range = ByteSize::mb(1)..=ByteSize::tb(10);
    ensure!(range.contains(&size), "the size must be between 1 MB and 10 TB");
    Ok(size)
}

impl WaveArguments {
    fn get_upload_delay(&self) -> Duration {
        self.upload_delay.unwrap_or(self.kind.get_default_upload_delay())
    }

    fn get_warmup(&self) -> Duration {
        self.warmup.unwrap_or(match self.kind {
            WaveKind::Cooling => 2 * self.get_upload_delay(),
            WaveKind::Upload => Duration::from_secs(20),
        })
    }

    fn get_reclamation_timeout(&self) -> Duration {
        let waits_for_each_node = self.kind == WaveKind::Cooling && !self.kill_node;
        let freeing_timeout = 8 * self.compute_gate_duration() * u32::from(waits_for_each_node);
        self.reclamation_timeout.unwrap_or(freeing_timeout + Duration::from_secs(60))
    }

    fn compute_stored_bytes(&self) -> u64 {
        self.wave_size.as_u64() * 100 / self.wave_percent
    }

    /// The duration of the wave at the rate of the gate.
    fn compute_gate_duration(&self) -> Duration {
        Duration::from_secs_f64(self.wave_size.as_u64() as f64 / GATE_BYTES_PER_SECOND)
    }
}

/// Runs the benchmark. Fails after the report if an answer was wrong.
pub fn run_benchmark(arguments: &WaveArguments, output: &mut dyn Write) -> Result<()> {
    let seed = arguments.run.resolve_seed();
    let mut config = match arguments.cluster.has_endpoints() {
        true => Config::default(),
        false => arguments.cluster.load_local_config()?,
    };
    plan::adjust_config(arguments, &mut config)?;
    if arguments.print_config {
        return Ok(output.write_all(config.to_toml().as_bytes())?);
    }
    let report = arguments.cluster.run_with_config(
        Some(config.clone()),
        arguments.run.timeout,
        async |cluster| {
            run_until_signal(Run::new(arguments, cluster, &config, seed)?.measure_wave()).await
        },
    )?;
    crate::write_report(output, &report, arguments.run.json)?;
    ensure!(report.wrong_answers == 0, "{} answers were wrong", report.wrong_answers);
    Ok(())
}
