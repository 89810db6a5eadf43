//! The file headers of raft-engine, which it neither syncs nor checks when it opens a directory.
//!
//! Its recovery empties the last file of a queue if the header is invalid, and gives that file a
//! header of version 1. Such a file is valid. Its batches lack the signature of version 2, and the
//! engine never reuses it.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use raft_engine::Error;
use raft_engine::internals::{FileId, LogQueue};

use super::recovery::list_log_files;

/// The header of every new file: magic, version 2 and alignment.
pub(super) const FILE_HEADER: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0";
pub(super) const VERSION_1_HEADER: &[u8] =
    b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5\0\0\0\0\0\0\0\x01";

/// Returns the batches in `content`, the start of the file `id`, and the signature with which their
/// checksums are combined. It is `None` if the header is invalid.
pub(super) fn strip_header(content: &[u8], id: FileId) -> Option<(&[u8], u32)> {
    let signed = content.strip_prefix(FILE_HEADER).map(|batches| (batches, id.seq as u32));
    signed.or_else(|| Some((content.strip_prefix(VERSION_1_HEADER)?, 0)))
}

/// Refuses a rewrite file with batches behind an invalid header, before recovery silently drops
/// them. The sync marker detects the same damage in the append queue.
pub(super) fn check_rewrite_headers(directory: &Path) -> Result<(), Error> {
    for (id, path) in list_log_files(directory)? {
        let mut start = Vec::new();
        File::open(&path)?.take(FILE_HEADER.len() as u64 + 1).read_to_end(&mut start)?;
        let has_batches = start.len() > FILE_HEADER.len();
        if id.queue == LogQueue::Rewrite && has_batches && strip_header(&start, id).is_none() {
            return Err(Error::Corruption(format!("{} has an invalid header", path.display())));
        }
    }
    Ok(())
}
