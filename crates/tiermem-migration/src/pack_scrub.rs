//! The scrub of the packs of a shard, by its leader.
//!
//! A listing finds missing, truncated and orphaned packs at a thousandth of a request each. A slower
//! pass reads every pack. A damaged pack is marked, and repair then replaces its copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_holder::{MAX_START_DELAY, measure_age};
use tiermem_member::node_rows::{PACK_SCRUB_PREFIX, encode_row, encode_shard_key, load_row};
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::api::ScrubCounters;
use tiermem_proto::{FileId, PackId, Result, ShardId};
use tiermem_shard::{Command, FileRecord, is_pack_released, query};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveOperation, format_pack_path};
use tiermem_storage::scheduler::Priority;
use tiermem_transport::split_by_size;

use crate::engine::{Engine, PAGE_LENGTH};
use crate::leadership::Leadership;
use crate::lost_payloads::LOST_PAYLOAD_REMEDY;
use crate::packs::orphans::PackRegistry;

/// The payload bytes of one GET that confirms damage. Each is admitted by the scheduler and the budget.
const READ_BYTES: u64 = 4 << 20;
/// The most that the first GET of a directory downloads.
const DIRECTORY_BYTES: u64 = 256 << 10;
pub(crate) const LISTED_PACKS_PER_REQUEST: usize = 1000;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
const MAX_FAILURE_COUNT: usize = 3;
const VERIFICATION_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_REPORTED_PACK_COUNT: usize = 4;

/// The pass that this node has last run over a shard. It is not replicated: another leader reads
/// packs again, and skips none.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Progress {
    start_time_us: u64,
    /// The last verified pack of an unfinished pass.
    cursor: Option<PackId>,
}

impl Leadership {
    /// Marks the packs of the shard that the archive lacks as damaged.
    pub(crate) async fn compare_packs_with_listing(&self) -> Result<()> {
        self.components.pack_scrubber.compare_listing_with_rows().await
    }

    /// As [`Self::compare_packs_with_listing`], for a single check that must not wait for the budget
    /// of the scrub. It reads no pack, and sends no request for a shard without packs.
    /// It includes the verified packs of open attempts, which may refer to them after any delay.
    pub(crate) async fn mark_missing_packs(&self) -> Result<()> {
        let (engine, mut cursor) = (&self.engine, None);
        let (mut listed_shards, mut sizes) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let mut packs = self.components.pack_scrubber.read_pack_page(&mut cursor, true)?;
            for (pack, _) in &packs {
                if listed_shards.insert(pack.shard) {
                    sizes.extend(engine.store.packs.list_packs(pack.shard).await?);
                }
            }
            packs.retain(|(pack, _)| !sizes.contains_key(pack));
            let mut packs = Vec::from_iter(packs.into_iter().map(|(pack, _)| pack));
            // A pack may be newer than the listing.
            sizes.extend(self.components.pack_registry.measure_packs(packs.clone()).await?);
            packs.retain(|pack| !sizes.contains_key(pack));
            for pack in packs {
                let path = format_pack_path(engine.member.cluster.cluster_id, pack);
                let error = StorageError::NotFound(format!("pack {path} is not in the archive"));
                self.components.pack_scrubber.mark_damaged_pack(pack, error).await?;
            }
            if cursor.is_none() {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    /// One message for each of the first damaged packs that still hold live payloads, and one for the
    /// payloads that have lost their local copies.
    pub fn describe_damaged_packs(&self) -> Vec<String> {
        let Ok(view) = self.engine.take_view() else { return Vec::new() };
        let describe_pack = |file: &FileId| {
            let FileId::Pack(pack) = file else { return None };
            let live_bytes = query::get_file(&view.rows, *file).ok()??.live_bytes;
            Some(format!(
                "archive object {} is damaged or missing, with {live_bytes} live bytes; payloads \
                 with an intact copy are repaired, and those that remain cannot be read: \
                 wait if the archive only fails for a while, or restore the object from a backup; \
                 if it is lost for good: {LOST_PAYLOAD_REMEDY}",
                format_pack_path(self.engine.member.cluster.cluster_id, *pack)
            ))
        };
        view.topology
            .damaged
            .iter()
            .filter_map(describe_pack)
            .take(MAX_REPORTED_PACK_COUNT)
            .chain(self.components.repairer.loss_report.lock().clone())
            .collect()
    }
}

/// Finds the missing and corrupt packs of one led shard.
pub(crate) struct PackScrubber {
    engine: Arc<Engine>,
    pack_registry: Arc<PackRegistry>,
}

impl PackScrubber {
    pub fn new(engine: Arc<Engine>, pack_registry: Arc<PackRegistry>) -> Self {
        Self { engine, pack_registry }
    }

    fn update_pack_counters(&self, update: impl FnOnce(&mut ScrubCounters)) {
        self.engine.store.scrub.update_counters(|status| &mut status.packs, update);
    }

    async fn acquire_scrub_budget(&self, request_count: u64, bytes: u64) {
        let migrator = &self.engine.migrator;
        migrator
            .store
            .scrub
            .acquire_archive_budget(&migrator.member.config.scrub, request_count, bytes)
            .await;
        migrator.store.segments.scheduler().acquire(Priority::Scrub, bytes).await;
    }

    /// Reads the next page of packs above `cursor` and advances it. It is `None` after the last.
    /// Packs with known damage are left out. So are those without live payloads, unless
    /// `includes_open_attempts` is set and their attempt is open.
    fn read_pack_page(
        &self,
        cursor: &mut Option<PackId>,
        includes_open_attempts: bool,
    ) -> Result<Vec<(PackId, FileRecord)>> {
        let (member, rows) = (&self.engine.member, self.engine.shard.take_snapshot().rows);
        let mut packs = member.check_index(query::list_packs(&rows, *cursor, PAGE_LENGTH))?;
        let shard = member.check_index(query::get_shard(&rows))?;
        *cursor = packs.get(PAGE_LENGTH - 1).map(|(pack, _)| *pack);
        packs.retain(|(pack, record)| {
            let is_awaited =
                includes_open_attempts && !is_pack_released(&shard, *pack, Some(record));
            (record.live_bytes > 0 || is_awaited) && !record.is_damaged
        });
        Ok(packs)
    }

    pub(crate) async fn run_pack_listing(&self) -> Result<TaskReport> {
        let interval = self.engine.member.config.scrub.metadata_interval;
        Ok(TaskReport::DONE.run_after(match self.compare_listing_with_rows().await {
            Ok(()) => interval,
            Err(_) => interval.min(MAX_START_DELAY),
        }))
    }

    async fn list_packs_within_budget(&self, shard: ShardId) -> Result<Vec<(PackId, u64)>> {
        let listed = self.engine.store.packs.list_packs(shard).await?;
        let service_count = self.engine.store.packs.list_service_ids().len();
        let request_count = service_count + listed.len() / LISTED_PACKS_PER_REQUEST;
        self.acquire_scrub_budget(request_count as u64, 0).await;
        Ok(listed)
    }

    /// Registers the orphans, and verifies the packs that the archive does not list with their size.
    /// The listing alone is no proof, because a pack may be newer than it.
    async fn compare_listing_with_rows(&self) -> Result<()> {
        let own_packs = self.list_packs_within_budget(self.engine.shard.id).await?;
        self.pack_registry.register_orphans(&own_packs).await?;
        let (mut cursor, mut sizes) = (None, BTreeMap::from_iter(own_packs));
        let mut listed_shards = BTreeSet::from([self.engine.shard.id]);
        loop {
            for (pack, record) in self.read_pack_page(&mut cursor, false)? {
                if listed_shards.insert(pack.shard) {
                    sizes.extend(self.list_packs_within_budget(pack.shard).await?);
                }
                if sizes.get(&pack) != Some(&record.length) {
                    self.scrub_pack(pack, record.length).await?;
                }
            }
            if cursor.is_none() {
                return Ok(());
            }
            self.engine.store.segments.scheduler().acquire_cpu_step().await;
            tokio::task::yield_now().await;
        }
    }

    pub(crate) async fn run_pack_scrub(&self) -> Result<TaskReport> {
        let delay = self.continue_pass().await.unwrap_or_else(|error| {
            tracing::debug!(shard = %self.engine.shard.id, %error, "the pack scrub was interrupted");
            MAX_RETRY_DELAY
        });
        Ok(TaskReport::DONE.run_after(delay.min(self.engine.member.config.scrub.pack_interval)))
    }

    /// Completes the stored pass, or a new one that is due. Returns the time until the next.
    async fn continue_pass(&self) -> Result<Duration> {
        let (migrator, index) = (&self.engine.migrator, &self.engine.member.environment.index);
        let key = encode_shard_key(PACK_SCRUB_PREFIX, self.engine.shard.id);
        let stored = load_row(&*index.snapshot(), &key);
        let mut progress: Progress = migrator.member.check_index(stored)?.unwrap_or_default();
        let store = |progress: Progress| index.write(vec![encode_row(&key, &progress)]);
        let compute_delay = |progress: Progress| {
            let age = measure_age(&migrator.store, progress.start_time_us);
            migrator.member.config.scrub.pack_interval.saturating_sub(age)
        };
        if progress.cursor.is_none() {
            if !compute_delay(progress).is_zero() {
                return Ok(compute_delay(progress));
            }
            progress.start_time_us = migrator.member.get_unix_time_us();
        }
        loop {
            for (pack, record) in self.read_pack_page(&mut progress.cursor, false)? {
                self.scrub_pack(pack, record.length).await?;
                store(Progress { cursor: Some(pack), ..progress });
            }
            if progress.cursor.is_none() {
                store(progress);
                self.update_pack_counters(|counters| counters.pass_count += 1);
                return Ok(compute_delay(progress));
            }
            tokio::task::yield_now().await;
        }
    }

    /// Reads `pack`, and marks it if it is damaged. It fails if the archive does not answer.
    async fn scrub_pack(&self, pack: PackId, length: u64) -> Result<()> {
        match self.verify_pack_with_retries(pack, length).await {
            Ok(()) => self.update_pack_counters(|counters| counters.verified_bytes += length),
            Err(error @ (StorageError::Corrupt(_) | StorageError::NotFound(_))) => {
                self.mark_damaged_pack(pack, error).await?;
            }
            Err(error @ StorageError::Fatal(_)) => tracing::warn!(%error, "cannot scrub a pack"),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    async fn mark_damaged_pack(&self, pack: PackId, error: StorageError) -> Result<()> {
        // A pack is deleted after its last reference, which a deposed leader may still see.
        let snapshot = self.engine.shard.take_linearizable_snapshot().await?;
        let record = query::get_file(&snapshot.rows, FileId::Pack(pack));
        let shard = self.engine.member.check_index(query::get_shard(&snapshot.rows))?;
        let is_needed = |record: FileRecord| {
            !record.is_damaged && !is_pack_released(&shard, pack, Some(&record))
        };
        if self.engine.member.check_index(record)?.is_some_and(is_needed) {
            tracing::error!(shard = %self.engine.shard.id, %error, "the scrub found a damaged pack");
            self.engine.shard.propose(&Command::MarkDamaged(vec![FileId::Pack(pack)])).await?;
            self.update_pack_counters(|counters| counters.damaged_file_count += 1);
        }
        Ok(())
    }

    /// A pack that keeps failing while the archive answers other requests counts as damaged.
    async fn verify_pack_with_retries(
        &self,
        pack: PackId,
        length: u64,
    ) -> Result<(), StorageError> {
        let mut failure_count = 0;
        loop {
            let result = self.verify_pack(pack, length).await;
            let Err(StorageError::Unavailable(cause)) = result else { return result };
            self.engine.store.packs.check_identity(ArchiveOperation::Read).await?;
            failure_count += 1;
            if failure_count == MAX_FAILURE_COUNT {
                return Err(StorageError::Corrupt(cause));
            }
            tokio::time::sleep(VERIFICATION_RETRY_DELAY).await;
        }
    }

    async fn verify_pack(&self, pack: PackId, length: u64) -> Result<(), StorageError> {
        self.acquire_scrub_budget(1, length).await;
        match self.engine.store.packs.verify_in_one_request(pack, length).await {
            // The ranged reads below fetch a mismatch twice, and do not depend on `length`.
            Err(StorageError::Corrupt(_)) => {}
            result => return result,
        }
        self.acquire_scrub_budget(1, length.min(DIRECTORY_BYTES)).await;
        let entries = self.engine.store.packs.read_directory(pack).await?;
        let extents = entries.into_iter().map(|entry| entry.extent).collect();
        for extents in split_by_size(extents, READ_BYTES, |extent| extent.size) {
            self.acquire_scrub_budget(1, extents.iter().map(|e| u64::from(e.size)).sum()).await;
            self.engine.store.packs.read(pack, &extents, Priority::Scrub).await?;
        }
        Ok(())
    }
}
