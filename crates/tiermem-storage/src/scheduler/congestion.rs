//! The limit on the background rate of a device that cannot sustain the configured one.
//!
//! A disk with a bandwidth quota is fast up to the quota and stalls above it, so latency gives no
//! warning. The limit therefore remembers the rate at which the device was congested, and returns
//! to it the more slowly, the longer the congestion has recurred. It is dropped when the foreground
//! traffic that shared the device then has ended, as after an import. It does no I/O and reads no
//! clock.

use std::collections::VecDeque;

/// The recent windows among which those with stalls are counted.
const WINDOW_COUNT: usize = 5;
/// The limit after congestion, relative to the traffic during it.
const DECREASE_FACTOR: f64 = 0.7;
/// The time after a decrease in which queues drain.
const DRAIN_SECONDS: f64 = 0.5;
/// The relative growth of the limit each second while the congestion may have another cause.
const INITIAL_GROWTH: f64 = 0.25;
/// Congestion that has recurred for longer is a property of the device, and not one of its episodes. The limit
/// then takes about the excess time to return to the congested rate.
const MAX_EPISODE_SECONDS: f64 = 20.0;
/// Congestion within this time after the end of a limit is a recurrence.
const RECURRENCE_SECONDS: f64 = 3.0;
const MIN_GROWTH: f64 = 0.001;
/// The multiple of the congested rate at which the limit is dropped.
const MAX_RATE_FACTOR: f64 = 1.6;

/// One window of the controller.
#[derive(Clone, Copy)]
pub(super) struct Window {
    pub seconds: f64,
    pub background_bytes: f64,
    /// Smoothed over several windows.
    pub foreground_rate: f64,
    pub permitted_rate: f64,
    /// Foreground operations stalled while background work was running.
    pub has_stalls: bool,
    /// The stalls have the pattern of a quota, which the traffic therefore measures.
    pub is_throttled: bool,
}

struct Limit {
    /// In bytes per second, as are the next two fields.
    rate: f64,
    congested_rate: f64,
    /// The foreground traffic during the congestion.
    foreground_rate: f64,
    growth: f64,
    age_seconds: f64,
}

pub(super) struct CongestionLimit {
    /// The recent windows with stalls that amount to congestion.
    congested_window_count: usize,
    windows: VecDeque<Window>,
    limit: Option<Limit>,
    /// The time for which limits have been tested since the congestion began.
    congestion_seconds: f64,
    /// The time since the last limit was dropped.
    unlimited_seconds: f64,
}

impl CongestionLimit {
    pub fn new(congested_window_count: usize) -> Self {
        Self {
            congested_window_count,
            windows: VecDeque::new(),
            limit: None,
            congestion_seconds: 0.0,
            unlimited_seconds: 0.0,
        }
    }

    /// In bytes per second; infinite without congestion.
    pub fn get_rate(&self) -> f64 {
        self.limit.as_ref().map_or(f64::INFINITY, |limit| limit.rate)
    }

    /// `min_rate` is the value below which the limit never falls.
    pub fn record_window(&mut self, window: Window, min_rate: f64) {
        if let Some(limit) = &mut self.limit {
            limit.age_seconds += window.seconds;
            // A confirmed limit grows only while it is being tested.
            let is_tested = window.background_bytes >= limit.rate * window.seconds / 2.0;
            if is_tested || limit.growth == INITIAL_GROWTH {
                limit.rate *= (1.0 + limit.growth).powf(window.seconds);
                self.congestion_seconds += window.seconds;
            }
            if limit.age_seconds < DRAIN_SECONDS {
                return;
            }
        } else {
            self.unlimited_seconds += window.seconds;
        }
        self.limit.take_if(|limit| {
            let freed_rate = (limit.foreground_rate - window.foreground_rate).max(0.0);
            limit.rate + freed_rate > limit.congested_rate * MAX_RATE_FACTOR
        });
        if self.windows.len() == WINDOW_COUNT {
            self.windows.pop_front();
        }
        self.windows.push_back(window);
        if self.windows.iter().filter(|window| window.has_stalls).count()
            < self.congested_window_count
        {
            return;
        }
        let has_other_cause =
            self.windows.iter().any(|window| window.has_stalls && !window.is_throttled);
        let windows = self.windows.drain(..).skip_while(|window| !window.has_stalls);
        let (bytes, seconds) = windows.fold((0.0, 0.0), |(bytes, seconds), window| {
            (bytes + window.background_bytes, seconds + window.seconds)
        });
        // A stall with another cause also stops background work, so its traffic may be far too low.
        let min_traffic =
            if has_other_cause { window.permitted_rate * DECREASE_FACTOR } else { 0.0 };
        let congested_rate = (bytes / seconds).max(min_traffic).min(self.get_rate());
        if std::mem::take(&mut self.unlimited_seconds) > RECURRENCE_SECONDS {
            self.congestion_seconds = 0.0;
        }
        let return_seconds = (self.congestion_seconds - MAX_EPISODE_SECONDS).max(1.0);
        let growth = (-DECREASE_FACTOR.ln() / return_seconds).clamp(MIN_GROWTH, INITIAL_GROWTH);
        let congested_rate = congested_rate.max(min_rate / DECREASE_FACTOR);
        let rate = congested_rate * DECREASE_FACTOR;
        let foreground_rate = window.foreground_rate;
        self.limit =
            Some(Limit { rate, congested_rate, foreground_rate, growth, age_seconds: 0.0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_ends_with_the_foreground_traffic_that_caused_it() {
        for (later_foreground_rate, expects_limit) in [(200.0, true), (190.0, true), (20.0, false)]
        {
            let mut limit = CongestionLimit::new(1);
            let window = Window {
                seconds: 1.0,
                background_bytes: 40.0,
                foreground_rate: 200.0,
                permitted_rate: 40.0,
                has_stalls: true,
                is_throttled: false,
            };
            limit.record_window(window, 1.0);
            let foreground_rate = later_foreground_rate;
            limit.record_window(Window { foreground_rate, has_stalls: false, ..window }, 1.0);
            let is_limited = limit.get_rate().is_finite();
            assert_eq!(is_limited, expects_limit, "foreground_rate={foreground_rate}");
        }
    }
}
