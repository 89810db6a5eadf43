//! Leadership transfers that the driver requests.

use raft::eraftpb::{Message, MessageType};
use rand::seq::SliceRandom;
use tiermem_proto::NodeId;

use super::{ELECTION_TICKS, Replica, TRANSFER_INTERVAL_TICKS};
use crate::RecoveryState;

impl Replica {
    /// The voters that are active, responsive and caught up. The list is empty unless this replica
    /// leads and no transfer is running.
    pub fn list_transfer_targets(&self) -> Vec<NodeId> {
        if !self.is_leader() || self.raw.raft.lead_transferee.is_some() {
            return Vec::new();
        }
        let voters = self.applied.membership.voters.iter().copied();
        voters.filter(|node| self.is_peer_ready(*node)).collect()
    }

    /// Selects the successor of a leader whose log has stalled. The disks of other voters may hang too,
    /// so it is one with the longest stored log. Among those, each attempt makes a new choice.
    pub(super) fn select_writing_voter(&mut self) -> Option<NodeId> {
        let mut targets = self.list_transfer_targets();
        targets.shuffle(&mut self.random);
        targets.into_iter().max_by_key(|node| self.get_acknowledged_index(*node))
    }

    /// Starts a transfer to one of [`Self::list_transfer_targets`]. The replica refuses proposals
    /// until `target` has taken over, or for one election timeout.
    pub fn transfer_leadership(&mut self, target: NodeId) {
        self.wake_replica();
        self.next_transfer_tick = self.tick_count + TRANSFER_INTERVAL_TICKS;
        self.raw.transfer_leader(target.0.into());
        // The target campaigns only once it has the whole log, and it may have been a lazy voter.
        self.send_deferred_appends(&[]);
    }

    /// Makes the active voter among `candidates` that has the longest log campaign at once, if this
    /// replica leads. A normal transfer first sends the whole log, which a saturated link cannot do.
    /// As in any election, entries that were not committed may be dropped.
    pub fn force_transfer(&mut self, candidates: impl Iterator<Item = NodeId>) {
        let is_eligible = |node: &NodeId| {
            self.applied.membership.voters.contains(node)
                && self
                    .peers
                    .get(node)
                    .is_some_and(|peer| peer.recovery_state == RecoveryState::Active)
                && self.get_acknowledged_index(*node) >= self.raw.raft.raft_log.committed
        };
        let target =
            candidates.filter(is_eligible).max_by_key(|node| self.get_acknowledged_index(*node));
        if let Some(target) = target.filter(|_| self.is_leader()) {
            self.wake_replica();
            let (msg_type, to, term) = (MessageType::MsgTimeoutNow, target.0.into(), self.term());
            self.raw.raft.msgs.push(Message { msg_type, to, term, ..Message::default() });
        }
    }

    /// Selects the longest election timeout until the next tick, so that other voters campaign first.
    pub fn delay_campaign(&mut self) {
        self.election_timeout = ELECTION_TICKS.end - 1;
    }

    /// Transfers the leadership to a ready voter, if this replica leads and no transfer is running.
    /// The driver calls it before each tick once its process is about to exit.
    pub fn resign(&mut self, desired_voters: &[NodeId]) {
        let mut targets = self.list_transfer_targets();
        // A random choice spreads the shards of the node, and gets past a voter that is stopping.
        targets.shuffle(&mut self.random);
        if let Some(node) = targets.iter().min_by_key(|node| !desired_voters.contains(node)) {
            self.transfer_leadership(*node);
        }
    }
}
