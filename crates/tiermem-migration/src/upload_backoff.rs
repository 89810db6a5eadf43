//! Pauses the automatic uploads of a shard while they fail.
//!
//! The pause is a share of the time for which they have failed, not a function of the number of failures.
//! So concurrent failures do not lengthen it, and the full rate returns soon after a short outage.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::engine::TICK;

/// The pause is the duration of the outage divided by this.
const OUTAGE_DIVISOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(8);
/// A failure that follows the previous one after this long begins a new outage.
const MAX_FAILURE_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
struct Outage {
    first_failure_time: Instant,
    last_failure_time: Instant,
}

impl Outage {
    fn compute_pause(self) -> Duration {
        ((self.last_failure_time - self.first_failure_time) / OUTAGE_DIVISOR).clamp(TICK, MAX_PAUSE)
    }
}

/// The failures since the latest successful upload.
#[derive(Default)]
pub(crate) struct UploadBackoff(Mutex<Option<Outage>>);

impl UploadBackoff {
    pub fn is_active(&self) -> bool {
        self.0
            .lock()
            .is_some_and(|outage| outage.last_failure_time.elapsed() < outage.compute_pause())
    }

    /// The length of the current pause, if an upload has failed since `time`.
    pub fn find_pause_since(&self, time: Instant) -> Option<Duration> {
        let outage = (*self.0.lock())?;
        (outage.last_failure_time + outage.compute_pause() > time).then(|| outage.compute_pause())
    }

    pub fn record_upload(&self, has_succeeded: bool) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let current = state.filter(|outage| now - outage.last_failure_time < MAX_FAILURE_INTERVAL);
        let first_failure_time = current.map_or(now, |outage| outage.first_failure_time);
        *state = (!has_succeeded).then_some(Outage { first_failure_time, last_failure_time: now });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pause_follows_the_duration_of_the_outage() {
        let backoff = UploadBackoff::default();
        for (delay_s, expected_ms) in [(0, 200), (8, 2000), (50, 8000), (60, 200)] {
            tokio::time::advance(Duration::from_secs(delay_s)).await;
            (0..100).for_each(|_| backoff.record_upload(false));
            assert!(backoff.is_active());
            let pause = backoff.find_pause_since(Instant::now());
            assert_eq!(pause, Some(Duration::from_millis(expected_ms)), "delay_s={delay_s}");
        }
        backoff.record_upload(true);
        assert!(!backoff.is_active());
    }
}
