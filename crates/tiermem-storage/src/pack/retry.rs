//! Runs the attempts of one archive request through the limiter of its service.
//!
//! Every request is idempotent. Invariants:
//! - No attempt is cancelled in favor of another one: the first result counts. So a hung connection
//!   costs one stall delay, and the work of a slow service is not discarded.
//! - Each attempt after the first draws on the budget of the limiter.
//! - Every request ends. Its timeouts count only time without progress, and not the time for which it
//!   waits behind requests that succeed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tiermem_admission::{FlowId, Permit, Resource, Stage, begin_stage};
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::attempt_error::is_throttling_reply;
pub(super) use super::attempt_error::{AttemptError, is_definite_refusal, is_empty_object_error};
use super::client::ArchiveClient;
use super::health::ArchiveOperation;
use super::limiter::{
    Attempt, AttemptPermit, ExtraAttempt, Lane, Outcome, POLL_INTERVAL, RequestClass,
};
use crate::{Result, StorageError};

/// A request fails after this long in which neither it nor, for a background request, any other one to
/// its service has received anything.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest time without progress of a background request to a service that answers others, and the only
/// timeout of a PUT for which nobody waits. It outlasts a stall or a long queue, so no pack is sent twice.
pub(super) const MAX_QUEUEING_TIME: Duration = Duration::from_secs(60);
pub(super) const MIN_STALL_DELAY: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: u32 = 8;
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(800);

#[derive(Clone, Copy, Default)]
struct ProgressState {
    start_time: Option<Instant>,
    /// When an attempt first and last transferred something.
    transfer_times: Option<(Instant, Instant)>,
    local_wait: Duration,
}

/// What the attempts of one request have done so far. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Progress(Arc<Mutex<ProgressState>>);

impl Progress {
    pub fn record(&self) {
        let now = Instant::now();
        self.0.lock().transfer_times.get_or_insert((now, now)).1 = now;
    }

    /// Records that the body of the request has waited for the node, and not for the service.
    pub fn record_local_wait(&self, duration: Duration) {
        self.0.lock().local_wait += duration;
    }

    /// When the first attempt left the queue of the limiter.
    pub fn get_start_time(&self) -> Option<Instant> {
        self.0.lock().start_time
    }

    pub fn get_first_time(&self) -> Option<Instant> {
        self.0.lock().transfer_times.map(|(first, _)| first)
    }

    pub fn get_last_time(&self) -> Option<Instant> {
        self.0.lock().transfer_times.map(|(_, last)| last)
    }
}

/// How one request is limited and repeated.
#[derive(Clone, Copy)]
pub(super) struct RequestOptions<'a> {
    client: &'a ArchiveClient,
    lane: Lane,
    class: RequestClass,
    bytes: u64,
    /// After this long without progress, a duplicate may start. It doubles with each one.
    stall_delay: Duration,
    /// The same for the first duplicate of a request that has received nothing.
    hedge_delay: Option<Duration>,
    /// Nobody waits for the result, so the request outlasts stalls and throttling.
    is_deferrable: bool,
}

impl ArchiveClient {
    fn create_options(&self, lane: Lane, class: RequestClass, bytes: u64) -> RequestOptions<'_> {
        let hedge_delay = self.latency.lock().get_hedge_delay();
        RequestOptions {
            client: self,
            lane,
            class,
            bytes,
            stall_delay: MIN_STALL_DELAY.max(2 * hedge_delay),
            hedge_delay: (class == RequestClass::ClientRead).then_some(hedge_delay),
            is_deferrable: false,
        }
    }

    /// The options of a request of [`RequestClass::Control`].
    pub fn create_control_options(&self) -> RequestOptions<'_> {
        self.create_options(Lane::Control, RequestClass::Control, 0)
    }

    pub fn create_read_options(&self, class: RequestClass, bytes: u64) -> RequestOptions<'_> {
        let lane = match class {
            RequestClass::ClientRead => Lane::ClientRead,
            RequestClass::Control => Lane::Control,
            _ => Lane::BackgroundRead,
        };
        self.create_options(lane, class, bytes)
    }

    /// An erasure may wait for a deletion, and the deletion frees space.
    pub fn create_deletion_options(&self) -> RequestOptions<'_> {
        self.create_options(Lane::BackgroundWrite, RequestClass::Promotion, 0)
    }

    pub fn create_upload_options(&self, class: RequestClass, bytes: u64) -> RequestOptions<'_> {
        /// The socket and a proxy accept much of a body before the service has it.
        const MIN_BYTES_PER_SECOND: u64 = 512 << 10;
        let is_deferrable = class >= RequestClass::Upload;
        let base_delay = if is_deferrable { MAX_QUEUEING_TIME / 3 } else { PROGRESS_TIMEOUT };
        RequestOptions {
            stall_delay: base_delay + Duration::from_secs(bytes / MIN_BYTES_PER_SECOND),
            is_deferrable,
            ..self.create_options(Lane::BackgroundWrite, class, bytes)
        }
    }
}

impl RequestOptions<'_> {
    /// Waits for the limiter, and then for the bound on the connections to all services.
    async fn admit_attempt(self, attempt: Attempt) -> (AttemptPermit, Option<Permit>) {
        let _timer = begin_stage(Stage::ArchiveLimit);
        let mut permit = self.client.limiter.admit_attempt(attempt).await;
        let resource = match self.lane {
            Lane::Control => return (permit, None),
            Lane::ClientRead => Resource::ArchiveRequests,
            Lane::BackgroundRead | Lane::BackgroundWrite => Resource::BackgroundArchiveRequests,
        };
        let node_permit = self.client.admission.admit_step(resource, FlowId::NODE, 1).await;
        permit.start_time = Instant::now();
        (permit, Some(node_permit))
    }

    fn get_timeout(&self) -> Duration {
        if self.is_deferrable { MAX_QUEUEING_TIME } else { PROGRESS_TIMEOUT }
    }

    /// A deferrable request fails late, so it reports the `reason` when any other one would have failed.
    fn report_lasting_refusal(&self, start_time: Instant, reason: &str) {
        let answer_time = self.client.limiter.get_activity(self.lane).answer_time;
        if self.is_deferrable
            && start_time.max(answer_time.unwrap_or(start_time)).elapsed() >= PROGRESS_TIMEOUT
        {
            let error = StorageError::Unavailable(format!("the archive refuses uploads: {reason}"));
            let _ = self.client.health.record::<()>(ArchiveOperation::Write, Err(error));
        }
    }

    /// When a request with a running attempt fails, if it has made no progress since `progress_time`.
    fn compute_running_deadline(&self, progress_time: Instant) -> Instant {
        let answer_time =
            self.client.limiter.get_answer_time().filter(|_| self.lane.is_background());
        (progress_time.max(answer_time.unwrap_or(progress_time)) + self.get_timeout())
            .min(progress_time + MAX_QUEUEING_TIME)
    }

    /// When a request that has waited since `start_time` fails with the others in its lane.
    fn compute_waiting_deadline(&self, start_time: Instant) -> Option<Instant> {
        let activity = self.client.limiter.get_activity(self.lane);
        let deadline = start_time.max(activity.answer_time.unwrap_or(start_time));
        activity.is_failing.then_some(deadline + self.get_timeout())
    }
}

/// Returns a factor from 0.5 to 1.5, so that requests that fail together do not retry together. It is a
/// hash of the request and its age, which a simulation reproduces.
fn compute_jitter(description: &str, age: Duration) -> f64 {
    0.5 + xxh3_64_with_seed(description.as_bytes(), age.as_nanos() as u64) as f64 / u64::MAX as f64
}

fn compute_backoff(attempt_count: u32, description: &str, age: Duration) -> Duration {
    let backoff = INITIAL_BACKOFF * (1 << (attempt_count.min(MAX_ATTEMPT_COUNT) - 1));
    backoff.min(MAX_BACKOFF).mul_f64(compute_jitter(description, age))
}

fn classify_result<T>(result: &Result<T, AttemptError>, local_wait: Duration) -> Outcome {
    match result {
        Ok(_) => Outcome::Completed { local_wait },
        Err(AttemptError::Transient(reason)) if is_throttling_reply(reason) => Outcome::Throttled,
        Err(AttemptError::Transient(_)) => Outcome::Failed,
        Err(AttemptError::Final(_)) => Outcome::Answered,
    }
}

/// Runs `start_attempt(attempt_index)` until one attempt has a final result. The attempts report
/// to `progress`.
pub(super) async fn run_attempts<T, F: Future<Output = Result<T, AttemptError>>>(
    description: &(impl Fn() -> String + Sync),
    mut options: RequestOptions<'_>,
    progress: &Progress,
    start_attempt: impl Fn(u32) -> F,
) -> Result<T> {
    let RequestOptions { client: ArchiveClient { limiter, .. }, lane, class, bytes, .. } = options;
    let request_time = Instant::now();
    let jitter = match lane.is_background() {
        true => compute_jitter(&description(), Duration::ZERO),
        false => 1.0,
    };
    let attempt = Attempt { lane, class, bytes, jitter };
    let run_attempt = |index: u32, (mut permit, node_permit): (AttemptPermit, Option<Permit>)| {
        let (request, initial_wait) = (start_attempt(index), progress.0.lock().local_wait);
        async move {
            let result = request.await;
            permit.outcome = classify_result(&result, progress.0.lock().local_wait - initial_wait);
            drop((node_permit, permit));
            result
        }
    };
    let mut admission = std::pin::pin!(Fuse::terminated());
    admission.set(options.admit_attempt(attempt).fuse());
    let (mut attempts, mut attempt_count) = (FuturesUnordered::new(), 0);
    let mut last_start_time = request_time;
    // The start of the first attempt. A background request may wait long between its attempts, so there it
    // is that of the latest one, duplicates aside.
    let mut timeout_start = None;
    let (mut retry_time, mut last_error) = (None::<Instant>, None::<String>);
    loop {
        let now = Instant::now();
        let first_start_time = progress.get_start_time().unwrap_or(request_time);
        let progress_time = progress.get_last_time().max(timeout_start).unwrap_or(request_time);
        let is_throttled = last_error.as_deref().is_some_and(is_throttling_reply);
        let is_exhausted =
            attempt_count >= MAX_ATTEMPT_COUNT && !(options.is_deferrable && is_throttled);
        let deadline = match attempts.is_empty() {
            false => Some(options.compute_running_deadline(progress_time)),
            true if is_exhausted => Some(now),
            true if options.is_deferrable => options.compute_waiting_deadline(first_start_time),
            true => options.compute_waiting_deadline(progress_time),
        };
        if deadline.is_some_and(|deadline| deadline <= now) {
            if !attempts.is_empty() {
                limiter.record_timeout(lane);
            }
            let reason =
                last_error.unwrap_or(format!("no response for {:?}", options.get_timeout()));
            return Err(StorageError::Unavailable(format!(
                "the archive tier is unavailable: {} failed after {attempt_count} attempts in \
                 {:.1?}: {reason}",
                description(),
                now - request_time
            )));
        }

        let mut due_time = None;
        if attempts.is_empty() {
            if retry_time.is_some_and(|time| time <= now) && limiter.try_spend_retry() {
                admission.set(options.admit_attempt(attempt).fuse());
                retry_time = None;
            }
            // The deadline of a waiting request depends on the others.
            due_time = retry_time.or(Some(now + MIN_STALL_DELAY));
        } else if !is_exhausted {
            options
                .hedge_delay
                .take_if(|_| attempt_count > 1 || progress.get_last_time().is_some());
            let (delay, kind) = match options.hedge_delay {
                Some(delay) => (delay, ExtraAttempt::Hedge),
                None => (options.stall_delay, ExtraAttempt::Retry),
            };
            let time = last_start_time.max(progress_time) + delay;
            let start_duplicate = || limiter.try_start_duplicate(attempt, last_start_time, kind);
            if let Some(permit) = (time <= now).then(start_duplicate).flatten() {
                attempts.push(run_attempt(attempt_count, (permit, None)));
                (attempt_count, last_start_time) = (attempt_count + 1, now);
                if kind == ExtraAttempt::Retry {
                    options.stall_delay = 2 * delay;
                }
                continue;
            }
            if options.hedge_delay.take_if(|_| time <= now).is_some() {
                continue;
            }
            due_time = Some(time);
        }
        let due_time = due_time.map(|time| if time <= now { now + POLL_INTERVAL } else { time });
        let wake_time = deadline.into_iter().chain(due_time).min().unwrap_or(now + POLL_INTERVAL);

        let _timer =
            retry_time.filter(|_| attempts.is_empty()).map(|_| begin_stage(Stage::ArchiveLimit));
        tokio::select! {
            biased;
            Some(result) = attempts.next() => match result {
                Ok(value) => return Ok(value),
                Err(AttemptError::Final(error)) => return Err(error),
                Err(AttemptError::Transient(reason)) => {
                    let backoff = compute_backoff(attempt_count, &description(), request_time.elapsed());
                    retry_time = Some(Instant::now() + backoff);
                    options.report_lasting_refusal(first_start_time, &reason);
                    last_error = Some(reason);
                }
            },
            permits = &mut admission, if !admission.is_terminated() => {
                last_start_time = Instant::now();
                progress.0.lock().start_time.get_or_insert(last_start_time);
                timeout_start = timeout_start.filter(|_| !lane.is_background()).or(Some(last_start_time));
                attempts.push(run_attempt(attempt_count, permits));
                attempt_count += 1;
            },
            () = sleep_until(wake_time) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn backoffs_of_equal_requests_are_spread_around_the_exponential_one() {
        for (attempt_count, expected_ms) in [(3, (50, 149)), (8, (400, 1199)), (99, (400, 1199))] {
            let backoffs = (0..10_000).map(|age_ns| {
                compute_backoff(attempt_count, "GET claim", Duration::from_nanos(age_ns))
                    .as_millis()
            });
            assert_eq!(backoffs.minmax().into_option(), Some(expected_ms));
        }
    }
}
