//! Resolution of a read to byte ranges of payloads.

use std::ops::Range;

use tiermem_proto::api::trace_read::Start;
use tiermem_proto::{Error, GroupKey, Kind, api, codec, limits};
use tiermem_storage::index::{IndexRead, Rows};
use tiermem_storage::{Result, StorageError};

use crate::query::get_group;
use crate::rows::{self, ChunkRow, ObjectRow, TraceRow, get_row, sum_sizes};
use crate::{GroupRecord, PayloadRecord, Slot, keys};

/// A read that starts at most this many records before the end of a trace needs no scan.
const MAX_POINT_READ_DISTANCE: u64 = 64;

/// A part of a payload that a read returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    /// Where to look the payload up again if a copy has gone.
    pub slot: Slot,
    /// The payload.
    pub payload: PayloadRecord,
    /// The returned bytes within the payload; not empty.
    pub range: Range<u32>,
}

/// A read without its bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct ReadPlan {
    /// The group, if it exists.
    pub group: Option<GroupRecord>,
    /// Complete except for `data`, `records`, `streamed` and `tier`.
    pub response: api::ReadResponse,
    /// Their concatenation is all data, in the order `objects`, `ranges`, `traces`.
    pub slices: Vec<Slice>,
}

/// Resolves a validated read. The inner error refuses a trace read of an object of another kind.
pub fn plan_read(
    index: &dyn IndexRead,
    group: &GroupKey,
    request: &api::ReadRequest,
) -> Result<Result<ReadPlan, Error>> {
    let mut response = api::ReadResponse::default();
    let Some(record) = get_group(index, group)? else {
        response.ranges.resize(request.ranges.len(), api::RangeResult::default());
        return Ok(Ok(ReadPlan { group: None, response, slices: Vec::new() }));
    };
    response.version = record.version;
    let trace_names = request.traces.iter().map(|read| &read.name);
    let names = request.objects.iter().map(|read| &read.name).chain(trace_names);
    rows::prefetch_objects(index, group, &record, names);
    let mut planner = Planner { index, group, record, parts: Vec::with_capacity(8) };
    for read in &request.objects {
        if let Some(object) = planner.get_object(&read.name)? {
            let length = if read.metadata_only { 0 } else { read.length.unwrap_or(u64::MAX) };
            let bytes = read.offset..read.offset.saturating_add(length);
            response.objects.push(planner.plan_object(read.name.clone(), object, bytes)?);
        }
    }
    for read in &request.ranges {
        match limits::resolve_page_length(read.limit) {
            Ok(limit) => response.ranges.push(planner.plan_range(read, limit)?),
            Err(error) => return Ok(Err(error)),
        }
    }
    for read in &request.traces {
        match planner.get_object(&read.name)? {
            Some(ObjectRow::Trace(trace)) => response.traces.push(planner.plan_trace(read, trace)?),
            Some(ObjectRow::Value { kind, .. }) => {
                return Ok(Err(Error::invalid_argument(format!(
                    "cannot read records of object {:?}, which has kind {kind} and is not a trace",
                    read.name
                ))));
            }
            None => {}
        }
    }
    let slices = planner.resolve_parts()?;
    Ok(Ok(ReadPlan { group: Some(planner.record), response, slices }))
}

struct Planner<'a> {
    index: &'a dyn IndexRead,
    group: &'a GroupKey,
    record: GroupRecord,
    /// The selected bytes of each payload.
    parts: Vec<(Slot, Range<u32>)>,
}

impl Planner<'_> {
    /// Reads the rows of the selected payloads.
    fn resolve_parts(&self) -> Result<Vec<Slice>> {
        let encode = |(slot, _): &(Slot, _)| keys::encode_payload(self.group, *slot);
        let keys: Vec<_> = self.parts.iter().map(encode).collect();
        self.index.prefetch(&[], &keys.iter().map(|key| &**key).collect::<Vec<_>>());
        let mut slices = Vec::with_capacity(keys.len());
        for ((slot, range), key) in self.parts.iter().cloned().zip(&keys) {
            slices.push(Slice {
                slot,
                payload: rows::get_referenced_payload(self.index, key)?,
                range,
            });
        }
        Ok(slices)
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
            }
        }
        Ok(length)
    }

    fn plan_object(
        &mut self,
        name: String,
        row: ObjectRow,
        bytes: Range<u64>,
    ) -> Result<api::Object> {
        let mut object = api::Object {
            name,
            kind: Kind::from(row.kind()).into(),
            version: row.version(),
            size: row.size(),
            ..api::Object::default()
        };
        match row {
            ObjectRow::Value { metadata, payloads, .. } => {
                object.metadata = metadata;
                object.data_length = self.add_slices(payloads.iter(), bytes)?;
            }
            ObjectRow::Trace(trace) => object.trace_length = trace.length,
        }
        Ok(object)
    }

    fn plan_range(&mut self, read: &api::RangeRead, limit: usize) -> Result<api::RangeResult> {
        let bounds = read.range.as_ref().map(|range| [&*range.prefix, &range.start, &range.end]);
        let range = keys::select_objects(
            self.group,
            self.record.created_version,
            bounds.unwrap_or_default(),
        );
        let cursor = keys::encode_object(self.group, self.record.created_version, &read.cursor);
        let prefix_length = cursor.len() - read.cursor.len();
        let range = match (read.reverse, read.cursor.is_empty()) {
            (_, true) => range,
            (false, false) => range.starting_after(Some(cursor)),
            (true, false) => range.ending_before(cursor),
        };
        let (index, parts) = (self.index, self.record.list_visible_ranges(range).into_iter());
        let rows: Rows<'_> = match read.reverse {
            false => Box::new(parts.flat_map(|part| part.scan(index))),
            true => Box::new(parts.rev().flat_map(|part| part.scan_reverse(index))),
        };
        let bytes = if read.metadata_only { 0..0 } else { 0..u64::MAX };
        let mut result = api::RangeResult::default();
        for row in rows {
            let (key, value) = row?;
            let object = codec::decode(&value)?;
            if self.record.is_object_hidden(&key, &object) {
                continue;
            }
            if result.objects.len() == limit {
                result.next_cursor = result.objects[limit - 1].name.clone();
                break;
            }
            let name = keys::decode_object_name(&key, prefix_length)?;
            result.objects.push(self.plan_object(name, object, bytes.clone())?);
        }
        Ok(result)
    }

    fn plan_trace(&mut self, read: &api::TraceRead, trace: TraceRow) -> Result<api::Trace> {
        let start = match read.start {
            Some(Start::Last(count)) => trace.length.saturating_sub(count),
            Some(Start::Offset(offset)) => offset.min(trace.length),
            None => 0,
        };
        let end = start.saturating_add(read.limit.unwrap_or(u64::MAX)).min(trace.length);
        Ok(api::Trace {
            name: read.name.clone(),
            version: trace.version,
            length: trace.length,
            first_offset: start,
            records: Vec::new(),
            record_sizes: self.plan_records(trace, start..end)?,
        })
    }

    /// Selects the records at `offsets`, which exist, and returns their sizes.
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
            let first_byte = sum_sizes(skipped);
            self.add_slices(chunk.payloads, first_byte..first_byte + sum_sizes(selected))?;
            record_sizes.extend(selected);
        }
        Ok(record_sizes)
    }

    /// Reads consecutive chunks that cover `offsets`, in order and with their end offsets.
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
            if chunk_end >= offsets.end {
                return Ok(chunks);
            }
        }
        chunks.push((trace.length, trace.tail));
        Ok(chunks)
    }
}
