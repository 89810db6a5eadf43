//! Delays the file operations of raft-engine while the process lacks file descriptors.
//!
//! The engine panics if an `open` fails in a rewrite, or in the directory sync of a new file.
//! That sync opens the directory outside the file system of the engine, so no wait can cover it.
//! `EngineLog` recognizes its panic, and opens the engine again.

use std::io;
use std::time::Duration;

use crate::failure::is_descriptor_shortage;

/// Covers the new file, the directory sync after it, and files that other threads open meanwhile.
const REQUIRED_DESCRIPTOR_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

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
            Err(error) if is_descriptor_shortage(&error) => {}
            result => return result,
        }
    }
}
