//! Finds the packs that have reappeared after their deletion, or in spite of their tombstone.
//!
//! The shard records each removal. The leader looks for those packs at ages that double and in each
//! erasure, and registers any that exists, so that `packs` deletes it again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use tiermem_placement::PACK_BYTES;
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::reconciler::removal_checks::{LAST_CHECK_AGE_US, list_due_removal_times};
use tiermem_proto::{Error, FileId, PackId, Result, ShardId, TimeBounds};
use tiermem_replica::SCAN_TIMEOUT;
use tiermem_shard::uploads::inventory::InventoryQuery;
use tiermem_shard::uploads::removals::{PackRemoval, list_removals};
use tiermem_shard::uploads::{UploadStep, list_newest_fenced_uploads};
use tiermem_shard::{Command, query};
use tiermem_storage::pack::ListingScope;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::REQUEST_CONCURRENCY;
use crate::engine::PAGE_LENGTH;
use crate::leadership::Leadership;
use crate::pack_scrub::LISTED_PACKS_PER_REQUEST;
use crate::packs::orphans::PackRegistry;

/// An erasure checks this many tombstones even if their removals have expired.
const CHECKED_TOMBSTONE_COUNT: usize = 64;
/// A new leader repeats the checks of this period, which its predecessor may have missed.
const TAKEOVER_PERIOD_US: u64 = 60_000_000;

/// For each shard that erases its packs, the check whose result it has not received yet.
pub(crate) type RemovalChecks =
    BTreeMap<ShardId, (InventoryQuery, Shared<oneshot::Receiver<Result<()>>>)>;

impl Leadership {
    /// Registers the removed packs of `query` that have reappeared.
    ///
    /// The check runs as a task, because it may outlast the timeout of the peer call. This function then
    /// fails, and the next call with the same `query` waits for the same task.
    pub(crate) async fn check_removed_packs(&self, query: InventoryQuery) -> Result<()> {
        let checks = &self.components.pack_registry.removal_checks;
        let start_check = || {
            let (registry, (sender, receiver)) =
                (self.components.pack_registry.clone(), oneshot::channel());
            self.tasks.spawn_background(async move {
                let _ = sender.send(registry.check_selected_removals(query).await);
            });
            (query, receiver.shared())
        };
        let check = {
            let mut checks = checks.lock();
            checks.retain(|shard, (earlier, _)| *shard != query.shard || *earlier == query);
            checks.entry(query.shard).or_insert_with(start_check).1.clone()
        };
        let Ok(result) = timeout(SCAN_TIMEOUT / 2, check).await else {
            let message = format!("shard {} still checks its removed packs", self.engine.shard.id);
            return Err(Error::unavailable(message));
        };
        checks.lock().retain(|_, (other, _)| *other != query);
        result.unwrap_or_else(|_| Err(Error::not_leader(None)))
    }
}

impl PackRegistry {
    /// Checks all packs that have a recorded removal or one of the newest tombstones, if `query` selects
    /// one of them. The shards that ask at the same time share one check.
    async fn check_selected_removals(&self, query: InventoryQuery) -> Result<()> {
        let request_time = Instant::now();
        if !self.list_checked_packs().await?.into_iter().any(|pack| query.selects_pack(pack)) {
            return Ok(());
        }
        let mut last_start_time = self.full_removal_check_time.lock().await;
        if *last_start_time <= Some(request_time) {
            let start_time = Instant::now();
            let packs = self.list_checked_packs().await?;
            self.register_existing_packs(packs, ListingScope::AllServices).await?;
            *last_start_time = Some(start_time);
        }
        Ok(())
    }

    async fn list_checked_packs(&self) -> Result<Vec<PackId>> {
        let mut packs = self.engine.member.check_index(list_newest_fenced_uploads(
            &self.engine.shard.take_snapshot().rows,
            self.engine.shard.id,
            CHECKED_TOMBSTONE_COUNT,
        ))?;
        packs.extend(self.list_removed_packs(0..=u64::MAX).await?);
        Ok(packs)
    }

    /// Records that `packs` have just been deleted or fenced.
    pub async fn record_removal(&self, packs: Vec<PackId>) -> Result<()> {
        self.engine.member.clock.wait_for_estimate().await;
        let removal =
            PackRemoval { time_us: self.engine.member.clock.estimate_bounds()?.latest_us, packs };
        self.engine
            .shard
            .propose(&Command::Upload(UploadStep::RecordRemoval(removal)))
            .await
            .map(drop)
    }

    pub async fn check_due_removals(&self) -> Result<TaskReport> {
        let mut check_time_us = self.removal_check_time_us.lock().await;
        let now_us = self.engine.member.get_unix_time_us();
        let previous_us = *check_time_us.get_or_insert(now_us.saturating_sub(TAKEOVER_PERIOD_US));
        let mut report = TaskReport::DONE;
        if self.find_first_removal_time_us(0..=u64::MAX)?.is_some() {
            for (age_us, times_us) in list_due_removal_times(previous_us, now_us) {
                let last_time_us = *times_us.end();
                let packs = self.list_removed_packs(times_us).await?;
                let has_expired_removal = age_us == LAST_CHECK_AGE_US && !packs.is_empty();
                self.register_existing_packs(packs, ListingScope::ServicesOfPacks).await?;
                // Forgetting is irreversible, so it needs the time of a quorum.
                if has_expired_removal
                    && let Ok(TimeBounds { earliest_us, .. }) =
                        self.engine.member.clock.fetch_recent_bounds().await
                    && (TimeBounds { earliest_us, latest_us: now_us }).is_precise()
                {
                    let step = UploadStep::ExpireRemovals { last_time_us };
                    self.engine.shard.propose(&Command::Upload(step)).await?;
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
        let removals = list_removals(&self.engine.shard.take_snapshot().rows, times_us, 1);
        Ok(self.engine.member.check_index(removals)?.first().map(|removal| removal.time_us))
    }

    async fn list_removed_packs(&self, times_us: RangeInclusive<u64>) -> Result<Vec<PackId>> {
        let ((mut cursor_us, end_us), mut packs) = (times_us.into_inner(), Vec::new());
        let mut read_page = |times_us, limit| {
            let page = list_removals(&self.engine.shard.take_snapshot().rows, times_us, limit);
            let page = self.engine.member.check_index(page)?;
            packs.extend(page.iter().flat_map(|removal| &removal.packs));
            Result::<_>::Ok(page.get(limit - 1).map(|removal| removal.time_us))
        };
        while let Some(last_us) = read_page(cursor_us..=end_us, PAGE_LENGTH)? {
            // Several removals can have the time at which the page ends.
            read_page(last_us..=last_us, usize::MAX)?;
            cursor_us = last_us + 1;
            self.engine.store.segments.scheduler().acquire_cpu_step().await;
        }
        Ok(packs)
    }

    /// Registers those of `packs` that exist without a row, and returns them. If the HEAD requests to a
    /// service would take more round trips than a listing, it lists their prefix, so its duration does not
    /// grow with the number of `packs`.
    pub async fn register_existing_packs(
        &self,
        packs: Vec<PackId>,
        scope: ListingScope,
    ) -> Result<Vec<PackId>> {
        let mut prefixes = BTreeMap::<_, BTreeSet<PackId>>::new();
        for pack in packs {
            let record =
                query::get_file(&self.engine.shard.take_snapshot().rows, FileId::Pack(pack));
            if self.engine.member.check_index(record)?.is_none() {
                let prefix = (pack.shard, pack.get_backup_kind().is_some(), pack.get_service());
                prefixes.entry(prefix).or_default().insert(pack);
            }
            tokio::task::coop::consume_budget().await;
        }
        let store = &self.engine.store.packs;
        let stored_count = (self.engine.get_shard_record()?.pack_bytes / PACK_BYTES) as usize;
        // A HEAD reaches only the services of its pack.
        let max_head_count = match scope {
            ListingScope::AllServices if store.list_service_ids().len() > 1 => 0,
            _ => REQUEST_CONCURRENCY * (1 + stored_count / LISTED_PACKS_PER_REQUEST),
        };
        let (measured, listed): (Vec<_>, Vec<_>) =
            prefixes.into_values().partition(|packs| packs.len() <= max_head_count);
        let listed = BTreeSet::from_iter(listed.into_iter().flatten());
        let (mut existing, listing) = futures::try_join!(
            self.measure_packs(measured.into_iter().flatten().collect()),
            async { Ok(store.list_prefixes_of(&listed, scope).await?) }
        )?;
        existing.extend(listing.into_iter().filter(|(pack, _)| listed.contains(pack)));
        self.register_orphans(&existing).await?;
        Ok(existing.into_iter().map(|(pack, _)| pack).collect())
    }
}
