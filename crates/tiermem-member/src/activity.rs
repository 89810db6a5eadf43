//! What keeps an idle node cheap: its replicas run slowly until a caller needs them, and its
//! polling loops wake the process together, and only once a second while all replicas are idle.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_consensus::{IDLE_TICK_DIVISOR, TICK_INTERVAL};
use tokio::sync::Notify;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at, sleep_until};

/// Several ticks, so that a delayed event loop still sees the demand.
const DEMAND_DURATION: Duration = TICK_INTERVAL.saturating_mul(4);
/// The shortest period of a polling loop on an idle node.
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The timing that the tasks of one node share.
pub struct Activity {
    start_time: Instant,
    demand_time: Mutex<Instant>,
    /// Wakes the event loop.
    demand: Notify,
    is_idle: AtomicBool,
    /// Wakes the polling loops.
    idleness_end: Notify,
}

/// The clock of the event loop.
pub struct Ticker {
    normal_ticks: Interval,
    idle_ticks: Interval,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            start_time: Instant::now(),
            demand_time: Mutex::new(Instant::now()),
            demand: Notify::new(),
            is_idle: AtomicBool::new(false),
            idleness_end: Notify::new(),
        }
    }
}

impl Activity {
    /// A caller looks for a leader or asks for the health, so all local replicas must wake.
    pub fn record_demand(&self) {
        *self.demand_time.lock() = Instant::now();
        self.demand.notify_one();
    }

    /// Whether [`Self::record_demand`] was called within the last few ticks.
    pub fn has_demand(&self) -> bool {
        self.demand_time.lock().elapsed() < DEMAND_DURATION
    }

    /// Sleeps until a multiple of `interval` since the start of the node, and for at least half of
    /// it. While the node stays idle, `interval` is at least `IDLE_POLL_INTERVAL`.
    pub async fn sleep_until_tick(&self, interval: Duration) {
        let (deadline, idleness_end) = (self.find_tick(interval), self.idleness_end.notified());
        if self.is_idle.load(Ordering::SeqCst) {
            tokio::select! {
                biased;
                () = sleep_until(self.find_tick(interval.max(IDLE_POLL_INTERVAL))) => return,
                () = idleness_end => {}
            }
        }
        sleep_until(deadline).await;
    }

    fn find_tick(&self, interval: Duration) -> Instant {
        let tick_count =
            (self.start_time.elapsed() + interval / 2).as_micros() / interval.as_micros() + 1;
        self.start_time + Duration::from_micros((tick_count * interval.as_micros()) as u64)
    }

    /// Creates the clock for [`Self::wait_for_ticks`].
    pub fn create_ticker(&self) -> Ticker {
        let mut normal_ticks = tokio::time::interval(TICK_INTERVAL);
        normal_ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut idle_ticks = interval_at(self.start_time, TICK_INTERVAL * IDLE_TICK_DIVISOR);
        idle_ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        Ticker { normal_ticks, idle_ticks }
    }

    /// Waits for the next tick of the event loop, and returns how many ticks have passed. If
    /// `are_replicas_idle`, it waits for `IDLE_TICK_DIVISOR` ticks, or for a demand.
    pub async fn wait_for_ticks(&self, ticker: &mut Ticker, are_replicas_idle: bool) -> u32 {
        let is_idle = are_replicas_idle && !self.has_demand();
        if self.is_idle.load(Ordering::Relaxed) != is_idle {
            self.is_idle.store(is_idle, Ordering::SeqCst);
            if !is_idle {
                self.idleness_end.notify_waiters();
            }
        }
        if !is_idle {
            ticker.normal_ticks.tick().await;
            return 1;
        }
        tokio::select! {
            biased;
            _ = ticker.idle_ticks.tick() => IDLE_TICK_DIVISOR,
            () = self.demand.notified() => 0,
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
            assert_eq!(activity.wait_for_ticks(&mut ticker, true).await, IDLE_TICK_DIVISOR);
        }
        activity.sleep_until_tick(POLL_INTERVAL).await;
        assert_eq!(activity.start_time.elapsed(), 3 * IDLE_POLL_INTERVAL);

        let start_time = Instant::now();
        tokio::join!(activity.sleep_until_tick(POLL_INTERVAL), async {
            tokio::time::sleep(TICK_INTERVAL).await;
            activity.record_demand();
            assert_eq!(activity.wait_for_ticks(&mut ticker, true).now_or_never(), Some(1));
        });
        assert_eq!(start_time.elapsed(), POLL_INTERVAL);
    }
}
