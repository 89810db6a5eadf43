//! When rewriting sparse packs pays.

use tiermem_config::Prices;
use tiermem_shard::ShardRecord;

use crate::cost::HORIZON_MONTHS;
use crate::space::count_local_bytes;
use crate::{PACK_BYTES, Policy};

/// The rent for garbage in packs may be this share of the rent for the live payloads of a shard.
const GARBAGE_COST_SHARE: f64 = 0.05;
/// A pack is rewritten only if its garbage exceeds this share of its live bytes.
const MIN_GARBAGE_RATIO: f64 = 0.08;

/// The bytes in the packs of `shard` that are not live payloads.
pub fn count_garbage_bytes(shard: &ShardRecord) -> u64 {
    shard.pack_bytes.saturating_sub(shard.usage.warm_bytes + shard.usage.cold_bytes)
}

/// The garbage that compaction should remove from the packs of `shard`.
pub fn count_excess_bytes(shard: &ShardRecord, policy: &Policy) -> u64 {
    let (usage, prices) = (shard.usage, policy.prices());
    let local_bytes = count_local_bytes(usage, policy.warm_copy_count());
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
    garbage_bytes > live_bytes as f64 * MIN_GARBAGE_RATIO && saving > request_cost
}

#[cfg(test)]
mod tests {
    use tiermem_shard::Usage;

    use super::*;

    #[test]
    fn compaction_needs_excess_garbage_and_saving() {
        let prices = Prices::default();
        let count_excess = |usage, pack_bytes| {
            count_excess_bytes(
                &ShardRecord { usage, pack_bytes, ..Default::default() },
                &Policy::new(&Default::default()),
            )
        };
        let cold = Usage { cold_bytes: 1000, ..Usage::default() };
        assert_eq!(count_excess(cold, 1040), 0);
        assert!((249..=251).contains(&count_excess(cold, 1300)));
        assert_eq!(count_excess(Usage { warm_bytes: 1000, ..Usage::default() }, 1200), 0);
        assert!(does_compaction_pay(8 << 20, 16 << 20, &prices));
        assert!(!does_compaction_pay(15 << 20, 16 << 20, &prices));
        assert!(!does_compaction_pay(100, 1000, &prices));
    }
}
