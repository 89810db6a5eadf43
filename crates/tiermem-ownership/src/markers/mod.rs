//! Writes sequence markers after the changes of the archive, so that its earlier copies are refused.
//!
//! An *advance* writes a marker to one service, and records it in the cluster map. It covers all earlier
//! changes of that service by all nodes. Only the control leader starts advances, at a bounded rate.
//!
//! | Module | Runs on | Work |
//! |---|---|---|
//! | `requests` | Each node | Asks for markers with one periodic call, and wakes the packs that wait |
//! | `schedule` | The control leader | Decides when each service advances, and which requests that covers |
//! | `advances` | The control leader, or a node that it appoints | Writes and records markers |
//! | `garbage` | The control leader | Deletes obsolete markers |
//! | `version_7` | Both | The calls and markers of cluster version 7 |
//!
//! Invariants:
//! - A pack replaces a copy of a payload only after these steps, in order: its PUT, an advance of its
//!   service, and its verification. Until then the previous copies stay.
//! - No clock decides that order. A node numbers its changes, and the control leader gives each call a
//!   *ticket* on its arrival. An advance covers the tickets from before its start, and a ticket covers the
//!   changes from before its call was sent.
//! - While advances succeed, each other change is followed by one within `CHECK_INTERVAL` and the interval
//!   of [`Urgency::Routine`].

mod advances;
mod garbage;
mod requests;
mod schedule;
mod version_7;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::{BootId, NodeId, ServiceId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::SequenceMarkers;
use tiermem_transport::PeerCall;

pub(crate) use self::advances::adopt_sequence;
pub use self::requests::ArchiveChange;
use crate::ClaimManager;

/// How soon a marker must follow a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A client, a repair or a full tier waits.
    Immediate,
    /// Only background uploads wait.
    Background,
    /// Nothing waits.
    Routine,
}

impl Urgency {
    /// The least time between the starts of two advances of a service, and between two calls of a node.
    /// Each advance changes the map.
    fn get_interval(self) -> Duration {
        Duration::from_secs(match self {
            Self::Immediate => 0,
            Self::Background => 1,
            Self::Routine => 5,
        })
    }
}

/// Asks the control leader for advances. Its reply waits for them for a bounded time.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct RequestMarkers {
    caller: NodeId,
    urgency: Urgency,
    /// With [`Urgency::Routine`], an advance that has started within this time suffices. No pack relies on it.
    change_age: Duration,
    /// The boot that has issued the tickets in `services`.
    issuer: Option<BootId>,
    /// The ticket that each service must cover, or `None` for that of this call.
    services: BTreeMap<ServiceId, Option<u64>>,
}

impl PeerCall for RequestMarkers {
    const NAME: &str = "RequestMarkers";
    type Reply = MarkerReply;
}

/// The state of the requested services.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct MarkerReply {
    issuer: BootId,
    /// The ticket of the call.
    ticket: u64,
    services: BTreeMap<ServiceId, ServiceStatus>,
    /// The recorded markers, which include the advances in `services`, after their sequence number.
    markers: (u64, SequenceMarkers),
}

/// The results of the advances of one service.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct ServiceStatus {
    /// A recorded advance has started after the arrival of the call with this ticket.
    covered_ticket: u64,
    /// The same for the latest advance, if it has failed.
    failure: Option<(u64, StorageError)>,
}

#[derive(Default)]
pub(crate) struct MarkerState {
    requests: requests::Requests,
    schedule: schedule::Schedule,
    advances: advances::Advances,
}

pub(crate) fn start(manager: &Arc<ClaimManager>) {
    manager.member.calls.register(manager, |manager, request: RequestMarkers| async move {
        schedule::serve_request(&manager, request).await
    });
    advances::register_calls(manager);
    version_7::register_calls(manager);
    let tasks = &manager.member.tasks;
    tasks.spawn(requests::run_calls(manager.clone(), Urgency::Immediate));
    tasks.spawn(requests::run_calls(manager.clone(), Urgency::Background));
    tasks.spawn(requests::run_routine_calls(manager.clone()));
    tasks.spawn(garbage::run_collection(manager.clone()));
}
