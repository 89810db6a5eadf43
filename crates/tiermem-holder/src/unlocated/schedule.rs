//! Decides when a leader commits the locations of the payloads of its shard.
//!
//! One round costs about as much as a payload-first commit, so it covers many commits. But until it
//! ends, their segments stay pinned, and a lost copy is not replaced.

use std::time::{Duration, Instant};

/// The leader checks its unlocated bytes this often while it has any, instead of after each commit.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A round starts once this many bytes are unlocated.
const TARGET_BYTES: u64 = 256 << 10;
/// With fewer bytes it starts after this time, which is before the shard becomes idle.
const MAX_DELAY: Duration = Duration::from_millis(1500);

/// The state between the polls of one shard.
#[derive(Debug, Default)]
pub struct LocatorSchedule {
    deadline: Option<Instant>,
}

impl LocatorSchedule {
    /// Returns whether a round starts now. `is_requested` tells that other work waits for it.
    pub fn handle_poll(&mut self, unlocated_bytes: u64, is_requested: bool, now: Instant) -> bool {
        let deadline = *self.deadline.get_or_insert(now + MAX_DELAY);
        let is_due = is_requested || unlocated_bytes >= TARGET_BYTES || now >= deadline;
        self.deadline.take_if(|_| is_due || unlocated_bytes == 0);
        is_due && unlocated_bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_starts_by_size_by_age_or_on_request() {
        // The unlocated KiB at each poll, and the indexes of the polls that start a round.
        let cases: [(_, &[u64], _, &[u32]); 6] = [
            ("nothing is unlocated", &[0; 10], true, &[]),
            ("few commits", &[1; 14], false, &[6, 13]),
            ("deleted before it is due", &[1, 1, 1, 1, 0, 1, 1, 1], false, &[]),
            ("steady commits", &[100, 200, 300, 100, 200, 300], false, &[2, 5]),
            ("high rate", &[500, 500], false, &[0, 1]),
            ("a migration waits", &[1, 0], true, &[0]),
        ];
        for (case_name, unlocated_kib, is_requested, expected) in cases {
            let (mut schedule, start) = (LocatorSchedule::default(), Instant::now());
            let polls = (0..).zip(unlocated_kib).filter(|&(index, size_kib)| {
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
