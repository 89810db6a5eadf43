//! Heartbeats to the control leader, and the failure detection that it bases on them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_consensus::quorum::LostNodes;
use tiermem_control::{ClusterMap, Command, NodeInfo, NodeState};
use tiermem_proto::{NodeId, Result, ShardId};
use tiermem_storage::StorageError;

use crate::node::Node;
use crate::peer::{HeartbeatReply, MemberRequest};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const ROTATION_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);

/// Counts the intervals without a heartbeat. It counts its own rounds instead of reading a clock,
/// so a control leader that was paused does not blame the other nodes.
#[derive(Default)]
pub(crate) struct FailureDetector {
    received: Mutex<BTreeMap<NodeId, NodeInfo>>,
}

pub(crate) fn start(node: &Arc<Node>) {
    node.tasks.spawn(run_heartbeats(node.clone()));
    node.tasks.spawn(run_rotating_heartbeats(node.clone()));
    node.tasks.spawn(run_control_leader(node.clone()));
}

pub(crate) fn answer_heartbeat(
    node: &Node,
    from: NodeId,
    info: NodeInfo,
    map_version: u64,
) -> HeartbeatReply {
    node.failure_detector.received.lock().insert(from, info);
    let map = node.get_map();
    HeartbeatReply {
        control_leader: node.get_shard(ShardId::CONTROL).and_then(|shard| shard.get_leader()),
        lost: LostNodes::clone(&node.cluster.get_lost_nodes()),
        map: (map.version > map_version).then(|| ClusterMap::clone(&map)),
    }
}

/// Sends one heartbeat, adopts what the answer tells, and returns the control leader.
pub(super) async fn send_heartbeat(node: &Arc<Node>, to: NodeId) -> Result<Option<NodeId>> {
    let (info, map_version) = (node.info.clone(), node.get_map().version);
    let request = MemberRequest::Heartbeat { from: node.id, info, map_version };
    let reply: HeartbeatReply = node.call(to, request, HEARTBEAT_TIMEOUT).await?;
    if let Some(map) = reply.map {
        node.cluster.adopt_map(map);
    }
    let known = node.cluster.get_lost_nodes();
    if reply.lost.iter().any(|(id, accepted)| known.get(id) < Some(accepted)) {
        node.cluster.add_lost_nodes(reply.lost).await?;
    }
    Ok(reply.control_leader)
}

async fn run_heartbeats(node: Arc<Node>) {
    let mut hint = None;
    for round in 0.. {
        // Any node names the control leader and has a map, which may be needed to reach it.
        let map = node.get_map();
        let fallback = map.nodes.keys().nth(round % map.nodes.len()).copied();
        if let Some(target) = hint.or(fallback) {
            hint = send_heartbeat(&node, target).await.ok().flatten();
        }
        if node.cluster.get_lost_nodes().contains_key(&node.id) {
            return node.tasks.fail(StorageError::Fatal(format!(
                "node {:?} was declared lost; join with an empty directory and a new name",
                node.info.name
            )));
        }
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
}

/// Sends a heartbeat to each node in turn, so that one with an empty directory learns of a member.
/// The nodes start at different indexes, so each receives about one in each interval.
async fn run_rotating_heartbeats(node: Arc<Node>) {
    for round in node.id.0 as usize.. {
        tokio::time::sleep(ROTATION_INTERVAL).await;
        let map = node.get_map();
        let target = map.nodes.keys().nth(round % map.nodes.len()).copied();
        if let Some(target) = target.filter(|target| *target != node.id) {
            let _ = send_heartbeat(&node, target).await;
        }
    }
}

async fn run_control_leader(node: Arc<Node>) {
    let mut silences = BTreeMap::new();
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        let received = std::mem::take(&mut *node.failure_detector.received.lock());
        let Ok(control) = node.get_led_shard(ShardId::CONTROL) else {
            silences.clear();
            continue;
        };
        for command in plan_commands(&node, received, &mut silences) {
            tracing::info!(?command, "changing the cluster map");
            if let Err(error) = control.propose_control(&command).await {
                tracing::debug!(%error, "cannot change the cluster map");
                break;
            }
        }
    }
}

/// Compares the map with the heartbeats of one interval, the declarations and the configuration.
fn plan_commands(
    node: &Node,
    mut received: BTreeMap<NodeId, NodeInfo>,
    silences: &mut BTreeMap<NodeId, Duration>,
) -> Vec<Command> {
    let (map, lost) = (node.get_map(), node.cluster.get_lost_nodes());
    let mut commands = Vec::new();
    for (&id, record) in &map.nodes {
        let silence = silences.entry(id).or_default();
        if let Some(&accept_data_loss) = lost.get(&id) {
            if record.state != (NodeState::Lost { accept_data_loss }) {
                commands.push(Command::DeclareLost { node: id, accept_data_loss });
            }
        } else if let Some(info) = received.remove(&id) {
            *silence = Duration::ZERO;
            if record.state == NodeState::Down || info != record.info {
                commands.push(Command::Register(info));
            }
        } else {
            *silence += HEARTBEAT_INTERVAL;
            if record.state == NodeState::Up && *silence > node.config.cluster.failure_timeout {
                commands.push(Command::MarkDown(id));
            }
        }
    }
    let scale = node.config.policy.time_scale;
    if scale != map.configured_time_scale {
        let wall_time_us = node.get_unix_time_us();
        commands.push(Command::SetTimeScale { wall_time_us, scale, is_configured: true });
    }
    commands
}
