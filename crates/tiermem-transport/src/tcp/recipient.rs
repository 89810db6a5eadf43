//! Detects a connection that has reached another node than the one that its caller expects.
//!
//! A stale DNS record causes that. The caller resolves the address again only for a new connection, and
//! gets no answer to its messages, so the end that has accepted the connection closes it.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// The time from a frame for another node to the end of the connection. It delivers the refusals, and
/// limits the rate of new connections.
const CLOSE_DELAY: Duration = Duration::from_secs(1);
/// A frame for this node keeps the connection for this long. A caller that still knows a previous node
/// at the same address sends the frames for both over one connection.
const CONFIRMATION_TTL: Duration = Duration::from_secs(60);

/// The recipients of the frames of one connection.
#[derive(Default)]
pub(super) struct RecipientCheck {
    confirmation_time: Mutex<Option<Instant>>,
    mismatch: Notify,
}

impl RecipientCheck {
    /// Records a frame. `is_recipient` returns `None` if it names no node, and is skipped for most frames.
    pub fn record_frame(&self, is_recipient: impl FnOnce() -> Option<bool>) {
        if self.is_confirmed_within(CLOSE_DELAY) {
            return;
        }
        match is_recipient() {
            Some(true) => *self.confirmation_time.lock() = Some(Instant::now()),
            Some(false) => self.mismatch.notify_one(),
            None => {}
        }
    }

    fn is_confirmed_within(&self, duration: Duration) -> bool {
        self.confirmation_time.lock().is_some_and(|time| time.elapsed() < duration)
    }

    /// Returns once the connection must be closed.
    pub async fn wait_for_mismatch(&self) -> io::Error {
        loop {
            self.mismatch.notified().await;
            sleep(CLOSE_DELAY).await;
            if !self.is_confirmed_within(CONFIRMATION_TTL) {
                return io::Error::other("its messages and calls are for another node");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn frames_for_this_node_keep_a_shared_connection() {
        let (check, start) = (RecipientCheck::default(), Instant::now());
        let send_frames = async {
            for second in 0.. {
                check.record_frame(|| Some(false));
                check.record_frame(|| (second == 0 || second == 50).then_some(true));
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            _ = check.wait_for_mismatch() => assert_eq!(start.elapsed().as_secs(), 110),
            () = send_frames => {}
        }
    }
}
