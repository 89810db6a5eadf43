//! The timeouts and hedge delays of payload transfers.

use std::time::Duration;

use tiermem_storage::scheduler::Priority;

/// The timeout of a peer call that moves `bytes` of payloads.
pub(crate) fn compute_transfer_timeout(bytes: u64, priority: Priority) -> Duration {
    let base = Duration::from_secs(if priority == Priority::Foreground { 5 } else { 30 });
    base + Duration::from_micros(bytes)
}

/// The time after which a transfer of `bytes` is also tried elsewhere: `base` plus 10 ms a MB.
pub(crate) fn compute_hedge_delay(base: Duration, bytes: u64) -> Duration {
    base + Duration::from_micros(bytes / 100)
}
