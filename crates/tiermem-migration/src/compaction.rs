//! Moves live payloads out of files, for the compaction of segments and packs and for erasure.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::space::Pressure;
use tiermem_placement::{Job, Purpose, Scope};
use tiermem_proto::{FileId, GroupKey, Result};
use tiermem_shard::query;
use tokio::time::Instant;

use crate::attempt::{AttemptRunner, BatchResult};
use crate::engine::{Engine, STEP_GROUP_COUNT, TICK};
use crate::job_limits::MAINTENANCE_CONCURRENCY;
use crate::queue::GroupQueue;
use crate::repair::Repairer;

/// A move does not finish while a lost copy has no source, and erasure must not wait for that.
const MOVE_WAIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Empties the segments and packs of one led shard.
pub(crate) struct Compactor {
    engine: Arc<Engine>,
    attempt_runner: Arc<AttemptRunner>,
    repairer: Arc<Repairer>,
    /// The time since which each segment compaction has found a running move of a replica.
    move_wait_start_time: Mutex<Option<Instant>>,
}

impl Compactor {
    pub fn new(
        engine: Arc<Engine>,
        attempt_runner: Arc<AttemptRunner>,
        repairer: Arc<Repairer>,
    ) -> Self {
        Self { move_wait_start_time: Default::default(), engine, attempt_runner, repairer }
    }

    pub(crate) async fn compact_queued_segments(&self) -> Result<TaskReport> {
        self.compact_queued_files(&self.engine.compactions, &mut BTreeSet::new()).await
    }

    /// During an urgent or forced erasure, it reserves the groups that were busy until the end of the next run.
    pub(crate) async fn rewrite_queued_packs(&self) -> Result<TaskReport> {
        let mut busy_groups = BTreeSet::new();
        let result = self.compact_queued_files(&self.engine.pack_rewrites, &mut busy_groups).await;
        let erasure = &self.engine.store.erasure;
        if !erasure.is_urgent() && !erasure.has_open_call() {
            busy_groups.clear();
        }
        self.engine.claims.lock().reserved_groups = busy_groups;
        result
    }

    /// Adds the groups that return to `queue` to `busy_groups`.
    async fn compact_queued_files(
        &self,
        queue: &GroupQueue<BTreeSet<FileId>>,
        busy_groups: &mut BTreeSet<GroupKey>,
    ) -> Result<TaskReport> {
        // The requests of one round share attempts.
        tokio::time::sleep(TICK).await;
        let has_space =
            || self.engine.take_view().is_ok_and(|view| view.get_pressure() == Pressure::Low);
        if self.should_defer_compaction() && has_space() {
            return Ok(TaskReport::DONE.run_after(Duration::ZERO));
        }
        let requests: BTreeMap<_, _> = queue.take_all().into_iter().collect();
        for group in self.compact_files(&requests, Purpose::SegmentCompaction).await?.deferred {
            // After a failed upload, erasure repeats its requests for packs, and sends fewer at once if
            // the archive is full. A group that is only busy stays queued, because it may rarely be idle.
            let can_upload = !self.engine.upload_backoff.is_active();
            for file in requests[&group].iter().filter(|file| can_upload || file.pack().is_none()) {
                queue.update(group.clone(), |files| files.extend([file]));
                busy_groups.insert(group.clone());
            }
        }
        Ok(TaskReport::DONE)
    }

    /// The move of a replica would fence a compaction, and copy the same payloads again.
    fn should_defer_compaction(&self) -> bool {
        let mut start_time = self.move_wait_start_time.lock();
        *start_time =
            self.repairer.is_moving_copies().then(|| start_time.unwrap_or_else(Instant::now));
        start_time.is_some_and(|time| time.elapsed() < MOVE_WAIT_TIMEOUT)
    }

    /// Moves the copies of each group out of its files.
    pub(crate) async fn compact_files(
        &self,
        requests: &BTreeMap<GroupKey, BTreeSet<FileId>>,
        purpose: Purpose,
    ) -> Result<BatchResult> {
        let (requests, mut jobs) = (requests.iter().collect::<Vec<_>>(), Vec::new());
        let mut file_scopes: BTreeMap<FileId, Option<Scope>> = BTreeMap::new();
        for page in requests.chunks(STEP_GROUP_COUNT) {
            let view = self.engine.take_view()?;
            for (group, files) in page {
                for file in *files {
                    if !file_scopes.contains_key(file) {
                        let record =
                            self.engine.member.check_index(query::get_file(&view.rows, *file))?;
                        file_scopes.insert(*file, record.map(|record| Scope::new(*file, &record)));
                    }
                }
                let mut scopes = files.iter().filter_map(|file| file_scopes[file].as_ref());
                let Some(mut scope) = scopes.next().cloned() else { continue };
                scopes.for_each(|other| scope.merge(other));
                let Some(record) = self.engine.get_group(&view.rows, group)? else { continue };
                let job = Job::plan_maintenance(
                    &view.rows,
                    group,
                    &record,
                    purpose,
                    scope,
                    &view.topology,
                );
                jobs.extend(self.engine.member.check_index(job)?);
            }
            drop(view);
            self.engine.pace_step(purpose).await;
        }
        Ok(self.attempt_runner.run_jobs(jobs, MAINTENANCE_CONCURRENCY).await)
    }
}
