//! Keeps a delayed attempt of a write from taking effect after later writes. No clock is involved.
//!
//! - A call that ends without a definite result, or is dropped, is *abandoned*. Before its next write to
//!   that group or namespace, the client has the shard cancel it.
//! - A client that has crashed cancels nothing. A condition on absence therefore carries a version that
//!   the client has observed, and the shard refuses the attempt after a later deletion. Only a live client
//!   sends another attempt. After repeated refusals it omits the version, so that deletions cannot starve it.
//!   The leader keeps a stream that is too large to be repeated, and the client only confirms it.
//!
//! A cluster before version 7 does neither.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tiermem_proto::GroupKey;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::limits::FIRST_GROUP_NAME;
use tokio::time::{Instant, sleep};

use crate::api::condition::Expected;
use crate::api::{CommitRequest, CommitResponse, WriteCall};
use crate::call::{Attempt, Progress};
use crate::locks::Mutex;
use crate::request_id::generate_nonce;
use crate::retry::{Failure, RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Error, ErrorKind, RequestId, Result, limits};

/// The `call_id` of the call that issues a request ID. Later calls with that ID have random values.
const FIRST_CALL_ID: u64 = 1;
/// After this many refusals of its `observed_version`, a call sends its attempts without one.
const MAX_OUTDATED_ATTEMPT_COUNT: u32 = 4;
/// The size of each cache of groups. A write to a group without an entry may need one more request.
const MAX_GROUP_COUNT: usize = 4096;
/// The number of groups in which a write to a namespace cancels calls at the same time.
const CONCURRENT_GROUP_COUNT: usize = 64;
/// The bounds of the interval at which a client asks whether its stream needs a confirmation.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The time for which a node may queue or forward a confirmation.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// An abandoned call is kept for twice the deduplication window, and at least for this long.
const MIN_RETENTION: Duration = Duration::from_secs(3600);

#[derive(Clone)]
struct AbandonedCall {
    call: WriteCall,
    expiry_time: Instant,
    /// For a write to a namespace, which may span shards: the groups whose shards have cancelled it.
    fenced_groups: HashSet<GroupKey>,
}

/// A copy of the abandoned calls of a client. It has no lock, so a forked child can use it.
#[derive(Clone, Default)]
pub struct AbandonedWrites(BTreeMap<GroupKey, Vec<AbandonedCall>>);

/// What the handles of one client know about its earlier calls.
#[derive(Default)]
pub(crate) struct WriteHistory {
    /// No list is empty.
    abandoned_calls: BTreeMap<GroupKey, Vec<AbandonedCall>>,
    /// The number of groups in `abandoned_calls` at which expired calls are removed next.
    cleanup_group_count: usize,
    observed_versions: HashMap<GroupKey, u64>,
}

fn encode_first_group(group: &GroupKey) -> GroupKey {
    let [tenant, namespace, _] = group.decode_names();
    GroupKey::new(&tenant, &namespace, FIRST_GROUP_NAME)
}

impl WriteHistory {
    /// Records that the shard of `group` has reached `version`.
    pub fn observe_version(&mut self, group: &GroupKey, version: u64) {
        if let Some(observed) = self.observed_versions.get_mut(group) {
            *observed = version.max(*observed);
        } else if version > 0 {
            if self.observed_versions.len() >= MAX_GROUP_COUNT {
                self.observed_versions.clear();
            }
            self.observed_versions.insert(group.clone(), version);
        }
    }

    fn add_call(&mut self, group: &GroupKey, call: WriteCall, retention: Duration) {
        let now = Instant::now();
        if self.abandoned_calls.len() >= self.cleanup_group_count {
            self.abandoned_calls.retain(|_, calls| {
                calls.retain(|call| call.expiry_time > now);
                !calls.is_empty()
            });
            self.cleanup_group_count = 2 * self.abandoned_calls.len() + 16;
        }
        let call =
            AbandonedCall { call, expiry_time: now + retention, fenced_groups: HashSet::new() };
        self.abandoned_calls.entry(group.clone()).or_default().push(call);
    }

    fn remove_calls(&mut self, group: &GroupKey, is_resolved: impl Fn(&WriteCall) -> bool) {
        let Some(calls) = self.abandoned_calls.get_mut(group) else { return };
        calls.retain(|abandoned| !is_resolved(&abandoned.call));
        if calls.is_empty() {
            self.abandoned_calls.remove(group);
        }
    }

    /// Returns calls that may still change `group`, for one cancellation. Those with `retried_id` are
    /// left out, because the shard deduplicates them.
    fn list_calls(&self, group: &GroupKey, retried_id: Option<RequestId>) -> Vec<WriteCall> {
        if self.abandoned_calls.is_empty() {
            return Vec::new();
        }
        let list_abandoned =
            |group: &GroupKey| self.abandoned_calls.get(group).into_iter().flatten();
        let namespace_calls = list_abandoned(&encode_first_group(group)).filter(|abandoned| {
            abandoned.call.covers_namespace && !abandoned.fenced_groups.contains(group)
        });
        let group_calls =
            list_abandoned(group).filter(|abandoned| !abandoned.call.covers_namespace);
        let now = Instant::now();
        (group_calls.chain(namespace_calls))
            .filter(|abandoned| {
                abandoned.expiry_time > now && abandoned.call.request_id != retried_id
            })
            .map(|abandoned| abandoned.call)
            .take(limits::MAX_CANCELLED_CALL_COUNT)
            .collect()
    }

    fn record_cancellation(&mut self, group: &GroupKey, calls: &[WriteCall]) {
        self.remove_calls(group, |call| !call.covers_namespace && calls.contains(call));
        let others = self.abandoned_calls.get_mut(&encode_first_group(group)).into_iter().flatten();
        for abandoned in others.filter(|abandoned| calls.contains(&abandoned.call)) {
            if abandoned.fenced_groups.len() >= MAX_GROUP_COUNT {
                abandoned.fenced_groups.clear();
            }
            abandoned.fenced_groups.insert(group.clone());
        }
    }
}

/// The ID with which an attempt began, and its progress.
type AttemptRecord = (Option<RequestId>, Arc<Mutex<Progress>>);

/// One call of a write. Dropping it after an attempt, without a definite result, abandons the call.
pub(crate) struct TrackedWrite<'a> {
    client: &'a Client,
    group: GroupKey,
    covers_namespace: bool,
    /// The `call_id` of all attempts.
    pub call_id: u64,
    /// This call has chosen `call_id`. Otherwise its caller cancels it.
    is_origin: bool,
    /// An ID is replaced only if no attempt with it can be applied, so earlier attempts do not matter.
    latest_attempt: Mutex<Option<AttemptRecord>>,
}

pub(crate) fn requires_absence(request: &CommitRequest) -> bool {
    match request.if_version {
        Some(version) => version == 0,
        None => request.conditions.iter().any(|condition| {
            matches!(condition.expected, Some(Expected::Version(0) | Expected::TraceLength(0)))
        }),
    }
}

/// Returns a commit that changes nothing, because no group has its version. As a deletion, it is admitted
/// by a full tier and beyond a quota. Without an effect, it needs no request ID of the client either.
fn create_empty_commit(namespace: String, group: String) -> CommitRequest {
    let (if_version, deletes) = (Some(u64::MAX), vec!["-".into()]);
    CommitRequest { namespace, group, if_version, deletes, ..CommitRequest::default() }
}

/// Returns the request that confirms the stream with `header`.
pub(crate) fn create_confirmation(header: &CommitRequest) -> CommitRequest {
    let commit = create_empty_commit(header.namespace.clone(), header.group.clone());
    CommitRequest { confirmation_id: header.confirmation_id, ..commit }
}

/// Sends `confirmation` to the node of `attempt` with each version that the node asks for. It never
/// returns, and ignores errors, because only the stream has the result of the commit.
pub(crate) async fn send_confirmations(upload: &Attempt, mut confirmation: CommitRequest) {
    let mut attempt = Attempt { progress: Arc::default(), ..upload.clone() };
    let (mut interval, mut has_response) = (MIN_POLL_INTERVAL, false);
    loop {
        sleep(interval).await;
        attempt.send_deadline = Instant::now() + POLL_TIMEOUT;
        let request = attempt.wrap_message(confirmation.clone());
        let response = attempt.create_memory_stub().commit(request).await;
        let is_first_response = response.is_ok() && !std::mem::replace(&mut has_response, true);
        let version = response.map_or(0, |response| response.into_inner().version);
        let is_new_version = version > confirmation.observed_version.unwrap_or(0);
        // Each of these steps may wait behind other data on the connection. Their number is bounded,
        // unlike that of the other polls, which must not extend the deadline.
        if is_first_response || is_new_version {
            upload.record_progress();
        }
        if is_new_version {
            (confirmation.observed_version, interval) = (Some(version), Duration::ZERO);
        } else {
            interval = (2 * interval).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        }
    }
}

impl<'a> TrackedWrite<'a> {
    /// The last two arguments are the fields of the request. `group` is `None` for a whole namespace.
    pub fn new(
        client: &'a Client,
        (namespace, group): (&str, Option<&str>),
        request_id: Option<RequestId>,
        call_id: u64,
    ) -> Self {
        let is_origin = !client.options.forwarding && call_id == 0;
        let call_id = match request_id {
            _ if !is_origin => call_id,
            None => FIRST_CALL_ID,
            Some(_) => (generate_nonce() as u64).max(FIRST_CALL_ID + 1),
        };
        let covers_namespace = group.is_none();
        let group =
            GroupKey::new(client.get_tenant(), namespace, group.unwrap_or(FIRST_GROUP_NAME));
        Self {
            client,
            group,
            covers_namespace,
            call_id,
            is_origin,
            latest_attempt: Mutex::default(),
        }
    }

    /// Cancels the abandoned calls that could follow this one, and then repeats `send` at the owner of `key`.
    pub async fn run_call<T, F>(
        &self,
        key: &[u8],
        state: RetryState,
        send: impl Fn(Attempt) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let (client, retried_id) = (self.client, state.request_id);
        let deadline = Instant::now() + client.options.timeout;
        if !client.write_history.lock().abandoned_calls.is_empty() {
            let cancellation = self.cancel_earlier_calls(key, retried_id, deadline);
            Box::pin(cancellation).await.map_err(|error| state.qualify_error(error))?;
        }
        let run_attempt = |attempt: Attempt| {
            *self.latest_attempt.lock() = Some((attempt.request_id, attempt.progress.clone()));
            send(attempt)
        };
        let result = client.call_until(Target::Key(key), state, deadline, run_attempt).await;
        if !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::OutcomeUnknown) {
            *self.latest_attempt.lock() = None;
        }
        if result.is_ok() && retried_id.is_some() {
            client.write_history.lock().remove_calls(&self.group, |call| {
                (call.request_id, call.covers_namespace) == (retried_id, self.covers_namespace)
            });
        }
        result
    }

    async fn cancel_earlier_calls(
        &self,
        key: &[u8],
        retried_id: Option<RequestId>,
        deadline: Instant,
    ) -> Result<()> {
        let groups = match self.covers_namespace {
            false => vec![self.group.clone()],
            true => (self.client.write_history.lock().abandoned_calls.keys())
                .filter(|group| group.as_bytes().starts_with(key))
                .cloned()
                .collect(),
        };
        let cancel_calls = |group| async move {
            self.client.cancel_abandoned_calls(&group, retried_id, deadline).await
        };
        let cancellations = stream::iter(groups).map(cancel_calls);
        cancellations.buffer_unordered(CONCURRENT_GROUP_COUNT).try_collect().await
    }
}

impl Drop for TrackedWrite<'_> {
    fn drop(&mut self) {
        let Some((first_id, progress)) = self.latest_attempt.lock().take() else { return };
        let Progress { source_request_id, new_request_id, .. } = *progress.lock();
        let request_id = source_request_id.or(new_request_id).or(first_id);
        let window = Duration::from_micros(self.client.router.get_deduplication_window_us());
        if self.is_origin && request_id.is_some() {
            let Self { call_id, covers_namespace, .. } = *self;
            let call = WriteCall { request_id, call_id, covers_namespace };
            let retention = MIN_RETENTION.max(2 * window);
            self.client.write_history.lock().add_call(&self.group, call, retention);
        }
    }
}

impl Client {
    /// Returns the writes that the next writes of this client would cancel first.
    pub fn copy_abandoned_writes(&self) -> AbandonedWrites {
        AbandonedWrites(self.write_history.lock().abandoned_calls.clone())
    }

    /// For a new client that continues the work of another: its writes first cancel `writes`.
    pub fn with_abandoned_writes(self, writes: AbandonedWrites) -> Self {
        let history = WriteHistory { abandoned_calls: writes.0, ..WriteHistory::default() };
        Self { write_history: Arc::new(Mutex::new(history)), ..self }
    }

    /// Runs a [`TrackedWrite`] that repeats `send` with copies of `request`. `is_repeatable` states that
    /// the call can send all its data again.
    pub(crate) async fn run_commit<F>(
        &self,
        request: &CommitRequest,
        state: RetryState,
        is_repeatable: bool,
        send: impl Fn(Attempt, CommitRequest) -> F,
    ) -> Result<CommitResponse>
    where
        F: Future<Output = Result<CommitResponse, Failure>>,
    {
        let address = (&*request.namespace, Some(&*request.group));
        let write = TrackedWrite::new(self, address, request.request_id, request.call_id);
        let (group, call_id) = (&write.group, write.call_id);
        let sets_observed_version = !self.options.forwarding
            && (is_repeatable || request.confirmation_id != 0)
            && request.observed_version.is_none()
            && requires_absence(request);
        let outdated_attempt_count = AtomicU32::new(0);
        // Only the call that has set an outdated `observed_version` may replace it.
        let convert_failure = |failure| match failure {
            Failure::Rejected(error) if error.detail.shard_version != 0 => {
                if !sets_observed_version {
                    return Failure::Aborted(error);
                }
                self.write_history.lock().observe_version(group, error.detail.shard_version);
                outdated_attempt_count.fetch_add(1, Ordering::Relaxed);
                Failure::NotSent(error.message)
            }
            failure => failure,
        };
        let run_attempt = |attempt: Attempt| {
            let request_id = attempt.request_id;
            let mut request = CommitRequest { request_id, call_id, ..request.clone() };
            if sets_observed_version
                && outdated_attempt_count.load(Ordering::Relaxed) < MAX_OUTDATED_ATTEMPT_COUNT
            {
                let version = self.write_history.lock().observed_versions.get(group).copied();
                request.observed_version = Some(version.unwrap_or(0));
            }
            send(attempt, request).map_err(convert_failure)
        };
        let response = write.run_call(group.as_bytes(), state, run_attempt).await?;
        if !self.options.forwarding {
            self.write_history.lock().observe_version(group, response.version);
        }
        Ok(response)
    }

    /// Returns once no abandoned call can change `group` any more. No error is `OutcomeUnknown`.
    async fn cancel_abandoned_calls(
        &self,
        group: &GroupKey,
        retried_id: Option<RequestId>,
        deadline: Instant,
    ) -> Result<()> {
        loop {
            let calls = self.write_history.lock().list_calls(group, retried_id);
            if calls.is_empty() {
                return Ok(());
            }
            if let Err(error) = self.send_cancellation(group, calls.clone(), deadline).await {
                let kind = match error.kind() {
                    ErrorKind::Internal => ErrorKind::Unavailable,
                    kind => kind,
                };
                let message = format!(
                    "the write was not sent, because an earlier write of this client with an \
                     unknown outcome could not be cancelled: {error}"
                );
                return Err(Error::new(kind, message));
            }
            self.write_history.lock().record_cancellation(group, &calls);
        }
    }

    async fn send_cancellation(
        &self,
        group: &GroupKey,
        cancelled_calls: Vec<WriteCall>,
        deadline: Instant,
    ) -> Result<()> {
        let remaining_time = deadline.saturating_duration_since(Instant::now());
        if !self.with_timeout(remaining_time).supports_feature(Feature::LATE_COMMIT_FENCES).await? {
            return Ok(());
        }
        let [_, namespace, group_name] = group.decode_names();
        let request =
            &CommitRequest { cancelled_calls, ..create_empty_commit(namespace, group_name) };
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
