//! Proposes writes whose payloads are durable or inline, and answers from the applied outcome.

use std::sync::Arc;
use std::time::Duration;

use tiermem_admission::{FlowId, Resource};
use tiermem_holder::{Pin, get_copy_count};
use tiermem_proto::api::commit_request::Imported;
use tiermem_proto::api::condition::Expected;
use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::tags::TAG_PREFIX;
use tiermem_proto::{AgingTime, Error, ErrorKind, GroupKey, Result, SegmentId, api, limits};
use tiermem_replica::Shard;
use tiermem_shard::{
    Command, Commit, Condition, NewPayload, ObjectKind, Operation, Outcome, PayloadRecord, Receipt,
    RequestKey, TrimBound, WriteGuard, WriteOutcome, query,
};
use tiermem_storage::Payload;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::segment::{Lifetime, SegmentWrite};

use super::caller::{Caller, TenantScope};
use super::name_ranges::remove_overlaps;
use super::ttl_start::TtlStart;
use super::upload::Value;
use crate::node::Node;

const MAX_COPY_ROUNDS: usize = 3;
/// A range deletion that takes longer waits for a quorum, and not for its scan.
const MAX_SCAN_DURATION: Duration = Duration::from_secs(2);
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

pub(super) async fn propose_write(
    node: &Arc<Node>,
    shard: &Shard,
    shard_version: ClusterVersion,
    scope: TenantScope,
    request: api::RequestId,
    command: &Command,
) -> Result<WriteOutcome> {
    check_request_age(node, request).await?;
    match node
        .propose_following_split(shard, shard_version, command, scope.token_id)
        .await
        .map_err(|error| error.with_request_id(request))?
    {
        Outcome::Write(WriteOutcome::Refused(mut error)) => {
            if error.kind() == ErrorKind::RequestExpired {
                error.detail.cluster_time_us =
                    error.detail.cluster_time_us.max(node.member.get_request_time_us());
            }
            Err(error)
        }
        Outcome::Write(outcome) => Ok(outcome),
        other => Err(Error::internal(format!("a write had the outcome {other:?}"))),
    }
}

/// Proposes one such `command` at a time, so that other entries are applied between them.
async fn propose_long_scan(
    node: &Arc<Node>,
    shard: &Shard,
    shard_version: ClusterVersion,
    group: &GroupKey,
    scope: TenantScope,
    request: api::RequestId,
    command: &Command,
) -> Result<WriteOutcome> {
    let flow = FlowId::of_tenant(&group.decode_names()[0]);
    let permit = node.store.admission.admit(Resource::DeletionScans, flow, 1).await?;
    let proposal = propose_write(node, shard, shard_version, scope, request, command);
    permit.run_work_with_limit(MAX_SCAN_DURATION, proposal).await
}

/// A commit whose payloads have their copies, or are inline.
pub(super) struct PreparedCommit {
    pub group: GroupKey,
    pub request: api::RequestId,
    pub scope: TenantScope,
    pub digest: ContentDigest,
    pub header: api::CommitRequest,
    pub values: Vec<Value>,
    /// The payloads to write through to DRAM.
    pub cached: Vec<Payload>,
}

impl PreparedCommit {
    pub async fn run(self, node: &Arc<Node>, shard: &Shard) -> Result<api::CommitResponse> {
        let Self { group, request, scope, digest, header, values, cached } = self;
        let version = node.member.check_index(shard.get_cluster_version())?;
        // A write time in the future is repaired later, but one in the past would demote the group.
        let now_us = node.member.clock.estimate_bounds()?.latest_us;
        let map = node.member.get_map();
        let now = map.clock.convert(now_us);
        let import_time = header.imported.map(|imported| match imported {
            Imported::LastAccessTimeUs(time_us) => {
                now - Duration::from_micros(now_us.saturating_sub(time_us))
            }
            Imported::IdleTimeUs(idle_us) => now - Duration::from_micros(idle_us),
        });
        let time = import_time.unwrap_or(now);
        let deletes_group = header.delete_group;
        let has_ranges = !deletes_group && !header.delete_ranges.is_empty();
        let conditions = convert_conditions(&header);
        let has_tags = header.puts.iter().any(|put| put.name.starts_with(TAG_PREFIX));
        let WriteGuard { digest, map_version, .. } = scope.create_guard(digest);
        let commit = Commit {
            request: scope.convert_request_id(request, group.as_bytes()),
            group: group.clone(),
            conditions,
            operations: convert_operations(header, values),
            time,
            due_time: node.migrator.compute_commit_due_time(time),
            ttl_start_time: map.convert_to_ttl_time(now_us),
            digest,
            map_version,
            has_tags,
            is_import: import_time.is_some() && version.supports(Feature::IMPORT_COMMITS),
        };
        let needs_long_scan = has_ranges
            && node
                .member
                .check_index(query::needs_long_scan(&shard.take_snapshot().rows, &commit))?;
        let mut command = Command::Commit(commit);
        let mut dram_update =
            DramUpdate { deletes_group, is_import: import_time.is_some(), cached, now };
        let mut pin = None;
        for _ in 0..MAX_COPY_ROUNDS {
            let ttl_start =
                TtlStart::prepare_commit(node, shard, version, request, &mut command).await?;
            let proposal = async {
                let outcome = match needs_long_scan {
                    true => {
                        let scan = propose_long_scan(
                            node, shard, version, &group, scope, request, &command,
                        );
                        Box::pin(scan).await
                    }
                    false => propose_write(node, shard, version, scope, request, &command).await,
                }?;
                dram_update.apply_outcome(node, shard, &group, &outcome).await;
                Ok(outcome)
            };
            let outcome = match ttl_start {
                Some(ttl_start) => Box::pin(ttl_start.run_proposal(proposal)).await,
                None => proposal.await,
            };
            match outcome? {
                WriteOutcome::Applied { receipt, .. } => {
                    reach_failpoint(node.member.id, "Commit.before_reply").await;
                    return Ok(convert_receipt(receipt));
                }
                WriteOutcome::Duplicate(receipt) => return Ok(convert_receipt(receipt)),
                WriteOutcome::Refused(error) => return Err(error),
                WriteOutcome::StaleLocations(stale) => {
                    // Holders would release the unreferenced copies while the others are written.
                    let payloads = list_payloads(&mut command);
                    let locations = payloads.iter().flat_map(|payload| &payload.locations);
                    let pin = pin.get_or_insert_with(|| Pin::new(&node.store, locations));
                    for payload in payloads {
                        replace_stale_copies(node, shard, &group, payload, &stale).await?;
                        pin.add(&payload.locations);
                    }
                    reach_failpoint(node.member.id, "Commit.after_new_copies").await;
                }
            }
        }
        Err(Error::unavailable(format!("the holders of shard {} keep changing", shard.id)))
    }
}

/// The effect of a commit on the DRAM tier of the leader.
struct DramUpdate {
    deletes_group: bool,
    is_import: bool,
    /// The payloads to write through.
    cached: Vec<Payload>,
    now: AgingTime,
}

impl DramUpdate {
    /// Changes the tier if the entry with `outcome` has applied the commit.
    async fn apply_outcome(
        &mut self,
        node: &Node,
        shard: &Shard,
        group: &GroupKey,
        outcome: &WriteOutcome,
    ) {
        let WriteOutcome::Applied { receipt, is_new_group, dropped_payloads } = outcome else {
            return;
        };
        reach_failpoint(node.member.id, "Commit.after_apply").await;
        if self.deletes_group
            && let Some(copies) = node.store.dram.take_group(group)
        {
            // Freeing takes time in proportion to the number of copies.
            node.member.tasks.spawn_background(async move { drop(copies) });
        }
        if receipt.version != 0
            && !self.is_import
            && let Ok(leadership) = node.migrator.get_leadership(shard)
        {
            let copies = self.cached.drain(..).map(|p| (p.id, p.data)).collect();
            node.store.dram.insert(group, copies, self.now);
            leadership.record_commit(group, *is_new_group, self.now);
        }
        node.store.dram.remove_payloads(group, dropped_payloads);
    }
}

fn convert_conditions(header: &api::CommitRequest) -> Vec<Condition> {
    let conditions = header.conditions.iter().filter_map(|condition| {
        let name = condition.name.clone();
        Some(match condition.expected? {
            Expected::Version(version) => Condition::ObjectVersion(name, version),
            Expected::TraceLength(length) => Condition::TraceLength(name, length),
        })
    });
    header.if_version.map(Condition::GroupVersion).into_iter().chain(conditions).collect()
}

fn convert_operations(header: api::CommitRequest, values: Vec<Value>) -> Vec<Operation> {
    let mut operations = Vec::from_iter(header.delete_group.then_some(Operation::DeleteGroup));
    let ranges = remove_overlaps(header.delete_ranges);
    operations.extend(ranges.into_iter().map(|range| Operation::DeleteRange {
        prefix: range.prefix,
        start: range.start,
        end: range.end,
    }));
    operations.extend(header.deletes.into_iter().map(|name| Operation::Delete { name }));
    let mut values = values.into_iter();
    for (put, Value { kind, payloads, .. }) in header.puts.into_iter().zip(values.by_ref()) {
        let api::Put { name, metadata, if_absent, .. } = put;
        operations.push(Operation::Put { name, kind, metadata, if_absent, payloads });
    }
    for (append, Value { record_sizes, payloads, .. }) in header.appends.into_iter().zip(values) {
        let initial_offset = header.initial_offsets.get(&append.name).copied();
        operations.push(Operation::Append {
            name: append.name,
            record_sizes,
            payloads,
            initial_offset,
        });
    }
    operations.extend(header.trims.into_iter().filter_map(|api::Trim { name, bound }| {
        let bound = match bound? {
            api::trim::Bound::BeforeOffset(offset) => TrimBound::BeforeOffset(offset),
            api::trim::Bound::KeepLast(record_count) => TrimBound::KeepLast(record_count),
        };
        Some(Operation::Trim { name, bound })
    }));
    operations
}

fn list_payloads(command: &mut Command) -> Vec<&mut NewPayload> {
    let Command::Commit(commit) = command else { return Vec::new() };
    commit.operations.iter_mut().flat_map(Operation::get_payloads_mut).collect()
}

/// Copies `payload` again if a holder has restarted, left or fenced its segment since the write.
async fn replace_stale_copies(
    node: &Arc<Node>,
    shard: &Shard,
    group: &GroupKey,
    payload: &mut NewPayload,
    stale: &[SegmentId],
) -> Result<()> {
    let NewPayload { id, size, checksum, .. } = *payload;
    let locations = payload.locations.clone();
    payload
        .locations
        .retain(|copy| copy.segment().is_some_and(|segment| !stale.contains(&segment)));
    let missing_count = get_copy_count() - payload.locations.len();
    if missing_count == 0 {
        return Ok(());
    }
    let (kind, write_time) = (ObjectKind::Blob, AgingTime::default());
    let record = PayloadRecord {
        id,
        size,
        checksum,
        kind,
        write_time,
        locations,
        extension: Default::default(),
    };
    let data =
        node.store.fetch_payloads(&[(group, &record)], Priority::Foreground).await.remove(0)?;
    let write = SegmentWrite {
        group: group.clone(),
        lifetime: Lifetime::Long,
        payload: Payload { id, checksum, data },
    };
    let holders: Vec<_> = payload.locations.iter().filter_map(|copy| copy.holder()).collect();
    let copies = node.store.replicate(shard, &[write], missing_count, &holders).await?;
    payload.locations.extend(copies.into_iter().flatten());
    Ok(())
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
    let command = Command::DeleteNamespace {
        request: scope.convert_request_id(id, &prefix),
        tenant: tenant.to_owned(),
        namespace: request.namespace.clone(),
        guard: scope.create_guard(ContentDigest::of_namespace_deletion(&request.namespace)).into(),
    };
    let version = node.member.check_index(shard.get_cluster_version())?;
    let outcome = propose_write(node, &shard, version, scope, id, &command).await?;
    if let WriteOutcome::Applied { .. } = outcome {
        node.store.evict_namespace(&prefix);
    }
    let result = node.write_to_later_shards(&shard, &prefix, &command, scope.token_id).await;
    result.map_err(|error| error.with_request_id(id))?;
    Ok(api::DeleteNamespaceResponse {})
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_ranges_become_one_operation() {
        let delete_ranges =
            vec![api::NameRange { prefix: "o".into(), ..Default::default() }; 10_000];
        let header = api::CommitRequest { delete_ranges, ..Default::default() };
        assert_eq!(convert_operations(header, Vec::new()).len(), 1);
    }
}
