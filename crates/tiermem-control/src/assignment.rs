//! The changes of replica sets that are part of applying a command, and the rules that all
//! changes follow.
//!
//! Invariants:
//! - No change takes the number of copysets above [`COPYSETS_PER_NODE`] for each node that is up.
//! - Each replaced replica has a [`ReplicaMove`] until the leader of its shard reports the end.
//!   Before cluster version 7, a replica that is replaced as the target of a move has none.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::{NodeId, ShardId, VOTER_COUNT};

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
    /// As `StartMove`, for a target that is the source of an unfinished move. That move ends.
    ReverseMove(ReplicaMove),
}

impl ShardAssignment {
    pub(crate) fn get_copyset(&self) -> BTreeSet<NodeId> {
        self.replicas.iter().copied().collect()
    }

    pub(crate) fn apply_change(&mut self, change: ShardChange, version: ClusterVersion) {
        match change {
            ShardChange::StartMove(ReplicaMove { source, target })
            | ShardChange::ReverseMove(ReplicaMove { source, target })
                if !self.replicas.contains(&source) || self.replicas.contains(&target) => {}
            ShardChange::StartMove(change) => self.start_move(change, version),
            ShardChange::ReverseMove(change) => {
                self.moves.retain(|earlier| earlier.source != change.target);
                self.start_move(change, version);
            }
            ShardChange::FinishMoves => self.moves.clear(),
            ShardChange::SetLeader(node) => self.set_leader(node),
        }
    }

    /// A replaced leader is succeeded by a follower, which can take over at once.
    fn start_move(&mut self, ReplicaMove { source, target }: ReplicaMove, version: ClusterVersion) {
        self.replicas.retain(|node| *node != source);
        self.replicas.push(target);
        if version.supports(Feature::REDIRECTED_MOVE_SOURCES) {
            // A move may wait for space for any time, so its target may have copies of its own.
            for earlier in self.moves.iter_mut().filter(|earlier| earlier.target == source) {
                earlier.target = target;
            }
            self.moves.retain(|earlier| ![source, earlier.target].contains(&earlier.source));
            self.moves.push(ReplicaMove { source, target });
            return;
        }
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
            | ShardChange::ReverseMove(ReplicaMove { target: node, .. })
            | ShardChange::SetLeader(node) => self.is_up(node),
            ShardChange::FinishMoves => true,
        };
        let version = self.extension.cluster_version;
        if let Some(shard) = self.shards.get_mut(&id).filter(|_| is_possible) {
            shard.apply_change(change, version);
        }
    }

    /// The replicas of `shard` in the order in which a caller should try them. A preferred leader may
    /// be down for as long as it is awaited.
    pub fn rank_replicas(&self, shard: &ShardAssignment) -> Vec<NodeId> {
        let mut replicas = shard.replicas.clone();
        replicas.sort_by_key(|node| self.is_awaited(*node) && self.is_down(*node));
        replicas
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

    /// Counts the data shards that have each up node among their first `member_count` replicas.
    pub(crate) fn count_replicas(&self, member_count: usize) -> BTreeMap<NodeId, usize> {
        let mut counts = BTreeMap::from_iter(self.list_up_nodes().map(|node| (node, 0)));
        for (_, shard) in self.data_shards() {
            for node in shard.replicas.iter().take(member_count) {
                counts.entry(*node).and_modify(|count| *count += 1);
            }
        }
        counts
    }

    /// Replaces each preferred leader that is neither up nor awaited by the replica that leads the
    /// fewest shards.
    pub(crate) fn replace_unavailable_leaders(&mut self) {
        let mut leader_counts = self.count_replicas(1);
        for (id, shard) in self.shards.clone().iter() {
            let candidates = shard.replicas.iter().filter(|node| leader_counts.contains_key(node));
            if !leader_counts.contains_key(&shard.replicas[0])
                && !self.extension.outages.awaited_nodes.contains(&shard.replicas[0])
                && let Some(&leader) = candidates.min_by_key(|node| leader_counts[node])
            {
                self.change_shard(*id, ShardChange::SetLeader(leader));
                leader_counts.entry(leader).and_modify(|count| *count += 1);
            }
        }
    }

    /// The effect of each log entry before cluster version 6: replaces every replica whose node is
    /// not up, as far as other nodes are available. The replacement keeps the zones apart if it can,
    /// and then is the node with the fewest replicas.
    pub(crate) fn replace_unavailable_replicas(&mut self) {
        let mut replica_counts = self.count_replicas(VOTER_COUNT);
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
