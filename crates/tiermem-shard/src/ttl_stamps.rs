//! Starts each TTL with a log entry that follows the one that caused it.
//!
//! The time in a commit was read before its proposal, which may have taken arbitrarily long. A commit
//! under a TTL, or a change of the TTL that applies to a group, therefore only marks the group as
//! *unstamped*. The leader reads the applied counter, then samples the clocks, and proposes
//! [`crate::Command::StampTtls`] with both. Invariants:
//! - An unstamped group has no expiry time.
//! - Each mark takes a new value of the counter, so a stamp covers only marks that precede its time.
//!
//! A group without a TTL has no mark. Neither has one whose TTL started before cluster version 6.

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{GroupKey, TtlTime, codec};
use tiermem_storage::index::IndexRead;
use tiermem_storage::{Result, StorageError};

use crate::keys::{self, KeyReader, RowRange, Table};
use crate::writer::Writer;
use crate::{GroupRecord, Ttl, rows};

/// The number of groups that one `StampTtls` changes: a few milliseconds of apply time.
const STAMP_GROUP_BUDGET: usize = 512;

/// The latest restart of the TTL of a group, with the counter of the shard at that restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TtlMark {
    /// The TTL has not started.
    #[serde(rename = "u")]
    Unstamped(u64),
    /// The TTL counts from `GroupRecord::ttl_start_time` alone.
    #[serde(rename = "s")]
    Stamped(u64),
}

impl GroupRecord {
    /// The TTL of the group, or else that of its namespace; `None` if that TTL never ends.
    pub fn get_ttl(&self) -> Option<Ttl> {
        let ttl = self.overrides.own.ttl.or(self.overrides.inherited.ttl);
        ttl.filter(|ttl| TtlTime(0) + ttl.duration != TtlTime::NEVER)
    }

    /// When its TTL ends; [`TtlTime::NEVER`] if it has no TTL or is unstamped.
    pub fn get_expiry_time(&self) -> TtlTime {
        self.get_ttl().map_or(TtlTime::NEVER, |ttl| match self.extension.ttl_mark {
            Some(TtlMark::Unstamped(_)) => TtlTime::NEVER,
            Some(TtlMark::Stamped(_)) => self.ttl_start_time + ttl.duration,
            None => self.ttl_start_time.max(ttl.start_time) + ttl.duration,
        })
    }

    /// As [`Self::get_expiry_time`], but an unstamped group counts as stamped at `now`.
    pub fn estimate_expiry_time(&self, now: TtlTime) -> TtlTime {
        match self.get_ttl() {
            Some(ttl) if self.get_unstamped_counter().is_some() => now + ttl.duration,
            _ => self.get_expiry_time(),
        }
    }

    /// The key of the group in `Table::UnstampedGroups`.
    pub(crate) fn get_unstamped_counter(&self) -> Option<u64> {
        let Some(TtlMark::Unstamped(counter)) = self.extension.ttl_mark else { return None };
        Some(counter)
    }

    /// The counter in the mark of the group, or 0.
    pub(crate) fn get_mark_counter(&self) -> u64 {
        let get_counter = |(TtlMark::Unstamped(counter) | TtlMark::Stamped(counter))| counter;
        self.extension.ttl_mark.map_or(0, get_counter)
    }
}

/// Reads up to `limit` unstamped groups with the counters of their marks, from `min_counter` upward.
/// It includes hidden groups.
pub(crate) fn list_unstamped_groups(
    index: &dyn IndexRead,
    min_counter: u64,
    limit: usize,
) -> Result<Vec<(u64, GroupKey)>> {
    let range = RowRange::of_table(Table::UnstampedGroups);
    let rows = range.starting_at(keys::encode_unstamped(min_counter)).scan(index).take(limit);
    rows.map(|row| {
        let (key, value) = row?;
        Ok((KeyReader::new(&key).read_integer()?, codec::decode(&value)?))
    })
    .collect()
}

impl Writer<'_> {
    pub fn has_ttl_stamps(&self) -> bool {
        self.extension.cluster_version.supports(Feature::TTL_STAMPS)
    }

    /// Restarts the TTL in `record` at the next stamp. The current commit has assigned its version.
    pub fn mark_committed_group(&self, record: &mut GroupRecord) {
        if self.has_ttl_stamps() {
            record.extension.ttl_mark =
                record.get_ttl().map(|_| TtlMark::Unstamped(record.version));
        }
    }

    /// Restarts the TTL in `record` at the next stamp, or removes the mark if it has no TTL.
    pub fn mark_group(&mut self, record: &mut GroupRecord) {
        if self.has_ttl_stamps() {
            record.extension.ttl_mark =
                record.get_ttl().map(|_| TtlMark::Unstamped(self.advance_counter()));
        }
    }

    /// Replaces the `old` entry of `group` in `Table::UnstampedGroups` with the `new` one.
    pub fn update_unstamped_index(&mut self, group: &GroupKey, old: Option<u64>, new: Option<u64>) {
        if old == new {
            return;
        }
        if let Some(counter) = old {
            self.delete(&keys::encode_unstamped(counter));
        }
        if let Some(counter) = new {
            self.put(&keys::encode_unstamped(counter), group);
            let cursor = self.extension.stamp_cursor.get_or_insert(counter);
            *cursor = counter.min(*cursor);
        }
    }

    /// Applies [`crate::Command::StampTtls`].
    pub fn stamp_ttls(&mut self, max_counter: u64, time: TtlTime) -> Result<()> {
        let Some(cursor) = self.extension.stamp_cursor else { return Ok(()) };
        let entries = list_unstamped_groups(&self.rows, cursor, STAMP_GROUP_BUDGET + 1)?;
        let covered_count = entries.partition_point(|(counter, _)| *counter <= max_counter);
        let (covered, remaining) = entries.split_at(covered_count.min(STAMP_GROUP_BUDGET));
        self.extension.stamp_cursor = remaining.first().map(|(counter, _)| *counter);
        for (counter, group) in covered {
            let record = rows::get_group_row(&self.rows, group)?;
            let record = record.filter(|record| record.get_unstamped_counter() == Some(*counter));
            let mut record = record.ok_or_else(|| {
                StorageError::Invariant(format!("group {group:?} lacks the TTL mark {counter}"))
            })?;
            let indexed = record.get_index_entries();
            // This also lowers a start in the future, since `time` follows all earlier commits too.
            record.ttl_start_time = time;
            record.extension.ttl_mark = Some(TtlMark::Stamped(*counter));
            self.record_ttl_start(time);
            self.put_group(group, &record, indexed);
        }
        Ok(())
    }
}
