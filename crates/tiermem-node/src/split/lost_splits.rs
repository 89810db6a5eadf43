//! Repeats the splits that the map has, but whose entries an accepted loss has dropped.

use tiermem_control::ClusterMap;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{KeyRange, ShardId};
use tiermem_shard::Command;

use crate::cluster::collect_replica_reports;
use crate::node::Node;

/// Whether `shard` lacks three voters since an accepted loss. A new child would have no quorum.
pub(super) fn is_resuming(node: &Node, shard: ShardId) -> bool {
    node.member.cluster.get_quorum_inputs(shard).1.is_resuming
}

/// Whether any node has a replica of `child`. It is `None` if only an unresponsive node may have
/// one.
async fn find_child_state(node: &Node, child: ShardId) -> Option<bool> {
    let reports = collect_replica_reports(node).await;
    let mut replicas = reports.values().filter_map(|replicas| replicas.get(&child));
    let (map, lost) = (node.member.get_map(), node.member.cluster.get_lost_nodes());
    let has_state = replicas.any(|replica| {
        let is_dropped =
            |range: &KeyRange| map.is_split_dropped(child, &range.start, replica.applied.term);
        replica.applied.index > 0 && !replica.range.as_ref().is_some_and(is_dropped)
    });
    let is_complete = map.nodes.keys().all(|id| reports.contains_key(id) || lost.contains_key(id));
    (has_state || is_complete).then_some(has_state)
}

/// Makes each led shard give up the keys of the last other shard within its range.
pub(super) async fn repeat_lost_splits(node: &Node, map: &ClusterMap) {
    let get_loss = |id| node.member.cluster.get_quorum_inputs(id).1.losses.pop();
    for shard in node.replicas.list_shards().into_iter().filter(|shard| shard.is_leading()) {
        // After a loss of the control group, the map may have a split that an intact shard has not committed.
        let loss = get_loss(shard.id);
        if loss.is_none() && map.extension.resume_term == 0 || shard.id == ShardId::CONTROL {
            continue;
        }
        let range = shard.get_range();
        let starts = map.data_shards().map(|(id, other)| (other.range.start.clone(), id));
        let Some((key, child)) = starts.filter(|(key, _)| range.can_split_at(key)).max() else {
            continue;
        };
        // A child with replicas of its own must not get a second first state. A split that names
        // the parent as its child creates none.
        let has_state = match loss.is_some() && get_loss(child) == loss {
            true => Some(false),
            // Without the accepted loss, a new child needs three active voters.
            false => find_child_state(node, child)
                .await
                .filter(|has_state| *has_state || !is_resuming(node, shard.id)),
        };
        let Some(has_state) = has_state else { continue };
        let child = if has_state { shard.id } else { child };
        reach_failpoint(node.member.id, "Split.before_repetition").await;
        if let Err(error) = shard.propose(&Command::Split { child, key }).await {
            tracing::debug!(shard = %shard.id, %error, "cannot repeat a split");
        }
    }
}
