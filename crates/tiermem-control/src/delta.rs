//! The changes between two versions of the cluster map.
//!
//! Invariant: a node or a shard leaves the map only through an accepted loss in the control
//! group. Any other delta only adds and replaces entries.
//! A shard that a node has learned of from a split in its own log has no version yet. It is part
//! neither of a delta nor of the result of one.
//!
//! From cluster version 6, a change of a floor counts as a change of its shard, so that the size of a
//! delta does not depend on the number of shards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiermem_proto::{CommitFloors, NodeId, ShardId};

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

fn select_newer<K: Ord + Copy>(versions: &BTreeMap<K, u64>, base_version: u64) -> BTreeMap<K, u64> {
    let newer = versions.iter().filter(|(_, version)| **version > base_version);
    newer.map(|(key, version)| (*key, *version)).collect()
}

fn select_entries<'a, K: Ord + Copy + 'a, V: Clone>(
    entries: &BTreeMap<K, V>,
    keys: impl Iterator<Item = &'a K>,
) -> BTreeMap<K, V> {
    keys.filter_map(|key| Some((*key, entries.get(key)?.clone()))).collect()
}

/// Adds the entries of `old` that `new` lacks.
fn add_missing<K: Ord + Copy, V: Clone>(new: &mut BTreeMap<K, V>, old: &BTreeMap<K, V>) {
    let changes = std::mem::replace(new, old.clone());
    new.extend(changes);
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
            if self.supports_large_maps() {
                self.record_floor_changes(previous);
            }
        }
    }

    /// At the activation, all floors count as changed, because their earlier changes have no version.
    fn record_floor_changes(&mut self, previous: &Self) {
        for (id, floor) in &self.extension.commit_floors.0 {
            if !previous.supports_large_maps()
                || previous.extension.commit_floors.0.get(id) != Some(floor)
            {
                self.entry_versions.shards.entry(*id).and_modify(|version| *version = self.version);
            }
        }
    }

    /// The map version in which the assignment or the floor of `shard` last changed, or 0.
    pub fn get_shard_version(&self, shard: ShardId) -> u64 {
        self.entry_versions.shards.get(&shard).copied().unwrap_or(0)
    }

    /// The changes after `base_version`, if there are any.
    pub fn extract_delta(&self, base_version: u64) -> Option<MapDelta> {
        if self.version <= base_version {
            return None;
        }
        let entry_versions = EntryVersions {
            nodes: select_newer(&self.entry_versions.nodes, base_version),
            shards: select_newer(&self.entry_versions.shards, base_version),
        };
        let changes = Self {
            nodes: select_entries(&self.nodes, entry_versions.nodes.keys()),
            shards: select_entries(&self.shards, entry_versions.shards.keys()),
            split_requests: self.split_requests.clone(),
            access: self.access.clone(),
            extension: self.extension.clone_with_floors(self.select_floors(&entry_versions)).into(),
            entry_versions,
            key_index: Default::default(),
            ..*self
        };
        Some(MapDelta { base_version, changes })
    }

    /// The floors in a delta with the `changed` entries. The child of a split may have a floor before
    /// it has a version.
    fn select_floors(&self, changed: &EntryVersions) -> CommitFloors {
        if !self.supports_large_maps() {
            return self.extension.commit_floors.clone();
        }
        let floors = &self.extension.commit_floors.0;
        let mut versioned_ids = self.entry_versions.shards.keys().peekable();
        let unversioned_ids = floors.keys().filter(|id| {
            while versioned_ids.next_if(|other| other < id).is_some() {}
            versioned_ids.peek() != Some(id)
        });
        CommitFloors(select_entries(floors, changed.shards.keys().chain(unversioned_ids)))
    }

    /// Returns the newer map, unless this one is older than the base of `delta` or as new as it.
    pub fn apply_delta(&self, delta: MapDelta) -> Option<Self> {
        let MapDelta { base_version, changes: mut map } = delta;
        if !(base_version..map.version).contains(&self.version) {
            return None;
        }
        // A delta across an accepted loss has all nodes, shards and floors that it has not dropped.
        let is_incremental = map.extension.resume_term == self.extension.resume_term;
        let has_same_ranges = map
            .shards
            .iter()
            .all(|(id, shard)| self.shards.get(id).is_some_and(|known| known.range == shard.range));
        if is_incremental {
            add_missing(&mut map.nodes, &self.nodes);
            add_missing(&mut map.entry_versions.nodes, &self.entry_versions.nodes);
            add_missing(&mut map.shards, &self.shards);
            add_missing(&mut map.entry_versions.shards, &self.entry_versions.shards);
            if map.supports_large_maps() {
                add_missing(&mut map.extension.commit_floors.0, &self.extension.commit_floors.0);
            }
        }
        if is_incremental && has_same_ranges && map.shards.len() == map.entry_versions.shards.len()
        {
            map.key_index = self.key_index.clone();
        } else {
            map.shards.retain(|id, _| map.entry_versions.shards.contains_key(id));
            map.close_range_gaps();
        }
        Some(map)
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
