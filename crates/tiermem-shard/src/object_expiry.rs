//! Deletion of objects whose TTL has ended.
//!
//! As for a group, no read or commit looks at the time. The entry names no object: it deletes the first
//! ones of the expiry index, so a write that precedes it in the log has already removed its object from
//! that index.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use tiermem_proto::{AgingTime, GroupKey, PayloadId, TtlTime};
use tiermem_storage::Result;

use crate::deletion_filter::DeletionScope;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::object_ttls::ExpiryPosition;
use crate::rows::{IndexEntries, ObjectRow};
use crate::writer::Writer;
use crate::{GroupRecord, Operation, ShardExtension};

/// The object and payload rows that one `ExpireObjects` removes. A backlog takes thousands of entries, and
/// turns wait for each; see `journal/design/object-ttls.md`.
const EXPIRY_ROW_BUDGET: usize = 128;
/// The rows that a deletion writes once for each group: that of the group, and those for erasure and
/// the deletion filter.
const GROUP_ROW_COUNT: usize = 6;

impl ShardExtension {
    /// No TTL of an object ends earlier; `None` if no object has a TTL that has started.
    pub fn get_first_object_expiry_time(&self) -> Option<TtlTime> {
        self.object_expiry_cursor.map(|ExpiryPosition(time, _)| time)
    }
}

impl GroupRecord {
    /// The version of its latest commit. Unlike `version`, no expiry of objects changes it.
    pub fn get_commit_version(&self) -> u64 {
        self.extension.commit_version.unwrap_or(self.version)
    }
}

/// A group from which the current entry has removed objects.
struct ChangedGroup {
    record: GroupRecord,
    indexed: IndexEntries,
    deletions: Vec<Operation>,
    dropped_payloads: Vec<PayloadId>,
}

impl Writer<'_> {
    fn select_expiry_entries(&self) -> Option<RowRange> {
        let start = self.extension.object_expiry_cursor?.encode_key();
        Some(RowRange::of_table(Table::ObjectExpiryTimes).starting_at(start))
    }

    /// Moves the cursor of the expiry index of objects past the tombstones at its start.
    pub fn advance_object_expiry_cursor(&mut self) -> Result<()> {
        let Some(entries) = self.select_expiry_entries() else { return Ok(()) };
        let first_key = self.read_rows(&entries, 1)?.pop().map(|(key, _)| key);
        self.extension.object_expiry_cursor =
            first_key.as_ref().map(ExpiryPosition::decode_key).transpose()?;
        Ok(())
    }

    /// Applies [`crate::Command::ExpireObjects`], and returns the removed payloads of each changed group.
    pub fn expire_objects(
        &mut self,
        time: TtlTime,
        due_time: AgingTime,
    ) -> Result<Vec<(GroupKey, Vec<PayloadId>)>> {
        let Some(entries) = self.select_expiry_entries() else { return Ok(Vec::new()) };
        let entries =
            entries.ending_before(Key::new(Table::ObjectExpiryTimes).with_integer(time.0));
        let (mut groups, mut row_count) = (BTreeMap::new(), 0);
        for (entry_key, value) in self.read_rows(&entries, EXPIRY_ROW_BUDGET / 2)? {
            if row_count + groups.len() * GROUP_ROW_COUNT >= EXPIRY_ROW_BUDGET {
                break;
            }
            let (key, object, _) = self.get_indexed_object(&entry_key, &value)?;
            row_count += object.count_rows();
            self.expire_object(&key, object, &mut groups)?;
            self.extension.object_expiry_cursor = Some(ExpiryPosition::decode_key(&entry_key)?);
        }
        self.advance_object_expiry_cursor()?;
        groups.retain(|_, changed| !changed.deletions.is_empty());
        let finish_group = |(group, changed): (GroupKey, ChangedGroup)| {
            let ChangedGroup { mut record, indexed, deletions, dropped_payloads } = changed;
            // It is no touch, and does not restart the TTL of the group.
            record.extension.commit_version.get_or_insert(record.version);
            record.version = self.advance_counter();
            let scopes = DeletionScope::list_for_operations(&group, &deletions, false);
            self.add_to_deletion_filter(&scopes);
            self.mark_removals_erasable(&mut record);
            self.record_group_deletion(&group)?;
            record.update_requirement(&self.shard.kind_targets, due_time);
            self.put_group(&group, &record, indexed);
            Ok((group, dropped_payloads))
        };
        groups.into_iter().map(finish_group).collect()
    }

    /// Removes `object` from its record in `groups`. A hidden object only loses its TTL, because the
    /// deletion or the split that hides it also collects it.
    fn expire_object(
        &mut self,
        key: &Key,
        object: ObjectRow,
        groups: &mut BTreeMap<GroupKey, ChangedGroup>,
    ) -> Result<()> {
        let key_bytes = Bytes::copy_from_slice(key);
        let mut reader = KeyReader::new(&key_bytes);
        let (group, created_version) = (reader.read_group()?, reader.read_integer()?);
        let changed = match groups.entry(group.clone()) {
            Entry::Occupied(entry) => Some(entry.into_mut()),
            Entry::Vacant(entry) => self.get_group(&group)?.map(|record| {
                let (indexed, (deletions, dropped_payloads)) =
                    (record.get_index_entries(), Default::default());
                entry.insert(ChangedGroup { record, indexed, deletions, dropped_payloads })
            }),
        };
        let Some(changed) = changed.filter(|ChangedGroup { record, .. }| {
            record.created_version == created_version && !record.is_object_hidden(key, &object)
        }) else {
            self.replace_object_ttl(key, object, None);
            return Ok(());
        };
        self.release_object(&group, &mut changed.record, key, object)?;
        self.delete_object_row(key)?;
        let prefix_length = keys::encode_object(&group, created_version, "").len();
        let name = keys::decode_object_name(&key_bytes, prefix_length)?;
        changed.deletions.push(Operation::Delete { name });
        changed.dropped_payloads.append(&mut self.dropped_payloads);
        Ok(())
    }
}
