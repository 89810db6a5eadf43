//! The steps of a pass that concern payloads: in segments and in DRAM.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_proto::{FileId, GroupKey, KeyRange, Result, SegmentId, ShardId};
use tiermem_shard::Command;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{DirectoryEntry, StorageError};
use tiermem_transport::{Lane, PeerCall};
use tokio::time::{Instant, sleep};

use super::replicas::Deletions;
use super::{LiveBytes, POLL_INTERVAL, former_shards};
use crate::check::report_torn_segment;
use crate::compaction::Compact;
use crate::former_references::{ListSegmentReferences, list_left_shards};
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
    let requests = build_requests(store, file, &entries).into_iter();
    join_all(requests.map(|request| store.replicas.call_leader(request.shard, request))).await;
}

fn build_requests(store: &PayloadStore, file: FileId, entries: &[DirectoryEntry]) -> Vec<Compact> {
    let (map, mut shards) = (store.member.get_map(), BTreeMap::<ShardId, Vec<GroupKey>>::new());
    for group in list_groups(entries) {
        shards.entry(map.find_shard(group.as_bytes())).or_default().push(group);
    }
    shards.into_iter().map(|(shard, groups)| Compact { shard, file, groups }).collect()
}

/// As [`Compact`], for a segment of an erasure or of a former member. The reply says whether a member of the
/// shard has reached `MAX_REPAIR_UTILIZATION`, so that the copies of a former member may wait for space.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactForErasure {
    /// The segment and its groups in one shard. Without groups, the leader takes those of its repair.
    pub request: Compact,
    /// The segment is known to have dead payloads. A former member rewrites the copies that would wait.
    pub allows_local_rewrite: bool,
}

impl PeerCall for CompactForErasure {
    const NAME: &str = "CompactForErasure";
    type Reply = bool;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

/// A segment whose deletion a pass waits for.
#[derive(Default)]
struct PendingSegment {
    request_time: Option<Instant>,
    /// [`confirm_erasure`] has found deleted data in it.
    is_confirmed: bool,
    /// It has payloads of a shard that this node has left, or is leaving.
    has_former_payloads: bool,
}

/// The segments that a pass has read.
#[derive(Default)]
struct SegmentScan {
    read_segments: BTreeSet<SegmentId>,
    pending_segments: BTreeMap<SegmentId, PendingSegment>,
    /// The shards with a payload in `read_segments`, and without a replica on this node.
    former_shards: BTreeMap<ShardId, KeyRange>,
}

impl SegmentScan {
    async fn add_new_segments(
        &mut self,
        store: &PayloadStore,
        deletions: &Deletions,
    ) -> Result<()> {
        // A segment that opens after the listing has only later writes.
        let listed = store.segments.list_segments();
        store.segments.seal_open_segments().await?;
        let mut live_bytes = LiveBytes::default();
        for id in listed.iter().map(|s| s.id).filter(|id| self.read_segments.insert(*id)) {
            let (needs_erasure, entries) = match read_entries(store, id).await? {
                Some(entries) => (
                    has_erased_payload(store, deletions, &mut live_bytes, id, &entries).await?,
                    entries,
                ),
                None => {
                    (true, store.segments.read_directory(id, PRIORITY).await.unwrap_or_default())
                }
            };
            let shards = former_shards::list_shards(store, &entries);
            let has_former_payloads = !shards.is_empty();
            self.former_shards.extend(shards);
            if needs_erasure {
                limit_holds(store, FileId::Segment(id));
                let state = PendingSegment { has_former_payloads, ..PendingSegment::default() };
                self.pending_segments.insert(id, state);
            }
        }
        Ok(())
    }
}

/// Returns once no segment file has a payload or a name of `deletions`. The inner result is that of
/// [`former_shards::wait_for_deletions`]; after its failure, the pass must be repeated.
pub(super) async fn erase_segments(
    store: &Arc<PayloadStore>,
    deletions: &Deletions,
) -> Result<Result<()>> {
    store.erasure.set_activity("searches its segments");
    store.write_backs.wait_for_completion().await;
    let (mut scan, mut former_result) = (SegmentScan::default(), Ok(()));
    // The compactor may replace the last segment of such a shard between the listing and the read.
    let (map, left_shards) = (store.member.get_map(), list_left_shards(store).into_iter());
    scan.former_shards
        .extend(left_shards.filter_map(|id| Some((id, map.shards.get(&id)?.range.clone()))));
    drop(map);
    scan.add_new_segments(store, deletions).await?;
    if !scan.former_shards.is_empty() {
        former_result = former_shards::wait_for_deletions(store, &scan.former_shards).await;
        // A rewrite for the compactor or an earlier pass may have copied deleted payloads until now.
        scan.add_new_segments(store, deletions).await?;
    }
    let mut remaining = scan.pending_segments;
    let mut confirmation_time = None;
    // A request for an unaffected segment would duplicate its payloads of the local shards.
    if has_shard_without_space(store, &scan.former_shards).await {
        remove_unaffected_segments(store, deletions, &mut remaining).await;
    }
    while !remaining.is_empty() {
        store.erasure.set_activity(format!(
            "waits until the shards have moved the live payloads out of {} segments and released them",
            remaining.len()
        ));
        let mut lacks_space = false;
        for (segment, state) in remaining.iter_mut().take(MAX_RUNNING_COUNT) {
            let allows_local_rewrite = state.is_confirmed && state.has_former_payloads;
            let admit_segment = || match allows_local_rewrite {
                true => store.segments.admit_full_rewrite(*segment),
                false => store.segments.admit_compaction(*segment, None),
            };
            if is_retry_due(state.request_time) && admit_segment() {
                if compact_segment(store, *segment, allows_local_rewrite).await? {
                    (lacks_space, state.has_former_payloads) = (true, true);
                }
                // A segment that a crash has left open usually needs only the first request.
                if state.request_time.is_some() && read_entries(store, *segment).await?.is_none() {
                    if let Err(error) = report_torn_segment(store, *segment).await {
                        tracing::debug!(?segment, %error, "cannot report a damaged segment");
                    }
                    request_damaged_rewrite(store, *segment).await;
                }
                state.request_time = Some(Instant::now());
            }
        }
        if lacks_space && is_retry_due(confirmation_time) {
            remove_unaffected_segments(store, deletions, &mut remaining).await;
            confirmation_time = Some(Instant::now());
        }
        sleep(POLL_INTERVAL).await;
        let existing: BTreeSet<_> = store.segments.list_segments().iter().map(|s| s.id).collect();
        remaining.retain(|segment, _| existing.contains(segment));
    }
    store.segments.erase_deleted_segments().await?;
    Ok(former_result)
}

/// Whether the leader of one of `shards` reports that a member lacks space for the copies of this node.
async fn has_shard_without_space(
    store: &PayloadStore,
    shards: &BTreeMap<ShardId, KeyRange>,
) -> bool {
    let calls = shards.keys().map(|&shard| {
        store.replicas.call_leader(shard, ListSegmentReferences { shard, node: store.member.id })
    });
    join_all(Vec::from_iter(calls)).await.into_iter().flatten().any(|reply| reply.lacks_space)
}

fn is_retry_due(attempt_time: Option<Instant>) -> bool {
    attempt_time.is_none_or(|time| time.elapsed() >= RETRY_INTERVAL)
}

/// Returns `None` if the file may have a torn write, or the bytes of the segment that used it before.
async fn read_entries(
    store: &PayloadStore,
    segment: SegmentId,
) -> Result<Option<Vec<DirectoryEntry>>> {
    match store.segments.read_complete_directory(segment, PRIORITY).await {
        Err(StorageError::Unreadable(_)) => Ok(None),
        Err(StorageError::NotFound(_)) => Ok(Some(Vec::new())),
        result => Ok(result?),
    }
}

/// It is true for any of `entries` whose shard has no replica on this node.
async fn has_erased_payload(
    store: &PayloadStore,
    deletions: &Deletions,
    live_bytes: &mut LiveBytes,
    segment: SegmentId,
    entries: &[DirectoryEntry],
) -> Result<bool> {
    for groups in list_groups(entries).chunks(GROUP_PAGE_LENGTH) {
        let erased = deletions.select_erased(store, groups)?;
        if live_bytes.has_dead_payload(store, FileId::Segment(segment), entries, erased).await? {
            return Ok(true);
        }
        store.segments.scheduler().acquire_cpu_step().await;
        tokio::task::yield_now().await;
    }
    Ok(false)
}

/// Removes the segments that are in `remaining` only because this node has left one of their shards.
/// After an error, the next call continues.
async fn remove_unaffected_segments(
    store: &PayloadStore,
    deletions: &Deletions,
    remaining: &mut BTreeMap<SegmentId, PendingSegment>,
) {
    let (mut live_bytes, mut unaffected) = (LiveBytes::default(), BTreeSet::new());
    for (segment, state) in remaining.iter_mut().filter(|(_, state)| !state.is_confirmed) {
        match confirm_erasure(store, deletions, &mut live_bytes, *segment).await {
            Ok(true) => state.is_confirmed = true,
            Ok(false) => drop(unaffected.insert(*segment)),
            Err(error) => {
                tracing::debug!(?segment, %error, "cannot check a segment for deleted data");
                break;
            }
        }
    }
    remaining.retain(|segment, _| !unaffected.contains(segment));
}

/// Whether `segment` has deleted data, according to `deletions` and the leaders of the other shards.
async fn confirm_erasure(
    store: &PayloadStore,
    deletions: &Deletions,
    live_bytes: &mut LiveBytes,
    segment: SegmentId,
) -> Result<bool> {
    // A file that has gone since the first check stays pending until its deletion has ended.
    let entries = read_entries(store, segment).await?.filter(|entries| !entries.is_empty());
    let Some(entries) = entries else { return Ok(true) };
    let (local_entries, other_entries): (Vec<_>, Vec<_>) =
        entries.into_iter().partition(|entry| deletions.covers_group(&entry.group));
    Ok(has_erased_payload(store, deletions, live_bytes, segment, &local_entries).await?
        || former_shards::has_dead_payload(store, other_entries).await?)
}

/// Returns whether a shard that this node has left, or is leaving, has replied that its members lack space.
async fn compact_segment(
    store: &Arc<PayloadStore>,
    segment: SegmentId,
    allows_local_rewrite: bool,
) -> Result<bool> {
    let file = FileId::Segment(segment);
    match store.segments.read_directory(segment, PRIORITY).await {
        Ok(entries) => {
            let is_draining = !store.member.get_map().is_up(store.member.id);
            let send_request = async |request: Compact| {
                let shard = request.shard;
                let call = CompactForErasure { request, allows_local_rewrite };
                store.replicas.call_leader(shard, call).await == Ok(true)
                    && (is_draining || store.replicas.get_shard(shard).is_none())
            };
            let mut calls = Vec::new();
            for request in build_requests(store, file, &entries) {
                calls.push(send_request(request));
            }
            return Ok(join_all(calls).await.contains(&true));
        }
        Err(StorageError::NotFound(_)) => {}
        // Repair finds the groups in a file without its directory.
        Err(StorageError::Corrupt(_) | StorageError::Unreadable(_)) => {
            let mut shards = list_left_shards(store);
            shards.extend(store.replicas.list_data_shards().iter().map(|shard| shard.id));
            let mark_damaged =
                |shard| store.replicas.propose(shard, Command::MarkDamaged(vec![file]));
            join_all(shards.into_iter().map(mark_damaged)).await;
        }
        Err(error) => return Err(error.into()),
    }
    Ok(false)
}

/// Has the shards with unfinished moves rewrite their copies in `segment` on this node, if it is damaged.
/// Its directory then omits their groups, and their repair may wait for space.
async fn request_damaged_rewrite(store: &Arc<PayloadStore>, segment: SegmentId) {
    let mut shards = Vec::from_iter(store.replicas.list_data_shards().iter().map(|shard| shard.id));
    shards.retain(|id| store.member.get_map().shards.get(id).is_some_and(|s| !s.moves.is_empty()));
    shards.extend(list_left_shards(store));
    if !shards.is_empty() && store.segments.admit_full_rewrite(segment) {
        let calls = shards.into_iter().map(|shard| {
            let request = Compact { shard, file: FileId::Segment(segment), groups: Vec::new() };
            let call = CompactForErasure { request, allows_local_rewrite: true };
            store.replicas.call_leader(shard, call)
        });
        join_all(Vec::from_iter(calls)).await;
    }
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
