//! Scans of the objects of a group whose time is bounded, however many of them have been deleted.
//! The tombstones of replicas differ, so no command may depend on these counts.

use bytes::Bytes;
use tiermem_proto::codec;
use tiermem_storage::Result;
use tiermem_storage::index::{Direction, IndexRead};

use crate::keys::{self, Key, RowRange};
use crate::query::get_group;
use crate::rows::ObjectRow;
use crate::{Commit, GroupRecord, Operation};

/// A scan pauses after this many tombstones and hidden objects.
pub(crate) const STEP_SKIPPED_ROW_COUNT: usize = 4096;
/// A scan also pauses after this many metadata keys, each of which takes allocations.
const STEP_METADATA_KEY_COUNT: usize = 2048;
/// A range with fewer skipped rows is scanned again.
const MIN_EMPTY_RANGE_ROW_COUNT: usize = 256;
const MAX_EMPTY_RANGE_COUNT: usize = 16;
/// The start of a scan takes about as long as this many rows.
const SEEK_ROW_COUNT: usize = 16;
/// Range deletions that visit more rows delay the other entries of their nodes by milliseconds.
const MAX_SHORT_SCAN_ROW_COUNT: usize = 8192;

/// Scans the ranges of one read.
#[derive(Default)]
pub(crate) struct RangeScanner {
    /// The work that has found no object, in rows.
    pub skipped_row_count: usize,
    /// Disjoint ranges without a visible object, which later selections skip.
    empty_ranges: Vec<RowRange>,
}

/// The first objects of a range.
pub(crate) struct ScannedPart {
    pub objects: Vec<(Bytes, ObjectRow)>,
    /// The rows that have not been scanned, unless the range has ended.
    pub remainder: Option<RowRange>,
}

/// Returns the parts of `range` that precede and follow `key` in `direction`.
fn split_range(range: RowRange, key: &Bytes, direction: Direction) -> (RowRange, RowRange) {
    let lower = range.clone().ending_before(Key::from(key));
    let upper = range.starting_after(Some(Key::from(key)));
    if direction == Direction::Forward { (lower, upper) } else { (upper, lower) }
}

impl RangeScanner {
    /// Stops after `max_object_count` objects, `STEP_METADATA_KEY_COUNT` metadata keys, or
    /// `STEP_SKIPPED_ROW_COUNT` other rows.
    pub fn scan_part(
        &mut self,
        index: &dyn IndexRead,
        record: &GroupRecord,
        range: RowRange,
        direction: Direction,
        max_object_count: usize,
    ) -> Result<ScannedPart> {
        let mut parts = record.list_visible_ranges(range.clone());
        for empty_range in &self.empty_ranges {
            parts = parts.into_iter().flat_map(|part| part.subtract(empty_range)).collect();
        }
        self.skipped_row_count +=
            (record.range_deletions.len() + self.empty_ranges.len()) * parts.len() / 4;
        if direction == Direction::Reverse {
            parts.reverse();
        }
        let scan = |part: RowRange| index.scan_with_tombstones(&part.start, &part.end, direction);
        let (mut objects, mut remainder) = (Vec::new(), None);
        // The gap is the run of skipped rows since the latest object.
        let (mut skipped_count, mut gap_length, mut key_count) = (0, 0, 0);
        let select_gap = |objects: &[(Bytes, ObjectRow)]| match objects.last() {
            Some((key, _)) => split_range(range.clone(), key, direction).1,
            None => range.clone(),
        };
        for row in parts.into_iter().flat_map(scan) {
            let (key, value) = row?;
            let object: Option<ObjectRow> = value.map(|value| codec::decode(&value)).transpose()?;
            if let Some(ObjectRow::Value { metadata, .. }) = &object {
                key_count += metadata.len();
            }
            if let Some(object) = object.filter(|object| !record.is_object_hidden(&key, object)) {
                if std::mem::take(&mut gap_length) >= MIN_EMPTY_RANGE_ROW_COUNT {
                    self.record_empty_range(split_range(select_gap(&objects), &key, direction).0);
                }
                objects.push((key.clone(), object));
            } else {
                (skipped_count, gap_length) = (skipped_count + 1, gap_length + 1);
            }
            if objects.len() == max_object_count
                || skipped_count == STEP_SKIPPED_ROW_COUNT
                || key_count >= STEP_METADATA_KEY_COUNT
            {
                remainder = Some(split_range(range.clone(), &key, direction).1);
                break;
            }
        }
        self.skipped_row_count += skipped_count;
        let remainder = remainder.filter(|range| range.start < range.end);
        if gap_length >= MIN_EMPTY_RANGE_ROW_COUNT {
            let gap = select_gap(&objects);
            match &remainder {
                Some(remainder) => {
                    gap.subtract(remainder).for_each(|gap| self.record_empty_range(gap))
                }
                None => self.record_empty_range(gap),
            }
        }
        Ok(ScannedPart { objects, remainder })
    }

    fn record_empty_range(&mut self, range: RowRange) {
        let is_adjacent =
            |other: &mut RowRange| other.start <= range.end && range.start <= other.end;
        let merged = self.empty_ranges.extract_if(.., is_adjacent).fold(range.clone(), |a, b| {
            RowRange { start: a.start.min(b.start), end: a.end.max(b.end) }
        });
        self.empty_ranges.insert(0, merged);
        self.empty_ranges.truncate(MAX_EMPTY_RANGE_COUNT);
    }
}

/// Whether the range deletions of `commit` would visit many rows of `index`.
pub fn needs_long_scan(index: &dyn IndexRead, commit: &Commit) -> Result<bool> {
    let bounds = Vec::from_iter(commit.operations.iter().filter_map(|operation| match operation {
        Operation::DeleteRange { prefix, start, end } => Some([&**prefix, start, end]),
        _ => None,
    }));
    let record = if bounds.is_empty() { None } else { get_group(index, &commit.group)? };
    let Some(record) = record else { return Ok(false) };
    let mut row_budget = MAX_SHORT_SCAN_ROW_COUNT.saturating_sub(bounds.len() * SEEK_ROW_COUNT);
    for bounds in bounds {
        let range = keys::select_objects(&commit.group, record.created_version, bounds);
        let rows = index.scan_with_tombstones(&range.start, &range.end, Direction::Forward);
        row_budget -= rows.take(row_budget).try_fold(0, |count, row| row.map(|_| count + 1))?;
        if row_budget == 0 {
            return Ok(true);
        }
    }
    Ok(false)
}
