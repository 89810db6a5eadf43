//! Leadership transfers that the driver requests.

use rand::seq::SliceRandom;
use tiermem_proto::NodeId;

use super::{Replica, TRANSFER_INTERVAL_TICKS};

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

    /// Starts a transfer to one of [`Self::list_transfer_targets`]. The replica refuses proposals
    /// until `target` has taken over, or for one election timeout.
    pub fn transfer_leadership(&mut self, target: NodeId) {
        self.wake_replica();
        self.next_transfer_tick = self.tick_count + TRANSFER_INTERVAL_TICKS;
        self.raw.transfer_leader(target.0.into());
        // The target campaigns only once it has the whole log, and it may have been a lazy voter.
        self.send_deferred_appends(&[]);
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
