//! The claims that the survivors of an accepted loss in the control group have missed.
//!
//! Such a claim names the nodes that have joined meanwhile. Its writer is gone, unless the survivors
//! are a snapshot of a running cluster, so they adopt it only if nobody answers a challenge.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use tiermem_control::{ClusterMap, NodeState, OwnershipCommand};
use tiermem_member::Warning;
use tiermem_proto::Error;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_storage::StorageError;
use tiermem_storage::pack::{Claim, ClaimExtension};
use tokio::time::Instant;

use super::claims::{ClaimError, TAKEOVER_DELAY};
use super::{ClaimManager, get_ownership, propose_command};

const PROBLEM_CODE: &str = "claim_unverified";

pub(super) fn describe_history(map: &ClusterMap) -> ClaimExtension {
    if map.extension.cluster_version < ClusterVersion::V5 {
        return ClaimExtension::default();
    }
    let nodes = map.nodes.values().filter(|node| !matches!(node.state, NodeState::Lost { .. }));
    ClaimExtension {
        identity: Some(map.compute_identity()),
        resume_term: map.extension.resume_term,
        node_names: nodes.map(|node| node.info.name.clone()).collect(),
        is_challenged: false,
    }
}

/// The latest challenge of one boot.
#[derive(Default)]
pub(super) struct ClaimChallenge {
    /// Each accepted loss has one challenge, because its answer is another claim of the same kind.
    resume_term: u64,
    claim_ids: Vec<u64>,
    deadline: Option<Instant>,
}

impl ClaimChallenge {
    /// Adds the foreign claims in `listed` to this history, if an accepted loss has dropped all of them.
    /// It fails with `Unavailable` until their writer has had the time to replace them.
    pub async fn adopt_dropped_claims(
        &mut self,
        manager: &ClaimManager,
        listed: &[u64],
    ) -> Result<(), ClaimError> {
        let (map, ownership) = (manager.member.get_map(), get_ownership(manager));
        let resume_term = map.extension.resume_term;
        let claim_ids =
            Vec::from_iter(listed.iter().copied().filter(|id| !ownership.has_claim(*id)));
        let has_other_history = ownership.is_copy || !ownership.foreign_claims.is_empty();
        if resume_term == 0 || claim_ids.is_empty() || has_other_history {
            return Ok(());
        }
        if self.resume_term < resume_term {
            let is_dropped = |claim: &Claim| {
                !claim.is_copy
                    && claim.extension.identity == Some(map.compute_identity())
                    && claim.extension.resume_term < resume_term
            };
            let claims = manager.read_claims(&claim_ids).await?.into_iter();
            let claims: Option<Vec<_>> = claims.map(|claim| claim.filter(is_dropped)).collect();
            let Some(claims) = claims else { return Ok(()) };
            for (id, mut claim) in claim_ids.iter().zip(claims) {
                claim.extension.is_challenged = true;
                manager.store.packs.write_claim(*id, claim).await?;
            }
            let deadline = Some(Instant::now() + TAKEOVER_DELAY);
            *self = Self { resume_term, claim_ids: claim_ids.clone(), deadline };
        }
        if self.claim_ids != claim_ids {
            return Ok(());
        }
        if self.deadline.is_some_and(|deadline| Instant::now() < deadline) {
            let cause = "uploads and backups wait until it is known that the writer of the last claim \
                         on the archive is lost";
            let problem = Warning::new(PROBLEM_CODE, cause, "wait for about 15 s").mark_unhealthy();
            manager.member.warnings.set(problem.with_ttl(TAKEOVER_DELAY));
            return Err(Error::unavailable(cause).into());
        }
        for claim in claim_ids {
            propose_command(manager, OwnershipCommand::ReplaceClaim(claim)).await?;
            // Any value above 0 starts the sweep of the packs and backups of the dropped history.
            let command = OwnershipCommand::RecordListing {
                claim,
                is_published: false,
                is_superseded: false,
                foreign_claims: Vec::new(),
                last_foreign_shard: 1,
            };
            propose_command(manager, command).await?;
        }
        manager.member.warnings.clear(PROBLEM_CODE);
        Ok(())
    }
}

impl ClaimManager {
    async fn read_claims(&self, ids: &[u64]) -> Result<Vec<Option<Claim>>, StorageError> {
        try_join_all(ids.iter().map(|id| self.store.packs.read_claim(*id))).await
    }

    /// Lists the nodes that the claims of this cluster name. It needs no control leader.
    pub async fn list_claimed_nodes(&self) -> Result<BTreeSet<String>, StorageError> {
        let identity = Some(self.member.get_map().compute_identity());
        loop {
            let claims = self.read_claims(&self.store.packs.list_claims().await?).await?;
            // An absent claim has been replaced since the listing.
            if let Some(mut claims) = claims.into_iter().collect::<Option<Vec<_>>>() {
                claims.retain(|claim| claim.extension.identity == identity);
                return Ok(claims
                    .into_iter()
                    .flat_map(|claim| claim.extension.0.node_names)
                    .collect());
            }
        }
    }
}
