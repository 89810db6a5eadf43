//! Starts each TTL with a log entry that follows the one that caused it.
//!
//! The time in a commit was read before its proposal, which may have taken arbitrarily long. A commit
//! under a TTL, or a change of the TTL that applies to a group, therefore only marks the group as
//! *unstamped*. The leader reads the applied counter, then samples the clocks, and proposes
//! [`crate::Command::StampTtls`] with both. Invariants:
//! - An unstamped group has no expiry time.
//! - Each mark takes a new value of the counter, so a stamp covers only marks that precede its time.
//!
//! The TTL of an object starts in the same way, and its mark is in the same table; see `object_ttls`.
//! A group without a TTL has no mark. Neither has one whose TTL started before cluster version 6.

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{GroupKey, TtlTime, codec};
use tiermem_storage::{Result, StorageError};

use crate::keys::{self, KeyReader, RowRange, Table};
use crate::writer::Writer;
use crate::{GroupRecord, Ttl, rows};

/// The number of groups and objects that one `StampTtls` changes: a few milliseconds of apply time.
const STAMP_BUDGET: usize = 512;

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

    /// The key of the group in `Table::UnstampedTtls`.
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

/// The entries of the unstamped groups and objects from `min_counter` upward. It includes hidden ones.
pub(crate) fn select_unstamped_ttls(min_counter: u64) -> RowRange {
    RowRange::of_table(Table::UnstampedTtls).starting_at(keys::encode_unstamped(min_counter))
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

    /// Replaces the `old` entry of `group` in `Table::UnstampedTtls` with the `new` one.
    pub fn update_unstamped_index(&mut self, group: &GroupKey, old: Option<u64>, new: Option<u64>) {
        if old == new {
            return;
        }
        if let Some(counter) = old {
            self.delete(&keys::encode_unstamped(counter));
        }
        if let Some(counter) = new {
            self.put(&keys::encode_unstamped(counter), group);
            self.lower_stamp_cursor(counter);
        }
    }

    /// Makes the next stamp include the marks with `counter`.
    pub fn lower_stamp_cursor(&mut self, counter: u64) {
        let cursor = self.extension.stamp_cursor.get_or_insert(counter);
        *cursor = counter.min(*cursor);
    }

    /// Applies [`crate::Command::StampTtls`].
    pub fn stamp_ttls(&mut self, max_counter: u64, time: TtlTime) -> Result<()> {
        let Some(cursor) = self.extension.stamp_cursor.take() else { return Ok(()) };
        let entries = self.read_rows(&select_unstamped_ttls(cursor), STAMP_BUDGET + 1)?;
        for (entry_index, (key, value)) in entries.iter().enumerate() {
            let counter = KeyReader::new(key).read_integer()?;
            if counter > max_counter || entry_index == STAMP_BUDGET {
                self.lower_stamp_cursor(counter);
                break;
            }
            match key[..] == *keys::encode_unstamped(counter) {
                true => self.stamp_group(&codec::decode(value)?, counter, time)?,
                false => self.stamp_object(key, value, time)?,
            }
            self.record_ttl_start(time);
        }
        Ok(())
    }

    fn stamp_group(&mut self, group: &GroupKey, counter: u64, time: TtlTime) -> Result<()> {
        let record = rows::get_group_row(&self.rows, group)?;
        let record = record.filter(|record| record.get_unstamped_counter() == Some(counter));
        let mut record = record.ok_or_else(|| {
            StorageError::Invariant(format!("group {group:?} lacks the TTL mark {counter}"))
        })?;
        let indexed = record.get_index_entries();
        // This also lowers a start in the future, since `time` follows all earlier commits too.
        record.ttl_start_time = time;
        record.extension.ttl_mark = Some(TtlMark::Stamped(counter));
        self.put_group(group, &record, indexed);
        Ok(())
    }
}
