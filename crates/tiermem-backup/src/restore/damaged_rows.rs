//! Tells the selection which objects have damaged rows. Only a load reads the rows, because a selection must
//! end within one call.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tiermem_proto::PackId;
use tiermem_storage::StorageError;

/// The objects in which a load has found damaged rows.
#[derive(Default)]
pub struct DamagedRows(Mutex<BTreeSet<PackId>>);

impl DamagedRows {
    /// Records that the rows of `object` are damaged. Returns whether that was not yet known.
    pub fn insert(&self, object: PackId) -> bool {
        self.0.lock().insert(object)
    }

    /// Removes all objects.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Fails with `Corrupt` if `object` has been recorded.
    pub(super) fn check_object(&self, object: PackId) -> Result<(), StorageError> {
        match self.0.lock().contains(&object) {
            true => Err(StorageError::Corrupt(format!("the rows of {object:?} are damaged"))),
            false => Ok(()),
        }
    }
}
