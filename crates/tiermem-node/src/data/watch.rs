//! The two steps of a watch on the leader: wait for a change, and read it.
//!
//! Invariants:
//! - The first response of a stream is a linearizable read. Each later one is of a later committed state of
//!   the same node, and so of a moment during the stream, without a round between the nodes.
//! - A wait holds no permit and no snapshot, and sends no message.

mod cursor;

use std::sync::Arc;

use tiermem_proto::api::trace_read::Start;
use tiermem_proto::{Error, ErrorKind, GroupKey, Result, api};
use tiermem_replica::{GroupWatcher, Shard};
use tiermem_shard::query;
use tiermem_storage::catch_violation;

use self::cursor::{Cursor, TraceSource};
use super::read::{read_committed, read_inline};
use crate::node::Node;

/// A response has at least one record, and otherwise at most this many records and bytes.
const PAGE_RECORD_COUNT: u64 = 1000;
const PAGE_BYTES: u64 = 1 << 20;

/// One validated request on the leader of its group.
struct Watch<'a> {
    node: &'a Arc<Node>,
    shard: Arc<Shard>,
    group: GroupKey,
    request: &'a api::WatchRequest,
    cursor: Option<Cursor>,
}

/// Returns the version of the group, and the first records that `request` selects. `is_continuation` states
/// that this node has returned an earlier response of the stream.
pub(crate) async fn read_changes(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::WatchRequest,
    is_continuation: bool,
) -> Result<api::WatchResponse> {
    let watch = Watch::resolve(node, tenant, request)?;
    let read = watch.create_read(watch.count_page_records()?);
    let result = match is_continuation {
        true => read_committed(node, tenant, &read).await,
        false => read_inline(node, tenant, &read).await,
    };
    let response = result.map_err(|error| match error.kind() {
        // The count was that of other records.
        ErrorKind::LimitExceeded => Error::unavailable(format!("the trace has changed: {error}")),
        ErrorKind::InvalidArgument if watch.cursor.is_some() => cursor::create_replacement_error(),
        _ => error,
    })?;
    watch.convert_response(response)
}

/// Returns once [`read_changes`] may have another result than the one with `known_version`, after which
/// `request` continues. It fails with `NotLeader` when this node stops leading the group.
pub(crate) async fn wait_for_changes(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::WatchRequest,
    known_version: u64,
) -> Result<()> {
    let watch = Watch::resolve(node, tenant, request)?;
    let watcher = GroupWatcher::register(&watch.shard, &watch.group);
    loop {
        let change = watcher.subscribe();
        watch.shard.check_ownership(watch.group.as_bytes())?;
        if watch.has_changed(known_version)? {
            return Ok(());
        }
        tokio::select! {
            biased;
            // The commit then writes its records through to DRAM before the read looks for them.
            () = change => tokio::task::yield_now().await,
            () = watch.shard.wait_for_leadership_end() => return Err(Error::not_leader(None)),
        }
    }
}

impl<'a> Watch<'a> {
    fn resolve(node: &'a Arc<Node>, tenant: &str, request: &'a api::WatchRequest) -> Result<Self> {
        request.validate()?;
        let group = GroupKey::new(tenant, &request.namespace, &request.group);
        let cursor = Cursor::parse(&request.cursor, &group, request.trace())?;
        Ok(Self { node, shard: node.replicas.find_led_shard(&group)?, group, request, cursor })
    }

    fn get_offset(&self) -> u64 {
        self.cursor.map_or(self.request.offset, |cursor| cursor.next_offset)
    }

    fn create_read(&self, record_count: u64) -> api::ReadRequest {
        let (start, limit) = (Some(Start::Offset(self.get_offset())), Some(record_count));
        let trace = self.request.trace.clone().map(|name| api::TraceRead { name, start, limit });
        api::ReadRequest {
            namespace: self.request.namespace.clone(),
            group: self.request.group.clone(),
            traces: Vec::from_iter(trace),
            no_touch: true,
            ..Default::default()
        }
    }

    /// Describes up to `record_count` records in the applied state. The result is `None` if a read fails.
    fn plan_read(&self, record_count: u64) -> Result<Option<api::ReadResponse>> {
        let (rows, read) = (self.shard.take_snapshot().rows, self.create_read(record_count));
        let plan = catch_violation(|| query::plan_read(&rows, &self.group, &read));
        Ok(self.node.member.check_index(plan)?.ok().map(|plan| plan.response))
    }

    /// Records are immutable, so their sizes in the applied state also hold for a later read.
    fn count_page_records(&self) -> Result<u64> {
        // The read must report the conflict even if an accepted loss has left the records unreadable.
        let source = self.identify_source(None)?;
        if self.cursor.is_some_and(|cursor| !cursor.source.has_history_of(source)) {
            return Ok(0);
        }
        let trace = self.plan_read(PAGE_RECORD_COUNT)?.and_then(|mut plan| plan.traces.pop());
        let mut total_bytes = 0;
        let sizes = trace.iter().flat_map(|trace| &trace.record_sizes).take_while(|size| {
            total_bytes += u64::from(**size);
            total_bytes <= PAGE_BYTES
        });
        Ok(sizes.count().max(1) as u64)
    }

    fn has_changed(&self, known_version: u64) -> Result<bool> {
        let Some(plan) = self.plan_read(0)? else { return Ok(true) };
        if self.request.trace.is_none() {
            return Ok(plan.version != known_version);
        }
        let Some(trace) = plan.traces.first() else { return Ok(self.cursor.is_some()) };
        Ok(match self.cursor {
            Some(cursor) => {
                trace.created_version != cursor.source.created_version
                    || trace.length != cursor.next_offset
            }
            None => trace.length >= self.request.offset,
        })
    }

    fn identify_source(&self, trace: Option<&api::Trace>) -> Result<TraceSource> {
        let extension = query::get_shard_extension(&self.shard.take_snapshot().rows);
        let resume_term = self.node.member.check_index(extension)?.resume_term;
        let history = (self.node.member.get_map().compute_identity(), resume_term);
        Ok(TraceSource::new(&self.group, self.request.trace(), history, trace))
    }

    fn convert_response(&self, mut response: api::ReadResponse) -> Result<api::WatchResponse> {
        let (version, first_offset) = (response.version, self.get_offset());
        let empty_response = api::WatchResponse { version, first_offset, ..Default::default() };
        let trace = response.traces.pop();
        let source = self.identify_source(trace.as_ref())?;
        if let Some(cursor) = self.cursor {
            cursor.check_continuation(source, trace.as_ref())?;
        }
        Ok(match trace.filter(|trace| trace.length >= first_offset) {
            None => empty_response,
            Some(api::Trace { records, first_offset, created_version, .. }) => {
                let cursor_prefix = source.format_cursor_prefix();
                api::WatchResponse {
                    version,
                    records,
                    first_offset,
                    cursor_prefix,
                    created_version,
                }
            }
        })
    }
}
