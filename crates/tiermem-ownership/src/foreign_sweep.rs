//! The control leader's deletion of the packs that a forgotten history has written.

use std::collections::BTreeSet;
use std::sync::Arc;

use tiermem_control::{ArchiveOwnership, OwnershipCommand};
use tiermem_proto::{Error, Result, ShardId};
use tokio::time::sleep;

use crate::claims::{CHECK_INTERVAL, SWEEP_TIMEOUT, SweepForeignPacks, find_last_shard_id};
use crate::{ClaimManager, get_ownership, propose_command};

pub(crate) async fn run_foreign_sweeps(manager: &Arc<ClaimManager>) {
    // The shards that this leader has swept since the ownership last changed.
    let mut progress: Option<(ArchiveOwnership, BTreeSet<ShardId>)> = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let ownership = get_ownership(manager);
        let is_due = manager.replicas.is_control_leader()
            && !manager.member.is_archive_shared()
            && ownership.last_foreign_shard > 0;
        progress.take_if(|(previous, _)| !is_due || *previous != ownership);
        if is_due {
            let (ownership, swept) = progress.get_or_insert((ownership, BTreeSet::new()));
            if let Err(error) = sweep_foreign_shards(manager, ownership, swept).await {
                tracing::debug!(%error, "cannot delete the packs of a forgotten cluster");
            }
        }
    }
}

/// Sweeps the shards that `swept` lacks, and adds them. A shard that fails delays no other shard of the map.
async fn sweep_foreign_shards(
    manager: &Arc<ClaimManager>,
    ownership: &ArchiveOwnership,
    swept: &mut BTreeSet<ShardId>,
) -> Result<()> {
    // The last claim of that history may precede its last splits.
    let (last_listed_id, mut result) = (manager.store.packs.find_last_shard_id().await?, Ok(()));
    let last_reserved_id = find_last_shard_id(&manager.member.get_map());
    for shard in (1..=last_listed_id.max(last_reserved_id)).map(ShardId) {
        if shard.0 == last_reserved_id + 1 {
            result.clone()?;
            replace_unreserved_backups(manager, shard.0..=last_listed_id).await?;
        }
        manager.replicas.get_led_shard(ShardId::CONTROL)?;
        if !swept.contains(&shard) {
            result = result.and(sweep_shard(manager, shard).await.map(|()| swept.extend([shard])));
        }
    }
    if result.is_ok() && get_ownership(manager) == *ownership {
        propose_command(manager, OwnershipCommand::FinishForeignSweep).await?;
    }
    result
}

/// Has all shards backed up if one of `shard_ids` has a backup, which may be the only one of its keys.
async fn replace_unreserved_backups(
    manager: &ClaimManager,
    shard_ids: std::ops::RangeInclusive<u32>,
) -> Result<()> {
    for shard in shard_ids.map(ShardId) {
        if !manager.store.packs.list_backup_objects(shard).await?.is_empty() {
            return tiermem_backup::replace_all_backups(&manager.replicas).await;
        }
    }
    Ok(())
}

async fn sweep_shard(manager: &Arc<ClaimManager>, shard: ShardId) -> Result<()> {
    let is_reserved = || shard.0 <= find_last_shard_id(&manager.member.get_map());
    if is_reserved() {
        return manager
            .replicas
            .call_leader_within(shard, SweepForeignPacks(shard), SWEEP_TIMEOUT)
            .await;
    }
    let mut packs = manager.store.packs.list_packs_with_hidden(shard).await?;
    packs.extend(manager.store.packs.list_backup_objects_with_hidden(shard).await?);
    // A shard that is not reserved after the listing has written none of the listed packs.
    manager.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
    if is_reserved() {
        return Err(Error::unavailable(format!("shard {shard} is being created")));
    }
    let deletions = packs.into_iter().map(|(pack, _)| pack.into()).collect();
    Ok(tiermem_storage::pack::run_sweep_deletions(manager.store.packs.delete_packs(deletions))
        .await?)
}
