//! The attempt loop that every call runs through.

use std::sync::Arc;
use std::time::Duration;

use tiermem_proto::api::admin_client::AdminClient;
use tiermem_proto::api::memory_client::MemoryClient;
use tiermem_proto::{
    DIRECT_METADATA_KEY, FORWARDED_MAP_VERSION_METADATA_KEY, FORWARDED_TOKEN_METADATA_KEY,
    TIMEOUT_METADATA_KEY,
};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tonic::codegen::http::HeaderValue;
use tonic::metadata::MetadataValue;
use tonic::{Code, Request, Status};

use crate::channel::Channel;
use crate::locks::Mutex;
use crate::peer::{InterruptedCall, Peer, describe_status, iterate_causes};
use crate::request_id::generate_request_id;
use crate::retry::{Decision, Failure, RetryState, Semantics};
use crate::router::{PROBE_INTERVAL, Route};
use crate::shard_map::Target;
use crate::{Client, Error, ErrorKind, RequestId, Result, limits};

/// An attempt without progress for this long makes the client ask who leads.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_millis(200);
/// A queued call checks its route again after the time that it has waited, divided by this.
const QUEUED_CHECK_DIVISOR: u32 = 8;
/// How many failed attempts of a stream may extend the deadline without reading more of its source.
const MAX_DEADLINE_EXTENSIONS: u32 = 3;
/// The limit for an attempt of a node that forwards a call. The caller usually ends it earlier.
pub(crate) const MAX_FORWARDED_DURATION: Duration = Duration::from_secs(3600);

/// What a streaming attempt tells the attempt loop.
#[derive(Default)]
pub(crate) struct Progress {
    /// When data last moved.
    pub last_time: Option<Instant>,
    /// The upload waits for its source, which is not the cluster's delay.
    pub is_waiting_for_source: bool,
    /// The upload has read a part that no earlier attempt had.
    pub has_read_source: bool,
    /// The request is queued, or the upload has not sent its `End` part, so it has no effect.
    pub is_incomplete: bool,
    /// The upload has replaced the request ID of its attempt.
    pub new_request_id: Option<RequestId>,
    /// The source of the upload has replaced the request ID of the call.
    pub source_request_id: Option<RequestId>,
    /// For an upload with a `confirmation_id`: the shard of its group when the attempt began. The leader
    /// of that shard completes the commit even if a split has moved the group.
    pub initial_shard_id: Option<u32>,
}

fn record_progress(progress: &Mutex<Progress>, peer: &Peer) {
    progress.lock().last_time = Some(Instant::now());
    peer.record_activity();
}

/// One attempt of a call.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub route: Route,
    pub request_id: Option<RequestId>,
    /// The call has issued `request_id`, and no attempt with it can have been applied.
    pub may_replace_request_id: bool,
    /// An earlier attempt of the call has failed.
    pub is_retry: bool,
    /// An attempt that is still queued at this time is not sent: its reply would come too late.
    pub send_deadline: Instant,
    pub progress: Arc<Mutex<Progress>>,
    /// The tenant that the client has selected instead of that of its token.
    pub tenant: Option<HeaderValue>,
    pub forwarded_token_id: Option<tiermem_proto::TokenId>,
    pub forwarded_map_version: Option<u64>,
}

impl Attempt {
    pub fn create_memory_stub(&self) -> MemoryClient<Channel> {
        MemoryClient::new(self.create_data_channel())
            // The header of a read stream has all names and metadata.
            .max_decoding_message_size(
                limits::MAX_MESSAGE_BYTES + limits::MAX_READ_PLAN_BYTES as usize,
            )
    }

    /// The channel for a call of the selected tenant to a data service.
    pub fn create_data_channel(&self) -> Channel {
        let (progress, peer) = (self.progress.clone(), self.route.connection.peer.clone());
        let mut channel = self.route.connection.channel.with_tenant(self.tenant.as_ref());
        channel.record_progress = Some(Arc::new(move || record_progress(&progress, &peer)));
        channel
    }

    pub fn create_admin_stub(&self) -> AdminClient<Channel> {
        AdminClient::new(self.route.connection.channel.with_tenant(self.tenant.as_ref()))
            .max_decoding_message_size(limits::MAX_MESSAGE_BYTES)
    }

    /// The time for which a node may queue the attempt. It is never 0, which means no limit.
    pub fn get_admission_timeout_ms(&self) -> u32 {
        let timeout = self.send_deadline - Instant::now();
        timeout.as_millis().clamp(1, u32::MAX.into()) as u32
    }

    pub fn wrap_message<T>(&self, message: T) -> Request<T> {
        let mut request = Request::new(message);
        let timeout = format!("{}m", self.get_admission_timeout_ms());
        let timeout = timeout.parse().expect("digits and a letter are valid metadata");
        request.metadata_mut().insert(TIMEOUT_METADATA_KEY, timeout);
        if self.route.leader_id.is_some() {
            request.metadata_mut().insert(DIRECT_METADATA_KEY, MetadataValue::from_static("1"));
        }
        if let Some(version) = self.forwarded_map_version {
            request.metadata_mut().insert(FORWARDED_MAP_VERSION_METADATA_KEY, version.into());
        }
        if let Some(token_id) = self.forwarded_token_id {
            request.metadata_mut().insert(FORWARDED_TOKEN_METADATA_KEY, token_id.into());
        }
        request
    }

    pub fn record_progress(&self) {
        record_progress(&self.progress, &self.route.connection.peer);
    }

    /// Extracts the message of a gRPC call, or classifies its failure.
    pub fn extract_message<T>(
        &self,
        result: Result<tonic::Response<T>, Status>,
    ) -> Result<T, Failure> {
        result.map(tonic::Response::into_inner).map_err(|status| self.classify_status(status))
    }

    /// Classifies a failed gRPC call.
    pub fn classify_status(&self, status: Status) -> Failure {
        if let Some(error) = Error::from_status(&status) {
            return Failure::Rejected(error);
        }
        let peer = &self.route.connection.peer;
        let cause = describe_status(&status);
        let reason = format!("{}: {cause}", peer.address);
        match status.code() {
            // The gRPC layer rejects oversized messages and unknown methods.
            Code::OutOfRange => Failure::Rejected(Error::new(ErrorKind::LimitExceeded, reason)),
            Code::Unimplemented => Failure::Rejected(Error::invalid_argument(reason)),
            _ => {
                peer.record_failure(&cause);
                if iterate_causes(&status).any(|cause| cause.is::<tonic::ConnectError>()) {
                    Failure::NotSent(reason)
                } else {
                    self.classify_interruption(reason)
                }
            }
        }
    }

    fn classify_interruption(&self, reason: String) -> Failure {
        match self.progress.lock().is_incomplete {
            true => Failure::NotSent(reason),
            false => Failure::NoReply(reason),
        }
    }
}

impl Client {
    /// Runs a unary call.
    pub(crate) async fn call_unary<T, F>(
        &self,
        target: Target<'_>,
        state: RetryState,
        send: impl Fn(Attempt) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<tonic::Response<T>, Status>>,
    {
        let run_attempt = |attempt: Attempt| {
            let response = send(attempt.clone());
            async move { attempt.extract_message(response.await) }
        };
        self.call(target, state, run_attempt).await
    }

    /// The retry state of a write, whose caller may have supplied `request_id`.
    pub(crate) fn begin_write(&self, request_id: Option<RequestId>) -> RetryState {
        let semantics = match request_id {
            None => Semantics::Write,
            Some(_) if self.options.forwarding => Semantics::ForwardedWrite,
            Some(_) => Semantics::RetriedWrite,
        };
        RetryState::new(semantics, request_id)
    }

    /// Prepares an attempt of a call that times out at `deadline`.
    pub(crate) fn create_attempt(
        &self,
        route: Route,
        request_id: Option<RequestId>,
        deadline: Instant,
    ) -> Attempt {
        Attempt {
            route,
            request_id,
            may_replace_request_id: false,
            is_retry: false,
            send_deadline: self.forwarded_deadline.unwrap_or(deadline - self.options.timeout / 10),
            progress: Arc::default(),
            tenant: self.selected_tenant.clone(),
            forwarded_token_id: self.forwarded_token_id,
            forwarded_map_version: self.forwarded_map_version,
        }
    }

    /// Repeats `run_attempt` until it has a definite result or the timeout expires.
    pub(crate) async fn call<T, F>(
        &self,
        target: Target<'_>,
        state: RetryState,
        run_attempt: impl Fn(Attempt) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.call_until(target, state, Instant::now() + self.options.timeout, run_attempt).await
    }

    /// As [`Self::call`], for a call that times out at `deadline`.
    pub(crate) async fn call_until<T, F>(
        &self,
        target: Target<'_>,
        mut state: RetryState,
        mut deadline: Instant,
        run_attempt: impl Fn(Attempt) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let mut extension_count = 0;
        let limit_deadline =
            |time: Instant| self.forwarded_deadline.map_or(time, |limit| limit.min(time));
        let mut interrupted_call: Option<InterruptedCall> = None;
        for attempt_index in 0.. {
            let routing = self.router.wait_for_route(target, attempt_index);
            let Ok(route) = timeout_at(limit_deadline(deadline), routing).await else {
                state.handle_failure(Failure::NotSent(self.router.describe_problems(target)));
                break;
            };
            let route = route.map_err(|denial| state.qualify_error(denial))?;
            if state.needs_request_id() {
                state.request_id = self.router.get_cluster_time_us().map(generate_request_id);
            }
            let mut attempt = self.create_attempt(route, state.request_id, deadline);
            attempt.may_replace_request_id = state.may_replace_request_id();
            attempt.is_retry = attempt_index > 0;
            let start_time = Instant::now();
            let check = async {
                let Some(requirement) = state.requirement else { return Ok(()) };
                let check = self.check_requirement(&attempt, requirement);
                Box::pin(self.supervise(target, &attempt, deadline, check)).await
            };
            let result = match check.await {
                Ok(()) => {
                    let future = Box::pin(run_attempt(attempt.clone()));
                    self.supervise(target, &attempt, deadline, future).await
                }
                Err(failure) => Err(failure),
            };
            let failure = match result {
                Ok(value) => {
                    if let Some(call) = interrupted_call {
                        call.finish(start_time.elapsed());
                    }
                    return Ok(value);
                }
                Err(failure) => failure,
            };
            if attempt.route.connection.is_broken() {
                interrupted_call = Some(InterruptedCall::new(&attempt.route.connection.peer));
            }
            state.request_id = attempt.progress.lock().new_request_id.or(state.request_id);
            if let Some(id) = attempt.progress.lock().source_request_id {
                state.adopt_request_id(&self.begin_write(Some(id)));
            }
            if let Failure::Rejected(error) = &failure
                && error.kind() == ErrorKind::NotLeader
            {
                self.router.record_hint(target, &attempt.route, error.detail.leader_id);
                // The only replicas to which the client is connected may be cut off from the others.
                if error.detail.leader_id == 0 || attempt_index > 0 {
                    self.router.refresh_route(target);
                }
            }
            if let Failure::Rejected(error) = &failure
                && error.kind() == ErrorKind::Unavailable
            {
                // A node that has lost its state names no other leader.
                self.router.refresh_route(target);
            }
            // Another attempt would probably be refused too, but a missing reply leaves its outcome unknown.
            let reply_margin = match &failure {
                Failure::Rejected(error) if error.detail.retry_after_ms > 0 => {
                    self.options.timeout / 10
                }
                _ => Duration::ZERO,
            };
            let backoff = failure.compute_backoff(attempt_index);
            match state.handle_failure(failure) {
                Decision::Retry => {}
                Decision::Reissue { cluster_time_us } => {
                    self.router.set_cluster_time_us(cluster_time_us);
                    state.request_id = Some(generate_request_id(cluster_time_us));
                }
                Decision::Fail(error) => return Err(error),
            }
            let Progress { last_time, is_waiting_for_source, has_read_source, .. } =
                *attempt.progress.lock();
            if has_read_source {
                extension_count = 0;
            }
            // An attempt that is refused at once has only filled the buffers of its connection.
            if let Some(time) = last_time
                && (has_read_source || start_time.elapsed() >= STALL_THRESHOLD)
                && extension_count < MAX_DEADLINE_EXTENSIONS
            {
                extension_count += 1;
                deadline = deadline.max(time + self.options.timeout);
            }
            if is_waiting_for_source {
                deadline += last_time.unwrap_or(start_time).elapsed();
            }
            if Instant::now() + backoff >= limit_deadline(deadline - reply_margin) {
                break;
            }
            if !backoff.is_zero() {
                sleep(backoff).await;
            }
        }
        let limit = match limit_deadline(deadline) < deadline {
            true => "its deadline".into(),
            false => format!("the timeout of {:?}", self.options.timeout),
        };
        Err(state.describe_timeout(&format!(
            "the cluster at {} did not complete the request within {limit}",
            tiermem_proto::join_abbreviated(&self.router.list_seeds(), ","),
        )))
    }

    /// Awaits `future` unless its node stops responding or leading, or the deadline passes.
    /// Progress extends the deadline.
    pub(crate) async fn supervise<T>(
        &self,
        target: Target<'_>,
        attempt: &Attempt,
        deadline: Instant,
        future: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let start = Instant::now();
        let deadline = self.forwarded_deadline.map_or(deadline, |_| start + MAX_FORWARDED_DURATION);
        let watch_attempt = async {
            sleep_until(deadline.min(start + STALL_THRESHOLD)).await;
            loop {
                let now = Instant::now();
                let Progress {
                    last_time,
                    is_waiting_for_source,
                    is_incomplete,
                    initial_shard_id,
                    ..
                } = *attempt.progress.lock();
                let last_time = if is_waiting_for_source { Some(now) } else { last_time };
                let deadline =
                    last_time.map_or(deadline, |time| deadline.max(time + self.options.timeout));
                if now >= deadline {
                    return format!("no reply from {}", attempt.route.connection.peer.address);
                }
                if last_time.is_none_or(|time| now - time >= STALL_THRESHOLD)
                    && let Some(reason) = self.router.check_route(target, &attempt.route)
                    && initial_shard_id.is_none_or(|id| {
                        self.router.check_route(Target::Shard(id), &attempt.route).is_some()
                    })
                {
                    return reason;
                }
                let mut interval = PROBE_INTERVAL / 2;
                // An overloaded client has thousands of queued calls, whose checks would use its CPU.
                if is_incomplete && last_time.is_none() {
                    interval = interval.max((now - start) / QUEUED_CHECK_DIVISOR);
                }
                sleep_until(deadline.min(now + interval)).await;
            }
        };
        tokio::select! {
            biased;
            result = future => result,
            reason = watch_attempt => Err(attempt.classify_interruption(reason)),
        }
    }
}
