//! Linearizable reads: one confirmed snapshot of the index, then exactly its payload IDs.

pub(super) mod archive_fetch;
mod bulk;
mod early_fetch;
pub(super) mod export;
mod export_spool;
mod inline_source;
mod permits;
pub(super) mod search;
pub(super) mod unconfirmed;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use tiermem_admission::{BULK_STEP_BYTES, FlowId, Resource, SMALL_CALL_BYTES};
use tiermem_holder::{is_cached_on_read, is_only_in_archive};
use tiermem_migration::get_serving_tier;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{AgingTime, Error, GroupKey, PayloadId, Result, api, limits};
use tiermem_replica::Shard;
use tiermem_shard::query::{self, ReadPlan, ReadPlanner, Slice};
use tiermem_shard::{GroupRecord, Slot};
use tiermem_storage::catch_violation;
use tiermem_storage::index::Keyspace;
use tiermem_storage::scheduler::{CHUNK_BYTES, LatencyClass, Priority};
use tiermem_transport::split_by_size;
use tokio::time::Instant;

use self::bulk::PlanSource;
use self::early_fetch::EarlyFetch;
use self::inline_source::InlineSource;
use self::permits::ReadPermits;
use super::relay::spawn_relay;
use crate::node::Node;
use crate::planted::{ignore_range_offsets, key_slices_by_name};

/// `ReadStream` puts up to this many bytes into its first message.
const INLINE_BYTES: u64 = 4 << 20;
/// The limit of a read on a stream that other calls share.
const SMALL_READ_BYTES: u64 = 1 << 20;
/// A streamed read fetches this many bytes at a time, so that a cold group takes few GETs.
const WINDOW_BYTES: u64 = 16 << 20;
/// The first reservation of a large plan. It covers a page of 10,000 objects with short names.
const INITIAL_PLAN_BYTES: u64 = 8 << 20;
/// Building one byte of a plan takes about as long as sending this many bytes of a payload.
const PLAN_COST_FACTOR: u64 = 8;
const MAX_RESTARTS: usize = 8;

/// The data of a streamed read, in parts of at most 1 MiB.
pub type DataStream = BoxStream<'static, Result<Bytes>>;

/// How a read returns data that is too large for the first message of its call.
#[derive(Clone, Copy, PartialEq)]
enum LargeData {
    Inline,
    Streamed,
    Omitted,
}

/// Fetches the slices of one version of a group.
#[derive(Clone)]
struct Reader {
    node: Arc<Node>,
    shard: Arc<Shard>,
    group: GroupKey,
    touch_time: Option<AgingTime>,
    flow: FlowId,
}

/// The logical size of the payloads, which bounds the memory and the CPU time of their decompression.
fn measure_payloads<'a>(slices: impl IntoIterator<Item = &'a Slice>) -> u64 {
    slices.into_iter().map(|slice| u64::from(slice.payload.get_logical_size())).sum()
}

fn measure_slices(slices: &[Slice]) -> u64 {
    slices.iter().map(|slice| slice.range.len() as u64).sum()
}

pub(crate) async fn read_inline(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
) -> Result<api::ReadResponse> {
    Ok(read(node, tenant, request, LargeData::Inline, None).await?.0)
}

/// As [`read_inline`], for a committed state that need not be the latest one.
pub(super) async fn read_committed(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
) -> Result<api::ReadResponse> {
    Ok(read(node, tenant, request, LargeData::Inline, Some(&mut None)).await?.0)
}

/// Returns a `streamed` response without data if the read is too large or slow for a shared stream. With
/// `condition`, the caller accepts an unconfirmed result, for which that is set.
pub fn read_small<'a>(
    node: &'a Arc<Node>,
    tenant: &'a str,
    request: &'a api::ReadRequest,
    condition: Option<&'a mut Option<api::ReadCondition>>,
) -> BoxFuture<'a, Result<api::ReadResponse>> {
    Box::pin(async move { Ok(read(node, tenant, request, LargeData::Omitted, condition).await?.0) })
}

pub(crate) async fn read_stream(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
) -> Result<(api::ReadResponse, Option<DataStream>)> {
    read(node, tenant, request, LargeData::Streamed, None).await
}

async fn read(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
    large_data: LargeData,
    condition: Option<&mut Option<api::ReadCondition>>,
) -> Result<(api::ReadResponse, Option<DataStream>)> {
    limits::validate_read(request)?;
    let group = GroupKey::new(tenant, &request.namespace, &request.group);
    let shard = node.replicas.find_led_shard(&group)?;
    let flow = FlowId::of_tenant(tenant);
    let mut permits = ReadPermits::admit(&node.store.admission, flow).await?;
    let start_time = Instant::now();
    let touch_time = (!request.no_touch).then(|| node.member.get_access_time());
    let reader = Reader { node: node.clone(), shard, group, touch_time, flow };
    let unconfirmed = condition.and_then(|slot| reader.take_unconfirmed_snapshot(tenant, slot));
    let mut first_attempt = Some(match unconfirmed {
        Some(snapshot) => (snapshot, None),
        None => reader.confirm_while_fetching(request, &mut permits).await?,
    });
    for _ in 0..MAX_RESTARTS {
        let (snapshot, early_fetch) = match first_attempt.take() {
            Some(attempt) => attempt,
            None => (reader.shard.take_owning_snapshot(reader.group.as_bytes()).await?, None),
        };
        let (plan, fetched_parts) = match early_fetch {
            Some(EarlyFetch { plan, parts, .. }) => (Some(plan), Some(parts)),
            None => {
                let plan = reader.plan_read(&snapshot.rows, request, large_data, &mut permits);
                (Box::pin(plan).await?, None)
            }
        };
        let Some(plan) = plan else { return Ok((create_omitted_response(), None)) };
        let inline_source = InlineSource::new(&snapshot.rows, &plan.slices);
        drop(snapshot);
        let (mut response, slices) = (plan.response, plan.slices);
        let Some(record) = plan.group else { return Ok((response, None)) };
        response.set_tier(get_serving_tier(&node.store, &reader.group, &record));
        let data_bytes = measure_slices(&slices);
        let needs_archive = slices.iter().any(|slice| is_only_in_archive(&slice.payload));
        let payload_bytes = measure_payloads(&slices);
        // A range of `SMALL_READ_BYTES` may cross the boundary of two payloads.
        let is_bulk_work = data_bytes > SMALL_READ_BYTES
            || payload_bytes > 2 * SMALL_READ_BYTES
            || needs_archive
            || permits.get_reserved_bytes() > 0;
        if large_data == LargeData::Omitted && is_bulk_work {
            return Ok((create_omitted_response(), None));
        }
        let stale_slots = reader.list_stale_slots(&record, &slices);
        let mut source = PlanSource { record, stale_slots, inline_source };
        if large_data == LargeData::Streamed && data_bytes > INLINE_BYTES {
            response.streamed = true;
            let reader = Reader { flow: flow.to_stream_flow(), ..reader };
            node.store.admission.check_delay(Resource::Bulk, reader.flow)?;
            node.member.check_index(source.inline_source.release_snapshot(&slices))?;
            let data = reader.stream(slices, source, permits.into_memory_permit());
            let data = spawn_relay(&node.member.tasks, data, Bytes::len, std::future::pending());
            return Ok((response, Some(data)));
        }
        let quantity = "the size of a read without ReadStream in bytes";
        limits::check_limit(quantity, data_bytes, limits::MAX_MESSAGE_BYTES as u64)?;
        // The latency of other reads depends on their size or on the archive, not on interference.
        let is_latency_signal = data_bytes <= CHUNK_BYTES && !is_bulk_work;
        let parts = match fetched_parts {
            Some(parts) => parts?,
            None if is_bulk_work => {
                Box::pin(reader.fetch_inline(slices, &source, &mut permits)).await?
            }
            None => {
                permits.charge_call(payload_bytes);
                let mut fetch = Box::pin(reader.fetch(slices, &source.inline_source));
                permits.run_local_fetch(payload_bytes, fetch.as_mut()).await?
            }
        };
        if let Some(parts) = parts {
            if is_latency_signal && !permits.has_read_archive() {
                node.store
                    .segments
                    .scheduler()
                    .record_latency(LatencyClass::Request, start_time.elapsed());
            }
            reader.record_touch(&source.record, &source.stale_slots);
            fill_response(&mut response, parts.into());
            permits.finish_call();
            return Ok((response, None));
        }
    }
    Err(create_overwritten_error())
}

fn create_omitted_response() -> api::ReadResponse {
    api::ReadResponse { streamed: !is_planted(Bug::UnmarkedDeferral), ..Default::default() }
}

fn create_overwritten_error() -> Error {
    Error::unavailable("the version that the read began with has been collected; read again")
}

impl Reader {
    /// Plans `request` in a confirmed snapshot, and yields after each step. A large plan is bulk work,
    /// or `None` if `large_data` is omitted.
    async fn plan_read(
        &self,
        rows: &Keyspace,
        request: &api::ReadRequest,
        large_data: LargeData,
        permits: &mut ReadPermits<'_>,
    ) -> Result<Option<ReadPlan>> {
        let Self { node, group, .. } = self;
        let mut planner =
            node.member.check_index(catch_violation(|| ReadPlanner::new(rows, group, request)))?;
        let mut step_permit = None;
        loop {
            let result = catch_violation(|| planner.advance());
            drop(step_permit.take());
            if let Some(plan) = node.member.check_index(result)? {
                if plan.is_err() {
                    reach_failpoint(node.member.id, "Read.after_refusal").await;
                }
                return Ok(Some(self.finish_plan(plan?).await));
            }
            let (plan_bytes, cost) = (planner.get_plan_bytes(), planner.get_cost());
            if cost <= SMALL_CALL_BYTES {
                permits.charge_call(cost * PLAN_COST_FACTOR);
            } else if large_data == LargeData::Omitted {
                return Ok(None);
            } else {
                permits.reserve_memory(plan_bytes.max(INITIAL_PLAN_BYTES)).await?;
                step_permit = Some(self.admit_step(BULK_STEP_BYTES).await);
                node.store.admission.check_deadline(Resource::Bulk)?;
            }
            tokio::task::yield_now().await;
        }
    }

    /// Adds the local locations of attached payloads, which the replica forgets soon after an overwrite.
    /// Then it runs the planted bugs and the failpoint that follow the planning of a read.
    async fn finish_plan(&self, mut plan: ReadPlan) -> ReadPlan {
        for slice in plan.slices.iter_mut().filter(|slice| slice.payload.is_unlocated()) {
            self.shard.attachments.copies.lock().add_location(&mut slice.payload);
        }
        super::object_ttls::convert_expiry_times(&self.node, &mut plan.response);
        if is_planted(Bug::DramKeyedByName) {
            key_slices_by_name(&plan.response, &mut plan.slices);
        }
        if is_planted(Bug::IgnoredRangeOffset) {
            ignore_range_offsets(&mut plan.slices);
        }
        reach_failpoint(self.node.member.id, "Read.after_snapshot").await;
        plan
    }

    /// Returns the bytes of `slices`, or `None` if their version has been collected.
    async fn fetch(
        &self,
        mut slices: Vec<Slice>,
        inline_source: &InlineSource,
    ) -> Result<Option<Vec<Bytes>>> {
        let Self { node, group, .. } = self;
        let ids: Vec<PayloadId> = slices.iter().map(|slice| slice.payload.id).collect();
        let mut values = node.store.dram.get(group, &ids, self.touch_time);
        self.read_inline_payloads(inline_source, &slices, &mut values)?;
        loop {
            let missing: Vec<usize> = (0..ids.len()).filter(|i| values[*i].is_none()).collect();
            if missing.is_empty() {
                let values = values.into_iter().flatten();
                return node.store.extract_slices(slices, values).await.map(Some);
            }
            let payloads: Vec<_> = missing.iter().map(|i| (group, &slices[*i].payload)).collect();
            let results = node.store.fetch_payloads(&payloads, Priority::Foreground).await;
            reach_failpoint(node.member.id, "Read.after_fetch").await;
            let mut copies = Vec::new();
            for (index, result) in missing.into_iter().zip(results) {
                let slice = &mut slices[index];
                let error = match result {
                    Ok(data) => {
                        if is_cached_on_read(&slice.payload) {
                            copies.push((slice.payload.id, data.clone()));
                        }
                        values[index] = Some(data);
                        continue;
                    }
                    Err(error) => error,
                };
                let current =
                    query::get_payload(&self.shard.take_snapshot().rows, group, slice.slot);
                match node
                    .member
                    .check_index(current)?
                    .filter(|current| current.id == slice.payload.id)
                {
                    None => return Ok(None),
                    Some(current) if current != slice.payload => slice.payload = current,
                    Some(_) => {
                        let message =
                            format!("no copy of the data of {group:?} is readable: {error}");
                        return Err(Error::unavailable(message));
                    }
                }
            }
            if let (Some(time), false) = (self.touch_time, copies.is_empty())
                && self.shard.is_leading()
            {
                node.store.dram.insert(group, copies, time);
            }
        }
    }

    /// The payloads among `slices` whose read must be persisted.
    fn list_stale_slots(&self, record: &GroupRecord, slices: &[Slice]) -> Vec<Slot> {
        match (self.touch_time, self.node.migrator.get_leadership(&self.shard)) {
            (Some(time), Ok(leadership)) => leadership.list_stale_slots(record, slices, time),
            _ => Vec::new(),
        }
    }

    /// It follows the fetch: a promotion that began first would not share its GET with the read.
    fn record_touch(&self, record: &GroupRecord, stale_slots: &[Slot]) {
        if let (Some(time), Ok(leadership)) =
            (self.touch_time, self.node.migrator.get_leadership(&self.shard))
        {
            leadership.record_touch(&self.group, record, stale_slots, time);
        }
    }
}

/// Divides `slices` into runs whose payloads have at most `window_bytes`.
fn split_windows(slices: Vec<Slice>, window_bytes: u64) -> Vec<Vec<Slice>> {
    split_by_size(slices, window_bytes, |slice| slice.payload.get_logical_size())
}

/// Joins neighboring small parts, so that a long trace does not take a message for each.
fn merge_small_parts(parts: Vec<Bytes>) -> Vec<Bytes> {
    const SMALL_BYTES: usize = 16 << 10;
    let runs = parts.chunk_by(|left, right| left.len().max(right.len()) <= SMALL_BYTES);
    let chunks = runs.flat_map(|run| run.chunks(limits::MAX_PAYLOAD_BYTES / SMALL_BYTES));
    chunks
        .map(|chunk| if let [part] = chunk { part.clone() } else { chunk.concat().into() })
        .collect()
}

/// Distributes the concatenation of `parts` over the values and records of `response`.
fn fill_response(response: &mut api::ReadResponse, mut parts: VecDeque<Bytes>) {
    let mut take = |length: usize| {
        let mut joined = Vec::new();
        while joined.len() < length {
            let front = parts.front_mut().expect("the slices cover the response");
            let part = front.split_to(front.len().min(length - joined.len()));
            parts.pop_front_if(|front| front.is_empty());
            if part.len() == length {
                return part;
            }
            joined.reserve_exact(length - joined.len());
            joined.extend_from_slice(&part);
        }
        joined.into()
    };
    let range_objects = response.ranges.iter_mut().flat_map(|range| &mut range.objects);
    for object in response.objects.iter_mut().chain(range_objects) {
        object.data = take(object.data_length as usize);
    }
    for trace in &mut response.traces {
        trace.records = trace.record_sizes.iter().map(|size| take(*size as usize)).collect();
    }
}
