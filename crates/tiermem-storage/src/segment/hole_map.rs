//! The set of the blocks of one segment that holes have freed. It does no I/O.

use std::ops::Range;

use tiermem_proto::fault::{Bug, is_planted};

use super::format::MAX_HOLE_MAP_BYTES;
use crate::Extent;
use crate::disk::BLOCK_BYTES;

/// Bit `i % 8` of byte `i / 8` stands for block `i`. The last byte is not 0.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct HoleMap(Vec<u8>);

impl HoleMap {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.to_vec())
    }

    /// The blocks that have only bytes of `extents`, which must be in offset order.
    pub fn from_extents(extents: impl IntoIterator<Item = Extent>) -> Self {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for Extent { offset, size, .. } in extents {
            match runs.last_mut() {
                Some(run) if run.end == offset => run.end += u64::from(size),
                _ => runs.push(offset..offset + u64::from(size)),
            }
        }
        let mut map = Self::default();
        for run in runs {
            let end_block = match is_planted(Bug::HoleBeyondPayload) {
                true => run.end.div_ceil(BLOCK_BYTES),
                false => run.end / BLOCK_BYTES,
            };
            for block in run.start.div_ceil(BLOCK_BYTES)..end_block.min(8 * MAX_HOLE_MAP_BYTES) {
                map.0.resize(block as usize / 8 + 1, 0);
                map.0[block as usize / 8] |= 1 << (block % 8);
            }
        }
        map
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn add_holes(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(byte, other_byte)| *byte |= other_byte);
    }

    fn contains(&self, block: u64) -> bool {
        self.0.get(block as usize / 8).is_some_and(|byte| byte >> (block % 8) & 1 == 1)
    }

    /// Whether the payload at `extent` has been freed. A hole has no byte of any other payload.
    pub fn overlaps(&self, extent: &Extent) -> bool {
        let end_block = extent.offset.saturating_add(extent.size.into()).div_ceil(BLOCK_BYTES);
        (extent.offset / BLOCK_BYTES..end_block).any(|block| self.contains(block))
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|byte| u64::from(byte.count_ones()) * BLOCK_BYTES).sum()
    }

    /// Lists the byte ranges of the holes that `earlier` lacks, in order, each of at most `max_bytes`.
    pub fn list_new_ranges(&self, earlier: &Self, max_bytes: u64) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        let is_new = |block: &u64| self.contains(*block) && !earlier.contains(*block);
        for offset in (0..8 * self.0.len() as u64).filter(is_new).map(|block| block * BLOCK_BYTES) {
            match ranges.last_mut() {
                Some(range) if range.end == offset && offset - range.start < max_bytes => {
                    range.end += BLOCK_BYTES;
                }
                _ => ranges.push(offset..offset + BLOCK_BYTES),
            }
        }
        ranges
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_extent((offset, size): (u64, u32)) -> Extent {
        Extent { offset, size, checksum: 0 }
    }

    #[test]
    fn holes_have_only_the_whole_blocks_of_their_payloads() {
        // The offset and size of each freed payload, and the first and the end block of each hole.
        type Case = (&'static str, &'static [(u64, u32)], &'static [(u64, u64)]);
        let cases: [Case; 6] = [
            ("no whole block", &[(100, 8000)], &[]),
            ("aligned", &[(4096, 8192)], &[(1, 3)]),
            ("one byte short at each end", &[(4097, 12286)], &[(2, 3)]),
            ("neighbors share a block", &[(100, 10_000), (10_100, 10_000)], &[(1, 4)]),
            ("one byte between", &[(100, 10_000), (10_101, 10_000)], &[(1, 2), (3, 4)]),
            ("beyond the map", &[(8 * MAX_HOLE_MAP_BYTES * BLOCK_BYTES, 8192)], &[]),
        ];
        for (case_name, extents, expected) in cases {
            let map = HoleMap::from_extents(extents.iter().copied().map(create_extent));
            let ranges = map.list_new_ranges(&HoleMap::default(), u64::MAX);
            let blocks = ranges.iter().map(|r| (r.start / BLOCK_BYTES, r.end / BLOCK_BYTES));
            assert_eq!(Vec::from_iter(blocks), expected, "case: {case_name}");
        }
    }

    #[test]
    fn only_freed_payloads_overlap_a_hole() {
        let map = HoleMap::from_extents([create_extent((4096, 8192))]);
        let extents = [(0, 4096), (4096, 8192), (12_288, 1), (u64::MAX, 5)].map(create_extent);
        assert_eq!(extents.map(|extent| map.overlaps(&extent)), [false, true, false, false]);
    }

    #[test]
    fn new_ranges_omit_earlier_holes_and_have_a_bounded_size() {
        let [earlier, map] = [(8192, 4096), (0, 28_672)]
            .map(|extent| HoleMap::from_extents([create_extent(extent)]));
        let expected = [0..8192, 12_288..24_576, 24_576..28_672];
        assert_eq!(map.list_new_ranges(&earlier, 12_288), expected);
    }
}
