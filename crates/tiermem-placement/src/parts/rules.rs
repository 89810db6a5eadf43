//! The tier on which one payload belongs while its group is on NVMe.
//!
//! The thresholds depend on the size of the group and not on that of the payload. Siblings with one
//! target therefore share their demotion time, and no part leaves NVMe before a whole group with the
//! same idle time would.

use std::cell::RefCell;
use std::time::Duration;

use tiermem_proto::{AgingTime, codec};
use tiermem_shard::parts::PayloadExtension;
use tiermem_shard::{GroupRecord, ObjectKind, PayloadRecord, Requirement, Target, TargetScope};

use crate::evaluation::SPACE_CHECK_INTERVAL;
use crate::eviction::{EvictionClass, EvictionRank};
use crate::history::MIN_RESIDENCY;
use crate::space::Pressure;
use crate::{Context, History, Policy, Reason};

const KINDS: [ObjectKind; 4] =
    [ObjectKind::State, ObjectKind::Vector, ObjectKind::Blob, ObjectKind::Trace];

/// Matches no rules, so the cursor starts again. An attempt stores it if the rules have changed since
/// its evaluation, because they may change back before the next one.
pub(crate) const OUTDATED_FINGERPRINT: u32 = 1;

/// The due time of a payload that the rules keep on NVMe. Its index entry lets other rules find it,
/// which the cursor does not if the payload follows a younger one.
pub(super) const SUSPENDED_DUE_TIME: AgingTime = AgingTime::NEVER;

/// What the target of a payload demands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rule {
    /// It keeps a local copy at every idle time.
    Local(Reason),
    /// It is pinned to the archive.
    Archive,
    /// It is demoted once its stored access time is this old.
    Idle { threshold: Duration, granularity: Duration },
    /// The archive is unsuitable now, so it is not demoted, and only a read promotes it.
    Unchanged,
}

/// The change of tier of one payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Promote,
    Demote,
    Keep,
}

/// The most specific target of an object with `kind` and with `own_target`.
pub(crate) fn resolve_target(
    record: &GroupRecord,
    policy: &Policy,
    kind: ObjectKind,
    own_target: Option<Target>,
) -> Option<Target> {
    own_target.or(record.get_shared_target()).or(policy.kind_targets()[kind as usize])
}

/// The kinds of the objects that have no target of their own.
pub(crate) fn list_untargeted_kinds(record: &GroupRecord) -> impl Iterator<Item = ObjectKind> {
    KINDS.into_iter().filter(|kind| record.overrides.kind_counts[*kind as usize] > 0)
}

/// Rounds `time` up to a multiple of `step`, so that neighboring commits move in one attempt.
fn round_up(time: AgingTime, step: Duration) -> AgingTime {
    let step_us = step.as_micros().max(1) as u64;
    time.0.checked_next_multiple_of(step_us).map_or(AgingTime::NEVER, AgingTime)
}

/// The rules for the payloads of one group, at one moment.
pub(crate) struct PartRules<'a> {
    record: &'a GroupRecord,
    context: Context<'a>,
    /// Every payload counts as accessed at this time.
    untracked_time: AgingTime,
    /// The time for which a promoted payload stays on NVMe.
    residency: Duration,
    /// The cost model runs once for each distinct target.
    cached_rules: RefCell<Vec<(Option<Target>, Rule)>>,
}

impl<'a> PartRules<'a> {
    pub fn new(record: &'a GroupRecord, history: &History, context: &Context<'a>) -> Self {
        let untracked_time = history.details.untracked_until.min(record.placement.last_access_time);
        let residency = match context.policy.damping().nvme_residency {
            true => history.get_residency(),
            false => Duration::ZERO,
        };
        Self {
            record,
            context: *context,
            untracked_time,
            residency,
            cached_rules: RefCell::default(),
        }
    }

    /// Identifies the inputs of the rules, apart from the targets in the payload rows. It is above
    /// [`OUTDATED_FINGERPRINT`].
    pub fn compute_fingerprint(&self) -> u32 {
        let record = self.record;
        let requirement = (!record.has_payload_targets()).then_some(record.placement.requirement);
        let (policy, shared_target) = (self.context.policy, record.get_shared_target());
        let inherited = policy.kind_targets().iter().chain([&shared_target]).flatten();
        let mut targets = record.overrides.target_counts.keys().chain(inherited);
        let policy_fingerprint = match targets.any(|target| matches!(target, Target::Latency(_))) {
            true => policy.compute_fingerprint(),
            false => policy.compute_default_fingerprint(),
        };
        let inputs = (policy_fingerprint, shared_target, requirement);
        (xxhash_rust::xxh3::xxh3_64(&codec::encode(&inputs)) as u32).max(OUTDATED_FINGERPRINT + 1)
    }

    /// Whether the NVMe tier has space for the promotion of parts.
    pub fn admits_promotions(&self) -> bool {
        self.context.policy.is_archive_durable() && self.context.pressure < Pressure::High
    }

    pub fn get_rule(&self, payload: &PayloadRecord) -> Rule {
        self.resolve_rule(payload.kind, payload.extension.target)
    }

    fn resolve_rule(&self, kind: ObjectKind, own_target: Option<Target>) -> Rule {
        let target = resolve_target(self.record, self.context.policy, kind, own_target);
        let mut cached_rules = self.cached_rules.borrow_mut();
        if let Some((_, rule)) = cached_rules.iter().find(|(cached, _)| *cached == target) {
            return *rule;
        }
        let rule = self.compute_rule(target);
        cached_rules.push((target, rule));
        rule
    }

    fn compute_rule(&self, target: Option<Target>) -> Rule {
        // While the owner of a target is unknown, each payload follows the fastest object.
        let requirement = match self.record.has_payload_targets() {
            false => self.record.placement.requirement,
            true => Requirement {
                fastest: target.map(|target| (target, TargetScope::Object)),
                ignores_idle_time: target.is_some(),
                has_local_pin: matches!(target, Some(Target::PinDram | Target::PinNvme)),
            },
        };
        let policy = self.context.policy.apply_requirement(requirement);
        let size_bytes = self.record.estimate_stored_bytes();
        match () {
            () if !policy.is_archive_durable() => Rule::Unchanged,
            () if requirement.has_local_pin => Rule::Local(Reason::Pinned),
            () if requirement.is_pinned_to_archive() => Rule::Archive,
            () if policy.excludes_archive(size_bytes) => Rule::Local(Reason::LatencyTarget),
            () => policy.find_demotion_threshold(size_bytes).map_or(Rule::Unchanged, |threshold| {
                Rule::Idle { threshold, granularity: policy.get_part_granularity(target) }
            }),
        }
    }

    /// The time from which `payload` belongs in the archive alone, without its residency.
    pub fn get_demotion_time(&self, payload: &PayloadRecord) -> AgingTime {
        self.compute_demotion_time(self.get_rule(payload), payload.write_time, &payload.extension)
    }

    fn get_read_time(&self, state: &PayloadExtension) -> AgingTime {
        let load_time = self.record.extension.parts.get_load_time(state);
        state.access_time.max(self.untracked_time).max(load_time)
    }

    fn compute_demotion_time(
        &self,
        rule: Rule,
        write_time: AgingTime,
        state: &PayloadExtension,
    ) -> AgingTime {
        match rule {
            Rule::Local(_) | Rule::Unchanged => AgingTime::NEVER,
            Rule::Archive => AgingTime(0),
            Rule::Idle { threshold, granularity } => {
                // A read may be later than the stored one by up to the granularity.
                let latest_read_time = write_time.max(self.get_read_time(state)) + granularity;
                let upload_time = write_time + self.context.policy.get_write_delay();
                let residency_end =
                    self.record.extension.parts.get_load_time(state) + self.residency;
                let time = (latest_read_time + threshold).max(upload_time).max(residency_end);
                round_up(time, granularity / 2)
            }
        }
    }

    /// When the cursor passes a payload with `write_time`: once an unread payload of any kind would
    /// be demoted. Those of the other kinds then get a due time.
    pub fn get_pass_time(&self, write_time: AgingTime) -> AgingTime {
        let rules: Vec<_> =
            list_untargeted_kinds(self.record).map(|kind| self.resolve_rule(kind, None)).collect();
        let write_delay = self.context.policy.get_write_delay();
        let compute_time = |rule: &Rule| match rule {
            // Otherwise each commit of a state beside a pinned kind would start an attempt.
            Rule::Archive if rules.iter().any(|other| other != rule) => {
                round_up(write_time + write_delay, write_delay / 8)
            }
            _ => self.compute_demotion_time(*rule, write_time, &PayloadExtension::default()),
        };
        rules.iter().map(compute_time).min().unwrap_or(AgingTime::NEVER)
    }

    /// Whether `payload` needs a local copy by its target and its idle time.
    pub fn belongs_on_nvme(&self, payload: &PayloadRecord) -> bool {
        let policy = self.context.policy;
        let rule = match self.get_rule(payload) {
            // A slow archive must not promote the payloads that are past the recall window.
            Rule::Unchanged => Rule::Idle {
                threshold: policy.recall_window(),
                granularity: policy.get_part_granularity(None),
            },
            rule => rule,
        };
        self.compute_demotion_time(rule, payload.write_time, &payload.extension) > self.context.now
    }

    /// The change that `payload` needs now, if there is space for it.
    pub fn plan_step(&self, payload: &PayloadRecord) -> Step {
        let (state, now) = (*payload.extension, self.context.now);
        if payload.is_cold() {
            let is_needed = matches!(self.get_rule(payload), Rule::Local(_))
                || state.is_requested && self.belongs_on_nvme(payload);
            return if is_needed { Step::Promote } else { Step::Keep };
        }
        let is_damped = state.is_requested || state.due_time.is_some_and(|time| time > now);
        let is_demoted = self.get_demotion_time(payload) <= now
            && (!is_damped || self.get_rule(payload) == Rule::Archive)
            && self.record.placement.hold_time.is_none();
        if is_demoted { Step::Demote } else { Step::Keep }
    }

    /// The position of `payload` in the order of eviction; `None` if a lack of space may not demote
    /// it.
    pub fn get_eviction_rank(&self, payload: &PayloadRecord) -> Option<EvictionRank> {
        let (state, policy) = (&payload.extension, self.context.policy);
        let read_time = self.get_read_time(state);
        // The row does not tell whether that read has promoted the payload.
        let lacks_budget = policy.damping().nvme_residency
            && read_time >= payload.write_time
            && self.context.now < read_time + MIN_RESIDENCY;
        let is_on_probation = state.is_on_probation && state.access_time == read_time;
        let is_evictable = policy.is_archive_durable()
            && self.record.placement.hold_time.is_none()
            && self.get_rule(payload) != Rule::Local(Reason::Pinned)
            && (is_on_probation || !lacks_budget)
            && !(payload.is_cold() || payload.is_unlocated() || state.is_requested);
        let class = if is_on_probation { EvictionClass::Probation } else { EvictionClass::Regular };
        is_evictable
            .then_some(EvictionRank { class, access_time: payload.write_time.max(read_time) })
    }

    /// Whether an eviction up to `cutoff` includes `payload`.
    pub fn allows_eviction(&self, payload: &PayloadRecord, cutoff: EvictionRank) -> bool {
        self.get_eviction_rank(payload).is_some_and(|rank| rank <= cutoff)
    }

    /// The due time of `payload`, if other rules have stored a later one that has not come yet.
    pub fn plan_earlier_due_time(&self, payload: &PayloadRecord) -> Option<AgingTime> {
        let now = self.context.now;
        let stored_time = payload.extension.due_time.filter(|time| *time > now)?;
        match self.plan_due_time(payload, false) {
            // The job for the due payloads removes the due time.
            None => (stored_time == SUSPENDED_DUE_TIME).then_some(now),
            Some(time) => (time < stored_time).then_some(time),
        }
    }

    /// The next due time of `payload`, which has its new locations.
    pub fn plan_due_time(&self, payload: &PayloadRecord, was_cold: bool) -> Option<AgingTime> {
        let (state, now) = (*payload.extension, self.context.now);
        // A new policy moves the cursor back, but that ignores the targets of objects.
        let check_time = now + self.context.policy.get_part_granularity(None);
        let awaits_faster_archive =
            state.target.is_some_and(|target| target.get_latency() > Policy::DEFAULT_ARCHIVE_P99);
        let is_suspendable = state.target.is_none() && !payload.is_cold();
        match self.get_rule(payload) {
            Rule::Local(_) | Rule::Unchanged if is_suspendable => {
                state.due_time.map(|_| SUSPENDED_DUE_TIME)
            }
            Rule::Local(_) if !payload.is_cold() => awaits_faster_archive.then_some(check_time),
            Rule::Local(_) if self.admits_promotions() => Some(now),
            Rule::Local(_) => Some(now + SPACE_CHECK_INTERVAL),
            Rule::Unchanged => state.target.map(|_| check_time),
            _ if payload.is_cold() => None,
            Rule::Archive => Some(now),
            Rule::Idle { .. } => {
                let due_time = state.due_time.filter(|time| *time != SUSPENDED_DUE_TIME);
                let residency_end = match was_cold || state.is_requested {
                    true => now + self.residency,
                    false => due_time.unwrap_or_default().min(now + self.residency),
                };
                Some(self.get_demotion_time(payload).max(residency_end))
            }
        }
    }
}
