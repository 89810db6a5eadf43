//! Describes a group to clients.

use tiermem_holder::PayloadStore;
use tiermem_proto::{AgingTime, Error, ErrorKind, GroupKey, Tier, api};
use tiermem_shard::{DurableTier, GroupRecord};

/// The error for an operation on a `group` that does not exist.
pub fn create_absent_group_error(group: &GroupKey) -> Error {
    Error::new(ErrorKind::NotFound, format!("group {group:?} does not exist"))
}

/// The result of `Memory.Stat`.
pub fn describe_group(
    store: &PayloadStore,
    group: &GroupKey,
    record: &GroupRecord,
    last_access_time: AgingTime,
) -> api::StatResponse {
    let usage = record.get_logical_usage();
    api::StatResponse {
        version: record.version,
        tier: get_serving_tier(store, group, record).into(),
        object_count: record.object_count,
        logical_bytes: record.logical_bytes,
        stored_bytes: record.usage.sum_bytes(),
        idle_time_us: store.member.get_aging_time().duration_since(last_access_time).as_micros()
            as u64,
        fresh_bytes: usage.fresh_bytes,
        warm_bytes: usage.warm_bytes,
        cold_bytes: usage.cold_bytes,
        archive_move_count: record.placement.move_count,
        dram_move_count: store.dram.count_total_moves(group),
    }
}

/// The fastest tier that serves `group` on its leader.
pub fn get_serving_tier(store: &PayloadStore, group: &GroupKey, record: &GroupRecord) -> Tier {
    match record.placement.tier {
        _ if store.dram.is_resident(group) => Tier::Dram,
        DurableTier::Nvme => Tier::Nvme,
        DurableTier::Archive => Tier::Archive,
    }
}
