//! Space relief: uploads payloads and drops local copies early while the holders are nearly full.

mod missed_target;

use std::collections::BTreeSet;
use std::time::Duration;

use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::space::{Pressure, count_local_bytes, plan_relief};
use tiermem_proto::{Result, SegmentId};
use tiermem_shard::query;
use tokio::time::Instant;

use self::missed_target::MissedTargetMonitor;
use crate::engine::{Engine, RETRY_DELAY, TICK};
use crate::job_limits::MAINTENANCE_CONCURRENCY;
use crate::view::View;

/// Space relief takes the coldest groups of each sample of this size.
const RELIEF_SAMPLE_COUNT: usize = 4096;
/// Dropped copies free their space only after the holders have compacted their segments.
const RECLAIM_DELAY: Duration = Duration::from_secs(8);
/// Relief counts garbage as free space unless the node has deleted none for this long.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(20);
/// An estimate of the segment bytes for each live byte after compaction.
const SEGMENT_EXPANSION: f64 = 1.1;

/// What space relief keeps between its runs.
pub(crate) struct ReliefState {
    /// The segments of this node at the last run, if space was short in it.
    previous_segments: Option<BTreeSet<SegmentId>>,
    /// When space last was sufficient, or this node last deleted a segment.
    progress_time: Instant,
    monitor: MissedTargetMonitor,
}

impl Engine {
    pub(crate) async fn reconcile_space(&self) -> Result<TaskReport> {
        let mut state = self.task_states.relief.lock().await;
        let ReliefState { previous_segments, progress_time, monitor } =
            state.get_or_insert_with(|| ReliefState {
                previous_segments: None,
                progress_time: Instant::now(),
                monitor: MissedTargetMonitor::new(self.member.warnings.clone(), self.shard.id),
            });
        let pressure = self.take_view().and_then(|view| {
            monitor.update_warning(self, &view)?;
            Ok(view.get_pressure())
        });
        if pressure? < Pressure::High {
            *previous_segments = None;
            return Ok(TaskReport::DONE.run_after(monitor.needs_update().then_some(TICK)));
        }
        // A writer may refill the space at once, so the used bytes do not show a deletion.
        let summaries = self.store.segments.list_segments();
        let segments: BTreeSet<SegmentId> = summaries.iter().map(|summary| summary.id).collect();
        if previous_segments.as_ref().is_none_or(|previous| !previous.is_subset(&segments)) {
            *progress_time = Instant::now();
        }
        *previous_segments = Some(segments);
        let result = self.relieve_space(progress_time.elapsed() < RECLAIM_TIMEOUT).await;
        match result {
            Ok(false) => tokio::time::sleep(RETRY_DELAY).await,
            _ => monitor.record_eviction(),
        }
        result.map(|_| TaskReport::DONE.run_after(Duration::ZERO))
    }

    /// The utilization of an average holder after compaction. It is relative to the capacity of this
    /// node, because its used bytes differ from those of its peers while they delete segments.
    fn estimate_live_utilization(&self) -> Result<f64> {
        let mut live_bytes = 0;
        for shard in self.replicas.list_data_shards() {
            let snapshot = shard.take_snapshot();
            let usage = self.member.check_index(query::get_shard(&snapshot.rows))?.usage;
            live_bytes += count_local_bytes(usage, self.policy.lock().warm_copy_count())
                / snapshot.applied.membership.members.len().max(1) as u64;
        }
        let capacity_bytes =
            self.store.segments.used_bytes() + self.store.segments.available_bytes();
        Ok(live_bytes as f64 * SEGMENT_EXPANSION / capacity_bytes.max(1) as f64)
    }

    /// Frees the excess share of all groups, then waits for the space to return, so that the delay
    /// of the holders causes no second round. While the node `is_reclaiming`, garbage is no excess:
    /// that of a backfill would otherwise send the groups of other users to the archive.
    async fn relieve_space(&self, is_reclaiming: bool) -> Result<bool> {
        let View { utilization, local_bytes: initial_bytes, .. } = self.take_view()?;
        let utilization =
            utilization.min(if is_reclaiming { self.estimate_live_utilization()? } else { 1.0 });
        let (mut cursor, mut sample, mut has_freed_space) = (None, Vec::new(), false);
        loop {
            let view = self.take_view()?;
            sample.extend(self.read_group_page(&view, &mut cursor)?);
            let mut jobs = Vec::new();
            if cursor.is_none() || sample.len() >= RELIEF_SAMPLE_COUNT {
                let (groups, context) = (std::mem::take(&mut sample), view.get_context());
                let can_upload = !self.upload_backoff.is_active();
                let planned = plan_relief(&view.rows, groups, utilization, can_upload, &context);
                jobs = self.member.check_index(planned)?;
            }
            drop(view);
            let job_count = jobs.len();
            let remainder = self.run_jobs(jobs, MAINTENANCE_CONCURRENCY).await;
            has_freed_space |= job_count > remainder.failed_count + remainder.deferred.len();
            if cursor.is_none() {
                break;
            }
            tokio::task::yield_now().await;
        }
        let (relief_time, relieved_bytes) = (Instant::now(), self.take_view()?.local_bytes);
        while has_freed_space && relief_time.elapsed() < RECLAIM_DELAY {
            tokio::time::sleep(TICK).await;
            let view = self.take_view()?;
            // Writers may take the space as fast as it returns.
            let is_refilled = view.local_bytes > relieved_bytes.midpoint(initial_bytes);
            if view.get_pressure() < Pressure::High || is_refilled {
                break;
            }
        }
        Ok(has_freed_space)
    }
}
