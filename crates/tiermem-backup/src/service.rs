//! Runs the backups of the shards that one node leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_holder::{PayloadStore, compute_max_erasure_pause};
use tiermem_member::{Member, Warning};
use tiermem_proto::{Error, ErrorKind, KeyRange, Result, ShardId, api, codec};
use tiermem_replica::Shard;
use tiermem_shard::backup::{BackupRecord, BackupStep, RESTORED_BACKUP_NUMBER, get_backups};
use tiermem_shard::{Command, query};
use tiermem_storage::Tasks;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::calls::{
    BackupCall, BackupReply, answer_call, call_owners, call_ranges, list_shard_ranges,
};
use crate::control::ControlBackups;
use crate::erasure::has_forced_expiry;
use crate::host::{ArchiveAuthority, ShardHost, VerificationState};
use crate::leader::BackupLeader;
use crate::schedule::{ChangeClock, Schedule, check_backups_enabled, is_copy};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// In the cursor of `Admin.CreateBackup`, the counter of a range that has not answered yet.
const UNKNOWN_COUNTER: u64 = u64::MAX;
/// While the map is being backed up, the cursor is this prefix and a request ID. No list of ranges has that encoding.
const MAP_CURSOR_PREFIX: &[u8] = b"map:";
/// In that cursor, the outstanding backup of the cluster map. Its range is empty, so no shard has it.
const PENDING_MAP_ENTRY: (KeyRange, u64) =
    (KeyRange { start: Bytes::from_static(&[0]), end: Bytes::from_static(&[0]) }, 0);
const INCOMPLETE_BACKUP_REMEDY: &str = "wait for the repairs that `tiermem status` lists, or follow its \
    remedy for lost payloads; then run `tiermem backup`";

fn parse_map_cursor(cursor: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(cursor.strip_prefix(MAP_CURSOR_PREFIX)?.try_into().ok()?))
}

/// The backups of one node.
pub struct BackupService {
    store: Arc<PayloadStore>,
    authority: Arc<dyn ArchiveAuthority>,
    control: Arc<ControlBackups>,
    start_time: Instant,
    terms: Mutex<BTreeMap<ShardId, Arc<Term>>>,
}

/// The leadership of one shard.
struct Term {
    shard: Arc<Shard>,
    tasks: Tasks,
    start_time: Instant,
    /// The committed demand has risen.
    demand: Notify,
    change_clock: Mutex<ChangeClock>,
    last_error: Mutex<Option<Error>>,
    verification: Arc<Mutex<VerificationState>>,
}

impl Term {
    /// Reads the record of the backups, and the age of the oldest change that is in none of them.
    fn measure_age(&self, member: &Member) -> Result<(BackupRecord, Option<Duration>)> {
        let (rows, time_us) = (self.shard.take_snapshot().rows, member.get_unix_time_us());
        let record = member.check_index(get_backups(&rows))?;
        let origin_us = member.get_map().get_creation_time_us();
        let confirmed_us = member.get_confirmed_time_us().unwrap_or(origin_us);
        let cluster_age = Duration::from_micros(confirmed_us.saturating_sub(origin_us));
        let age = self.change_clock.lock().measure_age(&rows, &record, time_us, cluster_age);
        Ok((record, member.check_index(age)?))
    }

    /// Describes the data that the newest backup is known to lack.
    fn describe_defect(&self) -> Option<String> {
        let defect = self.verification.lock().defect.clone()?;
        Some(format!(
            "the newest backup of shard {} is incomplete, because {defect}",
            self.shard.id
        ))
    }
}

impl BackupService {
    /// Creates a service that leads no shard yet.
    pub fn new(store: Arc<PayloadStore>, authority: Arc<dyn ArchiveAuthority>) -> Arc<Self> {
        let control = ControlBackups::new(store.clone(), authority.clone());
        Arc::new(Self {
            store,
            authority,
            control,
            start_time: Instant::now(),
            terms: Mutex::default(),
        })
    }

    /// Serves the calls of other nodes, and starts the backups of the cluster map.
    pub fn start(self: &Arc<Self>) {
        self.control.start();
        self.store.replicas.register_owner_call(self, |service, shard, call| async move {
            service.serve_call(&shard, call).await
        });
    }

    /// Starts the backups of `shard` for its new term. It does not block.
    pub fn start_leading(self: &Arc<Self>, shard: &Arc<Shard>) {
        let term = Arc::new(Term {
            shard: shard.clone(),
            tasks: self.store.member.tasks.create_child(),
            start_time: Instant::now(),
            demand: Notify::new(),
            change_clock: Mutex::new(ChangeClock::new(self.start_time)),
            last_error: Mutex::default(),
            verification: Arc::default(),
        });
        term.tasks.spawn_background(self.clone().run_term(term.clone()));
        self.terms.lock().insert(shard.id, term);
    }

    /// Stops the backups of `shard`. It does not block.
    pub fn stop_leading(&self, shard: &Shard) {
        let term = self.terms.lock().remove(&shard.id);
        term.inspect(|term| term.tasks.stop());
        shard.stop_key_log();
    }

    async fn run_term(self: Arc<Self>, term: Arc<Term>) {
        let member = &self.store.member;
        let host = ShardHost {
            store: self.store.clone(),
            shard: term.shard.clone(),
            authority: self.authority.clone(),
            control: self.control.clone(),
            verification: term.verification.clone(),
        };
        member.clock.wait_for_estimate().await;
        member.policy.wait_until_decided().await;
        let (mut leader, mut retry_delay) = (BackupLeader::default(), MIN_RETRY_DELAY);
        loop {
            let (schedule, start_time) = (Schedule::new(member), Instant::now());
            let result = match term.measure_age(member) {
                Ok(_) if is_copy(member) => {
                    leader = BackupLeader::default();
                    Ok(())
                }
                Ok((_, age)) => {
                    leader.run_due_work(&host, schedule, age, !member.is_archive_shared()).await
                }
                Err(error) => Err(error),
            };
            if !leader.has_base() {
                term.shard.stop_key_log();
            }
            let mut delay = schedule.compute_poll_interval();
            if let Err(error) = &result {
                tracing::debug!(shard = %term.shard.id, %error, "the work on backups failed");
                let max_pause = compute_max_erasure_pause(&self.store).max(MIN_RETRY_DELAY);
                delay = retry_delay.min(schedule.interval / 2).min(max_pause);
                retry_delay = (2 * retry_delay).min(MAX_RETRY_DELAY);
            } else {
                retry_delay = MIN_RETRY_DELAY;
                // The successor of a backup that took this long is due already.
                if start_time.elapsed() > schedule.interval {
                    delay = Duration::ZERO;
                } else if host.read_record().is_ok_and(|record| has_forced_expiry(&record)) {
                    delay = delay.min(MIN_RETRY_DELAY);
                }
            }
            *term.last_error.lock() = result.err();
            let _ = timeout(delay, term.demand.notified()).await;
        }
    }

    async fn serve_call(&self, shard: &Shard, call: BackupCall) -> Result<BackupReply> {
        let rows = shard.take_linearizable_snapshot().await?.rows;
        let term = self.terms.lock().get(&shard.id).cloned();
        let term = term.ok_or_else(|| Error::not_leader(None))?;
        let (member, verified_number) = (&self.store.member, term.verification.lock().last_number);
        let answer = answer_call(&rows, &call, Schedule::new(member), verified_number);
        let extension = query::get_shard_extension(&rows);
        drop(rows);
        let (reply, demand) = member.check_index(answer)?;
        match (&call, reply, term.describe_defect()) {
            (BackupCall::BackUpNow, ..) => term.verification.lock().needs_pack_check = true,
            (BackupCall::BackUpAfter { .. }, BackupReply::Done, Some(cause)) => {
                let message = format!("{cause}; {INCOMPLETE_BACKUP_REMEDY}");
                return Err(Error::new(ErrorKind::Conflict, message));
            }
            (
                BackupCall::ReplaceAncestorBackup { counter: RESTORED_BACKUP_NUMBER, .. },
                BackupReply::Pending(_),
                _,
            ) => {
                let error = term.last_error.lock().clone();
                error.filter(|error| error.kind() == ErrorKind::TierFull).map_or(Ok(()), Err)?;
            }
            _ => {}
        }
        if let Some(demand) = demand {
            shard.propose(&Command::Backup(BackupStep::Request(demand))).await?;
            term.demand.notify_one();
        }
        if let (BackupCall::BackUpAfter { .. }, BackupReply::Pending(_)) = (call, reply) {
            self.control.check_map_available(
                shard.id,
                member.check_index(extension)?.tenant_fence_version,
            )?;
        }
        Ok(reply)
    }

    /// Describes the backups of the led shards, with warnings if one is overdue or incomplete.
    pub fn get_status(&self) -> (api::BackupStatus, Vec<Warning>) {
        let member = &self.store.member;
        let max_age = member.policy.get_config().backup.max_age;
        let mut status = api::BackupStatus {
            enabled: check_backups_enabled(member).is_ok(),
            max_age_us: max_age.as_micros() as u64,
            ..api::BackupStatus::default()
        };
        let (terms, mut overdue) = (Vec::from_iter(self.terms.lock().values().cloned()), None);
        let defect =
            terms.iter().find_map(|term| term.describe_defect()).filter(|_| status.enabled);
        for term in terms {
            let Ok((record, age)) = term.measure_age(member) else { continue };
            status.stored_bytes += record.runs.iter().map(|run| run.bytes).sum::<u64>();
            let Some(age) = age.filter(|_| status.enabled) else { continue };
            status.age_us = status.age_us.max(age.as_micros() as u64);
            status.missing_shard_count += u32::from(
                record.latest_time_us.is_none()
                    || record
                        .backups
                        .last()
                        .is_some_and(|backup| backup.number == RESTORED_BACKUP_NUMBER),
            );
            // A new leader overestimates the age of a shard that was idle, until its first backup.
            let error = term.last_error.lock().clone();
            if age > max_age && (error.is_some() || term.start_time.elapsed() > max_age / 3) {
                let detail = error.map_or(String::new(), |error| format!(": {error}"));
                overdue = Some(format!(
                    "the backup of shard {} is older than backup.max_age{detail}",
                    term.shard.id
                ));
            }
        }
        if let Some(age) = self.control.measure_age() {
            (status.is_map_outdated, status.age_us) =
                (true, status.age_us.max(age.as_micros() as u64));
            let cause = "the backup of the cluster map is older than backup.max_age";
            overdue = overdue.or((age > max_age).then(|| cause.into()));
        }
        let remedy = "restore access to the archive, or add space to a full one; if it works, raise \
                      scheduler.rate or add nodes";
        let overdue = overdue.map(|cause| Warning::new("backup_overdue", cause, remedy));
        let incomplete =
            defect.map(|cause| Warning::new("backup_incomplete", cause, INCOMPLETE_BACKUP_REMEDY));
        (status, overdue.into_iter().chain(incomplete).collect())
    }

    /// Counts the shards of a restored cluster that have no backup of their own yet. Until it is 0,
    /// another restore could select other backups of the source.
    pub async fn poll_first_backups(&self) -> Result<u32> {
        // A service that ignores preconditions takes no backup, so the restore waits for none.
        if check_backups_enabled(&self.store.member).is_err()
            || self.store.packs.ignores_preconditions().await
        {
            return Ok(0);
        }
        self.control.back_up_map(0).await?;
        let call =
            BackupCall::ReplaceAncestorBackup { counter: RESTORED_BACKUP_NUMBER, is_forced: true };
        Ok(call_owners(&self.store.replicas, &KeyRange::default(), call).await?.len() as u32)
    }

    /// Serves `Admin.CreateBackup`. It returns the error of a shard only once all others are backed up.
    /// If `map_refresh` has failed, the control group counts as such a shard.
    pub async fn create_backup(
        &self,
        cursor: &[u8],
        map_refresh: Result<()>,
    ) -> Result<api::CreateBackupResponse> {
        let replicas = &self.store.replicas;
        check_backups_enabled(&self.store.member)?;
        let map_request_id = match cursor {
            [] => Some(self.store.member.draw_random()),
            _ => parse_map_cursor(cursor),
        };
        let create_map_response = |request_id: u64| api::CreateBackupResponse {
            pending_shard_count: list_shard_ranges(replicas).len() as u32,
            cursor: [MAP_CURSOR_PREFIX, &request_id.to_be_bytes()].concat().into(),
        };
        // Each range waits for a backup that begins after its counter.
        let mut previous: Vec<(KeyRange, u64)> = if let Some(request_id) = map_request_id {
            if map_refresh.is_ok() && self.control.poll_map_backup(request_id).await?.is_none() {
                return Ok(create_map_response(request_id));
            }
            let ranges =
                list_shard_ranges(replicas).into_iter().map(|range| (range, UNKNOWN_COUNTER));
            ranges.chain(map_refresh.is_err().then_some(PENDING_MAP_ENTRY)).collect()
        } else {
            codec::decode(cursor)
                .map_err(|error| Error::invalid_argument(format!("cursor is invalid: {error}")))?
        };
        let (mut pending, mut errors) = (Vec::new(), Vec::new());
        if let Some(index) = previous.iter().position(|entry| *entry == PENDING_MAP_ENTRY) {
            // Once the control group is back, the backup starts again with the map.
            let Err(error) = map_refresh else {
                return Ok(create_map_response(self.store.member.draw_random()));
            };
            pending.push(previous.remove(index));
            errors.push(error);
        }
        let calls =
            Vec::from_iter(previous.iter().cloned().map(|(range, counter)| match counter {
                UNKNOWN_COUNTER => (range, BackupCall::BackUpNow),
                _ => (range, BackupCall::BackUpAfter { counter }),
            }));
        let results = call_ranges(replicas, calls).await;
        for ((range, counter), result) in previous.into_iter().zip(results) {
            match result {
                Ok(parts) if counter == UNKNOWN_COUNTER => pending.extend(parts),
                Ok(parts) => pending.extend(parts.into_iter().map(|(range, _)| (range, counter))),
                Err(error) => {
                    pending.push((range, counter));
                    errors.push(error);
                }
            }
        }
        if let Some(error) = errors.first().filter(|_| errors.len() == pending.len()) {
            let message = format!("all but {} of the shards are backed up: {error}", errors.len());
            return Err(Error::new(error.kind(), message));
        }
        let pending_shard_count = pending.len() as u32;
        Ok(api::CreateBackupResponse {
            pending_shard_count,
            cursor: codec::encode(&pending).into(),
        })
    }
}
