//! The heartbeats of a node. They carry reports to the control leader, and bring back map changes.
//!
//! Invariant: the number of nodes to which a node sends heartbeats does not depend on the size of
//! the cluster, except while it searches for the control leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_consensus::VOTER_COUNT;
use tiermem_consensus::quorum::LostNodes;
use tiermem_control::{ClusterMap, MapDelta, NodeInfo, NodeState, RepairProgress, ShardReport};
use tiermem_member::get_ownership;
use tiermem_placement::space::count_local_bytes;
use tiermem_proto::codec::Extension;
use tiermem_proto::{NodeId, Result, ShardId};
use tiermem_replica::Shard;
use tiermem_shard::query;
use tiermem_storage::StorageError;
use tiermem_transport::PeerCall;
use tokio::time::Instant;

use super::control_leader::NodeReport;
use crate::node::Node;

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the heartbeats that the control leader receives to 200 a second.
const HEARTBEAT_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const ROTATION_INTERVAL: Duration = Duration::from_secs(1);
/// The same intervals on an idle node.
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
const IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(3);
const IDLE_ROTATION_INTERVAL: Duration = Duration::from_secs(5);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// Three times `IDLE_ROTATION_INTERVAL`.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(15);

/// When this node last had contact with its peers, in each direction.
pub(crate) struct PeerContact {
    /// The latest answer of the control leader to a heartbeat.
    reply_time: parking_lot::Mutex<Instant>,
    /// The latest call of another node. Its probe peers, and the nodes before it, call a node regularly.
    call_time: parking_lot::Mutex<Instant>,
}

impl Default for PeerContact {
    fn default() -> Self {
        Self { reply_time: Instant::now().into(), call_time: Instant::now().into() }
    }
}

impl PeerContact {
    pub fn is_disconnected(&self) -> bool {
        self.reply_time.lock().elapsed() > DISCONNECTION_TIMEOUT || self.is_peer_port_blocked()
    }

    pub fn record_call(&self) {
        *self.call_time.lock() = Instant::now();
    }

    fn is_peer_port_blocked(&self) -> bool {
        self.call_time.lock().elapsed() > DISCONNECTION_TIMEOUT
    }
}

/// Reports that `from` is running, with the state of the shards that it leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    from: NodeId,
    pub info: NodeInfo,
    map_version: u64,
    node_report: NodeReport,
    reports: Vec<ShardReport>,
    extension: Extension<HeartbeatExtension>,
}

/// The fields of the reports that cluster version 5 lacks, and ignores.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct HeartbeatExtension {
    is_exhausted: bool,
    /// Omits the default value.
    progress: BTreeMap<ShardId, RepairProgress>,
    /// Cluster version 6 ignores it too.
    is_peer_port_blocked: bool,
}

impl PeerCall for Heartbeat {
    const NAME: &str = "Heartbeat";
    type Reply = HeartbeatReply;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    /// The history of the sender, if it is the control leader and knows whether it runs in a copy.
    decided_history: Option<tiermem_control::HistoryPosition>,
    control_leader: Option<NodeId>,
    lost: LostNodes,
    /// Present if the map of the caller is older.
    delta: Option<MapDelta>,
}

pub(crate) fn start(node: &Arc<Node>) {
    node.member
        .calls
        .register(node, |node, heartbeat| async move { Ok(answer_heartbeat(&node, heartbeat)) });
    node.member.tasks.spawn(run_heartbeats(node.clone()));
    node.member.tasks.spawn(run_rotating_heartbeats(node.clone()));
}

pub(super) fn compute_heartbeat_interval(node: &Node) -> Duration {
    let interval = HEARTBEAT_INTERVAL_PER_NODE * node.member.get_map().nodes.len() as u32;
    let limit =
        MAX_HEARTBEAT_INTERVAL.min(node.member.policy.get_config().cluster.failure_timeout / 8);
    interval.min(limit).max(MIN_HEARTBEAT_INTERVAL)
}

/// The longest interval between the heartbeats of a node, which applies while it is idle.
pub(super) fn compute_idle_heartbeat_interval(node: &Node) -> Duration {
    let limit = node.member.policy.get_config().cluster.failure_timeout / 8;
    compute_heartbeat_interval(node).max(IDLE_HEARTBEAT_INTERVAL.min(limit))
}

fn answer_heartbeat(node: &Arc<Node>, heartbeat: Heartbeat) -> HeartbeatReply {
    let Heartbeat { from, info, map_version, mut node_report, mut reports, extension } = heartbeat;
    node_report.is_exhausted = extension.is_exhausted;
    let is_registered = || node.member.get_map().nodes.get(&from).is_some_and(|r| r.info == info);
    // A node that no peer can connect to has failed, unless it has yet to announce a new address.
    let is_working = !(extension.is_peer_port_blocked && is_registered());
    for report in &mut reports {
        report.progress = extension.progress.get(&report.shard).copied().unwrap_or_default();
    }
    node.failure_detector.record_reports(reports);
    if is_working {
        super::peer_ports::record_heartbeat(node, from, info, node_report);
    } else {
        // After a partition or a pause, no other node may be calling it.
        let caller = node.clone();
        node.member
            .tasks
            .spawn(async move { drop(send_heartbeat(&caller, from, Vec::new()).await) });
    }
    HeartbeatReply {
        decided_history: node
            .migrator
            .ownership
            .has_decided_history()
            .then(|| get_ownership(&node.member.get_map()).lineage.position),
        control_leader: node
            .replicas
            .get_shard(ShardId::CONTROL)
            .and_then(|shard| shard.get_leader()),
        lost: LostNodes::clone(&node.member.cluster.get_lost_nodes()),
        delta: node.member.get_map().extract_delta(map_version),
    }
}

/// Sends one heartbeat, adopts what the answer tells, and returns the control leader.
pub(super) async fn send_heartbeat(
    node: &Arc<Node>,
    to: NodeId,
    reports: Vec<ShardReport>,
) -> Result<Option<NodeId>> {
    let (info, map_version) = (node.member.info.clone(), node.member.get_map().version);
    let node_report = NodeReport {
        capacity_bytes: node.member.config.nvme.capacity.as_u64(),
        is_slow: node.member.slowness.is_slow(),
        is_exhausted: node.store.is_repair_space_exhausted(),
    };
    let stalled = reports.iter().filter(|report| report.progress != RepairProgress::default());
    let extension = Extension(HeartbeatExtension {
        is_exhausted: node_report.is_exhausted,
        progress: stalled.map(|report| (report.shard, report.progress)).collect(),
        is_peer_port_blocked: to != node.member.id && node.peer_contact.is_peer_port_blocked(),
    });
    let request =
        Heartbeat { from: node.member.id, info, map_version, node_report, reports, extension };
    let reply: HeartbeatReply = node.member.call(to, request, HEARTBEAT_TIMEOUT).await?;
    if reply.control_leader == Some(to) {
        *node.peer_contact.reply_time.lock() = Instant::now();
    }
    node.member.cluster.adopt_delta(reply.delta);
    if reply.decided_history == Some(get_ownership(&node.member.get_map()).lineage.position) {
        node.member.cluster.history.confirm_fingerprint(&*node.member.environment.index);
    }
    super::declarations::adopt_lost_nodes(node, to, reply.lost).await?;
    if reply.control_leader == Some(to) {
        node.member.cluster.addresses.record_leader_contact(to);
        node.member.cluster.confirm_floors();
    }
    super::declarations::adopt_confirmation(node, to).await;
    Ok(reply.control_leader)
}

/// Measures the shards that this node leads.
struct Reporter {
    time: Instant,
    request_counts: BTreeMap<ShardId, u64>,
}

impl Reporter {
    /// Returns nothing until `REPORT_INTERVAL` has passed.
    fn collect_reports(&mut self, node: &Node) -> Vec<ShardReport> {
        let elapsed = self.time.elapsed();
        let is_idle = node.member.activity.is_idle();
        if elapsed < if is_idle { IDLE_REPORT_INTERVAL } else { REPORT_INTERVAL } {
            return Vec::new();
        }
        self.time = Instant::now();
        let (map, mut reports) = (node.member.get_map(), Vec::new());
        for shard in node.replicas.list_shards() {
            let count = shard.request_count.load(Ordering::Relaxed);
            let previous_count = self.request_counts.insert(shard.id, count).unwrap_or(0);
            let rate = count.saturating_sub(previous_count) as f32 / elapsed.as_secs_f32();
            reports.extend(describe_led_shard(node, &map, &shard, rate));
        }
        reports
    }
}

fn describe_led_shard(
    node: &Node,
    map: &ClusterMap,
    shard: &Shard,
    requests_per_second: f32,
) -> Option<ShardReport> {
    let view = Some(shard.get_view()).filter(|view| view.leader == Some(node.member.id))?;
    let (members, replicas) =
        (&view.applied.membership.members, &map.shards.get(&shard.id)?.replicas);
    let mut is_converged = view.active_voter_count == VOTER_COUNT
        && members.keys().all(|member| replicas.contains(member));
    let (mut local_bytes, mut progress) = (0, RepairProgress::Waiting);
    if shard.id != ShardId::CONTROL {
        let record = node.member.check_index(query::get_shard(&shard.take_snapshot().rows)).ok()?;
        local_bytes =
            count_local_bytes(record.usage, node.member.policy.get_config().policy.warm_copy_count);
        let leadership = node.migrator.get_leadership(shard).ok()?;
        is_converged = is_converged && leadership.count_pending_repairs() == 0;
        progress = leadership.get_repair_progress();
    }
    let is_reconfiguring = members.keys().any(|member| !replicas.contains(member));
    if is_converged || is_reconfiguring {
        progress = RepairProgress::Running;
    } else if progress == RepairProgress::LacksSpace && view.active_voter_count < VOTER_COUNT {
        progress = RepairProgress::Waiting;
    }
    let map_version = map.version;
    Some(ShardReport {
        shard: shard.id,
        map_version,
        is_converged,
        local_bytes,
        requests_per_second,
        progress,
    })
}

async fn run_heartbeats(node: Arc<Node>) {
    let mut reporter = Reporter { time: Instant::now(), request_counts: BTreeMap::new() };
    let mut hint = None;
    let is_lost = || node.member.cluster.get_lost_nodes().contains_key(&node.member.id);
    for round in (node.member.id.0 as usize..).take_while(|_| !is_lost()) {
        // The control replicas know their leader. If all of them have been replaced, any other
        // node has a map that names the new ones.
        let map = node.member.get_map();
        let control_replicas = &map.shards[&ShardId::CONTROL].replicas;
        let fallback = match round % 2 {
            0 => control_replicas.get(round / 2 % control_replicas.len()),
            _ => map.nodes.keys().nth(round / 2 % map.nodes.len()),
        };
        if let Some(target) = hint.or(fallback.copied()) {
            let reports = hint.map(|_| reporter.collect_reports(&node)).unwrap_or_default();
            let result = send_heartbeat(&node, target, reports).await;
            if result.is_err() && hint.is_some() && control_replicas.contains(&node.member.id) {
                // An idle control group would take twenty election timeouts to replace its leader.
                node.member.activity.record_demand();
            }
            hint = result.ok().flatten();
        }
        drop(map);
        if is_lost() {
            break;
        }
        let interval =
            node.member.cluster.history.shorten_interval(compute_heartbeat_interval(&node));
        // The search for the control leader must not slow down.
        let idle_interval = hint.map_or(interval, |_| compute_idle_heartbeat_interval(&node));
        node.member.activity.sleep_for_period(interval, idle_interval).await;
    }
    stop_lost_node(&node).await;
}

/// Ends the process of `node`, which was declared lost, and makes each later start end too.
pub(super) async fn stop_lost_node(node: &Node) {
    // A full or hanging disk must not keep the node running.
    let flush = node.member.cluster.add_lost_nodes([(node.member.id, false)].into());
    let _ = tokio::time::timeout(HEARTBEAT_TIMEOUT, flush).await;
    node.member.tasks.fail(StorageError::Fatal(format!(
        "node {:?} was declared lost; join with an empty directory and a new name",
        node.member.info.name
    )));
}

/// The nodes after `id` in the registry, through the second one that is up. Every node thus hears
/// from others, and a declaration reaches all nodes while the control group is down.
fn list_next_nodes(map: &ClusterMap, id: NodeId) -> BTreeSet<NodeId> {
    let others = map.nodes.range(id..).skip(1).chain(map.nodes.range(..id));
    let (mut nodes, mut up_count) = (BTreeSet::new(), 0);
    for (other, record) in others.filter(|(_, r)| !matches!(r.state, NodeState::Lost { .. })) {
        nodes.insert(*other);
        up_count += usize::from(record.state == NodeState::Up);
        if up_count == 2 {
            break;
        }
    }
    nodes
}

/// Sends a heartbeat to each of the next nodes in turn, and to each member of a led shard that is
/// unresponsive, so that a node with an empty directory learns of a member.
async fn run_rotating_heartbeats(node: Arc<Node>) {
    for round in 0.. {
        node.member.activity.sleep_for_period(ROTATION_INTERVAL, IDLE_ROTATION_INTERVAL).await;
        let mut targets = list_next_nodes(&node.member.get_map(), node.member.id);
        for shard in
            node.replicas.list_shards().iter().filter(|s| s.get_leader() == Some(node.member.id))
        {
            let membership = shard.get_membership();
            let members = membership.members.keys();
            targets.extend(
                members.filter(|member| !node.member.get_peer_health(**member).is_responsive),
            );
        }
        if let Some(target) = targets.iter().nth(round % targets.len().max(1)) {
            let _ = send_heartbeat(&node, *target, Vec::new()).await;
        }
    }
}
