//! The backups of the cluster map, which the control leader writes.

use tiermem_control::{ClusterMap, ControlBackup};
use tiermem_proto::{BackupObjectKind, BootId, PackId, ShardId, codec};
use tiermem_storage::Result;
use tiermem_storage::pack::{PackBuilder, PackStore};
use xxhash_rust::xxh3::xxh3_64;

use crate::Schedule;
use crate::format::{ControlManifest, add_block};

fn compute_digest(state: &ClusterMap) -> u64 {
    xxh3_64(&codec::encode(state))
}

/// The version of the newest backup of `map`, if it has all that a restore uses of `map`.
pub fn find_current_version(map: &ClusterMap) -> Option<u64> {
    let newest = map.extension.backups.last()?;
    (newest.digest == compute_digest(&map.extract_restorable_state()))
        .then_some(newest.object.epoch.0)
}

/// Uploads the committed `map` at the cluster time `time_us`. The random `nonce` makes the name unique.
pub async fn upload_map(
    packs: &PackStore,
    map: &ClusterMap,
    time_us: u64,
    nonce: u64,
) -> Result<ControlBackup> {
    let (state, mut builder) = (map.extract_restorable_state(), PackBuilder::default());
    let (digest, boot) = (compute_digest(&state), BootId(u128::from(nonce).to_be_bytes()));
    let object =
        PackId::for_backup(ShardId::CONTROL, map.version, boot, BackupObjectKind::Manifest, 0);
    add_block(&mut builder, &ControlManifest { time_us, state });
    packs.upload(object, builder).await?;
    Ok(ControlBackup { object, time_us, digest })
}

/// Selects those of `backups` that are retained: the newest, and about one for each interval of the
/// retention before it.
pub fn select_retained_backups(
    backups: &[ControlBackup],
    schedule: Schedule,
) -> Vec<ControlBackup> {
    let mut retained = Vec::<ControlBackup>::new();
    for (index, backup) in backups.iter().enumerate() {
        let is_retained = match backups.get(index + 1) {
            None => schedule.is_enabled || !schedule.has_retention_ended(backup.time_us),
            Some(successor) => {
                let gap_us = retained.last().map(|last| successor.time_us.abs_diff(last.time_us));
                !schedule.has_retention_ended(successor.time_us)
                    && gap_us
                        .is_none_or(|gap_us| u128::from(gap_us) > schedule.interval.as_micros())
            }
        };
        retained.extend(is_retained.then_some(backup));
    }
    retained
}

/// Lists the backups of earlier versions of the committed `map` that it does not retain.
pub async fn list_expired_objects(packs: &PackStore, map: &ClusterMap) -> Result<Vec<PackId>> {
    let objects = packs.list_backup_objects(ShardId::CONTROL).await?.into_iter();
    let is_expired = |object: &PackId| {
        object.get_backup_kind() == Some(BackupObjectKind::Manifest)
            && object.epoch.0 < map.version
            && map.extension.backups.iter().all(|backup| backup.object != *object)
    };
    Ok(objects.map(|(object, _)| object).filter(is_expired).collect())
}
