//! Operator commands.

use std::sync::Arc;
use std::time::Duration;

use tiermem_control::{ClusterMap, Command, OutageCommand};
use tiermem_member::create_unconfirmed_error;
use tiermem_proto::{Error, ErrorKind, Result, api};
use tiermem_replica::{submit, submit_and_broadcast};

use super::changes::submit_change;
use crate::node::Node;

/// A planned stop leaves payloads with fewer copies, so a forgotten one must end.
const MAX_STOP_DURATION: Duration = Duration::from_secs(24 * 3600);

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

pub(crate) async fn plan_stop(node: &Arc<Node>, request: &api::PlanStopRequest) -> Result<()> {
    let (map, duration) = (node.member.get_map(), Duration::from_micros(request.duration_us));
    if duration > MAX_STOP_DURATION {
        return Err(Error::invalid_argument(format!(
            "the duration {duration:?} of a planned stop exceeds {MAX_STOP_DURATION:?}"
        )));
    }
    let nodes = request.names.iter().map(|name| map.resolve_node(name)).collect::<Result<_>>()?;
    let time_us = node.member.get_confirmed_time_us().ok_or_else(create_unconfirmed_error);
    let end_time_us = if duration.is_zero() { 0 } else { time_us? + request.duration_us };
    let check_quorums = |map: &ClusterMap| match map.find_dependent_shard(&nodes) {
        Some(shard) if end_time_us > 0 => Err(Error::new(
            ErrorKind::Conflict,
            format!(
                "shard {shard} has, or is moving to, a majority of voters on {:?}; stop fewer nodes together",
                request.names
            ),
        )),
        _ => Ok(()),
    };
    let submit_stop = |end_time_us| {
        let command = OutageCommand::PlanStop { nodes: nodes.clone(), end_time_us };
        // A stopping node must know the others, so that it passes no leadership to them.
        submit_and_broadcast(&node.replicas, Command::Outage(command))
    };
    check_quorums(&map)?;
    // A move may have started before the planned stop was committed.
    let result = check_quorums(&submit_stop(end_time_us).await?);
    if result.is_err() {
        submit_stop(0).await?;
    }
    result
}
