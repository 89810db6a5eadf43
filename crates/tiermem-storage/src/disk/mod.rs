//! A directory of segment files, or of the files of the Raft log.
//!
//! Fault model: after a power loss, each sector of an unsynced write is old or new, and an
//! unsynced create, rename, delete, hole or change of length may be undone. Synced bytes can still be
//! damaged, so the layer above checksums everything.

mod aio;
mod aligned;
mod direct;
mod memory;
mod reserve;
#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use tiermem_proto::{NodeId, SegmentId};

pub use direct::DirectDisk;
pub use memory::MemoryDisk;
pub(crate) use reserve::{SpaceReserve, allows_reservation};

use crate::Result;

/// The alignment of writes. A write never shares a block with an earlier one.
pub const BLOCK_BYTES: u64 = 4096;

/// Rounds `byte_count` up to whole blocks.
pub const fn round_up_to_block(byte_count: u64) -> u64 {
    byte_count.next_multiple_of(BLOCK_BYTES)
}

/// The name of a file on a [`Disk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FileName {
    /// `NODE-BOOT-SEQUENCE.segment`.
    Segment(SegmentId),
    /// `NODE-BOOT-SEQUENCE.spare`: a deleted segment whose blocks await reuse.
    Spare(SegmentId),
    /// `v6-NUMBER.raftlog`. The prefix makes raft-engine ignore it.
    Log(u64),
    /// `last-synced-frame`: the sync marker of the Raft log.
    LogMarker,
}

const LOG_MARKER_NAME: &str = "last-synced-frame";

impl FileName {
    /// Parses the result of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        Self::parse_fields(text).filter(|name| name.to_string() == text)
    }

    fn parse_fields(text: &str) -> Option<Self> {
        if text == LOG_MARKER_NAME {
            return Some(Self::LogMarker);
        }
        let (stem, extension) = text.split_once('.')?;
        if let Some(number) = stem.strip_prefix("v6-") {
            return number.parse().ok().map(Self::Log);
        }
        let mut fields = stem.split('-');
        let id = SegmentId {
            node: NodeId(fields.next()?.parse().ok()?),
            boot: fields.next()?.parse().ok()?,
            sequence: fields.next()?.parse().ok()?,
        };
        Some(if extension == "spare" { Self::Spare(id) } else { Self::Segment(id) })
    }
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, extension) = match self {
            Self::Segment(id) => (id, "segment"),
            Self::Spare(id) => (id, "spare"),
            Self::Log(number) => return write!(formatter, "v6-{number:016}.raftlog"),
            Self::LogMarker => return formatter.write_str(LOG_MARKER_NAME),
        };
        write!(formatter, "{}-{}-{:010}.{extension}", id.node, id.boot, id.sequence)
    }
}

/// Whether a write ends with `fdatasync`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// The bytes become durable with a later sync.
    Deferred,
    /// The bytes, and all completed writes and truncations of the file, are durable on return.
    Synced,
}

/// A flat directory of files with aligned, uncached I/O.
///
/// An absent file is `NotFound`, a full device `Full`, a failed read `Unreadable`, and a failed
/// write or sync `Fatal`. An operation whose future is dropped may still take effect.
#[async_trait]
pub trait Disk: Send + Sync {
    /// Lists all files with their lengths, in name order.
    async fn list_files(&self) -> Result<Vec<(FileName, u64)>>;

    /// As [`Self::list_files`], but a segment whose inode is unreadable has no length, and fails no listing.
    async fn list_partly_readable_files(&self) -> Result<Vec<(FileName, Option<u64>)>> {
        let files = self.list_files().await?.into_iter();
        Ok(files.map(|(name, length)| (name, Some(length))).collect())
    }

    /// Lists the files that are longer than their allocated blocks, with the difference.
    async fn list_sparse_files(&self) -> Result<Vec<(FileName, u64)>>;

    /// Creates an empty file. `name` must not exist.
    async fn create_file(&self, name: FileName) -> Result<()>;

    /// Renames a file. `new_name` must not exist.
    async fn rename_file(&self, old_name: FileName, new_name: FileName) -> Result<()>;

    /// Deletes a file.
    async fn delete_file(&self, name: FileName) -> Result<()>;

    /// Makes all completed creates, renames and deletes durable.
    async fn sync_directory(&self) -> Result<()>;

    /// Checks that the directory still has `name`, and makes later reads use that file. Otherwise
    /// they may use an open file that another process has deleted or replaced.
    async fn refresh_file(&self, _name: FileName) -> Result<()> {
        Ok(())
    }

    /// Reads `length` bytes at any `offset`, or fewer at the end of the file.
    async fn read(&self, name: FileName, offset: u64, length: usize) -> Result<Bytes>;

    /// Writes the concatenation of `buffers`, padded with zeros to whole blocks. `offset` is a
    /// multiple of [`BLOCK_BYTES`]. After an error, any part of the range may have been written.
    async fn write(
        &self,
        name: FileName,
        offset: u64,
        buffers: Vec<Bytes>,
        durability: Durability,
    ) -> Result<()>;

    /// As [`Self::write`], but cheaper for a range that has been written and synced before. Only
    /// that range is durable on return.
    async fn overwrite(&self, name: FileName, offset: u64, buffers: Vec<Bytes>) -> Result<()> {
        self.write(name, offset, buffers, Durability::Synced).await
    }

    /// Shortens a file to `length`, a multiple of [`BLOCK_BYTES`], and syncs it.
    async fn truncate(&self, name: FileName, length: u64) -> Result<()>;

    /// Frees `ranges` of whole blocks, which then read as zeros. The length of the file stays. Returns
    /// false if the file system cannot do that.
    async fn punch_holes(&self, name: FileName, ranges: Vec<Range<u64>>) -> Result<bool>;

    /// Makes all completed writes of a file durable, also those of an earlier process.
    async fn sync_file(&self, name: FileName) -> Result<()> {
        self.write(name, 0, Vec::new(), Durability::Synced).await
    }

    /// Sets `size_bytes` aside, unless the device is nearly full. Once other files have filled it, the writes
    /// to this directory take their space from there.
    async fn reserve_space(&self, _size_bytes: u64) -> Result<()> {
        Ok(())
    }

    /// The free space of the device, which other files share.
    async fn get_free_bytes(&self) -> Result<u64>;
}
