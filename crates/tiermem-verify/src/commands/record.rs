//! `tiermem-verify record`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tiermem_security::CredentialArguments;
use tiermem_verify::chaos::{RecordOptions, run_recording};

use super::common::{print_verdict, run_until_signal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The client endpoints of the cluster.
    #[arg(long, value_name = "HOST:PORT,...")]
    endpoints: String,
    /// Selects the requests.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The duration of the traffic.
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The limit of the wait for a healthy cluster after the traffic.
    #[arg(long, default_value = "3m", value_parser = humantime::parse_duration)]
    recovery_timeout: Duration,
    /// Writes the history to this file, one JSON event a line.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    access: CredentialArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { endpoints, seed, duration, recovery_timeout, output, access } = arguments;
    let credentials = access.resolve()?;
    let options =
        RecordOptions { endpoints, credentials, seed, duration, recovery_timeout, output };
    let results = run_until_signal(run_recording(&options))?;
    let passed_count = results.iter().flatten().count() as u64;
    print_verdict(passed_count, &results.into_iter().filter_map(Result::err).collect::<Vec<_>>());
    Ok(())
}
