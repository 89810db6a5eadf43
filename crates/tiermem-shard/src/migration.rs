//! Placement state and changes of locations.

use std::collections::BTreeMap;

use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{AgingTime, Epoch, FileId, GroupKey, Location};
use tiermem_storage::Result;

use crate::copies::{
    LOCAL_COPY_COUNT, is_confirmed, is_reachable, measure_redundancy, merge_locations,
};
use crate::parts::PartUpdate;
use crate::writer::Writer;
use crate::{
    Cutover, DurableTier, GroupRecord, GroupRelocation, LocationChange, PayloadRecord, Placement,
    Relocate, RelocateError, Schedule, Slot, keys, query,
};

impl Placement {
    /// Whether an explicit move holds the group in DRAM.
    pub fn is_held_in_dram(&self) -> bool {
        self.has_dram_hold && self.hold_time.is_some() && self.tier == DurableTier::Nvme
    }

    /// Whether a new leader loads the group into DRAM without a touch.
    pub(crate) fn needs_dram(&self) -> bool {
        self.requirement.needs_dram() || self.is_held_in_dram()
    }

    /// Applies a touch at `time`. An old `time` only lowers the due time.
    pub(crate) fn touch(&mut self, time: AgingTime, due_time: AgingTime) {
        self.last_access_time = self.last_access_time.max(time);
        self.hold_time.take_if(|hold_time| *hold_time < time);
        self.due_time = self.due_time.min(due_time);
    }
}

impl GroupRecord {
    /// Stores a decision, unless it was made for a deleted predecessor.
    pub(crate) fn schedule(&mut self, schedule: &Schedule) {
        if schedule.observed_version < self.created_version {
            return;
        }
        let is_unchanged = schedule.observed_version == self.version
            && schedule.observed_access_time == self.placement.last_access_time;
        let due_time = if is_unchanged { schedule.due_time } else { schedule.due_time_if_changed };
        self.placement.due_time = match schedule.observed_requirement == self.placement.requirement
        {
            true => due_time,
            false => due_time.min(self.placement.due_time),
        };
        self.placement.history = schedule.history.clone();
    }

    fn cut_over(&mut self, cutover: &Cutover) {
        let placement = &mut self.placement;
        if placement.tier != cutover.tier {
            placement.tier = cutover.tier;
            placement.move_count = placement.move_count.saturating_add(1);
            placement.hold_time = None;
        }
        let hold_time = cutover.hold_time.filter(|time| *time >= placement.last_access_time);
        placement.hold_time = placement.hold_time.max(hold_time);
        // A pin that overtook an explicit move ends its hold.
        if placement.tier == DurableTier::Archive && placement.requirement.has_local_pin {
            placement.hold_time = None;
        }
        self.schedule(&cutover.schedule);
    }
}

/// A payload with the locations that a relocation will give it.
struct Replacement {
    payload: PayloadRecord,
    locations: Vec<Location>,
}

impl Writer<'_> {
    pub fn begin_migration(&mut self, groups: &[GroupKey]) -> Result<Epoch> {
        let epoch = Epoch(self.advance_counter());
        self.shard.open_attempts.insert(epoch);
        for group in groups {
            self.update_group(group, |record| record.placement.epoch = epoch)?;
        }
        Ok(epoch)
    }

    /// Applies one element of [`crate::Command::Schedule`].
    pub fn schedule_group(&mut self, schedule: &Schedule) -> Result<()> {
        let is_current =
            |record: &GroupRecord| record.placement.move_count == schedule.observed_move_count;
        let group = &schedule.group;
        let Some(mut record) = self.get_group(group)?.filter(is_current) else { return Ok(()) };
        let indexed = record.get_index_entries();
        record.schedule(schedule);
        self.keep_group_due(group, &mut record, indexed.due_time)?;
        self.put_group(group, &record, indexed);
        Ok(())
    }

    pub fn relocate(&mut self, relocate: &Relocate) -> Result<Vec<Result<(), RelocateError>>> {
        for (pack, size) in &relocate.pack_sizes {
            self.register_pack(*pack, *size)?;
        }
        let results = relocate.groups.iter().enumerate().map(|(index, relocation)| {
            let part_update = relocate.extension.part_updates.get(&index);
            self.relocate_group(relocate.epoch, relocation, part_update)
        });
        let results = results.collect::<Result<_>>()?;
        self.advance_due_cursor()?;
        Ok(results)
    }

    /// Checks all changes of a group before it makes the first.
    fn relocate_group(
        &mut self,
        epoch: Epoch,
        GroupRelocation { group, changes, cutover }: &GroupRelocation,
        part_update: Option<&PartUpdate>,
    ) -> Result<Result<(), RelocateError>> {
        let is_open = self.shard.open_attempts.contains(&epoch);
        let record = self.get_group(group)?;
        let is_current = |record: &GroupRecord| {
            (is_open && record.placement.epoch == epoch) || is_planted(Bug::UncheckedEpoch)
        };
        let Some(mut record) = record.filter(is_current) else {
            return Ok(Err(RelocateError::Fenced));
        };

        let mut replacements = BTreeMap::<Slot, Replacement>::new();
        for change in changes.iter().filter(|change| change.slot.version >= record.created_version)
        {
            let payload = query::get_payload(&self.rows, group, change.slot)?;
            let Some(payload) = payload.filter(|payload| payload.id == change.id) else { continue };
            // The write-back owns an inline payload, and an attempt copies it only afterwards.
            if payload.is_unlocated() && !is_planted(Bug::MigratedInlinePayload) {
                continue;
            }
            let replacement = replacements
                .entry(change.slot)
                .or_insert_with(|| Replacement { locations: payload.locations.clone(), payload });
            change_locations(&mut replacement.locations, change);
        }
        for replacement in replacements.values() {
            if let Err(error) = self.check_replacement(epoch, replacement)? {
                return Ok(Err(error));
            }
        }

        let mut reread_slots = Vec::new();
        for (slot, Replacement { payload: old, locations }) in replacements {
            if locations == old.locations {
                continue;
            }
            let max_access_time = part_update.and_then(|update| update.max_demoted_access_time);
            if locations.iter().all(|location| location.pack().is_some())
                && max_access_time.is_some_and(|time| old.extension.access_time > time)
            {
                reread_slots.push(slot);
                continue;
            }
            for location in subtract(&locations, &old.locations) {
                self.add_reference(location, slot, old.size)?;
            }
            for location in subtract(&old.locations, &locations) {
                self.remove_reference(location, old.size)?;
            }
            let (old_totals, was_cold) = (old.get_totals(), old.is_cold());
            let mut new = PayloadRecord { locations, ..old };
            if was_cold && !new.is_cold() {
                record.track_restored_payload(slot, &mut new);
                self.update_payload_indexes(group, slot, &old.extension, &new.extension);
            }
            record.subtract_totals(old_totals)?;
            record.add_totals(new.get_totals());
            self.subtract_shard_totals(old_totals)?;
            self.add_shard_totals(new.get_totals());
            self.put(&keys::encode_payload(group, slot), &new);
        }
        let indexed = record.get_index_entries();
        if let Some(update) = part_update {
            self.update_parts(group, &mut record, update)?;
        }
        // The cursor may have passed them, so they need a due time.
        for slot in reread_slots {
            self.update_payload(group, slot, |payload| record.make_payload_due(payload))?;
        }
        if let Some(cutover) = cutover {
            record.cut_over(cutover);
            self.keep_group_due(group, &mut record, indexed.due_time)?;
        }
        self.put_group(group, &record, indexed);
        Ok(Ok(()))
    }

    fn check_replacement(
        &mut self,
        epoch: Epoch,
        Replacement { payload, locations }: &Replacement,
    ) -> Result<Result<(), RelocateError>> {
        // A location that the payload has already is no new reference, so a duplicate succeeds.
        for location in subtract(locations, &payload.locations) {
            if !self.can_add_location(epoch, location, payload)? {
                return Ok(Err(RelocateError::StaleLocation));
            }
        }
        let (old_intact, old_confirmed) = self.measure_intact_copies(&payload.locations)?;
        let (new_intact, new_confirmed) = self.measure_intact_copies(locations)?;
        let is_sufficient = measure_redundancy(locations) == LOCAL_COPY_COUNT
            && new_intact >= old_intact
            && new_confirmed >= old_confirmed;
        Ok(if is_sufficient { Ok(()) } else { Err(RelocateError::InsufficientCopies) })
    }

    /// Whether the attempt `epoch` may give `payload`, which has its stored locations, a copy at `location`.
    pub fn can_add_location(
        &mut self,
        epoch: Epoch,
        location: &Location,
        payload: &PayloadRecord,
    ) -> Result<bool> {
        Ok(match location.file {
            FileId::Segment(segment) => {
                self.can_reference_segment(segment)?
                    || self.can_replace_former_copy(segment, payload)?
            }
            FileId::Pack(pack) => {
                let end = location.offset.checked_add(payload.size.into());
                pack.epoch == epoch
                    && self.get_file(location.file)?.is_some_and(|file| {
                        !file.is_damaged && end.is_some_and(|end| end <= file.length)
                    })
            }
        })
    }

    /// Measures the redundancy of the undamaged, reachable copies, and of the confirmed ones among
    /// them. An unconfirmed copy may be the only one left, or may not exist, so both matter.
    fn measure_intact_copies(&mut self, locations: &[Location]) -> Result<(usize, usize)> {
        let mut intact = Vec::with_capacity(locations.len());
        for location in locations {
            if is_reachable(location, self.membership) && !self.is_damaged(location.file)? {
                intact.push(*location);
            }
        }
        let confirmed =
            intact.iter().filter(|copy| is_confirmed(copy, self.membership, &self.shard));
        Ok((measure_redundancy(&intact), measure_redundancy(confirmed)))
    }
}

fn change_locations(locations: &mut Vec<Location>, change: &LocationChange) {
    locations.retain(|location| !change.removed.contains(location));
    merge_locations(locations, &change.added);
}

/// The elements of `locations` that are not in `others`.
fn subtract<'a>(
    locations: &'a [Location],
    others: &'a [Location],
) -> impl Iterator<Item = &'a Location> {
    locations.iter().filter(|location| !others.contains(location))
}
