//! Lowers the stored times that a wrong clock has put into the future.
//!
//! The shard row has the latest start of any TTL, so a leader notices such times without a scan.
//! The rows are then visited through the garbage queue, in bounded steps.

use tiermem_proto::{AgingTime, GroupKey, TtlTime};
use tiermem_storage::Result;

use crate::keys::{self, Key, RowRange, Table};
use crate::parts::PayloadExtension;
use crate::rows::{Garbage, GarbageKind, NamespaceRow};
use crate::writer::Writer;
use crate::{Overrides, PayloadRecord, Slot};

impl Overrides {
    fn clamp_ttl_start(&mut self, limit: TtlTime) {
        if let Some(ttl) = &mut self.ttl {
            ttl.start_time = ttl.start_time.min(limit);
        }
    }
}

impl Writer<'_> {
    /// Records that a TTL may count from `time`.
    pub fn record_ttl_start(&mut self, time: TtlTime) {
        if let Some(latest) = &mut self.extension.max_ttl_start {
            *latest = time.max(*latest);
        }
    }

    /// Applies [`crate::Command::ClampTimes`].
    pub fn clamp_times(&mut self, aging_time: AgingTime, ttl_time: TtlTime) -> Result<()> {
        self.extension.max_ttl_start = Some(ttl_time);
        // The namespaces are first, because a new group inherits the TTL of its namespace.
        for (table, kind) in [
            (Table::Namespaces, GarbageKind::FutureNamespaceTimes),
            (Table::Groups, GarbageKind::FutureGroupTimes { aging_time }),
        ] {
            self.discard(Garbage { kind, rows: RowRange::of_table(table) })?;
        }
        if self.extension.object_expiry_cursor.is_some() {
            let rows = RowRange::of_table(Table::ObjectExpiryTimes);
            self.discard(Garbage { kind: GarbageKind::FutureObjectTtls, rows })?;
        }
        Ok(())
    }

    /// Writes after `ClampTimes` raise this limit, so none of their TTLs is shortened.
    pub fn get_ttl_start_limit(&self) -> TtlTime {
        self.extension.max_ttl_start.unwrap_or(TtlTime::NEVER)
    }

    pub fn clamp_namespace_times(&mut self, key: &Key, stored: NamespaceRow) {
        let mut row = stored;
        row.overrides.clamp_ttl_start(self.get_ttl_start_limit());
        if row != stored {
            self.put(key, &row);
        }
    }

    pub fn clamp_group_times(&mut self, group: &GroupKey, aging_time: AgingTime) -> Result<()> {
        let ttl_limit = self.get_ttl_start_limit();
        // The limit was read before the proposal of `ClampTimes`, so only a stamp may lower a start.
        if let Some(mut record) = self.get_group(group)?.filter(|_| self.has_ttl_stamps())
            && record
                .get_ttl()
                .is_some_and(|ttl| record.get_expiry_time() > ttl_limit + ttl.duration)
        {
            let indexed = record.get_index_entries();
            self.mark_group(&mut record);
            self.put_group(group, &record, indexed);
        }
        self.refresh_group(group, aging_time)?;
        let mut payload_rows = None;
        self.update_group(group, |record| {
            record.ttl_start_time = record.ttl_start_time.min(ttl_limit);
            record.overrides.own.clamp_ttl_start(ttl_limit);
            record.extension.parts.load_time = record.extension.parts.load_time.min(aging_time);
            let placement = &mut record.placement;
            placement.hold_time = placement.hold_time.map(|time| time.min(aging_time));
            if placement.last_access_time > aging_time {
                placement.last_access_time = aging_time;
                placement.due_time = placement.due_time.min(aging_time);
                placement.dram_entries = Default::default();
                // A write is also an access, so the payloads of other groups need no visit.
                payload_rows = Some(keys::select_versions(
                    Table::Payloads,
                    group,
                    record.created_version,
                    record.version,
                ));
            }
        })?;
        let Some(rows) = payload_rows else { return Ok(()) };
        let kind = GarbageKind::FuturePayloadTimes { group: group.clone(), aging_time };
        self.discard(Garbage { kind, rows }).map(drop)
    }

    /// Lowers the times of the payload in `slot`, which would delay its upload and its demotion.
    pub fn clamp_payload_times(
        &mut self,
        group: &GroupKey,
        slot: Slot,
        aging_time: AgingTime,
    ) -> Result<()> {
        let mut has_changes = false;
        self.update_payload(group, slot, |PayloadRecord { write_time, extension, .. }| {
            let PayloadExtension { access_time, due_time, .. } = &mut extension.0;
            for time in [write_time, access_time].into_iter().chain(due_time) {
                has_changes |= *time > aging_time;
                *time = aging_time.min(*time);
            }
        })?;
        if !has_changes {
            return Ok(());
        }
        // The leader may have scheduled the group by the old times while this row was queued.
        self.update_group(group, |record| {
            record.placement.due_time = record.placement.due_time.min(aging_time);
        })
    }
}
