//! The numbers of entries and exits of groups, for `Stat`. A count outlives an evicted group.
//!
//! A full history drops the groups with the fewest moves, oldest first, so a scan does not reset
//! the count of an oscillating group.

use std::collections::BTreeMap;

use tiermem_proto::{GroupKey, KeyRange};

/// Slots in both maps.
const GROUP_OVERHEAD_BYTES: u64 = 224;

/// The moves of a group, and the sequence number of the latest.
type Rank = (u32, u64);

#[derive(Default)]
pub(super) struct MoveHistory {
    ranks: BTreeMap<GroupKey, Rank>,
    eviction_order: BTreeMap<Rank, GroupKey>,
    sequence: u64,
    used_bytes: u64,
    capacity_bytes: u64,
}

impl MoveHistory {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, ..Self::default() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn count_total_moves(&self, key: &GroupKey) -> u32 {
        self.ranks.get(key).map_or(0, |(move_count, _)| *move_count)
    }

    /// Another leader counts the moves of `range` from now on.
    pub fn remove_range(&mut self, range: &KeyRange) {
        let keys = self.ranks.keys().filter(|key| range.contains(key.as_bytes()));
        for key in keys.cloned().collect::<Vec<_>>() {
            self.remove_group(&key);
        }
    }

    pub fn record_move(&mut self, key: GroupKey) {
        let move_count = self.count_total_moves(&key).saturating_add(1);
        self.remove_group(&key);
        while self.used_bytes + compute_charge(&key) > self.capacity_bytes {
            let Some(victim) = self.eviction_order.values().next().cloned() else { return };
            self.remove_group(&victim);
        }
        self.sequence += 1;
        self.used_bytes += compute_charge(&key);
        self.eviction_order.insert((move_count, self.sequence), key.clone());
        self.ranks.insert(key, (move_count, self.sequence));
    }

    pub fn list_groups(&self) -> impl Iterator<Item = &GroupKey> {
        self.ranks.keys()
    }

    pub fn remove_group(&mut self, key: &GroupKey) {
        if let Some(rank) = self.ranks.remove(key) {
            self.eviction_order.remove(&rank);
            self.used_bytes -= compute_charge(key);
        }
    }
}

fn compute_charge(key: &GroupKey) -> u64 {
    key.as_bytes().len() as u64 + GROUP_OVERHEAD_BYTES
}
