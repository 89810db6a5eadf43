//! Hashes the data of a commit, cuts it into payloads and compresses them, without I/O.

use std::collections::VecDeque;

use bytes::Bytes;
use tiermem_admission::{BULK_STEP_BYTES, FlowId};
use tiermem_holder::{PayloadStore, is_cacheable, select_lifetime};
use tiermem_proto::digest::{ContentDigest, ValueHasher};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::limits::{self, MAX_PAYLOAD_BYTES};
use tiermem_proto::{Location, Result, api, codec};
use tiermem_search::EncodedDocument;
use tiermem_shard::search::NewDocument;
use tiermem_shard::{NewPayload, ObjectKind};
use tiermem_storage::Payload;
use tiermem_storage::segment::SegmentWrite;

use super::CommitTarget;
use super::operation_order::ValueOrder;
use crate::data::read::search::{assign_write_times, encode_search_fields};

/// Smaller than for values, because a read of the newest records fetches whole payloads.
const TRACE_PAYLOAD_BYTES: usize = 256 << 10;
const BATCH_BYTES: usize = BULK_STEP_BYTES as usize;
/// Bounds the size of the Raft entry.
const MAX_PAYLOAD_COUNT: u64 = 65_536;
/// Bounds what one commit writes through to DRAM.
const MAX_CACHED_BYTES: usize = 8 << 20;
/// The tag and the varint of `SearchFields.write_time_us`, for a time between the years 1988 and 4252.
const WRITE_TIME_BYTES: u64 = 9;

/// A put or an append.
pub(in crate::data) struct Value {
    pub kind: ObjectKind,
    pub size: u64,
    pub record_sizes: Vec<u32>,
    pub payloads: Vec<NewPayload>,
    pub document: Option<NewDocument>,
}

/// Payloads that are written together, with the index of the value that each belongs to.
#[derive(Default)]
pub(super) struct Batch {
    owners: Vec<usize>,
    pub writes: Vec<SegmentWrite>,
    /// One for each of `writes`, once they have been compressed.
    uncompressed_sizes: Vec<Option<u32>>,
    pub size_bytes: usize,
}

impl Batch {
    /// Converts `writes` and `size_bytes` to stored bytes. It must precede any write of the batch.
    pub async fn compress_payloads(&mut self, store: &PayloadStore) -> Result<()> {
        let payloads = self.writes.iter_mut().map(|write| &mut write.payload).collect();
        self.uncompressed_sizes = store.compress_payloads(payloads).await?;
        self.size_bytes = self.writes.iter().map(|write| write.payload.data.len()).sum();
        Ok(())
    }
}

/// The data of one commit.
#[derive(Default)]
pub(in crate::data) struct Values {
    /// The puts, then the appends.
    values: Vec<Value>,
    /// One for each of `values`.
    hashers: Vec<ValueHasher>,
    /// Received bytes that have not been cut into payloads, with the index of their value.
    received: VecDeque<(usize, Bytes)>,
    received_bytes: usize,
    payload_count: u64,
    /// The payloads that have been cut and not taken yet.
    batch: Batch,
    /// The payloads to write through to DRAM.
    cached: Vec<Payload>,
    cached_bytes: usize,
    /// The search fields of a stream that wait for the time of its end, in the order of their puts.
    deferred_documents: Vec<EncodedDocument>,
    /// The indexes of their values.
    deferred_indexes: Vec<usize>,
    /// The write time of the documents, if the clocks disagree.
    pub(super) disputed_time: Option<Box<tiermem_proto::DisputedTime>>,
}

impl Values {
    /// Moves the data out of `request`, and normalizes its attributes. With `is_stream`, search fields
    /// that need the current time wait for [`Self::queue_deferred_documents`].
    pub(super) async fn take_from_request(
        target: &CommitTarget,
        tenant: &str,
        request: &mut api::CommitRequest,
        is_stream: bool,
    ) -> Result<Self> {
        let (mut documents, mut disputed_time) = (Vec::new(), None);
        if request.puts.iter().any(|put| put.search.is_some()) {
            let (node, flow) = (&target.node, FlowId::of_tenant(tenant));
            documents = Box::pin(encode_search_fields(node, flow, request)).await?;
            if !is_stream {
                disputed_time = Box::pin(assign_write_times(node, &mut documents)).await?;
            }
        }
        let defers_documents = documents.iter().any(|document| !document.has_write_time);
        let mut documents = documents.into_iter();
        let value_count = request.puts.len() + request.appends.len();
        let mut values =
            Self { hashers: Vec::with_capacity(value_count), disputed_time, ..Self::default() };
        for put in &mut request.puts {
            let index = values.add_value(put.kind().into());
            if let Some(encoded) = put.search.as_ref().and_then(|_| documents.next()) {
                values.values[index].document = Some(encoded.document);
                if defers_documents {
                    values.values[index].size += encoded.data.len() as u64;
                    values.deferred_documents.push(encoded);
                    values.deferred_indexes.push(index);
                } else {
                    values.queue_bytes(index, encoded.data);
                }
            }
            values.add_bytes(index, std::mem::take(&mut put.data));
        }
        for append in &mut request.appends {
            let index = values.add_value(ObjectKind::Trace);
            values.add_records(index, std::mem::take(&mut append.records));
        }
        Ok(values)
    }

    /// Whether search fields wait for [`Self::queue_deferred_documents`].
    pub(super) fn has_deferred_documents(&self) -> bool {
        !self.deferred_documents.is_empty()
    }

    /// Gives the current time to the deferred search fields, and queues them. All received bytes must
    /// have been cut, so that the fields of each value become one further payload.
    pub(super) async fn queue_deferred_documents(&mut self, target: &CommitTarget) -> Result<()> {
        assert!(self.received.is_empty(), "received_bytes={}", self.received_bytes);
        let mut documents = std::mem::take(&mut self.deferred_documents);
        self.disputed_time = assign_write_times(&target.node, &mut documents).await?;
        for (index, encoded) in self.deferred_indexes.clone().into_iter().zip(documents) {
            let value = &mut self.values[index];
            let undated = value.document.replace(encoded.document);
            value.size -= undated.map_or(0, |document| u64::from(document.shape.size));
            self.queue_bytes(index, encoded.data);
        }
        Ok(())
    }

    /// Makes the payload with the deferred search fields the first of each such value. All batches
    /// must have been recorded.
    pub(super) fn prepend_deferred_payloads(&mut self) {
        for index in std::mem::take(&mut self.deferred_indexes) {
            self.values[index].payloads.rotate_right(1);
        }
    }

    /// The puts, then the appends.
    pub fn as_slice(&self) -> &[Value] {
        &self.values
    }

    /// The size of the value with `index`, including the write time that its search fields still lack.
    pub fn measure_with_write_time(&self, index: usize) -> u64 {
        let lacks_write_time = (self.deferred_indexes.binary_search(&index))
            .is_ok_and(|position| !self.deferred_documents[position].has_write_time);
        self.values[index].size + if lacks_write_time { WRITE_TIME_BYTES } else { 0 }
    }

    /// The stored size of the payloads of all recorded batches.
    pub(super) fn sum_recorded_bytes(&self) -> u64 {
        let payloads = self.values.iter().flat_map(|value| &value.payloads);
        payloads.map(|payload| u64::from(payload.size)).sum()
    }

    /// Returns the values, and the payloads to write through to DRAM.
    pub(super) fn into_parts(self) -> (Vec<Value>, Vec<Payload>) {
        (self.values, self.cached)
    }

    fn add_value(&mut self, kind: ObjectKind) -> usize {
        self.hashers.push(ValueHasher::default());
        self.values.push(Value {
            kind,
            size: 0,
            record_sizes: Vec::new(),
            payloads: Vec::new(),
            document: None,
        });
        self.values.len() - 1
    }

    fn add_bytes(&mut self, value_index: usize, data: Bytes) {
        self.hashers[value_index].add_data(&data);
        self.queue_bytes(value_index, data);
    }

    fn queue_bytes(&mut self, value_index: usize, data: Bytes) {
        self.values[value_index].size += data.len() as u64;
        self.received_bytes += data.len();
        if !data.is_empty() {
            self.received.push_back((value_index, data));
        }
    }

    /// Adds the next part of a streamed put.
    pub fn add_part(&mut self, value_index: usize, data: Bytes) {
        if is_planted(Bug::PartDependentDigest) {
            self.hashers[value_index].start_record(data.len() as u32);
        }
        self.add_bytes(value_index, data);
    }

    pub fn add_records(&mut self, value_index: usize, records: Vec<Bytes>) {
        for record in records {
            self.values[value_index].record_sizes.push(record.len() as u32);
            self.hashers[value_index].start_record(record.len() as u32);
            self.add_bytes(value_index, record);
        }
    }

    /// Drops the bytes that have not been cut into payloads. The digest still covers them.
    pub fn discard_received_bytes(&mut self) {
        self.received.clear();
        self.received_bytes = 0;
    }

    /// `order` is that of `header`, which has just been sorted.
    pub(super) fn compute_digest(
        &mut self,
        header: &api::CommitRequest,
        order: &ValueOrder,
    ) -> ContentDigest {
        order.sort_values(&mut self.hashers);
        ContentDigest::of_commit(header, &self.hashers)
    }

    /// All batches must have been recorded.
    pub(super) fn sort(&mut self, order: &ValueOrder) {
        order.sort_values(&mut self.values);
    }

    /// Cuts payloads while at least `min_received_bytes` are waiting, until they fill a batch.
    pub(super) fn cut_full_batch(
        &mut self,
        CommitTarget { node, group, .. }: &CommitTarget,
        min_received_bytes: usize,
    ) -> Result<Option<Batch>> {
        while self.received_bytes >= min_received_bytes && self.batch.size_bytes < BATCH_BYTES {
            self.payload_count += 1;
            let quantity = "the payload count of the commit";
            limits::check_limit(quantity, self.payload_count, MAX_PAYLOAD_COUNT)?;
            let (owner, data) = self.take_payload_bytes();
            let (id, checksum) = (node.store.allocate_payload_id(), codec::compute_checksum(&data));
            let lifetime = select_lifetime(self.values[owner].kind);
            self.batch.size_bytes += data.len();
            self.batch.owners.push(owner);
            let payload = Payload { id, checksum, data };
            self.batch.writes.push(SegmentWrite { group: group.clone(), lifetime, payload });
        }
        Ok((self.batch.size_bytes >= BATCH_BYTES).then(|| self.take_batch()))
    }

    pub(super) fn take_batch(&mut self) -> Batch {
        std::mem::take(&mut self.batch)
    }

    /// Takes the oldest received bytes that belong to one value and fit into one payload.
    fn take_payload_bytes(&mut self) -> (usize, Bytes) {
        let owner = self.received[0].0;
        let mut free_bytes = match self.values[owner].kind {
            ObjectKind::Trace => TRACE_PAYLOAD_BYTES,
            _ => MAX_PAYLOAD_BYTES,
        };
        let mut parts = Vec::new();
        while free_bytes > 0
            && let Some((_, data)) = self.received.front_mut().filter(|(index, _)| *index == owner)
        {
            let part = data.split_to(free_bytes.min(data.len()));
            free_bytes -= part.len();
            parts.push(part);
            self.received.pop_front_if(|(_, data)| data.is_empty());
        }
        let data = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
        self.received_bytes -= data.len();
        (owner, data)
    }

    /// Adds the payloads of `batch` to their values. Batches must be recorded in order.
    pub(super) fn record_batch(&mut self, batch: Batch, locations: Vec<Vec<Location>>) {
        let mut uncompressed_sizes = batch.uncompressed_sizes.into_iter();
        for ((owner, write), locations) in batch.owners.into_iter().zip(batch.writes).zip(locations)
        {
            let (value, payload) = (&mut self.values[owner], write.payload);
            let (id, checksum, size) = (payload.id, payload.checksum, payload.data.len() as u32);
            let inline_data = locations.is_empty().then(|| payload.data.clone());
            let uncompressed_size = uncompressed_sizes.next().flatten();
            value.payloads.push(NewPayload {
                id,
                size,
                checksum,
                locations,
                inline_data,
                uncompressed_size,
            });
            if self.cached_bytes < MAX_CACHED_BYTES && is_cacheable(value.kind, size) {
                self.cached_bytes += payload.data.len();
                self.cached.push(payload);
            }
        }
    }
}
