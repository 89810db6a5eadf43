//! Paced reads of index and log files, for their scrubs.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use crate::blocking::run_blocking;
use crate::disk::BLOCK_BYTES;
use crate::failure::classify_io_error;
use crate::scheduler::{CHUNK_BYTES, Priority, Scheduler};
use crate::{Result, StorageError};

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
        let read = run_blocking(move || {
            read_chunk(&chunk_path, offset).map_err(|error| convert_error(&chunk_path, &error))
        });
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

fn read_chunk(path: &Path, offset: u64) -> io::Result<Vec<u8>> {
    let flags = rustix::fs::OFlags::DIRECT.bits().cast_signed();
    let file = File::options().read(true).custom_flags(flags).open(path)?;
    let mut buffer = vec![0; (CHUNK_BYTES + BLOCK_BYTES) as usize];
    let start = buffer.as_ptr().align_offset(BLOCK_BYTES as usize);
    let length = file.read_at(&mut buffer[start..][..CHUNK_BYTES as usize], offset)?;
    Ok(buffer[start..][..length].to_vec())
}

/// Only a missing file or an unreadable sector is damage. Other errors, such as a lack of file
/// descriptors, say nothing about the file.
fn convert_error(path: &Path, error: &io::Error) -> StorageError {
    let is_device_error = error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error());
    match error.kind() {
        ErrorKind::NotFound => classify_io_error(&path.display().to_string(), error),
        _ if is_device_error => {
            StorageError::Corrupt(format!("{} is unreadable: {error}", path.display()))
        }
        _ => StorageError::Unavailable(format!("cannot read {}: {error}", path.display())),
    }
}
