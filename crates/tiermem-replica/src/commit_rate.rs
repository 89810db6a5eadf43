//! Detects that a node leads so many commits that their CPU time matters more than their latency.
//!
//! No guarantee depends on the result. See `journal/design/saturation.md`.

use std::time::Duration;

use tokio::time::Instant;

const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// 1,600 commits/s. Far below that rate, payload-first commits form too small batches to save CPU time.
const MAX_WINDOW_COMMIT_COUNT: u32 = 800;

/// Counts the commits of all led shards in consecutive windows.
#[derive(Debug, Default)]
pub(crate) struct CommitRate {
    window_end_time: Option<Instant>,
    commit_count: u32,
    /// Two windows after the last commit beyond `MAX_WINDOW_COMMIT_COUNT`, so a steady rate leaves no gap.
    high_rate_end_time: Option<Instant>,
}

impl CommitRate {
    pub fn record_commit(&mut self, now: Instant) {
        if self.window_end_time.is_none_or(|end_time| now >= end_time) {
            (self.window_end_time, self.commit_count) = (Some(now + WINDOW_DURATION), 0);
        }
        self.commit_count += 1;
        if self.commit_count > MAX_WINDOW_COMMIT_COUNT {
            self.high_rate_end_time = Some(now + 2 * WINDOW_DURATION);
        }
    }

    pub fn is_high(&self, now: Instant) -> bool {
        self.high_rate_end_time.is_some_and(|end_time| now < end_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_is_high_without_gaps_above_the_limit_and_for_a_second_afterwards() {
        // (name, commits in each millisecond of the first 3 s, the milliseconds with a high rate)
        let cases = [
            ("no commits", 0, 0..0),
            ("1,000 commits/s", 1, 0..0),
            ("2,000 commits/s", 2, 400..3999),
            ("10,000 commits/s", 10, 80..3999),
        ];
        for (case_name, commit_count, expected) in cases {
            let (mut rate, start_time) = (CommitRate::default(), Instant::now());
            let high_rate_times_ms = (0..6000).filter(|&time_ms| {
                let now = start_time + Duration::from_millis(time_ms);
                if time_ms < 3000 {
                    (0..commit_count).for_each(|_| rate.record_commit(now));
                }
                rate.is_high(now)
            });
            assert!(high_rate_times_ms.eq(expected), "case: {case_name}");
        }
    }
}
