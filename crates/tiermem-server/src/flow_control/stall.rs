//! Limits the time for which a stream waits for its client.
//!
//! A stream that transfers nothing ends at its timeout. On a saturated node, a stalled stream also
//! needs a permit of `StalledMemory`, so that such streams hold only a part of any resource.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tiermem_admission::Permit;
use tiermem_proto::Error;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::account::StreamAccount;

/// The timeout for the next bytes of a request message, and for a client to read its socket.
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
/// A stream is stalled if it takes longer than this for `MIN_PROGRESS_BYTES`.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(3);
const MIN_PROGRESS_BYTES: usize = 64 << 10;
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Watches one direction of a stream.
pub(crate) struct StallTimer {
    transfer_time: Instant,
    progress_time: Instant,
    /// The bytes since `progress_time`.
    transferred_bytes: usize,
    next_check: Option<Pin<Box<Sleep>>>,
    stall_permit: Option<Permit>,
}

impl StallTimer {
    pub fn new() -> Self {
        let now = Instant::now();
        let (transferred_bytes, next_check, stall_permit) = Default::default();
        Self { transfer_time: now, progress_time: now, transferred_bytes, next_check, stall_permit }
    }

    pub fn record_transfer(&mut self, bytes: usize) {
        self.transfer_time = Instant::now();
        self.transferred_bytes += bytes;
        if self.transferred_bytes >= MIN_PROGRESS_BYTES {
            (self.progress_time, self.transferred_bytes) = (self.transfer_time, 0);
            self.stall_permit = None;
        }
    }

    /// Returns the error with which the stream must end. Poll it only while the stream waits.
    pub fn poll_expiry(
        &mut self,
        context: &mut Context<'_>,
        account: &StreamAccount,
        timeout: Duration,
    ) -> Poll<Error> {
        let stall_time = self.progress_time + STALL_THRESHOLD;
        let next_check = self.next_check.get_or_insert_with(|| Box::pin(sleep_until(stall_time)));
        loop {
            ready!(next_check.as_mut().poll(context));
            let now = Instant::now();
            if now >= self.transfer_time + timeout {
                let message = format!("the client has transferred nothing for {timeout:?}");
                return Poll::Ready(Error::unavailable(message));
            }
            if now >= stall_time && self.stall_permit.is_none() && account.is_node_saturated() {
                self.stall_permit = account.try_admit_stall();
                if self.stall_permit.is_none() {
                    return Poll::Ready(Error::unavailable(format!(
                        "the node is overloaded, and the client has transferred less than \
                         {MIN_PROGRESS_BYTES} bytes in {STALL_THRESHOLD:?}"
                    )));
                }
            }
            next_check.as_mut().reset(stall_time.max(now + CHECK_INTERVAL));
        }
    }
}
