//! Notices that the control group runs on copied directories or at other addresses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{OwnershipCommand, detect_copy};
use tiermem_proto::{BootId, NodeId, Result, ShardId, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::{TICK_INTERVAL, propose_command};
use crate::node::{CALL_TIMEOUT, Node};
use crate::peer::MemberRequest;

/// What distinguishes a data directory from its copies.
#[derive(Clone, Debug, Default)]
pub struct DirectoryIdentity {
    /// File system attributes that no restart changes and no file copy preserves.
    pub attributes: Vec<u8>,
    /// The file times do not show that a node wrote the files here. It decides for a directory of
    /// format 3, whose attributes have never been recorded.
    pub may_be_copy: bool,
    /// These are not the files with which the node was last a member at its registered address.
    pub has_copied_files: bool,
    /// The endpoint from which an operator has moved the node, as `--moved-from` states it.
    pub moved_from: Option<String>,
}

impl DirectoryIdentity {
    /// The hash includes `peer_address`, because a block-level copy has the attributes of its source.
    pub(crate) fn compute_hash(&self, peer_address: &str) -> u64 {
        xxh3_64(&codec::encode(&(&self.attributes, peer_address)))
    }
}

/// The answer to `MemberRequest::GetFingerprint`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    boot: BootId,
    hash: u64,
    may_be_copy: bool,
}

pub(crate) fn compute_fingerprint(node: &Node) -> Fingerprint {
    let identity = &node.environment.directory_identity;
    Fingerprint {
        boot: node.boot,
        hash: identity.compute_hash(&node.info.peer_address),
        may_be_copy: identity.may_be_copy || node.cluster.addresses.has_new_address(),
    }
}

/// Whether `node` is the control leader, and its map shows whether the cluster is a new copy.
pub(crate) fn has_decided_history(node: &Node) -> bool {
    node.ownership.has_compared_fingerprints.load(Ordering::Relaxed)
        && super::is_control_leader(node)
}

pub(super) async fn run_comparisons(node: Arc<Node>) {
    let (mut answers, mut flushed_state) = (BTreeMap::new(), (0, false));
    loop {
        node.activity.sleep_until_tick(TICK_INTERVAL).await;
        // The index must show in which history the directory has run, also after a crash.
        let history = &node.cluster.history;
        let generation = history.describe_node(&node.get_map(), node.id).position.generation;
        let state = (generation, history.has_written_row());
        if state != flushed_state && node.environment.index.flush().await.is_ok() {
            flushed_state = state;
        }
        if super::is_control_leader(&node)
            && let Err(error) = compare_fingerprints(&node, &mut answers).await
        {
            tracing::debug!(%error, "cannot record the fingerprints of the control replicas");
        }
    }
}

/// Asks the control replicas whose current boot is not in `answers`, and records any change.
async fn compare_fingerprints(
    node: &Arc<Node>,
    answers: &mut BTreeMap<NodeId, Fingerprint>,
) -> Result<()> {
    let control = node.get_led_shard(ShardId::CONTROL)?;
    let is_first_comparison = !node.ownership.has_compared_fingerprints.load(Ordering::Relaxed);
    if is_first_comparison {
        // The map must include the decisions of earlier leaders.
        control.take_linearizable_snapshot().await?;
    }
    let (membership, lost) = (control.get_membership(), node.cluster.get_lost_nodes());
    let members = &membership.members;
    answers.retain(|id, answer| members.get(id).is_some_and(|m| m.boot == Some(answer.boot)));
    let is_unknown = |id: &NodeId| !answers.contains_key(id) && !lost.contains_key(id);
    let unknown: Vec<NodeId> = members.keys().copied().filter(is_unknown).collect();
    let responsive = unknown.iter().filter(|id| node.get_peer_health(**id).is_responsive);
    let calls = responsive.map(|&id| async move {
        let call = node.call::<Fingerprint>(id, MemberRequest::GetFingerprint, CALL_TIMEOUT);
        Some((id, call.await.ok()?))
    });
    answers.extend(join_all(calls).await.into_iter().flatten());

    let map = node.get_map();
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
        let new_history_id = is_new_copy.then(|| node.draw_random());
        let command = OwnershipCommand::RecordFingerprints { fingerprints, new_history_id };
        propose_command(node, command).await?;
    }
    node.ownership.has_compared_fingerprints.store(true, Ordering::Relaxed);
    Ok(())
}
