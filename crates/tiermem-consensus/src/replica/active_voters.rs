//! Which members a leader counts as working: those that have rejoined, respond, and advance their logs.
//!
//! Invariant: no quorum depends on these judgements. They select cores, successors and lazy voters, and
//! the health of the group.

use tiermem_proto::NodeId;

use super::{ELECTION_TICKS, Replica};
use crate::RecoveryState;

/// A member that trails the commit index by more entries is not caught up.
const MAX_READY_LAG: u64 = 256;
/// A member that lacks entries, and acknowledges none for longer, has a stalled log.
const MAX_STALL_TICKS: u64 = 100;

impl Replica {
    /// Counts the voters that are active, answer this leader and store its entries, itself included.
    pub fn count_active_voters(&self) -> usize {
        self.list_active_voters().count()
    }

    /// The voters that [`Self::count_active_voters`] counts.
    pub(super) fn list_active_voters(&self) -> impl Iterator<Item = NodeId> {
        self.applied.membership.voters.iter().copied().filter(|node| self.is_member_active(*node))
    }

    /// The voters of both halves that this replica does not count as active. It is empty unless it leads.
    pub fn list_inactive_voters(&self) -> Vec<NodeId> {
        let membership = &self.applied.membership;
        let voters = membership.voters.union(&membership.outgoing_voters).copied();
        voters.filter(|node| self.is_leader() && !self.is_member_active(*node)).collect()
    }

    pub(super) fn is_member_active(&self, node: NodeId) -> bool {
        match node == self.options.node {
            true => self.recovery_state() == RecoveryState::Active,
            false => self.is_peer_active(node),
        }
    }

    pub(super) fn is_peer_active(&self, node: NodeId) -> bool {
        self.measure_inactivity(node) <= ELECTION_TICKS.start as u64
            && self.peers.get(&node).is_some_and(|peer| {
                peer.recovery_state == RecoveryState::Active
                    && peer
                        .stall_start
                        .is_none_or(|(_, tick)| self.tick_count - tick <= MAX_STALL_TICKS)
            })
    }

    /// Whether another member is active, responsive and caught up.
    pub(super) fn is_peer_ready(&self, node: NodeId) -> bool {
        self.is_peer_active(node)
            && self.raw.raft.prs().get(node.0.into()).is_some_and(|progress| {
                progress.matched > 0 && progress.matched + MAX_READY_LAG >= self.applied.index
            })
    }

    /// The performed ticks since the last response of `node`.
    pub(super) fn measure_inactivity(&self, node: NodeId) -> u64 {
        let tick = self.peers.get(&node).and_then(|peer| peer.last_response_tick);
        tick.map_or(u64::MAX, |tick| self.tick_count - tick)
    }

    /// Runs in each tick. A member with a hung or full disk still answers heartbeats.
    pub(super) fn update_stalls(&mut self) {
        if !self.is_leader() {
            return;
        }
        // An attached entry that this leader has not stored may be kept from the lazy voters.
        let expected_index = self.raw.raft.raft_log.persisted.max(self.raw.raft.raft_log.committed);
        for peer in self.peers.values_mut() {
            let index = peer.acknowledged.get().map_or(0, |(_, index)| index);
            let start = peer.stall_start.filter(|(start_index, _)| *start_index == index);
            peer.stall_start =
                (index < expected_index).then(|| start.unwrap_or((index, self.tick_count)));
        }
    }
}
