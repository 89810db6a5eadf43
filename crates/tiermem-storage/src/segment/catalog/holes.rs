//! The accounting of holes. Each method has no effect for a segment that has been deleted.

use tiermem_proto::SegmentId;
use tiermem_proto::fault::{Bug, is_planted};

use super::Catalog;

impl Catalog {
    /// Returns whether the segment exists. If so, no other segment will ever have its file.
    pub fn exclude_from_reuse(&mut self, id: SegmentId) -> bool {
        let state = self.segments.get_mut(&id);
        state
            .map(|state| state.is_excluded_from_reuse = !is_planted(Bug::ReusedPunchedFile))
            .is_some()
    }

    /// Follows the write of the hole record of a closed segment. Its idle time continues.
    pub fn extend_segment(&mut self, id: SegmentId, length: u64) {
        if self.segments.get(&id).is_some_and(|state| state.length < length) {
            self.close_segment(id, length);
        }
    }

    /// Records that the segment has at least `hole_bytes`, and returns the increase.
    pub fn raise_hole_bytes(&mut self, id: SegmentId, hole_bytes: u64) -> u64 {
        let Some(state) = self.segments.get_mut(&id) else { return 0 };
        let freed_bytes = hole_bytes.min(state.length).saturating_sub(state.hole_bytes);
        state.hole_bytes += freed_bytes;
        self.lower_used_bytes(freed_bytes);
        freed_bytes
    }
}
