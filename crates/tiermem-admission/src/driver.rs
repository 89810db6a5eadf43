//! Runs the controller on Tokio time. It has no task of its own: whoever releases a permit admits
//! the next waiters. Work that need not wait takes one lock to start and one to end.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::controller::Controller;
use crate::queue::{Grant, Request};
use crate::task_group::{BulkGuard, TaskGroup, record_usage};
use crate::{
    CallKind, FlowId, QueueStatus, Rejection, RejectionReason, Resource, Stage, UsageKind,
    begin_stage, get_deadline,
};

/// Work that takes longer waits for a leader, a peer, free space or the archive, not for its resource.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(250);
const MAX_BUFFERING_DELAY: Duration = Duration::from_millis(50);

/// The admission control of one node. Clones share it.
#[derive(Clone)]
pub struct Admission(Arc<Mutex<Controller<oneshot::Sender<Permit>>>>);

/// A part of a resource, which is released when the permit is dropped.
pub struct Permit {
    admission: Admission,
    resource: Resource,
    grant: Grant,
    call_kind: Option<CallKind>,
    _bulk_guard: Option<BulkGuard>,
}

/// A position in a queue, which is given up when this is dropped.
struct QueuedRequest<'a> {
    admission: &'a Admission,
    resource: Resource,
    request: Request,
    ticket: u64,
    arrival_time: Instant,
    receiver: oneshot::Receiver<Permit>,
    /// What to count if the request is still queued when it is dropped.
    expiry_reason: Option<RejectionReason>,
}

impl Default for Admission {
    fn default() -> Self {
        Self::new(None)
    }
}

impl Admission {
    /// `memory_budget_bytes` is the memory that admitted work may take, if that is limited.
    pub fn new(memory_budget_bytes: Option<u64>) -> Self {
        Self(Arc::new(Mutex::new(Controller::new(memory_budget_bytes.unwrap_or(u64::MAX)))))
    }

    /// Admits a new call. It waits until the deadline of the call, or for the delay limit of `resource`.
    ///
    /// A call with a short deadline is kept until then, even if it will probably not be served: a
    /// client that retries at once would otherwise send its request again and again. A call that
    /// need not wait is never rejected, because that would hide why its earlier attempts have failed.
    pub async fn admit(
        &self,
        resource: Resource,
        flow: FlowId,
        cost: u64,
    ) -> Result<Permit, Rejection> {
        let (now, deadline) = (Instant::now(), get_deadline());
        let request = Request::new(flow, cost, deadline);
        let mut queued = match self.admit_or_enqueue(resource, request, true, now) {
            Ok(permit) if permit.grant.start_time <= now && !resource.is_large_work(cost) => {
                return Ok(permit);
            }
            Ok(permit) => return Ok(Box::pin(permit.wait_for_start()).await),
            Err(None) => return Err(self.reject(resource, RejectionReason::Full)),
            Err(Some(queued)) => queued,
        };
        let delay_limit_time = now + resource.get_limits().max_delay;
        let (expiry_time, reason) = match deadline {
            Some(deadline) if deadline <= delay_limit_time => (deadline, RejectionReason::Deadline),
            _ => (delay_limit_time, RejectionReason::Delay),
        };
        queued.expiry_reason = Some(reason);
        // Boxed, so that the future of a call that does not wait has no room for timers.
        Box::pin(async move {
            match timeout_at(expiry_time, queued.receive_permit()).await {
                Ok(Some(permit)) => Ok(permit.wait_for_start().await),
                _ => Err(Rejection { resource, reason }),
            }
        })
        .await
    }

    /// Admits a step of work that has begun, whose earlier steps a rejection would waste. It waits
    /// without a limit, so the caller must bound the number of its steps that wait.
    pub async fn admit_step(&self, resource: Resource, flow: FlowId, cost: u64) -> Permit {
        let request = Request::new(flow, cost, None);
        let permit = match self.admit_or_enqueue(resource, request, false, Instant::now()) {
            Ok(permit) => Some(permit),
            Err(queued) => queued.expect("a step is always queued").receive_permit().await,
        };
        permit.expect("a request without a deadline is never dropped").wait_for_start().await
    }

    fn try_admit(&self, resource: Resource, flow: FlowId, cost: u64) -> Option<Permit> {
        let (request, now) = (Request::new(flow, cost, None), Instant::now());
        let grant = self.0.lock().get_queue(resource, now).try_admit(request, now)?;
        Some(self.create_permit(resource, grant))
    }

    /// Reserves `bytes` with which a stream reads ahead or writes behind. It gets none while its steps
    /// queue, because further steps would only take memory and lengthen that queue.
    pub fn try_admit_buffer(&self, flow: FlowId, bytes: u64) -> Option<Permit> {
        let now = Instant::now();
        let delay = self.0.lock().get_queue(Resource::Bulk, now).get_flow_delay(flow, now);
        (delay < MAX_BUFFERING_DELAY)
            .then(|| self.try_admit(Resource::StreamBuffers, flow, bytes))?
    }

    /// Admits a new call that must not wait.
    pub fn admit_now(
        &self,
        resource: Resource,
        flow: FlowId,
        cost: u64,
    ) -> Result<Permit, Rejection> {
        let permit = self.try_admit(resource, flow, cost);
        permit.ok_or_else(|| self.reject(resource, RejectionReason::Full))
    }

    /// Counts memory that is already in use. That never fails, but keeps later work out.
    pub fn force_admit(&self, resource: Resource, flow: FlowId, cost: u64) -> Permit {
        let (request, now) = (Request::new(flow, cost, None), Instant::now());
        let grant = self.0.lock().get_queue(resource, now).grant(request, now);
        self.create_permit(resource, grant)
    }

    /// Rejects a new call whose steps would wait longer than the delay limit of `resource`, or than
    /// half of the time until its deadline. That keeps the calls that have begun from timing out.
    pub fn check_delay(&self, resource: Resource, flow: FlowId) -> Result<(), Rejection> {
        let now = Instant::now();
        let delay = self.0.lock().get_queue(resource, now).get_flow_delay(flow, now);
        if delay > resource.get_limits().max_delay {
            Err(self.reject(resource, RejectionReason::Delay))
        } else if !delay.is_zero()
            && get_deadline().is_some_and(|deadline| deadline <= now + 2 * delay)
        {
            Err(self.reject(resource, RejectionReason::Deadline))
        } else {
            Ok(())
        }
    }

    /// Rejects the next step of a call whose deadline has passed. A transport cancels such a call
    /// only when its timer or its socket is polled, which long steps delay.
    pub fn check_deadline(&self, resource: Resource) -> Result<(), Rejection> {
        match get_deadline().is_some_and(|deadline| deadline <= Instant::now()) {
            true => Err(self.reject(resource, RejectionReason::Deadline)),
            false => Ok(()),
        }
    }

    /// The state and the counters of the queue of `resource`.
    pub fn get_status(&self, resource: Resource) -> QueueStatus {
        let now = Instant::now();
        self.0.lock().get_queue(resource, now).get_status(now)
    }

    /// The error is `None` if `is_bounded` and the queue is full.
    fn admit_or_enqueue(
        &self,
        resource: Resource,
        request: Request,
        is_bounded: bool,
        now: Instant,
    ) -> Result<Permit, Option<QueuedRequest<'_>>> {
        let mut controller = self.0.lock();
        controller.record_arrival(resource, request, now);
        let queue = controller.get_queue(resource, now);
        if let Some(grant) = queue.try_admit(request, now) {
            return Ok(self.create_permit(resource, grant));
        }
        if is_bounded && queue.is_full(request.flow) {
            return Err(None);
        }
        let (sender, receiver) = oneshot::channel();
        let (ticket, expiry_reason) = (queue.enqueue(request, sender, now), None);
        // A guaranteed rate admits waiters also while no permit is released.
        if queue.has_backlogged_flows() {
            self.admit_waiters(controller, resource, now);
        }
        Err(Some(QueuedRequest {
            admission: self,
            resource,
            request,
            ticket,
            arrival_time: now,
            receiver,
            expiry_reason,
        }))
    }

    fn admit_waiters(
        &self,
        mut controller: MutexGuard<'_, Controller<oneshot::Sender<Permit>>>,
        resource: Resource,
        now: Instant,
    ) {
        let queue = controller.get_queue(resource, now);
        let admitted: Vec<_> = std::iter::from_fn(|| queue.admit_waiter(now)).collect();
        // A permit whose receiver has just been dropped is dropped below, and takes the lock.
        drop(controller);
        for (sender, grant) in admitted {
            let _ = sender.send(self.create_permit(resource, grant));
        }
    }

    fn create_permit(&self, resource: Resource, grant: Grant) -> Permit {
        Permit { admission: self.clone(), resource, grant, call_kind: None, _bulk_guard: None }
    }

    fn reject(&self, resource: Resource, reason: RejectionReason) -> Rejection {
        record_usage(UsageKind::Rejections, 1);
        self.0.lock().get_queue(resource, Instant::now()).record_rejection(reason);
        Rejection { resource, reason }
    }
}

impl QueuedRequest<'_> {
    /// Returns `None` if the queue has dropped the request at its deadline.
    async fn receive_permit(mut self) -> Option<Permit> {
        let _timer = begin_stage(Stage::Queue);
        let permit = (&mut self.receiver).await.ok()?;
        self.expiry_reason = None;
        Some(permit)
    }
}

impl Drop for QueuedRequest<'_> {
    fn drop(&mut self) {
        record_usage(UsageKind::QueueNanoseconds, self.arrival_time.elapsed().as_nanos() as u64);
        record_usage(UsageKind::Rejections, self.expiry_reason.is_some().into());
        let mut controller = self.admission.0.lock();
        let queue = controller.get_queue(self.resource, Instant::now());
        // A client cancels its call just before the deadline that this node has computed, so a
        // cancellation counts like an expiry.
        if let (true, Some(reason)) =
            (queue.cancel(self.request.flow, self.ticket), self.expiry_reason)
        {
            queue.record_rejection(reason);
        }
    }
}

impl Permit {
    /// The part of the resource that the permit holds.
    pub fn get_cost(&self) -> u64 {
        self.grant.request.cost
    }

    /// Raises the cost to at least `cost`. That never fails, but keeps later work out.
    pub fn grow(&mut self, cost: u64) {
        if cost > self.grant.request.cost {
            let mut controller = self.admission.0.lock();
            controller.get_queue(self.resource, Instant::now()).grow(&mut self.grant, cost);
        }
    }

    /// As [`Self::grow`], within the hard limit of the resource. It never waits, because permits that
    /// grow would wait for each other.
    pub fn try_grow(&mut self, cost: u64) -> Result<(), Rejection> {
        let Some(added_cost @ 1..) = cost.checked_sub(self.grant.request.cost) else {
            return Ok(());
        };
        let mut controller = self.admission.0.lock();
        let queue = controller.get_queue(self.resource, Instant::now());
        if queue.can_grow(added_cost) {
            queue.grow(&mut self.grant, cost);
            return Ok(());
        }
        drop(controller);
        Err(self.admission.reject(self.resource, RejectionReason::Full))
    }

    /// Runs `work`, and releases the permit early if it stalls or reads the archive. One unavailable
    /// shard or peer would otherwise block the work for all others.
    pub fn run_work<T>(self, work: impl Future<Output = T>) -> impl Future<Output = T> {
        self.run_work_with_limit(MAX_HOLD_DURATION, work)
    }

    /// As [`Self::run_work`], for work that counts as stalled after `max_duration`.
    pub async fn run_work_with_limit<T>(
        self,
        max_duration: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = std::pin::pin!(work);
        let local_work = crate::run_until_archive_wait(work.as_mut());
        if let Ok(Some(output)) = tokio::time::timeout(max_duration, local_work).await {
            return output;
        }
        drop(self);
        work.await
    }

    /// Ends a small call that has succeeded. Its latency steers the throttle.
    pub fn finish_call(mut self, kind: CallKind) {
        self.call_kind = Some(kind);
    }

    async fn wait_for_start(mut self) -> Self {
        if self.grant.start_time > Instant::now() {
            let _timer = begin_stage(Stage::Queue);
            sleep_until(self.grant.start_time).await;
            self.grant.start_time = Instant::now();
        }
        if self.resource.is_large_work(self.get_cost()) {
            self._bulk_guard = TaskGroup::get_current().map(|group| group.begin_bulk_work());
        }
        self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Self { ref admission, resource, grant, call_kind, .. } = *self;
        let now = Instant::now();
        let mut controller = admission.0.lock();
        controller.release(resource, grant, call_kind, now);
        admission.admit_waiters(controller, resource, now);
    }
}
