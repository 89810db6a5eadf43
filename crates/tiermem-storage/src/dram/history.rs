//! The latest entries and exits of groups. The history outlives an evicted group.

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
    /// The number of leading `moves` that are older than `MOVE_WINDOW`.
    expired_count: usize,
    counts: BTreeMap<GroupKey, MoveCounts>,
    used_bytes: u64,
    capacity_bytes: u64,
}

/// The moves of one group: within `MOVE_WINDOW`, within the history, and since this entry exists.
#[derive(Default)]
struct MoveCounts {
    recent: u32,
    retained: u32,
    total: u32,
}

impl MoveHistory {
    pub fn new(capacity_bytes: u64) -> Self {
        let (moves, counts) = (VecDeque::new(), BTreeMap::new());
        Self { moves, expired_count: 0, counts, used_bytes: 0, capacity_bytes }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn count_moves(&mut self, key: &GroupKey, now: AgingTime) -> u32 {
        self.expire_moves(now);
        self.counts.get(key).map_or(0, |counts| counts.recent)
    }

    pub fn count_total_moves(&self, key: &GroupKey) -> u32 {
        self.counts.get(key).map_or(0, |counts| counts.total)
    }

    pub fn record_move(&mut self, key: GroupKey, now: AgingTime) {
        self.used_bytes += compute_move_charge(&key);
        let counts = self.counts.entry(key.clone()).or_default();
        counts.recent += 1;
        counts.retained += 1;
        counts.total = counts.total.saturating_add(1);
        self.moves.push_back((now, key));
        self.expire_moves(now);
    }

    fn expire_moves(&mut self, now: AgingTime) {
        while let Some((time, key)) = self.moves.get(self.expired_count)
            && now.duration_since(*time) > MOVE_WINDOW
        {
            self.counts.get_mut(key).expect("every move is counted").recent -= 1;
            self.expired_count += 1;
        }
        while self.used_bytes > self.capacity_bytes {
            let (_, key) = self.moves.pop_front().expect("only moves are charged");
            self.used_bytes -= compute_move_charge(&key);
            let counts = self.counts.get_mut(&key).expect("every move is counted");
            match self.expired_count {
                0 => counts.recent -= 1,
                _ => self.expired_count -= 1,
            }
            counts.retained -= 1;
            if counts.retained == 0 {
                self.counts.remove(&key);
            }
        }
    }
}

fn compute_move_charge(key: &GroupKey) -> u64 {
    key.as_bytes().len() as u64 + MOVE_OVERHEAD_BYTES
}
