//! Collects the fingerprints of the control replicas, and commits the result of their comparison.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::OwnershipCommand;
use tiermem_identity::{Fingerprint, FingerprintComparison};
use tiermem_member::{Member, get_ownership};
use tiermem_proto::{NodeId, Result, ShardId};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::ClaimManager;
use crate::{TICK_INTERVAL, propose_command};

/// Asks a control replica for the identity of its directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetFingerprint;

impl PeerCall for GetFingerprint {
    const NAME: &str = "GetFingerprint";
    type Reply = Fingerprint;
}

pub(crate) fn register_calls(member: &Arc<Member>, is_founding_boot: bool) {
    member.calls.register(member, move |member, GetFingerprint| async move {
        let history = &member.cluster.history;
        Ok(history.query_identity(|own| own.describe_fingerprint(member.boot, is_founding_boot)))
    });
}

/// Fails unless the node `id` answers within `timeout`. All cluster versions have this call.
pub(crate) async fn probe_node(member: &Member, id: NodeId, timeout: Duration) -> Result<()> {
    member.call(id, GetFingerprint, timeout).await.map(drop)
}

pub(crate) async fn run_comparisons(manager: Arc<ClaimManager>) {
    let Member { cluster, environment, .. } = &*manager.member;
    let mut comparison = FingerprintComparison::default();
    let mut has_requested_check = false;
    loop {
        manager
            .member
            .activity
            .sleep_until_tick(cluster.history.shorten_interval(TICK_INTERVAL))
            .await;
        cluster.history.flush_changes(cluster, &*environment.index).await;
        cluster.history.update_hold_problem(&manager.member.warnings);
        // This precedes the first message of a data shard, so a copy is never healthy before it.
        let map = cluster.get_map();
        let has_restarted =
            cluster.history.query_identity(|own| own.has_cluster_restarted(get_ownership(&map)));
        if has_restarted && !has_requested_check {
            has_requested_check = true;
            manager.request_pack_check();
        }
        if manager.replicas.is_control_leader()
            && let Err(error) = compare_fingerprints(&manager, &mut comparison).await
        {
            tracing::debug!(%error, "cannot record the fingerprints of the control replicas");
        }
    }
}

/// Asks the control replicas whose current boot has not answered, and records any change.
async fn compare_fingerprints(
    manager: &Arc<ClaimManager>,
    comparison: &mut FingerprintComparison,
) -> Result<()> {
    let control = manager.replicas.get_led_shard(ShardId::CONTROL)?;
    let is_first_comparison = !manager.has_compared_fingerprints.load(Ordering::Relaxed);
    if is_first_comparison {
        // The map must include the decisions of earlier leaders.
        control.take_linearizable_snapshot().await?;
    }
    let (membership, lost) = (control.get_membership(), manager.member.cluster.get_lost_nodes());
    let boots = membership.members.iter().map(|(id, member)| (*id, member.boot)).collect();
    comparison.record_members(boots, |id| lost.contains_key(id));
    let unknown = comparison.list_unknown_members();
    let responsive = unknown.iter().filter(|id| manager.member.get_peer_health(**id).is_responsive);
    let calls = responsive.map(|&id| async move {
        let call = manager.member.call(id, GetFingerprint, CALL_TIMEOUT);
        Some((id, call.await.ok()?))
    });
    comparison.record_answers(join_all(calls).await.into_iter().flatten());

    let map = manager.member.get_map();
    let recorded = map.extension.ownership.as_deref().map(|ownership| &ownership.fingerprints);
    let Some(plan) = comparison.plan_commands(recorded, is_first_comparison) else { return Ok(()) };
    if let Some(fingerprints) = plan.fingerprints {
        let new_history_id = plan.is_new_copy.then(|| manager.member.draw_random());
        let command = OwnershipCommand::RecordFingerprints { fingerprints, new_history_id };
        propose_command(manager, command).await?;
    }
    if plan.is_new_start {
        let (id, time_us) =
            (manager.member.draw_random(), manager.member.clock.estimate_bounds()?.latest_us);
        propose_command(manager, OwnershipCommand::RecordStart { id: id as u32, time_us }).await?;
    }
    manager.has_compared_fingerprints.store(true, Ordering::Relaxed);
    crate::starts::confirm_start(manager).await
}
