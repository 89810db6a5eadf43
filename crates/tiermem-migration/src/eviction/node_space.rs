//! What the engines of one node know together about its NVMe space.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_holder::PayloadStore;
use tiermem_placement::eviction::Utilization;
use tiermem_placement::space::{Pressure, count_local_bytes};
use tiermem_proto::{Result, SegmentId};
use tiermem_shard::{Usage, query};
use tokio::time::Instant;

use super::backfill::detect_backfill;
use crate::engine::TICK;
use crate::view::View;

/// Eviction counts garbage as free space unless the node has deleted none for this long.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(20);
/// An estimate of the segment bytes for each live byte after compaction.
const SEGMENT_EXPANSION: f64 = 1.1;

#[derive(Default)]
pub(crate) struct NodeSpace {
    /// The bytes that the admitted, unfinished promotions of all led shards will add to NVMe.
    pub promoting_bytes: AtomicU64,
    /// A sample reads every replica, so all led shards share it for one `TICK`.
    sample: Mutex<Option<Sample>>,
}

struct Sample {
    time: Instant,
    /// The share of this node in the payloads of its shards.
    usage: Usage,
    segments: BTreeSet<SegmentId>,
    /// When this node last deleted a segment, or had no reason to.
    reclaim_time: Instant,
    /// When a shard of this node last had a backfill.
    backfill_time: Option<Instant>,
}

impl Sample {
    fn take(store: &PayloadStore, view: &View, previous: Option<&Self>) -> Result<Self> {
        let mut backfill_time = previous.and_then(|previous| previous.backfill_time);
        let mut usage = Usage::default();
        for shard in store.replicas.list_data_shards() {
            let snapshot = shard.take_snapshot();
            let shard_usage = store.member.check_index(query::get_shard(&snapshot.rows))?.usage;
            let member_count = snapshot.applied.membership.members.len().max(1) as u64;
            usage.fresh_bytes += shard_usage.fresh_bytes / member_count;
            usage.warm_bytes += shard_usage.warm_bytes / member_count;
            let has_backfill =
                detect_backfill(&snapshot.rows, shard_usage.fresh_bytes, &view.get_context());
            if store.member.check_index(has_backfill)? {
                backfill_time = Some(Instant::now());
            }
        }
        // A writer may refill the space at once, so the used bytes do not show a deletion.
        let segments = store.segments.list_segments().iter().map(|summary| summary.id).collect();
        let stalled = previous.filter(|previous| {
            previous.time.elapsed() < RECLAIM_TIMEOUT / 2 && previous.segments.is_subset(&segments)
        });
        let time = Instant::now();
        Ok(Self {
            time,
            usage,
            segments,
            reclaim_time: stalled.map_or(time, |old| old.reclaim_time),
            backfill_time,
        })
    }
}

impl NodeSpace {
    /// Estimates what compaction and uploads would leave of the utilization in `view`. That is
    /// relative to the capacity of this node, because its used bytes differ from those of its peers
    /// while they delete segments. Garbage counts as free: that of a backfill would otherwise send
    /// the groups of other users to the archive.
    pub fn estimate_utilization(
        &self,
        store: &PayloadStore,
        view: &View,
        can_upload: bool,
    ) -> Result<Utilization> {
        let mut guard = self.sample.lock();
        let sample = match guard.take() {
            Some(sample) if sample.time.elapsed() < TICK => guard.insert(sample),
            previous => guard.insert(Sample::take(store, view, previous.as_ref())?),
        };
        if view.get_pressure() < Pressure::High {
            sample.reclaim_time = Instant::now();
        }
        let capacity_bytes = store.segments.usable_bytes().max(1);
        // The estimate anticipates growth, and only the physical utilization corrects that. A backfill
        // and its garbage raise the latter, so only the existing warm copies count meanwhile.
        let has_backfill =
            sample.backfill_time.is_some_and(|time| time.elapsed() < RECLAIM_TIMEOUT);
        let expansion = if has_backfill { 1.0 } else { SEGMENT_EXPANSION };
        let compute_share = |usage| {
            let local_bytes = count_local_bytes(usage, view.policy.warm_copy_count());
            local_bytes as f64 * expansion / capacity_bytes as f64
        };
        let warm_bytes =
            sample.usage.warm_bytes + if has_backfill { 0 } else { sample.usage.fresh_bytes };
        let uploaded_usage =
            if can_upload { Usage { warm_bytes, ..Usage::default() } } else { sample.usage };
        let (physical, live) = (view.utilization, compute_share(sample.usage));
        let is_stalled = sample.reclaim_time.elapsed() >= RECLAIM_TIMEOUT;
        let retained_garbage = if is_stalled { (physical - live).max(0.0) } else { 0.0 };
        let [live, uploaded] = [live, compute_share(uploaded_usage)]
            .map(|share| physical.min(share + retained_garbage));
        Ok(Utilization { physical, live, uploaded, has_backfill })
    }
}
