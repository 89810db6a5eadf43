//! The control leader's requests for the claims in the archive.
//!
//! Invariant: a claim ID is committed before its object is written, and a replaced claim is deleted
//! only after its successor exists. So a cluster always has a claim, and recognizes all its own.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{ArchiveCommand, ArchiveOwnership, ClusterMap, OwnershipCommand};
use tiermem_proto::{Error, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveOperation, Claim, format_claim_id};
use tiermem_transport::PeerCall;
use tokio::time::{Instant, sleep, sleep_until};

use super::dropped_claims::{
    ClaimChallenge, adopt_dropped_claim, describe_history, find_dropped_claims,
    find_unreconciled_term,
};
use super::{TICK_INTERVAL, get_ownership, propose_archive_command, propose_command};
use crate::ownership::ClaimManager;

/// How often the leader checks with a GET that its claim exists.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A copy that looks identical deletes the claim of its original as its own previous claim. It then
/// deletes no pack for this time, within which a running original writes a new claim.
pub(super) const TAKEOVER_DELAY: Duration = Duration::from_secs(10);
/// The bounds of the time between two listings. Only deletions cause the shorter one.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LISTING_INTERVAL: Duration = Duration::from_secs(30);
/// A snapshot of a running cluster does not know the claim that the archive has after this time.
const CLAIM_LIFETIME: Duration = Duration::from_secs(300);
/// Covers the listing of all packs of a shard.
pub(super) const SWEEP_TIMEOUT: Duration = Duration::from_secs(120);

/// Makes the leader of a shard register the packs that a forgotten cluster has left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SweepForeignPacks(pub ShardId);

impl PeerCall for SweepForeignPacks {
    const NAME: &str = "SweepForeignPacks";
    type Reply = ();
}

#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum ClaimError {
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
pub(super) struct ClaimKeeper {
    /// When this boot last drew a claim, and the content for it. `None` asks for a new claim.
    replacement: Option<(Instant, Claim)>,
    /// The ID of the claim that this boot drew last.
    drawn_claim_id: Option<u64>,
    /// The IDs of one boot are consecutive, so that the map stores them as one range.
    next_claim_id: Option<u64>,
    /// The start time and the result of the latest listing.
    listing: Option<(Instant, Result<(), ClaimError>)>,
    challenge: ClaimChallenge,
    has_claim: bool,
    has_identified_service: bool,
}

/// The highest ID of an existing or reserved shard.
pub(super) fn find_last_shard_id(map: &ClusterMap) -> u32 {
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

/// Whether `listed` is empty, or has only predecessors of the published claim.
fn lacks_current_claim(ownership: &ArchiveOwnership, listed: &[u64]) -> bool {
    let outdated_claims = ownership.list_outdated_claims();
    listed.iter().all(|id| outdated_claims.contains(id))
}

fn report_missing_claims(manager: &ClaimManager) -> ClaimError {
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
    super::adoption::begin_adoption(manager).await?;
    packs.register_services(manager.member.environment.archive_service_count).await?;
    let ownership = get_ownership(manager);
    if let Some(id) = ownership.published_claim
        && lacks_current_claim(&ownership, &packs.list_claims().await?)
    {
        packs.write_claim(id, describe_cluster(&manager.member.get_map())).await?;
    }
    super::sequence::adopt_sequence(manager).await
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
        let dropped_claims = self.challenge.challenge_dropped_claims(manager).await?;
        self.adopt_claims(manager, dropped_claims).await?;
        // A later leader may publish a claim that the listing lacks.
        let retired_claims = manager.member.get_map().extension.archive.retired_claims.clone();
        let previous = get_ownership(manager);
        let mut listed = manager.store.packs.list_claims().await?;
        manager.store.packs.require_all_services().await?;
        let is_required = previous.published_claim.is_some();
        if is_required && lacks_current_claim(&previous, &listed) {
            return Err(report_missing_claims(manager));
        }
        let own_count = listed.iter().filter(|id| previous.has_claim(**id)).count();
        let has_listed_claim = own_count > 0;
        let has_published_claim = previous.published_claim.is_some_and(|id| listed.contains(&id));
        let is_superseded =
            !has_listed_claim && has_superseding_claim(manager, &previous, &listed).await?;
        let mut content = describe_cluster(&manager.member.get_map());
        content.is_copy |= is_superseded;
        let is_current = |id: &u64| {
            self.replacement.as_ref().is_some_and(|(time, written)| {
                // Claims must not accumulate while the archive refuses their deletion.
                let is_expired = time.elapsed() >= CLAIM_LIFETIME && own_count == 1;
                if previous.published_claim == Some(*id) {
                    listed.contains(id) && !is_expired && *written == content
                } else {
                    // A former leader that drew `id` may still write it and delete its predecessor.
                    // A second writer would take that for another archive, and delete `id`.
                    self.drawn_claim_id == Some(*id)
                }
            })
        };
        let current_claim = previous.claim.filter(is_current);
        if current_claim.is_none() || current_claim != previous.published_claim {
            // A claim in an outdated copy of the archive must not replace its predecessor.
            manager.store.packs.require_sequence().await?;
        }
        let claim = match current_claim {
            Some(id) => id,
            None => {
                let id = self.next_claim_id.unwrap_or_else(|| manager.member.draw_random());
                self.next_claim_id = Some(id.wrapping_add(1));
                propose_command(manager, OwnershipCommand::ReplaceClaim(id)).await?;
                self.replacement = Some((Instant::now(), content.clone()));
                self.drawn_claim_id = Some(id);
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
                    if is_required
                        && listed.contains(&claim)
                        && lacks_current_claim(&previous, &other_claims)
                    {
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
        // Without the published claim, such a claim is evidence of an outdated copy of the archive.
        let is_outdated = |id: u64| {
            has_published_claim
                && retired_claims.contains(id)
                && !ownership.foreign_claims.contains(&id)
        };
        let (own_claims, foreign_claims): (Vec<u64>, Vec<u64>) =
            listed.into_iter().partition(|id| ownership.has_claim(*id) || is_outdated(*id));
        // `previous` lacks any successor of `claim` that a later leader has drawn in the meantime.
        for id in own_claims {
            if is_published && id != claim && (previous.has_claim(id) || is_outdated(id)) {
                // A failure must not stop uploads. The next listing repeats the request.
                let _ = manager.store.packs.delete_claim(id).await;
            }
        }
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
            self.replacement = None;
            adopt_dropped_claim(manager, claim).await?;
        }
        Ok(())
    }

    /// Writes the claim `id` on behalf of a copy that has not run, and records it in the map.
    pub async fn create_hold(&mut self, manager: &ClaimManager, id: u64) -> Result<(), ClaimError> {
        // The listing also verifies that the hold goes to the archive of this cluster.
        self.refresh_claims(manager, Instant::now()).await?;
        let stored = manager.store.packs.read_claim(id).await?;
        if manager.member.get_map().has_drawn_claim(id) || stored.is_some_and(|c| !c.is_hold()) {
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
            self.replacement = None;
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
        let ownership = get_ownership(manager);
        let refuse = |message: String| Err(Error::invalid_argument(message).into());
        let claims = match selected {
            _ if manager.member.get_map().is_clone() => {
                return refuse(
                    "this cluster is a clone, and can never own the archive; to replace the source, \
                     run `tiermem restore` without --clone on empty nodes"
                        .to_owned(),
                );
            }
            None => ownership.foreign_claims.clone(),
            Some(_) if ownership.is_copy => {
                return refuse(
                    "this cluster is a copy; run `tiermem archive forget` on the original, or \
                     `tiermem archive take-ownership` here if the original never runs again"
                        .to_owned(),
                );
            }
            Some(id) if ownership.foreign_claims.contains(&id) => vec![id],
            Some(id) => {
                return refuse(format!(
                    "no other cluster has the claim {}; a cluster that still runs replaces its \
                     claim, so stop it and see `tiermem archive claims`",
                    format_claim_id(id)
                ));
            }
        };
        try_join_all(claims.iter().map(|id| manager.store.packs.delete_claim(*id))).await?;
        Ok(propose_command(manager, OwnershipCommand::ForgetClaims { claims, takes_ownership })
            .await?)
    }

    /// Lists the claims if that is due, or if the claim of this cluster is outdated, challenged or gone.
    async fn check_claim(&mut self, manager: &ClaimManager) -> Result<(), ClaimError> {
        let stored = match get_ownership(manager).published_claim {
            Some(id) if self.replacement.is_some() => manager.store.packs.read_claim(id).await?,
            _ => None,
        };
        if stored.as_ref().is_some_and(|claim| claim.extension.is_challenged) {
            self.replacement = None;
        }
        if let (Some((time, Ok(()))), Some((_, content))) = (&self.listing, &self.replacement)
            && time.elapsed() < MAX_LISTING_INTERVAL
            && *content == describe_cluster(&manager.member.get_map())
            && stored.is_some()
        {
            return Ok(());
        }
        self.refresh_claims(manager, Instant::now()).await
    }
}

pub(super) async fn run_claim_maintenance(manager: Arc<ClaimManager>) {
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
    futures::future::join(check_claims, super::foreign_sweep::run_foreign_sweeps(&manager)).await;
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
