//! Promotions: from the archive to NVMe by a migration attempt, and to DRAM by loading payloads
//! and charging the replicated move budget.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tiermem_placement::dram::{CANDIDATE_ROW_COUNT, compute_residency, select_payloads};
use tiermem_placement::space::Pressure;
use tiermem_placement::{
    Context, Decision, PACK_BYTES, Purpose, evaluate_group, is_promotion_admitted,
    split_into_batches,
};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{AgingTime, GroupKey, Result, Tier};
use tiermem_shard::{Command, DurableTier, GroupRecord, PayloadRecord, Slot, query};
use tiermem_storage::scheduler::Priority;

use super::copy::split_by_size;
use super::engine::{Engine, PAGE_LENGTH, View};
use super::is_only_in_archive;
use super::queue::GroupQueue;
use super::touches::BATCH_DELAY;

const TOUCHED_CONCURRENCY: usize = 16;
const RESTORATION_CONCURRENCY: usize = 3;
const DRAM_CONCURRENCY: usize = 8;

pub(super) fn lacks_local_copies(record: &GroupRecord) -> bool {
    record.placement.tier == DurableTier::Archive || record.usage.cold_bytes > 0
}

fn is_dram_allowed(GroupRecord { placement, .. }: &GroupRecord) -> bool {
    placement.hold_time.is_none() && placement.requirement.allows_dram()
}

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

/// Yields the entries of `queue` as they arrive, a page at a time.
fn stream_pages(
    queue: &GroupQueue<AgingTime>,
) -> impl stream::Stream<Item = Vec<(GroupKey, AgingTime)>> + Send {
    let take_pages = move |()| async move {
        queue.wait_for_groups().await;
        let pages: Vec<_> = queue.take_all().chunks(PAGE_LENGTH).map(<[_]>::to_vec).collect();
        Some((stream::iter(pages), ()))
    };
    stream::unfold((), take_pages).flatten()
}

impl Engine {
    /// A failed promotion needs no retry here, because its group stays due.
    pub(super) async fn run_nvme_promotions(self: Arc<Self>) {
        tokio::join!(
            self.serve_promotion_queue(&self.nvme_promotions, TOUCHED_CONCURRENCY),
            self.serve_promotion_queue(&self.restorations, RESTORATION_CONCURRENCY),
        );
    }

    async fn serve_promotion_queue(&self, queue: &GroupQueue<AgingTime>, concurrency: usize) {
        let promote_page = |page| async move {
            if let Err(error) = self.promote_to_nvme(page).await {
                tracing::debug!(shard = %self.shard.id, %error, "a promotion to NVMe failed");
            }
        };
        stream_pages(queue).for_each_concurrent(concurrency, promote_page).await;
    }

    /// The context in which `record` is promoted: with the pressure that the tier has once it and
    /// the running promotions have arrived.
    pub(super) fn get_promotion_context<'a>(
        &self,
        view: &'a View,
        record: &GroupRecord,
    ) -> Context<'a> {
        if record.placement.tier != DurableTier::Archive || !view.policy.damping().nvme_admission {
            return view.get_context();
        }
        let node_bytes = self.node.segments.used_bytes() + self.node.segments.available_bytes();
        let capacity_bytes = node_bytes * view.topology.eligible.len() as u64;
        let added_bytes = self.touches.promoting_bytes.load(Relaxed) + record.usage.cold_bytes;
        let utilization = view.utilization + added_bytes as f64 / capacity_bytes.max(1) as f64;
        Context { pressure: Pressure::classify_promotion(utilization), ..view.get_context() }
    }

    /// Promotes the groups as far as space allows. Those with a touch time then go to DRAM.
    async fn promote_to_nvme(&self, page: Vec<(GroupKey, AgingTime)>) -> Result<()> {
        let (mut jobs, mut schedules) = (Vec::new(), Vec::new());
        let (view, mut admissions) = (self.take_view()?, BTreeMap::new());
        for (group, touch_time) in page {
            let Some(record) = self.get_group(&view.rows, &group)? else { continue };
            let context = self.get_promotion_context(&view, &record);
            let is_admitted = is_promotion_admitted(&record, &context);
            let decision = evaluate_group(&view.rows, &group, &record, &context);
            match self.node.check_index(decision)? {
                Decision::Migrate(job) if job.purpose == Purpose::Promotion && is_admitted => {
                    let reservation =
                        SpaceReservation::new(&self.touches.promoting_bytes, job.estimated_bytes);
                    admissions.insert(group, (touch_time, reservation));
                    jobs.push(job);
                    continue;
                }
                // The placement loop sees only the current pressure, so it would queue it again.
                Decision::Wait(schedule)
                    if context.pressure != view.get_pressure()
                        && !self.claims.lock().contains(&group) =>
                {
                    schedules.push(schedule);
                }
                _ => {}
            }
            self.enqueue_dram_promotion(group, touch_time);
        }
        drop(view);
        if !schedules.is_empty() {
            self.shard.propose(&Command::Schedule(schedules)).await?;
        }
        for batch in split_into_batches(jobs) {
            let admitted: Vec<_> =
                batch.iter().filter_map(|job| admissions.remove_entry(&job.group)).collect();
            let deferred = self.run_batch(batch).await.deferred;
            for (group, (touch_time, _reservation)) in admitted {
                if !deferred.contains(&group) {
                    let touch_time = touch_time.max(self.touches.get_recent_time(&group));
                    self.enqueue_dram_promotion(group, touch_time);
                }
            }
        }
        Ok(())
    }

    fn enqueue_dram_promotion(&self, group: GroupKey, touch_time: AgingTime) {
        if touch_time != AgingTime::default() {
            self.dram_promotions.update(group, |latest| *latest = touch_time.max(*latest));
        }
    }

    pub(super) async fn run_dram_promotions(self: Arc<Self>) {
        tokio::join!(biased; self.serve_dram_loads(), self.serve_dram_entries());
    }

    async fn serve_dram_loads(&self) {
        let load_group = |(group, touch_time): (GroupKey, AgingTime)| async move {
            if let Err(error) = self.load_touched_group(&group, touch_time).await {
                tracing::debug!(?group, %error, "a promotion to DRAM failed");
            }
            tokio::task::yield_now().await;
        };
        let groups = stream_pages(&self.dram_promotions).flat_map(stream::iter);
        groups.for_each_concurrent(DRAM_CONCURRENCY, load_group).await;
    }

    /// Takes one page at a time, so that each sees the budget that the previous one has spent.
    async fn serve_dram_entries(&self) {
        loop {
            self.touches.dram_entries.wait_for_groups().await;
            for page in self.touches.dram_entries.take_all().chunks(PAGE_LENGTH) {
                if let Err(error) = self.complete_dram_promotions(page.to_vec()).await {
                    tracing::debug!(shard = %self.shard.id, %error, "cannot record DRAM entries");
                }
            }
            tokio::time::sleep(BATCH_DELAY).await;
        }
    }

    /// Commits write through meanwhile, so the promotion needs no catch-up round.
    async fn load_touched_group(&self, group: &GroupKey, touch_time: AgingTime) -> Result<()> {
        if self.plan_dram_residency(group, touch_time)?.is_none() {
            return Ok(());
        }
        let candidates = self.list_newest_payloads(group, CANDIDATE_ROW_COUNT)?;
        let selected = select_payloads(candidates, self.node.config.dram.capacity.as_u64());
        // The group is served from the archive until its promotion to NVMe has found space.
        let missing = self.list_missing_payloads(group, selected);
        if !missing.iter().any(is_only_in_archive) {
            self.load_into_dram(group, missing, touch_time).await?;
            self.touches.dram_entries.update(group.clone(), |time| *time = touch_time.max(*time));
        }
        Ok(())
    }

    /// Charges the move budgets of loaded groups, then makes DRAM their serving tier. Reads use
    /// the loaded payloads meanwhile, so none waits for the entry.
    async fn complete_dram_promotions(&self, page: Vec<(GroupKey, AgingTime)>) -> Result<()> {
        let mut admitted = Vec::new();
        for (group, touch_time) in page {
            let residency = self.plan_dram_residency(&group, touch_time)?;
            admitted.extend(residency.map(|residency| (group, touch_time, residency)));
        }
        if admitted.is_empty() {
            return Ok(());
        }
        let groups = admitted.iter().map(|(group, ..)| group.clone()).collect();
        let time = self.node.get_aging_time();
        self.shard.propose(&Command::RecordDramEntries { groups, time }).await?;
        let (rows, hot_window) = (self.shard.take_snapshot().rows, self.policy.lock().hot_window());
        for (group, touch_time, residency) in admitted {
            // An explicit move, a new target or a deletion may have come after the touch.
            if self.get_group(&rows, &group)?.as_ref().is_some_and(is_dram_allowed) {
                self.node.dram.mark_resident(&group, touch_time);
                self.node.dram.retain_until(&group, touch_time + residency - hot_window);
            }
        }
        Ok(())
    }

    /// The time for which a touch at `touch_time` keeps `group` in DRAM, if it promotes the group.
    fn plan_dram_residency(
        &self,
        group: &GroupKey,
        touch_time: AgingTime,
    ) -> Result<Option<Duration>> {
        let (now, hot_window) = (self.node.get_aging_time(), self.policy.lock().hot_window());
        if now.duration_since(touch_time) >= hot_window || self.node.dram.is_resident(group) {
            return Ok(None);
        }
        let record = self.get_group(&self.shard.take_snapshot().rows, group)?;
        Ok(record.filter(is_dram_allowed).and_then(|record| {
            let entry_count = record.placement.dram_entries.count_recent(now);
            compute_residency(entry_count, hot_window, self.node.config.damping)
        }))
    }

    pub(super) fn list_newest_payloads(
        &self,
        group: &GroupKey,
        limit: usize,
    ) -> Result<Vec<(Slot, PayloadRecord)>> {
        let rows = self.shard.take_snapshot().rows;
        let Some(record) = self.get_group(&rows, group)? else { return Ok(Vec::new()) };
        self.node.check_index(query::list_newest_payloads(
            &rows,
            group,
            record.created_version,
            limit,
        ))
    }

    /// The payloads of `rows` that are not in DRAM.
    pub(super) fn list_missing_payloads(
        &self,
        group: &GroupKey,
        rows: Vec<(Slot, PayloadRecord)>,
    ) -> Vec<PayloadRecord> {
        let ids: Vec<_> = rows.iter().map(|(_, payload)| payload.id).collect();
        let rows = rows.into_iter().zip(self.node.dram.get(group, &ids, None));
        rows.filter(|(_, data)| data.is_none()).map(|((_, payload), _)| payload).collect()
    }

    /// Copies `payloads` into DRAM. One that has been overwritten meanwhile may be unreadable.
    pub(super) async fn load_into_dram(
        &self,
        group: &GroupKey,
        payloads: Vec<PayloadRecord>,
        time: AgingTime,
    ) -> Result<()> {
        for run in split_by_size(payloads, PACK_BYTES / 4, |payload| payload.size) {
            let references: Vec<_> = run.iter().map(|payload| (group, payload)).collect();
            reach_failpoint(self.node.id, "Dram.before_load").await;
            let values = self.load_payloads(&references, Priority::Promotion).await;
            reach_failpoint(self.node.id, "Dram.after_load").await;
            let mut copies = Vec::with_capacity(run.len());
            for (payload, value) in run.iter().zip(values) {
                copies.push((payload.id, value?));
                self.node.migration_counters.record_flow(Tier::Nvme, Tier::Dram, payload.size);
            }
            self.node.dram.insert(group, copies, time);
            reach_failpoint(self.node.id, "Dram.after_insert").await;
        }
        Ok(())
    }
}
