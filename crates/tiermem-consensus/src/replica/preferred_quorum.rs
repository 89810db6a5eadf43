//! A leader sends at once only to the voters that it needs for a quorum. The other, lazy voters get
//! one merged append in each tick, which saves them most wake-ups and fsyncs.
//!
//! Invariant: this only delays messages, on which no guarantee depends. No voter is lazy unless the
//! preferred ones can form a quorum by themselves.

use std::collections::BTreeMap;

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use tiermem_proto::{NodeId, VOTER_COUNT};

use super::Replica;
use crate::RecoveryState;

const PREFERRED_COUNT: usize = VOTER_COUNT / 2;
/// An append that has grown to this size is sent without waiting for the tick.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct PreferredQuorum {
    /// The other members, the most preferred first.
    ranked_peers: Vec<NodeId>,
    /// The append that waits for each lazy voter, and the size of its entries.
    pub deferred_appends: BTreeMap<NodeId, (Message, usize)>,
}

impl Replica {
    /// Sets the order in which the other members are preferred. Without one, no voter is lazy.
    pub fn set_ranked_peers(&mut self, ranked_peers: Vec<NodeId>) {
        self.preferred_quorum.ranked_peers = ranked_peers;
    }

    /// The other voters that are active and get each entry, the most preferred first. Any two of
    /// them form a quorum with this leader, so the list is empty while that does not hold.
    pub(super) fn list_ready_voters(&self) -> Vec<NodeId> {
        let is_steady = self.is_leader()
            && self.recovery_state() == RecoveryState::Active
            && self.applied.membership.outgoing_voters.is_empty()
            && !self.has_core()
            && self.raw.raft.lead_transferee.is_none();
        if !is_steady {
            return Vec::new();
        }
        let peers = self.preferred_quorum.ranked_peers.iter().copied();
        let ready: Vec<_> = peers.filter(|node| self.is_replicating_voter(*node)).collect();
        if ready.len() >= PREFERRED_COUNT { ready } else { Vec::new() }
    }

    /// Whether `node` is an active voter that gets each new entry without a probe.
    fn is_replicating_voter(&self, node: NodeId) -> bool {
        self.applied.membership.is_voter(node)
            && self.is_peer_active(node)
            && self.raw.raft.prs().get(node.0.into()).is_some_and(|progress| {
                progress.state == ProgressState::Replicate && !progress.is_paused()
            })
    }

    /// Sends the deferred appends now. The driver calls it when a proposal is late.
    pub fn hedge_proposals(&mut self) {
        self.send_deferred_appends(&[]);
    }

    /// Tells all members of the commit index now, if this replica leads.
    pub fn broadcast_commit_index(&mut self) {
        self.send_deferred_appends(&[]);
        self.raw.ping();
    }

    /// The index up to which `node` has fsynced the log of this leader.
    pub fn get_acknowledged_index(&self, node: NodeId) -> u64 {
        self.peers.get(&node).and_then(|peer| peer.acknowledged.get()).map_or(0, |(_, index)| index)
    }

    /// Sends the deferred appends, except those for `lazy_voters`.
    pub(super) fn send_deferred_appends(&mut self, lazy_voters: &[NodeId]) {
        let deferred = &mut self.preferred_quorum.deferred_appends;
        let due: Vec<_> = deferred.extract_if(.., |to, _| !lazy_voters.contains(to)).collect();
        for (_, (message, _)) in due {
            self.send_raft_message(Message { commit: self.raw.raft.raft_log.committed, ..message });
        }
    }

    /// Sends `messages`, but defers the appends for lazy voters.
    pub(super) fn send_leader_messages(&mut self, messages: Vec<Message>) {
        if messages.is_empty() {
            return;
        }
        let ready_voters = self.list_ready_voters();
        let lazy_voters = ready_voters.get(PREFERRED_COUNT..).unwrap_or_default();
        self.send_deferred_appends(lazy_voters);
        for message in messages {
            let to = NodeId(message.to as u32);
            match message.get_msg_type() {
                MessageType::MsgAppend if lazy_voters.contains(&to) => {
                    self.defer_append(to, message)
                }
                _ => self.send_raft_message(message),
            }
        }
    }

    fn defer_append(&mut self, to: NodeId, mut message: Message) {
        let mut size_bytes: usize = message.entries.iter().map(|entry| entry.data.len()).sum();
        match self.preferred_quorum.deferred_appends.remove(&to) {
            Some((mut earlier, earlier_bytes))
                if earlier.index + earlier.entries.len() as u64 == message.index =>
            {
                earlier.entries.extend(message.take_entries());
                earlier.commit = message.commit;
                (message, size_bytes) = (earlier, size_bytes + earlier_bytes);
            }
            Some((earlier, _)) => self.send_raft_message(earlier),
            None => {}
        }
        if size_bytes < MAX_DEFERRED_BYTES {
            self.preferred_quorum.deferred_appends.insert(to, (message, size_bytes));
        } else {
            self.send_raft_message(message);
        }
    }
}
