//! Storage of a node: the three tiers, the index, the Raft log and the I/O scheduler.
//!
//! Devices are behind the traits [`disk::Disk`], [`index::Index`], [`log::LogStore`] and
//! `object_store::ObjectStore`. Everything above them uses only Tokio time and [`Tasks`], and
//! iterates no randomly seeded hash map, so a seeded simulation runs it unchanged.

pub mod allocation;
mod blocking;
mod coalesce;
pub mod disk;
pub mod dram;
mod error;
mod failure;
pub mod index;
pub mod log;
pub mod pack;
mod payload;
pub mod scheduler;
mod scrub;
#[cfg(test)]
mod scrub_tests;
pub mod segment;
mod tasks;
mod thread_priority;
mod workers;

pub use error::{Result, StorageError};
pub use failure::{catch_violation, is_catching_panics};
pub use payload::{DirectoryEntry, Extent, Payload};
pub use scrub::{find_unreadable_file, names_media_error};
pub use tasks::Tasks;
pub use workers::Workers;
