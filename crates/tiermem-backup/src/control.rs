//! Backs up the cluster map on the control leader.
//!
//! The first backup of a shard causes the first one of the map. From then on the leader also backs up
//! each change by itself, so that a restore brings no revoked token back.
//!
//! Invariants:
//! - A new backup has a higher number than all in the archive, also those of other histories.
//! - Backups expire in order, so the newest one before a time is the map of that time.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_control::{ClusterMap, Command, ControlBackup};
use tiermem_holder::PayloadStore;
use tiermem_member::get_ownership;
use tiermem_proto::{BackupObjectKind, BootId, Error, KeyRange, PackId, Result, ShardId, codec};
use tiermem_storage::pack::PackBuilder;
use tiermem_transport::PeerCall;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::calls::{BackupCall, call_ranges, list_shard_ranges};
use crate::format::{ControlManifest, add_block, is_manifest};
use crate::host::ArchiveAuthority;
use crate::listing::list_objects;
use crate::map_requests::MapRequests;
use crate::schedule::{Schedule, check_backups_enabled, is_copy};

/// Asks the control leader for a backup of its map. The reply is the number of that backup, and the
/// caller repeats the call while it is `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PollMapBackup {
    request_id: u64,
}

impl PeerCall for PollMapBackup {
    const NAME: &str = "PollMapBackup";
    type Reply = Option<u64>;
}

/// The part of one node in the backups of the cluster map.
pub(crate) struct ControlBackups {
    store: Arc<PayloadStore>,
    authority: Arc<dyn ArchiveAuthority>,
    requests: MapRequests,
    /// Serializes the changes of the record. It has the last listing after which the record was accurate.
    last_listing: tokio::sync::Mutex<Option<Listing>>,
    /// The archive may have backups of the map that the record does not name.
    needs_cleanup: AtomicBool,
    /// The archive has lost backups, or another history has added some, so these shards must check theirs.
    unchecked_ranges: parking_lot::Mutex<Vec<KeyRange>>,
    /// When this node last had no change of the map to back up.
    current_time: parking_lot::Mutex<Instant>,
    /// The latest map whose digest has been computed, with that digest. The backup of each shard needs it.
    digest: parking_lot::Mutex<(Weak<ClusterMap>, u64)>,
    /// Since when this boot has seen that backups are off.
    disabling_time: parking_lot::Mutex<Option<Instant>>,
}

/// A listing of the backups of the map.
#[derive(Clone, Copy)]
struct Listing {
    start_time: Instant,
    /// The claim at that time. It is replaced every few minutes, and at once if it vanishes.
    claim: Option<u64>,
}

fn compute_digest(state: &ClusterMap) -> u64 {
    xxh3_64(&codec::encode(state))
}

/// Counts the oldest of `backups` whose retention has ended.
fn count_expired_backups(backups: &[ControlBackup], schedule: Schedule) -> usize {
    let successors = backups.iter().skip(1);
    successors.take_while(|successor| schedule.has_retention_ended(successor.time_us)).count()
}

impl ControlBackups {
    pub fn new(store: Arc<PayloadStore>, authority: Arc<dyn ArchiveAuthority>) -> Arc<Self> {
        Arc::new(Self {
            store,
            authority,
            requests: MapRequests::default(),
            last_listing: None.into(),
            needs_cleanup: true.into(),
            unchecked_ranges: Default::default(),
            current_time: Instant::now().into(),
            digest: Default::default(),
            disabling_time: None.into(),
        })
    }

    pub fn start(self: &Arc<Self>) {
        self.store.member.calls.register(
            self,
            |backups, PollMapBackup { request_id }| async move {
                backups.store.replicas.get_led_shard(ShardId::CONTROL)?;
                let writer = backups.clone();
                let attempt = async move { writer.write_backup().await };
                let (tasks, health) =
                    (&backups.store.member.tasks, backups.store.packs.get_health());
                backups.requests.poll_request(request_id, tasks, health, attempt).await
            },
        );
        let backups = self.clone();
        self.store.member.tasks.spawn_background(async move {
            // Deletions have their own loop, so that they delay no backup.
            futures::join!(
                backups.run_periodically(|| backups.maintain_backups()),
                backups.run_periodically(|| backups.clean_up_backups())
            );
        });
    }

    async fn run_periodically<F: Future<Output = Result<()>>>(&self, run_step: impl Fn() -> F) {
        loop {
            if let Err(error) = run_step().await {
                tracing::debug!(%error, "the work on the backups of the cluster map failed");
            }
            tokio::time::sleep(Schedule::new(&self.store.member).compute_poll_interval()).await;
        }
    }

    /// The number of the newest backup of `map`, if it has all that a restore uses of `map`.
    fn find_current_version(&self, map: &Arc<ClusterMap>) -> Option<u64> {
        let (newest, mut digest) = (map.extension.backups.last()?, self.digest.lock());
        if digest.0.as_ptr() != Arc::as_ptr(map) {
            *digest = (Arc::downgrade(map), compute_digest(&map.extract_restorable_state()));
        }
        (newest.digest == digest.1).then_some(newest.object.epoch.0)
    }

    /// The result of [`Self::back_up_map`], if that needs no call to the control leader.
    fn find_existing_backup(&self, min_version: u64) -> Option<u64> {
        let map = self.store.member.get_map();
        self.find_current_version(&map)
            .filter(|_| self.authority.is_original() && map.version >= min_version)
    }

    /// Fails if [`Self::back_up_map`] needs the control leader for the backup of `shard`, and none answers.
    pub fn check_map_available(&self, shard: ShardId, min_version: u64) -> Result<()> {
        if self.store.replicas.is_control_leader()
            || self.store.member.cluster.addresses.get_responsive_leader().is_some()
            || self.find_existing_backup(min_version).is_some()
        {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "the backup of shard {shard} needs one of the cluster map, but the control group does not answer"
        )))
    }

    /// Ensures that the archive has a backup with the state of the map of this node, and of the map with
    /// `min_version`. Returns the number of that backup.
    pub async fn back_up_map(&self, min_version: u64) -> Result<u64> {
        if let Some(version) = self.find_existing_backup(min_version) {
            return Ok(version);
        }
        let request_id = self.store.member.draw_random();
        loop {
            if let Some(number) = self.poll_map_backup(request_id).await? {
                return Ok(number);
            }
        }
    }

    /// Returns the number of a backup of the map that the control leader has written or verified since the
    /// first call with the random `request_id`, or `None` while that is in progress.
    pub async fn poll_map_backup(&self, request_id: u64) -> Result<Option<u64>> {
        self.store.replicas.call_leader(ShardId::CONTROL, PollMapBackup { request_id }).await
    }

    /// On the control leader: an upper bound of the age of the changes since the last backup of the map.
    pub fn measure_age(&self) -> Option<Duration> {
        let (member, mut current_time) = (&self.store.member, self.current_time.lock());
        let is_outdated = self.store.replicas.is_control_leader()
            && check_backups_enabled(member).is_ok()
            && !member.get_map().extension.backups.is_empty()
            && self.find_current_version(&member.get_map()).is_none();
        if !is_outdated {
            *current_time = Instant::now();
        }
        is_outdated.then(|| current_time.elapsed())
    }

    /// A lower bound of the time for which backups have been off. Each node updates it at every poll.
    pub fn measure_disabled_time(&self) -> Duration {
        let mut disabling_time = self.disabling_time.lock();
        let is_disabled = !Schedule::new(&self.store.member).is_enabled;
        *disabling_time = is_disabled.then(|| disabling_time.unwrap_or_else(Instant::now));
        disabling_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    async fn read_committed_map(&self) -> Result<Arc<ClusterMap>> {
        self.store.replicas.get_led_shard(ShardId::CONTROL)?.take_linearizable_snapshot().await?;
        Ok(self.store.member.get_map())
    }

    async fn record_backups(&self, backups: Vec<ControlBackup>) -> Result<()> {
        let control = self.store.replicas.get_led_shard(ShardId::CONTROL)?;
        control.propose_control(&Command::RecordBackups(backups)).await
    }

    async fn list_manifests(&self) -> Result<BTreeSet<PackId>> {
        let objects = list_objects(&self.store.packs, ShardId::CONTROL).await?;
        Ok(objects.into_iter().filter(is_manifest).collect())
    }

    /// Backs up the map unless a restore would select a current backup. Returns the number of that backup.
    async fn write_backup(&self) -> Result<u64> {
        let (member, call_time) = (&self.store.member, Instant::now());
        let mut last_listing = self.last_listing.lock().await;
        self.store.replicas.get_led_shard(ShardId::CONTROL)?;
        self.authority.authorize_upload().await?;
        let map = self.read_committed_map().await?;
        check_backups_enabled(member)?;
        let current_number = self.find_current_version(&map);
        // The callers that have waited for the lock share one listing.
        if let Some(number) = current_number
            && last_listing.is_some_and(|listing| listing.start_time > call_time)
        {
            return Ok(number);
        }
        *last_listing = None;
        let listing =
            Listing { start_time: Instant::now(), claim: get_ownership(&map).published_claim };
        let newest_listed = self.list_manifests().await?.pop_last();
        let newest_recorded = map.extension.backups.last().map(|backup| backup.object);
        let number = match current_number {
            Some(number) if newest_listed == newest_recorded => number,
            _ => {
                if newest_recorded.is_some() && newest_listed != newest_recorded {
                    *self.unchecked_ranges.lock() = list_shard_ranges(&self.store.replicas);
                }
                let previous = newest_listed.max(newest_recorded);
                let number = map.version.max(previous.map_or(0, |object| object.epoch.0 + 1));
                self.upload_map(&map, number).await.map(|()| number)?
            }
        };
        *last_listing = Some(listing);
        Ok(number)
    }

    async fn upload_map(&self, map: &ClusterMap, number: u64) -> Result<()> {
        let member = &self.store.member;
        // An earlier attempt may still upload this number with another time.
        let nonce = BootId(u128::from(member.draw_random()).to_be_bytes());
        let object =
            PackId::for_backup(ShardId::CONTROL, number, nonce, BackupObjectKind::Manifest, 0);
        let (state, time_us) = (map.extract_restorable_state(), member.fetch_event_time_us().await);
        let (digest, mut builder) = (compute_digest(&state), PackBuilder::default());
        add_block(&mut builder, &ControlManifest { time_us, state });
        self.store.packs.upload(object, builder).await?;
        let mut backups = self.read_committed_map().await?.extension.backups.clone();
        backups.push(ControlBackup { object, time_us, digest });
        self.needs_cleanup.store(true, Ordering::Relaxed);
        self.record_backups(backups).await
    }

    /// Whether this node maintains the backups of the map, and there is one.
    fn is_responsible(&self) -> bool {
        let member = &self.store.member;
        self.store.replicas.is_control_leader()
            && !is_copy(member)
            && !member.get_map().extension.backups.is_empty()
    }

    async fn maintain_backups(&self) -> Result<()> {
        let (member, is_outdated) = (&self.store.member, self.measure_age().is_some());
        self.measure_disabled_time();
        if !self.is_responsible() || check_backups_enabled(member).is_err() {
            *self.last_listing.lock().await = None;
            return Ok(());
        }
        let last_claim = self.last_listing.lock().await.map(|listing| listing.claim);
        if is_outdated || last_claim != Some(get_ownership(&member.get_map()).published_claim) {
            self.write_backup().await?;
        }
        let ranges = std::mem::take(&mut *self.unchecked_ranges.lock());
        let calls = ranges.iter().map(|range| (range.clone(), BackupCall::BackUpNow)).collect();
        let results = call_ranges(&self.store.replicas, calls).await;
        let failed = ranges.into_iter().zip(results).filter(|(_, result)| result.is_err());
        self.unchecked_ranges.lock().extend(failed.map(|(range, _)| range));
        Ok(())
    }

    async fn clean_up_backups(&self) -> Result<()> {
        let member = &self.store.member;
        if !self.is_responsible() || member.is_archive_shared() {
            self.needs_cleanup.store(true, Ordering::Relaxed);
            return Ok(());
        }
        let schedule = Schedule::new(member);
        if self.needs_cleanup.swap(false, Ordering::Relaxed)
            || count_expired_backups(&member.get_map().extension.backups, schedule) > 0
        {
            let result = self.delete_expired_backups(schedule).await;
            result.inspect_err(|_| self.needs_cleanup.store(true, Ordering::Relaxed))?;
        }
        Ok(())
    }

    /// Removes the expired backups from the record, and lists all that it does not name, oldest first.
    async fn expire_backups(&self, schedule: Schedule) -> Result<Vec<PackId>> {
        let mut last_listing = self.last_listing.lock().await;
        let mut objects = self.list_manifests().await?;
        // No later leader has uploaded a listed object, and no earlier one can still record one.
        let map = self.read_committed_map().await?;
        let backups = &map.extension.backups;
        if schedule.is_enabled
            && backups.last().is_none_or(|newest| !objects.contains(&newest.object))
        {
            *last_listing = None;
            return Ok(Vec::new());
        }
        let retained = &backups[count_expired_backups(backups, schedule)..];
        if retained.len() < backups.len() {
            self.record_backups(retained.into()).await?;
        }
        for backup in retained {
            objects.remove(&backup.object);
        }
        Ok(objects.into_iter().collect())
    }

    /// Deletes every backup of the map that is not retained, also those of another history.
    async fn delete_expired_backups(&self, schedule: Schedule) -> Result<()> {
        let objects = self.expire_backups(schedule).await?;
        // The backups of a shard without members may fit only a map that an accepted loss has dropped.
        if !objects.is_empty()
            && self.store.member.cluster.get_lost_nodes().values().any(|is_accepted| *is_accepted)
        {
            crate::replacement::require_all_leaders(&self.store.replicas).await?;
        }
        let deletions = objects.into_iter().map(Into::into).collect();
        Ok(tiermem_storage::pack::run_sweep_deletions(self.store.packs.delete_packs(deletions))
            .await?)
    }
}
