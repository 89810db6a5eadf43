//! Linearizable reads: one confirmed snapshot of the index, then exactly its payload IDs.

mod early_fetch;
pub(super) mod export;
mod inline_source;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Once};

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tiermem_consensus::ReadNonce;
use tiermem_holder::{Pin, is_cached_on_read, is_only_in_archive};
use tiermem_migration::get_serving_tier;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{AgingTime, Error, GroupKey, PayloadId, Result, api, limits};
use tiermem_replica::Shard;
use tiermem_shard::GroupRecord;
use tiermem_shard::query::{self, ReadPlan, ReadPlanner, Slice};
use tiermem_storage::catch_violation;
use tiermem_storage::index::Keyspace;
use tiermem_storage::scheduler::{CHUNK_BYTES, LatencyClass, Priority};
use tiermem_transport::split_by_size;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use self::early_fetch::EarlyFetch;
use self::inline_source::InlineSource;
use super::relay::spawn_relay;
use crate::node::Node;
use crate::planted::key_slices_by_name;

/// `ReadStream` puts up to this many bytes into its first message.
const INLINE_BYTES: u64 = 4 << 20;
/// The limit of a read on a stream that other calls share.
const SMALL_READ_BYTES: u64 = 1 << 20;
/// A streamed read fetches this many bytes at a time, so that a cold group takes few GETs.
const WINDOW_BYTES: u64 = 16 << 20;
/// It fetches this many while other streams have reserved the memory for larger windows.
const MIN_WINDOW_BYTES: u64 = limits::MAX_PAYLOAD_BYTES as u64;
const WINDOWS_IN_FLIGHT: usize = 3;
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
struct Reader {
    node: Arc<Node>,
    shard: Arc<Shard>,
    group: GroupKey,
    touch_time: Option<AgingTime>,
}

fn measure_slices(slices: &[Slice]) -> u64 {
    slices.iter().map(|slice| slice.range.len() as u64).sum()
}

pub(crate) async fn read_inline(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
    nonce: Option<ReadNonce>,
) -> Result<api::ReadResponse> {
    Ok(read(node, tenant, request, nonce, LargeData::Inline).await?.0)
}

/// Returns a `streamed` response without data if the read is too large or slow for a shared stream.
pub async fn read_small(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
    nonce: Option<ReadNonce>,
) -> Result<api::ReadResponse> {
    Ok(read(node, tenant, request, nonce, LargeData::Omitted).await?.0)
}

pub(crate) async fn read_stream(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
) -> Result<(api::ReadResponse, Option<DataStream>)> {
    read(node, tenant, request, None, LargeData::Streamed).await
}

async fn read(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::ReadRequest,
    nonce: Option<ReadNonce>,
    large_data: LargeData,
) -> Result<(api::ReadResponse, Option<DataStream>)> {
    limits::validate_read(request)?;
    let start_time = Instant::now();
    let group = GroupKey::new(tenant, &request.namespace, &request.group);
    let shard = node.replicas.find_led_shard(&group)?;
    let mut permit = Some(node.load_limiter.admit(tenant)?);
    let touch_time = (!request.no_touch).then(|| node.member.get_aging_time());
    let reader = Reader { node: node.clone(), shard, group, touch_time };
    let mut first_attempt = Some(reader.confirm_while_fetching(request, nonce).await?);
    for _ in 0..MAX_RESTARTS {
        let (snapshot, early_fetch) = match first_attempt.take() {
            Some(attempt) => attempt,
            None => (reader.shard.take_owning_snapshot(reader.group.as_bytes()).await?, None),
        };
        let ((plan, plan_reservation), fetched_parts) = match early_fetch {
            Some(EarlyFetch { plan, parts, .. }) => ((plan, None), Some(parts)),
            None => (reader.plan_read(&snapshot.rows, request).await?, None),
        };
        let inline_source = InlineSource::new(&snapshot.rows, &plan.slices);
        drop(snapshot);
        let (mut response, slices) = (plan.response, plan.slices);
        let Some(record) = plan.group else { return Ok((response, None)) };
        response.set_tier(get_serving_tier(&node.store, &reader.group, &record));
        let data_bytes = measure_slices(&slices);
        let needs_archive = slices.iter().any(|slice| is_only_in_archive(&slice.payload));
        if large_data == LargeData::Omitted && (data_bytes > SMALL_READ_BYTES || needs_archive) {
            return Ok((api::ReadResponse { streamed: true, ..Default::default() }, None));
        }
        if large_data == LargeData::Streamed && data_bytes > INLINE_BYTES {
            response.streamed = true;
            let data = reader.stream(slices, inline_source, record, plan_reservation);
            return Ok((response, Some(spawn_relay(&node.member.tasks, data))));
        }
        let quantity = "the size of a read without ReadStream in bytes";
        limits::check_limit(quantity, data_bytes, limits::MAX_MESSAGE_BYTES as u64)?;
        // The latency of other reads depends on their size or on the archive, not on interference.
        let is_latency_signal = data_bytes <= CHUNK_BYTES && !needs_archive;
        // Reads that wait for a slow archive must not take the slots of commits and local reads.
        permit.take_if(|_| needs_archive);
        let payload_bytes: u64 = slices.iter().map(|slice| u64::from(slice.payload.size)).sum();
        let max_bytes = data_bytes + WINDOW_BYTES;
        permit.iter_mut().for_each(|permit| permit.charge_bytes(payload_bytes.min(max_bytes)));
        let parts = match fetched_parts {
            Some(parts) => parts?,
            None if payload_bytes <= max_bytes => reader.fetch(slices, &inline_source).await?,
            None => Box::pin(reader.fetch_sparse_slices(slices, &inline_source)).await?,
        };
        if let Some(parts) = parts {
            if is_latency_signal {
                node.store
                    .segments
                    .scheduler()
                    .record_latency(LatencyClass::Request, start_time.elapsed());
            }
            reader.record_touch(&record);
            fill_response(&mut response, parts.into());
            return Ok((response, None));
        }
    }
    Err(create_overwritten_error())
}

fn create_overwritten_error() -> Error {
    Error::unavailable("the version that the read began with has been collected; read again")
}

impl Reader {
    /// Plans `request` in a confirmed snapshot. A plan that takes more than one step reserves its
    /// memory and yields after each, so that it delays no other task and ends with its call.
    async fn plan_read(
        &self,
        rows: &Keyspace,
        request: &api::ReadRequest,
    ) -> Result<(ReadPlan, Option<OwnedSemaphorePermit>)> {
        let Self { node, group, .. } = self;
        let mut planner =
            node.member.check_index(catch_violation(|| ReadPlanner::new(rows, group, request)))?;
        let mut reservation = None;
        loop {
            if let Some(plan) = node.member.check_index(catch_violation(|| planner.advance()))? {
                return Ok((self.inject_faults(plan?).await, reservation));
            }
            node.load_limiter.reserve_plan_bytes(&mut reservation, planner.get_plan_bytes())?;
            tokio::task::yield_now().await;
        }
    }

    /// Runs the planted bug and the failpoint that follow the planning of a read.
    async fn inject_faults(&self, mut plan: ReadPlan) -> ReadPlan {
        if is_planted(Bug::DramKeyedByName) {
            key_slices_by_name(&plan.response, &mut plan.slices);
        }
        reach_failpoint(self.node.member.id, "Read.after_snapshot").await;
        plan
    }

    /// As [`Reader::fetch`], for slices that are much smaller than their payloads. It fetches each
    /// payload once, and holds one window of payloads at a time.
    async fn fetch_sparse_slices(
        &self,
        slices: Vec<Slice>,
        inline_source: &InlineSource,
    ) -> Result<Option<Vec<Bytes>>> {
        let mut parts = vec![Bytes::new(); slices.len()];
        let (mut payloads, mut selections) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (index, slice) in slices.into_iter().enumerate() {
            let ranges = selections.entry(slice.payload.id).or_default();
            ranges.push((index, slice.range.start as usize..slice.range.end as usize));
            if ranges.len() == 1 {
                payloads.push(Slice { range: 0..slice.payload.size, ..slice });
            }
        }
        for window in split_windows(payloads, WINDOW_BYTES) {
            let ids: Vec<PayloadId> = window.iter().map(|slice| slice.payload.id).collect();
            let Some(values) = self.fetch(window, inline_source).await? else { return Ok(None) };
            for (id, data) in ids.iter().zip(values) {
                for (index, range) in &selections[id] {
                    parts[*index] = Bytes::copy_from_slice(&data[range.clone()]);
                }
            }
        }
        Ok(Some(parts))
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
                let parts = values.into_iter().flatten().zip(slices);
                let cut = |(data, slice): (Bytes, Slice)| {
                    data.slice(slice.range.start as usize..slice.range.end as usize)
                };
                return Ok(Some(parts.map(cut).collect()));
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

    /// It follows the fetch: a promotion that began first would not share its GET with the read.
    fn record_touch(&self, record: &GroupRecord) {
        if let (Some(time), Ok(leadership)) =
            (self.touch_time, self.node.migrator.get_leadership(&self.shard))
        {
            leadership.record_touch(&self.group, record, time);
        }
    }

    fn stream(
        self,
        slices: Vec<Slice>,
        inline_source: InlineSource,
        record: GroupRecord,
        plan_reservation: Option<OwnedSemaphorePermit>,
    ) -> DataStream {
        let pin =
            Pin::new(&self.node.store, slices.iter().flat_map(|slice| &slice.payload.locations));
        let node = self.node.clone();
        let windows = split_windows(slices, WINDOW_BYTES).into_iter().flat_map(move |window| {
            let bytes = window.iter().map(|slice| slice.payload.size).sum();
            match node.load_limiter.reserve_stream_bytes(bytes) {
                Some(reservation) => vec![(window, Some(reservation))],
                None => {
                    split_windows(window, MIN_WINDOW_BYTES).into_iter().map(|w| (w, None)).collect()
                }
            }
        });
        let state = Arc::new((self, inline_source, record, Once::new(), pin, plan_reservation));
        let fetch_window = move |(window, reservation)| {
            let state = state.clone();
            async move {
                let (reader, inline_source, record, touch, ..) = &*state;
                let parts = reader
                    .fetch(window, inline_source)
                    .await?
                    .ok_or_else(create_overwritten_error)?;
                touch.call_once(|| reader.record_touch(record));
                Ok::<_, Error>(stream::iter(merge_small_parts(parts)).map(move |part| {
                    let _held_until_the_last_part = &reservation;
                    Ok(part)
                }))
            }
        };
        stream::iter(windows).map(fetch_window).buffered(WINDOWS_IN_FLIGHT).try_flatten().boxed()
    }
}

/// Divides `slices` into runs whose payloads have at most `window_bytes`.
fn split_windows(slices: Vec<Slice>, window_bytes: u64) -> Vec<Vec<Slice>> {
    split_by_size(slices, window_bytes, |slice| slice.payload.size)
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
