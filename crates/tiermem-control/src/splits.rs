//! Splits in the cluster map.
//!
//! A shard keeps its ID and its start key for ever, and a split hands its upper keys to a new shard
//! on the same nodes. The control group only reserves the ID. The log of the parent decides when the
//! split happens, so a node may know of a shard before the replicated map has it.
//!
//! Invariant: a shard has at most one open request, and its key is strictly inside the range of the
//! shard. Every request can therefore be carried out.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{CommitFloors, Error, ShardId, limits};

use crate::{ClusterMap, Command};

/// The control group opens no further request while this many are open.
const MAX_GROWTH_REQUEST_COUNT: usize = 8;

/// A split that the leader of a shard must carry out and then report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitRequest {
    /// The ID of the new shard.
    pub child: ShardId,
    /// The first key of the new shard.
    pub key: Bytes,
}

impl ClusterMap {
    /// The ID that the next split takes. All shards with a lower ID exist or have been requested.
    pub fn get_next_shard_id(&self) -> ShardId {
        let children = self.split_requests.values().map(|request| &request.child);
        let last = children.chain(self.shards.keys().next_back()).max();
        ShardId(last.map_or(1, |id| id.0 + 1))
    }

    /// Records that the shard `id` exists and starts at `start_key`, unless that is known. It takes
    /// its keys and replicas from the shard that had `start_key`. The version does not change.
    pub fn insert_shard(&mut self, id: ShardId, start_key: &Bytes) {
        if self.shards.contains_key(&id) {
            return;
        }
        let parent = self.find_shard(start_key);
        let parent = self.shards.get_mut(&parent).expect("find_shard returns a known shard");
        if parent.range.start != *start_key {
            let mut child = parent.clone();
            (parent.range.end, child.range.start) = (start_key.clone(), start_key.clone());
            self.shards.insert(id, child);
            self.key_index = Default::default();
        }
    }

    /// Adds the shards that only `other`, a map of the same cluster, has.
    pub fn merge_shards(&mut self, other: &Self) {
        for (id, shard) in Vec::from_iter(other.shards.iterate_missing(&self.shards)) {
            self.insert_shard(*id, &shard.range.start);
        }
    }

    /// Whether an accepted loss has dropped the split that created a replica of the shard `id`, which
    /// starts at `start_key` and has applied an entry of `applied_term`.
    pub fn is_split_dropped(&self, id: ShardId, start_key: &Bytes, applied_term: u64) -> bool {
        if applied_term >= self.extension.resume_term
            || self.shards.get(&id).is_some_and(|shard| shard.range.start == *start_key)
            || self.split_requests.values().any(|r| r.child == id && r.key == *start_key)
        {
            return false;
        }
        // A map with a floor of the parent has each earlier split that remains, or its request.
        let floor = self.extension.commit_floors.get_floor(self.find_shard(start_key));
        floor.get_resume_term() > applied_term || floor.position.term >= self.extension.resume_term
    }

    /// Whether `other` precedes an accepted loss of the control group in `floors`, and has or requests
    /// a split that this map lacks and that the loss has dropped. Its child would have no quorum.
    pub fn lacks_dropped_split(&self, other: &Self, floors: &CommitFloors) -> bool {
        let term = floors.get_floor(ShardId::CONTROL).get_resume_term();
        if other.extension.resume_term >= term
            || other.extension.commit_floors.has_newer_loss(floors)
        {
            return false;
        }
        let start_keys = other.data_shards().map(|(_, shard)| &shard.range.start);
        start_keys.chain(other.split_requests.values().map(|request| &request.key)).any(|key| {
            let parent = self.find_shard(key);
            let replicas = &other.shards[&other.find_shard(key)].replicas;
            self.shards[&parent].range.start != *key
                && self.split_requests.values().all(|request| request.key != *key)
                && floors.get_floor(parent).losses.last().is_some_and(|loss| {
                    // A survivor that is not up may have sent no report, and may have the split.
                    let mut survivors = replicas.iter().filter(|id| loss.survivors.contains(id));
                    loss.term == term && survivors.all(|id| self.is_up(*id))
                })
        })
    }

    /// Requests splits of the widest shards while there are fewer than `min_shards_per_node` for
    /// each node that is up. A cluster that was created with a lower ratio keeps that ratio.
    pub fn plan_growth_splits(&self, min_shards_per_node: f64) -> Vec<Command> {
        let node_count = self.nodes.keys().filter(|node| self.is_up(**node)).count();
        let ratio = min_shards_per_node.min(self.initial_shards_per_node);
        let target_count = ((ratio * node_count as f64) as u32).min(self.get_max_shard_count());
        let missing_count = target_count.saturating_sub(self.get_next_shard_id().0 - 1) as usize;
        if missing_count == 0 {
            return Vec::new();
        }
        let mut shards: Vec<_> = self.data_shards().collect();
        shards.sort_by_key(|(_, shard)| std::cmp::Reverse(shard.range.count_hashes()));
        // The halves of a wide shard that is being split come before much narrower shards.
        let max_width = shards.first().map_or(0, |(_, shard)| shard.range.count_hashes());
        (shards.into_iter())
            .take_while(|(_, shard)| shard.range.count_hashes() > max_width * 2 / 3)
            .filter(|(id, _)| !self.split_requests.contains_key(id))
            .filter_map(|(id, shard)| {
                Some(Command::BeginSplit { shard: id, key: shard.range.find_hash_midpoint()? })
            })
            .take(missing_count)
            .take(MAX_GROWTH_REQUEST_COUNT.saturating_sub(self.split_requests.len()))
            .collect()
    }

    pub(crate) fn begin_split(&mut self, shard: ShardId, key: Bytes) -> Result<(), Error> {
        let Some(parent) = self.shards.get(&shard).filter(|_| shard != ShardId::CONTROL) else {
            return Err(Error::invalid_argument(format!("shard_id {shard} names no data shard")));
        };
        let is_repeated = self.split_requests.get(&shard).map(|request| request.key == key);
        if is_repeated == Some(true) || (!key.is_empty() && parent.range.end == key) {
            return Ok(());
        }
        if is_repeated == Some(false) {
            return Err(Error::unavailable(format!("shard {shard} is already being split")));
        }
        if !parent.range.can_split_at(&key) {
            let message = format!("the split key {key:?} is not inside the range of shard {shard}");
            return Err(Error::invalid_argument(message));
        }
        let child = self.get_next_shard_id();
        limits::check_limit("shard_count", child.0.into(), self.get_max_shard_count().into())?;
        self.split_requests.insert(shard, SplitRequest { child, key });
        Ok(())
    }

    pub(crate) fn finish_split(&mut self, shard: ShardId, child: ShardId) {
        if self.split_requests.get(&shard).is_some_and(|request| request.child == child)
            && let Some(request) = self.split_requests.remove(&shard)
        {
            self.insert_shard(child, &request.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::BootId;
    use tiermem_proto::codec::version::ClusterVersion;

    use super::*;
    use crate::{Founder, NodeInfo};

    fn describe_node(index: usize) -> NodeInfo {
        NodeInfo { name: format!("n{index}"), ..NodeInfo::default() }
    }

    fn create_map(shard_count: u32) -> ClusterMap {
        let create_founder =
            |index| Founder { info: describe_node(index), boot: BootId::default() };
        let founders: Vec<Founder> = (1..=5).map(create_founder).collect();
        ClusterMap::create(BootId::default(), &founders, shard_count, 0, 1.0).unwrap()
    }

    #[test]
    fn repeated_commands_split_once() {
        let (mut map, shard, key) = (create_map(1), ShardId(1), Bytes::from_static(b"k"));
        for _ in 0..2 {
            map.apply(Command::BeginSplit { shard, key: key.clone() }).unwrap();
            map.apply(Command::BeginSplit { shard, key: key.clone() }).unwrap();
            map.apply(Command::FinishSplit { shard, child: ShardId(2) }).unwrap();
        }
        assert!(map.split_requests.is_empty());
        assert_eq!([b"j", b"k"].map(|key| map.find_shard(key).0), [1, 2]);
        assert!(map.apply(Command::BeginSplit { shard, key: Bytes::from_static(b"z") }).is_err());
    }

    #[test]
    fn splits_exceed_4096_shards_from_cluster_version_6() {
        let (mut map, key) = (create_map(4096), Bytes::from_static(&[0, 0, 0, 1]));
        let split = Command::BeginSplit { shard: map.find_shard(&key), key: key.clone() };
        assert!(map.apply(split.clone()).is_err());
        map.apply(Command::ActivateVersion(ClusterVersion::V6)).unwrap();
        map.apply(split).unwrap();
        let previous = map.clone();
        map.apply(Command::FinishSplit { shard: ShardId(1), child: ShardId(4097) }).unwrap();
        let updated = previous.apply_delta(map.extract_delta(previous.version).unwrap()).unwrap();
        assert_eq!([previous, map, updated].map(|map| map.find_shard(&key).0), [1, 4097, 4097]);
    }

    #[test]
    fn shards_merge_in_any_order() {
        let (mut map, mut other) = (create_map(1), create_map(1));
        map.insert_shard(ShardId(3), &Bytes::from_static(b"t"));
        other.insert_shard(ShardId(2), &Bytes::from_static(b"k"));
        map.merge_shards(&other);
        other.merge_shards(&map);
        assert_eq!(map, other);
        assert_eq!([b"a", b"k", b"t"].map(|key| map.find_shard(key).0), [1, 2, 3]);
    }

    #[test]
    fn shard_count_follows_node_count() {
        let mut map = create_map(10);
        assert_eq!(map.plan_growth_splits(1.5), []);
        assert_eq!(create_map(1).plan_growth_splits(1.5), []);
        (6..=40).for_each(|index| map.apply(Command::Register(describe_node(index))).unwrap());
        while let commands = map.plan_growth_splits(1.5)
            && !commands.is_empty()
        {
            commands.into_iter().for_each(|command| map.apply(command).unwrap());
            for (shard, request) in map.split_requests.clone() {
                map.apply(Command::FinishSplit { shard, child: request.child }).unwrap();
            }
        }
        let widths: Vec<u64> = map.data_shards().map(|(_, s)| s.range.count_hashes()).collect();
        assert_eq!(widths.len(), 60);
        assert!(widths.iter().max().unwrap() / widths.iter().min().unwrap() <= 2, "{widths:?}");
    }
}
