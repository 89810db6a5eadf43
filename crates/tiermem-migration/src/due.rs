//! The placement loop: evaluates the groups that the due-time index lists.
//!
//! A group stays due until its work is done, so a pass may skip or fail any job.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::reconciler::upload_batching::{MIN_UPLOAD_BYTES, UploadBatcher};
use tiermem_placement::{Decision, Job, PACK_BYTES, Policy, Purpose, evaluate_group};
use tiermem_proto::{AgingTime, GroupKey, Result};
use tiermem_shard::parts::{DUE_IMMEDIATELY, list_due_payloads};
use tiermem_shard::{Command, Touch, query};
use tiermem_storage::StorageError;
use tiermem_storage::pack::ArchiveOperation;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use crate::attempt::{AttemptRunner, is_read_back_batch, plan_batches};
use crate::engine::{Engine, PAGE_LENGTH, RETRY_DELAY, STEP_GROUP_COUNT};
use crate::job_limits::{JobLimits, READ_BACK_CONCURRENCY, sum_estimated_bytes};

/// The attempts of a shard that read or send a pack.
const UPLOAD_CONCURRENCY: usize = 3;
/// These also wait for the markers of their packs, or cut over after the previous one.
const ATTEMPT_CONCURRENCY: usize = UPLOAD_CONCURRENCY + 24;
/// Only the read-backs that are collected together can share the GETs and checks of their packs.
const JOB_LIMITS: JobLimits = JobLimits { bytes: 64 * PACK_BYTES, job_count: 16_384 };
/// Above this size, jobs run in the order of their commits, which is that of their segments. Those then
/// empty during a wave, and new commits reuse their files. In key order, they all empty at its end.
const MIN_SORTED_BYTES: u64 = 4 * PACK_BYTES;
/// The status counts at most this many due groups of a shard.
const MAX_COUNTED_GROUPS: usize = 1 << 16;
/// Within a pass, the status counts a backlog above `PAGE_LENGTH` groups only once in this time.
const BACKLOG_COUNT_INTERVAL: Duration = Duration::from_secs(10);
const STATUS_LOOKAHEAD: Duration = Duration::from_secs(60);
/// A fingerprint covers at most this many due groups. With more, it would miss a new one.
const MAX_BLOCKED_GROUP_COUNT: usize = 1024;

/// Uploads and demotes the due groups of one led shard.
pub(crate) struct Demoter {
    engine: Arc<Engine>,
    attempt_runner: Arc<AttemptRunner>,
    upload_batcher: tokio::sync::Mutex<UploadBatcher>,
    /// The applied index at which a status last found no due group, and the time until which none is due.
    undue_position: Mutex<(u64, AgingTime)>,
    /// During a pass: the time and the result of the latest count of pending migrations, minus those that
    /// have ended since.
    backlog: Mutex<Option<(Instant, u64)>>,
    /// How often [`Self::adopt_policy`] has changed the thresholds.
    policy_change_count: AtomicU64,
}

impl Demoter {
    pub fn new(engine: Arc<Engine>, attempt_runner: Arc<AttemptRunner>) -> Self {
        Self {
            upload_batcher: Default::default(),
            undue_position: Default::default(),
            backlog: Default::default(),
            policy_change_count: Default::default(),
            engine,
            attempt_runner,
        }
    }

    pub(crate) async fn reconcile_due_groups(
        &self,
        blocked_fingerprint: Option<u64>,
    ) -> Result<TaskReport> {
        self.recompute_due_times().await?;
        if let Some(fingerprint) = blocked_fingerprint {
            let (report, delay) = self.assess_remaining_groups()?;
            if report == TaskReport::blocked(fingerprint) {
                return Ok(report.run_after(delay));
            }
        }
        let start_time = Instant::now();
        let is_complete = self.process_due_groups().await?;
        // An outage may end at any time, but a full archive stays full.
        let write_failure =
            self.engine.store.packs.get_health().get_failure(ArchiveOperation::Write);
        let is_archive_full = matches!(write_failure, Some(StorageError::Full(_)));
        let pause = self.engine.upload_backoff.find_pause_since(start_time);
        if let Some(pause) = pause.filter(|_| !is_complete && !is_archive_full) {
            return Ok(TaskReport::paused(pause));
        }
        // The groups of a stalled attempt stay due, and each event would start a scan of them.
        if self.engine.stored_packs.has_stalled_attempt() {
            return Ok(TaskReport::paused(RETRY_DELAY));
        }
        let (report, delay) = match is_complete {
            true => (TaskReport::DONE, self.find_due_delay(None)?),
            false => self.assess_remaining_groups()?,
        };
        Ok(report.run_after(delay))
    }

    /// Returns the report for the groups that stay due, and the time until a further group is due.
    fn assess_remaining_groups(&self) -> Result<(TaskReport, Option<Duration>)> {
        let view = self.engine.take_view()?;
        let due = query::list_due_groups(&view.rows, None, view.now, MAX_BLOCKED_GROUP_COUNT);
        let due = self.engine.member.check_index(due)?;
        if due.len() == MAX_BLOCKED_GROUP_COUNT {
            return Ok((TaskReport::FAILED, None));
        }
        Ok((self.engine.report_remaining_work(&view, &due), self.find_due_delay(due.last())?))
    }

    /// The time until the first entry of the due-time index above `after` is due.
    fn find_due_delay(&self, after: Option<&(AgingTime, GroupKey)>) -> Result<Option<Duration>> {
        self.engine.find_next_delay(|| {
            let rows = self.engine.shard.take_snapshot().rows;
            let (now, scale) =
                (self.engine.member.get_aging_time(), self.engine.member.get_map().clock.scale);
            let next = query::list_due_groups(&rows, after, AgingTime::NEVER, 1)?;
            Ok(next.first().and_then(|(due_time, _)| match due_time.duration_since(now) {
                Duration::ZERO => Some(Duration::ZERO),
                // A stopped clock has no deadline. The map changes when it starts again.
                aging_delay => Duration::try_from_secs_f64(aging_delay.as_secs_f64() / scale).ok(),
            }))
        })
    }

    /// Returns whether it has left nothing due.
    async fn process_due_groups(&self) -> Result<bool> {
        let (sender, receiver) = mpsc::channel(1);
        *self.backlog.lock() = Some((Instant::now(), 0));
        let (has_no_promotion, are_jobs_complete) =
            futures::join!(self.scan_due_groups(sender), self.run_due_batches(receiver));
        *self.backlog.lock() = None;
        Ok(has_no_promotion? && are_jobs_complete)
    }

    /// Returns whether all jobs of `batches` have completed.
    async fn run_due_batches(&self, mut batches: mpsc::Receiver<Vec<Job>>) -> bool {
        let [upload_slots, read_back_slots] = [UPLOAD_CONCURRENCY, READ_BACK_CONCURRENCY]
            .map(|count| Arc::new(Semaphore::new(count)));
        let acquire_slot = |jobs: Vec<Job>| {
            let slots = if is_read_back_batch(&jobs) { &read_back_slots } else { &upload_slots };
            slots.clone().acquire_owned().map(|copy_slot| (jobs, copy_slot.ok()))
        };
        stream::poll_fn(|context| batches.poll_recv(context))
            .then(acquire_slot)
            .map(|(jobs, copy_slot)| {
                let job_count = jobs.len() as u64;
                self.attempt_runner.run_batch_in_slot(jobs, copy_slot).inspect(move |_| {
                    if let Some((_, count)) = &mut *self.backlog.lock() {
                        *count = count.saturating_sub(job_count);
                    }
                })
            })
            .buffer_unordered(ATTEMPT_CONCURRENCY)
            .fold(true, |is_complete, remainder| async move { is_complete && remainder.is_empty() })
            .await
    }

    /// Sends the jobs of all due groups to `batches`. Returns whether there was no promotion.
    async fn scan_due_groups(&self, batches: mpsc::Sender<Vec<Job>>) -> Result<bool> {
        let pass_time = self.engine.member.get_aging_time();
        let (mut cursor, mut jobs, mut is_complete) = (None, Vec::<Job>::new(), true);
        let (mut collected_groups, mut versions) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let rows = self.engine.shard.take_snapshot().rows;
            let page = query::list_due_groups(&rows, cursor.as_ref(), pass_time, PAGE_LENGTH);
            drop(rows);
            let page = self.engine.member.check_index(page)?;
            cursor = page.get(PAGE_LENGTH - 1).cloned();
            // A commit may move a group within the index, so a pass can meet it twice.
            let groups = page.into_iter().map(|(_, group)| group);
            let groups: Vec<_> =
                groups.filter(|group| collected_groups.insert(group.clone())).collect();
            if !groups.is_empty() {
                is_complete &= self.evaluate_groups(groups, &mut jobs, &mut versions).await?;
            }
            if cursor.is_none() || JOB_LIMITS.are_reached(&jobs) {
                collected_groups.clear();
                self.defer_small_uploads(&mut jobs).await?;
                if sum_estimated_bytes(&jobs) > MIN_SORTED_BYTES {
                    jobs.sort_by_cached_key(|job| versions[&job.group]);
                }
                versions.clear();
                for batch in plan_batches(std::mem::take(&mut jobs)) {
                    batches.send(batch).await.expect("the receiver outlives the scan");
                }
            }
            if cursor.is_none() {
                return Ok(is_complete);
            }
            tokio::task::yield_now().await;
        }
    }

    /// Removes the uploads from `jobs` that should wait for a larger pack, and stores their due time.
    async fn defer_small_uploads(&self, jobs: &mut Vec<Job>) -> Result<()> {
        let list_uploads = || jobs.iter().filter(|job| job.needs_upload());
        let upload_bytes = list_uploads().map(|job| job.estimated_bytes).sum();
        if upload_bytes == 0 {
            return Ok(());
        }
        let mut batcher = self.upload_batcher.lock().await;
        let (view, mut uploads) = (self.engine.take_view()?, Vec::new());
        if upload_bytes < MIN_UPLOAD_BYTES && jobs.len() <= PAGE_LENGTH {
            for job in list_uploads() {
                let Some(record) = self.engine.get_group(&view.rows, &job.group)? else { continue };
                // The shard does not postpone a group with a payload that is due immediately.
                let urgent = list_due_payloads(&view.rows, &job.group, &record, DUE_IMMEDIATELY, 1);
                if self.engine.member.check_index(urgent)?.is_empty() {
                    uploads.push((job, record));
                }
            }
        }
        let schedules = batcher.plan_deferrals(upload_bytes, &uploads, &view.get_context());
        drop(view);
        if !schedules.is_empty() {
            jobs.retain(|job| schedules.iter().all(|schedule| schedule.group != job.group));
            self.engine.shard.propose(&Command::Schedule(schedules)).await?;
        }
        Ok(())
    }

    /// Stores new due times, hands promotions to their task, and adds the other jobs to `jobs`, and the
    /// versions of their groups to `versions`. Returns whether there was no promotion.
    async fn evaluate_groups(
        &self,
        groups: Vec<GroupKey>,
        jobs: &mut Vec<Job>,
        versions: &mut BTreeMap<GroupKey, u64>,
    ) -> Result<bool> {
        let (mut schedules, mut has_no_promotion) = (Vec::new(), true);
        let view = self.engine.take_view()?;
        for (index, group) in groups.into_iter().enumerate() {
            if (index + 1) % STEP_GROUP_COUNT == 0 {
                self.engine.pace_step(Purpose::Demotion).await;
            }
            if self.engine.claims.lock().contains(&group)
                || self.engine.touches.pending.contains(&group)
            {
                continue;
            }
            let Some(record) = self.engine.get_group(&view.rows, &group)? else { continue };
            let placement = &record.placement;
            if !placement.requirement.allows_dram() && placement.hold_time.is_none() {
                self.engine.store.dram.evict_group(&group);
            }
            let decision = evaluate_group(&view.rows, &group, &record, &view.get_context());
            match self.engine.member.check_index(decision)? {
                Decision::Wait(schedule) => schedules.push(schedule),
                Decision::Migrate(job) if job.purpose == Purpose::Promotion => {
                    self.engine.restorations.push(group);
                    has_no_promotion = false;
                }
                Decision::Migrate(job) => {
                    versions.insert(group, record.version);
                    jobs.push(job);
                }
            }
        }
        drop(view);
        if !schedules.is_empty() {
            self.engine.shard.propose(&Command::Schedule(schedules)).await?;
        }
        Ok(has_no_promotion)
    }

    /// Applies the current configuration to the policy of the engine. Running attempts store due times by
    /// the new thresholds at once, so the shard first drops its fingerprint. Otherwise, a return to the old
    /// thresholds before the next [`Self::recompute_due_times`] would keep those due times.
    pub(crate) async fn adopt_policy(&self) {
        if let Err(error) = self.invalidate_due_times().await {
            // The next task repeats the entry. The policy must not wait, because it may forbid uploads.
            tracing::debug!(shard = %self.engine.shard.id, %error, "cannot invalidate the due times");
        }
        let config = self.engine.member.policy.get_config();
        let mut policy = self.engine.policy.lock();
        let old_fingerprint = policy.compute_fingerprint();
        policy.set_config(&config);
        if policy.compute_fingerprint() != old_fingerprint {
            self.policy_change_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Drops the fingerprint of the shard, unless both the engine and the configuration match it.
    async fn invalidate_due_times(&self) -> Result<()> {
        let mut policy = self.engine.policy.lock().clone();
        let old_fingerprint = policy.compute_fingerprint();
        policy.set_config(&self.engine.member.policy.get_config());
        let stored_fingerprint = self.engine.get_shard_record()?.policy_fingerprint;
        let is_current = [old_fingerprint, policy.compute_fingerprint()] == [stored_fingerprint; 2];
        if !is_current && !Policy::is_outdated_fingerprint(stored_fingerprint) {
            let command = Command::SetPolicyFingerprint(policy.compute_outdated_fingerprint());
            self.engine.shard.propose(&command).await?;
        }
        Ok(())
    }

    /// After a change of the policy, lowers each due time that is now too late.
    async fn recompute_due_times(&self) -> Result<()> {
        let change_count = self.policy_change_count.load(Ordering::Relaxed);
        let fingerprint = self.engine.policy.lock().compute_fingerprint();
        let shard = self.engine.get_shard_record()?;
        if shard.policy_fingerprint == fingerprint {
            return Ok(());
        }
        let mut cursor = None;
        loop {
            let (view, mut touches) = (self.engine.take_view()?, Vec::new());
            for (group, record) in self.engine.read_group_page(&view, &mut cursor)? {
                let decision = evaluate_group(&view.rows, &group, &record, &view.get_context());
                let due_time = match self.engine.member.check_index(decision)? {
                    Decision::Wait(schedule) => schedule.due_time,
                    Decision::Migrate(_) => view.now,
                };
                if due_time < record.placement.due_time {
                    // A touch at time 0 changes only the due time.
                    touches.push(Touch { group, time: AgingTime(0), due_time });
                }
            }
            drop(view);
            if !touches.is_empty() {
                self.engine.shard.propose(&Command::Touch(touches)).await?;
            }
            if cursor.is_none() {
                break;
            }
            tokio::task::yield_now().await;
        }
        // A change of the policy during the scan starts this task again.
        if self.policy_change_count.load(Ordering::Relaxed) == change_count {
            self.engine.shard.propose(&Command::SetPolicyFingerprint(fingerprint)).await?;
        }
        Ok(())
    }

    /// An unchanged shard reads its index only once in each `STATUS_LOOKAHEAD`.
    fn list_counted_due_groups(&self) -> Result<Vec<(AgingTime, GroupKey)>> {
        let (applied_index, now) =
            (self.engine.shard.get_view().applied.index, self.engine.member.get_aging_time());
        let (undue_index, undue_time) = *self.undue_position.lock();
        if undue_index == applied_index && now <= undue_time {
            return Ok(Vec::new());
        }
        let end_time =
            if self.engine.member.activity.is_idle() { now + STATUS_LOOKAHEAD } else { now };
        let due = query::list_due_groups(
            &self.engine.shard.take_snapshot().rows,
            None,
            end_time,
            MAX_COUNTED_GROUPS,
        );
        let mut due = self.engine.member.check_index(due)?;
        if due.is_empty() {
            *self.undue_position.lock() = (applied_index, end_time);
        }
        due.retain(|(due_time, _)| *due_time <= now);
        Ok(due)
    }

    pub(crate) fn count_pending_migrations(&self) -> Result<u64> {
        let is_usable = |(time, count): &(Instant, u64)| {
            *count > PAGE_LENGTH as u64 && time.elapsed() < BACKLOG_COUNT_INTERVAL
        };
        let backlog = self.backlog.lock().filter(is_usable);
        let count = match backlog {
            Some((_, count)) => count,
            None => {
                let count = self.count_due_and_running_groups()?;
                self.backlog
                    .lock()
                    .iter_mut()
                    .for_each(|backlog| *backlog = (Instant::now(), count));
                count
            }
        };
        let queued_count =
            self.engine.compactions.count_groups() + self.engine.pack_rewrites.count_groups();
        Ok(count + queued_count as u64)
    }

    fn count_due_and_running_groups(&self) -> Result<u64> {
        let due = self.list_counted_due_groups()?;
        let mut running: BTreeSet<GroupKey> =
            self.engine.claims.lock().list_groups().into_iter().collect();
        for (_, group) in &due {
            running.remove(group);
        }
        Ok((due.len() + running.len()) as u64)
    }
}
