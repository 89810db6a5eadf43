//! The demotion of parts of an active group before their time, because NVMe is nearly full.

use std::collections::BTreeMap;

use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::parts::{list_due_payloads, list_retained_payloads};
use tiermem_shard::{DurableTier, GroupRecord, Slot, Usage};
use tiermem_storage::{Result, index::IndexRead};

use super::{JOB_PAYLOAD_COUNT, PartPlanner, Rows, are_rules_outdated};
use crate::eviction::{EvictionClass, EvictionRank};
use crate::{Context, History, Job, Purpose};

/// The rows that one eviction reads from each end of the index of due times.
const RETAINED_ROW_COUNT: usize = JOB_PAYLOAD_COUNT / 4;
/// The payloads beyond a sample are spread over this many ranks.
const EXTRAPOLATION_STEP_COUNT: u32 = 32;

impl PartPlanner<'_> {
    /// Reads the payloads that one eviction up to `cutoff` considers, and the cursor after them.
    fn list_eviction_rows(&self, cutoff: EvictionRank) -> Result<(Rows, Option<Slot>)> {
        let Self { index, group, record, rules, .. } = self;
        // A restoration by idle time waits for free space, so it must not block the eviction.
        let is_unplaced = record.placement.tier == DurableTier::Archive
            || record.placement.hold_time.is_some()
            || record.extension.parts.rules_fingerprint == 0;
        if (record.lacks_local_copies() && is_unplaced) || are_rules_outdated(record, rules) {
            return Ok((Rows::new(), None));
        }
        // The earliest due times follow the oldest reads, and the latest ones a promotion.
        let mut retained =
            list_due_payloads(*index, group, record, AgingTime::NEVER, RETAINED_ROW_COUNT)?;
        if retained.len() == RETAINED_ROW_COUNT {
            retained.extend(list_retained_payloads(*index, group, record, RETAINED_ROW_COUNT)?);
        }
        retained.retain(|(_, payload)| rules.allows_eviction(payload, cutoff));
        let (passed, cursor) =
            self.list_passed_payloads(JOB_PAYLOAD_COUNT - retained.len(), |row| {
                EvictionRank { class: EvictionClass::Regular, access_time: row.write_time }
                    <= cutoff
            })?;
        Ok((Vec::from_iter(BTreeMap::from_iter(retained.into_iter().chain(passed))), cursor))
    }
}

/// Whether an eviction that has read `rows` up to `cursor` may have stopped at its limit.
fn is_truncated(rows: &Rows, cursor: Option<Slot>) -> bool {
    cursor.is_some() && rows.len() >= JOB_PAYLOAD_COUNT / 2
}

/// Estimates the usage that repeated evictions up to `cutoff` make cold, by rank. It reads as many
/// rows as one of them, and assumes that the others were written evenly until the last access.
pub(crate) fn sample_evictable_parts(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    cutoff: EvictionRank,
    context: &Context<'_>,
) -> Result<Vec<(EvictionRank, Usage)>> {
    let history = History::decode(&record.placement.history)?.clamp_times(context.now);
    let planner = PartPlanner::new(index, group, record, &history, context);
    let (rows, cursor) = planner.list_eviction_rows(cutoff)?;
    let mut parts: Vec<_> = (rows.iter())
        .filter_map(|(_, payload)| {
            Some((planner.rules.get_eviction_rank(payload)?, payload.usage()))
        })
        .collect();
    if let Some((_, last)) =
        rows.last().filter(|_| is_truncated(&rows, cursor) && !parts.is_empty())
    {
        let count_bytes = |usage: Usage| usage.fresh_bytes + usage.warm_bytes;
        let sampled_bytes = rows.iter().map(|(_, payload)| count_bytes(payload.usage())).sum();
        let warm_bytes = count_bytes(record.usage).saturating_sub(sampled_bytes)
            / u64::from(EXTRAPOLATION_STEP_COUNT);
        let step = record.placement.last_access_time.duration_since(last.write_time)
            / EXTRAPOLATION_STEP_COUNT;
        parts.extend((1..=EXTRAPOLATION_STEP_COUNT).map(|step_count| {
            let access_time = last.write_time + step * step_count;
            (
                EvictionRank { class: EvictionClass::Regular, access_time },
                Usage { warm_bytes, ..Usage::default() },
            )
        }));
    }
    parts.retain(|(rank, _)| *rank <= cutoff);
    Ok(parts)
}

/// Plans the demotion of the payloads of a group on NVMe whose rank is at most `cutoff`. It spares
/// pinned payloads, and those that were read in the last day unless they are on probation. The group
/// keeps its tier, and a read promotes them again.
///
/// The job covers at most 1,000 payloads, so a large group takes several calls.
pub fn plan_eviction(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    cutoff: EvictionRank,
    context: &Context<'_>,
) -> Result<Option<Job>> {
    let history = History::decode(&record.placement.history)?.clamp_times(context.now);
    let planner = PartPlanner::new(index, group, record, &history, context);
    let (rows, cursor) = planner.list_eviction_rows(cutoff)?;
    let mut usage = Usage::default();
    for (_, payload) in rows.iter().filter(|(_, row)| planner.rules.allows_eviction(row, cutoff)) {
        usage += payload.usage();
    }
    // A job that frees nothing is useful only if it moves the cursor past a full page.
    if usage == Usage::default() && !is_truncated(&rows, cursor) {
        return Ok(None);
    }
    let mut job = Job {
        estimated_bytes: usage.fresh_bytes,
        upload_until: Some(AgingTime::NEVER),
        eviction_cutoff: Some(cutoff),
        ..planner.plan_selection(Purpose::Eviction, &rows)
    };
    job.part_update.cursor = cursor;
    Ok(Some(job))
}
