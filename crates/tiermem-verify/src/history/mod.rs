//! The record of what clients sent and received.

mod checker;
mod model;
mod ordering;

use std::collections::BTreeMap;

pub use checker::{Violation, check_history};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Identifies the bytes of one put or one trace record. No two writes have the same ID.
pub type WriteId = u64;

/// Stands for bytes that no client has written.
pub const CORRUPT: WriteId = 0;

/// Stands for a version that a restored cluster has assigned in an expiry, after the end of the history.
pub const RESTORED_VERSION: u64 = u64::MAX;

/// A commit to a group with numbered objects and one trace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The expected group version.
    pub if_version: Option<u64>,
    /// Removes the group first.
    pub deletes_group: bool,
    /// Objects to remove.
    pub deletes: Vec<u8>,
    /// Objects to write.
    pub puts: BTreeMap<u8, WriteId>,
    /// Records to append.
    pub records: Vec<WriteId>,
    /// Then removes the records below this offset.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trim_offset: Option<u64>,
    /// Then removes all but this many of the newest records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_record_count: Option<u64>,
    /// Then restarts or removes the TTLs of these objects, if they exist.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ttls_us: BTreeMap<u8, Option<u64>>,
}

/// What the client finally learned about a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitOutcome {
    /// It was acknowledged.
    Applied {
        /// The new version; 0 if the group is absent.
        version: u64,
        /// The offset of the first record, if it appended any.
        first_offset: Option<u64>,
    },
    /// Its condition failed.
    Conflict,
    /// It certainly had no effect.
    Refused,
    /// It may take effect at any later time.
    Unknown,
}

/// The answer to a read of all objects and of the newest records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// 0 if the group is absent.
    pub version: u64,
    /// The objects that exist.
    pub objects: BTreeMap<u8, WriteId>,
    /// The offset of the first of `records`.
    pub first_offset: u64,
    /// Oldest first.
    pub records: Vec<WriteId>,
}

/// A completed call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// A commit, with all its retries.
    Commit(Commit, CommitOutcome),
    /// A successful read.
    Read {
        /// The number of newest records that it asked for; `None` for all. A search has 0, and
        /// knows no offset of the trace.
        tail: Option<u64>,
        /// The answer.
        snapshot: Snapshot,
    },
}

/// A call with its position in real-time order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The name of the group.
    pub group: String,
    /// The time of the [`Recorder`] before the call was sent.
    pub start: i64,
    /// The time after its answer arrived.
    pub end: i64,
    /// The request and the answer.
    pub call: Call,
}

/// Collects the events of all clients of one process. Its time counts the microseconds since its first
/// use, and never repeats.
#[derive(Default)]
pub struct Recorder {
    /// The first use, and the latest time.
    clock: Mutex<Option<(Instant, i64)>>,
    events: Mutex<Vec<Event>>,
}

impl Recorder {
    /// Returns a time that is later than all earlier ones.
    pub fn advance_time(&self) -> i64 {
        let mut clock = self.clock.lock();
        let (origin, time) = clock.get_or_insert_with(|| (Instant::now(), -1));
        *time = (*time + 1).max(origin.elapsed().as_micros() as i64);
        *time
    }

    /// Records a call that began at `start` and has just completed.
    pub fn record(&self, group: &str, start: i64, call: Call) {
        let end = self.advance_time();
        self.events.lock().push(Event { group: group.to_owned(), start, end, call });
    }

    /// Removes and returns all events.
    pub fn take_events(&self) -> Vec<Event> {
        std::mem::take(&mut self.events.lock())
    }
}
