//! Times one append at a time to each follower of a leader.

use std::collections::BTreeMap;

use tiermem_consensus::{Envelope, TICK_INTERVAL};
use tiermem_control::LatencySignal;
use tiermem_member::Member;
use tiermem_proto::NodeId;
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

    pub fn record_acknowledgement(&mut self, from: NodeId, index: u64, member: &Member) {
        for (_, (_, send_time)) in self.0.extract_if(from..=from, |_, sample| sample.0 <= index) {
            member.peer_latencies.record_acknowledgement(from);
            record_sample(member, from, send_time);
        }
    }

    /// Ends the samples that have taken a whole tick, so that a stalled peer soon counts as slow.
    pub fn record_overdue(&mut self, member: &Member) {
        let overdue = self.0.extract_if(.., |_, sample| sample.1.elapsed() >= TICK_INTERVAL);
        overdue.for_each(|(peer, (_, time))| record_sample(member, peer, time));
    }
}

fn record_sample(member: &Member, peer: NodeId, send_time: Instant) {
    let latency = send_time.elapsed();
    member.peer_latencies.record_latency(peer, latency);
    // The appends to a failed peer must not make this node appear slow.
    if member.get_peer_health(peer).is_responsive {
        member.slowness.record_latency(LatencySignal::Append, peer, latency);
    }
}
