//! The reads of single payloads that have not been persisted yet.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::GroupKey;
use tiermem_shard::Slot;

/// Further slots are dropped. Their stored access time stays stale, so the next read repeats them.
const MAX_SLOT_COUNT: usize = 1 << 20;

/// What has been read of one group.
#[derive(Default)]
pub(crate) struct PendingReads {
    pub slots: BTreeSet<Slot>,
    /// A prefetch has named the whole group.
    pub is_prefetched: bool,
}

/// The pending reads of the groups of one shard.
#[derive(Default)]
pub(crate) struct PayloadTouches {
    groups: BTreeMap<GroupKey, PendingReads>,
    slot_count: usize,
}

impl PayloadTouches {
    /// Adds reads of `slots`, or a prefetch of the whole group if that is `None`.
    pub fn add_reads(&mut self, group: &GroupKey, slots: Option<&[Slot]>) {
        let reads = self.groups.entry(group.clone()).or_default();
        reads.is_prefetched |= slots.is_none();
        for slot in slots.into_iter().flatten().take(MAX_SLOT_COUNT - self.slot_count) {
            self.slot_count += usize::from(reads.slots.insert(*slot));
        }
    }

    /// Removes the prefetch and up to `limit` slots of `group`.
    pub fn take_reads(&mut self, group: &GroupKey, limit: usize) -> Option<PendingReads> {
        let mut reads = self.groups.remove(group)?;
        if let Some(first_left) = reads.slots.iter().nth(limit).copied() {
            let slots = reads.slots.split_off(&first_left);
            self.groups.insert(group.clone(), PendingReads { slots, is_prefetched: false });
        }
        self.slot_count -= reads.slots.len();
        Some(reads)
    }

    pub fn contains(&self, group: &GroupKey) -> bool {
        self.groups.contains_key(group)
    }
}
