//! Lists, describes and deletes groups and namespaces, and issues request IDs.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tiermem_client::format_request_id;
use tiermem_proto::{Error, ErrorKind, api};

use super::call::{Call, Parameters};
use super::error::HttpResult;
use super::json::{EncodedJson, Json};
use super::types::{Empty, GroupPath, NamespacePath, Tier, convert_cursor};

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ListingQuery {
    /// Lists only the names that start with it.
    prefix: String,
    /// The `next_cursor` of the previous page.
    cursor: String,
    /// The most names in the page; 0 selects 1,000.
    #[schemars(range(max = 10_000))]
    limit: u32,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct NamePage {
    /// In ascending byte order. A page before the last may be short or empty.
    names: Vec<String>,
    /// `null` at the end of the listing.
    next_cursor: Option<String>,
}

impl From<api::NamePage> for NamePage {
    fn from(page: api::NamePage) -> Self {
        Self { names: page.names, next_cursor: convert_cursor(page.next_cursor) }
    }
}

#[derive(Serialize, JsonSchema)]
pub(super) struct GroupStat {
    version: u64,
    /// The serving tier.
    tier: Option<Tier>,
    object_count: u64,
    logical_bytes: u64,
    /// The size of one copy of all payloads after compression.
    stored_bytes: u64,
    /// The time since the last touch.
    idle_time_us: u64,
    /// The payload bytes that have only NVMe copies.
    fresh_bytes: u64,
    /// The payload bytes that have NVMe and archive copies.
    warm_bytes: u64,
    /// The payload bytes that are only in the archive.
    cold_bytes: u64,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct IssuedRequestId {
    /// A new `Tiermem-Request-Id`: `cluster_time_us` as 16 hexadecimal digits, then 32 random ones.
    request_id: String,
    /// A client can build further IDs from this time, plus the monotonic time since the response.
    cluster_time_us: u64,
    /// The age at which an ID expires.
    deduplication_window_us: u64,
    /// The value for `Tiermem-Cluster-Identity`.
    cluster_identity: String,
}

pub(super) async fn list_namespaces(
    call: Call,
    Parameters(_, ListingQuery { prefix, cursor, limit }): Parameters<Empty, ListingQuery>,
) -> HttpResult<EncodedJson<NamePage>> {
    let request = api::ListNamespacesRequest { prefix, cursor, limit, ..Default::default() };
    call.encode_response(call.service.list_namespaces(call.options, request).await?).await
}

pub(super) async fn list_groups(
    call: Call,
    Parameters(path, query): Parameters<NamespacePath, ListingQuery>,
) -> HttpResult<EncodedJson<NamePage>> {
    let (NamespacePath { namespace }, ListingQuery { prefix, cursor, limit }) = (path, query);
    let request = api::ListGroupsRequest { namespace, prefix, cursor, limit, ..Default::default() };
    call.encode_response(call.service.list_groups(call.options, request).await?).await
}

pub(super) async fn describe_group(
    call: Call,
    Parameters(GroupPath { namespace, group }, _): Parameters<GroupPath>,
) -> HttpResult<Json<GroupStat>> {
    let request = api::StatRequest { namespace, group: group.clone() };
    let stat = call.service.stat(call.options, request).await?;
    if stat.version == 0 {
        let message = format!("group {group:?} does not exist");
        return Err(Error::new(ErrorKind::NotFound, message).into());
    }
    Ok(Json(GroupStat {
        version: stat.version,
        tier: Tier::from_number(stat.tier),
        object_count: stat.object_count,
        logical_bytes: stat.logical_bytes,
        stored_bytes: stat.stored_bytes,
        idle_time_us: stat.idle_time_us,
        fresh_bytes: stat.fresh_bytes,
        warm_bytes: stat.warm_bytes,
        cold_bytes: stat.cold_bytes,
    }))
}

pub(super) async fn delete_group(
    Call { service, options, request_id, .. }: Call,
    Parameters(GroupPath { namespace, group }, _): Parameters<GroupPath>,
) -> HttpResult<Json<Empty>> {
    let request = api::CommitRequest {
        namespace,
        group,
        request_id,
        delete_group: true,
        ..Default::default()
    };
    service.commit(options, request).await?;
    Ok(Json(Empty {}))
}

pub(super) async fn delete_namespace(
    Call { service, options, request_id, .. }: Call,
    Parameters(NamespacePath { namespace }, _): Parameters<NamespacePath>,
) -> HttpResult<Json<Empty>> {
    service
        .delete_namespace(
            options,
            api::DeleteNamespaceRequest { namespace, request_id, call_id: 0 },
        )
        .await?;
    Ok(Json(Empty {}))
}

pub(super) async fn issue_request_id(
    call: Call,
    _: Parameters<Empty>,
) -> HttpResult<Json<IssuedRequestId>> {
    let (request_id, routing) = call.service.issue_request_id().await?;
    Ok(Json(IssuedRequestId {
        request_id: format_request_id(request_id),
        cluster_time_us: request_id.issue_time_us,
        deduplication_window_us: routing.deduplication_window_us,
        cluster_identity: routing.identity.unwrap_or_default().id.to_string(),
    }))
}
