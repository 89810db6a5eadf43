//! Admits the evacuations of segments, for compaction and for erasure.
//!
//! A shard empties all requested segments together, so none is free before all copies are written.
//! Once the tier is half full, those copies must fit into the reserve, which commits cannot take.

use std::time::Duration;

use tiermem_proto::SegmentId;
use tokio::time::Instant;

use crate::scheduler::Priority;
use crate::segment::SegmentStore;

/// An evacuation that has not been requested again for this long has ended.
const EVACUATION_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Evacuation {
    /// What its copies will still take.
    remaining_bytes: u64,
    request_time: Instant,
}

impl SegmentStore {
    /// Returns whether the evacuation of `segment` may start or be repeated. Its copies take
    /// `rewritten_bytes`, or at most the size of the segment.
    pub fn admit_evacuation(&self, segment: SegmentId, rewritten_bytes: Option<u64>) -> bool {
        let catalog = &mut *self.files.catalog.lock();
        let Some(summary) = catalog.get_summary(segment) else { return false };
        catalog.evacuations.retain(|id, evacuation| {
            catalog.segments.contains_key(id)
                && evacuation.request_time.elapsed() < EVACUATION_TIMEOUT
        });
        let request_time = Instant::now();
        if let Some(evacuation) = catalog.evacuations.get_mut(&segment) {
            evacuation.request_time = request_time;
            return true;
        }
        let running_bytes: u64 = catalog.evacuations.values().map(|e| e.remaining_bytes).sum();
        let remaining_bytes = rewritten_bytes.unwrap_or(summary.physical_bytes);
        let free_bytes = catalog.get_available_bytes(Priority::Foreground);
        let reserve_bytes = catalog.get_available_bytes(Priority::SpaceRelief) - free_bytes;
        // The last quarter of the reserve is for padding, and for the repairs that share it.
        let limit_bytes = reserve_bytes / 4 * 3 + free_bytes.saturating_sub(catalog.used_bytes) / 4;
        let is_admitted = running_bytes == 0 || running_bytes + remaining_bytes <= limit_bytes;
        if is_admitted {
            catalog.evacuations.insert(segment, Evacuation { remaining_bytes, request_time });
        }
        is_admitted
    }

    /// Lowers the space of each running evacuation to what `get_remaining_bytes` knows of it.
    pub fn update_evacuations(&self, get_remaining_bytes: impl Fn(SegmentId) -> Option<u64>) {
        for (id, Evacuation { remaining_bytes, .. }) in &mut self.files.catalog.lock().evacuations {
            *remaining_bytes = get_remaining_bytes(*id).unwrap_or(u64::MAX).min(*remaining_bytes);
        }
    }
}
