//! Delays the data shards after a start of all nodes, until this node has stored that start.
//!
//! An identical snapshot begins with such a start. If it accepted a write earlier, a crash could leave a
//! directory with that write and without the start, which the original would accept. The hold therefore
//! has no timeout.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tiermem_proto::ShardId;
use tiermem_transport::RaftBatch;
use tokio::time::Instant;

use crate::warnings::{Warning, Warnings};

/// The code of the problem that a node reports while its shards wait.
pub const START_HOLD_CODE: &str = "start_unconfirmed";
/// Exceeds the duration of the hold if all control replicas run.
const REPORT_DELAY: Duration = Duration::from_secs(3);

/// Whether this boot still drops the Raft messages of data shards.
#[derive(Default)]
pub struct StartHold {
    has_ended: AtomicBool,
    first_drop_time: OnceLock<Instant>,
}

impl StartHold {
    /// Whether the cluster was running before this boot, or this node has stored its start.
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    /// Reports the hold in `warnings` while it has delayed a shard for longer than usual.
    pub fn update_problem(&self, warnings: &Warnings) {
        if self.has_ended() {
            warnings.clear(START_HOLD_CODE);
        } else if self.first_drop_time.get().is_some_and(|time| time.elapsed() >= REPORT_DELAY) {
            let cause = "the data shards wait until every member of the control group has stored \
                         the start of the cluster";
            let remedy =
                "resolve the problems of shard 0 (control) and of the disks of these nodes";
            warnings.set(Warning::new(START_HOLD_CODE, cause, remedy).mark_unhealthy());
        }
    }

    pub(crate) fn end_hold(&self) {
        self.has_ended.store(true, Ordering::Relaxed);
    }

    /// Whether the messages of data shards in `batch` must be dropped.
    pub fn holds_batch(&self, batch: &RaftBatch) -> bool {
        let messages = batch.messages.iter().filter(|(shard, _)| *shard != ShardId::CONTROL);
        if self.has_ended() || messages.clone().next().is_none() {
            return false;
        }
        // After a start of all nodes, no replica becomes active without the other voters of its shard.
        if { messages }.any(|(_, message)| message.is_from_active_replica()) {
            self.end_hold();
            return false;
        }
        self.first_drop_time.get_or_init(Instant::now);
        true
    }
}
