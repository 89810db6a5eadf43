//! Restores the attached entries and the copies of unlocated payloads at a boot.
//!
//! Invariant: the index files have a pin checkpoint of a boot before that boot writes an attachment.
//! The segments in the stored checkpoint thus include all that were pinned when the node stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tiermem_consensus::{Entry, has_attachment};
use tiermem_member::node_rows::{PIN_CHECKPOINT_KEY, encode_row, load_row};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{FileId, Location, PayloadId, ShardId};
use tiermem_shard::{Commit, Slot, scan_unlocated_payloads};
use tiermem_storage::log::StoredLog;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{ReadErrorPolicy, SegmentPin};
use tiermem_storage::{Extent, Result, StorageError};
use tokio::time::{Instant, sleep};

use super::AttachedCopy;
use super::format::{create_record_id, create_writes, decode_commit, list_attached_payloads};
use super::tracker::Batch;
use crate::host::ReplicaHost;
use crate::hosted::HostedReplica;
use crate::layout::ReplicaRow;

const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A block that stays unreadable for this long may be a bad sector.
const BAD_SECTOR_DELAY: Duration = Duration::from_secs(2);
/// How long a node with such a block waits for the peers that can replace its content.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);

fn write_pin_checkpoint(host: &ReplicaHost) {
    let row = encode_row(PIN_CHECKPOINT_KEY, &host.segments.create_pin_checkpoint());
    host.member.environment.index.write(vec![row]);
}

/// Returns once the index files have a checkpoint of this boot.
pub(super) async fn enable_pin_checkpoints(host: &ReplicaHost) -> Result<()> {
    let store_checkpoint = || {
        write_pin_checkpoint(host);
        host.member.environment.index.flush()
    };
    host.first_pin_checkpoint.get_or_try_init(store_checkpoint).await.map(drop)
}

/// Stores the first checkpoint in the background, so that the first commit does not wait for it.
pub(crate) fn start_pin_checkpoints(host: &Arc<ReplicaHost>) {
    let task_host = host.clone();
    // After a failure, the next write of an attachment repeats it.
    host.member.tasks.spawn(async move { drop(enable_pin_checkpoints(&task_host).await) });
}

/// Shortens the next boot. The row becomes durable with the next flush of the index.
pub(crate) fn update_pin_checkpoint(host: &ReplicaHost) {
    if host.first_pin_checkpoint.initialized() {
        write_pin_checkpoint(host);
    }
}

/// Adds the recorded entries to `logs`, and gives their uncommitted entries their attachments.
///
/// An unreadable block may have acknowledged entries, and its cause may have hit all nodes. The node
/// therefore starts without it only if it `can_catch_up` from its peers, or if the block has only
/// payloads that no uncommitted entry and no unlocated row needs.
pub(crate) async fn recover_replicas<F: Future<Output = bool>>(
    host: &ReplicaHost,
    rows: &BTreeMap<ShardId, ReplicaRow>,
    logs: BTreeMap<ShardId, StoredLog>,
    can_catch_up: impl Fn() -> F,
) -> Result<RecoveredReplicas> {
    let mut first_error_time = None;
    loop {
        let cause = match read_replicas(host, rows, logs.clone(), ReadErrorPolicy::Fail).await {
            Err(StorageError::Unreadable(cause)) => cause,
            result => return result,
        };
        let duration = first_error_time.get_or_insert_with(Instant::now).elapsed();
        if duration >= BAD_SECTOR_DELAY {
            match read_replicas(host, rows, logs.clone(), ReadErrorPolicy::Defer).await {
                Err(StorageError::Unreadable(_)) => {}
                result => {
                    tracing::warn!(cause, "the recovery does not need the unreadable blocks");
                    return result;
                }
            }
        }
        if duration >= BAD_SECTOR_DELAY && can_catch_up().await {
            tracing::error!(cause, "skipping the unreadable blocks; catching up from peers");
            return read_replicas(host, rows, logs, ReadErrorPolicy::Skip).await;
        }
        if duration >= BAD_SECTOR_DELAY + PEER_TIMEOUT {
            return Err(StorageError::Unreadable(format!(
                "{cause}. The segment may have the latest commits, and too few peers with the shards \
                 of this node answer, so no file was changed. Repair the cause, or start the other \
                 nodes first. To start without the unreadable blocks, replace the file by a copy \
                 from `dd bs=4096 conv=noerror,sync`"
            )));
        }
        tracing::warn!(cause, "repeating the read of the latest segments");
        sleep(READ_RETRY_INTERVAL).await;
    }
}

type RecoveredReplicas = (BTreeMap<ShardId, StoredLog>, BTreeMap<ShardId, RecoveredAttachments>);

async fn read_replicas(
    host: &ReplicaHost,
    rows: &BTreeMap<ShardId, ReplicaRow>,
    mut logs: BTreeMap<ShardId, StoredLog>,
    policy: ReadErrorPolicy,
) -> Result<RecoveredReplicas> {
    let (payloads, mut recovered) = (PinnedPayloads::load(host, policy).await?, BTreeMap::new());
    for (&id, row) in rows {
        if id != ShardId::CONTROL && row.applied.index > 0 {
            let log = logs.entry(id).or_default();
            recovered.insert(id, payloads.recover_replica(id, row, log).await?);
        }
    }
    Ok((logs, recovered))
}

/// The payloads and records in the segments that may have been pinned when the node stopped.
struct PinnedPayloads<'a> {
    host: &'a ReplicaHost,
    policy: ReadErrorPolicy,
    extents: BTreeMap<PayloadId, (SegmentPin, Extent)>,
}

/// What one replica has outside its log.
#[derive(Default)]
pub(crate) struct RecoveredAttachments {
    unlogged_entries: Vec<Entry>,
    copies: BTreeMap<PayloadId, AttachedCopy>,
    batch: Batch,
}

impl<'a> PinnedPayloads<'a> {
    async fn load(host: &'a ReplicaHost, policy: ReadErrorPolicy) -> Result<Self> {
        let mut extents = BTreeMap::new();
        let checkpoint = load_row(&*host.member.environment.index.snapshot(), PIN_CHECKPOINT_KEY)?;
        if let Some(checkpoint) = checkpoint {
            for (pin, entries) in host.segments.recover_pins(&checkpoint, policy).await? {
                extents.extend(entries.iter().map(|entry| (entry.id, (pin.clone(), entry.extent))));
            }
        }
        Ok(Self { host, policy, extents })
    }

    async fn recover_replica(
        &self,
        shard: ShardId,
        row: &ReplicaRow,
        log: &mut StoredLog,
    ) -> Result<RecoveredAttachments> {
        let mut recovered = RecoveredAttachments::default();
        let logged_count = log.entries.len();
        let mut pins = self.append_recorded_entries(shard, &mut log.entries).await?;
        let mut ids = self.load_attachments(shard, row.applied.index, log).await?;
        recovered.unlogged_entries = log.entries.iter().skip(logged_count).cloned().collect();
        let rows = row.layers.open(self.host.member.environment.index.snapshot());
        for payload in scan_unlocated_payloads(&rows, Slot::default()) {
            match payload {
                Ok(payload) => drop(ids.insert(payload.record.id)),
                // A damaged row must not keep the node from starting.
                Err(StorageError::Invariant(_)) => {}
                Err(error) => return Err(error),
            }
        }

        let RecoveredAttachments { copies, batch, .. } = &mut recovered;
        for (id, (pin, extent)) in ids.iter().filter_map(|id| self.extents.get_key_value(id)) {
            if self.policy == ReadErrorPolicy::Defer {
                self.read_payload(*id).await?;
            }
            let file = FileId::Segment(pin.get_segment());
            copies.insert(*id, AttachedCopy::Segment(Location { file, offset: extent.offset }));
            pins.insert(pin.clone());
        }
        let last_position = log.entries.last().map(|entry| (entry.term, entry.index));
        (batch.term, batch.last_index) =
            last_position.unwrap_or_default().max((row.applied.term, row.applied.index));
        for entry in log.entries.iter().rev().filter(|entry| has_attachment(entry)) {
            for write in create_writes(shard, entry, false)?.0 {
                if ids.contains(&write.payload.id) && !copies.contains_key(&write.payload.id) {
                    copies.insert(write.payload.id, AttachedCopy::Log(write.payload.data.clone()));
                    batch.first_index = entry.index;
                    batch.unwritten.push(write);
                }
            }
        }
        (batch.ids, batch.pins) = (copies.keys().copied().collect(), Vec::from_iter(pins));
        Ok(recovered)
    }

    /// Returns the pins of the records.
    async fn append_recorded_entries(
        &self,
        shard: ShardId,
        entries: &mut Vec<Entry>,
    ) -> Result<BTreeSet<SegmentPin>> {
        let mut pins = BTreeSet::new();
        while let Some((term, index)) = entries.last().map(|last| (last.term, last.index + 1))
            && !is_planted(Bug::IgnoredEntryRecords)
        {
            let id = create_record_id(shard, term, index);
            let Some(data) = self.read_payload(id).await? else { break };
            entries.push(Entry { term, index, data, ..Entry::default() });
            pins.insert(self.extents[&id].0.clone());
        }
        Ok(pins)
    }

    /// Returns the attached payloads of the entries above `applied_index`. The log ends before the
    /// first uncommitted entry whose attachment is missing. That entry was either never acknowledged,
    /// or the disk has lost data, which the restart rule tolerates like a rollback.
    async fn load_attachments(
        &self,
        shard: ShardId,
        applied_index: u64,
        log: &mut StoredLog,
    ) -> Result<BTreeSet<PayloadId>> {
        let mut ids = BTreeSet::new();
        for position in log.entries.partition_point(|e| e.index <= applied_index)..log.entries.len()
        {
            let entry = &mut log.entries[position];
            let Some(commit) = decode_commit(entry) else { continue };
            if entry.index > log.hard_state.commit && !has_attachment(entry) {
                match self.read_attachment(&commit).await? {
                    Some(attachment) => entry.context = attachment,
                    None if is_planted(Bug::UntruncatedEntry) => {}
                    None => {
                        tracing::info!(%shard, entry.index, "dropping entries with a missing payload");
                        log.entries.truncate(position);
                        break;
                    }
                }
            }
            ids.extend(list_attached_payloads(&commit).map(|payload| payload.id));
        }
        Ok(ids)
    }

    async fn read_attachment(&self, commit: &Commit) -> Result<Option<Bytes>> {
        let mut attachment = Vec::new();
        for id in Vec::from_iter(list_attached_payloads(commit).map(|payload| payload.id)) {
            let Some(data) = self.read_payload(id).await? else { return Ok(None) };
            attachment.extend_from_slice(&data);
        }
        Ok(Some(attachment.into()))
    }

    async fn read_payload(&self, id: PayloadId) -> Result<Option<Bytes>> {
        let Some((pin, extent)) = self.extents.get(&id) else { return Ok(None) };
        let result =
            self.host.segments.read(pin.get_segment(), &[*extent], Priority::Foreground).await;
        match self.policy.filter_result(result) {
            Ok(values) => Ok(values.and_then(|mut values| values.pop())),
            // An unverified copy may have replaced an intact one in `extents`.
            Err(StorageError::Corrupt(cause)) if self.policy == ReadErrorPolicy::Defer => {
                Err(StorageError::Unreadable(cause))
            }
            Err(StorageError::Corrupt(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

impl RecoveredAttachments {
    /// `hosted` must have been opened with the recovered log.
    pub fn install(self, hosted: &mut HostedReplica) {
        hosted.replica.set_unlogged_entries(self.unlogged_entries);
        hosted.shard.attachments.copies.lock().0 = self.copies;
        if !self.batch.ids.is_empty() || !self.batch.pins.is_empty() {
            hosted.attachments.batches.push_back(self.batch);
        }
    }
}
