//! Decides whether the local node is slow, relative to a few of its peers.
//!
//! Each node scores its own latencies, exchanges the scores with its probe peers, and compares
//! them. The decision therefore needs no control group, and its cost does not depend on the size of
//! the cluster. Invariants:
//!
//! - A node is slow only while most of the peers that report to it are several times as fast, so a
//!   cluster that is slow everywhere has no slow node.
//! - A latency that the peers also have across zones makes no node slow, unless it has that latency within
//!   its zone too. Otherwise the decision would depend on how many of its peers share its zone.
//! - If one zone has most nodes, a node of another zone is excused only for the lowest round trip between the zones
//!   that it has seen. A later increase is a fault of the link of its zone.
//! - The decision changes only preferences. No guarantee depends on it.

mod score;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use score::LatencyHistory;
use serde::{Deserialize, Serialize};
use tiermem_proto::NodeId;
use tiermem_proto::codec::Extension;

use crate::ClusterMap;

/// The interval at which an active node calls [`SlownessDetector::close_window`].
pub const SLOWNESS_WINDOW: Duration = Duration::from_millis(500);
/// A node becomes slow above this multiple of the reference score, plus the margin.
const SLOW_RATIO: u32 = 3;
/// Replaces `SLOW_RATIO` while the cluster may lack spare capacity. Near saturation, queues alone make
/// nodes differ severalfold, and each eviction would overload the next node.
const STRICT_SLOW_RATIO: u32 = 10;
/// A slow node recovers only below this multiple of the reference score, plus the margin.
const RECOVERY_RATIO: u32 = 2;
/// The consecutive windows in which a node must exceed the limit. If the whole cluster slows down,
/// the higher scores of the peers arrive within that time.
const CONFIRMATION_WINDOW_COUNT: u32 = 3;
/// The same for a signal that depends on the disks and links of other nodes. If several of those are
/// the cause, they report that they are slow within the additional windows.
const INDIRECT_CONFIRMATION_WINDOW_COUNT: u32 = CONFIRMATION_WINDOW_COUNT + 2;
/// A report counts in the window of its arrival and in the next one.
const REPORT_WINDOW_COUNT: u64 = 2;
const MIN_REFERENCE_COUNT: usize = 2;
/// The time for which a slow node must stay below the recovery limit.
const MIN_RECOVERY_DELAY: Duration = Duration::from_secs(10);
const MAX_RECOVERY_DELAY: Duration = Duration::from_secs(600);
/// The recovery delay grows by this factor if the node is slow again within that multiple of it.
const BACKOFF_FACTOR: u32 = 3;
/// A node with this multiple of the load of its peers is a hot spot.
const HOT_SPOT_RATIO: f32 = 2.0;
/// A lower load, in requests a second, does not explain a high latency.
const MIN_SATURATING_LOAD: f32 = 1000.0;
const PROBE_PEER_COUNT: usize = 4;
/// A longer round trip may include a retransmission timeout of TCP, which is at least 200 ms.
const MIN_STALL: Duration = Duration::from_millis(150);
/// A leader stops timing an append after one Raft tick, so such a sample may be a stall too.
const MAX_APPEND_SAMPLE: Duration = Duration::from_millis(50);

/// A kind of operation. Only latencies of the same kind are compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LatencySignal {
    /// An empty probe. It shows delay, packet loss, and a process that gets no CPU.
    RoundTrip,
    /// A padded probe. It shows a lack of bandwidth even after the load has left the node.
    Transfer,
    /// A foreground write of payloads to a peer.
    Copy,
    /// A Raft append, until the follower has acknowledged it.
    Append,
    /// An fsync of the local Raft log.
    LogSync,
    /// A foreground read of a local segment.
    SegmentRead,
}

impl LatencySignal {
    fn is_indirect(self) -> bool {
        matches!(self, Self::Copy | Self::Append)
    }

    fn is_local(self) -> bool {
        matches!(self, Self::LogSync | Self::SegmentRead)
    }

    /// The name of the operations in a message for operators.
    pub fn describe_operations(self) -> &'static str {
        match self {
            Self::RoundTrip => "network round trips",
            Self::Transfer => "network transfers",
            Self::Copy => "payload copies to other nodes",
            Self::Append => "Raft appends to other nodes",
            Self::LogSync => "fsyncs of the Raft log",
            Self::SegmentRead => "disk reads",
        }
    }
}

/// What a node tells its probe peers about itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencyReport {
    scores: BTreeMap<LatencySignal, Duration>,
    load: f32,
    /// Whether the node counts itself as slow.
    pub is_slow: bool,
    /// A message has it as its last field, because the report itself is followed by other fields.
    #[serde(skip)]
    pub extension: Extension<LatencyReportExtension>,
}

/// The fields that version 7 has added to [`LatencyReport`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LatencyReportExtension {
    /// The scores of the operations with peers in other zones.
    cross_zone_scores: BTreeMap<LatencySignal, Duration>,
}

/// The measurement that made a node slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slowness {
    /// The kind of the slow operations.
    pub signal: LatencySignal,
    /// The score of this node.
    pub latency: Duration,
    /// The median score of its peers.
    pub reference_latency: Duration,
}

/// The state of the node at the end of a window.
pub struct WindowContext<'a> {
    /// The time since any fixed origin.
    pub now: Duration,
    /// `cluster.slow_node_margin`
    pub margin: Duration,
    /// The requests a second that the node serves as a leader.
    pub load: f32,
    /// The node leads a shard in place of a slow or failed node.
    pub is_substitute: bool,
    /// The ticks of the node run late, so each of its latencies includes waits for a CPU.
    pub lacks_cpu_time: bool,
    /// Latencies to and from a slow peer say nothing about this node.
    pub is_peer_slow: &'a dyn Fn(NodeId) -> bool,
    /// Whether a peer is in the zone of this node.
    pub is_in_same_zone: &'a dyn Fn(NodeId) -> bool,
    /// The result of [`ClusterMap::find_other_majority_zone`] for this node.
    pub other_majority_zone: Option<&'a str>,
    /// Whether a peer is in `other_majority_zone`.
    pub is_in_majority_zone: &'a dyn Fn(NodeId) -> bool,
}

/// The state machine of one node. It does no I/O and reads no clock.
#[derive(Default)]
pub struct SlownessDetector {
    histories: BTreeMap<LatencySignal, LatencyHistory>,
    window_index: u64,
    /// The index of the first window whose history lacks the latest stalled round trip.
    stall_expiry_index: u64,
    report: LatencyReport,
    /// With the index of the window in which each arrived.
    peer_reports: BTreeMap<NodeId, (u64, LatencyReport)>,
    slowness: Option<Slowness>,
    exceeded_window_count: u32,
    /// The latest time at which the node was slow and exceeded the recovery limit.
    exceeded_time: Duration,
    /// Zero until the node has been slow once.
    recovery_delay: Duration,
    zone_distance: ZoneDistance,
}

/// The scores of round trips that show the distance to another zone, which has most nodes.
#[derive(Default)]
struct ZoneDistance {
    /// The latest [`WindowContext::other_majority_zone`].
    zone: String,
    /// The lowest score that this node has had with its peers in `zone`.
    lowest_score: Option<Duration>,
    /// The latest score across zones from the references. It outlasts a restart of the only one that has any.
    reference_score: Option<Duration>,
}

impl SlownessDetector {
    /// Adds the latency of one operation with `peer`, or of a local one.
    pub fn record_latency(
        &mut self,
        signal: LatencySignal,
        peer: Option<NodeId>,
        latency: Duration,
    ) {
        self.histories.entry(signal).or_default().record_latency(peer, latency);
        let is_stall = match signal {
            LatencySignal::RoundTrip => latency >= MIN_STALL,
            LatencySignal::Append => latency >= MAX_APPEND_SAMPLE,
            _ => false,
        };
        if is_stall && !peer.is_some_and(|peer| self.is_reported_slow(peer)) {
            self.stall_expiry_index = self.window_index + score::WINDOW_COUNT as u64;
        }
    }

    /// Records at the end of a window that an fsync of the Raft log has been running for `duration`.
    pub fn record_running_sync(&mut self, duration: Duration) {
        self.histories.entry(LatencySignal::LogSync).or_default().record_running_duration(duration);
    }

    /// Whether the node should probe all its peers at once instead of in turn. Only many samples
    /// tell a single stall from the loss of a few percent of the packets.
    pub fn needs_more_samples(&self) -> bool {
        self.window_index < self.stall_expiry_index
    }

    /// The mean latency of the recent operations with `peer`.
    pub fn compute_mean_latency(&self, signal: LatencySignal, peer: NodeId) -> Option<Duration> {
        self.histories.get(&signal)?.compute_mean(peer)
    }

    /// Replaces the report of `peer`.
    pub fn record_report(&mut self, peer: NodeId, report: LatencyReport) {
        self.peer_reports.insert(peer, (self.window_index, report));
    }

    /// The report as of the last closed window.
    pub fn get_report(&self) -> &LatencyReport {
        &self.report
    }

    /// Whether a recent report of `peer` says that it is slow.
    pub fn is_reported_slow(&self, peer: NodeId) -> bool {
        self.peer_reports.get(&peer).is_some_and(|(_, report)| report.is_slow)
    }

    /// Ends a window, and returns why the node is slow, if it is.
    pub fn close_window(&mut self, context: &WindowContext<'_>) -> Option<Slowness> {
        let is_excluded = |peer| self.is_reported_slow(peer) || (context.is_peer_slow)(peer);
        let scores = (self.histories.iter())
            .filter_map(|(signal, history)| Some((*signal, history.compute_score(is_excluded)?)));
        (self.report.scores, self.report.load) = (scores.collect(), context.load);
        // Slow peers stay included, because their recovery may need this score.
        let histories = self.histories.iter().filter(|(signal, _)| !signal.is_local());
        let scores = histories.filter_map(|(signal, history)| {
            Some((*signal, history.compute_score(context.is_in_same_zone)?))
        });
        self.report.extension.cross_zone_scores = scores.collect();
        self.update_zone_distance(context);
        if self.iterate_references().count() >= MIN_REFERENCE_COUNT {
            self.compare_scores(context);
        }
        self.report.is_slow = self.slowness.is_some();
        self.window_index += 1;
        self.histories.values_mut().for_each(LatencyHistory::start_window);
        let oldest_index = self.window_index.saturating_sub(score::WINDOW_COUNT as u64);
        self.peer_reports.retain(|_, (index, _)| *index >= oldest_index);
        self.slowness
    }

    fn update_zone_distance(&mut self, context: &WindowContext<'_>) {
        let Some(zone) = context.other_majority_zone else { return };
        let own_score = (self.histories.get(&LatencySignal::RoundTrip))
            .and_then(|history| history.compute_score(|peer| !(context.is_in_majority_zone)(peer)));
        let reference_score = self.find_lowest_cross_zone_score(LatencySignal::RoundTrip);
        let distance = &mut self.zone_distance;
        if distance.zone != zone {
            *distance = ZoneDistance { zone: zone.to_owned(), ..Default::default() };
        }
        distance.lowest_score = distance.lowest_score.into_iter().chain(own_score).min();
        distance.reference_score = reference_score.or(distance.reference_score);
    }

    /// The round trip to the majority zone without a fault. `lowest_score` alone could include a fault that this
    /// node has had since its start.
    fn get_zone_distance(&self, context: &WindowContext<'_>) -> Option<Duration> {
        let ZoneDistance { lowest_score, reference_score, .. } = self.zone_distance;
        let score = reference_score.filter(|_| context.other_majority_zone.is_some())?;
        Some(lowest_score.map_or(score, |lowest_score| lowest_score.min(score)))
    }

    fn compare_scores(&mut self, context: &WindowContext<'_>) {
        if self.slowness.is_some() {
            if let Some(slowness) = self.find_excess(RECOVERY_RATIO, context) {
                (self.slowness, self.exceeded_time) = (Some(slowness), context.now);
            } else if context.now >= self.exceeded_time + self.recovery_delay {
                self.slowness = None;
            }
            return;
        }
        let may_lack_capacity = context.is_substitute
            || context.lacks_cpu_time
            || context.load >= MIN_SATURATING_LOAD
            || self.peer_reports.values().any(|(_, report)| report.is_slow);
        let ratio = if may_lack_capacity { STRICT_SLOW_RATIO } else { SLOW_RATIO };
        let excess = self.find_excess(ratio, context);
        let is_exceeded = excess.is_some() && !self.is_overloaded(context);
        self.exceeded_window_count = if is_exceeded { self.exceeded_window_count + 1 } else { 0 };
        // While this node probes all peers in each tick, they get its round trips as samples too, so a
        // slowdown of the whole network raises their scores at most one window after its own.
        let has_shared_samples = self.needs_more_samples()
            && excess.is_some_and(|slowness| slowness.signal == LatencySignal::RoundTrip);
        let required_count = match excess.is_some_and(|slowness| slowness.signal.is_indirect()) {
            true => INDIRECT_CONFIRMATION_WINDOW_COUNT,
            false if has_shared_samples => CONFIRMATION_WINDOW_COUNT - 1,
            false => CONFIRMATION_WINDOW_COUNT,
        };
        if self.exceeded_window_count >= required_count {
            let next_delay = self.recovery_delay * BACKOFF_FACTOR;
            let is_repeated = context.now < self.exceeded_time + self.recovery_delay + next_delay;
            let delay = if is_repeated { next_delay } else { Duration::ZERO };
            self.recovery_delay = delay.clamp(MIN_RECOVERY_DELAY, MAX_RECOVERY_DELAY);
            (self.slowness, self.exceeded_time) = (excess, context.now);
            self.exceeded_window_count = 0;
        }
    }

    /// Whether the load explains the latency. The load would follow the leaderships of the node, and
    /// make one successor after the other slow.
    fn is_overloaded(&self, context: &WindowContext<'_>) -> bool {
        let reference_load = self.compute_reference(|report| Some(report.load as u64));
        reference_load.is_some_and(|load| context.load > HOT_SPOT_RATIO * load as f32)
            && (context.is_substitute || context.load >= MIN_SATURATING_LOAD)
    }

    /// Finds the signal whose score exceeds `ratio` times its reference plus the margin by the most.
    /// An indirect signal comes last, because it is usually the effect of a direct one.
    fn find_excess(&self, ratio: u32, context: &WindowContext<'_>) -> Option<Slowness> {
        // If the peers wait for CPUs too, their round trips show how long. Their scores of rarer
        // operations may have no such wait.
        let min_reference_latency = (self.compute_reference_latency(LatencySignal::RoundTrip))
            .filter(|_| context.lacks_cpu_time)
            .unwrap_or_default();
        let compare_score = |(&signal, &latency): (&LatencySignal, &Duration)| {
            let cross_zone_latency = self.find_cross_zone_latency(signal, latency, context);
            let reference_latency = (self.compute_reference_latency(signal)?)
                .max(min_reference_latency)
                .max(cross_zone_latency.unwrap_or_default());
            let limit = reference_latency.saturating_mul(ratio).saturating_add(context.margin);
            (latency > limit).then_some(Slowness { signal, latency, reference_latency })
        };
        let excesses = self.report.scores.iter().filter_map(compare_score);
        excesses.max_by_key(|slowness| {
            (!slowness.signal.is_indirect(), slowness.latency - slowness.reference_latency)
        })
    }

    /// The latency that the distance between zones explains. Returns `None` if the distance between zones cannot
    /// explain the score `latency` of this node, because its operations within its zone take as long.
    fn find_cross_zone_latency(
        &self,
        signal: LatencySignal,
        latency: Duration,
        context: &WindowContext<'_>,
    ) -> Option<Duration> {
        // A peer with a far higher score is itself the cause of the latency to it.
        let is_far_slower = |peer| {
            let report = self.peer_reports.get(&peer).map(|(_, report)| report);
            let score = report.and_then(|report| report.scores.get(&signal));
            score.is_some_and(|score| *score > latency.saturating_add(latency / 2))
        };
        let own_zone_latencies = (self.histories.get(&signal)?.iterate_peer_latencies())
            .filter(|(peer, _)| (context.is_in_same_zone)(*peer) && !is_far_slower(*peer));
        if own_zone_latencies.map(|(_, latency)| latency).min() >= Some(latency) {
            return None;
        }
        let (score, distance) =
            (self.find_lowest_cross_zone_score(signal), self.get_zone_distance(context));
        match signal {
            LatencySignal::RoundTrip => distance.or(score),
            // These grow with the load and with the size of the payloads, so their lowest value is no limit.
            _ => score.or(distance.filter(|_| !signal.is_local())),
        }
    }

    fn find_lowest_cross_zone_score(&self, signal: LatencySignal) -> Option<Duration> {
        let scores = self.iterate_references().map(|report| &report.extension.cross_zone_scores);
        scores.filter_map(|scores| scores.get(&signal).copied()).min()
    }

    fn compute_reference_latency(&self, signal: LatencySignal) -> Option<Duration> {
        let compute_median =
            |signal| self.compute_reference(|report| report.scores.get(&signal).copied());
        // Indirect operations wait for up to two fsyncs of a peer. Among many slow disks, they are
        // slowest on the nodes whose own disk is fast, because those have the most slow peers.
        let sync_latency = compute_median(LatencySignal::LogSync).filter(|_| signal.is_indirect());
        Some(compute_median(signal)?.max(sync_latency.unwrap_or_default().saturating_mul(2)))
    }

    /// The upper median of a value, so that a majority of the references is at or below it.
    fn compute_reference<T: Ord + Copy>(
        &self,
        get_value: impl Fn(&LatencyReport) -> Option<T>,
    ) -> Option<T> {
        let mut values: Vec<T> = self.iterate_references().filter_map(get_value).collect();
        values.sort_unstable();
        (values.len() >= MIN_REFERENCE_COUNT).then(|| values[values.len() / 2])
    }

    fn iterate_references(&self) -> impl Iterator<Item = &LatencyReport> {
        self.peer_reports.values().filter_map(|(index, report)| {
            (self.window_index - index < REPORT_WINDOW_COUNT && !report.is_slow).then_some(report)
        })
    }
}

impl ClusterMap {
    /// The zone with over half of the nodes that are up, unless `node` is in it.
    pub fn find_other_majority_zone(&self, node: NodeId) -> Option<&str> {
        let mut zones = Vec::from_iter(self.list_up_nodes().map(|id| &*self.nodes[&id].info.zone));
        zones.sort_unstable();
        let zone = *zones.get(zones.len() / 2)?;
        let has_majority = 2 * zones.iter().filter(|other| **other == zone).count() > zones.len();
        (has_majority && zone != self.nodes.get(&node)?.info.zone).then_some(zone)
    }

    /// The peers of [`Self::list_probe_peers`]. If another zone has the majority and none of those peers is in the
    /// zone of `node`, also the previous and the next node of that zone. Only their reports show whether the
    /// latency of `node` is the distance of its zone.
    pub fn list_latency_peers(&self, node: NodeId) -> Vec<NodeId> {
        let mut peers = self.list_probe_peers(node);
        let is_in_same_zone = |id: &NodeId| self.nodes[id].info.zone == self.nodes[&node].info.zone;
        if self.find_other_majority_zone(node).is_some() && !peers.iter().any(is_in_same_zone) {
            let neighbors = || self.list_up_nodes().filter(is_in_same_zone);
            peers.extend(neighbors().filter(|id| *id < node).max());
            peers.extend(neighbors().find(|id| *id > node));
        }
        peers
    }

    /// The nodes with which `node` compares itself. Among nodes that are up, the relation is
    /// symmetric. The peers are spread over a ring that is ordered by zone, and then by ID, because
    /// adjacent IDs often share a rack. Any third of that ring has at most one peer of each of its nodes.
    pub fn list_probe_peers(&self, node: NodeId) -> Vec<NodeId> {
        let is_included = |other: &NodeId| *other == node || self.is_up(*other);
        let mut ring: Vec<NodeId> = self.nodes.keys().copied().filter(is_included).collect();
        ring.sort_by_cached_key(|id| &self.nodes[id].info.zone);
        let Some(index) = ring.iter().position(|id| *id == node) else { return Vec::new() };
        let stride = ring.len().div_ceil(PROBE_PEER_COUNT + 1);
        // Half of an even ring would reach the same peer in both directions.
        let far_offset = (2 * stride).min((ring.len() - 1) / 2).max(2);
        let offsets = [stride.min(far_offset - 1), far_offset].map(|offset| offset % ring.len());
        let offsets = offsets.into_iter().flat_map(|offset| [offset, ring.len() - offset]);
        let mut peers: Vec<_> = offsets.map(|offset| ring[(index + offset) % ring.len()]).collect();
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|peer| *peer != node);
        peers
    }
}
