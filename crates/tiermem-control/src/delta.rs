//! The changes between two versions of the cluster map.
//!
//! Invariant: a node or a shard leaves the map only through an accepted loss in the control
//! group. Any other delta only adds and replaces entries.
//! A shard that a node has learned of from a split in its own log has no version yet. It is part
//! neither of a delta nor of the result of one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiermem_proto::{NodeId, ShardId};

use crate::ClusterMap;

/// The map version in which each entry last changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryVersions {
    nodes: BTreeMap<NodeId, u64>,
    shards: BTreeMap<ShardId, u64>,
}

/// Brings any map of `base_version` or later up to a newer version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapDelta {
    base_version: u64,
    /// The newer map, without the entries that have not changed since `base_version`.
    changes: ClusterMap,
}

fn record_versions<K: Ord + Copy, V: PartialEq>(
    versions: &mut BTreeMap<K, u64>,
    (previous, current): (&BTreeMap<K, V>, &BTreeMap<K, V>),
    version: u64,
) {
    let changed = current.iter().filter(|(key, value)| previous.get(key) != Some(value));
    versions.extend(changed.map(|(key, _)| (*key, version)));
}

impl ClusterMap {
    pub(crate) fn record_first_version(&mut self) {
        self.entry_versions = EntryVersions {
            nodes: self.nodes.keys().map(|id| (*id, self.version)).collect(),
            shards: self.shards.keys().map(|id| (*id, self.version)).collect(),
        };
    }

    /// Raises the version if the map differs from `previous`, and records which entries do.
    pub(crate) fn record_changes(&mut self, previous: &Self) {
        if self != previous {
            self.version += 1;
            let EntryVersions { nodes, shards } = &mut self.entry_versions;
            record_versions(nodes, (&previous.nodes, &self.nodes), self.version);
            record_versions(shards, (&previous.shards, &self.shards), self.version);
        }
    }

    /// The map version in which the assignment of `shard` last changed, or 0.
    pub fn get_shard_version(&self, shard: ShardId) -> u64 {
        self.entry_versions.shards.get(&shard).copied().unwrap_or(0)
    }

    /// The changes after `base_version`, if there are any.
    pub fn extract_delta(&self, base_version: u64) -> Option<MapDelta> {
        if self.version <= base_version {
            return None;
        }
        let mut changes = self.clone();
        let EntryVersions { nodes, shards } = &mut changes.entry_versions;
        nodes.retain(|_, version| *version > base_version);
        shards.retain(|_, version| *version > base_version);
        changes.nodes.retain(|id, _| nodes.contains_key(id));
        changes.shards.retain(|id, _| shards.contains_key(id));
        Some(MapDelta { base_version, changes })
    }

    /// Returns the newer map, unless this one is older than the base of `delta` or as new as it.
    pub fn apply_delta(&self, delta: MapDelta) -> Option<Self> {
        fn add_missing<K: Ord + Copy, V: Clone>(new: &mut BTreeMap<K, V>, old: &BTreeMap<K, V>) {
            for (key, value) in old {
                new.entry(*key).or_insert_with(|| value.clone());
            }
        }
        let MapDelta { base_version, changes: mut map } = delta;
        (base_version..map.version).contains(&self.version).then(|| {
            // A delta across an accepted loss has all nodes and shards that it has not dropped.
            if map.extension.resume_term == self.extension.resume_term {
                add_missing(&mut map.nodes, &self.nodes);
                add_missing(&mut map.entry_versions.nodes, &self.entry_versions.nodes);
                add_missing(&mut map.shards, &self.shards);
                add_missing(&mut map.entry_versions.shards, &self.entry_versions.shards);
            }
            map.shards.retain(|id, _| map.entry_versions.shards.contains_key(id));
            map.close_range_gaps();
            map
        })
    }

    /// Extends each data shard to the start of the next one.
    fn close_range_gaps(&mut self) {
        let shards = self.shards.range_mut(ShardId(1)..);
        let mut ranges: Vec<_> = shards.map(|(_, shard)| &mut shard.range).collect();
        ranges.sort_by(|left, right| right.start.cmp(&left.start));
        let mut end = Default::default();
        for range in ranges {
            range.end = std::mem::replace(&mut end, range.start.clone());
        }
    }
}
