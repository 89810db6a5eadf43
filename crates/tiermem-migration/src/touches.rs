//! Records touches in memory, and persists them in batches. A read never waits for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_placement::plan_touch;
use tiermem_placement::reconciler::{Task, TaskReport};
use tiermem_proto::{AgingTime, GroupKey, Result};
use tiermem_shard::{Command, GroupRecord};

use crate::engine::Engine;
use crate::promotion::lacks_local_copies;
use crate::queue::GroupQueue;
use crate::reconciler::TaskTrigger;

/// The time for which touches are collected into one entry.
pub(crate) const BATCH_DELAY: Duration = Duration::from_millis(15);
const ENTRY_TOUCH_COUNT: usize = 1024;
const MAX_RECENT_COUNT: usize = 1 << 15;

pub(crate) struct Touches {
    /// Touches that must be persisted or need a promotion.
    pub pending: GroupQueue<AgingTime>,
    /// Held while touches are between `pending` and the index.
    pub flush_lock: tokio::sync::Mutex<()>,
    /// Touched groups that have been loaded into DRAM, and wait for their entry to be recorded.
    pub dram_entries: GroupQueue<AgingTime>,
    /// The bytes that the admitted, unfinished promotions will add to NVMe.
    pub promoting_bytes: AtomicU64,
    /// Touches that are later than the persisted ones, for `Stat`: the current generation, then
    /// the previous one.
    recent: Mutex<[BTreeMap<GroupKey, AgingTime>; 2]>,
}

impl Touches {
    pub fn new(trigger: &Arc<TaskTrigger>) -> Self {
        let (flush_lock, promoting_bytes, recent) = Default::default();
        let pending = GroupQueue::new(trigger, Task::Touches);
        let dram_entries = GroupQueue::new(trigger, Task::DramEntries);
        Self { pending, flush_lock, dram_entries, promoting_bytes, recent }
    }

    /// The latest recent touch of `group`, or time 0.
    pub fn get_recent_time(&self, group: &GroupKey) -> AgingTime {
        self.recent.lock().iter().find_map(|times| times.get(group)).copied().unwrap_or_default()
    }

    fn record_recent_time(&self, group: &GroupKey, time: AgingTime) {
        let mut recent = self.recent.lock();
        recent[0].insert(group.clone(), time);
        if recent[0].len() >= MAX_RECENT_COUNT {
            recent[1] = std::mem::take(&mut recent[0]);
        }
    }
}

impl Engine {
    pub(crate) fn record_touch(&self, group: &GroupKey, record: &GroupRecord, time: AgingTime) {
        self.touches.record_recent_time(group, time);
        let must_persist = plan_touch(group, record, time, &self.policy.lock()).is_some();
        if must_persist || !self.store.dram.is_resident(group) {
            self.touches.pending.record_time(group.clone(), time);
        }
    }

    pub(crate) fn record_commit(&self, group: &GroupKey, is_new_group: bool, time: AgingTime) {
        if is_new_group {
            // The commit has written all of the group through.
            self.store.dram.mark_resident(group, time);
        } else if !self.store.dram.is_resident(group) {
            self.touches.pending.record_time(group.clone(), time);
        }
    }

    pub(crate) async fn persist_touches(&self) -> Result<TaskReport> {
        tokio::time::sleep(BATCH_DELAY).await;
        let _flush_guard = self.touches.flush_lock.lock().await;
        let mut result = Ok(TaskReport::DONE);
        for touches in self.touches.pending.take_all().chunks(ENTRY_TOUCH_COUNT) {
            if let Err(error) = self.flush_touches(touches).await {
                touches.iter().for_each(|(group, time)| {
                    self.touches.pending.record_time(group.clone(), *time)
                });
                result = Err(error);
            }
        }
        result
    }

    /// Persists the touches that need it, then queues the promotions.
    async fn flush_touches(&self, touches: &[(GroupKey, AgingTime)]) -> Result<()> {
        let (rows, policy) = (self.shard.take_snapshot().rows, self.policy.lock().clone());
        let (mut persisted, mut promotions) = (Vec::new(), Vec::new());
        for (group, time) in touches {
            let Some(record) = self.get_group(&rows, group)? else { continue };
            persisted.extend(plan_touch(group, &record, *time, &policy));
            let queue = match lacks_local_copies(&record) {
                true => &self.nvme_promotions,
                false => &self.dram_promotions,
            };
            promotions.push((queue, group, *time));
        }
        drop(rows);
        if !persisted.is_empty() {
            self.shard.propose(&Command::Touch(persisted)).await?;
        }
        for (queue, group, time) in promotions {
            queue.record_time(group.clone(), time);
        }
        Ok(())
    }
}
