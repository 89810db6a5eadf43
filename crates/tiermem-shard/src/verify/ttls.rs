//! Checks the TTL marks of all group and object rows against their indexes and cursors.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_proto::codec;
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use super::{check, check_equal};
use crate::GroupRecord;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::object_ttls::ObjectMark;
use crate::rows::{self, ObjectRow, ShardRow};
use crate::ttl_stamps::select_unstamped_ttls;

pub(super) fn verify_ttl_indexes(index: &dyn IndexRead, shard_row: &ShardRow) -> Result<()> {
    let mut expected = list_group_entries(index, shard_row)?;
    expected.extend(list_object_entries(index, shard_row)?);
    expected.sort();
    let [stamps, expiries] =
        [Table::UnstampedTtls, Table::ObjectExpiryTimes].map(RowRange::of_table);
    let stamps_from_cursor = shard_row.extension.stamp_cursor.map(select_unstamped_ttls);
    let expiries_from_cursor = (shard_row.extension.object_expiry_cursor)
        .map(|cursor| expiries.clone().starting_at(cursor.encode_key()));
    for (quantity, ranges) in [
        ("the content of the TTL indexes", [Some(stamps), Some(expiries)]),
        (
            "the content of the TTL indexes from their cursors",
            [stamps_from_cursor, expiries_from_cursor],
        ),
    ] {
        let mut stored = BTreeMap::new();
        for row in ranges.iter().flatten().flat_map(|range| range.scan(index)) {
            let (key, value) = row?;
            stored.insert(Key::from(&key), value);
        }
        check_equal(quantity, &Vec::from_iter(stored), &expected)?;
    }
    Ok(())
}

fn list_group_entries(index: &dyn IndexRead, shard_row: &ShardRow) -> Result<Vec<(Key, Bytes)>> {
    let mut entries = Vec::new();
    for row in RowRange::of_table(Table::Groups).scan(index) {
        let (key, value) = row?;
        let (group, record) =
            (KeyReader::new(&key).read_group()?, codec::decode::<GroupRecord>(&value)?);
        check(
            record.get_mark_counter() <= shard_row.record.counter
                && (record.extension.ttl_mark.is_none() || record.get_ttl().is_some()),
            format_args!("the TTL mark of {record:?} is above the counter, or has no TTL"),
        )?;
        if let Some(counter) = record.get_unstamped_counter() {
            entries.push((keys::encode_unstamped(counter), codec::encode(&group).into()));
        }
    }
    Ok(entries)
}

fn list_object_entries(index: &dyn IndexRead, shard_row: &ShardRow) -> Result<Vec<(Key, Bytes)>> {
    let has_garbage = shard_row.collector.queue_head < shard_row.collector.queue_tail;
    let mut entries = Vec::new();
    for row in RowRange::of_table(Table::Objects).scan(index) {
        let (key, value) = row?;
        let Some(ttl) = codec::decode::<ObjectRow>(&value)?.get_ttl() else { continue };
        let can_start = match ttl.get_mark() {
            Some(ObjectMark(counter, _)) => counter <= shard_row.record.counter,
            None => {
                let record = rows::get_group_row(index, &KeyReader::new(&key).read_group()?)?;
                has_garbage || record.is_some_and(|record| record.extension.has_deferred_ttls)
            }
        };
        check(can_start, format_args!("no entry can start {ttl:?} of the object {key:?}"))?;
        let value = codec::encode(&Key::from(&key)).into();
        entries.extend(ttl.encode_index_key().map(|entry_key| (entry_key, value)));
    }
    Ok(entries)
}
