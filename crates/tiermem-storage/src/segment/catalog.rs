//! The segments of a store and the accounting of their space. It does no I/O.
//!
//! Invariant: an admitted write never takes `used_bytes` beyond the capacity. A write reserves an
//! upper bound of its size, and a segment is charged for its directory before that is written.
//! The exceptions are an [`Overdraft`], and a hole record, whose holes then free more than it takes.

pub(super) mod compactions;
mod holes;
mod overdraft;
pub(super) mod spares;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tiermem_proto::SegmentId;
use tokio::time::Instant;

use self::overdraft::Overdraft;
use self::spares::Spares;
use super::pins::PinTable;
use super::{Lifetime, SegmentOptions, SegmentSummary};
use crate::scheduler::Priority;
use crate::{Result, StorageError};

const MIB: u64 = 1 << 20;
/// Exceeds the interval at which a replica repeats the failed write of an attachment.
const SPACE_ERROR_DURATION: Duration = Duration::from_secs(1);

struct SegmentState {
    /// That of the file, with its holes.
    length: u64,
    hole_bytes: u64,
    /// A hole may be punched into its file at any later time.
    is_excluded_from_reuse: bool,
    lifetime: Option<Lifetime>,
    is_open: bool,
    last_use: Instant,
    last_write: Instant,
}

pub(super) struct Catalog {
    options: SegmentOptions,
    segments: BTreeMap<SegmentId, SegmentState>,
    pub pins: PinTable,
    /// The segments whose inode has been unreadable since the start. Their size counts as 0.
    pub unmeasured: BTreeSet<SegmentId>,
    spares: Spares,
    last_sequence: u64,
    used_bytes: u64,
    /// The size of the largest segment, which may have been written under a larger capacity.
    max_segment_bytes: u64,
    /// The space of admitted writes that are not yet part of a segment.
    reserved_bytes: u64,
    compactions: BTreeMap<SegmentId, compactions::Compaction>,
    overdraft: Option<Overdraft>,
    /// The last measurement, adjusted by the writes since.
    device_free_bytes: u64,
    /// The device refuses the writes of the Raft log, whatever free space it reports.
    pub is_log_full: bool,
    /// When the write of an attachment last failed for lack of space.
    space_error_time: Option<Instant>,
    pub supports_holes: bool,
    /// The bytes that holes have freed since the start.
    pub punched_bytes: u64,
    /// The bytes of the holes since the last step of the deletion budget.
    pub unpaced_hole_bytes: u64,
}

impl Catalog {
    pub fn new(options: SegmentOptions) -> Self {
        Self {
            options,
            segments: BTreeMap::new(),
            pins: PinTable::default(),
            unmeasured: BTreeSet::new(),
            spares: Spares::default(),
            last_sequence: 0,
            used_bytes: 0,
            max_segment_bytes: 0,
            reserved_bytes: 0,
            compactions: BTreeMap::new(),
            overdraft: None,
            device_free_bytes: 0,
            is_log_full: false,
            space_error_time: None,
            supports_holes: true,
            punched_bytes: 0,
            unpaced_hole_bytes: 0,
        }
    }

    pub fn get_next_id(&self) -> SegmentId {
        let SegmentOptions { node, boot, .. } = self.options;
        SegmentId { node, boot, sequence: self.last_sequence + 1 }
    }

    pub fn allocate_id(&mut self) -> SegmentId {
        let id = self.get_next_id();
        self.last_sequence = id.sequence;
        id
    }

    /// Adds a segment or changes its state, and resets its idle time.
    pub fn update_segment(&mut self, id: SegmentId, physical_bytes: u64, is_open: bool) {
        if id.boot == self.options.boot {
            self.last_sequence = self.last_sequence.max(id.sequence);
        }
        let now = Instant::now();
        let state = self.segments.entry(id).or_insert_with(|| SegmentState::new(now));
        (state.is_open, state.last_use, state.last_write) = (is_open, now, now);
        let old_bytes = std::mem::replace(&mut state.length, physical_bytes);
        self.used_bytes = self.used_bytes + physical_bytes - old_bytes;
        self.update_max_segment_bytes(old_bytes, physical_bytes);
        let growth_bytes = physical_bytes.saturating_sub(old_bytes);
        self.device_free_bytes = self.device_free_bytes.saturating_sub(growth_bytes);
    }

    pub fn set_lifetime(&mut self, id: SegmentId, lifetime: Option<Lifetime>) {
        self.segments.entry(id).and_modify(|state| state.lifetime = lifetime);
    }

    /// Marks a segment as closed, with its final size. Its idle time continues.
    pub fn close_segment(&mut self, id: SegmentId, physical_bytes: u64) {
        let state = self.segments.get_mut(&id).expect("an open segment cannot be deleted");
        let old_bytes = std::mem::replace(&mut state.length, physical_bytes);
        state.is_open = false;
        self.used_bytes = self.used_bytes + physical_bytes - old_bytes;
        self.update_max_segment_bytes(old_bytes, physical_bytes);
    }

    pub fn remove_segment(&mut self, id: SegmentId) {
        let (length, hole_bytes) =
            self.segments.remove(&id).map_or((0, 0), |s| (s.length, s.hole_bytes));
        self.update_max_segment_bytes(length, 0);
        self.compactions.remove(&id);
        self.unmeasured.remove(&id);
        self.lower_used_bytes(length - hole_bytes);
    }

    fn lower_used_bytes(&mut self, freed_bytes: u64) {
        self.used_bytes -= freed_bytes;
        self.overdraft = self
            .overdraft
            .map(|overdraft| overdraft.lower_base(self.used_bytes, self.max_segment_bytes));
        if self.get_limit_bytes(Priority::Eviction) == self.options.capacity_bytes {
            self.overdraft = None;
        }
    }

    pub fn hold_segment(&mut self, id: SegmentId) {
        if let Some(state) = self.segments.get_mut(&id) {
            state.last_use = Instant::now();
        }
    }

    pub fn get_summary(&self, id: SegmentId) -> Option<SegmentSummary> {
        self.segments.get(&id).map(|state| state.summarize(id, &self.pins, Instant::now()))
    }

    pub fn list_segments(&self) -> Vec<SegmentSummary> {
        let now = Instant::now();
        self.segments.iter().map(|(id, state)| state.summarize(*id, &self.pins, now)).collect()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get_usable_bytes(&self) -> u64 {
        self.used_bytes + self.reserved_bytes + self.get_available_bytes(Priority::Foreground)
    }

    pub fn set_device_free_bytes(&mut self, free_bytes: u64) {
        self.device_free_bytes = free_bytes;
    }

    pub fn record_space_error(&mut self) {
        self.space_error_time = Some(Instant::now());
    }

    pub fn has_recent_space_error(&self) -> bool {
        self.space_error_time.is_some_and(|time| time.elapsed() < SPACE_ERROR_DURATION)
    }

    pub fn get_available_bytes(&self, priority: Priority) -> u64 {
        let (by_capacity, by_device) = self.compute_limits(priority);
        by_capacity.min(by_device)
    }

    /// Whether a write of `required_bytes` fits the capacity but not the device.
    pub fn is_limited_by_device(&self, required_bytes: u64, priority: Priority) -> bool {
        let (by_capacity, by_device) = self.compute_limits(priority);
        by_device < required_bytes && required_bytes <= by_capacity
    }

    pub fn reserve_bytes(&mut self, required_bytes: u64, priority: Priority) -> Result<()> {
        if required_bytes > self.get_available_bytes(priority) {
            if priority == Priority::Eviction && self.overdraft.is_none() {
                self.overdraft = Some(Overdraft::new(self.used_bytes, self.max_segment_bytes));
            }
            return Err(self.create_full_error(required_bytes, priority, ""));
        }
        self.reserved_bytes += required_bytes;
        Ok(())
    }

    pub fn release_bytes(&mut self, reserved_bytes: u64) {
        self.reserved_bytes -= reserved_bytes;
    }

    pub fn create_full_error(
        &self,
        required_bytes: u64,
        priority: Priority,
        cause: &str,
    ) -> StorageError {
        StorageError::Full(format!(
            "the NVMe tier of node {} is full: required_bytes={required_bytes}, free_bytes={} \
             (capacity_bytes={}, used_bytes={}, device_free_bytes={}){cause}",
            self.options.node,
            self.get_available_bytes(priority),
            self.options.capacity_bytes,
            self.used_bytes,
            self.device_free_bytes,
        ))
    }

    /// Follows a change of one segment from `old_bytes` to `new_bytes`.
    fn update_max_segment_bytes(&mut self, old_bytes: u64, new_bytes: u64) {
        self.max_segment_bytes = match old_bytes == self.max_segment_bytes && new_bytes < old_bytes
        {
            true => self.segments.values().map(|state| state.length).max().unwrap_or(0),
            false => self.max_segment_bytes.max(new_bytes),
        };
    }

    fn get_reserve_bytes(&self) -> u64 {
        let capacity_bytes = self.options.capacity_bytes;
        (capacity_bytes / 16).max(4 * MIB).min(capacity_bytes / 4)
    }

    /// The index and the Raft log share the device, and must be able to record a deletion.
    fn get_headroom_bytes(&self) -> u64 {
        (self.options.capacity_bytes / 64).clamp(32 * MIB, 1024 * MIB)
    }

    /// The capacity, with the overdraft if `priority` may use it.
    fn get_limit_bytes(&self, priority: Priority) -> u64 {
        let overdraft = self.overdraft.filter(|_| priority == Priority::Eviction);
        let limit_bytes = overdraft.map_or(0, |o| o.get_limit_bytes(self.get_reserve_bytes()));
        self.options.capacity_bytes.max(limit_bytes)
    }

    /// The bytes that writes of `priority` can use, by the capacity and by the device.
    fn compute_limits(&self, priority: Priority) -> (u64, u64) {
        let capacity_bytes = self.options.capacity_bytes;
        let reserve_bytes = self.get_reserve_bytes();
        let headroom_bytes = self.get_headroom_bytes();
        // Only compaction may use all of the reserve: it alone returns more than it takes.
        let quarter_count = match priority {
            Priority::Foreground | Priority::Promotion => 4,
            Priority::Repair
            | Priority::Rebalance
            | Priority::Demotion
            | Priority::Compaction
            | Priority::Scrub => 2,
            Priority::Eviction => 0,
        };
        // Leaders admit promotions by an outdated utilization, so a burst of them could otherwise
        // take the last space from commits.
        let commit_margin_bytes =
            if priority == Priority::Promotion { capacity_bytes / 20 } else { 0 };
        let withheld_bytes =
            self.reserved_bytes + reserve_bytes * quarter_count / 4 + commit_margin_bytes;
        let device_reserve_bytes =
            headroom_bytes.max(self.max_segment_bytes.min(SegmentOptions::MAX_SEGMENT_BYTES));
        let min_free_bytes = match priority {
            Priority::Eviction => headroom_bytes.min(self.get_compaction_headroom_bytes()),
            _ => headroom_bytes + device_reserve_bytes * quarter_count / 4,
        };
        let device_withheld_bytes = self.reserved_bytes + min_free_bytes;
        (
            self.get_limit_bytes(priority).saturating_sub(self.used_bytes + withheld_bytes),
            if self.is_log_full {
                0
            } else {
                self.device_free_bytes.saturating_sub(device_withheld_bytes)
            },
        )
    }
}

impl SegmentState {
    fn new(now: Instant) -> Self {
        Self {
            length: 0,
            hole_bytes: 0,
            is_excluded_from_reuse: false,
            lifetime: None,
            is_open: false,
            last_use: now,
            last_write: now,
        }
    }

    fn summarize(&self, id: SegmentId, pins: &PinTable, now: Instant) -> SegmentSummary {
        let Self { length, hole_bytes, lifetime, is_open, last_use, last_write, .. } = *self;
        SegmentSummary {
            id,
            physical_bytes: length - hole_bytes,
            hole_bytes,
            lifetime,
            is_open,
            is_pinned: pins.is_pinned(id),
            idle_time: now - last_use,
            write_idle_time: now - last_write,
        }
    }
}
