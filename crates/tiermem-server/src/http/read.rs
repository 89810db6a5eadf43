//! `POST .../read`

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use axum::extract::Request;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tiermem_proto::api::{self, trace_read::Start};

use super::call::{Call, Parameters};
use super::error::HttpResult;
use super::json::EncodedJson;
use super::types::{Base64, Fields, GroupPath, Name, Tier, convert_cursor, convert_items};

/// All selections see one version of the group.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ReadRequest {
    objects: Vec<Fields<ObjectRead>>,
    ranges: Vec<Fields<RangeRead>>,
    traces: Vec<Fields<TraceRead>>,
    /// `false` leaves the idle time and the placement of the group unchanged.
    touch: Option<bool>,
    /// If the group still has this version, the response has that `version`, and no objects, ranges or traces.
    if_changed_since: Option<u64>,
}

/// Selects one object, or a byte range of it that is clamped to its size.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct ObjectRead {
    name: Name,
    #[serde(default)]
    offset: u64,
    length: Option<u64>,
    #[serde(default)]
    metadata_only: bool,
}

/// Selects one page of the objects whose names have `prefix` and lie in [`start`, `end`).
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct RangeRead {
    prefix: String,
    start: String,
    end: String,
    reverse: bool,
    /// 0 selects 1,000.
    #[schemars(range(max = 10_000))]
    limit: u32,
    /// The `next_cursor` of the previous page.
    cursor: String,
    metadata_only: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "expected `name`, and either `last` or an optional `offset` and `limit`")]
enum TraceRead {
    /// Selects the newest records of a trace.
    Tail { name: Name, last: u64 },
    /// Selects the records of a trace from `offset`, or else from the oldest one.
    Range { name: Name, offset: Option<u64>, limit: Option<u64> },
}

/// Absent objects and traces are left out. `ranges` has one page for each requested range.
#[derive(Serialize, JsonSchema)]
pub(super) struct ReadResponse {
    /// 0 if the group is absent.
    version: u64,
    objects: Vec<Object>,
    ranges: Vec<ObjectPage>,
    traces: Vec<Trace>,
    /// The serving tier of the group when the read began.
    tier: Option<Tier>,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum ObjectKind {
    State,
    Vector,
    Blob,
    Trace,
}

/// A value, or a trace without its records.
#[derive(Serialize, JsonSchema)]
pub(super) struct Object {
    name: String,
    kind: ObjectKind,
    /// The version of the commit that last changed the object.
    version: u64,
    /// The bytes of the whole value, or of all records.
    size: u64,
    metadata: BTreeMap<String, String>,
    data: Base64,
    /// The TTL of the object itself, if it has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    ttl_us: Option<NonZeroU64>,
    /// The Unix time in microseconds at which that TTL ends.
    #[serde(skip_serializing_if = "Option::is_none")]
    expiry_time_us: Option<NonZeroU64>,
}

#[derive(Serialize, JsonSchema)]
struct ObjectPage {
    objects: Vec<Object>,
    /// `null` at the end of the range.
    next_cursor: Option<String>,
}

#[derive(Serialize, JsonSchema)]
struct Trace {
    name: String,
    version: u64,
    /// The group version that created the trace. Offsets of two reads belong together only if it is equal.
    created_version: u64,
    /// The offset of the next append.
    length: u64,
    /// The offset of the oldest record that has not been trimmed.
    start_offset: u64,
    /// The offset of the first of `records`.
    first_offset: u64,
    /// Oldest first.
    records: Vec<Base64>,
}

pub(super) async fn read_group(
    call: Call,
    Parameters(GroupPath { namespace, group }, _): Parameters<GroupPath>,
    request: Request,
) -> HttpResult<EncodedJson<ReadResponse>> {
    let ReadRequest { objects, ranges, traces, touch, if_changed_since } =
        call.decode_body(request).await?;
    let request = api::ReadRequest {
        namespace,
        group,
        objects: convert_items(objects),
        ranges: convert_items(ranges),
        traces: convert_items(traces),
        no_touch: touch == Some(false),
        if_changed_since,
    };
    call.encode_response(call.service.read(call.options, request).await?).await
}

impl From<ObjectRead> for api::ObjectRead {
    fn from(ObjectRead { name, offset, length, metadata_only }: ObjectRead) -> Self {
        Self { name: name.0, offset, length, metadata_only, search_fields: false }
    }
}

impl From<RangeRead> for api::RangeRead {
    fn from(read: RangeRead) -> Self {
        let RangeRead { prefix, start, end, reverse, limit, cursor, metadata_only } = read;
        let range = Some(api::NameRange { prefix, start, end });
        Self { range, reverse, limit, cursor, metadata_only }
    }
}

impl From<TraceRead> for api::TraceRead {
    fn from(read: TraceRead) -> Self {
        let (Name(name), start, limit) = match read {
            TraceRead::Tail { name, last } => (name, Some(Start::Last(last)), None),
            TraceRead::Range { name, offset, limit } => (name, offset.map(Start::Offset), limit),
        };
        Self { name, start, limit }
    }
}

impl From<api::ReadResponse> for ReadResponse {
    fn from(response: api::ReadResponse) -> Self {
        let convert_page = |page: api::RangeResult| ObjectPage {
            objects: page.objects.into_iter().map(Object::from).collect(),
            next_cursor: convert_cursor(page.next_cursor),
        };
        Self {
            version: response.version,
            objects: response.objects.into_iter().map(Object::from).collect(),
            ranges: response.ranges.into_iter().map(convert_page).collect(),
            traces: response.traces.into_iter().map(Trace::from).collect(),
            tier: Tier::from_number(response.tier),
        }
    }
}

impl From<api::Object> for Object {
    fn from(object: api::Object) -> Self {
        let kind = match object.kind() {
            api::Kind::State => ObjectKind::State,
            api::Kind::Vector => ObjectKind::Vector,
            api::Kind::Blob => ObjectKind::Blob,
            api::Kind::Trace => ObjectKind::Trace,
        };
        let [ttl_us, expiry_time_us] = [object.ttl_us, object.expiry_time_us].map(NonZeroU64::new);
        let api::Object { name, version, size, metadata, data, .. } = object;
        Self { name, kind, version, size, metadata, data: Base64(data), ttl_us, expiry_time_us }
    }
}

impl From<api::Trace> for Trace {
    fn from(trace: api::Trace) -> Self {
        let api::Trace { name, version, length, start_offset, first_offset, records, .. } = trace;
        let (created_version, records) =
            (trace.created_version, records.into_iter().map(Base64).collect());
        Self { name, version, created_version, length, start_offset, first_offset, records }
    }
}
