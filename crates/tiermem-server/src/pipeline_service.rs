//! The `Pipeline` service. One task decodes and runs all calls of a stream, so that calls that
//! arrive together also reach the log, the peers and the socket together. It does not depend on the
//! client: a suspended call would keep its permits, its snapshot and its authorization.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use tiermem_admission::Resource;
use tiermem_proto::api::pipeline_request::Call;
use tiermem_proto::api::pipeline_response::Result as CallResult;
use tiermem_proto::api::pipeline_server::Pipeline;
use tiermem_proto::api::{PipelineRequest, PipelineResponse, ReadCondition, ReadResponse};
use tiermem_proto::{Error, Result};
use tiermem_security::ConnectionHandle;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use tonic::{Request, Response, Status, Streaming};

use crate::account::{Charge, StreamAccount, UNCOUNTED_MESSAGE_BYTES};
use crate::data_service::DataService;
use crate::flow_control::connections::{begin_data_call, get_connection};
use crate::gateway::Gateway;
use crate::grpc::{get_account, get_principal};

/// A stream with this many running calls and unread responses is not read further.
const MAX_CONCURRENT_CALLS: usize = 1024;

/// The first pipeline of a connection is bounded by the limit on connections, and is never refused.
#[derive(Clone)]
pub(crate) struct FirstPipeline(Arc<Semaphore>);

impl Default for FirstPipeline {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(1)))
    }
}

pub(crate) struct PipelineService(pub Arc<Gateway>);

#[tonic::async_trait]
impl Pipeline for PipelineService {
    type RunStream = BoxStream<'static, Result<PipelineResponse, Status>>;

    async fn run(
        &self,
        request: Request<Streaming<PipelineRequest>>,
    ) -> Result<Response<Self::RunStream>, Status> {
        let service = DataService::new(self.0.clone(), get_principal(&request)?.clone())?;
        let connection = get_connection(request.extensions())?.clone();
        let account = get_account(&request)?;
        let first_pipeline = request.extensions().get::<FirstPipeline>();
        let first_permit =
            first_pipeline.and_then(|first| first.0.clone().try_acquire_owned().ok());
        let further_permit =
            first_permit.is_none().then(|| account.admit_pipeline()).transpose()?;
        let (sender, mut receiver) = mpsc::channel(MAX_CONCURRENT_CALLS);
        let serve_calls = |service| async move {
            let caller = Caller { connection, account, service };
            tokio::select! {
                biased;
                () = sender.closed() => {}
                () = caller.answer_requests(request.into_inner(), &sender) => {}
            }
        };
        service.spawn_stream(serve_calls).await?;
        let responses = stream::poll_fn(move |context| {
            let _held_until_the_stream_ends = (&first_permit, &further_permit);
            receiver.poll_recv(context)
        });
        Ok(Response::new(responses.map_ok(|(response, _charge)| response).boxed()))
    }
}

/// A response that the client has yet to read, with the charge for its memory.
type QueuedResponse = (PipelineResponse, Option<Charge>);

/// Copies the slices of payloads, which would keep the whole payloads in memory without a charge.
fn detach_slices(response: &mut ReadResponse) {
    let ranges = response.objects.iter_mut().filter(|object| object.data_length < object.size);
    let records = response.traces.iter_mut().flat_map(|trace| &mut trace.records);
    for data in ranges.map(|object| &mut object.data).chain(records) {
        *data = Bytes::copy_from_slice(data);
    }
}

/// What the calls of one stream share.
struct Caller {
    connection: ConnectionHandle,
    account: Arc<StreamAccount>,
    service: DataService,
}

impl Caller {
    /// Each call reserves the slot of its response before it starts, so it never waits for the client.
    async fn answer_requests(
        &self,
        mut requests: Streaming<PipelineRequest>,
        sender: &mpsc::Sender<Result<QueuedResponse, Status>>,
    ) {
        let mut calls = FuturesUnordered::new();
        let failure = loop {
            let receive_request =
                async { Some((sender.reserve().await.ok()?, requests.next().await?)) };
            // A call is validated and admitted before the next request is decoded.
            let next = tokio::select! {
                biased;
                Some(()) = calls.next() => continue,
                next = receive_request => next,
            };
            match next {
                Some((_, Ok(PipelineRequest { call: None, confirmation: Some(_), .. }))) => {}
                Some((slot, Ok(request))) => {
                    let metadata_charge = self.account.metadata_charge.lock().take();
                    calls.push(async move {
                        slot.send(Ok(self.answer_request(request).await));
                        drop(metadata_charge);
                    })
                }
                Some((slot, Err(status))) => break Some((slot, status)),
                None => break None,
            }
        };
        calls.collect::<()>().await;
        failure.into_iter().for_each(|(slot, status)| slot.send(Err(status)));
    }

    async fn answer_request(&self, request: PipelineRequest) -> QueuedResponse {
        let timeout = Duration::from_millis(request.timeout_ms.into());
        let deadline = (!timeout.is_zero()).then(|| Instant::now() + timeout);
        let (metrics, mut condition) = (self.service.get_read_path_metrics(), None);
        let is_read = matches!(request.call, Some(Call::Read(_)));
        let condition_slot = request.accepts_condition.then_some(&mut condition);
        let result = self.run_call(request.call, deadline, condition_slot).await;
        let is_busy = is_read && metrics.record_read(condition.is_some());
        let mut charge = None;
        let result = result.and_then(|mut result| {
            if let CallResult::Read(response) = &mut result {
                let bytes = response.encoded_len();
                if bytes > UNCOUNTED_MESSAGE_BYTES {
                    charge = Some(self.account.try_charge(Resource::ResponseMemory, bytes)?);
                }
                detach_slices(response);
            }
            Ok(result)
        });
        let result = result.unwrap_or_else(|error| CallResult::Failure(error.into()));
        let charge = charge.or_else(|| {
            self.account.charge_response(size_of::<QueuedResponse>() + result.encoded_len())
        });
        let (call_id, result) = (request.call_id, Some(result));
        (PipelineResponse { call_id, result, voter_ids: Vec::new(), condition, is_busy }, charge)
    }

    async fn run_call(
        &self,
        call: Option<Call>,
        deadline: Option<Instant>,
        condition: Option<&mut Option<ReadCondition>>,
    ) -> Result<CallResult> {
        let _guard = begin_data_call(&self.connection)?;
        match &call {
            Some(Call::Commit(request)) => {
                self.service.commit_locally(deadline, request).await.map(CallResult::Commit)
            }
            Some(Call::Read(request)) => {
                self.service.read_small(deadline, request, condition).await.map(CallResult::Read)
            }
            Some(Call::TermQuery(query)) => {
                self.service.report_term(*query).await.map(CallResult::TermReport)
            }
            None => Err(Error::invalid_argument("the request has no call")),
        }
    }
}
