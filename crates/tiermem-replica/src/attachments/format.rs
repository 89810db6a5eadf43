//! An attachment is the concatenation of the attached payloads of a commit, in operation order.
//!
//! The record of an entry is stored like a payload of the same group, to which no row ever refers.
//! Erasure and compaction therefore need no rule for it.

use bytes::Bytes;
use tiermem_consensus::Entry;
use tiermem_proto::{BootId, PayloadId, ShardId, codec};
use tiermem_shard::{Command, Commit, NewPayload, ObjectKind, Operation, decode_entry};
use tiermem_storage::segment::{Lifetime, SegmentWrite};
use tiermem_storage::{Payload, Result, StorageError};

/// Smaller payloads do not use `Lifetime::UntilUpload`, because a further open segment would cost a
/// turn more in fsyncs than it saves in compaction.
pub const MIN_SEPARATED_BYTES: usize = 32 << 10;

/// Up to this size, a second write of the long-lived payloads of a batch costs less than a second sync.
const MAX_STAGED_BYTES: usize = 8 << 10;

/// How long a new payload of `kind` is expected to live.
pub fn select_lifetime(kind: ObjectKind) -> Lifetime {
    match kind {
        ObjectKind::State | ObjectKind::Vector => Lifetime::Short,
        ObjectKind::Blob | ObjectKind::Trace => Lifetime::Long,
    }
}

/// Moves the `inline_data` of the payloads of `commit` into an attachment.
pub fn take_attachment(commit: &mut Commit) -> Bytes {
    let payloads = commit.operations.iter_mut().flat_map(Operation::get_payloads_mut);
    match &Vec::from_iter(payloads.filter_map(|payload| payload.inline_data.take()))[..] {
        [data] => data.clone(),
        parts => parts.concat().into(),
    }
}

pub(super) fn list_attached_payloads(commit: &Commit) -> impl Iterator<Item = &NewPayload> {
    let payloads = commit.operations.iter().flat_map(Operation::get_payloads);
    payloads.filter(|payload| is_attached(payload))
}

fn is_attached(payload: &NewPayload) -> bool {
    payload.locations.is_empty() && payload.inline_data.is_none()
}

/// Returns a write for each attached payload of `commit`, in operation order.
pub fn split_attachment(commit: &Commit, mut attachment: Bytes) -> Result<Vec<SegmentWrite>> {
    let expected_bytes: usize = list_attached_payloads(commit).map(|p| p.size as usize).sum();
    if attachment.len() != expected_bytes {
        return Err(StorageError::Invariant(format!(
            "an attachment has {} bytes, but its payloads have {expected_bytes}",
            attachment.len()
        )));
    }
    let mut writes = Vec::new();
    for operation in &commit.operations {
        let lifetime = match operation {
            Operation::Put { kind, .. } => select_lifetime(*kind),
            _ => select_lifetime(ObjectKind::Trace),
        };
        let payloads = operation.get_payloads().iter().filter(|payload| is_attached(payload));
        writes.extend(payloads.map(|&NewPayload { id, size, checksum, .. }| {
            let payload = Payload { id, checksum, data: attachment.split_to(size as usize) };
            SegmentWrite { group: commit.group.clone(), lifetime, payload }
        }));
    }
    Ok(writes)
}

/// The ID of the record of the entry `index` in `term`. No random boot ID has this form.
pub(super) fn create_record_id(shard: ShardId, term: u64, index: u64) -> PayloadId {
    let parts = [&b"TMEN"[..], &shard.0.to_be_bytes(), &term.to_be_bytes()];
    let boot = BootId(parts.concat().try_into().expect("the parts have 16 bytes"));
    PayloadId { boot, sequence: index }
}

/// Returns `None` unless `entry` is a commit.
pub(super) fn decode_commit(entry: &Entry) -> Option<Commit> {
    match (entry.entry_type == Default::default()).then(|| decode_entry(&entry.data)) {
        Some(Ok(Command::Commit(commit))) => Some(commit),
        _ => None,
    }
}

/// Returns the writes of the payloads in the attachment of `entry`, and that of its record.
pub(super) fn create_writes(
    shard: ShardId,
    entry: &Entry,
    is_leader: bool,
) -> Result<(Vec<SegmentWrite>, SegmentWrite)> {
    let commit = decode_commit(entry).ok_or_else(|| {
        StorageError::Invariant(format!("entry {} has an attachment, but no commit", entry.index))
    })?;
    let mut writes = split_attachment(&commit, entry.context.clone())?;
    for write in writes.iter_mut().filter(|write| write.lifetime == Lifetime::Long) {
        // The leader usually keeps the only local copy of an uploaded payload.
        if !is_leader && write.payload.data.len() >= MIN_SEPARATED_BYTES {
            write.lifetime = Lifetime::UntilUpload;
        }
    }
    // The record shares the disk write of a payload.
    let lifetime = writes.iter().map(|write| write.lifetime).min().unwrap_or(Lifetime::Short);
    let (id, data) = (create_record_id(shard, entry.term, entry.index), entry.data.clone());
    let payload = Payload { id, checksum: codec::compute_checksum(&data), data };
    Ok((writes, SegmentWrite { group: commit.group, lifetime, payload }))
}

/// Moves few long-lived bytes among `payloads`, and all `records`, to the segment of the short-lived ones,
/// so that one sync stores them all. Returns the original writes of the moved payloads.
pub(super) fn stage_writes(
    payloads: &mut [SegmentWrite],
    records: &mut [SegmentWrite],
) -> Vec<SegmentWrite> {
    let long_lived = payloads.iter().filter(|write| write.lifetime != Lifetime::Short);
    if long_lived.clone().map(|write| write.payload.data.len()).sum::<usize>() > MAX_STAGED_BYTES {
        return Vec::new();
    }
    let mut staged = Vec::from_iter(long_lived.cloned());
    for SegmentWrite { payload, .. } in &mut staged {
        // A slice would keep the whole message in memory.
        payload.data = Bytes::copy_from_slice(&payload.data);
    }
    payloads.iter_mut().chain(records).for_each(|write| write.lifetime = Lifetime::Short);
    staged
}
