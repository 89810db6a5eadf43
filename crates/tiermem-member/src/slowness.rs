//! The latencies from which this node decides whether it is slow; see [`SlownessDetector`].

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_control::{LatencySignal, Slowness, SlownessDetector, WindowContext};
use tiermem_proto::NodeId;

use tokio::time::Instant;

use crate::{Member, Warning};

const WARNING_CODE: &str = "node_slow";
/// Up to this size, the latency of an operation hardly depends on its bytes.
const CHUNK_BYTES: u64 = 64 << 10;
/// A leader passes its role on if an entry waits for two such log writes.
const SLOW_WRITE_DURATION: Duration = Duration::from_secs(1);
/// It covers two syncs of an idle node.
const SLOW_WRITE_LIFETIME: Duration = Duration::from_secs(15);

/// What the replicas of a node do, as of their latest measurement.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicaLoad {
    /// The sum of `TransferableShard::load` over the shards that the node leads.
    pub leader_load: f32,
    /// The node leads a data shard whose preferred leader is slow or has failed.
    pub is_substitute: bool,
    /// Since the start of the node, all its voters that have a leader have been active once.
    pub has_caught_up: bool,
}

/// The detector of one node, and its latest result.
#[derive(Default)]
pub struct SlownessMonitor {
    pub(crate) detector: Mutex<SlownessDetector>,
    is_slow: AtomicBool,
    /// The start of each running sync of the Raft log. One that hangs would leave no sample.
    log_sync_starts: Mutex<Vec<Instant>>,
    /// The end of the latest slow log write, and whether it has followed another one.
    slow_write: Mutex<Option<(Instant, bool)>>,
    /// The event loop of the replicas updates it.
    pub replica_load: Mutex<ReplicaLoad>,
}

/// Records the latency of an operation when it is dropped, so an operation that a hedge has replaced
/// counts with the time until its cancellation.
pub struct LatencyTimer<'a> {
    monitor: &'a SlownessMonitor,
    signal: LatencySignal,
    peer: Option<NodeId>,
    chunk_count: u32,
    start_time: Instant,
}

impl Drop for LatencyTimer<'_> {
    fn drop(&mut self) {
        let latency = self.start_time.elapsed() / self.chunk_count;
        self.monitor.detector.lock().record_latency(self.signal, self.peer, latency);
    }
}

impl SlownessMonitor {
    /// Whether this node is slow.
    pub fn is_slow(&self) -> bool {
        self.is_slow.load(Ordering::Relaxed)
    }

    /// Records the end of a log write that has started at `start_time`.
    pub fn record_log_write(&self, start_time: Instant) {
        if start_time.elapsed() < SLOW_WRITE_DURATION {
            return;
        }
        let mut slow_write = self.slow_write.lock();
        // Concurrent writes wait for the same stall.
        let is_repeated = slow_write.is_some_and(|(end_time, is_repeated)| {
            start_time < end_time + SLOW_WRITE_LIFETIME && (is_repeated || start_time >= end_time)
        });
        *slow_write = Some((Instant::now(), is_repeated));
    }

    /// Whether recent log writes have been so slow that this node would pass on each leadership again.
    /// Unlike [`Self::is_slow`], it needs no comparison with peers, and no load.
    pub(crate) fn has_slow_writes(&self) -> bool {
        self.slow_write.lock().is_some_and(|(end_time, is_repeated)| {
            is_repeated && end_time.elapsed() < SLOW_WRITE_LIFETIME
        })
    }

    /// Adds the latency of an operation with `peer`.
    pub fn record_latency(&self, signal: LatencySignal, peer: NodeId, latency: Duration) {
        self.detector.lock().record_latency(signal, Some(peer), latency);
    }

    /// The mean latency of the recent foreground copies to `peer`. It is the maximum without any,
    /// so that only a hedge tries another slow node.
    pub fn estimate_copy_latency(&self, peer: NodeId) -> Duration {
        self.detector
            .lock()
            .compute_mean_latency(LatencySignal::Copy, peer)
            .unwrap_or(Duration::MAX)
    }

    /// Times an operation with `peer`, or a local one. The latency is divided by the chunks of
    /// `bytes`, so that a node with large requests does not appear slow.
    pub fn start_timer(
        &self,
        signal: LatencySignal,
        peer: Option<NodeId>,
        bytes: u64,
    ) -> LatencyTimer<'_> {
        let chunk_count = bytes.div_ceil(CHUNK_BYTES).max(1) as u32;
        LatencyTimer { monitor: self, signal, peer, chunk_count, start_time: Instant::now() }
    }

    /// Runs and times `sync`, a synced write of the Raft log. Only the end of the node may cancel it.
    pub async fn measure_log_sync<T>(&self, sync: impl Future<Output = T>) -> T {
        let timer = self.start_timer(LatencySignal::LogSync, None, 0);
        self.log_sync_starts.lock().push(timer.start_time);
        let output = sync.await;
        let mut starts = self.log_sync_starts.lock();
        let index = starts.iter().position(|time| *time == timer.start_time);
        starts.remove(index.expect("the start was recorded"));
        output
    }
}

impl Member {
    /// Ends a window of the detector at `now`, and publishes the result.
    pub(crate) fn update_slowness(&self, now: Duration) {
        let monitor = &self.slowness;
        let ReplicaLoad { leader_load, is_substitute, .. } = *monitor.replica_load.lock();
        let log_sync_start = monitor.log_sync_starts.lock().first().copied();
        let map = self.get_map();
        let get_zone = |node| map.nodes.get(&node).map(|node| &node.info.zone);
        let other_majority_zone = map.find_other_majority_zone(self.id);
        let mut detector = monitor.detector.lock();
        if let Some(start_time) = log_sync_start {
            detector.record_running_sync(start_time.elapsed());
        }
        let slowness = detector.close_window(&WindowContext {
            now,
            margin: self.config.cluster.slow_node_margin,
            load: leader_load,
            is_substitute,
            lacks_cpu_time: self.activity.get_timeout_factor() > 1,
            is_peer_slow: &|peer| self.get_peer_health(peer).is_slow,
            is_in_same_zone: &|peer| get_zone(peer) == get_zone(self.id),
            other_majority_zone,
            is_in_majority_zone: &|peer| get_zone(peer).map(String::as_str) == other_majority_zone,
        });
        drop(detector);
        if monitor.is_slow.swap(slowness.is_some(), Ordering::Relaxed) != slowness.is_some() {
            // Idle replicas would tell their peers, and pass on their leaderships, a second later.
            self.activity.record_demand();
        }
        match slowness {
            Some(slowness) => self.warnings.set(create_warning(slowness)),
            None => self.warnings.clear(WARNING_CODE),
        }
    }
}

fn create_warning(Slowness { signal, latency, reference_latency }: Slowness) -> Warning {
    let cause = format!(
        "the node is slow, so it passes its leaderships and copies to other nodes: {} took \
         {latency:.1?}, against {reference_latency:.1?} on its peers",
        signal.describe_operations()
    );
    let remedy = match signal {
        LatencySignal::LogSync | LatencySignal::SegmentRead => "check its disk, or drain it",
        _ => "check its network and its CPU, or drain it",
    };
    Warning::new(WARNING_CODE, cause, remedy)
}
