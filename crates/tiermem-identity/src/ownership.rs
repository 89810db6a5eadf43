//! Whether this cluster is the only user of its packs.
//!
//! A copy of the data directories has the cluster ID of its original, and refers to the same packs.
//! Each running cluster therefore keeps a claim, an object with a random ID, in the archive, and
//! replaces it after each start. A claim that the cluster map does not list belongs to another
//! history of the cluster. See `journal/design/archive-ownership.md`.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiermem_proto::NodeId;
use tiermem_proto::codec::{Extension, is_default};

use crate::{Lineage, RetiredClaims, StartHistory};

/// Older IDs move to [`RetiredClaims`].
const MAX_REPLACED_CLAIM_COUNT: usize = 64;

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
    /// The history of this cluster, and those from which it was copied.
    pub lineage: Lineage,
    /// The starts of the whole cluster, in this history and in those from which it was copied.
    pub starts: StartHistory,
    /// The cluster time of a start of the whole cluster, while no pack is deleted because of it.
    pub restart_hold_start_us: Option<u64>,
    /// The archive has identified itself as the bundled service, which keeps one copy of each pack.
    pub is_bundled_service: bool,
    /// A released peer call encodes the fields above by position, so new ones go here.
    #[serde(skip_serializing_if = "is_default")]
    pub extension: Extension<OwnershipExtension>,
}

/// The fields of [`ArchiveOwnership`] from cluster version 6 on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct OwnershipExtension {
    /// The claims of this history that precede `replaced_claims`.
    pub retired_claims: RetiredClaims,
}

/// A change of [`ArchiveOwnership`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnershipCommand {
    /// Replaces the fingerprints of the control replicas.
    RecordFingerprints {
        /// The new value of [`ArchiveOwnership::fingerprints`].
        fingerprints: BTreeMap<NodeId, u64>,
        /// A random ID, if the previous fingerprints, and thus the stored claims, are those of
        /// another cluster.
        new_history_id: Option<u64>,
    },
    /// Makes this ID the current claim, and may forget the oldest replaced one.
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
    /// Records a start of the whole cluster, and holds the deletion of packs.
    RecordStart {
        /// Random.
        id: u32,
        /// The cluster time.
        time_us: u64,
    },
    /// Records that every control replica has this many starts on its disk.
    ConfirmStarts(usize),
    /// Ends the hold of [`OwnershipCommand::RecordStart`].
    EndRestartHold,
    /// Sets [`ArchiveOwnership::is_bundled_service`].
    RecordBundledService(bool),
    /// As `ReplaceClaim`, but it forgets no claim. It needs cluster version 6.
    RotateClaim(u64),
}

impl ArchiveOwnership {
    /// Whether another history may need packs that this one has released.
    pub fn is_shared(&self) -> bool {
        self.is_copy || !self.foreign_claims.is_empty() || self.restart_hold_start_us.is_some()
    }

    /// Whether this history has drawn the claim `id`.
    pub fn has_claim(&self, id: u64) -> bool {
        [self.claim, self.published_claim].contains(&Some(id)) || self.replaced_claims.contains(&id)
    }

    /// The known predecessors of `published_claim`. An archive with only these is an outdated copy.
    pub fn list_outdated_claims(&self) -> Vec<u64> {
        let claims = self.replaced_claims.iter().copied().chain(self.claim);
        let index = claims.clone().position(|id| Some(id) == self.published_claim);
        claims.take(index.unwrap_or(0)).collect()
    }

    /// Makes `id` the current claim. Returns the ID that has left `replaced_claims`, if any.
    fn replace_claim(&mut self, id: u64) -> Option<u64> {
        self.lineage.count_claim();
        self.replaced_claims.extend(self.claim.replace(id));
        let is_over_limit = self.replaced_claims.len() > MAX_REPLACED_CLAIM_COUNT;
        is_over_limit.then(|| self.replaced_claims.pop_front()).flatten()
    }

    /// Applies `command`.
    pub fn apply(&mut self, command: OwnershipCommand) {
        match command {
            OwnershipCommand::RecordFingerprints { fingerprints, new_history_id } => {
                self.fingerprints = fingerprints;
                if let Some(id) = new_history_id {
                    self.lineage.start_history(id);
                    (self.is_copy, self.claim, self.published_claim) = (true, None, None);
                    self.replaced_claims.clear();
                    self.extension.retired_claims = RetiredClaims::default();
                }
            }
            OwnershipCommand::ReplaceClaim(id) => drop(self.replace_claim(id)),
            OwnershipCommand::RotateClaim(id) => {
                if let Some(oldest_id) = self.replace_claim(id) {
                    self.extension.retired_claims.insert(oldest_id);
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
                self.restart_hold_start_us = None;
                // An original of format 3 has packs, but no claim.
                self.last_foreign_shard = self.last_foreign_shard.max(1);
            }
            OwnershipCommand::FinishForeignSweep => self.last_foreign_shard = 0,
            OwnershipCommand::RecordStart { id, time_us } => {
                self.starts.ids.push(id);
                // A cluster that restarts often would never delete a pack if each start extended it.
                self.restart_hold_start_us.get_or_insert(time_us);
            }
            OwnershipCommand::ConfirmStarts(count) => {
                self.starts.confirmed_count = self.starts.confirmed_count.max(count);
            }
            OwnershipCommand::EndRestartHold => self.restart_hold_start_us = None,
            OwnershipCommand::RecordBundledService(value) => self.is_bundled_service = value,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
