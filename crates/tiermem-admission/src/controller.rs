//! The queues of all resources, and the throttles that protect small calls.
//!
//! Admitted work shares cores, sockets and the disk in arrival order. A small call is fast only if
//! little other work has been admitted, whatever its own position in a queue was. The latency of
//! small calls therefore throttles bulk work, searches, and the small calls of backlogged tenants.
//! See `journal/design/tenant-isolation.md`.

use tokio::time::Instant;

use crate::backlog::Backlogs;
use crate::queue::{Grant, Queue, Request};
use crate::throttle::{Throttle, ThrottleLimits};
use crate::{BULK_STEP_BYTES, CallKind, Resource, SEARCH_STEP_COST};

pub(crate) struct Controller<W> {
    queues: [Queue<W>; Resource::ALL.len()],
    step_throttles: [StepThrottle; 2],
    /// Limits the slots of the backlogged tenants.
    backlog_throttle: Throttle,
    backlogs: Backlogs,
}

/// Limits the capacity of a resource whose work runs in steps.
struct StepThrottle {
    resource: Resource,
    throttle: Throttle,
    release_time: Option<Instant>,
}

impl StepThrottle {
    fn new(resource: Resource, step_cost: u64) -> Self {
        let throttle = Throttle::new(ThrottleLimits {
            min_capacity: step_cost / 8,
            initial_capacity: 4 * step_cost,
            max_capacity: resource.get_limits().capacity,
            tolerance: 1.5,
        });
        Self { resource, throttle, release_time: None }
    }
}

impl<W> Controller<W> {
    pub fn new(memory_budget_bytes: u64) -> Self {
        Self {
            queues: Resource::ALL
                .map(|resource| Queue::new(resource.scale_limits(memory_budget_bytes))),
            step_throttles: [
                StepThrottle::new(Resource::Bulk, BULK_STEP_BYTES),
                StepThrottle::new(Resource::SearchSteps, SEARCH_STEP_COST),
            ],
            backlog_throttle: Throttle::new(ThrottleLimits {
                min_capacity: 4,
                initial_capacity: 16,
                max_capacity: Resource::Calls.get_limits().capacity,
                tolerance: 2.0,
            }),
            backlogs: Backlogs::default(),
        }
    }

    /// The queue of `resource`, with the limits that apply at `now`.
    pub fn get_queue(&mut self, resource: Resource, now: Instant) -> &mut Queue<W> {
        let queue = &mut self.queues[resource as usize];
        if resource.has_call_slots() {
            let is_shared = queue.has_backlogged_flows() && self.backlogs.count_tenants() > 1;
            let capacity = is_shared.then(|| self.backlog_throttle.get_capacity(now));
            queue.set_backlog_capacity(capacity.flatten());
        } else if let Some(steps) = self.step_throttles.iter().find(|s| s.resource == resource) {
            queue.set_throttle(steps.throttle.get_capacity(now));
        }
        queue
    }

    /// Records `request` before its admission.
    pub fn record_arrival(&mut self, resource: Resource, request: Request, now: Instant) {
        if !resource.has_call_slots() {
            return;
        }
        let costs = self.queues[resource as usize].get_flow_costs(request.flow);
        if self.backlogs.record_arrival(request.flow, request.cost, costs, now) {
            let rates = self.backlogs.list_guaranteed_rates();
            for resource in [Resource::Forwards, Resource::Calls] {
                self.queues[resource as usize].set_backlogged_flows(&rates, now);
            }
        }
    }

    /// Ends the work of `grant`. It has a `kind` if it was a small call that succeeded.
    pub fn release(
        &mut self,
        resource: Resource,
        grant: Grant,
        kind: Option<CallKind>,
        now: Instant,
    ) {
        if let Some(steps) = self.step_throttles.iter_mut().find(|s| s.resource == resource) {
            steps.release_time = Some(now);
        }
        if let Some(kind) = kind {
            self.record_call(grant, kind, now);
        }
        self.queues[resource as usize].release(grant, now);
    }

    fn record_call(&mut self, grant: Grant, kind: CallKind, now: Instant) {
        let latency = now - grant.start_time;
        for StepThrottle { resource, throttle, release_time } in &mut self.step_throttles {
            let has_steps = self.queues[*resource as usize].get_demand() > 0
                || release_time.is_some_and(|time| time > grant.start_time);
            throttle.record_call(kind, latency, has_steps, now);
        }
        let has_backlog = self.queues[Resource::Calls as usize].has_backlogged_flows();
        if !self.backlogs.is_overloading(grant.request.flow) {
            self.backlog_throttle.record_call(kind, latency, has_backlog, now);
        }
    }
}
