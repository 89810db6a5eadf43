//! The progress of one group within an attempt.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{AgingTime, Epoch, Location, PayloadId};
use tiermem_shard::parts::{DUE_IMMEDIATELY, PartUpdate, PayloadSchedule};
use tiermem_shard::{
    Cutover, DurableTier, GroupRecord, GroupRelocation, LocationChange, ObjectKind, PayloadRecord,
    RelocateError, Slot, merge_locations, query,
};
use tiermem_storage::{Result, index::IndexRead};

use super::{CopyTask, GROUP_CHANGE_COUNT, JobOutcome, PACK_BYTES};
use crate::evaluation::{Unconverged, build_schedule, get_upload_cutoff};
use crate::job::Restoration;
use crate::parts::{OUTDATED_FINGERPRINT, PartRules, Step};
use crate::planner::{plan_additions, plan_removals};
use crate::{Context, DemotionCause, History, Job, Purpose};

/// The initial copy and the catch-up rounds.
const ROUND_COUNT: u32 = 3;
const STEP_BYTES: u64 = 3 * PACK_BYTES;
const STEP_ROW_COUNT: usize = 8192;

/// The work of one step.
#[derive(Debug, Default)]
pub(super) struct Budget {
    bytes: u64,
    row_count: usize,
}

impl Budget {
    pub fn is_exhausted(&self) -> bool {
        self.bytes >= STEP_BYTES || self.row_count >= STEP_ROW_COUNT
    }
}

/// A scan of the version log up to a fixed version.
#[derive(Clone, Copy, Debug)]
struct Scan {
    next: Slot,
    end_version: u64,
}

impl Scan {
    /// Reads the next rows, and whether they are the last. The caller advances the scan.
    fn read_page(
        &self,
        index: &dyn IndexRead,
        job: &Job,
    ) -> Result<(Vec<(Slot, PayloadRecord)>, bool)> {
        let Self { next, end_version } = *self;
        if let Some(selection) = &job.selection {
            let mut rows = Vec::new();
            for slot in selection.slots.range(next..) {
                rows.extend(query::get_payload(index, &job.group, *slot)?.map(|row| (*slot, row)));
            }
            return Ok((rows, true));
        }
        let rows =
            query::list_payloads_through(index, &job.group, next, end_version, GROUP_CHANGE_COUNT)?;
        let is_last = rows.len() < GROUP_CHANGE_COUNT;
        Ok((rows, is_last))
    }

    fn advance_past(&mut self, slot: Slot) {
        self.next = Slot { ordinal: slot.ordinal + 1, ..slot };
    }
}

/// Whether `payload` has a local copy, and has none once the copies in `removed` are dropped.
fn loses_last_local_copy(payload: &PayloadRecord, removed: &[Location]) -> bool {
    let mut copies = payload.locations.iter().filter(|copy| copy.holder().is_some()).peekable();
    copies.peek().is_some() && copies.all(|copy| removed.contains(copy))
}

#[derive(Debug)]
pub(super) struct Progress {
    job: Job,
    pub outcome: Option<JobOutcome>,
    pub is_touched: bool,
    /// The version at which the next round starts.
    round_start: u64,
    round_count: u32,
    /// The current round, and later the pass that drops copies.
    scan: Option<Scan>,
    /// Durable copies that no entry has added yet.
    copies: BTreeMap<Slot, (PayloadId, Vec<Location>)>,
    has_failed_copy: bool,
    is_cut_over: bool,
    /// The name of the latest planned entry.
    pub entry_name: &'static str,
    /// The proposed entry ends the job.
    is_last_entry: bool,
    unconverged: Unconverged,
    /// The selected payloads whose archive copy this attempt has written or read back.
    demoted_slots: BTreeSet<Slot>,
    /// The payloads that may lose their last local copy, because the archive has returned them.
    verified_slots: BTreeSet<Slot>,
    /// A read has brought a part of the group back from the archive.
    has_returned_part: bool,
    /// Accompanies the latest planned entry.
    pub part_update: PartUpdate,
}

impl Progress {
    pub fn new(job: Job) -> Self {
        Self {
            round_start: *job.versions.start(),
            job,
            outcome: None,
            is_touched: false,
            round_count: 0,
            scan: None,
            copies: BTreeMap::new(),
            has_failed_copy: false,
            is_cut_over: false,
            entry_name: "",
            is_last_entry: false,
            unconverged: Unconverged::default(),
            demoted_slots: BTreeSet::new(),
            verified_slots: BTreeSet::new(),
            has_returned_part: false,
            part_update: PartUpdate::default(),
        }
    }

    pub fn is_copying(&self) -> bool {
        // A repair continues past an unreadable payload, because every other copy counts.
        self.outcome.is_none()
            && self.round_count < ROUND_COUNT
            && (!self.has_failed_copy || self.job.purpose == Purpose::Repair)
    }

    /// Reads the group, and cancels an automatic change of tier whose basis has changed.
    fn refresh_group(
        &mut self,
        index: &dyn IndexRead,
        epoch: Epoch,
        context: &Context<'_>,
    ) -> Result<Option<GroupRecord>> {
        let record = query::get_group(index, &self.job.group)?;
        let Some(mut record) = record.filter(|record| record.placement.epoch == epoch) else {
            self.outcome = Some(JobOutcome::Abandoned(RelocateError::Fenced));
            return Ok(None);
        };
        query::inherit_namespace_target(index, &self.job.group, &mut record)?;
        let job = &mut self.job;
        let is_touched = self.is_touched || record.placement.last_access_time != job.access_time;
        let is_obsolete = match job.target {
            None => false,
            Some(DurableTier::Nvme) => {
                record.placement.hold_time.is_some() && context.policy.is_archive_durable()
            }
            Some(DurableTier::Archive) => {
                (is_touched && !job.requirement.is_pinned_to_archive())
                    || record.placement.hold_time != job.hold_time
                    || record.placement.requirement != job.requirement
            }
        };
        if is_obsolete && job.purpose != Purpose::Move && !self.is_cut_over {
            job.target = None;
            job.repack_above = None;
            job.upload_until = job.upload_until.and(get_upload_cutoff(context));
        }
        Ok(Some(record))
    }

    /// Continues the current round, or starts the next one.
    pub fn plan_copies(
        &mut self,
        index: &dyn IndexRead,
        epoch: Epoch,
        context: &Context<'_>,
        budget: &mut Budget,
        tasks: &mut Vec<CopyTask>,
    ) -> Result<()> {
        if !self.is_copying() || budget.is_exhausted() {
            return Ok(());
        }
        let Some(record) = self.refresh_group(index, epoch, context)? else { return Ok(()) };
        let history = History::decode(&record.placement.history)?.clamp_times(context.now);
        let rules = PartRules::new(&record, &history, context);
        self.compare_rules(&rules);
        let job = &self.job;
        let tier = job.target.unwrap_or(record.placement.tier);
        let scan = self.scan.get_or_insert(Scan {
            next: Slot { version: self.round_start, ordinal: 0 },
            end_version: record.version.min(*job.versions.end()),
        });
        let leaves_nvme = tier == DurableTier::Archive && record.placement.tier != tier;
        let initial_task_count = tasks.len();
        loop {
            let (rows, is_last) = scan.read_page(index, job)?;
            for (slot, payload) in rows {
                if budget.is_exhausted() {
                    return Ok(());
                }
                budget.row_count += 1;
                scan.advance_past(slot);
                if !job.covers(&payload, context.topology) {
                    continue;
                }
                // The writer that has replaced this value is likely to do so again before the
                // upload ends. If it does not, the placement loop uploads it after the cutover.
                let is_overwritable =
                    matches!(payload.kind, ObjectKind::State | ObjectKind::Vector);
                if leaves_nvme
                    && self.round_count > 0
                    && is_overwritable
                    && !context.topology.is_backed(&payload)
                {
                    continue;
                }
                let step = job.plan_step(tier, &payload, &rules);
                self.demoted_slots.extend((step == Step::Demote).then_some(slot));
                let goal = job.get_goal(tier, (slot, &payload), step, context.policy);
                let additions = plan_additions(&job.group, &payload, &goal, context.topology);
                self.has_failed_copy |= additions.lacks_holders;
                let verifies_pack = additions.is_empty()
                    && loses_last_local_copy(
                        &payload,
                        &plan_removals(&job.group, &payload, &goal, context.topology),
                    );
                if !additions.is_empty() || verifies_pack {
                    budget.bytes += u64::from(payload.size);
                    let group = job.group.clone();
                    let uploads_only_copy = verifies_pack
                        || payload.is_cold()
                        || goal.tier == DurableTier::Archive
                        || context.topology.needs_rebuild(&payload);
                    tasks.push(CopyTask {
                        group,
                        slot,
                        payload,
                        additions,
                        verifies_pack,
                        uploads_only_copy,
                    });
                }
            }
            if is_last {
                break;
            }
        }
        self.round_start = self.round_start.max(scan.end_version + 1);
        self.scan = None;
        // No time passes in a round without copies, so there is nothing to catch up with.
        let has_copied = tasks.len() > initial_task_count;
        self.round_count = if has_copied { self.round_count + 1 } else { ROUND_COUNT };
        Ok(())
    }

    pub fn record_copy(&mut self, task: CopyTask, added: Vec<Location>) {
        let planned_count = task.additions.holders.len() + usize::from(task.additions.upload);
        self.has_failed_copy |= added.len() < planned_count;
        // A failed verification has planned an upload, and an upload includes a verification. It is a
        // read-back only with `uploads_only_copy`.
        if (task.verifies_pack && !task.additions.upload)
            || (task.uploads_only_copy && added.iter().any(|copy| copy.pack().is_some()))
        {
            self.verified_slots.insert(task.slot);
        }
        if !added.is_empty() {
            self.copies.insert(task.slot, (task.payload.id, added));
        }
    }

    /// Adds a bounded number of the finished copies, and drops none.
    pub fn stage_copies(&mut self) -> Option<GroupRelocation> {
        self.entry_name = "staging";
        let changes: Vec<_> = std::iter::from_fn(|| self.copies.pop_first())
            .take(GROUP_CHANGE_COUNT)
            .map(|(slot, (id, added))| LocationChange { slot, id, added, removed: Vec::new() })
            .collect();
        let group = self.job.group.clone();
        (!changes.is_empty()).then_some(GroupRelocation { group, changes, cutover: None })
    }

    /// Plans the cutover, or a staged entry before it or a release after it. A small group needs
    /// one entry. The last entry of a large group repeats the tier, to store the next due time.
    pub fn plan_cutover(
        &mut self,
        index: &dyn IndexRead,
        epoch: Epoch,
        context: &Context<'_>,
        budget: &mut Budget,
    ) -> Result<Option<GroupRelocation>> {
        if budget.is_exhausted() {
            return Ok(None);
        }
        let Some(record) = self.refresh_group(index, epoch, context)? else { return Ok(None) };
        let mut scan = self.scan.filter(|_| self.is_cut_over).unwrap_or(Scan {
            next: Slot { version: *self.job.versions.start(), ordinal: 0 },
            end_version: record.version.min(*self.job.versions.end()),
        });
        let (rows, is_last) = scan.read_page(index, &self.job)?;
        budget.row_count += rows.len();
        if !is_last && !self.copies.is_empty() {
            return Ok(self.stage_copies());
        }
        if self.has_failed_copy {
            self.job.target = None;
        }
        let tier = self.job.target.unwrap_or(record.placement.tier);
        let history = History::decode(&record.placement.history)?.clamp_times(context.now);
        let rules = PartRules::new(&record, &history, context);
        self.compare_rules(&rules);
        let updates_parts = tier == DurableTier::Nvme && !self.has_failed_copy && !self.is_cut_over;
        if updates_parts {
            self.part_update = self.build_part_update(&record, context);
        }
        // An access under the pin selects no payloads, so the group must return by their idle times.
        self.part_update.requests_restoration |= tier == DurableTier::Archive
            && record.placement.requirement.is_pinned_to_archive()
            && record.extension.parts.restoration_request_count == 0;
        let (mut changes, mut needs_evaluation) = (Vec::new(), false);
        for (slot, mut payload) in rows {
            scan.advance_past(slot);
            let had_pack = payload.locations.iter().any(|copy| copy.pack().is_some());
            let (was_cold, mut step) =
                (payload.is_cold(), self.job.plan_step(tier, &payload, &rules));
            if step == Step::Demote && (self.has_failed_copy || !self.demoted_slots.contains(&slot))
            {
                step = Step::Keep;
            }
            if step == Step::Demote {
                let max_time = &mut self.part_update.max_demoted_access_time;
                *max_time = Some(payload.extension.access_time).max(*max_time);
            }
            if let Some(change) = self.plan_change(slot, &mut payload, tier, step, context) {
                let has_pack = payload.locations.iter().any(|copy| copy.pack().is_some());
                let has_lost_copy = payload.is_cold()
                    && !was_cold
                    && tier == DurableTier::Nvme
                    && step != Step::Demote;
                self.part_update.requests_restoration |= has_lost_copy;
                needs_evaluation |= has_lost_copy || had_pack && !has_pack;
                needs_evaluation |= context.topology.lacks_warm_copy(&payload);
                changes.push(change);
            }
            if updates_parts && self.job.selection.is_some() {
                self.schedule_payload(slot, &payload, was_cold, &rules);
            }
            self.unconverged.observe_payload(slot, &payload, context.topology);
        }
        self.copies.clear();
        let sets_schedule = !self.job.purpose.is_maintenance() && !self.has_failed_copy;
        let cutover = if needs_evaluation || (sets_schedule && (is_last || !self.is_cut_over)) {
            let restores = self.job.restoration != Restoration::Nothing;
            needs_evaluation |=
                tier == DurableTier::Nvme && record.lacks_local_copies() && !restores;
            let is_converged = sets_schedule && is_last && !needs_evaluation;
            let converged_version = is_converged.then_some(scan.end_version);
            Some(self.build_cutover(index, record, history, converged_version, context)?)
        } else {
            None
        };
        self.entry_name = if self.is_cut_over { "release" } else { "cutover" };
        (self.scan, self.is_cut_over, self.is_last_entry) = (Some(scan), true, is_last);
        if changes.is_empty() && cutover.is_none() {
            self.record_entry(Ok(()));
            return Ok(None);
        }
        Ok(Some(GroupRelocation { group: self.job.group.clone(), changes, cutover }))
    }

    fn compare_rules(&mut self, rules: &PartRules<'_>) {
        if self.job.rules_fingerprint.is_some_and(|old| old != rules.compute_fingerprint()) {
            self.job.rules_fingerprint = Some(OUTDATED_FINGERPRINT);
        }
    }

    fn build_part_update(&self, record: &GroupRecord, context: &Context<'_>) -> PartUpdate {
        let mut update = self.job.part_update.clone();
        // A scan leaves the cursor, so it must not hide that the stored fingerprint is outdated.
        let replaces_fingerprint =
            self.job.selection.is_some() || record.extension.parts.rules_fingerprint == 0;
        update.rules_fingerprint = self
            .job
            .rules_fingerprint
            .filter(|new| replaces_fingerprint || *new == OUTDATED_FINGERPRINT);
        if self.job.records_load {
            update.load_time = context.now;
        }
        // An attempt between the evaluation and this one may have restored other payloads.
        let current = (record.extension.parts.cursor(), record.placement.move_count);
        if self.job.selection.as_ref().is_some_and(|old| (old.cursor, old.move_count) != current) {
            update.cursor = update.cursor.map(|cursor| cursor.min(current.0));
        }
        update
    }

    /// Plans the next due time of a selected `payload`, which has its final locations.
    fn schedule_payload(
        &mut self,
        slot: Slot,
        payload: &PayloadRecord,
        was_cold: bool,
        rules: &PartRules<'_>,
    ) {
        let (observed, due_time) = (*payload.extension, rules.plan_due_time(payload, was_cold));
        self.has_returned_part |= observed.is_requested && !payload.is_cold();
        let has_new_target = observed.due_time == Some(DUE_IMMEDIATELY) && !observed.is_requested;
        self.part_update.requests_restoration |=
            has_new_target && was_cold && payload.is_cold() && rules.belongs_on_nvme(payload);
        // A request that arrived after the evaluation is left to the next job.
        let awaits_promotion = observed.is_requested
            && rules.admits_promotions()
            && rules.plan_step(payload) == Step::Promote;
        if !awaits_promotion && due_time != observed.due_time {
            self.part_update.schedules.push(PayloadSchedule { slot, observed, due_time });
        }
    }

    /// Plans the final locations of `payload`, and stores them in it.
    fn plan_change(
        &mut self,
        slot: Slot,
        payload: &mut PayloadRecord,
        tier: DurableTier,
        step: Step,
        context: &Context<'_>,
    ) -> Option<LocationChange> {
        let copied = self.copies.remove(&slot).filter(|(id, _)| *id == payload.id);
        let mut added = copied.map(|(_, added)| added).unwrap_or_default();
        if added.is_empty() && !self.job.covers(payload, context.topology) {
            return None;
        }
        let previous = payload.locations.clone();
        merge_locations(&mut payload.locations, &added);
        let goal = self.job.get_goal(tier, (slot, payload), step, context.policy);
        let mut surplus = plan_removals(&self.job.group, payload, &goal, context.topology);
        // Even a copy on a failed node or in a damaged file may turn out to be the only intact one.
        if loses_last_local_copy(payload, &surplus) && !self.verified_slots.contains(&slot) {
            surplus.clear();
        }
        payload.locations.retain(|copy| !surplus.contains(copy));
        added.retain(|copy| !surplus.contains(copy));
        let is_on_kept_holder =
            |old: &Location| payload.locations.iter().any(|new| new.holder() == old.holder());
        let removed: Vec<_> = previous.into_iter().filter(|old| !is_on_kept_holder(old)).collect();
        let id = payload.id;
        (!added.is_empty() || !removed.is_empty()).then_some(LocationChange {
            slot,
            id,
            added,
            removed,
        })
    }

    /// Unless the job is complete up to `end_version`, the group is due at once, so that the next
    /// leader completes an interrupted release.
    fn build_cutover(
        &self,
        index: &dyn IndexRead,
        mut record: GroupRecord,
        mut history: History,
        end_version: Option<u64>,
        context: &Context<'_>,
    ) -> Result<Cutover> {
        let (job, now) = (&self.job, context.now);
        let placement = &mut record.placement;
        let is_explicit = job.purpose == Purpose::Move;
        match job.target {
            _ if self.is_cut_over => {}
            None => {}
            Some(DurableTier::Nvme) => {
                history.start_probation(placement, context.policy, now);
                history.record_promotion(is_explicit || placement.requirement.has_local_pin, now)
            }
            Some(DurableTier::Archive) => {
                let cause = match job.purpose {
                    Purpose::Move => DemotionCause::Explicit,
                    _ if job.requirement.is_pinned_to_archive() => DemotionCause::Explicit,
                    Purpose::Eviction if !job.is_expedited => DemotionCause::Eviction,
                    _ => DemotionCause::Aging,
                };
                history.record_demotion(cause, now, placement.last_access_time);
                if job.repack_above.is_some() {
                    history.repacked_version = self.round_start - 1;
                }
            }
        }
        if let Some(tier) = job.target {
            // A touch that was persisted before the request must not end the hold.
            let hold_time = job.hold_time.filter(|_| is_explicit).map(|t| t.max(job.access_time));
            placement.hold_time = hold_time.filter(|time| placement.last_access_time <= *time);
            placement.tier = tier;
        }
        if self.has_returned_part {
            // A demotion of the whole group would otherwise end the residency of that part.
            history.residency_end = now + history.get_residency();
        }
        match end_version {
            None => {
                history.converged_version = history.converged_version.min(*job.versions.start())
            }
            Some(_) if job.selection.is_some() => {}
            Some(version) => {
                record.version = version;
                self.unconverged.update_history(&mut history, job, &record, context.topology);
            }
        }
        record.extension.parts.apply_update(&self.part_update);
        let mut schedule =
            build_schedule(index, &job.group, &record, &history, &self.unconverged, context)?;
        // `index` does not show the effect of this entry on the payloads or on the cursor.
        let max_due_time = match () {
            () if end_version.is_none() || job.selection.is_some() => now,
            () if job.restoration == Restoration::Nothing => AgingTime::NEVER,
            () if record.extension.parts.cursor() == Slot::default() => AgingTime::NEVER,
            () => now + context.policy.get_part_granularity(None),
        };
        for time in [&mut schedule.due_time, &mut schedule.due_time_if_changed] {
            *time = max_due_time.min(*time);
            // A change of `time_scale` can set the clock back by the duration of its commit. A group
            // with remaining work must then still be due.
            if *time <= now {
                *time = record.placement.due_time.min(*time);
            }
        }
        Ok(Cutover { tier: record.placement.tier, hold_time: record.placement.hold_time, schedule })
    }

    pub fn record_entry(&mut self, result: Result<(), RelocateError>) {
        self.outcome = match result {
            Err(error) => Some(JobOutcome::Abandoned(error)),
            Ok(()) if !self.is_last_entry => None,
            Ok(()) if self.has_failed_copy => Some(JobOutcome::Incomplete),
            Ok(()) => Some(JobOutcome::Completed),
        };
    }
}
