//! Decides when a leader has the inline payloads of its shard written back to segments.
//!
//! One write-back costs about as much as a payload-first commit, so it covers many commits. But a
//! payload that is still inline when the index is flushed is written to five index files.

use std::time::{Duration, Instant};

/// The leader checks its inline bytes this often while it has any, instead of after each commit.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A write-back starts once this many bytes are inline.
const TARGET_BYTES: u64 = 256 << 10;
/// With fewer bytes it starts after this time, which is before the shard becomes idle.
const MAX_DELAY: Duration = Duration::from_millis(1500);

/// The state between the polls of one shard.
#[derive(Debug, Default)]
pub struct WriteBackSchedule {
    deadline: Option<Instant>,
}

impl WriteBackSchedule {
    /// Returns whether a write-back starts now. `is_requested` tells that a migration waits for it.
    pub fn handle_poll(&mut self, inline_bytes: u64, is_requested: bool, now: Instant) -> bool {
        let deadline = *self.deadline.get_or_insert(now + MAX_DELAY);
        let is_due = is_requested || inline_bytes >= TARGET_BYTES || now >= deadline;
        self.deadline.take_if(|_| is_due || inline_bytes == 0);
        is_due && inline_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_back_starts_by_size_by_age_or_on_request() {
        // The inline KiB at each poll, and the indexes of the polls that start a write-back.
        let cases: [(_, &[u64], _, &[u32]); 6] = [
            ("nothing is inline", &[0; 10], true, &[]),
            ("few commits", &[1; 14], false, &[6, 13]),
            ("deleted before it is due", &[1, 1, 1, 1, 0, 1, 1, 1], false, &[]),
            ("steady commits", &[100, 200, 300, 100, 200, 300], false, &[2, 5]),
            ("high rate", &[500, 500], false, &[0, 1]),
            ("a migration waits", &[1, 0], true, &[0]),
        ];
        for (case_name, inline_kib, is_requested, expected) in cases {
            let (mut schedule, start) = (WriteBackSchedule::default(), Instant::now());
            let polls = (0..).zip(inline_kib).filter(|&(index, size_kib)| {
                schedule.handle_poll(size_kib << 10, is_requested, start + POLL_INTERVAL * index)
            });
            assert_eq!(
                Vec::from_iter(polls.map(|(index, _)| index)),
                expected,
                "case: {case_name}"
            );
        }
    }
}
