//! The feedback loop that sets the background rate. It does no I/O and reads no clock.
//!
//! Time is divided into windows. The latencies of *quiet* windows, which have almost no background
//! work, form the baseline. In every other window the controller counts the operations that are
//! slower than the baseline's p90 and p99 plus a tolerance. The rate rises while fewer than 10% and
//! 1% are, and falls otherwise. If the baseline is missing or may be out of date, background work
//! pauses for a *probe* window.
//!
//! The rate stays at or above the configured one, so that migrations finish on time, unless that
//! rate congests the device; see [`CongestionLimit`]. For uploads it is a mean; see [`UploadLag`].

use std::collections::VecDeque;
use std::time::Duration;

use tiermem_config::{SchedulerConfig, SchedulerMode};
use tokio::time::Instant;

use super::congestion::{CongestionLimit, Window};
use super::slowdown::SlowdownTracker;
use super::upload_lag::UploadLag;

const MIN_WINDOW: Duration = Duration::from_millis(100);
/// A window with fewer than `WINDOW_SAMPLE_COUNT` samples is extended up to this duration.
const MAX_WINDOW: Duration = Duration::from_millis(400);
const WINDOW_SAMPLE_COUNT: usize = 100;
/// The time without a foreground operation after which no rate applies.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// The fractions of operations above the quantiles that are controlled.
const TAIL_FRACTIONS: [f64; 2] = [0.1, 0.01];
const MIN_BASELINE_SAMPLE_COUNT: usize = 32;
const MAX_BASELINE_SAMPLE_COUNT: usize = 2048;
/// The most samples that one window adds to the baseline, so that it spans many windows.
const MAX_WINDOW_SAMPLE_COUNT: usize = 128;
/// A threshold above this multiple of its median over `HISTORY_DURATION` is replaced by that median. A stall
/// just before a wave would otherwise make the interference of that wave look normal.
const MAX_HISTORY_FACTOR: f64 = 1.25;
const HISTORY_DURATION: Duration = Duration::from_secs(30);
const HISTORY_INTERVAL: Duration = Duration::from_secs(1);
/// The relative increase of the rate after a window without a slow operation.
const GAIN: f64 = 0.05;
/// Limits the decrease after one window, because many latency spikes have other causes.
const MIN_RATE_FACTOR: f64 = 0.75;
/// The rate of one disk under any congestion.
const MIN_FLOOR_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// The multiple of `scheduler.rate` that an almost full tier gets under any congestion.
const URGENT_RATE_FACTOR: f64 = 3.0;
/// A disk request has stalled if it takes this multiple of the median of its baseline, and `MIN_STALL`.
const STALL_FACTOR: u32 = 20;
const MIN_STALL: Duration = Duration::from_millis(40);
/// A device at its bandwidth quota is fast for most requests, and then holds all for the rest of a period.
/// A window is *throttled* if a background request took this long, and so did `STALL_FRACTION` of the reads.
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(10);
/// A device is slow for another reason if over this fraction of the background requests is delayed.
const MAX_THROTTLED_FRACTION: f64 = 0.25;
/// A window has stalls if this fraction of the operations of one class have stalled.
const STALL_FRACTION: f64 = 0.05;
/// A window is quiet if recent background traffic is below this fraction of the floor, and
/// background requests took less than this fraction of its time.
const QUIET_FRACTION: f64 = 0.25;
/// The time between probes while the baseline is missing or the rate is at its minimum.
const SHORT_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The time between other probes. They are rare, because they also measure the background work of
/// other processes on the same device.
const LONG_PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// A kind of foreground operation. Each has its own baseline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LatencyClass {
    /// A disk read. The segment store reports it.
    Read,
    /// A synced write. The segment store reports it.
    Write,
    /// A synced write of the Raft log, which every commit waits for.
    LogSync,
    /// A whole client read that did not wait for the archive. It also shows contention for the
    /// CPU, the index and the network.
    Request,
}

pub(super) const CLASS_COUNT: usize = LatencyClass::Request as usize + 1;

impl LatencyClass {
    /// The permitted ratio of a quantile to its baseline.
    fn get_tolerance(self) -> f64 {
        match self {
            Self::Request => 1.15,
            // A disk read is a small part of a request, and a chunk ahead of it doubles it.
            Self::Read => 1.5,
            // A commit consists of these, and its p99 may grow by half.
            Self::Write | Self::LogSync => 1.3,
        }
    }
}

/// What background work may do now.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Admission {
    Unlimited,
    Limited { bytes_per_second: f64 },
    Paused,
}

#[derive(Default)]
struct ClassState {
    baseline: VecDeque<Duration>,
    /// For each of `TAIL_FRACTIONS`, the latency above which an operation is slow.
    thresholds: Option<[Duration; 2]>,
    /// The thresholds of recent baselines, oldest first.
    history: VecDeque<(Instant, [Duration; 2])>,
    /// Stalls are measured against it, because other nodes on the disk can put stalls into a baseline.
    median: Option<Duration>,
    window_samples: Vec<Duration>,
    counts: OperationCounts,
}

/// The operations of one class in a window.
#[derive(Default)]
struct OperationCounts {
    sample_count: usize,
    slow_counts: [usize; 2],
    stall_count: usize,
    /// As `stall_count`, with `MIN_THROTTLE_DELAY` in place of `MIN_STALL`.
    delayed_count: usize,
}

impl ClassState {
    /// The number of slow operations in the window over the permitted number.
    fn compute_pressure(&self) -> Option<f64> {
        let OperationCounts { sample_count, slow_counts, .. } = self.counts;
        self.thresholds.filter(|_| sample_count > 0)?;
        let ratios = TAIL_FRACTIONS
            .iter()
            .zip(slow_counts)
            .map(|(fraction, slow_count)| slow_count as f64 / (fraction * sample_count as f64));
        ratios.reduce(f64::max)
    }

    fn has_stalls(&self) -> bool {
        self.counts.stall_count as f64 > self.counts.sample_count as f64 * STALL_FRACTION
    }

    fn extend_baseline(&mut self, tolerance: f64, now: Instant) {
        if self.window_samples.is_empty() {
            return;
        }
        self.baseline.extend(&self.window_samples);
        self.baseline.drain(..self.baseline.len().saturating_sub(MAX_BASELINE_SAMPLE_COUNT));
        if self.baseline.len() >= MIN_BASELINE_SAMPLE_COUNT {
            let mut samples = Vec::from(self.baseline.clone());
            let middle_index = samples.len() / 2;
            self.median = Some(*samples.select_nth_unstable(middle_index).1);
            let thresholds = TAIL_FRACTIONS.map(|fraction| {
                let index = ((1.0 - fraction) * samples.len() as f64) as usize;
                samples.select_nth_unstable(index).1.mul_f64(tolerance)
            });
            self.thresholds = Some(self.limit_by_history(thresholds, now));
        }
    }

    fn limit_by_history(&mut self, thresholds: [Duration; 2], now: Instant) -> [Duration; 2] {
        self.history.retain(|(time, _)| now - *time < HISTORY_DURATION);
        if self.history.back().is_none_or(|(time, _)| now - *time >= HISTORY_INTERVAL) {
            self.history.push_back((now, thresholds));
        }
        std::array::from_fn(|index| {
            let mut values = Vec::from_iter(self.history.iter().map(|(_, old)| old[index]));
            let median = *values.select_nth_unstable(self.history.len() / 2).1;
            if thresholds[index] > median.mul_f64(MAX_HISTORY_FACTOR) {
                median
            } else {
                thresholds[index]
            }
        })
    }
}

/// The background disk requests of a window.
#[derive(Default)]
struct Transfers {
    duration: Duration,
    count: usize,
    delayed_count: usize,
}

pub(super) struct RateController {
    classes: [(LatencyClass, ClassState); CLASS_COUNT],
    slowdown: SlowdownTracker,
    pub upload_lag: UploadLag,
    is_fixed: bool,
    /// The nodes that share the disk.
    node_count: f64,
    /// `scheduler.rate`, in bytes per second, as are the next two fields.
    disk_rate: f64,
    rate: f64,
    /// See [`super::Scheduler::set_space_urgency`].
    space_urgency: f64,
    /// The smoothed background traffic.
    recent_traffic: f64,
    /// The smoothed foreground traffic of the disk.
    foreground_traffic: f64,
    /// Lowers the floor, so a single stall, such as a journal commit, does not count.
    floor_limit: CongestionLimit,
    /// Limits only the rate above the floor, where any stall counts.
    surplus_limit: CongestionLimit,
    window_start: Instant,
    window_transfers: Transfers,
    window_bytes: u64,
    /// The charges for index changes. The traffic of a window is the larger of the two sums.
    window_index_bytes: u64,
    window_foreground_bytes: u64,
    is_probing: bool,
    last_quiet_time: Instant,
    last_foreground_time: Option<Instant>,
}

impl RateController {
    pub fn new(now: Instant) -> Self {
        let classes =
            [LatencyClass::Read, LatencyClass::Write, LatencyClass::LogSync, LatencyClass::Request];
        Self {
            classes: classes.map(|class| (class, ClassState::default())),
            slowdown: SlowdownTracker::default(),
            upload_lag: UploadLag::default(),
            is_fixed: false,
            node_count: 1.0,
            disk_rate: SchedulerConfig::default().rate.as_u64() as f64,
            rate: 0.0,
            space_urgency: 0.0,
            recent_traffic: 0.0,
            foreground_traffic: 0.0,
            floor_limit: CongestionLimit::new(3),
            surplus_limit: CongestionLimit::new(1),
            window_start: now,
            window_transfers: Transfers::default(),
            window_bytes: 0,
            window_index_bytes: 0,
            window_foreground_bytes: 0,
            is_probing: false,
            last_quiet_time: now,
            last_foreground_time: None,
        }
    }

    pub fn apply_config(&mut self, config: &SchedulerConfig) {
        self.is_fixed = config.mode == SchedulerMode::Fixed;
        self.node_count = config.nodes_per_disk.map_or(1.0, |count| count.get().into());
        self.disk_rate = config.rate.as_u64() as f64;
    }

    fn get_configured_rate(&self) -> f64 {
        self.disk_rate / self.node_count
    }

    pub fn get_floor(&self) -> f64 {
        self.get_configured_rate().min(self.floor_limit.get_rate())
    }

    pub fn get_rate(&self) -> f64 {
        let urgent_rate = self.space_urgency * URGENT_RATE_FACTOR * self.get_configured_rate();
        let catch_up_rate = self.upload_lag.get_catch_up_factor() * self.get_configured_rate();
        let rate = self.rate.min(self.surplus_limit.get_rate()).max(catch_up_rate);
        rate.min(self.floor_limit.get_rate()).max(urgent_rate)
    }

    /// Uploads free space, so they do not yield when the tier is almost full.
    pub fn get_upload_rate(&self) -> f64 {
        self.get_rate() * self.upload_lag.get_yield_factor().max(self.space_urgency)
    }

    /// See [`SlowdownTracker::get_slowdown`].
    pub fn get_slowdown(&self, now: Instant) -> f64 {
        if self.is_fixed { 1.0 } else { self.slowdown.get_slowdown(now) }
    }

    pub fn set_space_urgency(&mut self, urgency: f64) {
        self.space_urgency = if self.is_fixed { 0.0 } else { urgency };
    }

    fn has_foreground_load(&self, now: Instant) -> bool {
        self.last_foreground_time.is_some_and(|time| now - time < IDLE_TIMEOUT)
    }

    pub fn get_admission(&mut self, now: Instant) -> Admission {
        self.advance_window(now);
        if !self.has_foreground_load(now) {
            Admission::Unlimited
        } else if self.is_probing {
            Admission::Paused
        } else {
            Admission::Limited { bytes_per_second: self.get_rate() }
        }
    }

    pub fn record_admission(&mut self, bytes: u64) {
        self.window_bytes += bytes;
    }

    pub fn record_index_charge(&mut self, bytes: u64) {
        self.window_index_bytes += bytes;
    }

    pub fn record_foreground_transfer(&mut self, bytes: u64) {
        self.window_foreground_bytes += bytes;
    }

    /// Reports the time that one background disk request took.
    pub fn record_transfer(&mut self, duration: Duration) {
        self.window_transfers.duration += duration;
        self.window_transfers.count += 1;
        self.window_transfers.delayed_count += usize::from(duration >= MIN_THROTTLE_DELAY);
    }

    fn is_throttled(&self) -> bool {
        let Transfers { count, delayed_count, .. } = self.window_transfers;
        let reads = &self.classes[LatencyClass::Read as usize].1.counts;
        delayed_count > 0
            && delayed_count as f64 <= count as f64 * MAX_THROTTLED_FRACTION
            && reads.delayed_count as f64 > reads.sample_count as f64 * STALL_FRACTION
    }

    pub fn record_latency(&mut self, class: LatencyClass, latency: Duration, now: Instant) {
        match class {
            // Migrations write to the log too, so a sync is no evidence of foreground load.
            LatencyClass::LogSync if !self.has_foreground_load(now) => return,
            LatencyClass::LogSync => {}
            _ => self.last_foreground_time = Some(now),
        }
        self.advance_window(now);
        self.slowdown.record_latency(class, latency, now);
        let state = &mut self.classes[class as usize].1;
        state.counts.sample_count += 1;
        if state.window_samples.len() < MAX_WINDOW_SAMPLE_COUNT {
            state.window_samples.push(latency);
        }
        for (count, threshold) in
            state.counts.slow_counts.iter_mut().zip(state.thresholds.iter().flatten())
        {
            *count += usize::from(latency > *threshold);
        }
        let Some(median) = state.median.filter(|_| class != LatencyClass::Request) else { return };
        self.upload_lag.record_completion(latency, median, now);
        if latency >= median * STALL_FACTOR {
            state.counts.stall_count += usize::from(latency >= MIN_STALL);
            state.counts.delayed_count += usize::from(latency >= MIN_THROTTLE_DELAY);
        }
    }

    fn advance_window(&mut self, now: Instant) {
        let elapsed = now - self.window_start;
        let sample_count: usize =
            self.classes.iter().map(|(_, state)| state.counts.sample_count).sum();
        let is_throttled = self.is_throttled();
        let has_stalls = is_throttled || self.classes.iter().any(|(_, state)| state.has_stalls());
        let is_complete = self.is_probing || has_stalls || sample_count >= WINDOW_SAMPLE_COUNT;
        if self.is_fixed || elapsed < if is_complete { MIN_WINDOW } else { MAX_WINDOW } {
            return;
        }
        let seconds = elapsed.as_secs_f64();
        let background_bytes = self.window_bytes.max(self.window_index_bytes) as f64;
        let traffic = background_bytes / seconds;
        self.recent_traffic += (traffic - self.recent_traffic) * seconds.min(1.0);
        let foreground_traffic = self.window_foreground_bytes as f64 / seconds;
        self.foreground_traffic +=
            (foreground_traffic - self.foreground_traffic) * seconds.min(1.0);
        // The stalls for which uploads are suspended are neither a baseline nor their congestion.
        let is_suspended = self.upload_lag.is_suspended(now);
        let is_idle = !is_suspended
            && traffic.max(self.recent_traffic) < self.get_floor() * QUIET_FRACTION
            && self.window_transfers.duration < elapsed.mul_f64(QUIET_FRACTION);
        let has_stalls = has_stalls && !is_idle && !is_suspended && !self.is_probing;
        let upload_rate_ratio = self.get_upload_rate() / self.get_configured_rate();
        self.upload_lag.finish_window(seconds, upload_rate_ratio, now);
        self.update_limits(Window {
            seconds,
            background_bytes,
            foreground_rate: self.foreground_traffic,
            permitted_rate: self.get_rate(),
            has_stalls,
            is_throttled,
        });

        let pressures = self.classes.iter().filter_map(|(_, state)| state.compute_pressure());
        let pressure = pressures.reduce(f64::max);
        if is_idle || self.is_probing {
            self.last_quiet_time = now;
            for (class, state) in &mut self.classes {
                state.extend_baseline(class.get_tolerance(), now);
            }
            if is_idle {
                // The next burst of background work starts slowly.
                self.rate *= MIN_RATE_FACTOR;
            }
        } else if sample_count > 0 {
            self.adjust_rate(pressure.unwrap_or(0.0), traffic);
        }

        let is_at_minimum = self.get_rate() < 1.1 * MIN_FLOOR_BYTES_PER_SECOND / self.node_count;
        let is_baseline_suspect = pressure.is_none() || is_at_minimum;
        let interval = if is_baseline_suspect { SHORT_PROBE_INTERVAL } else { LONG_PROBE_INTERVAL };
        self.is_probing = sample_count > 0 && now - self.last_quiet_time >= interval;
        self.window_start = now;
        self.window_bytes = 0;
        self.window_index_bytes = 0;
        self.window_foreground_bytes = 0;
        self.window_transfers = Transfers::default();
        for (_, state) in &mut self.classes {
            state.window_samples.clear();
            state.counts = OperationCounts::default();
        }
    }

    fn update_limits(&mut self, window: Window) {
        let floor = self.get_floor();
        let has_stalls = window.has_stalls && window.background_bytes > floor * window.seconds;
        let has_stalls = has_stalls && window.permitted_rate > floor;
        self.surplus_limit.record_window(Window { has_stalls, ..window }, floor);
        self.floor_limit.record_window(window, MIN_FLOOR_BYTES_PER_SECOND / self.node_count);
        if self.get_floor() < floor {
            let bytes_per_second = self.get_floor() as u64;
            tracing::info!(bytes_per_second, "congestion limits background work");
        }
    }

    fn adjust_rate(&mut self, pressure: f64, traffic: f64) {
        let factor = (1.0 + GAIN * (1.0 - pressure)).max(MIN_RATE_FACTOR);
        // A rate far above the demand has not been tested, and would admit a later burst at once.
        let ceiling = 4.0 * traffic.max(self.recent_traffic);
        self.rate = (self.get_rate() * factor).min(ceiling).max(self.get_floor());
    }
}
