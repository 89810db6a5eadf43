//! Finds the backups from which a cluster is restored.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use tiermem_control::ClusterMap;
use tiermem_proto::{BackupObjectKind, BootId, Error, KeyRange, PackId, Result, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::PackStore;

use super::{RestoreOptions, convert_error};
use crate::format::{ControlManifest, Manifest, read_manifest};

const SHARD_CONCURRENCY: usize = 32;

/// The selected backups.
pub(super) struct Selection {
    /// The restorable state of the cluster map.
    pub state: ClusterMap,
    pub manifests: BTreeMap<ShardId, PackId>,
    /// The time of the newest of `manifests`.
    pub backup_time_us: u64,
    /// The highest counter or map version of which the archive has a trace.
    pub max_counter: u64,
}

/// What one shard has written.
struct ShardBackups {
    /// The newest manifest of each chain within the time limit, newest first. A split starts a chain, and
    /// an earlier one may be the only backup of the keys of the child.
    selected: Vec<(PackId, Manifest)>,
    max_counter: u64,
}

/// Lists the manifests of `shard`, oldest first, and the highest number among all its objects.
async fn list_manifests(packs: &PackStore, shard: ShardId) -> Result<(Vec<PackId>, u64)> {
    let objects = packs.list_backup_objects(shard).await?.into_iter().map(|(object, _)| object);
    let max_number = objects.clone().map(|object| object.epoch.0).max().unwrap_or(0);
    let is_manifest =
        |object: &PackId| object.get_backup_kind() == Some(BackupObjectKind::Manifest);
    Ok((objects.filter(is_manifest).collect(), max_number))
}

/// Returns `cluster_id`, or if that is empty, the only cluster with backups in the archive.
/// `open_packs` opens the packs of a cluster.
pub async fn find_source_cluster(
    cluster_id: &str,
    open_packs: impl Fn(BootId) -> PackStore,
) -> Result<BootId> {
    if !cluster_id.is_empty() {
        return cluster_id.parse().map_err(|_| {
            Error::invalid_argument(format!(
                "cluster ID {cluster_id:?} is not 32 hexadecimal digits"
            ))
        });
    }
    let mut clusters = Vec::new();
    for id in open_packs(BootId::default()).list_cluster_ids().await? {
        let packs = open_packs(id);
        if let Some(object) = list_manifests(&packs, ShardId::CONTROL).await?.0.pop() {
            let manifest: ControlManifest =
                read_manifest(&packs, object).await.map_err(convert_error)?;
            clusters.push((id, manifest.time_us));
        }
    }
    let describe =
        |(id, time_us): &(BootId, u64)| format!("{id} (map of {})", format_time(*time_us));
    match clusters[..] {
        [(id, _)] => Ok(id),
        [] => Err(Error::invalid_argument(
            "the archive has no backup; check archive.url and --archive of the nodes",
        )),
        _ => Err(Error::invalid_argument(format!(
            "the archive has backups of several clusters; select one with --cluster-id: {}",
            Vec::from_iter(clusters.iter().map(describe)).join(", ")
        ))),
    }
}

fn format_time(time_us: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(time_us))
}

async fn read_shard_backups(
    packs: &PackStore,
    shard: ShardId,
    max_time_us: u64,
) -> Result<ShardBackups> {
    let (mut objects, mut max_counter) = list_manifests(packs, shard).await?;
    let mut selected = Vec::new();
    while let Some(object) = objects.pop() {
        let manifest: Manifest = match read_manifest(packs, object).await {
            // A running source has deleted this replaced backup since the listing.
            Err(StorageError::NotFound(_)) if !selected.is_empty() => continue,
            result => result.map_err(convert_error)?,
        };
        max_counter = max_counter.max(manifest.counter);
        if manifest.time_us <= max_time_us {
            objects.retain(|object| !manifest.row_objects.contains(object));
            selected.push((object, manifest));
        }
    }
    Ok(ShardBackups { selected, max_counter })
}

/// Finds the newest backup with the keys of `range`. It is from that shard or from an ancestor, and
/// a child continues the counter of its parent, so numbers order them without a clock.
fn find_newest_backup<'a>(
    backups: &'a [ShardBackups],
    range: &KeyRange,
) -> Option<&'a (PackId, Manifest)> {
    let selected = backups.iter().flat_map(|shard| &shard.selected);
    let covering = selected.filter(|(_, Manifest { range: source, .. })| {
        let has_end =
            source.end == range.end || !range.end.is_empty() && source.contains(&range.end);
        source.contains(&range.start) && has_end
    });
    covering.max_by_key(|(object, _)| object.epoch)
}

/// Reads the newest of the backups `objects` up to `max_time_us`, but none below `min_version`.
async fn read_control_state(
    packs: &PackStore,
    objects: &[PackId],
    min_version: u64,
    max_time_us: u64,
) -> Result<Option<ClusterMap>> {
    let mut state = None;
    for object in objects.iter().rev().take_while(|object| object.epoch.0 >= min_version) {
        let manifest: ControlManifest =
            read_manifest(packs, *object).await.map_err(convert_error)?;
        state = Some(manifest.state);
        if manifest.time_us <= max_time_us {
            break;
        }
    }
    Ok(state)
}

/// Selects a backup of the cluster map, and one for each of its shards.
pub(super) async fn select_backups(
    packs: &PackStore,
    options: RestoreOptions,
) -> Result<Selection> {
    let max_time_us = options.max_time_us.unwrap_or(u64::MAX);
    let (maps, max_map_version) = list_manifests(packs, ShardId::CONTROL).await?;
    let newest_state = read_control_state(packs, &maps, 0, u64::MAX).await?.ok_or_else(|| {
        Error::invalid_argument("the archive has no backup of the cluster with that ID")
    })?;
    let shards = Vec::from_iter(newest_state.data_shards().map(|(id, _)| id));
    let reads = stream::iter(shards).map(|shard| read_shard_backups(packs, shard, max_time_us));
    let backups: Vec<ShardBackups> = reads.buffered(SHARD_CONCURRENCY).try_collect().await?;

    let selected = backups.iter().filter_map(|shard| shard.selected.first());
    let min_version = selected.map(|(_, manifest)| manifest.map_version).max().unwrap_or(0);
    // A running source may have written a newer map since the first listing.
    let state =
        read_control_state(packs, &maps, min_version, max_time_us).await?.ok_or_else(|| {
            Error::unavailable(format!(
                "the archive lacks version {min_version} of the cluster map"
            ))
        })?;
    let (mut manifests, mut missing_shards, mut backup_time_us) = (BTreeMap::new(), Vec::new(), 0);
    for (id, shard) in state.data_shards() {
        match find_newest_backup(&backups, &shard.range) {
            Some((object, manifest)) => {
                manifests.insert(id, *object);
                backup_time_us = backup_time_us.max(manifest.time_us);
            }
            None => missing_shards.push(id.0),
        }
    }
    if manifests.is_empty() || !missing_shards.is_empty() && !options.accepts_data_loss {
        let limit =
            if options.max_time_us.is_some() { " from before the time of --at" } else { "" };
        let remedy =
            if manifests.is_empty() { "" } else { "; --accept-data-loss starts them empty" };
        return Err(Error::invalid_argument(format!(
            "the shards {missing_shards:?} have no backup{limit}{remedy}"
        )));
    }
    let max_counter = backups.iter().map(|shard| shard.max_counter).fold(max_map_version, u64::max);
    Ok(Selection { state, manifests, backup_time_us, max_counter })
}
