//! Whether this cluster is the only user of its packs.
//!
//! A copy of the data directories has the cluster ID of its original, and refers to the same packs.
//! Each running cluster therefore keeps a claim, an object with a random ID, in the archive, and
//! replaces it after each start. A claim that the cluster map does not list belongs to another
//! history of the cluster. See `journal/archive-ownership.md`.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiermem_proto::{NodeId, VOTER_COUNT};

/// A delayed PUT can create a replaced claim again, so this many replaced IDs stay known.
const MAX_REPLACED_CLAIM_COUNT: usize = 64;
const QUORUM_SIZE: usize = VOTER_COUNT / 2 + 1;

/// The part of the cluster map that decides whether packs may be deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveOwnership {
    /// The ID of the current claim. It is committed before the claim is written.
    pub claim: Option<u64>,
    /// The ID of the latest claim that is known to have replaced its predecessors in the archive.
    pub published_claim: Option<u64>,
    /// The IDs of earlier claims of this history, oldest first.
    pub replaced_claims: VecDeque<u64>,
    /// The IDs of the claims of other histories. Only an operator's command removes the last one.
    pub foreign_claims: Vec<u64>,
    /// The highest shard ID of another history whose packs have not been deleted yet, or 0.
    pub last_foreign_shard: u32,
    /// The cluster runs on copied directories, and no operator has made it the owner.
    pub is_copy: bool,
    /// A hash of the data directory's identity and the peer address of each control replica.
    pub fingerprints: BTreeMap<NodeId, u64>,
    /// How often this history has continued on the copied directories of an owner.
    pub generation: u32,
    /// The claims that the previous generation had drawn when it was copied.
    pub inherited_claims: Vec<u64>,
}

/// Identifies the history of the cluster map of a node to its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPosition {
    generation: u32,
    claim: Option<u64>,
}

/// A change of [`ArchiveOwnership`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnershipCommand {
    /// Replaces the fingerprints of the control replicas.
    RecordFingerprints {
        /// The new value of [`ArchiveOwnership::fingerprints`].
        fingerprints: BTreeMap<NodeId, u64>,
        /// The previous fingerprints, and thus the stored claims, are those of another cluster.
        is_new_copy: bool,
    },
    /// Makes this ID the current claim.
    ReplaceClaim(u64),
    /// Records a listing of the claims. It has no effect unless `claim` is the current claim.
    RecordListing {
        /// The current claim at the time of the listing.
        claim: u64,
        /// The archive has `claim` and none of its predecessors.
        is_published: bool,
        /// Another history has replaced or removed the claim of this one.
        is_superseded: bool,
        /// The listed claims of other histories.
        foreign_claims: Vec<u64>,
        /// The highest shard ID in those claims.
        last_foreign_shard: u32,
    },
    /// Records that an operator has removed claims from the archive.
    ForgetClaims {
        /// Their IDs.
        claims: Vec<u64>,
        /// The cluster no longer counts as a copy.
        takes_ownership: bool,
    },
    /// Records that the packs of forgotten histories have been deleted or registered as garbage.
    FinishForeignSweep,
}

impl ArchiveOwnership {
    /// Whether another history may need packs that this one has released.
    pub fn is_shared(&self) -> bool {
        self.is_copy || !self.foreign_claims.is_empty()
    }

    /// Whether this history has drawn the claim `id`.
    pub fn has_claim(&self, id: u64) -> bool {
        [self.claim, self.published_claim].contains(&Some(id)) || self.replaced_claims.contains(&id)
    }

    /// The position of this history.
    pub fn get_position(&self) -> HistoryPosition {
        HistoryPosition { generation: self.generation, claim: self.claim }
    }

    /// Whether this cluster is a copy, and `other` is its original at a later point than that of
    /// the copy. A member of the copy that merely lags behind has an inherited claim.
    pub fn has_diverged_from(&self, other: HistoryPosition) -> bool {
        self.is_copy
            && other.generation < self.generation
            && other.claim.is_some_and(|id| !self.inherited_claims.contains(&id))
    }

    /// Applies `command`.
    pub fn apply(&mut self, command: OwnershipCommand) {
        match command {
            OwnershipCommand::RecordFingerprints { fingerprints, is_new_copy } => {
                self.fingerprints = fingerprints;
                if is_new_copy && !self.is_copy {
                    self.generation += 1;
                    self.inherited_claims =
                        self.replaced_claims.iter().copied().chain(self.claim).collect();
                }
                if is_new_copy {
                    (self.is_copy, self.claim, self.published_claim) = (true, None, None);
                    self.replaced_claims.clear();
                }
            }
            OwnershipCommand::ReplaceClaim(id) => {
                self.replaced_claims.extend(self.claim.replace(id));
                if self.replaced_claims.len() > MAX_REPLACED_CLAIM_COUNT {
                    self.replaced_claims.pop_front();
                }
            }
            OwnershipCommand::RecordListing { claim, .. } if self.claim != Some(claim) => {}
            OwnershipCommand::RecordListing {
                claim,
                is_published,
                is_superseded,
                foreign_claims,
                last_foreign_shard,
            } => {
                if is_published {
                    self.published_claim = Some(claim);
                }
                // A listing is not atomic, so it can miss a claim that is being replaced.
                if !foreign_claims.is_empty() {
                    self.foreign_claims = foreign_claims;
                }
                self.is_copy |= is_superseded;
                self.last_foreign_shard = self.last_foreign_shard.max(last_foreign_shard);
            }
            OwnershipCommand::ForgetClaims { claims, takes_ownership } => {
                self.foreign_claims.retain(|id| !claims.contains(id));
                self.is_copy &= !takes_ownership;
                // An original of format 3 has packs, but no claim.
                self.last_foreign_shard = self.last_foreign_shard.max(1);
            }
            OwnershipCommand::FinishForeignSweep => self.last_foreign_shard = 0,
        }
    }
}

/// Decides whether the control group runs on copied directories, from the number of its members
/// whose fingerprint has changed, is unchanged, or is unknown. `None` asks for more answers.
///
/// Up to two restored or moved members beside an unchanged one are an ordinary fault.
pub fn detect_copy(
    changed_count: usize,
    unchanged_count: usize,
    unknown_count: usize,
) -> Option<bool> {
    (changed_count + unchanged_count >= QUORUM_SIZE || unknown_count == 0)
        .then_some(changed_count >= QUORUM_SIZE || unchanged_count == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_copy_returns_expected_decision() {
        let cases = [
            ("restart", (0, 5, 0), Some(false)),
            ("two restored nodes", (2, 3, 0), Some(false)),
            ("two restored nodes and two stopped ones", (2, 1, 2), Some(false)),
            ("three restored nodes", (3, 2, 0), Some(true)),
            ("complete copy", (5, 0, 0), Some(true)),
            ("copy of two nodes, with the others declared lost", (2, 0, 0), Some(true)),
            ("too few answers", (2, 0, 3), None),
        ];
        for (case_name, (changed, unchanged, unknown), expected) in cases {
            assert_eq!(detect_copy(changed, unchanged, unknown), expected, "case: {case_name}");
        }
    }

    #[test]
    fn copy_diverges_only_from_later_positions_of_its_original() {
        let mut original = ArchiveOwnership::default();
        let positions = [1, 2].map(|id| {
            original.apply(OwnershipCommand::ReplaceClaim(id));
            original.get_position()
        });
        let mut copy = original.clone();
        original.apply(OwnershipCommand::ReplaceClaim(3));
        for id in [4, 5] {
            let fingerprints = BTreeMap::new();
            copy.apply(OwnershipCommand::RecordFingerprints { fingerprints, is_new_copy: true });
            copy.apply(OwnershipCommand::ReplaceClaim(id));
            assert!(!positions.iter().any(|position| copy.has_diverged_from(*position)));
            assert!(copy.has_diverged_from(original.get_position()));
            assert!(!original.has_diverged_from(copy.get_position()));
        }
        copy.apply(OwnershipCommand::ForgetClaims { claims: Vec::new(), takes_ownership: true });
        assert!(!copy.has_diverged_from(original.get_position()));
    }

    #[test]
    fn only_an_operator_removes_the_last_foreign_claim() {
        let mut ownership = ArchiveOwnership::default();
        ownership.apply(OwnershipCommand::ReplaceClaim(1));
        for foreign_claims in [vec![2], Vec::new()] {
            ownership.apply(OwnershipCommand::RecordListing {
                claim: 1,
                is_published: true,
                is_superseded: false,
                foreign_claims,
                last_foreign_shard: 0,
            });
            assert!(ownership.is_shared());
        }
        ownership.apply(OwnershipCommand::ForgetClaims { claims: vec![2], takes_ownership: false });
        assert!(!ownership.is_shared());
    }
}
