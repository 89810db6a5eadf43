//! The life cycle of packs: deletion of released ones, and compaction.
//!
//! Invariant: a pack is deleted only if `is_pack_released` holds in an applied state in which no backup
//! pins it, and the same holds in the shards that share it since a split. That stays
//! true for ever, so a deposed leader or a late DELETE cannot remove live data.
//! The deletion queue of `PackStore` also asks `ownership`, because a copy of the cluster may need
//! the pack.

pub(crate) mod orphans;
mod removals;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::stream::{self, StreamExt};
use tiermem_config::Prices;
use tiermem_placement::packs::{count_excess_bytes, count_garbage_bytes, does_compaction_pay};
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::{PACK_BYTES, Purpose};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{FileId, GroupKey, PackId, Result};
use tiermem_shard::backup::get_backups;
use tiermem_shard::uploads::needs_tombstone;
use tiermem_shard::{Command, FileRecord, is_pack_released, query};
use tiermem_storage::StorageError;
use tiermem_storage::pack::PackDeletion;

use self::removals::RemovalChecks;
use crate::compaction::Compactor;
use crate::engine::{Engine, PAGE_LENGTH, RETRY_DELAY};
use crate::packs::orphans::PackRegistry;
use crate::shared_packs::SharedPacks;
use crate::upload::Uploader;

/// The time from a change of leader to the first listing of a shard that has had none.
/// The entry that records the listing wakes an idle shard, once in its life, so it comes early.
pub(crate) const FIRST_LISTING_DELAY: Duration = Duration::from_secs(5);
pub(crate) const REQUEST_CONCURRENCY: usize = 8;
/// The most packs whose removal one entry records.
const REMOVAL_BATCH_LENGTH: usize = 64;
/// The limits of one round of compaction.
const COMPACTED_BYTES: u64 = 6 * PACK_BYTES;
const COMPACTED_PACK_COUNT: usize = 64;
/// The pause after each page of the file table, which bounds the CPU share of a scan.
const PAGE_DELAY: Duration = Duration::from_millis(10);

#[derive(Default)]
struct PackState {
    /// The garbage bytes at the last scan that left nothing to do.
    converged_garbage_bytes: u64,
    /// The backups at the last scan, if they pinned a pack.
    pinning_backups: Option<Vec<u64>>,
    /// The bytes of all payloads of a pack, dead or live. The rest of it is its directory.
    payload_bytes: BTreeMap<PackId, u64>,
    shared: SharedPacks,
}

impl PackState {
    fn is_sparse(&self, pack: PackId, record: &FileRecord, prices: &Prices) -> bool {
        let payload_bytes = *self.payload_bytes.get(&pack).unwrap_or(&record.length);
        let live_bytes = record.live_bytes + self.shared.get_foreign_bytes(pack);
        does_compaction_pay(live_bytes, payload_bytes, prices)
    }
}

/// Compacts and deletes the packs of one led shard.
pub(crate) struct PackCollector {
    pub engine: Arc<Engine>,
    compactor: Arc<Compactor>,
    pack_registry: Arc<PackRegistry>,
    uploader: Arc<Uploader>,
    state: tokio::sync::Mutex<PackState>,
    /// The bytes in the packs of this shard that are known to be live in other shards.
    pub foreign_pack_bytes: AtomicU64,
    /// The shard had pack rows when its packs were last collected.
    pub has_packs: AtomicBool,
}

impl PackCollector {
    pub fn new(
        engine: Arc<Engine>,
        compactor: Arc<Compactor>,
        pack_registry: Arc<PackRegistry>,
        uploader: Arc<Uploader>,
    ) -> Self {
        Self {
            state: Default::default(),
            foreign_pack_bytes: Default::default(),
            has_packs: Default::default(),
            engine,
            compactor,
            pack_registry,
            uploader,
        }
    }

    pub(crate) async fn collect_packs(&self) -> Result<TaskReport> {
        self.has_packs.store(self.engine.get_shard_record()?.pack_bytes > 0, Ordering::Relaxed);
        let result = match self.engine.member.is_archive_shared() {
            // Compaction would only add packs while none may be deleted.
            true => Ok(true),
            false => self.process_packs(&mut *self.state.lock().await).await,
        };
        if self.uploader.fence_abandoned_uploads().await.and(result)? {
            // The garbage of other shards in a shared pack causes no event here.
            let delay = self.state.lock().await.shared.find_expiry_delay();
            return Ok(TaskReport::DONE.run_after(delay));
        }
        // An open attempt or a pin keeps a pack. The pause limits the scans of the rows until it ends.
        tokio::time::sleep(RETRY_DELAY).await;
        Ok(TaskReport::DONE.run_after(Duration::ZERO))
    }

    /// Scans the pack rows if the garbage has changed. Returns whether nothing is left to do.
    async fn process_packs(&self, state: &mut PackState) -> Result<bool> {
        let (initial, prices) =
            (self.engine.get_shard_record()?, &self.engine.member.policy.get_config().prices);
        let garbage_bytes = count_garbage_bytes(&initial);
        let backups =
            self.engine.member.check_index(get_backups(&self.engine.shard.take_snapshot().rows))?;
        let numbers = backups.list_numbers();
        let has_new_pins = state.pinning_backups.take_if(|previous| *previous != numbers).is_some();
        if state.shared.expire_figures(&initial) || has_new_pins {
            state.converged_garbage_bytes = 0;
        }
        if garbage_bytes == state.converged_garbage_bytes {
            return Ok(true);
        }
        let (mut released, mut sparse, mut is_converged) = (Vec::new(), Vec::new(), true);
        // A pack gets its row before its references, so that of an open attempt is no garbage yet.
        let (mut after, mut pending_bytes) = (None, 0);
        loop {
            let rows = self.engine.shard.take_snapshot().rows;
            let shard = self.engine.member.check_index(query::get_shard(&rows))?;
            let backups = self.engine.member.check_index(get_backups(&rows))?;
            let page =
                self.engine.member.check_index(query::list_packs(&rows, after, PAGE_LENGTH))?;
            drop(rows);
            for &(pack, ref record) in &page {
                if record.live_bytes == 0 && backups.pins_pack(pack, record) {
                    pending_bytes += record.length;
                    state.pinning_backups.get_or_insert_with(|| numbers.clone());
                } else if is_pack_released(&shard, pack, Some(record))
                    && !self.engine.store.pack_pins.is_pinned(pack)
                {
                    released.push(pack);
                } else if record.live_bytes == 0 || shard.open_attempts.contains(&pack.epoch) {
                    is_converged = false;
                    pending_bytes += record.length.saturating_sub(record.live_bytes);
                } else if !record.is_damaged && state.is_sparse(pack, record, prices) {
                    sparse.push((pack, *record));
                }
            }
            let Some((last_pack, _)) = page.get(PAGE_LENGTH - 1) else { break };
            after = Some(*last_pack);
            tokio::time::sleep(PAGE_DELAY).await;
        }
        // A service that fails must not delay the deletions on the others, so its packs go last.
        let (last, first): (Vec<PackId>, Vec<PackId>) =
            released.iter().partition(|pack| self.engine.store.packs.is_on_avoided_service(**pack));
        for packs in first.chunks(PAGE_LENGTH).chain(last.chunks(PAGE_LENGTH)) {
            reach_failpoint(self.engine.member.id, "Pack.before_delete").await;
            self.delete_packs(packs.to_vec()).await?;
            reach_failpoint(self.engine.member.id, "Pack.after_delete").await;
            self.engine.shard.propose(&Command::ForgetPacks(packs.to_vec())).await?;
            reach_failpoint(self.engine.member.id, "Pack.after_forget").await;
            for pack in packs {
                state.payload_bytes.remove(pack);
                state.shared.remove_pack(*pack);
            }
        }
        let shard = self.engine.get_shard_record()?;
        if shard.range != initial.range {
            return Ok(false);
        }
        let packs = sparse.iter().map(|(pack, _)| *pack);
        let foreign_bytes = self.measure_shared_packs(&shard, packs, &mut state.shared).await?;
        sparse.retain(|(pack, record)| state.is_sparse(*pack, record, prices));
        let excess_bytes = count_excess_bytes(&shard, &self.engine.policy.lock())
            .saturating_sub(foreign_bytes + pending_bytes);
        if excess_bytes > 0 && !sparse.is_empty() {
            return self.compact_packs(sparse, excess_bytes, state).await;
        }
        if is_converged {
            // After a deletion, new garbage of the same size must not pass for the old.
            state.converged_garbage_bytes = if released.is_empty() { garbage_bytes } else { 0 };
        }
        Ok(is_converged)
    }

    /// `packs` must be released. Those that another shard still needs are left to that shard.
    async fn delete_packs(&self, packs: Vec<PackId>) -> Result<()> {
        let packs = self.engine.migrator.select_deletable_packs(&self.engine.shard, packs).await?;
        for batch in packs.chunks(REMOVAL_BATCH_LENGTH) {
            self.engine.store.packs.delete_packs(self.plan_deletions(batch)?).await?;
            self.pack_registry.record_removal(batch.to_vec()).await?;
        }
        Ok(())
    }

    fn plan_deletions(&self, packs: &[PackId]) -> Result<Vec<PackDeletion>> {
        let rows = self.engine.shard.take_snapshot().rows;
        let plan_deletion = |&pack| {
            let keeps_name = self.engine.member.check_index(needs_tombstone(&rows, pack))?;
            Ok(PackDeletion { pack, keeps_name })
        };
        packs.iter().map(plan_deletion).collect()
    }

    /// Rewrites the sparsest packs until they account for `excess_bytes`. Returns whether it could.
    async fn compact_packs(
        &self,
        mut sparse: Vec<(PackId, FileRecord)>,
        excess_bytes: u64,
        state: &mut PackState,
    ) -> Result<bool> {
        if self.engine.upload_backoff.is_active() {
            return Ok(false);
        }
        sparse.sort_by_key(|(_, record)| record.live_bytes * 1000 / record.length.max(1));
        let (mut garbage_bytes, mut live_bytes) = (0, 0);
        let selected = sparse.into_iter().take(COMPACTED_PACK_COUNT).take_while(|(_, record)| {
            // Going beyond the excess leaves slack, so that rounds are few and packs are large.
            let is_needed = garbage_bytes < 2 * excess_bytes || live_bytes < PACK_BYTES / 2;
            let is_selected = is_needed && live_bytes < COMPACTED_BYTES;
            garbage_bytes += record.length.saturating_sub(record.live_bytes);
            live_bytes += record.live_bytes;
            is_selected
        });
        let read_directory = |(pack, record): (PackId, FileRecord)| async move {
            (pack, record, self.engine.store.packs.read_directory(pack).await)
        };
        let selected: Vec<_> = selected.collect();
        let mut directories =
            stream::iter(selected).map(read_directory).buffered(REQUEST_CONCURRENCY);
        let mut requests: BTreeMap<GroupKey, BTreeSet<FileId>> = BTreeMap::new();
        while let Some((pack, record, directory)) = directories.next().await {
            let entries = match directory {
                Ok(entries) => entries,
                // Its payloads may still be readable, and a failed read reports the damage.
                Err(error @ (StorageError::Corrupt(_) | StorageError::NotFound(_))) => {
                    tracing::warn!(?pack, %error, "cannot compact a pack without its directory");
                    Vec::new()
                }
                Err(error) => return Err(error.into()),
            };
            let payload_bytes = entries.iter().map(|entry| u64::from(entry.extent.size)).sum();
            state.payload_bytes.insert(pack, payload_bytes);
            if state.is_sparse(pack, &record, &self.engine.member.policy.get_config().prices) {
                for entry in entries {
                    requests.entry(entry.group).or_default().insert(FileId::Pack(pack));
                }
            }
        }
        Ok(self.compactor.compact_files(&requests, Purpose::PackCompaction).await?.is_empty())
    }
}
