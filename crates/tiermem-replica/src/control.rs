//! Changes the cluster map through the control group, from any node.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{ClusterMap, Command, MapDelta, NodeState};
use tiermem_member::Member;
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

/// As [`AdoptMap`] for a node that has the base of the delta. The reply is its resulting map version.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AdoptDelta(Option<MapDelta>);

impl PeerCall for AdoptDelta {
    const NAME: &str = "AdoptDelta";
    type Reply = u64;
}

/// A crash must not bring a revoked token back.
async fn flush_token_changes(member: &Member) -> Result<()> {
    let map = member.get_map();
    if map.access.last_token_id > 0 || !map.extension.revocations.is_empty() {
        member.environment.index.flush().await?;
    }
    Ok(())
}

/// Sends `map` to the node `id`, as a delta unless the node does not adopt that.
async fn send_map(member: &Member, id: NodeId, map: &ClusterMap) -> Result<()> {
    let send_delta =
        |version| member.call(id, AdoptDelta(map.extract_delta(version)), CALL_TIMEOUT);
    let version = send_delta(map.version - 1).await?;
    if version >= map.version || send_delta(version).await? >= map.version {
        return Ok(());
    }
    member.call(id, AdoptMap(map.clone()), CALL_TIMEOUT).await
}

pub(crate) fn register_calls(host: &Arc<ReplicaHost>) {
    crate::floor_batches::register_calls(host);
    host.member.calls.register(host, |host, SubmitCommand(command)| async move {
        host.get_led_shard(ShardId::CONTROL)?.propose_control(&command).await?;
        Ok(ClusterMap::clone(&host.member.get_map()))
    });
    host.member.calls.register(&host.member, |member, AdoptMap(map)| async move {
        member.cluster.adopt_map(map);
        flush_token_changes(&member).await
    });
    host.member.calls.register(&host.member, |member, AdoptDelta(delta)| async move {
        member.cluster.adopt_delta(delta);
        let version = member.get_map().version;
        flush_token_changes(&member).await.map(|()| version)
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
    submit_with_permit(host, command, ()).await
}

/// As [`submit_and_broadcast`]. It drops `permit` once most nodes have the map, so that a node that does not
/// answer delays no further change.
pub async fn submit_with_permit(
    host: &Arc<ReplicaHost>,
    command: Command,
    permit: impl Send,
) -> Result<ClusterMap> {
    let map = submit(host, command).await?;
    broadcast_with_permit(host, &map, permit).await.map(|_| map)
}

/// The second half of [`submit_and_broadcast`]. Returns the nodes that have `map`.
pub async fn broadcast_map(host: &ReplicaHost, map: &ClusterMap) -> Result<Vec<NodeId>> {
    broadcast_with_permit(host, map, ()).await
}

async fn broadcast_with_permit(
    host: &ReplicaHost,
    map: &ClusterMap,
    permit: impl Send,
) -> Result<Vec<NodeId>> {
    let is_running = |state| matches!(state, NodeState::Up | NodeState::Draining);
    let nodes = map.nodes.iter().filter(|(_, node)| is_running(node.state)).map(|(id, _)| id);
    let majority = parking_lot::Mutex::new((nodes.clone().count() / 2 + 1, Some(permit)));
    let adopt = async |id: &NodeId| {
        send_map(&host.member, *id, map).await.ok()?;
        let (missing_count, permit) = &mut *majority.lock();
        *missing_count = missing_count.saturating_sub(1);
        permit.take_if(|_| *missing_count == 0);
        Some(*id)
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
