//! Which reads of payloads are persisted, and which siblings they extend to.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{AgingTime, GroupKey};
use tiermem_shard::parts::PayloadTouch;
use tiermem_shard::{DurableTier, GroupRecord, PayloadRecord, Slot, Target, query};
use tiermem_storage::{Result, index::IndexRead};

use super::{resolve_target, returns_whole};
use crate::dram::take_bytes;
use crate::history::{MAX_RESIDENCY, MIN_RESIDENCY};
use crate::space::Pressure;
use crate::{Context, PACK_BYTES, Policy};

/// The cold siblings that one touch promotes. With the working set and the gaps that shared GETs
/// include, the download beside the read stays within one pack.
const SIBLING_BYTES: u64 = PACK_BYTES / 2;
/// The sibling rows that one touch reads on each side of the read payloads.
const SIBLING_ROW_COUNT: usize = 1024;

/// Whether a read of `payload` at `time` must be persisted. It runs for each payload of each read,
/// so it reads no row and does not apply the cost model.
pub fn needs_payload_touch(
    record: &GroupRecord,
    payload: &PayloadRecord,
    time: AgingTime,
    policy: &Policy,
) -> bool {
    let state = &payload.extension;
    let target = resolve_target(record, policy, payload.kind, state.target);
    if returns_whole(record) {
        return false;
    }
    // Such a read promotes nothing now, but its time decides after the removal of an archive pin.
    if state.is_requested || target == Some(Target::PinArchive) {
        let access_time = payload.write_time.max(state.access_time);
        return time.duration_since(access_time) > policy.get_part_granularity(None);
    }
    if state.is_on_probation {
        // A second read ends the probation. After an eviction, the payload has moved twice today.
        let delay = if payload.is_cold() { MIN_RESIDENCY } else { policy.get_touch_granularity() };
        return time.duration_since(state.access_time) > delay;
    }
    let access_time =
        payload.write_time.max(state.access_time).max(record.extension.parts.get_load_time(state));
    payload.is_cold() || time.duration_since(access_time) > policy.get_part_granularity(target)
}

/// The touch to persist for reads of `slots` at `time`; `None` if the stored state suffices.
pub fn plan_payload_touch(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    slots: &[Slot],
    time: AgingTime,
    context: &Context<'_>,
) -> Result<Option<PayloadTouch>> {
    let policy = context.policy;
    let is_stale = |payload: &PayloadRecord| needs_payload_touch(record, payload, time, policy);
    let mut payloads = BTreeMap::new();
    for slot in slots {
        payloads
            .extend(query::get_payload(index, group, *slot)?.filter(is_stale).map(|p| (*slot, p)));
    }
    let get_interval = |payload: &PayloadRecord| time.duration_since(payload.extension.access_time);
    let reuse_intervals = policy.get_touch_granularity()..policy.recall_window();
    let requests_promotion = match context.pressure {
        // The admission of the group decides.
        _ if record.placement.tier == DurableTier::Archive => true,
        // One read may be a scan, which must not make eviction demote other groups.
        Pressure::Elevated if policy.damping().nvme_admission => payloads
            .values()
            .any(|payload| payload.is_cold() && reuse_intervals.contains(&get_interval(payload))),
        pressure => pressure < Pressure::High,
    };
    // Of a burst of reads that promote nothing, only the first is stored.
    payloads
        .retain(|_, payload| requests_promotion || get_interval(payload) >= reuse_intervals.start);

    let read_slots: Vec<Slot> = payloads.into_keys().collect();
    let mut slots = BTreeSet::from_iter(read_slots.iter().copied());
    let mut remaining_bytes = if requests_promotion { SIBLING_BYTES } else { 0 };
    for commit in read_slots.chunk_by(|left, right| left.version == right.version) {
        let Some(limit) = SIBLING_ROW_COUNT.checked_sub(slots.len() - read_slots.len()) else {
            break;
        };
        let first = commit[0];
        let start = Slot { ordinal: first.ordinal.saturating_sub(limit as u32), ..first };
        let row_count = (first.ordinal - start.ordinal) as usize + commit.len() + limit;
        let rows = query::list_payloads_through(index, group, start, first.version, row_count)?;
        // The following siblings come first, because a value or a listing is read forward.
        let (earlier, later) = rows.split_at(rows.partition_point(|(slot, _)| *slot < first));
        for (slot, payload) in later.iter().chain(earlier.iter().rev()) {
            let target = resolve_target(record, policy, payload.kind, payload.extension.target);
            if !slots.contains(slot)
                && target != Some(Target::PinArchive)
                && is_stale(payload)
                && take_bytes(&mut remaining_bytes, payload.usage().cold_bytes)
            {
                slots.insert(*slot);
            }
        }
    }
    Ok((!slots.is_empty()).then(|| PayloadTouch {
        group: group.clone(),
        time,
        slots: Some(slots.into_iter().collect()),
        requests_promotion,
        probation_cutoff: compute_probation_cutoff(time, policy),
    }))
}

/// A payload that was last used before the result has been cold for over a day at `time`, so its
/// promotion and an eviction keep it within its move budget.
fn compute_probation_cutoff(time: AgingTime, policy: &Policy) -> AgingTime {
    let demotion_delay = policy.recall_window() + 2 * policy.get_part_granularity(None);
    match policy.damping().nvme_admission {
        true => time - (demotion_delay.max(MAX_RESIDENCY) + MIN_RESIDENCY),
        false => AgingTime::default(),
    }
}

/// The touch to persist for a prefetch of all of `group`; `None` if the stored state suffices.
pub fn plan_prefetch(
    group: &GroupKey,
    record: &GroupRecord,
    time: AgingTime,
    policy: &Policy,
) -> Option<PayloadTouch> {
    let granularity = policy.get_part_granularity(record.get_shared_target());
    let parts = &record.extension.parts;
    let is_stale = parts.has_later_imports || time.duration_since(parts.load_time) > granularity;
    let is_needed = !returns_whole(record) && (is_stale || record.usage.cold_bytes > 0);
    is_needed.then(|| PayloadTouch {
        group: group.clone(),
        time,
        slots: None,
        requests_promotion: true,
        probation_cutoff: AgingTime::default(),
    })
}
