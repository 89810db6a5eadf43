//! Failures of the embedded storage engines of the index and the log, and caught panics.

use std::cell::Cell;
use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::io::Errno;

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

thread_local! {
    /// Whether this thread is inside [`catch_recoverable_panic`].
    static IS_PANIC_RECOVERABLE: Cell<bool> = const { Cell::new(false) };
}

/// As [`catch_panic`], for a panic of this thread after which the process may continue.
pub(crate) fn catch_recoverable_panic<T>(operation: impl FnOnce() -> T) -> Result<T, String> {
    let was_recoverable = IS_PANIC_RECOVERABLE.replace(true);
    let result = catch_panic(operation);
    IS_PANIC_RECOVERABLE.set(was_recoverable);
    result
}

/// Runs `operation`, which must not leave shared state half changed, and turns its panic into
/// `Invariant`.
pub fn catch_violation<T>(operation: impl FnOnce() -> crate::Result<T>) -> crate::Result<T> {
    catch_recoverable_panic(operation)
        .map_err(|message| StorageError::Invariant(format!("panic: {message}")))?
}

/// Whether a panic becomes an error, because an index or a log is being opened, or this thread
/// applies or logs entries. A panic hook that ends the process must let such a panic unwind.
pub fn is_catching_panics() -> bool {
    RECOVERY_COUNT.load(Ordering::SeqCst) > 0 || IS_PANIC_RECOVERABLE.get()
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
        // Callers repeat an operation after `Full`, and a lack of descriptors is as transient.
        _ if is_descriptor_shortage(error) => {
            StorageError::Full(format!("no file descriptor is free for {subject}: {error}"))
        }
        _ => StorageError::Fatal(format!("I/O error in {subject}: {error}")),
    }
}

/// Compares messages, because the error of a temporary file of lsm-tree has no error number.
pub(crate) fn is_descriptor_shortage(error: &std::io::Error) -> bool {
    let message = error.to_string();
    [Errno::MFILE, Errno::NFILE].iter().any(|errno| message.starts_with(&errno.to_string()))
}

/// Returns the error of the operating system that an engine has unwrapped, if `panic_message` has
/// one. Such a panic does not come from the content of a file.
pub(crate) fn parse_os_error(panic_message: &str) -> Option<std::io::Error> {
    let (code, _) = panic_message.split_once("Os { code: ")?.1.split_once(',')?;
    Some(std::io::Error::from_raw_os_error(code.parse().ok()?))
}

/// The error for the file `path`, which an engine would take for a damaged file of its own.
pub(crate) fn create_stray_file_error(path: &std::path::Path) -> std::io::Error {
    std::io::Error::other(format!(
        "{path:?} is not a file of tiermem; move it out of its directory"
    ))
}

/// The errors of a read that meets a bad sector, or a failed check of the file system.
pub(crate) const MEDIA_ERRORS: [Errno; 5] =
    [Errno::IO, Errno::NODATA, Errno::ILSEQ, Errno::BADMSG, Errno::UCLEAN];

pub(crate) fn is_media_error(error: &std::io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|errno| MEDIA_ERRORS.contains(&errno))
}
