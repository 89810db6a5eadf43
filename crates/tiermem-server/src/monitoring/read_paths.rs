//! Counts who confirms the leadership for the reads of the pipeline.
//!
//! | Step | What this node has done |
//! |---|---|
//! | `by_leader` | It has answered a read without a condition. |
//! | `by_client` | It has answered a read whose client confirms the term. |
//! | `term_query` | It has answered the query of such a client as a voter. |
//! | `quorum_query` | It has run a round for such a client, which had too few voters. |

use std::time::Duration;

use parking_lot::Mutex;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{IntCounter, IntCounterVec, Opts};
use tokio::time::Instant;

const STEPS: [&str; 4] = ["by_leader", "by_client", "term_query", "quorum_query"];
const WINDOW_DURATION: Duration = Duration::from_millis(100);
/// 1,000 reads/s. Several reads then share each round, while term queries cost the same for each read.
const MAX_WINDOW_READ_COUNT: u32 = 100;

/// Counts the reads of consecutive windows.
#[derive(Default)]
struct ReadRate {
    window_end_time: Option<Instant>,
    read_count: u32,
    /// Two windows after the last read beyond `MAX_WINDOW_READ_COUNT`, so a steady rate leaves no gap.
    busy_end_time: Option<Instant>,
}

impl ReadRate {
    /// Returns whether the node is busy.
    fn record_read(&mut self, now: Instant) -> bool {
        if self.window_end_time.is_none_or(|end_time| now >= end_time) {
            (self.window_end_time, self.read_count) = (Some(now + WINDOW_DURATION), 0);
        }
        self.read_count += 1;
        if self.read_count > MAX_WINDOW_READ_COUNT {
            self.busy_end_time = Some(now + 2 * WINDOW_DURATION);
        }
        self.busy_end_time.is_some_and(|end_time| now < end_time)
    }
}

pub(crate) struct ReadPathMetrics {
    family: IntCounterVec,
    /// The members of `family`, indexed like `STEPS`.
    counters: [IntCounter; STEPS.len()],
    rate: Mutex<ReadRate>,
}

impl Default for ReadPathMetrics {
    fn default() -> Self {
        let help = "Steps that confirm the leadership for the reads of native clients.";
        let options = Opts::new("tiermem_read_confirmations_total", help);
        let family = IntCounterVec::new(options, &["step"]).expect("valid names");
        let counters = STEPS.map(|step| family.with_label_values(&[step]));
        Self { family, counters, rate: Mutex::default() }
    }
}

impl ReadPathMetrics {
    /// Returns `PipelineResponse.is_busy`.
    pub fn record_read(&self, has_condition: bool) -> bool {
        self.counters[usize::from(has_condition)].inc();
        self.rate.lock().record_read(Instant::now())
    }

    pub fn record_term_query(&self, needs_quorum: bool) {
        self.counters[2 + usize::from(needs_quorum)].inc();
    }

    pub fn list_counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        STEPS.into_iter().zip(self.counters.iter().map(IntCounter::get))
    }

    pub(super) fn collect_families(&self) -> Vec<MetricFamily> {
        self.family.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_is_busy_without_gaps_above_the_limit() {
        for (interval_us, expected) in [(2000, 0..0), (1000, 0..0), (500, 100..2000)] {
            let (mut rate, start_time) = (ReadRate::default(), Instant::now());
            let busy_indexes = (0..2000).filter(|index| {
                rate.record_read(start_time + Duration::from_micros(index * interval_us))
            });
            assert!(busy_indexes.eq(expected), "interval_us={interval_us}");
        }
    }
}
