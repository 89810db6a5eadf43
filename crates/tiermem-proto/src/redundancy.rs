//! The voters and copies of a shard that count for its health, for `survives`, and for `can-stop`.
//!
//! A voter works if both it and its leader say so. The leader learns of a failure only after a timeout,
//! and of a stalled log only with an entry. A voter does not know that it is cut off.

use std::collections::{BTreeMap, BTreeSet};

use crate::VOTER_COUNT;
use crate::api::{HealthCondition, NodeStatus, ReplicaStatus};

/// The replicas of one shard that have answered, by node ID.
pub type Replicas<'a> = BTreeMap<u32, &'a ReplicaStatus>;

/// Whether the member on `node_id` counts in the quorums of `leader`.
pub fn is_member_working(leader: &ReplicaStatus, replicas: &Replicas, node_id: u32) -> bool {
    !leader.inactive_voter_ids.contains(&node_id)
        && replicas.get(&node_id).is_some_and(|r| r.active && !r.is_halted && !r.is_log_stalled)
}

/// Counts the voters of `leader` that do not work. The two voters outside a core count until each
/// working voter has applied its end, because they cannot replace the voters of that core.
pub fn count_absent_voters(leader: &ReplicaStatus, replicas: &Replicas) -> usize {
    let list_working =
        || leader.voter_ids.iter().filter(|id| is_member_working(leader, replicas, **id));
    let has_core = list_working().any(|id| replicas[id].has_core);
    // A leader of cluster version 6 reports only this count.
    let unanswered_count = VOTER_COUNT.saturating_sub(leader.active_voter_count as usize);
    (leader.voter_ids.len() - list_working().count()).max(unanswered_count).max(if has_core {
        VOTER_COUNT / 2
    } else {
        0
    })
}

/// Whether `condition` means that the copies in the archive may be unreadable.
pub fn is_archive_failure(condition: &HealthCondition) -> bool {
    ["archive_read_failing", "archive_unverified"].contains(&condition.code.as_str())
}

/// The pending checks and repairs of the shard of `replica`, without the moves of intact copies that wait for space.
pub fn count_required_repairs(replica: &ReplicaStatus) -> u64 {
    if replica.has_only_deferred_moves { 0 } else { replica.pending_repair_count }
}

/// The nodes that do not work, although the cluster map counts their copies as readable.
pub fn list_undetected_failures(nodes: &[NodeStatus]) -> BTreeSet<u32> {
    let running = nodes.iter().filter(|node| ["up", "draining"].contains(&node.state.as_str()));
    running
        .filter(|node| !node.reachable || node.is_disconnected)
        .map(|node| node.node_id)
        .collect()
}

/// A lower bound of the readable copies of each payload, if `leader` knows one. It hears only from its
/// members, so the former members among `failed_ids` are deducted.
pub fn count_readable_copies(leader: &ReplicaStatus, failed_ids: &BTreeSet<u32>) -> Option<usize> {
    let is_member = |id: &u32| leader.voter_ids.contains(id) || leader.learner_ids.contains(id);
    let failed = leader.holder_ids.iter().filter(|id| failed_ids.contains(id) && !is_member(id));
    Some((leader.min_copy_count? as usize).saturating_sub(failed.count()))
}
