//! Moves, prefetches, latency targets, pins and TTLs.

use std::num::NonZeroU64;

use axum::extract::Request;
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};
use tiermem_proto::api::{self, target::Value};

use super::call::{Call, Parameters};
use super::error::HttpResult;
use super::json::Json;
use super::types::{Empty, GroupPath, ScopePath, Tier};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct MoveRequest {
    tier: Tier,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PrefetchRequest {
    /// Limits the total size; a group that does not fit is skipped. The default is 64 MiB.
    max_bytes: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct PrefetchResponse {
    /// The selected groups, the most recently used first.
    groups: Vec<String>,
    logical_bytes: u64,
}

/// Replaces the default latency target by idle time.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Target {
    /// The p99 of a read of the first MiB.
    LatencyUs(NonZeroU64),
    /// The tier on which the data stays.
    Pin(Tier),
}

/// An absent field is unchanged, and `null` removes its override.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct OverridesChange {
    #[serde(default, deserialize_with = "deserialize_present_field")]
    #[schemars(skip_serializing_if = "Option::is_none")]
    target: Option<Option<Target>>,
    /// The time from the latest commit of a group to its deletion. 2^64 - 1 exempts a group from the
    /// TTL of its namespace.
    #[serde(default, deserialize_with = "deserialize_present_field")]
    #[schemars(skip_serializing_if = "Option::is_none")]
    ttl_us: Option<Option<NonZeroU64>>,
}

/// What is set at exactly this address, without inherited values.
#[derive(Serialize, JsonSchema)]
pub(super) struct Overrides {
    target: Option<Target>,
    ttl_us: Option<u64>,
}

/// Tells a field that is `null` from an absent one.
fn deserialize_present_field<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

pub(super) async fn move_group(
    call: Call,
    Parameters(GroupPath { namespace, group }, _): Parameters<GroupPath>,
    request: Request,
) -> HttpResult<Json<Empty>> {
    let MoveRequest { tier } = call.decode_body(request).await?;
    let request = api::MoveRequest { namespace, group, tier: tier as i32 };
    call.service.move_group(call.options, request).await?;
    Ok(Json(Empty {}))
}

pub(super) async fn prefetch_groups(
    call: Call,
    Parameters(ScopePath { namespace, group }, _): Parameters<ScopePath>,
    request: Request,
) -> HttpResult<Json<PrefetchResponse>> {
    let PrefetchRequest { max_bytes } = call.decode_body(request).await?;
    let request = api::PrefetchRequest { namespace, group, max_bytes };
    let api::PrefetchResponse { groups, logical_bytes } =
        call.service.prefetch(call.options, request).await?;
    Ok(Json(PrefetchResponse { groups, logical_bytes }))
}

pub(super) async fn set_overrides(
    call: Call,
    Parameters(ScopePath { namespace, group }, _): Parameters<ScopePath>,
    request: Request,
) -> HttpResult<Json<Empty>> {
    let OverridesChange { target, ttl_us } = call.decode_body(request).await?;
    let convert_target = |target| match target {
        Target::LatencyUs(latency_us) => Value::LatencyUs(latency_us.get()),
        Target::Pin(tier) => Value::Pin(tier as i32),
    };
    let request = api::SetOverridesRequest {
        namespace,
        group,
        request_id: call.request_id,
        target: target.map(|target| api::Target { value: target.map(convert_target) }),
        ttl_us: ttl_us.map(|ttl_us| ttl_us.map_or(0, NonZeroU64::get)),
        ..Default::default()
    };
    call.service.set_overrides(call.options, request).await?;
    Ok(Json(Empty {}))
}

pub(super) async fn get_overrides(
    call: Call,
    Parameters(ScopePath { namespace, group }, _): Parameters<ScopePath>,
) -> HttpResult<Json<Overrides>> {
    let request = api::GetOverridesRequest { namespace, group, object: None };
    let api::Overrides { target, ttl_us } =
        call.service.get_overrides(call.options, request).await?;
    let target = target.and_then(|target| match target.value? {
        Value::LatencyUs(latency_us) => NonZeroU64::new(latency_us).map(Target::LatencyUs),
        Value::Pin(tier) => Tier::from_number(tier).map(Target::Pin),
    });
    Ok(Json(Overrides { target, ttl_us }))
}
