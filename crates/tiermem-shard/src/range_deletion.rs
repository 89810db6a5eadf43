//! Deletion of name ranges.
//!
//! A commit removes a bounded number of objects itself. The rest of a range is recorded in the
//! group row, which hides its older objects at once, and is queued for `CollectGarbage`. Hidden
//! objects count in the totals of their group until they are collected. A scan skips a recorded
//! range, except for the span of the names that have been written in it since.

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::{AgingTime, Error, ErrorKind, GroupKey, codec};
use tiermem_storage::Result;

use crate::keys::{Key, RowRange};
use crate::rows::{Garbage, GarbageKind, ObjectRow};
use crate::writer::Writer;
use crate::{GroupRecord, Operation, TargetScope};

/// The number of objects and payloads that the range deletions of one commit remove themselves.
const INLINE_DELETION_BUDGET: usize = 1024;
/// The budget of each range after that is spent, so that small ranges are never recorded.
const MIN_RANGE_BUDGET: usize = 16;
/// Bounds the size of a group row.
const MAX_PENDING_DELETION_COUNT: usize = 256;
/// The rows that a commit with more ranges than its group row can record removes before it falls back
/// to `MIN_RANGE_BUDGET`.
const MANY_RANGES_BUDGET: usize = 200_000;

/// The rows that the range deletions of one commit may still remove themselves.
pub(crate) struct DeletionBudget {
    row_count: usize,
    /// While it lasts, it refills `row_count` to `INLINE_DELETION_BUDGET` for each range.
    reserve_row_count: usize,
}

impl DeletionBudget {
    pub const UNLIMITED: Self = Self { row_count: usize::MAX, reserve_row_count: 0 };

    pub fn new(operations: &[Operation], cluster_version: ClusterVersion) -> Self {
        let ranges = operations.iter().filter(|o| matches!(o, Operation::DeleteRange { .. }));
        let has_reserve = cluster_version.supports(Feature::RANGE_DELETION_RESERVE)
            && ranges.count() > MAX_PENDING_DELETION_COUNT;
        let reserve_row_count = if has_reserve { MANY_RANGES_BUDGET } else { 0 };
        Self { row_count: INLINE_DELETION_BUDGET, reserve_row_count }
    }

    fn begin_range(&mut self) -> &mut usize {
        let refill =
            INLINE_DELETION_BUDGET.saturating_sub(self.row_count).min(self.reserve_row_count);
        self.reserve_row_count -= refill;
        self.row_count = MIN_RANGE_BUDGET.max(self.row_count + refill);
        &mut self.row_count
    }
}

/// A deleted name range whose objects have not all been collected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeDeletion {
    /// The version of the commit. It hides the objects with lower versions.
    version: u64,
    rows: RowRange,
    /// The smallest part of `rows` that holds every object written since the deletion.
    rewritten: Option<RowRange>,
}

impl RangeDeletion {
    /// Lists the parts of `rows` that have no visible object.
    fn list_empty_ranges(&self) -> Vec<RowRange> {
        match &self.rewritten {
            Some(rewritten) => self.rows.clone().subtract(rewritten).collect(),
            None => vec![self.rows.clone()],
        }
    }
}

impl GroupRecord {
    /// Whether `object`, which is stored under `key`, has been deleted.
    pub(crate) fn is_object_hidden(&self, key: &[u8], object: &ObjectRow) -> bool {
        self.is_version_hidden(key, object.version())
    }

    /// As [`Self::is_object_hidden`], for an object with `object_version`.
    pub(crate) fn is_version_hidden(&self, key: &[u8], object_version: u64) -> bool {
        self.range_deletions.iter().any(|RangeDeletion { version, rows, .. }| {
            object_version < *version && rows.contains(key)
        })
    }

    /// Whether the latest commit has recorded a range deletion.
    pub(crate) fn has_new_range_deletion(&self) -> bool {
        self.range_deletions.iter().any(|deletion| deletion.version == self.version)
    }

    /// Whether the targets of the group may include those of objects that a commit up to `version`
    /// has deleted.
    pub fn may_count_deleted_targets(&self, version: u64) -> bool {
        let has_targets = !self.overrides.target_counts.is_empty()
            || matches!(self.placement.requirement.fastest, Some((_, TargetScope::Kind)));
        has_targets && self.range_deletions.iter().any(|deletion| deletion.version <= version)
    }

    /// Lists the parts of `range` that may hold a visible object from before the latest commit.
    pub(crate) fn list_earlier_visible_ranges(&self, range: RowRange) -> Vec<RowRange> {
        let deletions = self.range_deletions.iter().filter(|d| d.version == self.version);
        deletions.fold(self.list_visible_ranges(range), |parts, deletion| {
            parts.into_iter().flat_map(|part| part.subtract(&deletion.rows)).collect()
        })
    }

    /// Must be called for each object that is written, so that scans find it.
    pub(crate) fn record_object_write(&mut self, key: &Key) {
        for deletion in self.range_deletions.iter_mut().filter(|d| d.rows.contains(key)) {
            let (mut start, mut end) = (key.clone(), key.clone().into_successor());
            if let Some(rewritten) = deletion.rewritten.take() {
                (start, end) = (start.min(rewritten.start), end.max(rewritten.end));
            }
            deletion.rewritten = Some(RowRange { start, end });
        }
    }

    /// Lists the parts of `range` that may hold a visible object, in ascending order.
    pub(crate) fn list_visible_ranges(&self, range: RowRange) -> Vec<RowRange> {
        let empty_ranges = self.range_deletions.iter().flat_map(RangeDeletion::list_empty_ranges);
        empty_ranges.fold(vec![range], |parts, empty_range| {
            parts.into_iter().flat_map(|part| part.subtract(&empty_range)).collect()
        })
    }
}

impl ObjectRow {
    /// The number of rows that a removal deletes, apart from those of the chunks of a trace.
    pub(crate) fn count_rows(&self) -> usize {
        match self {
            Self::Value { payloads, .. } => 1 + payloads.sizes.len(),
            Self::Trace(_) => 1,
        }
    }
}

impl Writer<'_> {
    /// Deletes the objects in `rows` for the commit with `record.version`, and lowers `budget`.
    /// The commit must not have written an object yet, unless `budget` is unlimited. An inner error
    /// refuses the commit; if its kind is `Unavailable`, a later attempt can succeed.
    pub fn delete_range(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        mut rows: RowRange,
        budget: &mut DeletionBudget,
        time: AgingTime,
    ) -> Result<Result<(), Error>> {
        let budget = budget.begin_range();
        if self.remove_objects(group, record, &mut rows, record.version + 1, budget)? {
            return Ok(Ok(()));
        }
        let (version, pending) = (record.version, &mut record.range_deletions);
        if pending.len() == MAX_PENDING_DELETION_COUNT {
            let is_temporary = pending[0].version < version;
            let kind = if is_temporary { ErrorKind::Unavailable } else { ErrorKind::LimitExceeded };
            let message = format!(
                "group {group:?} would have more than {MAX_PENDING_DELETION_COUNT} large deleted \
                 ranges that await collection"
            );
            return Ok(Err(Error::new(kind, message)));
        }
        pending.push(RangeDeletion { version, rows: rows.clone(), rewritten: None });
        let kind = GarbageKind::Objects { group: group.clone(), version, time };
        self.queue_garbage(&Garbage { kind, rows });
        Ok(Ok(()))
    }

    /// Continues the deletion that the commit `version` queued, and returns whether it is complete.
    pub fn collect_objects(
        &mut self,
        group: &GroupKey,
        version: u64,
        time: AgingTime,
        rows: &mut RowRange,
    ) -> Result<bool> {
        let record = self.get_group(group)?.filter(|record| record.created_version <= version);
        let Some(mut record) = record else { return Ok(true) };
        let (indexed, mut budget) = (record.get_index_entries(), self.row_budget);
        let initial_budget = budget;
        let is_complete = self.remove_objects(group, &mut record, rows, version, &mut budget)?;
        self.row_budget = self.row_budget.saturating_sub(initial_budget - budget);
        // The queue and the list have the same order.
        if is_complete && !record.range_deletions.is_empty() {
            record.range_deletions.remove(0);
        }
        record.update_requirement(&self.shard.kind_targets, time);
        self.put_group(group, &record, indexed);
        Ok(is_complete)
    }

    /// Removes the objects in `rows` with a version below `version`, within `budget`. Returns
    /// whether none is left; otherwise `rows` is the remainder.
    fn remove_objects(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        rows: &mut RowRange,
        version: u64,
        budget: &mut usize,
    ) -> Result<bool> {
        for (key, value) in self.read_rows(rows, budget.saturating_add(1))? {
            if *budget == 0 {
                rows.start = Key::from(&key);
                return Ok(false);
            }
            let object: ObjectRow = codec::decode(&value)?;
            *budget = budget.saturating_sub(object.count_rows());
            if object.version() < version {
                self.release_object(group, record, &key, object)?;
                self.delete_object_row(&key)?;
            }
        }
        Ok(true)
    }
}
