//! Unlocated payloads: those of a small commit, from its entry until their locations are committed.
//!
//! The bytes of an *attached* payload are in the segments of the replicas that have acknowledged its
//! entry. Those of an *inline* payload, which only builds up to cluster version 5 propose, are in its row.
//!
//! Invariants:
//! - The row exists exactly as long as the record of the payload has no location.
//! - Only [`Command::LocatePayloads`](crate::Command::LocatePayloads) gives such a payload
//!   locations. It checks them as a commit does, and a payload never loses all of them again.
//!   The exception is [`Command::LocateUnreadablePayloads`](crate::Command::LocateUnreadablePayloads).

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{
    BootId, FileId, GroupKey, Location, Membership, NodeId, PayloadId, SegmentId, codec,
};
use tiermem_storage::Result;
use tiermem_storage::index::{IndexRead, Transaction};

use crate::copies::has_local_copy_count;
use crate::counter::Counter;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{get_group_row, get_referenced_payload, get_row};
use crate::writer::Writer;
use crate::{PayloadRecord, Slot};

/// The value in `Table::UnlocatedPayloads`.
#[derive(Serialize, Deserialize)]
pub(crate) struct UnlocatedRow {
    pub group: GroupKey,
    /// Empty if the payload is attached.
    pub data: Bytes,
}

/// A payload without a location. Its object may have been deleted and await collection.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct UnlocatedPayload {
    pub group: GroupKey,
    pub slot: Slot,
    pub record: PayloadRecord,
    /// `None` if the payload is attached.
    pub inline_data: Option<Bytes>,
}

/// The fsynced copies of one unlocated payload. It names no group, because
/// a delayed entry would return that name to the log after its erasure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadLocations {
    /// Its position in the version log.
    pub slot: Slot,
    /// The ID that was copied.
    pub id: PayloadId,
    /// Three segments on distinct nodes, or results of [`create_lost_location`].
    pub locations: Vec<Location>,
}

/// Stands for a copy on `node` that was lost before it had a location. Its file never exists, and is
/// damaged from the start, so repair and health checks treat it like any other lost copy.
pub fn create_lost_location(node: NodeId) -> Location {
    let segment = SegmentId { node, boot: BootId([0xFF; 16]), sequence: 0 };
    Location { file: FileId::Segment(segment), offset: 0 }
}

/// Selects the `segments` to which the shard accepts a new reference.
pub fn select_referenceable_segments(
    index: &dyn IndexRead,
    membership: &Membership,
    segments: BTreeSet<SegmentId>,
) -> Result<BTreeSet<SegmentId>> {
    let mut writer = Writer::open(Transaction::new(index), membership)?;
    let select =
        |id| writer.can_reference_segment(id).map(|is_open| is_open.then_some(id)).transpose();
    segments.into_iter().filter_map(select).collect()
}

impl PayloadRecord {
    /// Whether the payload is attached or inline, and has no location yet.
    pub fn is_unlocated(&self) -> bool {
        self.locations.is_empty()
    }
}

/// All groups of a shard take their versions from one counter, so a slot is unique in the shard,
/// and the table is in commit order.
fn encode_key(slot: Slot) -> Key {
    Key::new(Table::UnlocatedPayloads).with_integer(slot.version).with_integer(slot.ordinal.into())
}

fn join_record(index: &dyn IndexRead, slot: Slot, row: UnlocatedRow) -> Result<UnlocatedPayload> {
    let record = get_referenced_payload(index, &keys::encode_payload(&row.group, slot))?;
    Ok(UnlocatedPayload {
        group: row.group,
        slot,
        record,
        inline_data: Some(row.data).filter(|data| !data.is_empty()),
    })
}

/// Reads the payload in `slot`, if it has no location in `index`.
pub fn get_unlocated_payload(
    index: &dyn IndexRead,
    slot: Slot,
) -> Result<Option<UnlocatedPayload>> {
    get_row(index, &encode_key(slot))?.map(|row| join_record(index, slot, row)).transpose()
}

/// Reads the bytes of the payload in `slot`, if it is inline in `index`.
pub fn get_inline_data(index: &dyn IndexRead, slot: Slot) -> Result<Option<Bytes>> {
    let row: Option<UnlocatedRow> = get_row(index, &encode_key(slot))?;
    Ok(row.map(|row| row.data).filter(|data| !data.is_empty()))
}

/// Whether `slot` has a payload without a location.
pub fn is_slot_unlocated(index: &dyn IndexRead, slot: Slot) -> Result<bool> {
    Ok(index.get(&encode_key(slot))?.is_some())
}

/// The first slot from `start` on whose payload has no location.
pub fn find_unlocated_slot(index: &dyn IndexRead, start: Slot) -> Result<Option<Slot>> {
    let rows = RowRange::of_table(Table::UnlocatedPayloads).starting_at(encode_key(start));
    rows.scan(index).next().map(|row| KeyReader::new(&row?.0).read_slot()).transpose()
}

/// Lazily reads the unlocated payloads from the slot `start` on, in commit order.
pub fn scan_unlocated_payloads(
    index: &dyn IndexRead,
    start: Slot,
) -> impl Iterator<Item = Result<UnlocatedPayload>> {
    let rows =
        RowRange::of_table(Table::UnlocatedPayloads).starting_at(encode_key(start)).scan(index);
    rows.map(move |row| {
        let (key, value) = row?;
        join_record(index, KeyReader::new(&key).read_slot()?, codec::decode(&value)?)
    })
}

impl Writer<'_> {
    pub(crate) fn add_unlocated_row(
        &mut self,
        group: &GroupKey,
        slot: Slot,
        size: u32,
        data: Bytes,
    ) {
        self.extension.unlocated_bytes += u64::from(size);
        self.create(&encode_key(slot), &UnlocatedRow { group: group.clone(), data });
    }

    pub(crate) fn remove_unlocated_row(&mut self, slot: Slot, size: u32) -> Result<()> {
        self.delete(&encode_key(slot));
        self.extension.unlocated_bytes.decrease(size.into())
    }

    /// Deletes the inline rows of the groups that a repair has deleted with their payload rows.
    pub(crate) fn remove_orphaned_unlocated_rows(&mut self) -> Result<()> {
        let rows = RowRange::of_table(Table::UnlocatedPayloads);
        for (key, value) in self.read_rows(&rows, usize::MAX)? {
            let Ok(UnlocatedRow { group, data }) = codec::decode(&value) else { continue };
            let slot = KeyReader::new(&key).read_slot()?;
            if self.rows.get(&keys::encode_payload(&group, slot))?.is_none()
                && get_group_row(&self.rows, &group)?
                    .is_none_or(|record| record.created_version > slot.version)
            {
                self.delete(&key);
                let unlocated_bytes = &mut self.extension.unlocated_bytes;
                *unlocated_bytes = unlocated_bytes.saturating_sub(data.len() as u64);
                // After a split, both halves have the row, so the group may be outside the range.
                self.record_deletion(group.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Skips each payload that has locations, or whose segments take no new reference. The leader copies
    /// the latter again. Copies that `are_unreadable` pass the fences: no holder requests the release of a
    /// segment with the copy of an unlocated payload.
    pub(crate) fn locate_payloads(
        &mut self,
        payloads: Vec<PayloadLocations>,
        are_unreadable: bool,
    ) -> Result<()> {
        for PayloadLocations { slot, id, locations } in payloads {
            let Some(row) = self.rows.get(&encode_key(slot))? else { continue };
            let is_damaged = |location: &&Location| {
                are_unreadable
                    || location.holder().map(create_lost_location) == Some(**location)
                        && self.extension.cluster_version.supports(Feature::ATTACHED_PAYLOADS)
            };
            let damaged_locations = Vec::from_iter(locations.iter().filter(is_damaged).copied());
            let copies = locations.iter().filter(|location| !damaged_locations.contains(location));
            if !self.can_reference_segments(copies)? || !has_local_copy_count(&locations) {
                continue;
            }
            let (group, _) = codec::decode_prefix::<GroupKey>(&row)?;
            let key = keys::encode_payload(&group, slot);
            let record = get_referenced_payload(&self.rows, &key)?;
            if record.id != id {
                continue;
            }
            for location in &locations {
                self.add_reference(location, slot, record.size)?;
            }
            damaged_locations.iter().try_for_each(|location| self.mark_damaged(location.file))?;
            self.remove_unlocated_row(slot, record.size)?;
            self.put(&key, &PayloadRecord { locations, ..record });
        }
        Ok(())
    }

    pub(crate) fn can_reference_copies(&mut self, locations: &[Location]) -> Result<bool> {
        Ok(self.can_reference_segments(locations.iter())? && has_local_copy_count(locations))
    }

    fn can_reference_segments<'a>(
        &mut self,
        locations: impl Iterator<Item = &'a Location>,
    ) -> Result<bool> {
        for segment in locations.filter_map(Location::segment) {
            if !self.can_reference_segment(segment)? && !is_planted(Bug::UnfencedWriteBack) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
