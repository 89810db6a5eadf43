//! The nodes that have failed and are expected to return.
//!
//! An *awaited* node keeps its preferred leaderships, its payload copies and most of its replicas.
//! Replacing a third of the cluster would fill the other nodes, and put a majority of each shard in
//! one zone. See `journal/design/zone-outages.md`.
//!
//! Invariant: an awaited node is either down, or up and about to get a replaced replica back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{NodeId, ShardId, VOTER_COUNT};

use crate::{ClusterMap, Command, NodeState, ReplicaMove, ShardAssignment};

/// The guarantees cover two failed nodes, so those are always replaced without a delay.
const MIN_OUTAGE_NODE_COUNT: usize = 3;
/// The time for which the nodes of a zone are awaited, over `cluster.failure_timeout`.
const ZONE_TIMEOUT_FACTOR: u32 = 30;

/// The part of the cluster map that defers repairs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Outages {
    /// The nodes whose payload copies stay referenced.
    pub awaited_nodes: BTreeSet<NodeId>,
    /// The nodes that an operator is about to stop, each with the cluster time until which it is
    /// awaited and keeps all its replicas.
    pub planned_stops: BTreeMap<NodeId, u64>,
    /// The cluster time of the last heartbeat of each awaited node that is down.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub start_times_us: BTreeMap<NodeId, u64>,
}

/// A change of [`Outages`]. It needs [`Feature::PLANNED_REPAIRS`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutageCommand {
    /// Reports missed heartbeats.
    RecordFailures {
        /// The nodes that are down from now on.
        failed_nodes: BTreeSet<NodeId>,
        /// All down nodes that are awaited from now on.
        awaited_nodes: BTreeSet<NodeId>,
    },
    /// Announces a stop of `nodes`.
    PlanStop {
        /// The nodes to stop.
        nodes: BTreeSet<NodeId>,
        /// The cluster time at which the announcement expires. 0 cancels an earlier one.
        end_time_us: u64,
    },
    /// Removes the planned stops that have expired.
    ExpireStops {
        /// The cluster time.
        time_us: u64,
    },
    /// Adds to [`Outages::start_times_us`].
    RecordStartTimes(BTreeMap<NodeId, u64>),
}

impl ClusterMap {
    /// Whether the payload copies on `node` stay referenced although it has failed.
    pub fn is_awaited(&self, node: NodeId) -> bool {
        self.extension.outages.awaited_nodes.contains(&node)
    }

    /// Whether an operator has announced a stop of `node`.
    pub fn has_planned_stop(&self, node: NodeId) -> bool {
        self.extension.outages.planned_stops.contains_key(&node)
    }

    /// Whether `change` would leave the group with `replicas` no quorum during the planned stop of its target.
    /// The nodes that stop together have the same end time, or the same zone, because a second announcement can
    /// change the end time of some of them. The repair of a failed source loses no voter.
    pub fn endangers_planned_stop(&self, replicas: &[NodeId], change: ReplicaMove) -> bool {
        self.endangers_planned_stop_without(replicas, change, |_| false)
    }

    /// As [`Self::endangers_planned_stop`], if the draining nodes for which `has_failed` is true are absent too.
    /// The map does not record the failure of a draining node.
    pub(crate) fn endangers_planned_stop_without(
        &self,
        replicas: &[NodeId],
        change: ReplicaMove,
        has_failed: impl Fn(NodeId) -> bool,
    ) -> bool {
        let stops = &self.extension.outages.planned_stops;
        let Some(end_time_us) = stops.get(&change.target) else { return false };
        let is_stopped = |node: NodeId| match self.nodes.get(&node).map(|node| node.state) {
            Some(NodeState::Draining) => has_failed(node),
            _ => !self.is_up(node),
        };
        let loses_quorum = |is_planned: &dyn Fn(NodeId) -> bool| {
            let is_absent = |node: NodeId| is_planned(node) || is_stopped(node);
            let absent_count = replicas.iter().filter(|node| is_absent(**node)).count();
            !is_absent(change.source) && absent_count >= VOTER_COUNT / 2
        };
        let get_zone = |node: NodeId| self.nodes.get(&node).map(|node| &*node.info.zone);
        let zone = get_zone(change.target).filter(|zone| !zone.is_empty());
        loses_quorum(&|node| stops.get(&node) == Some(end_time_us))
            || zone.is_some()
                && loses_quorum(&|node| stops.contains_key(&node) && get_zone(node) == zone)
    }

    /// Finds a group that has no quorum without `nodes` once its moves have ended.
    pub fn find_dependent_shard(&self, nodes: &BTreeSet<NodeId>) -> Option<ShardId> {
        let count_replicas =
            |replicas: &[NodeId]| replicas.iter().filter(|node| nodes.contains(node)).count();
        let mut shards = self.shards.iter();
        shards
            .find(|(_, shard)| count_replicas(&shard.replicas) > VOTER_COUNT / 2)
            .map(|(id, _)| *id)
    }

    /// Whether `node` has missed its heartbeats for `cluster.failure_timeout`.
    pub fn is_down(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.state == NodeState::Down)
    }

    /// The moves of `shard` whose source gets its replica back once it is up. Two returned nodes
    /// would pass a replica back and forth, so a move between them is not included.
    pub fn list_reversible_moves<'a>(
        &'a self,
        shard: &'a ShardAssignment,
    ) -> impl Iterator<Item = ReplicaMove> + 'a {
        shard.moves.iter().copied().filter(|&ReplicaMove { source, target }| {
            self.is_awaited(source)
                && !shard.replicas.contains(&source)
                && !(self.is_awaited(target) && self.is_up(target))
        })
    }

    pub(crate) fn has_planned_repairs(&self) -> bool {
        self.extension.cluster_version.supports(Feature::PLANNED_REPAIRS)
    }

    pub(crate) fn change_outages(&mut self, command: OutageCommand) {
        let outages = &mut self.extension.0.outages;
        match command {
            OutageCommand::RecordFailures { failed_nodes, awaited_nodes } => {
                for (id, node) in &mut self.nodes {
                    if node.state == NodeState::Up && failed_nodes.contains(id) {
                        node.state = NodeState::Down;
                    }
                    if node.state == NodeState::Down {
                        outages.awaited_nodes.remove(id);
                        outages.awaited_nodes.extend(awaited_nodes.get(id));
                    }
                }
            }
            OutageCommand::PlanStop { nodes, end_time_us } => {
                outages.planned_stops.extend(nodes.into_iter().map(|node| (node, end_time_us)));
                outages.planned_stops.retain(|_, end_time_us| *end_time_us > 0);
            }
            OutageCommand::ExpireStops { time_us } => {
                outages.planned_stops.retain(|_, end_time_us| *end_time_us > time_us);
            }
            OutageCommand::RecordStartTimes(times_us) => outages.start_times_us.extend(times_us),
        }
    }

    /// Restores the invariant of this module after any command.
    pub(crate) fn prune_awaited_nodes(&mut self) {
        let mut times_us = std::mem::take(&mut self.extension.outages.start_times_us);
        times_us.retain(|node, _| self.is_down(*node) && self.is_awaited(*node));
        self.extension.outages.start_times_us = times_us;
        let mut nodes = self.extension.outages.awaited_nodes.clone();
        if nodes.iter().all(|node| self.is_down(*node)) {
            return;
        }
        let moves = self.shards.values().flat_map(|shard| self.list_reversible_moves(shard));
        let sources = BTreeSet::from_iter(moves.map(|change| change.source));
        nodes.retain(|node| self.is_down(*node) || self.is_up(*node) && sources.contains(node));
        self.extension.outages.awaited_nodes = nodes;
    }
}

/// Decides which nodes are down, and which of those are awaited. Its state may be lost at any time.
#[derive(Default)]
pub struct OutageDetector {
    /// The latest time at which each awaited node had a reason to be. It stays awaited for one more
    /// `failure_timeout`, because the nodes of a zone do not return at the same moment.
    renewal_times: BTreeMap<NodeId, Duration>,
}

impl OutageDetector {
    /// `measure_inactivity` returns the time since the last heartbeat of a node. `now` counts from any
    /// fixed origin.
    pub fn plan_commands(
        &mut self,
        map: &ClusterMap,
        measure_inactivity: impl Fn(NodeId) -> Duration,
        failure_timeout: Duration,
        now: Duration,
    ) -> Vec<Command> {
        let has_timed_out = |node: &NodeId| measure_inactivity(*node) > failure_timeout;
        let mut failed_nodes = BTreeSet::from_iter(map.list_up_nodes().filter(has_timed_out));
        let mut previous_nodes = map.extension.outages.awaited_nodes.clone();
        previous_nodes.retain(|node| map.is_down(*node));
        self.renewal_times.retain(|node, _| previous_nodes.contains(node));
        if failed_nodes.is_empty() && previous_nodes.is_empty() {
            return Vec::new();
        }
        // The last heartbeats of nodes that have failed together are up to one interval apart.
        let outage_nodes =
            list_outage_nodes(map, |node| measure_inactivity(node) > failure_timeout / 2);
        if !failed_nodes.is_disjoint(&outage_nodes) {
            failed_nodes.extend(outage_nodes.difference(&previous_nodes));
        }
        let mut awaited_nodes = BTreeSet::new();
        for &node in failed_nodes.union(&previous_nodes) {
            let is_in_outage = outage_nodes.contains(&node)
                && measure_inactivity(node) < failure_timeout.saturating_mul(ZONE_TIMEOUT_FACTOR);
            if is_in_outage || map.has_planned_stop(node) {
                self.renewal_times.insert(node, now);
            } else if !previous_nodes.contains(&node) {
                continue;
            }
            if now - *self.renewal_times.entry(node).or_insert(now) < failure_timeout {
                awaited_nodes.insert(node);
            }
        }
        let has_changes = !failed_nodes.is_empty() || awaited_nodes != previous_nodes;
        let command = OutageCommand::RecordFailures { failed_nodes, awaited_nodes };
        Vec::from_iter(has_changes.then_some(Command::Outage(command)))
    }
}

/// The unresponsive nodes of each zone in which they are the majority. Nodes that have been replaced
/// earlier do not count.
fn list_outage_nodes(
    map: &ClusterMap,
    is_unresponsive: impl Fn(NodeId) -> bool,
) -> BTreeSet<NodeId> {
    let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
    for (&id, node) in &map.nodes {
        if !node.info.zone.is_empty() && (node.state == NodeState::Up || map.is_awaited(id)) {
            zones.entry(&node.info.zone).or_default().push(id);
        }
    }
    let select_outage = |mut nodes: Vec<NodeId>| {
        let min_count = MIN_OUTAGE_NODE_COUNT.max(nodes.len() / 2 + 1);
        nodes.retain(|node| map.is_down(*node) || is_unresponsive(*node));
        (nodes.len() >= min_count).then_some(nodes)
    };
    zones.into_values().filter_map(select_outage).flatten().collect()
}
