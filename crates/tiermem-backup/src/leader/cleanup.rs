//! Expires backups, and deletes the objects that no retained backup uses.

use tiermem_proto::{BackupObjectKind, PackId, Result};
use tiermem_shard::backup::{BackupRecord, BackupStep, RESTORED_BACKUP_NUMBER, get_backups};
use tiermem_shard::query;
use tiermem_storage::pack::{PackDeletion, run_sweep_deletions};

use crate::calls::{BackupCall, call_owners};
use crate::host::ShardHost;
use crate::schedule::Schedule;

const PACK_PAGE_LENGTH: usize = 256;

/// Stops retaining the backups that `schedule` has expired.
pub(super) async fn expire_backups(host: &ShardHost, schedule: Schedule) -> Result<()> {
    let (record, mut numbers, mut result) = (host.read_record()?, Vec::new(), Ok(()));
    let expired = schedule.select_expired_backups(&record, host.control.measure_disabled_time());
    for backup in &record.backups {
        let is_expired = expired.contains(&backup);
        // Erasure has a deadline, so the relatives write their backups before the retention has ended.
        if !is_expired && record.demand.newest.admits_objects(backup) {
            continue;
        }
        // A backup from before a split or a restore may be the only one of the keys of another shard.
        if schedule.is_enabled && backup.range != query::get_shard(&host.take_snapshot())?.range {
            let (counter, is_forced) = (backup.counter, !record.demand.retained.admits(backup));
            let call = BackupCall::ReplaceAncestorBackup { counter, is_forced };
            let pending = call_owners(&host.store.replicas, &backup.range, call).await;
            if !pending.as_ref().is_ok_and(Vec::is_empty) {
                result = result.and(pending.map(drop));
                continue;
            }
        }
        numbers.extend(is_expired.then_some(backup.number));
    }
    if !numbers.is_empty() {
        host.propose_step(BackupStep::Expire(numbers)).await?;
    }
    result
}

/// Expires the replaced backups early, because the archive has refused a new one. The newest one stays
/// even if it pins deleted packs, because the shard could not be restored without it. If it is
/// incomplete, all stay.
pub(super) async fn free_archive_space(host: &ShardHost) -> Result<()> {
    if host.verification.lock().defect.is_some() {
        return Ok(());
    }
    let mut record = host.read_record()?;
    let Some(newest) = record.backups.pop() else { return Ok(()) };
    let replaced = record.backups.extract_if(.., |backup| backup.range == newest.range);
    let numbers = Vec::from_iter(replaced.map(|backup| backup.number));
    if !numbers.is_empty() {
        host.propose_step(BackupStep::Expire(numbers)).await?;
    }
    Ok(())
}

async fn delete_objects(
    host: &ShardHost,
    record: &BackupRecord,
    objects: Vec<PackId>,
) -> Result<()> {
    let plan_deletion = |pack| PackDeletion {
        pack,
        keeps_name: record.open_uploads.contains(&pack) || record.fenced_uploads.contains(&pack),
    };
    let deletions = objects.into_iter().map(plan_deletion).collect();
    Ok(host.store.packs.delete_packs(deletions).await?)
}

/// Deletes the objects of expired and abandoned backups.
pub(super) async fn delete_unused_objects(host: &ShardHost) -> Result<()> {
    let record = host.read_record()?;
    let runs = record.list_unused_runs();
    if !runs.is_empty() {
        let objects = runs.iter().flat_map(|run| run.list_objects()).collect();
        delete_objects(host, &record, objects).await?;
        host.propose_step(BackupStep::ForgetRuns(runs.iter().map(|run| run.first).collect()))
            .await?;
    }
    Ok(())
}

/// Deletes the backups that another history of the cluster wrote as this shard, once they are replaced.
pub(super) async fn sweep_unknown_objects(host: &ShardHost, schedule: Schedule) -> Result<()> {
    let BackupRecord { sweep_number: Some(sweep_number), backups, .. } = host.read_record()? else {
        return Ok(());
    };
    let newest_number = backups.last().map_or(0, |backup| backup.number);
    if backups.iter().any(|backup| backup.number == RESTORED_BACKUP_NUMBER)
        || schedule.is_enabled && newest_number < sweep_number
    {
        return Ok(());
    }
    let mut listed = host.store.packs.list_backup_objects_with_hidden(host.shard.id).await?;
    // This state names each listed object that a leader of this history has uploaded and not deleted.
    let rows = host.shard.take_linearizable_snapshot().await?.rows;
    let (record, counter) = (get_backups(&rows)?, query::get_shard(&rows)?.counter);
    drop(rows);
    listed.retain(|(object, _)| !record.has_object(*object));
    // Restored shards refer to payload packs, so those follow the deletion rule of all packs.
    let (packs, others): (Vec<_>, Vec<_>) = listed.into_iter().partition(|(object, _)| {
        object.get_backup_kind() == Some(BackupObjectKind::Payloads) && object.epoch.0 <= counter
    });
    let others = others.into_iter().map(|(object, _)| object).collect();
    run_sweep_deletions(delete_objects(host, &record, others)).await?;
    for page in packs.chunks(PACK_PAGE_LENGTH) {
        host.propose_step(BackupStep::RegisterPacks(page.to_vec())).await?;
    }
    host.propose_step(BackupStep::FinishSweep(sweep_number)).await.map(drop)
}
