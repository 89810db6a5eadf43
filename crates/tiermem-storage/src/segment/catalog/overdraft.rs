//! Gives compaction a new reserve beyond the capacity if the regular one is used up.
//!
//! A segment is freed only after its live payloads have been written again. Without any space, as
//! after a decrease of `nvme.capacity`, deletions would therefore never free a byte.

use std::time::Duration;

use tokio::time::Instant;

/// Emptied segments are deleted within this time, which ends an ordinary lack of space.
const OVERDRAFT_DELAY: Duration = Duration::from_secs(10);

/// Exists from the refusal of a compaction until the reserve fits the capacity again.
#[derive(Clone, Copy)]
pub(super) struct Overdraft {
    start_time: Instant,
    /// The lowest usage since the refusal. It never rises, so failed compactions cannot add up.
    base_bytes: u64,
}

impl Overdraft {
    pub fn new(used_bytes: u64) -> Self {
        Self { start_time: Instant::now() + OVERDRAFT_DELAY, base_bytes: used_bytes }
    }

    /// The usage up to which compaction may write; 0 during `OVERDRAFT_DELAY`.
    pub fn get_limit_bytes(self, reserve_bytes: u64) -> u64 {
        if self.start_time <= Instant::now() { self.base_bytes + reserve_bytes } else { 0 }
    }

    /// The overdraft after a deletion that has left `used_bytes`.
    pub fn lower_base(self, used_bytes: u64) -> Self {
        Self { base_bytes: self.base_bytes.min(used_bytes), ..self }
    }
}
