//! Decides when a node runs each background task of the shards that it leads.
//!
//! A [`Task`] compares the desired with the actual state of one shard, does the work that it finds,
//! and returns a [`TaskReport`]. The [`TaskQueue`] starts it again after an [`Event`] to which it
//! subscribes, at the deadline in its report, or after a backoff. A shard without work therefore
//! costs no CPU time. See `journal/design/reconciler.md`.

mod observation;
mod queue;
pub mod removal_checks;
mod task;
#[cfg(test)]
mod tests;
pub mod upload_batching;

pub use observation::{HolderObservation, NodeObservation};
pub use queue::{MAX_FAILURE_BACKOFF, RESYNC_INTERVAL, TaskQueue, TaskStart};
pub use task::{Event, Task, TaskReport, compute_fingerprint};
