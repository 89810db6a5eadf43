//! The replicas of all event loops as one map.

use std::ops::{Index, IndexMut};

use itertools::Itertools;
use tiermem_proto::ShardId;
use tokio::sync::MutexGuard;

use crate::hosted::HostedReplica;
use crate::input::select_loop;
use crate::replica_set::ReplicaSet;

pub(super) struct AllReplicas<'a> {
    /// By the index of the event loop.
    pub sets: Vec<MutexGuard<'a, ReplicaSet>>,
}

impl AllReplicas<'_> {
    /// The set that has, or would have, the replica `id`.
    pub fn get_set(&self, id: ShardId) -> &ReplicaSet {
        &self.sets[select_loop(id, self.sets.len())]
    }

    pub fn get_set_mut(&mut self, id: ShardId) -> &mut ReplicaSet {
        let index = select_loop(id, self.sets.len());
        &mut self.sets[index]
    }

    pub fn contains_key(&self, id: &ShardId) -> bool {
        self.get(id).is_some()
    }

    pub fn get(&self, id: &ShardId) -> Option<&HostedReplica> {
        self.get_set(*id).replicas.get(id)
    }

    pub fn get_mut(&mut self, id: &ShardId) -> Option<&mut HostedReplica> {
        self.get_set_mut(*id).replicas.get_mut(id)
    }

    /// Iterates in ID order, so that no decision depends on the number of event loops.
    pub fn iter(&self) -> impl Iterator<Item = (&ShardId, &HostedReplica)> {
        self.sets.iter().map(|set| &set.replicas).kmerge_by(|left, right| left.0 < right.0)
    }

    /// Iterates in any order.
    pub fn values(&self) -> impl Iterator<Item = &HostedReplica> {
        self.sets.iter().flat_map(|set| set.replicas.values())
    }
}

impl Index<&ShardId> for AllReplicas<'_> {
    type Output = HostedReplica;

    fn index(&self, id: &ShardId) -> &HostedReplica {
        self.get(id).expect("the replica is hosted")
    }
}

impl IndexMut<&ShardId> for AllReplicas<'_> {
    fn index_mut(&mut self, id: &ShardId) -> &mut HostedReplica {
        self.get_mut(id).expect("the replica is hosted")
    }
}
