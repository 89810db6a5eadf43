//! Changes of targets and TTLs.
//!
//! A change for a namespace or a kind refreshes a bounded number of groups at once, and leaves the
//! others to the queue of `CollectGarbage`. It therefore completes across a change of leader.

use tiermem_proto::limits::{MAX_OBJECT_TARGET_COUNT, check_limit, validate_bound};
use tiermem_proto::{AgingTime, Error, ErrorKind, GroupKey, TtlTime};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::keys::{self, Key, Table};
use crate::request::Execution;
use crate::rows::{Garbage, GarbageKind, NamespaceRow, get_object, get_row};
use crate::writer::Writer;
use crate::{
    KindTargets, OverrideAddress, OverrideChange, Overrides, Receipt, Ttl, TtlExtension,
    WriteGuard, WriteOutcome,
};

impl Overrides {
    fn apply_change(&mut self, change: &OverrideChange, ttl_time: TtlTime) {
        self.target = change.target.unwrap_or(self.target);
        // Setting the same TTL again must not postpone the expiry.
        if let Some(duration) = change.ttl
            && duration != self.ttl.map(|ttl| ttl.duration)
        {
            self.ttl = duration.map(|duration| Ttl { duration, start_time: ttl_time });
        }
    }
}

impl OverrideAddress {
    /// The address of the namespace of `group`.
    pub fn of_namespace(group: &GroupKey) -> Self {
        let [tenant, namespace, _] = group.decode_names();
        Self::Namespace { tenant, namespace }
    }

    /// The common prefix of the keys of its groups.
    pub fn encode_prefix(&self) -> Vec<u8> {
        match self {
            Self::Namespace { tenant, namespace } => GroupKey::encode_prefix(tenant, namespace, ""),
            Self::Group(group) | Self::Object(group, _) => group.as_bytes().to_vec(),
        }
    }

    /// The error for an absent owner.
    pub fn create_absent_error(&self) -> Error {
        let owner = match self {
            Self::Namespace { namespace, .. } => format!("namespace {namespace:?}"),
            Self::Group(group) => format!("group {group:?}"),
            Self::Object(group, name) => format!("object {name:?} of group {group:?}"),
        };
        Error::new(ErrorKind::NotFound, format!("{owner} does not exist"))
    }

    /// The inner result is `Conflict` if the group has another version than `expected_version`.
    pub fn check_version(
        &self,
        index: &dyn IndexRead,
        expected_version: Option<u64>,
    ) -> Result<Result<(), Error>> {
        let (Self::Group(group) | Self::Object(group, _), Some(expected)) =
            (self, expected_version)
        else {
            return Ok(Ok(()));
        };
        let version = crate::query::get_group(index, group)?.map_or(0, |record| record.version);
        let message = format!("the group has version {version}, but if_version is {expected}");
        Ok(if version == expected { Ok(()) } else { Err(Error::new(ErrorKind::Conflict, message)) })
    }

    fn validate_names(&self) -> Result<(), Error> {
        match self {
            Self::Namespace { tenant, namespace } => {
                validate_bound("tenant", tenant).and(validate_bound("namespace", namespace))
            }
            Self::Group(_) => Ok(()),
            Self::Object(_, name) => validate_bound("object", name),
        }
    }
}

impl Writer<'_> {
    /// A command of format 3 has no `ttl_time`, and leaves the payload rows unchanged.
    pub fn set_overrides(
        &mut self,
        change: OverrideChange,
        ttl_time: Option<TtlTime>,
        guard: WriteGuard,
    ) -> Result<WriteOutcome> {
        let (copies_targets, ttl_time) =
            (ttl_time.is_some(), ttl_time.unwrap_or(TtlTime::from_format_3(change.time)));
        if let Err(error) = change.address.validate_names() {
            return Ok(WriteOutcome::Refused(error));
        }
        let prefix = change.address.encode_prefix();
        if !self.shard.range.overlaps_prefix(&prefix) {
            return Ok(WriteOutcome::Refused(Error::not_leader(None)));
        }
        self.execute_once(change.request, guard, &prefix, |writer| {
            if let Err(error) = change.address.check_version(&writer.rows, guard.group_version)? {
                return Ok(Execution::Refused(error));
            }
            writer.record_ttl_start(ttl_time);
            let result = match &change.address {
                OverrideAddress::Namespace { .. } => {
                    Ok(writer.change_namespace(&prefix, &change, ttl_time, guard.restore_id)?)
                }
                OverrideAddress::Group(group) => {
                    writer.change_group(group, None, &change, ttl_time, copies_targets)?
                }
                OverrideAddress::Object(group, name) => {
                    writer.change_group(group, Some(name), &change, ttl_time, copies_targets)?
                }
            };
            Ok(match result {
                Ok(()) => Execution::Applied { receipt: Receipt::default(), is_new_group: false },
                Err(error) => Execution::Refused(error),
            })
        })
    }

    fn change_namespace(
        &mut self,
        prefix: &[u8],
        change: &OverrideChange,
        ttl_time: TtlTime,
        restore_id: Option<u64>,
    ) -> Result<()> {
        let key = keys::encode_namespace(prefix);
        let mut row = match get_row(&self.rows, &key)? {
            Some(row) => row,
            None => NamespaceRow::new(self.advance_counter()),
        };
        let previous = row;
        row.overrides.apply_change(change, ttl_time);
        if row.overrides.ttl != previous.overrides.ttl {
            self.record_ttl_change(&mut row);
        }
        row.extension.ttl_restore_id = restore_id.or(row.extension.ttl_restore_id);
        if row != previous {
            self.put_namespace(&key, &row);
        }
        if row.overrides == previous.overrides {
            return Ok(());
        }
        self.refresh_groups(prefix, change.time)
    }

    /// Makes each group that inherits the TTL of `namespace` restart it at its next refresh.
    fn record_ttl_change(&mut self, namespace: &mut NamespaceRow) {
        if self.has_ttl_stamps() {
            namespace.extension.ttl_change_counter = self.advance_counter();
        }
    }

    /// Applies [`crate::Command::RaiseTtlStart`].
    pub fn raise_ttl_start(&mut self, group: &GroupKey, time: TtlTime) -> Result<WriteOutcome> {
        if !self.shard.range.contains(group.as_bytes()) {
            return Ok(WriteOutcome::Refused(Error::not_leader(None)));
        }
        self.record_ttl_start(time);
        self.update_group(group, |record| record.raise_ttl_start(time))?;
        let (receipt, dropped_payloads) = Default::default();
        Ok(WriteOutcome::Applied { receipt, is_new_group: false, dropped_payloads })
    }

    /// Applies [`crate::Command::ExtendRestoredTtl`].
    pub fn extend_restored_ttl(&mut self, extension: &TtlExtension) -> Result<()> {
        let prefix = extension.address.encode_prefix();
        if !matches!(extension.address, OverrideAddress::Namespace { .. })
            || extension.address.validate_names().is_err()
            || !self.shard.range.contains(&prefix)
        {
            return Ok(());
        }
        let key = keys::encode_namespace(&prefix);
        let has_restored_ttl = |row: &NamespaceRow| {
            row.overrides.ttl == Some(extension.restored)
                && row.extension.ttl_restore_id != Some(extension.restore_id)
        };
        let Some(mut row) = get_row(&self.rows, &key)?.filter(has_restored_ttl) else {
            return Ok(());
        };
        row.overrides.ttl = extension.longer;
        self.record_ttl_change(&mut row);
        self.record_ttl_start(extension.longer.map(|ttl| ttl.start_time).unwrap_or_default());
        self.put_namespace(&key, &row);
        self.refresh_groups(&prefix, extension.time)
    }

    /// Changes the group, or its `object`. An inner error refuses the change.
    fn change_group(
        &mut self,
        group: &GroupKey,
        object: Option<&str>,
        change: &OverrideChange,
        ttl_time: TtlTime,
        copies_targets: bool,
    ) -> Result<Result<(), Error>> {
        let Some(mut record) = self.get_group(group)? else {
            return Ok(Err(change.address.create_absent_error()));
        };
        let (indexed, shared_target) = (record.get_index_entries(), record.get_shared_target());
        let mut stale_objects = None;
        if let Some(name) = object {
            let key = keys::encode_object(group, record.created_version, name);
            let Some(mut row) = get_object(&self.rows, group, &record, name)? else {
                return Ok(Err(change.address.create_absent_error()));
            };
            stale_objects = copies_targets.then(|| record.select_stale_objects(group, &key));
            record.overrides.remove_object(row.kind(), row.target())?;
            row.set_target(change.target.unwrap_or(row.target()));
            record.overrides.add_object(row.kind(), row.target());
            let target_count = record.overrides.target_counts.len() as u64;
            let quantity = "the number of distinct object targets in the group";
            if let Err(error) = check_limit(quantity, target_count, MAX_OBJECT_TARGET_COUNT) {
                return Ok(Err(error));
            }
            self.put(&key, &row);
        } else {
            let previous_ttl = record.overrides.own.ttl;
            // The TTL of the namespace may have ended long ago, and would delete the group at once.
            if change.ttl == Some(None) && previous_ttl.is_some() {
                record.raise_ttl_start(ttl_time);
            }
            record.overrides.own.apply_change(change, ttl_time);
            if record.overrides.own.ttl != previous_ttl {
                self.mark_group(&mut record);
            }
        }
        record.update_requirement(&self.shard.kind_targets, change.time);
        record.check_shared_target(
            shared_target,
            change.time,
            self.extension.has_prompt_scheduling,
        );
        self.put_group(group, &record, indexed);
        if let Some(rows) = stale_objects {
            let kind = GarbageKind::StaleObjectTargets { group: group.clone(), time: change.time };
            self.discard(Garbage { kind, rows })?;
        }
        Ok(Ok(()))
    }

    pub fn set_kind_targets(&mut self, targets: KindTargets, time: AgingTime) -> Result<()> {
        if std::mem::replace(&mut self.shard.kind_targets, targets) == targets {
            return Ok(());
        }
        self.refresh_groups(&[], time)
    }

    fn refresh_groups(&mut self, prefix: &[u8], time: AgingTime) -> Result<()> {
        let rows = Key::new(Table::Groups).with_bytes(prefix).into_prefix_range();
        self.discard(Garbage { kind: GarbageKind::StaleOverrides { time }, rows }).map(drop)
    }

    /// Applies the current overrides of its namespace and of the kinds to a live group.
    pub fn refresh_group(&mut self, group: &GroupKey, time: AgingTime) -> Result<()> {
        let key = keys::encode_namespace(group.as_bytes());
        let Some(namespace) = get_row::<NamespaceRow>(&self.rows, &key)? else { return Ok(()) };
        let Some(stored) = self.get_group(group)? else { return Ok(()) };
        let mut record = stored.clone();
        record.overrides.inherited = namespace.overrides;
        let inherits_ttl_change = record.overrides.own.ttl.is_none()
            && record.get_mark_counter() < namespace.extension.ttl_change_counter;
        // A change that precedes cluster version 6 has no counter, but its refresh may follow it.
        if inherits_ttl_change || record.get_ttl().is_some() != stored.get_ttl().is_some() {
            self.mark_group(&mut record);
        }
        let ends_hold = self.extension.has_prompt_scheduling;
        record.check_shared_target(stored.get_shared_target(), time, ends_hold);
        record.update_requirement(&self.shard.kind_targets, time);
        if record != stored {
            self.put_group(group, &record, stored.get_index_entries());
        }
        Ok(())
    }
}
