//! Operator commands.

use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_consensus::quorum::{LostNodes, MAX_MISSING_VOTERS};
use tiermem_control::Command;
use tiermem_member::create_unconfirmed_error;
use tiermem_proto::{Error, NodeId, Result, api};
use tiermem_replica::{submit, submit_and_broadcast};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::changes::submit_change;
use super::heartbeat::send_heartbeat;
use crate::node::Node;

/// Tells a node of lost nodes, without the control group.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct DeclareLost(LostNodes);

impl PeerCall for DeclareLost {
    const NAME: &str = "DeclareLost";
    type Reply = ();
}

pub(super) fn register_calls(node: &Node) {
    node.member.calls.register(&node.member, |member, DeclareLost(lost)| async move {
        Ok(member.cluster.add_lost_nodes(lost).await?)
    });
}

pub(crate) async fn set_time_scale(
    node: &Arc<Node>,
    scale: f64,
    request_id: Option<api::RequestId>,
) -> Result<()> {
    let wall_time_us =
        node.member.clock.get_confirmed_time_us().ok_or_else(create_unconfirmed_error)?;
    if !node.member.get_map().has_ttl_clock() {
        submit_and_broadcast(&node.replicas, Command::AnchorClocks { time_us: wall_time_us })
            .await?;
    }
    let command = Command::SetTimeScale { wall_time_us, scale, is_configured: false };
    // Under a fast clock, a node that is one heartbeat behind would be hours off.
    submit_change(node, command, request_id).await.map(drop)
}

pub(crate) async fn drain(node: &Arc<Node>, name: &str) -> Result<()> {
    submit(&node.replicas, Command::Drain(node.member.get_map().resolve_node(name)?))
        .await
        .map(drop)
}

/// Tells all reachable nodes directly. The control leader records it once there is one.
pub(crate) async fn declare_lost(
    node: &Arc<Node>,
    names: &[String],
    accept_data_loss: bool,
) -> Result<()> {
    let map = node.member.get_map();
    let ids = names.iter().map(|name| map.resolve_node(name)).collect::<Result<Vec<_>>>()?;
    let replies = join_all(ids.iter().map(|id| send_heartbeat(node, *id, Vec::new()))).await;
    if let Some((name, _)) = names.iter().zip(replies).find(|(_, reply)| reply.is_ok()) {
        return Err(Error::invalid_argument(format!("node {name:?} is running; stop it first")));
    }
    let mut lost = LostNodes::clone(&node.member.cluster.get_lost_nodes());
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
    node.member.cluster.add_lost_nodes(lost.clone()).await?;
    let survivors = map.nodes.keys().filter(|id| !lost.contains_key(id));
    let declare = |id: &NodeId| node.member.call(*id, DeclareLost(lost.clone()), CALL_TIMEOUT);
    join_all(survivors.map(declare)).await;
    Ok(())
}
