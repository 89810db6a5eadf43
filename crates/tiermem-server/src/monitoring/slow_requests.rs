//! The slow-request log: one event with the target `slow_request` and the time of each stage.
//!
//! Invariant: no event has the name of a namespace or a group, which an erasure could not remove.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_admission::{Stage, StageTimes};
use tiermem_proto::limits::MAX_NAME_BYTES;
use tiermem_proto::{ErrorKind, Result};

use super::get_unix_time;
use super::requests::{Operation, RequestMetrics};
use super::usage::{GroupName, RequestTarget};
use crate::audit::EventLimiter;

/// The default latency target of the archive. That much of a read of it does not count as slow.
const ARCHIVE_ALLOWANCE: Duration = Duration::from_secs(1);
/// An overloaded node must not also fill the disk of its log.
const MAX_EVENTS_PER_SECOND: u64 = 5;
/// The requests that a node, and the dashboard, keep.
pub(super) const RECENT_REQUEST_COUNT: usize = 20;
const RETENTION_SECONDS: u64 = 300;
/// A request spends time in the later stages only within these.
const LOGGED_STAGE_COUNT: usize = Stage::Replicate as usize + 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SlowRequest {
    /// The Unix time of its end, in seconds.
    pub time: u64,
    operation: String,
    outcome: String,
    #[serde(flatten)]
    name: GroupName,
    duration_ms: f64,
    /// By [`Stage`].
    stage_durations_ms: [f64; LOGGED_STAGE_COUNT],
}

#[derive(Default)]
pub(super) struct SlowRequestLog {
    total_count: AtomicU64,
    limiter: Mutex<EventLimiter<MAX_EVENTS_PER_SECOND>>,
    recent_requests: Mutex<VecDeque<SlowRequest>>,
}

impl SlowRequestLog {
    pub fn count_requests(&self) -> u64 {
        self.total_count.load(Relaxed)
    }

    pub fn list_recent_requests(&self) -> Vec<SlowRequest> {
        self.recent_requests.lock().iter().cloned().collect()
    }

    /// Forgets the requests that are too old at the Unix `time` in seconds.
    pub fn expire_requests(&self, time: u64) {
        self.recent_requests
            .lock()
            .retain(|request| request.time.abs_diff(time) < RETENTION_SECONDS);
    }

    #[cold]
    fn record_request(&self, trace: &RequestTrace<'_>, duration: Duration) {
        self.total_count.fetch_add(1, Relaxed);
        let Some(omitted_count) = self.limiter.lock().admit_event(Instant::now()) else { return };
        let convert_to_ms = |duration: Duration| duration.as_micros() as f64 / 1e3;
        let stage_durations = trace.stages.get_durations();
        let request = SlowRequest {
            time: get_unix_time().as_secs(),
            operation: trace.operation.get_label().into(),
            outcome: match trace.outcome {
                Some(Ok(())) => "ok".into(),
                Some(Err(kind)) => kind.format_label(),
                None => "cancelled".into(),
            },
            name: trace.target.into(),
            duration_ms: convert_to_ms(duration),
            stage_durations_ms: std::array::from_fn(|index| convert_to_ms(stage_durations[index])),
        };
        let [queue_ms, confirm_ms, nvme_ms, archive_ms, copy_ms, replicate_ms] =
            request.stage_durations_ms;
        tracing::info!(
            target: "slow_request",
            operation = request.operation,
            outcome = request.outcome,
            tenant = request.name.tenant,
            group_id = request.name.group_id,
            duration_ms = request.duration_ms,
            queue_ms,
            confirm_ms,
            nvme_ms,
            archive_ms,
            copy_ms,
            replicate_ms,
            omitted_count = (omitted_count > 0).then_some(omitted_count),
            "a request was slow"
        );
        let mut requests = self.recent_requests.lock();
        requests.truncate(RECENT_REQUEST_COUNT - 1);
        requests.push_front(request);
    }
}

/// Follows one authorized request. It reports when it is dropped, so that it also covers a request whose
/// client has given up.
pub(crate) struct RequestTrace<'a> {
    metrics: &'a RequestMetrics,
    operation: Operation,
    target: RequestTarget<'a>,
    slow_threshold: Duration,
    start_time: Instant,
    pub stages: StageTimes,
    outcome: Option<Result<(), ErrorKind>>,
}

impl<'a> RequestTrace<'a> {
    pub fn begin(
        metrics: &'a RequestMetrics,
        operation: Operation,
        mut target: RequestTarget<'a>,
        slow_threshold: Duration,
    ) -> Self {
        // The request has not been validated yet.
        if target.namespace.len().max(target.group.len()) as u64 > MAX_NAME_BYTES {
            (target.namespace, target.group) = ("", "");
        }
        metrics.usage.begin_request(target.tenant);
        let (start_time, stages) = (Instant::now(), StageTimes::default());
        Self { metrics, operation, target, slow_threshold, start_time, stages, outcome: None }
    }

    pub fn finish<T>(mut self, result: &Result<T>) {
        self.outcome = Some(result.as_ref().map(drop).map_err(|error| error.kind()));
    }
}

impl Drop for RequestTrace<'_> {
    fn drop(&mut self) {
        let (duration, stage_durations) = (self.start_time.elapsed(), self.stages.get_durations());
        if self.outcome != Some(Err(ErrorKind::NotLeader)) {
            self.metrics.stage_totals.add_request(self.operation, duration, stage_durations);
            if !self.target.group.is_empty() {
                self.metrics.usage.count_group_request(self.target);
            }
        }
        // These operations take as long as their data is large, or as their client is slow.
        let is_unbounded = matches!(self.operation, Operation::CommitStream | Operation::Move);
        if duration < self.slow_threshold || is_unbounded {
            return;
        }
        let allowance = stage_durations[Stage::Archive as usize].min(ARCHIVE_ALLOWANCE);
        if duration.saturating_sub(allowance) >= self.slow_threshold {
            self.metrics.slow_stage_totals.add_request(self.operation, duration, stage_durations);
            self.metrics.slow_requests.record_request(self, duration);
        }
    }
}
