//! Asks the leader of a shard of which this node has no replica whether a segment has deleted data.
//!
//! A pass normally has all copies of such a shard moved. While the members lack the space for that,
//! it keeps the segments in which every payload of that shard still exists.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, GroupKey, PayloadId, Result, ShardId};
use tiermem_replica::{SCAN_TIMEOUT, Shard};
use tiermem_shard::erasure::get_garbage_queue;
use tiermem_shard::{Slot, query};
use tiermem_storage::DirectoryEntry;
use tiermem_storage::index::Keyspace;
use tiermem_transport::{Lane, PeerCall};
use tokio::time::{sleep, timeout};

use super::POLL_INTERVAL;
use super::live_bytes::PAYLOAD_PAGE_LENGTH;
use crate::store::PayloadStore;

/// The reply is false only if no deletion or trim before the call has affected one of `payloads`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FindDeadPayload {
    shard: ShardId,
    payloads: Vec<(GroupKey, PayloadId)>,
}

impl PeerCall for FindDeadPayload {
    const NAME: &str = "FindDeadPayload";
    type Reply = bool;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

pub(super) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, call: FindDeadPayload| async move {
        let result = timeout(SCAN_TIMEOUT, find_dead_payload(&store, call)).await;
        result.unwrap_or_else(|_| {
            Err(Error::internal(format!("the payload scan has exceeded {SCAN_TIMEOUT:?}")))
        })
    });
}

/// Whether the leaders report that a payload of `entries` no longer exists, or has trimmed records.
pub(super) async fn has_dead_payload(
    store: &PayloadStore,
    entries: Vec<DirectoryEntry>,
) -> Result<bool> {
    let (map, mut shards) = (store.member.get_map(), BTreeMap::<ShardId, Vec<_>>::new());
    for DirectoryEntry { group, id, .. } in entries {
        shards.entry(map.find_shard(group.as_bytes())).or_default().push((group, id));
    }
    for (shard, payloads) in shards {
        let call = FindDeadPayload { shard, payloads };
        if store.replicas.call_leader_within(shard, call, SCAN_TIMEOUT).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn find_dead_payload(store: &PayloadStore, call: FindDeadPayload) -> Result<bool> {
    let shard = store.replicas.get_led_shard(call.shard)?;
    let rows = take_collected_snapshot(store, &shard).await?;
    let range = store.member.check_index(query::get_shard(&rows))?.range;
    let mut groups = BTreeMap::<GroupKey, BTreeSet<PayloadId>>::new();
    for (group, id) in call.payloads {
        groups.entry(group).or_default().insert(id);
    }
    for (group, ids) in groups {
        if !range.contains(group.as_bytes()) {
            return Err(Error::unavailable(format!("shard {} has split", shard.id)));
        }
        if !has_all_payloads(store, &rows, &group, ids).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns a snapshot without the payload rows of the deletions that precede the call.
async fn take_collected_snapshot(store: &PayloadStore, shard: &Shard) -> Result<Keyspace> {
    shard.take_linearizable_snapshot().await?;
    let get_queue = || store.member.check_index(get_garbage_queue(&shard.take_snapshot().rows));
    // The entry of a namespace queues those of its groups, which queue no further ones.
    for _ in 0..2 {
        let end = get_queue()?.end;
        while get_queue()?.start < end {
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(shard.take_snapshot().rows)
}

/// Whether `group` has all of `ids`, and no trimmed records in its payloads.
async fn has_all_payloads(
    store: &PayloadStore,
    rows: &Keyspace,
    group: &GroupKey,
    mut ids: BTreeSet<PayloadId>,
) -> Result<bool> {
    let record = store.member.check_index(query::get_group(rows, group))?;
    let Some(record) = record.filter(|record| !record.may_have_trimmed_payloads()) else {
        return Ok(false);
    };
    let mut start = Slot { version: record.created_version, ordinal: 0 };
    while !ids.is_empty() {
        let page = query::list_payloads(rows, group, start, PAYLOAD_PAGE_LENGTH);
        let page = store.member.check_index(page)?;
        let Some((last, _)) = page.last() else { return Ok(false) };
        start = Slot { ordinal: last.ordinal + 1, ..*last };
        for (_, payload) in page {
            ids.remove(&payload.id);
        }
        store.segments.scheduler().acquire_cpu_step().await;
        tokio::task::yield_now().await;
    }
    Ok(true)
}
