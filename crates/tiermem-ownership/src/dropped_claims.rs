//! Reads, challenges and adopts the claims that the survivors of an accepted loss in the control group
//! have missed. Such a claim names the nodes that have joined meanwhile.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use tiermem_control::{ClusterMap, NodeState, OwnershipCommand};
use tiermem_identity::{AcceptedLoss, ChallengeVerdict, ClaimChallenge, ClaimOrigin};
use tiermem_member::Warning;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{Claim, ClaimExtension};
use tokio::time::Instant;

use crate::claims::{ClaimError, TAKEOVER_DELAY, propose_claim};
use crate::{ClaimManager, LEADER_CALL_TIMEOUT, OwnershipCall, get_ownership, propose_command};

const PROBLEM_CODE: &str = "claim_unverified";

pub(crate) fn describe_history(map: &ClusterMap) -> ClaimExtension {
    if !map.extension.cluster_version.supports(Feature::CLAIM_EXTENSIONS) {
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

/// The term of the latest accepted loss, until the claims have been classified once after it. A claim
/// that appears later is from another history, which may have taken the ownership.
pub(crate) fn find_unreconciled_term(map: &ClusterMap) -> Option<u64> {
    Some(map.extension.resume_term)
        .filter(|term| *term > map.extension.archive.reconciled_resume_term)
}

/// Reads the foreign claims that an accepted loss has dropped. The result is empty if another history
/// may be the owner.
pub(crate) async fn find_dropped_claims(
    manager: &ClaimManager,
) -> Result<BTreeMap<u64, Claim>, ClaimError> {
    let (map, ownership) = (manager.member.get_map(), get_ownership(manager));
    let Some(resume_term) = find_unreconciled_term(&map).filter(|_| !ownership.is_copy) else {
        return Ok(BTreeMap::new());
    };
    let mut claims = manager.read_all_claims().await?;
    manager.store.packs.require_all_services().await?;
    let losses = map.extension.commit_floors.get_floor(ShardId::CONTROL).losses;
    let claim_ids = losses.iter().flat_map(|loss| &loss.claim_ids).copied().collect();
    let loss = AcceptedLoss { identity: map.compute_identity(), resume_term, claim_ids };
    let origins = claims.iter().map(|(id, claim)| {
        let ClaimExtension { identity, resume_term, .. } = claim.extension.0;
        (*id, ClaimOrigin { is_copy: claim.is_copy, identity, resume_term })
    });
    let dropped_ids = loss.select_dropped_claims(&ownership, origins.collect());
    claims.retain(|id, _| dropped_ids.contains(id));
    Ok(claims)
}

/// Adds the foreign `claim` to this history.
pub(crate) async fn adopt_dropped_claim(manager: &ClaimManager, claim: u64) -> Result<(), Error> {
    propose_claim(manager, claim).await?;
    // Any value above 0 starts the sweep of the packs and backups of the dropped history.
    let command = OwnershipCommand::RecordListing {
        claim,
        is_published: false,
        is_superseded: false,
        foreign_claims: Vec::new(),
        last_foreign_shard: 1,
    };
    propose_command(manager, command).await?;
    manager.member.warnings.clear(PROBLEM_CODE);
    Ok(())
}

/// Returns the IDs of the dropped claims, unless their writer has answered the challenge. It fails with
/// `Unavailable` until that writer has had the time to replace them.
pub(crate) async fn challenge_dropped_claims(
    manager: &ClaimManager,
    challenge: &mut ClaimChallenge,
) -> Result<Vec<u64>, ClaimError> {
    let resume_term = manager.member.get_map().extension.resume_term;
    let claims = find_dropped_claims(manager).await?;
    let claim_ids = Vec::from_iter(claims.keys().copied());
    match challenge.judge_claims(resume_term, &claim_ids, Instant::now().into_std()) {
        ChallengeVerdict::Ignore => return Ok(Vec::new()),
        ChallengeVerdict::Adopt => return Ok(claim_ids),
        ChallengeVerdict::Wait => {}
        ChallengeVerdict::Challenge => {
            for (id, claim) in claims {
                write_challenge(manager, id, claim).await?;
            }
            let deadline = Instant::now().into_std() + TAKEOVER_DELAY;
            challenge.record_challenge(resume_term, claim_ids, deadline);
        }
    }
    let cause = "uploads and backups wait until it is known that the writer of the last claim on the \
                 archive is lost";
    let problem = Warning::new(PROBLEM_CODE, cause, "wait for about 15 s").mark_unhealthy();
    manager.member.warnings.set(problem.with_ttl(TAKEOVER_DELAY));
    Err(Error::unavailable(cause).into())
}

/// A full archive would refuse the answer too, so only an operator can then decide.
async fn write_challenge(
    manager: &ClaimManager,
    id: u64,
    mut claim: Claim,
) -> Result<(), StorageError> {
    claim.extension.is_challenged = true;
    let result = manager.store.packs.write_claim(id, claim).await;
    if !matches!(result, Err(StorageError::Full(_))) {
        return result;
    }
    let cause = "the archive tier is full, so the cluster cannot check that the writer of the last \
                 claim is lost, and deletes no pack";
    let remedy = "raise the capacity of the archive; or, if the lost nodes never run again, run \
                  `tiermem archive take-ownership`";
    manager.member.warnings.set(Warning::new(PROBLEM_CODE, cause, remedy).with_ttl(TAKEOVER_DELAY));
    Err(StorageError::Full(format!("{cause}; {remedy}")))
}

impl ClaimManager {
    async fn read_all_claims(&self) -> Result<BTreeMap<u64, Claim>, StorageError> {
        loop {
            let ids = self.store.packs.list_claims().await?;
            let claims =
                try_join_all(ids.iter().map(|id| self.store.packs.read_claim(*id))).await?;
            // An absent claim has been replaced since the listing.
            if let Some(claims) = claims.into_iter().collect::<Option<Vec<_>>>() {
                return Ok(ids.into_iter().zip(claims).collect());
            }
        }
    }

    /// Maps the ID of each claim of this cluster to its node names. It needs no control leader.
    pub async fn list_claimed_nodes(&self) -> Result<BTreeMap<u64, Vec<String>>, StorageError> {
        let identity = Some(self.member.get_map().compute_identity());
        let mut claims = self.read_all_claims().await?;
        claims.retain(|_, claim| claim.extension.identity == identity);
        Ok(claims.into_iter().map(|(id, claim)| (id, claim.extension.0.node_names)).collect())
    }

    /// Makes the control leader replace the claim if it lacks a committed change of the map.
    pub async fn update_claim(&self) -> Result<(), Error> {
        self.replicas
            .call_leader_within(ShardId::CONTROL, OwnershipCall::ListClaims, LEADER_CALL_TIMEOUT)
            .await??;
        Ok(())
    }
}
