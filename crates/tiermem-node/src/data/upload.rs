//! Cuts the data of a commit into payloads and writes their copies, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tiermem_admission::{BULK_STEP_BYTES, Permit, Resource, get_deadline, run_with_deadline};
use tiermem_holder::{InlineReservation, Pin, is_cacheable, select_lifetime};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::digest::{ContentDigest, ValueHasher};
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::limits::{self, MAX_PAYLOAD_BYTES};
use tiermem_proto::{Error, ErrorKind, GroupKey, Location, Result, api, codec};
use tiermem_replica::Shard;
use tiermem_shard::{NewPayload, ObjectKind, WriteOutcome, accounting, query};
use tiermem_storage::Payload;
use tiermem_storage::segment::SegmentWrite;

use super::caller::{Caller, TenantScope};
use super::commit::{self, PreparedCommit};
use super::commit_permit::CommitPermit;
use super::operation_order::{ValueOrder, sort_operations};
use super::subtask::Subtask;
use crate::node::Node;
use crate::quota::{CommitQuota, QuotaReservation};

/// Smaller than for values, because a read of the newest records fetches whole payloads.
const TRACE_PAYLOAD_BYTES: usize = 256 << 10;
const BATCH_BYTES: usize = BULK_STEP_BYTES as usize;
const MAX_BATCHES_IN_FLIGHT: usize = 16;
/// Bounds the size of the Raft entry.
const MAX_PAYLOAD_COUNT: u64 = 65_536;
/// Bounds what one commit writes through to DRAM.
const MAX_CACHED_BYTES: usize = 8 << 20;
/// An upload that receives nothing for this long stops holding its segments, because compaction and
/// erasure wait for them. Its commit then fails without effect.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// A put or an append.
pub(super) struct Value {
    pub kind: ObjectKind,
    pub size: u64,
    pub record_sizes: Vec<u32>,
    pub payloads: Vec<NewPayload>,
}

/// Payloads that are written together, with the index of the value that each belongs to.
#[derive(Default)]
struct Batch {
    owners: Vec<usize>,
    writes: Vec<SegmentWrite>,
    size: usize,
}

type WrittenBatch = (Batch, Result<Vec<Vec<Location>>>);

/// A commit that is receiving its data. Dropping it before `finish` has no effect.
pub struct CommitUpload {
    node: Arc<Node>,
    shard: Arc<Shard>,
    group: GroupKey,
    /// Without an ID of the client, `finish` issues one, so that it cannot expire during the upload.
    request_id: Option<api::RequestId>,
    scope: TenantScope,
    /// One for each of `values`.
    hashers: Vec<ValueHasher>,
    /// The request, without its data and its ID.
    header: api::CommitRequest,
    operation_count: u64,
    payload_count: u64,
    /// The puts, then the appends.
    values: Vec<Value>,
    /// Received bytes that have not been cut into payloads, with the index of their value.
    received: VecDeque<(usize, Bytes)>,
    received_bytes: usize,
    batch: Batch,
    /// The running writes, with their buffers.
    in_flight: VecDeque<(Subtask<WrittenBatch>, Option<Permit>)>,
    cached: Vec<Payload>,
    cached_bytes: usize,
    inline_reservation: Option<InlineReservation>,
    pin: Option<Arc<Pin>>,
    quota: Option<CommitQuota>,
    quota_reservation: Option<QuotaReservation>,
    permit: CommitPermit,
    /// The failure of a write, which ends the commit unless an earlier attempt has a result.
    deferred_error: Option<Error>,
}

impl CommitUpload {
    pub(crate) fn begin(
        node: Arc<Node>,
        caller: Caller<'_>,
        request: &api::CommitRequest,
    ) -> Result<Self> {
        limits::validate_commit(request)?;
        let (tenant, scope) = (caller.tenant, TenantScope::resolve(&node, caller)?);
        let group = GroupKey::new(tenant, &request.namespace, &request.group);
        let shard = node.replicas.find_led_shard(&group)?;
        let mut upload = Self {
            request_id: None,
            shard,
            scope,
            hashers: Vec::with_capacity(request.puts.len() + request.appends.len()),
            permit: CommitPermit::new(tenant, request),
            quota: CommitQuota::find(&node, tenant),
            quota_reservation: None,
            node,
            group,
            header: api::CommitRequest { request_id: None, ..request.clone() },
            operation_count: limits::count_operations(request),
            payload_count: 0,
            values: Vec::new(),
            received: VecDeque::new(),
            received_bytes: 0,
            batch: Batch::default(),
            in_flight: VecDeque::new(),
            cached: Vec::new(),
            cached_bytes: 0,
            inline_reservation: None,
            pin: None,
            deferred_error: None,
        };
        request.request_id.map(|id| upload.replace_request_id(id)).transpose()?;
        for index in 0..request.puts.len() {
            let data = std::mem::take(&mut upload.header.puts[index].data);
            upload.add_value(request.puts[index].kind().into());
            upload.receive(index, data);
        }
        for index in 0..request.appends.len() {
            let records = std::mem::take(&mut upload.header.appends[index].records);
            upload.add_value(ObjectKind::Trace);
            upload.receive_records(request.puts.len() + index, records);
        }
        Ok(upload)
    }

    /// Admits a commit whose whole request has arrived.
    pub(crate) async fn admit_call(&mut self) -> Result<()> {
        self.permit.admit_call(&self.node.store.admission, self.operation_count).await
    }

    /// Admits a commit whose data follows in a stream.
    pub(crate) fn admit_stream(mut self) -> Result<Self> {
        self.permit.admit_stream(&self.node.store.admission).map(|()| self)
    }

    fn add_value(&mut self, kind: ObjectKind) {
        self.hashers.push(ValueHasher::default());
        self.values.push(Value { kind, size: 0, record_sizes: Vec::new(), payloads: Vec::new() });
    }

    fn receive(&mut self, value_index: usize, data: Bytes) {
        self.values[value_index].size += data.len() as u64;
        self.hashers[value_index].add_data(&data);
        self.received_bytes += data.len();
        if let Some(pin) = &self.pin {
            pin.expire_after(IDLE_TIMEOUT);
        }
        if !data.is_empty() {
            self.received.push_back((value_index, data));
        }
    }

    fn receive_records(&mut self, value_index: usize, records: Vec<Bytes>) {
        for record in records {
            self.values[value_index].record_sizes.push(record.len() as u32);
            self.hashers[value_index].start_record(record.len() as u32);
            self.receive(value_index, record);
        }
    }

    /// Handles a `CommitPart.PutData`.
    pub async fn add_put_data(&mut self, put_index: u32, data: Bytes) -> Result<()> {
        let index = put_index as usize;
        let put = get_operation(&self.header.puts, "put_index", index)?;
        limits::validate_object_size(&put.name, self.values[index].size + data.len() as u64)?;
        if is_planted(Bug::PartDependentDigest) {
            self.hashers[index].start_record(data.len() as u32);
        }
        self.receive(index, data);
        self.write_received_data().await
    }

    /// Handles a `CommitPart.AppendRecords`.
    pub async fn add_records(&mut self, append_index: u32, records: Vec<Bytes>) -> Result<()> {
        let append = get_operation(&self.header.appends, "append_index", append_index as usize)?;
        for record in &records {
            limits::validate_record_size(&append.name, record.len() as u64)?;
        }
        let index = self.header.puts.len() + append_index as usize;
        // An append without records has already been counted once.
        let counted = usize::from(self.values[index].record_sizes.is_empty());
        self.operation_count += records.len().saturating_sub(counted) as u64;
        limits::validate_operation_count(self.operation_count)?;
        self.receive_records(index, records);
        self.write_received_data().await
    }

    /// Handles a `CommitPart.new_request_id`.
    pub fn replace_request_id(&mut self, request_id: api::RequestId) -> Result<()> {
        self.request_id =
            Some(commit::resolve_request_id(&self.node, &self.shard, Some(request_id))?);
        Ok(())
    }

    /// Makes the remaining payloads durable, unless the entry carries them, and commits.
    pub async fn finish(mut self) -> Result<api::CommitResponse> {
        let request = commit::resolve_request_id(&self.node, &self.shard, self.request_id)?;
        let unsorted_digest = ContentDigest::of_commit(&self.header, &self.hashers);
        let may_sort = self.node.member.get_map().extension.cluster_version >= ClusterVersion::V5;
        let order = may_sort.then(|| sort_operations(&mut self.header));
        let digest = order.as_ref().map_or(unsorted_digest, |order| {
            order.sort_values(&mut self.hashers);
            ContentDigest::of_commit(&self.header, &self.hashers)
        });
        let (node, shard, group) = (self.node.clone(), self.shard.clone(), self.group.clone());
        let scope = self.scope;
        let result = self.commit_values(request, digest, order.as_ref()).await;
        let Some(order) = order.filter(|_| digest != unsorted_digest) else { return result };
        // An attempt before cluster version 5 has stored its result in the order of the request.
        let find_unsorted_result = || {
            let key = scope.convert_request_id(request, group.as_bytes());
            let rows = shard.take_snapshot().rows;
            node.member.check_index(query::get_request_result(&rows, key, Some(unsorted_digest)))
        };
        let converted = result.clone().map(|response| order.convert_response(response));
        let may_differ = match (&result, &converted) {
            (Ok(sorted), Ok(converted)) => sorted != converted,
            _ => result.is_err_and(|error| error.detail.recorded),
        };
        match may_differ.then(find_unsorted_result) {
            Some(Ok(Some(WriteOutcome::Duplicate(receipt)))) => {
                Ok(commit::convert_receipt(receipt))
            }
            Some(Ok(Some(WriteOutcome::Refused(error))))
                if error.kind() != ErrorKind::InvalidArgument =>
            {
                Err(error)
            }
            Some(Err(error)) => {
                Err(Error::new(ErrorKind::OutcomeUnknown, error.message).with_request_id(request))
            }
            _ => converted,
        }
    }

    /// `order` is that of the header, if it has been sorted.
    async fn commit_values(
        mut self,
        request: api::RequestId,
        digest: ContentDigest,
        order: Option<&ValueOrder>,
    ) -> Result<api::CommitResponse> {
        let scope = self.scope;
        reach_failpoint(self.node.member.id, "Commit.before_copies").await;
        if let Err(error) = self.write_remaining_payloads().await {
            let key = scope.convert_request_id(request, self.group.as_bytes());
            let guard = scope.create_guard(digest);
            return commit::resolve_failure(&self.node, &self.shard, key, guard, error);
        }
        if let Some(order) = order {
            order.sort_values(&mut self.values);
        }
        let counting = match self.quota.take() {
            Some(quota) => Some((quota, self.group.clone(), self.measure_commit()?)),
            None => None,
        };
        let Self { node, shard, group, header, values, cached, pin: _pin, permit, .. } = self;
        reach_failpoint(node.member.id, "Commit.after_copies").await;
        let commit = PreparedCommit { group, request, scope, digest, header, values, cached };
        let result = match counting {
            None => commit.run(&node, &shard).await,
            Some((quota, group, bytes)) => {
                // Boxed, so that a commit without a quota does not carry the state twice.
                let commit = Box::pin(commit.run(&node, &shard));
                quota.count_commit(&node, &shard, (&group, bytes), commit).await
            }
        };
        result.inspect(|_| permit.finish_call())
    }

    /// The most that the commit, as received so far, can add to the stored bytes of its tenant.
    fn measure_commit(&self) -> Result<u64> {
        let Self { node, group, header, values, .. } = self;
        if limits::is_deletion(header) {
            return Ok(0);
        }
        let mut bytes: u64 = values.iter().map(|value| value.size).sum();
        for put in &header.puts {
            bytes += accounting::measure_value(group, put.name.len(), &put.metadata);
        }
        for (append, value) in header.appends.iter().zip(&values[header.puts.len()..]) {
            let record_count = value.record_sizes.len() as u64;
            bytes += accounting::measure_trace(group, append.name.len(), record_count);
        }
        let rows = self.shard.take_snapshot().rows;
        Ok(bytes + node.member.check_index(accounting::measure_creation(&rows, group))?)
    }

    fn check_quota(&self) -> Result<()> {
        let Some(quota) = &self.quota else { return Ok(()) };
        quota.check_space(&self.node, self.measure_commit()?)
    }

    /// A failure ends the stream, unless its request ID has a result. Only the digest of the whole
    /// stream tells whether that result is the answer, so the remaining data is then only hashed.
    async fn write_received_data(&mut self) -> Result<()> {
        if self.deferred_error.is_some() {
            self.received.clear();
            return Ok(());
        }
        let result = match self.check_quota() {
            Ok(()) => self.cut_payloads(MAX_PAYLOAD_BYTES).await,
            refusal => refusal,
        };
        let Err(error) = result else { return Ok(()) };
        self.deferred_error = Some(error.clone());
        let Some(request_id) = self.request_id else { return Err(error) };
        let key = self.scope.convert_request_id(request_id, self.group.as_bytes());
        let result = query::get_request_result(&self.shard.take_snapshot().rows, key, None);
        self.node.member.check_index(result)?.map(drop).ok_or(error)
    }

    async fn write_remaining_payloads(&mut self) -> Result<()> {
        self.deferred_error.take().map_or(Ok(()), Err)?;
        if let Some(quota) = &self.quota {
            self.quota_reservation = Some(quota.reserve_space(&self.node, self.measure_commit()?)?);
        }
        self.cut_payloads(1).await?;
        if self.permit.is_bulk_work() && self.batch.size > 0 {
            self.start_batch().await?;
        }
        // A deletion may leave a marker without a value, unless the device itself is full.
        let is_exempt = limits::is_deletion(&self.header)
            || (limits::has_deletions(&self.header)
                && !self.node.store.segments.is_limited_by_device());
        let row_bytes = prost::Message::encoded_len(&self.header) as u64;
        if !is_exempt && row_bytes > self.values.iter().map(|value| value.size).sum() {
            let release_call = || self.permit.release_call();
            self.node.store.wait_for_row_space(&self.shard, row_bytes, release_call).await?;
        }
        let last = std::mem::take(&mut self.batch);
        if self.in_flight.is_empty() {
            self.inline_reservation =
                self.node.store.reserve_inline_bytes(&self.shard, last.size as u64)?;
        }
        if self.inline_reservation.is_some() {
            let locations = vec![Vec::new(); last.writes.len()];
            return self.record_batch((last, Ok(locations)));
        }
        let last = write_batch(&self.node, &self.shard, last, || self.permit.release_call()).await;
        while !self.in_flight.is_empty() {
            self.complete_oldest_batch().await?;
        }
        self.record_batch(last)
    }

    /// Cuts payloads while at least `min_received_bytes` are waiting.
    async fn cut_payloads(&mut self, min_received_bytes: usize) -> Result<()> {
        while self.received_bytes >= min_received_bytes {
            self.payload_count += 1;
            limits::check_limit(
                "the payload count of the commit",
                self.payload_count,
                MAX_PAYLOAD_COUNT,
            )?;
            let (owner, data) = self.take_payload_bytes();
            let (id, checksum) =
                (self.node.store.allocate_payload_id(), codec::compute_checksum(&data));
            let lifetime = select_lifetime(self.values[owner].kind);
            self.batch.size += data.len();
            self.batch.owners.push(owner);
            let payload = Payload { id, checksum, data };
            self.batch.writes.push(SegmentWrite { group: self.group.clone(), lifetime, payload });
            if self.batch.size >= BATCH_BYTES {
                self.start_batch().await?;
            }
        }
        Ok(())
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

    /// Without a buffer it waits for the write, so that the commit receives no further data meanwhile.
    async fn start_batch(&mut self) -> Result<()> {
        let (flow, cost) = (self.permit.flow, self.batch.size as u64);
        let buffer = self.node.store.admission.try_admit_buffer(flow, cost);
        let max_in_flight_count = if buffer.is_some() { MAX_BATCHES_IN_FLIGHT } else { 0 };
        let pin = self.pin.get_or_insert_with(|| Arc::new(Pin::new(&self.node.store, []))).clone();
        pin.expire_after(IDLE_TIMEOUT);
        let (node, shard) = (self.node.clone(), self.shard.clone());
        let batch = std::mem::take(&mut self.batch);
        let write = Subtask::spawn(
            &self.node.member.tasks,
            run_with_deadline(get_deadline(), async move {
                let permit = node.store.admission.admit_step(Resource::Bulk, flow, cost).await;
                let written = permit.run_work(write_batch(&node, &shard, batch, || ())).await;
                pin.add(written.1.iter().flatten().flatten());
                written
            }),
        );
        self.in_flight.push_back((write, buffer));
        while self.in_flight.len() > max_in_flight_count {
            self.complete_oldest_batch().await?;
        }
        Ok(())
    }

    async fn complete_oldest_batch(&mut self) -> Result<()> {
        if is_planted(Bug::ReorderedUpload) {
            self.in_flight.make_contiguous().reverse();
        }
        let Some((write, _buffer)) = self.in_flight.pop_front() else { return Ok(()) };
        self.record_batch(write.join().await?)
    }

    fn record_batch(&mut self, (batch, locations): WrittenBatch) -> Result<()> {
        for ((owner, write), locations) in
            batch.owners.into_iter().zip(batch.writes).zip(locations?)
        {
            let (value, payload) = (&mut self.values[owner], write.payload);
            let (id, checksum, size) = (payload.id, payload.checksum, payload.data.len() as u32);
            let inline_data = locations.is_empty().then(|| payload.data.clone());
            value.payloads.push(NewPayload { id, size, checksum, locations, inline_data });
            if self.cached_bytes < MAX_CACHED_BYTES && is_cacheable(value.kind, size) {
                self.cached_bytes += payload.data.len();
                self.cached.push(payload);
            }
        }
        Ok(())
    }
}

async fn write_batch(
    node: &Arc<Node>,
    shard: &Arc<Shard>,
    batch: Batch,
    before_space_wait: impl FnOnce(),
) -> WrittenBatch {
    let locations = match batch.writes.is_empty() {
        true => Ok(Vec::new()),
        false => node.store.write_copies(shard, &batch.writes, before_space_wait).await,
    };
    (batch, locations)
}

fn get_operation<'a, T>(operations: &'a [T], field: &str, index: usize) -> Result<&'a T> {
    operations.get(index).ok_or_else(|| {
        let count = operations.len();
        Error::invalid_argument(format!("{field} is {index}, but the header has {count} of them"))
    })
}
