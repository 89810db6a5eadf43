//! `tiermem-verify chaos`

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use tiermem_verify::chaos::{ChaosOptions, Fault, run_chaos};

use super::common::{BinaryArgument, print_verdict, run_until_signal};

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
