//! Derives the *timeout factor* of a node from the lag with which its event loops run their ticks.
//!
//! Where ticks wait for a CPU, heartbeats and their responses do too. Fixed timeouts would then depose
//! running leaders, and the elections would add to the lag. See `journal/bugs/quorum-81-election-storm.md`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_consensus::IDLE_TICK_DIVISOR;
use tokio::time::Instant;

/// The factor is the peak lag in this unit. A heartbeat waits in several queues on each of two nodes, so
/// the shortest election timeout must be a large multiple of one lag.
const LAG_PER_FACTOR: Duration = Duration::from_millis(15);
const HALF_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct TickLag {
    /// The decaying peak of the lags, and the time of the latest one.
    peak: Mutex<(Duration, Instant)>,
    timeout_factor: AtomicU32,
}

impl Default for TickLag {
    fn default() -> Self {
        Self { peak: Mutex::new((Duration::ZERO, Instant::now())), timeout_factor: 1.into() }
    }
}

impl TickLag {
    /// One `lag` at most doubles the factor, because a single pause of the process is no overload.
    pub fn record_lag(&self, lag: Duration) {
        let (mut peak, now) = (self.peak.lock(), Instant::now());
        let decayed_lag = peak.0.mul_f64(0.5f64.powf((now - peak.1).div_duration_f64(HALF_LIFE)));
        *peak = (lag.clamp(decayed_lag, (2 * decayed_lag).max(LAG_PER_FACTOR)), now);
        let factor = peak.0.div_duration_f64(LAG_PER_FACTOR) as u32;
        self.timeout_factor.store(factor.clamp(1, IDLE_TICK_DIVISOR), Ordering::Relaxed);
    }

    pub fn get_timeout_factor(&self) -> u32 {
        self.timeout_factor.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use tiermem_consensus::TICK_INTERVAL;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_factor_follows_repeated_lags() {
        // (name, lags in milliseconds, later ticks without a lag, expected factor)
        let cases = [
            ("short lags", vec![10; 100], 0, 1),
            ("one pause", vec![5000], 0, 1),
            ("repeated lags", vec![100; 5], 0, 6),
            ("maximum", vec![1000; 10], 0, IDLE_TICK_DIVISOR),
            ("recovery", vec![100; 5], 80, 1),
        ];
        for (case_name, lags_ms, tick_count, expected) in cases {
            let tick_lag = TickLag::default();
            for lag_ms in lags_ms.into_iter().chain(vec![0; tick_count]) {
                tokio::time::sleep(TICK_INTERVAL).await;
                tick_lag.record_lag(Duration::from_millis(lag_ms));
            }
            assert_eq!(tick_lag.get_timeout_factor(), expected, "case: {case_name}");
        }
    }
}
