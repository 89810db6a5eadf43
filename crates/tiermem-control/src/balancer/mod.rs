//! The desired-state loop of the control leader: it compares the map with the reports of the shard
//! leaders, and plans repairs, then moves of replicas and changes of leaders for the balance.
//!
//! All state here may be lost at any time. Invariants of the changes for the balance:
//! - A shard changes by one replica at a time, and only while it has five active voters and its
//!   repair is complete or needs more space.
//! - A node takes part in at most `max_moves_per_node` running moves, and repairs count toward them.
//! - Measured bytes and load change a shard at most once in `balance_interval`.

mod leaders;
mod repairs;
mod replicas;
#[cfg(test)]
mod tests;
mod weight;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::{NodeId, ShardId, VOTER_COUNT};
use weight::{Distribution, Weight, compute_shares, measure_hash_share};

use crate::{ClusterMap, Command, ShardChange};

/// The time constant of the moving average of request rates.
const RATE_SMOOTHING_TIME: Duration = Duration::from_secs(60);
/// An older report says nothing about the health of its shard.
const REPORT_LIFETIME: Duration = Duration::from_secs(6);
/// While nothing but the measurements changes, a round is planned at this interval.
const IDLE_PLANNING_INTERVAL: Duration = Duration::from_secs(30);
/// A split that takes longer no longer delays the balancing.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Mean bytes and requests a second on a node below which a difference counts for less.
const WEIGHT_FLOOR: Weight = Weight([f64::MIN_POSITIVE, 256e6, 100.0]);

/// What the leader of a Raft group tells the control leader.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardReport {
    /// The group.
    pub shard: ShardId,
    /// The version of the map with which the leader has compared its members.
    pub map_version: u64,
    /// The desired replicas are its only members, they are active, and nothing awaits repair.
    pub is_converged: bool,
    /// The bytes of all local payload copies.
    pub local_bytes: u64,
    /// Reads and writes since the previous report.
    pub requests_per_second: f32,
    /// It is meaningful unless `is_converged`. A heartbeat carries it in its extension.
    #[serde(skip)]
    pub progress: RepairProgress,
}

/// Whether a group is approaching its desired state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairProgress {
    /// Members are changing, or payloads are being copied.
    #[default]
    Running,
    /// The desired replicas are its voters, and it waits for a failed node or the archive.
    Waiting,
    /// The desired replicas are its active voters, and have no space for the missing copies.
    LacksSpace,
}

/// The settings of the balancer.
#[derive(Clone, Copy, Debug)]
pub struct BalancerOptions {
    /// `cluster.max_moves_per_node`
    pub max_moves_per_node: usize,
    /// `cluster.balance_interval`
    pub balance_interval: Duration,
}

/// Why a shard may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Mobility {
    /// It is moving, or not known to be healthy.
    Fixed,
    /// It has changed lately, so a change must also balance the sizes.
    BySize,
    Free,
}

impl Mobility {
    fn compute_gain(self, weight: Weight, source: Weight, target: Weight) -> Option<f64> {
        let is_allowed = match self {
            Self::Fixed => false,
            Self::BySize => weight.get_size().compute_gain(source, target).is_some(),
            Self::Free => true,
        };
        weight.compute_gain(source, target).filter(|_| is_allowed)
    }
}

struct Observation {
    report: ShardReport,
    report_time: Duration,
    smoothed_rate: f64,
    /// The version of the assignment, and when the balancer first saw it.
    change: (u64, Duration),
}

/// The state of the loop. Its times count from any fixed origin.
pub struct Balancer {
    options: BalancerOptions,
    observations: BTreeMap<ShardId, Observation>,
    /// The NVMe capacity in bytes that each node has reported.
    capacities: BTreeMap<NodeId, u64>,
    /// The nodes that have no space for repairs.
    exhausted_nodes: BTreeSet<NodeId>,
    /// For each shard with unfinished moves, its version and when the balancer first saw that.
    move_starts: BTreeMap<ShardId, (u64, Duration)>,
    /// The map version, the number of changeable shards and available nodes, and the time of the
    /// last round that found nothing to do.
    idle_round: Option<((u64, usize, usize), Duration)>,
    /// The next shard ID, and when it last changed.
    latest_split: (ShardId, Duration),
}

/// The inputs of one planning round.
struct Round<'a> {
    map: &'a ClusterMap,
    observations: &'a BTreeMap<ShardId, Observation>,
    capacities: &'a BTreeMap<NodeId, u64>,
    responsive_nodes: &'a BTreeSet<NodeId>,
    exhausted_nodes: &'a BTreeSet<NodeId>,
    /// The shards whose moves count toward the limits.
    moving_shards: BTreeSet<ShardId>,
    mobilities: BTreeMap<ShardId, Mobility>,
    max_moves_per_node: usize,
}

/// Whether a node with `running_count` moves may start a unit of `unit_size` shards. A unit that exceeds
/// `limit` by itself runs alone, because its parts would exceed the limit on copysets.
fn is_within_move_limit(running_count: usize, unit_size: usize, limit: usize) -> bool {
    limit > 0 && running_count + unit_size.min(limit) <= limit
}

/// Whether the balancer would move a replica out of a zone with a majority of its group, if all groups
/// were healthy. `capacities` has the NVMe capacity of each node in bytes.
pub fn can_separate_zones(map: &ClusterMap, capacities: &BTreeMap<NodeId, u64>) -> bool {
    replicas::can_separate_zones(&Round {
        map,
        observations: &BTreeMap::new(),
        capacities,
        responsive_nodes: &map.list_up_nodes().collect(),
        exhausted_nodes: &BTreeSet::new(),
        moving_shards: BTreeSet::new(),
        mobilities: map.shards.keys().map(|id| (*id, Mobility::Free)).collect(),
        max_moves_per_node: 1,
    })
}

impl Balancer {
    /// Replaces the options, after a change of the cluster policy.
    pub fn set_options(&mut self, options: BalancerOptions) {
        self.options = options;
    }

    /// Starts without observations, so it changes nothing before reports arrive.
    pub fn new(options: BalancerOptions) -> Self {
        let latest_split = (ShardId::CONTROL, Duration::ZERO);
        let (observations, capacities, exhausted_nodes, move_starts) = Default::default();
        Self {
            options,
            observations,
            capacities,
            exhausted_nodes,
            move_starts,
            idle_round: None,
            latest_split,
        }
    }

    /// Records whether `node` has no space for repairs. It is then the last choice as a target.
    pub fn record_exhaustion(&mut self, node: NodeId, is_exhausted: bool) {
        match is_exhausted {
            true => self.exhausted_nodes.insert(node),
            false => self.exhausted_nodes.remove(&node),
        };
    }

    /// Sets the NVMe capacity of `node`, in proportion to which it gets shards and bytes.
    pub fn record_capacity(&mut self, node: NodeId, capacity_bytes: u64) {
        self.capacities.insert(node, capacity_bytes);
    }

    /// Adds a report that arrived at `now`.
    pub fn record_report(&mut self, report: ShardReport, now: Duration) {
        let rate = f64::from(report.requests_per_second);
        let first = Observation { report, report_time: now, smoothed_rate: rate, change: (0, now) };
        let observation = self.observations.entry(report.shard).or_insert(first);
        let share = (now - observation.report_time).div_duration_f64(RATE_SMOOTHING_TIME).min(1.0);
        observation.smoothed_rate += share * (rate - observation.smoothed_rate);
        (observation.report, observation.report_time) = (report, now);
    }

    /// Plans the next command, if the map differs from the desired state.
    pub fn plan_command(
        &mut self,
        map: &ClusterMap,
        responsive_nodes: &BTreeSet<NodeId>,
        now: Duration,
    ) -> Option<Command> {
        let (mut finished_shards, mut mobilities) = (BTreeSet::new(), BTreeMap::new());
        for (id, observation) in &mut self.observations {
            let (version, report) = (map.get_shard_version(*id), observation.report);
            if observation.change.0 != version {
                observation.change = (version, now);
            }
            let is_current =
                report.map_version >= version && now - observation.report_time < REPORT_LIFETIME;
            // Only a move to another node can give space to a shard that lacks it.
            let is_stable = report.is_converged || report.progress == RepairProgress::LacksSpace;
            let Some(shard) = map.shards.get(id).filter(|_| is_current && is_stable) else {
                continue;
            };
            if map.list_reversible_moves(shard).next().is_some() {
                continue;
            }
            if report.is_converged && !shard.moves.is_empty() {
                finished_shards.insert(*id);
            } else if shard.replicas.iter().all(|node| map.is_up(*node)) {
                let is_recent = now - observation.change.1 < self.options.balance_interval;
                mobilities.insert(*id, if is_recent { Mobility::BySize } else { Mobility::Free });
            }
        }
        let state = (map.version, mobilities.len(), responsive_nodes.len());
        let is_idle = self.idle_round.is_some_and(|(idle_state, time)| {
            idle_state == state && now - time < IDLE_PLANNING_INTERVAL
        });
        // A node that has returned looks light until it has its replicas back.
        let has_returns = map.extension.outages.awaited_nodes.iter().any(|node| map.is_up(*node));
        let should_balance = !is_idle && !has_returns && !self.is_waiting_for_splits(map, now);
        let moving_shards = self.list_moving_shards(map, now);
        let mut round = Round {
            map,
            observations: &self.observations,
            capacities: &self.capacities,
            responsive_nodes,
            exhausted_nodes: &self.exhausted_nodes,
            moving_shards,
            mobilities,
            max_moves_per_node: self.options.max_moves_per_node,
        };
        let mut changes = repairs::plan_repairs(&round, &finished_shards);
        let has_repairs = !changes.is_empty();
        changes.extend(finished_shards.into_iter().map(|id| (id, ShardChange::FinishMoves)));
        if should_balance && !has_repairs {
            for plan_changes in [replicas::plan_moves, leaders::plan_leaders] {
                changes.extend(plan_changes(&round));
                changes.iter().for_each(|(id, _)| _ = round.mobilities.remove(id));
            }
            self.idle_round = changes.is_empty().then_some((state, now));
        }
        (!changes.is_empty()).then_some(Command::ChangeShards { map_version: map.version, changes })
    }

    /// The shards with running moves. A shard that waits, or has had no leader for some seconds, causes
    /// no load, and must not keep others from moving.
    fn list_moving_shards(&mut self, map: &ClusterMap, now: Duration) -> BTreeSet<ShardId> {
        let (previous_starts, mut shards) =
            (std::mem::take(&mut self.move_starts), BTreeSet::new());
        for (&id, _) in map.shards.iter().filter(|(_, shard)| !shard.moves.is_empty()) {
            let version = map.get_shard_version(id);
            let start = previous_starts.get(&id).filter(|start| start.0 == version);
            let start_time = start.map_or(now, |start| start.1);
            self.move_starts.insert(id, (version, start_time));
            let observation = self.observations.get(&id);
            let is_waiting = observation.is_some_and(|Observation { report, .. }| {
                report.map_version >= version
                    && (report.is_converged || report.progress != RepairProgress::Running)
            });
            let report_time = observation.map(|seen| seen.report_time).unwrap_or_default();
            if !is_waiting && now - start_time.max(report_time) < REPORT_LIFETIME {
                shards.insert(id);
            }
        }
        shards
    }

    /// A shard that moved before its splits would overload its new node, and move a second time.
    fn is_waiting_for_splits(&mut self, map: &ClusterMap, now: Duration) -> bool {
        if self.latest_split.0 != map.get_next_shard_id() {
            self.latest_split = (map.get_next_shard_id(), now);
        }
        !map.split_requests.is_empty() && now - self.latest_split.1 < SPLIT_TIMEOUT
    }
}

impl Round<'_> {
    fn is_available(&self, node: NodeId) -> bool {
        self.responsive_nodes.contains(&node) && self.map.is_up(node)
    }

    fn get_mobility(&self, shard: ShardId) -> Mobility {
        self.mobilities.get(&shard).copied().unwrap_or(Mobility::Fixed)
    }

    /// Distributes the weights over the first `member_count` replicas of each shard.
    fn weigh_shards(&self, member_count: usize, byte_share: f64) -> Distribution {
        let shard_count = self.map.data_shards().count() as f64;
        let shards = self.map.data_shards().map(|(id, shard)| {
            let size = 1.0 + measure_hash_share(&shard.range) * shard_count;
            let (bytes, rate) = (self.observations.get(&id))
                .map_or((0.0, 0.0), |seen| (seen.report.local_bytes as f64, seen.smoothed_rate));
            (id, Weight([size, bytes * byte_share, rate]), &shard.replicas[..member_count])
        });
        let shares = compute_shares(self.map.list_up_nodes(), self.capacities, member_count);
        Distribution::new(&shards.collect::<Vec<_>>(), &shares, WEIGHT_FLOOR)
    }

    fn weigh_replicas(&self) -> Distribution {
        self.weigh_shards(VOTER_COUNT, 1.0 / VOTER_COUNT as f64)
    }

    /// A change of the leader moves no bytes, so they do not count.
    fn weigh_leaders(&self) -> Distribution {
        self.weigh_shards(1, 0.0)
    }
}
