//! The queues of all resources, and the throttle that protects small calls.
//!
//! Admitted work shares run queues, sockets and the disk in arrival order. A small call is
//! fast only if little other work has been admitted, whatever its own position in a queue was.
//! Bulk work is therefore throttled by the latency of small calls. Small calls are not throttled,
//! because that starved the busiest tenant in any slowdown; see `journal/design/admission.md`.

use tokio::time::Instant;

use crate::queue::{Grant, Queue};
use crate::throttle::{Throttle, ThrottleLimits};
use crate::{BULK_STEP_BYTES, CallKind, Resource};

pub(crate) struct Controller<W> {
    queues: [Queue<W>; Resource::ALL.len()],
    bulk_throttle: Throttle,
    bulk_release_time: Option<Instant>,
}

impl<W> Default for Controller<W> {
    fn default() -> Self {
        Self {
            queues: Resource::ALL.map(|resource| Queue::new(resource.get_limits())),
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
        if resource == Resource::Bulk {
            queue.set_throttle(self.bulk_throttle.get_capacity(now));
        }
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
    }
}
