//! The changes between two versions of the cluster map.
//!
//! Invariant: a node or a shard leaves the map only through an accepted loss in the control
//! group. Any other delta only adds and replaces entries.
//! A shard that a node has learned of from a split in its own log has no version yet. It is part
//! neither of a delta nor of the result of one.
//!
//! From cluster version 6, a change of a floor counts as a change of its shard, so that the size of a
//! delta does not depend on the number of shards. From version 8, a delta has only the new revocations of
//! signed tokens, and an empty access table in place of an unchanged one.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{CommitFloors, NodeId, ShardId, ShardTable};

use crate::{AccessTable, ClusterMap, MapExtension};

/// The map version in which each entry last changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryVersions {
    nodes: BTreeMap<NodeId, u64>,
    shards: ShardTable<u64>,
}

/// Brings any map of `base_version` or later up to a newer version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapDelta {
    base_version: u64,
    /// The newer map, without the entries that have not changed since `base_version`.
    changes: ClusterMap,
}

fn select_newer<'a, K: Copy + 'a>(
    versions: impl Iterator<Item = (&'a K, &'a u64)>,
    base_version: u64,
) -> impl Iterator<Item = (K, u64)> {
    versions
        .map(|(key, version)| (*key, *version))
        .filter(move |(_, version)| *version > base_version)
}

fn select_entries<'a, V: Clone>(
    entries: &ShardTable<V>,
    ids: impl Iterator<Item = &'a ShardId>,
) -> ShardTable<V> {
    ids.filter_map(|id| Some((*id, entries.get(id)?.clone()))).collect()
}

/// Adds the entries of `old` that `new` lacks.
fn add_missing_nodes<V: Clone>(new: &mut BTreeMap<NodeId, V>, old: &BTreeMap<NodeId, V>) {
    let changes = std::mem::replace(new, old.clone());
    new.extend(changes);
}

/// Adds the entries of `old` that `new` lacks. The result shares the unchanged chunks with `old`.
fn add_missing_shards<V: Clone>(new: &mut ShardTable<V>, old: &ShardTable<V>) {
    let changes = std::mem::replace(new, old.clone());
    new.insert_all(&changes);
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
            let changed =
                self.nodes.iter().filter(|(id, node)| previous.nodes.get(id) != Some(node));
            nodes.extend(changed.map(|(id, _)| (*id, self.version)));
            shards.extend(
                self.shards.iterate_changes(&previous.shards).map(|(id, _)| (*id, self.version)),
            );
            if self.supports_large_maps() {
                self.record_floor_changes(previous);
            }
            if self.extension.cluster_version.supports(Feature::SIGNED_TOKENS)
                && (self.extension.access_version == 0 || self.access != previous.access)
            {
                self.extension.access_version = self.version;
            }
        }
    }

    /// At the activation, all floors count as changed, because their earlier changes have no version.
    fn record_floor_changes(&mut self, previous: &Self) {
        let previous_floors = match previous.supports_large_maps() {
            true => &previous.extension.commit_floors.0,
            false => &ShardTable::default(),
        };
        for (id, _) in self.extension.commit_floors.0.iterate_changes(previous_floors) {
            if let Some(version) = self.entry_versions.shards.get_mut(id) {
                *version = self.version;
            }
        }
    }

    /// The map version in which the assignment or the floor of `shard` last changed, or 0.
    pub fn get_shard_version(&self, shard: ShardId) -> u64 {
        self.entry_versions.shards.get(&shard).copied().unwrap_or(0)
    }

    /// The shards that have changed after `base_version`, or `None` if a node has changed too, or if
    /// this map has not reached that version.
    pub fn list_shards_changed_after(&self, base_version: u64) -> Option<Vec<ShardId>> {
        let EntryVersions { nodes, shards } = &self.entry_versions;
        (base_version <= self.version && nodes.values().all(|version| *version <= base_version))
            .then(|| select_newer(shards.iter(), base_version).map(|(id, _)| id).collect())
    }

    /// The shards whose assignment or floor differs from that in `previous`, with duplicates. It is
    /// `None` after any change that may concern all shards.
    pub fn list_affected_shards(&self, previous: &Self) -> Option<Vec<ShardId>> {
        let extract_shared_state = |map: &Self| {
            let mut extension =
                MapExtension { commit_floors: Default::default(), ..map.extension.0.clone() };
            (extension.archive.sequence, extension.archive.markers) = Default::default();
            extension.revocations = Default::default();
            let (version, shards, entry_versions) = Default::default();
            Self { version, shards, entry_versions, extension: extension.into(), ..map.clone() }
        };
        let (floors, previous_floors) =
            (&self.extension.commit_floors, &previous.extension.commit_floors);
        let assignment_ids = self.shards.iterate_changes(&previous.shards).map(|(id, _)| *id);
        let floor_ids = floors.0.iterate_changes(&previous_floors.0).map(|(id, _)| *id);
        (self.shards.len() == previous.shards.len()
            && !floors.has_newer_loss(previous_floors)
            && extract_shared_state(self) == extract_shared_state(previous))
        .then(|| assignment_ids.chain(floor_ids).collect())
    }

    /// The changes after `base_version`, if there are any.
    pub fn extract_delta(&self, base_version: u64) -> Option<MapDelta> {
        if self.version <= base_version {
            return None;
        }
        let entry_versions = EntryVersions {
            nodes: select_newer(self.entry_versions.nodes.iter(), base_version).collect(),
            shards: select_newer(self.entry_versions.shards.iter(), base_version).collect(),
        };
        let commit_floors = self.select_floors(&entry_versions);
        // After an accepted loss, all nodes count as changed, and the base may be of another history.
        let is_whole = entry_versions.nodes.len() == self.entry_versions.nodes.len();
        let shared_version = if is_whole { 0 } else { base_version };
        let revocations = self.extension.revocations.select_changes(shared_version);
        let access = match (1..=shared_version).contains(&self.extension.access_version) {
            true => Arc::new(AccessTable { tenants: BTreeMap::new(), ..Default::default() }),
            false => self.access.clone(),
        };
        let changes = Self {
            nodes: (entry_versions.nodes.keys())
                .filter_map(|id| Some((*id, self.nodes.get(id)?.clone())))
                .collect(),
            shards: select_entries(&self.shards, entry_versions.shards.keys()),
            split_requests: self.split_requests.clone(),
            access,
            extension: MapExtension { commit_floors, revocations, ..self.extension.0.clone() }
                .into(),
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
        let unversioned_ids = floors.iterate_missing(&self.entry_versions.shards).map(|(id, _)| id);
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
        if map.access.tenants.is_empty() {
            map.access = self.access.clone();
        }
        if is_incremental {
            map.extension.revocations =
                self.extension.revocations.merge_changes(&map.extension.revocations);
            add_missing_nodes(&mut map.nodes, &self.nodes);
            add_missing_nodes(&mut map.entry_versions.nodes, &self.entry_versions.nodes);
            add_missing_shards(&mut map.shards, &self.shards);
            add_missing_shards(&mut map.entry_versions.shards, &self.entry_versions.shards);
            if map.supports_large_maps() {
                add_missing_shards(
                    &mut map.extension.commit_floors.0,
                    &self.extension.commit_floors.0,
                );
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
        let shards = self.shards.iter_mut().filter(|(id, _)| **id != ShardId::CONTROL);
        let mut ranges: Vec<_> = shards.map(|(_, shard)| &mut shard.range).collect();
        ranges.sort_by(|left, right| right.start.cmp(&left.start));
        let mut end = Default::default();
        for range in ranges {
            range.end = std::mem::replace(&mut end, range.start.clone());
        }
    }
}
