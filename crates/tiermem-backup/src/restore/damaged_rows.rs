//! Tells the selection which objects have damaged rows. Only a load reads the rows, because a selection must
//! end within one call.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tiermem_proto::{Error, PackId};
use tiermem_storage::StorageError;

const MESSAGE_PREFIX: &str = "cannot read the rows of";

/// Names `object` in the error of a load, in the form that [`DamagedRows`] recognizes.
pub(super) fn describe_damaged_rows(object: PackId) -> String {
    format!("{MESSAGE_PREFIX} {object:?}:")
}

/// The messages of the loads that have failed for damaged rows.
#[derive(Default)]
pub struct DamagedRows(Mutex<BTreeSet<String>>);

impl DamagedRows {
    /// Records the `error` of a load. Returns whether it reports damaged rows that were not yet known.
    pub fn record_load_error(&self, error: &Error) -> bool {
        error.message.contains(MESSAGE_PREFIX) && self.0.lock().insert(error.message.to_string())
    }

    /// Removes all errors.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Fails with `Corrupt` if a recorded error names `object`.
    pub(super) fn check_object(&self, object: PackId) -> Result<(), StorageError> {
        match self.0.lock().iter().any(|message| message.contains(&describe_damaged_rows(object))) {
            true => Err(StorageError::Corrupt(format!("the rows of {object:?} are damaged"))),
            false => Ok(()),
        }
    }
}
