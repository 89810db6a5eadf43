//! The changes of replica sets that are part of applying a command, and the rules that all
//! changes follow.
//!
//! Invariants:
//! - No change takes the number of copysets above [`COPYSETS_PER_NODE`] for each node that is up.
//! - Each replaced replica has a [`ReplicaMove`] until the leader of its shard reports the end.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::{NodeId, ShardId};

use crate::{ClusterMap, ShardAssignment};

/// A copyset is a distinct set of replicas. Fewer of them make it less likely that three failures
/// hit one shard, and more of them give a finer balance and a more parallel repair.
pub const COPYSETS_PER_NODE: usize = 4;
/// With at most this many replicas in a zone, a shard survives the loss of the zone.
pub(crate) const MAX_ZONE_REPLICAS: usize = 2;

/// A replica that is being replaced. The payload copies on `source` go to `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMove {
    /// The node that leaves the shard.
    pub source: NodeId,
    /// The node that joins it.
    pub target: NodeId,
}

/// A decision of the balancer about one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardChange {
    /// Replaces one replica.
    StartMove(ReplicaMove),
    /// Records that the members and the payload copies are where the map has them.
    FinishMoves,
    /// Changes the preferred leader.
    SetLeader(NodeId),
}

impl ShardAssignment {
    pub(crate) fn get_copyset(&self) -> BTreeSet<NodeId> {
        self.replicas.iter().copied().collect()
    }

    /// A replaced leader is succeeded by a follower, which can take over at once.
    fn start_move(&mut self, ReplicaMove { source, target }: ReplicaMove) {
        self.replicas.retain(|node| *node != source);
        self.replicas.push(target);
        let earlier = self.moves.iter().find(|earlier| earlier.target == source);
        let origin = earlier.map_or(source, |earlier| earlier.source);
        self.moves.retain(|earlier| earlier.target != source);
        self.moves.push(ReplicaMove { source: origin, target });
    }

    fn set_leader(&mut self, leader: NodeId) {
        if let Some(index) = self.replicas.iter().position(|node| *node == leader) {
            self.replicas.swap(0, index);
        }
    }
}

impl ClusterMap {
    /// The nodes that take replicas.
    pub fn list_up_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.keys().copied().filter(|node| self.is_up(*node))
    }

    /// Performs `change`, unless the state of a node has made it impossible.
    pub(crate) fn change_shard(&mut self, id: ShardId, change: ShardChange) {
        let is_possible = match change {
            ShardChange::StartMove(ReplicaMove { target: node, .. })
            | ShardChange::SetLeader(node) => self.is_up(node),
            ShardChange::FinishMoves => true,
        };
        let Some(shard) = self.shards.get_mut(&id).filter(|_| is_possible) else { return };
        match change {
            ShardChange::StartMove(change @ ReplicaMove { source, target }) => {
                if shard.replicas.contains(&source) && !shard.replicas.contains(&target) {
                    shard.start_move(change);
                }
            }
            ShardChange::FinishMoves => shard.moves.clear(),
            ShardChange::SetLeader(node) => shard.set_leader(node),
        }
    }

    /// Counts the `replicas` that exceed [`MAX_ZONE_REPLICAS`] in their zone. A node that this map
    /// lacks is in no zone.
    pub fn count_zone_excess(&self, replicas: impl Iterator<Item = NodeId>) -> usize {
        let mut zones: Vec<&str> =
            replicas.filter_map(|node| Some(&*self.nodes.get(&node)?.info.zone)).collect();
        zones.sort_unstable();
        let counts = zones.chunk_by(|left, right| left == right).map(<[_]>::len);
        counts.map(|count| count.saturating_sub(MAX_ZONE_REPLICAS)).sum()
    }

    /// Divides the shards into move units: shards with one copyset that change it together. There
    /// are as many units as the limit on copysets allows, and the control group is one of its own.
    pub(crate) fn list_move_units(&self) -> Vec<Vec<ShardId>> {
        let mut copysets = BTreeMap::<_, Vec<ShardId>>::new();
        for (id, shard) in self.data_shards() {
            copysets.entry(shard.get_copyset()).or_default().push(id);
        }
        let limit = (COPYSETS_PER_NODE * self.list_up_nodes().count()).max(1);
        let unit_size = self.data_shards().count().div_ceil(limit);
        let mut spare_count = limit.saturating_sub(copysets.len());
        let mut copysets: Vec<_> = copysets.into_values().collect();
        copysets.sort_by_key(|shards| std::cmp::Reverse(shards.len()));
        let mut units = vec![vec![ShardId::CONTROL]];
        for shards in copysets {
            let unit_count = shards.len().div_ceil(unit_size).min(1 + spare_count);
            spare_count -= unit_count - 1;
            units.extend(shards.chunks(shards.len().div_ceil(unit_count)).map(<[_]>::to_vec));
        }
        units
    }

    /// Replaces every replica whose node is not up, as far as other nodes are available. The
    /// replacement keeps the zones apart if it can, and then is the node with the fewest replicas.
    /// These moves restore redundancy, so no limit on concurrent moves delays them.
    pub(crate) fn replace_unavailable_replicas(&mut self) {
        if self.nodes.keys().all(|node| self.is_up(*node)) {
            return;
        }
        let mut replica_counts: BTreeMap<NodeId, usize> =
            self.list_up_nodes().map(|node| (node, 0)).collect();
        let mut leader_counts = replica_counts.clone();
        for (_, shard) in self.data_shards() {
            for node in &shard.replicas {
                replica_counts.entry(*node).and_modify(|count| *count += 1);
            }
            leader_counts.entry(shard.replicas[0]).and_modify(|count| *count += 1);
        }
        for shard in self.shards.values_mut() {
            let candidates = shard.replicas.iter().filter(|node| leader_counts.contains_key(node));
            if !leader_counts.contains_key(&shard.replicas[0])
                && let Some(&leader) = candidates.min_by_key(|node| leader_counts[node])
            {
                shard.set_leader(leader);
                leader_counts.entry(leader).and_modify(|count| *count += 1);
            }
        }
        for unit in self.list_move_units() {
            loop {
                let replicas = &self.shards[&unit[0]].replicas;
                let Some(&source) = replicas.iter().find(|node| !self.is_up(**node)) else { break };
                let spares = replica_counts.iter().filter(|(node, _)| !replicas.contains(node));
                let spare = spares.min_by_key(|(spare, count)| {
                    let working = replicas.iter().copied().filter(|node| self.is_up(*node));
                    (self.count_zone_excess(working.chain([**spare])), **count)
                });
                let Some((&target, _)) = spare else { break };
                for id in &unit {
                    self.change_shard(*id, ShardChange::StartMove(ReplicaMove { source, target }));
                    let added_count = usize::from(*id != ShardId::CONTROL);
                    replica_counts.entry(target).and_modify(|count| *count += added_count);
                }
            }
        }
    }
}
