//! The DRAM tier. Copies are keyed by immutable payload ID, so a stale copy is never served.
//!
//! Invariants:
//! - The groups and the move history together fit the capacity whenever no call is in progress.
//! - Every payload and key has an allocation of its own. The caller's `Bytes` may be a slice of
//!   a much larger network or disk buffer, which the budget would not see.
//! - Groups on probation evict protected ones only to get a quarter of the capacity.
//! - Eviction order depends only on the sequence of calls.
//!
//! Groups are hashed to partitions, each with its own lock. The budget and the eviction order are
//! global. A partition is locked before the history, and never together with another partition.

mod attachment;
mod erasure;
mod group;
mod history;
mod pins;
mod replacement;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_proto::{AgingTime, GroupKey, KeyRange, PayloadId};

use group::{Group, Queue, Recency};
use history::MoveHistory;

const PARTITION_COUNT: usize = 32;
/// A group may use the capacity divided by this.
const GROUP_SHARE_DIVISOR: u64 = 4;
/// The move history may use the capacity divided by this.
const HISTORY_SHARE_DIVISOR: u64 = 32;
/// Groups on probation are evicted first while they exceed the capacity divided by this.
const PROBATION_SHARE_DIVISOR: u64 = 4;
/// Growing groups are swept while less than the capacity divided by this is free. That leaves room
/// for their growth between two sweeps.
const SWEEP_HEADROOM_DIVISOR: u64 = 4;
/// A sweep keeps a copy that is idle for less than the oldest protected group, divided by this.
const SWEEP_AGE_DIVISOR: u64 = 4;
/// Uses within this aging time of the entry belong to the same burst, and do not end the probation.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Payload copies within a byte budget, evicted by whole group in segmented LRU order.
pub struct DramTier {
    capacity_bytes: u64,
    has_probation: bool,
    partitions: [Partition; PARTITION_COUNT],
    history: Mutex<MoveHistory>,
    history_bytes: AtomicU64,
    used_bytes: AtomicU64,
    reserved_bytes: AtomicU64,
    evicted_bytes: AtomicU64,
    use_count: AtomicU64,
    latest_time: AtomicU64,
}

#[derive(Default)]
struct Partition {
    state: Mutex<PartitionState>,
    /// The oldest `Recency` of each queue, or zero if it is empty. It is read without the lock, so
    /// a concurrent update can only make an eviction choose another partition.
    oldest: [[AtomicU64; 2]; 2],
    /// A copy of `PartitionState::probation_bytes`.
    probation_bytes: AtomicU64,
}

#[derive(Default)]
struct PartitionState {
    groups: BTreeMap<GroupKey, Group>,
    /// Indexed by `Queue`.
    queues: [BTreeMap<Recency, GroupKey>; 2],
    probation_bytes: u64,
}

impl DramTier {
    /// Creates an empty tier.
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            has_probation: true,
            partitions: Default::default(),
            history: Mutex::new(MoveHistory::new(capacity_bytes / HISTORY_SHARE_DIVISOR)),
            history_bytes: AtomicU64::new(0),
            used_bytes: AtomicU64::new(0),
            reserved_bytes: AtomicU64::new(0),
            evicted_bytes: AtomicU64::new(0),
            use_count: AtomicU64::new(1),
            latest_time: AtomicU64::new(0),
        }
    }

    /// Without probation, the eviction order is plain LRU.
    pub fn with_probation(self, has_probation: bool) -> Self {
        Self { has_probation, ..self }
    }

    /// Looks up copies, in order. With `touch_time`, the group becomes the most recently used.
    pub fn get(
        &self,
        group: &GroupKey,
        ids: &[PayloadId],
        touch_time: Option<AgingTime>,
    ) -> Vec<Option<Bytes>> {
        let mut found = vec![None; ids.len()];
        self.get_partition(group).update(|state| {
            let entry = match touch_time {
                Some(now) => state.touch_group(group, self.create_recency(now), self.has_probation),
                None => state.groups.get_mut(group),
            };
            let Some(entry) = entry else { return };
            for (data, id) in found.iter_mut().zip(ids) {
                *data = entry.get_copy(id, touch_time.is_some());
            }
        });
        found
    }

    /// Adds copies and makes the group the most recently used. It evicts other groups as needed.
    /// A group that exceeds its share of the budget loses its own least recently used copies. In a
    /// nearly full tier, a growing group loses those that it no longer uses, such as old trace
    /// records, which would otherwise evict whole groups. See `journal/design/turn-throughput.md`.
    pub fn insert(&self, group: &GroupKey, mut payloads: Vec<(PayloadId, Bytes)>, now: AgingTime) {
        let share_bytes = self.capacity_bytes / GROUP_SHARE_DIVISOR;
        payloads.retain(|(_, data)| Group::can_hold(group, data, share_bytes));
        for (_, data) in &mut payloads {
            *data = Bytes::copy_from_slice(data);
        }
        self.update_group(group, now, |entry| {
            if entry.is_sweep_due() && self.is_nearly_full() {
                entry.sweep_copies(self.compute_min_use(entry.recency.1));
            }
            payloads.into_iter().for_each(|(id, data)| entry.insert_copy(id, data));
            entry.trim_copies(share_bytes);
        });
    }

    /// Drops the copies of overwritten or deleted payloads.
    pub fn remove_payloads(&self, group: &GroupKey, ids: &[PayloadId]) {
        self.get_partition(group).update(|state| {
            let entry = state.groups.get_mut(group)?;
            let old_bytes = entry.charged_bytes;
            ids.iter().for_each(|id| entry.remove_copy(id));
            self.update_charge(state, group, old_bytes)
        });
    }

    /// Records that a promotion is complete: DRAM is the serving tier until the group is evicted.
    pub fn mark_resident(&self, group: &GroupKey, now: AgingTime) {
        self.update_group(group, now, |entry| {
            if !std::mem::replace(&mut entry.is_resident, true) {
                self.record_move(copy_key(group));
            }
        });
    }

    /// Makes [`Self::evict_idle`] treat `group` as used until `time`. It does not protect the group
    /// from eviction for capacity.
    pub fn retain_until(&self, group: &GroupKey, time: AgingTime) {
        if let Some(entry) = self.get_partition(group).state.lock().groups.get_mut(group) {
            entry.retention_time = time;
        }
    }

    /// Whether DRAM is the serving tier of `group`.
    pub fn is_resident(&self, group: &GroupKey) -> bool {
        let state = self.get_partition(group).state.lock();
        state.groups.get(group).is_some_and(|entry| entry.is_resident)
    }

    /// The payload bytes of `group` in this tier, whether or not it is resident.
    pub fn count_payload_bytes(&self, group: &GroupKey) -> u64 {
        let state = self.get_partition(group).state.lock();
        state.groups.get(group).map_or(0, |entry| entry.payload_bytes)
    }

    /// The time until which [`Self::evict_idle`] treats `group` as used, if it is resident.
    pub fn get_last_use_time(&self, group: &GroupKey) -> Option<AgingTime> {
        let state = self.get_partition(group).state.lock();
        let entry = state.groups.get(group).filter(|entry| entry.is_resident)?;
        Some(entry.recency.0.max(entry.retention_time))
    }

    /// Counts all entries of `group` into DRAM and its exits from it. The count restarts after
    /// [`Self::evict_range`], and when a full history has dropped the group.
    pub fn count_total_moves(&self, group: &GroupKey) -> u32 {
        self.history.lock().count_total_moves(group)
    }

    /// Drops a group.
    pub fn evict_group(&self, group: &GroupKey) {
        self.take_group(group);
    }

    /// As [`Self::evict_group`], but the memory of the copies is freed when the result is dropped.
    pub fn take_group(&self, group: &GroupKey) -> Option<impl Send + use<>> {
        self.get_partition(group).update(|state| self.remove_group(state, group))
    }

    /// Drops the groups in `range`, after a loss of leadership.
    pub fn evict_range(&self, range: &KeyRange) {
        for partition in &self.partitions {
            let keys: Vec<_> = {
                let state = partition.state.lock();
                state.groups.keys().filter(|key| range.contains(key.as_bytes())).cloned().collect()
            };
            keys.iter().for_each(|key| self.evict_group(key));
        }
        self.update_history(|history| history.remove_range(range));
    }

    /// Drops the groups that were last used before `cutoff`.
    pub fn evict_idle(&self, cutoff: AgingTime) {
        for partition in &self.partitions {
            for queue in [Queue::Probation, Queue::Protected] {
                while self.expire_oldest_group(partition, queue, cutoff) {}
            }
        }
    }

    /// The bytes that groups use, their bookkeeping included.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// The payload bytes that evictions of groups have dropped since the node started.
    pub fn evicted_bytes(&self) -> u64 {
        self.evicted_bytes.load(Relaxed)
    }

    fn get_partition(&self, key: &GroupKey) -> &Partition {
        &self.partitions[xxhash_rust::xxh3::xxh3_64(key.as_bytes()) as usize % PARTITION_COUNT]
    }

    fn create_recency(&self, now: AgingTime) -> Recency {
        self.latest_time.fetch_max(now.0, Relaxed);
        (now, self.use_count.fetch_add(1, Relaxed))
    }

    /// Creates or touches a group, applies `update`, and evicts until the budget holds.
    fn update_group(&self, key: &GroupKey, now: AgingTime, update: impl FnOnce(&mut Group)) {
        self.get_partition(key).update(|state| {
            let recency = self.create_recency(now);
            let (old_bytes, group) = match state.touch_group(key, recency, self.has_probation) {
                Some(group) => (group.charged_bytes, group),
                None => {
                    let key = copy_key(key);
                    state.queues[Queue::Probation as usize].insert(recency, key.clone());
                    let group = Group::new(&key, recency);
                    (0, state.groups.entry(key).or_insert(group))
                }
            };
            update(group);
            self.update_charge(state, key, old_bytes)
        });
        self.evict_to_capacity();
    }

    fn evict_to_capacity(&self) {
        while self.used_bytes() + self.history_bytes.load(Relaxed) > self.capacity_bytes {
            let Some((partition, queue)) = self.select_victim() else { return };
            partition.update(|state| {
                let key = state.queues[queue as usize].values().next()?.clone();
                self.remove_group(state, &key)
            });
        }
    }

    /// Accounts for a change of the group `key` from `old_bytes`, and removes it if it is unused.
    fn update_charge(
        &self,
        state: &mut PartitionState,
        key: &GroupKey,
        old_bytes: u64,
    ) -> Option<Group> {
        let group = &state.groups[key];
        let difference = group.charged_bytes.wrapping_sub(old_bytes);
        self.used_bytes.fetch_add(difference, Relaxed);
        if group.queue == Queue::Probation {
            state.probation_bytes = state.probation_bytes.wrapping_add(difference);
        }
        if group.is_unused() { self.remove_group(state, key) } else { None }
    }

    fn is_nearly_full(&self) -> bool {
        self.used_bytes() > self.capacity_bytes - self.capacity_bytes / SWEEP_HEADROOM_DIVISOR
    }

    /// The use counter from which a sweep at `current_use` keeps copies.
    fn compute_min_use(&self, current_use: u64) -> u64 {
        let Some(([_, oldest_use], ..)) = self.find_oldest(Queue::Protected) else { return 0 };
        current_use - current_use.saturating_sub(oldest_use) / SWEEP_AGE_DIVISOR
    }

    /// The oldest `Recency` in `queue`, and its partition.
    fn find_oldest(&self, queue: Queue) -> Option<([u64; 2], &Partition, Queue)> {
        let candidates = self.partitions.iter().filter_map(|partition| {
            let oldest = partition.oldest[queue as usize].each_ref().map(|f| f.load(Relaxed));
            (oldest != [0; 2]).then_some((oldest, partition, queue))
        });
        candidates.min_by_key(|(oldest, ..)| *oldest)
    }

    /// The queue whose oldest group is evicted next.
    fn select_victim(&self) -> Option<(&Partition, Queue)> {
        let probation_bytes: u64 =
            self.partitions.iter().map(|partition| partition.probation_bytes.load(Relaxed)).sum();
        let is_probation_full = probation_bytes > self.capacity_bytes / PROBATION_SHARE_DIVISOR;
        let candidates = match self.find_oldest(Queue::Probation) {
            Some(oldest) if is_probation_full => [Some(oldest), None],
            oldest => [oldest, self.find_oldest(Queue::Protected)],
        };
        let victim = candidates.into_iter().flatten().min_by_key(|(oldest, ..)| *oldest);
        victim.map(|(_, partition, queue)| (partition, queue))
    }

    /// Evicts the oldest group of `queue`, or moves it to `cutoff` or later if it is retained.
    /// Returns false if no group was last used before `cutoff`.
    fn expire_oldest_group(&self, partition: &Partition, queue: Queue, cutoff: AgingTime) -> bool {
        let outcome = partition.update(|state| {
            let ((last_use, _), key) = state.queues[queue as usize].first_key_value()?;
            let key = (*last_use < cutoff).then(|| key.clone())?;
            let retention_time = state.groups[&key].retention_time;
            if retention_time < cutoff {
                return Some(self.remove_group(state, &key));
            }
            let time = retention_time.min(AgingTime(self.latest_time.load(Relaxed))).max(cutoff);
            state.touch_group(&key, self.create_recency(time), false);
            Some(None)
        });
        outcome.is_some()
    }

    /// Returns the group, so that it is freed after the lock is released.
    fn remove_group(&self, state: &mut PartitionState, key: &GroupKey) -> Option<Group> {
        let (stored_key, group) = state.groups.remove_entry(key)?;
        state.queues[group.queue as usize].remove(&group.recency);
        if group.queue == Queue::Probation {
            state.probation_bytes -= group.charged_bytes;
        }
        self.used_bytes.fetch_sub(group.charged_bytes, Relaxed);
        self.reserved_bytes.fetch_sub(group.reserved_bytes, Relaxed);
        self.evicted_bytes.fetch_add(group.payload_bytes, Relaxed);
        if group.is_resident {
            self.record_move(stored_key);
        }
        Some(group)
    }

    fn record_move(&self, key: GroupKey) {
        self.update_history(|history| history.record_move(key));
    }

    /// Runs `update` under the lock, and publishes the size of the history.
    fn update_history(&self, update: impl FnOnce(&mut MoveHistory)) {
        let mut history = self.history.lock();
        update(&mut history);
        self.history_bytes.store(history.get_used_bytes(), Relaxed);
    }
}

impl Partition {
    /// Runs `update` under the lock, and publishes the oldest recency.
    fn update<T>(&self, update: impl FnOnce(&mut PartitionState) -> T) -> T {
        let mut state = self.state.lock();
        let output = update(&mut state);
        for (queue, oldest) in state.queues.iter().zip(&self.oldest) {
            let (time, use_count) = queue.keys().next().copied().unwrap_or_default();
            oldest[0].store(time.0, Relaxed);
            oldest[1].store(use_count, Relaxed);
        }
        self.probation_bytes.store(state.probation_bytes, Relaxed);
        output
    }
}

impl PartitionState {
    fn touch_group(
        &mut self,
        key: &GroupKey,
        (now, use_count): Recency,
        may_protect: bool,
    ) -> Option<&mut Group> {
        let group = self.groups.get_mut(key)?;
        let stored_key =
            self.queues[group.queue as usize].remove(&group.recency).expect("groups are ordered");
        let is_reused = may_protect && now.duration_since(group.entry_time) >= BURST_DURATION;
        if is_reused && group.queue == Queue::Probation {
            group.queue = Queue::Protected;
            self.probation_bytes -= group.charged_bytes;
        }
        group.recency = (group.recency.0.max(now), use_count);
        self.queues[group.queue as usize].insert(group.recency, stored_key);
        Some(group)
    }
}

fn copy_key(key: &GroupKey) -> GroupKey {
    GroupKey::split_from(&Bytes::copy_from_slice(key.as_bytes()))
        .map_or_else(|| key.clone(), |(copy, _)| copy)
}
