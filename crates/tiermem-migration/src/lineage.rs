//! Asks the other shards that descend from one ancestor about the packs that they share.

mod inventory;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Epoch, Error, FileId, KeyRange, PackId, Result};
use tiermem_replica::Shard;
use tiermem_shard::backup::get_backups;
use tiermem_shard::uploads::find_oldest_uploading_epoch;
use tiermem_shard::{Lineage, ShardRecord, is_pack_released, query};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::migrator::Migrator;

/// Selects the packs that a shard has released.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CheckPacks(Vec<PackId>);

impl PeerCall for CheckPacks {
    const NAME: &str = "CheckPacks";
    type Reply = Vec<PackId>;
}

/// Finds the oldest attempt of a shard that may still upload a pack.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetOldestAttempt;

impl PeerCall for GetOldestAttempt {
    const NAME: &str = "GetOldestAttempt";
    type Reply = Option<Epoch>;
}

/// Reads the counter of a shard. The attempts that begin later have higher epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetCounter;

impl PeerCall for GetCounter {
    const NAME: &str = "GetCounter";
    type Reply = u64;
}

/// Counts the live bytes that a shard has in each pack.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CountLiveBytes(Vec<PackId>);

impl PeerCall for CountLiveBytes {
    const NAME: &str = "CountLiveBytes";
    type Reply = Vec<u64>;
}

pub(crate) fn register_calls(migrator: &Arc<Migrator>) {
    inventory::register_calls(migrator);
    let Migrator { member, replicas, .. } = &**migrator;
    replicas.register_owner_call(migrator, |migrator, shard, CheckPacks(packs)| async move {
        migrator.list_released_packs(&shard, packs).await
    });
    replicas.register_owner_call(migrator, |migrator, shard, GetOldestAttempt| async move {
        let rows = shard.take_linearizable_snapshot().await?.rows;
        let oldest_epoch = migrator.member.check_index(find_oldest_uploading_epoch(&rows))?;
        // The caller is an erasure that may wait for this attempt.
        if let (Some(epoch), Ok(leadership)) = (oldest_epoch, migrator.get_leadership(&shard)) {
            leadership.engine.stored_packs.discard_stalled_packs(Epoch(epoch.0 + 1));
        }
        Ok(oldest_epoch)
    });
    replicas.register_owner_call(member, |member, shard, GetCounter| async move {
        let rows = shard.take_linearizable_snapshot().await?.rows;
        Ok(member.check_index(query::get_shard(&rows))?.counter)
    });
    replicas.register_owner_call(member, |member, shard, CountLiveBytes(packs)| async move {
        let rows = shard.take_snapshot().rows;
        let count_bytes = |pack| {
            let file = member.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
            Ok(file.map_or(0, |file| file.live_bytes))
        };
        packs.into_iter().map(count_bytes).collect()
    });
}

impl Migrator {
    /// A shard adds references only to its own packs, so the others are released with their last.
    /// The state must be current: an older one may cover the keys of a child, but not its packs.
    async fn list_released_packs(&self, shard: &Shard, packs: Vec<PackId>) -> Result<Vec<PackId>> {
        let (rows, mut released) = (shard.take_linearizable_snapshot().await?.rows, Vec::new());
        let record = self.member.check_index(query::get_shard(&rows))?;
        let backups = self.member.check_index(get_backups(&rows))?;
        for pack in packs {
            let file = self.member.check_index(query::get_file(&rows, FileId::Pack(pack)))?;
            let is_released = match pack.shard == shard.id {
                true => is_pack_released(&record, pack, file.as_ref()),
                false => file.is_none_or(|file| file.live_bytes == 0),
            };
            let is_pinned = self.store.pack_pins.is_pinned(pack);
            // The caller would remove the last row of the pack, and no shard would delete it.
            if is_pinned && file.is_none() {
                return Err(Error::unavailable(format!("a read still uses the pack {pack:?}")));
            }
            let is_in_backup = file.is_some_and(|file| backups.pins_pack(pack, &file));
            released.extend((is_released && !is_pinned && !is_in_backup).then_some(pack));
        }
        Ok(released)
    }

    /// Whether an ancestor of the shard with `record` may still add a pack of a migration from
    /// before the split, which has groups of both halves. Ancestors keep the lower keys.
    ///
    /// Each shard advances its own counter, so a new attempt of a relative can have an epoch below that of
    /// the split. `counters` excludes those: it keeps the counter of each start key at the first call.
    pub(crate) async fn has_ancestor_attempt(
        &self,
        record: &ShardRecord,
        counters: &mut BTreeMap<Bytes, u64>,
    ) -> Result<bool> {
        let Some(lineage) = &record.lineage else { return Ok(false) };
        let mut key = Some(lineage.root_range.start.clone());
        while let Some(start) = key.filter(|key| *key < record.range.start) {
            let reply = self.replicas.call_owner(&start, GetOldestAttempt, CALL_TIMEOUT).await?;
            if let Some(epoch) = reply.result.filter(|epoch| epoch.0 <= lineage.split_counter) {
                // While the counter of that shard is unknown, all its attempts count.
                if !counters.contains_key(&start)
                    && let Ok(reply) =
                        self.replicas.call_owner(&start, GetCounter, CALL_TIMEOUT).await
                {
                    counters.insert(start.clone(), reply.result);
                }
                if counters.get(&start).is_none_or(|counter| epoch.0 <= *counter) {
                    return Ok(true);
                }
            }
            key = Some(reply.end).filter(|end| !end.is_empty());
        }
        Ok(false)
    }

    /// Sums the live bytes of each of `packs` over the shards of `lineage` outside `own_range`.
    pub(crate) async fn count_foreign_live_bytes(
        &self,
        own_range: &KeyRange,
        lineage: &Lineage,
        packs: &[PackId],
    ) -> Result<Vec<u64>> {
        let mut sums = vec![0; packs.len()];
        let mut key = Some(lineage.root_range.start.clone());
        while let Some(start) = key {
            let mut end = own_range.end.clone();
            if !own_range.contains(&start) {
                let reply = self
                    .replicas
                    .call_owner(&start, CountLiveBytes(packs.into()), CALL_TIMEOUT)
                    .await?;
                let live_bytes = reply.result;
                sums.iter_mut().zip(live_bytes).for_each(|(sum, bytes)| *sum += bytes);
                end = reply.end;
            }
            key = Some(end).filter(|end| !end.is_empty() && lineage.root_range.contains(end));
        }
        Ok(sums)
    }

    /// Selects those of `packs`, which `shard` has released, that every key range has released.
    ///
    /// Each shard that shares a pack calls this after its own release, so the last one deletes it.
    pub(crate) async fn select_deletable_packs(
        &self,
        shard: &Shard,
        packs: Vec<PackId>,
    ) -> Result<Vec<PackId>> {
        self.replicas.check_repeated_splits(shard)?;
        let lineage =
            self.member.check_index(query::get_shard(&shard.take_snapshot().rows))?.lineage;
        let Some(lineage) = lineage else { return Ok(packs) };
        let (mut shared, own): (Vec<_>, Vec<_>) =
            packs.into_iter().partition(|pack| pack.epoch.0 <= lineage.split_counter);
        let mut key = Some(lineage.root_range.start.clone());
        while let Some(start) = key.filter(|_| !shared.is_empty()) {
            let reply = self.replicas.call_owner(&start, CheckPacks(shared), CALL_TIMEOUT).await?;
            let released = reply.result;
            shared = released;
            key = Some(reply.end).filter(|end| !end.is_empty() && lineage.root_range.contains(end));
        }
        Ok([own, shared].concat())
    }
}
