//! Reports the parts of a group, with the rules that the placement loop applies to them.

use std::collections::BTreeMap;
use std::time::Duration;

use tiermem_proto::{AgingTime, Tier};
use tiermem_shard::parts::{list_due_payloads, list_targeted_payloads};
use tiermem_shard::{DurableTier, PayloadRecord, query};
use tiermem_storage::Result;

use super::{PartPlanner, Rule, Step, get_cursor};
use crate::Reason;

/// The rows that an explanation reads from the cursor on, and from each index of payloads.
const SAMPLE_ROW_COUNT: usize = 1024;

/// The payloads of a group that are on one tier for one reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// NVMe if they have a local copy, and otherwise the archive.
    pub tier: Tier,
    /// The deciding rule.
    pub reason: Reason,
    /// Their total size.
    pub bytes: u64,
    /// When the first of them moves to the other tier, unless it is read.
    pub move_time: AgingTime,
}

/// Divides a group into parts, those on NVMe first. `group_reason` and `group_move_time` describe
/// the whole group, and also apply to the payloads on its tier that are beyond the sample.
pub(crate) fn explain_parts(
    planner: &PartPlanner<'_>,
    group_reason: Reason,
    group_move_time: AgingTime,
) -> Result<Vec<Part>> {
    let PartPlanner { index, group, record, .. } = *planner;
    let (usage, is_on_nvme) =
        (record.get_logical_usage(), record.placement.tier == DurableTier::Nvme);
    let mut sample = BTreeMap::new();
    if is_on_nvme && record.placement.hold_time.is_none() {
        sample.extend(query::list_payloads(index, group, get_cursor(record), SAMPLE_ROW_COUNT)?);
        sample.extend(list_due_payloads(index, group, record, AgingTime::NEVER, SAMPLE_ROW_COUNT)?);
        sample.extend(list_targeted_payloads(
            index,
            group,
            record,
            Duration::MAX,
            SAMPLE_ROW_COUNT,
        )?);
    }
    let mut remainders =
        [(Tier::Nvme, usage.fresh_bytes + usage.warm_bytes), (Tier::Archive, usage.cold_bytes)]
            .map(|(tier, bytes)| match (tier == Tier::Nvme, is_on_nvme) {
                (false, true) => {
                    Part { tier, reason: Reason::Idle, bytes, move_time: AgingTime::NEVER }
                }
                (true, false) => Part {
                    tier,
                    reason: Reason::RecentlyWritten,
                    bytes,
                    move_time: AgingTime::NEVER,
                },
                _ => Part { tier, reason: group_reason, bytes, move_time: group_move_time },
            });
    let mut parts = Vec::new();
    for payload in sample.values() {
        let remainder = &mut remainders[usize::from(payload.is_cold())];
        let (bytes, (reason, time)) =
            (payload.get_logical_size().into(), explain_payload(planner, payload));
        let (reason, move_time) = (reason.unwrap_or(group_reason), time.min(remainder.move_time));
        merge_part(&mut parts, Part { reason, bytes, move_time, ..*remainder });
        remainder.bytes = remainder.bytes.saturating_sub(bytes);
    }
    for remainder in remainders.into_iter().filter(|part| part.bytes > 0) {
        merge_part(&mut parts, remainder);
    }
    parts.sort_by_key(|part| (part.tier, std::cmp::Reverse(part.bytes)));
    Ok(parts)
}

fn merge_part(parts: &mut Vec<Part>, new: Part) {
    match parts.iter_mut().find(|part| (part.tier, part.reason) == (new.tier, new.reason)) {
        Some(part) => {
            part.bytes += new.bytes;
            part.move_time = part.move_time.min(new.move_time);
        }
        None => parts.push(new),
    }
}

/// The rule for one payload of a group on NVMe, unless it is that of the group, and its next move.
fn explain_payload(
    planner: &PartPlanner<'_>,
    payload: &PayloadRecord,
) -> (Option<Reason>, AgingTime) {
    let PartPlanner { rules, now, .. } = planner;
    let (state, step) = (&payload.extension, rules.plan_step(payload));
    let demotion_time = rules.get_demotion_time(payload);
    let reason = match rules.get_rule(payload) {
        _ if step == Step::Promote && !rules.admits_promotions() => {
            return (Some(Reason::NvmeFull), AgingTime::NEVER);
        }
        Rule::Local(reason) => Some(reason),
        Rule::Archive => Some(Reason::Pinned),
        _ if step == Step::Promote => Some(Reason::Touched),
        _ if step == Step::Demote || payload.is_cold() => Some(Reason::Idle),
        Rule::Unchanged => None,
        Rule::Idle { .. } if demotion_time <= *now => Some(Reason::MinimumResidency),
        Rule::Idle { .. } => {
            let read_time =
                state.access_time.max(planner.record.extension.parts.get_load_time(state));
            Some(if read_time > payload.write_time {
                Reason::RecentlyRead
            } else {
                Reason::RecentlyWritten
            })
        }
    };
    let move_time = match step {
        Step::Promote | Step::Demote => *now,
        Step::Keep if payload.is_cold() => AgingTime::NEVER,
        Step::Keep => demotion_time.max(state.due_time.unwrap_or_default()),
    };
    (reason, move_time)
}
