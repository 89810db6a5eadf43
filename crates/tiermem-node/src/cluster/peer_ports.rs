//! The control leader calls the senders of heartbeats back, to find those that accept no connection.
//!
//! Such a node cannot tell by itself if others behind the same firewall still call it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_control::NodeInfo;
use tiermem_proto::{NodeId, ShardId};
use tokio::time::Instant;

use super::control_leader::NodeReport;
use super::declarations::GetFloorConfirmation;
use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for which an answer shows that a peer port is open.
const ANSWER_LIFETIME: Duration = Duration::from_secs(15);

/// When each node has last answered this node as the control leader.
#[derive(Default)]
pub(crate) struct PeerPortChecks(Mutex<BTreeMap<NodeId, Instant>>);

/// Passes a heartbeat to the failure detector, at once or when `from` has answered a call.
pub(super) fn record_heartbeat(node: &Arc<Node>, from: NodeId, info: NodeInfo, report: NodeReport) {
    let (map, control) = (node.member.get_map(), node.replicas.get_shard(ShardId::CONTROL));
    let is_leader = control.is_some_and(|shard| shard.get_leader() == Some(node.member.id));
    // The map lacks the address of a node that has moved.
    if !is_leader || map.nodes.get(&from).is_none_or(|record| record.info != info) {
        return node.failure_detector.record_heartbeat(from, info, report);
    }
    // Its Raft responses show the same as a call would. Other messages count too, so a down node needs a call.
    let is_responsive = !map.is_down(from) && node.member.get_peer_health(from).is_responsive;
    let mut answer_times = node.peer_port_checks.0.lock();
    if is_responsive {
        answer_times.insert(from, Instant::now());
    }
    let age = answer_times.get(&from).map_or(Duration::MAX, Instant::elapsed);
    // If half of the nodes do not answer, the leader is new, or cannot open connections itself.
    let has_few_answers = || {
        let answer_count = answer_times.values().filter(|t| t.elapsed() < ANSWER_LIFETIME).count();
        2 * answer_count <= map.list_up_nodes().count()
    };
    let is_trusted = age < ANSWER_LIFETIME || !map.is_down(from) && has_few_answers();
    drop(answer_times);
    if is_trusted {
        node.failure_detector.record_heartbeat(from, info.clone(), report);
    }
    if age < CHECK_INTERVAL {
        return;
    }
    let leader = node.clone();
    node.member.tasks.spawn(async move {
        // All cluster versions answer this call, and it has no effect.
        if leader.member.call(from, GetFloorConfirmation, CHECK_TIMEOUT).await.is_ok() {
            leader.peer_port_checks.0.lock().insert(from, Instant::now());
            if !is_trusted {
                leader.failure_detector.record_heartbeat(from, info, report);
            }
        }
    });
}
