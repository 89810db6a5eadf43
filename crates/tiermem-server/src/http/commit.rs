//! `POST .../commit`

use std::collections::BTreeMap;

use axum::extract::Request;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tiermem_proto::api::{self, condition::Expected, trim::Bound};

use super::call::{Call, Parameters};
use super::error::HttpResult;
use super::json::Json;
use super::types::{
    Base64, Fields, GroupPath, Name, NameRange, ObjectTtl, ValueKind, Vector, convert_items,
    encode_attributes,
};
use crate::Attributes;

/// The conditions are checked first. Then come `delete_group`, `delete_ranges`, `deletes`, `puts`,
/// `appends`, `trims` and `ttls_us`. A name appears at most once in `deletes`, `puts` and `appends` together.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct CommitRequest {
    /// The expected version of the group; 0 requires that it is absent.
    if_version: Option<u64>,
    conditions: Vec<Fields<Condition>>,
    /// Removes the group. Puts and appends of the same commit create it again.
    delete_group: bool,
    delete_ranges: Vec<Fields<NameRange>>,
    deletes: Vec<Name>,
    puts: Vec<Fields<Put>>,
    appends: Vec<Fields<Append>>,
    trims: Vec<Fields<Trim>>,
    /// By the name of a value or a trace: restarts its TTL, or removes it with `null`. The object keeps
    /// its data and its version. An absent one is left absent.
    ttls_us: BTreeMap<String, Option<ObjectTtl>>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "expected `name` and either `version` or `trace_length`")]
enum Condition {
    /// The object has this version; 0 requires that it is absent.
    Version { name: Name, version: u64 },
    /// The trace has this length; an absent trace has 0.
    TraceLength { name: Name, trace_length: u64 },
}

/// Stores a value.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Put {
    name: Name,
    data: Base64,
    #[serde(default)]
    kind: ValueKind,
    /// At most 4 KiB of keys and values.
    #[serde(default)]
    metadata: BTreeMap<String, String>,
    /// Skips this put, without a conflict, if the object exists.
    #[serde(default)]
    if_absent: bool,
    /// A put without it removes an earlier TTL.
    ttl_us: Option<ObjectTtl>,
    /// The `vector` of a search ranks the object by it.
    embedding: Option<Vector>,
    /// The `text` of a search ranks the object by its words.
    text: Option<String>,
    /// The `filter` of a search matches them.
    attributes: Option<Attributes>,
}

/// Adds records to a trace.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Append {
    name: Name,
    records: Vec<Base64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "expected `name` and either `before_offset` or `keep_last`")]
enum Trim {
    /// Removes the records of the trace below this offset.
    BeforeOffset { name: Name, before_offset: u64 },
    /// Removes all but this many of the newest records of the trace.
    KeepLast { name: Name, keep_last: u64 },
}

#[derive(Serialize, JsonSchema)]
pub(super) struct CommitResponse {
    /// The new version of the group; 0 if it is absent.
    version: u64,
    /// For each append of the request, the offset of its first record.
    first_offsets: Vec<u64>,
    /// The indexes of the `if_absent` puts that were skipped.
    skipped_puts: Vec<u32>,
}

pub(super) async fn commit_group(
    call: Call,
    Parameters(GroupPath { namespace, group }, _): Parameters<GroupPath>,
    request: Request,
) -> HttpResult<Json<CommitResponse>> {
    let body: CommitRequest = call.decode_body(request).await?;
    let request = api::CommitRequest {
        namespace,
        group,
        request_id: call.request_id,
        if_version: body.if_version,
        conditions: convert_items(body.conditions),
        delete_group: body.delete_group,
        delete_ranges: convert_items(body.delete_ranges),
        deletes: body.deletes.into_iter().map(|Name(name)| name).collect(),
        puts: convert_items(body.puts),
        appends: convert_items(body.appends),
        trims: convert_items(body.trims),
        ttls: body.ttls_us.into_iter().map(|(name, ttl)| (name, convert_ttl(ttl))).collect(),
        ..Default::default()
    };
    Ok(Json(call.service.commit(call.options, request).await?.into()))
}

fn convert_ttl(ttl: Option<ObjectTtl>) -> api::TtlChange {
    api::TtlChange { ttl_us: ttl.map(|ObjectTtl(ttl_us)| ttl_us) }
}

impl From<Condition> for api::Condition {
    fn from(condition: Condition) -> Self {
        let (Name(name), expected) = match condition {
            Condition::Version { name, version } => (name, Expected::Version(version)),
            Condition::TraceLength { name, trace_length } => {
                (name, Expected::TraceLength(trace_length))
            }
        };
        Self { name, expected: Some(expected) }
    }
}

impl From<Put> for api::Put {
    fn from(put: Put) -> Self {
        let Put { name, data, kind, metadata, if_absent, ttl_us, embedding, text, attributes } =
            put;
        let is_searchable = embedding.is_some() || text.is_some() || attributes.is_some();
        let search = is_searchable.then(|| api::SearchFields {
            embeddings: Vec::from_iter(embedding.map(|Vector(values)| api::Embedding { values })),
            text: text.unwrap_or_default(),
            attributes_json: encode_attributes(attributes),
            ..Default::default()
        });
        let ttl_us = ttl_us.map(|ObjectTtl(ttl_us)| ttl_us);
        Self { name: name.0, kind: kind as i32, data: data.0, metadata, if_absent, search, ttl_us }
    }
}

impl From<Append> for api::Append {
    fn from(Append { name, records }: Append) -> Self {
        Self { name: name.0, records: records.into_iter().map(|Base64(record)| record).collect() }
    }
}

impl From<Trim> for api::Trim {
    fn from(trim: Trim) -> Self {
        let (Name(name), bound) = match trim {
            Trim::BeforeOffset { name, before_offset } => {
                (name, Bound::BeforeOffset(before_offset))
            }
            Trim::KeepLast { name, keep_last } => (name, Bound::KeepLast(keep_last)),
        };
        Self { name, bound: Some(bound) }
    }
}

impl From<api::CommitResponse> for CommitResponse {
    fn from(response: api::CommitResponse) -> Self {
        let api::CommitResponse { version, first_offsets, skipped_puts } = response;
        Self { version, first_offsets, skipped_puts }
    }
}
