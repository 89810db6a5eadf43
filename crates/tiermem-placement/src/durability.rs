//! The placement of a group while the archive is not durable.
//!
//! An archive copy then counts for nothing, so the only desired state is three local copies. Groups
//! that were uploaded earlier return to that state as far as the NVMe tier has space.

use std::time::Duration;

use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::{DurableTier, GroupRecord};

use crate::space::Pressure;
use crate::{Context, Job, Purpose};

/// How often a group that depends on the archive checks for free space.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// When the group gets its local copies back, or checks the free space again. It is `NEVER` if the
/// group does not depend on the archive.
pub(crate) fn get_restoration_time(record: &GroupRecord, context: &Context<'_>) -> AgingTime {
    let archived_bytes = record.usage.warm_bytes + record.usage.cold_bytes;
    if archived_bytes == 0 && record.placement.tier == DurableTier::Nvme {
        return AgingTime::NEVER;
    }
    // Nothing could free this space again, so the rest of the tier is left to commits.
    match context.pressure < Pressure::Elevated {
        true => context.now,
        false => context.now + SPACE_CHECK_INTERVAL,
    }
}

/// The job that gives every payload of the group three local copies, if one is due.
pub(crate) fn plan_restoration(
    group: &GroupKey,
    record: &GroupRecord,
    context: &Context<'_>,
) -> Option<Job> {
    (get_restoration_time(record, context) <= context.now).then(|| Job {
        target: (record.placement.tier == DurableTier::Archive).then_some(DurableTier::Nvme),
        estimated_bytes: record.usage.warm_bytes + record.usage.cold_bytes,
        ..Job::plan_promotion(group, record, Purpose::Promotion)
    })
}
