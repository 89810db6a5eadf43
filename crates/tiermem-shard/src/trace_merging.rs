//! Replaces consecutive small payloads of a trace with one payload, when they are uploaded.
//!
//! Invariants:
//! - A merge changes no version, no offset and no result of a read.
//! - The merged payload has exactly the bytes of its sources, and none of a trimmed record.
//! - It has its own ID, a slot that was never used, a local copy, and a copy in a pack of the open attempt.
//! - It takes the version and the times of its newest source, so no record ages earlier than it would alone.

mod planning;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::limits::validate_bound;
use tiermem_proto::{Epoch, GroupKey, Location, PackId, PayloadId};
use tiermem_storage::Result;

pub use self::planning::{MAX_SOURCE_BYTES, MergeCandidates, plan_runs};
use crate::copies::has_distinct_holders;
use crate::keys::{self, Key};
use crate::parts::PayloadExtension;
use crate::rows::{self, ChunkRow, ObjectRow, TraceRow, sum_sizes};
use crate::writer::Writer;
use crate::{GroupRecord, ObjectKind, PayloadRecord, Slot};

/// The logical size of a merged payload. A read of one record fetches and verifies all of it.
pub const MAX_MERGED_BYTES: u32 = 64 << 10;
/// The rows that one merge removes. Every replica applies it in one step.
pub const MAX_SOURCE_COUNT: usize = 256;
/// The records of a merged payload. A read of one of them decodes the sizes of all.
const MAX_RECORD_COUNT: u64 = 1024;

/// Consecutive records of a trace, whose bytes are exactly those of some payloads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceRun {
    /// The group.
    pub group: GroupKey,
    /// The `created_version` that the group must still have.
    pub created_version: u64,
    /// The name of the trace.
    pub name: String,
    /// The trim offset that the trace must still have.
    pub start_offset: u64,
    /// The offsets of the records.
    pub offsets: Range<u64>,
    /// The IDs that their payloads must still have, in order.
    pub source_ids: Vec<PayloadId>,
}

/// The payload that replaces the sources of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceMerge {
    /// The sources.
    pub run: TraceRun,
    /// The new ID.
    pub id: PayloadId,
    /// The stored size.
    pub size: u32,
    /// The CRC-32C of the stored bytes.
    pub checksum: u32,
    /// Present if the stored bytes are zstd frames.
    pub uncompressed_size: Option<u32>,
    /// The fsynced local copies, and the archive copy, which has been read back.
    pub locations: Vec<Location>,
}

/// The argument of [`crate::Command::MergeTracePayloads`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeBatch {
    /// The attempt. It must be open, and still be the epoch of each group.
    pub epoch: Epoch,
    /// The pack with the merged payloads, and its size.
    pub pack_size: (PackId, u64),
    /// Each is applied or skipped by itself.
    pub merges: Vec<TraceMerge>,
}

impl ChunkRow {
    /// Keeps the first `record_count` records and returns the others. `None` if a payload has bytes of both.
    fn split_between_payloads(&mut self, record_count: usize) -> Option<Self> {
        let kept_sizes = self.record_sizes.get(..record_count)?;
        let mut remaining_bytes = self.count_trimmed_bytes() + sum_sizes(kept_sizes);
        let mut payload_count = 0;
        while remaining_bytes > 0 {
            let (_, size) = self.payloads.get(payload_count)?;
            remaining_bytes = remaining_bytes.checked_sub((*size).into())?;
            payload_count += 1;
        }
        let record_sizes = self.record_sizes.split_off(record_count);
        Some(Self { record_sizes, payloads: self.payloads.split_off(payload_count) })
    }

    fn append_chunk(&mut self, other: Self) {
        self.record_sizes.extend(other.record_sizes);
        self.payloads.extend(other.payloads);
    }
}

/// The chunks that have the records of a run, divided at the ends of that run.
struct RunChunks {
    trace: TraceRow,
    /// The stored chunks.
    keys: Vec<Key>,
    includes_tail: bool,
    /// The offset after the last record of `parts`.
    end_offset: u64,
    /// The earlier records, those of the run, and the later ones.
    parts: [ChunkRow; 3],
}

/// Creates the row of `merge`, whose `sources` have one target.
fn create_merged_record(merge: &TraceMerge, sources: &[(Slot, PayloadRecord)]) -> PayloadRecord {
    let list_states = || sources.iter().map(|(_, source)| &*source.extension);
    let extension = PayloadExtension {
        access_time: list_states().map(|state| state.access_time).max().unwrap_or_default(),
        due_time: list_states().filter_map(|state| state.due_time).min(),
        target: list_states().find_map(|state| state.target),
        ignored_load_time: list_states().map(|s| s.ignored_load_time).min().unwrap_or_default(),
        uncompressed_size: merge.uncompressed_size,
        ..PayloadExtension::default()
    };
    PayloadRecord {
        id: merge.id,
        size: merge.size,
        checksum: merge.checksum,
        kind: ObjectKind::Trace,
        write_time: sources.iter().map(|(_, source)| source.write_time).max().unwrap_or_default(),
        locations: merge.locations.clone(),
        extension: extension.into(),
    }
}

impl Writer<'_> {
    /// Returns for each merge whether it was applied.
    pub(crate) fn merge_trace_payloads(&mut self, batch: &MergeBatch) -> Result<Vec<bool>> {
        self.register_pack(batch.pack_size.0, batch.pack_size.1)?;
        batch.merges.iter().map(|merge| self.merge_run(batch.epoch, merge)).collect()
    }

    /// Makes all checks before its first change.
    fn merge_run(&mut self, epoch: Epoch, merge: &TraceMerge) -> Result<bool> {
        let run @ TraceRun { group, .. } = &merge.run;
        let is_current = |record: &GroupRecord| {
            self.extension.cluster_version.supports(Feature::TRACE_MERGES)
                && self.shard.open_attempts.contains(&epoch)
                && (record.placement.epoch, record.created_version) == (epoch, run.created_version)
        };
        let Some(mut record) = self.get_group(group)?.filter(is_current) else { return Ok(false) };
        let Some(mut chunks) = self.read_run_chunks(run, &record)? else { return Ok(false) };
        let mut sources = Vec::with_capacity(run.source_ids.len());
        for (slot, _) in &chunks.parts[1].payloads {
            let key = keys::encode_payload(group, *slot);
            sources.push((*slot, rows::get_referenced_payload(&self.rows, &key)?));
        }
        // A queued change of the target visits the chunks by key, so it would miss a part that moves to a lower one.
        let is_replaceable = |(_, source): &(Slot, PayloadRecord)| {
            !source.is_unlocated() && source.extension.target == chunks.trace.target
        };
        let payload = create_merged_record(merge, &sources);
        let Some(newest_slot) = sources.iter().map(|(slot, _)| *slot).max() else {
            return Ok(false);
        };
        if !sources.iter().map(|(_, source)| &source.id).eq(&run.source_ids)
            || !sources.iter().all(is_replaceable)
            || u64::from(payload.get_logical_size()) != sum_sizes(&chunks.parts[1].record_sizes)
            || !self.can_add_merged_payload(epoch, &payload)?
        {
            return Ok(false);
        }

        for (slot, source) in &sources {
            self.remove_payload(&keys::encode_payload(group, *slot), source)?;
            record.subtract_totals(source.get_totals())?;
        }
        let slot = record.allocate_sibling_slot(newest_slot);
        self.add_payload(group, &mut record, slot, &payload)?;
        chunks.parts[1].payloads = vec![(slot, payload.get_logical_size())];
        self.write_run_chunks(run, chunks);
        self.put_group(group, &record, record.get_index_entries());
        Ok(true)
    }

    fn can_add_merged_payload(&mut self, epoch: Epoch, payload: &PayloadRecord) -> Result<bool> {
        let PayloadRecord { size, locations, extension, .. } = payload;
        let mut is_valid = (1..=MAX_MERGED_BYTES).contains(size)
            && extension.uncompressed_size.is_none_or(|logical_size| logical_size > *size)
            && locations.len() > 1
            && locations.iter().any(|location| location.pack().is_some())
            && has_distinct_holders(locations);
        let unlocated = PayloadRecord { locations: Vec::new(), ..payload.clone() };
        for location in locations {
            is_valid = is_valid && self.can_add_location(epoch, location, &unlocated)?;
        }
        Ok(is_valid)
    }

    /// `None` if the trace has gone or was trimmed, or if `run` does not begin and end between two payloads.
    fn read_run_chunks(&self, run: &TraceRun, record: &GroupRecord) -> Result<Option<RunChunks>> {
        let TraceRun { group, name, offsets, .. } = run;
        if validate_bound("object", name).is_err() {
            return Ok(None);
        }
        let Some(ObjectRow::Trace(trace)) = rows::get_object(&self.rows, group, record, name)?
        else {
            return Ok(None);
        };
        if trace.extension.start_offset != run.start_offset
            || !(run.start_offset..offsets.end).contains(&offsets.start)
            || offsets.end > trace.length.min(offsets.start.saturating_add(MAX_RECORD_COUNT))
        {
            return Ok(None);
        }
        let (mut keys, mut joined, mut end_offset) = (Vec::new(), ChunkRow::default(), 0);
        for row in planning::scan_chunks(&self.rows, group, &trace, offsets.start) {
            let (chunk_end, chunk) = row?;
            keys.push(keys::encode_trace(group, trace.id).with_integer(chunk_end));
            joined.append_chunk(chunk);
            end_offset = chunk_end;
            if end_offset >= offsets.end {
                break;
            }
        }
        // The tail is the only element of the scan that ends above all stored chunks.
        let includes_tail = end_offset > trace.length - trace.tail.record_sizes.len() as u64;
        keys.truncate(keys.len() - usize::from(includes_tail));
        let first_offset = end_offset.saturating_sub(joined.record_sizes.len() as u64);
        let mut split_at =
            |offset: u64| joined.split_between_payloads(offset.checked_sub(first_offset)? as usize);
        let Some((later, selected)) = split_at(offsets.end).zip(split_at(offsets.start)) else {
            return Ok(None);
        };
        let parts = [joined, selected, later];
        Ok(Some(RunChunks { trace, keys, includes_tail, end_offset, parts }))
    }

    /// A run within one chunk stays in it. Any other gets its own, so that no chunk grows with each merge.
    fn write_run_chunks(&mut self, run: &TraceRun, chunks: RunChunks) {
        let RunChunks { trace, keys, includes_tail, end_offset, parts } = chunks;
        let [mut earlier, selected, later] = parts;
        let mut parts = match keys.len() + usize::from(includes_tail) {
            1 => {
                earlier.append_chunk(selected);
                earlier.append_chunk(later);
                vec![(end_offset, earlier)]
            }
            _ => {
                vec![(run.offsets.start, earlier), (run.offsets.end, selected), (end_offset, later)]
            }
        };
        keys.iter().for_each(|key| self.delete(key));
        let prefix = keys::encode_trace(&run.group, trace.id);
        if let Some((_, tail)) = parts.pop_if(|_| includes_tail) {
            let key = keys::encode_object(&run.group, run.created_version, &run.name);
            self.put(&key, &ObjectRow::Trace(TraceRow { tail, ..trace }));
        }
        for (chunk_end, chunk) in parts.iter().filter(|(_, chunk)| !chunk.record_sizes.is_empty()) {
            self.put(&prefix.clone().with_integer(*chunk_end), chunk);
        }
    }
}
