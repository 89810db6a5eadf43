//! Keeps a split from reusing the ID of a shard that an accepted loss has dropped, while the backups
//! under that ID may be the only copy of their keys. The new shard would delete them.

use tiermem_member::get_ownership;
use tiermem_proto::{Error, Result, ShardId};
use tiermem_transport::CALL_TIMEOUT;
use tokio::time::timeout;

use crate::node::Node;

/// Whether the archive has not been swept since the last accepted loss of the control group.
pub(crate) fn may_have_dropped_backups(node: &Node) -> bool {
    let term = node.member.cluster.get_quorum_inputs(ShardId::CONTROL).1.get_resume_term();
    let map = node.member.get_map();
    term > 0
        && (term > map.extension.archive.reconciled_resume_term
            || get_ownership(&map).last_foreign_shard > 0)
}

/// Fails with `Unavailable` if the next shard ID may have backups, unless all keys have a leader.
pub(super) async fn check_next_shard_id(node: &Node) -> Result<()> {
    if !may_have_dropped_backups(node) {
        return Ok(());
    }
    let next_id = node.member.get_map().get_next_shard_id();
    let last_id = timeout(CALL_TIMEOUT, node.store.packs.find_last_shard_id()).await;
    let probe = tiermem_backup::require_all_leaders(&node.replicas);
    if matches!(last_id, Ok(Ok(id)) if id < next_id.0)
        || matches!(timeout(CALL_TIMEOUT, probe).await, Ok(Ok(())))
    {
        return Ok(());
    }
    Err(Error::unavailable(format!(
        "splits wait until every shard has a leader, because the archive may have the only backup \
         of a dropped shard with ID {next_id} or higher"
    )))
}
