//! Replaces the first payload of a trace, if it begins with bytes of trimmed records.
//!
//! Invariants:
//! - A replacement changes no version and no result of a read.
//! - The new payload has its own ID and a slot that was never used, because backups and migrations
//!   identify a payload by its slot. Only the ordinal differs from the old slot.

use serde::{Deserialize, Serialize};
use tiermem_proto::limits::validate_bound;
use tiermem_proto::{AgingTime, Epoch, GroupKey, PayloadId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::keys::{self, Key};
use crate::rows::{self, ChunkRow, ObjectRow, TraceRow};
use crate::writer::Writer;
use crate::{Command, GroupRecord, NewPayload, PayloadRecord, Slot, query};

/// Above the ordinals that a commit assigns.
const FIRST_ORDINAL: u32 = 1 << 31;
/// Leaves the ordinal `u32::MAX` unused, because a scan continues at the successor of a slot.
const ORDINAL_COUNT: u64 = (u32::MAX - FIRST_ORDINAL) as u64;

/// The group and the name of a trace.
pub type TraceAddress = (GroupKey, String);

/// A live payload that begins with bytes of trimmed records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrimmedPayload {
    /// Its position in the version log.
    pub slot: Slot,
    /// Its row.
    pub record: PayloadRecord,
    /// The length of the trimmed prefix, which is below the logical size of `record`.
    pub trimmed_bytes: u64,
}

impl TrimmedPayload {
    /// Whether it has itself replaced a payload.
    pub fn is_replacement(&self) -> bool {
        self.slot.ordinal >= FIRST_ORDINAL
    }
}

/// One element of [`crate::Command::ReplaceTrimmedPayloads`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadReplacement {
    /// The trace.
    pub trace: TraceAddress,
    /// The ID that the first payload of the trace must still have.
    pub old_id: PayloadId,
    /// A suffix of that payload with all its remaining records, in three segments.
    pub suffix: NewPayload,
}

/// Creates a [`Command::ReplaceTrimmedPayloads`].
pub fn create_replacement_command(
    replacements: Vec<PayloadReplacement>,
    time: AgingTime,
) -> Command {
    let sizes = replacements.iter().map(|replacement| replacement.suffix.uncompressed_size);
    let sizes = sizes.enumerate().filter_map(|(index, size)| Some((index, size?))).collect();
    Command::ReplaceTrimmedPayloads {
        replacements,
        time,
        uncompressed_sizes: codec::Extension(sizes),
    }
}

impl GroupRecord {
    /// Returns a slot with the version of `sibling` that has never been used.
    pub(crate) fn allocate_sibling_slot(&mut self, sibling: Slot) -> Slot {
        let ordinal = FIRST_ORDINAL + (self.extension.replacement_count % ORDINAL_COUNT) as u32;
        self.extension.replacement_count += 1;
        Slot { ordinal, ..sibling }
    }

    /// False if the group has no [`TrimmedPayload`].
    pub fn may_have_trimmed_payloads(&self) -> bool {
        self.get_logical_usage().sum_bytes() > self.logical_bytes
    }
}

/// The chunk of a trace that begins at its start offset.
struct FirstChunk {
    trace: TraceRow,
    /// `None` for the tail.
    key: Option<Key>,
    chunk: ChunkRow,
}

fn read_first_chunk(
    index: &dyn IndexRead,
    (group, name): &TraceAddress,
    record: &GroupRecord,
) -> Result<Option<(FirstChunk, TrimmedPayload)>> {
    let Some(ObjectRow::Trace(trace)) = rows::get_object(index, group, record, name)? else {
        return Ok(None);
    };
    let prefix = keys::encode_trace(group, trace.id);
    let start = prefix.clone().with_integer(trace.extension.start_offset).into_successor();
    let (key, chunk) =
        match prefix.into_prefix_range().starting_at(start).scan(index).next().transpose()? {
            Some((key, value)) => (Some(Key::from(&key)), codec::decode(&value)?),
            None => (None, trace.tail.clone()),
        };
    let trimmed_bytes = chunk.count_trimmed_bytes();
    let Some(&(slot, _)) = chunk.payloads.first().filter(|_| trimmed_bytes > 0) else {
        return Ok(None);
    };
    let record = rows::get_referenced_payload(index, &keys::encode_payload(group, slot))?;
    Ok(Some((FirstChunk { trace, key, chunk }, TrimmedPayload { slot, record, trimmed_bytes })))
}

/// Reads the first payload of `trace`, if it begins with bytes of trimmed records.
pub fn find_trimmed_payload(
    index: &dyn IndexRead,
    trace: &TraceAddress,
) -> Result<Option<TrimmedPayload>> {
    let Some(record) = query::get_group(index, &trace.0)? else { return Ok(None) };
    Ok(read_first_chunk(index, trace, &record)?.map(|(_, payload)| payload))
}

/// Reads up to `limit` objects of `group` above the name `cursor`, and returns the traces that have a
/// [`TrimmedPayload`]. `cursor` advances, and is `None` after the last object.
pub fn list_trimmed_payloads(
    index: &dyn IndexRead,
    (group, record): (&GroupKey, &GroupRecord),
    cursor: &mut Option<String>,
    limit: usize,
) -> Result<Vec<(TraceAddress, TrimmedPayload)>> {
    let encode_key = |name: &str| keys::encode_object(group, record.created_version, name);
    let objects = keys::select_objects(group, record.created_version, [""; 3])
        .starting_after(cursor.take().as_deref().map(encode_key));
    let (prefix_length, mut payloads) = (encode_key("").len(), Vec::new());
    for (row_count, row) in (1..=limit).zip(objects.scan(index)) {
        let (key, value) = row?;
        let trace = (group.clone(), keys::decode_object_name(&key, prefix_length)?);
        *cursor = (row_count == limit).then(|| trace.1.clone());
        if matches!(codec::decode(&value)?, ObjectRow::Trace(_))
            && let Some((_, payload)) = read_first_chunk(index, &trace, record)?
        {
            payloads.push((trace, payload));
        }
    }
    Ok(payloads)
}

impl Writer<'_> {
    /// Has no effect if the trace has another first payload, or a segment takes no new reference.
    pub(crate) fn replace_trimmed_payload(
        &mut self,
        PayloadReplacement { trace: address, old_id, suffix }: PayloadReplacement,
        time: AgingTime,
    ) -> Result<()> {
        let (group, name) = &address;
        let Some(mut record) = self.get_group(group)? else { return Ok(()) };
        if validate_bound("object", name).is_err()
            || !self.can_reference_copies(&suffix.locations)?
        {
            return Ok(());
        }
        let Some((FirstChunk { trace, key, mut chunk }, old)) =
            read_first_chunk(&self.rows, &address, &record)?
        else {
            return Ok(());
        };
        let old_size = u64::from(old.record.get_logical_size());
        let valid_sizes = old_size.saturating_sub(old.trimmed_bytes)..old_size;
        if old.record.id != old_id || !valid_sizes.contains(&suffix.get_logical_size().into()) {
            return Ok(());
        }

        let slot = record.allocate_sibling_slot(old.slot);
        self.remove_payload(&keys::encode_payload(group, old.slot), &old.record)?;
        record.subtract_totals(old.record.get_totals())?;
        let NewPayload { id, size, checksum, locations, uncompressed_size, .. } = suffix;
        let mut payload = PayloadRecord { id, size, checksum, locations, ..old.record };
        payload.extension.uncompressed_size = uncompressed_size;
        record.track_restored_payload(slot, &mut payload);
        self.add_payload(group, &mut record, slot, &payload)?;

        chunk.payloads[0] = (slot, payload.get_logical_size());
        match key {
            Some(key) => self.put(&key, &chunk),
            None => self.put(
                &keys::encode_object(group, record.created_version, name),
                &ObjectRow::Trace(TraceRow { tail: chunk, ..trace }),
            ),
        }
        // A running migration has not seen the new payload, so it is fenced and planned again.
        let indexed = record.get_index_entries();
        record.placement.epoch = Epoch(self.advance_counter());
        record.placement.due_time = record.placement.due_time.min(time);
        self.put_group(group, &record, indexed);
        self.record_group_deletion(group)
    }
}
