//! Sends open-loop operations on time.
//!
//! Tokio's timers round up to 1 ms, which would be added to every latency that is measured from
//! a scheduled time. A dispatcher therefore runs on its own thread and sleeps in the kernel.

use std::time::{Duration, Instant};

use tokio_util::sync::CancellationToken;

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Blocks the dispatcher thread until a scheduled time.
pub struct DispatchTimer {
    cancellation: CancellationToken,
}

impl DispatchTimer {
    /// Returns true at `deadline`, or false as soon as the dispatcher is cancelled.
    pub fn sleep_until(&self, deadline: Instant) -> bool {
        while !self.cancellation.is_cancelled() {
            let remaining = deadline.saturating_duration_since(Instant::now());
            if remaining.is_zero() {
                return true;
            }
            std::thread::sleep(remaining.min(CANCELLATION_POLL_INTERVAL));
        }
        false
    }
}

/// Runs `dispatch` on a thread that can spawn Tokio tasks. Dropping the future or cancelling
/// `cancellation` cancels its timer.
pub async fn run_dispatcher<T: Send + 'static>(
    cancellation: CancellationToken,
    dispatch: impl FnOnce(DispatchTimer) -> T + Send + 'static,
) -> anyhow::Result<T> {
    let cancellation = cancellation.child_token();
    let _guard = cancellation.clone().drop_guard();
    Ok(tokio::task::spawn_blocking(|| dispatch(DispatchTimer { cancellation })).await?)
}
