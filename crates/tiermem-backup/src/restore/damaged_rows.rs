//! Tells the selection which objects have damaged rows, and which backups have rows of missing payloads. Only
//! a load reads the rows, because a selection must end within one call.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tiermem_proto::{PackId, ShardId};
use tiermem_storage::StorageError;

/// The objects in which a load has found damaged rows.
#[derive(Default)]
pub struct DamagedRows {
    objects: Mutex<BTreeSet<PackId>>,
    /// Maps a manifest to the shards whose payloads it lacks. That of an ancestor serves several shards.
    incomplete_backups: Mutex<BTreeMap<PackId, BTreeSet<ShardId>>>,
}

impl DamagedRows {
    /// Records that the rows of `object` are damaged. Returns whether that was not yet known.
    pub fn insert(&self, object: PackId) -> bool {
        self.objects.lock().insert(object)
    }

    /// Removes all objects.
    pub fn clear(&self) {
        self.objects.lock().clear();
        self.clear_incomplete_backups();
    }

    /// Removes only the incomplete backups.
    pub fn clear_incomplete_backups(&self) {
        self.incomplete_backups.lock().clear();
    }

    /// Makes `shard` prefer any complete backup to `manifest`.
    pub fn insert_incomplete_backup(&self, shard: ShardId, manifest: PackId) {
        self.incomplete_backups.lock().entry(manifest).or_default().insert(shard);
    }

    /// Lists the shards that have an incomplete backup.
    pub fn list_incomplete_shards(&self) -> BTreeSet<ShardId> {
        self.incomplete_backups.lock().values().flatten().copied().collect()
    }

    /// Lists the shards whose payloads `manifest` is known to lack.
    pub(super) fn list_affected_shards(&self, manifest: PackId) -> BTreeSet<ShardId> {
        self.incomplete_backups.lock().get(&manifest).cloned().unwrap_or_default()
    }

    /// Copies the objects with damaged rows, without the incomplete backups.
    pub fn copy_objects(&self) -> Self {
        Self { objects: Mutex::new(self.objects.lock().clone()), ..Self::default() }
    }

    /// Fails with `Corrupt` if `object` has been recorded.
    pub(super) fn check_object(&self, object: PackId) -> Result<(), StorageError> {
        match self.objects.lock().contains(&object) {
            true => Err(StorageError::Corrupt(format!("the rows of {object:?} are damaged"))),
            false => Ok(()),
        }
    }
}
