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
    /// The largest segment, which may have been written under a larger capacity.
    max_segment_bytes: u64,
}

impl Overdraft {
    pub fn new(used_bytes: u64, max_segment_bytes: u64) -> Self {
        Self {
            start_time: Instant::now() + OVERDRAFT_DELAY,
            base_bytes: used_bytes,
            max_segment_bytes,
        }
    }

    /// The usage up to which compaction may write; 0 during `OVERDRAFT_DELAY`.
    pub fn get_limit_bytes(self, reserve_bytes: u64) -> u64 {
        // A quarter of the reserve is for padding.
        let reserve_bytes = reserve_bytes.max(self.max_segment_bytes / 3 * 4);
        if self.start_time <= Instant::now() { self.base_bytes + reserve_bytes } else { 0 }
    }

    /// The overdraft after a deletion that has left `used_bytes` and `max_segment_bytes`.
    pub fn lower_base(self, used_bytes: u64, max_segment_bytes: u64) -> Self {
        Self {
            base_bytes: self.base_bytes.min(used_bytes),
            max_segment_bytes: self.max_segment_bytes.min(max_segment_bytes),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, NodeId};

    use super::super::{Catalog, MIB, Priority, SegmentOptions};
    use super::OVERDRAFT_DELAY;

    #[tokio::test(start_paused = true)]
    async fn overdraft_fits_a_segment_of_a_larger_capacity_while_that_exists() {
        let (node, boot) = (NodeId(1), BootId([1; 16]));
        let mut catalog = Catalog::new(SegmentOptions { node, boot, capacity_bytes: 128 * MIB });
        let ids = [(); 65].map(|()| catalog.allocate_id());
        for id in ids {
            catalog.update_segment(id, if id == ids[0] { 64 * MIB } else { 2 * MIB }, false);
        }
        catalog.set_device_free_bytes(1 << 40);
        catalog.reserve_bytes(MIB, Priority::Eviction).unwrap_err();
        tokio::time::advance(OVERDRAFT_DELAY).await;
        assert!(catalog.get_available_bytes(Priority::Eviction) > 64 * MIB);
        assert_eq!(catalog.get_available_bytes(Priority::Foreground), 0);
        catalog.remove_segment(ids[0]);
        assert_eq!(catalog.get_available_bytes(Priority::Eviction), 8 * MIB);
    }
}
