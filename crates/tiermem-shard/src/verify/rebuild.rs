//! Recomputes the rows that derive from groups, objects and payloads, after a bug has stored wrong ones.
//!
//! The result depends only on the rows, so replicas with equal rows stay equal. Unless the caller
//! names groups to delete, every read returns what it returned before.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{FileId, GroupKey, Membership, codec};
use tiermem_storage::index::{IndexRead, Transaction};
use tiermem_storage::{Result, StorageError};

use super::{Contents, read_contents};
use crate::backup::BackupState;
use crate::compression::PayloadTotals;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{self, Garbage, GarbageKind, IndexEntries, NamespaceRow};
use crate::writer::Writer;
use crate::{FileRecord, GroupOverrides, GroupRecord, PayloadRecord, Slot, query};

/// The steps of a repair. All replicas of a shard must use the same rules, or they diverge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairRules {
    /// The steps of a build of cluster version 4, which ignore tags, inline payloads and backups.
    Version4,
    /// The steps of cluster version 5, after which a deleted group looks like a deletion by a client.
    Version5,
    /// All steps. The deletion of a group skips versions, as every accepted loss does.
    Complete,
}

impl RepairRules {
    /// Selects the rules that every build applies to the rows in `index`, unless the map names others.
    pub fn select_by_shard_version(index: &dyn IndexRead) -> Result<Self> {
        let version = query::get_shard_extension(index)?.cluster_version;
        Ok(if version.supports(Feature::DEFAULT_COMPLETE_REPAIRS) {
            Self::Version5
        } else {
            Self::Version4
        })
    }
}

/// Lists the groups with a row that does not decode, or with an object that contradicts its
/// payload rows. No other row tells what such a group held.
pub fn list_damaged_groups(index: &dyn IndexRead) -> Result<Vec<GroupKey>> {
    let (collector, mut damaged) = (rows::get_shard_row(index)?.collector, Vec::new());
    for row in RowRange::of_table(Table::Groups).scan(index) {
        let (key, value) = row?;
        let group = KeyReader::new(&key).read_group()?;
        let is_intact = match codec::decode::<GroupRecord>(&value) {
            Ok(record) => {
                collector.is_hidden(index, &group, record.created_version)?
                    || read_intact_contents(index, &group, &record)?.is_some()
            }
            Err(_) => false,
        };
        damaged.extend((!is_intact).then_some(group));
    }
    Ok(damaged)
}

fn read_intact_contents(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
) -> Result<Option<Contents>> {
    match read_contents(index, group, record) {
        Err(StorageError::Invariant(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Deletes `deleted_groups`, and recomputes the garbage queue, the counters, the secondary indexes
/// and the file references. It reads every row of the shard.
pub fn rebuild_derived_rows(
    transaction: &mut Transaction<'_>,
    membership: &Membership,
    deleted_groups: &[GroupKey],
    rules: RepairRules,
) -> Result<()> {
    // Queries read the shard row from the transaction, so each step stores it for the next one.
    let mut run_step = |step: &dyn Fn(&mut Writer<'_>) -> Result<()>| {
        let mut writer = Writer::open(transaction.lend_changes(), membership)?;
        step(&mut writer)?;
        transaction.restore_changes(writer.finish());
        Ok(())
    };
    run_step(&|writer| {
        deleted_groups.iter().try_for_each(|group| writer.purge_group(group, rules))
    })?;
    run_step(&|writer| writer.rebuild_garbage_queue())?;
    run_step(&|writer| writer.rebuild_groups())?;
    if rules != RepairRules::Version4 {
        run_step(&|writer| writer.rebuild_tags())?;
        run_step(&|writer| writer.rebuild_unlocated_payloads())?;
    }
    run_step(&|writer| {
        writer.rebuild_files(rules)?;
        if rules == RepairRules::Complete && !deleted_groups.is_empty() {
            writer.shard.counter += Writer::MAX_LOST_VERSION_COUNT;
        }
        Ok(())
    })
}

impl Writer<'_> {
    fn read_table(&self, table: Table) -> Result<Vec<(Bytes, Bytes)>> {
        self.read_rows(&RowRange::of_table(table), usize::MAX)
    }

    fn clear_tables(&mut self, tables: &[Table]) -> Result<()> {
        for table in tables {
            self.read_table(*table)?.iter().for_each(|(key, _)| self.delete(key));
        }
        Ok(())
    }

    /// Removes all rows of `group` without decoding their values.
    fn purge_group(&mut self, group: &GroupKey, rules: RepairRules) -> Result<()> {
        if let Ok(Some(record)) = rows::get_group_row(&self.rows, group) {
            self.set_tag(group, record.created_version, "", false)?;
        }
        for table in
            [Table::Groups, Table::Objects, Table::Chunks, Table::Payloads, Table::SearchPages]
        {
            let range = keys::encode_group(table, group).into_prefix_range();
            for (key, _) in self.read_rows(&range, usize::MAX)? {
                self.delete_object_row(&key)?;
            }
        }
        if rules != RepairRules::Version4 {
            self.outdate_backup();
        }
        self.record_group_deletion(group)
    }

    /// Numbers the entries consecutively. The tail never decreases, because erasure waits until the
    /// head has passed an earlier tail.
    fn rebuild_garbage_queue(&mut self) -> Result<()> {
        let mut entries = Vec::<Garbage>::new();
        for (key, value) in self.read_table(Table::Garbage)? {
            self.delete(&key);
            entries.push(codec::decode(&value)?);
        }
        let count_namespaces = |entries: &[Garbage]| {
            entries.iter().filter(|entry| entry.kind == GarbageKind::Namespace).count() as u64
        };
        // With a count of 0, the groups of a deleted namespace would be visible again.
        if count_namespaces(&entries) < self.collector.deleted_namespace_count {
            let rows = RowRange::of_table(Table::Groups);
            entries.push(Garbage { kind: GarbageKind::Namespace, rows });
        }
        self.collector.deleted_namespace_count = count_namespaces(&entries);
        self.collector.queue_tail = self.collector.queue_tail.max(self.collector.queue_head);
        self.collector.queue_head = self.collector.queue_tail;
        for entry in entries {
            self.put(&keys::encode_garbage(self.collector.queue_tail), &entry);
            self.collector.queue_tail += 1;
        }
        self.collector.request_cursor_us = 0;
        Ok(())
    }

    fn rebuild_groups(&mut self) -> Result<()> {
        self.clear_tables(&[
            Table::DueTimes,
            Table::ExpiryTimes,
            Table::DramGroups,
            Table::UnstampedTtls,
            Table::ObjectExpiryTimes,
        ])?;
        self.index_all_object_ttls()?;
        let mut namespaces = BTreeMap::new();
        for (key, value) in self.read_table(Table::Namespaces)? {
            let row = NamespaceRow { group_count: 0, ..codec::decode(&value)? };
            namespaces.insert(Key::from(&key), row);
        }
        let has_deleted_namespace = self.collector.deleted_namespace_count > 0;
        for (key, value) in self.read_table(Table::Groups)? {
            let group = KeyReader::new(&key).read_group()?;
            let mut record: GroupRecord = codec::decode(&value)?;
            let version = record.created_version;
            if !self.collector.is_hidden(&self.rows, &group, version)? {
                self.recount_group(&group, &mut record)?;
            }
            self.put_group(&group, &record, IndexEntries::NONE);
            self.shard.counter =
                self.shard.counter.max(record.version).max(record.placement.epoch.0);
            self.shard.counter = self.shard.counter.max(record.get_mark_counter());
            if !(has_deleted_namespace && rows::is_namespace_deleted(&self.rows, &group, version)?)
            {
                let key = keys::encode_namespace(group.as_bytes());
                let row = namespaces.entry(key).or_insert(NamespaceRow::new(version));
                row.created_version = row.created_version.min(version);
                row.group_count += 1;
            }
        }
        self.shard.group_count = namespaces.values().map(|row| row.group_count).sum();
        namespaces.iter().for_each(|(key, row)| self.put_namespace(key, row));
        Ok(())
    }

    /// Recomputes the totals in `record`, unless the group is damaged.
    fn recount_group(&self, group: &GroupKey, record: &mut GroupRecord) -> Result<()> {
        let Some(contents) = read_intact_contents(&self.rows, group, record)? else {
            return Ok(());
        };
        (record.object_count, record.logical_bytes) =
            (contents.object_count, contents.logical_bytes);
        if let Some(bytes) = &mut record.extension.metadata_bytes {
            *bytes = contents.metadata_bytes;
        }
        if let Some(state) = &mut record.extension.search {
            **state = state.with_totals(&contents.search);
        }
        let GroupOverrides { own, inherited, .. } = record.overrides;
        record.overrides = GroupOverrides { own, inherited, ..contents.overrides };
        (record.usage, record.extension.savings) = Default::default();
        let start = Slot { version: record.created_version, ordinal: 0 };
        for (_, payload) in query::list_payloads(&self.rows, group, start, usize::MAX)? {
            record.add_totals(payload.get_totals());
        }
        Ok(())
    }

    fn rebuild_tags(&mut self) -> Result<()> {
        self.clear_tables(&[Table::Tags, Table::TagMarkerCounts])?;
        self.index_all_tags()
    }

    fn rebuild_unlocated_payloads(&mut self) -> Result<()> {
        self.remove_orphaned_unlocated_rows()?;
        self.extension.unlocated_bytes = 0;
        for row in RowRange::of_table(Table::Payloads).scan(&self.rows) {
            let payload: PayloadRecord = codec::decode(&row?.1)?;
            if payload.is_unlocated() {
                self.extension.unlocated_bytes += u64::from(payload.size);
            }
        }
        Ok(())
    }

    fn rebuild_files(&mut self, rules: RepairRules) -> Result<()> {
        let stored = BTreeMap::from_iter(query::list_files(&self.rows, None, usize::MAX)?);
        let mut files = stored.clone();
        files.values_mut().for_each(|file| file.live_bytes = 0);
        let mut totals = PayloadTotals::default();
        let mut index_keys = Vec::new();
        for row in RowRange::of_table(Table::Payloads).scan(&self.rows) {
            let (key, value) = row?;
            let (mut reader, payload) =
                (KeyReader::new(&key), codec::decode::<PayloadRecord>(&value)?);
            let (group, slot @ Slot { version, .. }) = (reader.read_group()?, reader.read_slot()?);
            index_keys.extend(crate::parts::list_index_keys(&group, slot, &payload.extension));
            totals += payload.get_totals();
            for location in &payload.locations {
                let new_file = FileRecord { min_version: version, ..FileRecord::default() };
                let file = files.entry(location.file).or_insert(new_file);
                file.live_bytes += u64::from(payload.size);
                file.length = file.length.max(location.offset.saturating_add(payload.size.into()));
                file.min_version = file.min_version.min(version);
                file.max_version = file.max_version.max(version);
            }
        }
        (self.shard.usage, self.extension.savings) = (totals.usage, totals.savings);
        self.clear_tables(&[Table::PayloadDueTimes, Table::PayloadTargets])?;
        index_keys.iter().for_each(|key| self.put(key, &true));
        (self.shard.pack_bytes, self.shard.damaged_file_count) = (0, 0);
        let must_pin_packs =
            rules != RepairRules::Version4 && self.extension.backup_state != BackupState::Never;
        for (id, mut file) in files {
            self.shard.damaged_file_count += u64::from(file.is_damaged && file.live_bytes > 0);
            match id {
                FileId::Segment(_) if file.live_bytes == 0 => self.delete(&keys::encode_file(id)),
                FileId::Segment(_) => self.put(&keys::encode_file(id), &file),
                FileId::Pack(_) => {
                    let was_referenced = stored.get(&id).is_some_and(|file| file.live_bytes > 0);
                    // The earlier backups refer to the pack; see `BackupRecord::pins_pack`.
                    if must_pin_packs && was_referenced && file.live_bytes == 0 {
                        file.max_version = self.shard.counter;
                    }
                    self.shard.pack_bytes = self.shard.pack_bytes.wrapping_add(file.length);
                    self.put(&keys::encode_file(id), &file);
                }
            }
        }
        Ok(())
    }
}
