//! Drives all replicas of a node: several event loops that each own a set of them, one log writer, and
//! periodic index flushes.
//!
//! The Raft log is the only journal of the index. Applying an entry writes to the index in memory,
//! together with the applied position, and the log is truncated only through a flushed position.

mod attachments;
mod commit_rate;
mod control;
mod discard_permit;
mod early_rows;
mod event_loop;
mod floor_batches;
mod floors;
mod heartbeats;
mod hedge_delay;
mod host;
mod hosted;
mod inbox_budget;
mod input;
mod key_log;
mod keyspace;
mod latency_samples;
mod layer_merges;
mod layers;
mod layout;
mod leader_calls;
mod lifecycle;
mod load;
mod log_writer;
mod offload;
mod owner_calls;
mod replica_set;
mod row_repair;
mod shard;
mod snapshot;
mod snapshot_sessions;
mod startup;
mod term_reports;
mod waiters;
mod watchers;

pub use attachments::{
    AttachedCopies, AttachedCopy, AttachmentState, MIN_SEPARATED_BYTES, select_lifetime,
    split_attachment, take_attachment,
};
pub use control::{
    broadcast_map, require_control_majority, submit, submit_and_broadcast, submit_with_permit,
};
pub use hedge_delay::HedgeDelay;
pub use host::{ReplicaHost, ReplicaObserver};
pub use key_log::KeyLog;
pub use keyspace::KeyspaceId;
pub use layout::{
    Genesis, ShardSnapshot, create_initial_rows, delete_keyspace, has_surplus_keyspaces,
    list_initial_keyspaces, load_replica_snapshots,
};
pub use load::LoadSampler;
pub use log_writer::STALL_CODE;
pub use owner_calls::{OwnerReply, SCAN_TIMEOUT};
pub use shard::{Shard, ShardView};
pub use startup::start_replicas;
pub use watchers::GroupWatcher;
