//! Delays the file operations of raft-engine while the process lacks file descriptors.
//!
//! The engine discards the error number of a failed `open`, so the failure looks like that of a
//! device. It panics if the failure occurs in a rewrite, or in the directory sync of a new file.
//! That sync opens the directory outside the file system of the engine, so no wait can cover it.
//! `EngineLog` recognizes its panic, and opens the engine again.

use std::io;
use std::time::Duration;

use rustix::io::Errno;

/// Covers the new file, the directory sync after it, and files that other threads open meanwhile.
const REQUIRED_DESCRIPTOR_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

fn list_shortage_errors() -> impl Iterator<Item = io::Error> {
    [Errno::MFILE, Errno::NFILE].into_iter().map(io::Error::from)
}

/// Returns the error that the engine has unwrapped, if `panic_message` reports a lack of descriptors.
pub(super) fn parse_shortage_panic(panic_message: &str) -> Option<io::Error> {
    list_shortage_errors().find(|error| panic_message.contains(&format!("{error:?}")))
}

/// The engine makes no system call between a failed `open` and its return, so `errno` is still set.
fn has_shortage_errno() -> bool {
    let errno = io::Error::last_os_error().raw_os_error();
    list_shortage_errors().any(|error| error.raw_os_error() == errno)
}

fn check_free_descriptors() -> io::Result<()> {
    let pipes = (0..REQUIRED_DESCRIPTOR_COUNT / 2).map(|_| io::pipe());
    pipes.collect::<io::Result<Vec<_>>>().map(drop)
}

/// Blocks until descriptors are free, and runs `open_file`. It repeats that if other threads have
/// taken the descriptors in between.
pub(super) fn open_with_free_descriptors<T>(
    open_file: impl Fn() -> io::Result<T>,
) -> io::Result<T> {
    loop {
        if let Err(error) = check_free_descriptors() {
            tracing::warn!(%error, "the Raft log waits for free file descriptors");
            while check_free_descriptors().is_err() {
                std::thread::sleep(RETRY_INTERVAL);
            }
        }
        match open_file() {
            Err(_) if has_shortage_errno() => {}
            result => return result,
        }
    }
}
