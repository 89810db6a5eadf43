//! The maintenance of this node's files: the check after a restart, the scrubs, and reclamation.

mod check;
mod compaction;
mod dropped;
mod reclaim;
mod scrub;

use std::sync::Arc;

pub(crate) use scrub::{MAX_START_DELAY, get_scrub_status};
use tiermem_consensus::Standing;
use tiermem_proto::{Result, SegmentId, ShardId};
use tiermem_shard::{Command, FileRecord, Outcome, query};
use tokio::sync::Notify;

use crate::node::Node;
use crate::peer::MemberRequest;
use crate::raft_host::{Shard, ShardSnapshot};

/// What the maintenance tasks share with the rest of the node.
#[derive(Default)]
pub(crate) struct State {
    pub scrub: scrub::ScrubState,
    pub dropped_payloads: dropped::DroppedPayloads,
    check_request: Notify,
}

impl State {
    /// Wakes the segment check, because a replica is new or its members have changed.
    pub fn request_check(&self) {
        self.check_request.notify_one();
    }
}

pub(crate) fn start(node: &Arc<Node>) {
    node.tasks.spawn(check::run_restart_check(node.clone()));
    node.tasks.spawn(check::run_scrub(node.clone()));
    node.tasks.spawn(scrub::run_metadata_scrub(node.clone()));
    node.tasks.spawn(crate::erasure::run(node.clone()));
    node.tasks.spawn(crate::warnings::run_device_checks(node.clone()));
    node.tasks.spawn(reclaim::run(node.clone()));
}

/// The replicas of data shards on this node that have state.
pub(crate) fn list_data_shards(node: &Node) -> Vec<Arc<Shard>> {
    let mut shards = node.list_shards();
    shards.retain(|s| s.id != ShardId::CONTROL && s.get_view().standing != Standing::Empty);
    shards
}

/// Lists the segments of this node to which `snapshot` refers.
fn list_references(node: &Node, snapshot: &ShardSnapshot) -> Result<Vec<(SegmentId, FileRecord)>> {
    node.check_index(query::list_segments(&snapshot.rows, node.id))
}

pub(crate) async fn propose(node: &Arc<Node>, shard: ShardId, command: Command) -> Result<Outcome> {
    node.call_leader(shard, MemberRequest::Propose(shard, command)).await
}
