//! Records touches in memory, and persists them in batches. A read never waits for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_placement::parts::{plan_payload_touch, plan_prefetch};
use tiermem_placement::plan_touch;
use tiermem_placement::reconciler::{Task, TaskReport};
use tiermem_proto::{AgingTime, GroupKey, Result};
use tiermem_shard::parts::PayloadTouch;
use tiermem_shard::query::inherit_namespace_target;
use tiermem_shard::{Command, DurableTier, GroupRecord, Slot};

use crate::engine::Engine;
use crate::payload_touches::{PayloadTouches, PendingReads};
use crate::queue::GroupQueue;
use crate::rebuild::WarmCopyManager;
use crate::reconciler::TaskTrigger;

/// The time for which touches are collected into one entry.
pub(crate) const BATCH_DELAY: Duration = Duration::from_millis(15);
const ENTRY_TOUCH_COUNT: usize = 1024;
/// The payload rows at which an entry takes no further group. The others wait for the next entry.
const ENTRY_SLOT_COUNT: usize = 1024;
const MAX_RECENT_COUNT: usize = 1 << 15;

pub(crate) struct Touches {
    /// Touches that must be persisted or need a promotion.
    pub pending: GroupQueue<AgingTime>,
    /// The payloads that the groups in `pending` have read, as far as that must be persisted.
    payloads: Mutex<PayloadTouches>,
    /// Held while touches are between `pending` and the index.
    pub flush_lock: tokio::sync::Mutex<()>,
    /// Touched groups that have been loaded into DRAM, and wait for their entry to be recorded.
    pub dram_entries: GroupQueue<AgingTime>,
    /// Touches that are later than the persisted ones, for `Stat`: the current generation, then
    /// the previous one.
    recent: Mutex<[BTreeMap<GroupKey, AgingTime>; 2]>,
}

impl Touches {
    pub fn new(trigger: &Arc<TaskTrigger>) -> Self {
        let (payloads, flush_lock, recent) = Default::default();
        let pending = GroupQueue::new(trigger, Task::Touches);
        let dram_entries = GroupQueue::new(trigger, Task::DramEntries);
        Self { pending, payloads, flush_lock, dram_entries, recent }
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

/// The touches of one group that a move has taken out of the queue. Dropping it queues them again,
/// because a move that fails or is cancelled has no effect.
pub(crate) struct SuspendedTouches<'a> {
    engine: &'a Engine,
    group: &'a GroupKey,
    time: Option<AgingTime>,
    reads: PendingReads,
}

impl<'a> SuspendedTouches<'a> {
    pub fn new(engine: &'a Engine, group: &'a GroupKey) -> Self {
        let time = engine.touches.pending.remove(group);
        let reads = engine.touches.payloads.lock().take_reads(group, usize::MAX);
        Self { engine, group, time, reads: reads.unwrap_or_default() }
    }

    /// Forgets the touches, which a successful move has superseded.
    pub fn discard(mut self) {
        self.time = None;
    }
}

impl Drop for SuspendedTouches<'_> {
    fn drop(&mut self) {
        let Self { engine, group, time: Some(time), reads } = self else { return };
        let record = engine.get_group(&engine.shard.take_snapshot().rows, group);
        // A concurrent move may have succeeded, and its hold must stay.
        if record.is_ok_and(|record| record.is_some_and(|r| r.placement.hold_time > Some(*time))) {
            return;
        }
        let mut payloads = engine.touches.payloads.lock();
        if !reads.slots.is_empty() {
            payloads.add_reads(group, Some(&Vec::from_iter(reads.slots.iter().copied())));
        }
        if reads.is_prefetched {
            payloads.add_reads(group, None);
        }
        engine.touches.pending.record_time(group.clone(), *time);
    }
}

/// Records and persists the touches of one led shard.
pub(crate) struct TouchRecorder {
    engine: Arc<Engine>,
    warm_copy_manager: Arc<WarmCopyManager>,
}

impl TouchRecorder {
    pub fn new(engine: Arc<Engine>, warm_copy_manager: Arc<WarmCopyManager>) -> Self {
        Self { engine, warm_copy_manager }
    }

    pub(crate) fn record_touch(&self, group: &GroupKey, record: &GroupRecord, time: AgingTime) {
        self.warm_copy_manager.record_namespace_use(group);
        // No repair lowers a time in memory, so it must not be in the future.
        self.engine
            .touches
            .record_recent_time(group, time.min(self.engine.member.get_aging_time()));
        let must_persist = plan_touch(group, record, time, &self.engine.policy.lock()).is_some();
        if must_persist || !self.engine.store.dram.is_resident(group) {
            self.engine.touches.pending.record_time(group.clone(), time);
        }
    }

    /// Queues reads of `slots`, or a prefetch of the whole group if that is `None`.
    pub(crate) fn record_payload_touch(
        &self,
        group: &GroupKey,
        slots: Option<&[Slot]>,
        time: AgingTime,
    ) {
        self.engine.touches.payloads.lock().add_reads(group, slots);
        self.engine.touches.pending.record_time(group.clone(), time);
    }

    pub(crate) fn record_commit(&self, group: &GroupKey, is_new_group: bool, time: AgingTime) {
        self.warm_copy_manager.record_namespace_use(group);
        if is_new_group {
            // The commit has written all of the group through.
            self.engine.store.dram.mark_resident(group, time);
        } else if !self.engine.store.dram.is_resident(group) {
            self.engine.touches.pending.record_time(group.clone(), time);
        }
    }

    pub(crate) async fn persist_touches(&self) -> Result<TaskReport> {
        tokio::time::sleep(BATCH_DELAY).await;
        let _flush_guard = self.engine.touches.flush_lock.lock().await;
        let mut result = Ok(TaskReport::DONE);
        for touches in self.engine.touches.pending.take_all().chunks(ENTRY_TOUCH_COUNT) {
            if let Err(error) = self.flush_touches(touches).await {
                touches.iter().for_each(|(group, time)| {
                    self.engine.touches.pending.record_time(group.clone(), *time)
                });
                result = Err(error);
            }
        }
        result
    }

    /// Adds the pending reads of `group` to `entry` as far as it has space, and queues the group
    /// again for the others. Returns whether they may have requested a promotion.
    fn plan_payload_touches(
        &self,
        group: &GroupKey,
        record: &GroupRecord,
        time: AgingTime,
        entry: &mut Vec<PayloadTouch>,
    ) -> Result<bool> {
        let mut payloads = self.engine.touches.payloads.lock();
        let slot_count = entry.iter().flat_map(|touch| &touch.slots).map(Vec::len).sum();
        // A group in the archive needs its reads in this entry, which precedes its promotion.
        let limit = match record.placement.tier {
            DurableTier::Archive => ENTRY_SLOT_COUNT,
            DurableTier::Nvme => ENTRY_SLOT_COUNT.saturating_sub(slot_count),
        };
        let Some(reads) = payloads.take_reads(group, limit) else { return Ok(false) };
        if payloads.contains(group) {
            self.engine.touches.pending.record_time(group.clone(), time);
        }
        drop(payloads);
        let (view, slots) = (self.engine.take_view()?, Vec::from_iter(reads.slots));
        let (context, previous_count) = (view.get_context(), entry.len());
        let record = &mut record.clone();
        self.engine.member.check_index(inherit_namespace_target(&view.rows, group, record))?;
        let touch = plan_payload_touch(&view.rows, group, record, &slots, time, &context);
        entry.extend(self.engine.member.check_index(touch)?);
        entry.extend(
            plan_prefetch(group, record, time, &view.policy).filter(|_| reads.is_prefetched),
        );
        Ok(entry.len() > previous_count && record.usage.cold_bytes > 0)
    }

    /// Persists the touches that need it, then queues the promotions.
    async fn flush_touches(&self, touches: &[(GroupKey, AgingTime)]) -> Result<()> {
        let (rows, policy) =
            (self.engine.shard.take_snapshot().rows, self.engine.policy.lock().clone());
        let (mut persisted, mut promotions) = (Vec::new(), Vec::new());
        let mut payload_touches = Vec::new();
        for (group, time) in touches {
            let Some(record) = self.engine.get_group(&rows, group)? else {
                self.engine.touches.payloads.lock().take_reads(group, usize::MAX);
                continue;
            };
            let has_request =
                self.plan_payload_touches(group, &record, *time, &mut payload_touches)?;
            persisted.extend(plan_touch(group, &record, *time, &policy));
            let queue = match record.lacks_local_copies() || has_request {
                true => &self.engine.nvme_promotions,
                false => &self.engine.dram_promotions,
            };
            promotions.push((queue, group, *time));
        }
        drop(rows);
        let aging_time = self.engine.member.get_aging_time();
        if (!persisted.is_empty() || !payload_touches.is_empty())
            && touches.iter().any(|(_, time)| *time > aging_time)
        {
            // The upper bound of a provisional time may be in the future, and must then be repaired.
            self.engine
                .shard
                .propose(&Command::RecordTimeBound(self.engine.member.get_ttl_start_time().await?))
                .await?;
        }
        // These come first, so that the promotion of a cold group finds what was read.
        if !payload_touches.is_empty() {
            self.engine.shard.propose(&Command::TouchPayloads(payload_touches)).await?;
        }
        if !persisted.is_empty() {
            self.engine.shard.propose(&Command::Touch(persisted)).await?;
        }
        for (queue, group, time) in promotions {
            queue.record_time(group.clone(), time);
        }
        Ok(())
    }
}
