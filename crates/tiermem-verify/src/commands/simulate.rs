//! `tiermem-verify simulate`

use std::num::NonZero;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tiermem_proto::fault::{self, Bug};
use tiermem_verify::simulation::{CoveragePoint, RunSummary, run_seed};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once [default: the number of cores]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Plants a bug, such as skipped-fsync, to show that the checks catch it.
    #[arg(long, value_name = "BUG")]
    plant: Option<Bug>,
    /// Prints the elapsed time of each passing seed, and what it has exercised.
    #[arg(long)]
    verbose: bool,
}

/// Prints the simulated time since the first message.
fn write_simulated_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    thread_local!(static START: tokio::time::Instant = tokio::time::Instant::now());
    write!(writer, "{:8.3}", START.with(tokio::time::Instant::elapsed).as_secs_f64())
}

pub fn run(arguments: &Arguments) -> Result<()> {
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::from_default_env())
        .with_timer(write_simulated_time as fn(&mut Writer<'_>) -> std::fmt::Result)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let (next_offset, summaries) = (AtomicU64::new(0), Mutex::new(Vec::new()));
    let run_seeds = || {
        fault::plant(arguments.plant);
        while let offset = next_offset.fetch_add(1, Ordering::Relaxed)
            && offset < arguments.count
        {
            let seed = arguments.seed.wrapping_add(offset);
            let _span = tracing::error_span!("run", seed).entered();
            let start_time = std::time::Instant::now();
            match run_seed(seed) {
                Ok(summary) => {
                    if arguments.verbose {
                        let seconds = start_time.elapsed().as_secs_f64();
                        println!("seed {seed} passed in {seconds:.2} s: {:?}", summary.coverage);
                    }
                    summaries.lock().push(summary);
                }
                Err(error) => println!("seed {seed} failed: {error:#}"),
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count.get()).for_each(|_| drop(scope.spawn(run_seeds))));

    let summaries = summaries.into_inner();
    let sum = |get: fn(&RunSummary) -> u64| summaries.iter().map(get).sum::<u64>();
    let failure_count = arguments.count - summaries.len() as u64;
    println!(
        "{} commits, {} reads, {} moves, {} splits, {} joins, {} drains and {} faults ({} of the \
         control leader) in {} simulated seconds; history hash {:016x}",
        sum(|summary| summary.commit_count),
        sum(|summary| summary.read_count),
        sum(|summary| summary.move_count),
        sum(|summary| summary.split_count),
        sum(|summary| summary.join_count),
        sum(|summary| summary.drain_count),
        sum(|summary| summary.fault_count),
        sum(|summary| summary.control_failure_count),
        sum(|summary| summary.duration.as_secs()),
        summaries.iter().fold(0, |hash, summary| hash ^ summary.history_hash),
    );
    println!(
        "{} partly cold groups and {} whole reads of trimmed traces",
        sum(|summary| summary.partly_cold_group_count),
        sum(|summary| summary.trimmed_read_count),
    );
    for (point, description) in CoveragePoint::ALL {
        let counts = summaries.iter().filter_map(|summary| summary.coverage.get(point));
        println!("{} {description}, in {} runs", counts.clone().sum::<u64>(), counts.count());
    }
    println!("{} passed, {failure_count} failed", summaries.len());
    ensure!(failure_count == 0, "replay a seed with RUST_LOG=info and --seed to see its events");
    Ok(())
}
