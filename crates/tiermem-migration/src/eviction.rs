//! Eviction: uploads payloads and drops local copies early while the holders are nearly full.
//! `tiermem_placement::eviction` decides, and this module scans the groups and runs the jobs.

mod backfill;
mod missed_target;
mod node_space;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tiermem_placement::eviction::{
    EvictionClass, EvictionPlan, EvictionSurvey, MIN_EVICTION_UTILIZATION, Utilization,
    plan_early_upload,
};
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::{Job, PACK_BYTES};
use tiermem_proto::{GroupKey, Result};
use tiermem_shard::GroupRecord;
use tokio::time::Instant;

use self::missed_target::MissedTargetMonitor;
pub(crate) use self::node_space::NodeSpace;
use crate::attempt::AttemptRunner;
use crate::engine::{Engine, RETRY_DELAY, STEP_GROUP_COUNT, TICK};
use crate::job_limits::{JobLimits, MAINTENANCE_CONCURRENCY};
use crate::view::View;

const JOB_LIMITS: JobLimits = JobLimits { bytes: 12 * PACK_BYTES, job_count: 4096 };
/// The other shards of the holders get this long to evict their shares, before this one evicts again.
const EVICTION_INTERVAL: Duration = Duration::from_secs(8);
/// After a scan that has freed nothing, eviction pauses for this multiple of its duration.
const SCAN_PAUSE_FACTOR: u32 = 20;
/// How often the job of a group is planned again while another migration has the group.
const MAX_DEFERRAL_COUNT: usize = 5;

type IndexResult<T> = tiermem_storage::Result<T>;

/// What eviction keeps between its runs.
struct EvictionState {
    monitor: MissedTargetMonitor,
    /// Since when the holders have had data to evict.
    excess_start_time: Option<Instant>,
    /// The earliest time of the next survey, and the class that the previous, empty one covered.
    survey_pause: Option<(Instant, EvictionClass)>,
}

/// Frees NVMe space of one led shard under disk pressure.
pub(crate) struct Evictor {
    engine: Arc<Engine>,
    attempt_runner: Arc<AttemptRunner>,
    state: tokio::sync::Mutex<Option<EvictionState>>,
}

impl Evictor {
    pub fn new(engine: Arc<Engine>, attempt_runner: Arc<AttemptRunner>) -> Self {
        Self { state: Default::default(), engine, attempt_runner }
    }

    pub(crate) async fn reconcile_space(&self) -> Result<TaskReport> {
        let mut state = self.state.lock().await;
        let state = state.get_or_insert_with(|| EvictionState {
            monitor: MissedTargetMonitor::new(
                self.engine.member.warnings.clone(),
                self.engine.shard.id,
            ),
            excess_start_time: None,
            survey_pause: None,
        });
        let view = self.engine.take_view()?;
        state.monitor.update_warning(&self.engine, &view)?;
        if view.utilization < MIN_EVICTION_UTILIZATION || !view.policy.is_archive_durable() {
            state.excess_start_time = None;
            return Ok(TaskReport::DONE.run_after(state.monitor.needs_update().then_some(TICK)));
        }
        drop(view);
        // The eviction comes first, so that all shards see the excess and take their shares of it.
        self.evict_data(state).await?;
        if self.estimate_utilization()?.needs_upload()
            && self.engine.get_shard_record()?.usage.fresh_bytes > 0
        {
            let plan_job = |view: &View, group: &_, record: &_| {
                plan_early_upload(&view.rows, group, record, &view.get_context())
            };
            self.migrate_groups(plan_job, false).await?;
        }
        // The other shards of the holders change the estimate without an event for this one.
        Ok(TaskReport::DONE.run_after(RETRY_DELAY))
    }

    fn estimate_utilization(&self) -> Result<Utilization> {
        let can_upload = !self.engine.upload_backoff.is_active();
        self.engine.migrator.space.estimate_utilization(
            &self.engine.store,
            &self.engine.take_view()?,
            can_upload,
        )
    }

    /// Evicts the share of this shard in the excess of its holders, if there is one.
    async fn evict_data(&self, state: &mut EvictionState) -> Result<()> {
        let is_due = |class: &EvictionClass| {
            state
                .survey_pause
                .is_none_or(|(time, surveyed)| time <= Instant::now() || surveyed < *class)
        };
        let (utilization, start_time) = (self.estimate_utilization()?, Instant::now());
        let excess_start_time = state.excess_start_time.unwrap_or(start_time);
        let class = utilization.select_eviction_class(start_time - excess_start_time);
        state.excess_start_time = class.map(|_| excess_start_time);
        let Some(class) = class.filter(is_due) else { return Ok(()) };
        let plan = self.survey_groups(class, utilization.uploaded).await?;
        let pause = RETRY_DELAY.max(start_time.elapsed() * SCAN_PAUSE_FACTOR);
        state.survey_pause = Some((Instant::now() + pause, class));
        let Some(mut plan) = plan else { return Ok(()) };
        tracing::debug!(shard = %self.engine.shard.id, ?class, ?utilization, "eviction evicts data");
        let initial_bytes = self.engine.take_view()?.local_bytes;
        let plan_job = |view: &View, group: &_, record: &_| {
            plan.plan_job(&view.rows, group, record, &view.get_context())
        };
        state.monitor.record_eviction();
        if !self.migrate_groups(plan_job, true).await? {
            return Ok(());
        }
        state.survey_pause = None;
        let (end_time, final_bytes) = (Instant::now(), self.engine.take_view()?.local_bytes);
        while end_time.elapsed() < EVICTION_INTERVAL {
            tokio::time::sleep(TICK).await;
            // Writers may take the space as fast as it returns.
            let is_refilled =
                self.engine.take_view()?.local_bytes > final_bytes.midpoint(initial_bytes);
            let is_harmless = self.estimate_utilization()?.select_eviction_class(Duration::MAX)
                <= Some(EvictionClass::Probation);
            if is_refilled || is_harmless {
                break;
            }
        }
        Ok(())
    }

    async fn survey_groups(
        &self,
        class: EvictionClass,
        utilization: f64,
    ) -> Result<Option<EvictionPlan>> {
        let can_upload = !self.engine.upload_backoff.is_active();
        let mut survey =
            EvictionSurvey::new(class, can_upload, &self.engine.take_view()?.get_context());
        let mut cursor = None;
        loop {
            let view = self.engine.take_view()?;
            for step in self.engine.read_group_page(&view, &mut cursor)?.chunks(STEP_GROUP_COUNT) {
                for (group, record) in step {
                    self.engine.member.check_index(survey.add_group(
                        &view.rows,
                        group,
                        record,
                        &view.get_context(),
                    ))?;
                }
                tokio::task::yield_now().await;
            }
            if cursor.is_none() {
                return Ok(survey.finish(utilization));
            }
        }
    }

    /// Runs the jobs that `plan_job` returns for the groups of the shard. With `repeats`, a group gets
    /// further jobs until it needs none. Returns whether a job has completed.
    async fn migrate_groups(
        &self,
        mut plan_job: impl FnMut(&View, &GroupKey, &GroupRecord) -> IndexResult<Option<Job>>,
        repeats: bool,
    ) -> Result<bool> {
        let (mut cursor, mut jobs, mut has_completed_job) = (None, Vec::new(), false);
        loop {
            let view = self.engine.take_view()?;
            for step in self.engine.read_group_page(&view, &mut cursor)?.chunks(STEP_GROUP_COUNT) {
                for (group, record) in step {
                    jobs.extend(self.engine.member.check_index(plan_job(&view, group, record))?);
                }
                tokio::task::yield_now().await;
            }
            drop(view);
            if cursor.is_none() || JOB_LIMITS.are_reached(&jobs) {
                has_completed_job |= self
                    .run_eviction_jobs(std::mem::take(&mut jobs), &mut plan_job, repeats)
                    .await?;
            }
            if cursor.is_none() {
                return Ok(has_completed_job);
            }
        }
    }

    /// Runs `jobs`, and plans them again for the groups that were busy, or with `repeats` for all.
    async fn run_eviction_jobs(
        &self,
        mut jobs: Vec<Job>,
        plan_job: &mut impl FnMut(&View, &GroupKey, &GroupRecord) -> IndexResult<Option<Job>>,
        repeats: bool,
    ) -> Result<bool> {
        let (mut has_completed_job, mut deferral_count) = (false, 0);
        while !jobs.is_empty() && deferral_count <= MAX_DEFERRAL_COUNT {
            let mut groups: BTreeSet<_> = jobs.iter().map(|job| job.group.clone()).collect();
            let remainder = self
                .attempt_runner
                .run_jobs(std::mem::take(&mut jobs), MAINTENANCE_CONCURRENCY)
                .await;
            let has_progress = groups.len() > remainder.failed_count + remainder.deferred.len();
            has_completed_job |= has_progress;
            if !repeats || remainder.failed_count > 0 {
                groups = remainder.deferred.into_iter().collect();
            }
            if !has_progress && !groups.is_empty() {
                deferral_count += 1;
                tokio::time::sleep(TICK).await;
            }
            let view = self.engine.take_view()?;
            for group in groups {
                if let Some(record) = self.engine.get_group(&view.rows, &group)? {
                    jobs.extend(self.engine.member.check_index(plan_job(&view, &group, &record))?);
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(has_completed_job)
    }
}
