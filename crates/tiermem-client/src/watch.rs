//! Follows a trace or the version of a group across the streams of `Watcher.Watch`.
//!
//! Invariants:
//! - The position advances only with a response that the caller has taken, so each record is returned once.
//! - A stream is read to its end at once, and the next one opens only when the caller has taken its
//!   responses. A slow caller thus holds one stream of bounded size, and no window of the connection.

use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Streaming;

use crate::api::watcher_client::WatcherClient;
use crate::api::{WatchRequest, WatchResponse};
use crate::call::Attempt;
use crate::requirement::Requirement;
use crate::retry::{Failure, RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Bytes, Client, Error, Group, Result, limits};

/// An idle stream probes its node after this time. All streams of a connection share their probes.
const PROBE_DELAY: Duration = Duration::from_secs(2);
/// The time after which it looks at the result of that probe.
const PROBE_RESULT_DELAY: Duration = Duration::from_secs(1);
/// The least time between the start of a failed stream and that of the next one.
const MIN_FAILED_STREAM_DURATION: Duration = Duration::from_millis(50);

/// The responses of one stream after its first one.
pub type WatchStream = BoxStream<'static, Result<WatchResponse>>;

impl Client {
    /// Opens one stream of `Watcher.Watch`, and returns its first response and the others.
    /// [`Group::follow`] and [`Group::wait_for_change`] also continue after its end.
    pub fn open_watch(
        &self,
        request: WatchRequest,
    ) -> BoxFuture<'_, Result<(WatchResponse, WatchStream)>> {
        Box::pin(async move {
            request.validate()?;
            let key = self.encode_group_key(&request.namespace, &request.group)?;
            let state = RetryState::new(Semantics::Read, None);
            let state = state.with_requirement(Some(Requirement::WATCHES));
            let open_stream = |attempt| open_stream(attempt, &request);
            let (first, attempt, responses) =
                self.call(Target::Key(key.as_bytes()), state, open_stream).await?;
            let others = stream::try_unfold(
                (self.clone(), attempt, responses),
                |(client, attempt, mut responses)| async move {
                    let response = client.receive_response(&attempt, &mut responses).await?;
                    Ok(response.map(|response| (response, (client, attempt, responses))))
                },
            );
            Ok((first, others.boxed()))
        })
    }

    /// A leader ends its streams when it loses its quorum, so only the connection needs supervision.
    async fn receive_response(
        &self,
        attempt: &Attempt,
        responses: &mut Streaming<WatchResponse>,
    ) -> Result<Option<WatchResponse>> {
        let wait_for_disconnection = async {
            loop {
                sleep(PROBE_DELAY).await;
                self.router.check_route(Target::AnyNode, &attempt.route);
                sleep(PROBE_RESULT_DELAY).await;
                if attempt.route.connection.is_broken() {
                    return format!("{} stopped responding", attempt.route.connection.peer.address);
                }
            }
        };
        let failure = tokio::select! {
            biased;
            result = responses.message() => match result {
                Ok(response) => return Ok(response),
                Err(status) => attempt.classify_status(status),
            },
            reason = wait_for_disconnection => Failure::NoReply(reason),
        };
        Err(match failure {
            Failure::NotSent(reason) | Failure::NoReply(reason) => {
                Error::unavailable(format!("the watch was interrupted: {reason}"))
            }
            Failure::Rejected(error) | Failure::Aborted(error) => error,
        })
    }
}

async fn open_stream(
    attempt: Attempt,
    request: &WatchRequest,
) -> Result<(WatchResponse, Attempt, Streaming<WatchResponse>), Failure> {
    let mut stub = WatcherClient::new(attempt.create_data_channel())
        .max_decoding_message_size(limits::MAX_MESSAGE_BYTES);
    let response = stub.watch(attempt.wrap_message(request.clone())).await;
    let mut responses = attempt.extract_message(response)?;
    match responses.message().await.map_err(|status| attempt.classify_status(status))? {
        Some(first) => Ok((first, attempt, responses)),
        None => Err(Failure::NoReply("the watch stream has no response".into())),
    }
}

/// The responses that the task of one stream has received.
struct OpenStream {
    responses: mpsc::UnboundedReceiver<Result<WatchResponse>>,
    _task: AbortOnDropHandle<()>,
}

impl OpenStream {
    /// Only the failure to open the stream is reported. A later one that lasts also fails the next stream.
    fn spawn(client: Client, request: WatchRequest) -> Self {
        let (sender, responses) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let start_time = Instant::now();
            let (first, others) = match client.open_watch(request).await {
                Ok(opened) => opened,
                Err(error) => return drop(sender.send(Err(error))),
            };
            let _ = sender.send(Ok(first));
            let queue_response = |response| {
                let _ = sender.send(Ok(response));
                std::future::ready(Ok(()))
            };
            if others.try_for_each(queue_response).await.is_err() {
                sleep_until(start_time + MIN_FAILED_STREAM_DURATION).await;
            }
        });
        Self { responses, _task: AbortOnDropHandle::new(task) }
    }
}

/// One record of a followed trace.
#[derive(Clone, Debug, PartialEq)]
pub struct Record {
    /// The appended bytes.
    pub data: Bytes,
    /// Its position in the trace.
    pub offset: u64,
    /// [`Group::follow`] continues after the record with it, also in another process.
    pub cursor: String,
}

/// Returns the records of a trace as they are committed; see [`Group::follow`].
///
/// Its methods are cancel safe. After `Unavailable`, a further call continues at the same position.
pub struct Follower {
    client: Client,
    /// Selects the records after `page`.
    request: WatchRequest,
    stream: Option<OpenStream>,
    page: WatchResponse,
    /// The records of `page` that have been returned.
    returned_count: usize,
}

impl Follower {
    /// Creates the follower of any `request`. It connects at its first call.
    pub fn new(client: Client, request: WatchRequest) -> Result<Self> {
        request.validate()?;
        Ok(Self {
            client,
            request,
            stream: None,
            page: WatchResponse::default(),
            returned_count: 0,
        })
    }

    /// Waits for the next record. It fails with `Conflict` if the trace has been deleted, replaced or trimmed
    /// past the position, or after a restore or an accepted loss.
    pub async fn receive_record(&mut self) -> Result<Record> {
        while self.returned_count == self.page.records.len() {
            (self.page, self.returned_count) = (self.receive_page().await?, 0);
        }
        let data = std::mem::take(&mut self.page.records[self.returned_count]);
        let offset = self.page.first_offset + self.returned_count as u64;
        self.returned_count += 1;
        Ok(Record { data, offset, cursor: format!("{}{}", self.page.cursor_prefix, offset + 1) })
    }

    /// As [`Self::receive_record`], for all records of the next response. That may have none.
    pub async fn receive_page(&mut self) -> Result<WatchResponse> {
        if self.returned_count < self.page.records.len() {
            let mut page = std::mem::take(&mut self.page);
            page.first_offset += self.returned_count as u64;
            page.records.drain(..std::mem::take(&mut self.returned_count));
            return Ok(page);
        }
        loop {
            let open_stream = || OpenStream::spawn(self.client.clone(), self.request.clone());
            match self.stream.get_or_insert_with(open_stream).responses.recv().await {
                Some(response) => {
                    return response.inspect(|page| self.request.advance_cursor(page));
                }
                None => self.stream = None,
            }
        }
    }
}

impl Group {
    /// Follows the trace `name`, which need not exist yet, from its oldest record or after the record with
    /// `cursor`. The follower returns each committed record once and in order. It is not a touch.
    pub fn follow(&self, name: &str, cursor: Option<&str>) -> Result<Follower> {
        if cursor == Some("") {
            return Err(Error::invalid_argument("the cursor is empty"));
        }
        let (trace, cursor) = (Some(name.to_owned()), cursor.unwrap_or_default().to_owned());
        Follower::new(self.client.clone(), WatchRequest { trace, cursor, ..self.create_watch() })
    }

    /// Returns the version of the group as soon as it is not `after_version`, or else after `max_wait`.
    /// An absent group has the version 0. It is not a touch.
    pub async fn wait_for_change(&self, after_version: u64, max_wait: Duration) -> Result<u64> {
        let mut follower = Follower::new(self.client.clone(), self.create_watch())?;
        let wait_for_version = async move {
            loop {
                let version = follower.receive_page().await?.version;
                if version != after_version {
                    return Ok(version);
                }
            }
        };
        if !max_wait.is_zero()
            && let Ok(result) = timeout(max_wait, wait_for_version).await
        {
            return result;
        }
        // The silence of a stream does not prove that the group is unchanged.
        Ok(self.stat().await?.version)
    }

    fn create_watch(&self) -> WatchRequest {
        let (namespace, group) = (self.namespace().to_owned(), self.name().to_owned());
        WatchRequest { namespace, group, ..Default::default() }
    }
}
