//! The queues of all resources, and the two throttles that protect small calls.
//!
//! Admitted work shares run queues, sockets and the disk in arrival order. A small call is therefore
//! fast only if little other work has been admitted, whatever its own position in a queue was.
//!
//! - Bulk work is throttled by the latency of all small calls.
//! - The small calls of busy tenants are throttled by the latency of the light tenants, which send
//!   fewer calls than the mean. Without a light tenant, no call is throttled.

use tokio::time::Instant;

use crate::queue::{Grant, Queue, Request};
use crate::rates::ArrivalRates;
use crate::throttle::{Throttle, ThrottleLimits};
use crate::{BULK_STEP_BYTES, CallKind, Resource};

/// Fewer calls in flight make smaller batches, which cost a busy tenant much of its throughput.
const MIN_CALL_CAPACITY: u64 = 32;
/// A node with more running and waiting slots than this is close to saturation.
const CONTENDED_CALL_DEMAND: u64 = 128;

pub(crate) struct Controller<W> {
    queues: [Queue<W>; Resource::ALL.len()],
    call_rates: ArrivalRates,
    call_throttle: Throttle,
    bulk_throttle: Throttle,
    bulk_release_time: Option<Instant>,
}

impl<W> Default for Controller<W> {
    fn default() -> Self {
        Self {
            queues: Resource::ALL.map(|resource| Queue::new(resource.get_limits())),
            call_rates: ArrivalRates::default(),
            call_throttle: Throttle::new(ThrottleLimits {
                min_capacity: MIN_CALL_CAPACITY,
                initial_capacity: 2 * MIN_CALL_CAPACITY,
                max_capacity: Resource::Calls.get_limits().capacity,
                tolerance: 2.0,
            }),
            bulk_throttle: Throttle::new(ThrottleLimits {
                min_capacity: BULK_STEP_BYTES / 4,
                initial_capacity: 2 * BULK_STEP_BYTES,
                max_capacity: Resource::Bulk.get_limits().capacity,
                tolerance: 1.4,
            }),
            bulk_release_time: None,
        }
    }
}

impl<W> Controller<W> {
    /// The queue of `resource`, with the capacity that applies at `now`.
    pub fn get_queue(&mut self, resource: Resource, now: Instant) -> &mut Queue<W> {
        let queue = &mut self.queues[resource as usize];
        match resource {
            Resource::Calls | Resource::Forwards => {
                let limit = self.call_throttle.get_capacity(now);
                queue.set_flow_limit(limit.filter(|_| self.call_throttle.is_contended(now)));
            }
            Resource::Bulk => queue.set_throttle(self.bulk_throttle.get_capacity(now)),
            _ => {}
        }
        queue
    }

    /// Counts `request` toward the rate of its tenant if it is a call, and sets `is_flow_light`.
    pub fn record_arrival(&mut self, resource: Resource, request: &mut Request, now: Instant) {
        request.is_flow_light = matches!(resource, Resource::Calls | Resource::Forwards)
            && self.call_rates.record_arrival(request.flow, request.cost, now);
    }

    /// Ends the work of `grant`. It has a `kind` if it was a small call that succeeded.
    pub fn release(
        &mut self,
        resource: Resource,
        grant: Grant,
        kind: Option<CallKind>,
        now: Instant,
    ) {
        if resource == Resource::Bulk {
            self.bulk_release_time = Some(now);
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
        let calls = &self.queues[Resource::Calls as usize];
        // Calls end in batches, so the last call of a busy tenant also sees a low demand at its end.
        let demand = grant.total_demand.max(calls.get_demand());
        if demand <= MIN_CALL_CAPACITY {
            self.call_throttle.record_call(kind, latency, false, now);
        } else if grant.total_demand > CONTENDED_CALL_DEMAND && grant.request.is_flow_light {
            self.call_throttle.record_call(kind, latency, true, now);
        }
    }
}
