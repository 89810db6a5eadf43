//! The work of the leader of one shard during one term.

mod cleanup;
mod payloads;
mod rows;
mod salvage;
mod uploads;
mod verification;

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tiermem_admission::{FlowId, Resource};
use tiermem_member::get_ownership;
use tiermem_proto::codec::Extension;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{BackupObjectKind, Error, ErrorKind, KeyRange, PackId, PayloadId, Result};
use tiermem_shard::backup::export::is_payload_key;
use tiermem_shard::backup::{Backup, BackupStep};
use tiermem_shard::{Command, query};
use tiermem_storage::index::Keyspace;
use tiermem_storage::pack::ListingScope;
use tokio::time::Instant;

use self::payloads::{PayloadCopier, PayloadCopies};
use self::uploads::Uploader;
use crate::format::{Manifest, ManifestExtension, add_block};
use crate::host::ShardHost;
use crate::schedule::Schedule;

/// A restore reads every object of a chain. At the default interval, this is one day of changes.
const MAX_INCREMENT_COUNT: usize = 144;
/// The increments of a small shard may exceed its full backup by this much.
const MIN_INCREMENT_BYTES: u64 = 1 << 20;
/// The rounds that copy payloads before the snapshot, so that few must be held after it.
const MAX_EARLY_ROUND_COUNT: usize = 4;
const MAX_SNAPSHOT_COUNT: usize = 4;
/// Gives repair time to replace the copies that a round could not read.
const SNAPSHOT_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Keeps a deadline within the range of `Instant` for any `backup.max_age`.
const MAX_THROTTLING_TIME: Duration = Duration::from_secs(86_400);
/// The time between two listings of the backups of an unchanged shard.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(3600);

/// The keys of the changed rows; `None` stands for all rows.
type ChangedKeys = Option<BTreeSet<Bytes>>;

/// A full copy of the rows, and the increments that follow it.
struct RowChain {
    objects: Vec<PackId>,
    range: KeyRange,
    full_bytes: u64,
    increment_bytes: u64,
    increment_count: usize,
}

impl RowChain {
    fn can_extend(&self, range: &KeyRange) -> bool {
        self.range == *range
            && self.increment_count < MAX_INCREMENT_COUNT
            && self.increment_bytes < self.full_bytes + MIN_INCREMENT_BYTES
    }
}

/// The latest backup of this term, on which the next one builds.
struct Base {
    number: u64,
    chain: RowChain,
    copies: PayloadCopies,
}

/// Writes and deletes the backups of a shard. Its state may be lost at any time: the first backup
/// of a term has all rows, and reuses the payload packs of its predecessor.
#[derive(Default)]
pub(crate) struct BackupLeader {
    base: Option<Base>,
    has_completed_backup: bool,
    /// The time of the last listing, or else of the first work in this term.
    verification_time: Option<Instant>,
    /// The time and the published claim of the last listing of all services, if it found no manifest of
    /// another history.
    clean_listing: Option<(Instant, Option<u64>)>,
    /// The lost payloads that no backup has.
    absent_payloads: BTreeSet<PayloadId>,
}

impl BackupLeader {
    /// Whether the next backup can be an increment, and so needs the keys of the changed rows.
    pub fn has_base(&self) -> bool {
        self.base.is_some()
    }

    /// Performs all work that is due. `age` is the result of `ChangeClock::measure_age`.
    /// Without such work, it reads one row.
    pub async fn run_due_work(
        &mut self,
        host: &ShardHost,
        schedule: Schedule,
        age: Option<Duration>,
        may_delete: bool,
    ) -> Result<()> {
        let (record, mut result) = (host.read_record()?, Ok(()));
        if let Some(number) = record.running_number {
            host.propose_step(BackupStep::Abandon(number)).await?;
        }
        if schedule.is_backup_due(host.shard.id, &record, age) {
            result = self.back_up_shard(host, age.unwrap_or_default()).await;
        } else if !schedule.is_enabled {
            self.base = None;
        } else if self.verification_time.get_or_insert_with(Instant::now).elapsed()
            >= VERIFICATION_INTERVAL
        {
            result = self.verify_newest_backup(host).await;
        }
        if may_delete && result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TierFull) {
            cleanup::free_archive_space(host).await?;
        }
        result = result.and(cleanup::expire_backups(host, schedule).await);
        if may_delete {
            result = result.and(cleanup::delete_unused_objects(host).await);
            result = result.and(cleanup::sweep_unknown_objects(host, schedule).await);
        }
        result
    }

    async fn verify_newest_backup(&mut self, host: &ShardHost) -> Result<()> {
        if !self.verify_objects(host).await?.is_empty() {
            verification::demand_backup(host, false).await?;
        }
        self.verification_time = Some(Instant::now());
        Ok(())
    }

    /// Returns the manifests of other histories. Those can appear on any service, but only after a
    /// change of leader or of the claims. Otherwise a routine backup lists the services of its own objects.
    async fn verify_objects(&mut self, host: &ShardHost) -> Result<Vec<PackId>> {
        let member = &host.store.member;
        let claim = get_ownership(&member.get_map()).published_claim;
        let is_current = |(time, listed_claim): (Instant, _)| {
            time.elapsed() < VERIFICATION_INTERVAL && listed_claim == claim
        };
        let is_routine = self.clean_listing.is_some_and(is_current)
            && !member.is_archive_shared()
            && !host.read_record()?.is_backup_demanded();
        if is_routine {
            let manifests =
                verification::verify_objects(host, ListingScope::ServicesOfPacks).await?;
            if manifests.is_empty() {
                return Ok(manifests);
            }
        }
        self.clean_listing = None;
        let (start_time, is_shared) = (Instant::now(), member.is_archive_shared());
        let manifests = verification::verify_objects(host, ListingScope::AllServices).await?;
        self.clean_listing = (manifests.is_empty() && !is_shared).then_some((start_time, claim));
        Ok(manifests)
    }

    async fn back_up_shard(&mut self, host: &ShardHost, age: Duration) -> Result<()> {
        let (member, admission) = (&host.store.member, host.store.packs.get_admission());
        let max_age = member.policy.get_config().backup.max_age;
        let deadline = Instant::now() + max_age.saturating_sub(age).min(MAX_THROTTLING_TIME);
        let _permit = admission.admit_step(Resource::Backups, FlowId::NODE, 1).await;
        let superseded_manifests = self.verify_objects(host).await?;
        self.verification_time = Some(Instant::now());
        let mut uploader = Uploader::begin_backup(host, deadline).await?;
        reach_failpoint(member.id, "Backup.after_begin").await;
        let result = self.write_backup(host, &mut uploader, superseded_manifests).await;
        if result.is_err() {
            host.propose_step(BackupStep::Abandon(uploader.number)).await?;
        }
        result
    }

    async fn write_backup(
        &mut self,
        host: &ShardHost,
        uploader: &mut Uploader<'_>,
        superseded_manifests: Vec<PackId>,
    ) -> Result<()> {
        let (record, number) = (host.read_record()?, uploader.number);
        // The demand may be one that an operator has sent to the previous leader.
        if host.verification.lock().needs_pack_check
            || !self.has_completed_backup && record.is_backup_demanded()
        {
            verification::verify_packs(host).await?;
            host.verification.lock().needs_pack_check = false;
        }
        let previous =
            record.backups.last().filter(|backup| record.demand.newest.admits_objects(backup));
        let base =
            self.base.take().filter(|base| previous.is_some_and(|p| p.number == base.number));
        let (chain, copies) = base.map(|base| (base.chain, base.copies)).unzip();
        let mut copier = PayloadCopier::open(host, &record, previous, copies).await?;
        // The unchanged rows of the chain refer to the earlier copies.
        let chain = chain.filter(|_| copier.has_previous_positions());
        let (rows, time_us, keys) = copy_payloads(host, &mut copier, uploader).await?;
        reach_failpoint(host.store.member.id, "Backup.after_snapshot").await;
        let omitted_count =
            copier.salvage_payloads(uploader, &rows, &mut self.absent_payloads).await?;
        let copies = copier.finish(uploader).await?;
        let defect = verification::describe_defect(&rows, omitted_count).await?;
        if defect.is_some() {
            // Its only effect is to outdate this backup, so every leader repeats it until one is complete.
            host.shard.propose(&Command::MarkDamaged(Vec::new())).await?;
        }

        let shard = query::get_shard(&rows)?;
        let chain = chain.filter(|chain| keys.is_some() && chain.can_extend(&shard.range));
        let keys = keys.filter(|_| chain.is_some());
        let map_version = host
            .control
            .back_up_map(query::get_shard_extension(&rows)?.tenant_fence_version)
            .await?;
        let mut written = rows::write_rows(host, uploader, &rows, &keys, &copies).await?;
        drop(rows);
        let mut chain = match chain {
            Some(chain) => RowChain {
                increment_bytes: chain.increment_bytes + written.bytes,
                increment_count: chain.increment_count + 1,
                ..chain
            },
            None => RowChain {
                objects: Vec::new(),
                range: shard.range.clone(),
                full_bytes: written.bytes,
                increment_bytes: 0,
                increment_count: 0,
            },
        };
        chain.objects.append(&mut written.objects);

        let manifest = Manifest {
            time_us,
            counter: shard.counter,
            range: shard.range.clone(),
            map_version,
            row_objects: chain.objects.clone(),
            pack_sizes: copies.list_used_packs(),
            extension: Extension(ManifestExtension { superseded_manifests }),
        };
        add_block(&mut written.remainder, &manifest);
        chain.objects.push(uploader.upload(BackupObjectKind::Manifest, written.remainder).await?);
        let pack_numbers = manifest.pack_sizes.keys().map(|pack| pack.epoch.0);
        let backup = Backup {
            number,
            counter: shard.counter,
            range: shard.range,
            time_us,
            first_row_number: chain.objects[0].epoch.0,
            first_pack_number: pack_numbers.min().unwrap_or(number + 1),
        };
        reach_failpoint(host.store.member.id, "Backup.before_complete").await;
        {
            let mut verification = host.verification.lock();
            (verification.last_number, verification.defect) = (number, defect);
        }
        // After a loss of committed entries, the archive can have objects that the record does not name.
        let needs_sweep = !self.has_completed_backup
            || !manifest.extension.superseded_manifests.is_empty()
            || host.verification.lock().needs_sweep;
        uploader.propose_if_running(BackupStep::Complete { backup, needs_sweep }).await?;
        host.verification.lock().needs_sweep = false;
        // An increment would not read the unchanged rows of the omitted payloads again.
        self.base = (omitted_count == 0).then_some(Base { number, chain, copies });
        self.has_completed_backup = true;
        Ok(())
    }
}

/// As `Shard::take_changes`, with the keys of payload rows only. It adds all keys to `all_keys`.
async fn take_changes(host: &ShardHost, all_keys: &mut ChangedKeys) -> (Keyspace, ChangedKeys) {
    let (rows, log) = host.shard.take_changes();
    let Some(log) = log else {
        *all_keys = None;
        return (rows, None);
    };
    let mut keys = BTreeSet::new();
    for page in log.into_pages() {
        keys.extend(page.iter().filter(|key| is_payload_key(key)).cloned());
        if let Some(all_keys) = all_keys {
            all_keys.extend(page);
        }
        host.pace_step().await;
    }
    (rows, Some(keys))
}

/// Copies payloads until it has all those of one state. Returns that state with its cluster time, and
/// the keys that have changed since the previous backup.
async fn copy_payloads(
    host: &ShardHost,
    copier: &mut PayloadCopier<'_>,
    uploader: &mut Uploader<'_>,
) -> Result<(Keyspace, u64, ChangedKeys)> {
    let mut all_keys = Some(BTreeSet::new());
    for _ in 0..MAX_EARLY_ROUND_COUNT {
        let keys = take_changes(host, &mut all_keys).await.1;
        if copier.copy_current_payloads(uploader, keys).await? < payloads::PACK_BYTES {
            break;
        }
    }
    let mut attempt_count = 0;
    loop {
        let time_us = host.store.member.fetch_event_time_us().await;
        let (rows, keys) = take_changes(host, &mut all_keys).await;
        let Some(error) = copier.copy_snapshot_payloads(uploader, &rows, keys).await? else {
            return Ok((rows, time_us, all_keys));
        };
        attempt_count += 1;
        if attempt_count == MAX_SNAPSHOT_COUNT {
            return Err(Error::unavailable(format!("cannot read a payload: {error}")));
        }
        drop(rows);
        tokio::time::sleep(SNAPSHOT_RETRY_DELAY).await;
    }
}
