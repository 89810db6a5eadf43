//! Removal of the oldest records of a trace. The remaining records keep their offsets.
//!
//! A trim raises the start offset in the object row, which hides the records at once, and cuts the
//! one chunk that holds that offset. It removes a bounded number of the earlier chunks itself, and
//! queues the others for `CollectGarbage`. They count in the sizes until they are collected.
//!
//! Invariant: the first chunk that ends above the start offset begins at it. Its first payload may
//! begin with bytes of trimmed records, until erasure replaces it; see `trimmed_payloads`.

use serde::{Deserialize, Serialize};
use tiermem_proto::GroupKey;
use tiermem_proto::codec::{self, is_default};
use tiermem_storage::{Result, StorageError};

use crate::GroupRecord;
use crate::counter::Counter;
use crate::keys::{self, Key, RowRange};
use crate::rows::{ChunkRow, Garbage, GarbageKind, ObjectRow, TraceRow, get_row, sum_sizes};
use crate::writer::Writer;

/// The records that a trim keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrimBound {
    /// Those from this offset on. An offset above the length keeps none.
    BeforeOffset(u64),
    /// This many of the newest.
    KeepLast(u64),
}

/// The fields that the row of a trace has gained since format 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct TraceExtension {
    /// The offset of the oldest record that has not been trimmed.
    #[serde(rename = "s", skip_serializing_if = "is_default")]
    pub start_offset: u64,
    /// It needs cluster version 8.
    #[serde(rename = "t", skip_serializing_if = "is_default")]
    pub ttl: Option<crate::object_ttls::ObjectTtl>,
}

impl TraceRow {
    /// The start offset after a trim to `bound`. It never decreases.
    pub fn resolve_trim(&self, bound: TrimBound) -> u64 {
        let offset = match bound {
            TrimBound::BeforeOffset(offset) => offset.min(self.length),
            TrimBound::KeepLast(record_count) => self.length.saturating_sub(record_count),
        };
        offset.max(self.extension.start_offset)
    }
}

impl ChunkRow {
    /// The bytes of trimmed records that precede the first record in the payloads.
    pub fn count_trimmed_bytes(&self) -> u64 {
        let payload_bytes: u64 = self.payloads.iter().map(|(_, size)| u64::from(*size)).sum();
        payload_bytes.saturating_sub(sum_sizes(&self.record_sizes))
    }

    /// Keeps the last `kept_count` records. Returns the others, with the payloads that only they use.
    fn split_off_front(&mut self, kept_count: u64) -> Self {
        let removed_count = (self.record_sizes.len() as u64).saturating_sub(kept_count) as usize;
        let record_sizes = self.record_sizes.drain(..removed_count).collect();
        let (trimmed_bytes, mut end_position) = (self.count_trimmed_bytes(), 0);
        let is_unused = |(_, size): &&(_, u32)| {
            end_position += u64::from(*size);
            end_position <= trimmed_bytes
        };
        let payload_count = self.payloads.iter().take_while(is_unused).count();
        Self { record_sizes, payloads: self.payloads.drain(..payload_count).collect() }
    }
}

impl Writer<'_> {
    /// Trims `trace`, which is stored under `object`, to a higher `start_offset`. The caller writes
    /// `trace` and `record`.
    pub fn trim_trace(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        (object, trace): (&Key, &mut TraceRow),
        start_offset: u64,
    ) -> Result<()> {
        let prefix = keys::encode_trace(group, trace.id);
        let encode_key_above = |offset: u64| prefix.clone().with_integer(offset).into_successor();
        let removed = if trace.length - start_offset <= trace.tail.record_sizes.len() as u64 {
            trace.tail.split_off_front(trace.length - start_offset)
        } else {
            let later =
                prefix.clone().into_prefix_range().starting_at(encode_key_above(start_offset));
            let (key, value) = self.read_rows(&later, 1)?.pop().ok_or_else(|| {
                StorageError::Invariant(format!("no chunk of {prefix:?} has offset {start_offset}"))
            })?;
            let mut chunk: ChunkRow = codec::decode(&value)?;
            let chunk_end = keys::decode_chunk_end(&key, prefix.len())?;
            let removed = chunk.split_off_front(chunk_end - start_offset);
            self.put(&Key::from(&key), &chunk);
            removed
        };
        self.release_records(group, record, trace, &removed)?;
        let start = encode_key_above(trace.extension.start_offset);
        let mut rows = RowRange { start, end: encode_key_above(start_offset) };
        trace.extension.start_offset = start_offset;
        if !self.remove_chunks(group, record, trace, &mut rows)? {
            let kind = GarbageKind::TrimmedChunks { group: group.clone(), object: object.clone() };
            self.queue_garbage(&Garbage { kind, rows });
        }
        Ok(())
    }

    /// Continues a queued trim of the trace `object`, and returns whether it is complete. The
    /// deletion of the trace or of its group removes all chunks itself.
    pub fn collect_trimmed_chunks(
        &mut self,
        group: &GroupKey,
        object: &Key,
        rows: &mut RowRange,
    ) -> Result<bool> {
        let Some(ObjectRow::Trace(mut trace)) = get_row(&self.rows, object)? else {
            return Ok(true);
        };
        let is_live = |record: &GroupRecord| {
            record.created_version <= trace.id.version
                && rows.end.starts_with(&keys::encode_trace(group, trace.id))
        };
        let Some(mut record) = self.get_group(group)?.filter(is_live) else { return Ok(true) };
        let is_complete = self.remove_chunks(group, &mut record, &mut trace, rows)?;
        self.put(object, &ObjectRow::Trace(trace));
        self.put_group(group, &record, record.get_index_entries());
        Ok(is_complete)
    }

    /// Removes the chunks in `rows` within the row budget. Returns whether none is left; otherwise
    /// `rows` is the remainder.
    fn remove_chunks(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        trace: &mut TraceRow,
        rows: &mut RowRange,
    ) -> Result<bool> {
        for (key, value) in self.read_rows(rows, self.row_budget + 1)? {
            if self.row_budget == 0 {
                rows.start = Key::from(&key);
                return Ok(false);
            }
            self.row_budget -= 1;
            self.delete(&key);
            self.release_records(group, record, trace, &codec::decode(&value)?)?;
        }
        Ok(true)
    }

    fn release_records(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        trace: &mut TraceRow,
        chunk: &ChunkRow,
    ) -> Result<()> {
        let record_bytes = sum_sizes(&chunk.record_sizes);
        trace.size.decrease(record_bytes)?;
        record.logical_bytes.decrease(record_bytes)?;
        record.subtract_totals(self.remove_chunk_payloads(group, chunk)?)
    }
}
