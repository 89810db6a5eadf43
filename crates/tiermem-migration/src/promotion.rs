//! Promotions from the archive to NVMe, as far as space allows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tiermem_placement::parts::estimate_return_bytes;
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::space::Pressure;
use tiermem_placement::{
    Context, Decision, Purpose, evaluate_group, is_promotion_admitted, split_into_batches,
};
use tiermem_proto::{AgingTime, GroupKey, Result};
use tiermem_shard::{Command, DurableTier, GroupRecord};

use crate::attempt::AttemptRunner;
use crate::engine::{Engine, PAGE_LENGTH};
use crate::queue::GroupQueue;
use crate::view::View;

const TOUCHED_CONCURRENCY: usize = 16;
const RESTORATION_CONCURRENCY: usize = 3;

/// Adds `bytes` to `total` until it is dropped.
struct SpaceReservation<'a> {
    total: &'a AtomicU64,
    bytes: u64,
}

impl<'a> SpaceReservation<'a> {
    fn new(total: &'a AtomicU64, bytes: u64) -> Self {
        total.fetch_add(bytes, Relaxed);
        Self { total, bytes }
    }
}

impl Drop for SpaceReservation<'_> {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

/// Promotes the touched groups of one led shard.
pub(crate) struct Promoter {
    pub engine: Arc<Engine>,
    pub attempt_runner: Arc<AttemptRunner>,
}

impl Promoter {
    pub fn new(engine: Arc<Engine>, attempt_runner: Arc<AttemptRunner>) -> Self {
        Self { engine, attempt_runner }
    }

    /// A failed promotion needs no retry here, because its group stays due.
    pub(crate) async fn promote_touched_groups(&self) -> Result<TaskReport> {
        self.serve_promotion_queue(&self.engine.nvme_promotions, TOUCHED_CONCURRENCY).await;
        Ok(TaskReport::DONE)
    }

    pub(crate) async fn restore_groups(&self) -> Result<TaskReport> {
        self.serve_promotion_queue(&self.engine.restorations, RESTORATION_CONCURRENCY).await;
        Ok(TaskReport::DONE)
    }

    async fn serve_promotion_queue(&self, queue: &GroupQueue<AgingTime>, concurrency: usize) {
        let promote_page = |page| async move {
            if let Err(error) = self.promote_to_nvme(page).await {
                tracing::debug!(shard = %self.engine.shard.id, %error, "a promotion to NVMe failed");
            }
        };
        queue.drain_pages(PAGE_LENGTH, concurrency, promote_page).await;
    }

    /// The context in which `record` is promoted: with the pressure that the tier has once it and
    /// the running promotions have arrived.
    pub(crate) fn get_promotion_context<'a>(
        &self,
        view: &'a View,
        record: &GroupRecord,
    ) -> Context<'a> {
        if !view.policy.damping().nvme_admission {
            return view.get_context();
        }
        // Promotions go to the leader until it has less space than its peers, and the running ones
        // have all been planned before it could notice that.
        let node_bytes =
            self.engine.store.segments.used_bytes() + self.engine.store.segments.available_bytes();
        let mut added_bytes = self.engine.migrator.space.promoting_bytes.load(Relaxed);
        if record.placement.tier == DurableTier::Archive {
            added_bytes +=
                estimate_return_bytes(record) / view.topology.eligible.len().max(1) as u64;
        }
        let added_bytes = added_bytes * u64::from(view.policy.warm_copy_count());
        let utilization = view.utilization + added_bytes as f64 / node_bytes.max(1) as f64;
        Context { pressure: Pressure::classify_promotion(utilization), ..view.get_context() }
    }

    /// Promotes the groups as far as space allows. Those with a touch time then go to DRAM.
    async fn promote_to_nvme(&self, page: Vec<(GroupKey, AgingTime)>) -> Result<()> {
        let (mut jobs, mut schedules) = (Vec::new(), Vec::new());
        let (view, mut admissions) = (self.engine.take_view()?, BTreeMap::new());
        for (group, touch_time) in page {
            let Some(record) = self.engine.get_group(&view.rows, &group)? else { continue };
            let context = self.get_promotion_context(&view, &record);
            let is_admitted = is_promotion_admitted(&record, &context);
            let decision = evaluate_group(&view.rows, &group, &record, &context);
            match self.engine.member.check_index(decision)? {
                Decision::Migrate(job) if job.purpose == Purpose::Promotion && is_admitted => {
                    let reservation = SpaceReservation::new(
                        &self.engine.migrator.space.promoting_bytes,
                        job.estimated_bytes,
                    );
                    admissions.insert(group, (touch_time, record.usage.cold_bytes, reservation));
                    jobs.push(job);
                    continue;
                }
                // The placement loop sees only the current pressure, so it would queue it again.
                Decision::Wait(schedule)
                    if context.pressure != view.get_pressure()
                        && !self.engine.claims.lock().contains(&group) =>
                {
                    schedules.push(schedule);
                }
                _ => {}
            }
            self.enqueue_dram_promotion(group, touch_time);
        }
        drop(view);
        if !schedules.is_empty() {
            self.engine.shard.propose(&Command::Schedule(schedules)).await?;
        }
        for batch in split_into_batches(jobs) {
            let admitted: Vec<_> =
                batch.iter().filter_map(|job| admissions.remove_entry(&job.group)).collect();
            let deferred = self.attempt_runner.run_batch(batch).await.deferred;
            for (group, (touch_time, cold_bytes, _reservation)) in admitted {
                // The next job of a group must not wait for the backoff of the placement loop.
                let record =
                    self.engine.get_group(&self.engine.shard.take_snapshot().rows, &group)?;
                if record.is_some_and(|record| (1..cold_bytes).contains(&record.usage.cold_bytes)) {
                    self.engine.restorations.push(group.clone());
                }
                if !deferred.contains(&group) {
                    let touch_time = touch_time.max(self.engine.touches.get_recent_time(&group));
                    self.enqueue_dram_promotion(group, touch_time);
                }
            }
        }
        Ok(())
    }

    fn enqueue_dram_promotion(&self, group: GroupKey, touch_time: AgingTime) {
        if touch_time != AgingTime::default() {
            self.engine.dram_promotions.record_time(group, touch_time);
        }
    }
}
