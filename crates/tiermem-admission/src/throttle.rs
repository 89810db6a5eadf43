//! Steers the capacity for competing work by the latency of the small calls beside it.
//!
//! The baseline is a high percentile of the calls that ran without competing work. Beside such work,
//! each call above a multiple of the baseline lowers the capacity, and each other call raises it. The
//! steps are such that the capacity settles where that multiple is the same percentile.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// One in this many calls is above the percentile.
const TAIL_DIVISOR: usize = 20;
const BASELINE_SAMPLE_COUNT: usize = 512;
/// The baseline is computed again after this many samples.
const BASELINE_BATCH_LENGTH: usize = 32;
const DECREASE_FACTOR: f64 = 0.85;
const INCREASE_FACTOR: f64 = 1.0 + (1.0 - DECREASE_FACTOR) / TAIL_DIVISOR as f64;
/// One stall delays many calls. Within this time, they together lower the capacity only as much as one can.
const DECREASE_INTERVAL: Duration = Duration::from_millis(5);
/// A call far above the tolerated latency lowers the capacity by up to this factor.
const MIN_DECREASE_FACTOR: f64 = 0.5;
/// After this time without a small call, or without competing work, the throttle forgets it.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(1);

/// The kinds of small calls. Each has its own baseline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    /// A read that does not need the archive.
    Read,
    /// A commit.
    Commit,
}

#[derive(Clone, Copy)]
pub(crate) struct ThrottleLimits {
    /// The competing work always gets this capacity.
    pub min_capacity: u64,
    /// The capacity when competing work begins.
    pub initial_capacity: u64,
    pub max_capacity: u64,
    /// The multiple of the baseline that small calls may take.
    pub tolerance: f64,
}

#[derive(Default)]
struct Baseline {
    samples_us: VecDeque<u32>,
    sample_count: usize,
    percentile: Option<Duration>,
}

impl Baseline {
    fn record_latency(&mut self, latency: Duration) {
        if self.samples_us.len() == BASELINE_SAMPLE_COUNT {
            self.samples_us.pop_front();
        }
        self.samples_us.push_back(latency.as_micros().try_into().unwrap_or(u32::MAX));
        self.sample_count += 1;
        if self.sample_count.is_multiple_of(BASELINE_BATCH_LENGTH) {
            let mut samples_us = Vec::from(self.samples_us.clone());
            let index = samples_us.len() - 1 - samples_us.len() / TAIL_DIVISOR;
            let percentile_us = *samples_us.select_nth_unstable(index).1;
            self.percentile = Some(Duration::from_micros(percentile_us.into()));
        }
    }
}

pub(crate) struct Throttle {
    limits: ThrottleLimits,
    capacity: f64,
    /// By [`CallKind`].
    baselines: [Baseline; 2],
    call_time: Option<Instant>,
    contention_time: Option<Instant>,
    decrease_time: Option<Instant>,
    /// The lowest capacity in the `DECREASE_INTERVAL` after `decrease_time`.
    decrease_limit: f64,
    baseline_time: Option<Instant>,
}

/// Whether `time` is less than `duration` before `now`.
fn is_recent(time: Option<Instant>, duration: Duration, now: Instant) -> bool {
    time.is_some_and(|time| now < time + duration)
}

impl Throttle {
    pub fn new(limits: ThrottleLimits) -> Self {
        Self {
            limits,
            capacity: limits.initial_capacity as f64,
            baselines: Default::default(),
            call_time: None,
            contention_time: None,
            decrease_time: None,
            decrease_limit: 0.0,
            baseline_time: None,
        }
    }

    /// Returns `None` while there is no small call to protect.
    pub fn get_capacity(&self, now: Instant) -> Option<u64> {
        is_recent(self.call_time, ACTIVITY_TIMEOUT, now).then_some(self.capacity as u64)
    }

    /// Whether a small call has recently run beside competing work.
    fn is_contended(&self, now: Instant) -> bool {
        is_recent(self.contention_time, ACTIVITY_TIMEOUT, now)
    }

    /// Records a small call that has ended. `is_contended` tells whether competing work ran beside it.
    pub fn record_call(
        &mut self,
        kind: CallKind,
        latency: Duration,
        is_contended: bool,
        now: Instant,
    ) {
        let ThrottleLimits { min_capacity, initial_capacity, max_capacity, tolerance } =
            self.limits;
        self.call_time = Some(now);
        if is_contended {
            self.contention_time = Some(now);
        } else if !self.is_contended(now) {
            self.capacity = initial_capacity as f64;
        }
        let baseline = &mut self.baselines[kind as usize];
        // Calls that stay slow at the lowest capacity have another cause, such as a slower network.
        // They enter the baseline slowly, so that the competing work is not throttled for ever.
        let is_relearning = self.capacity <= min_capacity as f64
            && !is_recent(self.baseline_time, ACTIVITY_TIMEOUT / 2, now);
        let Some(percentile) = baseline.percentile.filter(|_| is_contended && !is_relearning)
        else {
            self.baseline_time = Some(now);
            return baseline.record_latency(latency);
        };
        let tolerated_latency = percentile.mul_f64(tolerance);
        if latency <= tolerated_latency {
            self.capacity = (self.capacity * INCREASE_FACTOR).min(max_capacity as f64);
            return;
        }
        if !is_recent(self.decrease_time, DECREASE_INTERVAL, now) {
            self.decrease_time = Some(now);
            self.decrease_limit = (self.capacity * MIN_DECREASE_FACTOR).max(min_capacity as f64);
        }
        let factor = tolerated_latency.div_duration_f64(latency).min(DECREASE_FACTOR);
        self.capacity = (self.capacity * factor).max(self.decrease_limit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: ThrottleLimits = ThrottleLimits {
        min_capacity: 10,
        initial_capacity: 50,
        max_capacity: 1000,
        tolerance: 2.0,
    };

    /// Runs 100 calls a second for `duration_s`. `compute_latency_us` receives the capacity.
    fn run_calls(
        (throttle, now): &mut (Throttle, Instant),
        duration_s: u64,
        is_contended: bool,
        compute_latency_us: impl Fn(u64) -> u64,
    ) -> u64 {
        for _ in 0..duration_s * 100 {
            *now += Duration::from_millis(10);
            let latency = Duration::from_micros(compute_latency_us(throttle.capacity as u64));
            throttle.record_call(CallKind::Read, latency, is_contended, *now);
        }
        throttle.get_capacity(*now).unwrap()
    }

    fn create_with_baseline_of_1_ms() -> (Throttle, Instant) {
        let mut state = (Throttle::new(LIMITS), Instant::now());
        assert_eq!(run_calls(&mut state, 10, false, |_| 1000), LIMITS.initial_capacity);
        state
    }

    #[test]
    fn capacity_settles_where_calls_take_the_tolerated_time() {
        let cases = [("harmless", 0, 1000..=1000), ("mild", 2, 420..=510), ("strong", 50, 17..=21)];
        for (case_name, delay_us_per_unit, expected) in cases {
            let mut state = create_with_baseline_of_1_ms();
            let capacity =
                run_calls(&mut state, 10, true, |units| 1000 + units * delay_us_per_unit);
            assert!(expected.contains(&capacity), "case: {case_name}, capacity: {capacity}");
        }
    }

    #[test]
    fn usual_tail_of_frequent_calls_does_not_throttle() {
        let (mut throttle, mut now) = create_with_baseline_of_1_ms();
        for index in 0..10_000 {
            now += Duration::from_micros(500);
            let latency = Duration::from_millis(if index % 100 == 0 { 3 } else { 1 });
            throttle.record_call(CallKind::Read, latency, true, now);
        }
        assert_eq!(throttle.get_capacity(now), Some(LIMITS.max_capacity));
    }

    #[test]
    fn unrelated_slowdown_throttles_only_until_it_is_the_baseline() {
        let mut state = create_with_baseline_of_1_ms();
        assert_eq!(run_calls(&mut state, 2, true, |_| 9000), LIMITS.min_capacity);
        assert_eq!(run_calls(&mut state, 60, true, |_| 9000), LIMITS.max_capacity);
    }

    #[test]
    fn throttle_ends_with_the_contention_or_the_calls() {
        let mut state = create_with_baseline_of_1_ms();
        run_calls(&mut state, 2, true, |_| 9000);
        assert_eq!(state.0.get_capacity(state.1 + ACTIVITY_TIMEOUT), None);
        assert_eq!(run_calls(&mut state, 2, false, |_| 1000), LIMITS.initial_capacity);
    }
}
