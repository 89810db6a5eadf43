//! Inline payloads: the bytes of a small commit, from its entry until its write-back to segments.
//!
//! A payload is inline exactly if its record has no location. Its bytes are then a row of the shard,
//! so the log, snapshots, splits and membership changes keep them as they keep every other row.
//!
//! Invariants:
//! - The row exists exactly as long as the payload is inline.
//! - Only [`Command::LocatePayloads`](crate::Command::LocatePayloads) gives an inline payload
//!   locations. It checks them as a commit does, and a payload never becomes inline again.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{GroupKey, Location, PayloadId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::copies::has_local_copy_count;
use crate::counter::Counter;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{get_group_row, get_referenced_payload, get_row};
use crate::writer::Writer;
use crate::{PayloadRecord, Slot};

/// The value in `Table::InlinePayloads`.
#[derive(Serialize, Deserialize)]
pub(crate) struct InlineRow {
    pub group: GroupKey,
    pub data: Bytes,
}

/// An inline payload with its bytes. Its object may have been deleted and await collection.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct InlinePayload {
    pub group: GroupKey,
    pub slot: Slot,
    pub record: PayloadRecord,
    pub data: Bytes,
}

/// The fsynced copies that a write-back has made of one inline payload. It names no group, because
/// a delayed entry would return that name to the log after its erasure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadLocations {
    /// Its position in the version log.
    pub slot: Slot,
    /// The ID that was copied.
    pub id: PayloadId,
    /// Three segments on distinct nodes.
    pub locations: Vec<Location>,
}

impl PayloadRecord {
    /// Whether the bytes are in the rows of the shard, and in no segment or pack yet.
    pub fn is_inline(&self) -> bool {
        self.locations.is_empty()
    }
}

/// All groups of a shard take their versions from one counter, so a slot is unique in the shard,
/// and the table is in commit order.
fn encode_key(slot: Slot) -> Key {
    Key::new(Table::InlinePayloads).with_integer(slot.version).with_integer(slot.ordinal.into())
}

fn join_record(index: &dyn IndexRead, slot: Slot, row: InlineRow) -> Result<InlinePayload> {
    let record = get_referenced_payload(index, &keys::encode_payload(&row.group, slot))?;
    Ok(InlinePayload { group: row.group, slot, record, data: row.data })
}

/// Reads the payload in `slot`, if it is inline in `index`.
pub fn get_inline_payload(index: &dyn IndexRead, slot: Slot) -> Result<Option<InlinePayload>> {
    get_row(index, &encode_key(slot))?.map(|row| join_record(index, slot, row)).transpose()
}

/// Lazily reads the inline payloads from the slot `start` on, in commit order.
pub fn scan_inline_payloads(
    index: &dyn IndexRead,
    start: Slot,
) -> impl Iterator<Item = Result<InlinePayload>> {
    let rows = RowRange::of_table(Table::InlinePayloads).starting_at(encode_key(start)).scan(index);
    rows.map(move |row| {
        let (key, value) = row?;
        join_record(index, KeyReader::new(&key).read_slot()?, codec::decode(&value)?)
    })
}

impl Writer<'_> {
    pub(crate) fn add_inline_row(&mut self, group: &GroupKey, slot: Slot, data: Bytes) {
        self.extension.inline_bytes += data.len() as u64;
        self.create(&encode_key(slot), &InlineRow { group: group.clone(), data });
    }

    pub(crate) fn remove_inline_row(&mut self, slot: Slot, size: u32) -> Result<()> {
        self.delete(&encode_key(slot));
        self.extension.inline_bytes.decrease(size.into())
    }

    /// Deletes the inline rows of the groups that a repair has deleted with their payload rows.
    pub(crate) fn remove_orphaned_inline_rows(&mut self) -> Result<()> {
        let rows = RowRange::of_table(Table::InlinePayloads);
        for (key, value) in self.read_rows(&rows, usize::MAX)? {
            let Ok(InlineRow { group, data }) = codec::decode(&value) else { continue };
            let slot = KeyReader::new(&key).read_slot()?;
            if self.rows.get(&keys::encode_payload(&group, slot))?.is_none()
                && get_group_row(&self.rows, &group)?
                    .is_none_or(|record| record.created_version > slot.version)
            {
                self.delete(&key);
                let inline_bytes = &mut self.extension.inline_bytes;
                *inline_bytes = inline_bytes.saturating_sub(data.len() as u64);
                // After a split, both halves have the row, so the group may be outside the range.
                self.record_deletion(group.as_bytes())?;
            }
        }
        Ok(())
    }

    /// Skips each payload that is no longer inline, or whose segments take no new reference. The
    /// latter stays inline, so the next write-back copies it again.
    pub(crate) fn locate_payloads(&mut self, payloads: Vec<PayloadLocations>) -> Result<()> {
        for PayloadLocations { slot, id, locations } in payloads {
            let Some(row) = self.rows.get(&encode_key(slot))? else { continue };
            if !self.can_reference_copies(&locations)? {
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
            self.remove_inline_row(slot, record.size)?;
            self.put(&key, &PayloadRecord { locations, ..record });
        }
        Ok(())
    }

    pub(crate) fn can_reference_copies(&mut self, locations: &[Location]) -> Result<bool> {
        for segment in locations.iter().filter_map(Location::segment) {
            if !self.can_reference_segment(segment)? && !is_planted(Bug::UnfencedWriteBack) {
                return Ok(false);
            }
        }
        Ok(has_local_copy_count(locations))
    }
}
