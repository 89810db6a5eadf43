//! What keeps an idle node cheap. Its replicas run slowly until a caller needs them. While all are
//! idle, its timers wake the process together once a second, and the loops that only follow the
//! replicas and the cluster map sleep.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_consensus::TICK_INTERVAL;
use tokio::sync::Notify;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep_until};

use crate::tick_lag::TickLag;

/// Several ticks, so that a delayed event loop still sees the demand.
const DEMAND_DURATION: Duration = TICK_INTERVAL.saturating_mul(4);
/// The shortest period of a polling loop on an idle node.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The longest sleep of [`Activity::sleep_until_change`].
const IDLE_RESYNC_INTERVAL: Duration = Duration::from_secs(30);
const TICKS_PER_IDLE_POLL: u32 =
    (IDLE_POLL_INTERVAL.as_millis() / TICK_INTERVAL.as_millis()) as u32;

/// The timing that the tasks of one node share.
pub struct Activity {
    start_time: Instant,
    demand_time: Mutex<Instant>,
    /// Wakes one event loop.
    demand: Notify,
    /// The event loops that are not idle.
    busy_loop_count: AtomicUsize,
    /// A node whose event loops have not started is not idle.
    has_tickers: AtomicBool,
    /// Wakes the polling loops and the other event loops.
    idleness_end: Notify,
    tick_lag: TickLag,
}

/// The clock of one event loop.
pub struct Ticker {
    normal_ticks: Interval,
    idle_ticks: Interval,
    /// Whether the loop counts in `busy_loop_count`.
    is_busy: bool,
    /// The node has been idle since the last of `normal_ticks`, so the next one is overdue without a lag.
    was_idle: bool,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            demand_time: Mutex::new(Instant::now()),
            demand: Notify::new(),
            busy_loop_count: AtomicUsize::new(0),
            has_tickers: AtomicBool::new(false),
            idleness_end: Notify::new(),
            tick_lag: TickLag::default(),
        }
    }
}

impl Activity {
    /// A caller looks for a leader or asks for the health, so this node must detect the failures of its peers promptly.
    pub fn record_demand(&self) {
        *self.demand_time.lock() = Instant::now();
        self.demand.notify_one();
    }

    /// Whether [`Self::record_demand`] was called within the last few ticks.
    pub fn has_demand(&self) -> bool {
        self.demand_time.lock().elapsed() < DEMAND_DURATION
    }

    /// The factor by which this node extends the timeouts for its peers. It exceeds 1 while ticks run late.
    pub fn get_timeout_factor(&self) -> u32 {
        self.tick_lag.get_timeout_factor()
    }

    /// Sleeps until a multiple of `interval` since the start of the node, and for at least half of
    /// it. While the node stays idle, `interval` is at least `IDLE_POLL_INTERVAL`.
    pub async fn sleep_until_tick(&self, interval: Duration) {
        self.sleep_for_period(interval, IDLE_POLL_INTERVAL).await;
    }

    /// As [`Self::sleep_until_tick`], for a loop that finds work only after a request, an applied entry
    /// or a new cluster map. Each of them keeps the node from being idle for two seconds.
    pub async fn sleep_until_change(&self, interval: Duration) {
        self.sleep_for_period(interval, IDLE_RESYNC_INTERVAL).await;
    }

    /// Whether all replicas are idle, and the cluster map has not changed lately.
    pub fn is_idle(&self) -> bool {
        self.has_tickers.load(Ordering::SeqCst) && self.busy_loop_count.load(Ordering::SeqCst) == 0
    }

    /// As [`Self::sleep_until_tick`], with at least `idle_interval` while the node stays idle.
    pub async fn sleep_for_period(&self, interval: Duration, idle_interval: Duration) {
        let (deadline, idleness_end) = (self.find_tick(interval), self.idleness_end.notified());
        if self.is_idle() {
            tokio::select! {
                biased;
                () = sleep_until(self.find_tick(interval.max(idle_interval))) => return,
                () = idleness_end => {}
            }
        }
        sleep_until(deadline).await;
    }

    /// The whole multiples of `IDLE_POLL_INTERVAL` since the start of the node.
    pub fn count_idle_periods(&self) -> u128 {
        self.start_time.elapsed().as_micros() / IDLE_POLL_INTERVAL.as_micros()
    }

    fn find_tick(&self, interval: Duration) -> Instant {
        let tick_count =
            (self.start_time.elapsed() + interval / 2).as_micros() / interval.as_micros() + 1;
        self.start_time + Duration::from_micros((tick_count * interval.as_micros()) as u64)
    }

    /// Creates the clock for [`Self::wait_for_ticks`]. All clocks of a node tick at the same times, so
    /// that their heartbeats share socket writes.
    pub fn create_ticker(&self) -> Ticker {
        let [normal_ticks, idle_ticks] = [TICK_INTERVAL, IDLE_POLL_INTERVAL].map(|period| {
            let mut ticks = interval_at(self.start_time, period);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            ticks
        });
        self.busy_loop_count.fetch_add(1, Ordering::SeqCst);
        self.has_tickers.store(true, Ordering::SeqCst);
        Ticker { normal_ticks, idle_ticks, is_busy: true, was_idle: true }
    }

    /// Waits for the next tick of an event loop, and returns how many ticks have passed. While
    /// `are_replicas_idle` holds for all loops, it waits for `TICKS_PER_IDLE_POLL` ticks, or for a demand.
    pub async fn wait_for_ticks(&self, ticker: &mut Ticker, are_replicas_idle: bool) -> u32 {
        let is_busy = !are_replicas_idle || self.has_demand();
        if std::mem::replace(&mut ticker.is_busy, is_busy) != is_busy {
            if !is_busy {
                self.busy_loop_count.fetch_sub(1, Ordering::SeqCst);
            } else if self.busy_loop_count.fetch_add(1, Ordering::SeqCst) == 0 {
                self.idleness_end.notify_waiters();
            }
        }
        let idleness_end = self.idleness_end.notified();
        if !self.is_idle() {
            let lag = ticker.normal_ticks.tick().await.elapsed();
            let was_idle = std::mem::take(&mut ticker.was_idle);
            self.tick_lag.record_lag(if was_idle { Duration::ZERO } else { lag });
            return 1;
        }
        ticker.was_idle = true;
        self.tick_lag.record_lag(Duration::ZERO);
        tokio::select! {
            biased;
            _ = ticker.idle_ticks.tick() => TICKS_PER_IDLE_POLL,
            () = self.demand.notified() => 0,
            () = idleness_end => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const POLL_INTERVAL: Duration = Duration::from_millis(200);

    #[tokio::test(start_paused = true)]
    async fn idle_node_wakes_rarely_until_a_demand() {
        let activity = Activity::default();
        let mut ticker = activity.create_ticker();
        tokio::time::sleep(IDLE_POLL_INTERVAL).await;
        for _ in 0..3 {
            assert_eq!(activity.wait_for_ticks(&mut ticker, true).await, TICKS_PER_IDLE_POLL);
        }
        activity.sleep_until_tick(POLL_INTERVAL).await;
        assert_eq!(activity.start_time.elapsed(), 4 * IDLE_POLL_INTERVAL);

        let start_time = Instant::now();
        tokio::join!(activity.sleep_until_tick(POLL_INTERVAL), async {
            tokio::time::sleep(TICK_INTERVAL).await;
            activity.record_demand();
            assert_eq!(activity.wait_for_ticks(&mut ticker, true).now_or_never(), Some(1));
        });
        assert_eq!(start_time.elapsed(), POLL_INTERVAL);
    }
}
