//! Frees large payloads by punching holes, without a rewrite of their neighbors.
//!
//! **The hole rule.** A payload is freed only if its segment is closed, unpinned and not held, and if one
//! state of a local replica meets all these conditions:
//! 1. The log of this node has all its entries, and this boot has rejoined in it.
//! 2. Its cluster version supports holes.
//! 3. Its range has the group of the payload.
//! 4. Its fence covers the segment.
//! 5. No row refers to the payload in this segment, and the payload does not await its locations.
//!
//! A fence only grows, and both halves of a split inherit it, so 5 then holds in every later state. The
//! dropped copies and the requests of the compactor only select where to look. The payloads of a shard
//! without a local replica are left to compaction.
//!
//! | Module | Job |
//! |---|---|
//! | `queue` | Decides which segments get a pass, and when |
//! | `references` | Evaluates the rule on one state of a shard |
//! | `audit` | Finds references to holes, which an accepted loss of data can restore |

mod audit;
mod queue;
mod references;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{Result, SegmentId, ShardId};
use tiermem_shard::{Command, DroppedCopy, SegmentFence};
use tiermem_storage::DirectoryEntry;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{HoleDirectory, Lifetime, SegmentSummary};

pub(crate) use self::audit::{has_referenced_hole, register_calls, report_freed_copy};
pub(crate) use self::queue::HoleQueue;
use self::queue::Pass;
use self::references::{Verdict, select_unreferenced};
use crate::reclaim::{create_fence, is_quiescent};
use crate::store::PayloadStore;

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
const PASS_CONCURRENCY: usize = 8;
/// Such a payload has at least two whole blocks. Only a search finds those below `LARGE_PAYLOAD_BYTES`.
const MIN_PUNCHED_BYTES: u32 = 12 << 10;

impl PayloadStore {
    /// Queues the `copies` on this node. A segment whose payloads are expected to be dropped together is
    /// deleted whole, and its file is reused, unless the compactor requests its first holes.
    pub fn record_dropped_copies(&self, copies: &[DroppedCopy]) {
        let is_mixed = |segment: SegmentSummary| {
            segment.hole_bytes > 0 || matches!(segment.lifetime, None | Some(Lifetime::Long))
        };
        for copy in copies.iter().filter(|copy| copy.segment.node == self.member.id) {
            if self.segments.find_segment(copy.segment).is_some_and(is_mixed)
                && self.can_punch_holes()
            {
                self.holes.add_copy(copy);
            }
        }
    }

    pub(crate) fn can_punch_holes(&self) -> bool {
        let version = self.member.get_map().extension.cluster_version;
        self.segments.supports_holes()
            && (version.supports(Feature::SEGMENT_HOLES) || is_planted(Bug::HoleBeforeUpgrade))
    }
}

fn is_unused(segment: &SegmentSummary) -> bool {
    is_quiescent(segment)
        || is_planted(Bug::HoleInHeldSegment) && !segment.is_open && !segment.is_pinned
}

pub(crate) async fn run(store: Arc<PayloadStore>) {
    loop {
        store.holes.wait_for_requests().await;
        store.member.activity.sleep_until_tick(ROUND_INTERVAL).await;
        let segments = store.segments.list_segments();
        let passes = store.holes.plan_passes(&segments, is_unused);
        let fence = create_fence(&store, &segments);
        let run_pass = |pass: Pass| {
            let (store, fence) = (&store, &fence);
            async move {
                let result = free_payloads(store, &pass, fence).await;
                if let Err(error) = &result {
                    tracing::debug!(segment = ?pass.segment, %error, "cannot punch holes");
                }
                store.holes.finish_pass(pass, result.unwrap_or(false));
            }
        };
        let passes = Vec::from_iter(passes.into_iter().map(run_pass));
        stream::iter(passes).buffer_unordered(PASS_CONCURRENCY).collect::<()>().await;
    }
}

/// Returns false if a later pass may free more of the payloads of `pass`.
async fn free_payloads(
    store: &Arc<PayloadStore>,
    pass: &Pass,
    fence: &SegmentFence,
) -> Result<bool> {
    let segment = pass.segment;
    if !store.segments.supports_holes() || store.segments.is_compacting(segment) {
        return Ok(true);
    }
    let Some(directory) = store.segments.read_hole_directory(segment, Priority::Demotion).await?
    else {
        return Ok(true);
    };
    let (mut offsets, mut is_complete) = (BTreeSet::new(), true);
    for (id, ShardEntries { candidates, other_bytes }) in group_by_shard(store, pass, &directory) {
        let Some(shard) = store.replicas.get_shard(id).filter(|_| !candidates.is_empty()) else {
            continue;
        };
        reach_failpoint(store.member.id, "Hole.before_snapshot").await;
        let snapshot = match is_planted(Bug::HoleFromEarlyRows) {
            true => shard.take_snapshot(),
            false => shard.take_stored_snapshot(),
        };
        match select_unreferenced(store, &snapshot, segment, &candidates, other_bytes).await? {
            Verdict::Unreferenced(unreferenced) => offsets.extend(unreferenced),
            Verdict::Unfenced => {
                request_fence(store, id, segment, fence);
                is_complete = false;
            }
            Verdict::Unknown => is_complete = false,
        }
    }
    if offsets.is_empty() {
        return Ok(is_complete);
    }
    // A read may have held the segment in the meantime.
    if !store.segments.find_segment(segment).is_some_and(|summary| is_unused(&summary)) {
        return Ok(false);
    }
    store.segments.punch_holes(directory, &offsets).await?;
    Ok(is_complete)
}

/// The payloads of one shard in one segment.
#[derive(Default)]
struct ShardEntries<'a> {
    candidates: Vec<&'a DirectoryEntry>,
    /// The size of the others, except the freed ones.
    other_bytes: u64,
}

fn group_by_shard<'a>(
    store: &PayloadStore,
    pass: &Pass,
    directory: &'a HoleDirectory,
) -> BTreeMap<ShardId, ShardEntries<'a>> {
    let (map, mut shards) = (store.member.get_map(), BTreeMap::<_, ShardEntries>::new());
    let has_lost_holes = directory.has_lost_holes();
    for entry in
        directory.entries.iter().filter(|e| has_lost_holes || !directory.is_freed(&e.extent))
    {
        let shard = shards.entry(map.find_shard(entry.group.as_bytes())).or_default();
        let is_selected =
            has_lost_holes || pass.is_search || pass.offsets.contains(&entry.extent.offset);
        match is_selected && entry.extent.size >= MIN_PUNCHED_BYTES {
            true => shard.candidates.push(entry),
            false => shard.other_bytes += u64::from(entry.extent.size),
        }
    }
    shards
}

/// Proposes `fence` to `shard`, unless an earlier proposal is running, and the fence of the boot of `segment`.
fn request_fence(
    store: &Arc<PayloadStore>,
    shard: ShardId,
    segment: SegmentId,
    fence: &SegmentFence,
) {
    if !store.holes.fencing_shards.lock().insert(shard) {
        return;
    }
    // The release of one segment fences all of an earlier boot. No segment has the sequence 0.
    let candidates = vec![SegmentId { sequence: 0, ..segment }];
    let command =
        Command::ReleaseSegments { node: store.member.id, fence: fence.clone(), candidates };
    let task_store = store.clone();
    store.member.tasks.spawn_background(async move {
        // A later pass reads the result from the local replica.
        let _ = task_store.replicas.propose(shard, command).await;
        task_store.holes.fencing_shards.lock().remove(&shard);
    });
}
