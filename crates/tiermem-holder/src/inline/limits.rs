//! Decides whether a commit carries its payloads in its entry, or writes them to segments first.
//!
//! An inline commit takes one round and one fsync on each voter, but its bytes are written to five
//! logs and then to three segments. No guarantee depends on this decision. See
//! `journal/design/one-round-commit.md` for the measurements behind the limits.

use std::time::{Duration, Instant};

/// Above this rate of small commits on one leader, they share their fsyncs anyway, and the five
/// further copies would only cost bandwidth and the memory of the logs.
const MAX_BYTES_PER_WINDOW: u64 = 4 << 20;
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// Bounds the payload bytes in the rows of one shard while its write-back is slow or fails.
const MAX_SHARD_BYTES: u64 = 2 * MAX_BYTES_PER_WINDOW;
/// A lazy voter may lag by this much in normal operation.
const MIN_LAG_LIMIT_BYTES: u64 = 256 << 10;

/// The state of a shard that limits its inline payloads, as its leader sees it.
#[derive(Clone, Copy, Debug)]
pub struct InlineUsage {
    /// The inline payloads that have been proposed and not written back.
    pub inline_bytes: u64,
    /// The least free space among the three responsive holders with the most; 0 without three.
    pub available_bytes: u64,
    /// The number of shards that compete for the space of a holder.
    pub shard_count: u64,
    /// The size of the entries that the slowest member lacks.
    pub lag_bytes: u64,
    /// `cluster.log_retention`.
    pub log_retention_bytes: u64,
}

impl InlineUsage {
    /// Whether the shard can take `commit_bytes` further inline bytes.
    ///
    /// An acknowledged payload can no longer be refused, so its write-back must find space. Near a
    /// full tier, commits therefore write their copies first, which yields an exact `TIER_FULL`.
    /// They also do so while a member lags, because inline bytes would soon displace the entries
    /// that it needs, and force a snapshot.
    pub fn has_capacity(&self, commit_bytes: u64) -> bool {
        let space_limit = self.available_bytes / (2 * self.shard_count.max(1));
        self.inline_bytes + commit_bytes <= space_limit.min(MAX_SHARD_BYTES)
            && self.lag_bytes <= (self.log_retention_bytes / 2).max(MIN_LAG_LIMIT_BYTES)
    }
}

/// Measures the bytes of the small commits that one node leads, on either path.
#[derive(Debug, Default)]
pub struct CommitRate {
    window_end: Option<Instant>,
    window_bytes: u64,
    previous_window_bytes: u64,
}

impl CommitRate {
    /// Counts a commit, and returns whether the rate allows it to be inline. Above the limit none
    /// is, because a mix of both paths would pay for the fsyncs of both.
    pub fn record_commit(&mut self, commit_bytes: u64, now: Instant) -> bool {
        if self.window_end.is_none_or(|end| now >= end) {
            let is_adjacent = self.window_end.is_some_and(|end| now < end + RATE_WINDOW);
            self.previous_window_bytes = if is_adjacent { self.window_bytes } else { 0 };
            (self.window_end, self.window_bytes) = (Some(now + RATE_WINDOW), 0);
        }
        self.window_bytes += commit_bytes;
        self.window_bytes.max(self.previous_window_bytes) <= MAX_BYTES_PER_WINDOW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_limit_selects_the_payload_first_path() {
        let idle = InlineUsage {
            inline_bytes: 0,
            available_bytes: 1 << 40,
            shard_count: 10,
            lag_bytes: 0,
            log_retention_bytes: 8 << 20,
        };
        let cases = [
            ("idle", idle, true),
            ("stalled write-back", InlineUsage { inline_bytes: MAX_SHARD_BYTES, ..idle }, false),
            ("just enough space", InlineUsage { available_bytes: 20_000, ..idle }, true),
            ("nearly full", InlineUsage { available_bytes: 19_999, ..idle }, false),
            ("short lag", InlineUsage { lag_bytes: 4 << 20, ..idle }, true),
            ("long lag", InlineUsage { lag_bytes: 5 << 20, ..idle }, false),
            ("lazy voter", InlineUsage { lag_bytes: 1000, log_retention_bytes: 0, ..idle }, true),
        ];
        for (case_name, usage, expected) in cases {
            assert_eq!(usage.has_capacity(1000), expected, "case: {case_name}");
        }
    }

    #[test]
    fn high_rate_suspends_inline_commits_until_a_window_is_below_the_limit() {
        let (mut rate, start) = (CommitRate::default(), Instant::now());
        // The time in ms, the size in MiB, and whether the commit is inline.
        let commits = [
            (0, 3, true),
            (500, 3, false),
            (1000, 1, false),
            (2000, 1, true),
            (2500, 20, false),
            (4000, 1, true),
        ];
        for (time_ms, size_mib, expected) in commits {
            let now = start + Duration::from_millis(time_ms);
            assert_eq!(rate.record_commit(size_mib << 20, now), expected, "time_ms={time_ms}");
        }
    }
}
