//! Plans the moves away from failed and draining nodes, and back to the nodes that have returned.
//!
//! Invariants:
//! - The groups with the fewest working voters move first.
//! - A move of data shards starts only while its target and the cluster are below their limits.
//! - A move away from an awaited node gives no zone a majority, so the shard survives the loss of any
//!   zone as soon as that node is back.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{NodeId, ShardId, VOTER_COUNT};

use super::{Round, is_within_move_limit};
use crate::{ClusterMap, NodeState, ReplicaMove, ShardAssignment, ShardChange};

/// The limit of a node if `max_moves_per_node` is lower, because that setting must not stop repairs.
const MIN_MOVES_PER_NODE: usize = 2;
/// An awaited replica is replaced only in a group with fewer working voters, which one more failure
/// would stop.
const MIN_WORKING_VOTER_COUNT: usize = VOTER_COUNT / 2 + 2;

struct Planner<'a> {
    round: &'a Round<'a>,
    /// The data shards on each node that is up.
    replica_counts: BTreeMap<NodeId, usize>,
    /// The running moves to each node.
    move_counts: BTreeMap<NodeId, usize>,
    max_moves_per_node: usize,
}

/// `finished_shards` have moves that end in this round.
pub(super) fn plan_repairs(
    round: &Round<'_>,
    finished_shards: &BTreeSet<ShardId>,
) -> Vec<(ShardId, ShardChange)> {
    let map = round.map;
    let needs_repair = |shard: &ShardAssignment| {
        find_return(map, shard).is_some() || find_source(map, shard).is_some()
    };
    let has_outage = map.nodes.keys().any(|node| !map.is_up(*node) || map.is_awaited(*node));
    if !has_outage || !map.shards.values().any(needs_repair) {
        return Vec::new();
    }
    let mut units = Vec::new();
    for mut shards in map.list_move_units() {
        shards.retain(|id| needs_repair(&map.shards[id]) && !finished_shards.contains(id));
        let list_returns = |id: &ShardId| map.list_reversible_moves(&map.shards[id]);
        let parts = shards.chunk_by(|left, right| list_returns(left).eq(list_returns(right)));
        units.extend(parts.map(<[_]>::to_vec));
    }
    units.sort_by_cached_key(|unit| {
        (unit[0] != ShardId::CONTROL, count_working_voters(map, &map.shards[&unit[0]]))
    });
    let (mut planner, mut changes) = (Planner::new(round), Vec::new());
    for unit in units {
        let is_limited = unit[0] != ShardId::CONTROL;
        if is_limited && planner.is_cluster_limit_reached() {
            break;
        }
        let mut shard = map.shards[&unit[0]].clone();
        while let Some((change, target)) = planner.select_change(&shard, unit.len(), is_limited) {
            shard.apply_change(change, map.extension.cluster_version);
            changes.extend(unit.iter().map(|id| (*id, change)));
            if is_limited {
                *planner.move_counts.entry(target).or_default() += unit.len();
                *planner.replica_counts.entry(target).or_default() += unit.len();
            }
        }
    }
    changes
}

fn is_draining(map: &ClusterMap, node: NodeId) -> bool {
    map.nodes.get(&node).is_some_and(|node| node.state == NodeState::Draining)
}

fn count_working_voters(map: &ClusterMap, shard: &ShardAssignment) -> usize {
    shard.replicas.iter().filter(|node| map.is_up(**node) || is_draining(map, **node)).count()
}

/// A move of `shard` whose source has returned.
fn find_return(map: &ClusterMap, shard: &ShardAssignment) -> Option<ReplicaMove> {
    map.list_reversible_moves(shard).find(|change| map.is_up(change.source))
}

/// The next replica of `shard` to replace. An awaited preferred leader comes last, because it has
/// the warm copies.
fn find_source(map: &ClusterMap, shard: &ShardAssignment) -> Option<NodeId> {
    let mut sources = shard.replicas.iter().copied().filter(|node| !map.is_up(*node));
    sources.clone().find(|node| !map.is_awaited(*node)).or_else(|| {
        let source = sources.rfind(|node| !map.has_planned_stop(*node));
        source.filter(|_| count_working_voters(map, shard) < MIN_WORKING_VOTER_COUNT)
    })
}

/// The zone excess of `shard` after `change`, without the replicas that will be replaced too.
fn count_excess_after(map: &ClusterMap, shard: &ShardAssignment, change: ReplicaMove) -> usize {
    let stays =
        |node: &NodeId| *node != change.source && (map.is_up(*node) || map.is_awaited(*node));
    map.count_zone_excess(shard.replicas.iter().copied().filter(stays).chain([change.target]))
}

impl<'a> Planner<'a> {
    fn new(round: &'a Round<'a>) -> Self {
        let mut move_counts = BTreeMap::new();
        // A redirected move shares its target with another one.
        let list_targets = |id: &ShardId| {
            BTreeSet::from_iter(round.map.shards[id].moves.iter().map(|change| change.target))
        };
        for target in round.moving_shards.iter().flat_map(list_targets) {
            *move_counts.entry(target).or_default() += 1;
        }
        Self {
            round,
            replica_counts: round.map.count_replicas(VOTER_COUNT),
            move_counts,
            max_moves_per_node: round.max_moves_per_node.max(MIN_MOVES_PER_NODE),
        }
    }

    /// Each move also loads the node that sends its data, so the mean is half of the limit of a
    /// node. A move to an unresponsive node causes no load.
    fn is_cluster_limit_reached(&self) -> bool {
        let counts = self.move_counts.iter().filter(|(node, _)| self.round.is_available(**node));
        let move_count: usize = counts.map(|(_, count)| count).sum();
        2 * move_count >= self.max_moves_per_node * self.replica_counts.len()
    }

    fn is_node_limit_reached(&self, node: NodeId, unit_size: usize) -> bool {
        let running_count = self.move_counts.get(&node).copied().unwrap_or(0);
        !is_within_move_limit(running_count, unit_size, self.max_moves_per_node)
    }

    /// Returns the next change of `shard` with its target, or `None` if there is none or it must wait.
    fn select_change(
        &self,
        shard: &ShardAssignment,
        unit_size: usize,
        is_limited: bool,
    ) -> Option<(ShardChange, NodeId)> {
        let map = self.round.map;
        let (change, target) = match find_return(map, shard) {
            Some(ReplicaMove { source: target, target: substitute }) => {
                let source = shard.replicas.iter().copied().min_by_key(|&source| {
                    let excess = count_excess_after(map, shard, ReplicaMove { source, target });
                    (excess, map.is_up(source) || map.is_awaited(source), source != substitute)
                })?;
                (ShardChange::ReverseMove(ReplicaMove { source, target }), target)
            }
            None => {
                let source = find_source(map, shard)?;
                let target = self.select_target(shard, unit_size, source)?;
                (ShardChange::StartMove(ReplicaMove { source, target }), target)
            }
        };
        (!is_limited || !self.is_node_limit_reached(target, unit_size)).then_some((change, target))
    }

    /// The best successor of `source`, which may have reached its limit: a move waits for a node in
    /// the right zone and with space. A drain also waits for the node with the fewest replicas, so that
    /// the balancer need not move the replica again.
    fn select_target(
        &self,
        shard: &ShardAssignment,
        unit_size: usize,
        source: NodeId,
    ) -> Option<NodeId> {
        let map = self.round.map;
        let get_zone = |node: NodeId| map.nodes.get(&node).map(|node| &*node.info.zone);
        let (is_awaited, is_urgent) = (map.is_awaited(source), !is_draining(map, source));
        let had_excess = map.count_zone_excess(shard.replicas.iter().copied()) > 0;
        let mut zone_excesses = BTreeMap::new();
        let is_unsafe = |target| {
            let change = ReplicaMove { source, target };
            let has_failed = |node| !self.round.responsive_nodes.contains(&node);
            // The control group applies the first check, so the plan must pass both.
            map.endangers_planned_stop(&shard.replicas, change)
                || map.endangers_planned_stop_without(&shard.replicas, change, has_failed)
        };
        let rank_target = |(&target, &replica_count): (&NodeId, &usize)| {
            let excess = *zone_excesses
                .entry(get_zone(target))
                .or_insert_with(|| count_excess_after(map, shard, ReplicaMove { source, target }));
            // The few running nodes of a zone in an outage cannot take the replicas of all others.
            let is_allowed =
                !is_awaited || get_zone(target) != get_zone(source) && (excess == 0 || had_excess);
            (is_allowed && !shard.replicas.contains(&target)).then(|| {
                let is_busy = is_urgent && self.is_node_limit_reached(target, unit_size);
                let lacks_space = self.round.exhausted_nodes.contains(&target);
                let is_unavailable = !self.round.is_available(target);
                (
                    (
                        excess,
                        is_unsafe(target),
                        is_unavailable,
                        lacks_space,
                        is_busy,
                        replica_count,
                    ),
                    target,
                )
            })
        };
        self.replica_counts
            .iter()
            .filter_map(rank_target)
            .min()
            .map(|(_, target)| target)
            .filter(|target| !is_unsafe(*target))
    }
}
