//! Checks the files of raft-engine for the damage that its recovery would not report.
//!
//! ```text
//! file:  magic, format version u64, alignment u64, batches
//! batch: length << 8 | compression u64, items offset u64, [entries, CRC], items, CRC ^ sequence
//! ```
//!
//! The integers of the headers are big-endian. The checksums are little-endian CRC-32. The recovery of an
//! earlier release may have emptied a file and given it a header of version 1, whose batches have no sequence.

use std::path::{Path, PathBuf};
use std::{fs, io};

use bytes::Buf;
use raft_engine::Error;
use raft_engine::internals::{FileId, FileNameExt, LogQueue};

use crate::failure::create_stray_file_error;

const BATCH_HEADER_BYTES: usize = 16;
/// The header of every new file: magic, version 2 and alignment.
pub(super) const FILE_HEADER: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
const VERSION_1_HEADER: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x01";

/// Each queue, with the name that hides its unused last file from the engine.
pub(super) const UNUSED_FILE_NAMES: [(LogQueue, &str); 2] =
    [(LogQueue::Append, "unused-append-file"), (LogQueue::Rewrite, "unused-rewrite-file")];

/// Lists the files of both queues, by sequence number. It refuses a name on which the engine
/// panics, or which it takes for a second file with the same number.
pub(super) fn list_log_files(directory: &Path) -> io::Result<Vec<(FileId, PathBuf)>> {
    let mut files = Vec::new();
    for file in fs::read_dir(directory)? {
        let (name, path) = file.map(|file| (file.file_name(), file.path()))?;
        match name.to_str().filter(|name| name.is_ascii()).map(FileId::parse_file_name) {
            Some(Some(id)) if *id.build_file_name() == name => files.push((id, path)),
            Some(None) => {}
            _ => return Err(create_stray_file_error(&path)),
        }
    }
    files.sort_by_key(|(id, _)| id.seq);
    Ok(files)
}

/// Reads the files that the engine must recover, by path.
pub(super) fn read_log_files(directory: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>, Error> {
    hide_unused_files(directory)?;
    let read_file = |(id, path): (FileId, PathBuf)| {
        let content = fs::read(&path)?;
        // The engine would drop these batches. The sync marker detects that in the append queue.
        if id.queue == LogQueue::Rewrite
            && content.len() > FILE_HEADER.len()
            && strip_header(&content, id).is_none()
        {
            return Err(Error::Corruption(format!("{} has an invalid header", path.display())));
        }
        Ok((path, content))
    };
    list_log_files(directory)?.into_iter().map(read_file).collect()
}

/// Renames the last file of each queue if it has no batch. After a failed rotation the engine has
/// continued in the previous file, whose unwritten tail it tolerates only in the last one.
fn hide_unused_files(directory: &Path) -> io::Result<()> {
    for (queue, unused_name) in UNUSED_FILE_NAMES {
        let mut files = list_log_files(directory)?;
        files.retain(|(id, _)| id.queue == queue);
        let [.., (previous, _), (last, path)] = &files[..] else { continue };
        let is_unused = match queue {
            // A reused file has old batches. The sync marker detects a damaged first batch.
            LogQueue::Append => !starts_with_valid_batch(&fs::read(path)?, *last),
            LogQueue::Rewrite => {
                path.metadata()?.len() <= FILE_HEADER.len() as u64 && fs::read(path)? != FILE_HEADER
            }
        };
        if is_unused && previous.seq + 1 == last.seq {
            fs::rename(path, directory.join(unused_name))?;
        }
    }
    Ok(())
}

/// Returns the batches in `content`, the start of the file `id`, and the signature with which their
/// checksums are combined. It is `None` if the header is invalid.
fn strip_header(content: &[u8], id: FileId) -> Option<(&[u8], u32)> {
    let signed = content.strip_prefix(FILE_HEADER).map(|batches| (batches, id.seq as u32));
    signed.or_else(|| Some((content.strip_prefix(VERSION_1_HEADER)?, 0)))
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
fn starts_with_valid_batch(content: &[u8], id: FileId) -> bool {
    strip_header(content, id)
        .is_some_and(|(batches, signature)| measure_valid_batch(batches, signature).is_some())
}

#[cfg(test)]
mod fuzzing {
    use super::*;

    #[test]
    fn fuzz_log_file() {
        let append_checksum = |data: &[u8]| [data, &crc32fast::hash(data).to_le_bytes()].concat();
        let (entries, items) = (append_checksum(b"entries"), append_checksum(b"items"));
        let items_offset = (BATCH_HEADER_BYTES + entries.len()) as u64;
        let header = [(items_offset + items.len() as u64) << 8, items_offset].map(u64::to_be_bytes);
        let batch = [header.as_flattened(), &entries, &items].concat();
        tiermem_fuzz::fuzz_bytes(&[[FILE_HEADER, &batch, &batch].concat()], |input| {
            starts_with_valid_batch(input, FileId::new(LogQueue::Append, 0))
        });
    }
}
