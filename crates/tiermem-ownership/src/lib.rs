//! Keeps a cluster and the copies of its directories from deleting each other's packs.
//!
//! Invariants:
//! - A node uploads no pack before the archive has a claim of its history.
//! - A node deletes or overwrites a pack only if a listing of the claims, which began after it had
//!   selected that pack, shows no other history, and the cluster is not a copy.
//!
//! The control leader sends all requests for claims, so their number does not grow with the
//! cluster. See `journal/design/archive-ownership.md`.

mod adoption;
mod claims;
mod dropped_claims;
mod fingerprints;
mod foreign_sweep;
mod holds;
mod loss_hold;
mod markers;
mod operator;
mod pack_check;
mod restart_hold;
mod starts;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_control::{ArchiveCommand, ArchiveOwnership, Command, OwnershipCommand};
use tiermem_holder::PayloadStore;
use tiermem_member::Member;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, NodeId, Result, ShardId};
use tiermem_replica::ReplicaHost;
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveOperation, SharedCheck};
use tiermem_transport::PeerCall;
use tokio::time::{Instant, sleep};

use self::operator::describe_sharing;

pub use self::adoption::MarkMissingPacks;
pub use self::claims::{CHECK_INTERVAL, SWEEP_TIMEOUT, SweepForeignPacks, TAKEOVER_DELAY};
pub use self::markers::{ArchiveChange, Urgency};

/// How often the background tasks look at the cluster map.
pub const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Exceeds the time after which a request to an unreachable archive fails.
const LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(8);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// Covers the serial requests of a call to a slow archive, and those of the call before it.
const RESPONSIVE_LEADER_TIMEOUT: Duration = Duration::from_secs(300);
/// The timeout for the probe of a node that should write a marker.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an upload waits for the election of a control leader.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// A call to the control leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OwnershipCall {
    /// Succeeds once the archive has a claim of this history.
    ConfirmClaim,
    /// Lists the claims.
    ListClaims,
    /// Lists the claims unless the archive is known to be shared.
    AuthorizeDeletions,
    /// Removes the claim of another history.
    ForgetClaim(u64),
    /// Removes the claims of all other histories.
    TakeOwnership,
    /// Permits the deletion of packs after a start of the whole cluster.
    EndRestartHold,
    /// Writes the claim with this ID for copies that have not run yet.
    CreateHold(u64),
}

impl PeerCall for OwnershipCall {
    const NAME: &str = "Ownership";
    type Reply = OwnershipReply;
}

/// The state after an [`OwnershipCall`], or the error of the archive.
pub(crate) type OwnershipReply = Result<ArchiveOwnership, StorageError>;

/// What one boot knows about the claim of its cluster.
pub struct ClaimManager {
    member: Arc<Member>,
    replicas: Arc<ReplicaHost>,
    store: Arc<PayloadStore>,
    /// The control leader has confirmed the claim to this boot.
    is_claim_confirmed: AtomicBool,
    /// A confirmation of the control leader has shown that the cluster is no copy.
    is_original: AtomicBool,
    /// This boot, as the control leader, has decided whether the cluster is a copy.
    has_compared_fingerprints: AtomicBool,
    /// From this time on, another cluster that had the same claim has written a new one.
    first_deletion_time: OnceLock<Instant>,
    /// The cluster has started, and the shards of this node have not looked for missing packs yet.
    needs_pack_check: AtomicBool,
    keeper: tokio::sync::Mutex<claims::ClaimKeeper>,
    /// The callers of this boot share each request for the confirmation.
    confirmation: SharedCheck,
    /// This boot, as the control leader, has found no claim in the archive at its latest listing.
    lacks_claim: AtomicBool,
    markers: markers::MarkerState,
}

impl ClaimManager {
    /// Creates a manager that sends no request before [`Self::start`].
    pub fn new(store: Arc<PayloadStore>) -> Arc<Self> {
        Arc::new(Self {
            member: store.member.clone(),
            replicas: store.replicas.clone(),
            needs_pack_check: AtomicBool::new(false),
            store,
            is_claim_confirmed: AtomicBool::new(false),
            is_original: AtomicBool::new(false),
            has_compared_fingerprints: AtomicBool::new(false),
            first_deletion_time: OnceLock::new(),
            keeper: Default::default(),
            confirmation: Default::default(),
            lacks_claim: AtomicBool::new(false),
            markers: Default::default(),
        })
    }

    /// `is_founding_boot` means that `init` has named this boot, which thus cannot run on a copy.
    pub fn start(self: &Arc<Self>, is_founding_boot: bool) {
        let Member { calls, tasks, .. } = &*self.member;
        calls.register(self, |manager, call| async move { serve_call(&manager, call).await });
        fingerprints::register_calls(&self.member, is_founding_boot);
        starts::register_calls(&self.member);
        install_deletion_validator(self);
        markers::start(self);
        tasks.spawn(adoption::run_adoption_checks(self.clone()));
        tasks.spawn(holds::run_holds(self.clone()));
        tasks.spawn(fingerprints::run_comparisons(self.clone()));
        tasks.spawn(claims::run_claim_maintenance(self.clone()));
        tasks.spawn(operator::run_warning_updates(self.clone()));
        tasks.spawn(run_first_confirmation(self.clone(), is_founding_boot));
    }

    /// Whether a confirmation of the control leader has shown that the cluster is no copy.
    pub fn is_original(&self) -> bool {
        self.is_original.load(Ordering::Relaxed)
    }

    /// Whether this node is the control leader, and its map shows whether the cluster is a new copy.
    pub fn has_decided_history(&self) -> bool {
        self.has_compared_fingerprints.load(Ordering::Relaxed) && self.replicas.is_control_leader()
    }
}

/// The state in the map of `manager`.
fn get_ownership(manager: &ClaimManager) -> ArchiveOwnership {
    manager.member.get_map().extension.ownership.as_deref().cloned().unwrap_or_default()
}

fn supports_feature(manager: &ClaimManager, feature: Feature) -> bool {
    manager.member.get_map().extension.cluster_version.supports(feature)
}

/// Why the archive may keep packs with deleted data, whatever an erasure pass does.
pub fn describe_erasure_hold(manager: &ClaimManager) -> Option<String> {
    let ownership = get_ownership(manager);
    match describe_sharing(&ownership) {
        Some((cause, remedy)) => Some(format!("{cause}; {remedy}")),
        None if ownership.is_shared() => Some(restart_hold::HOLD_CAUSE.to_owned()),
        None if manager.member.is_archive_shared() => Some(loss_hold::HOLD_CAUSE.to_owned()),
        None => (ownership.last_foreign_shard > 0)
            .then(|| "the packs of a forgotten cluster are being deleted".to_owned()),
    }
}

async fn propose_command(manager: &ClaimManager, command: OwnershipCommand) -> Result<()> {
    manager
        .replicas
        .get_led_shard(ShardId::CONTROL)?
        .propose_control(&Command::Ownership(command))
        .await
}

async fn propose_archive_command(manager: &ClaimManager, command: ArchiveCommand) -> Result<()> {
    let control = manager.replicas.get_led_shard(ShardId::CONTROL)?;
    control.propose_control(&Command::Archive(command)).await
}

async fn call_control_leader(
    manager: &ClaimManager,
    call: OwnershipCall,
) -> Result<OwnershipReply> {
    call_responsive_leader(manager, call, LEADER_CALL_TIMEOUT).await
}

/// Calls the control leader, and waits while that node answers each probe within `probe_timeout`.
async fn call_responsive_leader<C: PeerCall + Clone>(
    manager: &ClaimManager,
    call: C,
    probe_timeout: Duration,
) -> Result<C::Reply> {
    let send_call = |target| {
        call_responsive_node(
            manager,
            target,
            call.clone(),
            probe_timeout,
            RESPONSIVE_LEADER_TIMEOUT,
        )
    };
    manager.replicas.send_to_leader(ShardId::CONTROL, send_call).await
}

/// Calls `target`, and waits up to `call_timeout` while it answers each probe within `probe_timeout`.
async fn call_responsive_node<C: PeerCall>(
    manager: &ClaimManager,
    target: NodeId,
    call: C,
    probe_timeout: Duration,
    call_timeout: Duration,
) -> Result<C::Reply> {
    let wait_until_unresponsive = async {
        loop {
            sleep(PROBE_INTERVAL).await;
            if fingerprints::probe_node(&manager.member, target, probe_timeout).await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        reply = manager.member.call(target, call, call_timeout) => reply,
        () = wait_until_unresponsive => {
            Err(Error::unavailable(format!("node {target} is not responsive")))
        }
    }
}

/// Asks for the confirmation at the start, so that later uploads do not need the control group.
async fn run_first_confirmation(manager: Arc<ClaimManager>, is_founding_boot: bool) {
    while confirm_claim(&manager).await.is_err() {
        sleep(claims::CHECK_INTERVAL).await;
    }
    let delay = if is_founding_boot { Duration::ZERO } else { claims::TAKEOVER_DELAY };
    manager.first_deletion_time.get_or_init(|| Instant::now() + delay);
    // The cluster is a copy until it takes the ownership.
    while !manager.is_original.load(Ordering::Relaxed) {
        sleep(claims::CHECK_INTERVAL).await;
        if !get_ownership(&manager).is_copy {
            let _ = request_confirmation(&manager).await;
        }
    }
}

async fn request_confirmation(manager: &ClaimManager) -> Result<OwnershipReply> {
    let reply = call_control_leader(manager, OwnershipCall::ConfirmClaim).await?;
    let is_original = reply.as_ref().is_ok_and(|ownership| !ownership.is_copy);
    manager.is_original.fetch_or(is_original, Ordering::Relaxed);
    Ok(reply)
}

/// Must succeed before an upload. Without a claim, another history would delete the new pack as an
/// orphan.
pub async fn authorize_upload(manager: &Arc<ClaimManager>) -> Result<(), StorageError> {
    let result = confirm_claim(manager).await;
    result
        .or_else(|error| manager.store.packs.record_blocked_request(ArchiveOperation::Write, error))
}

/// Succeeds once the control leader has confirmed the claim to this boot.
pub async fn confirm_claim(manager: &Arc<ClaimManager>) -> Result<(), StorageError> {
    let confirm = || async { Ok(wait_for_confirmation(manager).await?) };
    Ok(manager.confirmation.run(Duration::MAX, confirm).await?)
}

async fn wait_for_confirmation(manager: &ClaimManager) -> Result<(), StorageError> {
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    while !manager.is_claim_confirmed.load(Ordering::Relaxed) {
        match request_confirmation(manager).await {
            Ok(reply) => {
                reply?;
                manager.is_claim_confirmed.store(true, Ordering::Relaxed);
            }
            Err(_) if Instant::now() < deadline => sleep(TICK_INTERVAL).await,
            Err(error) => {
                return Err(StorageError::Unavailable(format!(
                    "cannot confirm the claim of this cluster on the archive: {error}"
                )));
            }
        }
    }
    Ok(())
}

/// Makes the deletion queue of the node call [`authorize_deletions`] before each batch.
fn install_deletion_validator(manager: &Arc<ClaimManager>) {
    // The manager owns the store, so a strong reference would keep both alive after the end of the boot.
    let weak_manager = Arc::downgrade(manager);
    manager.store.packs.set_deletion_validator(move || {
        let manager =
            weak_manager.upgrade().ok_or_else(|| Error::unavailable("the node has stopped"));
        Box::pin(async move {
            let result = async { authorize_deletions(&manager?).await }.await;
            result.map_err(|error| StorageError::Unavailable(error.message))
        })
    });
}

/// Fails during a hold, or unless a new listing of the claims shows no other history.
async fn authorize_deletions(manager: &Arc<ClaimManager>) -> Result<()> {
    let reply = call_control_leader(manager, OwnershipCall::AuthorizeDeletions).await?;
    let ownership = reply.or_else(|error| {
        manager.store.packs.record_blocked_request(ArchiveOperation::Delete, error)
    })?;
    match describe_sharing(&ownership) {
        Some((cause, _)) => Err(Error::unavailable(cause)),
        None if ownership.is_shared() => Err(Error::unavailable(restart_hold::HOLD_CAUSE)),
        None if manager.member.cluster.find_held_term_sum().is_some() => {
            Err(Error::unavailable(loss_hold::HOLD_CAUSE))
        }
        None => {
            manager.record_archive_change();
            Ok(())
        }
    }
}

async fn serve_call(manager: &Arc<ClaimManager>, call: OwnershipCall) -> Result<OwnershipReply> {
    let call_time = Instant::now();
    manager.replicas.get_led_shard(ShardId::CONTROL)?;
    if matches!(call, OwnershipCall::AuthorizeDeletions)
        && manager.first_deletion_time.get().is_none_or(|time| call_time < *time)
    {
        return Err(Error::unavailable("pack deletions wait for the claims of other clusters"));
    }
    if !matches!(call, OwnershipCall::AuthorizeDeletions) {
        return serve_with_keeper(manager, call, call_time).await;
    }
    // The reply must show the reason for which the listing is skipped, even if that ends meanwhile.
    let ownership = get_ownership(manager);
    if ownership.is_shared() {
        return Ok(Ok(ownership));
    }
    // The caller may know earlier sequence markers. This check must not delay the other callers.
    let (reply, sequence_check) = futures::join!(
        serve_with_keeper(manager, call, call_time),
        manager.store.packs.require_sequence()
    );
    Ok(reply?.and_then(|ownership| sequence_check.map(|()| ownership)))
}

async fn serve_with_keeper(
    manager: &Arc<ClaimManager>,
    call: OwnershipCall,
    call_time: Instant,
) -> Result<OwnershipReply> {
    let mut keeper = manager.keeper.lock().await;
    let result = match call {
        OwnershipCall::ConfirmClaim if keeper.has_claim() => Ok(()),
        OwnershipCall::AuthorizeDeletions if manager.member.is_archive_shared() => {
            return Err(Error::unavailable(loss_hold::HOLD_CAUSE));
        }
        OwnershipCall::ConfirmClaim
        | OwnershipCall::ListClaims
        | OwnershipCall::AuthorizeDeletions => keeper.refresh_claims(manager, call_time).await,
        OwnershipCall::ForgetClaim(id) => keeper.forget_claims(manager, Some(id)).await,
        OwnershipCall::CreateHold(id) => keeper.create_hold(manager, id).await,
        OwnershipCall::TakeOwnership => keeper.forget_claims(manager, None).await,
        OwnershipCall::EndRestartHold => {
            propose_command(manager, OwnershipCommand::EndRestartHold).await.map_err(Into::into)
        }
    };
    claims::ClaimError::split_result(result.map(|()| get_ownership(manager)))
}
