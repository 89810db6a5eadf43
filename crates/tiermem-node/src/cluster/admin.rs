//! Operator commands.

use std::sync::Arc;

use futures::future::join_all;
use tiermem_consensus::quorum::{LostNodes, MAX_MISSING_VOTERS};
use tiermem_control::{ClusterMap, Command, NodeState};
use tiermem_proto::{Error, NodeId, Result, ShardId};

use super::heartbeat::send_heartbeat;
use crate::cluster_time::create_unconfirmed_error;
use crate::node::{CALL_TIMEOUT, Node};
use crate::peer::{MemberRequest, Response};

/// Commits `command` in the control group and returns a map that includes it.
pub(crate) async fn submit(node: &Arc<Node>, command: Command) -> Result<ClusterMap> {
    let request = MemberRequest::Control(command);
    let map: ClusterMap = node.call_leader(ShardId::CONTROL, request).await?;
    node.cluster.adopt_map(map.clone());
    Ok(map)
}

pub(crate) async fn set_time_scale(node: &Arc<Node>, scale: f64) -> Result<()> {
    let wall_time_us = node.clock.get_confirmed_time_us().ok_or_else(create_unconfirmed_error)?;
    if !node.get_map().has_ttl_clock() {
        submit_and_broadcast(node, Command::AnchorClocks { time_us: wall_time_us }).await?;
    }
    let command = Command::SetTimeScale { wall_time_us, scale, is_configured: false };
    // Under a fast clock, a node that is one heartbeat behind would be hours off.
    submit_and_broadcast(node, command).await.map(drop)
}

/// As [`submit`], and waits until each reachable node has the map. It fails unless those include a
/// majority of the control replicas, on which a refresh without a control leader relies.
pub(crate) async fn submit_and_broadcast(node: &Arc<Node>, command: Command) -> Result<ClusterMap> {
    let map = submit(node, command).await?;
    let is_running = |state| matches!(state, NodeState::Up | NodeState::Draining);
    let nodes = map.nodes.iter().filter(|(_, node)| is_running(node.state)).map(|(id, _)| id);
    let adopt = async |id: &NodeId| {
        let request = MemberRequest::AdoptMap(map.clone());
        node.call::<Response>(*id, request, CALL_TIMEOUT).await.ok().map(|_| *id)
    };
    let adopted = join_all(nodes.map(adopt)).await;
    super::refresh::require_control_majority(&map, adopted.into_iter().flatten())?;
    Ok(map)
}

pub(crate) async fn drain(node: &Arc<Node>, name: &str) -> Result<()> {
    submit(node, Command::Drain(node.get_map().resolve_node(name)?)).await.map(drop)
}

/// Tells all reachable nodes directly. The control leader records it once there is one.
pub(crate) async fn declare_lost(
    node: &Arc<Node>,
    names: &[String],
    accept_data_loss: bool,
) -> Result<()> {
    let map = node.get_map();
    let ids = names.iter().map(|name| map.resolve_node(name)).collect::<Result<Vec<_>>>()?;
    let replies = join_all(ids.iter().map(|id| send_heartbeat(node, *id, Vec::new()))).await;
    if let Some((name, _)) = names.iter().zip(replies).find(|(_, reply)| reply.is_ok()) {
        return Err(Error::invalid_argument(format!("node {name:?} is running; stop it first")));
    }
    let mut lost = LostNodes::clone(&node.cluster.get_lost_nodes());
    lost.extend(ids.iter().map(|id| (*id, accept_data_loss)));
    for (shard, assignment) in &map.shards {
        let lost_count = assignment.replicas.iter().filter(|id| lost.contains_key(id)).count();
        if lost_count > MAX_MISSING_VOTERS && !accept_data_loss {
            return Err(Error::invalid_argument(format!(
                "shard {shard} would lose {lost_count} of its replicas, and with them possibly \
                 acknowledged writes; repeat with --accept-data-loss to continue"
            )));
        }
    }
    node.cluster.add_lost_nodes(lost.clone()).await?;
    let survivors = map.nodes.keys().filter(|id| !lost.contains_key(id));
    let declare =
        |id: &NodeId| node.call(*id, MemberRequest::DeclareLost(lost.clone()), CALL_TIMEOUT);
    let _: Vec<Result<Response>> = join_all(survivors.map(declare)).await;
    Ok(())
}
