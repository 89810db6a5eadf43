//! The payloads that travel as the attachment of a commit entry, until they have their locations.
//!
//! Each replica that gets the entry before its commit writes the payloads and a record of the entry to
//! its own segments, and acknowledges that one write. The leader later collects three of those
//! locations, and commits them.
//!
//! | Module | Job |
//! |---|---|
//! | `format` | Converts between a commit, its attachment and segment writes |
//! | `tracker` | Runs the writes of one replica, and pins their segments |
//! | `recovery` | Restores the entries and the copies at a boot |

mod format;
pub(crate) mod recovery;
pub(crate) mod tracker;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
pub use format::{MIN_SEPARATED_BYTES, select_lifetime, split_attachment, take_attachment};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Location, PayloadId};
use tiermem_shard::PayloadRecord;
use tiermem_storage::segment::SegmentWrite;
use tokio::sync::Notify;

/// Where a replica has stored an attached payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttachedCopy {
    /// In a pinned segment.
    Segment(Location),
    /// In the log, because the segment write has failed.
    Log(Bytes),
}

/// The attached payloads of one replica that may lack their locations.
#[derive(Clone, Debug, Default)]
pub struct AttachedCopies(pub BTreeMap<PayloadId, AttachedCopy>);

impl AttachedCopies {
    /// Gives an unlocated `payload` the location of its local copy, if there is one.
    pub fn add_location(&self, payload: &mut PayloadRecord) {
        if payload.is_unlocated()
            && let Some(AttachedCopy::Segment(location)) = self.0.get(&payload.id)
        {
            payload.locations.push(*location);
        }
    }
}

/// What the event loop shares with other tasks about the attachments of one replica.
#[derive(Default)]
pub struct AttachmentState {
    /// A copy is listed before its entry is acknowledged.
    pub copies: Mutex<AttachedCopies>,
    /// The long-lived payloads whose copy is in a segment of short-lived ones. They are written again,
    /// together, when the leader collects their locations. Otherwise a compaction moves them.
    pub staged_writes: Mutex<BTreeMap<PayloadId, SegmentWrite>>,
    /// The payloads of the entries up to this index have their locations or are deleted, and this
    /// replica neither pins nor writes them any more.
    pub released_index: AtomicU64,
    /// The attached bytes of the commits that wait for their outcome.
    pub proposed_bytes: AtomicU64,
    /// A recent write of attachments was slow. Further ones would delay the log, and be hedged.
    pub has_write_backlog: AtomicBool,
    /// The latest attempt of this leader to commit locations has failed.
    pub is_locating_stalled: AtomicBool,
    /// Notified when the replica has applied entries. A `watch` channel would wake its receivers in a
    /// random order, with which a seed of the simulation does not replay.
    pub apply_signal: Notify,
    /// Notified by a task that waits for locations.
    pub location_request: Notify,
    /// The payloads of [`Self::add_found_copy`] that the event loop does not track yet.
    found_ids: Mutex<Vec<PayloadId>>,
}

impl AttachmentState {
    /// Lists a copy that the boot has not recovered, until all applied payloads have their locations.
    pub fn add_found_copy(&self, id: PayloadId, location: Location) {
        self.copies.lock().0.insert(id, AttachedCopy::Segment(location));
        self.found_ids.lock().push(id);
    }
}
