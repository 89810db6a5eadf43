//! Failures of the embedded storage engines of the index and the log.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::StorageError;

/// Runs `operation` and returns the message of its panic. The engines panic on a failed fsync and
/// on some corrupt files. The caller must not use the engine again afterwards.
pub(crate) fn catch_panic<T>(operation: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(operation)).map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        message.or(payload.downcast_ref::<&str>().copied()).unwrap_or("panic").to_owned()
    })
}

/// Classifies an I/O error of `subject`, whose files must all exist and be complete.
pub(crate) fn classify_io_error(subject: &str, error: &std::io::Error) -> StorageError {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            StorageError::Full(format!("tier nvme is full: the device of {subject} has no space"))
        }
        ErrorKind::NotFound
        | ErrorKind::UnexpectedEof
        | ErrorKind::InvalidData
        | ErrorKind::InvalidInput => {
            StorageError::Corrupt(format!("{subject} is corrupt: {error}"))
        }
        _ => StorageError::Fatal(format!("I/O error in {subject}: {error}")),
    }
}

/// Starts a background thread of an engine.
pub(crate) fn spawn_thread(
    name: &str,
    body: impl FnOnce() + Send + 'static,
) -> Result<std::thread::JoinHandle<()>, StorageError> {
    std::thread::Builder::new()
        .name(name.into())
        .spawn(body)
        .map_err(|error| StorageError::Fatal(format!("cannot start thread {name}: {error}")))
}
