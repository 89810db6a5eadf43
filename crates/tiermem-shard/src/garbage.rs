//! Deletion of traces, groups and namespaces.
//!
//! A deletion hides its rows at once, removes a bounded number of them, and queues the remainder
//! for `CollectGarbage`. A payload counts as a file reference until its row is removed. Budgets
//! count rows and never tombstones, so all replicas remove the same rows.

use bytes::Bytes;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, GroupKey, codec, limits};
use tiermem_storage::{Result, StorageError};

use crate::compression::PayloadTotals;
use crate::counter::Counter;
use crate::deletion_filter::DeletionScope;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::request::Execution;
use crate::rows::{
    self, ChunkRow, Garbage, GarbageKind, IndexEntries, NamespaceRow, ObjectRow, TraceRow,
    ValueExtensions, get_row,
};
use crate::writer::Writer;
use crate::{GroupRecord, Overrides, PayloadRecord, Receipt, RequestKey, WriteGuard, WriteOutcome};

/// The number of rows of deleted traces, groups and namespaces that a write removes itself.
pub(crate) const INLINE_ROW_BUDGET: usize = 128;
/// The number of such rows that one `CollectGarbage` removes: a few milliseconds of apply time.
const COLLECTION_ROW_BUDGET: usize = 1024;
/// As `COLLECTION_ROW_BUDGET`, after a split. It takes thousands of entries, and turns wait for each.
const TRIM_ROW_BUDGET: usize = 128;
/// The number of rows of request results, of up to 4 KiB, that one `CollectGarbage` removes.
const COLLECTION_REQUEST_BUDGET: usize = 1024;

impl Writer<'_> {
    /// Counts the new group with `created_version` in the shard and in its namespace, and returns
    /// the overrides of the namespace.
    pub fn register_group(&mut self, group: &GroupKey, created_version: u64) -> Result<Overrides> {
        let key = keys::encode_namespace(group.as_bytes());
        let mut namespace =
            get_row(&self.rows, &key)?.unwrap_or(NamespaceRow::new(created_version));
        namespace.group_count += 1;
        self.shard.group_count += 1;
        self.put(&key, &namespace);
        Ok(namespace.overrides)
    }

    /// Deletes a live group.
    pub fn delete_group(&mut self, group: &GroupKey, record: &GroupRecord) -> Result<()> {
        let key = keys::encode_namespace(group.as_bytes());
        let mut namespace: NamespaceRow = get_row(&self.rows, &key)?.ok_or_else(|| {
            StorageError::Invariant(format!("group {group:?} has no namespace row"))
        })?;
        assert!(!is_planted(Bug::PanickingDeletion), "planted panic");
        if is_planted(Bug::MiscountedDeletion) {
            namespace.group_count = 0;
        }
        namespace.group_count.decrease(1)?;
        self.shard.group_count.decrease(1)?;
        self.put_namespace(&key, &namespace);
        self.record_group_deletion(group)?;
        self.discard_group(group, record)
    }

    /// Removes a group that neither the shard nor its namespace counts any more.
    pub fn discard_group(&mut self, group: &GroupKey, record: &GroupRecord) -> Result<()> {
        self.delete(&keys::encode_group(Table::Groups, group));
        self.set_tag(group, record.created_version, "", false)?;
        self.update_indexes(
            group,
            record.created_version,
            record.get_index_entries(),
            IndexEntries::NONE,
        );
        let has_pages = record.get_search_state().paged_count > 0;
        for (table, kind) in [
            (Table::Payloads, GarbageKind::GroupPayloads),
            (Table::Objects, GarbageKind::GroupRows),
            (Table::Chunks, GarbageKind::GroupRows),
        ]
        .into_iter()
        .chain(has_pages.then_some((Table::SearchPages, GarbageKind::GroupRows)))
        {
            let rows = keys::select_versions(table, group, record.created_version, record.version);
            self.discard(Garbage { kind, rows })?;
        }
        Ok(())
    }

    /// Removes everything of `object` except its own row, and subtracts it from `record`.
    pub fn release_object(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        key: &[u8],
        object: ObjectRow,
    ) -> Result<()> {
        record.uncharge_object(group, key, &object)?;
        record.object_count.decrease(1)?;
        record.overrides.remove_object(object.kind(), object.target())?;
        record.logical_bytes.decrease(object.size())?;
        self.update_ttl_indexes(key, object.get_ttl(), None);
        match object {
            ObjectRow::Value { payloads, extensions: ValueExtensions { document, .. }, .. } => {
                if document.size > 0 {
                    let slot = payloads.first_slot;
                    let is_hidden = record.is_version_hidden(key, slot.version);
                    self.remove_document(group, record, slot, *document, is_hidden)?;
                }
                for (slot, _) in payloads.iter() {
                    let key = keys::encode_payload(group, slot);
                    let payload = rows::get_referenced_payload(&self.rows, &key)?;
                    self.remove_payload(&key, &payload)?;
                    record.subtract_totals(payload.get_totals())?;
                }
            }
            ObjectRow::Trace(mut trace) => {
                self.seal_tail(group, &mut trace);
                let created_version = record.created_version;
                let kind = GarbageKind::Trace { group: group.clone(), created_version };
                let rows = keys::encode_trace(group, trace.id).into_prefix_range();
                record.subtract_totals(self.discard(Garbage { kind, rows })?)?;
            }
        }
        Ok(())
    }

    /// Moves the records in the tail of `trace`, if there are any, to a chunk row.
    pub fn seal_tail(&mut self, group: &GroupKey, trace: &mut TraceRow) {
        if !trace.tail.record_sizes.is_empty() {
            let key = keys::encode_trace(group, trace.id).with_integer(trace.length);
            self.create(&key, &std::mem::take(&mut trace.tail));
        }
    }

    pub fn delete_namespace(
        &mut self,
        request: RequestKey,
        guard: WriteGuard,
        tenant: &str,
        namespace: &str,
    ) -> Result<WriteOutcome> {
        let validation = limits::validate_bound("tenant", tenant)
            .and_then(|()| limits::validate_bound("namespace", namespace));
        if let Err(error) = validation {
            return Ok(WriteOutcome::Refused(error));
        }
        let prefix = GroupKey::encode_prefix(tenant, namespace, "");
        if !self.shard.range.overlaps_prefix(&prefix) {
            return Ok(WriteOutcome::Refused(Error::not_leader(None)));
        }
        self.execute_once(request, guard, &prefix, |writer| {
            if let Some(row) = get_row(&writer.rows, &keys::encode_namespace(&prefix))? {
                writer.remove_namespace(&prefix, &row)?;
            } else if writer.extension.cluster_version.supports(Feature::ABSENT_OBJECT_ERASURE) {
                // The holders may have the payloads of a refused put.
                writer.record_deletion(&keys::encode_namespace(&prefix))?;
            }
            writer.add_to_deletion_filter_at_new_version(&[DeletionScope::for_namespace(&prefix)]);
            Ok(Execution::Applied { receipt: Receipt::default(), is_new_group: false })
        })
    }

    /// Deletes the namespace with the encoded `prefix`, whose stored row is `row`.
    pub fn remove_namespace(&mut self, prefix: &[u8], row: &NamespaceRow) -> Result<()> {
        let key = keys::encode_namespace(prefix);
        self.delete(&key);
        self.record_deletion(&key)?;
        self.shard.group_count.decrease(row.group_count)?;
        self.collector.deleted_namespace_count += 1;
        let rows = Key::new(Table::Groups).with_bytes(prefix).into_prefix_range();
        self.discard(Garbage { kind: GarbageKind::Namespace, rows }).map(drop)
    }

    /// Collects `garbage` within the budget and queues the remainder.
    pub fn discard(&mut self, mut garbage: Garbage) -> Result<PayloadTotals> {
        let mut freed = PayloadTotals::default();
        if !self.collect_rows(&mut garbage, &mut freed)? {
            self.queue_garbage(&garbage);
        }
        Ok(freed)
    }

    pub fn queue_garbage(&mut self, garbage: &Garbage) {
        self.put(&keys::encode_garbage(self.collector.queue_tail), garbage);
        self.collector.queue_tail += 1;
    }

    /// Removes rows within the budget, and returns whether none is left. `freed` grows by the
    /// removed payloads of a trace.
    fn collect_rows(&mut self, garbage: &mut Garbage, freed: &mut PayloadTotals) -> Result<bool> {
        if self.row_budget == 0 {
            return Ok(false);
        }
        if let GarbageKind::Objects { group, version, time } = &garbage.kind {
            return self.collect_objects(group, *version, *time, &mut garbage.rows);
        }
        if let GarbageKind::TrimmedChunks { group, object } = &garbage.kind {
            return self.collect_trimmed_chunks(group, object, &mut garbage.rows);
        }
        // With one row more than the budget, reaching the end of `rows` proves completion.
        let limit = self.row_budget + 1;
        let rows = match garbage.kind {
            GarbageKind::ForeignGroups => self.read_foreign_groups(&garbage.rows.start, limit)?,
            _ => self.read_rows(&garbage.rows, limit)?,
        };
        for (key, value) in rows {
            if self.row_budget == 0 {
                garbage.rows.start = Key::from(&key);
                return Ok(false);
            }
            self.row_budget -= 1;
            match &garbage.kind {
                GarbageKind::Objects { .. } | GarbageKind::TrimmedChunks { .. } => {
                    unreachable!("this kind has its own function")
                }
                GarbageKind::StaleObjectTargets { group, time } => {
                    self.copy_object_target(group, &key, codec::decode(&value)?, *time)?;
                }
                GarbageKind::StaleChunkTargets { group, object, time } => {
                    self.copy_trace_target(group, object, (&key, codec::decode(&value)?), *time)?;
                }
                GarbageKind::GroupRows => {
                    self.remove_collected_ttl(&key, &value);
                    self.delete_object_row(&key)?;
                }
                GarbageKind::DeferredTtls => {
                    self.mark_deferred_ttl(&Key::from(&key), codec::decode(&value)?);
                }
                GarbageKind::FutureObjectTtls => {
                    self.clamp_object_ttl(&key, &value, self.get_ttl_start_limit())?;
                }
                GarbageKind::GroupPayloads => self.remove_payload(&key, &codec::decode(&value)?)?,
                GarbageKind::Trace { group, .. } => {
                    self.delete(&key);
                    *freed += self.remove_chunk_payloads(group, &codec::decode(&value)?)?;
                }
                GarbageKind::StaleOverrides { time } => {
                    self.refresh_group(&KeyReader::new(&key).read_group()?, *time)?;
                }
                GarbageKind::FutureNamespaceTimes => {
                    self.clamp_namespace_times(&Key::from(&key), codec::decode(&value)?);
                }
                GarbageKind::FutureGroupTimes { aging_time } => {
                    self.clamp_group_times(&KeyReader::new(&key).read_group()?, *aging_time)?;
                }
                GarbageKind::FuturePayloadTimes { group, aging_time } => {
                    let mut reader = KeyReader::new(&key);
                    reader.skip_group()?;
                    self.clamp_payload_times(group, reader.read_slot()?, *aging_time)?;
                }
                GarbageKind::ForeignGroups => {
                    self.trim_group(&KeyReader::new(&key).read_group()?, &codec::decode(&value)?)?;
                }
                GarbageKind::ForeignNamespaces => self.trim_namespace(&key)?,
                GarbageKind::Namespace => {
                    let group = KeyReader::new(&key).read_group()?;
                    let record: GroupRecord = codec::decode(&value)?;
                    if crate::rows::is_namespace_deleted(
                        &self.rows,
                        &group,
                        record.created_version,
                    )? {
                        self.discard_group(&group, &record)?;
                    }
                }
            }
        }
        match &garbage.kind {
            GarbageKind::StaleObjectTargets { group, .. }
            | GarbageKind::StaleChunkTargets { group, .. } => self.finish_target_copy(group)?,
            GarbageKind::Namespace => self.collector.deleted_namespace_count.decrease(1)?,
            GarbageKind::ForeignNamespaces => self.collector.trimmed_range = None,
            _ => {}
        }
        Ok(true)
    }

    pub fn remove_chunk_payloads(
        &mut self,
        group: &GroupKey,
        chunk: &ChunkRow,
    ) -> Result<PayloadTotals> {
        let mut freed = PayloadTotals::default();
        for (slot, _) in &chunk.payloads {
            let key = keys::encode_payload(group, *slot);
            // A later deletion of the whole group may have removed the payload already.
            if let Some(payload) = get_row::<PayloadRecord>(&self.rows, &key)? {
                self.remove_payload(&key, &payload)?;
                freed += payload.get_totals();
            }
            self.row_budget = self.row_budget.saturating_sub(1);
        }
        Ok(freed)
    }

    pub fn read_rows(&self, range: &RowRange, limit: usize) -> Result<Vec<(Bytes, Bytes)>> {
        range.scan(&self.rows).take(limit).collect()
    }

    pub fn collect_garbage(&mut self, request_floor_us: u64) -> Result<()> {
        self.shard.request_floor_us = self.shard.request_floor_us.max(request_floor_us);
        self.collect_requests()?;
        self.advance_due_cursor()?;
        self.advance_expiry_cursor()?;
        self.advance_object_expiry_cursor()?;
        let is_trimming = self.collector.trimmed_range.is_some();
        self.row_budget = if is_trimming { TRIM_ROW_BUDGET } else { COLLECTION_ROW_BUDGET };
        while self.row_budget > 0 && self.collector.queue_head < self.collector.queue_tail {
            let sequence = self.collector.queue_head;
            let key = keys::encode_garbage(sequence);
            let mut garbage: Garbage = get_row(&self.rows, &key)?.ok_or_else(|| {
                StorageError::Invariant(format!("the garbage queue has no entry {sequence}"))
            })?;
            let mut freed = PayloadTotals::default();
            if self.collect_rows(&mut garbage, &mut freed)? {
                self.delete(&key);
                self.collector.queue_head += 1;
                if let GarbageKind::Trace { group, .. }
                | GarbageKind::Objects { group, .. }
                | GarbageKind::TrimmedChunks { group, .. } = &garbage.kind
                {
                    self.record_group_deletion(group)?;
                }
            } else {
                self.put(&key, &garbage);
            }
            self.row_budget = self.row_budget.saturating_sub(1);
            if let GarbageKind::Trace { group, created_version } = garbage.kind
                && let Some(mut record) = self.get_group(&group)?
                && record.created_version == created_version
            {
                record.subtract_totals(freed)?;
                self.put_group(&group, &record, record.get_index_entries());
            }
        }
        Ok(())
    }

    fn collect_requests(&mut self) -> Result<()> {
        let floor_us = self.shard.request_floor_us;
        let expired = self.collector.select_expired_requests(floor_us);
        let rows = self.read_rows(&expired, COLLECTION_REQUEST_BUDGET + 1)?;
        self.collector.request_cursor_us = match rows.get(COLLECTION_REQUEST_BUDGET) {
            Some((key, _)) => KeyReader::new(key).read_integer()?,
            None => floor_us,
        };
        for (key, _) in rows.iter().take(COLLECTION_REQUEST_BUDGET) {
            self.delete(key);
        }
        Ok(())
    }
}
