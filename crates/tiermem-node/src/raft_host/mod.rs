//! Drives all replicas of a node: one event loop, one log writer, and periodic index flushes.
//!
//! The Raft log is the only journal of the index. Applying an entry writes to the index in memory,
//! together with the applied position, and the log is truncated only through a flushed position.

mod event_loop;
mod halt;
mod hedge_delay;
mod hosted;
mod inbox_budget;
mod latency_samples;
mod layers;
mod layout;
mod log_writer;
mod shard;
mod snapshot;
mod split;
mod waiters;

pub(crate) use event_loop::{Inbox, Input, start};
pub(crate) use halt::report_failed_query;
pub(crate) use inbox_budget::InboxBudget;
pub use layout::load_replica_snapshots;
pub(crate) use layout::{create_initial_rows, has_surplus_keyspaces};
pub(crate) use shard::Shard;
pub use shard::ShardSnapshot;
pub(crate) use snapshot::SnapshotSessions;
