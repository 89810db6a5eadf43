//! Small commits, reads and term queries share one stream for each connection.
//!
//! Invariant: only a response, or the refusal of the whole stream, rejects a call. Any other end
//! of the stream leaves the outcome of its unanswered calls unknown.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::{Stream, stream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, Streaming};

use crate::api::pipeline_client::PipelineClient;
use crate::api::pipeline_request::Call;
use crate::api::pipeline_response::Result as CallResult;
use crate::api::{CommitRequest, CommitResponse, PipelineRequest, PipelineResponse, TermQuery};
use crate::call::Attempt;
use crate::locks::Mutex;
use crate::peer::{Connection, describe_status};
use crate::query_log::{QueryLog, QueryState};
use crate::retry::Failure;
use crate::window::{CallKind, MAX_LIMIT, Window, WindowPermit};
use crate::{Error, ErrorKind, limits};

type Reply = oneshot::Sender<Result<PipelineResponse, Status>>;
pub(crate) type ResponseReceiver = oneshot::Receiver<Result<PipelineResponse, Status>>;
type QueuedRequest = (PipelineRequest, Reply);
/// The calls that have been sent, by ID, and whether each is the query of a voter.
type PendingCalls = Arc<Mutex<HashMap<u64, (Reply, bool)>>>;

/// The stream of one connection. It opens with the first call, and again after a failure.
#[derive(Default)]
pub(crate) struct Pipeline {
    stream: Mutex<Option<OpenStream>>,
    window: Window,
    /// `is_busy` in the response to the latest read.
    pub is_node_busy: AtomicBool,
}

struct OpenStream {
    /// An abandoned call leaves the window but stays in this queue, which therefore has a limit too.
    calls: mpsc::Sender<QueuedRequest>,
    query_log: Arc<Mutex<QueryLog>>,
    _task: AbortOnDropHandle<()>,
}

/// Converts a `result` that is not the success of its call.
pub(crate) fn convert_failure(result: Option<CallResult>) -> Failure {
    Failure::Rejected(match result {
        Some(CallResult::Failure(failure)) => failure.into(),
        _ => Error::internal("a call had the response of another kind of call"),
    })
}

fn is_voter_query(request: &PipelineRequest) -> bool {
    matches!(request.call, Some(Call::TermQuery(query)) if !query.needs_quorum)
}

impl WindowPermit {
    /// Ends a call that has had `result`.
    pub fn record_result(self, result: Option<&CallResult>) {
        let Some(CallResult::Failure(failure)) = result else { return self.record_answer() };
        let error = Error::from(failure.clone());
        if error.kind() == ErrorKind::Unavailable && error.detail.retry_after_ms > 0 {
            self.record_refusal();
        }
    }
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
        let response = self.receive_response(self.queue_request(request).await).await?;
        permit.record_result(response.result.as_ref());
        match response.result {
            Some(CallResult::Commit(response)) => Ok(response),
            result => Err(convert_failure(result)),
        }
    }

    /// The caller holds a permit of the window.
    pub async fn queue_request(&self, request: PipelineRequest) -> ResponseReceiver {
        let (reply, receiver) = oneshot::channel();
        let request = PipelineRequest { timeout_ms: self.get_admission_timeout_ms(), ..request };
        let _ = self.route.connection.get_queue().send((request, reply)).await;
        receiver
    }

    pub async fn receive_response(
        &self,
        receiver: ResponseReceiver,
    ) -> Result<PipelineResponse, Failure> {
        match receiver.await {
            Ok(Ok(response)) => {
                // A probe may wait behind the megabytes of other calls, on a connection that works.
                self.route.connection.peer.record_activity();
                Ok(response)
            }
            Ok(Err(status)) => Err(self.classify_status(status)),
            Err(_) => Err(Failure::NoReply("the stream was closed".into())),
        }
    }

    /// Until then, the attempt counts as not sent.
    pub async fn wait_for_window(&self, kind: CallKind) -> Result<WindowPermit, Failure> {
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
    pub fn get_query_state(&self, now: Instant) -> QueryState {
        match &*self.pipeline.stream.lock() {
            Some(stream) if !stream.calls.is_closed() => stream.query_log.lock().get_state(now),
            stream => {
                let last_open_time = stream.as_ref().map(|s| s.query_log.lock().open_time);
                QueryState::Closed { last_open_time }
            }
        }
    }

    pub fn open_pipeline(&self) {
        self.get_queue();
    }

    /// Queues `query` beside the window, without waiting. The receiver fails if the stream is closed or full.
    pub fn send_term_query(&self, query: TermQuery) -> ResponseReceiver {
        let (reply, receiver) = oneshot::channel();
        let request = PipelineRequest { call: Some(Call::TermQuery(query)), ..Default::default() };
        if let Some(stream) = &*self.pipeline.stream.lock()
            && let Ok(slot) = stream.calls.try_reserve()
        {
            if is_voter_query(&request) {
                stream.query_log.lock().record_query(Instant::now());
            }
            slot.send((request, reply));
        }
        receiver
    }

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
        let query_log = Arc::new(Mutex::new(QueryLog::new(Instant::now())));
        let task_query_log = query_log.clone();
        let task = tokio::spawn(async move {
            let status = match stub.run(request).await {
                Ok(responses) => {
                    deliver_responses(responses.into_inner(), &pending, &task_query_log).await
                }
                Err(status) => status,
            };
            // With the queue locked, no call can become pending after the others have failed.
            let mut queue = queue.lock();
            queue.close();
            let unsent = std::iter::from_fn(|| queue.try_recv().ok()).map(|(_, reply)| reply);
            for reply in pending.lock().drain().map(|(_, (reply, _))| reply).chain(unsent) {
                let _ = reply.send(Err(status.clone()));
            }
        });
        OpenStream { calls, query_log, _task: AbortOnDropHandle::new(task) }
    }
}

/// Numbers the queued calls. A call that its caller has abandoned is not sent, unless the
/// [`QueryLog`] waits for its reply.
fn produce_requests(
    queue: Arc<Mutex<mpsc::Receiver<QueuedRequest>>>,
    pending: PendingCalls,
) -> impl Stream<Item = PipelineRequest> {
    let mut call_id = 0;
    stream::poll_fn(move |context| {
        let mut queue = queue.lock();
        while let Some((request, reply)) = std::task::ready!(queue.poll_recv(context)) {
            let is_logged = is_voter_query(&request);
            if is_logged || !reply.is_closed() {
                call_id += 1;
                pending.lock().insert(call_id, (reply, is_logged));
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
    query_log: &Mutex<QueryLog>,
) -> Status {
    query_log.lock().record_acceptance(Instant::now());
    loop {
        match responses.message().await {
            Ok(Some(response)) if response.result.is_some() => {
                let Some((reply, is_logged)) = pending.lock().remove(&response.call_id) else {
                    continue;
                };
                if is_logged {
                    query_log.lock().record_reply(Instant::now());
                }
                let _ = reply.send(Ok(response));
            }
            Ok(Some(_)) => return Status::unavailable("a response of the stream has no result"),
            Ok(None) => return Status::unavailable("the node ended the stream"),
            Err(status) => return Status::unavailable(describe_status(&status)),
        }
    }
}
