//! Copies the target of an object to its payload rows, where a migration finds it.
//!
//! A trace may have any number of payloads, so its chunks are visited through the garbage queue.
//! Each visit copies the current target, so overlapping changes end with the latest one.

use bytes::Bytes;
use tiermem_proto::{AgingTime, GroupKey};
use tiermem_storage::Result;

use crate::keys::{self, Key, RowRange};
use crate::parts::{DUE_IMMEDIATELY, PayloadExtension};
use crate::rows::{ChunkRow, Garbage, GarbageKind, ObjectRow, get_row};
use crate::writer::Writer;
use crate::{GroupRecord, Slot, Target};

impl PayloadExtension {
    /// The state of a payload that a commit at `time` writes for an object with `target`.
    pub(crate) fn for_new_payload(target: Option<Target>, time: AgingTime) -> Self {
        let due_time = match target {
            None | Some(Target::PinDram | Target::PinNvme) => None,
            Some(Target::Latency(_)) => Some(time),
            Some(Target::PinArchive) => Some(DUE_IMMEDIATELY),
        };
        Self { target, due_time, ..Self::default() }
    }
}

impl GroupRecord {
    /// Whether the payload rows have the targets of their objects. Those that format 3 has set are
    /// copied with the next change of a target of any object in the group.
    pub fn has_payload_targets(&self) -> bool {
        self.overrides.target_counts.is_empty() || self.extension.parts.target_change_count > 0
    }

    /// The target of the objects without one of their own, unless it is that of their kind.
    pub fn get_shared_target(&self) -> Option<Target> {
        self.overrides.own.target.or(self.overrides.inherited.target)
    }

    /// Makes the group due at `time` if its shared target is no longer `previous`, and then with
    /// `ends_hold` ends its hold. The requirement shows only the fastest object, so it may be unchanged.
    pub(crate) fn check_shared_target(
        &mut self,
        previous: Option<Target>,
        time: AgingTime,
        ends_hold: bool,
    ) {
        if self.extension.parts.target_change_count > 0 && self.get_shared_target() != previous {
            self.placement.due_time = self.placement.due_time.min(time);
            self.placement.hold_time.take_if(|_| ends_hold);
        }
    }

    /// The object rows to visit after a change of the target of the object `key`. `self` is the
    /// group before that change.
    pub(crate) fn select_stale_objects(&self, group: &GroupKey, key: &Key) -> RowRange {
        match self.has_payload_targets() {
            true => RowRange { start: key.clone(), end: key.clone().into_successor() },
            false => keys::select_objects(group, self.created_version, [""; 3]),
        }
    }
}

impl Writer<'_> {
    /// Copies the target of `object`, which is stored under `key`, to its payloads.
    pub fn copy_object_target(
        &mut self,
        group: &GroupKey,
        key: &Bytes,
        object: ObjectRow,
        time: AgingTime,
    ) -> Result<()> {
        match object {
            ObjectRow::Value { payloads, target, .. } => {
                self.set_payload_targets(group, payloads.iter(), target, time)
            }
            ObjectRow::Trace(trace) => {
                self.set_payload_targets(group, trace.tail.payloads, trace.target, time)?;
                let rows = keys::encode_trace(group, trace.id).into_prefix_range();
                let (group, object) = (group.clone(), Key::from(key));
                let kind = GarbageKind::StaleChunkTargets { group, object, time };
                self.discard(Garbage { kind, rows }).map(drop)
            }
        }
    }

    /// Copies the target of the trace `object` to the payloads of its `chunk` under `key`, unless
    /// the trace has been deleted.
    pub fn copy_trace_target(
        &mut self,
        group: &GroupKey,
        object: &Key,
        (key, chunk): (&Bytes, ChunkRow),
        time: AgingTime,
    ) -> Result<()> {
        match get_row(&self.rows, object)? {
            Some(ObjectRow::Trace(trace))
                if key.starts_with(&keys::encode_trace(group, trace.id)) =>
            {
                self.set_payload_targets(group, chunk.payloads, trace.target, time)
            }
            _ => Ok(()),
        }
    }

    fn set_payload_targets(
        &mut self,
        group: &GroupKey,
        payloads: impl IntoIterator<Item = (Slot, u32)>,
        target: Option<Target>,
        time: AgingTime,
    ) -> Result<()> {
        let Some(mut record) = self.get_group(group)? else { return Ok(()) };
        let (indexed, mut has_changes) = (record.get_index_entries(), false);
        for (slot, _) in payloads {
            self.row_budget = self.row_budget.saturating_sub(1);
            self.update_payload(group, slot, |payload| {
                if std::mem::replace(&mut payload.extension.target, target) != target {
                    record.make_payload_due(payload);
                    has_changes = true;
                }
            })?;
        }
        if has_changes {
            record.placement.due_time = record.placement.due_time.min(time);
            record.placement.hold_time = None;
            self.put_group(group, &record, indexed);
        }
        Ok(())
    }

    /// Records that a visit of objects or chunks of `group` has ended.
    pub fn finish_target_copy(&mut self, group: &GroupKey) -> Result<()> {
        self.update_group(group, |record| record.extension.parts.target_change_count += 1)
    }
}
