//! Tells the leader of a shard of which this node has no replica which segments are damaged.
//!
//! Without the rows of that shard, this node cannot compare its segments with their references.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_proto::{BootId, NodeId, Result, SegmentId};
use tiermem_storage::segment::SegmentSummary;
use tiermem_transport::{Lane, PeerCall};

use crate::check::measure_valid_length;
use crate::fetch::SEGMENT_CHECK_TIMEOUT;
use crate::store::PayloadStore;

/// The end of the last intact payload of each segment, as this boot has last measured it.
#[derive(Default)]
pub(crate) struct ValidLengths(Mutex<BTreeMap<SegmentId, u64>>);

impl ValidLengths {
    pub fn record_length(&self, segment: SegmentId, valid_length: u64) {
        self.0.lock().insert(segment, valid_length);
    }

    /// As [`Self::record_length`], for a measurement that cannot disprove known damage.
    pub fn lower_length(&self, segment: SegmentId, valid_length: u64) {
        let mut lengths = self.0.lock();
        let length = lengths.entry(segment).or_insert(valid_length);
        *length = valid_length.min(*length);
    }

    /// Forgets the deleted segments. `segments` must be in ID order.
    pub fn retain_segments(&self, segments: &[SegmentSummary]) {
        self.0.lock().retain(|id, _| segments.binary_search_by_key(id, |s| s.id).is_ok());
    }
}

/// Segments of the recipient, with their referenced lengths. The reply has its boot and the damaged ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FindDamagedSegments(Vec<(SegmentId, u64)>);

impl PeerCall for FindDamagedSegments {
    const NAME: &str = "FindDamagedSegments";
    type Reply = (BootId, Vec<SegmentId>);

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, FindDamagedSegments(lengths)| async move {
        let existing = BTreeSet::from_iter(store.segments.list_segments().iter().map(|s| s.id));
        let mut damaged = Vec::new();
        for (segment, length) in lengths {
            if !existing.contains(&segment) || load_valid_length(&store, segment).await? < length {
                damaged.push(segment);
            }
        }
        Ok((store.member.boot, damaged))
    });
}

/// Reads the directory of a segment of an earlier boot once. This boot has synced its own segments.
async fn load_valid_length(store: &PayloadStore, segment: SegmentId) -> Result<u64> {
    let known_length = store.valid_lengths.0.lock().get(&segment).copied();
    if known_length.is_some() || segment.boot == store.member.boot {
        return Ok(known_length.unwrap_or(u64::MAX));
    }
    let valid_length = measure_valid_length(store, segment).await?;
    Ok(*store.valid_lengths.0.lock().entry(segment).or_insert(valid_length))
}

impl PayloadStore {
    /// Asks `holder` which segments are missing, corrupt, or shorter than their entry in `lengths`.
    /// Returns them with the boot that has answered.
    pub async fn find_damaged_segments(
        &self,
        holder: NodeId,
        lengths: Vec<(SegmentId, u64)>,
    ) -> Result<(BootId, Vec<SegmentId>)> {
        self.member.call(holder, FindDamagedSegments(lengths), SEGMENT_CHECK_TIMEOUT).await
    }
}
