//! Checks that a restore would select the newest backup of a shard, and find all its objects.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use tiermem_proto::{FileId, PackId, Result};
use tiermem_shard::backup::{
    BackupRecord, BackupStep, Demand, ObjectRun, RESTORED_BACKUP_NUMBER, Threshold,
};
use tiermem_shard::{Command, query};
use tiermem_storage::StorageError;
use tiermem_storage::index::Keyspace;
use tiermem_storage::pack::ListingScope;

use super::payloads::DIRECTORY_CONCURRENCY;
use crate::format::is_manifest;
use crate::host::ShardHost;
use crate::listing::{
    list_object_sizes, read_live_packs, read_required_packs, select_missing_packs,
};

/// The files of one `Command::MarkDamaged`.
const FILE_BATCH_LENGTH: usize = 256;

/// Commits the demand for a new backup. With `is_full`, it shares no object with the earlier ones.
pub(super) async fn demand_backup(host: &ShardHost, is_full: bool) -> Result<()> {
    let number = query::get_shard(&host.take_snapshot())?.counter + 1;
    let newest = Threshold { number, object_number: if is_full { number } else { 0 } };
    host.propose_step(BackupStep::Request(Demand { newest, ..Demand::default() })).await.map(drop)
}

/// Finds an object of the newest backup that is absent from `listed`, or has another size than at its
/// upload. The record has no such sizes, so an object of an earlier leader must have a valid directory.
async fn find_lost_object(
    host: &ShardHost,
    record: &BackupRecord,
    listed: &BTreeMap<PackId, u64>,
) -> Result<Option<PackId>> {
    let Some(newest) = record.backups.last() else { return Ok(None) };
    let is_used = |run: &&ObjectRun| {
        newest.uses_run(run) && !record.abandoned_numbers.contains(&run.first.epoch.0)
    };
    let objects =
        BTreeSet::from_iter(record.runs.iter().filter(is_used).flat_map(|run| run.list_objects()));
    host.verification.lock().object_sizes.retain(|object, _| objects.contains(object));
    let check_object = |object: PackId| async move {
        let Some(&size) = listed.get(&object) else { return Ok(Some(object)) };
        if let Some(&expected_size) = host.verification.lock().object_sizes.get(&object) {
            return Ok((size != expected_size).then_some(object));
        }
        match host.store.packs.read_directory(object).await {
            Ok(_) => drop(host.verification.lock().object_sizes.insert(object, size)),
            Err(StorageError::Corrupt(_) | StorageError::NotFound(_)) => return Ok(Some(object)),
            Err(error) => return Err(error),
        }
        Ok(None)
    };
    let checks = stream::iter(objects).map(check_object).buffered(DIRECTORY_CONCURRENCY);
    Ok(checks.try_collect::<Vec<_>>().await?.into_iter().flatten().next())
}

/// Lists the backups of the shard, and demands a full one if the newest has lost an object. Returns the
/// manifests of discarded histories of the cluster on the services of `scope`.
pub(super) async fn verify_objects(host: &ShardHost, scope: ListingScope) -> Result<Vec<PackId>> {
    let (record, packs) = (host.read_record()?, &host.store.packs);
    let own_runs = record.runs.iter().filter(|run| run.first.shard == host.shard.id);
    let objects = BTreeSet::from_iter(own_runs.map(|run| run.first));
    let listed = match scope == ListingScope::AllServices || objects.is_empty() {
        true => list_object_sizes(packs, host.shard.id).await?,
        false => packs.list_prefixes_of(&objects, scope).await?.into_iter().collect(),
    };
    if let Some(object) = find_lost_object(host, &record, &listed).await? {
        demand_backup(host, true).await?;
        tracing::warn!(
            ?object,
            "the archive has lost or truncated an object of the newest backup of a shard"
        );
        let mut verification = host.verification.lock();
        verification.needs_pack_check = true;
        verification.defect =
            Some(format!("the archive has lost or truncated its object {object:?}"));
    }
    let restored = record.backups.first().filter(|backup| backup.number == RESTORED_BACKUP_NUMBER);
    let source_counter = restored.map_or(0, |backup| backup.counter);
    let is_foreign =
        |object: &PackId| object.epoch.0 > source_counter && !record.has_object(*object);
    // A deletion misses the duplicate that a copy of one service into another has left.
    if scope == ListingScope::AllServices && packs.list_service_ids().len() > 1 {
        let rows = host.take_snapshot();
        for object in listed.keys().copied().filter(is_foreign) {
            if query::get_file(&rows, FileId::Pack(object))?.is_none() {
                host.verification.lock().needs_sweep = true;
            }
        }
    }
    Ok(listed.into_keys().filter(is_manifest).filter(is_foreign).collect())
}

/// Marks the packs that the archive has lost or truncated as damaged. A running backup must pin the live ones.
pub(super) async fn verify_packs(host: &ShardHost) -> Result<()> {
    let mut packs = read_live_packs(&host.take_snapshot()).await?;
    packs.retain(|_, file| !file.is_damaged);
    let missing = select_missing_packs(&host.store.packs, &packs).await?;
    for files in Vec::from_iter(missing.into_iter().map(FileId::Pack)).chunks(FILE_BATCH_LENGTH) {
        host.shard.propose(&Command::MarkDamaged(files.into())).await?;
    }
    Ok(())
}

/// Describes the data that a backup of `rows` lacks. It could not copy `omitted_count` payloads.
pub(super) async fn describe_defect(
    rows: &Keyspace,
    omitted_count: usize,
) -> Result<Option<String>> {
    if omitted_count > 0 {
        return Ok(Some(format!("{omitted_count} payloads have no readable copy")));
    }
    if query::get_shard(rows)?.damaged_file_count == 0 {
        return Ok(None);
    }
    let pack_count =
        read_required_packs(rows).await?.values().filter(|file| file.is_damaged).count();
    Ok((pack_count > 0).then(|| format!("{pack_count} of its packs are damaged or missing")))
}
