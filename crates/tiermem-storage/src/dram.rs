//! The DRAM tier. Copies are keyed by immutable payload ID, so a stale copy is never served.
//!
//! Invariants:
//! - The groups and the move history together never exceed the capacity.
//! - Every payload and key has an allocation of its own. The caller's `Bytes` may be a slice of
//!   a much larger network or disk buffer, which the budget would not see.
//! - Eviction order depends only on the sequence of calls.
//!
//! One lock gives an exact global order. Payloads are copied before it is taken, and evicted
//! groups are freed after it is released.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_proto::{AgingTime, GroupKey, KeyRange, PayloadId};

/// A group may use the capacity divided by this.
const GROUP_SHARE_DIVISOR: u64 = 4;
/// The move history may use the capacity divided by this.
const HISTORY_SHARE_DIVISOR: u64 = 32;
/// The aging time for which a move counts as recent.
const MOVE_WINDOW: Duration = Duration::from_secs(86_400);
/// A slot in a half-full B-tree node, and the reference count of the `Bytes`.
const PAYLOAD_OVERHEAD_BYTES: u64 = 160;
/// Slots in both group maps, and the first node of the group's own map.
const GROUP_OVERHEAD_BYTES: u64 = 1024;
/// Slots in the queue and in the map of the move history.
const MOVE_OVERHEAD_BYTES: u64 = 160;

/// Payload copies within a byte budget, evicted by whole group in least recently used order.
pub struct DramTier {
    state: Mutex<State>,
}

/// The time of a use, and a counter that orders uses at the same time.
type Recency = (AgingTime, u64);

#[derive(Default)]
struct State {
    capacity_bytes: u64,
    used_bytes: u64,
    evicted_bytes: u64,
    use_count: u64,
    latest_time: AgingTime,
    groups: BTreeMap<GroupKey, Group>,
    eviction_order: BTreeMap<Recency, GroupKey>,
    history: MoveHistory,
}

struct Group {
    /// Each copy, with the `use_count` of its last use.
    copies: BTreeMap<PayloadId, (Bytes, u64)>,
    recency: Recency,
    charged_bytes: u64,
    payload_bytes: u64,
    is_resident: bool,
    /// `evict_idle` treats the group as used until this time.
    retention_time: AgingTime,
}

impl DramTier {
    /// Creates an empty tier.
    pub fn new(capacity_bytes: u64) -> Self {
        Self { state: Mutex::new(State { capacity_bytes, ..State::default() }) }
    }

    /// Looks up copies, in order. With `touch_time`, the group becomes the most recently used.
    pub fn get(
        &self,
        group: &GroupKey,
        ids: &[PayloadId],
        touch_time: Option<AgingTime>,
    ) -> Vec<Option<Bytes>> {
        let mut found = Vec::with_capacity(ids.len());
        let mut state = self.state.lock();
        let entry = match touch_time {
            Some(now) => state.touch_group(group, now),
            None => state.groups.get_mut(group),
        };
        if let Some(entry) = entry {
            found.extend(ids.iter().map(|id| {
                let (data, last_use) = entry.copies.get_mut(id)?;
                if touch_time.is_some() {
                    *last_use = entry.recency.1;
                }
                Some(data.clone())
            }));
        }
        found.resize(ids.len(), None);
        found
    }

    /// Adds copies and makes the group the most recently used. It evicts other groups as needed.
    /// A group that exceeds its share of the budget loses its own least recently used copies.
    pub fn insert(&self, group: &GroupKey, mut payloads: Vec<(PayloadId, Bytes)>, now: AgingTime) {
        for (_, data) in &mut payloads {
            *data = Bytes::copy_from_slice(data);
        }
        let mut state = self.state.lock();
        let share_bytes = state.capacity_bytes / GROUP_SHARE_DIVISOR;
        let _evicted = state.update_group(group, now, |entry| {
            for (id, data) in payloads {
                if compute_copy_charge(&data) + compute_group_charge(group) <= share_bytes {
                    entry.insert_copy(id, data);
                }
            }
            entry.trim_copies(share_bytes);
        });
        drop(state);
    }

    /// Drops the copies of overwritten or deleted payloads.
    pub fn remove_payloads(&self, group: &GroupKey, ids: &[PayloadId]) {
        let state = &mut *self.state.lock();
        let Some(entry) = state.groups.get_mut(group) else { return };
        state.used_bytes -= entry.charged_bytes;
        ids.iter().for_each(|id| entry.remove_copy(id));
        state.used_bytes += entry.charged_bytes;
        if entry.is_unused() {
            state.evict_group(group);
        }
    }

    /// Records that a promotion is complete: DRAM is the serving tier until the group is evicted.
    pub fn mark_resident(&self, group: &GroupKey, now: AgingTime) {
        let mut state = self.state.lock();
        if !state.is_resident(group) {
            state.latest_time = state.latest_time.max(now);
            state.record_move(copy_key(group));
        }
        let _evicted = state.update_group(group, now, |entry| entry.is_resident = true);
        drop(state);
    }

    /// Makes [`Self::evict_idle`] treat `group` as used until `time`. It does not protect the group
    /// from eviction for capacity.
    pub fn retain_until(&self, group: &GroupKey, time: AgingTime) {
        if let Some(entry) = self.state.lock().groups.get_mut(group) {
            entry.retention_time = time;
        }
    }

    /// Whether DRAM is the serving tier of `group`.
    pub fn is_resident(&self, group: &GroupKey) -> bool {
        self.state.lock().is_resident(group)
    }

    /// Counts the entries of `group` into DRAM and its exits from it, in the last day of aging
    /// time. When the history is full, the oldest moves of all groups are dropped earlier.
    pub fn count_moves(&self, group: &GroupKey) -> u32 {
        let mut state = self.state.lock();
        state.expire_moves();
        state.history.counts.get(group).copied().unwrap_or(0)
    }

    /// Drops a group.
    pub fn evict_group(&self, group: &GroupKey) {
        let _evicted = self.state.lock().evict_group(group);
    }

    /// Drops the groups in `range`, after a loss of leadership.
    pub fn evict_range(&self, range: &KeyRange) {
        let mut state = self.state.lock();
        let keys = state.groups.keys().filter(|key| range.contains(key.as_bytes()));
        let keys: Vec<_> = keys.cloned().collect();
        let _evicted: Vec<_> = keys.iter().map(|key| state.evict_group(key)).collect();
        drop(state);
    }

    /// Drops the groups that were last used before `cutoff`.
    pub fn evict_idle(&self, cutoff: AgingTime) {
        // The lock is released after each group, so that a large eviction does not stall reads.
        loop {
            let mut state = self.state.lock();
            let oldest = state.eviction_order.first_key_value();
            let Some((_, key)) = oldest.filter(|((last_use, _), _)| *last_use < cutoff) else {
                return;
            };
            let (key, retention_time) = (key.clone(), state.groups[key].retention_time);
            if retention_time >= cutoff {
                let time = retention_time.min(state.latest_time).max(cutoff);
                state.touch_group(&key, time);
            } else {
                let _evicted = state.evict_group(&key);
                drop(state);
            }
        }
    }

    /// The bytes that groups use, their bookkeeping included.
    pub fn used_bytes(&self) -> u64 {
        self.state.lock().used_bytes
    }

    /// The payload bytes that evictions of groups have dropped since the node started.
    pub fn evicted_bytes(&self) -> u64 {
        self.state.lock().evicted_bytes
    }
}

impl State {
    fn is_resident(&self, key: &GroupKey) -> bool {
        self.groups.get(key).is_some_and(|group| group.is_resident)
    }

    fn touch_group(&mut self, key: &GroupKey, now: AgingTime) -> Option<&mut Group> {
        self.use_count += 1;
        self.latest_time = self.latest_time.max(now);
        let group = self.groups.get_mut(key)?;
        let stored_key = self.eviction_order.remove(&group.recency).expect("groups are ordered");
        group.recency = (group.recency.0.max(now), self.use_count);
        self.eviction_order.insert(group.recency, stored_key);
        Some(group)
    }

    /// Creates or touches a group, applies `update`, and returns the groups evicted for it.
    fn update_group(
        &mut self,
        key: &GroupKey,
        now: AgingTime,
        update: impl FnOnce(&mut Group),
    ) -> Vec<Group> {
        let (group, old_bytes) = if let Some(group) = self.touch_group(key, now) {
            let old_bytes = group.charged_bytes;
            (group, old_bytes)
        } else {
            let group = Group {
                copies: BTreeMap::new(),
                recency: (now, self.use_count),
                charged_bytes: compute_group_charge(key),
                payload_bytes: 0,
                is_resident: false,
                retention_time: AgingTime::default(),
            };
            let stored_key = copy_key(key);
            self.eviction_order.insert(group.recency, stored_key.clone());
            (self.groups.entry(stored_key).or_insert(group), 0)
        };
        update(group);
        let (new_bytes, is_unused) = (group.charged_bytes, group.is_unused());
        self.used_bytes = self.used_bytes + new_bytes - old_bytes;

        let mut evicted = Vec::new();
        if is_unused {
            evicted.extend(self.evict_group(key));
        }
        while self.used_bytes + self.history.used_bytes > self.capacity_bytes {
            evicted.push(self.evict_oldest_group().expect("the history fits the capacity"));
        }
        evicted
    }

    fn evict_oldest_group(&mut self) -> Option<Group> {
        let key = self.eviction_order.first_key_value()?.1.clone();
        self.evict_group(&key)
    }

    fn evict_group(&mut self, key: &GroupKey) -> Option<Group> {
        let (stored_key, group) = self.groups.remove_entry(key)?;
        self.eviction_order.remove(&group.recency);
        self.used_bytes -= group.charged_bytes;
        self.evicted_bytes += group.payload_bytes;
        if group.is_resident {
            self.record_move(stored_key);
        }
        Some(group)
    }

    fn record_move(&mut self, key: GroupKey) {
        self.history.used_bytes += compute_move_charge(&key);
        *self.history.counts.entry(key.clone()).or_default() += 1;
        self.history.moves.push_back((self.latest_time, key));
        self.expire_moves();
    }

    fn expire_moves(&mut self) {
        let history = &mut self.history;
        while let Some((time, key)) = history.moves.front()
            && (self.latest_time.duration_since(*time) > MOVE_WINDOW
                || history.used_bytes > self.capacity_bytes / HISTORY_SHARE_DIVISOR)
        {
            history.used_bytes -= compute_move_charge(key);
            let count = history.counts.get_mut(key).expect("every move is counted");
            *count -= 1;
            if *count == 0 {
                history.counts.remove(key);
            }
            history.moves.pop_front();
        }
    }
}

impl Group {
    fn is_unused(&self) -> bool {
        self.copies.is_empty() && !self.is_resident
    }

    fn insert_copy(&mut self, id: PayloadId, data: Bytes) {
        self.remove_copy(&id);
        self.charged_bytes += compute_copy_charge(&data);
        self.payload_bytes += data.len() as u64;
        self.copies.insert(id, (data, self.recency.1));
    }

    fn remove_copy(&mut self, id: &PayloadId) {
        if let Some((data, _)) = self.copies.remove(id) {
            self.charged_bytes -= compute_copy_charge(&data);
            self.payload_bytes -= data.len() as u64;
        }
    }

    /// Trims an oversized group to 7/8 of its share, which amortizes the sort over many inserts.
    fn trim_copies(&mut self, share_bytes: u64) {
        if self.charged_bytes <= share_bytes {
            return;
        }
        let mut order: Vec<_> = self.copies.iter().map(|(id, (_, used))| (*used, *id)).collect();
        order.sort_unstable();
        order.pop(); // The newest copy fits the share by itself.
        for (_, id) in order {
            if self.charged_bytes <= share_bytes - share_bytes / 8 {
                break;
            }
            self.remove_copy(&id);
        }
    }
}

/// The recent moves of all groups, oldest first. It outlives the evicted groups.
#[derive(Default)]
struct MoveHistory {
    moves: VecDeque<(AgingTime, GroupKey)>,
    counts: BTreeMap<GroupKey, u32>,
    used_bytes: u64,
}

fn copy_key(key: &GroupKey) -> GroupKey {
    GroupKey::split_from(&Bytes::copy_from_slice(key.as_bytes()))
        .map_or_else(|| key.clone(), |(copy, _)| copy)
}

/// Rounds the length as an allocator with four size classes for each power of two does.
fn compute_copy_charge(data: &Bytes) -> u64 {
    let length = data.len() as u64;
    length.next_multiple_of((length.next_power_of_two() / 8).max(16)) + PAYLOAD_OVERHEAD_BYTES
}

fn compute_group_charge(key: &GroupKey) -> u64 {
    key.as_bytes().len() as u64 + GROUP_OVERHEAD_BYTES
}

fn compute_move_charge(key: &GroupKey) -> u64 {
    key.as_bytes().len() as u64 + MOVE_OVERHEAD_BYTES
}
