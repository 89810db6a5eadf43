//! The steps of a pass that concern payloads: in segments and in DRAM.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tiermem_proto::{FileId, GroupKey, Result, SegmentId, ShardId};
use tiermem_shard::Command;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{DirectoryEntry, StorageError};
use tokio::time::{Instant, sleep};

use super::replicas::Deletions;
use super::{LiveBytes, POLL_INTERVAL};
use crate::compaction::Compact;
use crate::pins::limit_holds;
use crate::store::PayloadStore;

const PRIORITY: Priority = Priority::Demotion;
const MAX_RUNNING_COUNT: usize = 64;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The groups that are looked up before other tasks run.
const GROUP_PAGE_LENGTH: usize = 256;

fn list_groups(entries: &[DirectoryEntry]) -> Vec<GroupKey> {
    BTreeSet::from_iter(entries.iter().map(|entry| &entry.group)).into_iter().cloned().collect()
}

/// Asks the shard leaders to move the live payloads of `entries` out of `file`. The caller repeats
/// the request until the file has gone.
pub async fn request_compaction(
    store: &Arc<PayloadStore>,
    file: FileId,
    entries: Vec<DirectoryEntry>,
) {
    let (map, mut shards) = (store.member.get_map(), BTreeMap::<ShardId, Vec<GroupKey>>::new());
    for group in list_groups(&entries) {
        shards.entry(map.find_shard(group.as_bytes())).or_default().push(group);
    }
    let requests = shards
        .into_iter()
        .map(|(shard, groups)| store.replicas.call_leader(shard, Compact { shard, file, groups }));
    join_all(requests).await;
}

/// Returns once no segment file has a payload or a name of `deletions`.
pub(super) async fn erase_segments(store: &Arc<PayloadStore>, deletions: &Deletions) -> Result<()> {
    store.erasure.set_activity("searches its segments");
    store.write_backs.wait_for_completion().await;
    // A segment that opens after the listing has only later writes.
    let listed = store.segments.list_segments();
    store.segments.seal_open_segments().await?;
    let mut remaining = BTreeMap::<SegmentId, Option<Instant>>::new();
    let mut live_bytes = LiveBytes::default();
    for segment in listed {
        if needs_erasure(store, deletions, &mut live_bytes, segment.id).await? {
            limit_holds(store, FileId::Segment(segment.id));
            remaining.insert(segment.id, None);
        }
    }
    while !remaining.is_empty() {
        store.erasure.set_activity(format!(
            "waits until the shards have moved the live payloads out of {} segments and released them",
            remaining.len()
        ));
        for (segment, request_time) in remaining.iter_mut().take(MAX_RUNNING_COUNT) {
            if request_time.is_none_or(|time| time.elapsed() >= RETRY_INTERVAL)
                && store.segments.admit_compaction(*segment, None)
            {
                compact_segment(store, *segment).await?;
                *request_time = Some(Instant::now());
            }
        }
        sleep(POLL_INTERVAL).await;
        let existing: BTreeSet<_> = store.segments.list_segments().iter().map(|s| s.id).collect();
        remaining.retain(|segment, _| existing.contains(segment));
    }
    Ok(store.segments.erase_deleted_segments().await?)
}

async fn needs_erasure(
    store: &PayloadStore,
    deletions: &Deletions,
    live_bytes: &mut LiveBytes,
    segment: SegmentId,
) -> Result<bool> {
    let entries = match store.segments.read_complete_directory(segment, PRIORITY).await {
        Ok(Some(entries)) => entries,
        // The file may have a torn write, or the bytes of the segment that used it before.
        Ok(None) | Err(StorageError::Unreadable(_)) => return Ok(true),
        Err(StorageError::NotFound(_)) => return Ok(false),
        Err(error) => return Err(error.into()),
    };
    for groups in list_groups(&entries).chunks(GROUP_PAGE_LENGTH) {
        let erased = deletions.select_erased(store, groups)?;
        if live_bytes.has_dead_payload(store, FileId::Segment(segment), &entries, erased).await? {
            return Ok(true);
        }
        store.segments.scheduler().acquire_cpu_step().await;
        tokio::task::yield_now().await;
    }
    Ok(false)
}

async fn compact_segment(store: &Arc<PayloadStore>, segment: SegmentId) -> Result<()> {
    let file = FileId::Segment(segment);
    match store.segments.read_directory(segment, PRIORITY).await {
        Ok(entries) => request_compaction(store, file, entries).await,
        Err(StorageError::NotFound(_)) => {}
        // Repair finds the groups in a file without its directory.
        Err(StorageError::Corrupt(_) | StorageError::Unreadable(_)) => {
            let shards = store.replicas.list_data_shards().into_iter();
            join_all(
                shards.map(|shard| {
                    store.replicas.propose(shard.id, Command::MarkDamaged(vec![file]))
                }),
            )
            .await;
        }
        Err(error) => return Err(error.into()),
    }
    Ok(())
}

/// A deletion evicts its groups at once. This drops their move history, and the copies that a
/// concurrent read or promotion has added since.
pub(super) async fn erase_dram(store: &PayloadStore, deletions: &Deletions) -> Result<()> {
    for groups in store.dram.list_known_groups().chunks(GROUP_PAGE_LENGTH) {
        deletions
            .select_erased(store, groups)?
            .into_iter()
            .for_each(|g| store.dram.forget_group(g));
        tokio::task::yield_now().await;
    }
    Ok(())
}
