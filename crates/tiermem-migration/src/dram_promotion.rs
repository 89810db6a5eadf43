//! Promotions to DRAM. They load payloads and charge the replicated move budget, and need no
//! migration attempt, because DRAM is never a durable home.

use std::time::Duration;

use tiermem_holder::is_only_in_archive;
use tiermem_placement::PACK_BYTES;
use tiermem_placement::dram::{
    CANDIDATE_ROW_COUNT, compute_residency, is_dram_allowed, select_payloads,
};
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{AgingTime, GroupKey, Result, Tier};
use tiermem_shard::{Command, PayloadRecord, Slot, query};
use tiermem_storage::scheduler::Priority;
use tiermem_transport::split_by_size;

use crate::engine::PAGE_LENGTH;
use crate::promotion::Promoter;
use crate::touches::BATCH_DELAY;

const LOAD_CONCURRENCY: usize = 8;
/// The next rank below a promotion to NVMe. That saves each read a GET, and a load only saves it a disk read. At the
/// same rank, the many small reads of loads would take the more of the scheduler, the more groups are touched.
const TOUCHED_LOAD_PRIORITY: Priority = Priority::Eviction;

impl Promoter {
    pub(crate) async fn load_touched_groups(&self) -> Result<TaskReport> {
        let load_page = |page: Vec<(GroupKey, AgingTime)>| async move {
            for (group, touch_time) in page {
                if let Err(error) = self.load_touched_group(&group, touch_time).await {
                    tracing::debug!(?group, %error, "a promotion to DRAM failed");
                }
            }
            tokio::task::yield_now().await;
        };
        self.engine.dram_promotions.drain_pages(1, LOAD_CONCURRENCY, load_page).await;
        Ok(TaskReport::DONE)
    }

    /// Takes one page at a time, so that each sees the budget that the previous one has spent.
    pub(crate) async fn record_dram_entries(&self) -> Result<TaskReport> {
        for page in self.engine.touches.dram_entries.take_all().chunks(PAGE_LENGTH) {
            if let Err(error) = self.complete_dram_promotions(page.to_vec()).await {
                tracing::debug!(shard = %self.engine.shard.id, %error, "cannot record DRAM entries");
            }
        }
        // The groups that arrive during this pause share the next entry.
        tokio::time::sleep(BATCH_DELAY).await;
        Ok(TaskReport::DONE)
    }

    /// Commits write through meanwhile, so the promotion needs no catch-up round.
    async fn load_touched_group(&self, group: &GroupKey, touch_time: AgingTime) -> Result<()> {
        if self.plan_dram_residency(group, touch_time)?.is_none() {
            return Ok(());
        }
        let candidates = self.list_newest_payloads(group, CANDIDATE_ROW_COUNT)?;
        let selected =
            select_payloads(candidates, self.engine.member.config.dram.capacity.as_u64());
        // The group is served from the archive until its promotion to NVMe has found space.
        let missing = self.list_missing_payloads(group, selected);
        if !missing.iter().any(|(_, payload)| is_only_in_archive(payload)) {
            self.load_rows(group, missing, touch_time, TOUCHED_LOAD_PRIORITY).await?;
            self.engine.touches.dram_entries.record_time(group.clone(), touch_time);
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
        let time = self.engine.member.get_aging_time();
        self.engine.shard.propose(&Command::RecordDramEntries { groups, time }).await?;
        let (rows, hot_window) =
            (self.engine.shard.take_snapshot().rows, self.engine.policy.lock().hot_window());
        for (group, touch_time, residency) in admitted {
            // An explicit move, a new target or a deletion may have come after the touch.
            if self.engine.get_group(&rows, &group)?.as_ref().is_some_and(is_dram_allowed) {
                self.engine.store.dram.mark_resident(&group, touch_time);
                self.engine.store.dram.retain_until(&group, touch_time + residency - hot_window);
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
        let (now, hot_window) =
            (self.engine.member.get_aging_time(), self.engine.policy.lock().hot_window());
        if now.duration_since(touch_time) >= hot_window || self.engine.store.dram.is_resident(group)
        {
            return Ok(None);
        }
        let record = self.engine.get_group(&self.engine.shard.take_snapshot().rows, group)?;
        Ok(record.filter(is_dram_allowed).and_then(|record| {
            let entry_count = record.placement.dram_entries.count_recent(now);
            compute_residency(
                entry_count,
                hot_window,
                self.engine.member.policy.get_config().damping,
            )
        }))
    }

    pub(crate) fn list_newest_payloads(
        &self,
        group: &GroupKey,
        limit: usize,
    ) -> Result<Vec<(Slot, PayloadRecord)>> {
        let rows = self.engine.shard.take_snapshot().rows;
        let Some(record) = self.engine.get_group(&rows, group)? else { return Ok(Vec::new()) };
        let payloads = query::list_newest_payloads(&rows, group, record.created_version, limit);
        let mut payloads = self.engine.member.check_index(payloads)?;
        // The parts that are cold on purpose do not follow their group into DRAM.
        payloads.retain(|(_, payload)| !payload.is_cold() || record.lacks_local_copies());
        Ok(payloads)
    }

    /// The payloads of `rows` that are not in DRAM.
    pub(crate) fn list_missing_payloads(
        &self,
        group: &GroupKey,
        rows: Vec<(Slot, PayloadRecord)>,
    ) -> Vec<(Slot, PayloadRecord)> {
        let ids: Vec<_> = rows.iter().map(|(_, payload)| payload.id).collect();
        let rows = rows.into_iter().zip(self.engine.store.dram.get(group, &ids, None));
        rows.filter(|(_, data)| data.is_none()).map(|(row, _)| row).collect()
    }

    /// Copies `payloads` into DRAM. One that has been overwritten meanwhile may be unreadable.
    pub(crate) async fn load_into_dram(
        &self,
        group: &GroupKey,
        rows: Vec<(Slot, PayloadRecord)>,
        time: AgingTime,
    ) -> Result<()> {
        self.load_rows(group, rows, time, Priority::Promotion).await
    }

    async fn load_rows(
        &self,
        group: &GroupKey,
        rows: Vec<(Slot, PayloadRecord)>,
        time: AgingTime,
        priority: Priority,
    ) -> Result<()> {
        let mut payloads = Vec::with_capacity(rows.len());
        for (slot, payload) in rows {
            payloads.extend(self.attempt_runner.locate_payload(group, slot, payload).await?);
        }
        for run in split_by_size(payloads, PACK_BYTES / 4, |payload| payload.size) {
            let references: Vec<_> = run.iter().map(|payload| (group, payload)).collect();
            reach_failpoint(self.engine.member.id, "Dram.before_load").await;
            let values = self.attempt_runner.load_payloads(&references, priority).await;
            reach_failpoint(self.engine.member.id, "Dram.after_load").await;
            let mut copies = Vec::with_capacity(run.len());
            for (payload, value) in run.iter().zip(values) {
                copies.push((payload.id, value?));
                self.engine.migrator.counters.record_flow(Tier::Nvme, Tier::Dram, payload.size);
            }
            self.engine.store.dram.insert(group, copies, time);
            reach_failpoint(self.engine.member.id, "Dram.after_insert").await;
        }
        Ok(())
    }
}
