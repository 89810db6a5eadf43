//! The comparison of the desired with the actual placement of one group.
//!
//! It depends only on the replicated state and the [`Context`], so a new leader resumes where the
//! previous one stopped. A group stays due until a cutover or a schedule replaces its due time.

use std::time::Duration;

use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::{
    DurableTier, GroupRecord, PayloadRecord, Schedule, Slot, Target, Touch, query,
};
use tiermem_storage::{Result, index::IndexRead};

use crate::durability::{get_restoration_time, plan_restoration};
use crate::history::{Demotion, MIN_RESIDENCY};
use crate::job::SAMPLE_ROW_COUNT;
use crate::parts::PartPlanner;
use crate::planner::Topology;
use crate::space::Pressure;
use crate::{DemotionCause, History, Job, Policy, Purpose, Reason};

const MINUTE_US: u64 = 60_000_000;

/// How often a group that is in the archive for lack of space checks for free space.
pub(crate) const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(3600);

/// What the leader knows beside the index.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The thresholds.
    pub policy: &'a Policy,
    /// The holders.
    pub topology: &'a Topology,
    /// How full they are.
    pub pressure: Pressure,
    /// The current time.
    pub now: AgingTime,
}

/// The result of an evaluation.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant)] // A decision is matched at once and never stored.
pub enum Decision {
    /// The placement differs from the desired one.
    Migrate(Job),
    /// Nothing is to do before the due time, which is in the future.
    Wait(Schedule),
}

/// The decision between NVMe and the archive.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TierPlan {
    pub reason: Reason,
    /// The time from which the group belongs on the other tier, or should be checked for that.
    pub move_time: AgingTime,
}

/// The payloads of a group that still need an upload or have another number of warm copies.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Unconverged {
    first_version: Option<u64>,
    oldest_write_time: Option<AgingTime>,
    /// That of the first observed payload, converged or not.
    first_write_time: Option<AgingTime>,
    /// An uploaded payload has too few or too many local copies.
    has_wrong_copy_count: bool,
}

impl Unconverged {
    /// Accounts for one payload. Calls are in version order.
    pub fn observe_payload(&mut self, slot: Slot, payload: &PayloadRecord, topology: &Topology) {
        self.first_write_time.get_or_insert(payload.write_time);
        let has_copy_count =
            payload.is_cold() || payload.locations.len() == 1 + topology.get_warm_copy_count();
        if !topology.is_backed(payload) {
            self.first_version.get_or_insert(slot.version);
            let oldest = self.oldest_write_time.get_or_insert(payload.write_time);
            *oldest = payload.write_time.min(*oldest);
        } else if !has_copy_count {
            self.first_version.get_or_insert(slot.version);
            self.has_wrong_copy_count = true;
        }
    }

    /// Accounts for the first `SAMPLE_ROW_COUNT` payloads of the upload `job`, and returns them.
    pub fn observe_sample(
        &mut self,
        index: &dyn IndexRead,
        job: &Job,
        topology: &Topology,
    ) -> Result<Vec<(Slot, PayloadRecord)>> {
        let start = Slot { version: *job.versions.start(), ordinal: 0 };
        let rows = query::list_payloads(index, &job.group, start, SAMPLE_ROW_COUNT)?;
        for (slot, payload) in &rows {
            self.observe_payload(*slot, payload, topology);
        }
        Ok(rows)
    }

    /// Stores in `history` what has been observed of the payloads of `job`, up to `record.version`.
    pub fn update_history(
        &self,
        history: &mut History,
        job: &Job,
        record: &GroupRecord,
        topology: &Topology,
    ) {
        history.converged_version = self.first_version.unwrap_or(record.version + 1);
        if *job.versions.start() <= record.created_version {
            history.details.first_write_time = self.first_write_time.unwrap_or_default();
            history.details.extra_warm_copy_count = topology.extra_warm_copy_count;
        }
    }

    /// When the oldest observed payload is due for its upload; `NEVER` if there is none.
    pub fn get_upload_time(&self, policy: &Policy) -> AgingTime {
        let due = self.oldest_write_time.zip(policy.get_upload_delay());
        due.map_or(AgingTime::NEVER, |(time, delay)| policy.align_upload_time(time + delay))
    }

    /// When an observed payload needs a job. Only an upload waits for `upload_delay`.
    fn get_due_time(&self, context: &Context<'_>) -> AgingTime {
        let upload_time = self.get_upload_time(context.policy);
        match self.has_wrong_copy_count && context.policy.get_upload_delay().is_some() {
            true => upload_time.min(context.now),
            false => upload_time,
        }
    }
}

/// Decides what `group` needs now.
pub fn evaluate_group(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    context: &Context<'_>,
) -> Result<Decision> {
    let mut history = History::decode(&record.placement.history)?.clamp_times(context.now);
    let (usage, now) = (record.usage, context.now);
    let mut unconverged = Unconverged::default();
    let plan = plan_tier(record, &history, context);
    let is_move_due = plan.move_time <= now;
    let parts = PartPlanner::new(index, group, record, &history, context);
    let is_archive_durable = context.policy.is_archive_durable();
    if is_archive_durable
        && record.placement.tier == DurableTier::Nvme
        && !is_move_due
        && let Some(job) = parts.plan_job()?
    {
        // Parts can become due faster than their jobs end, and uploads can fail for long. In order
        // that neither starves the other, an overdue upload goes first in every other minute.
        if job.purpose == Purpose::Demotion
            && now.0 / MINUTE_US % 2 == 1
            && let Some(upload) =
                plan_due_upload(index, group, record, &mut history, &mut unconverged, context)?
            && (unconverged.has_wrong_copy_count
                || Some(unconverged.get_upload_time(context.policy)) <= get_upload_cutoff(context)
                    && (!job.needs_upload() || upload.estimated_bytes != job.estimated_bytes))
        {
            return Ok(Decision::Migrate(upload));
        }
        return Ok(Decision::Migrate(job));
    }
    let job = match record.placement.tier {
        _ if !is_archive_durable => {
            plan_restoration(group, record, context).or(parts.plan_due_job()?)
        }
        DurableTier::Archive if is_move_due => {
            Some(parts.plan_return(plan.reason, context.policy)?)
        }
        DurableTier::Nvme if is_move_due => {
            Some(Job::plan_demotion(index, group, record, Purpose::Demotion)?)
        }
        // Its commits keep their local copies, because an upload for each would cost more.
        DurableTier::Archive if plan.reason == Reason::NvmeFull => {
            defer_promotion(record, &mut history, context);
            None
        }
        // An interrupted release, an abandoned promotion or an import has left local copies.
        DurableTier::Archive if usage.fresh_bytes + usage.warm_bytes > 0 => Some(Job {
            target: None,
            ..Job::plan_demotion(index, group, record, Purpose::Demotion)?
        }),
        DurableTier::Archive => None,
        DurableTier::Nvme => {
            plan_due_upload(index, group, record, &mut history, &mut unconverged, context)?
        }
    };
    Ok(match job {
        Some(job) => Decision::Migrate(job),
        None => {
            Decision::Wait(build_schedule(index, group, record, &history, &unconverged, context)?)
        }
    })
}

/// Observes the unconverged payloads of a group on NVMe, and returns their upload if it is due.
fn plan_due_upload(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    history: &mut History,
    unconverged: &mut Unconverged,
    context: &Context<'_>,
) -> Result<Option<Job>> {
    let Some(cutoff) = get_upload_cutoff(context) else { return Ok(None) };
    let mut job = Job::plan_upload(group, record, Purpose::Demotion, cutoff)?;
    if has_outdated_copy_count(history, context) {
        job.versions = record.created_version..=u64::MAX;
    }
    let mut rows = unconverged.observe_sample(index, &job, context.topology)?;
    // The replacement of a trimmed payload is fresh, but has the version of a converged one.
    let fresh_bytes: u64 = rows.iter().map(|(_, payload)| payload.usage().fresh_bytes).sum();
    if rows.len() < SAMPLE_ROW_COUNT
        && fresh_bytes < record.usage.fresh_bytes
        && *job.versions.start() > record.created_version
    {
        (job.versions, *unconverged) = (record.created_version..=u64::MAX, Unconverged::default());
        rows = unconverged.observe_sample(index, &job, context.topology)?;
    }
    unconverged.update_history(history, &job, record, context.topology);
    let is_conclusive = rows.len() < SAMPLE_ROW_COUNT;
    if is_conclusive {
        let old = rows.iter().filter(|(_, payload)| payload.write_time <= cutoff);
        let old_bytes = old.map(|(_, payload)| payload.usage().fresh_bytes).sum();
        job.estimated_bytes = job.estimated_bytes.min(old_bytes);
    }
    Ok((!is_conclusive || unconverged.get_due_time(context) <= context.now).then_some(job))
}

/// Whether the warm payloads were converged under another `policy.warm_copy_count`.
fn has_outdated_copy_count(history: &History, context: &Context<'_>) -> bool {
    history.details.extra_warm_copy_count != context.topology.extra_warm_copy_count
        && context.policy.get_upload_delay().is_some()
}

/// The latest write time of the payloads that an upload includes. It includes those that are
/// almost due, so a busy group is uploaded at most eight times in each `upload_delay`.
pub(crate) fn get_upload_cutoff(context: &Context<'_>) -> Option<AgingTime> {
    context.policy.get_upload_delay().map(|delay| context.now - delay / 8 * 7)
}

/// Decides when the group belongs on the other durable tier, and names the deciding rule.
pub(crate) fn plan_tier(
    record: &GroupRecord,
    history: &History,
    context: &Context<'_>,
) -> TierPlan {
    if !context.policy.is_archive_durable() {
        return build_plan(Reason::ArchiveNotDurable, get_restoration_time(record, context));
    }
    let (requirement, now) = (record.placement.requirement, context.now);
    let plan_pin = |tier| {
        let move_time = if record.placement.tier == tier { AgingTime::NEVER } else { now };
        build_plan(Reason::Pinned, move_time)
    };
    if requirement.has_local_pin {
        return plan_pin(DurableTier::Nvme);
    }
    if record.placement.hold_time.is_some() {
        return build_plan(Reason::ExplicitMove, AgingTime::NEVER);
    }
    if requirement.is_pinned_to_archive() {
        return plan_pin(DurableTier::Archive);
    }
    let policy = &context.policy.apply_requirement(requirement);
    let context = Context { policy, ..*context };
    match record.placement.tier {
        DurableTier::Nvme => plan_demotion_time(record, history, &context),
        DurableTier::Archive => plan_promotion_time(record, history, &context),
    }
}

fn build_plan(reason: Reason, move_time: AgingTime) -> TierPlan {
    TierPlan { reason, move_time }
}

/// [`plan_tier`] for a group on NVMe. The policy of `context` includes its requirement.
fn plan_demotion_time(record: &GroupRecord, history: &History, context: &Context<'_>) -> TierPlan {
    let Context { policy, now, .. } = *context;
    let (requirement, access_time) =
        (record.placement.requirement, record.placement.last_access_time);
    let Some(idle) = policy.find_demotion_threshold(record.estimate_stored_bytes()) else {
        let reason = match policy.excludes_archive(record.estimate_stored_bytes()) {
            true => Reason::LatencyTarget,
            false => Reason::ArchiveUnsuitable,
        };
        return build_plan(reason, AgingTime::NEVER);
    };
    // A touch may be later than the persisted one by up to the granularity.
    let cooling_time = access_time + idle + policy.get_touch_granularity();
    let residency_end =
        if policy.damping().nvme_residency { history.residency_end } else { cooling_time };
    let reason = match () {
        () if now < cooling_time && requirement.ignores_idle_time => Reason::RecentReads,
        () if now < cooling_time => Reason::RecallWindow,
        () if now < residency_end => Reason::MinimumResidency,
        () => Reason::Idle,
    };
    build_plan(reason, residency_end.max(cooling_time))
}

/// [`plan_tier`] for a group in the archive. The policy of `context` includes its requirement.
fn plan_promotion_time(record: &GroupRecord, history: &History, context: &Context<'_>) -> TierPlan {
    let Context { policy, now, .. } = *context;
    let access_time = record.placement.last_access_time;
    let excludes_archive = policy.excludes_archive(record.estimate_stored_bytes());
    if now.duration_since(access_time)
        >= policy.find_promotion_threshold(record.estimate_stored_bytes())
    {
        return build_plan(Reason::Idle, AgingTime::NEVER);
    }
    let promotion_reason = if excludes_archive { Reason::LatencyTarget } else { Reason::Touched };
    let Some(demotion) = history.demotion else { return build_plan(promotion_reason, now) };
    let check_time =
        if context.pressure == Pressure::Low { now } else { now + SPACE_CHECK_INTERVAL };
    let is_touched = demotion.access_time != access_time;
    if !is_touched && demotion.cause == DemotionCause::Eviction {
        return build_plan(Reason::Eviction, check_time.max(demotion.time + MIN_RESIDENCY));
    }
    // Eviction has overridden its move budget, and could do so again after each return.
    let budget_time = history.get_budget_time();
    if demotion.cause == DemotionCause::Eviction
        && policy.damping().nvme_residency
        && now < budget_time
    {
        return build_plan(Reason::NvmeFull, budget_time);
    }
    // One touch may be a scan, which must not make eviction demote other groups.
    let touch_interval = access_time.duration_since(demotion.access_time);
    let is_reused = has_deferred_touch(&demotion)
        && (policy.get_touch_granularity()..policy.recall_window()).contains(&touch_interval);
    let is_admitted = match context.pressure {
        _ if !policy.damping().nvme_admission => true,
        Pressure::Low | Pressure::Moderate => true,
        Pressure::Elevated if excludes_archive => true,
        Pressure::Elevated | Pressure::High => is_reused,
        Pressure::Critical => false,
    };
    if is_admitted {
        build_plan(promotion_reason, now)
    } else {
        build_plan(Reason::NvmeFull, check_time)
    }
}

fn has_deferred_touch(demotion: &Demotion) -> bool {
    demotion.access_time > demotion.time
}

/// Records the touch of a group that stays in the archive. A burst of touches counts as its first.
fn defer_promotion(record: &GroupRecord, history: &mut History, context: &Context<'_>) {
    let access_time = record.placement.last_access_time;
    if let Some(demotion) = history.demotion
        && access_time > demotion.time
        && (!has_deferred_touch(&demotion)
            || access_time.duration_since(demotion.access_time)
                >= context.policy.get_touch_granularity())
    {
        // The probation depends on the previous access time, which a later promotion no longer has.
        history.start_probation(&record.placement, context.policy, context.now);
        history.demotion = Some(Demotion { access_time, ..demotion });
    }
}

/// Whether the NVMe tier has space for the promotion of a group.
pub fn is_promotion_admitted(record: &GroupRecord, context: &Context<'_>) -> bool {
    // `plan_tier` has decided whether a change of tier is worth space that eviction must free.
    let is_planned =
        record.placement.tier == DurableTier::Archive && context.policy.damping().nvme_admission;
    is_planned || record.usage.cold_bytes == 0 || context.pressure < Pressure::High
}

/// Computes the next evaluation of a group whose placement and `unconverged` payloads are as given.
pub(crate) fn build_schedule(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    history: &History,
    unconverged: &Unconverged,
    context: &Context<'_>,
) -> Result<Schedule> {
    let Context { policy, now, .. } = *context;
    let access_time = record.placement.last_access_time;
    let is_on_nvme = record.placement.tier == DurableTier::Nvme;
    let upload_time = match unconverged.first_version {
        Some(_) if !is_on_nvme => now,
        _ if is_on_nvme && has_outdated_copy_count(history, context) => now,
        _ => unconverged.get_due_time(context),
    };
    let part_time = PartPlanner::new(index, group, record, history, context).find_due_time()?;
    let due_time = plan_tier(record, history, context).move_time.min(upload_time).min(part_time);
    // A busy group always changes, so it must not become due at once. A change of any other group
    // is a touch that ends a hold or a stay in the archive, or a write of data for the archive.
    let is_busy = is_on_nvme
        && record.placement.hold_time.is_none()
        && record.get_shared_target() != Some(Target::PinArchive)
        && now.duration_since(access_time) < policy.hot_window();
    let recheck_time = if is_busy { now + policy.get_write_delay() / 8 } else { now };
    Ok(Schedule {
        group: group.clone(),
        observed_version: record.version,
        observed_access_time: access_time,
        observed_requirement: record.placement.requirement,
        observed_move_count: record.placement.move_count,
        due_time,
        due_time_if_changed: due_time.min(recheck_time),
        history: history.encode(),
    })
}

/// The touch to persist for a read at `time`; `None` if the persisted one is recent enough.
pub fn plan_touch(
    group: &GroupKey,
    record: &GroupRecord,
    time: AgingTime,
    policy: &Policy,
) -> Option<Touch> {
    let placement = &record.placement;
    let group = group.clone();
    let is_promoted =
        placement.tier == DurableTier::Archive && !placement.requirement.is_pinned_to_archive();
    if placement.hold_time.is_some() || is_promoted {
        // The touch must count as later than the cutover even if the aging clock is stopped.
        let previous = placement.last_access_time.max(placement.hold_time.unwrap_or_default());
        let time_after = time.max(previous + Duration::from_micros(1));
        return Some(Touch { group, time: time_after, due_time: time });
    }
    let is_stale = time.duration_since(placement.last_access_time) > policy.get_touch_granularity();
    is_stale.then_some(Touch { group, time, due_time: AgingTime::NEVER })
}
