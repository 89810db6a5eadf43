//! Asks the leader of a shard of which this node has no replica whether a segment has deleted data.
//!
//! A pass normally has all copies of such a shard moved. While the members lack the space for that,
//! it keeps the segments in which every payload of that shard still exists, and has the others
//! rewritten on this node. [`wait_for_deletions`] ensures that such a rewrite copies no deleted data.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, GroupKey, KeyRange, PayloadId, Result, ShardId};
use tiermem_replica::{SCAN_TIMEOUT, Shard};
use tiermem_shard::erasure::get_garbage_queue;
use tiermem_shard::{Slot, query};
use tiermem_storage::DirectoryEntry;
use tiermem_storage::index::Keyspace;
use tiermem_transport::{Lane, PeerCall};
use tokio::time::{sleep, timeout};

use super::POLL_INTERVAL;
use super::attempts::discard_stalled_packs_during;
use super::live_bytes::PAYLOAD_PAGE_LENGTH;
use super::replicas::get_open_attempts;
use super::trims::rewrite_trimmed_payloads;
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

/// Succeeds once no migration in `range` can copy data that was deleted or trimmed before the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct WaitForDeletions {
    shard: ShardId,
    range: KeyRange,
}

impl PeerCall for WaitForDeletions {
    const NAME: &str = "WaitForDeletions";
    type Reply = ();

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

pub(super) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, call: WaitForDeletions| async move {
        let result = timeout(SCAN_TIMEOUT, wait_for_shard_deletions(&store, call)).await;
        result.unwrap_or_else(|_| {
            Err(Error::internal(format!("the wait for deletions has exceeded {SCAN_TIMEOUT:?}")))
        })
    });
    store.member.calls.register(store, |store, call: FindDeadPayload| async move {
        let result = timeout(SCAN_TIMEOUT, find_dead_payload(&store, call)).await;
        result.unwrap_or_else(|_| {
            Err(Error::internal(format!("the payload scan has exceeded {SCAN_TIMEOUT:?}")))
        })
    });
}

/// Lists the shards of `entries` that have no replica on this node.
pub(super) fn list_shards(
    store: &PayloadStore,
    entries: &[DirectoryEntry],
) -> Vec<(ShardId, KeyRange)> {
    let map = store.member.get_map();
    let shards = BTreeSet::from_iter(entries.iter().map(|e| map.find_shard(e.group.as_bytes())));
    let former_shards = shards.into_iter().filter(|id| store.replicas.get_shard(*id).is_none());
    former_shards.filter_map(|id| Some((id, map.shards.get(&id)?.range.clone()))).collect()
}

/// Has the leaders of `shards` do the steps that precede the erasure of segments on a member.
pub(super) async fn wait_for_deletions(
    store: &PayloadStore,
    shards: &BTreeMap<ShardId, KeyRange>,
) -> Result<()> {
    store.erasure.set_activity("waits until its former shards have collected their deleted data");
    let calls = shards.iter().map(|(&shard, range)| {
        let call = WaitForDeletions { shard, range: range.clone() };
        store.replicas.call_leader_within(shard, call, SCAN_TIMEOUT)
    });
    join_all(Vec::from_iter(calls)).await.into_iter().collect()
}

async fn wait_for_shard_deletions(store: &PayloadStore, call: WaitForDeletions) -> Result<()> {
    let shard = store.replicas.get_led_shard(call.shard)?;
    shard.take_linearizable_snapshot().await?;
    let snapshots = vec![shard.take_snapshot().rows];
    rewrite_trimmed_payloads(store, snapshots, SCAN_TIMEOUT / 2).await?;
    drop(take_collected_snapshot(store, &shard).await?);
    let get_attempts = || store.member.check_index(get_open_attempts(&shard.take_snapshot().rows));
    let end = get_attempts()?.end;
    let wait = async {
        while get_attempts()?.start < end {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    discard_stalled_packs_during(store, std::slice::from_ref(&shard), wait).await?;
    let range = store.member.check_index(query::get_shard(&shard.take_snapshot().rows))?.range;
    match range == call.range {
        true => Ok(()),
        false => Err(Error::unavailable(format!("shard {} has split", shard.id))),
    }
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
