//! Removes the bytes and names of deleted data from the archive.
//!
//! The index does not know where the dead payloads of a group are, so the leader reads the
//! directories of the packs that the archive lists, once in its term. It has the live payloads moved
//! out of each pack that has a dead payload of a group with a deletion, and waits until `packs` has deleted it under the
//! deletion rule. Only the end of a pass is recorded, so a new leader repeats it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use tiermem_proto::{FileId, PackId, Result};
use tiermem_shard::erasure::{ErasureRecord, ErasureStep, get_erasure, hash_group_scopes};
use tiermem_shard::uploads::find_oldest_uploading_epoch;
use tiermem_shard::{Command, query};
use tiermem_storage::{DirectoryEntry, StorageError};
use tokio::time::{Instant, sleep};

use super::engine::{Engine, RETRY_DELAY};
use super::packs::REQUEST_CONCURRENCY;
use crate::erasure::{LiveBytes, load_hashes, measure_age, request_evacuation};

const MAX_RUNNING_COUNT: usize = 128;
/// The bounds of the time between two requests to empty one pack, each of which costs a GET.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(4);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(300);
/// The longest pause before a listing or a failed pass is repeated. The first is `RETRY_DELAY`.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The hashes of the groups and namespaces in each pack; `None` if its directory is corrupt.
type Contents = BTreeMap<PackId, Option<Box<[u64]>>>;

impl Engine {
    pub(super) async fn run_pack_erasure(&self) {
        let (mut contents, mut delay) = (Contents::new(), RETRY_DELAY);
        loop {
            sleep(delay).await;
            delay = match self.erase_packs_if_due(&mut contents).await {
                Ok(()) => RETRY_DELAY,
                Err(error) => {
                    self.report_activity(format!("retries after an error: {error}"));
                    (2 * delay).min(MAX_RETRY_DELAY)
                }
            };
        }
    }

    fn report_activity(&self, activity: String) {
        self.node.erasure.set_archive_activity(self.shard.id, activity);
    }

    async fn propose_erasure_step(&self, step: ErasureStep) -> Result<()> {
        self.shard.propose(&Command::Erasure(step)).await.map(drop)
    }

    async fn erase_packs_if_due(&self, contents: &mut Contents) -> Result<()> {
        let (node, rows) = (&self.node, self.shard.take_snapshot().rows);
        let ErasureRecord {
            deletion_count,
            forced_count,
            archive_count,
            archive_wait_start_us,
            ..
        } = node.check_index(get_erasure(&rows))?;
        if archive_count == deletion_count {
            return Ok(());
        }
        let start_time_us = node.get_unix_time_us();
        let Some(wait_start_us) = archive_wait_start_us else {
            let step = ErasureStep::StartArchiveWait { time_us: start_time_us };
            return self.propose_erasure_step(step).await;
        };
        let is_due =
            measure_age(node, wait_start_us) >= node.config.erasure.compute_pass_interval();
        if !is_due && forced_count <= archive_count {
            return Ok(());
        }
        let hashes = load_hashes(node, &rows, archive_count..deletion_count).await?;
        drop(rows);

        // An attempt that begins after a deletion does not see its group.
        let last_epoch = self.get_shard_record()?.counter;
        let find_oldest_epoch =
            || node.check_index(find_oldest_uploading_epoch(&self.shard.take_snapshot().rows));
        while find_oldest_epoch()?.is_some_and(|epoch| epoch.0 <= last_epoch)
            || node.has_ancestor_attempt(&self.get_shard_record()?).await?
        {
            self.report_activity("waits for running migrations".to_owned());
            sleep(RETRY_DELAY).await;
            // The pack loop does this too, but does not report its errors.
            self.fence_abandoned_uploads().await?;
        }
        self.report_activity("reads their directories".to_owned());
        self.read_contents(contents, last_epoch).await?;
        self.evacuate_packs(self.select_packs(contents, &hashes).await?, last_epoch).await?;
        let step = ErasureStep::ConfirmArchive { count: deletion_count, start_time_us };
        self.propose_erasure_step(step).await
    }

    /// Selects the packs of `contents` that may have a payload of the deletions with `hashes`.
    async fn select_packs(
        &self,
        contents: &Contents,
        hashes: &BTreeSet<u64>,
    ) -> Result<Vec<PackId>> {
        let is_affected = |content: &[u64]| content.iter().any(|hash| hashes.contains(hash));
        let affected =
            contents.iter().filter(|(_, content)| content.as_deref().is_none_or(is_affected));
        let mut directories = self.read_directories(affected.map(|(pack, _)| *pack).collect());
        let (mut packs, mut live_bytes) = (Vec::new(), LiveBytes::default());
        while let Some((pack, directory)) = directories.next().await {
            if let Ok(entries) = directory {
                let groups = entries.iter().map(|entry| &entry.group);
                let groups = Vec::from_iter(groups.filter(|g| is_affected(&hash_group_scopes(g))));
                let file = FileId::Pack(pack);
                if !live_bytes.has_dead_payload(&self.node, file, &entries, groups).await? {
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
        let read = move |pack| async move { (pack, self.node.packs.read_directory(pack).await) };
        stream::iter(packs).map(read).buffered(REQUEST_CONCURRENCY)
    }

    /// Makes `contents` describe the packs of [`Self::list_candidate_packs`].
    async fn read_contents(&self, contents: &mut Contents, last_epoch: u64) -> Result<()> {
        let mut packs = self.list_candidate_packs(last_epoch).await?;
        contents.retain(|pack, _| packs.remove(pack));
        let mut directories = self.read_directories(packs);
        while let Some((pack, directory)) = directories.next().await {
            let content = match directory {
                Ok(entries) => {
                    let hashes = entries.iter().flat_map(|entry| hash_group_scopes(&entry.group));
                    Some(BTreeSet::from_iter(hashes).into_iter().collect())
                }
                Err(StorageError::NotFound(_)) => continue,
                Err(StorageError::Corrupt(_)) => None,
                Err(error) => return Err(error.into()),
            };
            contents.insert(pack, content);
            self.node.segments.scheduler().acquire_cpu_step().await;
        }
        Ok(())
    }

    /// Lists the packs that may have the groups that this shard had at `last_epoch`. Before a
    /// split, its relatives packed them.
    async fn list_candidate_packs(&self, last_epoch: u64) -> Result<BTreeSet<PackId>> {
        let mut writers = vec![(self.shard.id, last_epoch)];
        if let Some(lineage) = self.get_shard_record()?.lineage {
            let map = self.node.get_map();
            let relatives = map.data_shards().filter(|(id, shard)| {
                *id != self.shard.id && shard.range.overlaps(&lineage.root_range)
            });
            writers.extend(relatives.map(|(id, _)| (id, lineage.split_counter)));
        }
        let mut packs = BTreeSet::new();
        for (shard, last_epoch) in writers {
            let listed = self.node.packs.list_packs(shard).await?.into_iter();
            packs.extend(listed.map(|(pack, _)| pack).filter(|pack| pack.epoch.0 <= last_epoch));
        }
        Ok(packs)
    }

    /// Returns once the archive lists none of `packs`.
    async fn evacuate_packs(&self, packs: Vec<PackId>, last_epoch: u64) -> Result<()> {
        // When each request is repeated, and the pause after that.
        let first_request = (Instant::now(), MIN_REQUEST_INTERVAL);
        let mut remaining =
            BTreeMap::from_iter(packs.into_iter().map(|pack| (pack, first_request)));
        let mut progress_time = Instant::now();
        while !remaining.is_empty() {
            self.report_activity(format!("{} must be rewritten or deleted", remaining.len()));
            let mut due_packs = Vec::new();
            for (pack, (time, interval)) in remaining.iter_mut().take(MAX_RUNNING_COUNT) {
                if *time <= Instant::now() {
                    due_packs.push(*pack);
                    (*time, *interval) =
                        (Instant::now() + *interval, (2 * *interval).min(MAX_REQUEST_INTERVAL));
                }
            }
            let requests = stream::iter(due_packs).map(|pack| self.evacuate_pack(pack));
            requests.buffered(REQUEST_CONCURRENCY).try_collect::<()>().await?;
            sleep((progress_time.elapsed() / 4).clamp(RETRY_DELAY, MAX_RETRY_DELAY)).await;
            let (listed, previous_count) =
                (self.list_candidate_packs(last_epoch).await?, remaining.len());
            remaining.retain(|pack, _| listed.contains(pack));
            if remaining.len() < previous_count {
                progress_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Starts to empty `pack`.
    async fn evacuate_pack(&self, pack: PackId) -> Result<()> {
        let file = FileId::Pack(pack);
        match self.node.packs.read_directory(pack).await {
            Ok(entries) => request_evacuation(&self.node, file, entries).await,
            Err(StorageError::NotFound(_)) => return Ok(()),
            // Repair finds the groups in a file without its directory.
            Err(StorageError::Corrupt(_)) => {
                self.shard.propose(&Command::MarkDamaged(vec![file])).await?;
            }
            Err(error) => return Err(error.into()),
        }
        if self.node.check_index(query::get_file(&self.shard.take_snapshot().rows, file))?.is_none()
        {
            self.schedule_orphan_sweep();
        }
        Ok(())
    }
}
