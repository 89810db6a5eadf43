//! `tiermem-verify failover`

use std::num::NonZero;

use anyhow::{Result, ensure};
use tiermem_verify::chaos::{FailoverOptions, LeaderFault, measure_failover};

use super::common::{BinaryArgument, run_until_signal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of trials of each fault.
    #[arg(long, default_value = "20")]
    trials: NonZero<usize>,
    /// Selects the leaders and the times of the faults.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The kinds of fault, separated by commas.
    #[arg(long, value_delimiter = ',', default_value = "kill,pause,cut")]
    faults: Vec<LeaderFault>,
    #[command(flatten)]
    binary: BinaryArgument,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let reports = run_until_signal(measure_failover(&FailoverOptions {
        binary: arguments.binary.resolve_path()?,
        seed: arguments.seed,
        trial_count: arguments.trials.get(),
        faults: arguments.faults,
    }))?;
    println!("fault      samples  p50 ms  p99 ms  max ms  longest call ms  client errors");
    let mut errors = Vec::new();
    for (fault, mut report) in reports {
        report.outages.sort();
        let sample_count = report.outages.len();
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| report.outages[(sample_count * percent).div_ceil(100) - 1].as_millis());
        println!(
            "{:9}  {sample_count:7}  {p50:6}  {p99:6}  {max:6}  {:15}  {:13}",
            format!("{fault:?}").to_lowercase(),
            report.longest_call.as_millis(),
            report.errors.len()
        );
        errors.extend(report.errors);
    }
    ensure!(errors.is_empty(), "the client returned errors, the first: {}", errors[0]);
    Ok(())
}
