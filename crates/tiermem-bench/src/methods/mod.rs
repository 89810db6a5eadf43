//! `tiermem-bench methods`: log catch-up beside other ways to migrate a group that is written.
//!
//! Each trial moves a new group from NVMe to the archive beside one writer and one reader. All
//! methods run on the same [`LocalShard`], which states what is modelled.

mod migration;
mod shard;
mod traffic;

use std::collections::BTreeMap;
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

/// Values by JSON key; `docs/reference/benchmark-program.md` defines them.
type Figures = BTreeMap<&'static str, f64>;

/// The result of one method under one workload.
#[derive(Serialize)]
struct Row {
    workload: Workload,
    method: Method,
    #[serde(flatten)]
    means: Figures,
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
    let (mut means, mut latencies) = (Figures::new(), LatencyHistogram::default());
    for trial_index in 0..trial_count {
        let trial = run_trial(workload, method, seed ^ u64::from(trial_index), &mut latencies);
        let values = tokio::time::timeout(timeout, trial).await;
        let values =
            values.with_context(|| format!("a trial exceeded --timeout {timeout:?}"))??;
        for (key, value) in values {
            *means.entry(key).or_default() += value;
        }
    }
    means.values_mut().for_each(|sum| *sum /= f64::from(trial_count));
    let abandoned_attempts = means["abandoned_attempts"];
    ensure!(
        method != Method::LogCatchUp || abandoned_attempts == 0.0,
        "log catch-up has abandoned_attempts={abandoned_attempts} under {workload:?}, expected 0"
    );
    Ok(Row { workload, method, means, commit: latencies.compute_summary() })
}

/// Migrates one new group.
async fn run_trial(
    workload: Workload,
    method: Method,
    seed: u64,
    latencies: &mut LatencyHistogram,
) -> Result<Figures> {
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
    Ok(Figures::from([
        ("completed_share", outcome.is_complete.into()),
        ("abandoned_attempts", outcome.abandoned_count.into()),
        ("completion_ms", duration.as_secs_f64() * 1000.0),
        ("copied_bytes", archive_traffic.uploaded_bytes as f64),
        ("put_requests", archive_traffic.put_requests as f64),
        ("remaining_bytes", remaining_bytes as f64),
        ("commit_count", commit_count.into()),
    ]))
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
                row.means["completed_share"] * 100.0,
                row.means["abandoned_attempts"],
                row.means["completion_ms"],
                row.means["copied_bytes"] / MIB,
                row.means["put_requests"],
                row.means["remaining_bytes"] / MIB,
                row.means["commit_count"],
                row.commit.map_or("-".into(), |summary| format!("{:.1}", summary.p99_ms)),
            )?;
        }
        writeln!(f, "means of {} trials; seed {}", self.trials, self.seed)
    }
}
