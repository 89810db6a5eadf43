//! Space relief for holders that are nearly full.
//!
//! Relief starts at 80% and aims at 70%. Above 70%, a promotion needs a second touch, and
//! untouched groups return only below 50%, so the space rule and the age rule do not undo each other.

use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::{DurableTier, GroupRecord, LOCAL_COPY_COUNT, Usage};
use tiermem_storage::{Result, index::IndexRead};

use crate::{Context, History, Job, Purpose};

const TARGET_UTILIZATION: f64 = 0.7;
/// Relief overrides move budgets and holds only down to this utilization.
const CRITICAL_TARGET_UTILIZATION: f64 = 0.9;

/// How full the NVMe tier is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    /// Groups that relief demoted may return.
    #[default]
    Low,
    /// Nothing moves because of space.
    Moderate,
    /// Only groups that are touched repeatedly are promoted.
    Elevated,
    /// Relief runs.
    High,
    /// Commits are about to be refused, so promotions wait, and relief may ignore move budgets
    /// and holds.
    Critical,
}

impl Pressure {
    /// Classifies a utilization between 0 and 1.
    pub fn classify(utilization: f64) -> Self {
        match utilization {
            ..0.5 => Self::Low,
            ..TARGET_UTILIZATION => Self::Moderate,
            ..0.8 => Self::Elevated,
            ..0.95 => Self::High,
            _ => Self::Critical,
        }
    }

    /// Classifies the utilization that a promotion would cause. Promotions end where relief starts,
    /// so the groups that have returned fit below the level at which relief overrides move budgets.
    pub fn classify_promotion(utilization: f64) -> Self {
        match Self::classify(utilization) {
            Self::High => Self::Critical,
            pressure => pressure,
        }
    }
}

/// Combines the utilizations of the eligible holders: their mean, or that of the third emptiest if
/// it is higher, because a commit needs three.
pub fn combine_utilizations(mut utilizations: Vec<f64>) -> f64 {
    utilizations.sort_by(f64::total_cmp);
    let third = utilizations.iter().take(LOCAL_COPY_COUNT).next_back();
    let mean = utilizations.iter().sum::<f64>() / utilizations.len().max(1) as f64;
    mean.max(third.copied().unwrap_or(0.0))
}

/// The bytes of the local copies that `usage` stands for.
pub fn count_local_bytes(usage: Usage, warm_copy_count: u8) -> u64 {
    usage.fresh_bytes * LOCAL_COPY_COUNT as u64 + usage.warm_bytes * u64::from(warm_copy_count)
}

/// Plans jobs that free the share of the local copies of `groups` by which `utilization` exceeds
/// the target. It uploads first, which keeps the latency targets, and then drops the last local
/// copies. Both go coldest first, and groups with a hold or without move budget go last.
pub fn plan_relief(
    index: &dyn IndexRead,
    mut groups: Vec<(GroupKey, GroupRecord)>,
    utilization: f64,
    can_upload: bool,
    context: &Context<'_>,
) -> Result<Vec<Job>> {
    if !context.policy.is_archive_durable() {
        return Ok(Vec::new());
    }
    let warm_copy_count = context.policy.warm_copy_count();
    groups.retain(|(_, record)| count_local_bytes(record.usage, warm_copy_count) > 0);
    groups.sort_by_key(|(_, record)| record.placement.last_access_time);
    let local_bytes: u64 =
        groups.iter().map(|(_, record)| count_local_bytes(record.usage, warm_copy_count)).sum();
    let count_excess_bytes =
        |target: f64| (local_bytes as f64 * (1.0 - target / utilization).max(0.0)).ceil() as u64;
    let mut excess_bytes = count_excess_bytes(TARGET_UTILIZATION);
    let tolerated_bytes = excess_bytes - count_excess_bytes(CRITICAL_TARGET_UTILIZATION);
    let mut jobs = vec![None; groups.len()];
    for ((group, record), job) in groups.iter().zip(&mut jobs) {
        let fresh_bytes = record.usage.fresh_bytes;
        if can_upload && excess_bytes > 0 && fresh_bytes > 0 {
            excess_bytes = excess_bytes.saturating_sub(
                fresh_bytes * (LOCAL_COPY_COUNT as u64 - u64::from(warm_copy_count)),
            );
            *job = Some(Job::plan_upload(group, record, Purpose::SpaceRelief, context.now)?);
        }
    }
    let mut candidates = Vec::with_capacity(groups.len());
    for (group_index, (_, GroupRecord { placement, .. })) in groups.iter().enumerate() {
        let lacks_budget = context.policy.damping().nvme_residency
            && History::decode(&placement.history)?.get_budget_time() > context.now;
        let is_damped = placement.hold_time.is_some() || lacks_budget;
        candidates.push((is_damped && placement.tier == DurableTier::Nvme, group_index));
    }
    candidates.sort_unstable();
    for (is_damped, group_index) in candidates {
        let ((group, record), job) = (&groups[group_index], &mut jobs[group_index]);
        let placement = &record.placement;
        let uploaded_bytes = if can_upload { record.usage.fresh_bytes } else { 0 };
        let freed_bytes = (record.usage.warm_bytes + uploaded_bytes) * u64::from(warm_copy_count);
        let is_allowed = !is_damped
            || (context.pressure == Pressure::Critical && excess_bytes > tolerated_bytes);
        let is_allowed = is_allowed && !placement.requirement.has_local_pin;
        if excess_bytes > 0 && freed_bytes > 0 && is_allowed {
            excess_bytes = excess_bytes.saturating_sub(freed_bytes);
            *job = Some(Job {
                target: (placement.tier == DurableTier::Nvme).then_some(DurableTier::Archive),
                upload_until: can_upload.then_some(AgingTime::NEVER),
                estimated_bytes: uploaded_bytes,
                ..Job::plan_demotion(index, group, record, Purpose::SpaceRelief)?
            });
        }
    }
    Ok(jobs.into_iter().flatten().collect())
}
