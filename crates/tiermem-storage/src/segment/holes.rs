//! Frees the blocks of single payloads, without a rewrite of their segment.
//!
//! Invariants:
//! - A hole has only whole blocks inside freed payloads, so all headers and the directory remain.
//! - The hole record of the segment is synced before a hole is punched, and only grows. Bytes that
//!   fail their checksum outside that record are damage, even if they are zeros.
//! - No segment reuses a file for which [`SegmentStore::punch_holes`] has been called.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tiermem_proto::SegmentId;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};

use super::files::SegmentFiles;
use super::format::{self, FrameKind, HOLE_RECORD_BYTES, Header};
use super::hole_map::HoleMap;
use super::scan::Scanner;
use super::{READ_CONCURRENCY, SegmentStore};
use crate::disk::{BLOCK_BYTES, Durability, FileName};
use crate::scheduler::{DELETION_STEP_BYTES, Priority};
use crate::{DirectoryEntry, Extent, Result};

/// A hole frees at least 7/8 of a payload of this size, on average, so such payloads justify a pass.
pub const LARGE_PAYLOAD_BYTES: u32 = 32 << 10;
/// The file system counts its own metadata as allocated, up to the length of the file divided by this.
const METADATA_DIVISOR: u64 = 64;

/// The union of the valid frames of a hole record.
#[derive(Default)]
pub(super) struct HoleRecord {
    pub holes: HoleMap,
    /// The offset of a frame that has all of `holes`. The next write must not tear it.
    latest_offset: Option<u64>,
}

/// The directory of a closed segment, with its holes at the time of the read.
pub struct HoleDirectory {
    segment: SegmentId,
    /// All payloads, also the freed ones, in offset order.
    pub entries: Vec<DirectoryEntry>,
    /// The frame of the directory. The hole record follows it.
    frame_range: Range<u64>,
    record: HoleRecord,
    has_lost_holes: bool,
}

impl HoleDirectory {
    /// Whether the hole record has the payload at `extent`.
    pub fn is_freed(&self, extent: &Extent) -> bool {
        self.record.holes.overlaps(extent)
    }

    /// Whether recorded holes are still allocated, as after a power loss or a copy of the file. The
    /// caller must pass their payloads to [`SegmentStore::punch_holes`] again.
    pub fn has_lost_holes(&self) -> bool {
        self.has_lost_holes
    }
}

impl SegmentFiles {
    /// Reads the record as it is now, so it has each hole that an earlier read can have seen.
    pub async fn read_hole_record(&self, id: SegmentId, priority: Priority) -> Result<HoleRecord> {
        let length = self.get_length(id);
        let mut record = HoleRecord::default();
        let Some(start) = length.checked_sub(HOLE_RECORD_BYTES) else { return Ok(record) };
        let blocks = self.read_range(id, start, HOLE_RECORD_BYTES, priority).await?;
        for (offset, block) in
            (start..).step_by(BLOCK_BYTES as usize).zip(blocks.chunks(BLOCK_BYTES as usize))
        {
            let header = Header::decode(block, id, offset)?.filter(|h| h.kind == FrameKind::Holes);
            let Some(holes) = header.and_then(|header| header.decode_hole_map(block)) else {
                continue;
            };
            record.holes.add_holes(&holes);
            if holes == record.holes {
                record.latest_offset = Some(offset);
            }
        }
        Ok(record)
    }

    /// Takes the holes of earlier boots from the used space. A hole counts if it is recorded and has no blocks.
    pub async fn measure_holes(&self) -> Result<()> {
        let measure_file = |(name, unallocated_bytes): (FileName, u64)| async move {
            let FileName::Segment(id) = name else { return };
            // The scrub reports an unreadable record.
            let record = self.read_hole_record(id, Priority::Foreground).await.unwrap_or_default();
            let (recorded_bytes, catalog) = (record.holes.count_bytes(), &mut *self.catalog.lock());
            let length = catalog.get_summary(id).map_or(0, |summary| summary.get_length());
            match unallocated_bytes + length / METADATA_DIVISOR >= recorded_bytes {
                true => catalog.raise_hole_bytes(id, recorded_bytes),
                false => catalog.raise_hole_bytes(id, unallocated_bytes),
            };
        };
        let measurements =
            Vec::from_iter(self.disk.list_sparse_files().await?.into_iter().map(measure_file));
        stream::iter(measurements).buffer_unordered(READ_CONCURRENCY).collect::<()>().await;
        Ok(())
    }

    /// Syncs a record with `holes`. A torn write leaves the holes of `directory` recorded.
    async fn write_hole_record(&self, directory: &HoleDirectory, holes: &HoleMap) -> Result<()> {
        let HoleDirectory { segment, ref frame_range, ref record, .. } = *directory;
        let offsets = [frame_range.end, frame_range.end + BLOCK_BYTES];
        let offsets =
            Vec::from_iter(offsets.into_iter().filter(|o| Some(*o) != record.latest_offset));
        let encode_frame =
            |offset: &u64| format::encode_hole_frame(segment, *offset, frame_range.start, holes);
        let frames: Vec<Bytes> = offsets.iter().map(encode_frame).collect();
        let durability = match is_planted(Bug::UnsyncedHoleRecord) {
            true => Durability::Deferred,
            false => Durability::Synced,
        };
        let name = FileName::Segment(segment);
        // As a chunk, the sync would keep all other background requests waiting.
        self.scheduler.acquire_step(HOLE_RECORD_BYTES).await;
        if let Err(error) = self.disk.write(name, offsets[0], frames, durability).await {
            // A partial append would hide the directory, and its segment has no hole yet.
            if record.latest_offset.is_none() && self.get_length(segment) == frame_range.end {
                let _ = self.stop_if_fatal(self.disk.truncate(name, frame_range.end).await);
            }
            return Err(error);
        }
        self.catalog.lock().extend_segment(segment, frame_range.end + HOLE_RECORD_BYTES);
        Ok(())
    }

    /// Takes a step of the deletion budget whenever the holes have used up the previous one.
    async fn pace_punch(&self, bytes: u64) {
        let needs_step = {
            let catalog = &mut *self.catalog.lock();
            catalog.unpaced_hole_bytes += bytes;
            let has_full_step = catalog.unpaced_hole_bytes >= DELETION_STEP_BYTES;
            catalog.unpaced_hole_bytes %= DELETION_STEP_BYTES;
            has_full_step && catalog.has_space_for_spares()
        };
        if needs_step {
            self.scheduler.acquire_deletion_step().await;
        }
    }

    fn get_length(&self, segment: SegmentId) -> u64 {
        self.catalog.lock().get_summary(segment).map_or(0, |summary| summary.get_length())
    }
}

impl SegmentStore {
    /// Returns `None` if the closed `segment` has no valid directory. Such a segment gets no holes.
    pub async fn read_hole_directory(
        &self,
        segment: SegmentId,
        priority: Priority,
    ) -> Result<Option<HoleDirectory>> {
        let length = self.get_closed_length(segment)?;
        let read_directory = async {
            let mut scanner = Scanner::new(&self.files, segment, length, priority);
            let Some((header, entries)) = scanner.read_directory_frame().await? else {
                return Ok(None);
            };
            let frame_range = header.offset..header.get_end_offset();
            let record = match frame_range.end < length {
                true => self.files.read_hole_record(segment, priority).await?,
                false => HoleRecord::default(),
            };
            let has_lost_holes = self.get_summary(segment)?.hole_bytes < record.holes.count_bytes();
            Ok(Some(HoleDirectory { segment, entries, frame_range, record, has_lost_holes }))
        };
        self.finish_read(segment, read_directory.await)
    }

    /// Frees the payloads of `directory` that start at `offsets`, at the rate of deletions. No shard may
    /// refer to them or accept a new reference. The calls for one segment must not overlap, and each
    /// needs a new `directory`.
    pub async fn punch_holes(
        &self,
        directory: HoleDirectory,
        offsets: &BTreeSet<u64>,
    ) -> Result<()> {
        let (files, segment) = (&self.files, directory.segment);
        let punched = match directory.has_lost_holes {
            true => &HoleMap::default(),
            false => &directory.record.holes,
        };
        let extents = directory.entries.iter().map(|entry| entry.extent);
        let mut holes = HoleMap::from_extents(
            extents.filter(|extent| offsets.contains(&extent.offset) || punched.overlaps(extent)),
        );
        let ranges = holes.list_new_ranges(punched, DELETION_STEP_BYTES);
        if ranges.is_empty() || !files.catalog.lock().exclude_from_reuse(segment) {
            return Ok(());
        }
        holes.add_holes(&directory.record.holes);
        self.finish_read(segment, files.write_hole_record(&directory, &holes).await)?;
        reach_failpoint(self.node, "Hole.after_record").await;
        let mut hole_bytes = punched.count_bytes();
        for step in split_into_steps(ranges) {
            let step_bytes: u64 = step.iter().map(|range| range.end - range.start).sum();
            files.pace_punch(step_bytes).await;
            let result = files.disk.punch_holes(FileName::Segment(segment), step).await;
            if !self.finish_read(segment, result)? {
                tracing::info!("the file system cannot punch holes; compaction frees all space");
                files.catalog.lock().supports_holes = false;
                return Ok(());
            }
            hole_bytes += step_bytes;
            let catalog = &mut *files.catalog.lock();
            catalog.punched_bytes += catalog.raise_hole_bytes(segment, hole_bytes);
        }
        Ok(())
    }

    /// It is false once the file system has refused a hole.
    pub fn supports_holes(&self) -> bool {
        self.files.catalog.lock().supports_holes
    }

    /// The bytes that holes have freed since the start.
    pub fn get_punched_bytes(&self) -> u64 {
        self.files.catalog.lock().punched_bytes
    }
}

/// Groups `ranges` into steps of at most `DELETION_STEP_BYTES`.
fn split_into_steps(ranges: Vec<Range<u64>>) -> Vec<Vec<Range<u64>>> {
    let (mut steps, mut remaining_bytes) = (Vec::<Vec<_>>::new(), 0);
    for range in ranges {
        if range.end - range.start > remaining_bytes {
            steps.push(Vec::new());
            remaining_bytes = DELETION_STEP_BYTES;
        }
        remaining_bytes -= range.end - range.start;
        steps.last_mut().expect("a step was added").push(range);
    }
    steps
}
