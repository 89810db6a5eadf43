//! Reads of index and log files that look for damage.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use crate::blocking::run_blocking;
use crate::disk::BLOCK_BYTES;
use crate::failure::{MEDIA_ERRORS, classify_io_error, is_media_error};
use crate::scheduler::{CHUNK_BYTES, Priority, Scheduler};
use crate::{Result, StorageError};

const READ_RETRY_COUNT: usize = 4;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Passes the first `max_bytes` of the file at `path` to `consume`, in order, and returns their
/// count. It reads with `O_DIRECT`, because the page cache would hide damage on the device.
pub(crate) async fn read_file(
    path: &Path,
    max_bytes: u64,
    scheduler: &Scheduler,
    mut consume: impl FnMut(&[u8]),
) -> Result<u64> {
    let mut offset = 0;
    while offset < max_bytes {
        let chunk_path = path.to_owned();
        let read = run_blocking(move || read_chunk_with_retries(&chunk_path, offset));
        let mut chunk = scheduler.run_chunk(Priority::Scrub, CHUNK_BYTES, read).await?;
        chunk.truncate(CHUNK_BYTES.min(max_bytes - offset) as usize);
        consume(&chunk);
        offset += chunk.len() as u64;
        if (chunk.len() as u64) < CHUNK_BYTES {
            break;
        }
    }
    Ok(offset)
}

/// Reads up to `CHUNK_BYTES` at `offset`, past the page cache.
pub(crate) fn read_chunk(path: &Path, offset: u64) -> io::Result<Vec<u8>> {
    let flags = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    let file = File::options().read(true).custom_flags(flags).open(path)?;
    let mut buffer = vec![0; (CHUNK_BYTES + BLOCK_BYTES) as usize];
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES as usize);
    let length = file.read_at(&mut buffer[start..][..CHUNK_BYTES as usize], offset)?;
    Ok(buffer[start..][..length].to_vec())
}

/// Only a missing file or a sector that stays unreadable is damage. Other errors, such as a lack of
/// file descriptors, say nothing about the file.
fn read_chunk_with_retries(path: &Path, offset: u64) -> Result<Vec<u8>> {
    let mut result = read_chunk(path, offset);
    for _ in 0..READ_RETRY_COUNT {
        if result.as_ref().is_err_and(is_media_error) {
            std::thread::sleep(READ_RETRY_INTERVAL);
            result = read_chunk(path, offset);
        }
    }
    result.map_err(|error| match error.kind() {
        ErrorKind::NotFound => classify_io_error(&path.display().to_string(), &error),
        _ if is_media_error(&error) => {
            StorageError::Corrupt(format!("{} is unreadable: {error}", path.display()))
        }
        _ => StorageError::Unavailable(format!("cannot read {}: {error}", path.display())),
    })
}

/// Whether the `message` of a `Fatal` error names an error that a bad sector can cause.
pub fn names_media_error(message: &str) -> bool {
    let has_code = |code| {
        [format!("(os error {code})"), format!("code: {code},")]
            .iter()
            .any(|text| message.contains(text))
    };
    MEDIA_ERRORS.iter().any(|errno| has_code(errno.raw_os_error()))
}

/// Reads all files below `directory`, which nothing may change meanwhile, and describes the first
/// one with a sector that stays unreadable. It blocks.
pub fn find_unreadable_file(directory: &Path) -> Option<String> {
    std::fs::read_dir(directory).ok()?.flatten().find_map(|file| {
        let (path, metadata) = (file.path(), file.path().metadata().ok()?);
        if metadata.is_dir() {
            return find_unreadable_file(&path);
        }
        let mut offsets = (0..metadata.len()).step_by(CHUNK_BYTES as usize);
        match offsets.find_map(|offset| read_chunk_with_retries(&path, offset).err()) {
            Some(StorageError::Corrupt(message)) => Some(message),
            _ => None,
        }
    })
}
