//! Requests that change or read targets and TTLs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tiermem_proto::digest::ContentDigest;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{GroupKey, Result, api, limits, round_up_to_microseconds};
use tiermem_shard::{
    Command, OverrideAddress, OverrideChange, Overrides, Target, accounting, query,
};

use super::caller::{Caller, TenantScope};
use super::write::{propose_write, resolve_failure, resolve_request_id};
use crate::node::Node;
use crate::quota::CommitQuota;

fn build_address(
    tenant: &str,
    namespace: &str,
    group: Option<&str>,
    object: Option<&str>,
) -> OverrideAddress {
    match (group.map(|group| GroupKey::new(tenant, namespace, group)), object) {
        (Some(group), Some(object)) => OverrideAddress::Object(group, object.to_owned()),
        (Some(group), None) => OverrideAddress::Group(group),
        (None, _) => OverrideAddress::Namespace {
            tenant: tenant.to_owned(),
            namespace: namespace.to_owned(),
        },
    }
}

pub(crate) async fn set_overrides(
    node: &Arc<Node>,
    caller: Caller<'_>,
    request: &api::SetOverridesRequest,
) -> Result<api::SetOverridesResponse> {
    let (tenant, scope) = (caller.tenant, TenantScope::resolve(node, caller)?);
    let prefix = limits::validate_override_change(tenant, request)?;
    let shard = node.replicas.find_key_leader(&prefix)?;
    // A deposed leader must not refuse a pin from its old state. The responses of the quorum also
    // correct the start of a TTL after a pause of this machine.
    shard.take_owning_snapshot(&prefix).await?;
    let id = resolve_request_id(node, &shard, request.request_id)?;
    let address = build_address(
        tenant,
        &request.namespace,
        request.group.as_deref(),
        request.object.as_deref(),
    );
    let target = request.target.map(Target::from_message);
    let key = scope.convert_request_id(id, &prefix);
    let mut guard = scope.create_guard(ContentDigest::of_override_change(request));
    let shard_version = node.member.check_index(shard.get_cluster_version())?;
    guard.group_version = request.if_version;
    if request.group.is_none() && request.ttl_us.is_some() {
        guard.restore_id = node.member.get_map().get_restore_id();
    }
    guard.call_id = request.call_id;
    let change = OverrideChange {
        request: key,
        address: address.clone(),
        target,
        ttl: request.ttl_us.map(|ttl_us| (ttl_us > 0).then(|| Duration::from_micros(ttl_us))),
        time: node.member.get_aging_time(),
    };
    let sets_value = change.target.flatten().is_some() || change.ttl.flatten().is_some();
    let ttl_time = node.member.get_ttl_start_time().await?;
    let command = Command::SetOverridesAt { change, guard: guard.into(), ttl_time };
    let propose = async {
        if let Some(quota) = CommitQuota::find(node, tenant)
            && sets_value
            && request.group.is_none()
            && !node
                .member
                .check_index(accounting::has_namespace(&shard.take_snapshot().rows, &prefix))?
        {
            quota.check_space(node, accounting::measure_namespace(tenant, &request.namespace))?;
        }
        reach_failpoint(node.member.id, "Overrides.before_proposal").await;
        propose_write(node, &shard, shard_version, scope, id, &command, Default::default())
            .await
            .map(drop)
    };
    let leadership = node.migrator.get_leadership(&shard)?;
    let (pin, mut leaders) = (node.migrator.begin_pending_pin(), BTreeSet::new());
    let admit = async {
        if let OverrideAddress::Object(group, _) = &address {
            // The targets of deleted objects must not count toward the limit of the group.
            leadership.refresh_targets(group).await?;
        }
        node.check_pin_in_all_shards(&shard, pin.id, &address, target.flatten(), &mut leaders)
            .await?;
        leadership.admit_target(pin.id, &address, target.flatten(), propose).await
    };
    let mut result =
        admit.await.or_else(|error| resolve_failure(node, &shard, key, guard, error).map(drop));
    if result.is_ok() && request.group.is_none() {
        // The other shards copy the overrides of the first, which has accepted the token.
        let write = node.write_to_later_shards(&shard, &prefix, &command, None);
        result = write.await.map_err(|error| error.with_request_id(id));
    }
    node.end_pending_pins(pin.id, leaders).await;
    result.map(|()| api::SetOverridesResponse {})
}

pub(crate) async fn get_overrides(
    node: &Node,
    tenant: &str,
    request: &api::GetOverridesRequest,
) -> Result<api::Overrides> {
    let (group, object) = (request.group.as_deref(), request.object.as_deref());
    let prefix = limits::encode_override_scope(tenant, &request.namespace, group, object)?;
    let shard = node.replicas.find_key_leader(&prefix)?;
    let address = build_address(tenant, &request.namespace, group, object);
    let rows = shard.take_owning_snapshot(&prefix).await?.rows;
    let overrides = node.member.check_index(query::get_overrides(&rows, &address))?;
    overrides.map(convert_overrides).ok_or_else(|| address.create_absent_error())
}

pub(super) fn convert_overrides(overrides: Overrides) -> api::Overrides {
    api::Overrides {
        target: overrides.target.map(Into::into),
        ttl_us: overrides.ttl.map(|ttl| round_up_to_microseconds(ttl.duration)),
    }
}
