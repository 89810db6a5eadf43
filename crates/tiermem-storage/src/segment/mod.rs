//! The NVMe tier: append-only, self-describing segment files.
#![allow(unused_variables, clippy::unused_async)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{BootId, GroupKey, Location, NodeId, SegmentId};

use crate::disk::Disk;
use crate::scheduler::Priority;
use crate::{DirectoryEntry, Extent, Payload, Result, Tasks};

/// How long a payload is expected to live. Each lifetime has its own open segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lifetime {
    /// State and vector pages, which the next turn overwrites.
    Short,
    /// Trace records, blobs and migrated payloads.
    Long,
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

/// The state of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentSummary {
    /// Its ID.
    pub id: SegmentId,
    /// The bytes that it takes from the capacity.
    pub physical_bytes: u64,
    /// Whether it may still receive writes.
    pub is_open: bool,
    /// The time since its last write, its last `hold` or the start of the store.
    pub idle_time: Duration,
}

/// The segments of one node.
pub struct SegmentStore {}

impl SegmentStore {
    /// Lists the segments on `disk` without reading them, and starts the writer.
    pub async fn open(
        disk: Arc<dyn Disk>,
        options: SegmentOptions,
        tasks: &Tasks,
    ) -> Result<Arc<Self>> {
        todo!()
    }

    /// Writes and fsyncs the payloads, together with concurrent calls, and returns their
    /// locations in order. A failed fsync stops the node.
    pub async fn write(
        &self,
        writes: Vec<SegmentWrite>,
        priority: Priority,
    ) -> Result<Vec<Location>> {
        todo!()
    }

    /// Reads and verifies `extents`, in order. Neighboring extents share one disk read.
    pub async fn read(
        &self,
        segment: SegmentId,
        extents: &[Extent],
        priority: Priority,
    ) -> Result<Vec<Bytes>> {
        todo!()
    }

    /// Lists all segments in ID order.
    pub fn list_segments(&self) -> Vec<SegmentSummary> {
        todo!()
    }

    /// Resets the idle time of `segments`, to delay their collection while an operation uses them.
    pub fn hold(&self, segments: &[SegmentId]) {
        todo!()
    }

    /// Closes the open segments, so that they can be compacted or deleted.
    pub async fn seal_open_segments(&self) -> Result<()> {
        todo!()
    }

    /// Lists the payloads of a closed segment. The list of a segment that was open during a crash
    /// ends before its torn tail.
    pub async fn read_directory(
        &self,
        segment: SegmentId,
        priority: Priority,
    ) -> Result<Vec<DirectoryEntry>> {
        todo!()
    }

    /// Reads a whole closed segment and fails with `Corrupt` if a payload fails its checksum.
    pub async fn verify(&self, segment: SegmentId, priority: Priority) -> Result<()> {
        todo!()
    }

    /// Deletes a closed segment. The caller must have committed releases for every key in it.
    pub async fn delete(&self, segment: SegmentId) -> Result<()> {
        todo!()
    }

    /// The total size of all segments.
    pub fn used_bytes(&self) -> u64 {
        todo!()
    }

    /// The bytes that foreground writes can still use, by the capacity and by the device.
    pub fn available_bytes(&self) -> u64 {
        todo!()
    }
}
