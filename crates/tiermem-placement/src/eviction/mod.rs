//! Eviction: what a shard does when its holders are nearly full.
//!
//! Each leader decides alone, but all see about the same utilization. The steps that hurt nobody
//! therefore start at lower levels, or discount what they will free. A shard with only month-old
//! files then evicts none while another shard can still upload, or evict the data of a scan.
//! `journal/design/space-pressure.md` has the measurements.

mod selection;

use std::time::Duration;

pub use selection::{EvictionClass, EvictionPlan, EvictionRank, EvictionSurvey};
use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::GroupRecord;
use tiermem_storage::{Result, index::IndexRead};

use crate::space::Pressure;
use crate::{Context, Decision, Job, Purpose, evaluate_group};

/// No step runs below this physical utilization. Promotions by one touch end below it, so their data
/// is not evicted until other data grows.
pub const MIN_EVICTION_UTILIZATION: f64 = 0.75;
/// From this physical utilization on, compaction needs the space that an eviction frees. Eviction
/// overrides move budgets and holds only down to it.
const CONGESTED_UTILIZATION: f64 = 0.9;
/// The time that all shards get to evict their data on probation, before any evicts other data.
const PROBATION_LEAD_TIME: Duration = Duration::from_secs(8);
/// An upload that gains a smaller share of the capacity would only delay compaction and eviction.
const MIN_UPLOAD_GAIN: f64 = 0.02;

/// Shares of the NVMe capacity, each at most the previous one.
#[derive(Clone, Copy, Debug)]
pub struct Utilization {
    /// All segments, garbage included.
    pub physical: f64,
    /// What remains after compaction.
    pub live: f64,
    /// What remains after the fresh payloads have been uploaded too, if the archive accepts them.
    pub uploaded: f64,
    /// Data is passing through NVMe to the archive, so a high `physical` is no lack of space.
    pub has_backfill: bool,
}

impl Utilization {
    /// Whether all fresh payloads are uploaded early. The upload of only some would leave a few holes
    /// in many segments, whose compaction costs far more than the upload of the rest. It waits
    /// until it gains a quarter of the free space, so that overwritten states are not uploaded
    /// again and again.
    pub fn needs_upload(&self) -> bool {
        Pressure::classify(self.physical) >= Pressure::High
            && Pressure::classify(self.live) > Pressure::Low
            && self.live - self.uploaded > MIN_UPLOAD_GAIN.max((1.0 - self.physical) / 4.0)
    }

    /// The last class of data that may lose its local copies, if any must. `excess_duration` is the
    /// time for which `uploaded` has been at least [`MIN_EVICTION_UTILIZATION`].
    pub fn select_eviction_class(&self, excess_duration: Duration) -> Option<EvictionClass> {
        let Self { physical, live, uploaded, has_backfill } = *self;
        let is_critical = Pressure::classify(physical) == Pressure::Critical;
        // If garbage has filled the tier, the deletion of its segments is about to free the space.
        let is_urgent = is_critical && Pressure::classify(live) >= Pressure::High;
        match () {
            () if uploaded < MIN_EVICTION_UTILIZATION => None,
            () if is_critical && uploaded > CONGESTED_UTILIZATION => Some(EvictionClass::Protected),
            () if !is_urgent && excess_duration < PROBATION_LEAD_TIME => {
                Some(EvictionClass::Probation)
            }
            () if Pressure::classify(uploaded) >= Pressure::High => Some(EvictionClass::Regular),
            () if physical >= CONGESTED_UTILIZATION && !has_backfill => {
                Some(EvictionClass::Regular)
            }
            () => Some(EvictionClass::Probation),
        }
    }
}

/// The job that uploads the fresh payloads of `group` early, if it has any. Those that are due for
/// the archive keep no local copy, which would displace other data.
pub fn plan_early_upload(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    context: &Context<'_>,
) -> Result<Option<Job>> {
    if record.usage.fresh_bytes == 0 || !context.policy.is_archive_durable() {
        return Ok(None);
    }
    Ok(Some(match plan_direct_demotion(index, group, record, context)? {
        Some(job) => Job { purpose: Purpose::Eviction, is_expedited: true, ..job },
        None => Job::plan_upload(group, record, Purpose::Eviction, context.now)?,
    }))
}

/// The due job of `group`, if it makes fresh payloads cold, as after an import of old data.
pub fn plan_direct_demotion(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    context: &Context<'_>,
) -> Result<Option<Job>> {
    if record.usage.fresh_bytes == 0 {
        return Ok(None);
    }
    let Decision::Migrate(job) = evaluate_group(index, group, record, context)? else {
        return Ok(None);
    };
    Ok((job.upload_until == Some(AgingTime::NEVER) && job.needs_upload()).then_some(job))
}

#[cfg(test)]
mod tests {
    use super::EvictionClass::{Probation, Protected, Regular};
    use super::*;

    #[test]
    fn garbage_of_an_undetected_backfill_evicts_regular_data_only_if_it_lasts() {
        let utilization =
            Utilization { physical: 0.973, live: 0.752, uploaded: 0.752, has_backfill: false };
        assert_eq!(utilization.select_eviction_class(Duration::ZERO), Some(Probation));
        assert_eq!(utilization.select_eviction_class(PROBATION_LEAD_TIME), Some(Regular));
    }

    #[test]
    fn harmless_steps_precede_the_eviction_of_regular_data() {
        let cases = [
            ("enough space", [0.79, 0.7, 0.3], false, None),
            ("only garbage", [0.99, 0.4, 0.2], false, None),
            ("fresh payloads", [0.8, 0.7, 0.3], true, None),
            ("a burst of fresh payloads", [1.0, 1.0, 0.7], true, None),
            ("a few overwritten states", [0.8, 0.72, 0.7], false, None),
            ("growth after a scan", [0.76, 0.76, 0.76], false, Some(Probation)),
            ("warm payloads", [0.82, 0.8, 0.8], false, Some(Regular)),
            ("compaction lacks space", [0.92, 0.8, 0.76], true, Some(Regular)),
            ("almost full", [0.96, 0.92, 0.92], false, Some(Protected)),
        ];
        for (case_name, [physical, live, uploaded], needs_upload, class) in cases {
            let utilization = Utilization { physical, live, uploaded, has_backfill: false };
            let actual = (
                utilization.needs_upload(),
                utilization.select_eviction_class(PROBATION_LEAD_TIME),
            );
            assert_eq!(actual, (needs_upload, class), "case: {case_name}");
        }
        let sudden =
            Utilization { physical: 0.85, live: 0.85, uploaded: 0.85, has_backfill: false };
        assert_eq!(sudden.select_eviction_class(Duration::ZERO), Some(Probation));
    }
}
