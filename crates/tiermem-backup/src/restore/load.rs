//! Loads one replica from its backup. All replicas of a shard get the same rows.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tiermem_proto::{Error, KeyRange, Membership, PackId, ShardId, codec};
use tiermem_shard::backup::export::{PAYLOAD_KEYS, get_absent_pack};
use tiermem_shard::backup::import::{
    BackupPackReferences, RestoreParameters, get_restore_version, import_row, list_tenants,
    reset_shard,
};
use tiermem_shard::erasure::{UnrestoredData, get_garbage_queue};
use tiermem_shard::{Command, Half, Outcome, PayloadRecord};
use tiermem_storage::index::{Direction, Index, IndexRead, Keyspace, Transaction, WriteBatch};
use tiermem_storage::pack::PackStore;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Extent, Result, StorageError};
use tokio::task::yield_now;

use super::{RestorePlan, convert_error};
use crate::format::{Manifest, decode_block, is_manifest, read_manifest, read_row_blocks};
use crate::listing::{list_objects, read_required_packs, select_missing_packs};

const OBJECT_CONCURRENCY: usize = 4;
/// Bounds the memory of a load, because [`Index::write`] never waits for the disk.
const MAX_UNFLUSHED_BYTES: usize = 16 << 20;
const SCAN_PAGE_LENGTH: usize = 4096;

/// Why a load has failed.
#[derive(Clone, Debug)]
pub struct LoadError {
    /// The error for the operator.
    pub error: Error,
    /// The object whose rows are damaged, if that is the cause.
    pub damaged_object: Option<PackId>,
}

impl From<Error> for LoadError {
    fn from(error: Error) -> Self {
        Self { error, damaged_object: None }
    }
}

/// A failure while the rows of a backup are read or converted.
struct RowError {
    cause: StorageError,
    damaged_object: Option<PackId>,
}

impl From<StorageError> for RowError {
    fn from(cause: StorageError) -> Self {
        Self { cause, damaged_object: None }
    }
}

/// The keyspace of the replica.
struct Replica<'a> {
    index: &'a dyn Index,
    prefix: Bytes,
    unflushed_bytes: usize,
}

/// Writes the first rows of `shard` to the empty keyspace with `prefix`. With `checks_packs`, it fails
/// unless the archive has the packs to which they refer, or `plan` accepts data loss. If it has found missing
/// payloads, it returns the packs that the backup marks as damaged. `InvalidArgument` means that `plan` is unusable.
pub async fn load_replica(
    packs: &PackStore,
    index: &dyn Index,
    prefix: Bytes,
    plan: &RestorePlan,
    shard: ShardId,
    checks_packs: bool,
) -> Result<Option<BTreeSet<PackId>>, LoadError> {
    let mut replica = Replica { index, prefix, unflushed_bytes: 0 };
    replica.load_shard(packs, plan, shard).await.map_err(
        |RowError { cause, damaged_object }| LoadError {
            error: convert_error(cause),
            damaged_object,
        },
    )?;
    if checks_packs {
        let (missing, marked_packs) =
            list_missing_packs(packs, &replica.take_snapshot(), plan).await.map_err(Error::from)?;
        if plan.options.accepts_data_loss {
            return Ok((!missing.is_empty()).then_some(marked_packs));
        }
        if missing.contains(&get_absent_pack()) {
            return Err(Error::invalid_argument(format!(
                "the backup of shard {shard} lacks payloads that its source could not read; select \
                 another time with --at, or restore the other data with --accept-data-loss"
            ))
            .into());
        }
        if let Some(pack) = missing.first() {
            return Err(Error::invalid_argument(format!(
                "the archive lacks {} packs of the backup of shard {shard}, or they are damaged, such as \
                 {pack:?}; select another time, or restore the other data with --accept-data-loss",
                missing.len()
            )).into());
        }
    }
    Ok(None)
}

/// Lists the packs with live payloads that are absent or truncated, or that the source found damaged and in
/// which a payload of `rows` is unreadable. Also returns the packs that `rows` mark as damaged.
async fn list_missing_packs(
    packs: &PackStore,
    rows: &Keyspace,
    plan: &RestorePlan,
) -> Result<(BTreeSet<PackId>, BTreeSet<PackId>)> {
    let files = read_required_packs(rows).await?;
    let missing = select_missing_packs(packs, &files).await?;
    let damaged = files.iter().filter(|(_, file)| file.is_damaged);
    let marked_packs = BTreeSet::from_iter(damaged.map(|(pack, _)| *pack));
    if !missing.is_empty() {
        return Ok((missing, marked_packs));
    }
    let suspect_packs = files.into_keys().filter(|pack| {
        marked_packs.contains(pack) || plan.extension.damaged_rows.marked_packs.contains(pack)
    });
    // The damage may be in a deleted payload, or in one of another shard that shares the pack since a split.
    for (pack, extents) in list_extents(rows, &suspect_packs.collect()).await? {
        match packs.read(pack, &extents, Priority::Scrub).await {
            Err(StorageError::Corrupt(_) | StorageError::NotFound(_)) => {
                return Ok((BTreeSet::from([pack]), marked_packs));
            }
            result => drop(result?),
        }
    }
    Ok((missing, marked_packs))
}

/// Lists the extents of the payloads that `rows` have in each of `packs`.
async fn list_extents(
    rows: &Keyspace,
    packs: &BTreeSet<PackId>,
) -> Result<BTreeMap<PackId, Vec<Extent>>> {
    let mut extents = BTreeMap::<_, Vec<_>>::new();
    let mut next_key = (!packs.is_empty()).then(|| PAYLOAD_KEYS[0].to_vec());
    while let Some(start) = next_key.take() {
        for row in rows.scan(&start, PAYLOAD_KEYS[1], Direction::Forward).take(SCAN_PAGE_LENGTH) {
            let (key, value) = row?;
            let PayloadRecord { size, checksum, locations, .. } = codec::decode(&value)?;
            for location in locations {
                if let Some(pack) = location.pack().filter(|pack| packs.contains(pack)) {
                    let extent = Extent { offset: location.offset, size, checksum };
                    extents.entry(pack).or_default().push(extent);
                }
            }
            next_key = Some([&key[..], &[0]].concat());
        }
        yield_now().await;
    }
    Ok(extents)
}

/// Finds the first map version of the last restore before the backup `manifest` from the markers in the
/// archive, or 0. The shards that format 4 restored have no record of it.
async fn find_restore_marker(packs: &PackStore, manifest: PackId) -> Result<u64> {
    let objects = list_objects(packs, ShardId::CONTROL).await?;
    let marker =
        objects.iter().rfind(|object| !is_manifest(object) && object.epoch < manifest.epoch);
    Ok(marker.map_or(0, |marker| marker.epoch.0))
}

/// As [`read_row_blocks`]. A second read rules out damage in transit, because the error may exclude the backup.
async fn read_rows_or_report_damage(
    packs: &PackStore,
    object: PackId,
) -> Result<Vec<Bytes>, RowError> {
    let mut result = read_row_blocks(packs, object).await;
    if matches!(result, Err(StorageError::Corrupt(_))) {
        result = read_row_blocks(packs, object).await;
    }
    result.map_err(|error| match error {
        StorageError::Corrupt(cause) => RowError {
            cause: StorageError::Corrupt(format!("cannot read the rows of {object:?}: {cause}")),
            damaged_object: Some(object),
        },
        error => error.into(),
    })
}

impl Replica<'_> {
    fn take_snapshot(&self) -> Keyspace {
        Keyspace::new(self.index.snapshot(), self.prefix.clone())
    }

    async fn write_rows(&mut self, mut rows: WriteBatch) -> Result<()> {
        for (key, value) in &mut rows {
            *key = [&self.prefix[..], key].concat().into();
            self.unflushed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        }
        self.index.write(rows);
        if self.unflushed_bytes >= MAX_UNFLUSHED_BYTES {
            self.unflushed_bytes = 0;
            self.index.flush().await?;
        }
        yield_now().await;
        Ok(())
    }

    async fn update_rows<T>(
        &mut self,
        update: impl FnOnce(&mut Transaction<'_>) -> Result<T>,
    ) -> Result<T> {
        let (result, batch) = {
            let rows = self.take_snapshot();
            let mut transaction = Transaction::new(&rows);
            (update(&mut transaction)?, transaction.into_batch())
        };
        self.write_rows(batch).await.map(|()| result)
    }

    async fn apply_command(&mut self, command: Command) -> Result<Outcome> {
        self.update_rows(|rows| tiermem_shard::apply(rows, &Membership::default(), command)).await
    }

    async fn load_shard(
        &mut self,
        packs: &PackStore,
        plan: &RestorePlan,
        shard: ShardId,
    ) -> Result<(), RowError> {
        let (range, object) = (&plan.map.shards[&shard].range, plan.manifests.get(&shard));
        let mut unrestored_data = UnrestoredData::InAncestorPacks;
        if let Some(&object) = object {
            let mut manifest: Manifest = read_manifest(packs, object).await?;
            if object.shard == shard && manifest.range == *range {
                unrestored_data = UnrestoredData::Unreferenced;
            }
            manifest.row_objects.push(object);
            self.load_rows(packs, manifest.row_objects).await?;
            self.count_references(&manifest.pack_sizes).await?;
            self.narrow_range(&manifest.range, range).await?;
            self.delete_tenants(packs, plan, object).await?;
            self.collect_garbage().await?;
        } else {
            self.update_rows(|rows| {
                tiermem_shard::initialize(rows, range.clone());
                Ok(())
            })
            .await?;
        }
        let parameters = RestoreParameters {
            counter: plan.map.version,
            request_floor_us: plan.map.convert_to_request_time(plan.time_us),
            time_us: plan.time_us,
            is_without_backup: object.is_none(),
            unrestored_data: (!plan.options.is_clone).then_some(unrestored_data),
        };
        self.update_rows(|rows| reset_shard(rows, parameters)).await?;
        self.apply_command(Command::ActivateVersion(plan.map.extension.cluster_version)).await?;
        Ok(())
    }

    async fn load_rows(&mut self, packs: &PackStore, objects: Vec<PackId>) -> Result<(), RowError> {
        let read_object = |object| async move {
            read_rows_or_report_damage(packs, object).await.map(|blocks| (object, blocks))
        };
        let mut objects = stream::iter(objects).map(read_object).buffered(OBJECT_CONCURRENCY);
        while let Some((object, blocks)) = objects.try_next().await? {
            for block in blocks {
                let mut rows: WriteBatch = decode_block(object, &block)?;
                for (key, value) in &mut rows {
                    *value = value.take().map(|value| import_row(key, value)).transpose()?;
                }
                self.write_rows(rows).await?;
            }
        }
        Ok(())
    }

    async fn count_references(&mut self, pack_sizes: &BTreeMap<PackId, u64>) -> Result<()> {
        let (mut references, mut start) =
            (BackupPackReferences::default(), PAYLOAD_KEYS[0].to_vec());
        loop {
            let (rows, mut last_key) = (self.take_snapshot(), None);
            for row in rows.scan(&start, PAYLOAD_KEYS[1], Direction::Forward).take(SCAN_PAGE_LENGTH)
            {
                let (key, value) = row?;
                references.count_payload(&key, &value)?;
                last_key = Some(key);
            }
            let Some(last_key) = last_key else { break };
            start = [&last_key[..], &[0]].concat();
            drop(rows);
            yield_now().await;
        }
        self.update_rows(|rows| references.write_rows(rows, pack_sizes)).await
    }

    async fn collect_garbage(&mut self) -> Result<()> {
        while !get_garbage_queue(&self.take_snapshot())?.is_empty() {
            self.apply_command(Command::CollectGarbage { request_floor_us: 0 }).await?;
        }
        Ok(())
    }

    /// Repeats the splits that followed a backup of `source`, and removes the groups outside `target`.
    async fn narrow_range(&mut self, source: &KeyRange, target: &KeyRange) -> Result<()> {
        self.collect_garbage().await?;
        let bounds =
            [(Half::Upper, &source.start, &target.start), (Half::Lower, &source.end, &target.end)];
        for (half, source_key, key) in bounds {
            if key != source_key {
                self.apply_command(Command::KeepHalf { half, key: key.clone() }).await?;
                self.collect_garbage().await?;
            }
        }
        Ok(())
    }

    /// Repeats the deletions of tenants that followed the backup, so that a later tenant of the same name
    /// cannot read their data. The fence of an earlier deletion keeps it from having an effect. A restore
    /// before the backup `manifest` has left no fence in a shard without data of that tenant.
    async fn delete_tenants(
        &mut self,
        packs: &PackStore,
        plan: &RestorePlan,
        manifest: PackId,
    ) -> Result<()> {
        let mut restore_version = get_restore_version(&self.take_snapshot())?;
        for tenant in list_tenants(&self.take_snapshot())? {
            let Some(map_version) = plan.map.find_deletion_version(&tenant) else { continue };
            if restore_version.is_none() {
                restore_version = Some(find_restore_marker(packs, manifest).await?);
            }
            if Some(map_version) <= restore_version {
                continue;
            }
            let command = Command::DeleteTenant { tenant, map_version };
            while self.apply_command(command.clone()).await?
                != Outcome::DeletedNamespaces(Vec::new())
            {}
        }
        Ok(())
    }
}
