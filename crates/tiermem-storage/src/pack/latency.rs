//! Estimates of the time to the first byte of a GET.
//!
//! Hedging follows the latest samples. Placement gets the median of the p99s of many windows, so a
//! spike changes it only by lasting for half of them. Failed requests are not samples.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const MIN_WINDOW_DURATION: Duration = Duration::from_secs(20);
const MIN_WINDOW_SAMPLES: usize = 50;
const MAX_WINDOW_SAMPLES: usize = 4096;
const MIN_WINDOW_COUNT: usize = 5;
const MAX_WINDOW_COUNT: usize = 45;
/// While the latency is unknown or changing, a node that has no sample for this long probes.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the samples agree with the estimate, which costs $0.12 a month. It is just below
/// the interval of the availability probes, which these probes therefore replace.
const STEADY_PROBE_INTERVAL: Duration = Duration::from_secs(9);
/// A sample agrees with the estimate if it is within this factor of the usual median.
const MAX_STEADY_DEVIATION: f64 = 1.5;

/// The hedge delay is recomputed from each batch of this many samples.
const HEDGE_BATCH_SAMPLES: usize = 64;
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(250);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);

pub(super) struct LatencyTracker {
    /// The time of the latest sample or probe.
    sample_time: Option<Instant>,
    window_start: Option<Instant>,
    window_samples: Vec<Duration>,
    /// The median and the p99 of each recent window.
    windows: VecDeque<[Duration; 2]>,
    /// The medians of both over `windows`, once there are enough.
    estimate: Option<[Duration; 2]>,
    probe_interval: Duration,
    hedge_samples: Vec<Duration>,
    hedge_delay: Duration,
}

impl Default for LatencyTracker {
    fn default() -> Self {
        Self {
            sample_time: None,
            window_start: None,
            window_samples: Vec::new(),
            windows: VecDeque::new(),
            estimate: None,
            probe_interval: PROBE_INTERVAL,
            hedge_samples: Vec::new(),
            hedge_delay: INITIAL_HEDGE_DELAY,
        }
    }
}

fn select_percentile(samples: &mut [Duration], percent: usize) -> Duration {
    *samples.select_nth_unstable((samples.len() * percent).div_ceil(100) - 1).1
}

impl LatencyTracker {
    /// Whether a probe is due. Of concurrent callers, only one gets true. While the node `is_uploading`, its own
    /// traffic would distort a first estimate, so it takes few of those samples then.
    pub fn try_start_probe(&mut self, now: Instant, is_uploading: bool) -> bool {
        let is_deferred = is_uploading && self.estimate.is_none();
        let interval = if is_deferred { STEADY_PROBE_INTERVAL } else { self.probe_interval };
        // The caller tries once in each `PROBE_INTERVAL`, and a sample dates from the end of its GET.
        let min_age = interval - PROBE_INTERVAL / 2;
        let is_due = self.sample_time.is_none_or(|time| now - time >= min_age);
        if is_due {
            self.sample_time = Some(now);
        }
        is_due
    }

    pub fn record_sample(&mut self, now: Instant, latency: Duration) {
        self.sample_time = Some(now);
        let is_steady = self.estimate.is_some_and(|[median, _]| {
            latency.max(median) <= latency.min(median).mul_f64(MAX_STEADY_DEVIATION)
        });
        self.probe_interval = if is_steady { STEADY_PROBE_INTERVAL } else { PROBE_INTERVAL };
        self.hedge_samples.push(latency);
        if self.hedge_samples.len() == HEDGE_BATCH_SAMPLES {
            // A hedge itself takes about the median, so it rarely wins if it starts earlier than
            // twice the median.
            let median = select_percentile(&mut self.hedge_samples, 50);
            let p90 = select_percentile(&mut self.hedge_samples, 90);
            self.hedge_delay = p90.max(2 * median).max(MIN_HEDGE_DELAY);
            self.hedge_samples.clear();
        }

        let window_start = *self.window_start.get_or_insert(now);
        if self.window_samples.len() < MAX_WINDOW_SAMPLES {
            self.window_samples.push(latency);
        }
        if self.window_samples.len() >= MIN_WINDOW_SAMPLES
            && now - window_start >= MIN_WINDOW_DURATION
        {
            if self.windows.len() == MAX_WINDOW_COUNT {
                self.windows.pop_front();
            }
            let samples = &mut self.window_samples;
            self.windows.push_back([50, 99].map(|percent| select_percentile(samples, percent)));
            let select_median = |index: usize| {
                select_percentile(&mut Vec::from_iter(self.windows.iter().map(|w| w[index])), 50)
            };
            self.estimate =
                (self.windows.len() >= MIN_WINDOW_COUNT).then(|| [0, 1].map(select_median));
            self.window_samples.clear();
            self.window_start = None;
        }
    }

    pub fn get_p99(&self) -> Option<Duration> {
        self.estimate.map(|[_, p99]| p99)
    }

    pub fn get_hedge_delay(&self) -> Duration {
        self.hedge_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_ignores_a_spike_and_follows_a_lasting_change() {
        let phases = [
            ("too few samples", 30, 100, None),
            ("steady", 600, 100, Some(100)),
            ("spike", 180, 3000, Some(100)),
            ("lasting change", 900, 400, Some(400)),
        ];
        let mut tracker = LatencyTracker::default();
        let mut now = Instant::now();
        for (phase_name, duration_s, latency_ms, expected_ms) in phases {
            for _ in 0..duration_s * 10 {
                now += Duration::from_millis(100);
                tracker.record_sample(now, Duration::from_millis(latency_ms));
            }
            let expected = expected_ms.map(Duration::from_millis);
            assert_eq!(tracker.get_p99(), expected, "phase: {phase_name}");
        }
    }

    #[test]
    fn probes_are_frequent_only_until_the_estimate_matches_the_latency() {
        let phases = [
            ("no estimate", 250, 100, 250..251, 100),
            ("steady", 27_000, 100, 2990..3010, 100),
            ("lasting change", 1500, 400, 1100..1250, 400),
        ];
        let (mut tracker, mut now) = (LatencyTracker::default(), Instant::now());
        for (phase_name, duration_s, latency_ms, expected_counts, expected_ms) in phases {
            let (latency, mut probe_count) = (Duration::from_millis(latency_ms), 0);
            for _ in 0..duration_s {
                now += PROBE_INTERVAL;
                if tracker.try_start_probe(now, false) {
                    tracker.record_sample(now + latency, latency);
                    probe_count += 1;
                }
            }
            assert!(expected_counts.contains(&probe_count), "{phase_name}: {probe_count} probes");
            assert_eq!(tracker.get_p99(), Some(Duration::from_millis(expected_ms)), "{phase_name}");
        }
    }

    #[test]
    fn uploads_defer_only_the_probes_for_the_first_estimate() {
        let (mut tracker, mut now) = (LatencyTracker::default(), Instant::now());
        let phases = [(90, true, 100, 10), (240, false, 100, 240), (100, true, 400, 100)];
        for (duration_s, is_uploading, latency_ms, expected_count) in phases {
            let mut probe_count = 0;
            for _ in 0..duration_s {
                now += PROBE_INTERVAL;
                if tracker.try_start_probe(now, is_uploading) {
                    tracker.record_sample(now, Duration::from_millis(latency_ms));
                    probe_count += 1;
                }
            }
            assert_eq!(probe_count, expected_count, "duration_s={duration_s}");
        }
    }
}
