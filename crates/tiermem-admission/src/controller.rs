//! The queues of all resources, and the two throttles that protect small calls.
//!
//! Admitted work shares run queues, sockets and the disk in arrival order. A small call is therefore
//! fast only if little other work has been admitted, whatever its own position in a queue was.
//!
//! - Bulk work is throttled by the latency of all small calls.
//! - Small calls are throttled by the latency of the tenants that have few of them in flight. A
//!   tenant that is alone on the node is not throttled.

use tokio::time::Instant;

use crate::queue::{Grant, Queue};
use crate::throttle::{ACTIVITY_TIMEOUT, Throttle, ThrottleLimits, is_recent};
use crate::{BULK_STEP_BYTES, CallKind, FlowId, Resource};

/// Fewer calls in flight make smaller batches, which cost a busy tenant much of its throughput.
const MIN_CALL_CAPACITY: u64 = 32;

pub(crate) struct Controller<W> {
    queues: [Queue<W>; Resource::ALL.len()],
    call_throttle: Throttle,
    bulk_throttle: Throttle,
    bulk_release_time: Option<Instant>,
    last_call_flow: Option<FlowId>,
    /// When a call last followed one of another tenant.
    flow_change_time: Option<Instant>,
}

impl<W> Default for Controller<W> {
    fn default() -> Self {
        Self {
            queues: Resource::ALL.map(|resource| Queue::new(resource.get_limits())),
            call_throttle: Throttle::new(ThrottleLimits {
                min_capacity: MIN_CALL_CAPACITY,
                initial_capacity: 2 * MIN_CALL_CAPACITY,
                max_capacity: Resource::Calls.get_limits().capacity,
                tolerance: 2.5,
            }),
            bulk_throttle: Throttle::new(ThrottleLimits {
                min_capacity: BULK_STEP_BYTES / 4,
                initial_capacity: 4 * BULK_STEP_BYTES,
                max_capacity: Resource::Bulk.get_limits().capacity,
                tolerance: 1.6,
            }),
            bulk_release_time: None,
            last_call_flow: None,
            flow_change_time: None,
        }
    }
}

impl<W> Controller<W> {
    /// The queue of `resource`, with the capacity that applies at `now`.
    pub fn get_queue(&mut self, resource: Resource, now: Instant) -> &mut Queue<W> {
        let is_shared = || is_recent(self.flow_change_time, ACTIVITY_TIMEOUT, now);
        let capacity = match resource {
            Resource::Calls | Resource::Forwards if is_shared() => {
                self.call_throttle.get_capacity(now)
            }
            Resource::Bulk => self.bulk_throttle.get_capacity(now),
            _ => None,
        };
        let queue = &mut self.queues[resource as usize];
        queue.set_throttle(capacity);
        queue
    }

    /// Ends the work of `grant`. It has a `kind` if it was a small call that succeeded.
    pub fn release(
        &mut self,
        resource: Resource,
        grant: Grant,
        kind: Option<CallKind>,
        now: Instant,
    ) {
        let flow = grant.request.flow;
        if resource == Resource::Bulk {
            self.bulk_release_time = Some(now);
        } else if resource == Resource::Calls
            && self.last_call_flow.replace(flow).is_some_and(|last_flow| last_flow != flow)
        {
            self.flow_change_time = Some(now);
        }
        if let Some(kind) = kind {
            self.record_call(grant, kind, now);
        }
        self.queues[resource as usize].release(grant, now);
    }

    fn record_call(&mut self, grant: Grant, kind: CallKind, now: Instant) {
        let latency = now - grant.start_time;
        let has_bulk_work = self.queues[Resource::Bulk as usize].get_demand() > 0
            || self.bulk_release_time.is_some_and(|time| time > grant.start_time);
        self.bulk_throttle.record_call(kind, latency, has_bulk_work, now);
        // Calls end in batches, so the last call of a busy tenant also sees a low demand at its end.
        let calls = &self.queues[Resource::Calls as usize];
        let flow_demand = grant.flow_demand.max(calls.get_flow_demand(grant.request.flow));
        if flow_demand <= MIN_CALL_CAPACITY {
            let is_contended = grant.total_demand.max(calls.get_demand()) > MIN_CALL_CAPACITY;
            self.call_throttle.record_call(kind, latency, is_contended, now);
        }
    }
}
