//! Measures how slow the foreground is in these milliseconds. It does no I/O and reads no clock.
//!
//! The reference is the median under the present load, background work included. It needs no quiet
//! period, and the nodes on one disk see the same bursts without any coordination.

use std::time::Duration;

use tokio::time::Instant;

use super::controller::{CLASS_COUNT, LatencyClass};

/// The relative change of a median after one operation. It doubles within 1,400 slow operations.
const MEDIAN_STEP: f64 = 0.0005;
/// The weight of one operation in the slowdown.
const SAMPLE_WEIGHT: f64 = 0.125;
/// Limits the effect of one slow operation.
const MAX_SLOWDOWN: f64 = 8.0;
/// Without an operation for this long, the burst has ended.
const SAMPLE_TTL: Duration = Duration::from_millis(20);
const MIN_LATENCY: Duration = Duration::from_micros(10);

/// A streaming estimate: each sample moves it one step toward that sample.
#[derive(Clone, Copy)]
struct Median {
    seconds: f64,
    sample_count: f64,
}

#[derive(Default)]
pub(super) struct SlowdownTracker {
    medians: [Option<Median>; CLASS_COUNT],
    /// The end of the latest operation, and the slowdown after it.
    latest: Option<(Instant, f64)>,
}

impl SlowdownTracker {
    pub fn record_latency(&mut self, class: LatencyClass, latency: Duration, now: Instant) {
        let seconds = latency.max(MIN_LATENCY).as_secs_f64();
        let median =
            self.medians[class as usize].get_or_insert(Median { seconds, sample_count: 1.0 });
        let ratio = (seconds / median.seconds).min(MAX_SLOWDOWN);
        median.sample_count += 1.0;
        let max_factor = 1.0 + MEDIAN_STEP.max(1.0 / median.sample_count);
        median.seconds *= ratio.clamp(1.0 / max_factor, max_factor);
        let slowdown = self.get_slowdown(now);
        self.latest = Some((now, slowdown + (ratio - slowdown) * SAMPLE_WEIGHT));
    }

    /// The latency of the last few operations over the median of their class.
    pub fn get_slowdown(&self, now: Instant) -> f64 {
        self.latest
            .filter(|(time, _)| now - *time < SAMPLE_TTL)
            .map_or(1.0, |(_, slowdown)| slowdown)
    }
}
