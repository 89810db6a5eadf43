//! The ordered key-value index of a node. It has no journal: the Raft log is its journal.

mod changes;
mod dirty_keys;
mod keyspace;
mod lsm;
mod lsm_block_size;
mod lsm_disposal;
mod lsm_files;
mod lsm_purge;
mod lsm_scrub;
mod memory;
mod pacing;
mod row_table;
mod scan;
#[cfg(test)]
mod tests;
mod transaction;
mod view;
mod write_buffer;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
pub use changes::Changes;
pub use keyspace::Keyspace;
pub use lsm::LsmIndex;
pub use memory::MemoryIndex;
pub use transaction::{Savepoint, Transaction};

use crate::Result;
use crate::scheduler::Scheduler;

/// Writes that become visible together. `None` deletes the key. Keys are distinct and non-empty.
pub type WriteBatch = Vec<(Bytes, Option<Bytes>)>;

/// The rows of a scan.
pub type Rows<'a> = Box<dyn Iterator<Item = Result<(Bytes, Bytes)>> + 'a>;

/// The rows that a scan visits. A tombstone has no value.
pub type RowsWithTombstones<'a> = Box<dyn Iterator<Item = Result<(Bytes, Option<Bytes>)>> + 'a>;

/// Keeps the rows that have a value, and the errors.
pub fn remove_tombstones(rows: RowsWithTombstones<'_>) -> Rows<'_> {
    Box::new(rows.filter_map(|row| row.map(|(key, value)| Some((key, value?))).transpose()))
}

/// The order of a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Ascending keys.
    Forward,
    /// Descending keys.
    Reverse,
}

/// A consistent view of the index.
pub trait IndexRead: Send + Sync {
    /// Reads one value.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// Announces reads of the keys that are `prefix` followed by one of `suffixes`. It changes no
    /// result and does no I/O.
    fn prefetch(&self, _prefix: &[u8], _suffixes: &[&[u8]]) {}

    /// Lazily reads the rows with keys in `[start, end)`. There are none if `start >= end`.
    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_>;

    /// As [`Self::scan`], with the tombstones that no compaction has removed yet. Each item therefore
    /// takes a bounded time.
    fn scan_with_tombstones(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
    ) -> RowsWithTombstones<'_> {
        Box::new(
            self.scan(start, end, direction).map(|row| row.map(|(key, value)| (key, Some(value)))),
        )
    }
}

/// The index of a node. After a crash it holds a prefix of the written batches, which includes
/// every batch that was written before a completed [`Index::flush`] began.
#[async_trait]
pub trait Index: Send + Sync {
    /// Returns a view of all batches written so far. Later writes do not change it.
    fn snapshot(&self) -> Arc<dyn IndexRead>;

    /// Applies `batch` in memory. It does not wait for the disk.
    fn write(&self, batch: WriteBatch);

    /// As [`Index::write`], for one batch of `changes`, with `prefix` before each key, and `rows`.
    fn write_changes(&self, prefix: &[u8], changes: &Changes, mut rows: WriteBatch) {
        rows.extend(changes.to_batch(prefix));
        self.write(rows);
    }

    /// Makes all written batches durable. After `Full`, a later call can succeed.
    async fn flush(&self) -> Result<()>;

    /// As [`Index::flush`], but as background work: no client waits for it.
    async fn flush_in_background(&self) -> Result<()> {
        self.flush().await
    }

    /// Lets `scheduler` pace background flushes and compactions, until the index is closed.
    async fn run_pacer(&self, _scheduler: &Scheduler) {}

    /// Reads all files at the scrub priority of `scheduler`, and returns the bytes read. Damage is
    /// `Corrupt`, and does not stop the node.
    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64>;

    /// Flushes, and returns once no file or cache holds a row that was deleted or overwritten before
    /// the call. It rewrites the whole index, and waits for the snapshots that use the old files.
    async fn purge(&self) -> Result<()>;

    /// The size of the index files.
    fn disk_bytes(&self) -> u64;
}

/// Computes the smallest key that is greater than every key with `prefix`.
///
/// # Panics
/// If `prefix` has no byte below 0xFF.
pub fn compute_prefix_end(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|byte| *byte != 0xFF).expect("prefix has no successor");
    let mut end = prefix[..=last].to_vec();
    end[last] += 1;
    end
}
