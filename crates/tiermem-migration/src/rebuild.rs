//! Rebuilds the warm copies of an unresponsive node from the archive, long before the node counts
//! as down.
//!
//! Such a copy exists only for latency, and reads miss their target until it is replaced. A node
//! that was only restarting costs some GETs and loses no redundancy: the old copy is dropped after
//! the new one is durable, and the work stops when the node answers again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_placement::Job;
use tiermem_placement::planner::Topology;
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::space::Pressure;
use tiermem_proto::{GroupKey, NodeId, Result};
use tiermem_shard::GroupRecord;
use tiermem_storage::index::IndexRead;
use tokio::time::Instant;

use crate::engine::{Engine, RETRY_DELAY};
use crate::job_limits::{JobLimits, LOSS_CONCURRENCY};
use crate::view::View;

/// `cluster.failure_timeout` over the inactivity after which the rebuild starts.
const FAILURE_TIMEOUT_DIVISOR: u32 = 6;

type PlanJob =
    fn(&dyn IndexRead, &GroupKey, &GroupRecord, &Topology) -> tiermem_storage::Result<Option<Job>>;

/// The unresponsive nodes whose warm copies have been rebuilt.
pub(crate) type RebuiltNodes = BTreeSet<NodeId>;

/// The time at which each unresponsive holder was first found so.
#[derive(Default)]
pub(crate) struct InactivityTimes(Mutex<BTreeMap<NodeId, Instant>>);

impl InactivityTimes {
    /// Records which nodes are `unresponsive` now, and returns those that count as unresponsive.
    pub fn update_nodes(
        &self,
        unresponsive: BTreeSet<NodeId>,
        failure_timeout: Duration,
    ) -> BTreeSet<NodeId> {
        let (mut times, delay) = (self.0.lock(), failure_timeout / FAILURE_TIMEOUT_DIVISOR);
        times.retain(|node, _| unresponsive.contains(node));
        let is_unresponsive =
            |node: &NodeId| times.entry(*node).or_insert_with(Instant::now).elapsed() >= delay;
        unresponsive.into_iter().filter(is_unresponsive).collect()
    }
}

impl Engine {
    pub(crate) async fn rebuild_warm_copies(
        &self,
        blocked_fingerprint: Option<u64>,
    ) -> Result<TaskReport> {
        let mut rebuilt_nodes = self.task_states.rebuild.lock().await;
        let (mut report, unresponsive) = self
            .take_view()
            .map(|view| (self.report_remaining_work(&view, ()), view.topology.unresponsive))?;
        rebuilt_nodes.retain(|node| unresponsive.contains(node));
        let may_continue = |view: &View| !view.topology.unresponsive.is_empty();
        let is_blocked = blocked_fingerprint.map(TaskReport::blocked) == Some(report);
        if unresponsive == *rebuilt_nodes
            || !is_blocked && self.rebuild_from_archive(may_continue).await?
        {
            (*rebuilt_nodes, report) = (unresponsive.clone(), TaskReport::DONE);
        }
        Ok(report.run_after(self.get_inactivity_check_delay(&unresponsive)))
    }

    /// The inactivity of a holder reaches its limit without an event, so a task polls while one is
    /// not among the `unresponsive` nodes of its last view.
    pub(crate) fn get_inactivity_check_delay(
        &self,
        unresponsive: &BTreeSet<NodeId>,
    ) -> Option<Duration> {
        let times = self.inactivity_times.0.lock();
        times.keys().any(|node| !unresponsive.contains(node)).then_some(RETRY_DELAY / 2)
    }

    /// Rebuilds the warm copies of unresponsive and lost nodes while `may_continue` and space
    /// allows. Returns whether all jobs have completed.
    pub(crate) async fn rebuild_from_archive(
        &self,
        may_continue: impl Fn(&View) -> bool,
    ) -> Result<bool> {
        let may_continue = |view: &View| {
            // Without a durable archive, nothing can free the space of the new copies.
            let limit =
                if view.policy.is_archive_durable() { Pressure::High } else { Pressure::Elevated };
            may_continue(view) && view.get_pressure() < limit
        };
        // A node that is only slow still serves its copies, so their rebuild is less urgent.
        let Topology { unresponsive, eligible, .. } = self.take_view()?.topology;
        let is_only_slow = !unresponsive.is_empty() && unresponsive.is_subset(&eligible);
        let concurrency = if is_only_slow { 1 } else { LOSS_CONCURRENCY };
        self.scan_groups(may_continue, Job::plan_rebuild, concurrency).await
    }

    /// Runs the job that `plan_job` returns for each group, while `may_continue`. Returns whether all
    /// jobs have completed.
    pub(crate) async fn scan_groups(
        &self,
        may_continue: impl Fn(&View) -> bool,
        plan_job: PlanJob,
        concurrency: usize,
    ) -> Result<bool> {
        let (mut cursor, mut jobs, mut is_complete) = (None, Vec::<Job>::new(), true);
        loop {
            let view = self.take_view()?;
            if !may_continue(&view) {
                return Ok(false);
            }
            for (group, record) in self.read_group_page(&view, &mut cursor)? {
                let job = plan_job(&view.rows, &group, &record, &view.topology);
                jobs.extend(self.member.check_index(job)?);
            }
            drop(view);
            if cursor.is_none() || JobLimits::REPAIR.are_reached(&jobs) {
                is_complete &=
                    self.run_jobs(std::mem::take(&mut jobs), concurrency).await.is_empty();
            }
            if cursor.is_none() {
                return Ok(is_complete);
            }
            self.store.segments.scheduler().acquire_cpu_step().await;
            tokio::task::yield_now().await;
        }
    }
}
