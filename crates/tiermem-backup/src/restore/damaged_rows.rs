//! Tells the selection which objects have damaged rows, and which backups have rows of missing payloads.
//! Only a load reads the rows, because a selection must end within one call.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_proto::{PackId, ShardId};
use tiermem_storage::StorageError;

/// The manifest `selected` lacks payloads of `shard`, and the complete manifest `earlier` loses less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BackupReplacement {
    pub shard: ShardId,
    pub selected: PackId,
    pub earlier: PackId,
}

/// The objects in which a load has found damaged rows, and the replacements that loads have found.
#[derive(Default)]
pub struct DamagedRows(Mutex<BTreeSet<PackId>>, Mutex<BTreeMap<(ShardId, PackId), PackId>>);

impl DamagedRows {
    /// Records that the rows of `object` are damaged. Returns whether that was not yet known.
    pub fn insert(&self, object: PackId) -> bool {
        // The rows of a replacement may be in `object`. The next load compares the backups again.
        self.1.lock().clear();
        self.0.lock().insert(object)
    }

    /// Records `replacement`. Returns whether its selected manifest had none yet.
    pub fn insert_replacement(&self, replacement: BackupReplacement) -> bool {
        let BackupReplacement { shard, selected, earlier } = replacement;
        self.1.lock().insert((shard, selected), earlier).is_none()
    }

    pub(super) fn find_replacement(&self, shard: ShardId, selected: PackId) -> Option<PackId> {
        self.1.lock().get(&(shard, selected)).copied()
    }

    /// Removes all objects.
    pub fn clear(&self) {
        self.0.lock().clear();
        self.1.lock().clear();
    }

    /// Fails with `Corrupt` if `object` has been recorded.
    pub(super) fn check_object(&self, object: PackId) -> Result<(), StorageError> {
        match self.0.lock().contains(&object) {
            true => Err(StorageError::Corrupt(format!("the rows of {object:?} are damaged"))),
            false => Ok(()),
        }
    }
}
