//! The utilization of the NVMe tier, by which promotions are admitted and eviction runs.
//!
//! Eviction evicts from 80% down to 70%. Above 70%, a promotion needs a second touch, and
//! untouched groups return only below 50%, so the space rule and the age rule do not undo each other.

use tiermem_shard::{LOCAL_COPY_COUNT, Usage};

pub(crate) const TARGET_UTILIZATION: f64 = 0.7;
/// From this utilization on, a node takes no copy that can wait, and leaves its space to commits. It
/// exceeds the start of eviction, so with a durable archive such a copy only waits for that.
pub const MAX_REPAIR_UTILIZATION: f64 = 0.9;

/// How full the NVMe tier is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    /// Groups that eviction demoted may return.
    #[default]
    Low,
    /// Nothing moves because of space.
    Moderate,
    /// Only groups that are touched repeatedly are promoted.
    Elevated,
    /// Eviction runs.
    High,
    /// Commits are about to be refused, so promotions wait, and eviction may ignore move budgets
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

    /// Classifies the utilization that a promotion would cause. Promotions end where eviction
    /// starts, so the groups that have returned fit below the level at which eviction overrides
    /// move budgets.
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
