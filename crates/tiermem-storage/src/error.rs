//! The error of all storage operations.

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, ErrorKind, codec::DecodeError};

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A failed storage operation. Each message names the file and the values.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum StorageError {
    /// The tier or the device has no space. Retry after space has been freed.
    #[error("{0}")]
    Full(String),
    /// The file does not exist. Use another copy.
    #[error("{0}")]
    NotFound(String),
    /// The bytes fail their checksum or are truncated. Use another copy, and repair this one.
    #[error("{0}")]
    Corrupt(String),
    /// The archive or a peer did not answer. Retry, or use another copy.
    #[error("{0}")]
    Unavailable(String),
    /// The device failed, or the data has an unknown format. The node must stop.
    #[error("{0}")]
    Fatal(String),
    /// Records with valid checksums do not decode or contradict each other, or the code that
    /// processes them has panicked. Every replica may find the same, so no file may be discarded.
    #[error("{0}")]
    Invariant(String),
    /// The device has failed a read. That may end, so nothing may be truncated, deleted or recorded
    /// as lost because of it. Use another copy. It is never sent to a peer, which may not know it.
    #[error("{0}")]
    Unreadable(String),
}

impl StorageError {
    /// The error for a record that has passed its checksum, but does not decode because of `cause`.
    ///
    /// It is not `Corrupt`: every replica would find the same record, and discard its metadata.
    pub fn undecodable(cause: impl std::fmt::Display) -> Self {
        Self::Invariant(format!(
            "cannot decode a stored record with a valid checksum: {cause}. Another version of \
             tiermem may have written it; start that version. No file was discarded"
        ))
    }
}

impl From<DecodeError> for StorageError {
    fn from(error: DecodeError) -> Self {
        Self::undecodable(error)
    }
}

impl From<StorageError> for Error {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Full(message) => Self::new(ErrorKind::TierFull, message),
            other => Self::unavailable(other.to_string()),
        }
    }
}
