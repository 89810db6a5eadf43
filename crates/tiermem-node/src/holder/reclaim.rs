//! Deletes segments under the deletion rule.
//!
//! The local replicas only suggest which segments are unreferenced. A segment is deleted once
//! committed releases cover every key that it may hold: for a segment of this boot, the ranges of
//! all shards that this boot has served; for an older one, all keys, since the disk may have lost
//! the record of what it served.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{KeyRange, Result, SegmentId, ShardId};
use tiermem_shard::{Command, Outcome, SegmentFence};
use tiermem_storage::segment::SegmentSummary;
use tokio::time::Instant;

use super::compaction::Compactor;
use super::{list_data_shards, list_references, propose};
use crate::data::HOLD_PERIOD;
use crate::node::Node;

const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Keeps the cost of the rounds constant as the number of segments grows.
const ROUND_INTERVAL_PER_SEGMENT: Duration = Duration::from_millis(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CANDIDATE_COUNT: usize = 1024;

/// The live bytes of each shard in each referenced segment.
pub(super) type References = BTreeMap<SegmentId, BTreeMap<ShardId, u64>>;

pub(super) fn is_settled(segment: &SegmentSummary) -> bool {
    !segment.is_open && segment.idle_time >= HOLD_PERIOD
}

pub(super) async fn run(node: Arc<Node>) {
    let mut compactor = Compactor::default();
    let mut attempt_times: BTreeMap<SegmentId, Instant> = BTreeMap::new();
    loop {
        let segments = node.segments.list_segments();
        let Ok(references) = collect_references(&node) else { return };
        attempt_times.retain(|_, time| time.elapsed() < RETRY_INTERVAL);
        let unreferenced =
            segments.iter().filter(|s| is_settled(s) && !references.contains_key(&s.id));
        let candidates: Vec<SegmentId> = unreferenced
            .map(|segment| segment.id)
            .filter(|id| !attempt_times.contains_key(id))
            .take(MAX_CANDIDATE_COUNT)
            .collect();
        attempt_times.extend(candidates.iter().map(|id| (*id, Instant::now())));
        if !candidates.is_empty() {
            release_and_delete(&node, &segments, candidates).await;
        }
        compactor.run_round(&node, &segments, &references).await;
        let interval = MIN_ROUND_INTERVAL + ROUND_INTERVAL_PER_SEGMENT * segments.len() as u32;
        tokio::time::sleep(interval).await;
    }
}

fn collect_references(node: &Node) -> Result<References> {
    let mut references = References::new();
    for shard in list_data_shards(node) {
        for (segment, file) in list_references(node, &shard.take_snapshot())? {
            references.entry(segment).or_default().insert(shard.id, file.live_bytes);
        }
    }
    Ok(references)
}

async fn release_and_delete(node: &Arc<Node>, all: &[SegmentSummary], candidates: Vec<SegmentId>) {
    let own_segments = || all.iter().filter(|segment| segment.id.boot == node.boot);
    let fence = SegmentFence {
        boot: node.boot,
        below_sequence: own_segments().map(|segment| segment.id.sequence + 1).max().unwrap_or(0),
        exceptions: own_segments().filter(|s| !is_settled(s)).map(|s| s.id.sequence).collect(),
    };
    let map = node.get_map();
    let served_shards = node.served_ranges.list_shards(&map);
    let is_required = |segment: &SegmentId, shard: ShardId| {
        segment.boot != node.boot || served_shards.contains(&shard)
    };
    let required: Vec<(ShardId, &KeyRange)> = (map.data_shards())
        .filter(|(id, _)| candidates.iter().any(|segment| is_required(segment, *id)))
        .map(|(id, shard)| (id, &shard.range))
        .collect();
    let command = Command::ReleaseSegments { node: node.id, fence, candidates: candidates.clone() };
    reach_failpoint(node.id, "Segment.before_fence").await;
    let outcomes =
        join_all(required.iter().map(|(id, _)| propose(node, *id, command.clone()))).await;

    let mut released: BTreeSet<SegmentId> = candidates.into_iter().collect();
    for ((shard, required_range), outcome) in required.into_iter().zip(outcomes) {
        let covered = match outcome {
            Ok(Outcome::Released { range, segments }) if range == *required_range => segments,
            _ => Vec::new(),
        };
        released.retain(|segment| !is_required(segment, shard) || covered.contains(segment));
    }
    if released.is_empty() {
        return;
    }
    reach_failpoint(node.id, "Segment.before_delete").await;
    // A read may have pinned a segment in the meantime.
    for segment in node.segments.list_segments() {
        if released.contains(&segment.id)
            && is_settled(&segment)
            && let Err(error) = node.segments.delete(segment.id).await
        {
            tracing::warn!(segment = ?segment.id, %error, "cannot delete a released segment");
        }
    }
    reach_failpoint(node.id, "Segment.after_delete").await;
}
