//! File reference counts, and the fences that make a release permanent.
//!
//! A fence is stored for each boot of each holder, and only grows. No order of delayed or
//! duplicated commands and membership changes can therefore reopen a released segment.

use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{BootId, FileId, GroupKey, Location, NodeId, PackId, SegmentId};
use tiermem_storage::segment::LARGE_PAYLOAD_BYTES;
use tiermem_storage::{Result, StorageError};

use crate::file_cache::CachedFile;
use crate::query::get_fence;
use crate::writer::Writer;
use crate::{
    FileRecord, GroupRecord, Outcome, PayloadRecord, SegmentFence, ShardRecord, Slot, keys,
};

/// A copy of at least `LARGE_PAYLOAD_BYTES` whose reference a command has removed. It only tells the holder
/// where to look: the command may have been rolled back, and a later one may restore the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct DroppedCopy {
    pub segment: SegmentId,
    pub offset: u64,
    pub size: u32,
    /// The payload has no other copy left, so a running read cannot continue without this one.
    pub is_deleted: bool,
}

/// Whether the shard holds no reference to `pack` and will accept none. `file` is the row of
/// `pack` in the same snapshot as `shard`. Once true, it stays true.
pub fn is_pack_released(shard: &ShardRecord, pack: PackId, file: Option<&FileRecord>) -> bool {
    pack.epoch.0 <= shard.counter
        && !shard.open_attempts.contains(&pack.epoch)
        && file.is_none_or(|file| file.live_bytes == 0)
}

impl SegmentFence {
    /// Whether the segment `sequence` of this boot takes no new reference.
    pub fn covers(&self, sequence: u64) -> bool {
        sequence < self.below_sequence && !self.exceptions.contains(&sequence)
    }

    /// The fence that covers what `self` or `other`, a fence of the same boot, covers.
    fn merge(&self, other: &Self) -> Self {
        let below_sequence = self.below_sequence.max(other.below_sequence);
        let exceptions = self.exceptions.union(&other.exceptions).copied();
        let exceptions = exceptions
            .filter(|&sequence| sequence < below_sequence)
            .filter(|&sequence| !self.covers(sequence) && !other.covers(sequence));
        Self { boot: self.boot, below_sequence, exceptions: exceptions.collect() }
    }
}

impl FileRecord {
    /// Counts one copy, of `size` bytes, of the payload in `slot`.
    pub(crate) fn add_reference(&mut self, location: &Location, slot: Slot, size: u32) {
        self.live_bytes += u64::from(size);
        self.length = self.length.max(location.offset.saturating_add(size.into()));
        if self.min_version == 0 || slot.version < self.min_version {
            self.min_version = slot.version;
        }
        self.max_version = self.max_version.max(slot.version);
    }
}

impl Writer<'_> {
    fn load_file(&mut self, file: FileId) -> Result<&mut CachedFile> {
        self.files.load(&self.rows, file)
    }

    pub fn get_file(&mut self, file: FileId) -> Result<Option<FileRecord>> {
        Ok(self.load_file(file)?.current)
    }

    pub fn is_damaged(&mut self, file: FileId) -> Result<bool> {
        Ok(self.get_file(file)?.is_some_and(|record| record.is_damaged))
    }

    /// Counts one copy, of `size` bytes, of the payload in `slot`.
    pub fn add_reference(&mut self, location: &Location, slot: Slot, size: u32) -> Result<()> {
        let record = self.load_file(location.file)?.current.get_or_insert_default();
        record.add_reference(location, slot, size);
        Ok(())
    }

    pub fn remove_reference(&mut self, location: &Location, size: u32) -> Result<()> {
        let record = self.load_file(location.file)?.current.as_mut();
        let Some(record) = record.filter(|record| record.live_bytes >= size.into()) else {
            let message = format!("the row of {location:?} does not count a copy of {size} bytes");
            return Err(StorageError::Invariant(message));
        };
        record.live_bytes -= u64::from(size);
        if let Some(segment) = location.segment().filter(|_| size >= LARGE_PAYLOAD_BYTES) {
            self.dropped_copies.push(DroppedCopy {
                segment,
                offset: location.offset,
                size,
                is_deleted: false,
            });
        }
        Ok(())
    }

    /// Creates the row of `payload` with its references, and counts it in the usage of `record`.
    pub fn add_payload(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        slot: Slot,
        payload: &PayloadRecord,
    ) -> Result<()> {
        for location in &payload.locations {
            self.add_reference(location, slot, payload.size)?;
        }
        record.add_totals(payload.get_totals());
        self.add_shard_totals(payload.get_totals());
        self.update_payload_indexes(group, slot, &Default::default(), &payload.extension);
        self.create(&keys::encode_payload(group, slot), payload);
        Ok(())
    }

    /// Removes the payload row `key` with its references.
    pub fn remove_payload(&mut self, key: &[u8], payload: &PayloadRecord) -> Result<()> {
        let first_dropped = self.dropped_copies.len();
        for location in &payload.locations {
            self.remove_reference(location, payload.size)?;
        }
        if self.dropped_copies.len() > first_dropped {
            let group = keys::KeyReader::new(&bytes::Bytes::copy_from_slice(key)).read_group()?;
            // After a split, the other half still refers to the copies of its groups.
            if !self.shard.range.contains(group.as_bytes()) {
                self.dropped_copies.truncate(first_dropped);
            }
            self.dropped_copies[first_dropped..].iter_mut().for_each(|copy| copy.is_deleted = true);
        }
        if payload.is_unlocated() && !is_planted(Bug::LeakedInlineRow) {
            let key = bytes::Bytes::copy_from_slice(key);
            let mut reader = keys::KeyReader::new(&key);
            reader.read_group()?;
            self.remove_unlocated_row(reader.read_slot()?, payload.size)?;
        }
        self.subtract_shard_totals(payload.get_totals())?;
        self.dropped_payloads.push(payload.id);
        self.unindex_payload(key, payload)?;
        self.delete(key);
        Ok(())
    }

    /// Whether a new reference to `segment` is allowed.
    pub fn can_reference_segment(&mut self, segment: SegmentId) -> Result<bool> {
        let file = self.files.load(&self.rows, FileId::Segment(segment))?;
        if file.is_open.is_none() {
            let is_open = self.membership.has_rejoined(segment.node, segment.boot)
                && !self.shard.excluded_holders.contains(&segment.node)
                && !get_fence(&self.rows, segment.node, segment.boot)?.covers(segment.sequence);
            file.is_open = Some(is_open);
        }
        Ok(file.is_open == Some(true) && !file.current.is_some_and(|record| record.is_damaged))
    }

    /// Whether a copy in `segment` may replace the one that `payload` has on the same former member.
    /// The shard then depends on no further node, and the fences of a former member are stored too.
    pub fn can_replace_former_copy(
        &mut self,
        segment: SegmentId,
        payload: &PayloadRecord,
    ) -> Result<bool> {
        let SegmentId { node, boot, sequence } = segment;
        Ok(self.extension.cluster_version.supports(Feature::FORMER_MEMBER_ERASURE)
            && !self.membership.members.contains_key(&node)
            && payload.locations.iter().any(|copy| copy.holder() == Some(node))
            && !get_fence(&self.rows, node, boot)?.covers(sequence)
            && !self.get_file(FileId::Segment(segment))?.is_some_and(|file| file.is_damaged))
    }

    /// Adds `fence` to the stored fence of its boot, and returns the result.
    fn extend_fence(&mut self, node: NodeId, fence: &SegmentFence) -> Result<SegmentFence> {
        let stored = get_fence(&self.rows, node, fence.boot)?;
        let merged = stored.merge(fence);
        if merged != stored {
            self.put(&keys::encode_fence(node, fence.boot), &merged);
        }
        Ok(merged)
    }

    pub fn release_segments(
        &mut self,
        node: NodeId,
        fence: &SegmentFence,
        candidates: Vec<SegmentId>,
    ) -> Result<Outcome> {
        let mut segments = Vec::new();
        let is_member = self.membership.members.contains_key(&node);
        if !is_member || self.membership.has_rejoined(node, fence.boot) {
            let current_fence = self.extend_fence(node, fence)?;
            for segment in candidates {
                if segment.node != node || self.get_file(FileId::Segment(segment))?.is_some() {
                    continue;
                }
                let is_fenced = if segment.boot == fence.boot {
                    current_fence.covers(segment.sequence)
                } else {
                    // The requester found this file on its disk, so the boot has ended. The
                    // stored fence holds even if a delayed `Rejoin` of that boot is applied.
                    let (boot, below_sequence) = (segment.boot, u64::MAX);
                    let fence = SegmentFence { boot, below_sequence, ..SegmentFence::default() };
                    self.extend_fence(node, &fence)?.covers(segment.sequence)
                };
                if is_fenced {
                    segments.push(segment);
                }
            }
        }
        Ok(Outcome::Released { range: self.shard.range.clone(), segments })
    }

    /// Gives `pack` a row unless it has one, so that it is deleted once it is released.
    pub fn register_pack(&mut self, pack: PackId, length: u64) -> Result<()> {
        if pack.epoch.0 <= self.shard.counter {
            let file = self.load_file(FileId::Pack(pack))?;
            file.current.get_or_insert(FileRecord { length, ..FileRecord::default() });
        }
        Ok(())
    }

    pub fn forget_pack(&mut self, pack: PackId) -> Result<()> {
        let record = self.get_file(FileId::Pack(pack))?;
        if is_pack_released(&self.shard, pack, record.as_ref()) {
            self.load_file(FileId::Pack(pack))?.current = None;
            self.remove_pack_contents(pack);
        }
        Ok(())
    }

    pub fn mark_damaged(&mut self, file: FileId) -> Result<()> {
        if let Some(record) = &mut self.load_file(file)?.current {
            record.is_damaged = true;
        }
        Ok(())
    }

    pub fn finish_segment_check(
        &mut self,
        node: NodeId,
        boot: BootId,
        damaged: Vec<SegmentId>,
    ) -> Result<()> {
        if !self.membership.has_rejoined(node, boot) {
            return Ok(());
        }
        for segment in damaged.into_iter().filter(|segment| segment.node == node) {
            self.mark_damaged(FileId::Segment(segment))?;
        }
        self.shard.checked_boots.retain(|node, _| self.membership.members.contains_key(node));
        self.shard.checked_boots.insert(node, boot);
        Ok(())
    }
}
