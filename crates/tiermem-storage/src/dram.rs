//! The DRAM tier. Copies are keyed by immutable payload ID, so a stale copy is never served.
#![allow(unused_variables)]

use bytes::Bytes;
use tiermem_proto::{AgingTime, GroupKey, KeyRange, PayloadId};

/// Payload copies within a byte budget, evicted by whole group in least recently used order.
pub struct DramTier {}

impl DramTier {
    /// Creates an empty tier.
    pub fn new(capacity_bytes: u64) -> Self {
        todo!()
    }

    /// Looks up copies, in order. With `touch_time`, the group becomes the most recently used.
    pub fn get(
        &self,
        group: &GroupKey,
        ids: &[PayloadId],
        touch_time: Option<AgingTime>,
    ) -> Vec<Option<Bytes>> {
        todo!()
    }

    /// Adds copies and makes the group the most recently used. It evicts other groups as needed.
    /// A group that exceeds its share of the budget loses its own least recently used copies.
    pub fn insert(&self, group: &GroupKey, payloads: Vec<(PayloadId, Bytes)>, now: AgingTime) {
        todo!()
    }

    /// Drops the copies of overwritten or deleted payloads.
    pub fn remove_payloads(&self, group: &GroupKey, ids: &[PayloadId]) {
        todo!()
    }

    /// Records that a promotion is complete: DRAM is the serving tier until the group is evicted.
    pub fn mark_resident(&self, group: &GroupKey, now: AgingTime) {
        todo!()
    }

    /// Whether DRAM is the serving tier of `group`.
    pub fn is_resident(&self, group: &GroupKey) -> bool {
        todo!()
    }

    /// Counts the recent entries of `group` into DRAM and its exits from it.
    pub fn count_moves(&self, group: &GroupKey) -> u32 {
        todo!()
    }

    /// Drops a group.
    pub fn evict_group(&self, group: &GroupKey) {
        todo!()
    }

    /// Drops the groups in `range`, after a loss of leadership.
    pub fn evict_range(&self, range: &KeyRange) {
        todo!()
    }

    /// Drops the groups that were last used before `cutoff`.
    pub fn evict_idle(&self, cutoff: AgingTime) {
        todo!()
    }

    /// The bytes in use, bookkeeping included.
    pub fn used_bytes(&self) -> u64 {
        todo!()
    }

    /// The payload bytes that evictions of groups have dropped since the node started.
    pub fn evicted_bytes(&self) -> u64 {
        todo!()
    }
}
