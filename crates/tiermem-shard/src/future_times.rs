//! Lowers the stored times that a wrong clock has put into the future.
//!
//! The shard row has the latest start of any TTL, so a leader notices such times without a scan.
//! The rows are then visited through the garbage queue, in bounded steps.

use bytes::Bytes;
use tiermem_proto::{AgingTime, GroupKey};
use tiermem_storage::Result;

use crate::keys::{self, Key, RowRange, Table};
use crate::rows::{Garbage, GarbageKind, NamespaceRow};
use crate::writer::Writer;
use crate::{Overrides, PayloadRecord};

impl Overrides {
    fn clamp_ttl_start(&mut self, limit: AgingTime) {
        if let Some(ttl) = &mut self.ttl {
            ttl.start_time = ttl.start_time.min(limit);
        }
    }
}

impl Writer<'_> {
    /// Records that a TTL may count from `time`.
    pub fn record_ttl_start(&mut self, time: AgingTime) {
        if let Some(latest) = &mut self.extension.max_ttl_start {
            *latest = time.max(*latest);
        }
    }

    /// Applies [`crate::Command::ClampTimes`].
    pub fn clamp_times(&mut self, aging_time: AgingTime, ttl_time: AgingTime) -> Result<()> {
        self.extension.max_ttl_start = Some(ttl_time);
        // The namespaces are first, because a new group inherits the TTL of its namespace.
        for (table, kind) in [
            (Table::Namespaces, GarbageKind::FutureNamespaceTimes),
            (Table::Groups, GarbageKind::FutureGroupTimes { aging_time }),
        ] {
            self.discard(Garbage { kind, rows: RowRange::of_table(table) })?;
        }
        Ok(())
    }

    /// Writes after `ClampTimes` raise this limit, so none of their TTLs is shortened.
    fn get_ttl_start_limit(&self) -> AgingTime {
        self.extension.max_ttl_start.unwrap_or(AgingTime::NEVER)
    }

    pub fn clamp_namespace_times(&mut self, key: &Key, stored: NamespaceRow) {
        let mut row = stored;
        row.overrides.clamp_ttl_start(self.get_ttl_start_limit());
        if row != stored {
            self.put(key, &row);
        }
    }

    pub fn clamp_group_times(&mut self, group: &GroupKey, aging_time: AgingTime) -> Result<()> {
        self.refresh_group(group, aging_time)?;
        let ttl_limit = self.get_ttl_start_limit();
        let mut payload_rows = None;
        self.update_group(group, |record| {
            record.ttl_start_time = record.ttl_start_time.min(ttl_limit);
            record.overrides.own.clamp_ttl_start(ttl_limit);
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

    /// Lowers the write time of the payload row `key`, which would delay its upload.
    pub fn clamp_write_time(
        &mut self,
        group: &GroupKey,
        key: &Bytes,
        payload: PayloadRecord,
        aging_time: AgingTime,
    ) -> Result<()> {
        if payload.write_time <= aging_time {
            return Ok(());
        }
        self.put(&Key::from(key), &PayloadRecord { write_time: aging_time, ..payload });
        // The leader may have scheduled the group by the old write time while this row was queued.
        self.update_group(group, |record| {
            record.placement.due_time = record.placement.due_time.min(aging_time);
        })
    }
}
