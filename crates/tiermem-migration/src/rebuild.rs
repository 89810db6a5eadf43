//! Rebuilds the warm copies of an unresponsive node from the archive, long before the node counts
//! as down.
//!
//! Such a copy exists only for latency, and reads miss their target until it is replaced. A node
//! that was only restarting costs some GETs and loses no redundancy: the old copy is dropped after
//! the new one is durable, and the work stops when the node answers again.
//!
//! The rebuild of a zone takes long, and may not fit into the other nodes. It therefore begins with the
//! groups that were used last, and the groups of a namespace that is in use do not wait for it.
//! The other groups are rebuilt in the order of their packs. Both yield to the reads of clients.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_placement::Job;
use tiermem_placement::planner::Topology;
use tiermem_placement::reconciler::{Task, TaskReport};
use tiermem_placement::space::Pressure;
use tiermem_proto::{GroupKey, Location, NodeId, Result};
use tiermem_shard::{GroupRecord, query};
use tiermem_storage::index::IndexRead;
use tiermem_storage::pack::RequestClass;
use tokio::time::Instant;

use crate::attempt::AttemptRunner;
use crate::engine::{Engine, PAGE_LENGTH, RETRY_DELAY, STEP_GROUP_COUNT};
use crate::job_limits::{JobLimits, LOSS_CONCURRENCY};
use crate::queue::GroupQueue;
use crate::view::View;

/// `cluster.failure_timeout` over the inactivity after which the rebuild starts.
const FAILURE_TIMEOUT_DIVISOR: u32 = 6;

/// The idle times at which the scans of a rebuild begin and end.
const IDLE_TIME_BOUNDS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(86_400), Duration::from_secs(7 * 86_400), Duration::MAX];
/// A scan sorts this many groups by their packs, which takes about 10 MB. A pack is read once for each such
/// run that has one of its groups.
const SORTED_GROUP_COUNT: usize = 1 << 17;
/// Bounds the memory of [`ActiveNamespaces`]. A forgotten namespace is only checked again.
const MAX_ACTIVE_NAMESPACE_COUNT: usize = 1 << 14;

/// The namespaces that have been used during an unfinished rebuild.
#[derive(Default)]
struct ActiveNamespaces {
    is_rebuilding: AtomicBool,
    /// Each key has an empty group name.
    keys: Mutex<BTreeSet<GroupKey>>,
}

/// The unresponsive nodes whose warm copies have been rebuilt.
type RebuiltNodes = BTreeSet<NodeId>;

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

/// Rebuilds and relocates the warm copies of one led shard.
pub(crate) struct WarmCopyManager {
    pub engine: Arc<Engine>,
    attempt_runner: Arc<AttemptRunner>,
    rebuilt_nodes: tokio::sync::Mutex<RebuiltNodes>,
    active_namespaces: ActiveNamespaces,
    /// The namespaces whose warm copies are rebuilt ahead of the others, as keys without a group name.
    namespace_rebuilds: GroupQueue<()>,
}

impl WarmCopyManager {
    pub fn new(engine: Arc<Engine>, attempt_runner: Arc<AttemptRunner>) -> Self {
        Self {
            rebuilt_nodes: Default::default(),
            active_namespaces: Default::default(),
            namespace_rebuilds: GroupQueue::new(&engine.trigger, Task::NamespaceRebuild),
            engine,
            attempt_runner,
        }
    }

    pub(crate) async fn rebuild_warm_copies(
        &self,
        blocked_fingerprint: Option<u64>,
    ) -> Result<TaskReport> {
        let mut rebuilt_nodes = self.rebuilt_nodes.lock().await;
        let (mut report, unresponsive) = self.engine.take_view().map(|view| {
            (self.engine.report_remaining_work(&view, ()), view.topology.unresponsive)
        })?;
        rebuilt_nodes.retain(|node| unresponsive.contains(node));
        let may_continue = |view: &View| !view.topology.unresponsive.is_empty();
        let is_blocked = blocked_fingerprint.map(TaskReport::blocked) == Some(report);
        let active = &self.active_namespaces;
        if !is_blocked {
            active.keys.lock().clear();
        }
        active.is_rebuilding.store(unresponsive != *rebuilt_nodes, Ordering::Relaxed);
        if unresponsive == *rebuilt_nodes
            || !is_blocked && self.rebuild_from_archive(may_continue).await?
        {
            (*rebuilt_nodes, report) = (unresponsive.clone(), TaskReport::DONE);
            active.is_rebuilding.store(false, Ordering::Relaxed);
        }
        Ok(report.run_after(self.get_inactivity_check_delay(&unresponsive)))
    }

    /// Records a read or a commit of `group`. Its user is likely to need the other groups of its namespace.
    pub(crate) fn record_namespace_use(&self, group: &GroupKey) {
        let active = &self.active_namespaces;
        if !active.is_rebuilding.load(Ordering::Relaxed) {
            return;
        }
        let [tenant, namespace, _] = group.decode_names();
        let (key, mut keys) = (GroupKey::new(&tenant, &namespace, ""), active.keys.lock());
        if keys.len() == MAX_ACTIVE_NAMESPACE_COUNT {
            keys.clear();
        }
        if keys.insert(key.clone()) {
            self.namespace_rebuilds.push(key);
        }
    }

    /// A failure needs no retry here, because the scan of all groups follows.
    pub(crate) async fn rebuild_active_namespaces(&self) -> Result<TaskReport> {
        let rebuild_page = |page: Vec<(GroupKey, ())>| async move {
            match self.plan_namespace_rebuilds(&page) {
                Ok(mut jobs) => {
                    jobs.sort_by_key(|job| job.first_source);
                    let rebuild = self.attempt_runner.run_jobs(jobs, LOSS_CONCURRENCY);
                    RequestClass::Repair.run_requests(rebuild).await;
                }
                Err(error) => tracing::debug!(%error, "cannot plan the rebuild of a namespace"),
            }
        };
        self.namespace_rebuilds.drain_pages(STEP_GROUP_COUNT, LOSS_CONCURRENCY, rebuild_page).await;
        Ok(TaskReport::DONE)
    }

    /// Plans the first groups of each of `namespaces`. One with more groups is unlikely to be one user.
    fn plan_namespace_rebuilds(&self, namespaces: &[(GroupKey, ())]) -> Result<Vec<Job>> {
        let (view, mut jobs) = (self.engine.take_view()?, Vec::new());
        // Eviction frees the space of these copies again, but only with a durable archive.
        for (key, ()) in namespaces.iter().take_while(|_| view.policy.is_archive_durable()) {
            let [tenant, namespace, _] = key.decode_names();
            let prefix = GroupKey::encode_prefix(&tenant, &namespace, "");
            let groups = query::list_groups_with_prefix(&view.rows, &prefix, None, PAGE_LENGTH);
            for (group, record) in self.engine.member.check_index(groups)? {
                let job = Job::plan_rebuild(&view.rows, &group, &record, &view.topology);
                jobs.extend(self.engine.member.check_index(job)?);
            }
        }
        Ok(jobs)
    }

    /// The inactivity of a holder reaches its limit without an event, so a task polls while one is
    /// not among the `unresponsive` nodes of its last view.
    pub(crate) fn get_inactivity_check_delay(
        &self,
        unresponsive: &BTreeSet<NodeId>,
    ) -> Option<Duration> {
        let times = self.engine.inactivity_times.0.lock();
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
        let Topology { unresponsive, eligible, .. } = self.engine.take_view()?.topology;
        let is_only_slow = !unresponsive.is_empty() && unresponsive.is_subset(&eligible);
        let concurrency = if is_only_slow { 1 } else { LOSS_CONCURRENCY };
        // The bounds are fixed, and a group that is used meanwhile is planned by the next scan.
        let (start_time, mut is_complete) = (self.engine.member.get_aging_time(), true);
        for bounds in IDLE_TIME_BOUNDS.windows(2) {
            if self.engine.get_shard_record()?.usage.warm_bytes == 0 {
                break;
            }
            let is_included = |record: &GroupRecord| {
                let access_time = record.placement.last_access_time;
                access_time > start_time
                    || (bounds[0]..bounds[1]).contains(&start_time.duration_since(access_time))
            };
            let mut cursor = None;
            loop {
                let Some(groups) =
                    self.list_groups_by_pack(&may_continue, is_included, &mut cursor).await?
                else {
                    return Ok(false);
                };
                let rebuild = self.rebuild_groups(&may_continue, groups, concurrency);
                is_complete &= RequestClass::Rebuild.run_requests(rebuild).await?;
                if cursor.is_none() {
                    break;
                }
            }
        }
        Ok(is_complete)
    }

    /// Lists the next groups after `cursor` that need a rebuild, in the order of their archive copies.
    /// Returns `None` unless it `may_continue`.
    async fn list_groups_by_pack(
        &self,
        may_continue: impl Fn(&View) -> bool,
        is_included: impl Fn(&GroupRecord) -> bool,
        cursor: &mut Option<GroupKey>,
    ) -> Result<Option<Vec<(Option<Location>, GroupKey)>>> {
        let mut groups = Vec::new();
        loop {
            let view = self.engine.take_view()?;
            if !may_continue(&view) {
                return Ok(None);
            }
            for (group, record) in self.engine.read_group_page(&view, cursor)? {
                if is_included(&record) {
                    let job = Job::plan_rebuild(&view.rows, &group, &record, &view.topology);
                    let job = self.engine.member.check_index(job)?;
                    groups.extend(job.map(|job| (job.first_source, group)));
                }
            }
            drop(view);
            if cursor.is_none() || groups.len() >= SORTED_GROUP_COUNT {
                groups.sort_unstable();
                return Ok(Some(groups));
            }
            self.yield_after_page().await;
        }
    }

    /// Rebuilds `groups` in their order, while `may_continue`. It plans each again, because the list may be
    /// minutes old. Returns whether all jobs have completed.
    async fn rebuild_groups(
        &self,
        may_continue: impl Fn(&View) -> bool,
        groups: Vec<(Option<Location>, GroupKey)>,
        concurrency: usize,
    ) -> Result<bool> {
        let (mut pages, mut jobs, mut is_complete) = (groups.chunks(PAGE_LENGTH), Vec::new(), true);
        while let Some(page) = pages.next() {
            let view = self.engine.take_view()?;
            if !may_continue(&view) {
                return Ok(false);
            }
            for (_, group) in page {
                let Some(record) = self.engine.get_group(&view.rows, group)? else { continue };
                let job = Job::plan_rebuild(&view.rows, group, &record, &view.topology);
                jobs.extend(self.engine.member.check_index(job)?);
            }
            drop(view);
            if pages.len() == 0 || JobLimits::REPAIR.are_reached(&jobs) {
                let result = self.attempt_runner.run_jobs(std::mem::take(&mut jobs), concurrency);
                is_complete &= result.await.is_empty();
            }
            self.yield_after_page().await;
        }
        Ok(is_complete)
    }

    async fn yield_after_page(&self) {
        self.engine.store.segments.scheduler().acquire_cpu_step().await;
        tokio::task::yield_now().await;
    }

    /// Runs the job that `plan_job` returns for each group, while `may_continue`. Returns whether all
    /// jobs have completed.
    pub(crate) async fn scan_groups(
        &self,
        may_continue: impl Fn(&View) -> bool,
        plan_job: impl Fn(
            &dyn IndexRead,
            &GroupKey,
            &GroupRecord,
            &Topology,
        ) -> tiermem_storage::Result<Option<Job>>,
        concurrency: usize,
    ) -> Result<bool> {
        let (mut cursor, mut jobs, mut is_complete) = (None, Vec::<Job>::new(), true);
        loop {
            let view = self.engine.take_view()?;
            if !may_continue(&view) {
                return Ok(false);
            }
            for (group, record) in self.engine.read_group_page(&view, &mut cursor)? {
                let job = plan_job(&view.rows, &group, &record, &view.topology);
                jobs.extend(self.engine.member.check_index(job)?);
            }
            drop(view);
            if cursor.is_none() || JobLimits::REPAIR.are_reached(&jobs) {
                is_complete &= self
                    .attempt_runner
                    .run_jobs(std::mem::take(&mut jobs), concurrency)
                    .await
                    .is_empty();
            }
            if cursor.is_none() {
                return Ok(is_complete);
            }
            self.yield_after_page().await;
        }
    }
}
