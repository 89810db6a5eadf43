//! A hedge delay that follows a percentile of the latencies that it has seen.

use std::time::Duration;

use tiermem_consensus::TICK_INTERVAL;

/// The share of the requests that take longer than the delay, and so are hedged.
const HEDGED_FRACTION: f64 = 0.05;
/// The relative growth after a late request. A hundred requests without one take a third off.
const STEP: f64 = 0.08;
/// The resolution of the timers.
const MIN_DELAY: Duration = Duration::from_millis(1);

/// It never exceeds [`TICK_INTERVAL`], after which lazy voters get their appends anyway.
#[derive(Clone, Copy, Debug)]
pub struct HedgeDelay(Duration);

impl Default for HedgeDelay {
    fn default() -> Self {
        Self(2 * MIN_DELAY)
    }
}

impl HedgeDelay {
    /// Starts with `delay`.
    pub fn new(delay: Duration) -> Self {
        Self(delay)
    }

    /// The estimate of the 95th percentile.
    pub fn get_delay(self) -> Duration {
        self.0
    }

    /// The two steps cancel out when `HEDGED_FRACTION` of the latencies exceed the delay.
    pub fn record_latency(&mut self, latency: Duration) {
        let exponent = if latency > self.0 { 1.0 - HEDGED_FRACTION } else { -HEDGED_FRACTION };
        self.0 = self.0.mul_f64((STEP * exponent).exp()).clamp(MIN_DELAY, TICK_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_follows_the_95th_percentile() {
        let mut delay = HedgeDelay::default();
        for max_latency_us in [20_000, 4_000] {
            let latencies = (0..2000).map(|index| index * 37 % 100 * max_latency_us / 100);
            latencies
                .for_each(|latency_us| delay.record_latency(Duration::from_micros(latency_us)));
            let percentile = delay.get_delay().as_micros() as u64 * 100 / max_latency_us;
            assert!((85..=105).contains(&percentile), "percentile={percentile}");
        }
    }
}
