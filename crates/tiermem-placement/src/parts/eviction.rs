//! The demotion of old parts of an active group before their time, because NVMe is nearly full.

use std::collections::BTreeMap;

use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::parts::list_due_payloads;
use tiermem_shard::{GroupRecord, Usage};
use tiermem_storage::{Result, index::IndexRead};

use super::{JOB_PAYLOAD_COUNT, PartPlanner, are_rules_outdated};
use crate::{Context, History, Job, Purpose};

/// Plans the demotion of the oldest payloads of a group on NVMe that have no stored access after
/// `cutoff`. It spares pinned payloads and those that were read in the last day. The group keeps its
/// tier, and a read promotes them again.
///
/// Returns the job with the usage that it makes cold. It covers at most 1,000 payloads, so a large
/// group takes several calls.
pub fn plan_eviction(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    cutoff: AgingTime,
    context: &Context<'_>,
) -> Result<Option<(Job, Usage)>> {
    let history = History::decode(&record.placement.history)?.clamp_times(context.now);
    let planner = PartPlanner::new(index, group, record, &history, context);
    let rules = &planner.rules;
    if record.lacks_local_copies() || are_rules_outdated(record, rules) {
        return Ok(None);
    }
    let mut retained =
        list_due_payloads(index, group, record, AgingTime::NEVER, JOB_PAYLOAD_COUNT / 2)?;
    retained.retain(|(_, payload)| rules.allows_eviction(payload, cutoff));
    let limit = JOB_PAYLOAD_COUNT - retained.len();
    let (passed, cursor) = planner.list_passed_payloads(limit, |row| row.write_time <= cutoff)?;
    let rows = Vec::from_iter(BTreeMap::from_iter(retained.into_iter().chain(passed)));
    let mut usage = Usage::default();
    for (_, payload) in rows.iter().filter(|(_, payload)| rules.allows_eviction(payload, cutoff)) {
        usage += payload.usage();
    }
    // A job that frees nothing is useful only if it moves the cursor past a full page.
    if usage == Usage::default() && rows.len() < JOB_PAYLOAD_COUNT / 2 {
        return Ok(None);
    }
    let mut job = Job {
        estimated_bytes: usage.fresh_bytes,
        upload_until: Some(AgingTime::NEVER),
        eviction_cutoff: Some(cutoff),
        ..planner.plan_selection(Purpose::SpaceRelief, &rows)
    };
    job.part_update.cursor = cursor;
    Ok(Some((job, usage)))
}
