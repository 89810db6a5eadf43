//! Answers the heartbeats of read rounds on the task of their connection, without the event loop.
//!
//! Invariants:
//! - A response has the published term, and no vote or acknowledgement is ever ahead of that.
//! - The first message of a leader after each tick reaches the replica, so its election timer is unaffected.

use std::sync::atomic::Ordering;

use tiermem_consensus::Envelope;
use tiermem_proto::{NodeId, ShardId};

use crate::host::ReplicaHost;

impl ReplicaHost {
    /// Answers and removes those `messages` of the node `from` that their replicas need not receive.
    pub(crate) fn answer_heartbeats(&self, from: NodeId, messages: &mut Vec<(ShardId, Envelope)>) {
        let mut responses = Vec::new();
        messages.retain(|(id, request)| {
            let response = self.answer_heartbeat(from, *id, request);
            let is_answered = response.is_some();
            responses.extend(response.map(|response| (*id, response)));
            !is_answered
        });
        if !responses.is_empty() {
            self.send_messages([(from, responses)]);
        }
    }

    fn answer_heartbeat(&self, from: NodeId, id: ShardId, request: &Envelope) -> Option<Envelope> {
        let shard = request.is_read_heartbeat().then(|| self.get_shard(id))??;
        let has_current_contact = shard.has_current_contact.load(Ordering::Relaxed);
        has_current_contact.then(|| self.get_term_state(&shard)?.answer_heartbeat(from, request))?
    }
}
