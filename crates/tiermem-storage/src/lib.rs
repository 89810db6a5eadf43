//! Storage of a node: the three tiers, the index, the Raft log and the I/O scheduler.
//!
//! Devices are behind the traits [`disk::Disk`], [`index::Index`], [`log::LogStore`] and
//! `object_store::ObjectStore`. Everything above them uses only Tokio time and [`Tasks`], and
//! iterates no randomly seeded hash map, so a seeded simulation runs it unchanged.

mod coalesce;
pub mod disk;
pub mod dram;
mod error;
mod failure;
pub mod index;
pub mod log;
mod pacer;
pub mod pack;
mod payload;
pub mod scheduler;
mod scrub;
#[cfg(test)]
mod scrub_tests;
pub mod segment;
mod tasks;

pub use error::{Result, StorageError};
pub use failure::is_recovering_metadata;
pub use pacer::BatchPacer;
pub use payload::{DirectoryEntry, Extent, Payload};
pub use tasks::Tasks;

/// Whether the experiment `name` is on. `TIERMEM_OFF` lists those that are off.
pub fn exp(name: &str) -> bool {
    static OFF: std::sync::LazyLock<Vec<String>> = std::sync::LazyLock::new(|| {
        std::env::var("TIERMEM_OFF").unwrap_or_default().split(',').map(String::from).collect()
    });
    !OFF.iter().any(|off| off == name)
}

/// The value of the environment variable `$name`, or `$default`.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default, |value| value.parse().unwrap())
        });
        *VALUE
    }};
}
