//! Verifies payloads in a stored pack without keeping their bytes. See `journal/design/pipelined-migration.md`.
//!
//! Invariant: each verification sends its own GETs, so it shows what the archive stores now.

use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::GetRange;
use tiermem_admission::record_archive_wait;
use tiermem_proto::PackId;

use super::client::BodySink;
use super::retry::Progress;
use super::services::{MAX_SUSPECT_LISTING_AGE, Service};
use super::{GET_LIMITS, PackStore, RequestClass, format_pack_path, select_class};
use crate::coalesce::{PlannedRange, RangeLimits, plan_ranges};
use crate::scheduler::{Budget, Priority, Scheduler};
use crate::{Extent, Result, StorageError};

/// The bytes whose download takes as much CPU time as one request. A shorter gap never starts a new GET.
const REQUEST_BYTES: u64 = 32 << 10;
/// The longer gaps within GETs add at most this percentage to the bytes of the payloads.
const MAX_GAP_PERCENT: u64 = 20;
/// A response arrives in one burst, which delays the packets of clients.
const MAX_RANGE_BYTES: u64 = 2 << 20;
/// The concurrent GETs for one pack. The rate comes from several packs, which are on different services.
const RANGE_CONCURRENCY: usize = 4;

/// Covers `extents` with the fewest ranges that [`MAX_GAP_PERCENT`] permits, so they span the shortest gaps.
fn plan_read_back(extents: &[Extent]) -> Vec<PlannedRange> {
    let ranges = extents.iter().map(|extent| (extent.offset, u64::from(extent.size))).sorted();
    let gaps =
        ranges.tuple_windows().map(|((start, size), (next, _))| next.saturating_sub(start + size));
    let payload_bytes: u64 = extents.iter().map(|extent| u64::from(extent.size)).sum();
    let (mut max_gap_bytes, mut total_gap_bytes) = (REQUEST_BYTES, 0);
    for (count, gap_bytes) in gaps.sorted().dedup_with_count() {
        total_gap_bytes += count as u64 * gap_bytes;
        if total_gap_bytes * 100 > payload_bytes * MAX_GAP_PERCENT {
            break;
        }
        max_gap_bytes = gap_bytes.clamp(REQUEST_BYTES, GET_LIMITS.max_gap_bytes);
    }
    plan_ranges(
        extents,
        RangeLimits { max_gap_bytes, max_range_bytes: MAX_RANGE_BYTES, ..GET_LIMITS },
    )
}

/// Computes the checksums of the extents in one response, while its bytes are in the CPU cache.
struct ChecksumSink<'a> {
    /// The position of the next byte in the pack.
    offset: u64,
    /// The extents that have not begun, by their offsets.
    remaining: &'a [Extent],
    incomplete: Vec<(Extent, Digest)>,
    /// The first corrupt extent, with its actual checksum.
    mismatch: Option<(Extent, u32)>,
}

impl BodySink for ChecksumSink<'_> {
    fn write_chunk(&mut self, chunk: &[u8]) {
        let (start, end) = (self.offset, self.offset + chunk.len() as u64);
        let begun_count = self.remaining.partition_point(|extent| extent.offset < end);
        let begun = self.remaining.split_off(..begun_count).unwrap_or_default();
        let begun = begun.iter().map(|extent| (*extent, Digest::new(CrcAlgorithm::Crc32Iscsi)));
        for (extent, mut digest) in std::mem::take(&mut self.incomplete).into_iter().chain(begun) {
            let extent_end = extent.offset + u64::from(extent.size);
            let first_index = extent.offset.saturating_sub(start) as usize;
            digest.update(&chunk[first_index..(extent_end.min(end) - start) as usize]);
            if extent_end > end {
                self.incomplete.push((extent, digest));
            } else if digest.finalize() as u32 != extent.checksum {
                self.mismatch.get_or_insert((extent, digest.finalize() as u32));
            }
        }
        self.offset = end;
    }
}

impl PackStore {
    /// Downloads `extents` of `pack`, and verifies their checksums. With a `scheduler`, the GETs follow its rate.
    pub async fn verify_extents(
        &self,
        pack: PackId,
        extents: &[Extent],
        priority: Priority,
        scheduler: Option<&Scheduler>,
    ) -> Result<()> {
        record_archive_wait();
        // The urgent classes are for reads, which may share their GETs.
        let class = select_class(priority).max(RequestClass::Repair);
        let verify_range = |PlannedRange { range, extent_indexes }| async move {
            if let Some(scheduler) = scheduler {
                let bytes = range.end - range.start + REQUEST_BYTES;
                scheduler.acquire_budget(Budget::Download, bytes).await;
            }
            let extents = Vec::from_iter(extent_indexes.into_iter().map(|index| extents[index]));
            let verify_on = |service| self.verify_range(service, pack, &range, &extents, class);
            let verify = |service| async move {
                match verify_on(service).await {
                    // The second GET rules out damage in transit.
                    Err(StorageError::Corrupt(_)) => Box::pin(verify_on(service)).await,
                    result => result,
                }
            };
            self.route_read(pack, MAX_SUSPECT_LISTING_AGE, verify).await
        };
        let verifications = stream::iter(plan_read_back(extents)).map(verify_range);
        verifications.buffer_unordered(RANGE_CONCURRENCY).try_collect().await
    }

    /// `extents` are within `range`, and ordered by their offsets.
    async fn verify_range(
        &self,
        service: &Service,
        pack: PackId,
        range: &Range<u64>,
        extents: &[Extent],
        class: RequestClass,
    ) -> Result<()> {
        let _permit = self.admit_background_get(range).await;
        let (path, progress) = (format_pack_path(self.cluster_id, pack), Progress::default());
        let create_sink = |range: Range<u64>| ChecksumSink {
            offset: range.start,
            remaining: extents,
            incomplete: Vec::new(),
            mismatch: None,
        };
        let range = GetRange::Bounded(range.clone());
        let sink =
            service.client.stream_range(&path, range, class, &progress, &create_sink).await?;
        assert!(
            sink.remaining.is_empty() && sink.incomplete.is_empty(),
            "the response for pack {path} ends at offset {}, before the last extent",
            sink.offset
        );
        sink.mismatch.map_or(Ok(()), |(extent, actual)| {
            Err(self.create_checksum_error(pack, extent, actual))
        })
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::codec::compute_checksum;

    use super::*;

    #[test]
    fn ranges_span_only_the_shortest_gaps() {
        // (name, offsets and sizes, expected ranges), in KiB
        let cases = [
            ("small payloads", vec![(0, 1), (33, 1), (67, 1)], vec![(0, 34), (67, 68)]),
            ("gaps within the limit", vec![(0, 300), (400, 300), (760, 300)], vec![(0, 1060)]),
            ("longest gap", vec![(0, 300), (450, 300), (810, 300)], vec![(0, 300), (450, 1110)]),
            (
                "equal gaps",
                vec![(0, 300), (400, 300), (800, 300)],
                vec![(0, 300), (400, 700), (800, 1100)],
            ),
            (
                "dense pack",
                vec![(2048, 1024), (0, 1024), (1024, 1024)],
                vec![(0, 2048), (2048, 3072)],
            ),
        ];
        for (case_name, extents, expected) in cases {
            let create_extent = |(offset, size): (u64, u32)| Extent {
                offset: offset << 10,
                size: size << 10,
                checksum: 0,
            };
            let plan = plan_read_back(&Vec::from_iter(extents.into_iter().map(create_extent)));
            let ranges = plan.iter().map(|get| (get.range.start >> 10, get.range.end >> 10));
            assert_eq!(Vec::from_iter(ranges), expected, "case: {case_name}");
        }
    }

    #[test]
    fn sink_finds_each_damaged_byte_of_an_extent_for_any_chunk_length() {
        let data = Vec::from_iter(0..40u8);
        let ranges = [5..6, 6..20, 6..20, 10..12, 25..40];
        let extents = ranges.clone().map(|range| Extent {
            offset: range.start as u64,
            size: range.len() as u32,
            checksum: compute_checksum(&data[range]),
        });
        for (damaged_index, chunk_length) in (5..data.len()).cartesian_product(1..data.len()) {
            let mut damaged = data.clone();
            damaged[damaged_index] ^= 1;
            let mut sink = ChecksumSink {
                offset: 5,
                remaining: &extents,
                incomplete: Vec::new(),
                mismatch: None,
            };
            damaged[5..].chunks(chunk_length).for_each(|chunk| sink.write_chunk(chunk));
            assert!(sink.remaining.is_empty() && sink.incomplete.is_empty());
            let is_in_extent = ranges.iter().any(|range| range.contains(&damaged_index));
            assert_eq!(sink.mismatch.is_some(), is_in_extent, "{damaged_index}, {chunk_length}");
        }
    }
}
