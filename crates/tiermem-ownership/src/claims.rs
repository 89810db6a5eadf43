//! The control leader's requests for the claims in the archive. `tiermem_identity` makes the decisions.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{ArchiveCommand, ArchiveOwnership, ClusterMap, OwnershipCommand};
use tiermem_identity::{ClaimChallenge, ClaimListing, ClaimPlanner, ForgetRefusal};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveOperation, Claim, format_claim_id};
use tiermem_transport::PeerCall;
use tokio::time::{Instant, sleep, sleep_until};

use crate::ClaimManager;
use crate::dropped_claims::{
    adopt_dropped_claim, challenge_dropped_claims, describe_history, find_dropped_claims,
    find_unreconciled_term,
};
use crate::{TICK_INTERVAL, get_ownership, propose_archive_command, propose_command};

/// How often the leader checks with a GET that its claim exists.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A copy that looks identical deletes the claim of its original as its own previous claim. It then
/// deletes no pack for this time, within which a running original writes a new claim.
pub const TAKEOVER_DELAY: Duration = Duration::from_secs(10);
/// The bounds of the time between two listings. Only deletions cause the shorter one.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(30);
/// Covers the listing of all packs of a shard.
pub const SWEEP_TIMEOUT: Duration = Duration::from_secs(120);

/// Makes the leader of a shard register the packs that a forgotten cluster has left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SweepForeignPacks(pub ShardId);

impl PeerCall for SweepForeignPacks {
    const NAME: &str = "SweepForeignPacks";
    type Reply = ();
}

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum ClaimError {
    /// A request to the archive failed.
    #[error(transparent)]
    Archive(#[from] StorageError),
    /// This node cannot act as the control leader, or it refuses an operator's command.
    #[error(transparent)]
    Cluster(#[from] Error),
}

impl ClaimError {
    /// Moves an error of the archive into the reply, so that the caller tries no other replica.
    pub fn split_result<T>(result: Result<T, Self>) -> Result<Result<T, StorageError>, Error> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Self::Archive(error)) => Ok(Err(error)),
            Err(Self::Cluster(error)) => Err(error),
        }
    }
}

/// The state of the claim requests of one boot.
#[derive(Default)]
pub(crate) struct ClaimKeeper {
    planner: ClaimPlanner<Claim>,
    /// The start time and the result of the latest listing.
    listing: Option<(Instant, Result<(), ClaimError>)>,
    challenge: ClaimChallenge,
    has_claim: bool,
    has_identified_service: bool,
}

/// The highest ID of an existing or reserved shard.
pub(crate) fn find_last_shard_id(map: &ClusterMap) -> u32 {
    let reserved = map.split_requests.values().map(|request| &request.child);
    map.shards.keys().chain(reserved).max().map_or(0, |id| id.0)
}

/// The content of a claim of the cluster with `map`, without a time.
fn describe_cluster(map: &ClusterMap) -> Claim {
    let mut replicas = map.shards[&ShardId::CONTROL].replicas.clone();
    replicas.sort_unstable();
    Claim {
        is_copy: map.extension.ownership.as_deref().is_some_and(|ownership| ownership.is_copy),
        write_time_us: 0,
        endpoints: replicas.iter().map(|id| map.nodes[id].info.endpoint.clone()).collect(),
        last_shard_id: find_last_shard_id(map),
        extension: describe_history(map).into(),
    }
}

/// Whether `foreign_claims` show that a history without a listed claim is not the owner. An original
/// of format 3 has never had a claim, so the claims of its copies cannot have replaced one.
async fn has_superseding_claim(
    manager: &ClaimManager,
    ownership: &ArchiveOwnership,
    foreign_claims: &[u64],
) -> Result<bool, StorageError> {
    if ownership.published_claim.is_some() {
        return Ok(!foreign_claims.is_empty());
    }
    let claims =
        try_join_all(foreign_claims.iter().map(|id| manager.store.packs.read_claim(*id))).await?;
    Ok(may_include_owner(&claims))
}

/// `None` is a claim that was deleted after the listing, so its role is unknown.
fn may_include_owner(claims: &[Option<Claim>]) -> bool {
    claims.iter().any(|claim| claim.as_ref().is_none_or(|claim| !claim.is_copy))
}

/// Makes `id` the current claim in the map.
pub(crate) async fn propose_claim(manager: &ClaimManager, id: u64) -> Result<(), Error> {
    let version = manager.member.get_map().extension.cluster_version;
    let command = match version.supports(Feature::RETIRED_CLAIMS) {
        true => OwnershipCommand::RotateClaim(id),
        false => OwnershipCommand::ReplaceClaim(id),
    };
    propose_command(manager, command).await
}

fn create_forget_error(refusal: ForgetRefusal) -> Error {
    match refusal {
        ForgetRefusal::IsClone => Error::invalid_argument(
            "this cluster is a clone, and can never own the archive; to replace the source, run \
             `tiermem restore` without --clone on empty nodes",
        ),
        ForgetRefusal::IsCopy => Error::invalid_argument(
            "this cluster is a copy; run `tiermem archive forget` on the original, or \
             `tiermem archive take-ownership` here if the original never runs again",
        ),
        ForgetRefusal::UnknownClaim(id) => Error::invalid_argument(format!(
            "no other cluster has the claim {}; a cluster that still runs replaces its claim, so \
             stop it and see `tiermem archive claims`",
            format_claim_id(id)
        )),
    }
}

fn report_missing_claims(manager: &ClaimManager) -> ClaimError {
    manager.lacks_claim.store(true, Ordering::Relaxed);
    let (packs, operation) = (&manager.store.packs, ArchiveOperation::Read);
    let _ = packs.record_blocked_request::<()>(operation, packs.create_missing_claim_error());
    packs.create_missing_claim_error().into()
}

/// Makes the services that this node reaches the archive of the cluster, whatever they have lost.
async fn adopt_archive(manager: &ClaimManager) -> Result<(), ClaimError> {
    let packs = &manager.store.packs;
    if packs.check_identity(ArchiveOperation::Read).await.is_ok() {
        return Ok(());
    }
    crate::adoption::begin_adoption(manager).await?;
    packs.register_services().await?;
    let ownership = get_ownership(manager);
    if let Some(id) = ownership.published_claim
        && ownership.lacks_current_claim(&packs.list_claims().await?)
    {
        packs.write_claim(id, describe_cluster(&manager.member.get_map())).await?;
    }
    crate::markers::adopt_sequence(manager).await
}

impl ClaimKeeper {
    /// Whether this boot has seen a claim of its history in the archive.
    pub fn has_claim(&self) -> bool {
        self.has_claim
    }

    /// Makes the map reflect a listing that began after `call_time`. Waiting callers share one.
    pub async fn refresh_claims(
        &mut self,
        manager: &ClaimManager,
        call_time: Instant,
    ) -> Result<(), ClaimError> {
        if !manager.has_compared_fingerprints.load(Ordering::Relaxed) {
            return Err(Error::unavailable("too few control replicas have answered").into());
        }
        match &self.listing {
            Some((start_time, result)) if *start_time > call_time => return result.clone(),
            Some((start_time, _)) => sleep_until(*start_time + MIN_LISTING_INTERVAL).await,
            None => {}
        }
        let start_time = Instant::now();
        let result = self.reconcile_claims(manager).await;
        self.listing = Some((start_time, result.clone()));
        result
    }

    /// Lists the claims, replaces that of this cluster if it is due, and records the others.
    async fn reconcile_claims(&mut self, manager: &ClaimManager) -> Result<(), ClaimError> {
        manager.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
        let resume_term = find_unreconciled_term(&manager.member.get_map());
        let dropped_claims = challenge_dropped_claims(manager, &mut self.challenge).await?;
        self.adopt_claims(manager, dropped_claims).await?;
        let ownership = get_ownership(manager);
        let mut listed = manager.store.packs.list_claims().await?;
        let listing = ClaimListing { ownership, ids: listed.clone() };
        let previous = &listing.ownership;
        manager.store.packs.require_all_services().await?;
        if previous.lacks_current_claim(&listed) {
            return Err(report_missing_claims(manager));
        }
        let has_listed_claim = listing.count_own_claims() > 0;
        let is_superseded =
            !has_listed_claim && has_superseding_claim(manager, previous, &listed).await?;
        let mut content = describe_cluster(&manager.member.get_map());
        content.is_copy |= is_superseded;
        let current_claim =
            self.planner.select_claim(&listing, &content, Instant::now().into_std());
        if current_claim.is_none() || current_claim != previous.published_claim {
            // A claim in an outdated copy of the archive must not replace its predecessor.
            manager.store.packs.require_sequence().await?;
        }
        let claim = match current_claim {
            Some(id) => id,
            None => {
                let id = self.planner.draw_claim_id(|| manager.member.draw_random());
                propose_claim(manager, id).await?;
                self.planner.record_replacement(id, content.clone(), Instant::now().into_std());
                manager.record_archive_change();
                id
            }
        };
        if !listed.contains(&claim) {
            content.write_time_us = manager.member.get_unix_time_us();
            match manager.store.packs.write_claim(claim, content).await {
                // Only deletions make space in a full archive, so the previous claim stays valid.
                Err(StorageError::Full(_)) if has_listed_claim => {}
                Err(error) => return Err(error.into()),
                // Of two clusters that write and then list, at least one sees the other.
                Ok(()) => {
                    // A claim on a service without its volume must not replace its predecessor.
                    let packs = &manager.store.packs;
                    futures::try_join!(packs.require_all_services(), packs.require_sequence())?;
                    listed = manager.store.packs.list_claims().await?;
                    let other_claims =
                        Vec::from_iter(listed.iter().copied().filter(|id| *id != claim));
                    // Another archive has taken the address since the first listing.
                    if listed.contains(&claim) && previous.lacks_current_claim(&other_claims) {
                        // A later leader may have published `claim`, and deleted its predecessor.
                        let control = manager.replicas.get_led_shard(ShardId::CONTROL)?;
                        control.take_linearizable_snapshot().await?;
                        if get_ownership(manager).published_claim == Some(claim) {
                            return Err(Error::not_leader(None).into());
                        }
                        manager.store.packs.delete_claim(claim).await?;
                        return Err(report_missing_claims(manager));
                    }
                }
            }
        }

        let (ownership, is_published) = (get_ownership(manager), listed.contains(&claim));
        let classes = listing.classify_claims(&ownership, claim, &listed);
        for id in classes.obsolete {
            // A failure must not stop uploads. The next listing repeats the request.
            let _ = manager.store.packs.delete_claim(id).await;
        }
        let foreign_claims = classes.foreign;
        // An accepted loss may have dropped a shard that no claim records.
        let mut last_foreign_shard = u32::from(resume_term.is_some());
        for id in &foreign_claims {
            if !ownership.foreign_claims.contains(id) {
                let foreign = manager.store.packs.read_claim(*id).await?.unwrap_or_default();
                last_foreign_shard = last_foreign_shard.max(foreign.last_shard_id);
            }
        }
        let command = OwnershipCommand::RecordListing {
            claim,
            is_published,
            is_superseded: is_superseded && !foreign_claims.is_empty(),
            foreign_claims,
            last_foreign_shard,
        };
        let mut updated = ownership.clone();
        updated.apply(command.clone());
        if updated != ownership {
            propose_command(manager, command).await?;
        }
        if get_ownership(manager).claim != Some(claim) {
            return Err(Error::not_leader(None).into());
        }
        if let Some(term) = resume_term {
            propose_archive_command(manager, ArchiveCommand::RecordReconciliation(term)).await?;
        }
        if is_published && !self.has_identified_service {
            let is_bundled = manager.store.packs.detect_bundled_service(claim).await?;
            if is_bundled != ownership.is_bundled_service {
                propose_command(manager, OwnershipCommand::RecordBundledService(is_bundled))
                    .await?;
            }
            self.has_identified_service = true;
        }
        manager.lacks_claim.store(false, Ordering::Relaxed);
        // No node writes before its confirmation. After a failure, the first write registers the services.
        if !self.has_claim && !manager.store.packs.is_registered() {
            let _ = manager.store.packs.check_and_register_services().await;
        }
        self.has_claim = true;
        Ok(())
    }

    /// Makes the foreign claims `claim_ids` predecessors of the next claim of this history.
    async fn adopt_claims(
        &mut self,
        manager: &ClaimManager,
        claim_ids: Vec<u64>,
    ) -> Result<(), ClaimError> {
        for claim in claim_ids {
            self.planner.request_replacement();
            adopt_dropped_claim(manager, claim).await?;
        }
        Ok(())
    }

    /// Writes the claim `id` on behalf of a copy that has not run, and records it in the map.
    pub async fn create_hold(&mut self, manager: &ClaimManager, id: u64) -> Result<(), ClaimError> {
        // The listing also verifies that the hold goes to the archive of this cluster.
        self.refresh_claims(manager, Instant::now()).await?;
        let stored = manager.store.packs.read_claim(id).await?;
        let ownership = get_ownership(manager);
        let is_own = ownership.has_claim(id) || ownership.extension.retired_claims.contains(id);
        if is_own || stored.is_some_and(|claim| !claim.is_hold()) {
            let message = format!("claim ID {} belongs to a cluster", format_claim_id(id));
            return Err(Error::invalid_argument(message).into());
        }
        let write_time_us = manager.member.get_unix_time_us();
        let hold = Claim { is_copy: true, write_time_us, ..Claim::default() };
        manager.store.packs.write_claim(id, hold).await?;
        self.refresh_claims(manager, Instant::now()).await?;
        if !get_ownership(manager).foreign_claims.contains(&id) {
            return Err(Error::unavailable("the archive does not list the new hold").into());
        }
        Ok(())
    }

    /// Removes the foreign claim `selected`. Without one, it removes all and takes the ownership.
    pub async fn forget_claims(
        &mut self,
        manager: &ClaimManager,
        selected: Option<u64>,
    ) -> Result<(), ClaimError> {
        let takes_ownership = selected.is_none() && !manager.member.get_map().is_clone();
        if takes_ownership {
            adopt_archive(manager).await?;
            // The operator's decision replaces the challenge, which a full archive refuses.
            let dropped_claims = find_dropped_claims(manager).await?;
            self.adopt_claims(manager, dropped_claims.into_keys().collect()).await?;
            // A new claim makes the shards check their backups.
            self.planner.request_replacement();
        }
        let is_archive_full = match self.refresh_claims(manager, Instant::now()).await {
            Err(ClaimError::Archive(StorageError::Full(_))) if takes_ownership => true,
            result => {
                result.map(|()| get_ownership(manager)).map(|o| o.claim != o.published_claim)?
            }
        };
        // A stopped snapshot that has accepted a loss may adopt the previous claim, so that must be
        // replaced. Only deletions make space, so the new claim has no content until then.
        if takes_ownership && is_archive_full {
            let claim = get_ownership(manager).claim.ok_or_else(|| Error::not_leader(None))?;
            manager.store.packs.write_empty_claim(claim).await?;
            self.refresh_claims(manager, Instant::now()).await?;
        }
        let is_clone = manager.member.get_map().is_clone();
        let ownership = get_ownership(manager);
        let claims = ownership.select_forgotten_claims(selected, is_clone);
        let claims = claims.map_err(create_forget_error)?;
        try_join_all(claims.iter().map(|id| manager.store.packs.delete_claim(*id))).await?;
        propose_command(manager, OwnershipCommand::ForgetClaims { claims, takes_ownership })
            .await?;
        // The stored claim still has the role of a copy, so a restore would not replace it.
        if takes_ownership && ownership.is_copy && !is_archive_full {
            self.refresh_claims(manager, Instant::now()).await?;
        }
        Ok(())
    }

    /// Lists the claims if that is due, or if the claim of this cluster is outdated, challenged or gone.
    async fn check_claim(&mut self, manager: &ClaimManager) -> Result<(), ClaimError> {
        let stored = match get_ownership(manager).published_claim {
            Some(id) if self.planner.get_content().is_some() => {
                manager.store.packs.read_claim(id).await?
            }
            _ => None,
        };
        if stored.as_ref().is_some_and(|claim| claim.extension.is_challenged) {
            self.planner.request_replacement();
        }
        if let (Some((time, Ok(()))), Some(content)) = (&self.listing, self.planner.get_content())
            && time.elapsed() < MAX_LISTING_INTERVAL
            && *content == describe_cluster(&manager.member.get_map())
            && stored.is_some()
        {
            return Ok(());
        }
        self.refresh_claims(manager, Instant::now()).await
    }
}

pub(crate) async fn run_claim_maintenance(manager: Arc<ClaimManager>) {
    let check_claims = async {
        loop {
            manager.member.activity.sleep_until_tick(TICK_INTERVAL).await;
            if manager.replicas.is_control_leader() {
                let result = manager.keeper.lock().await.check_claim(&manager).await;
                let _ = result.inspect_err(|error| tracing::debug!(%error, "cannot check a claim"));
                sleep(CHECK_INTERVAL).await;
            }
        }
    };
    futures::future::join(check_claims, crate::foreign_sweep::run_foreign_sweeps(&manager)).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_of_copies_include_no_owner() {
        let [owner, copy] =
            [false, true].map(|is_copy| Some(Claim { is_copy, ..Claim::default() }));
        assert!(!may_include_owner(&[]));
        assert!(!may_include_owner(&[copy.clone(), copy.clone()]));
        assert!(may_include_owner(&[copy.clone(), owner]));
        assert!(may_include_owner(&[copy, None]));
    }
}
