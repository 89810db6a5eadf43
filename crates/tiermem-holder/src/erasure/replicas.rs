//! The steps of a pass that concern the rows of the replicas on this node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{GroupKey, KeyRange, Result, ShardId};
use tiermem_shard::erasure::{self, ErasureStep, get_erasure, get_garbage_queue};
use tiermem_shard::{Command, query};
use tiermem_storage::index::Keyspace;
use tokio::time::sleep;

use super::attempts::discard_stalled_packs_during;
use super::{POLL_INTERVAL, wait_until_done};
use crate::store::PayloadStore;

const RESULT_PAGE_LENGTH: usize = 64;
const DELETION_PAGE_LENGTH: u64 = 4096;

async fn propose_step(store: &Arc<PayloadStore>, shard: ShardId, step: ErasureStep) -> Result<()> {
    store.replicas.propose(shard, Command::Erasure(step)).await.map(drop)
}

/// Waits until this node has each replica that the map gives it, and each of its replicas has
/// applied an entry that was proposed during the call.
pub(super) async fn synchronize(store: &Arc<PayloadStore>, is_forced: bool) -> Result<()> {
    let token = store.member.draw_random();
    loop {
        let map = store.member.get_map();
        let assigned =
            map.data_shards().filter(|(_, shard)| shard.replicas.contains(&store.member.id));
        let mut lagging: BTreeSet<ShardId> = assigned.map(|(id, _)| id).collect();
        for shard in store.replicas.list_data_shards() {
            let record = store.member.check_index(get_erasure(&shard.take_snapshot().rows))?;
            match record.nodes.get(&store.member.id).is_some_and(|progress| progress.token == token)
            {
                true => lagging.remove(&shard.id),
                false => lagging.insert(shard.id),
            };
        }
        let Some(first) = lagging.first() else { return Ok(()) };
        let activity = format!("waits for a leader of shard {first}, and catches up with it");
        store.erasure.set_activity(activity);
        let step = ErasureStep::Synchronize { node: store.member.id, token, is_forced };
        let results =
            join_all(lagging.iter().map(|id| propose_step(store, *id, step.clone()))).await;
        sleep(POLL_INTERVAL * if results.iter().all(Result::is_ok) { 1 } else { 4 }).await;
    }
}

/// Waits until `get_range` of each replica starts at or above its present end.
async fn wait_for_progress(
    store: &PayloadStore,
    activity: &str,
    get_range: fn(&Keyspace) -> tiermem_storage::Result<std::ops::Range<u64>>,
) -> Result<()> {
    let mut ends = BTreeMap::new();
    let describe_wait = || {
        let mut wait = None;
        for shard in store.replicas.list_data_shards() {
            let range = store.member.check_index(get_range(&shard.take_snapshot().rows))?;
            if range.start < *ends.entry(shard.id).or_insert(range.end) {
                wait = Some(format!("waits until shard {} has {activity}", shard.id));
            }
        }
        Ok(wait)
    };
    wait_until_done(store, describe_wait).await
}

/// Waits until the rows of the deletions are gone, and no migration can copy their payloads any more.
pub(super) async fn wait_for_collection(store: &PayloadStore) -> Result<()> {
    // The entry of a namespace queues those of its groups, which queue no further ones.
    for _ in 0..2 {
        wait_for_progress(store, "removed the rows of deleted data", |rows| {
            get_garbage_queue(rows)
        })
        .await?;
    }
    // A migration may copy the payloads of a deleted range or trace until they are collected.
    let wait = wait_for_progress(store, "ended its running migrations", get_open_attempts);
    discard_stalled_packs_during(store, &store.replicas.list_data_shards(), wait).await
}

/// The epochs from that of the oldest open attempt to the next one.
pub(super) fn get_open_attempts(rows: &Keyspace) -> tiermem_storage::Result<std::ops::Range<u64>> {
    let shard = query::get_shard(rows)?;
    let end = shard.counter + 1;
    Ok(shard.open_attempts.first().map_or(end, |epoch| epoch.0)..end)
}

/// Waits until the replicas neither pin nor write the attachments of their applied entries.
pub(super) async fn wait_for_attachments(store: &PayloadStore) -> Result<()> {
    let mut ends = BTreeMap::new();
    let describe_wait = || {
        let mut shards = store.replicas.list_data_shards();
        shards.retain(|shard| {
            let end = *ends.entry(shard.id).or_insert(shard.get_view().applied.index);
            shard.attachments.released_index.load(Ordering::Acquire) < end
                && !is_planted(Bug::ErasureBeforeAttachments)
        });
        Ok(shards.first().map(|s| format!("waits until shard {} has located its payloads", s.id)))
    };
    wait_until_done(store, describe_wait).await
}

/// Blanks the messages of the recorded refusals. They are not stored by group, so it takes all.
pub(super) async fn redact_results(store: &Arc<PayloadStore>) -> Result<()> {
    store.erasure.set_activity("removes names from the results of refused requests");
    for shard in store.replicas.list_data_shards() {
        let mut cursor = None;
        loop {
            let rows = shard.take_snapshot().rows;
            let keys = erasure::list_unredacted_results(&rows, &mut cursor, RESULT_PAGE_LENGTH);
            drop(rows);
            let keys = store.member.check_index(keys)?;
            if !keys.is_empty() {
                propose_step(store, shard.id, ErasureStep::RedactResults(keys)).await?;
            }
            if cursor.is_none() {
                break;
            }
            store.segments.scheduler().acquire_cpu_step().await;
            tokio::task::yield_now().await;
        }
    }
    Ok(())
}

/// The deletions that one pass erases.
pub(super) struct Deletions {
    counts: BTreeMap<ShardId, u64>,
    hashes: BTreeSet<u64>,
    /// The key ranges of the shards in `counts`.
    ranges: Vec<KeyRange>,
    /// The shards in which any group may have deleted payloads: an accepted loss has dropped writes, or
    /// hashes were discarded while this node, which may have copies from an earlier membership, was no member.
    unknown_ranges: Vec<KeyRange>,
}

impl Deletions {
    /// Reads those that this node has not confirmed.
    pub async fn load(store: &PayloadStore) -> Result<Self> {
        let mut deletions = Self {
            counts: BTreeMap::new(),
            hashes: BTreeSet::new(),
            ranges: Vec::new(),
            unknown_ranges: Vec::new(),
        };
        for shard in store.replicas.list_data_shards() {
            let rows = shard.take_snapshot().rows;
            let record = store.member.check_index(get_erasure(&rows))?;
            let erased_count = record.nodes.get(&store.member.id).map_or(0, |own| own.erased_count);
            let sequences = erased_count..record.deletion_count;
            let hashes = load_hashes(store, &rows, sequences).await?;
            let range = store.member.check_index(query::get_shard(&rows))?.range;
            if erased_count < record.forgotten_count
                || hashes.contains(&erasure::UnrestoredData::Dropped.compute_hash())
            {
                deletions.unknown_ranges.push(range.clone());
            }
            deletions.ranges.push(range);
            deletions.hashes.extend(hashes);
            deletions.counts.insert(shard.id, record.deletion_count);
        }
        Ok(deletions)
    }

    /// Whether this node had a replica of the shard of `group` at the load.
    pub fn covers_group(&self, group: &GroupKey) -> bool {
        self.ranges.iter().any(|range| range.contains(group.as_bytes()))
    }

    /// As [`Self::select_recorded`], for copies that may precede the replica of this node.
    pub fn select_erased<'a>(
        &self,
        store: &PayloadStore,
        groups: &'a [GroupKey],
    ) -> Result<Vec<&'a GroupKey>> {
        let (mut erased, others): (Vec<_>, Vec<_>) = (groups.iter()).partition(|group| {
            self.unknown_ranges.iter().any(|range| range.contains(group.as_bytes()))
        });
        erased.extend(self.select_recorded(store, others)?);
        Ok(erased)
    }

    /// Selects those of `groups` that may have deleted payloads. Those of an existing group belong
    /// to a deleted object or to its predecessor. Without a replica, the node cannot tell, and has
    /// no use for the copies either.
    pub fn select_recorded<'a>(
        &self,
        store: &PayloadStore,
        groups: impl IntoIterator<Item = &'a GroupKey>,
    ) -> Result<Vec<&'a GroupKey>> {
        let mut replicas: Vec<(KeyRange, Keyspace)> = Vec::new();
        for rows in store.replicas.list_data_shards().iter().map(|shard| shard.take_snapshot().rows)
        {
            replicas.push((store.member.check_index(query::get_shard(&rows))?.range, rows));
        }
        let mut erased = Vec::new();
        for group in groups {
            let is_live = match replicas.iter().find(|(range, _)| range.contains(group.as_bytes()))
            {
                Some((_, rows)) => {
                    store.member.check_index(query::get_group(rows, group))?.is_some()
                }
                None => false,
            };
            if !is_live || erasure::hash_group_scopes(group).iter().any(|h| self.hashes.contains(h))
            {
                erased.push(group);
            }
        }
        Ok(erased)
    }

    /// Whether the node has the same replicas as at the load, and they had no further deletion at the call.
    pub async fn are_complete(&self, store: &Arc<PayloadStore>) -> Result<bool> {
        synchronize(store, false).await?;
        let mut counts = BTreeMap::new();
        for shard in store.replicas.list_data_shards() {
            let record = store.member.check_index(get_erasure(&shard.take_snapshot().rows))?;
            counts.insert(shard.id, record.deletion_count);
        }
        Ok(counts == self.counts)
    }

    /// Lets the shards forget the deletions. After a failure, the next pass covers them again.
    pub async fn confirm(&self, store: &Arc<PayloadStore>) {
        let confirmations = self.counts.iter().map(|(&shard, &count)| {
            propose_step(store, shard, ErasureStep::ConfirmNode { node: store.member.id, count })
        });
        join_all(confirmations).await;
    }
}

/// Reads the hashes of the deletions with `sequences`, and lets other tasks run in between.
pub async fn load_hashes(
    store: &PayloadStore,
    rows: &Keyspace,
    sequences: std::ops::Range<u64>,
) -> Result<BTreeSet<u64>> {
    let mut hashes = BTreeSet::new();
    for start in sequences.clone().step_by(DELETION_PAGE_LENGTH as usize) {
        let end = sequences.end.min(start + DELETION_PAGE_LENGTH);
        hashes.extend(store.member.check_index(erasure::list_deletions(rows, start..end))?);
        tokio::task::yield_now().await;
    }
    Ok(hashes)
}
