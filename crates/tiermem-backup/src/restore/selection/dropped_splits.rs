//! Decides whether a restore adopts the splits that only earlier backups of the map have.
//!
//! The survivors of an accepted loss may have missed a split, whose child then has the newest backup
//! of its keys. A restore adopts all such splits or none, because shard IDs must be consecutive.

use std::collections::BTreeMap;

use tiermem_control::{ClusterMap, RESUME_STEP};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{PackId, Result, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::PackStore;

use super::Candidates;
use crate::format::{ControlManifest, Manifest, read_manifest};
use crate::restore::convert_error;

/// The splits that the selected map lacks.
pub(super) struct DroppedSplits {
    /// The selected map with those splits.
    pub merged: ClusterMap,
    /// The current backups of the shards of the selected map.
    current_backups: BTreeMap<ShardId, (PackId, Manifest)>,
    /// Whether an accepted loss at cluster version 5 or later follows all the splits. A resumed parent
    /// continues 2^32 higher, so a dropped child then outranks only backups from before the loss.
    are_counters_ordered: bool,
}

impl DroppedSplits {
    /// Finds the splits of `earlier_maps` that `state`, the map with `map_number`, lacks.
    pub async fn find(
        packs: &PackStore,
        earlier_maps: &[PackId],
        state: &ClusterMap,
        map_number: u64,
        candidates: &Candidates,
    ) -> Result<Option<Self>> {
        let current_backups = BTreeMap::from_iter(state.data_shards().filter_map(|(id, shard)| {
            Some((id, candidates.find_current_backup(id, &shard.range, map_number)?.clone()))
        }));
        let has_all_backups = current_backups.len() == state.data_shards().count();
        let (mut merged, mut are_counters_ordered) = (state.clone(), true);
        for object in earlier_maps.iter().rev() {
            // The backup of a map has no `resume_term`, but a resumption shows in its number.
            let precedes_loss = map_number - object.epoch.0 > RESUME_STEP / 2;
            if has_all_backups && !precedes_loss {
                continue;
            }
            let earlier = match read_manifest::<ControlManifest>(packs, *object).await {
                Err(StorageError::NotFound(_) | StorageError::Corrupt(_)) => continue,
                result => result.map_err(convert_error)?.state,
            };
            let shard_count = merged.shards.len();
            merged.merge_shards(&earlier);
            if merged.shards.len() > shard_count {
                are_counters_ordered &= precedes_loss
                    && earlier.extension.cluster_version.supports(Feature::COMMIT_FLOORS);
            }
        }
        let has_splits = merged.shards.len() > state.shards.len();
        Ok(has_splits.then_some(Self { merged, current_backups, are_counters_ordered }))
    }

    /// Whether the splits give some keys of `state` a newer backup among `merged_candidates`, and
    /// leave no keys with an older one or with none.
    pub fn should_adopt(&self, state: &ClusterMap, merged_candidates: &Candidates) -> bool {
        let mut has_newer_backup = false;
        for (_, part) in self.merged.data_shards() {
            let id = state.find_shard(&part.range.start);
            if state.shards[&id].range == part.range {
                continue;
            }
            let Some((object, manifest)) = merged_candidates.find_newest_backup(&part.range) else {
                return false;
            };
            match self.current_backups.get(&id) {
                Some((current_object, _)) if current_object == object => {}
                // A backup that needs a later map follows the loss, whatever its counter is.
                Some((_, current))
                    if !self.are_counters_ordered || current.map_version > manifest.map_version =>
                {
                    return false;
                }
                _ => has_newer_backup = true,
            }
        }
        has_newer_backup
    }
}

#[cfg(test)]
mod tests {
    use tiermem_control::{Founder, NodeInfo};
    use tiermem_proto::{BackupObjectKind, BootId};

    use super::*;
    use crate::restore::selection::ShardBackups;

    fn create_backup(
        map: &ClusterMap,
        id: u32,
        counter: u64,
        map_version: u64,
    ) -> (PackId, Manifest) {
        let (id, kind) = (ShardId(id), BackupObjectKind::Manifest);
        let range = map.shards[&id].range.clone();
        let (time_us, row_objects, pack_sizes, extension) = Default::default();
        (
            PackId::for_backup(id, counter, BootId::default(), kind, 0),
            Manifest { time_us, counter, range, map_version, row_objects, pack_sizes, extension },
        )
    }

    #[test]
    fn child_with_a_higher_counter_replaces_no_backup_that_needs_a_later_map() {
        let founders = [1, 2, 3, 4, 5].map(|index| {
            let name = format!("node-{index}");
            let (endpoint, peer_address) = (name.clone(), name.clone());
            let info = NodeInfo { name, endpoint, peer_address, ..NodeInfo::default() };
            Founder { info, boot: BootId([index; 16]) }
        });
        let state = ClusterMap::create(BootId::default(), &founders, 1, 0, 1.0).unwrap();
        let mut merged = state.clone();
        merged.insert_shard(ShardId(2), &"m".into());
        for (parent_map_version, expected) in [(7, true), (7 + RESUME_STEP, false)] {
            let parent = create_backup(&state, 1, 100, parent_map_version);
            let selected = vec![parent.clone(), create_backup(&merged, 2, 200, 7)];
            let backups = ShardBackups { selected, unreadable: Vec::new(), max_counter: 200 };
            let splits = DroppedSplits {
                merged: merged.clone(),
                current_backups: [(ShardId(1), parent)].into(),
                are_counters_ordered: true,
            };
            let actual = splits.should_adopt(&state, &Candidates::new(vec![backups]));
            assert_eq!(actual, expected, "parent_map_version={parent_map_version}");
        }
    }
}
