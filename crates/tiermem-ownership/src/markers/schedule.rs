//! Decides on the control leader when each service advances, and which calls an advance covers.
//!
//! Each service with an uncovered ticket has one task, so a slow service delays no other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{NodeId, Result, ServiceId, ShardId};
use tiermem_storage::StorageError;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::{MarkerReply, RequestMarkers, ServiceStatus, Urgency, advances};
use crate::{ClaimManager, TICK_INTERVAL};

/// A reply waits this long for the requested advances.
pub(super) const MAX_REPLY_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
struct ServiceSchedule {
    status: ServiceStatus,
    requested_ticket: u64,
    /// The highest urgency of the calls with an uncovered ticket since the start of the latest advance.
    urgency: Option<Urgency>,
    last_start_time: Option<Instant>,
    has_task: bool,
    /// The nodes that have asked for the service since its latest successful advance.
    callers: BTreeSet<NodeId>,
}

impl ServiceSchedule {
    /// Whether an advance has ended that has started after the arrival of `ticket`.
    fn has_result(&self, ticket: u64) -> bool {
        let ServiceStatus { covered_ticket, failure } = &self.status;
        *covered_ticket >= ticket || failure.as_ref().is_some_and(|(failed, _)| *failed >= ticket)
    }

    fn find_start_time(&self) -> Option<Instant> {
        let mut urgency = self.urgency.unwrap_or(Urgency::Routine);
        // A failure must not raise the rate of the requests.
        if self.status.failure.is_some() {
            urgency = urgency.max(Urgency::Background);
        }
        Some(self.last_start_time? + urgency.get_interval())
    }
}

#[derive(Default)]
struct State {
    last_ticket: u64,
    services: BTreeMap<ServiceId, ServiceSchedule>,
}

#[derive(Default)]
pub(super) struct Schedule {
    state: Mutex<State>,
    /// The urgency of a service has risen.
    expedited: Notify,
    /// An advance has ended.
    updated: Notify,
}

impl Schedule {
    /// A new ticket, which only an advance that starts after this call covers.
    pub fn create_ticket(&self) -> u64 {
        let mut state = self.state.lock();
        state.last_ticket += 1;
        state.last_ticket
    }

    pub fn has_result(&self, service: ServiceId, ticket: u64) -> bool {
        self.state.lock().services.get(&service).is_some_and(|schedule| schedule.has_result(ticket))
    }

    pub fn list_callers(&self, service: ServiceId) -> BTreeSet<NodeId> {
        self.state.lock().services.entry(service).or_default().callers.clone()
    }

    /// Stores the `results` of an advance that has started after the arrival of `ticket`.
    pub fn record_results(&self, ticket: u64, results: Vec<(ServiceId, Result<(), StorageError>)>) {
        let mut state = self.state.lock();
        let ticket = if is_planted(Bug::RunningAdvance) { state.last_ticket } else { ticket };
        for (id, result) in results {
            let ServiceSchedule { status, callers, .. } = state.services.entry(id).or_default();
            status.failure = result.err().map(|error| (ticket, error));
            if status.failure.is_none() {
                status.covered_ticket = status.covered_ticket.max(ticket);
                callers.clear();
            }
        }
        drop(state);
        self.updated.notify_waiters();
    }
}

/// Schedules the advances of `request`. Returns its ticket, and the one that each service must cover.
fn register_request(
    manager: &Arc<ClaimManager>,
    request: RequestMarkers,
) -> (u64, BTreeMap<ServiceId, u64>) {
    let schedule = &manager.markers.schedule;
    let (mut state, mut tickets) = (schedule.state.lock(), BTreeMap::new());
    state.last_ticket += 1;
    let (new_ticket, is_issuer) = (state.last_ticket, request.issuer == Some(manager.member.boot));
    for (id, ticket) in request.services {
        let ticket =
            *tickets.entry(id).or_insert(ticket.filter(|_| is_issuer).unwrap_or(new_ticket));
        let service = state.services.entry(id).or_default();
        let has_recent_advance = request.urgency == Urgency::Routine
            && (service.has_task || service.status.covered_ticket >= service.requested_ticket)
            && service.last_start_time.is_some_and(|time| time.elapsed() < request.change_age);
        if has_recent_advance || service.status.covered_ticket >= ticket {
            continue;
        }
        service.requested_ticket = service.requested_ticket.max(ticket);
        service.callers.insert(request.caller);
        // The repetition of a call does not repeat a running advance any sooner.
        let urgency = match ticket == new_ticket {
            true => request.urgency,
            false => request.urgency.max(Urgency::Background),
        };
        if service.urgency.is_none_or(|current| urgency < current) {
            service.urgency = Some(urgency);
            schedule.expedited.notify_waiters();
        }
        if !std::mem::replace(&mut service.has_task, true) {
            manager.member.tasks.spawn(run_advances(manager.clone(), id));
        }
    }
    (new_ticket, tickets)
}

/// Schedules the advances of `request`, and waits until all have ended or `max_delay` has passed.
pub(super) async fn wait_for_advances(
    manager: &Arc<ClaimManager>,
    request: RequestMarkers,
    max_delay: Duration,
) -> Result<MarkerReply> {
    manager.replicas.get_led_shard(ShardId::CONTROL)?;
    let (schedule, deadline) = (&manager.markers.schedule, Instant::now() + max_delay);
    let (ticket, tickets) = register_request(manager, request);
    while Instant::now() < deadline {
        let updated = schedule.updated.notified();
        if tickets.iter().all(|(id, ticket)| schedule.has_result(*id, *ticket)) {
            break;
        }
        manager.replicas.get_led_shard(ShardId::CONTROL)?;
        let _ = timeout_at(deadline, updated).await;
    }
    let state = schedule.state.lock();
    let services = tickets.into_keys().map(|id| (id, state.services[&id].status.clone())).collect();
    drop(state);
    let markers = manager.store.packs.get_recorded_markers();
    Ok(MarkerReply { issuer: manager.member.boot, ticket, services, markers })
}

pub(super) async fn serve_request(
    manager: &Arc<ClaimManager>,
    request: RequestMarkers,
) -> Result<MarkerReply> {
    let max_delay =
        if request.urgency == Urgency::Routine { Duration::ZERO } else { MAX_REPLY_DELAY };
    wait_for_advances(manager, request, max_delay).await
}

/// Advances `id` until its requested ticket is covered, or this node stops leading the control group.
async fn run_advances(manager: Arc<ClaimManager>, id: ServiceId) {
    let schedule = &manager.markers.schedule;
    loop {
        let (expedited, is_leader) =
            (schedule.expedited.notified(), manager.replicas.is_control_leader());
        let next_step = {
            let mut state = schedule.state.lock();
            let service = state.services.entry(id).or_default();
            if !is_leader || service.status.covered_ticket >= service.requested_ticket {
                (service.has_task, service.urgency) = (false, None);
                break;
            }
            match service.find_start_time().filter(|time| *time > Instant::now()) {
                Some(start_time) => Err(start_time),
                None => {
                    service.last_start_time = Some(Instant::now());
                    Ok(service.urgency.take().unwrap_or(Urgency::Routine))
                }
            }
        };
        match next_step {
            Err(start_time) => drop(timeout_at(start_time, expedited).await),
            Ok(urgency) => {
                if let Err(error) = advances::advance_service(&manager, id, urgency).await {
                    tracing::debug!(%error, service = %id, "cannot record a sequence marker");
                    sleep(TICK_INTERVAL).await;
                    // The repetition keeps the interval of its urgency, so a failure adds no work.
                    let mut state = schedule.state.lock();
                    let current = &mut state.services.entry(id).or_default().urgency;
                    *current = Some(current.map_or(urgency, |current| current.min(urgency)));
                }
            }
        }
    }
    schedule.updated.notify_waiters();
}
