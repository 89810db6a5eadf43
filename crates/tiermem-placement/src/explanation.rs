//! Reports the placement of a group. Reasons and times come from the functions that the placement
//! loop calls, so an explanation cannot disagree with the loop.

use tiermem_proto::{AgingTime, GroupKey, Tier};
use tiermem_shard::{DurableTier, GroupRecord, Target};
use tiermem_storage::{Result, index::IndexRead};

use crate::evaluation::{Unconverged, plan_tier};
use crate::parts::{Part, PartPlanner, explain_parts};
use crate::space::Pressure;
use crate::{Context, Decision, History, Job, Purpose, evaluate_group, is_promotion_admitted};

/// The rule that decides the tier of a group, or of a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)] // `Reason::describe` documents each variant.
pub enum Reason {
    HotWindow,
    DramResidency,
    NotInDram,
    RecallWindow,
    MinimumResidency,
    ArchiveUnsuitable,
    Idle,
    Touched,
    NvmeFull,
    Eviction,
    ExplicitMove,
    Pinned,
    LatencyTarget,
    RecentReads,
    AwaitingDram,
    ArchiveNotDurable,
    RecentlyWritten,
    RecentlyRead,
}

impl Reason {
    /// Returns the stable identifier and a description.
    pub fn describe(self) -> (&'static str, &'static str) {
        match self {
            Self::HotWindow => ("hot_window", "it was touched within policy.hot_window"),
            Self::DramResidency => (
                "dram_residency",
                "it has returned to DRAM within a day, so it stays beyond policy.hot_window",
            ),
            Self::NotInDram => (
                "not_in_dram",
                "it is within policy.hot_window, but was imported, evicted, is over its move \
                 budget or has a new leader; only a touch loads it into DRAM",
            ),
            Self::RecallWindow => (
                "recall_window",
                "NVMe is the cheapest tier that meets the latency target for its idle time",
            ),
            Self::MinimumResidency => (
                "minimum_residency",
                "it has returned from the archive, and its minimum residency has not ended",
            ),
            Self::ArchiveUnsuitable => (
                "archive_unsuitable",
                "the archive misses its latency target, or costs more, at every idle time",
            ),
            Self::ArchiveNotDurable => (
                "archive_not_durable",
                "archive.durable is false, so it keeps three copies on NVMe",
            ),
            Self::Idle => (
                "idle",
                "the archive is the cheapest tier that meets the latency target for its idle time",
            ),
            Self::Touched => ("touched", "it was touched recently, so it is being promoted"),
            Self::NvmeFull => (
                "nvme_full",
                "its promotion waits for space on the NVMe tier, or for a second touch",
            ),
            Self::Eviction => (
                "space_relief",
                "it was demoted because the NVMe tier was full; it returns after a touch, or \
                 when utilization is under 50%",
            ),
            Self::RecentlyWritten => {
                ("recently_written", "it was written too recently for the archive")
            }
            Self::RecentlyRead => {
                ("recently_read", "it or a sibling was read too recently for the archive")
            }
            Self::Pinned => ("pinned", "a pin decides its tier"),
            Self::LatencyTarget => ("latency_target", "no slower tier meets its latency target"),
            Self::RecentReads => (
                "recent_reads",
                "the archive meets its latency target, but it was touched too recently for the \
                 archive to cost less",
            ),
            Self::AwaitingDram => (
                "awaiting_dram",
                "its target needs DRAM; it is being loaded, or the DRAM for targets is full",
            ),
            Self::ExplicitMove => ("explicit_move", "a move holds it there until its next touch"),
        }
    }
}

/// Why a group is on its tier, and what happens to it unless it is touched.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Explanation {
    /// The deciding rule.
    pub reason: Reason,
    /// The changes of the serving tier, in order.
    pub moves: Vec<(Tier, AgingTime)>,
    /// The next upload that leaves the serving tier unchanged.
    pub upload_time: Option<AgingTime>,
    /// The payloads by tier and reason.
    pub parts: Vec<Part>,
}

/// Explains `group`, whose latest touch, persisted or not, was at `access_time`. If DRAM is its
/// serving tier, `eviction_time` is when it is evicted for being idle.
pub fn explain_group(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    access_time: AgingTime,
    eviction_time: Option<AgingTime>,
    context: &Context<'_>,
) -> Result<Explanation> {
    let history = History::decode(&record.placement.history)?.clamp_times(context.now);
    let plan = plan_tier(record, &history, context);
    let requirement = record.placement.requirement;
    let is_on_nvme = record.placement.tier == DurableTier::Nvme;
    let is_hot = context.now.duration_since(access_time) < context.policy.hot_window();
    let is_promotion = !is_on_nvme && plan.move_time <= context.now;
    let reason = match plan.reason {
        _ if is_promotion && !is_promotion_admitted(record, context) => Reason::NvmeFull,
        Reason::ExplicitMove => plan.reason,
        _ if is_on_nvme && requirement.needs_dram() => match requirement.get_target() {
            _ if eviction_time.is_none() => Reason::AwaitingDram,
            Some(Target::PinDram) => Reason::Pinned,
            _ => Reason::LatencyTarget,
        },
        _ if eviction_time.is_some() && is_hot => Reason::HotWindow,
        _ if eviction_time.is_some() => Reason::DramResidency,
        _ if is_on_nvme && is_hot && requirement.allows_dram() => Reason::NotInDram,
        _ => plan.reason,
    };
    // These groups move when space returns, which has no known time.
    let awaits_space = [reason, plan.reason].contains(&Reason::NvmeFull)
        || (plan.reason == Reason::Eviction && context.pressure != Pressure::Low);
    let keeps_tier = plan.reason == Reason::ArchiveNotDurable && !is_promotion;
    let move_time = if awaits_space || keeps_tier { AgingTime::NEVER } else { plan.move_time };
    let eviction = eviction_time.filter(|time| *time < move_time).map(|time| (Tier::Nvme, time));
    let other_tier = if is_on_nvme { Tier::Archive } else { Tier::Nvme };
    let durable_move = (move_time != AgingTime::NEVER).then_some((other_tier, move_time));
    let upload_time = match is_on_nvme {
        true => Some(find_upload_time(index, group, record, context)?)
            .filter(|time| *time < plan.move_time),
        false => match evaluate_group(index, group, record, context)? {
            Decision::Migrate(job) if job.needs_upload() => Some(context.now),
            _ => None,
        },
    };
    let planner = PartPlanner::new(index, group, record, &history, context);
    let parts = explain_parts(&planner, if is_on_nvme { plan.reason } else { reason }, move_time)?;
    let moves = eviction.into_iter().chain(durable_move);
    Ok(Explanation { reason, moves: moves.collect(), upload_time, parts })
}

/// When the placement loop next uploads payloads of a group on NVMe.
fn find_upload_time(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    context: &Context<'_>,
) -> Result<AgingTime> {
    if record.usage.fresh_bytes == 0 || context.policy.get_upload_delay().is_none() {
        return Ok(AgingTime::NEVER);
    }
    let mut unconverged = Unconverged::default();
    let job = Job::plan_upload(group, record, Purpose::Demotion, context.now)?;
    unconverged.observe_sample(index, &job, context.topology)?;
    // The fresh payloads may be beyond the sample, and the loop finds them at the due time.
    let time = match unconverged.get_upload_time(context.policy) {
        AgingTime::NEVER => record.placement.due_time,
        time => time,
    };
    Ok(time.max(context.now))
}
