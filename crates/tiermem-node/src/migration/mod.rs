//! The placement loop and migration engine of a shard leader.
#![allow(unused_variables, clippy::unused_async)]

use std::sync::Arc;

use tiermem_proto::{AgingTime, Error, FileId, GroupKey, Result, Tier, api};
use tiermem_shard::{GroupRecord, ObjectKind, PayloadRecord};
use tiermem_storage::Tasks;

use crate::node::Node;
use crate::raft_host::Shard;

/// Starts the node-wide work, such as dropping idle groups from DRAM.
pub(crate) fn start(node: &Arc<Node>) {}

/// The latest time at which a group that was written at `time` is evaluated.
pub(crate) fn compute_commit_due_time(node: &Node, time: AgingTime) -> AgingTime {
    time + node.config.policy.upload_delay
}

/// Whether a commit writes a payload through to DRAM.
pub(crate) fn is_cacheable(kind: ObjectKind, size: u32) -> bool {
    kind != ObjectKind::Blob || size <= 64 << 10
}

/// Whether a touching read keeps a fetched payload in DRAM, for later reads or its promotion.
pub(crate) fn is_cached_on_read(payload: &PayloadRecord) -> bool {
    is_cacheable(payload.kind, payload.size)
}

/// The totals of all engines of a node.
#[derive(Default)]
pub(crate) struct Counters {}

impl Counters {
    /// Everything but `pending`.
    pub fn get_status(&self, node: &Node) -> api::MigrationStatus {
        api::MigrationStatus::default()
    }
}

/// The engine of one shard during one term. The Raft event loop calls `start` and `stop`, so they
/// must not block. `record_touch` and `record_commit` are on the path of every turn.
pub(crate) struct Leadership {
    tasks: Tasks,
}

impl Leadership {
    /// The replica has applied an entry of its term, so its state includes all earlier terms.
    pub fn start(node: Arc<Node>, shard: Arc<Shard>) -> Arc<Self> {
        Arc::new(Self { tasks: node.tasks.create_child() })
    }

    pub fn stop(&self) {
        self.tasks.stop();
    }

    /// A read has touched the group, and has put what it fetched into DRAM.
    pub fn record_touch(&self, group: &GroupKey, record: &GroupRecord, time: AgingTime) {}

    /// A commit that is no import has been applied and written through to DRAM.
    pub fn record_commit(&self, group: &GroupKey, is_new_group: bool, time: AgingTime) {}

    /// The latest touch, persisted or not.
    pub fn get_last_access_time(&self, group: &GroupKey, record: &GroupRecord) -> AgingTime {
        record.placement.last_access_time
    }

    /// Serves `Memory.Move`. It fails with `NotLeader` when the engine stops.
    pub async fn move_group(&self, group: GroupKey, tier: Tier) -> Result<()> {
        Err(Error::unavailable("the migration engine is not running"))
    }

    /// A holder asks to move the live payloads of `groups` out of its sparse segment `file`, into
    /// a new segment on the same node. It repeats the request while references remain.
    pub fn evacuate(&self, file: FileId, groups: Vec<GroupKey>) {}

    /// The groups that are due, queued or running.
    pub fn count_pending_migrations(&self) -> u64 {
        0
    }

    /// The files whose copies must be replaced; not 0 before the first check.
    pub fn count_pending_repairs(&self) -> u64 {
        0
    }
}
