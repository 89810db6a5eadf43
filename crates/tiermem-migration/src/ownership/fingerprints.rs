//! Notices that the control group has restarted, runs on copied directories, or has other addresses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{OwnershipCommand, detect_copy};
use tiermem_member::{Member, get_ownership};
use tiermem_proto::{BootId, NodeId, Result, ShardId};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::{TICK_INTERVAL, propose_command};
use crate::ownership::ClaimManager;

/// Asks a control replica for the identity of its directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetFingerprint;

impl PeerCall for GetFingerprint {
    const NAME: &str = "GetFingerprint";
    type Reply = Fingerprint;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Fingerprint {
    boot: BootId,
    hash: u64,
    may_be_copy: bool,
    /// The boot has founded the cluster, or has heard from a leader that had compared fingerprints.
    has_run: bool,
}

pub(super) fn register_calls(member: &Arc<Member>, is_founding_boot: bool) {
    member.calls.register(member, move |member, GetFingerprint| async move {
        let identity = &member.environment.directory_identity;
        Ok(Fingerprint {
            boot: member.boot,
            hash: identity.compute_hash(&member.info.peer_address),
            may_be_copy: identity.may_be_copy || member.cluster.addresses.has_new_address(),
            has_run: is_founding_boot || member.cluster.history.has_written_row(),
        })
    });
}

/// Fails unless the node `id` answers within `timeout`. All cluster versions have this call.
pub(super) async fn probe_node(member: &Member, id: NodeId, timeout: Duration) -> Result<()> {
    member.call(id, GetFingerprint, timeout).await.map(drop)
}

pub(super) async fn run_comparisons(manager: Arc<ClaimManager>) {
    let (Member { cluster, environment, .. }, mut answers) = (&*manager.member, BTreeMap::new());
    let mut has_requested_check = false;
    loop {
        manager.member.activity.sleep_until_tick(TICK_INTERVAL).await;
        cluster.history.flush_changes(cluster, &*environment.index).await;
        cluster.history.start_hold.update_problem(&manager.member.warnings);
        // This precedes the first message of a data shard, so a copy is never healthy before it.
        let map = cluster.get_map();
        let has_restarted = get_ownership(&map).starts.get_position() != manager.initial_start;
        if (has_restarted || cluster.history.is_new_copy(&map)) && !has_requested_check {
            has_requested_check = true;
            super::copy_check::request_check(&manager);
        }
        if manager.replicas.is_control_leader()
            && let Err(error) = compare_fingerprints(&manager, &mut answers).await
        {
            tracing::debug!(%error, "cannot record the fingerprints of the control replicas");
        }
    }
}

/// Asks the control replicas whose current boot is not in `answers`, and records any change.
async fn compare_fingerprints(
    manager: &Arc<ClaimManager>,
    answers: &mut BTreeMap<NodeId, Fingerprint>,
) -> Result<()> {
    let control = manager.replicas.get_led_shard(ShardId::CONTROL)?;
    let is_first_comparison = !manager.has_compared_fingerprints.load(Ordering::Relaxed);
    if is_first_comparison {
        // The map must include the decisions of earlier leaders.
        control.take_linearizable_snapshot().await?;
    }
    let (membership, lost) = (control.get_membership(), manager.member.cluster.get_lost_nodes());
    let members = &membership.members;
    answers.retain(|id, answer| members.get(id).is_some_and(|m| m.boot == Some(answer.boot)));
    let is_unknown = |id: &NodeId| !answers.contains_key(id) && !lost.contains_key(id);
    let unknown: Vec<NodeId> = members.keys().copied().filter(is_unknown).collect();
    let responsive = unknown.iter().filter(|id| manager.member.get_peer_health(**id).is_responsive);
    let calls = responsive.map(|&id| async move {
        let call = manager.member.call(id, GetFingerprint, CALL_TIMEOUT);
        Some((id, call.await.ok()?))
    });
    answers.extend(join_all(calls).await.into_iter().flatten());

    let map = manager.member.get_map();
    let recorded = map.extension.ownership.as_deref().map(|ownership| &ownership.fingerprints);
    let mut is_new_copy = false;
    // A copy has only new boots, so later changes are replacements of single nodes.
    if is_first_comparison {
        let has_changed = |(id, answer): &(&NodeId, &Fingerprint)| match recorded {
            Some(recorded) => recorded.get(id).is_some_and(|hash| *hash != answer.hash),
            None => answer.may_be_copy,
        };
        let changed_count = answers.iter().filter(has_changed).count();
        let unknown_count = unknown.iter().filter(|id| !answers.contains_key(id)).count();
        match detect_copy(changed_count, answers.len() - changed_count, unknown_count) {
            Some(is_copy) => is_new_copy = is_copy,
            None => return Ok(()),
        }
    }
    let mut fingerprints = recorded.filter(|_| !is_new_copy).cloned().unwrap_or_default();
    fingerprints.retain(|id, _| members.contains_key(id));
    fingerprints.extend(answers.iter().map(|(id, answer)| (*id, answer.hash)));
    if recorded != Some(&fingerprints) {
        let new_history_id = is_new_copy.then(|| manager.member.draw_random());
        let command = OwnershipCommand::RecordFingerprints { fingerprints, new_history_id };
        propose_command(manager, command).await?;
    }
    if is_first_comparison && (is_new_copy || answers.values().all(|answer| !answer.has_run)) {
        let (id, time_us) =
            (manager.member.draw_random(), manager.member.clock.get_upper_bound_us()?);
        propose_command(manager, OwnershipCommand::RecordStart { id: id as u32, time_us }).await?;
    }
    manager.has_compared_fingerprints.store(true, Ordering::Relaxed);
    super::starts::confirm_start(manager).await
}
