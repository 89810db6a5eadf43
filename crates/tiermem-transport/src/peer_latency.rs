//! Finds the peers that are slow, relative to the others.
//!
//! A sample is the time from an append to its acknowledgement, so it covers the network, the CPU and
//! the disk of the peer. Lazy voters get appends too, so a slow peer is measured until it recovers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::NodeId;

/// The weight of a new sample in the moving average.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;
/// A peer is slow from this multiple of the latency with which a quorum can be reached.
const SLOW_RATIO: f64 = 1.5;
/// Smaller differences are noise of the schedulers.
const MIN_EXCESS: Duration = Duration::from_millis(1);

/// The moving average of the latency of each peer.
#[derive(Default)]
pub struct PeerLatencies {
    averages: Mutex<BTreeMap<NodeId, Duration>>,
    /// The peers that have acknowledged no append since a hedge has replaced them.
    late_peers: Mutex<BTreeSet<NodeId>>,
}

impl PeerLatencies {
    /// Adds a sample of the time that `peer` took to acknowledge an append.
    pub fn record_latency(&self, peer: NodeId, latency: Duration) {
        let mut averages = self.averages.lock();
        let average = averages.entry(peer).or_insert(latency);
        *average = average.mul_f64(1.0 - SAMPLE_WEIGHT) + latency.mul_f64(SAMPLE_WEIGHT);
    }

    /// Ranks `peer` last until its next acknowledgement. Its average would rise only after several ticks.
    pub fn record_late_write(&self, peer: NodeId) {
        self.late_peers.lock().insert(peer);
    }

    /// Records that `peer` has stored an append.
    pub fn record_acknowledgement(&self, peer: NodeId) {
        self.late_peers.lock().remove(&peer);
    }

    /// Moves the slow ones of `peers` to the end, the slowest last, and the late ones after those. The
    /// others keep their order, so that not all leaders prefer the same two nodes.
    pub fn move_slow_peers_last(&self, peers: &mut [NodeId]) {
        self.sort_by_excess_latency(peers);
        let late_peers = self.late_peers.lock();
        peers.sort_by_key(|peer| late_peers.contains(peer));
    }

    fn sort_by_excess_latency(&self, peers: &mut [NodeId]) {
        let averages = self.averages.lock();
        let mut latencies: Vec<_> = peers.iter().filter_map(|peer| averages.get(peer)).collect();
        latencies.sort_unstable();
        let Some(quorum_latency) = latencies.get(1) else { return };
        let limit = quorum_latency.mul_f64(SLOW_RATIO) + MIN_EXCESS;
        peers.sort_by_key(|peer| averages.get(peer).filter(|latency| **latency > limit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_peer_is_last_until_its_next_acknowledgement() {
        let latencies = PeerLatencies::default();
        let rank_peers = || {
            let mut peers = [1, 2, 3, 4].map(NodeId);
            latencies.move_slow_peers_last(&mut peers);
            peers.map(|peer| peer.0)
        };
        latencies.record_late_write(NodeId(1));
        assert_eq!(rank_peers(), [2, 3, 4, 1]);
        latencies.record_acknowledgement(NodeId(1));
        assert_eq!(rank_peers(), [1, 2, 3, 4]);
    }

    #[test]
    fn only_relatively_slow_peers_move() {
        let cases = [
            ("similar", [5, 4, 3, 3], [1, 2, 3, 4]),
            ("slow everywhere", [500, 400, 300, 350], [1, 2, 3, 4]),
            ("one slow", [50, 4, 3, 3], [2, 3, 4, 1]),
            ("two slow", [90, 50, 3, 3], [3, 4, 2, 1]),
            ("one fast", [10, 10, 10, 1], [1, 2, 3, 4]),
        ];
        for (case_name, latencies_ms, expected) in cases {
            let (latencies, mut peers) = (PeerLatencies::default(), [1, 2, 3, 4].map(NodeId));
            for (peer, latency_ms) in peers.into_iter().zip(latencies_ms) {
                latencies.record_latency(peer, Duration::from_millis(latency_ms));
            }
            latencies.move_slow_peers_last(&mut peers);
            assert_eq!(peers, expected.map(NodeId), "case: {case_name}");
        }
    }
}
