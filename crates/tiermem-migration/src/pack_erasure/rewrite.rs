//! Has the live payloads moved out of the packs that an erasure has selected, and waits for their deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_backup::unpin_packs;
use tiermem_holder::{compute_max_erasure_pause, request_compaction};
use tiermem_placement::PACK_BYTES;
use tiermem_proto::{Error, FileId, KeyRange, PackId, Result};
use tiermem_shard::Command;
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveOperation, ListingScope, format_pack_path};
use tokio::time::{Instant, sleep};

use super::MAX_POLLED_COUNT;
use crate::engine::RETRY_DELAY;
use crate::pack_erasure::PackEraser;
use crate::packs::REQUEST_CONCURRENCY;

const MAX_RUNNING_COUNT: usize = 128;
/// The bounds of the time between two requests to empty one pack, each of which costs a GET.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(4);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(300);
/// A pack whose backoff has exceeded this interval does not keep the others waiting.
const MAX_EXCLUSIVE_INTERVAL: Duration = Duration::from_secs(60);
/// The longest pause before a poll is repeated. The first is `RETRY_DELAY`.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// What the archive has of a pack with live payloads.
#[derive(Clone, Copy, PartialEq)]
enum Presence {
    Present,
    /// A noncurrent version may have the deleted payloads, and the only copies of the live ones.
    BehindDeleteMarker,
    Lost,
}

impl PackEraser {
    async fn wait_for_next_poll(&self, progress_time: Instant) {
        let pause =
            (progress_time.elapsed() / 4).min(compute_max_erasure_pause(&self.engine.store));
        sleep(pause.clamp(RETRY_DELAY, MAX_RETRY_DELAY)).await;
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
            unpin_packs(&self.engine.replicas, &self.engine.shard, range, packs, needs_space)
                .await?;
            self.report_activity(format!("{} must be deleted", packs.len()));
            // A released pack that is absent may still have versions in the bucket, so only the removal
            // of its row counts.
            let start_time = Instant::now();
            while self
                .engine
                .migrator
                .sum_pack_rows(range, packs)
                .await?
                .iter()
                .any(Option::is_some)
            {
                self.wait_for_next_poll(start_time).await;
            }
            self.check_duplicates(packs).await?;
        }
        Ok(())
    }

    /// Fails if a service has a duplicate of one of the deleted `packs`, because an operator copies one
    /// service into another. It registers the duplicates, so the next run of the pass awaits their deletion.
    async fn check_duplicates(&self, packs: &[PackId]) -> Result<()> {
        if self.engine.store.packs.list_service_ids().len() == 1 {
            return Ok(());
        }
        let registry = &self.pack_registry;
        match registry.register_existing_packs(packs.to_vec(), ListingScope::AllServices).await?[..]
        {
            [] => Ok(()),
            [pack, ..] => {
                let path = format_pack_path(self.engine.member.cluster.cluster_id, pack);
                Err(Error::unavailable(format!("the deleted pack {path} has a duplicate")))
            }
        }
    }

    /// Empties `packs`, and returns once they are deleted.
    ///
    /// The packs of one request become empty together, and the free space of the archive is unknown. So
    /// their live payloads must fit one new pack, whose upload empties all of them or none. After a
    /// refusal for space, a request has one pack, and each success doubles its size.
    pub(super) async fn rewrite_packs(&self, range: &KeyRange, packs: Vec<PackId>) -> Result<()> {
        let (mut emptied, mut is_archive_full) = (Vec::new(), false);
        // When each request is repeated, and the pause after that.
        let first_request = (Instant::now(), MIN_REQUEST_INTERVAL);
        let mut remaining =
            BTreeMap::from_iter(packs.into_iter().map(|pack| (pack, first_request)));
        let mut progress_time = Instant::now();
        let (mut max_bytes, mut hidden_pack) = (PACK_BYTES, None);
        while !remaining.is_empty() {
            self.report_activity(match hidden_pack.filter(|pack| remaining.contains_key(pack)) {
                None => format!("{} must be rewritten or deleted", remaining.len()),
                Some(pack) => format!(
                    "{} is behind a delete marker; remove that marker, or delete the unreadable objects",
                    format_pack_path(self.engine.member.get_map().cluster_id, pack)
                ),
            });
            let mut due_packs = Vec::new();
            let failure = self.engine.store.packs.get_health().get_failure(ArchiveOperation::Write);
            if matches!(failure, Some(StorageError::Full(_))) {
                (is_archive_full, max_bytes) = (true, 0);
            }
            // Backups pin the emptied packs, so only a lack of space justifies an early wait for them.
            if max_bytes < PACK_BYTES && !emptied.is_empty() {
                self.wait_for_deletion(range, std::mem::take(&mut emptied), true).await?;
                progress_time = Instant::now();
            }
            let first_packs = Vec::from_iter(remaining.keys().copied().take(MAX_RUNNING_COUNT));
            let sizes = self.engine.migrator.sum_pack_rows(range, &first_packs).await?;
            let mut total_bytes = 0;
            for (size, pack) in BTreeSet::from_iter(sizes.into_iter().zip(&first_packs)) {
                let Some((time, interval)) = remaining.get_mut(pack) else { continue };
                if *interval <= MAX_EXCLUSIVE_INTERVAL || *time <= Instant::now() {
                    if total_bytes > 0 && total_bytes + size.unwrap_or(0) > max_bytes {
                        break;
                    }
                    total_bytes += size.unwrap_or(0);
                }
                if *time <= Instant::now() && size > Some(0) {
                    due_packs.push(*pack);
                    let pause = compute_max_erasure_pause(&self.engine.store)
                        .clamp(MIN_REQUEST_INTERVAL, *interval);
                    (*time, *interval) =
                        (Instant::now() + pause, (2 * *interval).min(MAX_REQUEST_INTERVAL));
                }
            }
            let requests = stream::iter(due_packs.clone()).map(|pack| self.compact_pack(pack));
            let results: Vec<_> = requests.buffered(REQUEST_CONCURRENCY).try_collect().await?;
            let presences = BTreeMap::from_iter(due_packs.into_iter().zip(results));
            for (&pack, &presence) in &presences {
                hidden_pack.take_if(|hidden| *hidden == pack);
                if presence == Presence::BehindDeleteMarker {
                    hidden_pack = Some(pack);
                }
            }
            self.wait_for_next_poll(progress_time).await;
            let polled = Vec::from_iter(remaining.keys().copied().take(MAX_POLLED_COUNT));
            let (live_bytes, previous_count) =
                (self.engine.migrator.sum_pack_rows(range, &polled).await?, remaining.len());
            for (pack, live_bytes) in polled.into_iter().zip(live_bytes) {
                emptied.extend((live_bytes == Some(0)).then_some(pack));
                // A lost pack keeps its row while it has live payloads.
                if live_bytes
                    .is_none_or(|bytes| bytes == 0 || presences.get(&pack) == Some(&Presence::Lost))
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

    /// Starts to empty `pack`.
    async fn compact_pack(&self, pack: PackId) -> Result<Presence> {
        let file = FileId::Pack(pack);
        match self.engine.store.packs.read_directory(pack).await {
            Ok(entries) => request_compaction(&self.engine.store, file, entries).await,
            Err(StorageError::NotFound(_)) => {
                if !self.engine.store.packs.is_behind_delete_marker(pack).await? {
                    return Ok(Presence::Lost);
                }
                // Repair uploads the payloads that have a local copy.
                self.engine.shard.propose(&Command::MarkDamaged(vec![file])).await?;
                return Ok(Presence::BehindDeleteMarker);
            }
            // Repair finds the groups in a file without its directory.
            Err(StorageError::Corrupt(_)) => {
                self.engine.shard.propose(&Command::MarkDamaged(vec![file])).await?;
            }
            Err(error) => return Err(error.into()),
        }
        Ok(Presence::Present)
    }
}
