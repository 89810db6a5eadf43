//! The congestion window of the background requests in one direction.
//!
//! It counts bytes, and [`REQUEST_COST`] for each request. Hundreds of nodes saturate a service with
//! one request each, so below one request it continues as a pause between requests.
//!
//! Invariant: a pause lasts only while new signals confirm the congestion, and never beyond
//! [`MAX_PAUSE`]. So a service that has recovered is not left idle, and no work starves.

use std::time::Duration;

use tokio::time::Instant;

use super::delay::DelaySignal;
use crate::pack::retry::PROGRESS_TIMEOUT;

/// The bytes that a service transfers in the time that it spends on one request.
pub(super) const REQUEST_COST: u64 = 256 << 10;
/// One pack, or 16 small requests.
const INITIAL_SIZE: u64 = 16 * REQUEST_COST;
/// After this long without a request, the size says nothing about the service.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(16);
/// How long a signal counts. The latency probes repeat it within this time, plus their own latency.
const SIGNAL_TTL: Duration = Duration::from_millis(1500);
/// Refusals without a success for this long are an outage, which says nothing about the capacity.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);
/// The least growth in one round trip without congestion, and the most while requests are refused.
const SLOW_GROWTH: f64 = 0.125;

pub(super) struct Window {
    size: u64,
    running_cost: u64,
    running_count: usize,
    pause: Duration,
    /// When the latest request ended, and its factor for the pause, from 0.5 to 1.5.
    last_end: Option<(Instant, f64)>,
    /// A request that started before this time does not show the effect of the latest adjustment.
    adjustment_time: Option<Instant>,
    /// The time of the latest signal that has confirmed the pause, and for how long it counts.
    signal: Option<(Instant, Duration)>,
    refusal_time: Option<Instant>,
    /// The time of the first refusal since the latest success, and the size before it.
    outage: Option<(Instant, u64)>,
}

impl Default for Window {
    fn default() -> Self {
        let (last_end, adjustment_time, signal, refusal_time, outage) = Default::default();
        Self {
            size: INITIAL_SIZE,
            running_cost: 0,
            running_count: 0,
            pause: Duration::ZERO,
            last_end,
            adjustment_time,
            signal,
            refusal_time,
            outage,
        }
    }
}

impl Window {
    /// Whether a further request may start, whatever its cost.
    pub fn is_open(&self, now: Instant) -> bool {
        if self.pause.is_zero() || self.running_count > 0 {
            return self.pause.is_zero() && self.running_cost < self.size;
        }
        self.last_end.zip(self.signal).is_none_or(|((end_time, jitter), (signal_time, ttl))| {
            now >= (end_time + self.pause.mul_f64(jitter)).min(signal_time + ttl.mul_f64(jitter))
        })
    }

    /// Whether the latest request was refused, and that was recently.
    pub fn is_refusing(&self, now: Instant) -> bool {
        self.outage.is_some() && self.was_refused(now)
    }

    fn was_refused(&self, now: Instant) -> bool {
        self.refusal_time.is_some_and(|time| now - time < PROGRESS_TIMEOUT)
    }

    fn is_idle(&self, now: Instant) -> bool {
        self.running_count == 0 && self.last_end.is_none_or(|(time, _)| now - time >= IDLE_TIMEOUT)
    }

    pub fn start_request(&mut self, now: Instant, cost: u64) {
        if self.is_idle(now) {
            (self.size, self.pause, self.outage) = (INITIAL_SIZE, Duration::ZERO, None);
        }
        self.running_cost += cost;
        self.running_count += 1;
    }

    /// It follows the signals of the request.
    pub fn end_request(&mut self, now: Instant, cost: u64, jitter: f64) {
        self.running_cost -= cost;
        self.running_count -= 1;
        self.last_end = Some((now, jitter));
    }

    /// Allows one adjustment in each round trip.
    fn try_adjust(&mut self, now: Instant, start_time: Instant) -> bool {
        let is_due = self.adjustment_time.is_none_or(|time| start_time >= time);
        if is_due {
            self.adjustment_time = Some(now);
        }
        is_due
    }

    fn decrease_size(&mut self, now: Instant, start_time: Instant, factor: f64) {
        self.signal = Some((now, SIGNAL_TTL + (now - start_time).min(SIGNAL_TTL)));
        if !self.try_adjust(now, start_time) {
            return;
        }
        self.size = ((self.size.min(self.running_cost) as f64 * factor) as u64).max(1);
        if self.running_count <= 1 {
            // The rate is one request in each latency and pause.
            let latency = now - start_time;
            self.pause =
                ((self.pause + latency).div_f64(factor) - latency).clamp(MIN_PAUSE, MAX_PAUSE);
        }
    }

    /// Records that the service has asked for a lower rate, in its reply to a request of `start_time`.
    pub fn record_refusal(&mut self, now: Instant, start_time: Instant) {
        self.outage.get_or_insert((now, self.size));
        self.refusal_time = Some(now);
        self.decrease_size(now, start_time, 0.5);
    }

    /// Records the delay of a request of `start_time`, which may be the read of a client.
    pub fn record_delay(&mut self, now: Instant, start_time: Instant, signal: DelaySignal) {
        match signal {
            // The latency is about `1 + delay` times the unloaded one, and twice that is tolerated.
            DelaySignal::Congested(delay) => {
                self.decrease_size(now, start_time, (2.0 / (1.0 + delay)).clamp(0.7, 0.9));
            }
            DelaySignal::Tolerable(delay) if self.outage.is_none() && !self.pause.is_zero() => {
                self.signal = Some((now, SIGNAL_TTL));
                if self.try_adjust(now, start_time) {
                    // A long pause shrinks faster, so that the rates of the nodes converge.
                    let gain = 0.5 + 4.0 * self.pause.div_duration_f64(MAX_PAUSE);
                    let pause = self.pause.div_f64(1.0 + gain * (1.0 - delay));
                    self.pause = if pause < MIN_PAUSE { Duration::ZERO } else { pause };
                }
            }
            DelaySignal::Tolerable(_) => {}
            DelaySignal::Inconclusive => {
                self.signal = Some((now, SIGNAL_TTL + (now - start_time).min(SIGNAL_TTL)));
            }
        }
    }

    /// Records that the service has answered a request of this window.
    pub fn record_answer(&mut self, now: Instant) {
        if let Some((first_refusal_time, size)) = self.outage.take()
            && now - first_refusal_time >= MIN_OUTAGE_DURATION
        {
            (self.size, self.pause) = (self.size.max(size), Duration::ZERO);
            (self.refusal_time, self.signal) = (None, None);
        }
    }

    /// Grows after a request of `cost` with a tolerable relative `delay`. Without any, the size doubles in
    /// each round trip.
    pub fn increase_size(&mut self, now: Instant, cost: u64, delay: f64) {
        let growth =
            if self.was_refused(now) { SLOW_GROWTH } else { (1.0 - delay).max(SLOW_GROWTH) };
        // A size that no request has used is not tested.
        if self.pause.is_zero() && 2 * self.running_cost >= self.size {
            self.size += (cost as f64 * growth) as u64;
        }
    }
}
