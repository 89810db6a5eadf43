//! `tiermem-bench methods`: log catch-up beside other ways to migrate a group that is written.
//!
//! Each trial moves a new group from NVMe to the archive beside one writer and one reader. All
//! methods run on the same [`LocalShard`], which states what is modelled.

mod migration;
mod shard;
mod traffic;

use std::fmt;
use std::io::Write;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::cluster::run_until_signal;
use crate::latency::{LatencyHistogram, LatencySummary};
use crate::run_arguments::RunArguments;
use migration::Method;
use shard::LocalShard;
use traffic::{Traffic, Workload};

/// The shortest time from the start of one commit to that of the next.
const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
const READ_PAUSE: Duration = Duration::from_millis(20);

/// The options of `methods`.
#[derive(Debug, clap::Args)]
pub struct MethodsArguments {
    /// The migrations for each method and workload
    #[arg(long, value_name = "COUNT", default_value = "10")]
    trials: NonZeroU32,
    #[command(flatten)]
    run: RunArguments,
}

/// The result of one method under one workload. Sizes, times and counts are means of the trials.
#[derive(Serialize)]
struct Row {
    workload: Workload,
    method: Method,
    completed_share: f64,
    abandoned_attempts: f64,
    completion_ms: f64,
    copied_bytes: f64,
    put_requests: f64,
    /// The live bytes that are not in the archive when the migration ends.
    remaining_bytes: f64,
    commit_count: f64,
    commit: Option<LatencySummary>,
}

#[derive(Serialize)]
struct MethodsReport {
    seed: u64,
    trials: u32,
    rows: Vec<Row>,
}

/// Runs the benchmark. It fails on a wrong answer, or if log catch-up abandons an attempt.
pub fn run_benchmark(arguments: &MethodsArguments, output: &mut dyn Write) -> Result<()> {
    let (seed, trials) = (arguments.run.resolve_seed(), arguments.trials.get());
    let measure_rows = async {
        let mut rows = Vec::new();
        for workload in [Workload::Idle, Workload::Append, Workload::Overwrite] {
            for method in Method::ALL {
                eprintln!("measuring {method:?} under {workload:?}; seed {seed}");
                rows.push(measure_method(arguments, workload, method, seed).await?);
            }
        }
        Ok(rows)
    };
    let rows = tokio::runtime::Runtime::new()?.block_on(run_until_signal(measure_rows))?;
    crate::write_report(output, &MethodsReport { seed, trials, rows }, arguments.run.json)
}

async fn measure_method(
    arguments: &MethodsArguments,
    workload: Workload,
    method: Method,
    seed: u64,
) -> Result<Row> {
    let (trial_count, timeout) = (arguments.trials.get(), arguments.run.timeout);
    let (mut sums, mut latencies) = ([0.0; 7], LatencyHistogram::default());
    for trial_index in 0..trial_count {
        let trial = run_trial(workload, method, seed ^ u64::from(trial_index), &mut latencies);
        let values = tokio::time::timeout(timeout, trial).await;
        let values =
            values.with_context(|| format!("a trial exceeded --timeout {timeout:?}"))??;
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
    }
    let [
        completed_share,
        abandoned_attempts,
        completion_ms,
        copied_bytes,
        put_requests,
        remaining_bytes,
        commit_count,
    ] = sums.map(|sum| sum / f64::from(trial_count));
    ensure!(
        method != Method::LogCatchUp || abandoned_attempts == 0.0,
        "log catch-up has abandoned_attempts={abandoned_attempts} under {workload:?}, expected 0"
    );
    let commit = latencies.compute_summary();
    Ok(Row {
        workload,
        method,
        completed_share,
        abandoned_attempts,
        completion_ms,
        copied_bytes,
        put_requests,
        remaining_bytes,
        commit_count,
        commit,
    })
}

/// Returns the means of a [`Row`], in its order, for one migration.
async fn run_trial(
    workload: Workload,
    method: Method,
    seed: u64,
    latencies: &mut LatencyHistogram,
) -> Result<[f64; 7]> {
    let directory = tempfile::tempdir()?;
    let shard = &LocalShard::open(directory.path()).await?;
    let traffic = &Traffic::create_group(shard, workload, seed).await?;
    let is_running = AtomicBool::new(true);
    let migration = async {
        let start_time = Instant::now();
        let outcome = method.migrate_group(shard, traffic).await?;
        is_running.store(false, Relaxed);
        anyhow::Ok((outcome, start_time.elapsed(), shard.get_group()?.usage.fresh_bytes))
    };
    let writer = async {
        let (mut ticks, mut commit_count) = (interval(COMMIT_INTERVAL), 0);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while traffic.workload != Workload::Idle && is_running.load(Relaxed) {
            ticks.tick().await;
            let start_time = Instant::now();
            traffic.commit_next(shard).await?;
            latencies.record_latency(start_time.elapsed());
            commit_count += 1;
        }
        Ok(commit_count)
    };
    let reader = async {
        while is_running.load(Relaxed) {
            traffic.verify_group(shard, false).await?;
            sleep(READ_PAUSE).await;
        }
        Ok(())
    };
    let ((outcome, duration, remaining_bytes), commit_count, ()) =
        tokio::try_join!(migration, writer, reader)?;
    traffic.verify_group(shard, true).await?;
    let archive_traffic = shard.packs.get_traffic();
    Ok([
        outcome.is_complete.into(),
        outcome.abandoned_count.into(),
        duration.as_secs_f64() * 1000.0,
        archive_traffic.uploaded_bytes as f64,
        archive_traffic.put_requests as f64,
        remaining_bytes as f64,
        commit_count.into(),
    ])
}

impl fmt::Display for MethodsReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MIB: f64 = 1_048_576.0;
        writeln!(
            f,
            "workload   method           completed  abandoned  time ms  copied MiB  PUTs  remaining MiB  commits  commit p99 ms"
        )?;
        for row in &self.rows {
            writeln!(
                f,
                "{:<10} {:<16} {:>8.0}% {:>10.1} {:>8.0} {:>11.2} {:>5.1} {:>14.2} {:>8.0} {:>14}",
                format!("{:?}", row.workload),
                format!("{:?}", row.method),
                row.completed_share * 100.0,
                row.abandoned_attempts,
                row.completion_ms,
                row.copied_bytes / MIB,
                row.put_requests,
                row.remaining_bytes / MIB,
                row.commit_count,
                row.commit.map_or("-".into(), |summary| format!("{:.1}", summary.p99_ms)),
            )?;
        }
        writeln!(f, "means of {} trials; seed {}", self.trials, self.seed)
    }
}
