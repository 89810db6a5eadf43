//! Selects the segments that a holder compacts.
//!
//! With ample space, compaction only saves cost. With little space, it frees just what is missing,
//! from the sparsest segments: a rewrite of a dense segment frees almost nothing, and takes the disk
//! time that the others need. See `journal/design/space-pressure.md`.

use std::time::Duration;

use tiermem_proto::SegmentId;

/// Most overwritten payloads die within this time, so compacting sooner copies more.
const MIN_IDLE_TIME: Duration = Duration::from_secs(10);
/// The share of garbage that is tolerated in the sealed segments, and in any one of them.
const TOLERATED_GARBAGE_RATIO: f64 = 0.08;
/// A segment with this share of garbage frees as much as its compaction writes.
const SPARSE_GARBAGE_RATIO: f64 = 0.5;
/// Above this share of garbage, a compaction writes at most a third of what it frees, and leaves a file to reuse.
const MAX_PUNCHED_GARBAGE_RATIO: f64 = 0.75;
/// A rewrite adds padding, so a smaller gain may be none.
const MIN_GAIN_BYTES: u64 = 32 << 10;
/// Moving a payload costs index work on all replicas, so each must free this much, unless the
/// segment is sparse or space is short. See `journal/design/wave.md`.
const MIN_GAIN_BYTES_PER_PAYLOAD: u64 = 4 << 10;
/// Space is short while less than this share of the capacity is available to commits.
const MIN_AVAILABLE_RATIO: f64 = 0.25;
/// The available shares of the capacity at which the urgency starts to rise, and reaches 1.
const URGENT_AVAILABLE_RATIOS: (f64, f64) = (0.2, 0.05);

/// The space of one holder.
#[derive(Clone, Copy, Debug)]
pub struct HolderSpace {
    /// `nvme.capacity`, or less if the device has less.
    pub capacity_bytes: u64,
    /// What commits can still use.
    pub available_bytes: u64,
    /// What the running compactions and the deletion of unreferenced segments will free.
    pub pending_bytes: u64,
}

impl HolderSpace {
    /// Whether compaction must free space, and not only save cost.
    pub fn is_short(&self) -> bool {
        self.count_missing_bytes() > 0
    }

    /// How far the work that frees space outranks the latency of foreground work, from 0 to 1.
    pub fn compute_urgency(&self) -> f64 {
        let (start_ratio, end_ratio) = URGENT_AVAILABLE_RATIOS;
        ((start_ratio - self.compute_available_ratio()) / (start_ratio - end_ratio)).clamp(0.0, 1.0)
    }

    fn compute_available_ratio(&self) -> f64 {
        self.available_bytes as f64 / self.capacity_bytes as f64
    }

    fn count_missing_bytes(&self) -> u64 {
        let min_available_bytes = (self.capacity_bytes as f64 * MIN_AVAILABLE_RATIO) as u64;
        min_available_bytes.saturating_sub(self.available_bytes)
    }
}

/// A sealed segment with references.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Candidate {
    /// The segment.
    pub id: SegmentId,
    /// The bytes that it takes from the capacity.
    pub physical_bytes: u64,
    /// The bytes that holes have freed.
    pub hole_bytes: u64,
    /// The bytes that a rewrite frees.
    pub garbage_bytes: u64,
    /// An estimate; 0 until the directory has been read.
    pub live_payload_count: u64,
    /// The time since its last write.
    pub idle_time: Duration,
    /// The time since it last lost a notable share of its live bytes.
    pub stable_time: Duration,
}

impl Candidate {
    fn compute_garbage_ratio(&self) -> f64 {
        self.garbage_bytes as f64 / self.physical_bytes as f64
    }

    /// Holes do not lower the garbage that is tolerated, so that they cause no compaction, until they have
    /// freed half of the segment. That bounds its share at twice `TOLERATED_GARBAGE_RATIO`.
    fn compute_tolerated_bytes(&self, space: HolderSpace) -> u64 {
        let hole_bytes =
            if space.is_short() { 0 } else { self.hole_bytes.min(self.physical_bytes) };
        ((self.physical_bytes + hole_bytes) as f64 * TOLERATED_GARBAGE_RATIO) as u64
    }

    /// Whether the index and log writes of a compaction are small compared with the space that it frees.
    pub fn has_low_metadata_cost(&self) -> bool {
        self.garbage_bytes >= self.live_payload_count * MIN_GAIN_BYTES_PER_PAYLOAD
    }

    /// Whether it has stopped losing live bytes.
    pub fn is_stable(&self) -> bool {
        self.stable_time >= MIN_IDLE_TIME
    }

    /// Whether holes are tried before a compaction, if the payloads that they can free have `large_bytes`.
    pub fn prefers_holes(&self, large_bytes: u64) -> bool {
        large_bytes >= self.garbage_bytes / 2
            && self.compute_garbage_ratio() <= MAX_PUNCHED_GARBAGE_RATIO
    }

    /// Whether the gain of a compaction justifies its cost on a holder with `space`.
    pub fn is_worth_compacting(&self, space: HolderSpace) -> bool {
        let garbage_ratio = self.compute_garbage_ratio();
        let is_cheap = if space.is_short() {
            // A segment whose payloads are still being overwritten or uploaded gets cheaper by
            // waiting. The less space is available, the less it can wait.
            let available_ratio = space.compute_available_ratio();
            self.is_stable() || garbage_ratio >= available_ratio / MIN_AVAILABLE_RATIO
        } else {
            self.idle_time >= MIN_IDLE_TIME
                && (self.has_low_metadata_cost() || garbage_ratio >= SPARSE_GARBAGE_RATIO)
        };
        is_cheap
            && self.garbage_bytes >= MIN_GAIN_BYTES
            && self.garbage_bytes > self.compute_tolerated_bytes(space)
    }
}

/// Selects the sparsest segments until the missing space is covered or, if none is missing, until the
/// remaining garbage is tolerable.
pub fn select_segments(mut candidates: Vec<Candidate>, space: HolderSpace) -> Vec<Candidate> {
    let mut excess_bytes = space.count_missing_bytes().saturating_sub(space.pending_bytes);
    if !space.is_short() {
        candidates.retain(|candidate| candidate.idle_time >= MIN_IDLE_TIME);
        let garbage_bytes: u64 = candidates.iter().map(|candidate| candidate.garbage_bytes).sum();
        let tolerated_bytes = candidates.iter().map(|c| c.compute_tolerated_bytes(space)).sum();
        excess_bytes = garbage_bytes.saturating_sub(tolerated_bytes);
    }
    candidates.retain(|candidate| candidate.is_worth_compacting(space));
    candidates.sort_by(|a, b| b.compute_garbage_ratio().total_cmp(&a.compute_garbage_ratio()));
    candidates.retain(|candidate| {
        let is_needed = excess_bytes > 0;
        excess_bytes = excess_bytes.saturating_sub(candidate.garbage_bytes);
        is_needed
    });
    candidates
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, NodeId};

    use super::*;

    /// Selects among segments of 100 MiB on a holder of 1,000 MiB. The name of the case says if their
    /// payloads are small or are being dropped, or if they have holes.
    fn select_sequences(case_name: &str, garbage_mib: &[u64], free_mib: [u64; 2]) -> Vec<u64> {
        let candidates = (0..).zip(garbage_mib).map(|(sequence, garbage_mib)| Candidate {
            id: SegmentId { node: NodeId(1), boot: BootId::default(), sequence },
            physical_bytes: 100 << 20,
            hole_bytes: if case_name.contains("holes") { 300 << 20 } else { 0 },
            garbage_bytes: garbage_mib << 20,
            live_payload_count: if case_name.contains("small") { 20_000 } else { 100 },
            idle_time: MIN_IDLE_TIME,
            stable_time: if case_name.contains("dropped") { Duration::ZERO } else { MIN_IDLE_TIME },
        });
        let [available_bytes, pending_bytes] = free_mib.map(|mib| mib << 20);
        let space = HolderSpace { capacity_bytes: 1000 << 20, available_bytes, pending_bytes };
        let selected = select_segments(candidates.collect(), space);
        selected.iter().map(|segment| segment.id.sequence).collect()
    }

    #[test]
    fn selects_the_sparsest_segments_until_garbage_is_tolerable() {
        let cases: [(&str, [u64; 4], &[u64]); 6] = [
            ("dense", [5, 5, 5, 5], &[]),
            ("holes raise the tolerance", [15, 15, 15, 15], &[]),
            ("holes at most double it", [17, 20, 17, 17], &[1]),
            ("one sparse segment suffices", [15, 90, 0, 10], &[1]),
            ("sparsest first", [50, 90, 70, 0], &[1, 2, 0]),
            ("small payloads", [30, 90, 55, 45], &[1, 2]),
        ];
        for (case_name, garbage_mib, expected) in cases {
            let sequences = select_sequences(case_name, &garbage_mib, [500, 0]);
            assert_eq!(sequences, expected, "case: {case_name}");
        }
    }

    #[test]
    fn frees_only_the_missing_space_when_it_is_short() {
        let cases: [(&str, [u64; 2], &[u64]); 7] = [
            ("little is missing", [200, 0], &[1]),
            ("running compactions cover it", [200, 50], &[]),
            ("much is missing", [100, 0], &[1, 2, 0, 3]),
            ("small payloads", [100, 0], &[1, 2, 0, 3]),
            ("payloads are being dropped", [100, 0], &[1]),
            ("payloads are being dropped, almost full", [50, 0], &[1, 2]),
            ("payloads are being dropped, full", [0, 0], &[1, 2, 0, 3]),
        ];
        for (case_name, free_mib, expected) in cases {
            let sequences = select_sequences(case_name, &[15, 90, 30, 10, 5], free_mib);
            assert_eq!(sequences, expected, "case: {case_name}");
        }
    }
}
