//! The calls of cluster version 7, at which each advance covers all services.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tiermem_control::ArchiveCommand;
use tiermem_proto::{BootId, Error, Result};
use tiermem_storage::StorageError;
use tiermem_storage::pack::SequenceMarkers;
use tiermem_transport::PeerCall;
use tokio::time::timeout;

use super::schedule::wait_for_advances;
use super::{MarkerReply, RequestMarkers, ServiceStatus, Urgency};
use crate::{
    ClaimManager, RESPONSIVE_LEADER_TIMEOUT, UNRESPONSIVE_TIMEOUT, call_responsive_leader,
    propose_archive_command,
};

/// An unanswered [`AdvanceMarkers`] call may have been lost, so another one follows after this time. The
/// first keeps waiting, because an advance on a slow archive takes longer.
const CALL_REPETITION_INTERVAL: Duration = Duration::from_secs(20);

/// Asks the control leader for an advance.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AdvanceMarkers {
    /// The time since the change that the advance must follow. It is 0 with `is_urgent`.
    change_age: Duration,
    /// A migration waits, so the advance must start after the arrival of the call.
    is_urgent: bool,
}

impl PeerCall for AdvanceMarkers {
    const NAME: &str = "AdvanceMarkers";
    /// The recorded markers. `None` makes the caller repeat a call that is not urgent.
    type Reply = Result<Option<(u64, SequenceMarkers)>, StorageError>;
}

/// Records the markers that a node has written by itself after a failed [`AdvanceMarkers`].
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RecordMarkers {
    sequence: u64,
    markers: SequenceMarkers,
}

impl PeerCall for RecordMarkers {
    const NAME: &str = "RecordMarkers";
    /// The recorded markers after the command.
    type Reply = (u64, SequenceMarkers);
}

pub(super) fn register_calls(manager: &Arc<ClaimManager>) {
    let calls = &manager.member.calls;
    calls.register(manager, |manager, AdvanceMarkers { is_urgent, change_age }| async move {
        let services = manager.store.packs.list_marker_services();
        let (urgency, max_delay) = match is_urgent {
            true => (Urgency::Immediate, RESPONSIVE_LEADER_TIMEOUT),
            false => (Urgency::Routine, Duration::ZERO),
        };
        let services = services.into_iter().map(|id| (id, None)).collect();
        let request = RequestMarkers {
            caller: manager.member.id,
            urgency,
            change_age,
            issuer: None,
            services,
        };
        let reply = wait_for_advances(&manager, request, max_delay).await?;
        let mut statuses = reply.services.into_values();
        match statuses.find(|status| is_urgent && status.covered_ticket < reply.ticket) {
            None => Ok(Ok(Some(reply.markers))),
            Some(ServiceStatus { failure: Some((_, error)), .. }) => Ok(Err(error)),
            Some(_) => Err(Error::unavailable("the sequence markers were not recorded in time")),
        }
    });
    calls.register(manager, |manager, RecordMarkers { sequence, markers }| async move {
        let _recording = manager.markers.advances.last_recording_time.lock().await;
        propose_archive_command(&manager, ArchiveCommand::RecordMarkers { sequence, markers })
            .await?;
        Ok(manager.store.packs.get_recorded_markers())
    });
}

async fn send_call(
    manager: &ClaimManager,
    call: AdvanceMarkers,
) -> Result<<AdvanceMarkers as PeerCall>::Reply> {
    let mut calls = FuturesUnordered::new();
    loop {
        calls.push(call_responsive_leader(manager, call.clone(), UNRESPONSIVE_TIMEOUT));
        if let Ok(reply) = timeout(CALL_REPETITION_INTERVAL, calls.select_next_some()).await {
            return reply;
        }
    }
}

/// Serves `request` with one whole advance. The reply has the ascending `ticket` of the caller.
pub(super) async fn send_request(
    manager: &ClaimManager,
    request: &RequestMarkers,
    ticket: u64,
) -> Result<MarkerReply> {
    let call = AdvanceMarkers { change_age: Duration::ZERO, is_urgent: true };
    let (status, markers) = match send_call(manager, call).await? {
        Ok(Some(markers)) => (ServiceStatus { covered_ticket: ticket, failure: None }, markers),
        Ok(None) => return Err(Error::unavailable("the next sequence marker is not due yet")),
        Err(error) => (
            ServiceStatus { covered_ticket: 0, failure: Some((ticket, error)) },
            Default::default(),
        ),
    };
    let services = request.services.keys().map(|id| (*id, status.clone())).collect();
    Ok(MarkerReply { issuer: BootId::default(), ticket, services, markers })
}

/// Returns whether the control leader needs no further call for a change of `change_age`.
pub(super) async fn report_change(manager: &ClaimManager, change_age: Duration) -> bool {
    let reply = send_call(manager, AdvanceMarkers { change_age, is_urgent: false }).await;
    matches!(reply, Ok(Ok(Some(_))))
}
