//! Decides when the scrub reads which segment.
//!
//! Invariant: a segment is due one interval after its last read, whichever others come and go.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tiermem_proto::SegmentId;
use tokio::time::Instant;

pub(crate) struct ScrubSchedule {
    interval: Duration,
    /// The position of the first read among the first segments, modulo their count.
    start_index: usize,
    /// The closed segments with their deadlines, the earliest first.
    queue: VecDeque<(SegmentId, Instant)>,
    /// The segments that the current pass has not read; `None` before the first pass.
    unread: Option<BTreeSet<SegmentId>>,
}

impl ScrubSchedule {
    pub fn new(interval: Duration, start_index: usize) -> Self {
        Self { interval, start_index, queue: VecDeque::new(), unread: None }
    }

    /// Continues with the `deadlines` of an earlier boot. It must precede [`Self::update_segments`].
    pub fn restore_deadlines(&mut self, deadlines: BTreeMap<SegmentId, Instant>) {
        if !deadlines.is_empty() {
            (self.queue, self.start_index) = (deadlines.into_iter().collect(), 0);
            self.queue.make_contiguous().sort_by_key(|(_, deadline)| *deadline);
        }
    }

    pub fn list_deadlines(&self) -> BTreeMap<SegmentId, Instant> {
        self.queue.iter().copied().collect()
    }

    /// Replaces the set of closed segments. Returns whether a pass has ended.
    pub fn update_segments(&mut self, segments: &BTreeSet<SegmentId>, now: Instant) -> bool {
        self.queue.retain(|(id, _)| segments.contains(id));
        let known = BTreeSet::from_iter(self.queue.iter().map(|(id, _)| *id));
        self.queue.extend(segments.difference(&known).map(|id| (*id, now + self.interval)));
        let Some(unread) = &mut self.unread else {
            self.queue.rotate_left(self.start_index % segments.len().max(1));
            self.unread = Some(segments.clone());
            return false;
        };
        unread.retain(|id| segments.contains(id));
        let has_ended = unread.is_empty();
        if has_ended {
            unread.clone_from(segments);
        }
        has_ended
    }

    /// The longest even pause between reads that meets all deadlines, or `None` without a segment.
    pub fn compute_pause(&self, now: Instant) -> Option<Duration> {
        let deadlines = self.queue.iter().map(|(_, deadline)| deadline.duration_since(now));
        deadlines.zip(1..).map(|(duration, read_count)| duration / read_count).min()
    }

    /// Returns the segment to read now. [`Self::compute_pause`] must have returned a pause.
    pub fn take_segment(&mut self, now: Instant) -> SegmentId {
        let (id, _) = self.queue.pop_front().expect("the schedule has a segment");
        self.queue.push_back((id, now + self.interval));
        self.unread.get_or_insert_default().remove(&id);
        id
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, NodeId};

    use super::*;

    #[test]
    fn each_segment_is_read_once_in_each_interval_while_others_come_and_go() {
        let (interval, mut now) = (Duration::from_secs(1000), Instant::now());
        let create_id = |sequence| SegmentId { node: NodeId(1), boot: BootId::default(), sequence };
        let (mut schedule, mut read_times) = (ScrubSchedule::new(interval, 7), BTreeMap::new());
        for sequences in [0..10, 0..100, 5..8, 0..50] {
            let (segments, start_time) = (BTreeSet::from_iter(sequences.map(create_id)), now);
            read_times = BTreeMap::from_iter(
                segments.iter().map(|id| (*id, read_times.get(id).copied().unwrap_or(now))),
            );
            let mut read_count = 0;
            while now - start_time < interval * 7 / 2 {
                schedule.update_segments(&segments, now);
                now += schedule.compute_pause(now).unwrap();
                assert!(read_times.values().all(|time| now - *time <= interval));
                read_times.insert(schedule.take_segment(now), now);
                read_count += 1;
            }
            assert!(read_count <= 5 * segments.len(), "read_count={read_count}");
        }
    }
}
