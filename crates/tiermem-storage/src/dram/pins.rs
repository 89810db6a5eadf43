//! Pinned groups. They are last in the eviction order, so they are never evicted for being idle,
//! and for capacity only if they alone exceed it.

use std::sync::atomic::Ordering::Relaxed;

use tiermem_proto::{AgingTime, GroupKey};

use super::group::Queue;
use super::{DramTier, PartitionState};

impl DramTier {
    /// Pins `group` with a positive reservation of `bytes`, which replaces its previous one. It
    /// fails without effect if that raises the total of all reservations above `limit_bytes`.
    pub fn pin_group(
        &self,
        group: &GroupKey,
        bytes: u64,
        limit_bytes: u64,
        now: AgingTime,
    ) -> bool {
        let previous_bytes = self.get_reservation(group);
        if bytes > previous_bytes && self.reserved_bytes() + (bytes - previous_bytes) > limit_bytes
        {
            return false;
        }
        self.update_group(group, now, |entry| {
            let previous_bytes = std::mem::replace(&mut entry.reserved_bytes, bytes);
            self.reserved_bytes.fetch_add(bytes.wrapping_sub(previous_bytes), Relaxed);
        });
        self.get_partition(group).update(|state| state.reorder_group(group, AgingTime::NEVER));
        true
    }

    /// Ends the pin of `group`, which then counts as last used at `last_use_time`.
    pub fn unpin_group(&self, group: &GroupKey, last_use_time: AgingTime) {
        self.get_partition(group).update(|state| {
            let entry = state.groups.get_mut(group).filter(|entry| entry.reserved_bytes > 0)?;
            self.reserved_bytes.fetch_sub(std::mem::take(&mut entry.reserved_bytes), Relaxed);
            state.reorder_group(group, last_use_time)
        });
    }

    /// The reservation of `group`; 0 unless it is pinned.
    pub fn get_reservation(&self, group: &GroupKey) -> u64 {
        let state = self.get_partition(group).state.lock();
        state.groups.get(group).map_or(0, |entry| entry.reserved_bytes)
    }

    /// The total of all reservations.
    pub fn reserved_bytes(&self) -> u64 {
        self.reserved_bytes.load(Relaxed)
    }
}

impl PartitionState {
    /// Ends the probation. Unlike a touch, it can lower the time of the last use.
    fn reorder_group(&mut self, key: &GroupKey, time: AgingTime) -> Option<()> {
        let group = self.groups.get_mut(key)?;
        let stored_key = self.queues[group.queue as usize].remove(&group.recency);
        if std::mem::replace(&mut group.queue, Queue::Protected) == Queue::Probation {
            self.probation_bytes -= group.charged_bytes;
        }
        group.recency.0 = time;
        let stored_key = stored_key.expect("groups are ordered");
        self.queues[Queue::Protected as usize].insert(group.recency, stored_key);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tiermem_proto::{BootId, PayloadId};

    use super::*;

    #[test]
    fn pinned_group_survives_eviction_until_it_is_unpinned() {
        let (dram, now) = (DramTier::new(64 << 10), AgingTime(10));
        let create_key = |index: u64| GroupKey::new("t", "n", &index.to_string());
        assert!(dram.pin_group(&create_key(0), 6000, 10_000, now));
        assert!(!dram.pin_group(&create_key(1), 6000, 10_000, now));
        for sequence in 0..100 {
            let id = PayloadId { boot: BootId([1; 16]), sequence };
            dram.insert(&create_key(sequence), vec![(id, Bytes::from(vec![0; 4000]))], now);
        }
        dram.evict_idle(AgingTime(1000));
        assert_eq!(dram.count_payload_bytes(&create_key(0)), 4000);
        dram.unpin_group(&create_key(0), now);
        dram.evict_idle(AgingTime(1000));
        assert_eq!((dram.used_bytes(), dram.reserved_bytes()), (0, 0));
    }
}
