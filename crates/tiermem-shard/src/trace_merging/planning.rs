//! Finds the runs among the payloads that an upload has read.
//!
//! A payload row does not name its trace, so the objects and chunks are searched. Invariant: the rows that
//! this reads are bounded by the number of candidates, and by the logarithm of the length of each trace.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use tiermem_proto::{GroupKey, PayloadId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use super::{MAX_MERGED_BYTES, MAX_RECORD_COUNT, MAX_SOURCE_COUNT, TraceRun};
use crate::keys;
use crate::rows::{ChunkRow, ObjectRow, TraceRow};
use crate::{GroupRecord, ObjectKind, PayloadRecord, Slot, Target};

/// A larger payload would be written again to save at most three rows.
pub const MAX_SOURCE_BYTES: u32 = MAX_MERGED_BYTES / 4;
/// The object rows, and the chunk rows, that are read for each candidate. The search ends after them.
const ROWS_PER_CANDIDATE: usize = 16;

/// The payloads of one group that an upload has read.
#[derive(Debug, Default)]
pub struct MergeCandidates {
    payloads: BTreeMap<Slot, (PayloadId, Option<Target>)>,
    /// The commits with a value. A run ends with such a commit and so takes its version, because the payloads
    /// of one version are read and promoted together.
    value_versions: BTreeSet<u64>,
}

impl MergeCandidates {
    /// Adds a payload. With `is_available`, a small one of a trace may become a source.
    pub fn add_payload(&mut self, slot: Slot, payload: &PayloadRecord, is_available: bool) {
        if payload.kind != ObjectKind::Trace {
            self.value_versions.insert(slot.version);
        } else if is_available && payload.get_logical_size() <= MAX_SOURCE_BYTES {
            self.payloads.insert(slot, (payload.id, payload.extension.target));
        }
    }

    /// Whether there are enough candidates for a run.
    pub fn may_have_runs(&self) -> bool {
        self.payloads.len() > 1
    }
}

/// Lists the runs of at least two `candidates` in the group with `record`.
pub fn plan_runs(
    index: &dyn IndexRead,
    (group, record): (&GroupKey, &GroupRecord),
    candidates: &MergeCandidates,
) -> Result<Vec<TraceRun>> {
    let slots = || candidates.payloads.keys();
    let Some((first, last)) = slots().next().zip(slots().next_back()) else {
        return Ok(Vec::new());
    };
    let (versions, row_limit) = (first.version..=last.version, ROWS_PER_CANDIDATE * slots().len());
    let prefix_length = keys::encode_object(group, record.created_version, "").len();
    let (mut runs, mut remaining_chunk_count) = (Vec::new(), row_limit);
    let objects = keys::select_objects(group, record.created_version, [""; 3]);
    for row in objects.scan(index).take(row_limit.min(record.object_count as usize)) {
        let (key, value) = row?;
        let object: ObjectRow = codec::decode(&value)?;
        let is_hidden = record.is_object_hidden(&key, &object);
        let ObjectRow::Trace(trace) = object else { continue };
        if is_hidden || trace.version < first.version || trace.id.version > last.version {
            continue;
        }
        let mut builder = RunBuilder {
            candidates,
            target: trace.target,
            run: TraceRun {
                group: group.clone(),
                created_version: record.created_version,
                name: keys::decode_object_name(&key, prefix_length)?,
                start_offset: trace.extension.start_offset,
                offsets: 0..0,
                source_ids: Vec::new(),
            },
            run_bytes: 0,
            last_version: 0,
            finished_runs: &mut runs,
        };
        let offset = find_first_offset(index, group, &trace, first.version)?;
        for row in scan_chunks(index, group, &trace, offset).take(remaining_chunk_count) {
            let (chunk_end, chunk) = row?;
            remaining_chunk_count -= 1;
            if !builder.add_chunk(chunk_end, &chunk, &versions) {
                break;
            }
        }
        builder.finish_run();
        if remaining_chunk_count == 0 {
            break;
        }
    }
    Ok(runs)
}

/// Lazily reads the chunks of `trace` that end above `offset`, with their end offsets. The tail is last.
pub(super) fn scan_chunks<'a>(
    index: &'a dyn IndexRead,
    group: &GroupKey,
    trace: &'a TraceRow,
    offset: u64,
) -> impl Iterator<Item = Result<(u64, ChunkRow)>> + use<'a> {
    let prefix = keys::encode_trace(group, trace.id);
    let (prefix_length, start) =
        (prefix.len(), prefix.clone().with_integer(offset).into_successor());
    let has_rows = offset + (trace.tail.record_sizes.len() as u64) < trace.length;
    let rows = has_rows.then(|| prefix.into_prefix_range().starting_at(start).scan(index));
    let chunks = rows.into_iter().flatten().map(move |row| {
        let (key, value) = row?;
        Ok((keys::decode_chunk_end(&key, prefix_length)?, codec::decode(&value)?))
    });
    chunks.chain(std::iter::once_with(|| Ok((trace.length, trace.tail.clone()))))
}

/// Returns the start of a chunk before which all payloads of `trace` are older than `version`, by bisection.
fn find_first_offset(
    index: &dyn IndexRead,
    group: &GroupKey,
    trace: &TraceRow,
    version: u64,
) -> Result<u64> {
    let is_older =
        |payload: Option<&(Slot, u32)>| payload.is_some_and(|(slot, _)| slot.version < version);
    let (mut low, mut high) =
        (trace.extension.start_offset, trace.length - trace.tail.record_sizes.len() as u64);
    if is_older(trace.tail.payloads.first()) {
        return Ok(high);
    }
    while low < high {
        let mut chunks = scan_chunks(index, group, trace, low.midpoint(high));
        let Some((chunk_end, chunk)) = chunks.next().transpose()? else { break };
        let chunk_start = chunk_end.saturating_sub(chunk.record_sizes.len() as u64);
        match (is_older(chunk.payloads.first()), is_older(chunk.payloads.last())) {
            (_, true) => low = chunk_end,
            (true, false) => return Ok(chunk_start),
            (false, false) => high = chunk_start.min(low.midpoint(high)),
        }
    }
    Ok(low)
}

/// Divides the candidates of one trace into runs.
struct RunBuilder<'a> {
    candidates: &'a MergeCandidates,
    target: Option<Target>,
    /// The current run, which may have no source.
    run: TraceRun,
    run_bytes: u32,
    last_version: u64,
    finished_runs: &'a mut Vec<TraceRun>,
}

impl RunBuilder<'_> {
    /// Returns false once a payload is above `versions`.
    fn add_chunk(
        &mut self,
        chunk_end: u64,
        chunk: &ChunkRow,
        versions: &RangeInclusive<u64>,
    ) -> bool {
        let mut offset = chunk_end.saturating_sub(chunk.record_sizes.len() as u64);
        let mut record_sizes = chunk.record_sizes.iter();
        // Both are positions in the concatenation of the payloads.
        let (mut record_end, mut payload_end) = (chunk.count_trimmed_bytes(), 0);
        for &(slot, size) in &chunk.payloads {
            if slot.version > *versions.end() {
                return false;
            }
            let (first_offset, begins_with_record) = (offset, record_end == payload_end);
            payload_end += u64::from(size);
            while record_end < payload_end
                && let Some(record_size) = record_sizes.next()
            {
                (record_end, offset) = (record_end + u64::from(*record_size), offset + 1);
            }
            match self.candidates.payloads.get(&slot) {
                Some(&(id, target))
                    if begins_with_record && record_end == payload_end && target == self.target =>
                {
                    self.add_source(id, slot.version, size, first_offset..offset)
                }
                _ => self.finish_run(),
            }
        }
        true
    }

    fn add_source(&mut self, id: PayloadId, version: u64, size: u32, offsets: Range<u64>) {
        let follows_value = version != self.last_version
            && self.candidates.value_versions.contains(&self.last_version);
        if follows_value
            || self.run.source_ids.len() == MAX_SOURCE_COUNT
            || self.run_bytes + size > MAX_MERGED_BYTES
            || offsets.end - self.run.offsets.start > MAX_RECORD_COUNT
        {
            self.finish_run();
        }
        if self.run.source_ids.is_empty() {
            self.run.offsets.start = offsets.start;
        }
        self.run.offsets.end = offsets.end;
        self.run.source_ids.push(id);
        (self.run_bytes, self.last_version) = (self.run_bytes + size, version);
    }

    fn finish_run(&mut self) {
        if self.run.source_ids.len() > 1 {
            self.finished_runs.push(self.run.clone());
        }
        self.run.source_ids.clear();
        self.run_bytes = 0;
    }
}
