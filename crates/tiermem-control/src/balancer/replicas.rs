//! Plans the moves of replicas: first for the zones, then for the balance.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{NodeId, ShardId, VOTER_COUNT};

use super::weight::{Distribution, Weight};
use super::{Mobility, Round, is_within_move_limit};
use crate::assignment::MAX_ZONE_REPLICAS;
use crate::{ReplicaMove, ShardChange};

/// Bounds the time of a round: it tries this many of the lightest nodes of each zone.
const MAX_TARGETS_PER_ZONE: usize = 16;
/// No move for the zones takes a node above this multiple of the mean size. The first node of a
/// new zone would otherwise get a replica of every shard.
const MAX_ZONE_OVERLOAD: f64 = 1.5;
/// Moving a leader also empties its DRAM and moves more payloads, so it needs a higher gain.
const LEADER_GAIN_FACTOR: f64 = 0.5;

/// Shards that move together.
struct Unit {
    shards: Vec<ShardId>,
    weight: Weight,
    mobility: Mobility,
    /// The replicas that would be in another zone if the zones were kept apart.
    zone_excess: usize,
    replicas: Vec<NodeId>,
}

struct Planner<'a> {
    round: &'a Round<'a>,
    distribution: Distribution,
    /// The unfinished moves from or to each node.
    move_counts: BTreeMap<NodeId, usize>,
}

/// Returns the planner of `round`, and the units that may move.
fn create_planner<'a>(round: &'a Round<'a>) -> (Planner<'a>, Vec<Unit>) {
    let distribution = round.weigh_replicas();
    let zones = round.map.list_up_nodes().map(|node| &round.map.nodes[&node].info.zone);
    let zone_capacity = zones.collect::<BTreeSet<_>>().len() * MAX_ZONE_REPLICAS;
    let unavoidable_excess = VOTER_COUNT.saturating_sub(zone_capacity);
    let (mut units, mut move_counts) = (Vec::new(), BTreeMap::new());
    for shards in round.map.list_move_units() {
        let moving_shards = shards.iter().filter(|id| round.moving_shards.contains(id));
        for ReplicaMove { source, target } in
            moving_shards.flat_map(|id| &round.map.shards[id].moves)
        {
            [source, target].iter().for_each(|node| *move_counts.entry(**node).or_default() += 1);
        }
        let weight = shards.iter().filter_map(|id| distribution.shards.get(id).copied()).sum();
        let mobility = shards.iter().map(|id| round.get_mobility(*id)).min();
        if let Some(mobility) = mobility.filter(|mobility| *mobility > Mobility::Fixed) {
            let replicas = round.map.shards[&shards[0]].replicas.clone();
            let zone_excess = round.map.count_zone_excess(replicas.iter().copied());
            let zone_excess = zone_excess.saturating_sub(unavoidable_excess);
            units.push(Unit { shards, weight, mobility, zone_excess, replicas });
        }
    }
    (Planner { round, distribution, move_counts }, units)
}

/// Whether any allowed move lowers the zone excess of a unit.
pub(super) fn can_separate_zones(round: &Round<'_>) -> bool {
    let (planner, units) = create_planner(round);
    let targets = planner.list_targets();
    units.iter().filter(|unit| unit.zone_excess > 0).any(|unit| {
        let separates_zones = |source, target| {
            matches!(planner.rate_move(unit, ReplicaMove { source, target }), Some((true, _)))
        };
        let mut targets = targets.iter().filter(|target| !unit.replicas.contains(target));
        unit.replicas.iter().all(|node| round.map.is_up(*node))
            && targets
                .any(|target| unit.replicas.iter().any(|source| separates_zones(*source, *target)))
    })
}

pub(super) fn plan_moves(round: &Round<'_>) -> Vec<(ShardId, ShardChange)> {
    let (mut planner, mut units) = create_planner(round);
    let mut changes = Vec::new();
    for target in planner.list_targets() {
        units.retain(|unit| unit.replicas.iter().any(|node| planner.can_leave(unit, *node)));
        while let Some((index, source)) = planner.select_move(&units, target) {
            let unit = units.swap_remove(index);
            planner.distribution.move_weight(unit.weight, source, target);
            for node in [source, target] {
                *planner.move_counts.entry(node).or_default() += unit.shards.len();
            }
            let change = ShardChange::StartMove(ReplicaMove { source, target });
            changes.extend(unit.shards.iter().map(|id| (*id, change)));
        }
    }
    changes
}

impl Planner<'_> {
    fn can_start_moves(&self, node: NodeId, count: usize) -> bool {
        let running_count = self.move_counts.get(&node).copied().unwrap_or(0);
        self.round.is_available(node)
            && is_within_move_limit(running_count, count, self.round.max_moves_per_node)
    }

    /// Moving only from above the mean to below it takes each replica to its final node at once.
    fn can_leave(&self, unit: &Unit, source: NodeId) -> bool {
        let Distribution { nodes, mean, .. } = &self.distribution;
        (unit.zone_excess > 0 || unit.weight.dot(nodes[&source] - *mean) > 0.0)
            && self.can_start_moves(source, unit.shards.len())
    }

    /// The lightest nodes first.
    fn list_targets(&self) -> Vec<NodeId> {
        let weights = &self.distribution.nodes;
        let mut targets: Vec<NodeId> =
            weights.keys().copied().filter(|node| self.can_start_moves(*node, 1)).collect();
        targets.sort_by(|a, b| weights[a].get_total().total_cmp(&weights[b].get_total()));
        let mut zone_counts = BTreeMap::<&str, usize>::new();
        targets.retain(|node| {
            let count = zone_counts.entry(&self.round.map.nodes[node].info.zone).or_default();
            *count += 1;
            *count <= MAX_TARGETS_PER_ZONE
        });
        targets
    }

    /// Returns the index of the best unit to move to `target`, and the node that it leaves.
    fn select_move(&self, units: &[Unit], target: NodeId) -> Option<(usize, NodeId)> {
        if !self.can_start_moves(target, 1) {
            return None;
        }
        let mut best = None;
        for (index, unit) in units.iter().enumerate() {
            if unit.replicas.contains(&target) || !self.can_start_moves(target, unit.shards.len()) {
                continue;
            }
            for &source in unit.replicas.iter().filter(|node| self.can_leave(unit, **node)) {
                let rating = self.rate_move(unit, ReplicaMove { source, target });
                if rating > best.map(|(rating, _)| rating) {
                    best = rating.map(|rating| (rating, (index, source)));
                }
            }
        }
        best.map(|(_, selection)| selection)
    }

    /// Returns whether the move separates zones and its gain, or `None` if it must not happen.
    fn rate_move(&self, unit: &Unit, change: ReplicaMove) -> Option<(bool, f64)> {
        let (map, weight, excess) = (self.round.map, unit.weight, unit.zone_excess);
        if map.endangers_planned_stop(&unit.replicas, change) {
            return None;
        }
        let Distribution { nodes, mean, .. } = &self.distribution;
        let (source, target) = (nodes[&change.source], nodes[&change.target]);
        let crosses_mean = weight.dot(source - *mean) > 0.0 && weight.dot(*mean - target) > 0.0;
        let has_space = !self.round.exhausted_nodes.contains(&change.target);
        let gain = unit
            .mobility
            .compute_gain(weight, source, target)
            .filter(|_| crosses_mean && has_space);
        let get_zone = |node: NodeId| &map.nodes[&node].info.zone;
        if get_zone(change.source) != get_zone(change.target) && (gain.is_some() || excess > 0) {
            let others = unit.replicas.iter().copied();
            let replicas = others.filter(|node| *node != change.source).chain([change.target]);
            let old_excess = map.count_zone_excess(unit.replicas.iter().copied());
            match map.count_zone_excess(replicas).cmp(&old_excess) {
                Ordering::Greater => return None,
                Ordering::Less if (target + weight).0[0] <= MAX_ZONE_OVERLOAD => {
                    return Some((true, source.get_total()));
                }
                _ => {}
            }
        }
        let is_leader = unit.shards.iter().any(|id| map.shards[id].replicas[0] == change.source);
        Some((false, gain? * if is_leader { LEADER_GAIN_FACTOR } else { 1.0 }))
    }
}
