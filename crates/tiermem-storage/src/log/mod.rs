//! The write-ahead log that all Raft groups of a node share.
//!
//! [`DiskLog`] writes numbered frames to a sequence of files, which it reuses. It has no thread or task for
//! writes: a caller of [`LogStore::sync`] submits all batches that have been appended. See
//! `journal/design/raft-log.md`.

mod conversion;
mod directory;
mod disk_log;
mod files;
mod format_5;
mod frame;
mod live;
mod marker;
mod memory;
mod record;
mod recovery;
mod rewrite;
mod scrub;
mod simulated;
mod state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use async_trait::async_trait;
pub use directory::LogDirectory;
pub use disk_log::{DiskLog, LogOptions};
use raft::eraftpb::{Entry, HardState};
pub use simulated::SimulatedLog;
use tiermem_proto::ShardId;

use crate::Result;
use crate::scheduler::Scheduler;

/// One change of the log of one Raft group.
#[derive(Clone, Debug, PartialEq)]
pub enum LogWrite {
    /// Appends consecutive entries, replacing all entries from the first one's index.
    Append(Vec<Entry>),
    /// Replaces the term, vote and commit index.
    SetHardState(HardState),
    /// Discards the entries with a lower index.
    TruncateBefore(u64),
    /// Discards all entries and keeps the hard state. The next append may start at any index.
    ClearEntries,
    /// Discards the entries and the hard state.
    Remove,
}

/// Changes that take effect atomically and in order.
pub type Batch = Vec<(ShardId, LogWrite)>;

/// The log of one Raft group after a restart.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StoredLog {
    /// The latest term, vote and commit index.
    pub hard_state: HardState,
    /// Consecutive entries.
    pub entries: Vec<Entry>,
}

/// The logs of all groups that have entries or a hard state.
pub type StoredLogs = BTreeMap<ShardId, StoredLog>;

/// The number of the frame that holds a batch. A later batch has the same position or a higher one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition(u64);

/// The shared log. After a crash it holds a prefix of the appended batches, which includes every batch
/// up to the durable position. Any number of threads may use it, and every future may be dropped.
#[async_trait]
pub trait LogStore: Send + Sync {
    /// Returns the result of all appended batches.
    fn load(&self) -> Result<StoredLogs>;

    /// Queues `batch` in memory, until a call of [`Self::sync`] for its position or a later one.
    fn append(&self, batch: Batch) -> LogPosition;

    /// Returns once `position` is durable. After `Full` the batches stay queued, and the next call
    /// writes them again. After any other error, no later position ever becomes durable.
    async fn sync(&self, position: LogPosition) -> Result<()>;

    /// The highest position that is durable.
    fn get_durable_position(&self) -> LogPosition;

    /// Prepares, rewrites and deletes files at the rate of `scheduler`. It returns only with an error that
    /// must stop the node.
    async fn run_maintenance(&self, scheduler: &Scheduler) -> Result<()>;

    /// Reads all files at the scrub priority of `scheduler`, and returns the bytes read. Damage is
    /// `Corrupt`, and does not fail later writes.
    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64>;

    /// Returns once no file holds an entry that an earlier batch has discarded or replaced.
    async fn purge(&self, scheduler: &Scheduler) -> Result<()>;

    /// The size of the log files.
    fn disk_bytes(&self) -> u64;
}

/// The files of format 5, which a [`DiskLog`] converts when it is opened.
#[async_trait]
trait Format5Log: Send + Sync {
    /// Whether any such file exists.
    async fn has_files(&self) -> Result<bool>;

    /// Reads the files, which must exist.
    async fn read_logs(&self) -> Result<StoredLogs>;

    /// Durably deletes the files that exist.
    async fn delete_files(&self) -> Result<()>;
}
