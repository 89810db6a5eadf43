//! Finds the packs that exist without a row, and registers them so that `packs` deletes them.
//!
//! An upload registers its own pack, so only two kinds remain: the orphans that format 3 left, and the
//! packs that reappear after their removal. The first listing of a shard finds the former, and
//! `removals` finds the latter. The listing of the scrub finds whatever both miss.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::{FileId, PackId, Result};
use tiermem_shard::backup::BackupStep;
use tiermem_shard::backup::import::get_restore_version;
use tiermem_shard::erasure::ErasureStep;
use tiermem_shard::uploads::{UploadStep, find_oldest_uploading_epoch, is_inventory_complete};
use tiermem_shard::{Command, is_pack_released, query};
use tiermem_storage::pack::run_sweep_deletions;
use tokio::time::Instant;

use super::REQUEST_CONCURRENCY;
use crate::engine::{Engine, PAGE_LENGTH};
use crate::leadership::Leadership;
use crate::packs::RemovalChecks;

impl Leadership {
    /// Deletes or registers the packs that a forgotten copy of the cluster has written as this shard.
    pub async fn sweep_foreign_packs(&self) -> Result<()> {
        let engine = &self.engine;
        self.mark_missing_packs().await?;
        engine.shard.propose(&Command::Backup(BackupStep::Invalidate)).await?;
        let listed = engine.store.packs.list_packs_with_hidden(engine.shard.id).await?;
        // No attempt of this cluster had an epoch above `last_epoch` during the listing.
        engine.shard.take_linearizable_snapshot().await?;
        let last_epoch = engine.get_shard_record()?.counter;
        self.components.pack_registry.register_orphans(&listed).await?;
        let packs = listed.into_iter().map(|(pack, _)| pack);
        let packs = packs.filter(|pack| pack.epoch.0 > last_epoch).collect();
        run_sweep_deletions(self.components.pack_collector.delete_packs(packs)).await?;
        engine.shard.propose(&Command::Erasure(ErasureStep::RecordForeignWrites)).await.map(drop)
    }
}

/// Records the packs that the archive has for one led shard, and checks their removals.
pub(crate) struct PackRegistry {
    pub engine: Arc<Engine>,
    pub removal_checks: Mutex<RemovalChecks>,
    /// The start of the last successful check of all removed packs. It is held during such a check.
    pub full_removal_check_time: tokio::sync::Mutex<Option<Instant>>,
    /// The cluster time of the last check of the removed packs.
    pub removal_check_time_us: tokio::sync::Mutex<Option<u64>>,
}

impl PackRegistry {
    pub fn new(engine: Arc<Engine>) -> Self {
        Self {
            removal_checks: Default::default(),
            full_removal_check_time: Default::default(),
            removal_check_time_us: Default::default(),
            engine,
        }
    }

    /// Fails while an attempt of an earlier leader can still add a pack.
    pub async fn run_first_listing(&self) -> Result<TaskReport> {
        let oldest_epoch = find_oldest_uploading_epoch(&self.engine.shard.take_snapshot().rows);
        if self
            .engine
            .member
            .check_index(oldest_epoch)?
            .is_some_and(|e| e.0 <= self.engine.last_inherited_epoch)
        {
            return Ok(TaskReport::FAILED);
        }
        self.complete_inventory().await.map(|()| TaskReport::DONE)
    }

    /// Lists the packs of the shard, unless it or an ancestor has done so. The attempts of earlier
    /// leaders must have ended, because one of format 3 may leave a pack without a row.
    pub async fn complete_inventory(&self) -> Result<()> {
        if !self
            .engine
            .member
            .check_index(is_inventory_complete(&self.engine.shard.take_snapshot().rows))?
        {
            let (packs, shard) = (&self.engine.store.packs, &self.engine.shard);
            let restore_version = get_restore_version(&shard.take_snapshot().rows);
            let listed = match self.engine.member.check_index(restore_version)? {
                Some(_) => packs.list_packs_with_hidden(shard.id).await?,
                // No earlier leader has begun an attempt. With one service, the listing costs one request,
                // and reveals a missing permission early.
                None if self.engine.last_inherited_epoch == 0
                    && packs.list_service_ids().len() > 1 =>
                {
                    Vec::new()
                }
                None => packs.list_packs(shard.id).await?,
            };
            self.register_orphans(&listed).await?;
            self.engine.shard.propose(&Command::Upload(UploadStep::ConfirmInventory)).await?;
        }
        Ok(())
    }

    /// Registers those of `packs`, which exist with these sizes, that are released and have no row.
    pub async fn register_orphans(&self, packs: &[(PackId, u64)]) -> Result<()> {
        for page in packs.chunks(PAGE_LENGTH) {
            let (rows, mut orphans) = (self.engine.shard.take_snapshot().rows, Vec::new());
            let shard = self.engine.member.check_index(query::get_shard(&rows))?;
            for &(pack, size) in page {
                let record =
                    self.engine.member.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
                if record.is_none() && is_pack_released(&shard, pack, None) {
                    orphans.push((pack, size));
                }
            }
            drop(rows);
            self.register_packs(orphans).await?;
            self.engine.store.segments.scheduler().acquire_cpu_step().await;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    pub async fn register_packs(&self, packs: Vec<(PackId, u64)>) -> Result<()> {
        if !packs.is_empty() {
            self.engine.shard.propose(&Command::Upload(UploadStep::Register(packs))).await?;
        }
        Ok(())
    }

    /// Returns those of `packs` that exist and are not tombstones, with their sizes.
    pub async fn measure_packs(&self, packs: Vec<PackId>) -> Result<Vec<(PackId, u64)>> {
        let requests =
            stream::iter(packs.clone()).map(|pack| self.engine.store.packs.fetch_size(pack));
        let sizes: Vec<u64> = requests.buffered(REQUEST_CONCURRENCY).try_collect().await?;
        Ok(packs.into_iter().zip(sizes).filter(|(_, size)| *size > 0).collect())
    }
}
