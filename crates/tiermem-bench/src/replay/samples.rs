//! Writes `samples.jsonl`: the state of the cluster at time 0, each second, and at the end.

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tiermem_client::Client;
use tiermem_proto::api::{ClusterStatus, NodeStatus};
use tokio::time::{MissedTickBehavior, interval_at};
use tokio_util::sync::CancellationToken;

use crate::counters::{CounterTracker, Counters};
use crate::failures::FailureLog;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Serialize)]
struct Sample<'a> {
    time_s: f64,
    dram_bytes: u64,
    /// The sum of the next three fields.
    nvme_bytes: u64,
    segment_bytes: u64,
    index_bytes: u64,
    log_bytes: u64,
    archive_bytes: u64,
    migrations_pending: u64,
    /// The DRAM and NVMe figures omit the other nodes.
    reachable_node_count: u64,
    /// Totals since time 0.
    #[serde(flatten)]
    counters: &'a Counters,
}

/// Samples until `stop` is cancelled. `initial_status` is the status at `start_time`.
pub async fn record_samples(
    client: &Client,
    initial_status: ClusterStatus,
    start_time: Instant,
    stop: &CancellationToken,
    mut output: impl Write,
) -> Result<()> {
    let client = client.with_timeout(STATUS_TIMEOUT);
    let skipped_samples = FailureLog::new("skipped sample");
    let mut tracker = CounterTracker::new(&initial_status);
    write_sample(&mut output, Duration::ZERO, &initial_status, &mut tracker)?;
    let mut ticks = interval_at((start_time + SAMPLE_INTERVAL).into(), SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        let is_last = stop.run_until_cancelled(ticks.tick()).await.is_none();
        let time = start_time.elapsed();
        match client.get_status().await {
            Ok(status) => write_sample(&mut output, time, &status, &mut tracker)?,
            Err(error) => skipped_samples.record_failure(format_args!("at {time:.0?}: {error}")),
        }
        if is_last {
            return Ok(());
        }
    }
}

fn write_sample(
    output: &mut impl Write,
    time: Duration,
    status: &ClusterStatus,
    tracker: &mut CounterTracker,
) -> Result<()> {
    let sum_nodes = |get: fn(&NodeStatus) -> u64| status.nodes.iter().map(get).sum::<u64>();
    let segment_bytes = sum_nodes(|node| node.nvme_bytes);
    let index_bytes = sum_nodes(|node| node.index_bytes);
    let log_bytes = sum_nodes(|node| node.log_bytes);
    let sample = Sample {
        time_s: time.as_millis() as f64 / 1000.0,
        dram_bytes: sum_nodes(|node| node.dram_bytes),
        nvme_bytes: segment_bytes + index_bytes + log_bytes,
        segment_bytes,
        index_bytes,
        log_bytes,
        archive_bytes: status.archive.unwrap_or_default().physical_bytes,
        migrations_pending: status.migrations.as_ref().map_or(0, |migrations| migrations.pending),
        reachable_node_count: sum_nodes(|node| node.reachable.into()),
        counters: tracker.update_totals(status),
    };
    Ok(output.write_all((serde_json::to_string(&sample)? + "\n").as_bytes())?)
}
