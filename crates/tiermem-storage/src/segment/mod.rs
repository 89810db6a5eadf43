//! The NVMe tier: append-only, self-describing segment files.
//!
//! A segment is a sequence of block-aligned batches, each with a checksummed header that names the
//! segment, and ends with a directory once it is closed. `format.rs` specifies every byte.
//!
//! Invariants:
//! - A location is returned only after its bytes and the name of its file have been synced.
//! - An acknowledged block is never rewritten while its segment exists. Only a hole frees it earlier.
//! - Only segments that this store created receive writes, and no name is used twice.
//! - Every byte that is returned has passed its checksum.

mod catalog;
mod disposal;
mod files;
mod format;
#[cfg(test)]
mod fuzzing;
mod hole_map;
mod holes;
mod padding;
mod part;
mod pins;
mod residue;
mod scan;
#[cfg(test)]
mod tests;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{BootId, GroupKey, Location, NodeId, SegmentId};
use tokio::sync::{mpsc, oneshot};

use crate::coalesce::{PlannedRange, RangeLimits, plan_ranges};
use crate::disk::{Disk, FileName};
use crate::scheduler::{CHUNK_BYTES, Priority, Scheduler};
use crate::{DirectoryEntry, Extent, Payload, Result, StorageError, Tasks};
use catalog::Catalog;
pub use catalog::compactions::{CompactionSize, DeviceSpace};
use files::{Reservation, SegmentFiles};
pub use holes::{HoleDirectory, LARGE_PAYLOAD_BYTES};
use part::{Part, WRITER_COUNT};
pub use pins::{PinCheckpoint, SegmentPin};
pub use scan::ReadErrorPolicy;
use scan::Scanner;
use writer::{Message, WriteRequest, Writer};

/// The parts of one call that are queued at once, so that small calls pass a large one.
const PART_CONCURRENCY: usize = 4;
/// The disk reads of one call that are in flight at once.
const READ_CONCURRENCY: usize = 16;
/// Which extents share a disk read.
const READ_LIMITS: RangeLimits =
    RangeLimits { max_gap_bytes: 16 << 10, max_range_bytes: 1 << 20, max_chunk_count: 1 };
const FREE_SPACE_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// How long a payload is expected to live. Each lifetime has its own open segment for
/// foreground writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lifetime {
    /// State and vector pages, which the next turn overwrites.
    Short,
    /// Trace records, blobs and migrated payloads.
    Long,
    /// The copies of a long-lived payload that its upload makes surplus. Their segments then empty
    /// without compaction.
    UntilUpload,
}

/// One payload to write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentWrite {
    /// The group that owns it.
    pub group: GroupKey,
    /// Selects the segment.
    pub lifetime: Lifetime,
    /// The bytes.
    pub payload: Payload,
}

/// The identity and size of a store.
#[derive(Clone, Copy, Debug)]
pub struct SegmentOptions {
    /// The holder.
    pub node: NodeId,
    /// The current boot. Segments of other boots are read-only.
    pub boot: BootId,
    /// The limit on the total size of all segments. Foreground writes and promotions leave a
    /// reserve, so that compaction and repair always proceed.
    pub capacity_bytes: u64,
}

impl SegmentOptions {
    const MAX_SEGMENT_BYTES: u64 = 64 << 20;

    /// Small tiers have small segments, so that they can reclaim space too.
    fn compute_segment_bytes(&self) -> u64 {
        (self.capacity_bytes / 64).clamp(256 << 10, Self::MAX_SEGMENT_BYTES)
    }
}

/// The state of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentSummary {
    /// Its ID.
    pub id: SegmentId,
    /// The bytes that it takes from the capacity.
    pub physical_bytes: u64,
    /// The rest of the length of its file.
    pub hole_bytes: u64,
    /// That of its payloads, if this boot has written them in the foreground.
    pub lifetime: Option<Lifetime>,
    /// Whether it may still receive writes.
    pub is_open: bool,
    /// Whether it has a [`SegmentPin`].
    pub is_pinned: bool,
    /// The time since its last write, its last `hold` or the start of the store.
    pub idle_time: Duration,
    /// As `idle_time`, but `hold` does not reset it.
    pub write_idle_time: Duration,
}

impl SegmentSummary {
    fn get_length(&self) -> u64 {
        self.physical_bytes + self.hole_bytes
    }
}

/// The segments of one node.
pub struct SegmentStore {
    files: Arc<SegmentFiles>,
    node: NodeId,
    segment_bytes: u64,
    writers: [mpsc::UnboundedSender<Message>; WRITER_COUNT],
}

impl SegmentStore {
    /// Lists the segments on `disk`, reads only their hole records, and starts the writer.
    pub async fn open(
        disk: Arc<dyn Disk>,
        options: SegmentOptions,
        tasks: &Tasks,
    ) -> Result<Arc<Self>> {
        let mut catalog = Catalog::new(options);
        for (name, length) in disk.list_partly_readable_files().await? {
            match name {
                FileName::Segment(id) => {
                    catalog.update_segment(id, length.unwrap_or(0), false);
                    if length.is_none() {
                        tracing::error!(%name, "cannot read the inode of a segment; check the file system");
                        catalog.unmeasured.insert(id);
                    }
                }
                FileName::Spare(_) => disk.delete_file(name).await?,
                FileName::Log(_) | FileName::LogMarker => {}
            }
        }
        let files = Arc::new(SegmentFiles {
            disk,
            scheduler: Arc::default(),
            catalog: Mutex::new(catalog),
            retirement_lock: Default::default(),
            tasks: tasks.clone(),
        });
        files.measure_holes().await?;
        files.refresh_free_bytes().await?;
        let weak_files = Arc::downgrade(&files);
        tasks.spawn(async move {
            loop {
                tokio::time::sleep(FREE_SPACE_REFRESH_INTERVAL).await;
                let Some(files) = weak_files.upgrade() else { return };
                files.catalog.lock().dispose_expired_spares();
                files.start_disposals();
                let result = files.reclaim_spares(Catalog::take_needed_spare).await;
                let result = result.and(files.measure_segments().await);
                if let Err(error) = files.stop_if_fatal(result) {
                    tracing::warn!(%error, "cannot measure or reclaim the free space");
                }
            }
        });
        let segment_bytes = options.compute_segment_bytes();
        let writers = std::array::from_fn(|index| {
            Writer::spawn(&files, segment_bytes, part::get_lifetime(index))
        });
        Ok(Arc::new(Self { files, node: options.node, segment_bytes, writers }))
    }

    /// Writes and fsyncs the payloads, together with concurrent calls, and returns their
    /// locations in order. A failed fsync stops the node. A call that fails or is cancelled may
    /// leave unreferenced payloads.
    pub async fn write(
        &self,
        writes: Vec<SegmentWrite>,
        priority: Priority,
    ) -> Result<Vec<Location>> {
        Ok(self.write_and_pin(writes, priority).await?.0)
    }

    /// As [`Self::write`], and also returns pins of the segments.
    pub async fn write_and_pin(
        &self,
        writes: Vec<SegmentWrite>,
        priority: Priority,
    ) -> Result<(Vec<Location>, Vec<SegmentPin>)> {
        self.write_parts(writes, priority, true).await
    }

    /// As a foreground [`Self::write`] that no similar write follows soon, so that zeros after it would
    /// be wasted.
    pub async fn write_without_padding(&self, writes: Vec<SegmentWrite>) -> Result<Vec<Location>> {
        Ok(self.write_parts(writes, Priority::Foreground, false).await?.0)
    }

    async fn write_parts(
        &self,
        writes: Vec<SegmentWrite>,
        priority: Priority,
        allows_padding: bool,
    ) -> Result<(Vec<Location>, Vec<SegmentPin>)> {
        writes.iter().try_for_each(validate_write)?;
        let part_bytes = CHUNK_BYTES.min(self.segment_bytes / 4);
        let (parts, positions) = part::split_into_parts(&writes, priority, part_bytes);
        let required_bytes = parts.iter().map(Part::compute_max_charge).sum();
        let mut reservation = Reservation::acquire(&self.files, required_bytes, priority).await?;
        let submissions = parts.into_iter().map(|part| {
            let reservation = reservation.split_off(part.compute_max_charge());
            self.call_writer(part.writer_index, move |reply| {
                Message::Write(WriteRequest { part, priority, allows_padding, reservation, reply })
            })
        });
        let submissions: Vec<_> = submissions.collect();
        let mut results = stream::iter(submissions).buffered(PART_CONCURRENCY);
        let mut part_locations = Vec::new();
        while let Some(result) = results.try_next().await? {
            part_locations.push(result.map_err(|error| match error {
                StorageError::Full(cause) => {
                    let cause = format!(": {cause}");
                    self.files.catalog.lock().create_full_error(required_bytes, priority, &cause)
                }
                other => other,
            })?);
        }
        let locations = positions.into_iter().map(|(part_index, offset)| {
            let first: Location = part_locations[part_index].0;
            Location { offset: first.offset + offset, ..first }
        });
        Ok((locations.collect(), part_locations.into_iter().map(|(_, pin)| pin).collect()))
    }

    /// Reads and verifies `extents`, in order. It fails with `NotFound` if a hole has freed one.
    pub async fn read(
        &self,
        segment: SegmentId,
        extents: &[Extent],
        priority: Priority,
    ) -> Result<Vec<Bytes>> {
        let payloads = self.read_unfreed(segment, extents, priority).await?.into_iter();
        let create_error =
            |extent| StorageError::NotFound(describe_extent(segment, extent, "has been freed"));
        payloads
            .zip(extents)
            .map(|(data, extent)| data.ok_or_else(|| create_error(extent)))
            .collect()
    }

    /// As [`Self::read`], with `None` for each freed payload. Neighboring extents share one disk read.
    pub async fn read_unfreed(
        &self,
        segment: SegmentId,
        extents: &[Extent],
        priority: Priority,
    ) -> Result<Vec<Option<Bytes>>> {
        let length = self.get_measured_summary(segment)?.get_length();
        let get_end = |extent: &Extent| extent.offset.saturating_add(extent.size.into());
        if let Some(extent) = extents.iter().find(|extent| get_end(extent) > length) {
            return Err(StorageError::Corrupt(describe_extent(
                segment,
                extent,
                "is beyond the end of the file",
            )));
        }
        let ranges = plan_ranges(extents, READ_LIMITS).into_iter();
        let reads = ranges.map(|PlannedRange { range, extent_indexes }| async move {
            let length = range.end - range.start;
            let data = self.files.read_range(segment, range.start, length, priority).await?;
            Ok::<_, StorageError>((range.start, data, extent_indexes))
        });
        let reads: Vec<_> = reads.collect();
        let read_extents = async {
            let mut payloads = vec![None; extents.len()];
            let mut results = stream::iter(reads).buffer_unordered(READ_CONCURRENCY);
            while let Some((start, data, indexes)) = results.try_next().await? {
                // Slices would keep the gaps in memory, for as long as the whole read takes.
                let used_bytes: usize = indexes.iter().map(|i| extents[*i].size as usize).sum();
                let is_sparse = used_bytes < data.len() / 2;
                for index in indexes {
                    let extent = &extents[index];
                    let range =
                        (extent.offset - start) as usize..(get_end(extent) - start) as usize;
                    if data.get(range.clone()).map(compute_checksum) != Some(extent.checksum) {
                        continue;
                    }
                    payloads[index] = Some(match is_sparse {
                        true => Bytes::copy_from_slice(&data[range]),
                        false => data.slice(range),
                    });
                }
            }
            if payloads.contains(&None) {
                let holes = self.files.read_hole_record(segment, priority).await?.holes;
                let mut failed = extents.iter().zip(&payloads).filter(|(_, data)| data.is_none());
                if let Some((extent, _)) = failed.find(|(extent, _)| !holes.overlaps(extent)) {
                    return Err(StorageError::Corrupt(describe_extent(
                        segment,
                        extent,
                        "fails its checksum",
                    )));
                }
            }
            Ok(payloads)
        };
        let result = self.finish_read(segment, read_extents.await);
        // Shards accept no new reference to a damaged segment, so it must take no further write.
        if matches!(result, Err(StorageError::Corrupt(_) | StorageError::Unreadable(_)))
            && self.get_summary(segment)?.is_open
        {
            self.seal_open_segments().await?;
        }
        result
    }

    /// Lists all segments in ID order.
    pub fn list_segments(&self) -> Vec<SegmentSummary> {
        self.files.catalog.lock().list_segments()
    }

    /// Returns the state of `segment`, unless it has been deleted.
    pub fn find_segment(&self, segment: SegmentId) -> Option<SegmentSummary> {
        self.files.catalog.lock().get_summary(segment)
    }

    /// Resets the idle time of `segments`, to delay their collection while an operation uses them.
    pub fn hold(&self, segments: &[SegmentId]) {
        let mut catalog = self.files.catalog.lock();
        segments.iter().for_each(|segment| catalog.hold_segment(*segment));
    }

    /// Closes the open segments, so that they can be compacted or deleted.
    pub async fn seal_open_segments(&self) -> Result<()> {
        let seals = (0..self.writers.len()).map(|index| self.call_writer(index, Message::Seal));
        futures::future::try_join_all(seals).await.map(drop)
    }

    /// Lists the payloads of a closed segment, also the freed ones, in offset order. The list of a
    /// segment that was open during a crash ends before its torn tail; damage before that tail is `Corrupt`.
    pub async fn read_directory(
        &self,
        segment: SegmentId,
        priority: Priority,
    ) -> Result<Vec<DirectoryEntry>> {
        let length = self.get_closed_length(segment)?;
        let mut scanner = Scanner::new(&self.files, segment, length, priority);
        let result = match scanner.read_stored_directory().await {
            Ok(Some(entries)) => Ok(entries),
            Ok(None) | Err(StorageError::Unreadable(_)) => scanner.scan_batches().await,
            Err(error) => Err(error),
        };
        self.finish_read(segment, result)
    }

    /// As [`Self::read_directory`], but it omits no intact payload, wherever the segment is damaged.
    pub async fn search_payloads(
        &self,
        segment: SegmentId,
        priority: Priority,
    ) -> Result<Vec<DirectoryEntry>> {
        let length = self.get_closed_length(segment)?;
        let mut scanner = Scanner::new(&self.files, segment, length, priority);
        let result = match scanner.read_stored_directory().await {
            Ok(Some(entries)) => Ok(entries),
            Ok(None) => scanner.scan_intact_payloads(ReadErrorPolicy::Fail).await,
            Err(error) => Err(error),
        };
        self.finish_read(segment, result)
    }

    /// Reads a whole closed segment and fails with `Corrupt` if a header or a payload before its
    /// torn tail fails its checksum. Returns the intact and the freed payloads: a truncated file, or damage in
    /// the last batch, looks like a torn tail, so the caller must compare them with its references.
    pub async fn verify(
        &self,
        segment: SegmentId,
        priority: Priority,
    ) -> Result<Vec<DirectoryEntry>> {
        let length = self.get_closed_length(segment)?;
        self.finish_read(segment, self.files.disk.refresh_file(FileName::Segment(segment)).await)?;
        let result = Scanner::new(&self.files, segment, length, priority).scan_batches().await;
        self.finish_read(segment, result)
    }

    /// Deletes a closed segment. The caller must have committed releases for every key in it.
    /// An absent segment is not an error.
    pub async fn delete(&self, segment: SegmentId) -> Result<()> {
        match self.get_closed_length(segment) {
            Err(StorageError::NotFound(_)) => return Ok(()),
            result => result?,
        };
        // Deletions run in sequence, so they must not each wait behind the queue of a compaction.
        self.files.scheduler.acquire_step(CHUNK_BYTES).await;
        // In a task, so that a cancelled call cannot separate the file from its catalog entry.
        let (reply, receiver) = oneshot::channel();
        let files = self.files.clone();
        self.files.tasks.spawn(async move {
            let _ = reply.send(files.stop_if_fatal(files.retire_segment(segment).await));
        });
        self.wait_for_reply(receiver).await?
    }

    /// The total size of all segments without their holes, and of the files that await their deletion in steps.
    pub fn used_bytes(&self) -> u64 {
        self.files.catalog.lock().get_used_bytes()
    }

    /// The size of the files of deleted segments that await reuse: at most eight, for at most 30 s,
    /// and only while the tier has space. They are not part of [`Self::used_bytes`].
    pub fn spare_bytes(&self) -> u64 {
        self.files.catalog.lock().get_retained_bytes()
    }

    /// The bytes that foreground writes can still use, by the capacity and by the device. It is 0 for
    /// a moment after [`Self::record_space_error`].
    pub fn available_bytes(&self) -> u64 {
        let catalog = self.files.catalog.lock();
        match catalog.has_recent_space_error() {
            true => 0,
            false => catalog.get_available_bytes(Priority::Foreground),
        }
    }

    /// The used and the available bytes, with those that running writes have reserved.
    pub fn usable_bytes(&self) -> u64 {
        self.files.catalog.lock().get_usable_bytes()
    }

    /// Records whether the Raft log on the same device lacks space, as under a disk quota. The tier
    /// is then full too, so that leaders refuse commits instead of appending them to a blocked log.
    pub fn set_log_full(&self, is_full: bool) {
        self.files.catalog.lock().is_log_full = is_full;
    }

    /// Records that the Raft log has to take an attachment, because its write has failed with `Full`.
    /// Leaders then send no further ones, whatever free space the device has last reported.
    pub fn record_space_error(&self) {
        self.files.catalog.lock().record_space_error();
    }

    /// Whether the device, and not the configured capacity, limits [`Self::available_bytes`].
    pub fn is_limited_by_device(&self) -> bool {
        let catalog = self.files.catalog.lock();
        let available_bytes = catalog.get_available_bytes(Priority::Foreground);
        catalog.is_limited_by_device(available_bytes + 1, Priority::Foreground)
    }

    /// The size at which a segment is closed. Its last batch and its directory come on top.
    pub fn segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    /// The scheduler of this disk, to which other background work can be charged.
    pub fn scheduler(&self) -> &Arc<Scheduler> {
        &self.files.scheduler
    }

    async fn call_writer<T>(
        &self,
        writer_index: usize,
        create_message: impl FnOnce(oneshot::Sender<T>) -> Message,
    ) -> Result<T> {
        let (reply, receiver) = oneshot::channel();
        // If the writer has stopped, the message is dropped, which the receiver reports.
        let _ = self.writers[writer_index].send(create_message(reply));
        self.wait_for_reply(receiver).await
    }

    async fn wait_for_reply<T>(&self, receiver: oneshot::Receiver<T>) -> Result<T> {
        match receiver.await {
            Ok(value) => Ok(value),
            Err(_) => Err(self.files.tasks.get_failure().unwrap_or_else(|| {
                StorageError::Unavailable(format!("node {} has stopped", self.node))
            })),
        }
    }

    fn get_summary(&self, segment: SegmentId) -> Result<SegmentSummary> {
        self.find_segment(segment).ok_or_else(|| {
            let name = FileName::Segment(segment);
            StorageError::NotFound(format!("{name} does not exist on node {}", self.node))
        })
    }

    /// As [`Self::get_summary`], but it fails if the size is unknown.
    fn get_measured_summary(&self, segment: SegmentId) -> Result<SegmentSummary> {
        if self.files.catalog.lock().unmeasured.contains(&segment) {
            let (name, node) = (FileName::Segment(segment), self.node);
            let message = format!("cannot read the inode of {name} on node {node}");
            return Err(StorageError::Unreadable(message));
        }
        self.get_summary(segment)
    }

    fn get_closed_length(&self, segment: SegmentId) -> Result<u64> {
        let summary = self.get_measured_summary(segment)?;
        if summary.is_open {
            let name = FileName::Segment(segment);
            return Err(StorageError::Unavailable(format!("{name} is still open for writes")));
        }
        Ok(summary.get_length())
    }

    /// Reports `NotFound` if the segment was deleted during the read, because its file may have
    /// been overwritten since.
    fn finish_read<T>(&self, segment: SegmentId, result: Result<T>) -> Result<T> {
        self.get_summary(segment)?;
        self.files.stop_if_fatal(result)
    }
}

fn validate_write(SegmentWrite { group, payload, .. }: &SegmentWrite) -> Result<()> {
    let (size, key_length) = (payload.data.len(), group.as_bytes().len());
    let problem = if !(1..=MAX_PAYLOAD_BYTES).contains(&size) {
        format!("size={size} is not between 1 and {MAX_PAYLOAD_BYTES}")
    } else if key_length > usize::from(u16::MAX) {
        format!("key_length={key_length} exceeds {}", u16::MAX)
    } else if compute_checksum(&payload.data) != payload.checksum {
        format!("its bytes do not match checksum={:#010x}", payload.checksum)
    } else {
        return Ok(());
    };
    Err(StorageError::Corrupt(format!("cannot write {:?}: {problem}", payload.id)))
}

fn describe_extent(segment: SegmentId, extent: &Extent, problem: &str) -> String {
    let Extent { offset, size, .. } = extent;
    let name = FileName::Segment(segment);
    format!("the payload at offset={offset}, size={size} of {name} {problem}")
}
