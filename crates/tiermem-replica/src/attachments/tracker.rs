//! Writes the attachments of one replica, and keeps them until nothing depends on them.
//!
//! Invariant: the segments of an entry stay pinned until its payloads have their locations or are
//! deleted, and the log has a commit index that covers the entry. If their write has failed, the log
//! keeps the entry instead, until a repetition succeeds.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tiermem_consensus::{AppliedState, AttachmentWrite, Replica};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{Location, PayloadId, ShardId};
use tiermem_shard::{Slot, find_unlocated_slot, is_slot_unlocated, query, scan_unlocated_payloads};
use tiermem_storage::index::IndexRead;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{SegmentPin, SegmentWrite};
use tiermem_storage::{Result, StorageError};

use super::format::{create_writes, stage_writes};
use super::{AttachedCopies, AttachedCopy, recovery};
use crate::host::ReplicaHost;
use crate::input::Input;
use crate::log_writer::report_stall;
use crate::offload::{JobStatus, OffloadedJob};
use crate::shard::Shard;

/// The ticks between two repetitions of a failed write, and between two requests for a log write.
const RETRY_TICKS: u64 = 10;
/// After this many ticks of a write, the log takes its attachments, so that a backlog of large writes
/// delays neither later entries nor votes.
const WRITE_TIMEOUT_TICKS: u64 = 20;
/// A write of this many ticks shows a backlog, which is then assumed to last for `BACKLOG_TICKS`.
const SLOW_WRITE_TICKS: u64 = WRITE_TIMEOUT_TICKS / 2;
const BACKLOG_TICKS: u64 = 100;

/// The end of a segment write.
pub(crate) struct WriteCompletion {
    token: (u64, u64),
    result: Result<(Vec<Location>, Vec<SegmentPin>)>,
}

/// The copies of a parent, with their pins.
pub(crate) struct InheritedCopies {
    copies: AttachedCopies,
    batch: Batch,
}

/// The attachments of one write, or all that a boot has recovered, a search has found or a child has inherited.
#[derive(Default)]
pub(super) struct Batch {
    pub token: (u64, u64),
    pub first_index: u64,
    pub last_index: u64,
    /// The term of the last entry.
    pub term: u64,
    pub ids: Vec<PayloadId>,
    /// The payloads that no segment has yet.
    pub unwritten: Vec<SegmentWrite>,
    pub is_writing: bool,
    age_ticks: u64,
    pub pins: Vec<SegmentPin>,
}

/// A search for the first unlocated payload in the state with `applied_index` and the latest `version`.
struct SlotSearch {
    applied_index: u64,
    version: u64,
    job: OffloadedJob<Result<Option<Slot>>>,
}

#[derive(Default)]
pub(crate) struct AttachmentTracker {
    pub(super) batches: VecDeque<Batch>,
    /// The payloads of the entries up to this index have their locations, or are deleted.
    located_index: u64,
    /// A later applied index, with the latest group version at it.
    checkpoint: Option<(u64, u64)>,
    /// No earlier payload is unlocated. A scan starts here, past the tombstones of their rows.
    first_slot: Slot,
    /// The applied index of the state that `first_slot` describes.
    examined_index: u64,
    search: Option<SlotSearch>,
    next_retry_tick: u64,
    backlog_end_tick: u64,
}

impl AttachmentTracker {
    pub fn start_write(
        &mut self,
        host: &Arc<ReplicaHost>,
        shard: &Shard,
        is_leader: bool,
        AttachmentWrite { token, entries }: AttachmentWrite,
    ) -> Result<()> {
        let mut batch = Batch { token, first_index: entries[0].index, ..Batch::default() };
        let mut records = Vec::with_capacity(entries.len());
        for entry in &entries {
            let (writes, record) = create_writes(shard.id, entry, is_leader)?;
            batch.ids.extend(writes.iter().map(|write| write.payload.id));
            batch.unwritten.extend(writes);
            records.push(record);
            (batch.last_index, batch.term) = (entry.index, entry.term);
        }
        let staged = stage_writes(&mut batch.unwritten, &mut records).into_iter();
        shard
            .attachments
            .staged_writes
            .lock()
            .extend(staged.map(|write| (write.payload.id, write)));
        batch.spawn_write(host, shard.id, records, Priority::Foreground);
        self.batches.push_back(batch);
        Ok(())
    }

    pub fn finish_write(
        &mut self,
        shard: &Shard,
        replica: &mut Replica,
        WriteCompletion { token, result }: WriteCompletion,
    ) -> Result<()> {
        let batch = self.batches.iter_mut().rfind(|batch| batch.token == token);
        let Some(batch) = batch else { return Ok(()) };
        batch.is_writing = false;
        let copies = &mut shard.attachments.copies.lock().0;
        match result {
            Ok((locations, pins)) => {
                let ids = std::mem::take(&mut batch.unwritten).into_iter().map(|w| w.payload.id);
                copies.extend(ids.zip(locations.into_iter().map(AttachedCopy::Segment)));
                batch.pins.extend(pins);
            }
            Err(
                StorageError::Full(_) | StorageError::Unavailable(_) | StorageError::NotFound(_),
            ) => {
                copies.extend(batch.list_log_copies());
            }
            // The attachment does not match the checksums in its entry.
            Err(StorageError::Corrupt(message)) => return Err(StorageError::Invariant(message)),
            Err(error) => return Err(error),
        }
        replica.finish_attachment_write(token, batch.unwritten.is_empty());
        Ok(())
    }

    /// The first entry whose attachment may be only in the log.
    pub fn find_first_unwritten_index(&self) -> Option<u64> {
        let unwritten = self.batches.iter().filter(|batch| !batch.unwritten.is_empty());
        let index = unwritten.map(|batch| batch.first_index).min();
        index.filter(|_| !is_planted(Bug::TruncatedLogCopy))
    }

    /// Whether the log has the only local copy of a payload that may lack its locations after the
    /// snapshot with `state` and `rows`.
    pub fn needs_log_after(&self, state: &AppliedState, rows: &dyn IndexRead) -> Result<bool> {
        let mut ids = BTreeSet::new();
        for batch in self.batches.iter().filter(|batch| !batch.unwritten.is_empty()) {
            if batch.term >= state.term && batch.last_index > state.index {
                return Ok(true);
            }
            ids.extend(batch.unwritten.iter().map(|write| write.payload.id));
        }
        if !ids.is_empty() {
            for payload in scan_unlocated_payloads(rows, self.first_slot) {
                if ids.contains(&payload?.record.id) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Shares the copies of this replica of `shard` with a child that has got its first state.
    pub fn share_copies(&self, shard: &Shard) -> InheritedCopies {
        let copies = shard.attachments.copies.lock().clone();
        let mut batch = Batch { ids: copies.0.keys().copied().collect(), ..Batch::default() };
        for Batch { pins, unwritten, .. } in &self.batches {
            batch.pins.extend_from_slice(pins);
            let listed = unwritten.iter().filter(|write| copies.0.contains_key(&write.payload.id));
            batch.unwritten.extend(listed.cloned());
        }
        InheritedCopies { copies, batch }
    }

    /// Keeps the copies of a parent while this child may have unlocated rows of them. Until it has applied
    /// an entry above `resume_term`, the first state of another survivor may replace `applied`.
    pub fn inherit_copies(
        &mut self,
        shard: &Shard,
        applied: &AppliedState,
        resume_term: u64,
        InheritedCopies { copies, batch }: InheritedCopies,
    ) {
        let (term, last_index) = match applied.term > resume_term {
            true => (applied.term, applied.index),
            false => (resume_term, u64::MAX),
        };
        if !batch.ids.is_empty() && !is_planted(Bug::UninheritedAttachments) {
            shard.attachments.copies.lock().0.extend(copies.0);
            self.batches.push_back(Batch { term, first_index: applied.index, last_index, ..batch });
        }
    }

    /// Releases the attachments that are no longer needed, and repeats failed writes.
    pub fn run_tick(
        &mut self,
        host: &Arc<ReplicaHost>,
        shard: &Shard,
        replica: &mut Replica,
        applied: &AppliedState,
        tick_count: u64,
    ) {
        if self.examined_index < applied.index {
            let _ = host.member.check_index(self.advance_located_index(host, shard, applied.index));
        }
        replica.set_located_index(self.located_index);
        let ids = std::mem::take(&mut *shard.attachments.found_ids.lock());
        if !ids.is_empty() {
            let (term, first_index, last_index) = (applied.term, applied.index, applied.index);
            self.batches.push_back(Batch {
                term,
                first_index,
                last_index,
                ids,
                ..Batch::default()
            });
        }
        let located_index =
            if is_planted(Bug::UnpinnedAttachment) { applied.index } else { self.located_index };
        let is_retry_due = tick_count >= self.next_retry_tick;
        let (mut released_index, mut has_retried) = (located_index, false);
        self.batches.retain_mut(|batch| {
            if batch.term < applied.term {
                // The entries above the applied index have been replaced.
                batch.first_index = batch.first_index.min(applied.index);
                batch.last_index = batch.last_index.min(applied.index);
            }
            batch.age_ticks += 1;
            if batch.is_writing && batch.age_ticks >= SLOW_WRITE_TICKS {
                self.backlog_end_tick = tick_count + BACKLOG_TICKS;
            }
            if batch.is_writing && batch.age_ticks == WRITE_TIMEOUT_TICKS {
                shard.attachments.copies.lock().0.extend(batch.list_log_copies());
                replica.finish_attachment_write(batch.token, false);
            }
            let is_located = batch.last_index <= located_index;
            let is_logged = batch.last_index <= replica.get_logged_commit_index()
                || is_planted(Bug::UnpinnedRecord);
            if is_located && is_logged && !batch.is_writing {
                let mut copies = shard.attachments.copies.lock();
                let mut staged = shard.attachments.staged_writes.lock();
                batch.ids.iter().for_each(|id| drop((copies.0.remove(id), staged.remove(id))));
                return false;
            }
            released_index = released_index.min(batch.first_index.saturating_sub(1));
            if is_retry_due && !batch.is_writing && (is_located || !batch.unwritten.is_empty()) {
                has_retried = true;
                match is_located {
                    true => replica.request_log_write(),
                    // The payloads may have been acknowledged, so they may use the reserve.
                    false => batch.spawn_write(host, shard.id, Vec::new(), Priority::Repair),
                }
            }
            true
        });
        if has_retried {
            self.next_retry_tick = tick_count + RETRY_TICKS;
        }
        let has_backlog = tick_count < self.backlog_end_tick;
        shard.attachments.has_write_backlog.store(has_backlog, Ordering::Relaxed);
        shard.attachments.released_index.store(released_index, Ordering::Release);
    }

    fn advance_located_index(
        &mut self,
        host: &ReplicaHost,
        shard: &Shard,
        applied_index: u64,
    ) -> Result<()> {
        if !self.finish_search()? || self.examined_index == applied_index {
            return Ok(());
        }
        let (rows, start) = (shard.take_stored_snapshot().rows, self.first_slot);
        let (extension, version) =
            (query::get_shard_extension(&rows)?, query::get_shard(&rows)?.counter);
        let may_have_attachments = extension.unlocated_bytes > 0
            && extension.cluster_version.supports(Feature::ATTACHED_PAYLOADS);
        if !may_have_attachments || is_slot_unlocated(&rows, start)? {
            self.record_first_slot(applied_index, version, may_have_attachments.then_some(start));
            return Ok(());
        }
        // The scan seeks in every table, and steps over each payload that has got its locations.
        let job = OffloadedJob::start(host, None, move || Some(find_unlocated_slot(&rows, start)));
        self.search = Some(SlotSearch { applied_index, version, job });
        self.finish_search().map(drop)
    }

    /// Adopts the result of the search, if there is one. Returns false while it is running.
    fn finish_search(&mut self) -> Result<bool> {
        let Some(mut search) = self.search.take() else { return Ok(true) };
        match search.job.poll_status() {
            JobStatus::Running => self.search = Some(search),
            JobStatus::Finished(slot) => {
                self.record_first_slot(search.applied_index, search.version, slot?);
            }
            JobStatus::Failed => {
                let message = "the search for the first unlocated payload has panicked";
                return Err(StorageError::Invariant(message.to_owned()));
            }
        }
        Ok(self.search.is_none())
    }

    /// Records the first unlocated payload of the state with `applied_index` and the latest `version`.
    fn record_first_slot(&mut self, applied_index: u64, version: u64, first_slot: Option<Slot>) {
        self.examined_index = applied_index;
        let Some(first_slot) = first_slot else {
            self.first_slot = Slot { version, ordinal: 0 };
            (self.located_index, self.checkpoint) = (applied_index, None);
            return;
        };
        self.first_slot = first_slot;
        if let Some((index, _)) = self.checkpoint.take_if(|(_, v)| *v < first_slot.version) {
            self.located_index = index;
        }
        self.checkpoint.get_or_insert((applied_index, version));
    }
}

impl Batch {
    fn list_log_copies(&self) -> impl Iterator<Item = (PayloadId, AttachedCopy)> {
        let payloads = self.unwritten.iter().map(|write| &write.payload);
        payloads.map(|payload| (payload.id, AttachedCopy::Log(payload.data.clone())))
    }

    fn spawn_write(
        &mut self,
        host: &Arc<ReplicaHost>,
        shard: ShardId,
        records: Vec<SegmentWrite>,
        priority: Priority,
    ) {
        self.is_writing = true;
        let (token, writes) = (self.token, self.unwritten.iter().cloned().chain(records).collect());
        let task_host = host.clone();
        host.member.tasks.spawn(async move {
            let result = write_to_segments(&task_host, writes, priority).await;
            let completion = WriteCompletion { token, result };
            task_host.inbox.send(shard, Input::AttachmentsWritten(completion));
        });
    }
}

async fn write_to_segments(
    host: &ReplicaHost,
    writes: Vec<SegmentWrite>,
    priority: Priority,
) -> Result<(Vec<Location>, Vec<SegmentPin>)> {
    recovery::enable_pin_checkpoints(host).await?;
    reach_failpoint(host.member.id, "Attachment.before_write").await;
    let write = host.segments.write_and_pin(writes, priority);
    let result = match priority {
        // It takes the place of a log write.
        Priority::Foreground => {
            report_stall(host, host.member.slowness.measure_log_sync(write)).await
        }
        _ => write.await,
    };
    if matches!(result, Err(StorageError::Full(_))) {
        host.segments.record_space_error();
    }
    reach_failpoint(host.member.id, "Attachment.after_write").await;
    result
}
