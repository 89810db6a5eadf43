//! The latest entries and exits of groups. The history outlives an evicted group.
//!
//! A full history drops the groups without a recent move, and then those with the fewest, so a scan
//! does not reset the move budget of an oscillating group.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tiermem_proto::{AgingTime, GroupKey, KeyRange};

/// The aging time for which a move counts as recent.
const MOVE_WINDOW: Duration = Duration::from_secs(86_400);
/// More recent moves than any budget allows.
const MAX_MOVE_COUNT: usize = 32;
/// Slots in the map and in both orders.
const GROUP_OVERHEAD_BYTES: u64 = 288;

#[derive(Default)]
pub(super) struct MoveHistory {
    groups: BTreeMap<GroupKey, Moves>,
    time_order: BTreeSet<(AgingTime, GroupKey)>,
    count_order: BTreeSet<(usize, AgingTime, GroupKey)>,
    used_bytes: u64,
    capacity_bytes: u64,
}

#[derive(Default)]
struct Moves {
    /// Those that were recent at the latest one, oldest first.
    times: VecDeque<AgingTime>,
    total_count: u32,
}

fn is_recent(time: AgingTime, now: AgingTime) -> bool {
    now.duration_since(time) <= MOVE_WINDOW
}

impl MoveHistory {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, ..Self::default() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn count_moves(&self, key: &GroupKey, now: AgingTime) -> u32 {
        let times = self.groups.get(key).into_iter().flat_map(|moves| &moves.times);
        times.filter(|time| is_recent(**time, now)).count() as u32
    }

    pub fn count_total_moves(&self, key: &GroupKey) -> u32 {
        self.groups.get(key).map_or(0, |moves| moves.total_count)
    }

    /// Another leader counts the moves of `range` from now on. The recent ones still use budget.
    pub fn reset_total_moves(&mut self, range: &KeyRange) {
        let groups = self.groups.iter_mut().filter(|(key, _)| range.contains(key.as_bytes()));
        groups.for_each(|(_, moves)| moves.total_count = 0);
    }

    pub fn record_move(&mut self, key: GroupKey, now: AgingTime) {
        let mut moves = self.remove_group(&key).unwrap_or_default();
        moves.times.retain(|time| is_recent(*time, now));
        if moves.times.len() == MAX_MOVE_COUNT {
            moves.times.pop_front();
        }
        moves.times.push_back(now);
        moves.total_count = moves.total_count.saturating_add(1);
        let (move_count, charged_bytes) = (moves.times.len(), compute_charge(&key, &moves));
        if charged_bytes > self.capacity_bytes {
            return;
        }
        while self.used_bytes + charged_bytes > self.capacity_bytes {
            let expired = self.time_order.first().filter(|(time, _)| !is_recent(*time, now));
            let victim = expired.map(|(_, key)| key).or(self.count_order.first().map(|row| &row.2));
            self.remove_group(&victim.expect("only groups are charged").clone());
        }
        self.used_bytes += charged_bytes;
        self.time_order.insert((now, key.clone()));
        self.count_order.insert((move_count, now, key.clone()));
        self.groups.insert(key, moves);
    }

    fn remove_group(&mut self, key: &GroupKey) -> Option<Moves> {
        let moves = self.groups.remove(key)?;
        let time = *moves.times.back().expect("a stored group has a move");
        self.time_order.remove(&(time, key.clone()));
        self.count_order.remove(&(moves.times.len(), time, key.clone()));
        self.used_bytes -= compute_charge(key, &moves);
        Some(moves)
    }
}

fn compute_charge(key: &GroupKey, moves: &Moves) -> u64 {
    let time_bytes = moves.times.capacity() * size_of::<AgingTime>();
    (key.as_bytes().len() + time_bytes) as u64 + GROUP_OVERHEAD_BYTES
}
