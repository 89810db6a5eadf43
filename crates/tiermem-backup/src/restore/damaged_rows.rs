//! Tells the selection which objects have damaged rows, and which backups have rows of missing payloads. Only
//! a load reads the rows, because a selection must end within one call.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::{PackId, ShardId};
use tiermem_storage::StorageError;

/// The damage that the loads of one command have found. Each plan passes it on to the next one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DamagedRows {
    /// The objects whose rows are damaged.
    pub objects: BTreeSet<PackId>,
    /// Maps a manifest to the shards whose payloads it lacks. That of an ancestor serves several shards.
    pub incomplete_backups: BTreeMap<PackId, BTreeSet<ShardId>>,
    /// The packs that `incomplete_backups` mark as damaged. An earlier backup may need them without that mark.
    pub marked_packs: BTreeSet<PackId>,
}

impl DamagedRows {
    /// Lists the shards that have an incomplete backup.
    pub(super) fn list_incomplete_shards(&self) -> BTreeSet<ShardId> {
        self.incomplete_backups.values().flatten().copied().collect()
    }

    /// Lists the shards whose payloads `manifest` is known to lack.
    pub(super) fn list_affected_shards(&self, manifest: PackId) -> BTreeSet<ShardId> {
        self.incomplete_backups.get(&manifest).cloned().unwrap_or_default()
    }

    /// Fails with `Corrupt` if `object` has been recorded.
    pub(super) fn check_object(&self, object: PackId) -> Result<(), StorageError> {
        match self.objects.contains(&object) {
            true => Err(StorageError::Corrupt(format!("the rows of {object:?} are damaged"))),
            false => Ok(()),
        }
    }
}
