//! Delays the data shards after a start of all nodes, until this node has stored that start.
//!
//! An identical snapshot begins with such a start. If it accepted a write earlier, a crash could leave a
//! directory with that write and without the start, which the original would accept.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::{NodeId, ShardId};
use tiermem_transport::RaftBatch;
use tokio::time::Instant;

/// A shard must resume without the control group too.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(5);

/// Whether this boot still drops the Raft messages of data shards.
#[derive(Default)]
pub struct StartHold {
    has_ended: AtomicBool,
    /// The time of the first dropped message of each peer.
    first_drop_times: Mutex<BTreeMap<NodeId, Instant>>,
}

impl StartHold {
    /// Whether the cluster was running before this boot, or this node has stored its start.
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    /// Whether the data shards may soon run although this node has stored no start.
    pub fn is_expiring(&self) -> bool {
        let times = self.first_drop_times.lock();
        !self.has_ended() && times.values().any(|time| time.elapsed() >= MAX_HOLD_DURATION / 2)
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
        let mut times = self.first_drop_times.lock();
        times.entry(batch.route.from.id).or_insert_with(Instant::now).elapsed() < MAX_HOLD_DURATION
    }
}
