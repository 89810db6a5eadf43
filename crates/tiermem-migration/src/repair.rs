//! Repair and drain: replaces the copies in damaged files and on nodes that have failed or left.
//!
//! After the loss of a node, the groups with fresh payloads go first, because those have lost
//! redundancy. The members then rebuild the warm copies from the archive, which only restores latency.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_control::RepairProgress;
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::space::Pressure;
use tiermem_placement::{Job, Purpose, Scope};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{BootId, FileId, GroupKey, NodeId, Result, SegmentId};
use tiermem_shard::{DurableTier, FileRecord, GroupRecord, query};

use crate::attempt::AttemptRunner;
use crate::engine::{Engine, PAGE_LENGTH};
use crate::job_limits::{JobLimits, MAINTENANCE_CONCURRENCY};
use crate::rebuild::WarmCopyManager;
use crate::view::View;

/// The result of the last scan. A damaged file takes no new reference, so a retry needs no further
/// scan unless another file must be repaired.
#[derive(Default)]
struct RepairState {
    damaged_files: BTreeSet<FileId>,
    /// They include every group with a copy in `damaged_files`.
    groups: Vec<GroupKey>,
}

#[derive(Clone, Copy, PartialEq)]
enum ScanMode {
    AllCopies,
    /// Skips the groups that have lost only warm copies.
    RedundancyOnly,
}

/// Jobs that have been planned and not started.
#[derive(Default)]
struct RepairBatch {
    jobs: Vec<Job>,
    /// The groups whose job may drop a lost warm copy.
    warm_groups: Vec<GroupKey>,
}

/// The highest ID of a segment on `migrator`.
pub(crate) fn get_last_segment(node: NodeId) -> FileId {
    FileId::Segment(SegmentId { node, boot: BootId([u8::MAX; 16]), sequence: u64::MAX })
}

/// Replaces the lost and damaged copies of one led shard, and moves those of draining nodes.
pub(crate) struct Repairer {
    pub engine: Arc<Engine>,
    attempt_runner: Arc<AttemptRunner>,
    pub warm_copy_manager: Arc<WarmCopyManager>,
    state: tokio::sync::Mutex<RepairState>,
    /// The state of the repair task, or `None` while it has no file to repair.
    pub repair_progress: Mutex<Option<RepairProgress>>,
    /// Unreadable holders without which every fresh payload is known to have two copies.
    pub compensated_holders: Mutex<BTreeSet<NodeId>>,
    /// The applied index and the result of the last scan of `list_referenced_holders`.
    referenced_holders: Mutex<Option<(u64, BTreeSet<NodeId>)>>,
    /// Describes the groups in which the latest repair has found a payload without a usable copy.
    pub loss_report: Mutex<Option<String>>,
    /// The damaged packs in which the latest repair has left no payload with a local copy.
    pub packs_without_local_copies: Mutex<BTreeSet<FileId>>,
    /// The applied index and the map version at which a status last found nothing to repair.
    repaired_position: Mutex<Option<(u64, u64)>>,
    /// Groups whose warm copy a repair may have dropped.
    repaired_groups: Mutex<BTreeSet<GroupKey>>,
    /// The attached payloads of earlier leaders are known to have their locations.
    pub has_located_earlier_payloads: AtomicBool,
}

impl Repairer {
    pub fn new(
        engine: Arc<Engine>,
        attempt_runner: Arc<AttemptRunner>,
        warm_copy_manager: Arc<WarmCopyManager>,
    ) -> Self {
        Self {
            state: Default::default(),
            repair_progress: Default::default(),
            compensated_holders: Default::default(),
            referenced_holders: Default::default(),
            loss_report: Default::default(),
            packs_without_local_copies: Default::default(),
            repaired_position: Default::default(),
            repaired_groups: Default::default(),
            has_located_earlier_payloads: Default::default(),
            engine,
            attempt_runner,
            warm_copy_manager,
        }
    }

    /// The nodes with a segment that the shard refers to. It reads one row for each.
    pub(crate) fn list_referenced_holders(&self, view: &View) -> Result<BTreeSet<NodeId>> {
        if let Some((applied_index, holders)) = &*self.referenced_holders.lock()
            && *applied_index == view.applied_index
        {
            return Ok(holders.clone());
        }
        let (mut holders, mut after) = (BTreeSet::new(), None);
        while let [(FileId::Segment(first), _)] =
            self.engine.member.check_index(query::list_files(&view.rows, after, 1))?[..]
        {
            holders.insert(first.node);
            after = Some(get_last_segment(first.node));
        }
        *self.referenced_holders.lock() = Some((view.applied_index, holders.clone()));
        Ok(holders)
    }

    /// Lists the files whose copies must be replaced.
    fn list_files_to_repair(&self, view: &View) -> Result<BTreeMap<FileId, FileRecord>> {
        let (mut files, mut after) = (BTreeMap::new(), None);
        for node in self.list_referenced_holders(view)? {
            let last = get_last_segment(node);
            if !view.topology.retained.contains(&node) {
                files.extend(self.engine.list_files_while(&view.rows, after, |file| file <= last)?);
            }
            after = Some(last);
        }
        for file in &view.topology.damaged {
            let record = self.engine.member.check_index(query::get_file(&view.rows, *file))?;
            files.extend(
                record.filter(|record| record.live_bytes > 0).map(|record| (*file, record)),
            );
        }
        Ok(files)
    }

    /// A superset of the groups with a copy in the damaged `file`. It is empty until a scan has covered that
    /// file, and while a repair runs.
    pub(crate) fn list_damaged_groups(&self, file: FileId) -> Vec<GroupKey> {
        let state = self.state.try_lock().ok().filter(|state| state.damaged_files.contains(&file));
        state.map(|state| state.groups.clone()).unwrap_or_default()
    }

    /// Whether copies still have to follow a replica to its new node.
    pub(crate) fn is_moving_copies(&self) -> bool {
        self.engine.take_view().is_ok_and(|view| {
            !view.topology.successors.is_empty()
                && self.list_files_to_repair(&view).is_ok_and(|files| !files.is_empty())
        })
    }

    /// Whether all files to repair are intact segments of verified former members.
    pub(crate) fn has_only_deferred_moves(&self) -> Result<bool> {
        let verified_nodes = self.engine.former_holders.list_verified_nodes();
        if verified_nodes.is_empty() {
            return Ok(false);
        }
        let view = self.engine.take_view()?;
        self.forget_restored_groups(&view)?;
        let members = &self.engine.shard.get_membership().members;
        let deferred_sources = self.list_deferred_sources(&view);
        let is_intact = |node: &NodeId| match view.topology.retained.contains(node) {
            true => members.contains_key(node),
            false => verified_nodes.contains(node) && deferred_sources.contains(node),
        };
        Ok(view.topology.damaged.is_empty()
            && self.repaired_groups.lock().is_empty()
            && self.list_referenced_holders(&view)?.iter().all(is_intact))
    }

    pub(crate) fn count_pending_repairs(&self) -> Result<u64> {
        // The heartbeats and the metrics of an idle node ask for this count of every shard.
        let position =
            (self.engine.shard.get_view().applied.index, self.engine.member.get_map().version);
        if self.engine.member.activity.is_idle() && *self.repaired_position.lock() == Some(position)
        {
            return Ok(0);
        }
        let view = self.engine.take_view()?;
        let file_count = self.list_files_to_repair(&view)?.len();
        if file_count == 0 {
            self.forget_restored_groups(&view)?;
        }
        // An awaited former member verifies its copies only after it has rejoined the shard.
        let membership = self.engine.shard.get_membership();
        let mut joining = view.topology.retained.clone();
        joining.retain(|node| !membership.members.contains_key(node));
        if !joining.is_empty() {
            joining = &joining & &self.list_referenced_holders(&view)?;
        }
        let count = (file_count + joining.len() + self.repaired_groups.lock().len()) as u64;
        *self.repaired_position.lock() = (count == 0).then_some(position);
        Ok(count)
    }

    /// Removes groups from `repaired_groups` up to the first that still lacks its warm copy.
    fn forget_restored_groups(&self, view: &View) -> Result<()> {
        let mut groups = self.repaired_groups.lock();
        while let Some(group) = groups.first() {
            let record = self.engine.get_group(&view.rows, group)?;
            let is_waiting = record
                .is_some_and(|r| r.placement.tier == DurableTier::Nvme && r.lacks_local_copies());
            // Without space, a missing local copy is the desired state.
            if is_waiting && view.get_pressure() < Pressure::High {
                break;
            }
            groups.pop_first();
        }
        Ok(())
    }

    pub(crate) async fn repair_files(
        &self,
        blocked_fingerprint: Option<u64>,
    ) -> Result<TaskReport> {
        let report = self.replace_copies(blocked_fingerprint).await?;
        *self.repair_progress.lock() = match report {
            TaskReport::DONE => None,
            _ if report == TaskReport::DONE.run_after(Duration::ZERO) => {
                Some(RepairProgress::Running)
            }
            _ if self.engine.take_view()?.topology.exhausted.is_empty() => {
                Some(RepairProgress::Waiting)
            }
            _ => Some(RepairProgress::LacksSpace),
        };
        Ok(report)
    }

    async fn replace_copies(&self, blocked_fingerprint: Option<u64>) -> Result<TaskReport> {
        let mut state = self.state.lock().await;
        let (files, report) = self.assess_files()?;
        let mut scopes = files.iter().map(|(file, record)| Scope::new(*file, record));
        let Some(mut scope) = scopes.next() else {
            *state = RepairState::default();
            *self.loss_report.lock() = None;
            return Ok(report);
        };
        if blocked_fingerprint.map(TaskReport::blocked) == Some(report) {
            return Ok(report);
        }
        *self.repair_progress.lock() = Some(RepairProgress::Running);
        scopes.for_each(|other| scope.merge(&other));
        scope.files.clear();
        if files.keys().all(|file| state.damaged_files.contains(file)) {
            state.groups = self.repair_known_groups(&scope, &state.groups).await?;
        } else {
            let damaged = files.iter().filter(|(_, record)| record.is_damaged);
            let damaged_files = BTreeSet::from_iter(damaged.map(|(file, _)| *file));
            self.replace_lost_copies(&scope, &files).await?;
            let (remaining_files, _) = self.assess_files()?;
            if remaining_files.is_empty()
                || remaining_files.keys().any(|file| !files.contains_key(file))
            {
                return Ok(TaskReport::DONE.run_after(Duration::ZERO));
            }
            let groups = self.repair_all_groups(&scope, ScanMode::AllCopies).await?;
            *state = RepairState { groups, damaged_files };
        }
        if self.drop_lost_pages(&state.groups).await? {
            return Ok(TaskReport::DONE.run_after(Duration::ZERO));
        }
        let (files, report) = self.assess_files()?;
        self.report_lost_payloads(if files.is_empty() { &[] } else { &state.groups }).await?;
        let packs =
            self.find_packs_without_local_copies(&state.damaged_files, &state.groups).await?;
        *self.packs_without_local_copies.lock() = packs;
        Ok(report)
    }

    /// Returns the files to repair, and the report of a run that leaves them as they are.
    fn assess_files(&self) -> Result<(BTreeMap<FileId, FileRecord>, TaskReport)> {
        let view = self.engine.take_view()?;
        let files = self.list_files_to_repair(&view)?;
        if files.is_empty() {
            return self.forget_restored_groups(&view).map(|()| (files, TaskReport::DONE));
        }
        let is_running = |file: &FileId| {
            file.segment().is_some_and(|segment| view.topology.running.contains(&segment.node))
        };
        let has_lost_copies =
            files.iter().any(|(file, record)| record.is_damaged || !is_running(file));
        self.engine.is_restoring_redundancy.store(has_lost_copies, Ordering::Relaxed);
        let mut work =
            Vec::from_iter(files.iter().map(|(file, record)| (*file, record.live_bytes)));
        if !view.topology.exhausted.is_empty() {
            // A lack of space may last for hours, in which each overwrite would cause a further scan.
            work.clear();
        }
        Ok((files, self.engine.report_remaining_work(&view, work)))
    }

    /// Replaces the copies in those of `files` that are on lost nodes, unless the holders change meanwhile.
    async fn replace_lost_copies(
        &self,
        scope: &Scope,
        files: &BTreeMap<FileId, FileRecord>,
    ) -> Result<()> {
        let initial = self.engine.take_view()?.topology;
        if !files
            .keys()
            .filter_map(|file| file.segment())
            .any(|segment| initial.is_lost(segment.node))
        {
            return Ok(());
        }
        self.repair_all_groups(scope, ScanMode::RedundancyOnly).await?;
        // A further failure ends the rebuild, so that it does not delay the repair of that failure.
        let may_continue = |view: &View| {
            view.topology.retained.is_superset(&initial.retained)
                && view.topology.damaged.is_subset(&initial.damaged)
                && !self.engine.store.packs.get_health().has_failure()
        };
        if self.engine.get_shard_record()?.usage.warm_bytes > 0 {
            self.warm_copy_manager.rebuild_from_archive(may_continue).await?;
        }
        Ok(())
    }

    /// Scans the groups for copies that need repair. Returns the groups that had one.
    async fn repair_all_groups(&self, scope: &Scope, mode: ScanMode) -> Result<Vec<GroupKey>> {
        reach_failpoint(self.engine.member.id, "Repair.before_scan").await;
        let (mut cursor, mut batch, mut groups) = (None, RepairBatch::default(), Vec::new());
        loop {
            let view = self.engine.take_view()?;
            for (group, record) in self.engine.read_group_page(&view, &mut cursor)? {
                if mode == ScanMode::AllCopies || self.lacks_redundancy(&view, &group, &record)? {
                    self.plan_repair(&view, scope, &group, &record, &mut batch)?;
                }
            }
            drop(view);
            if cursor.is_none() || JobLimits::REPAIR.are_reached(&batch.jobs) {
                groups.extend(self.run_repair_batch(std::mem::take(&mut batch)).await);
            }
            if cursor.is_none() {
                return Ok(groups);
            }
            tokio::task::yield_now().await;
        }
    }

    /// Whether `group` has fresh payloads, or a copy in a damaged file.
    fn lacks_redundancy(
        &self,
        view: &View,
        group: &GroupKey,
        record: &GroupRecord,
    ) -> Result<bool> {
        if record.usage.fresh_bytes > 0 || view.topology.damaged.is_empty() {
            return Ok(record.usage.fresh_bytes > 0);
        }
        // Unlike a repair, a compaction covers exactly the files of its scope.
        let scope = Scope { files: view.topology.damaged.clone(), versions: 0..=u64::MAX };
        let (rows, purpose) = (&view.rows, Purpose::SegmentCompaction);
        let job = Job::plan_maintenance(rows, group, record, purpose, scope, &view.topology);
        Ok(self.engine.member.check_index(job)?.is_some())
    }

    /// Repairs `groups`, and returns those that had a copy to repair.
    async fn repair_known_groups(
        &self,
        scope: &Scope,
        groups: &[GroupKey],
    ) -> Result<Vec<GroupKey>> {
        let mut remaining = Vec::new();
        for page in groups.chunks(PAGE_LENGTH) {
            let (view, mut batch) = (self.engine.take_view()?, RepairBatch::default());
            for group in page {
                if let Some(record) = self.engine.get_group(&view.rows, group)? {
                    self.plan_repair(&view, scope, group, &record, &mut batch)?;
                }
            }
            drop(view);
            remaining.extend(self.run_repair_batch(batch).await);
            tokio::task::yield_now().await;
        }
        Ok(remaining)
    }

    fn plan_repair(
        &self,
        view: &View,
        scope: &Scope,
        group: &GroupKey,
        record: &GroupRecord,
        batch: &mut RepairBatch,
    ) -> Result<()> {
        // The compaction may be moving the same copies, and a fence would discard them. The retry of the
        // task moves the rest.
        if self.engine.is_rebalancing(Purpose::Repair)
            && self.engine.claims.lock().is_compacting(group)
        {
            return Ok(());
        }
        let (rows, scope, topology) = (&view.rows, scope.clone(), &view.topology);
        let job = Job::plan_maintenance(rows, group, record, Purpose::Repair, scope, topology);
        if let Some(job) = self.engine.member.check_index(job)? {
            batch.warm_groups.extend((record.usage.warm_bytes > 0).then(|| group.clone()));
            batch.jobs.push(job);
        }
        Ok(())
    }

    /// Returns the groups of `batch`.
    async fn run_repair_batch(
        &self,
        RepairBatch { jobs, warm_groups }: RepairBatch,
    ) -> Vec<GroupKey> {
        let groups = jobs.iter().map(|job| job.group.clone()).collect();
        self.repaired_groups.lock().extend(warm_groups.iter().cloned());
        self.attempt_runner.run_jobs(jobs, MAINTENANCE_CONCURRENCY).await;
        warm_groups.into_iter().for_each(|group| self.engine.restorations.push(group));
        groups
    }
}
