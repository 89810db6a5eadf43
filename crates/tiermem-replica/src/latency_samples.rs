//! Times one append at a time to each follower of a leader.

use std::collections::BTreeMap;

use tiermem_consensus::{Envelope, TICK_INTERVAL};
use tiermem_proto::NodeId;
use tiermem_transport::PeerLatencies;
use tokio::time::Instant;

/// The last index and the send time of the timed append of each follower.
#[derive(Default)]
pub(crate) struct LatencySamples(BTreeMap<NodeId, (u64, Instant)>);

impl LatencySamples {
    pub fn record_message(&mut self, to: NodeId, envelope: &Envelope) {
        if let Some(index) = envelope.get_last_entry_index() {
            self.0.entry(to).or_insert_with(|| (index, Instant::now()));
        }
    }

    pub fn record_acknowledgement(&mut self, from: NodeId, index: u64, latencies: &PeerLatencies) {
        for (_, (_, send_time)) in self.0.extract_if(from..=from, |_, sample| sample.0 <= index) {
            latencies.record_latency(from, send_time.elapsed());
        }
    }

    /// Ends the samples that have taken a whole tick, so that a stalled peer soon counts as slow.
    pub fn record_overdue(&mut self, latencies: &PeerLatencies) {
        let overdue = self.0.extract_if(.., |_, sample| sample.1.elapsed() >= TICK_INTERVAL);
        overdue.for_each(|(peer, (_, time))| latencies.record_latency(peer, time.elapsed()));
    }
}
