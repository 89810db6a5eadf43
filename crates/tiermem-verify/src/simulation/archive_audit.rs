//! Finds the backups, claims and tombstones in the archive that no record of the cluster explains.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore};
use tiermem_proto::{PackId, ShardId};
use tiermem_shard::backup::get_backups;
use tiermem_shard::uploads::list_newest_fenced_uploads;
use tiermem_storage::index::IndexRead;
use tiermem_storage::pack::format_pack_path;

use super::Cluster;

/// Ends the name of a permanent object of shard 0 that records the first counter of a history.
const COUNTER_SUFFIX: &str = "-1073741824.pack";

/// The objects of the retained backups in the `rows` of a shard, and of its running one.
pub(super) fn list_backup_objects(rows: &dyn IndexRead) -> Result<Vec<PackId>> {
    let record = get_backups(rows)?;
    let used_runs = record.runs.iter().filter(|run| {
        record.running_number == Some(run.first.epoch.0)
            || !record.abandoned_numbers.contains(&run.first.epoch.0)
                && record.backups.iter().any(|backup| backup.uses_run(run))
    });
    Ok(used_runs.flat_map(|run| run.list_objects()).collect())
}

/// The packs and the backup objects that may have a tombstone according to the `rows` of `shard`.
pub(super) fn list_fenced_uploads(rows: &dyn IndexRead, shard: ShardId) -> Result<Vec<PackId>> {
    let mut uploads = list_newest_fenced_uploads(rows, shard, usize::MAX)?;
    uploads.extend(get_backups(rows)?.fenced_uploads);
    Ok(uploads)
}

impl Cluster {
    /// Lists each backup object that no backup retains, each claim that the cluster has replaced or
    /// does not know, and each tombstone whose upload was never fenced.
    pub async fn list_leaked_objects(&self) -> Result<Vec<String>> {
        let map =
            self.get_control_service().context("the control group has no leader")?.get_map()?;
        let ownership = tiermem_member::get_ownership(&map);
        if ownership.is_copy || !ownership.foreign_claims.is_empty() {
            // Any object may belong to the other cluster.
            return Ok(Vec::new());
        }
        self.audit_step();
        let format_path = |pack: &PackId| format_pack_path(map.cluster_id, *pack);
        let (retained_paths, fenced_paths): (BTreeSet<_>, BTreeSet<_>) = {
            let auditor = self.auditor.lock();
            let map_backups = map.extension.backups.iter().map(|backup| &backup.object);
            let retained = auditor.backup_objects.values().flatten().chain(map_backups);
            (
                retained.map(format_path).collect(),
                auditor.fenced_uploads.iter().map(format_path).collect(),
            )
        };
        let claim_name = ownership.claim.map(|id| format!("{id:016x}"));
        let is_expected = |ObjectMeta { location, size, .. }: &ObjectMeta| {
            let is_below = |directory: &str| location.as_ref().contains(directory);
            match size {
                _ if is_below("/claims/") => location.filename() == claim_name.as_deref(),
                _ if is_below("/backups/shard-0/")
                    && location.as_ref().ends_with(COUNTER_SUFFIX) =>
                {
                    true
                }
                0 if location.extension() == Some("pack") => fenced_paths.contains(location),
                _ => !is_below("/backups/") || retained_paths.contains(location),
            }
        };
        let prefix = map.cluster_id.to_string().into();
        let mut objects = Vec::new();
        for service in self.archive.list_services() {
            objects.extend(service.objects().list(Some(&prefix)).try_collect::<Vec<_>>().await?);
        }
        let leaked = objects.into_iter().filter(|object| !is_expected(object));
        Ok(leaked.map(|object| format!("{} ({} bytes)", object.location, object.size)).collect())
    }
}
