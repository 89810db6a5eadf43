//! Removes the bytes and names of deleted data from the archive.
//!
//! The index does not know where the dead payloads of a group are, but it has the hashes of the groups
//! in each pack. The leader reads the directories of the packs that match a deletion, and once in its
//! term those of the packs without hashes. It has the live payloads moved out of each pack that has a
//! dead payload of a group with a deletion, and waits until `packs` has deleted it under the deletion
//! rule. Only the end of a pass is recorded, so a new leader repeats it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tiermem_backup::{erase_backups, supersede_dropped_backups, unpin_packs};
use tiermem_holder::{
    LiveBytes, load_hashes, measure_age, request_compaction, rewrite_trimmed_payloads,
};
use tiermem_placement::PACK_BYTES;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::{Error, FileId, GroupKey, KeyRange, PackId, Result};
use tiermem_shard::erasure::{
    ErasureRecord, ErasureStep, UNKNOWN_TIME_US, UnrestoredData, get_erasure, hash_group_scopes,
};
use tiermem_shard::uploads::find_oldest_uploading_epoch;
use tiermem_shard::uploads::inventory::{InventoryQuery, PackContents};
use tiermem_shard::{Command, Lineage, query};
use tiermem_storage::pack::ArchiveOperation;
use tiermem_storage::{DirectoryEntry, StorageError};
use tokio::time::{Instant, sleep};

use crate::engine::{Engine, RETRY_DELAY};
use crate::ownership::describe_erasure_hold;
use crate::packs::REQUEST_CONCURRENCY;

const MAX_RUNNING_COUNT: usize = 128;
const MAX_POLLED_COUNT: usize = 4096;
/// The bounds of the time between two requests to empty one pack, each of which costs a GET.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(4);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(300);
/// A pack whose requests are further apart does not keep the others waiting.
const MAX_EXCLUSIVE_INTERVAL: Duration = Duration::from_secs(60);
/// The longest pause before a poll is repeated. The first is `RETRY_DELAY`.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const HOLD_POLL_INTERVAL: Duration = Duration::from_secs(4);

/// What the directories of packs without recorded contents say; `None` for a corrupt or missing one.
pub(crate) type DirectoryContents = BTreeMap<PackId, Option<PackContents>>;

impl Engine {
    pub(crate) async fn erase_packs(&self) -> Result<TaskReport> {
        let result =
            self.erase_packs_if_due(&mut *self.task_states.pack_erasure.lock().await).await;
        result.inspect_err(|error| self.report_activity(format!("retries after an error: {error}")))
    }

    fn report_activity(&self, activity: String) {
        self.store.erasure.set_archive_activity(self.shard.id, activity);
    }

    async fn propose_erasure_step(&self, step: ErasureStep) -> Result<()> {
        self.shard.propose(&Command::Erasure(step)).await.map(drop)
    }

    async fn erase_packs_if_due(&self, contents: &mut DirectoryContents) -> Result<TaskReport> {
        let (migrator, rows) = (&self.migrator, self.shard.take_snapshot().rows);
        let extension = self.member.check_index(query::get_shard_extension(&rows))?;
        if extension.recorded_loss_term < extension.resume_term {
            self.propose_erasure_step(ErasureStep::RecordDroppedWrites).await?;
            return Ok(TaskReport::DONE.run_after(Duration::ZERO));
        }
        let ErasureRecord {
            deletion_count,
            forced_count,
            archive_count,
            archive_wait_start_us,
            ..
        } = migrator.member.check_index(get_erasure(&rows))?;
        if archive_count == deletion_count {
            return Ok(TaskReport::DONE);
        }
        let confirmed_time_us = self.member.get_confirmed_time_us();
        let observed_wait = self.store.erasure.measure_archive_wait(self.shard.id, archive_count);
        let wait = match (archive_wait_start_us, confirmed_time_us) {
            (Some(start_us), Some(_)) => measure_age(&migrator.store, start_us),
            (None, Some(now_us)) => {
                let time_us = now_us.saturating_sub(observed_wait.as_micros() as u64);
                let step = ErasureStep::StartArchiveWait { time_us };
                return self.propose_erasure_step(step).await.map(|()| TaskReport::DONE);
            }
            // A provisional time is not stored, because it may be far from the confirmed one.
            (start_us, None) => {
                let now_us = self.member.clock.estimate_bounds()?.earliest_us;
                let wait_us = start_us.map_or(0, |start_us| now_us.saturating_sub(start_us));
                observed_wait.max(Duration::from_micros(wait_us))
            }
        };
        let start_time_us = confirmed_time_us.unwrap_or(UNKNOWN_TIME_US);
        let interval = migrator.member.policy.get_config().erasure.compute_pass_interval();
        let delay = interval.saturating_sub(wait);
        if !delay.is_zero() && forced_count <= archive_count {
            return Ok(TaskReport::DONE.run_after(delay));
        }
        // The sweep of foreign packs does not end while any shard lacks a leader.
        let sweep_timeout = (interval + interval / 2).checked_sub(wait);
        if let Some(reason) = describe_erasure_hold(&self.migrator.ownership)
            && (sweep_timeout.is_some() || self.member.is_archive_shared())
        {
            self.report_activity(format!("waits, because {reason}"));
            // At cluster version 4, no event marks the end of the hold after an accepted loss.
            let poll_delay = self.member.cluster.find_held_term_sum().map(|_| HOLD_POLL_INTERVAL);
            return Ok(TaskReport::DONE.run_after(poll_delay.or(sweep_timeout)));
        }
        // The passes of the nodes report and retry a failure, and each rewrite records a new deletion.
        if let Err(error) = rewrite_trimmed_payloads(&self.store, vec![rows], Duration::MAX).await {
            tracing::debug!(shard = %self.shard.id, %error, "a pass leaves trimmed records in packs");
        }
        let rows = self.shard.take_snapshot().rows;
        let deletion_count = self.member.check_index(get_erasure(&rows))?.deletion_count;
        let hashes = load_hashes(&migrator.store, &rows, archive_count..deletion_count).await?;
        drop(rows);

        // An attempt that begins after a deletion does not see its group.
        let last_epoch = self.get_shard_record()?.counter;
        let find_oldest_epoch = || {
            migrator
                .member
                .check_index(find_oldest_uploading_epoch(&self.shard.take_snapshot().rows))
        };
        let mut ancestor_counters = BTreeMap::new();
        while find_oldest_epoch()?.is_some_and(|epoch| epoch.0 <= last_epoch)
            || migrator
                .has_ancestor_attempt(&self.get_shard_record()?, &mut ancestor_counters)
                .await?
        {
            self.report_activity("waits for running migrations".to_owned());
            sleep(RETRY_DELAY).await;
            // The collection of packs does this too, but does not report its errors.
            self.fence_abandoned_uploads().await?;
        }
        self.report_activity("waits until the backups with deleted data have expired".to_owned());
        let has_dropped_writes = hashes.contains(&UnrestoredData::Dropped.compute_hash());
        if has_dropped_writes {
            self.register_dropped_objects().await?;
        }
        erase_backups(&self.replicas, &self.shard).await?;
        self.report_activity("reads their directories".to_owned());
        self.complete_inventory().await?;
        let record = self.get_shard_record()?;
        let Lineage { root_range, split_counter } = record
            .lineage
            .unwrap_or(Lineage { root_range: record.range.clone(), split_counter: 0 });
        let query = InventoryQuery { shard: self.shard.id, last_epoch, split_counter, after: None };
        let candidates = self.find_candidate_packs(&root_range, query, &hashes, contents).await?;
        let is_deleted =
            |group: &GroupKey| hash_group_scopes(group).iter().any(|hash| hashes.contains(hash));
        let mut packs = self.select_packs(candidates, is_deleted).await?;
        if has_dropped_writes || hashes.contains(&UnrestoredData::InAncestorPacks.compute_hash()) {
            packs
                .extend(self.find_unrestored_packs(&root_range, query, Some(&record.range)).await?);
        } else if hashes.contains(&UnrestoredData::Unreferenced.compute_hash()) {
            packs.extend(self.find_unrestored_packs(&root_range, query, None).await?);
        }
        self.rewrite_packs(&root_range, packs).await?;
        let step = ErasureStep::ConfirmArchive { count: deletion_count, start_time_us };
        self.propose_erasure_step(step).await.map(|()| TaskReport::DONE)
    }

    /// Makes the backups and the packs of the entries that an accepted loss has dropped part of the pass.
    async fn register_dropped_objects(&self) -> Result<()> {
        // The child of a dropped split may refer to those packs, but is not yet a relative.
        let (map, id) = (self.member.get_map(), self.shard.id);
        if map.split_requests.contains_key(&id)
            || map.shards.get(&id).is_none_or(|shard| shard.range != self.shard.get_range())
        {
            return Err(Error::unavailable("a split has not finished"));
        }
        supersede_dropped_backups(&self.replicas, &self.shard).await?;
        self.register_orphans(&self.store.packs.list_packs(id).await?).await
    }

    /// Finds the packs of `query` to which no shard in `root_range` refers, and those that only other shards
    /// may know, and that have a dead payload in `shared_range`.
    async fn find_unrestored_packs(
        &self,
        root_range: &KeyRange,
        query: InventoryQuery,
        shared_range: Option<&KeyRange>,
    ) -> Result<Vec<PackId>> {
        let (mut packs, mut selected) = (BTreeSet::new(), Vec::new());
        self.migrator.scan_inventories(root_range, query, |(pack, _)| packs.extend([pack])).await?;
        for page in Vec::from_iter(packs.clone()).chunks(MAX_POLLED_COUNT) {
            for (pack, live_bytes) in
                page.iter().zip(self.migrator.sum_pack_rows(root_range, page).await?)
            {
                if live_bytes.unwrap_or(0) == 0 {
                    selected.extend(packs.take(pack));
                }
            }
        }
        if let Some(range) = shared_range {
            // An own pack to which this shard refers has only writes that it knows.
            for pack in
                Vec::from_iter(packs.iter().copied().filter(|pack| pack.shard == self.shard.id))
            {
                let file = tiermem_shard::query::get_file(
                    &self.shard.take_snapshot().rows,
                    FileId::Pack(pack),
                );
                if self.member.check_index(file)?.is_some_and(|file| file.live_bytes > 0) {
                    packs.remove(&pack);
                }
                tokio::task::coop::consume_budget().await;
            }
            selected
                .extend(self.select_packs(packs, |group| range.contains(group.as_bytes())).await?);
        }
        Ok(selected)
    }

    /// Selects the `candidates` that may have a dead payload of a group that `is_affected`.
    async fn select_packs(
        &self,
        candidates: BTreeSet<PackId>,
        is_affected: impl Fn(&GroupKey) -> bool,
    ) -> Result<Vec<PackId>> {
        let mut directories = self.read_directories(candidates);
        let (mut packs, mut live_bytes) = (Vec::new(), LiveBytes::default());
        while let Some((pack, directory)) = directories.next().await {
            if let Ok(entries) = directory {
                let groups = entries.iter().map(|entry| &entry.group);
                let groups = Vec::from_iter(groups.filter(|group| is_affected(group)));
                let file = FileId::Pack(pack);
                if !live_bytes.has_dead_payload(&self.store, file, &entries, groups).await? {
                    continue;
                }
            }
            packs.push(pack);
        }
        Ok(packs)
    }

    fn read_directories(
        &self,
        packs: BTreeSet<PackId>,
    ) -> impl Stream<Item = (PackId, Result<Vec<DirectoryEntry>, StorageError>)> {
        let read = move |pack| async move { (pack, self.store.packs.read_directory(pack).await) };
        stream::iter(packs).map(read).buffered(REQUEST_CONCURRENCY)
    }

    /// Finds the packs of `query`, among the rows of the shards in `range`, that may have a group of the
    /// deletions with `hashes`.
    async fn find_candidate_packs(
        &self,
        range: &KeyRange,
        query: InventoryQuery,
        hashes: &BTreeSet<u64>,
        contents: &mut DirectoryContents,
    ) -> Result<BTreeSet<PackId>> {
        let hashes = BTreeSet::from_iter(hashes.iter().map(|hash| *hash as u32));
        let is_affected =
            |content: &PackContents| content.0.iter().any(|hash| hashes.contains(hash));
        let (mut candidates, mut unknown_packs) = (BTreeSet::new(), BTreeSet::new());
        let visit = |(pack, content)| match content {
            Some(content) => candidates.extend(is_affected(&content).then_some(pack)),
            None => drop(unknown_packs.insert(pack)),
        };
        self.migrator.scan_inventories(range, query, visit).await?;
        contents.retain(|pack, _| unknown_packs.remove(pack));
        let mut directories = self.read_directories(unknown_packs);
        while let Some((pack, directory)) = directories.next().await {
            let content = match directory {
                Ok(entries) => {
                    Some(PackContents::from_groups(entries.iter().map(|entry| &entry.group)))
                }
                Err(StorageError::NotFound(_) | StorageError::Corrupt(_)) => None,
                Err(error) => return Err(error.into()),
            };
            contents.insert(pack, content);
            self.store.segments.scheduler().acquire_cpu_step().await;
        }
        let affected =
            contents.iter().filter(|(_, content)| content.as_ref().is_none_or(is_affected));
        candidates.extend(affected.map(|(pack, _)| *pack));
        Ok(candidates)
    }

    /// Returns once the emptied `packs` are deleted: no shard in `range` has a row of them.
    async fn wait_for_deletion(
        &self,
        range: &KeyRange,
        packs: Vec<PackId>,
        needs_space: bool,
    ) -> Result<()> {
        for packs in packs.chunks(MAX_POLLED_COUNT) {
            self.report_activity(
                "waits until the backups with rewritten packs have expired".to_owned(),
            );
            unpin_packs(&self.replicas, &self.shard, range, packs, needs_space).await?;
            self.report_activity(format!("{} must be rewritten or deleted", packs.len()));
            // A released pack that is absent may still have versions in the bucket, so only the removal
            // of its row counts.
            let start_time = Instant::now();
            while self.migrator.sum_pack_rows(range, packs).await?.iter().any(Option::is_some) {
                sleep((start_time.elapsed() / 4).clamp(RETRY_DELAY, MAX_RETRY_DELAY)).await;
            }
        }
        Ok(())
    }

    /// Empties `packs`, and returns once they are deleted.
    ///
    /// The packs of one request become empty together, and the free space of the archive is unknown. So
    /// their live payloads must fit one new pack, whose upload empties all of them or none. After a
    /// refusal for space, a request has one pack, and each success doubles its size.
    async fn rewrite_packs(&self, range: &KeyRange, packs: Vec<PackId>) -> Result<()> {
        let (mut emptied, mut is_archive_full) = (Vec::new(), false);
        // When each request is repeated, and the pause after that.
        let first_request = (Instant::now(), MIN_REQUEST_INTERVAL);
        let mut remaining =
            BTreeMap::from_iter(packs.into_iter().map(|pack| (pack, first_request)));
        let mut progress_time = Instant::now();
        let mut max_bytes = PACK_BYTES;
        while !remaining.is_empty() {
            self.report_activity(format!("{} must be rewritten or deleted", remaining.len()));
            let mut due_packs = Vec::new();
            let failure = self.store.packs.get_health().get_failure(ArchiveOperation::Write);
            if matches!(failure, Some(StorageError::Full(_))) {
                (is_archive_full, max_bytes) = (true, 0);
            }
            // Backups pin the emptied packs, so only a lack of space justifies an early wait for them.
            if max_bytes < PACK_BYTES && !emptied.is_empty() {
                self.wait_for_deletion(range, std::mem::take(&mut emptied), true).await?;
                progress_time = Instant::now();
            }
            let first_packs = Vec::from_iter(remaining.keys().copied().take(MAX_RUNNING_COUNT));
            let sizes = self.migrator.sum_pack_rows(range, &first_packs).await?;
            let mut total_bytes = 0;
            for (size, pack) in BTreeSet::from_iter(sizes.into_iter().zip(&first_packs)) {
                let Some((time, interval)) = remaining.get_mut(pack) else { continue };
                if *interval <= MAX_EXCLUSIVE_INTERVAL || *time <= Instant::now() {
                    if total_bytes > 0 && total_bytes + size.unwrap_or(0) > max_bytes {
                        break;
                    }
                    total_bytes += size.unwrap_or(0);
                }
                if *time <= Instant::now() {
                    due_packs.push(*pack);
                    (*time, *interval) =
                        (Instant::now() + *interval, (2 * *interval).min(MAX_REQUEST_INTERVAL));
                }
            }
            let requests = stream::iter(due_packs.clone()).map(|pack| self.compact_pack(pack));
            let results: Vec<_> = requests.buffered(REQUEST_CONCURRENCY).try_collect().await?;
            let is_present = BTreeMap::from_iter(due_packs.into_iter().zip(results));
            sleep((progress_time.elapsed() / 4).clamp(RETRY_DELAY, MAX_RETRY_DELAY)).await;
            let polled = Vec::from_iter(remaining.keys().copied().take(MAX_POLLED_COUNT));
            let (live_bytes, previous_count) =
                (self.migrator.sum_pack_rows(range, &polled).await?, remaining.len());
            for (pack, live_bytes) in polled.into_iter().zip(live_bytes) {
                emptied.extend((live_bytes == Some(0)).then_some(pack));
                // A lost pack keeps its row while it has live payloads.
                if live_bytes
                    .is_none_or(|bytes| bytes == 0 || is_present.get(&pack) == Some(&false))
                {
                    remaining.remove(&pack);
                }
            }
            if remaining.len() < previous_count {
                max_bytes = (2 * max_bytes.max(total_bytes)).min(PACK_BYTES);
                progress_time = Instant::now();
            }
        }
        self.wait_for_deletion(range, emptied, is_archive_full).await
    }

    /// Starts to empty `pack`, and returns whether the archive has it.
    async fn compact_pack(&self, pack: PackId) -> Result<bool> {
        let file = FileId::Pack(pack);
        match self.store.packs.read_directory(pack).await {
            Ok(entries) => request_compaction(&self.store, file, entries).await,
            Err(StorageError::NotFound(_)) => return Ok(false),
            // Repair finds the groups in a file without its directory.
            Err(StorageError::Corrupt(_)) => {
                self.shard.propose(&Command::MarkDamaged(vec![file])).await?;
            }
            Err(error) => return Err(error.into()),
        }
        Ok(true)
    }
}
