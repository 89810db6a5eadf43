//! Verifies every batch in the files of raft-engine, which itself checks only what it recovers.
//!
//! ```text
//! file:  magic, format version u64, alignment u64, batches
//! batch: length << 8 | compression u64, items offset u64, [entries, CRC], items, CRC ^ sequence
//! ```
//!
//! The integers of the headers are big-endian. The checksums are little-endian CRC-32.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Buf;
use parking_lot::Mutex;
use raft_engine::internals::{EventListener, FileBlockHandle, FileId, FileNameExt};

use super::files::Engine;
use super::headers::{FILE_HEADER, strip_header};
use crate::blocking::run_blocking;
use crate::scheduler::Scheduler;
use crate::scrub::read_file;
use crate::{Result, StorageError};

const BATCH_HEADER_BYTES: usize = 16;

/// The written bytes of each file. The last file of a queue is longer: it is preallocated or reused.
#[derive(Default)]
pub(super) struct FileLengths(Mutex<BTreeMap<(u8, u64), (FileId, u64)>>);

impl FileLengths {
    fn set_length(&self, id: FileId, length: u64) {
        self.0.lock().insert((id.queue as u8, id.seq), (id, length));
    }

    /// Adopts the lengths that recovery has left. It must precede the first write.
    pub fn measure_files(&self, directory: &Path) -> std::io::Result<()> {
        for (id, length) in self.0.lock().values_mut() {
            *length = id.build_file_path(directory).metadata()?.len();
        }
        Ok(())
    }

    /// The files that have not been purged.
    pub fn list_files(&self) -> Vec<(FileId, u64)> {
        self.0.lock().values().copied().collect()
    }
}

impl EventListener for FileLengths {
    fn post_new_log_file(&self, id: FileId) {
        self.set_length(id, FILE_HEADER.len() as u64);
    }

    fn on_append_log_file(&self, handle: FileBlockHandle) {
        self.set_length(handle.id, handle.offset + handle.len as u64);
    }

    fn post_purge(&self, last: FileId) {
        self.0.lock().retain(|_, (id, _)| id.queue != last.queue || id.seq > last.seq);
    }
}

/// Whether the engine still needs the file. It leaves the span before it is deleted or reused.
pub(super) fn is_in_use(engine: &Engine, id: FileId) -> bool {
    id.seq >= engine.file_span(id.queue).0
}

/// Verifies the first `length` bytes of the file `id` in `directory`.
pub(super) async fn verify_file(
    directory: &Path,
    (id, length): (FileId, u64),
    scheduler: &Scheduler,
) -> Result<()> {
    let (path, mut content) = (id.build_file_path(directory), Vec::new());
    read_file(&path, length, scheduler, |chunk| content.extend_from_slice(chunk)).await?;
    run_blocking(move || {
        let problem = match find_damage(&content, id) {
            _ if content.len() as u64 != length => {
                format!("has {} bytes, expected at least {length}", content.len())
            }
            Some(offset) => format!("has an invalid header or checksum at offset={offset}"),
            None => return Ok(()),
        };
        Err(StorageError::Corrupt(format!("Raft log file {} {problem}", path.display())))
    })
    .await
}

/// Returns the offset of the first invalid part of `content`.
fn find_damage(content: &[u8], id: FileId) -> Option<usize> {
    let Some((mut remainder, signature)) = strip_header(content, id) else { return Some(0) };
    while !remainder.is_empty() {
        match measure_valid_batch(remainder, signature) {
            Some(length) => remainder = &remainder[length..],
            None => return Some(content.len() - remainder.len()),
        }
    }
    None
}

fn measure_valid_batch(bytes: &[u8], signature: u32) -> Option<usize> {
    let mut header = bytes.get(..BATCH_HEADER_BYTES)?;
    let (length_and_compression, items_offset) = (header.get_u64(), header.get_u64() as usize);
    let length = (length_and_compression >> 8) as usize;
    let entries = bytes.get(BATCH_HEADER_BYTES..items_offset)?;
    let items = bytes.get(items_offset..length)?;
    let is_valid = length_and_compression as u8 == 0
        && (entries.is_empty() || has_checksum(entries, 0))
        && has_checksum(items, signature);
    is_valid.then_some(length)
}

fn has_checksum(block: &[u8], signature: u32) -> bool {
    block.split_last_chunk().is_some_and(|(data, checksum)| {
        crc32fast::hash(data) ^ signature == u32::from_le_bytes(*checksum)
    })
}

/// Whether `content` has a valid header, followed by a batch that was written to the file `id`.
pub(super) fn starts_with_valid_batch(content: &[u8], id: FileId) -> bool {
    strip_header(content, id)
        .is_some_and(|(batches, signature)| measure_valid_batch(batches, signature).is_some())
}

#[cfg(test)]
mod fuzzing {
    use raft_engine::internals::LogQueue;

    use super::*;

    #[test]
    fn fuzz_log_file() {
        let append_checksum = |data: &[u8]| [data, &crc32fast::hash(data).to_le_bytes()].concat();
        let (entries, items) = (append_checksum(b"entries"), append_checksum(b"items"));
        let items_offset = (BATCH_HEADER_BYTES + entries.len()) as u64;
        let header = [(items_offset + items.len() as u64) << 8, items_offset].map(u64::to_be_bytes);
        let batch = [header.as_flattened(), &entries, &items].concat();
        tiermem_fuzz::fuzz_bytes(&[[FILE_HEADER, &batch, &batch].concat()], |input| {
            let offset = find_damage(input, FileId::new(LogQueue::Append, 0));
            assert!(offset.is_none_or(|offset| offset <= input.len()));
            offset.is_none()
        });
    }
}
