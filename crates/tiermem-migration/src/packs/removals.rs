//! Finds the packs that have reappeared after their deletion, or in spite of their tombstone.
//!
//! The shard records each removal. The leader sends HEAD requests for those packs at ages that double
//! and in each erasure, and registers any that exists, so that `packs` deletes it again.

use std::ops::RangeInclusive;
use std::time::Duration;

use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::reconciler::removal_checks::{LAST_CHECK_AGE_US, list_due_removal_times};
use tiermem_proto::{FileId, PackId, Result, TimeBounds};
use tiermem_shard::uploads::removals::{PackRemoval, list_removals};
use tiermem_shard::uploads::{UploadStep, list_newest_fenced_uploads};
use tiermem_shard::{Command, query};

use crate::engine::Engine;
use crate::leadership::Leadership;

/// An erasure checks this many tombstones even if their removals have expired.
const CHECKED_TOMBSTONE_COUNT: usize = 64;
/// A new leader repeats the checks of this period, which its predecessor may have missed.
const TAKEOVER_PERIOD_US: u64 = 60_000_000;

impl Leadership {
    /// Registers every recorded pack that has reappeared, and those under the newest tombstones.
    pub(crate) async fn check_removed_packs(&self) -> Result<()> {
        let (engine, shard) = (&self.engine, &self.engine.shard);
        let fenced = list_newest_fenced_uploads(
            &shard.take_snapshot().rows,
            shard.id,
            CHECKED_TOMBSTONE_COUNT,
        );
        let mut packs = engine.list_removed_packs(0..=u64::MAX)?;
        packs.extend(engine.member.check_index(fenced)?);
        engine.register_existing_packs(packs).await
    }
}

impl Engine {
    /// Records that `packs` have just been deleted or fenced.
    pub async fn record_removal(&self, packs: Vec<PackId>) -> Result<()> {
        self.member.clock.wait_for_estimate().await;
        let removal =
            PackRemoval { time_us: self.member.clock.estimate_bounds()?.latest_us, packs };
        self.shard.propose(&Command::Upload(UploadStep::RecordRemoval(removal))).await.map(drop)
    }

    pub async fn check_due_removals(&self) -> Result<TaskReport> {
        let mut check_time_us = self.task_states.removal_check_time_us.lock().await;
        let now_us = self.member.get_unix_time_us();
        let previous_us = *check_time_us.get_or_insert(now_us.saturating_sub(TAKEOVER_PERIOD_US));
        let mut report = TaskReport::DONE;
        if self.find_first_removal_time_us(0..=u64::MAX)?.is_some() {
            for (age_us, times_us) in list_due_removal_times(previous_us, now_us) {
                let last_time_us = *times_us.end();
                let packs = self.list_removed_packs(times_us)?;
                let has_expired_removal = age_us == LAST_CHECK_AGE_US && !packs.is_empty();
                self.register_existing_packs(packs).await?;
                // Forgetting is irreversible, so it needs the time of a quorum.
                if has_expired_removal
                    && let Ok(TimeBounds { earliest_us, .. }) =
                        self.member.clock.fetch_recent_bounds().await
                    && (TimeBounds { earliest_us, latest_us: now_us }).is_precise()
                {
                    let step = UploadStep::ExpireRemovals { last_time_us };
                    self.shard.propose(&Command::Upload(step)).await?;
                }
                let next_time_us = self.find_first_removal_time_us(last_time_us + 1..=u64::MAX)?;
                report = report.run_after(
                    next_time_us.map(|time_us| Duration::from_micros(time_us - last_time_us)),
                );
            }
        }
        *check_time_us = Some(now_us);
        Ok(report)
    }

    fn find_first_removal_time_us(&self, times_us: RangeInclusive<u64>) -> Result<Option<u64>> {
        let removals = list_removals(&self.shard.take_snapshot().rows, times_us, 1);
        Ok(self.member.check_index(removals)?.first().map(|removal| removal.time_us))
    }

    fn list_removed_packs(&self, times_us: RangeInclusive<u64>) -> Result<Vec<PackId>> {
        let removals = list_removals(&self.shard.take_snapshot().rows, times_us, usize::MAX);
        Ok(self.member.check_index(removals)?.into_iter().flat_map(|r| r.packs).collect())
    }

    /// Registers those of `packs` that exist without a row.
    async fn register_existing_packs(&self, mut packs: Vec<PackId>) -> Result<()> {
        packs.sort_unstable();
        packs.dedup();
        let (rows, mut unknown_packs) = (self.shard.take_snapshot().rows, Vec::new());
        for pack in packs {
            let record = self.member.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
            unknown_packs.extend(record.is_none().then_some(pack));
        }
        drop(rows);
        self.register_orphans(&self.measure_packs(unknown_packs).await?).await
    }
}
