//! Writes and records the markers of an advance.
//!
//! If the control leader cannot reach a service, it appoints one node to write the marker. It still starts
//! and records that advance, so no two nodes compete.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::ArchiveCommand;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, NodeId, Result, ServiceId, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveOperation, MarkerUpdate, SequenceMarkers, SequenceWriter};
use tiermem_transport::PeerCall;
use tokio::sync::{RwLock, oneshot};
use tokio::time::{Instant, sleep_until};

use super::Urgency;
use crate::claims::ClaimError;
use crate::{
    ClaimManager, UNRESPONSIVE_TIMEOUT, call_responsive_node, propose_archive_command,
    supports_feature,
};

/// The advances of all services share one entry in this time, unless one is immediate.
const RECORDING_INTERVAL: Duration = Duration::from_millis(200);
/// The control leader tries a service itself again after this time.
const APPOINTMENT_DURATION: Duration = Duration::from_secs(60);
/// Covers the serial requests of an advance on a slow archive.
const APPOINTEE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time between two attempts to replace unbound markers, each of which delays all services.
const REBINDING_INTERVAL: Duration = Duration::from_secs(60);
/// Limits the attempts of an adoption that conflicts with the advances of nodes of cluster version 7.
const MAX_ADOPTION_ATTEMPT_COUNT: usize = 8;

/// Makes a node write the marker of `service`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct WriteMarkers {
    service: ServiceId,
    includes_all_services: bool,
    /// The control leader has found no claim. Markers stand for it in the checks of the nodes, so the
    /// writer must find it first.
    checks_claim: bool,
    /// The recorded markers, after their sequence number.
    markers: (u64, SequenceMarkers),
}

impl PeerCall for WriteMarkers {
    const NAME: &str = "WriteMarkers";
    /// `None` if the service needs an advance with `includes_all_services`.
    type Reply = Result<Option<MarkerUpdate>, StorageError>;
}

#[derive(Default)]
struct Appointment {
    /// The node that was tried last.
    node: Option<NodeId>,
    /// When it was appointed, unless it has failed.
    start_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Advances {
    /// An advance of all services locks it for writing, and any other for reading.
    exclusive: RwLock<ExclusiveState>,
    appointments: Mutex<BTreeMap<ServiceId, Appointment>>,
    unrecorded: Mutex<Vec<(MarkerUpdate, oneshot::Sender<Result<()>>)>>,
    /// The time of the latest entry. It is locked until that is applied.
    pub last_recording_time: tokio::sync::Mutex<Option<Instant>>,
}

#[derive(Default)]
struct ExclusiveState {
    last_start_time: Option<Instant>,
    unbound_writer: SequenceWriter,
}

type AdvanceResults = Vec<(ServiceId, Result<(), StorageError>)>;

pub(super) fn register_calls(manager: &Arc<ClaimManager>) {
    manager.member.calls.register(manager, |manager, call: WriteMarkers| async move {
        let (packs, (sequence, markers)) = (&manager.store.packs, call.markers);
        packs.require_markers(sequence, markers);
        let random = manager.member.draw_random();
        let write_markers = async {
            if call.checks_claim {
                packs.check_identity(ArchiveOperation::Read).await?;
            }
            match call.includes_all_services {
                true => packs.advance_all_services(call.service, random).await.map(Some),
                false => packs.advance_service(call.service, random).await,
            }
        };
        Ok(write_markers.await)
    });
}

/// Runs one advance that includes `service`, and stores its results. It fails only without a result.
pub(super) async fn advance_service(
    manager: &ClaimManager,
    service: ServiceId,
    urgency: Urgency,
) -> Result<()> {
    let (schedule, packs) = (&manager.markers.schedule, &manager.store.packs);
    let (exclusive, ticket) = (&manager.markers.advances.exclusive, schedule.create_ticket());
    // The map is then current, and a deposed leader writes no marker.
    manager.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
    let has_bound_markers = supports_feature(manager, Feature::SERVICE_MARKERS);
    if has_bound_markers {
        let state = exclusive.read().await;
        let is_rebinding_due = packs.has_unbound_markers()
            && state.last_start_time.is_none_or(|time| time.elapsed() >= REBINDING_INTERVAL);
        if schedule.has_result(service, ticket) {
            return Ok(());
        }
        if !is_rebinding_due
            && let Some(results) = run_advance(manager, service, false, urgency).await?
        {
            schedule.record_results(ticket, results);
            return Ok(());
        }
    }
    let mut state = exclusive.write().await;
    // The task of another service may have run this advance.
    if schedule.has_result(service, ticket) {
        return Ok(());
    }
    let ticket = schedule.create_ticket();
    state.last_start_time = Some(Instant::now());
    let results = if has_bound_markers {
        run_advance(manager, service, true, urgency).await?.unwrap_or_default()
    } else {
        let result = advance_unbound_markers(manager, &mut state.unbound_writer, false).await;
        repeat_result(manager, service, ClaimError::split_result(result)?)
    };
    schedule.record_results(ticket, results);
    Ok(())
}

/// `result`, for `service` and for each listed one.
fn repeat_result(
    manager: &ClaimManager,
    service: ServiceId,
    result: Result<(), StorageError>,
) -> AdvanceResults {
    let services = manager.store.packs.list_marker_services().into_iter().chain([service]);
    services.map(|id| (id, result.clone())).collect()
}

/// Has this node or its appointee write the markers, and a second node if that fails, and records them.
async fn run_advance(
    manager: &ClaimManager,
    service: ServiceId,
    includes_all_services: bool,
    urgency: Urgency,
) -> Result<Option<AdvanceResults>> {
    let (member, appointments) = (&manager.member, &manager.markers.advances.appointments);
    let advance_on = async |node| {
        let markers = manager.store.packs.get_recorded_markers();
        let checks_claim = manager.lacks_claim.load(Ordering::Relaxed);
        let call = WriteMarkers { service, includes_all_services, checks_claim, markers };
        let reply = match node == member.id {
            true => member.calls.call_locally(call).await,
            false => {
                call_responsive_node(manager, node, call, UNRESPONSIVE_TIMEOUT, APPOINTEE_TIMEOUT)
                    .await
            }
        };
        let reply = reply.unwrap_or_else(|error| {
            Err(StorageError::Unavailable(format!("no sequence marker was written: {error}")))
        });
        Result::<_>::Ok(match reply {
            Ok(None) => None,
            Ok(Some(mut update)) => {
                let results = std::mem::take(&mut update.results);
                record_update(manager, update, urgency).await?;
                Some(results)
            }
            Err(error) if includes_all_services => {
                Some(repeat_result(manager, service, Err(error)))
            }
            Err(error) => Some(vec![(service, Err(error))]),
        })
    };
    // A full service refuses the markers of every node.
    let needs_other_node = |results: &Option<AdvanceResults>| {
        results.iter().flatten().any(|(id, result)| {
            *id == service && !matches!(result, Ok(()) | Err(StorageError::Full(_)))
        })
    };
    let appointee = appointments.lock().get(&service).and_then(|appointment| {
        appointment.node.filter(|_| {
            appointment.start_time.is_some_and(|time| time.elapsed() < APPOINTMENT_DURATION)
        })
    });
    let results = advance_on(appointee.unwrap_or(member.id)).await?;
    if !needs_other_node(&results) {
        return Ok(results);
    }
    let next_node = {
        let mut callers = manager.markers.schedule.list_callers(service);
        let mut appointments = appointments.lock();
        let appointment = appointments.entry(service).or_default();
        appointment.start_time = None;
        callers.remove(&member.id);
        if appointee.is_some() {
            Some(member.id)
        } else {
            let next = callers.iter().find(|node| Some(**node) > appointment.node);
            appointment.node = next.or(callers.first()).copied();
            appointment.node
        }
    };
    let Some(node) = next_node else { return Ok(results) };
    let next_results = advance_on(node).await?;
    if needs_other_node(&next_results) {
        return Ok(if node == member.id { next_results } else { results });
    }
    if node != member.id {
        appointments.lock().entry(service).or_default().start_time = Some(Instant::now());
    }
    Ok(next_results)
}

/// Records `update` in the map, in one entry with the updates of other services.
async fn record_update(
    manager: &ClaimManager,
    update: MarkerUpdate,
    urgency: Urgency,
) -> Result<()> {
    if update.added == update.replaced {
        return Ok(());
    }
    let (advances, packs) = (&manager.markers.advances, &manager.store.packs);
    let (sender, mut receiver) = oneshot::channel();
    advances.unrecorded.lock().push((update, sender));
    if urgency != Urgency::Immediate {
        let last_time = *advances.last_recording_time.lock().await;
        sleep_until(last_time.map_or_else(Instant::now, |time| time + RECORDING_INTERVAL)).await;
    }
    let mut last_time = advances.last_recording_time.lock().await;
    let create_conflict = || Error::unavailable("another node has recorded sequence markers");
    match receiver.try_recv() {
        Ok(result) => return result,
        Err(oneshot::error::TryRecvError::Closed) => return Err(create_conflict()),
        Err(oneshot::error::TryRecvError::Empty) => *last_time = Some(Instant::now()),
    }
    let (previous_sequence, mut markers) = packs.get_recorded_markers();
    let mut updates = std::mem::take(&mut *advances.unrecorded.lock());
    updates.retain(|(update, _)| update.apply(&mut markers));
    let sequence = previous_sequence + 1;
    let command = ArchiveCommand::RecordMarkers { sequence, markers: markers.clone() };
    let result = propose_archive_command(manager, command).await.and_then(|()| {
        (packs.get_recorded_markers() == (sequence, markers))
            .then_some(())
            .ok_or_else(create_conflict)
    });
    updates.into_iter().for_each(|(_, sender)| drop(sender.send(result.clone())));
    receiver.try_recv().unwrap_or_else(|_| Err(create_conflict()))
}

/// Writes and records unbound markers on all services. It fails if a service is full, except in an
/// adoption. The markers of the other services are recorded anyway, so that their copies are refused.
async fn advance_unbound_markers(
    manager: &ClaimManager,
    stored_writer: &mut SequenceWriter,
    is_adoption: bool,
) -> Result<(), ClaimError> {
    let packs = &manager.store.packs;
    // A writer whose markers are not recorded could add two later ones to a copy without these.
    let mut writer = std::mem::take(stored_writer);
    // A wrong archive must not get a PUT every few seconds.
    if !is_adoption && writer.is_new() {
        packs.check_sequence().await?;
    }
    let (replaced, new_id) = (packs.get_recorded_markers().1, manager.member.draw_random());
    let advance = packs.advance_sequence(&mut writer, new_id, is_adoption).await?;
    let update = MarkerUpdate { replaced, added: advance.markers, results: Vec::new() };
    record_update(manager, update, Urgency::Immediate).await?;
    *stored_writer = writer;
    advance.refusal.filter(|_| !is_adoption).map_or(Ok(()), |error| Err(error.into()))
}

/// As the control leader, makes the archive current, whatever it lacks.
pub(crate) async fn adopt_sequence(manager: &ClaimManager) -> Result<(), ClaimError> {
    let mut state = manager.markers.advances.exclusive.write().await;
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        match advance_unbound_markers(manager, &mut state.unbound_writer, true).await {
            Err(ClaimError::Cluster(_))
                if attempt_count < MAX_ADOPTION_ATTEMPT_COUNT
                    && manager.replicas.is_control_leader() => {}
            result => return result,
        }
    }
}
