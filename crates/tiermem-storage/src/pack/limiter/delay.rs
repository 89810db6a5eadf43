//! Tells a standing queue at a service from its usual latency and from single slow requests.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// The tolerated queueing delay is the unloaded latency, up to this bound, plus the margin.
const MAX_TOLERATED_DELAY: Duration = Duration::from_secs(1);
/// It covers the scheduling delays of the node, which dominate the latency of a nearby service.
const DELAY_MARGIN: Duration = Duration::from_millis(50);
/// If all nodes start together, even the fastest request has waited in a long queue. This bound keeps that
/// queue far below the timeouts.
const MAX_UNLOADED_LATENCY: Duration = Duration::from_secs(5);
/// A minimum counts for one or two of these periods. A lasting change of the latency is then normal.
const BASELINE_PERIOD: Duration = Duration::from_secs(60);

/// The latency and the bytes of the fastest request, by the binary logarithm of its bytes.
type Minimums = BTreeMap<u32, (Duration, u64)>;

/// The unloaded latency of the requests in one direction.
#[derive(Default)]
pub(super) struct Baseline {
    period_start: Option<Instant>,
    /// Those of the previous and of the current period.
    minimums: [Minimums; 2],
}

impl Baseline {
    pub fn record_latency(&mut self, now: Instant, latency: Duration, bytes: u64) {
        if now - *self.period_start.get_or_insert(now) >= BASELINE_PERIOD {
            self.minimums = [std::mem::take(&mut self.minimums[1]), Minimums::new()];
            self.period_start = Some(now);
        }
        let sample = (latency, bytes.max(1));
        let minimum = self.minimums[1].entry(sample.1.ilog2()).or_insert(sample);
        *minimum = sample.min(*minimum);
    }

    /// The queueing delay in `latency`, as a multiple of the tolerated one. The unloaded latency grows
    /// with the bytes, at most in proportion, so each minimum bounds it for every size.
    pub fn compute_relative_delay(&self, latency: Duration, bytes: u64) -> f64 {
        let bounds = self
            .minimums
            .iter()
            .flat_map(BTreeMap::values)
            .map(|(latency, size)| latency.mul_f64((bytes as f64 / *size as f64).max(1.0)));
        let unloaded = bounds.min().unwrap_or(latency).min(MAX_UNLOADED_LATENCY);
        let tolerated = unloaded.min(MAX_TOLERATED_DELAY) + DELAY_MARGIN;
        latency.saturating_sub(unloaded).div_duration_f64(tolerated)
    }
}

/// What one request shows about the queue of a service.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum DelaySignal {
    /// The relative delay, which is at most 1.
    Tolerable(f64),
    /// The request was slow, but that may be the tail of the latency or the end of a stall.
    Inconclusive,
    /// The relative delay, which has been above 1 for a whole round trip.
    Congested(f64),
}

/// Detects a standing queue: every request is slow, from the end of one to that of a later one.
#[derive(Default)]
pub(super) struct QueueDetector {
    first_slow_time: Option<Instant>,
}

impl QueueDetector {
    pub fn classify_delay(&mut self, now: Instant, start_time: Instant, delay: f64) -> DelaySignal {
        if delay <= 1.0 {
            self.first_slow_time = None;
            return DelaySignal::Tolerable(delay);
        }
        match start_time >= *self.first_slow_time.get_or_insert(now) {
            true => DelaySignal::Congested(delay),
            false => DelaySignal::Inconclusive,
        }
    }
}
