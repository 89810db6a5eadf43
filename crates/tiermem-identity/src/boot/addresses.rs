//! Decides whether a node learns the new address of another one.
//!
//! Invariants:
//! - A directory at a new address is a copy, unless an operator has confirmed the move.
//! - Only a copy learns the new address of a copy.
//! - An unchanged node follows a copy to new addresses only if most of its seeds are in that copy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{BootIdentity, Registration};
use crate::{ArchiveOwnership, DirectoryIdentity, NodeHistory};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum AddressChange {
    /// The node has its registered address, or a directory that has never been a member elsewhere.
    None,
    Confirmed,
    Unconfirmed,
}

impl AddressChange {
    /// `previous` is the stored registration, if it has another peer address. `moved_from` confirms one
    /// move only, so a copied command line has no effect. `was_member` reveals a copy whose
    /// peer addresses were deleted, or not yet stored.
    pub fn classify_move(
        directory: &DirectoryIdentity,
        previous: Option<Registration>,
        was_member: bool,
    ) -> Self {
        match previous {
            Some(previous) if directory.moved_from.as_deref() == Some(previous.endpoint) => {
                Self::Confirmed
            }
            Some(_) if !directory.is_unregistered || was_member => Self::Unconfirmed,
            _ => Self::None,
        }
    }
}

/// What a node states about itself when it announces its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyStatus {
    is_copy: bool,
    /// The node is a copy, and has a new address.
    is_readdressed_copy: bool,
}

impl BootIdentity {
    /// The status that an announcement of the address of this node carries.
    pub fn describe_copy_status(&self, ownership: &ArchiveOwnership) -> CopyStatus {
        let is_unconfirmed = self.address_change == AddressChange::Unconfirmed;
        // The caller may have read its map before this boot adopted that of a new history.
        let is_decided = self.has_leader_decision
            && !(self.has_new_history
                && ownership.lineage.position.generation == self.initial_generation);
        let is_copy = self.address_change != AddressChange::Confirmed
            && (ownership.is_copy || is_unconfirmed && !is_decided);
        CopyStatus { is_copy, is_readdressed_copy: is_copy && is_unconfirmed }
    }

    /// Whether this node, as a seed, may learn the new address of a sender with `history` and `status`.
    pub fn accepts_new_address(
        &self,
        ownership: &ArchiveOwnership,
        history: NodeHistory,
        status: CopyStatus,
    ) -> bool {
        let (own_generation, generation) =
            (ownership.lineage.position.generation, history.position.generation);
        // A cluster that counts as a copy can be the original of a further copy.
        let is_original_of_sender = status.is_readdressed_copy
            && self.is_confirmed
            && match history.confirmed_fingerprint {
                None => generation >= own_generation,
                Some(_) => generation > own_generation,
            };
        let is_in_copy = ownership.is_copy || self.describe_copy_status(ownership).is_copy;
        !is_original_of_sender && (is_in_copy || !status.is_copy)
    }
}

/// The configured seeds, other than this node, and whether each has last answered from a copy.
#[derive(Debug)]
pub struct SeedVotes(BTreeMap<String, bool>);

impl SeedVotes {
    /// Creates the votes of the seeds at `addresses`, none of which has answered.
    pub fn new(addresses: impl IntoIterator<Item = String>) -> Self {
        Self(addresses.into_iter().map(|address| (address, false)).collect())
    }

    /// Records the answer of `peer` at `address`. Returns false if it could lead the node `own` from an
    /// original into its copy.
    pub fn judge_answer(
        &mut self,
        address: &str,
        own: NodeHistory,
        peer: NodeHistory,
        status: CopyStatus,
    ) -> bool {
        let (own_generation, generation) = (own.position.generation, peer.position.generation);
        let may_be_copy =
            peer.confirmed_fingerprint.is_none() || status.is_copy && generation > own_generation;
        if let Some(vote) = self.0.get_mut(address) {
            *vote = may_be_copy;
        }
        let is_unconfirmed_move = status.is_readdressed_copy && generation == own_generation;
        let has_majority = 2 * self.0.values().filter(|vote| **vote).count() > self.0.len();
        !may_be_copy || own.confirmed_fingerprint.is_none() || has_majority && !is_unconfirmed_move
    }
}
