//! Finds the packs that exist without a row, and registers them so that `packs` deletes them.
//!
//! An upload registers its own pack, so only two kinds remain: the orphans that format 3 left, and the
//! packs of a late PUT that a service has accepted in spite of its tombstone. The first listing of a
//! shard finds the former, and checks of the newest tombstones find the latter. The listing of the
//! scrub finds whatever both miss.

use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_proto::{FileId, PackId, Result};
use tiermem_shard::uploads::{
    UploadStep, find_oldest_uploading_epoch, is_inventory_complete, list_newest_fenced_uploads,
};
use tiermem_shard::{Command, is_pack_released, query};
use tokio::time::{Instant, sleep};

use super::REQUEST_CONCURRENCY;
use crate::engine::{Engine, PAGE_LENGTH};
use crate::leadership::Leadership;

/// The first pause between two checks of tombstones, or two attempts of the first listing.
const MIN_DELAY: Duration = Duration::from_secs(10);
const MAX_LISTING_DELAY: Duration = Duration::from_secs(80);
const CHECKED_TOMBSTONE_COUNT: usize = 64;

impl Leadership {
    /// Deletes or registers the packs that a forgotten copy of the cluster has written as this shard.
    pub async fn sweep_foreign_packs(&self) -> Result<()> {
        let engine = &self.engine;
        let listed = engine.store.packs.list_packs(engine.shard.id).await?;
        // No attempt of this cluster had an epoch above `last_epoch` during the listing.
        engine.shard.take_linearizable_snapshot().await?;
        let last_epoch = engine.get_shard_record()?.counter;
        engine.register_orphans(&listed).await?;
        let packs = listed.into_iter().map(|(pack, _)| pack);
        engine.delete_packs(packs.filter(|pack| pack.epoch.0 > last_epoch).collect()).await
    }

    /// Registers the packs that have replaced their tombstones.
    pub async fn check_tombstones(&self) -> Result<()> {
        self.engine.check_tombstones(self.engine.list_tombstones()?).await
    }
}

impl Engine {
    /// Returns once the shard has had its first listing.
    pub async fn run_first_listing(&self) {
        let Ok(initial) = self.get_shard_record() else { return };
        let mut delay = MIN_DELAY;
        loop {
            let sweep_time = *self.sweep_time.lock();
            tokio::time::sleep_until(sweep_time).await;
            delay = (2 * delay).min(MAX_LISTING_DELAY);
            *self.sweep_time.lock() = Instant::now() + delay;
            let oldest_epoch = find_oldest_uploading_epoch(&self.shard.take_snapshot().rows);
            let Ok(oldest_epoch) = self.member.check_index(oldest_epoch) else { continue };
            if oldest_epoch.is_none_or(|epoch| epoch.0 > initial.counter)
                && self.complete_inventory().await.is_ok()
            {
                return;
            }
        }
    }

    /// Lists the packs of the shard, unless it or an ancestor has done so. The attempts of earlier
    /// leaders must have ended, because one of format 3 may leave a pack without a row.
    pub async fn complete_inventory(&self) -> Result<()> {
        if !self.member.check_index(is_inventory_complete(&self.shard.take_snapshot().rows))? {
            self.register_orphans(&self.store.packs.list_packs(self.shard.id).await?).await?;
            self.shard.propose(&Command::Upload(UploadStep::ConfirmInventory)).await?;
        }
        Ok(())
    }

    /// Registers those of `packs`, which exist with these sizes, that are released and have no row.
    pub async fn register_orphans(&self, packs: &[(PackId, u64)]) -> Result<()> {
        for page in packs.chunks(PAGE_LENGTH) {
            let (rows, mut orphans) = (self.shard.take_snapshot().rows, Vec::new());
            let shard = self.member.check_index(query::get_shard(&rows))?;
            for &(pack, size) in page {
                let record = self.member.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
                if record.is_none() && is_pack_released(&shard, pack, None) {
                    orphans.push((pack, size));
                }
            }
            drop(rows);
            self.register_packs(orphans).await?;
            self.store.segments.scheduler().acquire_cpu_step().await;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    pub async fn register_packs(&self, packs: Vec<(PackId, u64)>) -> Result<()> {
        if !packs.is_empty() {
            self.shard.propose(&Command::Upload(UploadStep::Register(packs))).await?;
        }
        Ok(())
    }

    /// Checks the newest tombstones at intervals that double from the latest one. A PUT that takes
    /// effect some time after its tombstone is thus found within twice that time.
    pub async fn run_tombstone_checks(&self) {
        let (mut known_packs, mut delay, mut check_time) = (Vec::new(), MIN_DELAY, Instant::now());
        loop {
            sleep(MIN_DELAY).await;
            let Ok(packs) = self.list_tombstones() else { continue };
            if packs != known_packs {
                (known_packs, delay, check_time) = (packs.clone(), MIN_DELAY, Instant::now());
            }
            if check_time <= Instant::now() && self.check_tombstones(packs).await.is_ok() {
                (check_time, delay) = (Instant::now() + delay, 2 * delay);
            }
        }
    }

    /// Lists the newest fenced uploads whose packs have no row.
    fn list_tombstones(&self) -> Result<Vec<PackId>> {
        let (rows, mut packs) = (self.shard.take_snapshot().rows, Vec::new());
        let fenced = list_newest_fenced_uploads(&rows, self.shard.id, CHECKED_TOMBSTONE_COUNT);
        for pack in self.member.check_index(fenced)? {
            let record = self.member.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
            packs.extend(record.is_none().then_some(pack));
        }
        Ok(packs)
    }

    async fn check_tombstones(&self, packs: Vec<PackId>) -> Result<()> {
        self.register_orphans(&self.measure_packs(packs).await?).await
    }

    /// Returns those of `packs` that exist and are not tombstones, with their sizes.
    pub async fn measure_packs(&self, packs: Vec<PackId>) -> Result<Vec<(PackId, u64)>> {
        let requests = stream::iter(packs.clone()).map(|pack| self.store.packs.fetch_size(pack));
        let sizes: Vec<u64> = requests.buffered(REQUEST_CONCURRENCY).try_collect().await?;
        Ok(packs.into_iter().zip(sizes).filter(|(_, size)| *size > 0).collect())
    }
}
