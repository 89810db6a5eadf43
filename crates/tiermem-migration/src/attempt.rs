//! Runs batches of jobs as migration attempts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::stream::{self, StreamExt};
use tiermem_admission::{Stage, begin_stage};
use tiermem_placement::planner::Topology;
use tiermem_placement::{
    Action, Attempt, CopyReport, CopyTask, Job, JobOutcome, Purpose, split_into_batches,
};
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{Epoch, Error, GroupKey, Result};
use tiermem_shard::{Command, DurableTier, Outcome};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::copy::Copier;
use crate::engine::Engine;
use crate::job_limits::READ_BACK_CONCURRENCY;
use crate::planted::delete_vacated_segments;
use crate::upload::Uploader;

/// The jobs of one attempt.
struct Batch {
    purpose: Purpose,
    epoch: OnceLock<Epoch>,
}

/// The groups and epochs of the running attempts.
#[derive(Default)]
pub(crate) struct Claims {
    /// The latest batch that claimed each group.
    groups: BTreeMap<GroupKey, Arc<Batch>>,
    /// The groups that a pack rewrite has found busy during an urgent erasure. No move and no promotion
    /// starts on them, because a sequence of those would preempt each retry of the rewrite.
    pub reserved_groups: BTreeSet<GroupKey>,
    pub epochs: BTreeSet<Epoch>,
}

impl Claims {
    pub fn contains(&self, group: &GroupKey) -> bool {
        self.groups.contains_key(group)
    }

    pub fn is_compacting(&self, group: &GroupKey) -> bool {
        self.groups.get(group).is_some_and(|batch| batch.purpose == Purpose::SegmentCompaction)
    }

    pub fn list_groups(&self) -> Vec<GroupKey> {
        self.groups.keys().cloned().collect()
    }
}

/// Releases the claims of a batch, and counts its jobs, however the attempt ends.
struct ClaimGuard {
    engine: Arc<Engine>,
    batch: Arc<Batch>,
    groups: Vec<GroupKey>,
    completed_count: usize,
}

impl ClaimGuard {
    fn has_claim(&self, claims: &Claims, group: &GroupKey) -> bool {
        claims.groups.get(group).is_some_and(|batch| Arc::ptr_eq(batch, &self.batch))
    }
}

impl Drop for ClaimGuard {
    fn drop(&mut self) {
        let mut claims = self.engine.claims.lock();
        for group in &self.groups {
            if self.has_claim(&claims, group) {
                claims.groups.remove(group);
            }
        }
        if let Some(epoch) = self.batch.epoch.get() {
            claims.epochs.remove(epoch);
            self.engine.stored_packs.finish_attempt(*epoch);
        }
        drop(claims);
        let abandoned_count = self.groups.len() - self.completed_count;
        self.engine.migrator.counters.record_jobs(self.completed_count, abandoned_count);
    }
}

/// What some jobs have left undone.
#[derive(Debug, Default)]
pub(crate) struct BatchResult {
    /// Groups that did not start, because another attempt has them or uploads are paused, those of a
    /// stalled attempt, and those of a segment compaction that another attempt has preempted.
    pub deferred: Vec<GroupKey>,
    /// The number of jobs that started and did not complete.
    pub failed_count: usize,
    /// The first failure of a copy or of an entry.
    pub error: Option<Error>,
}

impl BatchResult {
    pub fn is_empty(&self) -> bool {
        self.deferred.is_empty() && self.failed_count == 0
    }
}

/// The progress of an [`Action::Copy`].
enum CopyEvent {
    /// All its transfers have started, and there is room for a further one.
    Started,
    Finished(CopyReport),
}

/// Runs each step from `steps` as soon as it arrives, and ends after the last one.
async fn run_copy_steps(
    copier: &Copier<'_>,
    mut steps: mpsc::UnboundedReceiver<(Vec<CopyTask>, Topology)>,
    events: mpsc::UnboundedSender<CopyEvent>,
) {
    let events = &events;
    let run_step = |(tasks, topology)| async move {
        let report_start = async {
            drop(copier.admit_transfer(&[]).await);
            let _ = events.send(CopyEvent::Started);
        };
        let (report, ()) = futures::join!(copier.copy_payloads(tasks, &topology), report_start);
        let _ = events.send(CopyEvent::Finished(report));
    };
    stream::poll_fn(|context| steps.poll_recv(context)).for_each_concurrent(None, run_step).await;
}

/// Divides `jobs` into attempts.
pub(crate) fn plan_batches(jobs: Vec<Job>) -> impl Iterator<Item = Vec<Job>> {
    // Jobs without an upload must not wait for one, or fail because the archive is full.
    let (uploads, mut others): (Vec<_>, Vec<_>) = jobs.into_iter().partition(Job::needs_upload);
    // The read-backs of one pack then share their GETs and their checks.
    others.sort_by_key(|job| job.first_source.filter(|_| job.read_back_bytes > 0));
    split_into_batches(others).into_iter().chain(split_into_batches(uploads))
}

/// Whether `batch`, which is from [`plan_batches`], reads packs back and uploads none.
pub(crate) fn is_read_back_batch(batch: &[Job]) -> bool {
    batch.iter().any(|job| job.read_back_bytes > 0 && !job.needs_upload())
}

/// Runs the migration attempts of one led shard.
#[derive(Clone)]
pub(crate) struct AttemptRunner {
    pub engine: Arc<Engine>,
    pub uploader: Arc<Uploader>,
}

impl AttemptRunner {
    pub fn new(engine: Arc<Engine>, uploader: Arc<Uploader>) -> Self {
        Self { engine, uploader }
    }

    /// Runs `jobs`, which have one purpose and distinct groups, in up to `concurrency` attempts. Those that
    /// only read back have their own limit.
    pub(crate) async fn run_jobs(&self, jobs: Vec<Job>, concurrency: usize) -> BatchResult {
        let (read_backs, others): (Vec<_>, Vec<_>) =
            plan_batches(jobs).partition(|batch| is_read_back_batch(batch));
        let run_batches = |batches: Vec<Vec<Job>>, concurrency| {
            stream::iter(batches).map(|batch| self.run_batch(batch)).buffer_unordered(concurrency)
        };
        let mut results = stream::select(
            run_batches(read_backs, READ_BACK_CONCURRENCY),
            run_batches(others, concurrency),
        );
        let mut total = BatchResult::default();
        while let Some(remainder) = results.next().await {
            total.deferred.extend(remainder.deferred);
            total.failed_count += remainder.failed_count;
            total.error = total.error.or(remainder.error);
        }
        total
    }

    /// Runs `jobs`, which have one purpose and distinct groups, in one attempt.
    pub(crate) async fn run_batch(&self, jobs: Vec<Job>) -> BatchResult {
        self.run_batch_in_slot(jobs, None).await
    }

    /// As [`Self::run_batch`]. It holds `copy_slot` until the attempt has sent a pack or has ended.
    pub(crate) async fn run_batch_in_slot(
        &self,
        mut jobs: Vec<Job>,
        copy_slot: Option<OwnedSemaphorePermit>,
    ) -> BatchResult {
        let mut deferred = Vec::new();
        let Some(guard) = self.claim_groups(&mut jobs, &mut deferred) else {
            return BatchResult { deferred, ..BatchResult::default() };
        };
        let (runner, batch, groups) = (self.clone(), guard.batch.clone(), guard.groups.clone());
        let mut attempt = runner.run_claimed_batch(jobs, guard, copy_slot).boxed();
        let mut remainder = tokio::select! {
            biased;
            remainder = &mut attempt => remainder,
            slot = self.engine.stored_packs.wait_for_stall(|| batch.epoch.get().copied()) => {
                let attempt = self.engine.migrator.stage_times.record_call(attempt);
                self.engine.tasks.spawn_background(async move { drop((attempt.await, slot)) });
                BatchResult { deferred: groups, ..BatchResult::default() }
            }
        };
        remainder.deferred.extend(deferred);
        remainder
    }

    async fn run_claimed_batch(
        self,
        jobs: Vec<Job>,
        mut guard: ClaimGuard,
        copy_slot: Option<OwnedSemaphorePermit>,
    ) -> BatchResult {
        let error = self.run_attempt(jobs, &mut guard, copy_slot).await.unwrap_or_else(Some);
        let mut deferred = Vec::new();
        if guard.batch.purpose == Purpose::SegmentCompaction {
            // The repair that has fenced a compaction may be waiting for the space that it frees.
            let claims = self.engine.claims.lock();
            deferred.extend(guard.groups.iter().filter(|g| !guard.has_claim(&claims, g)).cloned());
        }
        BatchResult { deferred, failed_count: guard.groups.len() - guard.completed_count, error }
    }

    /// Moves the groups of the `jobs` that cannot start to `deferred`. `None` if no job remains.
    fn claim_groups(
        &self,
        jobs: &mut Vec<Job>,
        deferred: &mut Vec<GroupKey>,
    ) -> Option<ClaimGuard> {
        let are_uploads_paused = self.engine.upload_backoff.is_active();
        let mut claims = self.engine.claims.lock();
        let can_preempt = |job: &Job, running: &Batch| {
            let is_preemptible = |epoch: &Epoch| self.engine.stored_packs.is_preemptible(*epoch);
            job.purpose.preempts(running.purpose)
                || !job.needs_upload() && running.epoch.get().is_some_and(is_preemptible)
        };
        let is_blocked = |job: &mut Job| {
            claims.groups.get(&job.group).is_some_and(|running| !can_preempt(job, running))
                || (matches!(job.purpose, Purpose::Move | Purpose::Promotion)
                    && claims.reserved_groups.contains(&job.group))
                || (are_uploads_paused && job.needs_upload() && job.purpose != Purpose::Move)
        };
        deferred.extend(jobs.extract_if(.., is_blocked).map(|job| job.group));
        let batch = Arc::new(Batch { purpose: jobs.first()?.purpose, epoch: OnceLock::new() });
        claims.groups.extend(jobs.iter().map(|job| (job.group.clone(), batch.clone())));
        let groups = jobs.iter().map(|job| job.group.clone()).collect();
        Some(ClaimGuard { engine: self.engine.clone(), batch, groups, completed_count: 0 })
    }

    /// Returns the first failure of a copy. Housekeeping closes the attempt afterwards.
    async fn run_attempt(
        &self,
        jobs: Vec<Job>,
        guard: &mut ClaimGuard,
        copy_slot: Option<OwnedSemaphorePermit>,
    ) -> Result<Option<Error>> {
        let purpose = jobs[0].purpose;
        self.reach_step(purpose, "before", "begin").await;
        let epoch = match self.propose_entry(Command::BeginMigration(guard.groups.clone())).await? {
            Outcome::Began(epoch) => epoch,
            other => {
                return Err(Error::internal(format!("BeginMigration had the outcome {other:?}")));
            }
        };
        self.engine.claims.lock().epochs.insert(epoch);
        guard.batch.epoch.get_or_init(|| epoch);
        self.reach_step(purpose, "after", "begin").await;
        let demotions = jobs.iter().filter(|job| job.target == Some(DurableTier::Archive));
        let demoted_groups: Vec<GroupKey> = demotions.map(|job| job.group.clone()).collect();
        let mut attempt = Attempt::new(epoch, jobs);
        let copier = Copier::new(self, epoch, purpose, copy_slot);
        let (step_sender, steps) = mpsc::unbounded_channel();
        let (event_sender, events) = mpsc::unbounded_channel();
        // After a failure, the running copies still end, so that none leaves a request unanswered.
        let (result, ()) = futures::join!(
            self.run_actions(&mut attempt, &copier, step_sender, events),
            run_copy_steps(&copier, steps, event_sender)
        );
        result?;
        for (group, outcome) in attempt.list_outcomes() {
            match outcome {
                JobOutcome::Completed => guard.completed_count += 1,
                _ => tracing::debug!(?group, ?purpose, ?outcome, "a migration did not complete"),
            }
        }
        self.evict_archived_groups(&demoted_groups)?;
        Ok(copier.finish())
    }

    /// Performs the actions of `attempt`. It sends its copies to `steps`, which reports to `events`.
    async fn run_actions(
        &self,
        attempt: &mut Attempt,
        copier: &Copier<'_>,
        steps: mpsc::UnboundedSender<(Vec<CopyTask>, Topology)>,
        mut events: mpsc::UnboundedReceiver<CopyEvent>,
    ) -> Result<()> {
        let purpose = copier.purpose;
        loop {
            attempt.record_touches(|group| self.engine.touches.pending.contains(group));
            let (action, topology) = {
                let view = self.engine.take_view()?;
                let action = attempt.plan_step(&view.rows, &view.get_context());
                (self.engine.member.check_index(action)?, view.topology)
            };
            if matches!(action, Action::Relocate(_) | Action::Finish) {
                copier.finish_uploads().await?;
            }
            match action {
                Action::Copy(tasks) => {
                    let tasks = self.locate_tasks(tasks).await?;
                    steps.send((tasks, topology)).expect("the receiver outlives the sender");
                    self.wait_for_copies(attempt, copier, &mut events).await;
                }
                Action::Wait => self.wait_for_copies(attempt, copier, &mut events).await,
                Action::Relocate(entry) => {
                    let step = attempt.name_proposed_entry();
                    if is_planted(Bug::EarlyRelease) {
                        delete_vacated_segments(&self.engine.migrator, &self.engine.shard, &entry)
                            .await;
                    }
                    let entry_size = (&entry).into();
                    self.reach_step(purpose, "before", step).await;
                    match self.propose_entry(Command::Relocate(entry)).await? {
                        Outcome::Relocated(results) => attempt.record_relocation(results),
                        other => {
                            return Err(Error::internal(format!(
                                "Relocate had the outcome {other:?}"
                            )));
                        }
                    }
                    self.reach_step(purpose, "after", step).await;
                    self.engine.pace_entry(purpose, entry_size).await;
                }
                Action::Yield => self.engine.pace_step(purpose).await,
                Action::Finish => return Ok(()),
            }
        }
    }

    /// Returns when a running copy of `attempt` has finished, or a further one may start.
    async fn wait_for_copies(
        &self,
        attempt: &mut Attempt,
        copier: &Copier<'_>,
        events: &mut mpsc::UnboundedReceiver<CopyEvent>,
    ) {
        loop {
            match events.recv().await.expect("each step reports its end") {
                // A stalled attempt stores no further pack.
                CopyEvent::Started if self.engine.stored_packs.is_stalled(copier.epoch) => {}
                CopyEvent::Started if attempt.try_overlap_copies() => return,
                CopyEvent::Started => {}
                CopyEvent::Finished(report) => {
                    attempt.record_copies(report);
                    return self.reach_step(copier.purpose, "after", "copy").await;
                }
            }
        }
    }

    fn reach_step(
        &self,
        purpose: Purpose,
        side: &str,
        step: &str,
    ) -> impl Future<Output = ()> + use<> {
        reach_failpoint(self.engine.member.id, format_args!("{purpose:?}.{side}_{step}"))
    }

    async fn propose_entry(&self, command: Command) -> Result<Outcome> {
        let _timer = begin_stage(Stage::Replicate);
        self.engine.shard.propose(&command).await
    }

    /// Drops those of `groups` from DRAM whose serving tier is now the archive.
    fn evict_archived_groups(&self, groups: &[GroupKey]) -> Result<()> {
        let rows = self.engine.shard.take_snapshot().rows;
        for group in groups.iter().filter(|group| self.engine.store.dram.is_resident(group)) {
            let record = self.engine.get_group(&rows, group)?;
            if record.is_some_and(|record| record.placement.tier == DurableTier::Archive) {
                self.engine.store.dram.evict_group(group);
            }
        }
        Ok(())
    }
}
