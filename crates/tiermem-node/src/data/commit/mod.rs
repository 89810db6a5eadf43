//! One commit on the leader of its shard, from the request to the response.
//!
//! | Step | Module | I/O |
//! |---|---|---|
//! | Hash the data, cut it into payloads and compress them | `values` | |
//! | Write the copies of a large or streamed commit | `staging` | One round for each batch |
//! | Prepare the entry | `entry` | |
//! | Propose it | `proposal` | One round |
//! | If a deletion may have overtaken a stream, wait for its client | `confirmation` | Another round |
//! | After its apply, write through to DRAM | `dram_update` | |

mod confirmation;
mod dram_update;
mod entry;
mod fences;
mod operation_order;
mod permit;
mod proposal;
mod staging;
mod values;

use std::sync::Arc;

use tiermem_holder::AttachmentReservation;
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, GroupKey, Result, api, limits};
use tiermem_replica::Shard;
use tiermem_shard::{accounting, query};

pub(crate) use self::confirmation::{UnconfirmedCommits, confirm_commit};
use self::fences::Fences;
use self::operation_order::{ValueOrder, sort_operations};
use self::permit::CommitPermit;
use self::proposal::PreparedCommit;
use self::staging::Staging;
use self::values::Values;
use super::caller::{Caller, TenantScope};
use super::write::{resolve_failure, resolve_request_id};
use crate::node::Node;
use crate::quota::{CommitQuota, QuotaReservation};

/// The group that a commit changes, and its leader.
#[derive(Clone)]
struct CommitTarget {
    node: Arc<Node>,
    shard: Arc<Shard>,
    group: GroupKey,
    scope: TenantScope,
}

/// What all attempts of one commit have in common.
#[derive(Clone, Copy)]
struct RequestIdentity {
    id: api::RequestId,
    digest: ContentDigest,
}

/// What a commit holds from the write of its last payload until its outcome.
type Reservations = (Option<QuotaReservation>, Option<AttachmentReservation>);

/// A commit that has not been proposed. Dropping it has no effect.
pub(crate) struct PendingCommit {
    target: CommitTarget,
    /// Without an ID of the client, `finish` issues one, so that it cannot expire during an upload.
    request_id: Option<api::RequestId>,
    /// The request, without its data, its ID and its fences.
    pub(super) header: api::CommitRequest,
    pub(super) values: Values,
    fences: Fences,
    staging: Staging,
    quota: Option<CommitQuota>,
    permit: CommitPermit,
}

impl PendingCommit {
    pub async fn begin(
        node: Arc<Node>,
        caller: Caller<'_>,
        request: &api::CommitRequest,
        is_stream: bool,
    ) -> Result<Self> {
        limits::validate_commit(request)?;
        let (tenant, scope) = (caller.tenant, TenantScope::resolve(&node, caller)?);
        let group = GroupKey::new(tenant, &request.namespace, &request.group);
        let shard = node.replicas.find_led_shard(&group)?;
        super::object_ttls::check_cluster_version(&node, &shard, request)?;
        let mut header = api::CommitRequest { request_id: None, ..request.clone() };
        let target = CommitTarget { node, shard, group, scope };
        let mut commit = Self {
            request_id: None,
            fences: Fences::take_from_request(&target, &mut header)?,
            values: Values::take_from_request(&target, tenant, &mut header, is_stream).await?,
            header,
            staging: Staging::default(),
            quota: CommitQuota::find(&target.node, tenant),
            permit: CommitPermit::new(tenant, request),
            target,
        };
        request.request_id.map(|id| commit.replace_request_id(id)).transpose()?;
        Ok(commit)
    }

    /// Admits a commit whose whole request has arrived.
    pub async fn admit_call(&mut self, operation_count: u64) -> Result<()> {
        self.permit.admit_call(&self.target.node.store.admission, operation_count).await
    }

    /// Admits a commit whose data follows in a stream.
    pub(super) fn admit_stream(&mut self) -> Result<()> {
        self.permit.admit_stream(&self.target.node.store.admission)
    }

    pub(super) fn replace_request_id(&mut self, request_id: api::RequestId) -> Result<()> {
        let CommitTarget { node, shard, .. } = &self.target;
        self.request_id = Some(resolve_request_id(node, shard, Some(request_id))?);
        Ok(())
    }

    /// Whether the shard has a result for the request ID, with any digest.
    pub(super) fn has_recorded_result(&self) -> Result<bool> {
        let Some(id) = self.request_id else { return Ok(false) };
        let CommitTarget { node, shard, group, scope } = &self.target;
        let key = scope.convert_request_id(id, group.as_bytes());
        let result = query::get_request_result(&shard.take_snapshot().rows, key, None);
        Ok(node.member.check_index(result)?.is_some())
    }

    /// Starts to write the full batches among the data of a stream.
    pub(super) async fn stage_received_data(&mut self) -> Result<()> {
        self.staging.renew_pin();
        if let Some(quota) = &self.quota {
            quota.check_space(&self.target.node, self.measure_stored_bytes()?)?;
        }
        self.stage_full_batches(limits::MAX_PAYLOAD_BYTES).await
    }

    async fn stage_full_batches(&mut self, min_received_bytes: usize) -> Result<()> {
        let Self { target, values, staging, permit, .. } = self;
        while let Some(batch) = values.cut_full_batch(target, min_received_bytes)? {
            Box::pin(staging.start_batch(target, permit.flow, batch, values)).await?;
        }
        Ok(())
    }

    /// Makes the remaining payloads durable, unless the entry carries them, and commits. With a
    /// `staging_error`, it only returns the result of an earlier attempt, or else that error.
    pub async fn finish(mut self, staging_error: Option<Error>) -> Result<api::CommitResponse> {
        let CommitTarget { node, shard, .. } = &self.target;
        let id = resolve_request_id(node, shard, self.request_id)?;
        let order = sort_operations(&mut self.header);
        let identity =
            RequestIdentity { id, digest: self.values.compute_digest(&self.header, &order) };
        let response = self.commit_values(identity, &order, staging_error).await?;
        Ok(order.convert_response(response))
    }

    /// `order` is that of the sorted header.
    async fn commit_values(
        mut self,
        identity: RequestIdentity,
        order: &ValueOrder,
        staging_error: Option<Error>,
    ) -> Result<api::CommitResponse> {
        let node_id = self.target.node.member.id;
        reach_failpoint(node_id, "Commit.before_copies").await;
        let reservations = match staging_error {
            Some(error) => Err(error),
            None => self.write_remaining_payloads().await,
        };
        let _reservations = match reservations {
            Ok(reservations) => reservations,
            Err(error) => {
                let CommitTarget { node, shard, group, scope } = &self.target;
                let key = scope.convert_request_id(identity.id, group.as_bytes());
                return resolve_failure(
                    node,
                    shard,
                    key,
                    scope.create_guard(identity.digest),
                    error,
                );
            }
        };
        self.values.sort(order);
        let counting = match self.quota.take() {
            Some(quota) => Some((quota, self.measure_stored_bytes()?)),
            None => None,
        };
        reach_failpoint(node_id, "Commit.after_copies").await;
        let may_need_pages = self.header.puts.iter().any(|put| put.search.is_some())
            || !self.header.deletes.is_empty();
        let cancellation = self.fences.create_namespace_cancellation(&self.target, identity);
        let commit =
            PreparedCommit::prepare(&self.target, identity, self.header, self.values, self.fences)?;
        let result = match counting {
            None => commit.propose().await,
            Some((quota, bytes)) => {
                let CommitTarget { node, shard, group, .. } = &self.target;
                // Boxed, so that a commit without a quota does not carry the state twice.
                quota.count_commit(node, shard, (group, bytes), Box::pin(commit.propose())).await
            }
        };
        if may_need_pages {
            let CommitTarget { node, shard, group, .. } = &self.target;
            node.page_writer.record_commit(node, shard, group);
        }
        if let Some(cancellation) = cancellation
            && result.as_ref().err().is_none_or(|error| error.detail.recorded)
        {
            let CommitTarget { node, shard, scope, .. } = &self.target;
            let write = node.cancel_calls_in_later_shards(shard, &cancellation, scope.token_id);
            Box::pin(write).await.map_err(|error| error.with_request_id(identity.id))?;
        }
        result.inspect(|_| self.permit.finish_call())
    }

    async fn write_remaining_payloads(&mut self) -> Result<Reservations> {
        if self.values.has_deferred_documents() {
            self.stage_full_batches(1).await?;
            self.staging.complete_batches(0, &mut self.values).await?;
            Box::pin(self.values.queue_deferred_documents(&self.target)).await?;
        }
        let quota_reservation = match &self.quota {
            Some(quota) => {
                Some(quota.reserve_space(&self.target.node, self.measure_stored_bytes()?)?)
            }
            None => None,
        };
        self.stage_full_batches(1).await?;
        let Self { target, header, values, staging, permit, .. } = self;
        let (store, shard) = (&target.node.store, &target.shard);
        let mut last = values.take_batch();
        if permit.is_bulk_work() && last.size_bytes > 0 {
            let batch = std::mem::take(&mut last);
            Box::pin(staging.start_batch(target, permit.flow, batch, values)).await?;
        }
        staging.complete_batches(0, values).await?;
        last.compress_payloads(store).await?;
        // A deletion may leave a marker without a value, unless the device itself is full.
        let is_exempt = limits::is_deletion(header)
            || (limits::has_deletions(header) && !store.segments.is_limited_by_device());
        let row_bytes = prost::Message::encoded_len(header) as u64;
        if !is_exempt && row_bytes > values.sum_recorded_bytes() + last.size_bytes as u64 {
            store.wait_for_row_space(shard, row_bytes, || permit.release_call()).await?;
        }
        let attachment = match staging.is_empty() {
            true => store.reserve_attachment(
                shard,
                last.writes.len() as u64,
                last.size_bytes as u64,
                row_bytes,
            )?,
            false => None,
        };
        let locations = match attachment.is_some() || last.writes.is_empty() {
            true => Ok(vec![Vec::new(); last.writes.len()]),
            false => {
                Box::pin(store.write_copies(shard, &last.writes, || permit.release_call())).await
            }
        };
        values.record_batch(last, locations?);
        values.prepend_deferred_payloads();
        Ok((quota_reservation, attachment))
    }

    /// The most that the commit, as received so far, can add to the stored bytes of its tenant.
    fn measure_stored_bytes(&self) -> Result<u64> {
        let (CommitTarget { node, shard, group, .. }, header) = (&self.target, &self.header);
        let values = self.values.as_slice();
        if limits::is_deletion(header) {
            return Ok(0);
        }
        let mut bytes: u64 = values.iter().map(|value| value.size).sum();
        for put in &header.puts {
            bytes += accounting::measure_value(group, put.name.len(), &put.metadata);
        }
        for (append, value) in header.appends.iter().zip(&values[header.puts.len()..]) {
            let record_count = value.record_sizes.len() as u64;
            bytes += accounting::measure_trace(group, append.name.len(), record_count);
        }
        let rows = shard.take_snapshot().rows;
        Ok(bytes + node.member.check_index(accounting::measure_creation(&rows, group))?)
    }
}
