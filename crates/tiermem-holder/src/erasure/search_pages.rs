//! Has the shard leaders replace the index pages that may have rows of deleted objects. The old pages are
//! then dead, and the other steps of a pass erase them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, GroupKey, Result};
use tiermem_replica::SCAN_TIMEOUT;
use tiermem_shard::GroupRecord;
use tiermem_shard::search::list_stored_pages;
use tiermem_storage::index::Keyspace;
use tiermem_transport::PeerCall;
use tokio::time::Instant;

use crate::store::PayloadStore;

/// Pages are rebuilt for the interval of the passes divided by this. The others are only dropped, so
/// that the size of an index cannot delay an erasure beyond its deadline.
const REBUILD_TIME_DIVISOR: u32 = 8;

/// Removes some stored pages of `group` that have a removal among its first `removal_count`. The reply
/// is whether none is left.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseRemovedRows {
    /// The group.
    pub group: GroupKey,
    /// Later removals are left to the next pass, so that the calls end.
    pub removal_count: u64,
    /// Whether the leader first tries to store replacements.
    pub may_rebuild: bool,
}

impl PeerCall for EraseRemovedRows {
    const NAME: &str = "EraseRemovedRows";
    type Reply = bool;
}

/// Returns the first call for `group`, if it needs any.
pub(super) fn plan_call(
    store: &PayloadStore,
    rows: &Keyspace,
    (group, record): &(GroupKey, GroupRecord),
) -> Result<Option<EraseRemovedRows>> {
    let state = record.get_search_state();
    let removal_count = state.erasable_removal_count;
    if removal_count == 0 || state.removed_row_count == 0 {
        return Ok(None);
    }
    let pages = store.member.check_index(list_stored_pages(rows, group, record))?;
    let is_needed = pages.iter().any(|page| page.has_removal_among(removal_count));
    Ok(is_needed.then(|| EraseRemovedRows {
        group: group.clone(),
        removal_count,
        may_rebuild: true,
    }))
}

/// Repeats each of `calls` until it is complete. Returns whether there was any. A failure ends only the
/// list that has the call, which is that of one shard.
pub(super) async fn erase_removed_rows(
    store: &PayloadStore,
    lists: Vec<Vec<EraseRemovedRows>>,
) -> Result<bool> {
    let interval = store.member.policy.get_config().erasure.compute_pass_interval();
    let (rebuild_deadline, mut result) =
        (Instant::now() + interval / REBUILD_TIME_DIVISOR, Ok(false));
    for calls in lists.into_iter().filter(|calls| !calls.is_empty()) {
        result = result.and(run_calls(store, calls, rebuild_deadline).await.map(|()| true));
    }
    result.map_err(|error| {
        Error::unavailable(format!("cannot remove an index page with deleted rows: {error}"))
    })
}

async fn run_calls(
    store: &PayloadStore,
    calls: Vec<EraseRemovedRows>,
    mut rebuild_deadline: Instant,
) -> Result<()> {
    for mut call in calls {
        let key = Bytes::copy_from_slice(call.group.as_bytes());
        loop {
            call.may_rebuild = Instant::now() < rebuild_deadline;
            match store.replicas.call_owner(&key, call.clone(), SCAN_TIMEOUT).await {
                Ok(reply) if reply.result => break,
                Ok(_) => {}
                // Dropping a page needs only a log entry.
                Err(_) if call.may_rebuild => rebuild_deadline = Instant::now(),
                Err(error) => return Err(error),
            }
        }
    }
    Ok(())
}
