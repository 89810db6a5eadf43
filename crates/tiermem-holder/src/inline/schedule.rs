//! Decides when a leader has the inline payloads of its shard written back to segments.
//!
//! One write-back costs about as much as a payload-first commit, so it covers many commits. But a
//! payload that is still inline when the index is flushed is written to five index files.
//!
//! The holders read the bytes from their own replicas. A write-back therefore covers only the
//! commits that the leader had applied one poll earlier, which the followers have applied by now.

use std::time::Duration;

/// Exceeds a heartbeat interval, the delay of a lazy voter and that of a follower's apply together.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A write-back starts once this many bytes are inline.
const TARGET_BYTES: u64 = 256 << 10;
/// With fewer bytes it starts after this many polls, which is before the shard becomes idle.
const MAX_POLL_COUNT: u32 = 6;

/// What the leader has applied at one poll.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// The latest version of the shard.
    pub version: u64,
    /// The total size of its inline payloads.
    pub inline_bytes: u64,
}

/// The state between the polls of one shard.
#[derive(Debug, Default)]
pub struct WriteBackSchedule {
    previous: Observation,
    /// The polls that have found inline payloads since the last write-back.
    poll_count: u32,
}

impl WriteBackSchedule {
    /// Returns the version through which payloads are written back now, if any. `has_waiter` tells
    /// that a migration waits for an inline payload.
    pub fn handle_poll(&mut self, current: Observation, has_waiter: bool) -> Option<u64> {
        let previous = std::mem::replace(&mut self.previous, current);
        self.poll_count = if current.inline_bytes == 0 { 0 } else { self.poll_count + 1 };
        let ready_bytes = previous.inline_bytes.min(current.inline_bytes);
        let is_due = has_waiter || ready_bytes >= TARGET_BYTES || self.poll_count > MAX_POLL_COUNT;
        (is_due && ready_bytes > 0).then(|| {
            // After a failure, the next poll finds the same bytes again.
            self.previous.inline_bytes -= ready_bytes;
            self.poll_count = 0;
            previous.version
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Polls once for each size in KiB, with the versions 1, 2, ..., and lists the write-backs.
    fn list_write_backs(inline_kib: &[u64], has_waiter: bool) -> Vec<u64> {
        let mut schedule = WriteBackSchedule::default();
        let polls = (1..).zip(inline_kib).filter_map(|(version, size_kib)| {
            schedule.handle_poll(Observation { version, inline_bytes: size_kib << 10 }, has_waiter)
        });
        polls.collect()
    }

    #[test]
    fn write_back_covers_the_previous_poll_once_it_is_due() {
        let cases: [(_, &[u64], _, &[u64]); 7] = [
            ("nothing is inline", &[0; 10], true, &[]),
            ("one small commit", &[1, 1, 1, 1, 1, 1, 1, 0], false, &[6]),
            ("deleted before it is due", &[1, 1, 1, 1, 0, 1, 1, 1], false, &[]),
            ("steady commits", &[100, 200, 300, 400, 200, 300, 400], false, &[3, 6]),
            ("high rate", &[500, 1000, 1000, 1000], false, &[1, 2, 3]),
            ("failures", &[500, 500, 500, 500], false, &[1, 3]),
            ("a migration waits", &[1, 1, 0], true, &[1]),
        ];
        for (case_name, inline_kib, has_waiter, expected) in cases {
            assert_eq!(list_write_backs(inline_kib, has_waiter), expected, "case: {case_name}");
        }
    }
}
