//! The files of deleted segments. A write is faster in blocks that have been written before, and a
//! reused file needs no discard.
//!
//! A file is in one of three states:
//! - *Retained*: it awaits reuse, and does not count as used space.
//! - *Surplus*: it awaits its disposal, but can still be reused. It counts as used space.
//! - *In disposal*: it cannot be reused, and its remaining bytes count as used space. These files are
//!   freed in order. A file with holes starts in this state.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tiermem_proto::SegmentId;
use tokio::time::Instant;

use super::{Catalog, SegmentState};
use crate::scheduler::{DELETION_STEP_BYTES, Priority};

const MAX_RETAINED_COUNT: usize = 8;
/// A spare file still holds deleted payloads, so it is not retained for longer than this.
const RETENTION_TIMEOUT: Duration = Duration::from_secs(30);
/// Uploads defer the disposal of a surplus file for at most this long.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the time for which an erasure waits for deferred disposals.
const MAX_DEFERRED_BYTES: u64 = 4 << 30;

#[derive(Clone, Copy)]
pub(in crate::segment) struct Spare {
    pub id: SegmentId,
    pub length: u64,
    /// The part of `length` that counts as no used space.
    pub hole_bytes: u64,
    deletion_time: Instant,
}

/// The next action of the task that disposes of files.
pub(in crate::segment) enum DisposalAction {
    Free(Spare),
    Wait,
    Stop,
}

/// Each queue starts with its oldest file.
#[derive(Default)]
pub(super) struct Spares {
    retained: VecDeque<Spare>,
    surplus: VecDeque<Spare>,
    surplus_bytes: u64,
    /// The files in disposal that the task has not taken yet.
    disposals: VecDeque<Spare>,
    /// The remaining bytes of the files in disposal, as a range of all such bytes since the start.
    disposal_range: Range<u64>,
    has_disposal_task: bool,
    small_batch_time: Option<Instant>,
}

impl SegmentState {
    fn can_be_reused(&self) -> bool {
        !self.is_excluded_from_reuse && self.hole_bytes == 0
    }
}

impl Catalog {
    /// Whether the file of a segment should become a spare when the segment is deleted.
    pub fn should_keep_file(&self, id: SegmentId) -> bool {
        let Some(state) = self.segments.get(&id) else { return false };
        let is_retained = state.can_be_reused() && self.should_retain(state.length);
        (is_retained || state.length > DELETION_STEP_BYTES) && self.has_space_for_spares()
    }

    fn should_retain(&self, length: u64) -> bool {
        // A segment that was closed early still saves its length in zeros.
        let saves_padding = length > DELETION_STEP_BYTES
            && self.spares.small_batch_time.is_some_and(|time| time.elapsed() < RETENTION_TIMEOUT);
        self.spares.retained.len() < MAX_RETAINED_COUNT
            && (saves_padding || length >= self.options.compute_segment_bytes() / 2)
    }

    /// Records the write of a batch that gets padding unless it overwrites a reused file.
    pub fn record_small_batch(&mut self) {
        self.spares.small_batch_time = Some(Instant::now());
    }

    /// Replaces a segment by a spare.
    pub fn add_spare(&mut self, id: SegmentId) {
        let state = self.segments.get(&id);
        let (length, hole_bytes) = state.map_or((0, 0), |state| (state.length, state.hole_bytes));
        let can_be_reused = state.is_some_and(SegmentState::can_be_reused);
        self.remove_segment(id);
        let spare = Spare { id, length, hole_bytes, deletion_time: Instant::now() };
        if !can_be_reused {
            self.queue_disposal(spare);
        } else if self.should_retain(length) {
            self.spares.retained.push_back(spare);
        } else {
            self.spares.surplus.push_back(spare);
            self.spares.surplus_bytes += length;
            self.used_bytes += length;
        }
    }

    /// Takes the spare that a new segment reuses. Small foreground batches in a new file are padded
    /// with zeros, which doubles their writes, so half of the retained files are kept for them.
    pub fn take_spare_for(&mut self, priority: Priority) -> Option<Spare> {
        match priority == Priority::Foreground
            || self.spares.retained.len() > MAX_RETAINED_COUNT / 2
        {
            true => self.take_spare(),
            false => self.take_surplus_file(),
        }
    }

    /// Takes the oldest file that is not in disposal.
    pub fn take_spare(&mut self) -> Option<Spare> {
        let surplus_time = self.spares.surplus.front().map(|spare| spare.deletion_time);
        let is_oldest =
            |spare: &mut Spare| surplus_time.is_none_or(|time| spare.deletion_time < time);
        self.spares.retained.pop_front_if(is_oldest).or_else(|| self.take_surplus_file())
    }

    /// Takes a spare whose space is needed.
    pub fn take_needed_spare(&mut self) -> Option<Spare> {
        if self.has_space_for_spares() { None } else { self.take_spare() }
    }

    fn take_surplus_file(&mut self) -> Option<Spare> {
        let spare = self.spares.surplus.pop_front()?;
        self.spares.surplus_bytes -= spare.length;
        self.used_bytes -= spare.length;
        Some(spare)
    }

    fn queue_disposal(&mut self, spare: Spare) {
        self.spares.disposals.push_back(spare);
        self.spares.disposal_range.end += spare.length - spare.hole_bytes;
        self.used_bytes += spare.length - spare.hole_bytes;
    }

    pub fn dispose_expired_spares(&mut self) {
        let has_expired = |spare: &mut Spare| spare.deletion_time.elapsed() >= RETENTION_TIMEOUT;
        while let Some(spare) = self.spares.retained.pop_front_if(has_expired) {
            self.queue_disposal(spare);
        }
    }

    pub fn dispose_all_spares(&mut self) {
        while let Some(spare) = self.take_spare() {
            self.queue_disposal(spare);
        }
    }

    /// Whether the caller must start the task that disposes of files.
    pub fn claim_disposal_task(&mut self) -> bool {
        let has_work = !(self.spares.disposals.is_empty() && self.spares.surplus.is_empty());
        has_work && !std::mem::replace(&mut self.spares.has_disposal_task, true)
    }

    /// While the node `is_uploading` and at most half full, surplus files wait for commits to reuse them.
    pub fn plan_disposal(&mut self, is_uploading: bool) -> DisposalAction {
        if self.spares.disposals.is_empty()
            && let Some(&oldest) = self.spares.surplus.front()
        {
            if is_uploading
                && oldest.deletion_time.elapsed() < DEFERRAL_TIMEOUT
                && self.spares.surplus_bytes <= MAX_DEFERRED_BYTES
                && self.used_bytes <= self.get_available_bytes(Priority::Foreground)
            {
                return DisposalAction::Wait;
            }
            self.take_surplus_file();
            self.queue_disposal(oldest);
        }
        self.spares.has_disposal_task = !self.spares.disposals.is_empty();
        self.spares.disposals.pop_front().map_or(DisposalAction::Stop, DisposalAction::Free)
    }

    pub fn record_freed_bytes(&mut self, bytes: u64) {
        self.spares.disposal_range.start += bytes;
        self.used_bytes -= bytes;
    }

    /// The remaining bytes of the files in disposal, as a range of all such bytes since the start.
    pub fn get_pending_disposal(&self) -> Range<u64> {
        self.spares.disposal_range.clone()
    }

    pub fn get_retained_bytes(&self) -> u64 {
        self.spares.retained.iter().map(|spare| spare.length).sum()
    }

    pub fn has_space_for_spares(&self) -> bool {
        let Spares { surplus_bytes, disposal_range: Range { start, end }, .. } = self.spares;
        self.get_available_bytes(Priority::Foreground)
            > self.get_retained_bytes() + surplus_bytes + (end - start)
    }
}
