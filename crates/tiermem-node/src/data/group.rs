//! Requests that describe, list or move groups.

use std::sync::Arc;

use tiermem_admission::{BULK_STEP_BYTES, FlowId, Permit, Resource, compute_call_cost};
use tiermem_migration::{create_absent_group_error, describe_group};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, GroupKey, Result, ShardId, Tier, api, limits};
use tiermem_shard::query;

use super::listing::list_group_page;
use crate::node::Node;

const DEFAULT_PREFETCH_BYTES: u64 = 64 << 20;
/// Listing one name takes about as long as sending this many bytes.
const NAME_COST: u64 = 1 << 10;

/// Admits a call that reads up to `row_count` rows of the index without a pause.
async fn admit_query(node: &Node, tenant: &str, row_count: usize) -> Result<Permit> {
    let (resource, cost) = match row_count as u64 * NAME_COST {
        bytes @ ..=BULK_STEP_BYTES => (Resource::Calls, compute_call_cost(bytes)),
        bytes => (Resource::Bulk, bytes),
    };
    Ok(node.store.admission.admit(resource, FlowId::of_tenant(tenant), cost).await?)
}

fn resolve_group(tenant: &str, namespace: &str, group: &str) -> Result<GroupKey> {
    limits::validate_group(namespace, group)?;
    Ok(GroupKey::new(tenant, namespace, group))
}

pub(crate) async fn stat(
    node: &Node,
    tenant: &str,
    request: &api::StatRequest,
) -> Result<api::StatResponse> {
    let group = resolve_group(tenant, &request.namespace, &request.group)?;
    let shard = node.replicas.find_led_shard(&group)?;
    let _permit = admit_query(node, tenant, 1).await?;
    let snapshot = shard.take_owning_snapshot(group.as_bytes()).await?;
    let Some(record) = node.member.check_index(query::get_group(&snapshot.rows, &group))? else {
        return Ok(api::StatResponse::default());
    };
    let last_access_time = match node.migrator.get_leadership(&shard) {
        Ok(leadership) => leadership.get_last_access_time(&group, &record),
        Err(_) => record.placement.last_access_time,
    };
    Ok(describe_group(&node.store, &group, &record, last_access_time))
}

pub(crate) async fn explain(
    node: &Node,
    tenant: &str,
    request: &api::ExplainRequest,
) -> Result<api::ExplainResponse> {
    let group = resolve_group(tenant, &request.namespace, &request.group)?;
    let shard = node.replicas.find_led_shard(&group)?;
    shard.take_linearizable_snapshot().await?;
    let leadership = node.migrator.get_leadership(&shard)?;
    leadership.refresh_targets(&group).await?;
    let explanation = leadership.explain_group(&group);
    shard.check_ownership(group.as_bytes()).and(explanation)
}

pub(crate) async fn prefetch(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::PrefetchRequest,
) -> Result<api::PrefetchResponse> {
    let prefix = limits::encode_scope(tenant, &request.namespace, request.group.as_deref())?;
    let shard = node.replicas.find_key_leader(&prefix)?;
    let rows = shard.take_owning_snapshot(&prefix).await?.rows;
    if let Some(name) = &request.group {
        let group = resolve_group(tenant, &request.namespace, name)?;
        let record = node.member.check_index(query::get_group(&rows, &group))?;
        record.ok_or_else(|| create_absent_group_error(&group))?;
    }
    drop(rows);
    reach_failpoint(node.member.id, "Prefetch.after_snapshot").await;
    let max_bytes = request.max_bytes.unwrap_or(DEFAULT_PREFETCH_BYTES);
    match request.group {
        Some(_) => {
            let leadership = node.migrator.get_leadership(&shard)?;
            // It takes further snapshots, which may follow a split.
            let result = leadership.prefetch_groups(&prefix, max_bytes).await;
            shard.check_ownership(&prefix).and(result)
        }
        None => node.prefetch_namespace(&shard, &prefix, max_bytes).await,
    }
}

pub(crate) async fn move_group(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::MoveRequest,
) -> Result<api::MoveResponse> {
    let group = resolve_group(tenant, &request.namespace, &request.group)?;
    if request.tier() == Tier::Unspecified {
        let message = format!("tier is {}; it must be DRAM, NVME or ARCHIVE", request.tier);
        return Err(Error::invalid_argument(message));
    }
    let shard = node.replicas.find_led_shard(&group)?;
    // A deposed leader must not answer from its old state.
    shard.take_linearizable_snapshot().await?;
    let result =
        node.migrator.get_leadership(&shard)?.move_group(group.clone(), request.tier()).await;
    // A split abandons the move, which the child then repeats.
    shard.check_ownership(group.as_bytes()).and(result)?;
    Ok(api::MoveResponse {})
}

pub(crate) async fn list_groups(
    node: &Node,
    tenant: &str,
    request: &api::ListGroupsRequest,
) -> Result<api::NamePage> {
    let api::ListGroupsRequest { namespace, prefix, limit, .. } = request;
    limits::validate_name("namespace", namespace)?;
    limits::validate_bound("group", prefix)?;
    tiermem_proto::tags::validate_listing(request)?;
    let limit = limits::resolve_page_length(*limit)?;
    let key = tiermem_proto::tags::encode_listing_start(tenant, request);
    let rows = node.replicas.find_key_leader(&key)?.take_owning_snapshot(&key).await?.rows;
    let _permit = admit_query(node, tenant, limit).await?;
    let page =
        node.member.check_index(list_group_page(&rows, tenant, request.clone(), limit).await)?;
    // A leader serves a read only if its map has every deletion of a tenant that the shard has.
    let map = node.member.get_map();
    let (identity, incarnation) =
        (map.compute_identity(), map.get_incarnation(tenant).unwrap_or(0));
    Ok(api::NamePage {
        source_id: format!("{}-{identity:x}-{incarnation}", map.cluster_id),
        ..page
    })
}

pub(crate) async fn list_namespaces(
    node: &Node,
    tenant: &str,
    shard: ShardId,
    request: &api::ListNamespacesRequest,
) -> Result<api::NamePage> {
    let api::ListNamespacesRequest { prefix, cursor, limit, .. } = request;
    limits::validate_bound("namespace", prefix)?;
    limits::validate_bound("namespace", cursor)?;
    let limit = limits::resolve_page_length(*limit)?;
    if shard == ShardId::CONTROL {
        return Err(Error::invalid_argument(format!("shard_id {shard} names no data shard")));
    }
    node.member.get_map().check_conversion()?;
    let rows = node.replicas.get_led_shard(shard)?.take_linearizable_snapshot().await?.rows;
    let _permit = admit_query(node, tenant, limit).await?;
    let (end, map) =
        (node.member.check_index(query::get_shard(&rows))?.range.end, node.member.get_map());
    let next_shard = (!end.is_empty()).then(|| map.find_shard(&end));
    if next_shard.is_some_and(|id| map.shards[&id].range.start != end) {
        return Err(Error::unavailable(format!("the shard after shard {shard} is not known yet")));
    }
    let list =
        if request.include_empty { query::list_all_namespaces } else { query::list_namespaces };
    let page = node.member.check_index(list(&rows, tenant, prefix, cursor, limit))?;
    Ok(api::NamePage { next_shard_id: next_shard.map(|id| id.0), ..page })
}
