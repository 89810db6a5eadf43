//! Limits the background uploads of a node while the archive is overloaded.
//!
//! The archive is overloaded if a PUT attempt fails with a transient error, such as 503 `SlowDown`,
//! or if reads are much slower than the fastest recent one. That halves the number of concurrent
//! uploads, which then grows back with time. Below one, it is the fraction of the time in which an
//! upload runs. See `journal/design/archive-overload.md`.
//!
//! Invariant: the limit and the pause are bounded, so uploads finish on an archive that stays slow.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// At this concurrency, no limit applies.
const MAX_CONCURRENCY: f64 = 16.0;
const MIN_CONCURRENCY: f64 = 0.125;
/// The minimum while an erasure is about to miss its deadline.
const URGENT_CONCURRENCY: f64 = 8.0;
const MAX_PAUSE: Duration = Duration::from_secs(4);
/// The time in which the concurrency doubles without an overload.
const DOUBLING_TIME: Duration = Duration::from_secs(10);
/// Signals within this time after a decrease belong to the same overload.
const DECREASE_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A read is slow above this multiple of the fastest one, plus the margin and the transfer time.
const SLOW_READ_FACTOR: f64 = 1.5;
const SLOW_READ_MARGIN: Duration = Duration::from_millis(100);
const MIN_READ_BYTES_PER_SECOND: f64 = 25e6;
/// The weight of one read in the moving fraction of slow reads.
const READ_WEIGHT: f64 = 0.125;
/// Three slow reads in sequence exceed it; the tail latency of a healthy archive does not.
const OVERLOAD_FRACTION: f64 = 0.3;
/// The fastest read counts for one or two of these periods. A lasting change is then normal.
const BASELINE_PERIOD: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct UploadLimiter {
    state: Mutex<State>,
    /// Admits waiters in order.
    queue: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    running_count: usize,
    is_urgent: bool,
    /// The time of the latest decrease, and the concurrency after it.
    decrease: Option<(Instant, f64)>,
    pause_end: Option<Instant>,
    slow_fraction: f64,
    baseline: Option<Baseline>,
}

/// The fastest reads of the previous and the current period.
struct Baseline {
    period_start: Instant,
    minimums: [Duration; 2],
}

impl State {
    fn get_concurrency(&self) -> f64 {
        self.decrease.map_or(MAX_CONCURRENCY, |(time, concurrency)| {
            let growth = time.elapsed().div_duration_f64(DOUBLING_TIME).exp2();
            let min_concurrency = if self.is_urgent { URGENT_CONCURRENCY } else { MIN_CONCURRENCY };
            (concurrency * growth).clamp(min_concurrency, MAX_CONCURRENCY)
        })
    }

    fn is_paused(&self) -> bool {
        self.pause_end.is_some_and(|time| Instant::now() < time)
    }

    fn try_start_upload(&mut self) -> bool {
        let concurrency = self.get_concurrency();
        let has_capacity =
            concurrency == MAX_CONCURRENCY || self.running_count < concurrency.max(1.0) as usize;
        let is_admitted = has_capacity && !self.is_paused();
        self.running_count += usize::from(is_admitted);
        is_admitted
    }

    fn decrease_concurrency(&mut self) {
        let is_recent = self.decrease.is_some_and(|(time, _)| time.elapsed() < DECREASE_INTERVAL);
        if is_recent || (self.running_count == 0 && !self.is_paused()) {
            return;
        }
        let used_concurrency = self.get_concurrency().min(self.running_count.max(1) as f64);
        let concurrency = (used_concurrency / 2.0).max(MIN_CONCURRENCY);
        if self.get_concurrency() == MAX_CONCURRENCY {
            tracing::info!(concurrency, "the archive is overloaded; limiting background uploads");
        }
        self.decrease = Some((Instant::now(), concurrency));
    }

    /// Returns the latency of the fastest recent read, including this one.
    fn update_baseline(&mut self, latency: Duration) -> Duration {
        let Baseline { period_start, minimums } = (self.baseline)
            .get_or_insert(Baseline { period_start: Instant::now(), minimums: [latency; 2] });
        if period_start.elapsed() >= BASELINE_PERIOD {
            (*period_start, *minimums) = (Instant::now(), [minimums[1], latency]);
        }
        minimums[1] = minimums[1].min(latency);
        minimums[0].min(minimums[1])
    }
}

impl UploadLimiter {
    pub async fn acquire_permit(&self) -> UploadPermit<'_> {
        let _turn = self.queue.lock().await;
        while !self.state.lock().try_start_upload() {
            sleep(POLL_INTERVAL).await;
        }
        UploadPermit { limiter: self, start_time: Instant::now() }
    }

    pub fn set_urgency(&self, is_urgent: bool) {
        self.state.lock().is_urgent = is_urgent;
    }

    /// Whether an upload has a permit or waits for one.
    pub fn has_uploads(&self) -> bool {
        self.queue.try_lock().is_err() || self.state.lock().running_count > 0
    }

    /// Reports a GET or HEAD that has returned `bytes` after `latency`.
    pub fn record_read(&self, latency: Duration, bytes: u64) {
        let mut state = self.state.lock();
        let transfer_time = Duration::from_secs_f64(bytes as f64 / MIN_READ_BYTES_PER_SECOND);
        let baseline = state.update_baseline(latency);
        let is_slow =
            latency > baseline.mul_f64(SLOW_READ_FACTOR) + SLOW_READ_MARGIN + transfer_time;
        state.slow_fraction += (f64::from(is_slow) - state.slow_fraction) * READ_WEIGHT;
        if is_slow && state.slow_fraction > OVERLOAD_FRACTION {
            state.decrease_concurrency();
        }
    }

    /// Reports a PUT attempt that has failed with a transient error.
    pub fn record_overload(&self) {
        self.state.lock().decrease_concurrency();
    }
}

/// Counts as one running background upload until it is dropped.
pub struct UploadPermit<'a> {
    limiter: &'a UploadLimiter,
    start_time: Instant,
}

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.limiter.state.lock();
        state.running_count -= 1;
        let pause_factor = (1.0 / state.get_concurrency() - 1.0).max(0.0);
        let pause = self.start_time.elapsed().mul_f64(pause_factor).min(MAX_PAUSE);
        state.pause_end = state.pause_end.max(Some(Instant::now() + pause));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    const UPLOAD_DURATION: Duration = Duration::from_millis(500);
    const READ_INTERVAL: Duration = Duration::from_millis(100);
    const UPLOADER_COUNT: usize = 6;

    #[tokio::test(start_paused = true)]
    async fn urgency_suspends_the_limit() {
        let limiter = UploadLimiter::default();
        limiter.record_read(Duration::from_millis(50), 0);
        for (is_urgent, expected_rates) in [(true, 11.0..13.0), (false, 0.0..4.0)] {
            limiter.set_urgency(is_urgent);
            let (upload_rate, _) = run_traffic(&limiter, Duration::from_secs(30), |_, _| 900).await;
            assert!(expected_rates.contains(&upload_rate), "upload_rate={upload_rate}");
        }
    }

    /// Runs six uploaders and a reader. `get_latency_ms` receives the index of the read and the
    /// number of running uploads. Returns the uploads each second and the mean latency in ms.
    async fn run_traffic(
        limiter: &UploadLimiter,
        duration: Duration,
        get_latency_ms: impl Fn(u64, usize) -> u64,
    ) -> (f64, u64) {
        let (upload_count, read_count) = (Cell::new(0), duration.div_duration_f64(READ_INTERVAL));
        let run_uploader = async |_| {
            loop {
                let _permit = limiter.acquire_permit().await;
                sleep(UPLOAD_DURATION).await;
                upload_count.set(upload_count.get() + 1);
            }
        };
        let run_reader = async {
            let mut total_ms = 0;
            for read_index in 0..read_count as u64 {
                let latency_ms = get_latency_ms(read_index, limiter.state.lock().running_count);
                limiter.record_read(Duration::from_millis(latency_ms), 0);
                total_ms += latency_ms;
                sleep(READ_INTERVAL).await;
            }
            total_ms / read_count as u64
        };
        let mean_ms = tokio::select! {
            biased;
            mean_ms = run_reader => mean_ms,
            _ = join_all((0..UPLOADER_COUNT).map(run_uploader)) => unreachable!(),
        };
        (f64::from(upload_count.get()) / duration.as_secs_f64(), mean_ms)
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_follow_the_capacity_of_the_archive() {
        type LatencyModel = fn(u64, usize) -> u64;
        let phases: [(&str, u64, LatencyModel, _, _); 6] = [
            (
                "a slow tail",
                60,
                |index, _| if index % 20 == 0 { 900 } else { 100 },
                11.8..12.1,
                140,
            ),
            ("capacity for two", 120, |_, count| if count > 2 { 900 } else { 100 }, 3.0..5.0, 180),
            ("recovery", 40, |_, _| 100, 4.0..12.1, 100),
            ("recovered", 10, |_, _| 100, 11.0..12.1, 100),
            ("slow without uploads too", 600, |_, _| 900, 0.2..6.0, 900),
            ("a lasting change", 10, |_, _| 900, 11.0..12.1, 900),
        ];
        let limiter = UploadLimiter::default();
        for (phase_name, seconds, get_latency_ms, expected_rates, max_mean_ms) in phases {
            let duration = Duration::from_secs(seconds);
            let (rate, mean_ms) = run_traffic(&limiter, duration, get_latency_ms).await;
            assert!(expected_rates.contains(&rate), "{phase_name}: {rate} uploads/s");
            assert!(mean_ms <= max_mean_ms, "{phase_name}: mean_ms={mean_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refused_uploads_lengthen_the_pause_up_to_a_limit() {
        let limiter = UploadLimiter::default();
        let mut pauses = Vec::new();
        for _ in 0..6 {
            let start_time = Instant::now();
            let _permit = limiter.acquire_permit().await;
            pauses.push(start_time.elapsed().as_secs());
            sleep(DECREASE_INTERVAL).await;
            limiter.record_overload();
        }
        assert_eq!(pauses, [0, 1, 2, 4, 4, 4]);
    }
}
