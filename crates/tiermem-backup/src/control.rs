//! Backs up the cluster map on the control leader.
//!
//! The first backup of a shard causes the first one of the map. From then on the leader also backs up
//! each change by itself, so that a restore brings no revoked token back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_control::{ClusterMap, Command, ControlBackup};
use tiermem_holder::PayloadStore;
use tiermem_proto::{BackupObjectKind, BootId, PackId, Result, ShardId, codec};
use tiermem_storage::pack::PackBuilder;
use tiermem_transport::PeerCall;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{ControlManifest, add_block};
use crate::host::ArchiveAuthority;
use crate::schedule::{Schedule, check_backups_enabled, is_copy};

/// Exceeds the time after which a request to an unreachable archive fails.
const LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(15);

/// Asks the control leader for a backup of its map. The reply is the version of that backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct BackUpMap;

impl PeerCall for BackUpMap {
    const NAME: &str = "BackUpMap";
    type Reply = u64;
}

/// The part of one node in the backups of the cluster map.
pub(crate) struct ControlBackups {
    store: Arc<PayloadStore>,
    authority: Arc<dyn ArchiveAuthority>,
    /// The control leader has told this boot that the cluster is no copy. The map of a copy that has
    /// just started does not show that it is one.
    is_original: AtomicBool,
    /// Serializes the work of the leader. It is true if the archive may differ from the record.
    needs_listing: tokio::sync::Mutex<bool>,
    /// When this node last had no change of the map to back up.
    current_time: parking_lot::Mutex<Instant>,
}

fn compute_digest(state: &ClusterMap) -> u64 {
    xxh3_64(&codec::encode(state))
}

/// The version of the newest backup of `map`, if it has all that a restore uses of `map`.
fn find_current_version(map: &ClusterMap) -> Option<u64> {
    let newest = map.extension.backups.last()?;
    (newest.digest == compute_digest(&map.extract_restorable_state()))
        .then_some(newest.object.epoch.0)
}

/// Selects those of `backups` that are retained: the newest, and about one for each interval of the
/// retention before it.
fn select_retained_backups(backups: &[ControlBackup], schedule: Schedule) -> Vec<ControlBackup> {
    let mut retained = Vec::<ControlBackup>::new();
    for (index, backup) in backups.iter().enumerate() {
        let is_retained = match backups.get(index + 1) {
            None => true,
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

impl ControlBackups {
    pub fn new(store: Arc<PayloadStore>, authority: Arc<dyn ArchiveAuthority>) -> Arc<Self> {
        let (is_original, needs_listing) = (false.into(), true.into());
        Arc::new(Self {
            store,
            authority,
            is_original,
            needs_listing,
            current_time: Instant::now().into(),
        })
    }

    pub fn start(self: &Arc<Self>) {
        let (member, backups) = (&self.store.member, self.clone());
        member.calls.register(self, |backups, BackUpMap| async move {
            backups.write_backup(&mut *backups.needs_listing.lock().await).await
        });
        member.tasks.spawn_background(async move {
            loop {
                let schedule = Schedule::new(&backups.store.member);
                if let Err(error) = backups.maintain_backups(schedule).await {
                    tracing::debug!(%error, "the work on the backups of the cluster map failed");
                }
                tokio::time::sleep(schedule.compute_poll_interval()).await;
            }
        });
    }

    /// Ensures that the archive has a backup with the state of the map of this node, and of the map with
    /// `min_version`. Returns the version of that backup.
    pub async fn back_up_map(&self, min_version: u64) -> Result<u64> {
        let map = self.store.member.get_map();
        if self.is_original.load(Ordering::Relaxed)
            && map.version >= min_version
            && let Some(version) = find_current_version(&map)
        {
            return Ok(version);
        }
        let replicas = &self.store.replicas;
        let version =
            replicas.call_leader_within(ShardId::CONTROL, BackUpMap, LEADER_CALL_TIMEOUT).await?;
        self.is_original.store(true, Ordering::Relaxed);
        Ok(version)
    }

    /// On the control leader: an upper bound of the age of the changes since the last backup of the map.
    pub fn measure_age(&self) -> Option<Duration> {
        let (member, mut current_time) = (&self.store.member, self.current_time.lock());
        let is_outdated = self.store.replicas.is_control_leader()
            && check_backups_enabled(member).is_ok()
            && !member.get_map().extension.backups.is_empty()
            && find_current_version(&member.get_map()).is_none();
        if !is_outdated {
            *current_time = Instant::now();
        }
        is_outdated.then(|| current_time.elapsed())
    }

    async fn read_committed_map(&self) -> Result<Arc<ClusterMap>> {
        self.store.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
        Ok(self.store.member.get_map())
    }

    async fn record_backups(&self, backups: Vec<ControlBackup>) -> Result<()> {
        let control = self.store.replicas.get_led_shard(ShardId::CONTROL)?;
        control.propose_control(&Command::RecordBackups(backups)).await
    }

    /// Backs up the map unless its newest backup is current, and returns the version of that backup.
    async fn write_backup(&self, needs_listing: &mut bool) -> Result<u64> {
        let member = &self.store.member;
        self.store.replicas.get_led_shard(ShardId::CONTROL)?;
        self.authority.authorize_upload().await?;
        let map = self.read_committed_map().await?;
        check_backups_enabled(member)?;
        if let Some(version) = find_current_version(&map) {
            return Ok(version);
        }
        // An earlier attempt may have uploaded this version with another time.
        let nonce = BootId(u128::from(member.draw_random()).to_be_bytes());
        let object =
            PackId::for_backup(ShardId::CONTROL, map.version, nonce, BackupObjectKind::Manifest, 0);
        let (state, time_us) = (map.extract_restorable_state(), member.get_unix_time_us());
        let (digest, mut builder) = (compute_digest(&state), PackBuilder::default());
        add_block(&mut builder, &ControlManifest { time_us, state });
        *needs_listing = true;
        self.store.packs.upload(object, builder).await?;
        let mut backups = self.read_committed_map().await?.extension.backups.clone();
        backups.push(ControlBackup { object, time_us, digest });
        self.record_backups(backups).await.map(|()| map.version)
    }

    async fn maintain_backups(&self, schedule: Schedule) -> Result<()> {
        let (member, mut needs_listing) = (&self.store.member, self.needs_listing.lock().await);
        let is_outdated = self.measure_age().is_some();
        if !self.store.replicas.is_control_leader() || is_copy(member) {
            *needs_listing = true;
            return Ok(());
        }
        if member.get_map().extension.backups.is_empty() {
            return Ok(());
        }
        if is_outdated {
            self.write_backup(&mut needs_listing).await?;
        }
        let backups = &member.get_map().extension.backups;
        *needs_listing |= select_retained_backups(backups, schedule) != *backups;
        if *needs_listing && !member.is_archive_shared() {
            self.delete_expired_backups(schedule, &mut needs_listing).await?;
        }
        Ok(())
    }

    /// Deletes every backup of the map that is not retained, also those of another history.
    async fn delete_expired_backups(
        &self,
        schedule: Schedule,
        needs_listing: &mut bool,
    ) -> Result<()> {
        let listed = self.store.packs.list_backup_objects(ShardId::CONTROL).await?;
        let mut objects = Vec::from_iter(listed.into_iter().map(|(object, _)| object));
        // No later leader has uploaded a listed object, and no earlier one can still record one.
        let map = self.read_committed_map().await?;
        let mut present = map.extension.backups.clone();
        present.retain(|backup| objects.contains(&backup.object));
        if schedule.is_enabled && present.last() != map.extension.backups.last() {
            // A digest of 0 marks the missing backup as outdated until another one has replaced it.
            present.extend(
                map.extension.backups.last().map(|last| ControlBackup { digest: 0, ..*last }),
            );
            return self.record_backups(present).await;
        }
        let retained = select_retained_backups(&present, schedule);
        objects.retain(|object| {
            object.get_backup_kind() == Some(BackupObjectKind::Manifest)
                && retained.iter().all(|backup| backup.object != *object)
        });
        for object in objects {
            self.authority.authorize_deletions().await?;
            self.store.packs.delete(object).await?;
        }
        if retained != map.extension.backups {
            self.record_backups(retained).await?;
        }
        *needs_listing = false;
        Ok(())
    }
}
