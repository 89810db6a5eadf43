//! The recent entries and exits of groups. The history outlives an evicted group.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tiermem_proto::{AgingTime, GroupKey};

/// The aging time for which a move counts as recent.
const MOVE_WINDOW: Duration = Duration::from_secs(86_400);
/// Slots in the queue and in the map.
const MOVE_OVERHEAD_BYTES: u64 = 160;

pub(super) struct MoveHistory {
    /// Oldest first.
    moves: VecDeque<(AgingTime, GroupKey)>,
    counts: BTreeMap<GroupKey, u32>,
    used_bytes: u64,
    capacity_bytes: u64,
}

impl MoveHistory {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { moves: VecDeque::new(), counts: BTreeMap::new(), used_bytes: 0, capacity_bytes }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn count_moves(&mut self, key: &GroupKey, now: AgingTime) -> u32 {
        self.expire_moves(now);
        self.counts.get(key).copied().unwrap_or(0)
    }

    pub fn record_move(&mut self, key: GroupKey, now: AgingTime) {
        self.used_bytes += compute_move_charge(&key);
        *self.counts.entry(key.clone()).or_default() += 1;
        self.moves.push_back((now, key));
        self.expire_moves(now);
    }

    fn expire_moves(&mut self, now: AgingTime) {
        while let Some((time, key)) = self.moves.front()
            && (now.duration_since(*time) > MOVE_WINDOW || self.used_bytes > self.capacity_bytes)
        {
            self.used_bytes -= compute_move_charge(key);
            let count = self.counts.get_mut(key).expect("every move is counted");
            *count -= 1;
            if *count == 0 {
                self.counts.remove(key);
            }
            self.moves.pop_front();
        }
    }
}

fn compute_move_charge(key: &GroupKey) -> u64 {
    key.as_bytes().len() as u64 + MOVE_OVERHEAD_BYTES
}
