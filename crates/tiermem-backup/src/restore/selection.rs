//! Finds the backups from which a cluster is restored.

mod dropped_splits;
mod revocations;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use futures::{StreamExt, TryStreamExt, stream};
use tiermem_control::ClusterMap;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{BootId, Error, KeyRange, PackId, Result, ShardId};
use tiermem_storage::StorageError;
use tiermem_storage::pack::PackStore;

use self::dropped_splits::DroppedSplits;
use self::revocations::apply_later_revocations;
use super::{DamagedRows, RestoreOptions, convert_error};
use crate::format::{ControlManifest, Manifest, is_manifest, read_manifest};
use crate::listing::list_objects;

const SHARD_CONCURRENCY: usize = 32;

/// The selected backups.
pub(super) struct Selection {
    /// The restorable state of the cluster map.
    pub state: ClusterMap,
    /// All backups of the map, oldest first.
    pub maps: Vec<PackId>,
    /// The peer addresses in the selected and in the newest map.
    pub source_addresses: BTreeSet<String>,
    pub manifests: BTreeMap<ShardId, PackId>,
    /// The time of the newest of `manifests`.
    pub backup_time_us: u64,
    /// The highest counter or map version of which the archive has a trace.
    pub max_counter: u64,
}

/// What one shard has written.
struct ShardBackups {
    /// The newest manifest of each chain within the time limit, newest first. A split starts a chain, and
    /// an earlier one may be the only backup of the keys of the child. The predecessor of an incomplete
    /// backup follows it.
    selected: Vec<(PackId, Manifest)>,
    /// The damaged or deleted manifests that may be within the time limit.
    unreadable: Vec<(PackId, StorageError)>,
    max_counter: u64,
}

/// Selects the manifests of `objects`, oldest first, and the highest number among all `objects`.
fn select_manifests(objects: &BTreeSet<PackId>) -> (Vec<PackId>, u64) {
    let max_number = objects.last().map_or(0, |object| object.epoch.0);
    (objects.iter().copied().filter(is_manifest).collect(), max_number)
}

async fn list_manifests(packs: &PackStore, shard: ShardId) -> Result<(Vec<PackId>, u64)> {
    Ok(select_manifests(&list_objects(packs, shard).await?))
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
            let manifest = read_manifest::<ControlManifest>(&packs, object).await;
            clusters.push((id, manifest.map(|manifest| manifest.time_us)));
        }
    }
    let describe = |(id, time_us): &(BootId, Result<u64, StorageError>)| match time_us {
        Ok(time_us) => format!("{id} (map of {})", format_time(*time_us)),
        Err(error) => format!("{id} ({error})"),
    };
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

/// Reads the manifests of `shard` that `is_within_limit`, which must hold for all earlier ones too.
/// With `accepts_data_loss`, a manifest counts as unreadable if one of its row objects is absent or in `damaged_rows`.
async fn read_shard_backups(
    packs: &PackStore,
    shard: ShardId,
    accepts_data_loss: bool,
    damaged_rows: &DamagedRows,
    is_within_limit: impl Fn(&Manifest) -> bool,
) -> Result<ShardBackups> {
    let listed = list_objects(packs, shard).await?;
    let (mut objects, mut max_counter) = select_manifests(&listed);
    let (mut selected, mut unreadable) = (Vec::new(), Vec::new());
    while let Some(object) = objects.pop() {
        let read = async {
            let manifest: Manifest = read_manifest(packs, object).await?;
            max_counter = max_counter.max(manifest.counter);
            if !accepts_data_loss {
                return Ok(manifest);
            }
            for row_object in manifest.row_objects.iter().chain([&object]) {
                damaged_rows.check_object(*row_object)?;
                // A listing can miss an object that a running source has just written.
                if !listed.contains(row_object) {
                    packs.read_directory(*row_object).await?;
                }
            }
            Ok(manifest)
        };
        let manifest = match read.await {
            Err(error @ (StorageError::NotFound(_) | StorageError::Corrupt(_))) => {
                unreadable.push((object, error));
                continue;
            }
            result => result.map_err(convert_error)?,
        };
        if is_within_limit(&manifest) {
            if damaged_rows.list_affected_shards(object).is_empty() {
                objects.retain(|object| !manifest.row_objects.contains(object));
            }
            selected.push((object, manifest));
        } else {
            unreadable.retain(|(later, _)| manifest.extension.superseded_manifests.contains(later));
        }
    }
    Ok(ShardBackups { selected, unreadable, max_counter })
}

fn contains_range(outer: &KeyRange, inner: &KeyRange) -> bool {
    let has_end = outer.end == inner.end || !inner.end.is_empty() && outer.contains(&inner.end);
    outer.contains(&inner.start) && has_end
}

/// The manifests from which the shards of one map can be restored.
struct Candidates {
    backups: Vec<ShardBackups>,
    superseded: BTreeSet<PackId>,
}

impl Candidates {
    fn new(backups: Vec<ShardBackups>) -> Self {
        let manifests = backups.iter().flat_map(|shard| &shard.selected);
        let superseded =
            manifests.flat_map(|(_, manifest)| &manifest.extension.superseded_manifests);
        Self { superseded: superseded.copied().collect(), backups }
    }

    /// Orders the manifests of a shard and its ancestors. A child continues the counter of its parent, so
    /// within one history, numbers order them without a clock.
    fn compute_rank(&self, object: &PackId) -> (bool, u64) {
        (!self.superseded.contains(object), object.epoch.0)
    }

    /// Finds the newest backup with the keys of `range`.
    fn find_newest_backup(&self, range: &KeyRange) -> Option<&(PackId, Manifest)> {
        let selected = self.backups.iter().flat_map(|shard| &shard.selected);
        let covering = selected.filter(|(_, manifest)| contains_range(&manifest.range, range));
        covering.max_by_key(|(object, _)| self.compute_rank(object))
    }

    /// Finds the newest backup of the current history that has the keys of `range`, and is not known to
    /// lack payloads of `shard`.
    fn find_complete_backup(
        &self,
        shard: ShardId,
        range: &KeyRange,
        damaged_rows: &DamagedRows,
    ) -> Option<&(PackId, Manifest)> {
        let selected = self.backups.iter().flat_map(|shard| &shard.selected);
        let complete = selected.filter(|(object, manifest)| {
            contains_range(&manifest.range, range)
                && !self.superseded.contains(object)
                && !damaged_rows.list_affected_shards(*object).contains(&shard)
        });
        complete.max_by_key(|(object, _)| self.compute_rank(object))
    }

    /// Finds the newest backup with the keys of `range`, unless it precedes a dropped split of `shard`.
    fn find_current_backup(
        &self,
        shard: ShardId,
        range: &KeyRange,
        map_number: u64,
    ) -> Option<&(PackId, Manifest)> {
        self.find_newest_backup(range).filter(|_| !self.has_dropped_split(shard, range, map_number))
    }

    /// Whether the newest backup of `shard` has only a part of `range`, and thus follows a split that the
    /// map with `map_number` has dropped.
    fn has_dropped_split(&self, shard: ShardId, range: &KeyRange, map_number: u64) -> bool {
        let Some((covering, _)) = self.find_newest_backup(range) else { return false };
        self.backups.iter().flat_map(|backups| &backups.selected).any(|(object, manifest)| {
            object.shard == shard
                && manifest.map_version <= map_number
                && manifest.range.start == range.start
                && self.compute_rank(object) > self.compute_rank(covering)
        })
    }

    /// Fails if an unreadable manifest may be a newer backup of `shard` than `selected`. Its writer would
    /// lie between the two in the line of splits, each of which leaves the parent its lower keys.
    fn check_unreadable_manifests(
        &self,
        map: &ClusterMap,
        shard: ShardId,
        (selected, manifest): &(PackId, Manifest),
    ) -> Result<()> {
        let starts = &manifest.range.start..=&map.shards[&shard].range.start;
        for (object, error) in self.backups.iter().flat_map(|shard| &shard.unreadable) {
            let writer = map.shards.get(&object.shard).filter(|_| object.shard <= shard);
            if writer.is_some_and(|writer| starts.contains(&&writer.range.start))
                && self.compute_rank(object) > self.compute_rank(selected)
            {
                return Err(Error::invalid_argument(format!(
                    "cannot read the newest backup of shard {shard}: {error}; --accept-data-loss \
                     restores its backup of {}",
                    format_time(manifest.time_us)
                )));
            }
        }
        Ok(())
    }
}

/// Reads the newest of the backups `objects` up to the time of `options`, with its number.
async fn read_control_state(
    packs: &PackStore,
    objects: &[PackId],
    options: RestoreOptions,
) -> Result<Option<(u64, ClusterMap)>> {
    let max_time_us = options.max_time_us.unwrap_or(u64::MAX);
    // An unreadable map is not needed if an earlier one is beyond the limit.
    let mut result = Ok(());
    for object in objects.iter().rev() {
        match read_manifest::<ControlManifest>(packs, *object).await {
            Ok(manifest) if manifest.time_us <= max_time_us => {
                return result.map(|()| Some((object.epoch.0, manifest.state)));
            }
            Ok(_) => result = Ok(()),
            Err(StorageError::Corrupt(_)) if options.accepts_data_loss && *object != objects[0] => {
            }
            Err(StorageError::Corrupt(cause)) => {
                result = Err(Error::invalid_argument(format!(
                    "cannot read the backup of the cluster map: {cause}; if there is an earlier one, \
                     --accept-data-loss restores it, with the tokens and the data of its time"
                )));
            }
            Err(error) => return Err(convert_error(error)),
        }
    }
    result.map(|()| None)
}

/// Reads the cluster version of the map that `options` select, if there is one.
pub async fn read_source_version(
    packs: &PackStore,
    options: RestoreOptions,
) -> Result<Option<ClusterVersion>> {
    let (maps, _) = list_manifests(packs, ShardId::CONTROL).await?;
    let selected = read_control_state(packs, &maps, options).await?;
    Ok(selected.map(|(_, state)| state.extension.cluster_version))
}

/// Selects a backup of the cluster map, and one for each of its shards.
pub(super) async fn select_backups(
    packs: &PackStore,
    options: RestoreOptions,
    damaged_rows: &DamagedRows,
) -> Result<Selection> {
    let max_time_us = options.max_time_us.unwrap_or(u64::MAX);
    let (maps, max_map_version) = list_manifests(packs, ShardId::CONTROL).await?;
    let newest_map = *maps.last().ok_or_else(|| {
        Error::invalid_argument("the archive has no backup of the cluster with that ID")
    })?;
    let (map_number, mut state) =
        read_control_state(packs, &maps, options).await?.ok_or_else(|| {
            Error::invalid_argument("the cluster map has no backup from before the time of --at")
        })?;
    // The nodes of a later map may still run, and its shards have assigned versions.
    let newest_state = match read_manifest::<ControlManifest>(packs, newest_map).await {
        Err(StorageError::Corrupt(_)) => state.clone(),
        result => result.map_err(convert_error)?.state,
    };
    let nodes = state.nodes.values().chain(newest_state.nodes.values());
    let source_addresses = nodes.map(|node| node.info.peer_address.clone()).collect();
    let shards = state.data_shards().chain(newest_state.data_shards()).map(|(id, _)| id);
    let shards = BTreeSet::from_iter(shards);

    // A backup whose map was written after the limit was not complete by then.
    let later_maps = maps.iter().map(|object| object.epoch.0).filter(|number| *number > map_number);
    let later_maps = &BTreeSet::from_iter(later_maps);
    let is_within_limit = move |manifest: &Manifest| {
        let is_map_lost = options.accepts_data_loss && manifest.map_version > map_number;
        !is_map_lost
            && manifest.time_us <= max_time_us
            && !later_maps.contains(&manifest.map_version)
    };
    let read_candidates = |shards: BTreeSet<ShardId>| async move {
        let reads = stream::iter(shards).map(|shard| {
            read_shard_backups(
                packs,
                shard,
                options.accepts_data_loss,
                damaged_rows,
                is_within_limit,
            )
        });
        reads.buffered(SHARD_CONCURRENCY).try_collect().await.map(Candidates::new)
    };
    let mut candidates = read_candidates(shards.clone()).await?;
    let earlier_maps = &maps[..maps.partition_point(|object| object.epoch.0 < map_number)];
    if let Some(splits) =
        DroppedSplits::find(packs, earlier_maps, &state, map_number, &candidates).await?
    {
        let shards = shards.into_iter().chain(splits.merged.data_shards().map(|(id, _)| id));
        let merged_candidates = read_candidates(shards.collect()).await?;
        if splits.should_adopt(&state, &merged_candidates) {
            (state, candidates) = (splits.merged, merged_candidates);
        }
    }

    apply_later_revocations(packs, &maps, (map_number, &mut state), options).await?;

    let (mut manifests, mut missing_shards, mut backup_time_us) = (BTreeMap::new(), Vec::new(), 0);
    for (id, shard) in state.data_shards() {
        let complete = candidates.find_complete_backup(id, &shard.range, damaged_rows);
        let Some(selected @ (object, manifest)) =
            complete.or_else(|| candidates.find_newest_backup(&shard.range))
        else {
            missing_shards.push(id.0);
            continue;
        };
        if !options.accepts_data_loss {
            candidates.check_unreadable_manifests(&state, id, selected)?;
            if candidates.has_dropped_split(id, &shard.range, map_number) {
                return Err(Error::invalid_argument(format!(
                    "the newest backup of shard {id} follows a split that the cluster map has \
                     dropped; select a time before that loss with --at, or restore its backup of \
                     {} with --accept-data-loss",
                    format_time(manifest.time_us)
                )));
            }
        }
        if manifest.map_version > map_number {
            let message =
                format!("the archive lacks version {} of the cluster map", manifest.map_version);
            // A running source may have written that map since the listing.
            return Err(match manifest.map_version > newest_map.epoch.0 {
                true => Error::unavailable(message),
                false => Error::invalid_argument(format!("{message}; select another time")),
            });
        }
        manifests.insert(id, *object);
        backup_time_us = backup_time_us.max(manifest.time_us);
    }
    let backups = candidates.backups;
    if manifests.is_empty() || !missing_shards.is_empty() && !options.accepts_data_loss {
        let limit =
            if options.max_time_us.is_some() { " from before the time of --at" } else { "" };
        let unreadable = backups.iter().flat_map(|shard| &shard.unreadable).next();
        let cause = unreadable.map_or(String::new(), |(_, error)| format!(" ({error})"));
        let remedy =
            if manifests.is_empty() { "" } else { "; --accept-data-loss starts them empty" };
        return Err(Error::invalid_argument(format!(
            "the shards {missing_shards:?} have no backup{limit}{cause}{remedy}"
        )));
    }
    let max_counter = backups.iter().map(|shard| shard.max_counter).fold(max_map_version, u64::max);
    Ok(Selection { state, maps, source_addresses, manifests, backup_time_us, max_counter })
}
