//! Converts the rows of a shard to the rows of its backup.
//!
//! Every row is copied as it is, unless it describes the disks of the cluster or the results of
//! requests. A new table therefore needs a case here only if it refers to nodes or segments.

use bytes::Bytes;
use tiermem_proto::{BackupObjectKind, FileId, GroupKey, Location, PackId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::PayloadRecord;
use crate::keys::{self, KeyReader, REQUEST_BUCKET_US, RowRange, Table};
use crate::rows::{TimeCursor, get_shard_row};
use crate::unlocated_payloads::{UnlocatedRow, get_inline_data};

/// The bounds of the keys of all rows.
pub const ALL_KEYS: [&[u8]; 2] = [&[], &[0xFF]];
/// The bounds of the keys of all payload rows.
pub const PAYLOAD_KEYS: [&[u8]; 2] = [&[Table::Payloads as u8], &[Table::Payloads as u8 + 1]];

pub(super) fn is_in_table(key: &[u8], table: Table) -> bool {
    key.first() == Some(&(table as u8))
}

/// The pack in the location of a payload of which the backup has no copy. It never exists.
pub fn get_absent_pack() -> PackId {
    let (shard, boot) = Default::default();
    PackId::for_backup(shard, 0, boot, BackupObjectKind::Payloads, 0)
}

/// Whether `key` is that of a payload row. Such a key never names another payload later.
pub fn is_payload_key(key: &[u8]) -> bool {
    is_in_table(key, Table::Payloads)
}

/// Whether a backup has the row `key`.
pub fn is_exported(key: &[u8]) -> bool {
    if is_in_table(key, Table::Files) {
        return key.starts_with(keys::PACK_ROW_PREFIX);
    }
    let local_tables = [Table::Fences, Table::Requests, Table::Backups];
    !local_tables.into_iter().any(|table| is_in_table(key, table))
}

/// Whether `index` has the bytes of `payload`, whose row is `key`.
fn has_inline_data(index: &dyn IndexRead, key: &[u8], payload: &PayloadRecord) -> Result<bool> {
    if !payload.is_unlocated() {
        return Ok(false);
    }
    let key = Bytes::copy_from_slice(key);
    let mut reader = KeyReader::new(&key);
    reader.read_group()?;
    Ok(get_inline_data(index, reader.read_slot()?)?.is_some())
}

/// Decodes a payload row, unless the payload has an archive copy, or is inline and so a row itself.
pub fn decode_fresh_payload(
    index: &dyn IndexRead,
    key: &Bytes,
    value: &[u8],
) -> Result<Option<(GroupKey, PayloadRecord)>> {
    let payload: PayloadRecord = codec::decode(value)?;
    if has_inline_data(index, key, &payload)?
        || payload.locations.iter().any(|location| location.pack().is_some())
    {
        return Ok(None);
    }
    Ok(Some((KeyReader::new(key).read_group()?, payload)))
}

/// If the row `key` has the bytes of an inline payload, returns the key of its payload row and them.
pub fn decode_inline_row(key: &Bytes, value: &[u8]) -> Result<Option<(Bytes, Bytes)>> {
    if !is_in_table(key, Table::UnlocatedPayloads) {
        return Ok(None);
    }
    let UnlocatedRow { group, data } = codec::decode(value)?;
    let payload_key = keys::encode_payload(&group, KeyReader::new(key).read_slot()?);
    Ok((!data.is_empty()).then(|| (Bytes::copy_from_slice(&payload_key), data)))
}

/// Converts the `value` of the row `key` in `index`. `find_copy` locates the copy that the backup has
/// of a payload without an archive copy. Returns `None` if the backup omits the row.
pub fn export_row(
    index: &dyn IndexRead,
    key: &[u8],
    value: Bytes,
    find_copy: impl FnOnce() -> Option<Location>,
) -> Result<Option<Bytes>> {
    // In the backup, an attached payload has a location.
    if is_in_table(key, Table::UnlocatedPayloads)
        && codec::decode::<UnlocatedRow>(&value)?.data.is_empty()
    {
        return Ok(None);
    }
    if is_payload_key(key) {
        let mut payload: PayloadRecord = codec::decode(&value)?;
        let has_bytes = has_inline_data(index, key, &payload)?;
        payload.locations.retain(|location| location.pack().is_some());
        if payload.locations.is_empty() && !has_bytes {
            let absent = || Location { file: FileId::Pack(get_absent_pack()), offset: 0 };
            payload.locations.push(find_copy().unwrap_or_else(absent));
        }
        return Ok(Some(codec::encode(&payload).into()));
    }
    if is_in_table(key, Table::Shard) {
        let mut row = get_shard_row(index)?;
        // A cursor can hold the name of a deleted group.
        row.collector.due_cursor = TimeCursor::default();
        row.collector.expiry_cursor = TimeCursor::default();
        // The backup has no results of requests, so its floor refuses every request that had one.
        if let Some(result) = RowRange::of_table(Table::Requests).scan_reverse(index).next() {
            let bucket_start_us: u64 = KeyReader::new(&result?.0).read_integer()?;
            let floor_us = &mut row.record.request_floor_us;
            *floor_us = bucket_start_us.saturating_add(REQUEST_BUCKET_US).max(*floor_us);
        }
        return Ok(Some(codec::encode(&row).into()));
    }
    Ok(Some(value))
}
