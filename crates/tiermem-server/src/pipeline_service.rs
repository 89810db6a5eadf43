//! The `Pipeline` service. One task decodes, runs and encodes all calls of a stream, so that calls
//! that arrive together also reach the log, the peers and the socket together.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tiermem_admission::run_with_deadline;
use tiermem_node::{NodeService, read_small};
use tiermem_proto::api::pipeline_request::Call;
use tiermem_proto::api::pipeline_response::Result as CallResult;
use tiermem_proto::api::pipeline_server::Pipeline;
use tiermem_proto::api::{PipelineRequest, PipelineResponse};
use tiermem_proto::{Error, Result};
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
        let (service, principal) = self.authorize(&request, Metering::Exempt).await?;
        let tasks = service.environment.tasks.clone();
        let (access, metrics) = (self.access.clone(), self.request_metrics.clone());
        let connection = get_connection(request.extensions())?.clone();
        let caller = Arc::new(Caller { connection, service, principal, access, metrics });
        let responses = (request.into_inner())
            .try_filter(|request| ready(request.call.is_some() || request.confirmation.is_none()))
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

impl Caller {
    async fn answer_request(
        self: Arc<Self>,
        request: PipelineRequest,
    ) -> Result<PipelineResponse, Status> {
        let timeout = Duration::from_millis(request.timeout_ms.into());
        let deadline = (!timeout.is_zero()).then(|| Instant::now() + timeout);
        let result = run_with_deadline(deadline, self.run_call(request.call)).await;
        let result = result.unwrap_or_else(|error| CallResult::Failure(error.into()));
        Ok(PipelineResponse {
            call_id: request.call_id,
            result: Some(result),
            voter_ids: Vec::new(),
        })
    }

    /// The calls are boxed, because the queue of the stream would move their large states.
    async fn run_call(&self, call: Option<Call>) -> Result<CallResult> {
        let Self { connection, service, principal, access, metrics } = self;
        let _guard = begin_data_call(connection)?;
        principal.confirm_absent_tenant(service).await?;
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
                let read = read_small(timer.check(service.get_node())?, tenant, &request);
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
