//! The payloads that follow a group into DRAM, the limits on reservations, and the damping of
//! entries and exits.

use std::time::Duration;

use tiermem_config::DampingConfig;
use tiermem_proto::GroupKey;
use tiermem_shard::parts::list_targeted_payloads;
use tiermem_shard::{GroupRecord, NVME_LATENCY, ObjectKind, PayloadRecord, Slot};
use tiermem_storage::{Result, index::IndexRead};

use crate::Policy;
use crate::parts::{list_untargeted_kinds, resolve_target};

/// The newest rows of the version log that a promotion considers.
pub const CANDIDATE_ROW_COUNT: usize = 1024;
/// As [`CANDIDATE_ROW_COUNT`], for an explicit move or a target that needs DRAM.
pub const FULL_LOAD_ROW_COUNT: usize = 1 << 14;
/// Larger blobs enter DRAM only when they are read.
const MAX_BLOB_BYTES: u32 = 16 << 10;
/// Older trace records enter DRAM only when they are read.
const TRACE_TAIL_BYTES: u64 = 16 << 10;
const MAX_GROUP_BYTES: u64 = 4 << 20;
/// The bookkeeping of a group and of each object in the DRAM tier, rounded up.
const GROUP_OVERHEAD_BYTES: u64 = 1280;
const OBJECT_OVERHEAD_BYTES: u64 = 192;

/// Estimates the DRAM that all of a group needs.
pub fn estimate_dram_bytes(record: &GroupRecord) -> u64 {
    record.estimate_stored_bytes()
        + GROUP_OVERHEAD_BYTES
        + record.object_count * OBJECT_OVERHEAD_BYTES
}

/// Estimates the DRAM for only `payloads` of a group.
pub fn estimate_payload_bytes(payloads: &[(Slot, PayloadRecord)]) -> u64 {
    let sizes = payloads.iter().map(|(_, payload)| u64::from(payload.size) + OBJECT_OVERHEAD_BYTES);
    GROUP_OVERHEAD_BYTES + sizes.sum::<u64>()
}

/// Whether only targets of single objects can need DRAM, so that only those objects are loaded.
pub fn needs_only_objects(record: &GroupRecord, policy: &Policy) -> bool {
    let mut targets =
        list_untargeted_kinds(record).filter_map(|kind| resolve_target(record, policy, kind, None));
    record.extension.parts.target_change_count > 0
        && targets.all(|target| target.get_latency() >= NVME_LATENCY)
}

/// Lists the payloads of the objects whose own target needs DRAM, the newest first.
pub fn list_target_payloads(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
) -> Result<Vec<(Slot, PayloadRecord)>> {
    let max_latency = NVME_LATENCY - Duration::from_micros(1);
    list_targeted_payloads(index, group, record, max_latency, FULL_LOAD_ROW_COUNT)
}

/// The most that one group may reserve or load of a tier with `capacity_bytes`.
pub fn compute_group_limit(capacity_bytes: u64) -> u64 {
    capacity_bytes / 5
}

/// The total of a node up to which a pin, or else a latency target, may reserve. Latency targets
/// leave space for pins.
pub fn compute_reservation_limit(capacity_bytes: u64, is_pin: bool) -> u64 {
    capacity_bytes / if is_pin { 2 } else { 4 }
}

/// Whether a touch may promote the group to DRAM.
pub fn is_dram_allowed(GroupRecord { placement, .. }: &GroupRecord) -> bool {
    placement.hold_time.is_none() && placement.requirement.allows_dram()
}

/// Selects from the `newest_first` rows of a group what its next turn is likely to read, within a
/// sixteenth of `capacity_bytes`.
pub fn select_payloads(
    mut newest_first: Vec<(Slot, PayloadRecord)>,
    capacity_bytes: u64,
) -> Vec<(Slot, PayloadRecord)> {
    let mut remaining_bytes = MAX_GROUP_BYTES.min(capacity_bytes / 16);
    let mut trace_bytes = 0;
    newest_first.retain(|(_, payload)| {
        let size = u64::from(payload.size);
        let is_needed = match payload.kind {
            ObjectKind::State | ObjectKind::Vector => true,
            ObjectKind::Blob => payload.size <= MAX_BLOB_BYTES,
            ObjectKind::Trace => {
                trace_bytes += size;
                trace_bytes - size < TRACE_TAIL_BYTES
            }
        };
        is_needed && take_bytes(&mut remaining_bytes, size)
    });
    newest_first
}

/// Selects all of the `newest_first` rows of a group that fit into [`compute_group_limit`].
pub fn select_all_payloads(
    mut newest_first: Vec<(Slot, PayloadRecord)>,
    capacity_bytes: u64,
) -> Vec<(Slot, PayloadRecord)> {
    let mut remaining_bytes = compute_group_limit(capacity_bytes);
    newest_first.retain(|(_, payload)| take_bytes(&mut remaining_bytes, payload.size.into()));
    newest_first
}

/// Subtracts `size` from `remaining_bytes` if it fits, and returns whether it did.
pub(crate) fn take_bytes(remaining_bytes: &mut u64, size: u64) -> bool {
    remaining_bytes.checked_sub(size).map(|rest| *remaining_bytes = rest).is_some()
}

/// The promotions that a group may have in one day. With their exits, and with the entry and the
/// exit of a new group, that is 24 moves.
const DAILY_ENTRY_BUDGET: u32 = 11;

/// The time for which a group with `entry_count` promotions in the last day stays in DRAM even if
/// it is idle. It doubles with each of them. `None` if the budget allows no further promotion,
/// which happens only if the capacity or elections keep evicting the group.
pub fn compute_residency(
    entry_count: u32,
    hot_window: Duration,
    damping: DampingConfig,
) -> Option<Duration> {
    let doubling_count =
        if damping.dram_residency { entry_count.min(DAILY_ENTRY_BUDGET) } else { 0 };
    let is_within_budget = !damping.dram_move_budget || entry_count < DAILY_ENTRY_BUDGET;
    is_within_budget.then(|| hot_window.saturating_mul(1 << doubling_count))
}
