//! Deletes segments under the deletion rule.
//!
//! The local replicas only suggest which segments are unreferenced. A segment is deleted once
//! committed releases cover every key that it may hold: the keys in its directory, or all keys if
//! the segment is corrupt. The number of releases thus depends on the segment, and not on the size
//! of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{KeyRange, LogPosition, Result, SegmentId, ShardId};
use tiermem_shard::{Command, Outcome, SegmentFence};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::SegmentSummary;
use tokio::time::Instant;

use crate::compaction::Compactor;
use crate::pins::HOLD_PERIOD;
use crate::store::{PayloadStore, list_references};
use crate::unlocated::EarlierPayloads;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Keeps the cost of the rounds constant as the number of segments grows.
const SEGMENTS_PER_INTERVAL: usize = 500;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CANDIDATE_COUNT: usize = 1024;

/// The live bytes of each shard in each referenced segment.
pub(crate) type References = BTreeMap<SegmentId, BTreeMap<ShardId, u64>>;

/// For each shard, the applied position of its last scan, and its live bytes in each segment then.
type ReferenceScans = BTreeMap<ShardId, (LogPosition, Vec<(SegmentId, u64)>)>;

pub(crate) fn is_quiescent(segment: &SegmentSummary) -> bool {
    !segment.is_open && !segment.is_pinned && segment.idle_time >= HOLD_PERIOD
}

/// An unreferenced segment that has not been deleted yet.
struct Candidate {
    /// They cover every key that the segment may hold.
    ranges: Vec<KeyRange>,
    attempt_time: Instant,
}

pub(crate) async fn run(store: Arc<PayloadStore>) {
    let mut compactor = Compactor::default();
    let mut candidates = BTreeMap::<SegmentId, Candidate>::new();
    let mut scans = ReferenceScans::new();
    loop {
        let segments = store.segments.list_segments();
        let Ok(references) = collect_references(&store, &mut scans) else {
            tokio::time::sleep(RETRY_INTERVAL).await;
            continue;
        };
        let unreferenced: BTreeSet<SegmentId> = (segments.iter())
            .filter(|segment| is_quiescent(segment) && !references.contains_key(&segment.id))
            .map(|segment| segment.id)
            .collect();
        candidates.retain(|id, _| unreferenced.contains(id));
        let mut selected = BTreeMap::new();
        for id in unreferenced {
            let ranges = match candidates.get(&id) {
                _ if selected.len() == MAX_CANDIDATE_COUNT => break,
                Some(candidate) if candidate.attempt_time.elapsed() < RETRY_INTERVAL => continue,
                Some(candidate) => candidate.ranges.clone(),
                None => list_key_ranges(&store, id).await,
            };
            selected.insert(id, Candidate { ranges, attempt_time: Instant::now() });
        }
        candidates.extend(take_needed_segments(&store, &mut selected).await);
        if !selected.is_empty() {
            release_and_delete(&store, &segments, &selected).await;
        }
        candidates.extend(selected);
        compactor.run_round(&store, &segments, &references).await;
        let interval = MIN_ROUND_INTERVAL * (1 + segments.len() / SEGMENTS_PER_INTERVAL) as u32;
        // Only an entry changes the references, but a segment quiesces with time.
        match candidates.is_empty() && segments.iter().all(is_quiescent) {
            true => store.member.activity.sleep_until_change(interval).await,
            false => store.member.activity.sleep_until_tick(interval).await,
        }
    }
}

/// Removes the segments from `selected` that may have a copy of an unlocated payload, and returns them.
async fn take_needed_segments(
    store: &PayloadStore,
    selected: &mut BTreeMap<SegmentId, Candidate>,
) -> Vec<(SegmentId, Candidate)> {
    // This boot pins the segments with its own copies.
    let earlier = Vec::from_iter(selected.extract_if(.., |id, _| id.boot != store.member.boot));
    if earlier.is_empty() {
        return earlier;
    }
    let Ok(payloads) = EarlierPayloads::collect(store).await else { return earlier };
    let mut needed = Vec::new();
    for (id, candidate) in earlier {
        match payloads.allows_deletion(store, id, &candidate.ranges).await {
            true => drop(selected.insert(id, candidate)),
            false => needed.push((id, candidate)),
        }
    }
    needed
}

/// Scans only the shards that have applied an entry since `scans`. It ignores early commands, so that the
/// state to which a restart returns refers to no deleted segment.
fn collect_references(store: &PayloadStore, scans: &mut ReferenceScans) -> Result<References> {
    let (mut references, mut previous_scans) = (References::new(), std::mem::take(scans));
    for shard in store.replicas.list_data_shards() {
        let position = shard.get_view().stored.get_position();
        let live_bytes = match previous_scans.remove(&shard.id) {
            Some((scan_position, live_bytes)) if scan_position == position => live_bytes,
            _ => {
                let files = list_references(store, &shard.take_stored_snapshot())?.into_iter();
                files.map(|(segment, file)| (segment, file.live_bytes)).collect()
            }
        };
        for (segment, bytes) in &live_bytes {
            references.entry(*segment).or_default().insert(shard.id, *bytes);
        }
        scans.insert(shard.id, (position, live_bytes));
    }
    Ok(references)
}

/// Lists the ranges of the local replicas, and of the shards that own a key in `segment`.
async fn list_key_ranges(store: &PayloadStore, segment: SegmentId) -> Vec<KeyRange> {
    let map = store.member.get_map();
    let mut shards: BTreeSet<ShardId> =
        store.replicas.list_data_shards().iter().map(|s| s.id).collect();
    // A node with a replica of every shard need not read the directory.
    if map.data_shards().any(|(id, _)| !shards.contains(&id)) {
        // These reads run in sequence, so they must not each wait behind the queue of a compaction.
        match store.segments.read_directory(segment, Priority::Repair).await {
            Ok(entries) => {
                shards.extend(entries.iter().map(|e| map.find_shard(e.group.as_bytes())))
            }
            Err(_) => return vec![KeyRange::default()],
        }
    }
    let selected = map.data_shards().filter(|(id, _)| shards.contains(id));
    selected.map(|(_, shard)| shard.range.clone()).collect()
}

/// Returns the fence of the quiescent segments of this boot. `all` must be a listing of all segments.
pub(crate) fn create_fence(store: &PayloadStore, all: &[SegmentSummary]) -> SegmentFence {
    let own_segments = || all.iter().filter(|segment| segment.id.boot == store.member.boot);
    SegmentFence {
        boot: store.member.boot,
        below_sequence: own_segments().map(|segment| segment.id.sequence + 1).max().unwrap_or(0),
        exceptions: own_segments().filter(|s| !is_quiescent(s)).map(|s| s.id.sequence).collect(),
    }
}

async fn release_and_delete(
    store: &Arc<PayloadStore>,
    all: &[SegmentSummary],
    candidates: &BTreeMap<SegmentId, Candidate>,
) {
    let fence = create_fence(store, all);
    let map = store.member.get_map();
    let releases = map.data_shards().filter_map(|(id, shard)| {
        let overlapping = (candidates.iter())
            .filter(|(_, candidate)| candidate.ranges.iter().any(|r| r.overlaps(&shard.range)));
        let required: Vec<SegmentId> = overlapping.map(|(segment, _)| *segment).collect();
        (!required.is_empty()).then(|| request_release(store, id, &shard.range, &fence, required))
    });
    reach_failpoint(store.member.id, "Segment.before_fence").await;
    let refused: BTreeSet<SegmentId> = join_all(releases).await.into_iter().flatten().collect();
    let released: BTreeSet<SegmentId> =
        candidates.keys().copied().filter(|segment| !refused.contains(segment)).collect();
    if released.is_empty() {
        return;
    }
    reach_failpoint(store.member.id, "Segment.before_delete").await;
    // A read may have pinned a segment in the meantime.
    for segment in store.segments.list_segments() {
        if released.contains(&segment.id)
            && is_quiescent(&segment)
            && let Err(error) = store.segments.delete(segment.id).await
        {
            tracing::warn!(segment = ?segment.id, %error, "cannot delete a released segment");
        }
    }
    reach_failpoint(store.member.id, "Segment.after_delete").await;
}

/// Asks `shard` to release `candidates` for all of `expected_range`. Returns the unreleased ones.
async fn request_release(
    store: &Arc<PayloadStore>,
    shard: ShardId,
    expected_range: &KeyRange,
    fence: &SegmentFence,
    mut candidates: Vec<SegmentId>,
) -> Vec<SegmentId> {
    let fence = fence.clone();
    let command =
        Command::ReleaseSegments { node: store.member.id, fence, candidates: candidates.clone() };
    if let Ok(Outcome::Released { range, segments }) = store.replicas.propose(shard, command).await
        && range == *expected_range
    {
        candidates.retain(|segment| !segments.contains(segment));
    }
    candidates
}
