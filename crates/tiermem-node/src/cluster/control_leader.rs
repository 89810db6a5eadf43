//! The loop of the control leader: failure detection, growth splits, repairs and balancing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::{
    Balancer, BalancerOptions, Command, NodeInfo, NodeState, OutageCommand, OutageDetector,
    Outages, SHARDS_PER_NODE, ShardReport,
};
use tiermem_member::MAX_STORED_TIME_LEAD;
use tiermem_proto::{NodeId, ShardId};
use tiermem_replica::Shard;
use tokio::time::Instant;

use super::heartbeat::compute_idle_heartbeat_interval;
use crate::node::Node;

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A node that has missed more heartbeats takes no part in balancing.
const MAX_MISSED_HEARTBEATS: u32 = 3;

/// What the balancer needs to know about the sender of a heartbeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct NodeReport {
    /// `nvme.capacity`
    pub capacity_bytes: u64,
    pub is_slow: bool,
    /// It has no space for repairs. A heartbeat carries this in its extension.
    #[serde(skip)]
    pub is_exhausted: bool,
}

/// What the heartbeats have brought since the last round.
#[derive(Default)]
pub(crate) struct FailureDetector {
    senders: Mutex<BTreeMap<NodeId, NodeInfo>>,
    /// The latest of each node, which a round does not clear.
    node_reports: Mutex<BTreeMap<NodeId, NodeReport>>,
    reports: Mutex<BTreeMap<ShardId, ShardReport>>,
}

impl FailureDetector {
    pub(super) fn record_heartbeat(&self, from: NodeId, info: NodeInfo, report: NodeReport) {
        self.node_reports.lock().insert(from, report);
        self.senders.lock().insert(from, info);
    }

    pub fn record_reports(&self, reports: Vec<ShardReport>) {
        self.reports.lock().extend(reports.into_iter().map(|report| (report.shard, report)));
    }
}

/// It counts the rounds in which this node leads instead of reading a clock, so a leader that was
/// paused does not mark other nodes as down. Inactivity adds up over its terms, or frequent
/// elections in an overloaded cluster would keep a dead node from ever being replaced.
struct ControlLeader {
    node: Arc<Node>,
    balancer: Balancer,
    outage_detector: OutageDetector,
    now: Duration,
    /// The time at which this node last became the leader.
    election_time: Duration,
    /// For each node, the time of its latest heartbeat, or of the first round that knew it.
    contact_times: BTreeMap<NodeId, Duration>,
}

pub(super) async fn run(node: Arc<Node>) {
    let mut leader = ControlLeader::new(node.clone());
    loop {
        let (sleep_time, idle_interval) = (Instant::now(), compute_idle_heartbeat_interval(&node));
        let max_duration =
            if node.member.activity.is_idle() { idle_interval } else { ROUND_INTERVAL };
        node.member.activity.sleep_for_period(ROUND_INTERVAL, idle_interval).await;
        let senders = std::mem::take(&mut *node.failure_detector.senders.lock());
        let reports = std::mem::take(&mut *node.failure_detector.reports.lock());
        let control = node.replicas.get_shard(ShardId::CONTROL);
        let Some(control) = control.filter(|shard| shard.get_leader() == Some(node.member.id))
        else {
            leader.election_time = leader.now;
            continue;
        };
        leader.now += sleep_time.elapsed().min(max_duration).max(ROUND_INTERVAL);
        reports.into_values().for_each(|report| leader.balancer.record_report(report, leader.now));
        if let Err(error) = leader.run_round(&control, senders).await {
            tracing::debug!(%error, "cannot change the cluster map");
        }
    }
}

async fn propose_commands(
    control: &Shard,
    commands: impl IntoIterator<Item = Command>,
) -> tiermem_proto::Result<()> {
    for command in commands {
        tracing::info!(?command, "changing the cluster map");
        control.propose_control(&command).await?;
    }
    Ok(())
}

fn get_balancer_options(node: &Node) -> BalancerOptions {
    let config = &node.member.policy.get_config().cluster;
    BalancerOptions {
        max_moves_per_node: config.max_moves_per_node,
        balance_interval: config.balance_interval,
    }
}

impl ControlLeader {
    fn new(node: Arc<Node>) -> Self {
        let balancer = Balancer::new(get_balancer_options(&node));
        let now = Duration::ZERO;
        let (outage_detector, contact_times) = Default::default();
        Self { node, balancer, outage_detector, now, election_time: now, contact_times }
    }

    fn compute_max_inactivity(&self) -> Duration {
        MAX_MISSED_HEARTBEATS * compute_idle_heartbeat_interval(&self.node)
    }

    /// Each step plans on the map that the previous one has left.
    async fn run_round(
        &mut self,
        control: &Shard,
        senders: BTreeMap<NodeId, NodeInfo>,
    ) -> tiermem_proto::Result<()> {
        propose_commands(control, self.plan_registry_changes(senders)).await?;
        propose_commands(control, self.detect_failures()).await?;
        if !crate::split::may_have_dropped_backups(&self.node) {
            let splits = self.node.member.get_map().plan_growth_splits(SHARDS_PER_NODE.into());
            propose_commands(control, splits).await?;
        }
        let max_inactivity = self.compute_max_inactivity();
        let contacts =
            self.contact_times.iter().filter(|(_, time)| self.now - **time <= max_inactivity);
        let mut responsive_nodes: BTreeSet<NodeId> = contacts.map(|(id, _)| *id).collect();
        for (id, report) in &*self.node.failure_detector.node_reports.lock() {
            self.balancer.record_capacity(*id, report.capacity_bytes);
            self.balancer.record_exhaustion(*id, report.is_exhausted);
            if report.is_slow {
                responsive_nodes.remove(id);
            }
        }
        self.balancer.set_options(get_balancer_options(&self.node));
        let command =
            self.balancer.plan_command(&self.node.member.get_map(), &responsive_nodes, self.now);
        propose_commands(control, command).await
    }

    fn detect_failures(&mut self) -> Vec<Command> {
        // The nodes need some heartbeats to find a new leader.
        if self.now - self.election_time <= 2 * self.compute_max_inactivity() {
            return Vec::new();
        }
        let (member, now) = (&self.node.member, self.now);
        let (map, time_us) = (member.get_map(), member.get_confirmed_time_us());
        let Outages { awaited_nodes, start_times_us, .. } = &map.extension.outages;
        let measure_inactivity = |id| {
            // An outage may have begun under another leader.
            let times_us = time_us.zip(start_times_us.get(&id));
            let outage_us =
                times_us.map_or(0, |(now_us, start_us)| now_us.saturating_sub(*start_us));
            Duration::from_micros(outage_us).max(now - *self.contact_times.get(&id).unwrap_or(&now))
        };
        let timeout = member.policy.get_config().cluster.failure_timeout;
        let mut commands =
            self.outage_detector.plan_commands(&map, measure_inactivity, timeout, now);
        let unrecorded =
            awaited_nodes.iter().filter(|id| map.is_down(**id) && !start_times_us.contains_key(id));
        let new_times_us = BTreeMap::from_iter(unrecorded.filter_map(|id| {
            Some((*id, time_us?.saturating_sub(measure_inactivity(*id).as_micros() as u64)))
        }));
        if !new_times_us.is_empty() {
            commands.push(Command::Outage(OutageCommand::RecordStartTimes(new_times_us)));
        }
        commands
    }

    /// Compares the map with the heartbeats of one round, the declarations and the configuration.
    fn plan_registry_changes(&mut self, mut senders: BTreeMap<NodeId, NodeInfo>) -> Vec<Command> {
        let node = &self.node;
        let (map, lost) = (node.member.get_map(), node.member.cluster.get_lost_nodes());
        let mut commands = Vec::new();
        // No map may have a lost node without the floors of its declaration.
        let floors = node.member.cluster.list_unrecorded_floors();
        if !floors.0.is_empty() {
            commands.push(Command::RaiseFloors(floors.into()));
        }
        let mut registrations = Vec::new();
        for (&id, record) in &map.nodes {
            let contact_time = self.contact_times.entry(id).or_insert(self.now);
            if let Some(&accept_data_loss) = lost.get(&id) {
                if record.state != (NodeState::Lost { accept_data_loss }) {
                    commands.push(Command::DeclareLost { node: id, accept_data_loss });
                }
            } else if let Some(info) = senders.remove(&id) {
                *contact_time = self.now;
                if record.state == NodeState::Down || info != record.info {
                    registrations.push(info);
                }
            }
        }
        if registrations.len() > 1 {
            commands.push(Command::RegisterNodes(registrations));
        } else {
            commands.extend(registrations.into_iter().map(Command::Register));
        }
        let Some(wall_time_us) = node.member.get_confirmed_time_us() else { return commands };
        if map.extension.outages.planned_stops.values().any(|end_us| *end_us <= wall_time_us) {
            commands.push(Command::Outage(OutageCommand::ExpireStops { time_us: wall_time_us }));
        }
        let lead = Duration::from_micros(map.clock.wall_origin_us.saturating_sub(wall_time_us));
        let has_future_origin = lead > MAX_STORED_TIME_LEAD;
        if has_future_origin && !node.member.clock.is_stable() {
            return commands;
        }
        if has_future_origin || !map.has_ttl_clock() {
            commands.push(Command::AnchorClocks { time_us: wall_time_us });
        }
        let scale = node.member.policy.get_config().policy.time_scale;
        if node.member.policy.is_current(&map.extension.policy)
            && scale != map.configured_time_scale
        {
            commands.push(Command::SetTimeScale { wall_time_us, scale, is_configured: true });
        }
        commands
    }
}
