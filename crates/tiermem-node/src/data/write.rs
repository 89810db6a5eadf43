//! What all writes share: the checks of a request ID, and the proposal of an entry that has one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tiermem_admission::{Stage, begin_stage};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::{Error, ErrorKind, GroupKey, Result, api, limits};
use tiermem_replica::Shard;
use tiermem_shard::{
    Command, Outcome, Receipt, RequestKey, WriteGuard, WriteOutcome, check_entry_version,
    encode_entry, query,
};

use super::caller::{Caller, TenantScope};
use crate::node::Node;

/// The result of a request is stored until its issue time has passed, so a time in the wrong unit
/// would keep it for ever. The limit is far above any clock skew.
const MAX_ISSUE_TIME_LEAD: Duration = Duration::from_secs(30 * 24 * 3600);

/// Checks the ID of a client, or generates one.
pub(super) fn resolve_request_id(
    node: &Node,
    shard: &Shard,
    id: Option<api::RequestId>,
) -> Result<api::RequestId> {
    let now_us = node
        .member
        .get_map()
        .convert_to_request_time(node.member.clock.estimate_bounds()?.latest_us);
    let is_plausible = |id: &api::RequestId, now_us: u64| {
        Duration::from_micros(id.issue_time_us.saturating_sub(now_us)) <= MAX_ISSUE_TIME_LEAD
    };
    if let Some(id) = id.filter(|id| is_plausible(id, now_us)) {
        return Ok(id);
    }
    // Until the control group has moved the request clock past a floor in the future, the shard
    // accepts only IDs that follow the floor.
    let record = node.member.check_index(query::get_shard(&shard.take_snapshot().rows))?;
    let now_us = now_us.max(record.request_floor_us);
    let id = id.unwrap_or_else(|| api::RequestId {
        issue_time_us: now_us,
        nonce_high: node.member.draw_random(),
        nonce_low: node.member.draw_random(),
    });
    if !is_plausible(&id, now_us) {
        let mut error = Error::invalid_argument(format!(
            "the request ID has issue_time_us={}, which is far above cluster_time_us={now_us}",
            id.issue_time_us
        ));
        error.detail.cluster_time_us = now_us;
        return Err(error);
    }
    Ok(id)
}

pub(super) fn convert_receipt(receipt: Receipt) -> api::CommitResponse {
    let Receipt { version, first_offsets, skipped_puts } = receipt;
    api::CommitResponse { version, first_offsets, skipped_puts }
}

/// Answers an attempt that failed without effect, with the result of an earlier one if there is.
pub(super) fn resolve_failure(
    node: &Node,
    shard: &Shard,
    request: RequestKey,
    guard: WriteGuard,
    error: Error,
) -> Result<api::CommitResponse> {
    let result = query::get_request_result(&shard.take_snapshot().rows, request, guard.digest);
    match node.member.check_index(result)? {
        Some(WriteOutcome::Duplicate(receipt)) => Ok(convert_receipt(receipt)),
        Some(WriteOutcome::Refused(recorded)) => Err(recorded),
        _ => Err(error),
    }
}

/// Refuses an ID that is older than the deduplication window. The floor of a shard rises only when it
/// removes results, so a shard without writes would accept it.
async fn check_request_age(node: &Node, request: api::RequestId) -> Result<()> {
    let estimate_us = node.member.clock.estimate_bounds()?.earliest_us;
    let (map, window) =
        (node.member.get_map(), node.member.policy.get_config().cluster.deduplication_window);
    if request.issue_time_us >= map.compute_request_floor(estimate_us, window) {
        return Ok(());
    }
    // The clocks of this machine may have jumped, so a refusal needs those of a quorum.
    let time_us = Box::pin(node.member.clock.fetch_recent_bounds()).await?.earliest_us;
    let floor_us = map.compute_request_floor(time_us, window);
    if request.issue_time_us >= floor_us {
        return Ok(());
    }
    let mut error = Error::request_expired(request.issue_time_us, floor_us);
    error.detail.cluster_time_us = node.member.get_request_time_us();
    Err(error)
}

/// Proposes `command`, which has the ID `request`, in `shard`.
pub(super) async fn propose_write(
    node: &Arc<Node>,
    shard: &Shard,
    shard_version: ClusterVersion,
    scope: TenantScope,
    request: api::RequestId,
    command: &Command,
    attachment: Bytes,
) -> Result<WriteOutcome> {
    let _timer = begin_stage(Stage::Replicate);
    check_request_age(node, request).await?;
    let add_request_id = |error: Error| error.with_request_id(request);
    check_entry_version(command, shard_version).map_err(add_request_id)?;
    let proposal =
        node.propose_with_token(shard, encode_entry(command), attachment, scope.token_id);
    match proposal.await.map_err(add_request_id)? {
        Outcome::Write(outcome) => check_outcome(node, outcome),
        other => Err(Error::internal(format!("a write had the outcome {other:?}"))),
    }
}

/// Converts a refusal to its error.
pub(super) fn check_outcome(node: &Node, outcome: WriteOutcome) -> Result<WriteOutcome> {
    let WriteOutcome::Refused(mut error) = outcome else { return Ok(outcome) };
    if error.kind() == ErrorKind::RequestExpired {
        error.detail.cluster_time_us =
            error.detail.cluster_time_us.max(node.member.get_request_time_us());
    }
    Err(error)
}

pub(crate) async fn delete_namespace(
    node: &Arc<Node>,
    caller: Caller<'_>,
    request: &api::DeleteNamespaceRequest,
) -> Result<api::DeleteNamespaceResponse> {
    limits::validate_name("namespace", &request.namespace)?;
    let (tenant, scope) = (caller.tenant, TenantScope::resolve(node, caller)?);
    let prefix = GroupKey::encode_prefix(tenant, &request.namespace, "");
    let shard = node.replicas.find_key_leader(&prefix)?;
    let id = resolve_request_id(node, &shard, request.request_id)?;
    let version = node.member.check_index(shard.get_cluster_version())?;
    let mut guard = scope.create_guard(ContentDigest::of_namespace_deletion(&request.namespace));
    guard.call_id = request.call_id;
    let command = Command::DeleteNamespace {
        request: scope.convert_request_id(id, &prefix),
        tenant: tenant.to_owned(),
        namespace: request.namespace.clone(),
        guard: guard.into(),
    };
    let outcome = propose_write(node, &shard, version, scope, id, &command, Bytes::new()).await?;
    if let WriteOutcome::Applied { .. } = outcome {
        node.store.evict_namespace(&prefix);
    }
    let result = node.write_to_later_shards(&shard, &prefix, &command, scope.token_id).await;
    result.map_err(|error| error.with_request_id(id))?;
    Ok(api::DeleteNamespaceResponse {})
}
