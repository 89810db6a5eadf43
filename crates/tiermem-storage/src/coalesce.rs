//! Merges the extents of a read into few disk reads or ranged GETs.

use std::ops::Range;

use tiermem_proto::limits::MAX_PAYLOAD_BYTES;

use crate::Extent;

/// When a range takes no further extent.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RangeLimits {
    /// The longest gap between two extents.
    pub max_gap_bytes: u64,
    /// The length of a range.
    pub max_range_bytes: u64,
    /// The full chunks of large values in a range.
    pub max_chunk_count: usize,
}

/// One request and the extents that it covers entirely.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct PlannedRange {
    pub range: Range<u64>,
    /// Indexes into the extents of the read.
    pub extent_indexes: Vec<usize>,
}

/// Covers `extents`, which may be unordered or repeated, with few ranges.
pub(crate) fn plan_ranges(extents: &[Extent], limits: RangeLimits) -> Vec<PlannedRange> {
    let mut indexes: Vec<usize> = (0..extents.len()).filter(|i| extents[*i].size > 0).collect();
    indexes.sort_by_key(|index| extents[*index].offset);
    let mut plan: Vec<PlannedRange> = Vec::new();
    let mut chunk_count = 0;
    for index in indexes {
        let start = extents[index].offset;
        let end = start + u64::from(extents[index].size);
        let is_chunk = extents[index].size as usize == MAX_PAYLOAD_BYTES;
        chunk_count += usize::from(is_chunk);
        match plan.last_mut() {
            Some(PlannedRange { range, extent_indexes })
                if start <= range.end + limits.max_gap_bytes
                    && end - range.start <= limits.max_range_bytes
                    && chunk_count <= limits.max_chunk_count =>
            {
                range.end = range.end.max(end);
                extent_indexes.push(index);
            }
            _ => {
                chunk_count = usize::from(is_chunk);
                plan.push(PlannedRange { range: start..end, extent_indexes: vec![index] });
            }
        }
    }
    plan
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plan_ranges_returns_expected_ranges() {
        const MIB: u64 = 1 << 20;
        let five_payloads = (0..5).map(|index| (index * MIB, MIB)).collect();
        let small_payloads = (0..34).map(|index| (index * MIB / 2, MIB / 2)).collect();
        let cases = [
            ("no extent", vec![], vec![]),
            ("empty extent", vec![(7, 0)], vec![]),
            ("unordered and repeated", vec![(10, 5), (0, 10), (10, 5)], vec![(0, 15)]),
            ("longest gap", vec![(0, 1), (MIB + 1, 1)], vec![(0, MIB + 2)]),
            ("longer gap", vec![(0, 1), (MIB + 2, 1)], vec![(0, 1), (MIB + 2, MIB + 3)]),
            ("small objects", small_payloads, vec![(0, 16 * MIB), (16 * MIB, 17 * MIB)]),
            ("large read", five_payloads, vec![(0, 4 * MIB), (4 * MIB, 5 * MIB)]),
        ];
        for (case_name, extents, expected) in cases {
            let extents: Vec<_> = extents
                .into_iter()
                .map(|(offset, size)| Extent { offset, size: size as u32, checksum: 0 })
                .collect();
            let plan = plan_ranges(&extents, crate::pack::GET_LIMITS);
            let ranges: Vec<_> = plan.iter().map(|get| (get.range.start, get.range.end)).collect();
            assert_eq!(ranges, expected, "case: {case_name}");
        }
    }
}
