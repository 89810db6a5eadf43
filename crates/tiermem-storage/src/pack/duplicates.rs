//! Reads past a damaged duplicate of a pack.
//!
//! Several services have the same pack after an operator has copied one into another. An interrupted copy
//! may be the first to answer, so a pack is `Corrupt` only if no service has it intact.

use super::PackStore;
use super::striped::ServiceSelection;
use crate::{Result, StorageError};

impl PackStore {
    /// Runs `read` on the preferred services, and after `Corrupt` on each single one until it succeeds.
    /// If a service fails, its error is returned, because it may have an intact pack.
    pub(super) async fn read_intact_duplicate<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(ServiceSelection) -> F,
    ) -> Result<T> {
        let mut error = match read(ServiceSelection::Preferred).await {
            Err(error @ StorageError::Corrupt(_)) if self.get_service_count() > 1 => error,
            result => return result,
        };
        for index in 0..self.get_service_count() {
            match read(ServiceSelection::Only(index)).await {
                Ok(value) => return Ok(value),
                Err(StorageError::Corrupt(_) | StorageError::NotFound(_)) => {}
                Err(failure) => error = failure,
            }
        }
        Err(error)
    }
}
