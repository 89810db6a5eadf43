//! Estimates of the time to the first byte of a GET, and the hedging budget.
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
/// A node that has no sample for this long probes. That costs at most $1.04 a month.
pub const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The hedge delay is recomputed from each batch of this many samples.
const HEDGE_BATCH_SAMPLES: usize = 64;
const INITIAL_HEDGE_DELAY: Duration = Duration::from_millis(250);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// Each GET earns one credit, so hedges add at most a tenth to the requests.
const CREDITS_PER_HEDGE: u32 = 10;
const MAX_CREDITS: u32 = 10 * CREDITS_PER_HEDGE;

pub(super) struct LatencyTracker {
    /// The time of the latest sample or probe.
    sample_time: Option<Instant>,
    window_start: Option<Instant>,
    window_samples: Vec<Duration>,
    window_p99s: VecDeque<Duration>,
    hedge_samples: Vec<Duration>,
    hedge_delay: Duration,
    hedge_credits: u32,
}

impl Default for LatencyTracker {
    fn default() -> Self {
        Self {
            sample_time: None,
            window_start: None,
            window_samples: Vec::new(),
            window_p99s: VecDeque::new(),
            hedge_samples: Vec::new(),
            hedge_delay: INITIAL_HEDGE_DELAY,
            hedge_credits: MAX_CREDITS,
        }
    }
}

fn select_percentile(samples: &mut [Duration], percent: usize) -> Duration {
    *samples.select_nth_unstable((samples.len() * percent).div_ceil(100) - 1).1
}

impl LatencyTracker {
    /// Whether a probe is due. Of concurrent callers, only one gets true.
    pub fn try_start_probe(&mut self, now: Instant) -> bool {
        let is_due = self.sample_time.is_none_or(|time| now - time >= PROBE_INTERVAL);
        if is_due {
            self.sample_time = Some(now);
        }
        is_due
    }

    pub fn record_sample(&mut self, now: Instant, latency: Duration) {
        self.sample_time = Some(now);
        self.hedge_credits = (self.hedge_credits + 1).min(MAX_CREDITS);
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
            if self.window_p99s.len() == MAX_WINDOW_COUNT {
                self.window_p99s.pop_front();
            }
            self.window_p99s.push_back(select_percentile(&mut self.window_samples, 99));
            self.window_samples.clear();
            self.window_start = None;
        }
    }

    pub fn get_p99(&self) -> Option<Duration> {
        (self.window_p99s.len() >= MIN_WINDOW_COUNT)
            .then(|| select_percentile(&mut Vec::from(self.window_p99s.clone()), 50))
    }

    pub fn get_hedge_delay(&self) -> Duration {
        self.hedge_delay
    }

    /// Takes one hedge from the budget, if it has one.
    pub fn try_acquire_hedge(&mut self) -> bool {
        let remaining = self.hedge_credits.checked_sub(CREDITS_PER_HEDGE);
        remaining.inspect(|remaining| self.hedge_credits = *remaining).is_some()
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
    fn hedges_are_a_tenth_of_the_requests() {
        let mut tracker = LatencyTracker::default();
        while tracker.try_acquire_hedge() {}
        let hedges = (0..1000).filter(|_| {
            tracker.record_sample(Instant::now(), Duration::from_millis(100));
            tracker.try_acquire_hedge()
        });
        assert_eq!(hedges.count(), 100);
    }
}
