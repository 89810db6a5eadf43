//! Spaces background work at a mean rate, in the gaps between bursts of foreground work. It does no
//! I/O and reads no clock.
//!
//! Work is deferred while the foreground is slow, and catches up afterwards. Invariant: it is never
//! more than `MAX_LAG` behind its rate, because the tolerated slowdown grows without bound with the lag.

use std::time::Duration;

use tokio::time::Instant;

/// Unused time that carries over, because timers have a resolution of 1 ms.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// The slowdown above which work without a lag is deferred.
const MIN_DEFERRING_SLOWDOWN: f64 = 1.3;
const DEFERRAL_STEP: Duration = Duration::from_millis(3);
const MAX_LAG: Duration = Duration::from_secs(1);
/// The multiple of the rate at which work catches up.
const CATCH_UP_FACTOR: u32 = 2;

pub(super) struct Pacer {
    next_time: Instant,
    /// The deferrals that have not been made up for.
    lag: Duration,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { next_time: now, lag: Duration::ZERO }
    }

    /// Admits work that takes `cost` at the mean rate, or returns the time of the next try.
    pub fn try_admit(
        &mut self,
        cost: Duration,
        slowdown: f64,
        now: Instant,
    ) -> Result<(), Instant> {
        if self.next_time > now {
            return Err(self.next_time);
        }
        let start_time = self.next_time.max(now.checked_sub(BURST_DURATION).unwrap_or(now));
        if slowdown * (1.0 - self.lag.div_duration_f64(MAX_LAG)) > MIN_DEFERRING_SLOWDOWN {
            self.next_time = now + DEFERRAL_STEP;
            self.lag += self.next_time - start_time;
            return Err(self.next_time);
        }
        let recovered_time = self.lag.min(cost - cost / CATCH_UP_FACTOR);
        self.lag -= recovered_time;
        self.next_time = start_time + (cost - recovered_time);
        Ok(())
    }
}
