//! Admits the compactions of segments, for compaction and for erasure.
//!
//! A shard empties all requested segments together, so none is free before all copies are written.
//! Once the tier is half full, those copies must fit into the reserve, which commits cannot take.
//! If other files have taken the reserve of the device, the copies may use a part of its headroom,
//! but only if that lets them finish, with their index and log writes, and so return the space.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::SegmentId;
use tokio::time::Instant;

use super::{Catalog, MIB};
use crate::scheduler::Priority;
use crate::segment::SegmentStore;

/// A compaction has ended after this time without a request, and has stalled after this time
/// without progress.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(60);
/// The free space of the device that compactions always leave to the index and the Raft log.
const MIN_HEADROOM_BYTES: u64 = 16 * MIB;
/// What the index and the Raft log may grow by for each compacted payload. A relocation takes about
/// 300 bytes on every replica, and the five holders of a shard tend to compact at the same time.
const METADATA_BYTES_PER_PAYLOAD: u64 = 2 << 10;

/// The live data of a segment.
#[derive(Clone, Copy, Debug)]
pub struct CompactionSize {
    /// The segment bytes that its copies take.
    pub rewritten_bytes: u64,
    /// The number of its payloads.
    pub payload_count: u64,
}

/// The device of a node. Its encoding is part of a peer call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DeviceSpace {
    /// The free space at the latest measurement.
    pub free_bytes: u64,
    /// The free space that segments leave to the index and the Raft log.
    pub headroom_bytes: u64,
}

impl DeviceSpace {
    /// Whether less than the headroom is free.
    pub fn is_inside_headroom(&self) -> bool {
        self.free_bytes < self.headroom_bytes
    }

    /// Whether too little is free for any compaction.
    pub fn is_exhausted(&self) -> bool {
        self.free_bytes < MIN_HEADROOM_BYTES
    }
}

pub(super) struct Compaction {
    /// What its copies will still take.
    remaining_bytes: u64,
    /// Its live payloads at the latest request that had their count.
    payload_count: u64,
    /// The free space of the device that remains after its copies and the concurrent ones;
    /// `u64::MAX` if they do not fit.
    headroom_bytes: u64,
    request_time: Instant,
    progress_time: Instant,
    /// It copies payloads of shards without a local replica, so `remaining_bytes` cannot be measured.
    has_unknown_progress: bool,
}

impl Compaction {
    fn new(remaining_bytes: u64, now: Instant) -> Self {
        Self {
            remaining_bytes,
            payload_count: 0,
            headroom_bytes: u64::MAX,
            request_time: now,
            progress_time: now,
            has_unknown_progress: false,
        }
    }

    fn is_running(&self) -> bool {
        self.request_time.elapsed() < COMPACTION_TIMEOUT
    }
}

impl Catalog {
    /// The largest headroom of the device with which the running compactions can finish.
    pub(super) fn get_compaction_headroom_bytes(&self) -> u64 {
        let running = self.compactions.values().filter(|compaction| compaction.is_running());
        running.map(|compaction| compaction.headroom_bytes).min().unwrap_or(u64::MAX)
    }

    fn sum_compaction_bytes(&self) -> u64 {
        self.compactions.values().map(|compaction| compaction.remaining_bytes).sum()
    }

    /// The free space of the device that the copies of `payload_count` payloads must leave.
    fn compute_min_headroom_bytes(&self, payload_count: u64) -> u64 {
        let metadata_bytes = payload_count * METADATA_BYTES_PER_PAYLOAD;
        self.get_headroom_bytes().min(MIN_HEADROOM_BYTES + metadata_bytes)
    }

    fn get_max_compaction_bytes(&self, payload_count: u64) -> u64 {
        self.device_free_bytes.saturating_sub(self.compute_min_headroom_bytes(payload_count))
    }

    fn has_space_for_compaction(&self, remaining_bytes: u64) -> bool {
        let running_bytes = self.sum_compaction_bytes();
        let free_bytes = self.get_available_bytes(Priority::Foreground);
        let reserve_bytes = self.get_available_bytes(Priority::Eviction) - free_bytes;
        // The last quarter of the reserve is for padding, for the repairs that share it, and for
        // stalled compactions, such as those with an unreadable payload.
        let limit_bytes = reserve_bytes / 4 * 3 + free_bytes.saturating_sub(self.used_bytes) / 4;
        let is_inactive = |compaction: &Compaction| {
            compaction.remaining_bytes == 0
                || compaction.progress_time.elapsed() >= COMPACTION_TIMEOUT
        };
        running_bytes + remaining_bytes <= limit_bytes
            || running_bytes <= reserve_bytes / 4 && self.compactions.values().all(is_inactive)
    }
}

impl SegmentStore {
    /// Returns whether the compaction of `segment` may start or be repeated. Without a `size`, its
    /// copies take at most the size of the segment, and the request does not lower the headroom.
    pub fn admit_compaction(&self, segment: SegmentId, size: Option<CompactionSize>) -> bool {
        let catalog = &mut *self.files.catalog.lock();
        let Some(summary) = catalog.get_summary(segment) else { return false };
        catalog.compactions.retain(|_, compaction| compaction.is_running());
        let (now, remaining_bytes) =
            (Instant::now(), size.map_or(summary.physical_bytes, |size| size.rewritten_bytes));
        let mut compaction = match catalog.compactions.remove(&segment) {
            Some(compaction) => Compaction { request_time: now, ..compaction },
            None if catalog.has_space_for_compaction(remaining_bytes) => {
                Compaction::new(remaining_bytes, now)
            }
            None => return false,
        };
        let total_bytes = catalog.sum_compaction_bytes() + compaction.remaining_bytes;
        compaction.payload_count = size.map_or(compaction.payload_count, |size| size.payload_count);
        let unfinished = catalog.compactions.values().filter(|other| other.remaining_bytes > 0);
        let payload_count = unfinished.chain([&compaction]).map(|e| e.payload_count).sum();
        if size.is_some() && total_bytes <= catalog.get_max_compaction_bytes(payload_count) {
            let padded_bytes = total_bytes + total_bytes / 16 + MIB;
            let free_bytes = catalog.device_free_bytes.saturating_sub(padded_bytes);
            let headroom_bytes = free_bytes.max(catalog.compute_min_headroom_bytes(payload_count));
            compaction.headroom_bytes = compaction.headroom_bytes.min(headroom_bytes);
        }
        catalog.compactions.insert(segment, compaction);
        true
    }

    /// As [`Self::admit_compaction`] without a size, if copies of shards without a local replica are
    /// rewritten too. The size of the segment stays reserved until its deletion.
    pub fn admit_full_rewrite(&self, segment: SegmentId) -> bool {
        let catalog = &mut *self.files.catalog.lock();
        let Some(summary) = catalog.get_summary(segment) else { return false };
        catalog.compactions.retain(|_, compaction| compaction.is_running());
        let now = Instant::now();
        let mut compaction =
            catalog.compactions.remove(&segment).unwrap_or_else(|| Compaction::new(0, now));
        if !compaction.has_unknown_progress
            && catalog.has_space_for_compaction(summary.physical_bytes)
        {
            (compaction.remaining_bytes, compaction.progress_time) = (summary.physical_bytes, now);
            compaction.has_unknown_progress = true;
        }
        let is_admitted = compaction.has_unknown_progress;
        if is_admitted {
            compaction.request_time = now;
        }
        if is_admitted || compaction.remaining_bytes > 0 {
            catalog.compactions.insert(segment, compaction);
        }
        is_admitted
    }

    /// Whether the compaction of `segment` has been admitted, and has not ended.
    pub fn is_compacting(&self, segment: SegmentId) -> bool {
        self.files.catalog.lock().compactions.get(&segment).is_some_and(Compaction::is_running)
    }

    /// A compaction of `payload_count` payloads that rewrites more bytes cannot finish with the
    /// free space of the device.
    pub fn get_max_compaction_bytes(&self, payload_count: u64) -> u64 {
        self.files.catalog.lock().get_max_compaction_bytes(payload_count)
    }

    /// The free space and the headroom of the device.
    pub fn get_device_space(&self) -> DeviceSpace {
        let catalog = self.files.catalog.lock();
        let headroom_bytes = catalog.get_headroom_bytes();
        DeviceSpace { free_bytes: catalog.device_free_bytes, headroom_bytes }
    }

    /// Lowers the space of each running compaction to what `get_remaining_bytes` knows of it.
    pub fn update_compactions(&self, get_remaining_bytes: impl Fn(SegmentId) -> Option<u64>) {
        for (id, compaction) in &mut self.files.catalog.lock().compactions {
            if !compaction.has_unknown_progress
                && let Some(bytes) = get_remaining_bytes(*id)
                && bytes < compaction.remaining_bytes
            {
                (compaction.remaining_bytes, compaction.progress_time) = (bytes, Instant::now());
            }
        }
    }
}
