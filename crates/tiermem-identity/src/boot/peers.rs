//! Decides whether a peer runs in the same copy of the cluster.

use std::collections::BTreeSet;

use tiermem_proto::NodeId;

use super::BootIdentity;
use crate::starts::{MAX_RESTORED_COUNT, StartVerdict};
use crate::{ArchiveOwnership, NodeHistory};

/// What a node does with the message of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderVerdict {
    /// It processes the message.
    Accept,
    /// It drops the message.
    Drop {
        /// The two directories have run in different copies. Otherwise one may only be old.
        is_foreign: bool,
        /// The node must ask its peers whether its own directory has run in another copy.
        needs_own_check: bool,
    },
}

impl BootIdentity {
    /// The history that a message to `peer` carries.
    pub fn describe_to_peer(&self, ownership: &ArchiveOwnership, peer: NodeId) -> NodeHistory {
        let position = ownership.lineage.position;
        NodeHistory {
            position,
            confirmed_fingerprint: self.is_confirmed.then_some(self.fingerprint),
            peer_fingerprint: ownership.fingerprints.get(&peer).copied(),
            is_resumed: self.has_stored_fingerprint
                && position.generation == self.initial_generation,
            starts: self.start_verifier.create_report(&ownership.starts, peer),
        }
    }

    /// Judges a message of `peer` that carries `history`. `list_control_peers` returns the control
    /// replicas other than this node that are not lost.
    pub fn judge_sender(
        &mut self,
        ownership: &ArchiveOwnership,
        peer: NodeId,
        history: NodeHistory,
        list_control_peers: impl FnOnce() -> BTreeSet<NodeId>,
    ) -> SenderVerdict {
        let own = self.describe_to_peer(ownership, peer);
        // The Raft logs of two histories have different committed entries at the same indexes.
        let has_diverged = ownership.lineage.has_diverged(own, history);
        let verdict = self.start_verifier.verify_report(
            &ownership.starts,
            peer,
            history.starts,
            list_control_peers,
        );
        if verdict == StartVerdict::Accept && !has_diverged {
            return SenderVerdict::Accept;
        }
        // Only a restored directory stops, and only beside three unchanged ones: one or two may be
        // members that were down while the cluster moved.
        if has_diverged && history.confirmed_fingerprint.is_some() {
            self.diverged_peers.insert(peer);
        }
        let is_foreign = has_diverged || verdict == StartVerdict::Refuse;
        let is_restored = own.is_resumed && !self.is_confirmed;
        let needs_own_check = verdict == StartVerdict::Exit
            || is_foreign && is_restored && self.diverged_peers.len() > MAX_RESTORED_COUNT;
        SenderVerdict::Drop { is_foreign, needs_own_check }
    }
}

impl ArchiveOwnership {
    /// Whether a peer with this state lacks a part of the history in `own`. Only a control replica has
    /// had to store each confirmed start.
    pub fn lacks_history_of(&self, own: &Self, is_control_replica: bool) -> bool {
        let (peer_start, own_start) = (self.starts.get_position(), own.starts.get_position());
        let lacks_generation = self.lineage.find_history(own.lineage.position).is_none();
        let has_diverged = !self.starts.contains(own_start) && !own.starts.contains(peer_start)
            || lacks_generation && own.lineage.find_history(self.lineage.position).is_none();
        has_diverged
            || is_control_replica
                && (lacks_generation || peer_start.count < own.starts.confirmed_count)
    }
}
