//! The placement state of single payloads, with which a part of a group can be on another tier than
//! the group.
//!
//! Most payloads are never read once they are old, and store nothing: the placement loop passes
//! them in version order with [`PartState::cursor`]. Only a payload that stays on NVMe behind the
//! cursor, awaits a promotion or has a target of its own gets a due time and an index entry.
//!
//! Invariants:
//! - `Table::PayloadDueTimes` and `Table::PayloadTargets` are functions of the payload rows.
//! - A payload that regains a local copy has a due time, or the cursor moves back to it.
//! - No promise depends on this state. The copy rule is checked without it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::is_default;
use tiermem_proto::{AgingTime, GroupKey};
use tiermem_storage::Result;
use tiermem_storage::index::{IndexRead, Rows};

use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::rows::{get_object, get_referenced_payload};
use crate::writer::Writer;
use crate::{DurableTier, GroupRecord, PayloadRecord, Slot, Target, query};

/// The due time of a payload that has been requested, or whose target has changed.
pub const DUE_IMMEDIATELY: AgingTime = AgingTime(0);

/// The fields that a payload row has gained since format 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PayloadExtension {
    /// The latest persisted read of the payload or of a sibling; time 0 if there is none.
    #[serde(rename = "a", skip_serializing_if = "is_default")]
    pub access_time: AgingTime,
    /// When the placement loop decides about this payload. It is not demoted earlier.
    #[serde(rename = "d", skip_serializing_if = "is_default")]
    pub due_time: Option<AgingTime>,
    /// A copy of the target of its object.
    #[serde(rename = "t", skip_serializing_if = "is_default")]
    pub target: Option<Target>,
    /// A touch has found it only in the archive, and has requested its promotion.
    #[serde(rename = "r", skip_serializing_if = "is_default")]
    pub is_requested: bool,
    /// A single read after a long time has promoted it, as in a scan, so eviction evicts it first.
    #[serde(rename = "p", skip_serializing_if = "is_default")]
    pub is_on_probation: bool,
    /// The [`PartState::load_time`] before its import, which is therefore no access to it.
    #[serde(rename = "i", skip_serializing_if = "is_default")]
    pub ignored_load_time: AgingTime,
    /// The size of the search fields with which it begins.
    #[serde(rename = "s", skip_serializing_if = "is_default")]
    pub search_field_size: u32,
    /// Present if the stored bytes are zstd frames.
    #[serde(rename = "z", skip_serializing_if = "is_default")]
    pub uncompressed_size: Option<u32>,
}

/// What the group row stores about the placement of its payloads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PartState {
    /// The version and ordinal of the first payload that the placement loop has not passed.
    #[serde(rename = "c", skip_serializing_if = "is_default")]
    cursor: (u64, u32),
    /// The latest promotion, move or prefetch of the whole group.
    #[serde(rename = "l", skip_serializing_if = "is_default")]
    pub load_time: AgingTime,
    /// Identifies the policy and the targets with which the cursor has advanced. While it is 0, no
    /// payload of a group on NVMe is meant to be in the archive alone.
    #[serde(rename = "f", skip_serializing_if = "is_default")]
    pub rules_fingerprint: u32,
    /// The unserved requests to scan the group for cold payloads that belong on NVMe.
    #[serde(rename = "r", skip_serializing_if = "is_default")]
    pub restoration_request_count: u32,
    /// A payload has had a due time, so the index may have entries for this group.
    #[serde(rename = "d", skip_serializing_if = "is_default")]
    pub has_due_times: bool,
    /// How often targets have been copied from objects to payloads. While it is 0, the objects with
    /// a target are from format 3, and their payload rows lack it.
    #[serde(rename = "t", skip_serializing_if = "is_default")]
    pub target_change_count: u64,
    /// Payloads have been imported since `load_time`.
    #[serde(rename = "i", skip_serializing_if = "is_default")]
    pub has_later_imports: bool,
}

impl PartState {
    /// The first payload that the placement loop has not passed.
    pub fn cursor(&self) -> Slot {
        Slot { version: self.cursor.0, ordinal: self.cursor.1 }
    }

    /// Applies the fields of `update` that do not depend on the payloads.
    pub fn apply_update(&mut self, update: &PartUpdate) {
        self.set_cursor(update.cursor.unwrap_or(self.cursor()));
        self.record_load(update.load_time);
        self.rules_fingerprint = update.rules_fingerprint.unwrap_or(self.rules_fingerprint);
        self.restoration_request_count =
            self.restoration_request_count.saturating_sub(update.served_request_count);
    }

    /// The latest load of the group that is an access to `payload`; time 0 if there is none.
    pub fn get_load_time(&self, payload: &PayloadExtension) -> AgingTime {
        if payload.ignored_load_time == self.load_time { AgingTime(0) } else { self.load_time }
    }

    fn record_load(&mut self, time: AgingTime) {
        if time > self.load_time {
            (self.load_time, self.has_later_imports) = (time, false);
        }
    }

    fn set_cursor(&mut self, slot: Slot) {
        self.cursor = (slot.version, slot.ordinal);
    }
}

/// A persisted access to payloads of one group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadTouch {
    /// The group.
    pub group: GroupKey,
    /// When they were read.
    pub time: AgingTime,
    /// The payloads, of which absent ones are skipped. `None` is a prefetch of the whole group.
    pub slots: Option<Vec<Slot>>,
    /// Whether the payloads without a local copy are to be promoted.
    pub requests_promotion: bool,
    /// Such a payload is on probation if its previous use was before this time.
    pub probation_cutoff: AgingTime,
}

/// The next due time of one payload. It ends a request for a promotion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadSchedule {
    /// The payload.
    #[serde(rename = "s")]
    pub slot: Slot,
    /// The state on which the decision is based. The schedule has no effect after a later request
    /// or a change of the target, so that neither is overlooked.
    #[serde(rename = "o")]
    pub observed: PayloadExtension,
    /// The new due time.
    #[serde(rename = "d")]
    pub due_time: Option<AgingTime>,
}

/// The changes that accompany the relocation of a group. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PartUpdate {
    /// New due times.
    #[serde(rename = "s", skip_serializing_if = "is_default")]
    pub schedules: Vec<PayloadSchedule>,
    /// The latest access time of the payloads that the entry demotes. One that has been read since
    /// keeps its copies.
    #[serde(rename = "a", skip_serializing_if = "is_default")]
    pub max_demoted_access_time: Option<AgingTime>,
    /// Replaces the cursor.
    #[serde(rename = "c", skip_serializing_if = "is_default")]
    pub cursor: Option<Slot>,
    /// Raises [`PartState::load_time`].
    #[serde(rename = "l", skip_serializing_if = "is_default")]
    pub load_time: AgingTime,
    /// Replaces [`PartState::rules_fingerprint`].
    #[serde(rename = "f", skip_serializing_if = "is_default")]
    pub rules_fingerprint: Option<u32>,
    /// The requests for a restoration that this attempt has served.
    #[serde(rename = "n", skip_serializing_if = "is_default")]
    pub served_request_count: u32,
    /// Adds a request for a restoration.
    #[serde(rename = "r", skip_serializing_if = "is_default")]
    pub requests_restoration: bool,
}

/// The fields that a relocation has gained since format 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RelocateExtension {
    /// By the index of their group in `Relocate::groups`. Each succeeds or fails with that group.
    #[serde(rename = "p", skip_serializing_if = "is_default")]
    pub part_updates: BTreeMap<usize, PartUpdate>,
}

impl PayloadRecord {
    /// Whether its only copy is in the archive.
    pub fn is_cold(&self) -> bool {
        matches!(self.locations[..], [location] if location.pack().is_some())
    }
}

impl GroupRecord {
    /// Whether the group is in the archive, or has cold payloads that may belong on NVMe. Parts
    /// that have been demoted on purpose do not count.
    pub fn lacks_local_copies(&self) -> bool {
        let parts = &self.extension.parts;
        let is_unintended = parts.rules_fingerprint == 0 || parts.restoration_request_count > 0;
        self.placement.tier == DurableTier::Archive || self.usage.cold_bytes > 0 && is_unintended
    }

    pub(crate) fn request_restoration(&mut self) {
        let request_count = &mut self.extension.parts.restoration_request_count;
        *request_count = request_count.saturating_add(u32::from(self.usage.cold_bytes > 0));
    }

    /// Makes `payload` due at once. The caller makes the group due.
    pub(crate) fn make_payload_due(&mut self, payload: &mut PayloadRecord) {
        payload.extension.due_time = Some(DUE_IMMEDIATELY);
        self.extension.parts.has_due_times = true;
    }

    /// Ensures that the placement loop visits `payload`, which was cold and now has a local copy.
    pub(crate) fn track_restored_payload(&mut self, slot: Slot, payload: &mut PayloadRecord) {
        match *payload.extension {
            PayloadExtension { due_time: Some(_), .. } => {}
            PayloadExtension { target: Some(_), .. } => self.make_payload_due(payload),
            _ => {
                let parts = &mut self.extension.parts;
                parts.set_cursor(parts.cursor().min(slot));
            }
        }
    }
}

fn convert_to_microseconds(latency: Duration) -> u64 {
    latency.as_micros().try_into().unwrap_or(u64::MAX)
}

/// The keys of the index entries of the payload in `slot`. Their values are `true`.
pub(crate) fn list_index_keys(
    group: &GroupKey,
    slot: Slot,
    extension: &PayloadExtension,
) -> impl Iterator<Item = Key> {
    let latency_us = extension.target.map(|target| convert_to_microseconds(target.get_latency()));
    let due_time_us = extension.due_time.map(|time| time.0);
    let entries = [(Table::PayloadDueTimes, due_time_us), (Table::PayloadTargets, latency_us)];
    entries.into_iter().filter_map(move |(table, value)| {
        let value = value?;
        let prefix = keys::encode_group(table, group).with_integer(value);
        Some(prefix.with_integer(slot.version).with_integer(slot.ordinal.into()))
    })
}

/// Lazily reads the payloads to which the index `entries` refer, without the uncollected payloads
/// of the deleted predecessors of the group.
fn resolve_entries<'a>(
    index: &'a dyn IndexRead,
    group: &'a GroupKey,
    created_version: u64,
    entries: Rows<'a>,
) -> impl Iterator<Item = Result<(Slot, PayloadRecord)>> {
    let payloads = entries.map(move |entry| {
        let (key, _) = entry?;
        let mut reader = KeyReader::new(&key);
        reader.skip_group()?;
        reader.read_integer::<u64>()?;
        let slot = reader.read_slot()?;
        if slot.version < created_version {
            return Ok(None);
        }
        Ok(Some((slot, get_referenced_payload(index, &keys::encode_payload(group, slot))?)))
    });
    payloads.filter_map(Result::transpose)
}

fn select_due_entries(group: &GroupKey, max_due_time: AgingTime) -> RowRange {
    keys::select_versions(Table::PayloadDueTimes, group, 0, max_due_time.0)
}

/// Reads up to `limit` payloads with a due time of at most `max_due_time`, the earliest first.
pub fn list_due_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    max_due_time: AgingTime,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    if !record.extension.parts.has_due_times {
        return Ok(Vec::new());
    }
    let entries = select_due_entries(group, max_due_time).scan(index);
    resolve_entries(index, group, record.created_version, entries).take(limit).collect()
}

/// Reads up to `limit` payloads that have a due time, the latest first.
pub fn list_retained_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    scan_retained_payloads(index, group, record).take(limit).collect()
}

/// Lazily reads the payloads that have a due time, the latest first.
pub fn scan_retained_payloads<'a>(
    index: &'a dyn IndexRead,
    group: &'a GroupKey,
    record: &GroupRecord,
) -> impl Iterator<Item = Result<(Slot, PayloadRecord)>> {
    let entries = select_due_entries(group, AgingTime::NEVER).scan_reverse(index);
    resolve_entries(index, group, record.created_version, entries)
}

/// Reads up to `limit` payloads whose own target is at most `max_latency`. Of those with one
/// target, the newest are first.
pub fn list_targeted_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    max_latency: Duration,
    limit: usize,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    let max_latency_us = convert_to_microseconds(max_latency);
    let entries = keys::select_versions(Table::PayloadTargets, group, 0, max_latency_us);
    resolve_entries(index, group, record.created_version, entries.scan_reverse(index))
        .take(limit)
        .collect()
}

/// Reads the size of a value or of the records of a trace; `None` if the object is absent.
pub fn get_object_size(index: &dyn IndexRead, group: &GroupKey, name: &str) -> Result<Option<u64>> {
    let Some(record) = query::get_group(index, group)? else { return Ok(None) };
    Ok(get_object(index, group, &record, name)?.map(|object| object.size()))
}

impl Writer<'_> {
    /// Replaces the index entries of a payload whose extension changes from `old` to `new`.
    pub fn update_payload_indexes(
        &mut self,
        group: &GroupKey,
        slot: Slot,
        old: &PayloadExtension,
        new: &PayloadExtension,
    ) {
        if (old.due_time, old.target) != (new.due_time, new.target) {
            list_index_keys(group, slot, old).for_each(|key| self.delete(&key));
            list_index_keys(group, slot, new).for_each(|key| self.put(&key, &true));
        }
    }

    /// Removes the index entries of the payload row `key`.
    pub fn unindex_payload(&mut self, key: &[u8], payload: &PayloadRecord) -> Result<()> {
        if !is_default(&*payload.extension) {
            let key = bytes::Bytes::copy_from_slice(key);
            let mut reader = KeyReader::new(&key);
            let (group, slot) = (reader.read_group()?, reader.read_slot()?);
            self.update_payload_indexes(&group, slot, &payload.extension, &Default::default());
        }
        Ok(())
    }

    /// Changes a payload, but not its locations. An absent one is skipped.
    pub fn update_payload(
        &mut self,
        group: &GroupKey,
        slot: Slot,
        update: impl FnOnce(&mut PayloadRecord),
    ) -> Result<()> {
        let Some(stored) = query::get_payload(&self.rows, group, slot)? else { return Ok(()) };
        let mut payload = stored.clone();
        update(&mut payload);
        if payload != stored {
            self.update_payload_indexes(group, slot, &stored.extension, &payload.extension);
            self.put(&keys::encode_payload(group, slot), &payload);
        }
        Ok(())
    }

    /// Applies one element of [`crate::Command::TouchPayloads`].
    pub fn touch_payloads(&mut self, touch: PayloadTouch) -> Result<()> {
        let PayloadTouch { group, time, slots, requests_promotion, probation_cutoff } = touch;
        let Some(mut record) = self.get_group(&group)? else { return Ok(()) };
        let (indexed, created_version) = (record.get_index_entries(), record.created_version);
        let mut has_request = false;
        if slots.is_none() {
            record.extension.parts.record_load(time);
            has_request = requests_promotion && record.usage.cold_bytes > 0;
            if has_request {
                record.request_restoration();
            }
        }
        for slot in slots.into_iter().flatten().filter(|slot| slot.version >= created_version) {
            self.update_payload(&group, slot, |payload| {
                let use_time = payload.write_time.max(payload.extension.access_time);
                payload.extension.is_on_probation = requests_promotion
                    && payload.is_cold()
                    && use_time.max(record.extension.parts.get_load_time(&payload.extension))
                        < probation_cutoff;
                payload.extension.access_time = payload.extension.access_time.max(time);
                if requests_promotion && payload.is_cold() {
                    (payload.extension.is_requested, has_request) = (true, true);
                    record.make_payload_due(payload);
                }
            })?;
        }
        if has_request {
            record.placement.due_time = record.placement.due_time.min(time);
        }
        self.put_group(&group, &record, indexed);
        Ok(())
    }

    /// Applies `update` after the changes of locations in the same entry.
    pub fn update_parts(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        update: &PartUpdate,
    ) -> Result<()> {
        let parts = &mut record.extension.parts;
        for PayloadSchedule { slot, observed, due_time } in &update.schedules {
            self.update_payload(group, *slot, |payload| {
                let PayloadExtension { target, is_requested, .. } = *payload.extension;
                if (target, is_requested) == (observed.target, observed.is_requested) {
                    payload.extension.due_time = *due_time;
                    payload.extension.is_requested = false;
                    let is_refused = is_requested && payload.is_cold();
                    payload.extension.is_on_probation &= !is_refused;
                    parts.has_due_times |= due_time.is_some();
                }
            })?;
        }
        parts.apply_update(update);
        if update.requests_restoration {
            record.request_restoration();
        }
        Ok(())
    }

    /// Undoes the postponement of a group from `previous_due_time` while one of its payloads is due
    /// immediately. The schedule may have been computed before that request or change of target.
    pub fn keep_group_due(
        &self,
        group: &GroupKey,
        record: &mut GroupRecord,
        previous_due_time: AgingTime,
    ) -> Result<()> {
        if record.placement.tier == DurableTier::Nvme
            && record.placement.hold_time.is_none()
            && !list_due_payloads(&self.rows, group, record, DUE_IMMEDIATELY, 1)?.is_empty()
        {
            record.placement.due_time = record.placement.due_time.min(previous_due_time);
        }
        Ok(())
    }
}
