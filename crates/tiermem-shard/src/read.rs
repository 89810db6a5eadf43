//! Resolution of a read to byte ranges of payloads.

use std::ops::Range;

use tiermem_proto::api::trace_read::Start;
use tiermem_proto::{Error, GroupKey, Kind, api, codec, limits};
use tiermem_storage::index::{Direction, IndexRead};
use tiermem_storage::{Result, StorageError};

use crate::keys::RowRange;
use crate::query::get_group;
use crate::range_scan::{RangeScanner, STEP_SKIPPED_ROW_COUNT};
use crate::rows::{self, ChunkRow, ObjectRow, TraceRow, get_row, sum_sizes};
use crate::{GroupRecord, PayloadRecord, Slot, keys};

/// A read that starts at most this many records before the end of a trace needs no scan.
const MAX_POINT_READ_DISTANCE: u64 = 64;
/// The objects of a range that are planned at a time.
const STEP_OBJECT_COUNT: usize = 256;
/// The chunks of a trace that are planned at a time.
const STEP_CHUNK_COUNT: usize = 256;
/// [`ReadPlanner::advance`] returns once the cost has grown by this much.
const STEP_BYTES: u64 = 64 << 10;
/// The cost of a tombstone or a hidden object.
const SKIPPED_ROW_BYTES: u64 = STEP_BYTES / STEP_SKIPPED_ROW_COUNT as u64;
/// What an entry of a metadata map takes beside its text: its slot and two allocations.
const METADATA_ENTRY_BYTES: usize = 128;
/// The first node of a metadata map.
const METADATA_MAP_BYTES: usize = 512;

/// A part of a payload that a read returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// Where to look the payload up again if a copy has gone.
    pub slot: Slot,
    /// The payload.
    pub payload: PayloadRecord,
    /// The returned range of its logical bytes; not empty.
    pub range: Range<u32>,
}

/// A read without its bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct ReadPlan {
    /// The group, if it exists.
    pub group: Option<GroupRecord>,
    /// Complete except for `data`, `records`, `streamed` and `tier`. Each `expiry_time_us` is on the TTL
    /// clock, and 0 if the TTL has not started.
    pub response: api::ReadResponse,
    /// Their concatenation is all data, in the order `objects`, `ranges`, `traces`.
    pub slices: Vec<Slice>,
}

/// Resolves a validated read without a pause. The errors are those of [`ReadPlanner::advance`].
pub fn plan_read(
    index: &dyn IndexRead,
    group: &GroupKey,
    request: &api::ReadRequest,
) -> Result<Result<ReadPlan, Error>> {
    let mut planner = ReadPlanner::new(index, group, request)?;
    loop {
        if let Some(result) = planner.advance()? {
            return Ok(result);
        }
    }
}

/// Resolves a validated read in short steps, between which the caller can yield or give up.
pub struct ReadPlanner<'a> {
    request: &'a api::ReadRequest,
    /// `None` if the group does not exist.
    planner: Option<Planner<'a>>,
}

impl<'a> ReadPlanner<'a> {
    /// Looks `group` up in `index`, which must be a snapshot.
    pub fn new(
        index: &'a dyn IndexRead,
        group: &'a GroupKey,
        request: &'a api::ReadRequest,
    ) -> Result<Self> {
        let planner = get_group(index, group)?.map(|record| {
            let trace_names = request.traces.iter().map(|read| &read.name);
            let names = request.objects.iter().map(|read| &read.name).chain(trace_names);
            let is_unchanged = request.if_changed_since == Some(record.version);
            rows::prefetch_objects(index, group, &record, names.filter(|_| !is_unchanged));
            Planner {
                index,
                group,
                response: api::ReadResponse { version: record.version, ..Default::default() },
                record,
                parts: Vec::with_capacity(8),
                slices: Vec::new(),
                selection_index: if is_unchanged { usize::MAX } else { 0 },
                is_resuming: false,
                remaining_rows: None,
                scanner: RangeScanner::default(),
                plan_bytes: 0,
            }
        });
        Ok(Self { request, planner })
    }

    /// An estimate of the memory that the incomplete plan takes.
    pub fn get_plan_bytes(&self) -> u64 {
        self.planner.as_ref().map_or(0, |planner| planner.plan_bytes)
    }

    /// The work so far, as the size of a plan that takes as long and skips no row.
    pub fn get_cost(&self) -> u64 {
        self.planner.as_ref().map_or(0, Planner::get_cost)
    }

    /// Performs one step, and returns the result after the last one. The inner error refuses a plan
    /// above [`limits::MAX_READ_PLAN_BYTES`], or a trace read of an object of another kind.
    pub fn advance(&mut self) -> Result<Option<Result<ReadPlan, Error>>> {
        let api::ReadRequest { objects, ranges, traces, .. } = self.request;
        let Some(planner) = &mut self.planner else {
            let ranges = vec![api::RangeResult::default(); ranges.len()];
            let response = api::ReadResponse { ranges, ..Default::default() };
            return Ok(Some(Ok(ReadPlan { group: None, response, slices: Vec::new() })));
        };
        let (selection_count, start_cost) =
            (objects.len() + ranges.len() + traces.len(), planner.get_cost());
        while planner.selection_index < selection_count {
            if let Err(error) = planner.continue_selection(self.request)? {
                return Ok(Some(Err(error)));
            }
            if planner.get_cost() - start_cost >= STEP_BYTES {
                planner.resolve_parts()?;
                let quantity = format_args!(
                    "the read selects too much at once; use fewer selections or a lower limit. \
                     After {} of its {selection_count} selections, the size of its names, metadata \
                     and locations in bytes",
                    planner.selection_index
                );
                let result =
                    limits::check_limit(quantity, planner.plan_bytes, limits::MAX_READ_PLAN_BYTES);
                return Ok(result.err().map(Err));
            }
        }
        planner.resolve_parts()?;
        Ok(self.planner.take().map(|Planner { record, response, slices, .. }| {
            Ok(ReadPlan { group: Some(record), response, slices })
        }))
    }
}

struct Planner<'a> {
    index: &'a dyn IndexRead,
    group: &'a GroupKey,
    record: GroupRecord,
    response: api::ReadResponse,
    /// The selected bytes of each payload that is not in `slices` yet.
    parts: Vec<(Slot, Range<u32>)>,
    slices: Vec<Slice>,
    /// The first incomplete selection, in the order `objects`, `ranges`, `traces`.
    selection_index: usize,
    /// Whether `response` ends with a partial result of that selection.
    is_resuming: bool,
    /// The rest of that selection, if it is a range.
    remaining_rows: Option<RowRange>,
    scanner: RangeScanner,
    plan_bytes: u64,
}

impl Planner<'_> {
    fn get_cost(&self) -> u64 {
        self.plan_bytes + self.scanner.skipped_row_count as u64 * SKIPPED_ROW_BYTES
    }

    /// Plans the next object, or the next part of a range or a trace.
    fn continue_selection(&mut self, request: &api::ReadRequest) -> Result<Result<(), Error>> {
        // A selection without a result counts too, which bounds the lookups of a step.
        self.plan_bytes += size_of::<api::Trace>() as u64;
        let range_index = self.selection_index.wrapping_sub(request.objects.len());
        let is_complete = if let Some(read) = request.objects.get(self.selection_index) {
            if let Some(row) = self.get_object(&read.name)? {
                let length = if read.metadata_only { 0 } else { read.length.unwrap_or(u64::MAX) };
                let bytes = read.offset..read.offset.saturating_add(length);
                let object = self.plan_object(read.name.clone(), row, bytes, read.search_fields)?;
                self.response.objects.push(object);
            }
            true
        } else if let Some(read) = request.ranges.get(range_index) {
            match limits::resolve_page_length(read.limit) {
                Ok(limit) => self.continue_range(read, limit)?,
                Err(error) => return Ok(Err(error)),
            }
        } else {
            let read = &request.traces[range_index - request.ranges.len()];
            match self.get_object(&read.name)? {
                Some(ObjectRow::Trace(trace)) => self.continue_trace(read, trace)?,
                Some(ObjectRow::Value { kind, .. }) => {
                    return Ok(Err(Error::invalid_argument(format!(
                        "cannot read records of object {:?}, which has kind {kind} and is not a trace",
                        read.name
                    ))));
                }
                None => true,
            }
        };
        self.selection_index += usize::from(is_complete);
        self.is_resuming = !is_complete;
        Ok(Ok(()))
    }

    /// Returns whether the page of `limit` objects is complete.
    fn continue_range(&mut self, read: &api::RangeRead, limit: usize) -> Result<bool> {
        let mut page = self.response.ranges.pop_if(|_| self.is_resuming).unwrap_or_default();
        let range = self.remaining_rows.take().unwrap_or_else(|| self.select_rows(read));
        let direction = if read.reverse { Direction::Reverse } else { Direction::Forward };
        // One further object shows that there is a next page.
        let count = STEP_OBJECT_COUNT.min(limit + 1 - page.objects.len());
        let part = self.scanner.scan_part(self.index, &self.record, range, direction, count)?;
        self.remaining_rows = part.remainder;
        let prefix_length = keys::encode_object(self.group, self.record.created_version, "").len();
        let bytes = if read.metadata_only { 0..0 } else { 0..u64::MAX };
        for (key, object) in part.objects {
            if page.objects.len() == limit {
                page.next_cursor = page.objects[limit - 1].name.clone();
                self.remaining_rows = None;
                break;
            }
            let name = keys::decode_object_name(&key, prefix_length)?;
            page.objects.push(self.plan_object(name, object, bytes.clone(), false)?);
        }
        self.response.ranges.push(page);
        Ok(self.remaining_rows.is_none())
    }

    fn select_rows(&self, read: &api::RangeRead) -> RowRange {
        let bounds = read.range.as_ref().map(|range| [&*range.prefix, &range.start, &range.end]);
        let created_version = self.record.created_version;
        let range = keys::select_objects(self.group, created_version, bounds.unwrap_or_default());
        let cursor = keys::encode_object(self.group, created_version, &read.cursor);
        match (read.reverse, read.cursor.is_empty()) {
            (_, true) => range,
            (false, false) => range.starting_after(Some(cursor)),
            (true, false) => range.ending_before(cursor),
        }
    }

    /// Reads the rows of the selected payloads.
    fn resolve_parts(&mut self) -> Result<()> {
        let encode = |(slot, _): &(Slot, _)| keys::encode_payload(self.group, *slot);
        let keys: Vec<_> = self.parts.iter().map(encode).collect();
        self.index.prefetch(&[], &keys.iter().map(|key| &**key).collect::<Vec<_>>());
        self.slices.reserve(keys.len());
        for ((slot, range), key) in self.parts.drain(..).zip(&keys) {
            let payload = rows::get_referenced_payload(self.index, key)?;
            self.plan_bytes += size_of_val(&payload.locations[..]) as u64;
            self.slices.push(Slice { slot, payload, range });
        }
        Ok(())
    }

    fn get_object(&self, name: &str) -> Result<Option<ObjectRow>> {
        rows::get_object(self.index, self.group, &self.record, name)
    }

    /// Selects `bytes` of the concatenation of `payloads`, and returns how many of them exist.
    fn add_slices(
        &mut self,
        payloads: impl IntoIterator<Item = (Slot, u32)>,
        bytes: Range<u64>,
    ) -> Result<u64> {
        let (mut position, mut length) = (0, 0);
        for (slot, size) in payloads {
            let clamp = |offset: u64| offset.saturating_sub(position).min(size.into()) as u32;
            let range = clamp(bytes.start)..clamp(bytes.end);
            position += u64::from(size);
            if !range.is_empty() {
                length += range.len() as u64;
                self.parts.push((slot, range));
                self.plan_bytes += size_of::<Slice>() as u64;
            }
        }
        Ok(length)
    }

    fn plan_object(
        &mut self,
        name: String,
        row: ObjectRow,
        bytes: Range<u64>,
        selects_search_fields: bool,
    ) -> Result<api::Object> {
        let mut object = api::Object {
            name,
            kind: Kind::from(row.kind()).into(),
            version: row.version(),
            size: row.size(),
            ..api::Object::default()
        };
        if let Some(ttl) = row.get_ttl() {
            object.ttl_us = ttl.duration_us;
            object.expiry_time_us = ttl.get_expiry_time().map_or(0, |time| time.0);
        }
        match row {
            ObjectRow::Value { metadata, payloads, extensions, .. } => {
                let document = extensions.document;
                let field_size = u64::from(document.size);
                let bytes = match selects_search_fields {
                    true => bytes.start..bytes.end.min(field_size),
                    false => {
                        bytes.start.saturating_add(field_size)..bytes.end.saturating_add(field_size)
                    }
                };
                if selects_search_fields && document.has_disputed_time {
                    let state = self.record.get_search_state();
                    object.write_time_correction_us = state.get_time_correction_us(object.version);
                    object.has_provisional_write_time = state.has_unresolved_time(object.version);
                }
                (object.metadata, object.size) = (metadata, object.size - field_size);
                object.data_length = self.add_slices(payloads.iter(), bytes)?;
            }
            ObjectRow::Trace(trace) => {
                object.trace_length = trace.length;
                object.trace_start_offset = trace.extension.start_offset;
            }
        }
        let entries = object.metadata.iter();
        let entry_bytes: usize =
            entries.map(|(key, value)| METADATA_ENTRY_BYTES + key.len() + value.len()).sum();
        let map_bytes = if entry_bytes > 0 { METADATA_MAP_BYTES + entry_bytes } else { 0 };
        self.plan_bytes += (size_of::<api::Object>() + object.name.len() + map_bytes) as u64;
        Ok(object)
    }

    /// Returns whether all selected records have been planned.
    fn continue_trace(&mut self, read: &api::TraceRead, trace: TraceRow) -> Result<bool> {
        let start = match read.start {
            Some(Start::Last(count)) => trace.length.saturating_sub(count),
            Some(Start::Offset(offset)) => offset.min(trace.length),
            None => 0,
        };
        let start = start.max(trace.extension.start_offset).min(trace.length);
        let end = start.saturating_add(read.limit.unwrap_or(u64::MAX)).min(trace.length);
        let partial = self.response.traces.pop_if(|_| self.is_resuming);
        let mut result = partial.unwrap_or_else(|| api::Trace {
            name: read.name.clone(),
            version: trace.version,
            created_version: trace.id.version,
            length: trace.length,
            first_offset: start,
            start_offset: trace.extension.start_offset,
            records: Vec::new(),
            record_sizes: Vec::new(),
        });
        let next_offset = start + result.record_sizes.len() as u64;
        let sizes = self.plan_records(trace, next_offset..end)?;
        let is_complete = sizes.is_empty() || next_offset + sizes.len() as u64 >= end;
        // The response also gets one handle for the bytes of each record.
        let record_bytes = size_of::<u32>() + size_of::<bytes::Bytes>();
        self.plan_bytes += (read.name.len() + sizes.len() * record_bytes) as u64;
        result.record_sizes.extend(sizes);
        self.response.traces.push(result);
        Ok(is_complete)
    }

    /// Selects the first records at `offsets`, which exist, and returns their sizes.
    fn plan_records(&mut self, trace: TraceRow, offsets: Range<u64>) -> Result<Vec<u32>> {
        let mut record_sizes = Vec::new();
        if offsets.is_empty() {
            return Ok(record_sizes);
        }
        for (chunk_end, chunk) in self.list_chunks(trace, &offsets)? {
            let record_count = chunk.record_sizes.len() as u64;
            let chunk_start = chunk_end.saturating_sub(record_count);
            let clamp = |offset: u64| offset.saturating_sub(chunk_start).min(record_count) as usize;
            let (skipped, selected) =
                chunk.record_sizes[..clamp(offsets.end)].split_at(clamp(offsets.start));
            let first_byte = chunk.count_trimmed_bytes() + sum_sizes(skipped);
            self.add_slices(chunk.payloads, first_byte..first_byte + sum_sizes(selected))?;
            record_sizes.extend(selected);
        }
        Ok(record_sizes)
    }

    /// Reads consecutive chunks that cover `offsets`, in order and with their end offsets. It stops
    /// after [`STEP_CHUNK_COUNT`] of them.
    fn list_chunks(&self, trace: TraceRow, offsets: &Range<u64>) -> Result<Vec<(u64, ChunkRow)>> {
        let encode_prefix = || keys::encode_trace(self.group, trace.id);
        if trace.length - offsets.start <= MAX_POINT_READ_DISTANCE {
            // A chunk is keyed by its end, which is the start of the next one.
            let mut chunks = vec![(trace.length, trace.tail)];
            while let Some((end, chunk)) = chunks.last()
                && let start = end.saturating_sub(chunk.record_sizes.len() as u64)
                && start > offsets.start
            {
                let key = encode_prefix().with_integer(start);
                let create_error =
                    || StorageError::Invariant(format!("the chunk {key:?} is absent or empty"));
                // An empty chunk would be its own predecessor.
                let chunk = get_row::<ChunkRow>(self.index, &key)?
                    .filter(|chunk| !chunk.record_sizes.is_empty());
                chunks.push((start, chunk.ok_or_else(create_error)?));
            }
            chunks.reverse();
            return Ok(chunks);
        }
        // The first key above an offset holds that record.
        let (prefix, mut chunks) = (encode_prefix(), Vec::new());
        let (prefix_length, start) = (prefix.len(), prefix.clone().with_integer(offsets.start + 1));
        for row in prefix.into_prefix_range().starting_at(start).scan(self.index) {
            let (key, value) = row?;
            let chunk_end = keys::decode_chunk_end(&key, prefix_length)?;
            chunks.push((chunk_end, codec::decode(&value)?));
            if chunk_end >= offsets.end || chunks.len() == STEP_CHUNK_COUNT {
                return Ok(chunks);
            }
        }
        chunks.push((trace.length, trace.tail));
        Ok(chunks)
    }
}
