//! Keeps a cluster and the copies of its directories from deleting each other's packs.
//!
//! Invariants:
//! - A node uploads no pack before the archive has a claim of its history.
//! - A node deletes or overwrites a pack only if a listing of the claims, which began after it had
//!   selected that pack, shows no other history, and the cluster is not a copy.
//!
//! The control leader sends all requests for claims, so their number does not grow with the
//! cluster. See `journal/archive-ownership.md`.

mod claims;
mod endpoints;
mod fingerprints;
mod operator;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_control::{ArchiveOwnership, Command, OwnershipCommand};
use tiermem_proto::{Error, Result, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::ArchiveOperation;
use tokio::time::{Instant, sleep};

pub(crate) use self::endpoints::hide_foreign_endpoints;
pub use self::fingerprints::DirectoryIdentity;
pub(crate) use self::fingerprints::{Fingerprint, compute_fingerprint, has_decided_history};
use self::operator::describe_sharing;
use crate::node::Node;
use crate::peer::MemberRequest;

/// The most packs that one call of [`authorize_deletions`] covers, so that its listing is recent.
pub(crate) const DELETION_BATCH_LENGTH: usize = 64;
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Exceeds the time after which a request to an unreachable archive fails.
const LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(8);
/// How long the first upload of a boot waits for the election of a control leader.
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
}

/// The state after an [`OwnershipCall`], or the error of the archive.
pub(crate) type OwnershipReply = Result<ArchiveOwnership, StorageError>;

/// What one boot knows about the claim of its cluster.
#[derive(Default)]
pub(crate) struct OwnershipState {
    /// The control leader has confirmed the claim to this boot.
    is_claim_confirmed: AtomicBool,
    /// This boot, as the control leader, has decided whether the cluster is a copy.
    has_compared_fingerprints: AtomicBool,
    /// From this time on, another cluster that had the same claim has written a new one.
    first_deletion_time: OnceLock<Instant>,
    keeper: tokio::sync::Mutex<claims::ClaimKeeper>,
}

/// `is_founding_boot` means that `init` has named this boot, which thus cannot run on a copy.
pub(crate) fn start(node: &Arc<Node>, is_founding_boot: bool) {
    node.tasks.spawn(fingerprints::run_comparisons(node.clone()));
    node.tasks.spawn(claims::run_claim_maintenance(node.clone()));
    node.tasks.spawn(operator::run_warning_updates(node.clone()));
    node.tasks.spawn(run_first_confirmation(node.clone(), is_founding_boot));
}

/// The state in the map of `node`.
pub(crate) fn get_ownership(node: &Node) -> ArchiveOwnership {
    node.get_map().extension.ownership.as_deref().cloned().unwrap_or_default()
}

/// Whether the map of `node` forbids the deletion of packs.
pub(crate) fn is_archive_shared(node: &Node) -> bool {
    node.get_map().extension.ownership.as_deref().is_some_and(ArchiveOwnership::is_shared)
}

/// Why the archive may keep packs with deleted data, whatever an erasure pass does.
pub(crate) fn describe_erasure_hold(node: &Node) -> Option<String> {
    let ownership = get_ownership(node);
    match describe_sharing(&ownership) {
        Some((cause, remedy)) => Some(format!("{cause}; {remedy}")),
        None => (ownership.last_foreign_shard > 0)
            .then(|| "the packs of a forgotten cluster are being deleted".to_owned()),
    }
}

fn is_control_leader(node: &Node) -> bool {
    node.get_shard(ShardId::CONTROL).is_some_and(|shard| shard.get_leader() == Some(node.id))
}

async fn propose_command(node: &Node, command: OwnershipCommand) -> Result<()> {
    node.get_led_shard(ShardId::CONTROL)?.propose_control(&Command::Ownership(command)).await
}

async fn call_control_leader(node: &Arc<Node>, call: OwnershipCall) -> Result<OwnershipReply> {
    let request = MemberRequest::Ownership(call);
    node.call_leader_within(ShardId::CONTROL, request, LEADER_CALL_TIMEOUT).await
}

/// Asks for the confirmation at the start, so that later uploads do not need the control group.
async fn run_first_confirmation(node: Arc<Node>, is_founding_boot: bool) {
    while confirm_claim(&node).await.is_err() {
        sleep(claims::CHECK_INTERVAL).await;
    }
    let delay = if is_founding_boot { Duration::ZERO } else { claims::TAKEOVER_DELAY };
    node.ownership.first_deletion_time.get_or_init(|| Instant::now() + delay);
}

/// Must succeed before an upload. Without a claim, another history would delete the new pack as an
/// orphan.
pub(crate) async fn authorize_upload(node: &Arc<Node>) -> Result<(), StorageError> {
    let result = confirm_claim(node).await;
    result.or_else(|error| node.packs.record_blocked_request(ArchiveOperation::Write, error))
}

async fn confirm_claim(node: &Arc<Node>) -> Result<(), StorageError> {
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    while !node.ownership.is_claim_confirmed.load(Ordering::Relaxed) {
        match call_control_leader(node, OwnershipCall::ConfirmClaim).await {
            Ok(reply) => {
                reply?;
                node.ownership.is_claim_confirmed.store(true, Ordering::Relaxed);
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

/// Must succeed between the selection of up to [`DELETION_BATCH_LENGTH`] packs and their deletion
/// or replacement by tombstones.
pub(crate) async fn authorize_deletions(node: &Arc<Node>) -> Result<()> {
    let reply = call_control_leader(node, OwnershipCall::AuthorizeDeletions).await?;
    let ownership = reply
        .or_else(|error| node.packs.record_blocked_request(ArchiveOperation::Delete, error))?;
    describe_sharing(&ownership).map_or(Ok(()), |(cause, _)| Err(Error::unavailable(cause)))
}

/// Serves `MemberRequest::Ownership`.
pub(crate) async fn serve_call(node: &Arc<Node>, call: OwnershipCall) -> Result<OwnershipReply> {
    let (state, call_time) = (&node.ownership, Instant::now());
    node.get_led_shard(ShardId::CONTROL)?;
    if matches!(call, OwnershipCall::AuthorizeDeletions)
        && state.first_deletion_time.get().is_none_or(|time| call_time < *time)
    {
        return Err(Error::unavailable("pack deletions wait for the claims of other clusters"));
    }
    let mut keeper = state.keeper.lock().await;
    let result = match call {
        OwnershipCall::ConfirmClaim if keeper.has_claim() => Ok(()),
        OwnershipCall::AuthorizeDeletions if get_ownership(node).is_shared() => Ok(()),
        OwnershipCall::ConfirmClaim
        | OwnershipCall::ListClaims
        | OwnershipCall::AuthorizeDeletions => keeper.refresh_claims(node, call_time).await,
        OwnershipCall::ForgetClaim(id) => keeper.forget_claims(node, Some(id)).await,
        OwnershipCall::TakeOwnership => keeper.forget_claims(node, None).await,
    };
    match result {
        Ok(()) => Ok(Ok(get_ownership(node))),
        Err(claims::ClaimError::Archive(error)) => Ok(Err(error)),
        Err(claims::ClaimError::Cluster(error)) => Err(error),
    }
}
