//! Operator commands.

use std::sync::Arc;

use tiermem_control::Command;
use tiermem_member::create_unconfirmed_error;
use tiermem_proto::{Result, api};
use tiermem_replica::{submit, submit_and_broadcast};

use super::changes::submit_change;
use crate::node::Node;

pub(crate) async fn set_time_scale(
    node: &Arc<Node>,
    scale: f64,
    request_id: Option<api::RequestId>,
) -> Result<()> {
    let wall_time_us = node.member.get_confirmed_time_us().ok_or_else(create_unconfirmed_error)?;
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
