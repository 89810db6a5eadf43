//! The fair queue of one resource. The caller supplies the time, and wakes the waiters.
//!
//! - Among flows, the one that uses the least goes first.
//! - Within a flow, the oldest waiter goes first. Once that waiter has spent a quarter of its timeout,
//!   the newest goes first, because in arrival order every call would start too late.
//! - A waiter that would miss its deadline is dropped, and its turn goes to the next arrival.
//! - A flow whose work ends close to its deadlines gets a lower limit, which shortens that work.
//! - The backlogged flows share a lower capacity, but each is admitted at its guaranteed rate.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::{BULK_STEP_BYTES, RejectionReason};

/// Timely work raises the limit of its flow by its cost divided by this, and late work lowers it by
/// its cost. The limit therefore settles where about one in this many calls is late.
const LIMIT_INCREASE_DIVISOR: f64 = 16.0;
/// Bounds the pause after work that has waited for a slow peer instead of using the resource.
const MAX_PAUSE: Duration = Duration::from_millis(25);
/// Pauses keep the queueing delay below this, because the clients of slower streams would time out.
const MAX_PAUSED_DELAY: Duration = Duration::from_secs(2);
/// A backlogged flow may save up its guaranteed rate for this long.
const GUARANTEE_BURST_DURATION: Duration = Duration::from_millis(20);
/// A timer has a resolution of 1 ms, so a pause that took too long shortens the next ones.
const MAX_PAUSE_CREDIT: Duration = Duration::from_millis(2);

/// Work that gets one fair share of a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowId(u64);

impl FlowId {
    /// The work that the node does for no particular tenant.
    pub const NODE: Self = Self(0);

    /// The calls of `tenant`.
    pub fn of_tenant(tenant: &str) -> Self {
        Self(xxh3_64(tenant.as_bytes()) & !3)
    }

    /// The streams of the same tenant. They have their own share, so that its calls pass them.
    pub fn to_stream_flow(self) -> Self {
        Self(self.0 | 1)
    }

    /// The large commits of the same tenant. They cannot wait for memory, so in the share of its
    /// reads and searches, a waiter would take each permit that is released.
    pub fn to_commit_flow(self) -> Self {
        Self(self.0 | 2)
    }
}

/// The limits of a queue, in the unit of its costs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// Any flow is admitted while the total cost is below this.
    pub capacity: u64,
    /// The share of a flow is the capacity divided by the number of flows, but at least this.
    pub min_share: u64,
    /// A flow below its share is admitted while the total cost is below this.
    pub hard_limit: u64,
    /// This much above `hard_limit` is only for work with which its flow stays within `min_share`.
    pub reserve: u64,
    /// Beyond this cost of all waiters, only a flow below an equal part of it may wait.
    pub max_queued_cost: u64,
    /// The longest time for which a new call waits.
    pub max_delay: Duration,
    /// Whether work that ends after its deadline still serves a retry.
    pub is_late_work_useful: bool,
}

impl Limits {
    /// Limits under which no flow exceeds `capacity`, and the callers bound the waiters.
    pub fn new(capacity: u64) -> Self {
        let (max_queued_cost, max_delay) = (u64::MAX, Duration::ZERO);
        Self {
            capacity,
            min_share: 0,
            hard_limit: 0,
            reserve: 0,
            max_queued_cost,
            max_delay,
            is_late_work_useful: false,
        }
    }
}

/// Work that asks for admission.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Request {
    pub flow: FlowId,
    /// At least 1.
    pub cost: u64,
    pub deadline: Option<Instant>,
}

impl Request {
    pub fn new(flow: FlowId, cost: u64, deadline: Option<Instant>) -> Self {
        Self { flow, cost: cost.max(1), deadline }
    }
}

/// Admitted work, which must be passed to [`Queue::release`] when it ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grant {
    pub request: Request,
    /// The work must not start earlier.
    pub start_time: Instant,
}

/// The state of one queue, for metrics. Costs are in the unit of the resource.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct QueueStatus {
    /// The current capacity, which a throttle may have lowered.
    pub capacity: u64,
    /// The cost of the running work.
    pub used_cost: u64,
    /// The cost of the waiting work.
    pub queued_cost: u64,
    /// The time for which the oldest waiter has waited.
    pub delay: Duration,
    /// The admissions since the start.
    pub admitted_count: u64,
    /// The sum of their queueing delays.
    pub total_delay: Duration,
    /// The rejections since the start, by [`RejectionReason`].
    pub rejected_counts: [u64; RejectionReason::ALL.len()],
}

struct Waiter<W> {
    request: Request,
    arrival_time: Instant,
    waker: W,
}

struct Flow<W> {
    used_cost: u64,
    queued_cost: u64,
    /// The limit on `used_cost` that the deadlines of this flow call for.
    deadline_limit: f64,
    /// The moving average of the duration of its work.
    mean_duration: Duration,
    /// The value of `admitted_count` after the latest admission. It orders flows of equal usage.
    admission_index: u64,
    /// By ticket, which is the order of arrival.
    waiters: BTreeMap<u64, Waiter<W>>,
}

/// A token bucket that admits the work of a backlogged flow beyond its part of the capacity.
struct Guarantee {
    cost_per_second: f64,
    /// The time at which the bucket is full again.
    full_time: Instant,
}

impl Guarantee {
    fn has_tokens(&self, now: Instant) -> bool {
        self.full_time < now + GUARANTEE_BURST_DURATION
    }
}

/// The order in which flows are served.
type Rank = (u64, u64, FlowId);

impl<W> Flow<W> {
    /// Returns `None` unless the flow has a waiter that its own limit admits.
    fn get_rank(&self, id: FlowId) -> Option<Rank> {
        (!self.waiters.is_empty() && self.is_below_deadline_limit()).then_some((
            self.used_cost,
            self.admission_index,
            id,
        ))
    }

    fn is_below_deadline_limit(&self) -> bool {
        (self.used_cost as f64) < self.deadline_limit
    }

    fn get_delay(&self, now: Instant) -> Duration {
        self.waiters.values().next().map_or(Duration::ZERO, |oldest| now - oldest.arrival_time)
    }

    /// Whether the oldest waiter has spent a quarter of its timeout.
    fn is_overloaded(&self, now: Instant) -> bool {
        self.waiters.values().next().is_some_and(|Waiter { request, arrival_time, .. }| {
            request.deadline.is_some_and(|time| 4 * (now - *arrival_time) > time - *arrival_time)
        })
    }

    fn select_ticket(&self, now: Instant) -> Option<u64> {
        let mut tickets = self.waiters.keys().copied();
        if self.is_overloaded(now) { tickets.next_back() } else { tickets.next() }
    }
}

/// `W` is what the caller needs to wake a waiter.
pub(crate) struct Queue<W> {
    limits: Limits,
    /// Only the flows that have running or waiting work.
    flows: BTreeMap<FlowId, Flow<W>>,
    ranks: BTreeSet<Rank>,
    backlogged_flows: BTreeMap<FlowId, Guarantee>,
    /// The capacity for all of `backlogged_flows`, or `None` while there is no other flow to protect.
    backlog_capacity: Option<u64>,
    /// The end of the pause that follows work above the capacity.
    resume_time: Option<Instant>,
    ticket_count: u64,
    /// Its `delay` is computed on demand.
    status: QueueStatus,
}

impl<W> Queue<W> {
    pub fn new(limits: Limits) -> Self {
        let status = QueueStatus { capacity: limits.capacity, ..QueueStatus::default() };
        let (flows, ranks, backlogged_flows, backlog_capacity) = Default::default();
        Self {
            limits,
            flows,
            ranks,
            backlogged_flows,
            backlog_capacity,
            resume_time: None,
            ticket_count: 0,
            status,
        }
    }

    /// Lowers the capacity, or with `None` restores it. Call [`Self::admit_waiter`] afterwards.
    pub fn set_throttle(&mut self, capacity: Option<u64>) {
        self.status.capacity = capacity.unwrap_or(self.limits.capacity);
    }

    /// Replaces the backlogged flows and their guaranteed `rates`.
    pub fn set_backlogged_flows(&mut self, rates: &[(FlowId, f64)], now: Instant) {
        let create_guarantee = |&(flow, cost_per_second): &(FlowId, f64)| {
            let full_time = self.backlogged_flows.get(&flow).map_or(now, |old| old.full_time);
            (flow, Guarantee { cost_per_second, full_time })
        };
        self.backlogged_flows = rates.iter().map(create_guarantee).collect();
    }

    pub fn has_backlogged_flows(&self) -> bool {
        !self.backlogged_flows.is_empty()
    }

    /// Limits the backlogged flows, or with `None` ends that. Call [`Self::admit_waiter`] afterwards.
    pub fn set_backlog_capacity(&mut self, capacity: Option<u64>) {
        self.backlog_capacity = capacity;
    }

    /// Whether `flow` is backlogged, and has used up both its part of their capacity and its guarantee.
    pub fn is_throttled(&self, flow: FlowId, now: Instant) -> bool {
        let Some(capacity) = self.backlog_capacity else { return false };
        self.backlogged_flows.get(&flow).is_some_and(|guarantee| !guarantee.has_tokens(now))
            && self.get_flow_costs(flow).0 * self.backlogged_flows.len() as u64 >= capacity
    }

    /// The cost of the running and of the waiting work of `flow`.
    pub fn get_flow_costs(&self, flow: FlowId) -> (u64, u64) {
        self.flows.get(&flow).map_or((0, 0), |flow| (flow.used_cost, flow.queued_cost))
    }

    /// Admits `request` if it need not wait.
    pub fn try_admit(&mut self, request: Request, now: Instant) -> Option<Grant> {
        let is_admitted = match self.flows.get(&request.flow) {
            None => self.has_room(0),
            Some(flow) => {
                (flow.waiters.is_empty() || flow.is_overloaded(now))
                    && flow.is_below_deadline_limit()
                    && self.has_room(flow.used_cost)
                    && !self.is_throttled(request.flow, now)
            }
        };
        (is_admitted || self.fits_reserve(request)).then(|| self.grant(request, now))
    }

    /// Queues `request`, and returns the ticket with which it can be removed.
    pub fn enqueue(&mut self, request: Request, waker: W, now: Instant) -> u64 {
        self.ticket_count += 1;
        self.status.queued_cost += request.cost;
        let ticket = self.ticket_count;
        self.update_flow(request.flow, |flow| {
            flow.queued_cost += request.cost;
            flow.waiters.insert(ticket, Waiter { request, arrival_time: now, waker });
        });
        ticket
    }

    /// Whether the queue is full, and `flow` has at least an equal part of it.
    pub fn is_full(&self, flow: FlowId) -> bool {
        let max_cost = self.limits.max_queued_cost;
        let has_share = |flow: &Flow<W>| flow.queued_cost >= max_cost / self.flows.len() as u64;
        self.status.queued_cost >= max_cost && self.flows.get(&flow).is_some_and(has_share)
    }

    /// Removes a waiter. Returns false if it has already been admitted or dropped.
    pub fn cancel(&mut self, flow: FlowId, ticket: u64) -> bool {
        self.remove_waiter(flow, ticket).is_some()
    }

    /// Admits the next waiter, if there is room. Waiters whose deadline has passed are dropped.
    pub fn admit_waiter(&mut self, now: Instant) -> Option<(W, Grant)> {
        let mut skipped_flows = Vec::new();
        loop {
            let mut ranks = self.ranks.iter().take_while(|(cost, ..)| self.has_room(*cost));
            let &(_, _, flow) = ranks
                .find(|(.., id)| !skipped_flows.contains(id) && !self.is_throttled(*id, now))?;
            let Flow { used_cost, mean_duration, .. } = self.flows[&flow];
            let ticket = self.flows[&flow].select_ticket(now).expect("a ranked flow has a waiter");
            let waiter = self.remove_waiter(flow, ticket).expect("the ticket is queued");
            let remaining_time = waiter.request.deadline.map_or(Duration::MAX, |time| time - now);
            if remaining_time.is_zero() {
                self.record_rejection(RejectionReason::Deadline);
                continue;
            }
            // The older waiters are even later, but their clients would all retry at once if they
            // were dropped too. The next release of this flow looks at the queue again.
            if remaining_time < mean_duration * 3 / 2
                && used_cost > 0
                && !self.limits.is_late_work_useful
            {
                self.record_rejection(RejectionReason::Deadline);
                skipped_flows.push(flow);
                continue;
            }
            self.status.total_delay += now - waiter.arrival_time;
            return Some((waiter.waker, self.grant(waiter.request, now)));
        }
    }

    /// Raises the cost of running work to `cost`, which keeps later work out.
    pub fn grow(&mut self, grant: &mut Grant, cost: u64) {
        let added_cost = cost - grant.request.cost;
        grant.request.cost = cost;
        self.status.used_cost += added_cost;
        self.update_flow(grant.request.flow, |flow| flow.used_cost += added_cost);
    }

    /// Whether the total cost can rise by `added_cost` within the hard limit.
    pub fn can_grow(&self, added_cost: u64) -> bool {
        self.status.used_cost + added_cost <= self.limits.hard_limit
    }

    /// Ends the work of `grant`. Call [`Self::admit_waiter`] afterwards.
    pub fn release(&mut self, Grant { request, start_time, .. }: Grant, now: Instant) {
        let (duration, capacity) = (now - start_time, self.status.capacity);
        self.status.used_cost -= request.cost;
        // Work that exceeds a lowered capacity is followed by a pause, so that its mean cost fits.
        if request.cost > capacity && capacity < self.limits.capacity {
            let step_count = self.status.queued_cost / request.cost.min(BULK_STEP_BYTES);
            let max_interval = MAX_PAUSED_DELAY.div_f64(step_count.max(1) as f64);
            let max_pause = MAX_PAUSE.min(max_interval.saturating_sub(duration));
            let pause = duration.mul_f64((request.cost - capacity) as f64 / capacity as f64);
            let idle_time = self.resume_time.map_or(Duration::ZERO, |time| start_time - time);
            self.resume_time = Some(now + pause.min(max_pause) - idle_time.min(MAX_PAUSE_CREDIT));
        }
        let is_late = request.deadline.is_some_and(|time| 2 * duration > time - start_time);
        let (cost, min_limit) = (request.cost as f64, self.limits.min_share.max(1) as f64);
        self.update_flow(request.flow, |flow| {
            flow.deadline_limit = match is_late {
                true => (flow.deadline_limit.min(flow.used_cost as f64) - cost).max(min_limit),
                false => flow.deadline_limit + cost / LIMIT_INCREASE_DIVISOR,
            };
            flow.mean_duration = (flow.mean_duration * 15 + duration) / 16;
            flow.used_cost -= request.cost;
        });
    }

    pub fn record_rejection(&mut self, reason: RejectionReason) {
        self.status.rejected_counts[reason as usize] += 1;
    }

    /// The cost of all running and waiting work.
    pub fn get_demand(&self) -> u64 {
        self.status.used_cost + self.status.queued_cost
    }

    /// The time for which the oldest waiter of `flow` has waited.
    pub fn get_flow_delay(&self, flow: FlowId, now: Instant) -> Duration {
        self.flows.get(&flow).map_or(Duration::ZERO, |flow| flow.get_delay(now))
    }

    pub fn get_status(&self, now: Instant) -> QueueStatus {
        let delay = self.flows.values().map(|flow| flow.get_delay(now)).max().unwrap_or_default();
        QueueStatus { delay, ..self.status }
    }

    /// Whether a flow that uses `flow_cost` may start more work. The cost of that work does not
    /// count, so that large work is not starved by small work, nor by its own size.
    fn has_room(&self, flow_cost: u64) -> bool {
        let QueueStatus { capacity, used_cost, .. } = self.status;
        let get_share = || (capacity / self.flows.len().max(1) as u64).max(self.limits.min_share);
        used_cost < capacity || used_cost < self.limits.hard_limit && flow_cost < get_share()
    }

    fn fits_reserve(&self, Request { flow, cost, .. }: Request) -> bool {
        let Limits { reserve, hard_limit, min_share, .. } = self.limits;
        let flow_cost = self.flows.get(&flow).map_or(0, |flow| flow.used_cost);
        reserve > 0 && flow_cost + cost <= min_share && self.status.used_cost < hard_limit + reserve
    }

    /// Admits `request`, whether or not there is room.
    pub fn grant(&mut self, request: Request, now: Instant) -> Grant {
        self.status.used_cost += request.cost;
        self.status.admitted_count += 1;
        let admission_index = self.status.admitted_count;
        self.update_flow(request.flow, |flow| {
            flow.used_cost += request.cost;
            flow.admission_index = admission_index;
        });
        if let Some(guarantee) = self.backlogged_flows.get_mut(&request.flow)
            && guarantee.has_tokens(now)
        {
            let duration = Duration::from_secs_f64(request.cost as f64 / guarantee.cost_per_second);
            guarantee.full_time = guarantee.full_time.max(now) + duration;
        }
        let resume_time = self.resume_time.filter(|time| *time > now);
        self.status.total_delay += resume_time.map_or(Duration::ZERO, |time| time - now);
        Grant { request, start_time: resume_time.unwrap_or(now) }
    }

    fn remove_waiter(&mut self, flow: FlowId, ticket: u64) -> Option<Waiter<W>> {
        let waiter = self.update_flow(flow, |flow| {
            flow.waiters.remove(&ticket).inspect(|waiter| flow.queued_cost -= waiter.request.cost)
        })?;
        self.status.queued_cost -= waiter.request.cost;
        Some(waiter)
    }

    /// Applies `update`, and keeps `flows` and `ranks` consistent with its result.
    fn update_flow<T>(&mut self, id: FlowId, update: impl FnOnce(&mut Flow<W>) -> T) -> T {
        let flow = self.flows.entry(id).or_insert_with(|| Flow {
            used_cost: 0,
            queued_cost: 0,
            deadline_limit: f64::INFINITY,
            mean_duration: Duration::ZERO,
            admission_index: self.status.admitted_count,
            waiters: BTreeMap::new(),
        });
        if let Some(rank) = flow.get_rank(id) {
            self.ranks.remove(&rank);
        }
        let result = update(flow);
        self.ranks.extend(flow.get_rank(id));
        if flow.used_cost == 0 && flow.waiters.is_empty() {
            self.flows.remove(&id);
        }
        result
    }
}
