//! Changes the cluster map through the control group, from any node.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{ClusterMap, Command, NodeState};
use tiermem_proto::{Error, NodeId, Result, ShardId};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::host::ReplicaHost;

/// Commits a command on the control leader, which replies with a map that includes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct SubmitCommand(Command);

impl PeerCall for SubmitCommand {
    const NAME: &str = "SubmitCommand";
    type Reply = ClusterMap;
}

/// Gives a node a map without waiting for its next heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AdoptMap(ClusterMap);

impl PeerCall for AdoptMap {
    const NAME: &str = "AdoptMap";
    type Reply = ();
}

pub(crate) fn register_calls(host: &Arc<ReplicaHost>) {
    crate::floor_batches::register_calls(host);
    host.member.calls.register(host, |host, SubmitCommand(command)| async move {
        host.get_led_shard(ShardId::CONTROL)?.propose_control(&command).await?;
        Ok(ClusterMap::clone(&host.member.get_map()))
    });
    host.member.calls.register(&host.member, |member, AdoptMap(map)| async move {
        let has_issued_tokens = map.access.last_token_id > 0;
        member.cluster.adopt_map(map);
        if has_issued_tokens {
            // A crash must not bring a revoked token back.
            member.environment.index.flush().await?;
        }
        Ok(())
    });
}

/// Commits `command` in the control group and returns a map that includes it.
pub async fn submit(host: &Arc<ReplicaHost>, command: Command) -> Result<ClusterMap> {
    let request = SubmitCommand(command);
    let map: ClusterMap = host.call_leader(ShardId::CONTROL, request).await?;
    host.member.cluster.adopt_map(map.clone());
    Ok(map)
}

/// As [`submit`], and waits until each reachable node has the map. It fails unless those include a
/// majority of the control replicas, on which a refresh without a control leader relies.
pub async fn submit_and_broadcast(host: &Arc<ReplicaHost>, command: Command) -> Result<ClusterMap> {
    let map = submit(host, command).await?;
    broadcast_map(host, &map).await.map(|_| map)
}

/// The second half of [`submit_and_broadcast`]. Returns the nodes that have `map`.
pub async fn broadcast_map(host: &ReplicaHost, map: &ClusterMap) -> Result<Vec<NodeId>> {
    let is_running = |state| matches!(state, NodeState::Up | NodeState::Draining);
    let nodes = map.nodes.iter().filter(|(_, node)| is_running(node.state)).map(|(id, _)| id);
    let adopt = async |id: &NodeId| {
        let request = AdoptMap(map.clone());
        host.member.call(*id, request, CALL_TIMEOUT).await.ok().map(|_| *id)
    };
    let adopted = Vec::from_iter(join_all(nodes.map(adopt)).await.into_iter().flatten());
    require_control_majority(map, adopted.iter().copied()).map(|()| adopted)
}

/// Fails unless the distinct nodes that have `answered` include a majority of the control replicas.
pub fn require_control_majority(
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
