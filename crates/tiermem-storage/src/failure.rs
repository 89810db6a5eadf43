//! Failures of the embedded storage engines of the index and the log.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::StorageError;

/// Runs `operation` and returns the message of its panic. The engines panic on a failed fsync and
/// on some corrupt files. The caller must not use the engine again afterwards.
pub(crate) fn catch_panic<T>(operation: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(operation)).map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str);
        message.or(payload.downcast_ref::<&str>().copied()).unwrap_or("panic").to_owned()
    })
}

/// The calls of [`catch_recovery_panic`] in progress. Recovery uses a thread pool, so a
/// thread-local flag would not do.
static RECOVERY_COUNT: AtomicUsize = AtomicUsize::new(0);

/// As [`catch_panic`], for the recovery of files that may be corrupt.
pub(crate) fn catch_recovery_panic<T>(operation: impl FnOnce() -> T) -> Result<T, String> {
    RECOVERY_COUNT.fetch_add(1, Ordering::SeqCst);
    let result = catch_panic(operation);
    RECOVERY_COUNT.fetch_sub(1, Ordering::SeqCst);
    result
}

/// Whether an index or a log is being opened, which turns a panic into `Corrupt`. A panic hook
/// that ends the process must let such a panic unwind.
pub fn is_recovering_metadata() -> bool {
    RECOVERY_COUNT.load(Ordering::SeqCst) > 0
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
