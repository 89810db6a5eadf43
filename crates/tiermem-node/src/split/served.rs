//! The keys that the segments of this boot may hold.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tiermem_control::ClusterMap;
use tiermem_proto::{KeyRange, ShardId};

/// The range that each shard had when this boot first stored a payload for it. A range only shrinks,
/// so it covers the later payloads too, and it overlaps every child that inherits one of them.
#[derive(Default)]
pub(crate) struct ServedRanges(Mutex<BTreeMap<ShardId, KeyRange>>);

impl ServedRanges {
    /// Must precede the write of a payload for the encoded `key`.
    pub fn record_key(&self, map: &ClusterMap, key: &[u8]) {
        let id = map.find_shard(key);
        let mut ranges = self.0.lock();
        let range = ranges.entry(id).or_insert_with(|| map.shards[&id].range.clone());
        // A concurrent caller may have had a newer map.
        if !range.contains(key) {
            range.clone_from(&map.shards[&id].range);
        }
    }

    /// Lists the shards of `map` that may refer to a segment of this boot.
    pub fn list_shards(&self, map: &ClusterMap) -> Vec<ShardId> {
        let ranges = self.0.lock();
        let is_served = |range| ranges.values().any(|served| served.overlaps(range));
        map.data_shards().filter(|(_, shard)| is_served(&shard.range)).map(|(id, _)| id).collect()
    }
}
