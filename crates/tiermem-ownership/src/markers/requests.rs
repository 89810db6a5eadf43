//! Asks the control leader for the markers that the changes of this node need.
//!
//! One loop for each urgency sends one call at a time, for all services and packs. So the calls of a node
//! depend neither on the number of its uploads nor on that of their failures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_admission::{Stage, begin_stage};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{BootId, Error, Result, ServiceId, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::ArchiveOperation;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::schedule::MAX_REPLY_DELAY;
use super::{MarkerReply, RequestMarkers, Urgency, version_7};
use crate::claims::CHECK_INTERVAL;
use crate::{ClaimManager, ELECTION_TIMEOUT, TICK_INTERVAL, authorize_upload, supports_feature};

/// The timeout for one control replica, after which the next one is called.
const CALL_TIMEOUT: Duration = MAX_REPLY_DELAY.saturating_add(Duration::from_secs(1));
/// Beyond this many uncovered tickets of a service, a new ticket replaces the newest.
const MAX_TICKET_COUNT: usize = 16;

/// A position in the order of the changes that one boot has made to the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ArchiveChange(u64);

/// What one loop has asked of one service.
#[derive(Default)]
struct Demand {
    change: ArchiveChange,
    /// Each uncovered ticket, after the latest change from before its call. Both ascend.
    tickets: Vec<(ArchiveChange, u64)>,
}

/// The state of the loop of one urgency.
#[derive(Default)]
struct CallLoop {
    issuer: Option<BootId>,
    /// The services with an uncovered change.
    demands: BTreeMap<ServiceId, Demand>,
}

#[derive(Default)]
struct Coverage {
    /// A recorded advance has started after this change.
    change: ArchiveChange,
    /// An advance that has started after this change has failed, and none has succeeded.
    failure: Option<(ArchiveChange, StorageError)>,
}

/// The time since the last call that the control leader has answered.
struct Outage {
    start_time: Instant,
    /// The latest change at the end of the latest failed call.
    change: ArchiveChange,
    error: Error,
}

#[derive(Default)]
struct State {
    last_change: ArchiveChange,
    services: BTreeMap<ServiceId, Coverage>,
    loops: BTreeMap<Urgency, CallLoop>,
    outage: Option<Outage>,
}

impl State {
    fn add_demand(&mut self, service: ServiceId, change: ArchiveChange, urgency: Urgency) {
        let demand = self.loops.entry(urgency).or_default().demands.entry(service).or_default();
        demand.change = demand.change.max(change);
    }

    /// Why `change` has no marker on `service`, if an attempt has failed since.
    fn find_error(&self, service: ServiceId, change: ArchiveChange) -> Option<StorageError> {
        let failure = self.services.get(&service).and_then(|coverage| coverage.failure.as_ref());
        if let Some((_, error)) = failure.filter(|(failed, _)| *failed >= change) {
            return Some(error.clone());
        }
        let outage = self.outage.as_ref().filter(|outage| outage.change >= change)?;
        (outage.start_time.elapsed() >= ELECTION_TIMEOUT).then(|| {
            StorageError::Unavailable(format!(
                "payloads keep a local copy until the control group has recorded a sequence \
                 marker of the archive: {}",
                outage.error
            ))
        })
    }

    /// The services of the next call with `urgency`, and the issuer of their tickets.
    fn plan_call(
        &mut self,
        urgency: Urgency,
    ) -> (Option<BootId>, BTreeMap<ServiceId, Option<u64>>) {
        let CallLoop { issuer, demands } = self.loops.entry(urgency).or_default();
        demands.retain(|id, demand| self.services.entry(*id).or_default().change < demand.change);
        let find_ticket = |demand: &Demand| {
            let newest = demand.tickets.last().filter(|(change, _)| *change >= demand.change);
            newest.map(|(_, ticket)| *ticket)
        };
        (*issuer, demands.iter().map(|(id, demand)| (*id, find_ticket(demand))).collect())
    }

    /// Applies the `reply` to `request`, which was sent after `change`.
    fn record_reply(
        &mut self,
        request: &RequestMarkers,
        change: ArchiveChange,
        reply: MarkerReply,
    ) {
        self.outage = None;
        let CallLoop { issuer, demands } = self.loops.entry(request.urgency).or_default();
        if issuer.replace(reply.issuer) != Some(reply.issuer) {
            demands.values_mut().for_each(|demand| demand.tickets.clear());
        }
        for (id, status) in reply.services {
            let Some(Demand { tickets, .. }) = demands.get_mut(&id) else { continue };
            if tickets.is_empty() || request.services.get(&id) == Some(&None) {
                tickets.truncate(MAX_TICKET_COUNT - 1);
                tickets.push((change, reply.ticket));
            }
            let find_change = |last_ticket| {
                tickets
                    .iter()
                    .rfind(|(_, ticket)| *ticket <= last_ticket)
                    .map(|(change, _)| *change)
            };
            let coverage = self.services.entry(id).or_default();
            coverage.change =
                coverage.change.max(find_change(status.covered_ticket).unwrap_or_default());
            if let Some((ticket, error)) = status.failure
                && let Some(change) = find_change(ticket)
                && coverage.failure.as_ref().is_none_or(|(previous, _)| *previous <= change)
            {
                coverage.failure = Some((change, error));
            }
            coverage.failure.take_if(|(change, _)| *change <= coverage.change);
            tickets.retain(|(_, ticket)| *ticket > status.covered_ticket);
        }
    }

    fn record_failed_call(&mut self, error: Error) {
        let start_time = self.outage.as_ref().map_or_else(Instant::now, |outage| outage.start_time);
        self.outage = Some(Outage { start_time, change: self.last_change, error });
    }
}

#[derive(Default)]
pub(super) struct Requests {
    state: Mutex<State>,
    /// A demand has grown.
    demanded: Notify,
    /// A call has ended.
    updated: Notify,
    /// The time of the latest change that nothing waits for, unless the control leader knows of it.
    unreported_time: Mutex<Option<Instant>>,
}

impl ClaimManager {
    /// Makes the present copies of the archive outdated within seconds.
    pub fn record_archive_change(&self) {
        *self.markers.requests.unreported_time.lock() = Some(Instant::now());
    }

    /// Returns a position that follows all completed requests of this boot.
    pub fn create_change(&self) -> ArchiveChange {
        let mut state = self.markers.requests.state.lock();
        state.last_change.0 +=
            u64::from(!is_planted(Bug::EarlierMarker) || state.last_change.0 == 0);
        state.last_change
    }

    /// Makes an advance of `service` follow `change`, even if no caller waits for it.
    fn request_marker(&self, service: ServiceId, change: ArchiveChange, urgency: Urgency) {
        self.markers.requests.state.lock().add_demand(service, change, urgency);
        self.markers.requests.demanded.notify_waiters();
    }

    /// Succeeds once a recorded advance of `service` has followed `change`. It fails if such an advance has
    /// failed, or the control leader has not answered for `ELECTION_TIMEOUT`. In the background, a repetition
    /// sends no request.
    pub async fn require_marker(
        &self,
        service: ServiceId,
        change: ArchiveChange,
        urgency: Urgency,
    ) -> Result<(), StorageError> {
        let (requests, _timer) = (&self.markers.requests, begin_stage(Stage::Marker));
        if requests.state.lock().services.entry(service).or_default().change >= change {
            return Ok(());
        }
        // A client must not get the error of an attempt from before its call.
        let has_error = requests.state.lock().find_error(service, change).is_some();
        let requested =
            if has_error && urgency == Urgency::Immediate { self.create_change() } else { change };
        self.request_marker(service, requested, urgency);
        loop {
            let updated = requests.updated.notified();
            let error = {
                let mut state = requests.state.lock();
                if state.services.entry(service).or_default().change >= change {
                    return Ok(());
                }
                state.find_error(service, requested)
            };
            match error {
                Some(error) => {
                    return self.store.packs.record_blocked_request(ArchiveOperation::Write, error);
                }
                None => updated.await,
            }
        }
    }

    /// As [`authorize_upload`], for a pack that needs a marker on `service`. It fails while those markers
    /// fail, which bounds the packs that can be neither verified nor deleted.
    pub async fn authorize_marked_upload(
        self: &Arc<Self>,
        service: ServiceId,
        urgency: Urgency,
    ) -> Result<(), StorageError> {
        let (error, has_outage) = {
            let state = self.markers.requests.state.lock();
            (state.find_error(service, ArchiveChange::default()), state.outage.is_some())
        };
        match (urgency, error) {
            (Urgency::Immediate, error) if error.is_some() || has_outage => {
                self.require_marker(service, self.create_change(), urgency).await?;
            }
            (_, Some(error)) => {
                return self.store.packs.record_blocked_request(ArchiveOperation::Write, error);
            }
            (_, None) => {}
        }
        let result = authorize_upload(self).await;
        if result.is_err() {
            // The next uploads then fail without a further wait for an election.
            self.request_marker(service, self.create_change(), urgency);
        }
        result
    }
}

async fn send_request(manager: &ClaimManager, request: &RequestMarkers) -> Result<MarkerReply> {
    manager.replicas.call_leader_within(ShardId::CONTROL, request.clone(), CALL_TIMEOUT).await
}

/// Calls the control leader while a change with `urgency` has no marker.
pub(super) async fn run_calls(manager: Arc<ClaimManager>, urgency: Urgency) {
    let (requests, packs) = (&manager.markers.requests, &manager.store.packs);
    loop {
        let demanded = requests.demanded.notified();
        let (change, (issuer, services)) = {
            let mut state = requests.state.lock();
            let plan = state.plan_call(urgency);
            // Without a call, nothing would end the outage.
            if state.loops.values().all(|call_loop| call_loop.demands.is_empty()) {
                state.outage = None;
            }
            (state.last_change, plan)
        };
        if services.is_empty() {
            demanded.await;
            continue;
        }
        let request = RequestMarkers {
            caller: manager.member.id,
            urgency,
            change_age: Duration::ZERO,
            issuer,
            services,
        };
        let send_time = Instant::now();
        let result = match supports_feature(&manager, Feature::SERVICE_MARKERS) {
            true => send_request(&manager, &request).await,
            false => version_7::send_request(&manager, &request, change.0).await,
        };
        let mut min_interval = urgency.get_interval();
        match result {
            Ok(mut reply) => {
                let (sequence, markers) = std::mem::take(&mut reply.markers);
                packs.require_markers(sequence, markers);
                for (id, _) in reply.services.iter().filter(|(_, status)| status.failure.is_some())
                {
                    packs.record_service_failure(*id);
                }
                requests.state.lock().record_reply(&request, change, reply);
            }
            Err(error) => {
                requests.state.lock().record_failed_call(error);
                min_interval = min_interval.max(TICK_INTERVAL);
            }
        }
        requests.updated.notify_waiters();
        sleep_until(send_time + min_interval).await;
        wait_for_next_call(requests, urgency, change, send_time).await;
    }
}

/// A call that only repeats the one after `change` at `send_time` follows at the background interval.
async fn wait_for_next_call(
    requests: &Requests,
    urgency: Urgency,
    change: ArchiveChange,
    send_time: Instant,
) {
    let repetition_time = send_time + Urgency::Background.get_interval();
    loop {
        let demanded = requests.demanded.notified();
        let is_due = {
            let mut state = requests.state.lock();
            let (_, services) = state.plan_call(urgency);
            let demands = &state.loops[&urgency].demands;
            match &state.outage {
                Some(outage) => {
                    outage.start_time.elapsed() < ELECTION_TIMEOUT
                        || demands.values().any(|demand| demand.change > change)
                }
                None => services.values().any(Option::is_none),
            }
        };
        if is_due || timeout_at(repetition_time, demanded).await.is_err() {
            return;
        }
    }
}

/// Tells the control leader of the changes that nothing waits for. It retries their advances by itself.
pub(super) async fn run_routine_calls(manager: Arc<ClaimManager>) {
    let (unreported_time, mut was_leader) = (&manager.markers.requests.unreported_time, false);
    // The previous boot may have ended before an advance.
    manager.record_archive_change();
    loop {
        let previous_time = Instant::now();
        sleep(CHECK_INTERVAL).await;
        // So may the term of the previous control leader.
        let is_leader = manager.replicas.is_control_leader();
        if is_leader && !was_leader {
            unreported_time.lock().get_or_insert(previous_time);
        }
        was_leader = is_leader;
        let change_time = *unreported_time.lock();
        let Some(time) = change_time.filter(|_| manager.is_claim_confirmed.load(Ordering::Relaxed))
        else {
            continue;
        };
        let is_reported = if supports_feature(&manager, Feature::SERVICE_MARKERS) {
            let services =
                manager.store.packs.list_marker_services().into_iter().map(|id| (id, None));
            let (caller, urgency) = (manager.member.id, Urgency::Routine);
            let request = RequestMarkers {
                caller,
                urgency,
                change_age: time.elapsed(),
                issuer: None,
                services: services.collect(),
            };
            send_request(&manager, &request).await.is_ok()
        } else {
            version_7::report_change(&manager, time.elapsed()).await
        };
        unreported_time.lock().take_if(|latest| is_reported && *latest == time);
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::NodeId;

    use super::super::ServiceStatus;
    use super::*;

    const SERVICE: ServiceId = ServiceId(1);
    const URGENCY: Urgency = Urgency::Background;

    fn add_change(state: &mut State) {
        state.last_change.0 += 1;
        state.add_demand(SERVICE, state.last_change, URGENCY);
    }

    /// Makes one call, during which `change_count` changes are added. Returns the covered change.
    fn call_leader(state: &mut State, change_count: usize, reply: (u8, u64, u64)) -> u64 {
        let (change, (issuer, services)) = (state.last_change, state.plan_call(URGENCY));
        let request = RequestMarkers {
            caller: NodeId(1),
            urgency: URGENCY,
            change_age: Duration::ZERO,
            issuer,
            services,
        };
        (0..change_count).for_each(|_| add_change(state));
        let (issuer, ticket, covered_ticket) = reply;
        let services = [(SERVICE, ServiceStatus { covered_ticket, failure: None })].into();
        let (issuer, markers) = (BootId([issuer; 16]), Default::default());
        state.record_reply(&request, change, MarkerReply { issuer, ticket, services, markers });
        state.services[&SERVICE].change.0
    }

    /// ARCHIVE-45
    #[test]
    fn change_is_covered_only_by_the_ticket_of_a_later_call() {
        let mut state = State::default();
        add_change(&mut state);
        assert_eq!(call_leader(&mut state, 1, (1, 10, 9)), 0);
        assert_eq!(call_leader(&mut state, 0, (1, 20, 19)), 1);
        assert_eq!(call_leader(&mut state, 1, (1, 30, 30)), 2);
        assert_eq!(call_leader(&mut state, 0, (1, 40, 40)), 3);
        assert!(state.plan_call(URGENCY).1.is_empty());
    }

    #[test]
    fn tickets_of_another_leader_cover_nothing() {
        let mut state = State::default();
        add_change(&mut state);
        assert_eq!(call_leader(&mut state, 0, (1, 10, 0)), 0);
        assert_eq!(call_leader(&mut state, 0, (2, 500, 499)), 0);
        assert_eq!(call_leader(&mut state, 0, (2, 600, 500)), 1);
    }
}
