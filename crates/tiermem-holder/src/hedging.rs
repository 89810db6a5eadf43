//! When a foreground write or read of payloads is also sent to another holder.
//!
//! The delay follows the latencies that this node has seen. All hedges draw from one budget, because
//! a queue makes every request late, and a hedge for each would only lengthen that queue.

use std::time::Duration;

use parking_lot::Mutex;
use tiermem_replica::HedgeDelay;
use tokio::time::Instant;

use crate::timeouts::compute_hedge_delay;

/// A hedge leaves an unused copy or repeats a read, so it waits for this multiple of the 95th
/// percentile, and for `DELAY_MARGIN`.
const DELAY_FACTOR: u32 = 2;
const DELAY_MARGIN: Duration = Duration::from_millis(2);
/// The hedges that each completed transfer adds to the budget.
const HEDGES_PER_TRANSFER: f64 = 0.05;
/// The hedges that a second adds, so that a node with few requests can hedge all of them.
const HEDGES_PER_SECOND: f64 = 10.0;
const MAX_HEDGE_BURST: f64 = 100.0;
/// The first transfers of a kind, of which the second slowest replaces the initial percentile. The gradual
/// adjustment would take hundreds, and a node that attaches its payloads writes few.
const INITIAL_SAMPLE_COUNT: usize = 32;
/// A late transfer that was not hedged is considered again after this time.
pub(crate) const HEDGE_RETRY_INTERVAL: Duration = Duration::from_millis(40);

/// A kind of transfer. Each has its own delay.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Transfer {
    Write,
    LocalRead,
    RemoteRead,
}

/// The hedge delays and the hedge budget of one node.
pub(crate) struct Hedging(Mutex<State>);

struct State {
    /// By [`Transfer`].
    delays: [HedgeDelay; 3],
    initial_samples: [Vec<Duration>; 3],
    available_hedges: f64,
    refill_time: Instant,
}

impl Default for Hedging {
    fn default() -> Self {
        Self(Mutex::new(State {
            delays: [50, 20, 20].map(|delay_ms| HedgeDelay::new(Duration::from_millis(delay_ms))),
            initial_samples: Default::default(),
            available_hedges: MAX_HEDGE_BURST,
            refill_time: Instant::now(),
        }))
    }
}

impl Hedging {
    /// The time after which a transfer of `bytes` is late.
    pub fn get_delay(&self, transfer: Transfer, bytes: u64) -> Duration {
        let percentile = self.0.lock().delays[transfer as usize].get_delay();
        compute_hedge_delay(percentile * DELAY_FACTOR + DELAY_MARGIN, bytes)
    }

    /// Records a completed transfer of `bytes`.
    pub fn record_latency(&self, transfer: Transfer, bytes: u64, latency: Duration) {
        let state = &mut *self.0.lock();
        let latency = latency.saturating_sub(compute_hedge_delay(Duration::ZERO, bytes));
        let (delay, samples) =
            (&mut state.delays[transfer as usize], &mut state.initial_samples[transfer as usize]);
        if samples.len() < INITIAL_SAMPLE_COUNT {
            samples.push(latency);
            if samples.len() == INITIAL_SAMPLE_COUNT {
                *delay = HedgeDelay::new(*samples.select_nth_unstable(INITIAL_SAMPLE_COUNT - 2).1);
            }
        }
        delay.record_latency(latency);
        state.available_hedges += HEDGES_PER_TRANSFER;
    }

    /// Takes one hedge from the budget, and returns whether there was one.
    pub fn try_spend_hedge(&self) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let seconds = (now - std::mem::replace(&mut state.refill_time, now)).as_secs_f64();
        let available = MAX_HEDGE_BURST.min(state.available_hedges + seconds * HEDGES_PER_SECOND);
        let is_granted = available >= 1.0;
        state.available_hedges = available - f64::from(is_granted);
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn budget_has_a_burst_and_refills_with_transfers_and_time() {
        let hedging = Hedging::default();
        let spend_all = || (0..).take_while(|_| hedging.try_spend_hedge()).count();
        let complete_transfers = |count| {
            (0..count).for_each(|_| hedging.record_latency(Transfer::LocalRead, 0, DELAY_MARGIN))
        };
        complete_transfers(1000);
        assert_eq!(spend_all(), 100);
        complete_transfers(1010);
        assert_eq!(spend_all(), 50);
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(spend_all(), 20);
    }

    #[tokio::test(start_paused = true)]
    async fn first_transfers_replace_the_initial_delay_in_spite_of_one_stall() {
        let hedging = Hedging::default();
        for latency_ms in [1000].into_iter().chain([4; INITIAL_SAMPLE_COUNT - 1]) {
            hedging.record_latency(Transfer::Write, 0, Duration::from_millis(latency_ms));
        }
        assert_eq!(hedging.get_delay(Transfer::Write, 0).as_millis(), 9);
    }

    #[tokio::test(start_paused = true)]
    async fn delay_follows_the_latency_of_its_kind_without_the_time_for_the_bytes() {
        let hedging = Hedging::default();
        for _ in 0..2000 {
            hedging.record_latency(Transfer::Write, 0, Duration::from_millis(4));
            hedging.record_latency(Transfer::Write, 4 << 20, Duration::from_millis(30));
        }
        let [write_delay_ms, read_delay_ms] = [Transfer::Write, Transfer::LocalRead]
            .map(|kind| hedging.get_delay(kind, 0).as_millis());
        assert!((9..=10).contains(&write_delay_ms), "write_delay_ms={write_delay_ms}");
        assert_eq!(read_delay_ms, 42);
    }
}
