//! `tiermem-verify chaos`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use tiermem_verify::chaos::{ChaosOptions, Fault, run_chaos};
use tokio::signal::unix::{SignalKind, signal};

/// Selects the server executable.
#[derive(clap::Args)]
pub struct BinaryArgument {
    /// The server executable [default: `tiermem` beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

impl BinaryArgument {
    pub fn resolve_path(&self) -> Result<PathBuf> {
        let default = std::env::current_exe()?.with_file_name("tiermem");
        let path = self.binary.clone().unwrap_or(default);
        ensure!(
            path.is_file(),
            "the server executable {path:?} does not exist; build the package `tiermem` with the \
             same profile, or pass --binary"
        );
        Ok(path)
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Selects the faults and the requests.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// No round begins after this time.
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The time in each round during which faults begin.
    #[arg(long, default_value = "50s", value_parser = humantime::parse_duration)]
    round_duration: Duration,
    /// The number of nodes.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(5..=9))]
    nodes: u8,
    /// The kinds of fault, separated by commas [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// An existing bucket instead of the bundled archive service, with keys from AWS_* variables.
    /// The faults of that service are left out, and the packs remain in the bucket.
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    archive_url: Option<String>,
    /// The service of --archive-url, unless it is Amazon S3.
    #[arg(long, value_name = "URL", requires = "archive_url")]
    archive_endpoint: Option<String>,
    #[command(flatten)]
    binary: BinaryArgument,
}

/// Runs `future` on a new runtime. SIGINT and SIGTERM drop it, which removes its cluster.
pub fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    runtime?.block_on(async {
        let mut terminations = signal(SignalKind::terminate())?;
        tokio::select! {
            result = future => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
            _ = terminations.recv() => bail!("interrupted by SIGTERM"),
        }
    })
}

/// Prints `failures` and the last line of the output, and exits with 1 if there is a failure.
pub fn print_verdict(passed_count: u64, failures: &[anyhow::Error]) {
    failures.iter().for_each(|failure| println!("{failure:#}"));
    println!("{passed_count} passed, {} failed", failures.len());
    if !failures.is_empty() {
        std::process::exit(1);
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut faults = arguments.faults.clone();
    if faults.is_empty() {
        faults.extend(Fault::value_variants());
        faults.retain(|fault| arguments.archive_url.is_none() || !fault.needs_bundled_archive());
    }
    let report = run_until_signal(run_chaos(&ChaosOptions {
        binary: arguments.binary.resolve_path()?,
        seed: arguments.seed,
        duration: arguments.duration,
        round_duration: arguments.round_duration,
        node_count: arguments.nodes.into(),
        faults,
        archive_url: arguments.archive_url.clone(),
        archive_endpoint: arguments.archive_endpoint.clone(),
    }))?;
    let counts = report.fault_counts.iter().map(|(fault, count)| format!("{fault:?} {count}"));
    println!("faults: {}", counts.collect::<Vec<_>>().join(", "));
    print_verdict(report.passed_count, report.failure.as_slice());
    Ok(())
}
