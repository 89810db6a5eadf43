//! Pins keep the segments whose payloads no row refers to yet, and bound what a boot must search.
//!
//! Invariant: only a write or a boot pins a segment. Once a segment is closed and has no pin, it stays so.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use tiermem_proto::SegmentId;

use super::SegmentStore;
use super::scan::{ReadErrorPolicy, Scanner};
use crate::disk::{BLOCK_BYTES, FileName};
use crate::scheduler::Priority;
use crate::{DirectoryEntry, Result, StorageError};

/// A segment is pinned until all clones are dropped.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentPin(Arc<SegmentId>);

impl SegmentPin {
    /// The pinned segment.
    pub fn get_segment(&self) -> SegmentId {
        *self.0
    }
}

#[derive(Default)]
pub(super) struct PinTable(BTreeMap<SegmentId, Weak<SegmentId>>);

impl PinTable {
    pub fn pin_segment(&mut self, id: SegmentId) -> SegmentPin {
        SegmentPin(self.0.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pin = Arc::new(id);
            self.0.retain(|_, other| other.strong_count() > 0);
            self.0.insert(id, Arc::downgrade(&pin));
            pin
        }))
    }

    pub fn is_pinned(&self, id: SegmentId) -> bool {
        self.0.get(&id).is_some_and(|pin| pin.strong_count() > 0)
    }
}

/// The segments that may be pinned at any later time of one boot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinCheckpoint {
    /// The open and the pinned segments.
    segments: BTreeSet<SegmentId>,
    /// This segment and all later ones of its boot are included too.
    next_segment: SegmentId,
}

impl PinCheckpoint {
    fn contains(&self, id: SegmentId) -> bool {
        let next = self.next_segment;
        self.segments.contains(&id) || id.boot == next.boot && id.sequence >= next.sequence
    }
}

impl SegmentStore {
    /// Lists what [`Self::recover_pins`] must search if this boot ends at any later time.
    pub fn create_pin_checkpoint(&self) -> PinCheckpoint {
        let catalog = self.files.catalog.lock();
        let segments = catalog.list_segments().into_iter().filter(|s| s.is_open || s.is_pinned);
        let segments = segments.map(|segment| segment.id).collect();
        PinCheckpoint { segments, next_segment: catalog.get_next_id() }
    }

    /// Pins the segments in the `checkpoint` of an earlier boot, and lists their durable payloads.
    /// Damage and holes omit only the payloads that they affect.
    pub async fn recover_pins(
        &self,
        checkpoint: &PinCheckpoint,
        policy: ReadErrorPolicy,
    ) -> Result<Vec<(SegmentPin, Vec<DirectoryEntry>)>> {
        let mut recovered = Vec::new();
        for segment in self.list_segments().into_iter().filter(|s| checkpoint.contains(s.id)) {
            let id = segment.id;
            let Some(length) = policy.filter_result(self.get_closed_length(id))? else { continue };
            let mut scanner = Scanner::new(&self.files, id, length, Priority::Foreground);
            let entries = match scanner.read_unfreed_directory().await {
                Ok(Some(entries)) => entries,
                Ok(None) | Err(StorageError::Unreadable(_)) => {
                    // After a crash of the process, the last writes are readable but not synced.
                    if length.is_multiple_of(BLOCK_BYTES) {
                        let result = self.files.disk.truncate(FileName::Segment(id), length).await;
                        let Some(()) = policy.filter_result(result)? else { continue };
                    }
                    scanner.scan_intact_payloads(policy).await?
                }
                Err(error) => return Err(error),
            };
            recovered.push((self.files.catalog.lock().pins.pin_segment(id), entries));
        }
        Ok(recovered)
    }
}
