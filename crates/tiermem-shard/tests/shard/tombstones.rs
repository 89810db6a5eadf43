//! Reads and range deletions over the tombstones of deleted objects.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use tiermem_storage::index::{Direction, IndexRead, Rows, RowsWithTombstones, remove_tombstones};

use crate::fixture::*;

const OBJECT_COUNT: usize = 20_000;
const KEPT_INDEXES: [usize; 5] = [0, 4096, 4097, 9000, 19_000];

/// An index in which no compaction has removed a tombstone.
struct TombstoneIndex {
    rows: BTreeMap<Bytes, Option<Bytes>>,
    visited_row_count: AtomicUsize,
}

impl IndexRead for TombstoneIndex {
    fn get(&self, key: &[u8]) -> tiermem_storage::Result<Option<Bytes>> {
        Ok(self.rows.get(key).cloned().flatten())
    }

    fn scan(&self, start: &[u8], end: &[u8], direction: Direction) -> Rows<'_> {
        remove_tombstones(self.scan_with_tombstones(start, end, direction))
    }

    fn scan_with_tombstones(
        &self,
        start: &[u8],
        end: &[u8],
        direction: Direction,
    ) -> RowsWithTombstones<'_> {
        let range = Bytes::copy_from_slice(start)..Bytes::copy_from_slice(end.max(start));
        let rows = self.rows.range(range).map(|(key, value)| {
            self.visited_row_count.fetch_add(1, Relaxed);
            Ok((key.clone(), value.clone()))
        });
        if direction == Direction::Forward { Box::new(rows) } else { Box::new(rows.rev()) }
    }
}

fn format_name(index: usize) -> String {
    format!("{index:05}")
}

fn create_sparse_group() -> (Shard, GroupKey, TombstoneIndex) {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    shard.commit(&group, (0..OBJECT_COUNT).map(|i| build_put(&format_name(i), vec![])).collect());
    let mut rows = BTreeMap::from_iter(shard.list_rows().into_iter().map(|(key, _)| (key, None)));
    let deleted = (0..OBJECT_COUNT).filter(|index| !KEPT_INDEXES.contains(index));
    shard.commit(&group, deleted.map(|i| Operation::Delete { name: format_name(i) }).collect());
    rows.extend(shard.list_rows().into_iter().map(|(key, value)| (key, Some(value))));
    (shard, group, TombstoneIndex { rows, visited_row_count: AtomicUsize::new(0) })
}

#[test]
fn read_visits_tombstones_in_short_steps_and_not_for_each_selection() {
    let (_, group, index) = create_sparse_group();
    for (reverse, limit) in [(false, 1), (true, 1), (false, 3), (true, 10)] {
        let cursors = Vec::from_iter((0..200).map(|number| number * 7919 % OBJECT_COUNT));
        let create_read = |cursor: &usize| api::RangeRead {
            cursor: format_name(*cursor),
            reverse,
            limit: limit as u32,
            ..Default::default()
        };
        let ranges = cursors.iter().map(create_read).collect();
        let request = api::ReadRequest { ranges, ..Default::default() };
        let mut planner = query::ReadPlanner::new(&index, &group, &request).unwrap();
        let mut total_row_count = 0;
        let plan = loop {
            let result = planner.advance().unwrap();
            let row_count = index.visited_row_count.swap(0, Relaxed);
            assert!(row_count < 10_000, "row_count: {row_count}");
            total_row_count += row_count;
            if let Some(plan) = result {
                break plan.unwrap();
            }
        };
        assert!(total_row_count < 3 * OBJECT_COUNT, "total_row_count: {total_row_count}");
        assert_eq!(plan.response.ranges.len(), cursors.len());
        for (cursor, page) in cursors.into_iter().zip(plan.response.ranges) {
            let kept = KEPT_INDEXES.into_iter();
            let mut expected: Vec<_> = match reverse {
                false => kept.filter(|index| *index > cursor).map(format_name).collect(),
                true => kept.filter(|index| *index < cursor).rev().map(format_name).collect(),
            };
            let expected_cursor = if expected.len() > limit { &expected[limit - 1] } else { "" };
            assert_eq!(page.next_cursor, expected_cursor, "cursor: {cursor}");
            expected.truncate(limit);
            assert_eq!(Vec::from_iter(page.objects.into_iter().map(|o| o.name)), expected);
        }
    }
}

#[test]
fn deletion_over_many_tombstones_needs_a_long_scan() {
    let (mut shard, group, index) = create_sparse_group();
    for (prefix, expected) in [("", true), ("01", false)] {
        let (prefix, start, end) = (prefix.into(), String::new(), String::new());
        let commit =
            shard.build_commit(&group, vec![Operation::DeleteRange { prefix, start, end }]);
        assert_eq!(query::needs_long_scan(&index, &commit).unwrap(), expected);
        assert!(index.visited_row_count.swap(0, Relaxed) < 10_000);
    }
}

#[test]
fn read_decodes_many_metadata_keys_in_short_steps() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let build_put = |index| {
        let mut put = build_put(&format_name(index), vec![]);
        if let Operation::Put { metadata, .. } = &mut put {
            metadata.extend((0..1000).map(|key| (key.to_string(), String::new())));
        }
        put
    };
    shard.commit(&group, (0..100).map(build_put).collect());
    let rows = shard.list_rows().into_iter().map(|(key, value)| (key, Some(value))).collect();
    let index = TombstoneIndex { rows, visited_row_count: AtomicUsize::new(0) };
    for (limit, expected_count) in [(0, 100), (30, 30), (31, 31), (32, 32)] {
        let ranges = vec![api::RangeRead { limit, ..Default::default() }];
        let request = api::ReadRequest { ranges, ..Default::default() };
        let mut planner = query::ReadPlanner::new(&index, &group, &request).unwrap();
        let mut plan = loop {
            let result = planner.advance().unwrap();
            let row_count = index.visited_row_count.swap(0, Relaxed);
            assert!(row_count < 10, "row_count: {row_count}");
            if let Some(plan) = result {
                break plan.unwrap();
            }
        };
        let page = plan.response.ranges.remove(0);
        assert!(page.objects.into_iter().map(|o| o.name).eq((0..expected_count).map(format_name)));
        assert_eq!(page.next_cursor.is_empty(), limit == 0);
    }
}

#[test]
#[should_panic(expected = "visited_row_count=")] // SERVER-23
fn range_deletion_visits_few_tombstones_in_one_entry() {
    let (mut shard, group, index) = create_sparse_group();
    let (prefix, start, end) = Default::default();
    let commit = shard.build_commit(&group, vec![Operation::DeleteRange { prefix, start, end }]);
    let mut transaction = tiermem_storage::index::Transaction::new(&index);
    tiermem_shard::apply(&mut transaction, &shard.membership, Command::Commit(commit)).unwrap();
    let visited_row_count = index.visited_row_count.load(Relaxed);
    assert!(visited_row_count < 10_000, "visited_row_count={visited_row_count}");
}
