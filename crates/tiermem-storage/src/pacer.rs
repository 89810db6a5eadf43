//! Spaces the fsyncs of a group commit in proportion to the rate of its writes.
//!
//! An fsync costs the same CPU time for one write as for many. See `journal/turn-throughput.md`.

use std::time::Duration;

use tokio::time::Instant;

/// The period over which the rate is measured.
const WINDOW: Duration = Duration::from_millis(50);
/// The interval between two batches for each write in a window: 1 ms at 700 writes a second.
const INTERVAL_PER_WRITE: Duration = Duration::from_micros(30);
/// The resolution of the timer. A shorter interval is not waited for.
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(3);

/// Decides when the next batch starts. Below 700 writes a second, no batch waits.
#[derive(Debug)]
pub struct BatchPacer {
    window_start: Instant,
    window_write_count: usize,
    interval: Duration,
    next_start: Instant,
}

impl Default for BatchPacer {
    fn default() -> Self {
        let now = Instant::now();
        Self { window_start: now, window_write_count: 0, interval: Duration::ZERO, next_start: now }
    }
}

impl BatchPacer {
    /// Records that a batch with `write_count` writes starts now.
    pub fn record_batch(&mut self, write_count: usize) {
        let now = Instant::now();
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW {
            let writes_per_window =
                self.window_write_count as f64 * WINDOW.div_duration_f64(elapsed);
            let interval = INTERVAL_PER_WRITE.mul_f64(writes_per_window).min(MAX_INTERVAL);
            self.interval = if interval < MIN_INTERVAL { Duration::ZERO } else { interval };
            if crate::switches::is_set("latepace") && writes_per_window < 200.0 {
                self.interval = Duration::ZERO;
            }
            (self.window_start, self.window_write_count) = (now, 0);
        }
        self.window_write_count += write_count;
        self.next_start = now + self.interval;
    }

    /// Waits until the next batch may start.
    pub async fn wait_for_next_batch(&self) {
        if self.next_start > Instant::now() && !crate::switches::is_set("nopace") {
            tokio::time::sleep_until(self.next_start).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn interval_follows_the_rate() {
        let mut pacer = BatchPacer::default();
        let cases = [(33, 0), (66, 2), (10_000, 3), (1, 0)];
        for (write_count, expected_ms) in cases {
            pacer.record_batch(write_count);
            tokio::time::sleep_until(pacer.window_start + WINDOW).await;
            pacer.record_batch(0);
            let start = Instant::now();
            pacer.wait_for_next_batch().await;
            assert_eq!(start.elapsed().as_millis(), expected_ms, "write_count={write_count}");
        }
    }
}
