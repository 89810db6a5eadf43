//! The changes of one command, or of consecutive commits.
//!
//! The shard row and the file rows are changed in memory and written once. The resulting rows do
//! not depend on which commands share a writer, because replicas batch them differently.

use bytes::Bytes;
use serde::Serialize;
use tiermem_proto::{GroupKey, Membership, PayloadId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::{Changes, Savepoint, Transaction};

use crate::backup::BackupState;
use crate::file_cache::FileCache;
use crate::garbage::INLINE_ROW_BUDGET;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{
    self, Collector, FORMAT_VERSION, IndexEntries, NamespaceRow, ShardRow, TimeCursor,
};
use crate::{GroupRecord, ShardExtension, ShardRecord};

pub(crate) struct Writer<'a> {
    pub rows: Transaction<'a>,
    pub membership: &'a Membership,
    pub shard: ShardRecord,
    pub collector: Collector,
    pub extension: ShardExtension,
    pub files: FileCache,
    /// The payloads that this command removed or skipped.
    pub dropped_payloads: Vec<PayloadId>,
    /// The large copies that the commands of this writer have dropped.
    pub dropped_copies: Vec<crate::DroppedCopy>,
    /// The number of garbage rows that this command may still remove.
    pub row_budget: usize,
}

/// The state of a [`Writer`] before a command.
pub(crate) struct Checkpoint {
    savepoint: Savepoint,
    shard: ShardRecord,
    collector: Collector,
    extension: ShardExtension,
}

/// Sets `key` to the encoding of `value`.
pub(crate) fn put_row(transaction: &mut Transaction<'_>, key: &Key, value: &impl Serialize) {
    transaction.put_with(key, |buffer| codec::append_encoding(value, buffer));
}

impl<'a> Writer<'a> {
    pub fn open(rows: Transaction<'a>, membership: &'a Membership) -> Result<Self> {
        let ShardRow { record, collector, extension, .. } = rows::get_shard_row(&rows)?;
        Ok(Self {
            rows,
            membership,
            shard: record,
            collector,
            extension: extension.0,
            files: FileCache::default(),
            dropped_payloads: Vec::new(),
            dropped_copies: Vec::new(),
            row_budget: INLINE_ROW_BUDGET,
        })
    }

    /// Saves the state before the first change of a command.
    pub fn create_checkpoint(&self) -> Checkpoint {
        let (shard, collector) = (self.shard.clone(), self.collector.clone());
        let extension = self.extension.clone();
        Checkpoint { savepoint: self.rows.create_savepoint(), shard, collector, extension }
    }

    /// Discards the changes of the current command.
    pub fn roll_back(&mut self, checkpoint: Checkpoint) {
        self.rows.roll_back(checkpoint.savepoint);
        self.files.roll_back();
        (self.shard, self.collector) = (checkpoint.shard, checkpoint.collector);
        self.extension = checkpoint.extension;
    }

    /// Ends the current command.
    pub fn finish_command(&mut self) -> Result<()> {
        if self.extension.backup_state != BackupState::Never
            && self.files.stamp_emptied_packs(self.shard.counter)
        {
            self.outdate_backup();
        }
        self.files.finish_command(&mut self.shard)?;
        self.dropped_payloads.clear();
        self.row_budget = INLINE_ROW_BUDGET;
        Ok(())
    }

    /// Returns the writes of all finished commands.
    pub fn finish(self) -> Changes {
        let Self { mut rows, shard: record, collector, extension, files, .. } = self;
        files.write_rows(&mut rows);
        let row = ShardRow {
            format_version: FORMAT_VERSION,
            record,
            collector,
            extension: extension.into(),
        };
        put_row(&mut rows, &Key::new(Table::Shard), &row);
        rows.into_changes()
    }

    /// As [`Self::put`], for a `key` that is absent.
    pub fn create(&mut self, key: &Key, value: &impl Serialize) {
        self.rows.create_with(key, |buffer| codec::append_encoding(value, buffer));
    }

    pub fn put(&mut self, key: &Key, value: &impl Serialize) {
        put_row(&mut self.rows, key, value);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.rows.delete(key);
    }

    /// Takes the next version or epoch.
    pub fn advance_counter(&mut self) -> u64 {
        self.shard.counter += 1;
        self.shard.counter
    }

    /// The number of versions that an accepted loss skips. Clients recognize the loss by that gap.
    pub const MAX_LOST_VERSION_COUNT: u64 = 1 << 32;

    /// Applies `Command::Resume`. Otherwise a condition on a lost version could hold for other content.
    pub fn skip_lost_versions(&mut self, term: u64) {
        if term > self.extension.resume_term {
            self.extension.resume_term = term;
            self.shard.counter += Self::MAX_LOST_VERSION_COUNT;
        }
    }

    /// Reads a group, unless it or its namespace was deleted.
    pub fn get_group(&self, group: &GroupKey) -> Result<Option<GroupRecord>> {
        let Some(record) = rows::get_group_row(&self.rows, group)? else { return Ok(None) };
        let is_hidden = self.collector.is_hidden(&self.rows, group, record.created_version)?;
        Ok((!is_hidden).then_some(record))
    }

    /// Writes a group, which has the entries `indexed` in the secondary indexes.
    pub fn put_group(&mut self, group: &GroupKey, record: &GroupRecord, indexed: IndexEntries) {
        self.update_indexes(group, record.created_version, indexed, record.get_index_entries());
        self.put(&keys::encode_group(Table::Groups, group), record);
    }

    /// Replaces the `old` entries of a group with the `new` ones.
    pub fn update_indexes(
        &mut self,
        group: &GroupKey,
        created_version: u64,
        old: IndexEntries,
        new: IndexEntries,
    ) {
        for (table, old_time_us, new_time_us) in [
            (Table::DueTimes, old.due_time.0, new.due_time.0),
            (Table::ExpiryTimes, old.expiry_time.0, new.expiry_time.0),
        ] {
            if old_time_us != new_time_us && old_time_us != u64::MAX {
                self.delete(&keys::encode_time(table, old_time_us, group));
            }
            if old_time_us != new_time_us && new_time_us != u64::MAX {
                self.put(&keys::encode_time(table, new_time_us, group), &created_version);
            }
        }
        self.collector.due_cursor.include_entry(new.due_time.0, group);
        self.collector.expiry_cursor.include_entry(new.expiry_time.0, group);
        self.update_unstamped_index(group, old.unstamped_counter, new.unstamped_counter);
        match (old.needs_dram, new.needs_dram) {
            (false, true) => {
                self.put(&keys::encode_group(Table::DramGroups, group), &created_version)
            }
            (true, false) => self.delete(&keys::encode_group(Table::DramGroups, group)),
            _ => {}
        }
    }

    /// Writes a namespace row, or removes one that has neither groups nor overrides.
    pub fn put_namespace(&mut self, key: &Key, row: &NamespaceRow) {
        if row.group_count == 0 && codec::is_default(&row.overrides) {
            self.delete(key);
        } else {
            self.put(key, row);
        }
    }

    /// Moves the cursor of the due-time index past the tombstones at its start.
    pub fn advance_due_cursor(&mut self) -> Result<()> {
        self.collector.due_cursor = self.find_first_entry(&self.collector.select_due_times())?;
        Ok(())
    }

    /// As [`Self::advance_due_cursor`], for the expiry index.
    pub fn advance_expiry_cursor(&mut self) -> Result<()> {
        self.collector.expiry_cursor =
            self.find_first_entry(&self.collector.select_expiry_times())?;
        Ok(())
    }

    fn find_first_entry(&self, entries: &RowRange) -> Result<TimeCursor> {
        let Some((key, _)) = self.read_rows(entries, 1)?.pop() else {
            return Ok(TimeCursor { time_us: u64::MAX, group: Bytes::new() });
        };
        let mut reader = KeyReader::new(&key);
        let time_us = reader.read_integer()?;
        Ok(TimeCursor { time_us, group: Bytes::copy_from_slice(reader.read_group()?.as_bytes()) })
    }

    /// Changes a live group. An absent one is skipped.
    pub fn update_group(
        &mut self,
        group: &GroupKey,
        update: impl FnOnce(&mut GroupRecord),
    ) -> Result<()> {
        let Some(stored) = self.get_group(group)? else { return Ok(()) };
        let mut record = stored.clone();
        update(&mut record);
        if record != stored {
            self.put_group(group, &record, stored.get_index_entries());
        }
        Ok(())
    }
}
