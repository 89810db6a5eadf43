//! Keeps a delayed attempt of a commit from taking effect after later writes. No clock is involved.
//!
//! - A call that ends without a definite result, or is dropped, is *abandoned*. Before its next write to
//!   that group, the client has the shard cancel it.
//! - A client that has crashed cancels nothing. A condition on absence therefore carries a version that
//!   the client has observed, and the shard refuses the attempt after a later deletion. Only a live client
//!   sends another attempt.
//!
//! A cluster before version 7 does neither.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tiermem_proto::GroupKey;
use tiermem_proto::codec::version::Feature;
use tokio::time::Instant;

use crate::api::condition::Expected;
use crate::api::{CommitCall, CommitRequest, CommitResponse};
use crate::call::{Attempt, Progress};
use crate::locks::Mutex;
use crate::request_id::generate_nonce;
use crate::retry::{Failure, RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Error, ErrorKind, RequestId, Result, limits};

/// The `call_id` of the call that issues a request ID. Later calls with that ID have random values.
const FIRST_CALL_ID: u64 = 1;
/// A commit to a group without an entry may need a second attempt.
const MAX_OBSERVED_GROUP_COUNT: usize = 4096;
/// The number of groups in which the deletion of a namespace cancels calls at the same time.
const CONCURRENT_GROUP_COUNT: usize = 64;
/// An abandoned call is kept for twice the deduplication window, and at least for this long.
const MIN_RETENTION: Duration = Duration::from_secs(3600);

/// What the handles of one client know about its earlier calls.
#[derive(Default)]
pub(crate) struct CommitHistory {
    /// Each call has the time at which it was abandoned. No list is empty.
    abandoned_calls: BTreeMap<GroupKey, Vec<(CommitCall, Instant)>>,
    /// The number of groups in `abandoned_calls` at which expired calls are removed next.
    cleanup_group_count: usize,
    observed_versions: HashMap<GroupKey, u64>,
}

impl CommitHistory {
    /// Records that the shard of `group` has reached `version`.
    pub fn observe_version(&mut self, group: &GroupKey, version: u64) {
        if let Some(observed) = self.observed_versions.get_mut(group) {
            *observed = version.max(*observed);
        } else if version > 0 {
            if self.observed_versions.len() >= MAX_OBSERVED_GROUP_COUNT {
                self.observed_versions.clear();
            }
            self.observed_versions.insert(group.clone(), version);
        }
    }

    fn add_call(&mut self, group: &GroupKey, call: CommitCall, retention: Duration) {
        if self.abandoned_calls.len() >= self.cleanup_group_count {
            self.abandoned_calls.retain(|_, calls| {
                calls.retain(|(_, time)| time.elapsed() < retention);
                !calls.is_empty()
            });
            self.cleanup_group_count = 2 * self.abandoned_calls.len() + 16;
        }
        self.abandoned_calls.entry(group.clone()).or_default().push((call, Instant::now()));
    }

    fn remove_calls(&mut self, group: &GroupKey, is_resolved: impl Fn(&CommitCall) -> bool) {
        let Some(calls) = self.abandoned_calls.get_mut(group) else { return };
        calls.retain(|(call, _)| !is_resolved(call));
        if calls.is_empty() {
            self.abandoned_calls.remove(group);
        }
    }

    /// Returns the abandoned calls for one cancellation, except those with `retried_id`.
    fn list_calls(&self, group: &GroupKey, retried_id: Option<RequestId>) -> Vec<CommitCall> {
        let calls = self.abandoned_calls.get(group).into_iter().flatten().map(|(call, _)| *call);
        let calls = calls.filter(|call| call.request_id != retried_id);
        calls.take(limits::MAX_CANCELLED_CALL_COUNT).collect()
    }
}

/// One call of a commit. Dropping it after an attempt, without a definite result, abandons the call.
pub(crate) struct TrackedCommit<'a> {
    client: &'a Client,
    group: &'a GroupKey,
    /// The call sets `CommitRequest::call_id`, unless the caller has.
    call_id: Option<u64>,
    /// The call sets `CommitRequest::observed_version`.
    sends_observed_version: bool,
    /// The ID with which the latest attempt began, and its progress. An ID is replaced only if no
    /// attempt with it can be applied.
    latest_attempt: Mutex<Option<(Option<RequestId>, Arc<Mutex<Progress>>)>>,
}

fn requires_absence(request: &CommitRequest) -> bool {
    match request.if_version {
        Some(version) => version == 0,
        None => request.conditions.iter().any(|condition| {
            matches!(condition.expected, Some(Expected::Version(0) | Expected::TraceLength(0)))
        }),
    }
}

impl<'a> TrackedCommit<'a> {
    /// `is_repeatable` states that the call can send all its data again.
    pub fn new(
        client: &'a Client,
        group: &'a GroupKey,
        request: &CommitRequest,
        is_repeatable: bool,
    ) -> Self {
        let is_origin = !client.options.forwarding;
        let call_id = (is_origin && request.call_id == 0).then(|| match request.request_id {
            None => FIRST_CALL_ID,
            Some(_) => (generate_nonce() as u64).max(FIRST_CALL_ID + 1),
        });
        let sends_observed_version = is_origin
            && is_repeatable
            && request.observed_version.is_none()
            && requires_absence(request);
        Self { client, group, call_id, sends_observed_version, latest_attempt: Mutex::default() }
    }

    /// Cancels the abandoned calls of the group, and then repeats `send` with copies of `request`.
    pub async fn run_call<F>(
        &self,
        request: &CommitRequest,
        state: RetryState,
        send: impl Fn(Attempt, CommitRequest) -> F,
    ) -> Result<CommitResponse>
    where
        F: Future<Output = Result<CommitResponse, Failure>>,
    {
        let Self { client, group, .. } = *self;
        let deadline = Instant::now() + client.options.timeout;
        if client.commit_history.lock().abandoned_calls.contains_key(group) {
            let cancellation = client.cancel_abandoned_calls(group, request.request_id, deadline);
            Box::pin(cancellation).await.map_err(|error| state.qualify_error(error))?;
        }
        let run_attempt = |attempt: Attempt| {
            let request = self.begin_attempt(&attempt, request);
            let response = send(attempt, request);
            async { response.await.map_err(|failure| self.convert_failure(failure)) }
        };
        let target = Target::Key(group.as_bytes());
        let result = client.call_until(target, state, deadline, run_attempt).await;
        if !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::OutcomeUnknown) {
            *self.latest_attempt.lock() = None;
        }
        if let Ok(response) = &result
            && !client.options.forwarding
        {
            let mut history = client.commit_history.lock();
            history.remove_calls(group, |call| call.request_id == request.request_id);
            history.observe_version(group, response.version);
        }
        result
    }

    fn begin_attempt(&self, attempt: &Attempt, request: &CommitRequest) -> CommitRequest {
        *self.latest_attempt.lock() = Some((attempt.request_id, attempt.progress.clone()));
        let mut request = CommitRequest { request_id: attempt.request_id, ..request.clone() };
        request.call_id = self.call_id.unwrap_or(request.call_id);
        if self.sends_observed_version {
            let history = self.client.commit_history.lock();
            request.observed_version =
                Some(history.observed_versions.get(self.group).copied().unwrap_or(0));
        }
        request
    }

    /// Only the call that has set an outdated `observed_version` may replace it.
    fn convert_failure(&self, failure: Failure) -> Failure {
        match failure {
            Failure::Rejected(error) if error.detail.shard_version != 0 => {
                if !self.sends_observed_version {
                    return Failure::Aborted(error);
                }
                let version = error.detail.shard_version;
                self.client.commit_history.lock().observe_version(self.group, version);
                Failure::NotSent(error.message)
            }
            failure => failure,
        }
    }
}

impl Drop for TrackedCommit<'_> {
    fn drop(&mut self) {
        let Some((call_id, (first_id, progress))) =
            self.call_id.zip(self.latest_attempt.lock().take())
        else {
            return;
        };
        let Progress { source_request_id, new_request_id, .. } = *progress.lock();
        let request_id = source_request_id.or(new_request_id).or(first_id);
        let window = Duration::from_micros(self.client.router.get_deduplication_window_us());
        let retention = MIN_RETENTION.max(2 * window);
        if request_id.is_some() {
            let call = CommitCall { request_id, call_id };
            self.client.commit_history.lock().add_call(self.group, call, retention);
        }
    }
}

impl Client {
    /// Cancels the abandoned calls of all groups whose key starts with `prefix`.
    pub(crate) async fn cancel_abandoned_calls_by_prefix(
        &self,
        prefix: &[u8],
        deadline: Instant,
    ) -> Result<()> {
        let groups: Vec<_> = (self.commit_history.lock().abandoned_calls.keys())
            .filter(|group| group.as_bytes().starts_with(prefix))
            .cloned()
            .collect();
        let cancel_calls =
            |group| async move { self.cancel_abandoned_calls(&group, None, deadline).await };
        let cancellations = stream::iter(groups).map(cancel_calls);
        cancellations.buffer_unordered(CONCURRENT_GROUP_COUNT).try_collect().await
    }

    /// Returns once no abandoned call of `group` can be applied any more. Those with `retried_id` stay,
    /// because the shard deduplicates them. No error is `OutcomeUnknown`.
    async fn cancel_abandoned_calls(
        &self,
        group: &GroupKey,
        retried_id: Option<RequestId>,
        deadline: Instant,
    ) -> Result<()> {
        loop {
            let calls = self.commit_history.lock().list_calls(group, retried_id);
            if calls.is_empty() {
                return Ok(());
            }
            match self.send_cancellation(group, calls.clone(), deadline).await {
                Ok(()) => {
                    self.commit_history.lock().remove_calls(group, |call| calls.contains(call));
                }
                Err(error) => {
                    let kind = match error.kind() {
                        ErrorKind::Internal => ErrorKind::Unavailable,
                        kind => kind,
                    };
                    let message = format!(
                        "the write was not sent, because an earlier commit of this client with an \
                         unknown outcome could not be cancelled: {error}"
                    );
                    return Err(Error::new(kind, message));
                }
            }
        }
    }

    async fn send_cancellation(
        &self,
        group: &GroupKey,
        cancelled_calls: Vec<CommitCall>,
        deadline: Instant,
    ) -> Result<()> {
        let remaining_time = deadline.saturating_duration_since(Instant::now());
        if !self.with_timeout(remaining_time).supports_feature(Feature::LATE_COMMIT_FENCES).await? {
            return Ok(());
        }
        // No group has this version, so the commit changes nothing. As a deletion, it is admitted by a
        // full tier and beyond a quota. Without an effect, it needs no request ID of the client either.
        let [_, namespace, group_name] = group.decode_names();
        let request = &CommitRequest {
            namespace,
            group: group_name,
            if_version: Some(u64::MAX),
            deletes: vec!["-".into()],
            cancelled_calls,
            ..CommitRequest::default()
        };
        let send = |attempt: Attempt| async move {
            let request = attempt.wrap_message(request.clone());
            match attempt.extract_message(attempt.create_memory_stub().commit(request).await) {
                Err(Failure::Rejected(error)) if error.detail.recorded => Ok(()),
                result => result.map(drop),
            }
        };
        let state = RetryState::new(Semantics::Read, None);
        self.call_until(Target::Key(group.as_bytes()), state, deadline, send).await
    }
}
