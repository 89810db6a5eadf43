//! The life cycle of packs: when one may be deleted, and when rewriting it pays.

use tiermem_config::Prices;
use tiermem_proto::PackId;
use tiermem_shard::{FileRecord, ShardRecord};

use crate::PACK_BYTES;
use crate::cost::{FRESH_COPY_COUNT, HORIZON_MONTHS};

/// The rent for garbage in packs may be this share of the rent for the live payloads of a shard.
const GARBAGE_COST_SHARE: f64 = 0.08;

/// The deletion rule. `shard` and `record` come from one snapshot, which may be arbitrarily old:
/// only an open attempt adds references to a pack, and a closed attempt never opens again. An
/// epoch above the counter belongs to an attempt that began after the snapshot.
pub fn is_released(pack: PackId, record: Option<&FileRecord>, shard: &ShardRecord) -> bool {
    pack.epoch.0 <= shard.counter
        && !shard.open_attempts.contains(&pack.epoch)
        && record.is_none_or(|record| record.live_bytes == 0)
}

/// The bytes in the packs of `shard` that are not live payloads.
pub fn count_garbage_bytes(shard: &ShardRecord) -> u64 {
    shard.pack_bytes.saturating_sub(shard.usage.warm_bytes + shard.usage.cold_bytes)
}

/// The garbage that compaction should remove from the packs of `shard`.
pub fn count_excess_bytes(shard: &ShardRecord, prices: &Prices) -> u64 {
    let usage = shard.usage;
    let local_bytes = usage.fresh_bytes * FRESH_COPY_COUNT as u64 + usage.warm_bytes;
    let rent = local_bytes as f64 * prices.nvme
        + (usage.warm_bytes + usage.cold_bytes) as f64 * prices.archive;
    count_garbage_bytes(shard).saturating_sub((rent * GARBAGE_COST_SHARE / prices.archive) as u64)
}

/// Whether rewriting the `live_bytes` of a pack with `payload_bytes` saves more rent than its
/// requests cost.
pub fn does_compaction_pay(live_bytes: u64, payload_bytes: u64, prices: &Prices) -> bool {
    let garbage_bytes = payload_bytes.saturating_sub(live_bytes) as f64;
    let saving = garbage_bytes / 1e9 * prices.archive * HORIZON_MONTHS;
    let put_count = live_bytes as f64 / PACK_BYTES as f64;
    let request_cost = (2.0 * prices.archive_get + put_count * prices.archive_put) / 1e6;
    garbage_bytes > live_bytes as f64 * GARBAGE_COST_SHARE && saving > request_cost
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, Epoch, ShardId};
    use tiermem_shard::Usage;

    use super::*;

    #[test]
    fn only_unreferenced_pack_of_closed_attempt_is_released() {
        let shard =
            ShardRecord { counter: 9, open_attempts: [Epoch(7)].into(), ..ShardRecord::default() };
        let cases = [
            ("orphan of a closed attempt", 5, None, true),
            ("all payloads deleted", 5, Some(0), true),
            ("referenced", 5, Some(1), false),
            ("uploaded and not yet referenced", 7, None, false),
            ("open attempt may add references", 7, Some(0), false),
            ("attempt is later than the snapshot", 10, None, false),
        ];
        for (case_name, epoch, live_bytes, expected) in cases {
            let pack = PackId {
                shard: ShardId(1),
                epoch: Epoch(epoch),
                boot: BootId([1; 16]),
                ordinal: 0,
            };
            let record =
                live_bytes.map(|live_bytes| FileRecord { live_bytes, ..Default::default() });
            assert_eq!(is_released(pack, record.as_ref(), &shard), expected, "case: {case_name}");
        }
    }

    #[test]
    fn compaction_needs_excess_garbage_and_saving() {
        let prices = Prices::default();
        let count_excess = |usage, pack_bytes| {
            count_excess_bytes(&ShardRecord { usage, pack_bytes, ..Default::default() }, &prices)
        };
        let cold = Usage { cold_bytes: 1000, ..Usage::default() };
        assert_eq!(count_excess(cold, 1070), 0);
        assert!((219..=221).contains(&count_excess(cold, 1300)));
        assert_eq!(count_excess(Usage { warm_bytes: 1000, ..Usage::default() }, 1300), 0);
        assert!(does_compaction_pay(8 << 20, 16 << 20, &prices));
        assert!(!does_compaction_pay(15 << 20, 16 << 20, &prices));
        assert!(!does_compaction_pay(100, 1000, &prices));
    }
}
