//! The write-ahead log that all Raft groups of a node share.

mod engine;
mod engine_descriptors;
mod engine_file;
mod engine_files;
mod engine_headers;
mod engine_purge;
mod engine_recovery;
mod engine_reserve;
mod engine_scrub;
mod engine_store;
mod memory;
#[cfg(test)]
mod power_loss_tests;
#[cfg(test)]
mod recovery_tests;
mod simulated_engine;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use async_trait::async_trait;
pub use engine::EngineLog;
pub use memory::MemoryLog;
use raft::eraftpb::{Entry, HardState};
pub use simulated_engine::ParentDirectory;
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

/// The log of one Raft group after a restart.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StoredLog {
    /// The latest term, vote and commit index.
    pub hard_state: HardState,
    /// Consecutive entries.
    pub entries: Vec<Entry>,
}

/// The shared log. After a crash it holds a prefix of the written batches, which includes every
/// batch up to the last completed write with `sync`.
#[async_trait]
pub trait LogStore: Send + Sync {
    /// Reads the logs of all groups. The node calls it once, before the first write.
    fn load(&self) -> Result<BTreeMap<ShardId, StoredLog>>;

    /// Applies `batch` atomically and in order. The node has one call in flight. After `Full`,
    /// nothing was written, and the same batch can be retried.
    async fn write(&self, batch: &[(ShardId, LogWrite)], sync: bool) -> Result<()>;

    /// Reads all files at the scrub priority of `scheduler`, and returns the bytes read. Damage is
    /// `Corrupt`, and does not fail later writes.
    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64>;

    /// Returns once no file holds an entry that a completed write has discarded or replaced. Writes
    /// wait while it copies the live entries.
    async fn purge(&self) -> Result<()>;

    /// The size of the log files.
    fn disk_bytes(&self) -> u64;
}
