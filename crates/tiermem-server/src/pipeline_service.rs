//! The `Pipeline` service. One task decodes, runs and encodes all calls of a stream, so that calls
//! that arrive together also reach the log, the peers and the socket together.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tiermem_admission::run_with_deadline;
use tiermem_consensus::ReadNonce;
use tiermem_node::{NodeService, read_small};
use tiermem_proto::api::pipeline_request::Call;
use tiermem_proto::api::pipeline_response::Result as CallResult;
use tiermem_proto::api::pipeline_server::Pipeline;
use tiermem_proto::api::{PipelineRequest, PipelineResponse, ReadConfirmation};
use tiermem_proto::{Error, Result, ShardId};
use tiermem_security::ConnectionHandle;
use tokio::time::Instant;
use tonic::{Request, Response, Status, Streaming};

use crate::access::{AccessControl, Metering, Principal};
use crate::grpc::Gateway;
use crate::grpc::connections::{begin_data_call, get_connection};
use crate::monitoring::{Operation, RequestMetrics};

/// A stream with this many unanswered calls is not read further.
const MAX_CONCURRENT_CALLS: usize = 1024;

#[tonic::async_trait]
impl Pipeline for Gateway {
    type RunStream = BoxStream<'static, Result<PipelineResponse, Status>>;

    async fn run(
        &self,
        request: Request<Streaming<PipelineRequest>>,
    ) -> Result<Response<Self::RunStream>, Status> {
        let (service, principal) = self.authorize(&request, Metering::Exempt)?;
        let tasks = service.environment.tasks.clone();
        let (access, metrics) = (self.access.clone(), self.request_metrics.clone());
        let connection = get_connection(request.extensions())?.clone();
        let caller = Arc::new(Caller { connection, service, principal, access, metrics });
        let confirmer = caller.clone();
        let responses = (request.into_inner())
            .try_filter(move |request| std::future::ready(!confirmer.confirm_read(request)))
            .map_ok(move |request| caller.clone().answer_request(request))
            .try_buffer_unordered(MAX_CONCURRENT_CALLS);
        let stop = async move { tasks.wait_until_stopped().await };
        Ok(Response::new(responses.take_until(stop).boxed()))
    }
}

/// What the calls of one stream share.
struct Caller {
    connection: ConnectionHandle,
    service: Arc<NodeService>,
    principal: Principal,
    access: Arc<AccessControl>,
    metrics: Arc<RequestMetrics>,
}

/// A nonce of another length is ignored, which only costs its read a round of heartbeats.
fn parse_nonce(confirmation: &ReadConfirmation) -> Option<ReadNonce> {
    confirmation.nonce[..].try_into().ok().map(ReadNonce)
}

impl Caller {
    /// Handles `request` if it is only a confirmation, and returns whether it was.
    fn confirm_read(&self, request: &PipelineRequest) -> bool {
        let (None, Some(confirmation)) = (&request.call, &request.confirmation) else {
            return false;
        };
        let is_allowed =
            self.access.admit(&self.service, &self.principal, Metering::Exempt).is_ok();
        let nonce = parse_nonce(confirmation).filter(|_| is_allowed);
        nonce.map(|nonce| self.service.confirm_read(confirmation.shard_id, nonce)).is_some()
    }

    fn list_confirming_voters(&self, shard_id: u32) -> Option<Vec<u32>> {
        let shard = self.service.get_node().ok()?.replicas.get_shard(ShardId(shard_id))?;
        Some(shard.confirming_voters.read().iter().map(|voter| voter.0).collect())
    }

    async fn answer_request(
        self: Arc<Self>,
        request: PipelineRequest,
    ) -> Result<PipelineResponse, Status> {
        let timeout = Duration::from_millis(request.timeout_ms.into());
        let deadline = (!timeout.is_zero()).then(|| Instant::now() + timeout);
        let nonce = request.confirmation.as_ref().and_then(parse_nonce);
        let result = run_with_deadline(deadline, self.run_call(request.call, nonce)).await;
        let result = result.unwrap_or_else(|error| CallResult::Failure(error.into()));
        let shard_id = request.confirmation.map(|confirmation| confirmation.shard_id);
        let voter_ids = shard_id.and_then(|id| self.list_confirming_voters(id)).unwrap_or_default();
        Ok(PipelineResponse { call_id: request.call_id, result: Some(result), voter_ids })
    }

    /// The calls are boxed, because the queue of the stream would move their large states.
    async fn run_call(&self, call: Option<Call>, nonce: Option<ReadNonce>) -> Result<CallResult> {
        let Self { connection, service, principal, access, metrics } = self;
        let _guard = begin_data_call(connection)?;
        let tenant = principal.get_tenant();
        match call.ok_or_else(|| Error::invalid_argument("the request has no call"))? {
            Call::Commit(request) => {
                let mut timer = metrics.start_timer(Operation::Commit);
                let map_version = timer.check(service.get_node())?.member.get_map().version;
                let caller = tiermem_node::Caller { tenant, map_version };
                timer.check(access.admit(service, principal, Metering::for_commit(&request)))?;
                timer
                    .record(Box::pin(service.commit(caller, &request)).await)
                    .map(CallResult::Commit)
            }
            Call::Read(request) => {
                let mut timer = metrics.start_timer(Operation::Read);
                timer.check(access.admit(service, principal, Metering::Counted))?;
                let read = read_small(timer.check(service.get_node())?, tenant, &request, nonce);
                let response = timer.record(Box::pin(read).await)?;
                // A read that was delayed past the deletion of its tenant may have read the next one.
                access.admit(service, principal, Metering::Exempt)?;
                if response.streamed {
                    access.defer_read(principal);
                }
                Ok(CallResult::Read(response))
            }
        }
    }
}
