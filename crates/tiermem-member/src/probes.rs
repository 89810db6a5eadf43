//! The probes with which a node measures round trips to four to six peers, and exchanges latency scores.
//!
//! Probes have their own connection, with one in flight. A lost packet thus costs a retransmission
//! timeout, as it does for a client with few requests. On a busy connection, the next packet would
//! reveal the loss at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_consensus::TICK_INTERVAL;
use tiermem_control::{LatencyReport, LatencyReportExtension, LatencySignal, SLOWNESS_WINDOW};
use tiermem_proto::codec::Extension;
use tiermem_proto::{NodeId, Result};
use tiermem_transport::{Lane, PeerCall};
use tokio::time::Instant;

use crate::Member;

/// A peer that takes longer is unreachable instead of slow, and leaves no sample.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Without a slow node nearby, an idle node probes only in one of this many ticks, or of one more if it has
/// as many peers. The count thus shares no factor with that of the peers, so they still take turns.
const IDLE_PROBE_TICKS: usize = 5;
/// It takes 26 ms there and back at 20 Mbit/s, and 0.5 ms at 1 Gbit/s.
static PADDING: [u8; 32 << 10] = [0; _];

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Probe {
    from: NodeId,
    report: LatencyReport,
    /// The duration of the sender's previous probe. A process that is stopped most of the time probes
    /// only while it runs, so its own samples miss the stops.
    previous_round_trip: Option<Duration>,
    /// The reply repeats it.
    padding: Bytes,
    report_extension: Extension<LatencyReportExtension>,
}

impl PeerCall for Probe {
    const NAME: &str = "Probe";
    type Reply = (LatencyReport, Bytes, Extension<LatencyReportExtension>);

    fn select_lane(&self) -> Lane {
        if self.padding.is_empty() { Lane::Probe } else { Lane::Background }
    }
}

struct Prober {
    member: Arc<Member>,
    /// The start of each running probe: at most one empty probe for each peer, and one padded probe.
    running_probes: Mutex<BTreeMap<(LatencySignal, NodeId), Instant>>,
    /// The round trips that have not been reported to their peers.
    round_trips: Mutex<BTreeMap<NodeId, Duration>>,
}

/// Serves the probes of other nodes, sends those of `member`, and updates `Member::slowness` and
/// `Member::client_port`.
pub fn start_probing(member: &Arc<Member>) {
    member.calls.register(member, answer_probe);
    let (running_probes, round_trips) = Default::default();
    let prober = Arc::new(Prober { member: member.clone(), running_probes, round_trips });
    member.tasks.spawn(prober.run_windows());
    crate::client_port::start_port_checks(member);
}

async fn answer_probe(member: Arc<Member>, mut probe: Probe) -> Result<<Probe as PeerCall>::Reply> {
    probe.report.extension = probe.report_extension;
    let mut detector = member.slowness.detector.lock();
    detector.record_report(probe.from, probe.report);
    if let Some(latency) = probe.previous_round_trip {
        detector.record_latency(LatencySignal::RoundTrip, Some(probe.from), latency);
    }
    let report = detector.get_report();
    Ok((report.clone(), probe.padding, report.extension.clone()))
}

impl Prober {
    /// Sends one probe in each tick. An idle node ticks once a second.
    async fn run_windows(self: Arc<Self>) {
        let (member, detector) = (&self.member, &self.member.slowness.detector);
        let (start_time, mut tick_count) = (Instant::now(), 0);
        let get_window_index = || start_time.elapsed().as_millis() / SLOWNESS_WINDOW.as_millis();
        for window_count in 0.. {
            let peers = member.get_map().list_latency_peers(member.id);
            // Only beside a slow node is the bandwidth measured, for its recovery and as its reference.
            let mut fast_peers = peers.clone();
            fast_peers.retain(|peer| !detector.lock().is_reported_slow(*peer));
            let has_slow_node = member.slowness.is_slow() || fast_peers.len() < peers.len();
            if has_slow_node {
                for peer in rotate_peers(&fast_peers, window_count).take(1) {
                    self.start_probe(peer, LatencySignal::Transfer);
                }
            }
            let window_index = get_window_index();
            let idle_tick_count = IDLE_PROBE_TICKS + usize::from(peers.len() == IDLE_PROBE_TICKS);
            while get_window_index() == window_index {
                tick_count += 1;
                let is_skipped = member.activity.is_idle()
                    && !has_slow_node
                    && tick_count % idle_tick_count != 0;
                let count = if detector.lock().needs_more_samples() {
                    peers.len()
                } else {
                    usize::from(!is_skipped)
                };
                for peer in rotate_peers(&peers, tick_count).take(count) {
                    self.start_probe(peer, LatencySignal::RoundTrip);
                }
                member.activity.sleep_until_tick(TICK_INTERVAL).await;
            }
            // A node must not recover because its probes are so slow that too few of them complete.
            if member.slowness.is_slow() {
                for (&(signal, peer), time) in &*self.running_probes.lock() {
                    member.slowness.record_latency(signal, peer, time.elapsed());
                }
            }
            member.update_slowness(start_time.elapsed());
        }
    }

    fn start_probe(self: &Arc<Self>, peer: NodeId, signal: LatencySignal) {
        let (key, mut running_probes) = ((signal, peer), self.running_probes.lock());
        let is_blocking = |other: &(LatencySignal, NodeId)| {
            *other == key || [other.0, signal] == [LatencySignal::Transfer; 2]
        };
        if !running_probes.keys().any(is_blocking) {
            running_probes.insert(key, Instant::now());
            let prober = self.clone();
            self.member.tasks.spawn(async move {
                prober.run_probe(peer, signal).await;
                prober.running_probes.lock().remove(&key);
            });
        }
    }

    async fn run_probe(&self, peer: NodeId, signal: LatencySignal) {
        let (member, is_padded) = (&self.member, signal == LatencySignal::Transfer);
        let report = member.slowness.detector.lock().get_report().clone();
        let probe = Probe {
            from: member.id,
            report_extension: report.extension.clone(),
            report,
            previous_round_trip: self.round_trips.lock().remove(&peer),
            padding: Bytes::from_static(if is_padded { &PADDING } else { &[] }),
        };
        let start_time = Instant::now();
        let Ok((mut report, _, extension)) = member.call(peer, probe, PROBE_TIMEOUT).await else {
            return;
        };
        report.extension = extension;
        let latency = start_time.elapsed();
        if !is_padded {
            self.round_trips.lock().insert(peer, latency);
        }
        let mut detector = member.slowness.detector.lock();
        detector.record_report(peer, report);
        detector.record_latency(signal, Some(peer), latency);
    }
}

/// Iterates over all `peers`, starting at `start` modulo their count.
fn rotate_peers(peers: &[NodeId], start: usize) -> impl Iterator<Item = NodeId> {
    (start..start + peers.len()).map(|index| peers[index % peers.len()])
}
