//! Promotions: from the archive to NVMe by a migration attempt, and to DRAM without a Raft entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt};
use tiermem_placement::dram::{CANDIDATE_ROW_COUNT, compute_residency, select_payloads};
use tiermem_placement::{
    Decision, PACK_BYTES, Purpose, evaluate_group, is_promotion_admitted, split_into_batches,
};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{AgingTime, GroupKey, Result, Tier};
use tiermem_shard::{DurableTier, GroupRecord, PayloadRecord, Slot, query};
use tiermem_storage::scheduler::Priority;

use super::copy::split_by_size;
use super::engine::{Engine, PAGE_LENGTH};
use super::is_only_in_archive;
use super::queue::GroupQueue;

const TOUCHED_CONCURRENCY: usize = 16;
const RESTORATION_CONCURRENCY: usize = 3;
const DRAM_CONCURRENCY: usize = 8;

pub(super) fn lacks_local_copies(record: &GroupRecord) -> bool {
    record.placement.tier == DurableTier::Archive || record.usage.cold_bytes > 0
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

    /// Promotes the groups as far as space allows. Those with a touch time then go to DRAM.
    async fn promote_to_nvme(&self, page: Vec<(GroupKey, AgingTime)>) -> Result<()> {
        let (view, mut jobs) = (self.take_view()?, Vec::new());
        let mut touch_times = BTreeMap::new();
        for (group, touch_time) in page {
            let Some(record) = self.get_group(&view.rows, &group)? else { continue };
            let is_admitted = is_promotion_admitted(&record, &view.get_context());
            let decision = evaluate_group(&view.rows, &group, &record, &view.get_context());
            match self.node.check_index(decision)? {
                Decision::Migrate(job) if job.purpose == Purpose::Promotion && is_admitted => {
                    touch_times.insert(group, touch_time);
                    jobs.push(job);
                }
                _ => self.enqueue_dram_promotion(group, touch_time),
            }
        }
        drop(view);
        for batch in split_into_batches(jobs) {
            let groups: Vec<GroupKey> = batch.iter().map(|job| job.group.clone()).collect();
            let deferred = self.run_batch(batch).await.deferred;
            for group in groups.into_iter().filter(|group| !deferred.contains(group)) {
                let touch_time = touch_times[&group].max(self.touches.get_recent_time(&group));
                self.enqueue_dram_promotion(group, touch_time);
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
        let engine = &*self;
        let promote_group = |(group, touch_time): (GroupKey, AgingTime)| async move {
            if let Err(error) = engine.promote_to_dram(&group, touch_time).await {
                tracing::debug!(?group, %error, "a promotion to DRAM failed");
            }
            tokio::task::yield_now().await;
        };
        let groups = stream_pages(&self.dram_promotions).flat_map(stream::iter);
        groups.for_each_concurrent(DRAM_CONCURRENCY, promote_group).await;
    }

    /// Commits write through meanwhile, so the promotion needs no catch-up round.
    async fn promote_to_dram(&self, group: &GroupKey, touch_time: AgingTime) -> Result<()> {
        let (node, hot_window) = (&self.node, self.policy.lock().hot_window());
        let is_hot = node.get_aging_time().duration_since(touch_time) < hot_window;
        let residency =
            compute_residency(node.dram.count_moves(group), hot_window, node.config.damping);
        let Some(residency) = residency.filter(|_| is_hot && !node.dram.is_resident(group)) else {
            return Ok(());
        };
        if !self.is_dram_allowed(group)? {
            return Ok(());
        }
        let candidates = self.list_newest_payloads(group, CANDIDATE_ROW_COUNT)?;
        let selected = select_payloads(candidates, node.config.dram.capacity.as_u64());
        // The group is served from the archive until its promotion to NVMe has found space.
        let missing = self.list_missing_payloads(group, selected);
        if missing.iter().any(is_only_in_archive) {
            return Ok(());
        }
        self.load_into_dram(group, missing, touch_time).await?;
        // An explicit move, a new target or a deletion may have come after the touch.
        if self.is_dram_allowed(group)? {
            node.dram.mark_resident(group, touch_time);
            node.dram.retain_until(group, touch_time + residency - hot_window);
        }
        Ok(())
    }

    fn is_dram_allowed(&self, group: &GroupKey) -> Result<bool> {
        let record = self.get_group(&self.shard.take_snapshot().rows, group)?;
        Ok(record.is_some_and(|GroupRecord { placement, .. }| {
            placement.hold_time.is_none() && placement.requirement.allows_dram()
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
