//! Brings the cluster map of this node up to date, for the operator calls that must not act on an
//! old one. The data path never waits for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tiermem_control::ClusterMap;
use tiermem_proto::{Error, NodeId, Result, ShardId};

use super::heartbeat::send_heartbeat;
use crate::node::{CALL_TIMEOUT, Node};
use crate::peer::MemberRequest;

/// Exceeds the time for which the transport fails calls after a failed attempt to connect.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Adopts a map with every change that an operator call has reported as done.
///
/// Without a control leader, it adopts the newest map of all reachable nodes. That suffices if they
/// include a majority of the control replicas, because such a call returns only after a majority of
/// them has its change. Otherwise the result is `Unavailable`.
pub(crate) async fn refresh_map(node: &Arc<Node>) -> Result<()> {
    let read = node.call_leader(ShardId::CONTROL, MemberRequest::ReadMap);
    if let Ok(Ok(map)) = tokio::time::timeout(CALL_TIMEOUT, read).await {
        node.cluster.adopt_map(map);
        return Ok(());
    }
    if collect_peer_maps(node).await.is_ok() {
        return Ok(());
    }
    // A call to a node that has just started can fail with the error of an earlier connection attempt.
    tokio::time::sleep(RETRY_DELAY).await;
    collect_peer_maps(node).await
}

/// Adopts the newest map of all reachable nodes, and fails unless they include a control majority.
async fn collect_peer_maps(node: &Arc<Node>) -> Result<()> {
    let map = node.get_map();
    let ask = async |id: &NodeId| send_heartbeat(node, *id, Vec::new()).await.ok().map(|_| *id);
    let answered = join_all(map.nodes.keys().map(ask)).await;
    require_control_majority(&node.get_map(), answered.into_iter().flatten())
}

/// Fails unless the distinct nodes that have `answered` include a majority of the control replicas.
pub(super) fn require_control_majority(
    map: &ClusterMap,
    answered: impl Iterator<Item = NodeId>,
) -> Result<()> {
    let replicas = &map.shards[&ShardId::CONTROL].replicas;
    let answer_count = answered.filter(|id| replicas.contains(id)).count();
    if answer_count > replicas.len() / 2 {
        return Ok(());
    }
    Err(Error::unavailable(format!(
        "only {answer_count} of the {} replicas of the control group answer",
        replicas.len()
    )))
}

/// On the control leader: returns a map with every committed change.
pub(crate) async fn read_current_map(node: &Node) -> Result<ClusterMap> {
    node.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
    Ok(ClusterMap::clone(&node.get_map()))
}
