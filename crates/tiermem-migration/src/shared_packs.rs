//! What other shards keep alive in the packs from before a split.
//!
//! The row of such a pack has its whole length, but only the live bytes of this shard. Without the
//! figures here, the rest would count as garbage, and each split would rewrite archived data.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_proto::{KeyRange, PackId, Result};
use tiermem_shard::ShardRecord;
use tokio::time::Instant;

use crate::engine::PAGE_LENGTH;
use crate::leadership::Leadership;
use crate::packs::PackCollector;

const MIN_LIFETIME: Duration = Duration::from_secs(600);
/// Keeps the rate of the calls constant as the number of shared packs grows.
const LIFETIME_PER_PACK: Duration = Duration::from_millis(100);

/// The live bytes of all other shards in each shared pack that has looked sparse.
#[derive(Default)]
pub(crate) struct SharedPacks {
    foreign_bytes: BTreeMap<PackId, u64>,
    /// The range of this shard at the first measurement, and the time of that.
    origin: Option<(KeyRange, Instant)>,
}

impl SharedPacks {
    pub fn get_foreign_bytes(&self, pack: PackId) -> u64 {
        self.foreign_bytes.get(&pack).copied().unwrap_or(0)
    }

    pub fn remove_pack(&mut self, pack: PackId) {
        self.foreign_bytes.remove(&pack);
    }

    /// The time until the figures are old, if there are any.
    pub fn find_expiry_delay(&self) -> Option<Duration> {
        let lifetime = MIN_LIFETIME + LIFETIME_PER_PACK * self.foreign_bytes.len() as u32;
        self.origin.as_ref().map(|(_, time)| lifetime.saturating_sub(time.elapsed()))
    }

    /// Forgets all figures if they are old, or if `shard` has split since. Returns whether it has.
    pub fn expire_figures(&mut self, shard: &ShardRecord) -> bool {
        let is_expired = self.find_expiry_delay() == Some(Duration::ZERO)
            || self.origin.as_ref().is_some_and(|(range, _)| *range != shard.range);
        if is_expired {
            *self = Self::default();
        }
        is_expired
    }
}

impl PackCollector {
    /// Measures those of `packs` that are shared and have no figure. Returns the sum of all figures.
    pub(crate) async fn measure_shared_packs(
        &self,
        shard: &ShardRecord,
        packs: impl Iterator<Item = PackId>,
        state: &mut SharedPacks,
    ) -> Result<u64> {
        let Some(lineage) = &shard.lineage else { return Ok(0) };
        let unmeasured: Vec<PackId> = packs
            .filter(|pack| pack.epoch.0 <= lineage.split_counter)
            .filter(|pack| !state.foreign_bytes.contains_key(pack))
            .collect();
        for page in unmeasured.chunks(PAGE_LENGTH) {
            let bytes =
                self.engine.migrator.count_foreign_live_bytes(&shard.range, lineage, page).await?;
            state.origin.get_or_insert_with(|| (shard.range.clone(), Instant::now()));
            state.foreign_bytes.extend(page.iter().copied().zip(bytes));
        }
        let total_bytes = state.foreign_bytes.values().sum();
        self.foreign_pack_bytes.store(total_bytes, Ordering::Relaxed);
        Ok(total_bytes)
    }
}

impl Leadership {
    /// The part of `ShardRecord::pack_bytes` that other shards are known to count as their payloads.
    pub fn get_foreign_pack_bytes(&self) -> u64 {
        self.components.pack_collector.foreign_pack_bytes.load(Ordering::Relaxed)
    }
}
