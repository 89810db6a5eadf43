//! Spaces the fsyncs of a group commit while several writers share it.

use std::time::Duration;

use tokio::time::Instant;

/// An fsync costs the same CPU time for one write as for many. See `journal/turn-throughput.md`.
const SHARED_BATCH_INTERVAL: Duration = Duration::from_millis(2);

/// Decides when the next batch starts. A lone writer never waits.
#[derive(Debug, Default)]
pub struct BatchPacer {
    next_start: Option<Instant>,
}

impl BatchPacer {
    /// Records that a batch with `write_count` writes starts now.
    pub fn record_batch(&mut self, write_count: usize) {
        self.next_start = (write_count > 1).then(|| Instant::now() + Duration::from_millis(crate::x!("PACE",2)));
    }

    /// Waits until the next batch may start.
    pub async fn wait_for_next_batch(&self) {
        if let Some(start) = self.next_start.filter(|start| *start > Instant::now()) {
            tokio::time::sleep_until(start).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_shared_batches_are_spaced() {
        let mut pacer = BatchPacer::default();
        for (write_count, expected) in [(1, Duration::ZERO), (2, SHARED_BATCH_INTERVAL)] {
            let start = Instant::now();
            pacer.record_batch(write_count);
            pacer.wait_for_next_batch().await;
            assert_eq!(start.elapsed(), expected, "write_count={write_count}");
        }
    }
}

/// Experiment switch.
#[macro_export]
macro_rules! x { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($n).ok().map_or($d, |v| v.parse().unwrap())); *V }} }
