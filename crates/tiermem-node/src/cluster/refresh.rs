//! Brings the cluster map of this node up to date, for the operator calls that must not act on an
//! old one. The data path never waits for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::ClusterMap;
use tiermem_proto::{NodeId, Result, ShardId};
use tiermem_replica::require_control_majority;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::heartbeat::send_heartbeat;
use crate::node::Node;

/// Exceeds the time for which the transport fails calls after a failed attempt to connect.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Asks the control leader for a map with every committed change.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReadMap;

impl PeerCall for ReadMap {
    const NAME: &str = "ReadMap";
    type Reply = ClusterMap;
}

pub(super) fn register_calls(node: &Node) {
    node.member.calls.register(&node.replicas, |replicas, ReadMap| async move {
        replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
        Ok(ClusterMap::clone(&replicas.member.get_map()))
    });
}

/// Reads a map with every committed change, if a control leader answers.
pub(super) async fn read_committed_map(node: &Node) -> Option<ClusterMap> {
    let read = node.replicas.call_leader(ShardId::CONTROL, ReadMap);
    tokio::time::timeout(CALL_TIMEOUT, read).await.ok()?.ok()
}

/// Adopts a map with every change that an operator call has reported as done.
///
/// Without a control leader, it adopts the newest map of all reachable nodes. That suffices if they
/// include a majority of the control replicas, because such a call returns only after a majority of
/// them has its change. Otherwise the result is `Unavailable`.
pub async fn refresh_map(node: &Arc<Node>) -> Result<()> {
    if let Some(map) = read_committed_map(node).await {
        node.member.cluster.adopt_map(map);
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
    let map = node.member.get_map();
    let ask = async |id: &NodeId| send_heartbeat(node, *id, Vec::new()).await.ok().map(|_| *id);
    let answered = join_all(map.nodes.keys().map(ask)).await;
    require_control_majority(&node.member.get_map(), answered.into_iter().flatten())
}
