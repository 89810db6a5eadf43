//! What keeps an idle node cheap: its replicas run slowly until a caller needs them, and its
//! polling loops wake the process together.

use std::time::Duration;

use parking_lot::Mutex;
use tiermem_consensus::TICK_INTERVAL;
use tokio::time::Instant;

/// Several ticks, so that a delayed event loop still sees the demand.
const DEMAND_DURATION: Duration = TICK_INTERVAL.saturating_mul(4);

/// The timing that the tasks of one node share.
pub(crate) struct Activity {
    start_time: Instant,
    demand_time: Mutex<Instant>,
}

impl Default for Activity {
    fn default() -> Self {
        Self { start_time: Instant::now(), demand_time: Mutex::new(Instant::now()) }
    }
}

impl Activity {
    /// A caller looks for a leader or asks for the health, so all local replicas must wake.
    pub fn record_demand(&self) {
        *self.demand_time.lock() = Instant::now();
    }

    pub fn has_demand(&self) -> bool {
        self.demand_time.lock().elapsed() < DEMAND_DURATION
    }

    /// Sleeps until a multiple of `interval` since the start of the node, and for at least half of it.
    pub async fn sleep_until_tick(&self, interval: Duration) {
        let tick_count =
            (self.start_time.elapsed() + interval / 2).as_micros() / interval.as_micros() + 1;
        let offset = Duration::from_micros((tick_count * interval.as_micros()) as u64);
        tokio::time::sleep_until(self.start_time + offset).await;
    }
}
