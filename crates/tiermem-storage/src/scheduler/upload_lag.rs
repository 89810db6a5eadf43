//! Moves uploads out of the seconds in which the disk stalls. It does no I/O and reads no clock.
//!
//! A device that drains its write cache completes nothing for a few milliseconds, again and again, and each
//! written byte makes that worse. Uploads yield during such an episode. Afterwards they make up for the lost
//! time, as they do for that of a congestion limit. See `journal/design/wave-write-cache.md`.
//!
//! Invariant: yielding never puts uploads more than `MAX_LAG_SECONDS` behind the configured rate.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// The disk has stalled if a request waits this long, and this multiple of its median, without any completion.
const MIN_GAP: Duration = Duration::from_millis(2);
const GAP_FACTOR: u32 = 3;
const SMOOTHING_SECONDS: f64 = 0.4;
/// The stalled fractions of the time between which the rate of uploads falls to `MIN_YIELD_FACTOR`.
const STALLED_FRACTIONS: Range<f64> = 0.15..0.3;
/// The body of a PUT must keep arriving.
const MIN_YIELD_FACTOR: f64 = 0.1;
const MAX_LAG_SECONDS: f64 = 12.0;
/// Yielding ends gradually within this distance of `MAX_LAG_SECONDS`, and catching up within this of 0.
const RAMP_SECONDS: f64 = 1.0;
const CATCH_UP_FACTOR: f64 = 1.5;
/// A longer time without an upload chunk ends a wave, whose lag is then irrelevant.
const WAVE_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

static PARAMETERS: std::sync::LazyLock<Vec<f64>> = std::sync::LazyLock::new(|| std::env::var("PARAMETERS").map_or(vec![STALLED_FRACTIONS.start, STALLED_FRACTIONS.end, CATCH_UP_FACTOR], |text| text.split(',').map(|x| x.parse().unwrap()).collect()));
#[derive(Default)]
pub(super) struct UploadLag {
    /// The time by which uploads are behind the configured rate.
    lag_seconds: f64,
    /// The smoothed fraction of the time in which the disk has stalled.
    stalled_fraction: f64,
    window_stall_duration: Duration,
    last_completion_time: Option<Instant>,
    last_upload_time: Option<Instant>,
}

impl UploadLag {
    /// Reports a foreground disk request. `median` is that of its class in quiet periods.
    pub fn record_completion(&mut self, latency: Duration, median: Duration, now: Instant) {
        let previous_time = self.last_completion_time.replace(now);
        let gap = previous_time.map_or(latency, |time| latency.min(now - time));
        if gap >= MIN_GAP.max(median * GAP_FACTOR) {
            self.window_stall_duration += gap;
        }
    }

    pub fn record_upload(&mut self, now: Instant) {
        self.last_upload_time = Some(now);
    }

    pub fn has_uploads(&self, now: Instant) -> bool {
        self.last_upload_time.is_some_and(|time| now - time < WAVE_IDLE_TIMEOUT)
    }

    /// Ends a window in which uploads were permitted `rate_ratio` times the configured rate.
    pub fn finish_window(&mut self, seconds: f64, rate_ratio: f64, now: Instant) {
        let fraction = std::mem::take(&mut self.window_stall_duration).as_secs_f64() / seconds;
        self.stalled_fraction +=
            (fraction.min(1.0) - self.stalled_fraction) * (seconds / SMOOTHING_SECONDS).min(1.0);
        tracing::info!("LAG {fraction:.3} {:.1} {rate_ratio:.2} {}", self.lag_seconds, u8::from(self.has_uploads(now)));
        self.lag_seconds = match self.has_uploads(now) {
            true => (self.lag_seconds + seconds * (1.0 - rate_ratio)).clamp(0.0, MAX_LAG_SECONDS),
            false => 0.0,
        };
    }

    /// The fraction of the background rate that uploads may use.
    pub fn get_yield_factor(&self) -> f64 {
        let Range { start, end } = PARAMETERS[0]..PARAMETERS[1];
        let min_factor = 1.0 - (MAX_LAG_SECONDS - self.lag_seconds) / RAMP_SECONDS;
        ((end - self.stalled_fraction) / (end - start)).max(min_factor).clamp(MIN_YIELD_FACTOR, 1.0)
    }

    /// Whether uploads are running and have yielded all that they can.
    pub fn is_suspended(&self, now: Instant) -> bool {
        self.has_uploads(now) && self.get_yield_factor() == MIN_YIELD_FACTOR
    }

    /// The multiple of the configured rate at which background work makes up for the lag.
    pub fn get_catch_up_factor(&self) -> f64 {
        (1.0 + self.lag_seconds / RAMP_SECONDS).min(PARAMETERS[2])
    }
}
