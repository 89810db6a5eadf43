//! Decides which segments get a pass, and when. It does no I/O.
//!
//! A pass reads a directory and syncs a record, whatever it frees. A round therefore has a bounded number of
//! passes, for the segments with the most dropped bytes, so each pass frees more as the load rises.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::{SegmentId, ShardId};
use tiermem_shard::DroppedCopy;
use tiermem_storage::segment::SegmentSummary;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::pins::HOLD_PERIOD;

const MAX_PASS_COUNT: usize = 16;
/// A pass needs dropped copies of the size of the segment divided by this.
const MIN_GAIN_DIVISOR: u64 = 256;
/// It doubles with each incomplete pass. The first retry usually follows the commit of a fence.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The compactor takes over after this many incomplete passes in a row, which take about 50 s.
const MAX_ATTEMPT_COUNT: u32 = 10;
/// The longest time for which compaction waits for a pass.
const PASS_TIMEOUT: Duration = Duration::from_secs(30);

/// The payloads of one segment that are checked together.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Pass {
    pub segment: SegmentId,
    /// Those of the dropped copies.
    pub offsets: BTreeSet<u64>,
    /// All payloads are checked.
    pub is_search: bool,
}

#[derive(Default)]
struct Request {
    /// The size of each dropped copy by its offset, and the earliest time of its pass.
    copies: BTreeMap<u64, (u32, Instant)>,
    is_search: bool,
    /// When it became large enough for a pass.
    due_time: Option<Instant>,
    attempt_count: u32,
    retry_time: Option<Instant>,
}

impl Request {
    fn get_bytes(&self) -> u64 {
        match self.is_search {
            true => u64::MAX,
            false => self.copies.values().map(|(size, _)| u64::from(*size)).sum(),
        }
    }

    fn list_ready_offsets(&self, now: Instant) -> impl Iterator<Item = u64> {
        self.copies.iter().filter(move |(_, (_, time))| *time <= now).map(|(offset, _)| *offset)
    }
}

/// The segments that may have large payloads without references. A restart loses it, and the compactor then
/// requests searches.
#[derive(Default)]
pub(crate) struct HoleQueue {
    requests: Mutex<BTreeMap<SegmentId, Request>>,
    request_signal: Notify,
    /// The shards to which a fence is being proposed.
    pub(super) fencing_shards: Mutex<BTreeSet<ShardId>>,
}

impl HoleQueue {
    /// A deleted payload waits until the reads that began before its deletion hold its segment.
    pub(super) fn add_copy(&self, copy: &DroppedCopy) {
        let time = Instant::now() + if copy.is_deleted { HOLD_PERIOD } else { Duration::ZERO };
        self.requests
            .lock()
            .entry(copy.segment)
            .or_default()
            .copies
            .insert(copy.offset, (copy.size, time));
        self.request_signal.notify_one();
    }

    /// Has the next pass of `segment` check all its payloads.
    pub fn request_search(&self, segment: SegmentId) {
        self.requests.lock().entry(segment).or_default().is_search = true;
        self.request_signal.notify_one();
    }

    /// The most that the coming passes free in `segment`; 0 if they are overdue.
    pub fn get_pending_bytes(&self, segment: SegmentId) -> u64 {
        let is_on_time = |r: &&Request| r.due_time.is_none_or(|time| time.elapsed() < PASS_TIMEOUT);
        self.requests.lock().get(&segment).filter(is_on_time).map_or(0, Request::get_bytes)
    }

    pub(super) async fn wait_for_requests(&self) {
        if self.requests.lock().values().all(|request| request.due_time.is_none()) {
            self.request_signal.notified().await;
        }
    }

    /// Selects the passes of one round among `segments`, which are all segments in ID order.
    pub(super) fn plan_passes(
        &self,
        segments: &[SegmentSummary],
        is_unused: fn(&SegmentSummary) -> bool,
    ) -> Vec<Pass> {
        let (now, mut requests, mut ready) = (Instant::now(), self.requests.lock(), Vec::new());
        requests.retain(|id, request| {
            let Ok(index) = segments.binary_search_by_key(id, |segment| segment.id) else {
                return false;
            };
            let bytes = request.get_bytes();
            if bytes >= segments[index].physical_bytes / MIN_GAIN_DIVISOR {
                request.due_time.get_or_insert(now);
            }
            if request.due_time.is_some()
                && is_unused(&segments[index])
                && request.retry_time.is_none_or(|time| time <= now)
                && (request.is_search || request.list_ready_offsets(now).next().is_some())
            {
                ready.push((Reverse(bytes), *id));
            }
            true
        });
        ready.sort_unstable();
        let create_pass = |(_, segment)| {
            let request = &requests[&segment];
            Pass {
                segment,
                offsets: request.list_ready_offsets(now).collect(),
                is_search: request.is_search,
            }
        };
        ready.into_iter().take(MAX_PASS_COUNT).map(create_pass).collect()
    }

    pub(super) fn finish_pass(&self, pass: Pass, is_complete: bool) {
        let mut requests = self.requests.lock();
        let Some(request) = requests.get_mut(&pass.segment) else { return };
        request.attempt_count += 1;
        if !is_complete && request.attempt_count < MAX_ATTEMPT_COUNT {
            request.retry_time =
                Some(Instant::now() + RETRY_DELAY * (1 << (request.attempt_count - 1)));
            return;
        }
        let mut copies = std::mem::take(&mut request.copies);
        copies.retain(|offset, _| !pass.offsets.contains(offset));
        *request = Request {
            copies,
            is_search: request.is_search && !pass.is_search,
            ..Request::default()
        };
        match request.get_bytes() {
            0 => drop(requests.remove(&pass.segment)),
            _ => self.request_signal.notify_one(),
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, NodeId};

    use super::*;

    const SEGMENT_BYTES: u64 = 64 << 20;
    const MIN_GAIN_BYTES: u32 = (SEGMENT_BYTES / MIN_GAIN_DIVISOR) as u32;

    fn create_id(sequence: u64) -> SegmentId {
        SegmentId { node: NodeId(1), boot: BootId::default(), sequence }
    }

    fn add_copy(queue: &HoleQueue, sequence: u64, offset: u64, size: u32) {
        queue.add_copy(&DroppedCopy {
            segment: create_id(sequence),
            offset,
            size,
            is_deleted: false,
        });
    }

    fn plan_passes(queue: &HoleQueue) -> Vec<Pass> {
        let create_summary = |sequence| SegmentSummary {
            id: create_id(sequence),
            physical_bytes: SEGMENT_BYTES,
            hole_bytes: 0,
            lifetime: None,
            is_open: false,
            is_pinned: false,
            idle_time: Duration::MAX,
            write_idle_time: Duration::MAX,
        };
        queue.plan_passes(&Vec::from_iter((0..100).map(create_summary)), |_| true)
    }

    #[tokio::test(start_paused = true)]
    async fn round_has_the_searches_and_the_largest_requests() {
        let queue = HoleQueue::default();
        (1..=100)
            .for_each(|sequence| add_copy(&queue, sequence, 0, MIN_GAIN_BYTES + sequence as u32));
        queue.request_search(create_id(0));
        let sequences =
            Vec::from_iter(plan_passes(&queue).iter().map(|pass| pass.segment.sequence));
        assert_eq!(sequences, Vec::from_iter([0].into_iter().chain((85..100).rev())));
        assert_eq!(queue.get_pending_bytes(create_id(100)), 0, "the segment has been deleted");
    }

    #[tokio::test(start_paused = true)]
    async fn small_request_waits_for_more_copies_and_a_pass_keeps_later_ones() {
        let queue = HoleQueue::default();
        add_copy(&queue, 1, 0, MIN_GAIN_BYTES - 1);
        assert_eq!(plan_passes(&queue), []);
        add_copy(&queue, 1, 1 << 20, 1);
        let pass = plan_passes(&queue).remove(0);
        assert_eq!(pass.offsets, [0, 1 << 20].into());
        add_copy(&queue, 1, 2 << 20, 7);
        queue.finish_pass(pass, true);
        assert_eq!(queue.get_pending_bytes(create_id(1)), 7);
    }

    #[tokio::test(start_paused = true)]
    async fn failing_passes_end_and_delay_compaction_for_a_bounded_time() {
        let (queue, start_time, mut pass_count) = (HoleQueue::default(), Instant::now(), 0);
        queue.request_search(create_id(1));
        for _ in 0..600 {
            for pass in plan_passes(&queue) {
                queue.finish_pass(pass, false);
                pass_count += 1;
            }
            assert_eq!(
                queue.get_pending_bytes(create_id(1)) > 0,
                start_time.elapsed() < PASS_TIMEOUT
            );
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(pass_count, MAX_ATTEMPT_COUNT);
    }
}
