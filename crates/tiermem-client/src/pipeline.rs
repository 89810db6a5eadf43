//! Small commits and reads share one stream for each connection.
//!
//! Invariant: only a response, or the refusal of the whole stream, rejects a call. Any other end
//! of the stream leaves the outcome of its unanswered calls unknown.

use std::collections::HashMap;
use std::sync::Arc;

use futures::{Stream, stream};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use crate::api::pipeline_client::PipelineClient;
use crate::api::pipeline_request::Call;
use crate::api::pipeline_response::Result as CallResult;
use crate::api::{CommitRequest, CommitResponse, PipelineRequest, PipelineResponse};
use crate::api::{ReadRequest, ReadResponse};
use crate::call::Attempt;
use crate::locks::Mutex;
use crate::peer::{Connection, describe_status};
use crate::retry::Failure;
use crate::window::{CallKind, MAX_LIMIT, Window, WindowPermit};
use crate::{Error, ErrorKind, limits};

type Reply = oneshot::Sender<Result<CallResult, Status>>;
type QueuedRequest = (PipelineRequest, Reply);
/// The calls that have been sent, by ID.
type PendingCalls = Arc<Mutex<HashMap<u64, Reply>>>;

/// The stream of one connection. It opens with the first call, and again after a failure.
#[derive(Default)]
pub(crate) struct Pipeline {
    stream: Mutex<Option<OpenStream>>,
    window: Window,
}

struct OpenStream {
    /// An abandoned call leaves the window but stays in this queue, which therefore has a limit too.
    calls: mpsc::Sender<QueuedRequest>,
    _task: AbortOnDropHandle<()>,
}

impl Attempt {
    /// The pipeline neither forwards nor selects a tenant.
    pub fn can_use_pipeline(&self) -> bool {
        self.route.leader_id.is_some() && self.tenant.is_none()
    }

    pub async fn send_pipelined_commit(
        &self,
        request: CommitRequest,
    ) -> Result<CommitResponse, Failure> {
        let permit = self.wait_for_window(CallKind::Commit).await?;
        let request = PipelineRequest { call: Some(Call::Commit(request)), ..Default::default() };
        match self.send_pipelined(request, permit).await? {
            CallResult::Commit(response) => Ok(response),
            _ => Err(Failure::Rejected(Error::internal("a commit had the response of a read"))),
        }
    }

    /// Returns `None` if the read is too large or too slow for the pipeline.
    pub async fn send_pipelined_read(
        &self,
        request: ReadRequest,
    ) -> Result<Option<ReadResponse>, Failure> {
        let permit = self.wait_for_window(CallKind::Read).await?;
        let request = PipelineRequest { call: Some(Call::Read(request)), ..Default::default() };
        match self.send_pipelined(request, permit).await? {
            CallResult::Read(response) => Ok(Some(response).filter(|response| !response.streamed)),
            _ => Err(Failure::Rejected(Error::internal("a read had the response of a commit"))),
        }
    }

    async fn send_pipelined(
        &self,
        request: PipelineRequest,
        permit: WindowPermit,
    ) -> Result<CallResult, Failure> {
        let (reply, response) = oneshot::channel();
        let request = PipelineRequest { timeout_ms: self.get_admission_timeout_ms(), ..request };
        let _ = self.route.connection.get_queue().send((request, reply)).await;
        let response = response.await;
        if matches!(response, Ok(Ok(_))) {
            // A probe may wait behind the megabytes of other calls, on a connection that works.
            self.route.connection.peer.record_activity();
        }
        match response {
            Ok(Ok(CallResult::Failure(failure))) => {
                let error = Error::from(failure);
                if error.kind() == ErrorKind::Unavailable && error.detail.retry_after_ms > 0 {
                    permit.record_refusal();
                }
                Err(Failure::Rejected(error))
            }
            Ok(Ok(result)) => {
                permit.record_answer();
                Ok(result)
            }
            Ok(Err(status)) => Err(self.classify_status(status)),
            Err(_) => Err(Failure::NoReply("the stream was closed".into())),
        }
    }

    /// Until then, the attempt counts as not sent.
    async fn wait_for_window(&self, kind: CallKind) -> Result<WindowPermit, Failure> {
        let window = &self.route.connection.pipeline.window;
        let receiver = match window.request_permit(kind) {
            Ok(permit) => return Ok(permit),
            Err(receiver) => receiver,
        };
        self.progress.lock().is_incomplete = true;
        let Ok(permit) = tokio::time::timeout_at(self.send_deadline, receiver).await else {
            return Err(Failure::NotSent(format!(
                "{} is overloaded: {} calls of this client wait for it",
                self.route.connection.peer.address,
                window.get_limit()
            )));
        };
        self.progress.lock().is_incomplete = false;
        Ok(permit.expect("the window drops only the senders of dropped receivers"))
    }
}

impl Connection {
    /// The queue of the stream, which is opened if necessary.
    fn get_queue(&self) -> mpsc::Sender<QueuedRequest> {
        let mut slot = self.pipeline.stream.lock();
        slot.take_if(|stream| stream.calls.is_closed());
        slot.get_or_insert_with(|| self.open_stream()).calls.clone()
    }

    fn open_stream(&self) -> OpenStream {
        let (calls, receiver) = mpsc::channel(MAX_LIMIT);
        let (pending, queue) = (PendingCalls::default(), Arc::new(Mutex::new(receiver)));
        let request = produce_requests(queue.clone(), pending.clone());
        let mut stub = PipelineClient::new(self.channel.clone())
            .max_decoding_message_size(limits::MAX_MESSAGE_BYTES);
        let task = tokio::spawn(async move {
            let status = match stub.run(request).await {
                Ok(responses) => deliver_responses(responses.into_inner(), &pending).await,
                Err(status) => status,
            };
            // With the queue locked, no call can become pending after the others have failed.
            let mut queue = queue.lock();
            queue.close();
            let unsent = std::iter::from_fn(|| queue.try_recv().ok()).map(|(_, reply)| reply);
            for reply in pending.lock().drain().map(|(_, reply)| reply).chain(unsent) {
                let _ = reply.send(Err(status.clone()));
            }
        });
        OpenStream { calls, _task: AbortOnDropHandle::new(task) }
    }
}

/// Numbers the queued calls. A call that its caller has abandoned is not sent.
fn produce_requests(
    queue: Arc<Mutex<mpsc::Receiver<QueuedRequest>>>,
    pending: PendingCalls,
) -> impl Stream<Item = PipelineRequest> {
    let mut call_id = 0;
    stream::poll_fn(move |context| {
        let mut queue = queue.lock();
        while let Some((request, reply)) = std::task::ready!(queue.poll_recv(context)) {
            if !reply.is_closed() {
                call_id += 1;
                pending.lock().insert(call_id, reply);
                return Some(PipelineRequest { call_id, ..request }).into();
            }
        }
        None.into()
    })
}

/// Runs until the stream ends. The returned status has no detail, so it rejects no call.
async fn deliver_responses(
    mut responses: Streaming<PipelineResponse>,
    pending: &PendingCalls,
) -> Status {
    loop {
        match responses.message().await {
            Ok(Some(PipelineResponse { call_id, result: Some(result), .. })) => {
                if let Some(reply) = pending.lock().remove(&call_id) {
                    let _ = reply.send(Ok(result));
                }
            }
            Ok(Some(_)) => return Status::unavailable("a response of the stream has no result"),
            Ok(None) => return Status::unavailable("the node ended the stream"),
            Err(status) => return Status::unavailable(describe_status(&status)),
        }
    }
}
