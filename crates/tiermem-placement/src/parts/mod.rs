//! Aging within a group: parts that nobody reads go to the archive while the group stays on NVMe.
//!
//! A part is the payloads of one commit. A cursor passes the version log as its rows reach the
//! demotion threshold. A payload that has been read meanwhile stays, and gets a due time of its own.
//!
//! Invariants:
//! - An evaluation reads the payloads that are due, and one further row at the cursor and at each end
//!   of the due-time index. Only a change of the rules, a prefetch, a repair or more requests than one
//!   job takes scans a whole group.
//! - A promoted payload stays for the residency of its group, so it crosses between NVMe and the
//!   archive at most twice a day.

mod eviction;
mod explanation;
mod rules;
mod touches;

pub use eviction::plan_eviction;
pub(crate) use eviction::sample_evictable_parts;
pub use explanation::Part;
pub(crate) use explanation::explain_parts;
pub(crate) use rules::{
    OUTDATED_FINGERPRINT, PartRules, Rule, Step, list_untargeted_kinds, resolve_target,
};
use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::parts::{
    DUE_IMMEDIATELY, PartUpdate, PayloadSchedule, list_due_payloads, list_retained_payloads,
    scan_retained_payloads,
};
use tiermem_shard::{DurableTier, GroupRecord, PayloadRecord, Slot, query};
use tiermem_storage::{Result, index::IndexRead};
pub use touches::{needs_payload_touch, plan_payload_touch, plan_prefetch};

use crate::dram::{self, take_bytes};
use crate::evaluation::SPACE_CHECK_INTERVAL;
use crate::job::{Restoration, Selection};
use crate::space::Pressure;
use crate::{DemotionCause, History, Job, PACK_BYTES, Policy, Purpose, Reason};

/// The payloads of one job. They fit into one entry, so they change their tier together.
const JOB_PAYLOAD_COUNT: usize = 1000;
/// The payloads and the bytes of the working set, which returns with a large group.
const WORKING_SET_PAYLOAD_COUNT: usize = 256;
const WORKING_SET_BYTES: u64 = PACK_BYTES / 4;

type Rows = Vec<(Slot, PayloadRecord)>;

/// Whether a touch promotes all of a group that is in the archive. Such a group takes one GET.
fn returns_whole(record: &GroupRecord) -> bool {
    record.placement.tier == DurableTier::Archive && record.usage.cold_bytes <= PACK_BYTES
}

/// Whether a large group that leaves the archive after a touch leaves its unread payloads there.
///
/// Those that eviction has demoted may be within their recall window, and so may those of a group
/// that returns without a touch, because the policy has changed. The request for a restoration that
/// an archive pin leaves is served by the job after the return.
fn returns_selectively(record: &GroupRecord, history: &History) -> bool {
    let cause = history.get_demotion_cause();
    (record.extension.parts.restoration_request_count == 0
        || cause == Some(DemotionCause::Explicit))
        && cause != Some(DemotionCause::Eviction)
        && is_touched_since_demotion(record, history)
}

fn is_touched_since_demotion(record: &GroupRecord, history: &History) -> bool {
    let access_time = record.placement.last_access_time;
    history.demotion.is_none_or(|demotion| access_time > demotion.access_time.min(demotion.time))
}

/// Estimates the payload bytes that a group in the archive brings to NVMe when it is promoted.
pub fn estimate_return_bytes(record: &GroupRecord) -> u64 {
    let history = History::decode(&record.placement.history).unwrap_or_default();
    match returns_selectively(record, &history) && record.placement.requirement.fastest.is_none() {
        true => record.usage.cold_bytes.min(PACK_BYTES),
        false => record.usage.cold_bytes,
    }
}

fn get_cursor(record: &GroupRecord) -> Slot {
    record.extension.parts.cursor().max(Slot { version: record.created_version, ordinal: 0 })
}

/// Whether decisions about single payloads have been made by other rules than the current ones.
fn are_rules_outdated(record: &GroupRecord, rules: &PartRules<'_>) -> bool {
    let parts = &record.extension.parts;
    let has_decisions =
        parts.cursor() != Slot::default() || parts.has_due_times || record.usage.cold_bytes > 0;
    has_decisions && ![0, rules.compute_fingerprint()].contains(&parts.rules_fingerprint)
}

/// The evaluation of the parts of one group.
pub(crate) struct PartPlanner<'a> {
    index: &'a dyn IndexRead,
    group: &'a GroupKey,
    record: &'a GroupRecord,
    history: &'a History,
    rules: PartRules<'a>,
    now: AgingTime,
    pressure: Pressure,
}

impl<'a> PartPlanner<'a> {
    pub fn new(
        index: &'a dyn IndexRead,
        group: &'a GroupKey,
        record: &'a GroupRecord,
        history: &'a History,
        context: &crate::Context<'a>,
    ) -> Self {
        let rules = PartRules::new(record, history, context);
        Self { index, group, record, history, rules, now: context.now, pressure: context.pressure }
    }

    /// The most urgent job for the parts of a group on NVMe.
    pub fn plan_job(&self) -> Result<Option<Job>> {
        let Self { record, rules, .. } = self;
        let is_held = record.placement.hold_time.is_some();
        let needs_all = is_held || record.extension.parts.rules_fingerprint == 0;
        if record.lacks_local_copies() && needs_all {
            return Ok(Some(self.plan_restoration(Restoration::All)));
        }
        if record.lacks_local_copies() && rules.admits_promotions() {
            return Ok(Some(self.plan_restoration(Restoration::ByIdleTime)));
        }
        let job = self.plan_due_job()?;
        if job.is_some() || is_held || self.find_pass_time()? > self.now {
            return Ok(job);
        }
        let is_passed =
            |payload: &PayloadRecord| rules.get_pass_time(payload.write_time) <= self.now;
        let (rows, cursor) = self.list_passed_payloads(JOB_PAYLOAD_COUNT, is_passed)?;
        let mut job = self.plan_selection(Purpose::Demotion, &rows);
        job.part_update.cursor = cursor;
        Ok(cursor.map(|_| job))
    }

    /// The job for changed rules, or else for the payloads whose due time has come.
    pub fn plan_due_job(&self) -> Result<Option<Job>> {
        let Self { index, group, record, rules, now, .. } = self;
        if record.placement.hold_time.is_some() || record.placement.tier != DurableTier::Nvme {
            return Ok(None);
        }
        let schedules = self.plan_earlier_schedules()?;
        if !schedules.is_empty() {
            // This job copies nothing, so it cannot fail and block the later ones.
            let mut job = self.plan_selection(Purpose::Demotion, &[]);
            (job.part_update.schedules, job.rules_fingerprint) = (schedules, None);
            return Ok(Some(job));
        }
        if are_rules_outdated(record, rules) {
            let mut job = self.plan_selection(Purpose::Demotion, &[]);
            job.part_update.cursor = Some(Slot::default());
            job.part_update.requests_restoration = true;
            return Ok(Some(job));
        }
        let mut rows = list_due_payloads(*index, group, record, *now, JOB_PAYLOAD_COUNT)?;
        let is_promoted = |(_, payload): &(_, _)| rules.plan_step(payload) == Step::Promote;
        if rules.admits_promotions() && rows.iter().any(is_promoted) {
            rows.retain(is_promoted);
            return Ok(Some(self.plan_selection(Purpose::Promotion, &rows)));
        }
        Ok((!rows.is_empty()).then(|| self.plan_selection(Purpose::Demotion, &rows)))
    }

    /// Lowers up to `JOB_PAYLOAD_COUNT` due times that other rules have set too late.
    fn plan_earlier_schedules(&self) -> Result<Vec<PayloadSchedule>> {
        let Self { index, group, record, rules, .. } = self;
        let mut schedules = Vec::new();
        if !record.extension.parts.has_due_times {
            return Ok(schedules);
        }
        let scans_all = are_rules_outdated(record, rules);
        for row in scan_retained_payloads(*index, group, record) {
            let (slot, payload) = row?;
            let observed = *payload.extension;
            // A suspension also ends by a change of the group's size, which no fingerprint covers.
            let is_suspended = observed.due_time == Some(rules::SUSPENDED_DUE_TIME);
            let due_time =
                rules.plan_earlier_due_time(&payload).filter(|_| scans_all || is_suspended);
            schedules.extend(due_time.map(|_| PayloadSchedule { slot, observed, due_time }));
            if schedules.len() == JOB_PAYLOAD_COUNT || !scans_all && due_time.is_none() {
                break;
            }
        }
        Ok(schedules)
    }

    /// Reads up to `limit` payloads from the cursor on while `is_passed`, and returns them with the
    /// new cursor. They end between two commits, unless the first commit alone exceeds `limit`.
    fn list_passed_payloads(
        &self,
        limit: usize,
        is_passed: impl Fn(&PayloadRecord) -> bool,
    ) -> Result<(Rows, Option<Slot>)> {
        let get_next_slot =
            |rows: &Rows| rows.last().map(|(slot, _)| Slot { ordinal: slot.ordinal + 1, ..*slot });
        let mut rows = Rows::new();
        while rows.len() <= limit {
            // The pages double, so the rows that are read in vain are at most those that are passed.
            let (start, row_count) =
                (get_next_slot(&rows).unwrap_or(get_cursor(self.record)), rows.len());
            let page_length = row_count.max(8);
            let page = query::list_payloads(self.index, self.group, start, page_length)?;
            rows.extend(page.into_iter().take_while(|(_, payload)| is_passed(payload)));
            if rows.len() < row_count + page_length {
                break;
            }
        }
        if let Some((next_slot, _)) = rows.get(limit) {
            let row_count = rows.partition_point(|(slot, _)| slot.version < next_slot.version);
            rows.truncate(if row_count > 0 { row_count } else { limit });
        }
        let cursor = get_next_slot(&rows);
        Ok((rows, cursor))
    }

    /// A lower bound of the time at which the cursor advances, and the exact time once that is near.
    fn find_pass_time(&self) -> Result<AgingTime> {
        // A young group thus needs no read, which would step over its overwritten payloads.
        let earliest_time = self.rules.get_pass_time(self.history.details.first_write_time);
        if earliest_time > self.now {
            return Ok(earliest_time);
        }
        let rows = query::list_payloads(self.index, self.group, get_cursor(self.record), 1)?;
        let write_time = rows.first().map(|(_, payload)| payload.write_time);
        Ok(write_time.map_or(AgingTime::NEVER, |time| self.rules.get_pass_time(time)))
    }

    /// No part needs a job before this time, unless the group is touched or changed.
    pub fn find_due_time(&self) -> Result<AgingTime> {
        let Self { index, group, record, rules, now, .. } = self;
        if record.placement.tier != DurableTier::Nvme || record.placement.hold_time.is_some() {
            return Ok(AgingTime::NEVER);
        }
        let has_request =
            record.extension.parts.restoration_request_count > 0 && record.usage.cold_bytes > 0;
        if are_rules_outdated(record, rules)
            || has_request && rules.admits_promotions()
            || !self.plan_earlier_schedules()?.is_empty()
        {
            return Ok(*now);
        }
        let check_time = has_request.then(|| *now + SPACE_CHECK_INTERVAL);
        let rows = list_due_payloads(*index, group, record, AgingTime::NEVER, 1)?;
        let due_time = rows.first().and_then(|(_, payload)| payload.extension.due_time);
        Ok(check_time.into_iter().chain(due_time).fold(self.find_pass_time()?, AgingTime::min))
    }

    /// The promotion of a group that leaves the archive for `reason`.
    pub fn plan_return(&self, reason: Reason, policy: &Policy) -> Result<Job> {
        // A small group stores no read of a payload, so a touch counts even if a target promotes it.
        let idle_time = self.now.duration_since(self.record.placement.last_access_time);
        let is_touched = reason == Reason::Touched
            || is_touched_since_demotion(self.record, self.history)
                && idle_time < policy.recall_window();
        let job = match reason {
            _ if is_touched && returns_whole(self.record) => {
                let mut job = self.plan_restoration(Restoration::Unpinned);
                job.records_load = true;
                job
            }
            Reason::Touched if returns_selectively(self.record, self.history) => {
                self.plan_selective_return()?
            }
            _ => self.plan_restoration(Restoration::ByIdleTime),
        };
        Ok(Job { target: Some(DurableTier::Nvme), ..job })
    }

    /// Promotes the requested payloads and the working set: what the next turn is likely to read,
    /// and what reads kept on NVMe until the group went to the archive.
    fn plan_selective_return(&self) -> Result<Job> {
        let Self { index, group, record, .. } = *self;
        let cursor = get_cursor(record);
        let newest =
            query::list_newest_payloads(index, group, cursor.version, WORKING_SET_PAYLOAD_COUNT)?;
        let mut rows = dram::select_payloads(newest, u64::MAX);
        rows.extend(list_retained_payloads(index, group, record, WORKING_SET_PAYLOAD_COUNT)?);
        let mut remaining_bytes = WORKING_SET_BYTES;
        rows.retain(|(_, payload)| {
            !payload.extension.is_requested && take_bytes(&mut remaining_bytes, payload.size.into())
        });
        let limit = JOB_PAYLOAD_COUNT - rows.len();
        let mut requested = list_due_payloads(index, group, record, DUE_IMMEDIATELY, limit)?;
        requested.retain(|(_, payload)| self.rules.plan_step(payload) == Step::Promote);
        rows.extend(requested);
        let mut job = self.plan_selection(Purpose::Promotion, &rows);
        job.restoration = Restoration::Unpinned;
        // All converged payloads are cold, so the cursor need not pass them one by one.
        let converged_slot = Slot { version: self.history.converged_version, ordinal: 0 };
        job.part_update.cursor =
            (record.usage.warm_bytes == 0).then_some(cursor.max(converged_slot));
        Ok(job)
    }

    /// A scan of the whole group that keeps its tier.
    fn plan_restoration(&self, restoration: Restoration) -> Job {
        let job = Job::plan_promotion(self.group, self.record, Purpose::Promotion);
        let rules_fingerprint =
            (restoration != Restoration::All).then(|| self.rules.compute_fingerprint());
        Job { target: None, restoration, rules_fingerprint, ..job }
    }

    /// A job for exactly `rows`. Its attempt decides again what each of them needs.
    fn plan_selection(&self, purpose: Purpose, rows: &[(Slot, PayloadRecord)]) -> Job {
        let count_copied_bytes = |(_, payload): &(_, PayloadRecord)| match purpose {
            Purpose::Promotion => payload.usage().cold_bytes,
            _ if self.rules.plan_step(payload) == Step::Demote => payload.usage().fresh_bytes,
            _ => 0,
        };
        // A search requests all documents of a group. One scan promotes them without a round trip to the
        // archive for each job, but it would also bring back the payloads that eviction has demoted.
        let requests_restoration = purpose == Purpose::Promotion
            && rows.len() == JOB_PAYLOAD_COUNT
            && self.pressure < Pressure::Elevated;
        Job {
            part_update: PartUpdate { requests_restoration, ..PartUpdate::default() },
            estimated_bytes: rows.iter().map(count_copied_bytes).sum(),
            upload_until: (purpose == Purpose::Demotion).then_some(AgingTime::NEVER),
            selection: Some(Selection {
                slots: rows.iter().map(|(slot, _)| *slot).collect(),
                cursor: self.record.extension.parts.cursor(),
                move_count: self.record.placement.move_count,
            }),
            rules_fingerprint: Some(self.rules.compute_fingerprint()),
            has_archive_pin: rows.iter().any(|(_, row)| self.rules.get_rule(row) == Rule::Archive),
            ..Job::new(self.group, self.record, purpose)
        }
    }
}
