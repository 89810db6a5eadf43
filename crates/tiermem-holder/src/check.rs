//! Finds missing and corrupt segments, and reports them so that the shard leaders repair them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tiermem_control::RESUME_STEP;
use tiermem_proto::api::ScrubCounters;
use tiermem_proto::{Error, FileId, Result, SegmentId, ShardId};
use tiermem_replica::Shard;
use tiermem_shard::{Command, query};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{DirectoryEntry, StorageError};
use tokio::time::Instant;

use crate::holes::has_referenced_hole;
use crate::scrub_deadlines::StoredDeadlines;
use crate::scrub_schedule::ScrubSchedule;
use crate::store::{PayloadStore, list_references};
use crate::unlocated::may_have_earlier_payloads;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const MAX_PROPOSAL_COUNT: usize = 64;
/// The longest pause of the scrub while there is no closed segment.
const MAX_IDLE_PAUSE: Duration = Duration::from_secs(60);
/// After a start, the node learns the cluster time and checks its segments before it reads the overdue ones.
const MAX_START_PAUSE: Duration = Duration::from_secs(10);
/// The longest pause of the scrub before each segment.
const MAX_SEGMENT_PAUSE: Duration = Duration::from_secs(3600);

/// Compares the references of each shard with the disk, once this boot has rejoined it. From then
/// on the shard accepts no new reference to a segment of an earlier boot.
pub(crate) async fn run_restart_check(store: Arc<PayloadStore>) {
    let (mut valid_lengths, mut deferred_shards) = (BTreeMap::new(), BTreeSet::new());
    loop {
        // The proposals run together, so that a shard applies those of its members in one batch.
        let (mut results, mut proposals) = (Vec::new(), Vec::new());
        for shard in store.replicas.list_data_shards() {
            let known_count = valid_lengths.len();
            match check_shard(&store, &shard, &mut valid_lengths, &mut deferred_shards).await {
                Ok(command) => proposals
                    .extend(command.map(|command| store.replicas.propose(shard.id, command))),
                Err(error) => results.push(Err(error)),
            }
            // A check that reads segments may take long, and so may the next one.
            if valid_lengths.len() > known_count || proposals.len() == MAX_PROPOSAL_COUNT {
                results.extend(join_all(std::mem::take(&mut proposals)).await);
            }
        }
        results.extend(join_all(proposals).await);
        let mut is_complete = true;
        for error in results.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "cannot finish the segment check");
            is_complete = false;
        }
        if is_complete {
            valid_lengths.clear();
            deferred_shards.clear();
            store.check_request.notified().await;
        } else {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns the command that records the check, unless that is not due. `deferred_shards` have marked
/// their damaged segments, and wait for the locations of payloads.
async fn check_shard(
    store: &Arc<PayloadStore>,
    shard: &Arc<Shard>,
    valid_lengths: &mut BTreeMap<SegmentId, u64>,
    deferred_shards: &mut BTreeSet<ShardId>,
) -> Result<Option<Command>> {
    let snapshot = shard.take_snapshot();
    if !snapshot.applied.membership.has_rejoined(store.member.id, store.member.boot) {
        return Ok(None);
    }
    let record = store.member.check_index(query::get_shard(&snapshot.rows))?;
    if record.checked_boots.get(&store.member.id) == Some(&store.member.boot) {
        return Ok(None);
    }
    // An earlier boot may have had a copy of any payload without locations.
    let is_deferred = may_have_earlier_payloads(store, shard, &snapshot)?;
    let deferral = Error::unavailable("payloads from before the restart have no locations yet");
    if is_deferred && deferred_shards.contains(&shard.id) {
        return Err(deferral);
    }
    let references = list_references(store, &snapshot)?;
    let has_accepted_loss = snapshot.applied.term >= RESUME_STEP;
    drop(snapshot);
    let mut damaged = Vec::new();
    for (segment, file) in
        references.into_iter().filter(|(segment, _)| segment.boot != store.member.boot)
    {
        let valid_length = match valid_lengths.get(&segment) {
            Some(length) => *length,
            None => measure_valid_length(store, segment).await?,
        };
        valid_lengths.insert(segment, valid_length);
        if valid_length < file.length
            || has_accepted_loss
                && has_referenced_hole(store, std::slice::from_ref(shard), segment).await?
        {
            damaged.push(segment);
        }
    }
    if !damaged.is_empty() {
        tracing::warn!(shard = %shard.id, count = damaged.len(), "segments are missing or torn");
    }
    if is_deferred {
        // An unreadable payload may never get locations, so the repair of the others does not wait.
        if !damaged.is_empty() {
            let files = damaged.into_iter().map(FileId::Segment).collect();
            store.replicas.propose(shard.id, Command::MarkDamaged(files)).await?;
        }
        deferred_shards.insert(shard.id);
        return Err(deferral);
    }
    let command =
        Command::FinishSegmentCheck { node: store.member.id, boot: store.member.boot, damaged };
    Ok(Some(command))
}

/// The end of the last payload that the segment still has.
pub(crate) async fn measure_valid_length(store: &PayloadStore, segment: SegmentId) -> Result<u64> {
    match store.segments.read_directory(segment, Priority::Repair).await {
        Ok(entries) => Ok(find_end_offset(&entries)),
        // A damaged file keeps its references until repair has replaced its copies, and stays readable.
        Err(StorageError::NotFound(_) | StorageError::Corrupt(_) | StorageError::Unreadable(_)) => {
            Ok(0)
        }
        Err(error) => Err(error.into()),
    }
}

fn find_end_offset(entries: &[DirectoryEntry]) -> u64 {
    let ends = entries.iter().map(|entry| entry.extent.offset + u64::from(entry.extent.size));
    ends.max().unwrap_or(0)
}

/// Reads every closed segment once in each `scrub_interval`.
pub(crate) async fn run_scrub(store: Arc<PayloadStore>) {
    let interval = store.member.config.nvme.scrub_interval;
    // The valid length of each segment that has not been compared with its references yet.
    let mut valid_lengths = BTreeMap::new();
    // Without stored deadlines, a node that restarts often still covers all segments.
    let mut schedule = ScrubSchedule::new(interval, store.member.draw_random() as usize);
    tokio::time::sleep(MAX_START_PAUSE.min(interval / 8)).await;
    let stored = store.member.check_index(StoredDeadlines::load(&store.member, interval));
    let (mut stored, deadlines) = stored.unwrap_or_default();
    schedule.restore_deadlines(deadlines);
    let mut read_segment = None;
    loop {
        let mut segments = store.segments.list_segments();
        store.valid_lengths.retain_segments(&segments);
        segments.retain(|segment| !segment.is_open);
        let sizes = BTreeMap::from_iter(segments.iter().map(|s| (s.id, s.physical_bytes)));
        if schedule.update_segments(&sizes.keys().copied().collect(), Instant::now()) {
            update_counters(&store, |counters| counters.pass_count += 1);
        }
        stored.update_rows(&store.member, &schedule.list_deadlines(), read_segment.take());
        let Some(pause) = schedule.compute_pause(Instant::now()) else {
            tokio::time::sleep(interval.min(MAX_IDLE_PAUSE)).await;
            continue;
        };
        tokio::time::sleep(pause.min(MAX_SEGMENT_PAUSE)).await;
        let id = schedule.take_segment(Instant::now());
        read_segment = Some(id);
        let physical_bytes = sizes[&id];
        let valid_length = match store.segments.verify(id, Priority::Scrub).await {
            Ok(entries) => {
                update_counters(&store, |c| c.verified_bytes += physical_bytes);
                match has_referenced_hole(&store, &store.replicas.list_data_shards(), id).await {
                    Ok(true) => 0,
                    Ok(false) | Err(_) => find_end_offset(&entries),
                }
            }
            Err(error @ (StorageError::Corrupt(_) | StorageError::Unreadable(_))) => {
                tracing::warn!(%error, "the scrub found a corrupt segment");
                0
            }
            // It has no effect if the segment was released and deleted in the meantime.
            Err(StorageError::NotFound(_)) => 0,
            Err(_) => continue,
        };
        store.valid_lengths.record_length(id, valid_length);
        valid_lengths.insert(FileId::Segment(id), valid_length);
        if report_damage(&store, &valid_lengths).await.is_ok() {
            valid_lengths.clear();
        }
    }
}

fn update_counters(store: &PayloadStore, update: impl FnOnce(&mut ScrubCounters)) {
    store.scrub.update_counters(|status| &mut status.segments, update);
}

/// Has the shards replace their copies in `segment`, in which a read has failed.
pub(crate) async fn report_unreadable_segment(store: Arc<PayloadStore>, segment: SegmentId) {
    store.valid_lengths.record_length(segment, 0);
    // After a failure, the next read or the scrub repeats the report.
    let _ = report_damage(&store, &BTreeMap::from([(FileId::Segment(segment), 0)])).await;
}

/// Has the shards replace their copies behind the readable part of `segment`, as the scrub would.
pub(crate) async fn report_torn_segment(
    store: &Arc<PayloadStore>,
    segment: SegmentId,
) -> Result<()> {
    let valid_length = measure_valid_length(store, segment).await?;
    store.valid_lengths.lower_length(segment, valid_length);
    report_damage(store, &BTreeMap::from([(FileId::Segment(segment), valid_length)])).await
}

/// Marks the files to which a shard refers beyond their valid length.
async fn report_damage(
    store: &Arc<PayloadStore>,
    valid_lengths: &BTreeMap<FileId, u64>,
) -> Result<()> {
    let mut damaged = BTreeSet::new();
    for shard in store.replicas.list_data_shards() {
        let mut referenced = Vec::new();
        for (file, valid_length) in valid_lengths {
            let record =
                store.member.check_index(query::get_file(&shard.take_snapshot().rows, *file))?;
            if record.is_some_and(|record| !record.is_damaged && record.length > *valid_length) {
                referenced.push(*file);
            }
        }
        if !referenced.is_empty() {
            tracing::warn!(shard = %shard.id, files = ?referenced, "segments have lost payloads");
            damaged.extend(referenced.iter().copied());
            store.replicas.propose(shard.id, Command::MarkDamaged(referenced)).await?;
        }
    }
    update_counters(store, |counters| counters.damaged_file_count += damaged.len() as u64);
    Ok(())
}
