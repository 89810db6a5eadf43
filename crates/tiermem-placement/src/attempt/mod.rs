//! One migration attempt: a batch of jobs under one epoch.
//!
//! The driver commits `BeginMigration`, creates the attempt with the new epoch, performs its
//! actions in order, and commits `CloseAttempts`. It may stop at any step. The copies of a large group
//! may overlap with each other and with its staged entries, but never with its cutover.
//!
//! Invariants:
//! - A staged entry only adds copies. Copies are dropped in or after the cutover, by a plan that
//!   is made from the snapshot of that step.
//! - A group with a failed copy does not change its tier. Nor does it enter the archive unless the
//!   archive copies from earlier attempts have been read back intact or replaced. Both also hold
//!   for the parts of a group.
//! - Each step reads a bounded number of rows, and each entry has a bounded number of changes.
//! - A round ends at the version at which it began, and rounds are bounded, so no writer delays
//!   the cutover. Later payloads keep the copies with which they were acknowledged.

mod progress;

use std::collections::{BTreeMap, BTreeSet};

use progress::{Budget, Progress};
use tiermem_proto::{Epoch, GroupKey, Location, PackId};
use tiermem_shard::parts::{PartUpdate, RelocateExtension};
use tiermem_shard::{GroupRelocation, PayloadRecord, Relocate, RelocateError, Slot};
use tiermem_storage::{Result, index::IndexRead};

use crate::planner::Additions;
use crate::{Context, Job};

/// The size of a full pack, and of a full batch of jobs.
pub const PACK_BYTES: u64 = 16 << 20;
/// The changes at which an entry takes no further group. Every replica applies an entry in one
/// step, during which it serves no read. With fewer, their replication costs more than their rows; see
/// `journal/design/pipelined-migration.md`.
const ENTRY_CHANGE_COUNT: usize = 40;
/// The same while copies on a lost node are replaced. An attempt commits one entry at a time, so this
/// count bounds the repair of small payloads; see `journal/design/parallel-repair.md`.
const LOSS_ENTRY_CHANGE_COUNT: usize = 96;
/// The most changes of one group in an entry.
const GROUP_CHANGE_COUNT: usize = 1024;
/// The groups whose copies one step plans.
const STEP_GROUP_COUNT: usize = 8;

/// The most copy steps that run at once. A pack waits up to 2 s for its marker, in which the default
/// `scheduler.rate` uploads this many steps.
const MAX_RUNNING_STEP_COUNT: usize = 10;

/// One payload to copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyTask {
    /// Its group.
    pub group: GroupKey,
    /// Its position in the version log.
    pub slot: Slot,
    /// Its existing copies.
    pub payload: PayloadRecord,
    /// The copies to make.
    pub additions: Additions,
    /// Its existing archive copy must be read back, because its last local copy will be dropped.
    /// If that fails, the driver sets `additions.upload`.
    pub verifies_pack: bool,
    /// It may keep no local copy after an upload.
    pub uploads_only_copy: bool,
}

/// The result of [`Action::Copy`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopyReport {
    /// Each task with its new, durable copies. They are fewer than planned after a failure.
    pub copies: Vec<(CopyTask, Vec<Location>)>,
    /// The uploaded packs.
    pub pack_sizes: Vec<(PackId, u64)>,
}

impl CopyReport {
    /// Adds the copies and packs of `other`.
    pub fn merge(&mut self, other: Self) {
        self.copies.extend(other.copies);
        self.pack_sizes.extend(other.pack_sizes);
    }
}

/// The next step of the driver.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Make these copies, then call [`Attempt::record_copies`]. Each group is contiguous.
    Copy(Vec<CopyTask>),
    /// Commit this entry, then call [`Attempt::record_relocation`].
    Relocate(Relocate),
    /// The step has read its limit of rows. Let other work run, then continue.
    Yield,
    /// Continue after the next [`Attempt::record_copies`] or [`Attempt::try_overlap_copies`].
    Wait,
    /// Every job has an outcome.
    Finish,
}

/// How a job ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobOutcome {
    /// The group has reached the desired state.
    Completed,
    /// Some copies could not be made. The others are in use.
    Incomplete,
    /// The shard refused an entry, a later attempt began, or the group was deleted.
    Abandoned(RelocateError),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Copying,
    Staging,
    CuttingOver,
}

/// The tasks of the next [`Action::Copy`], which several steps collect.
#[derive(Debug, Default)]
struct CopyPlan {
    visited_group_count: usize,
    /// The index after the last unfinished group whose round has fit into `budget`.
    planned_group_end: Option<usize>,
    budget: Budget,
    tasks: Vec<CopyTask>,
}

/// The state of an attempt.
#[derive(Debug)]
pub struct Attempt {
    epoch: Epoch,
    phase: Phase,
    groups: BTreeMap<GroupKey, Progress>,
    /// If set, the groups below this index finish before the others continue. Small groups thus need no
    /// staging, however many payloads the batch has.
    active_group_end: Option<usize>,
    copy_plan: CopyPlan,
    /// The results of [`Action::Copy`] that have not been recorded.
    running_step_count: usize,
    /// The latest of those steps has ended at its budget, so its round has further payloads.
    is_round_unfinished: bool,
    /// The next step may start beside the running ones.
    may_overlap: bool,
    pack_sizes: BTreeMap<PackId, u64>,
    /// The groups of the entry that awaits its result.
    proposed: Vec<GroupKey>,
}

impl Attempt {
    /// Starts `jobs`, which have distinct groups, after their `BeginMigration` yielded `epoch`.
    pub fn new(epoch: Epoch, jobs: Vec<Job>) -> Self {
        let groups = jobs.into_iter().map(|job| (job.group.clone(), Progress::new(job))).collect();
        let (active_group_end, copy_plan, pack_sizes, proposed) = Default::default();
        Self {
            epoch,
            phase: Phase::Copying,
            groups,
            active_group_end,
            copy_plan,
            running_step_count: 0,
            is_round_unfinished: false,
            may_overlap: false,
            pack_sizes,
            proposed,
        }
    }

    /// Decides the next step. `index` includes all earlier entries of the attempt.
    pub fn plan_step(&mut self, index: &dyn IndexRead, context: &Context<'_>) -> Result<Action> {
        let mut active_groups = self.groups.values().take(self.count_active_groups());
        if self.active_group_end.is_some() && active_groups.all(|group| group.outcome.is_some()) {
            (self.active_group_end, self.copy_plan) = Default::default();
            self.phase = Phase::Copying;
        }
        if self.phase == Phase::Staging {
            let staged = self.collect_entry(context, |progress| Ok(progress.stage_copies()))?;
            if !staged.is_empty() {
                return Ok(self.build_entry(staged));
            }
            if self.running_step_count == 0 {
                self.phase = Phase::Copying;
            }
        }
        let is_copy_running = self.running_step_count > 0;
        if is_copy_running
            && !(self.may_overlap && self.running_step_count < MAX_RUNNING_STEP_COUNT)
        {
            return Ok(Action::Wait);
        }
        let (epoch, active_count) = (self.epoch, self.count_active_groups());
        if self.phase != Phase::CuttingOver {
            let CopyPlan { visited_group_count, planned_group_end, budget, tasks } =
                &mut self.copy_plan;
            let unvisited = self.groups.values_mut().take(active_count).skip(*visited_group_count);
            for progress in unvisited.take(STEP_GROUP_COUNT) {
                progress.plan_copies(index, epoch, context, budget, tasks)?;
                *visited_group_count += 1;
                if progress.outcome.is_none() && !budget.is_exhausted() {
                    *planned_group_end = Some(*visited_group_count);
                }
            }
            if *visited_group_count < active_count && !budget.is_exhausted() {
                return Ok(Action::Yield);
            }
            let CopyPlan { planned_group_end, budget, tasks, .. } =
                std::mem::take(&mut self.copy_plan);
            if budget.is_exhausted() {
                // A holder keeps an uncommitted copy only briefly, so it cannot wait for other groups.
                let adds_local_copies = tasks.iter().any(|task| !task.additions.holders.is_empty());
                match (self.active_group_end, planned_group_end) {
                    (None, Some(_)) if !adds_local_copies && !is_copy_running => {
                        self.active_group_end = planned_group_end
                    }
                    _ => self.phase = Phase::Staging,
                }
            }
            if !tasks.is_empty() {
                self.running_step_count += 1;
                (self.is_round_unfinished, self.may_overlap) = (budget.is_exhausted(), false);
                return Ok(Action::Copy(tasks));
            }
            if self.groups.values().take(active_count).any(Progress::is_copying) {
                return Ok(Action::Yield);
            }
            if is_copy_running {
                return Ok(Action::Wait);
            }
            self.phase = Phase::CuttingOver;
        }
        let mut budget = Budget::default();
        let groups = self.collect_entry(context, |progress| {
            progress.plan_cutover(index, epoch, context, &mut budget)
        })?;
        Ok(match () {
            () if !groups.is_empty() => self.build_entry(groups),
            () if self.groups.values().any(|progress| progress.outcome.is_none()) => Action::Yield,
            () => Action::Finish,
        })
    }

    /// Cancels the automatic demotion of each group with a touch that is not persisted yet.
    pub fn record_touches(&mut self, is_touched: impl Fn(&GroupKey) -> bool) {
        for (_, progress) in self.groups.iter_mut().filter(|(group, _)| is_touched(group)) {
            progress.is_touched = true;
        }
    }

    /// Lets the next [`Action::Copy`] start beside the running ones. Returns false if it must wait for them.
    pub fn try_overlap_copies(&mut self) -> bool {
        self.may_overlap = self.is_round_unfinished && self.phase == Phase::Staging;
        self.may_overlap
    }

    /// Accepts the result of an [`Action::Copy`], in any order.
    pub fn record_copies(&mut self, report: CopyReport) {
        self.running_step_count -= 1;
        self.pack_sizes.extend(report.pack_sizes);
        for (task, added) in report.copies {
            let progress = self.groups.get_mut(&task.group).expect("task of another attempt");
            progress.record_copy(task, added);
        }
    }

    /// What the pending [`Action::Relocate`] is for its first group: "staging", "cutover" or
    /// "release".
    pub fn name_proposed_entry(&self) -> &'static str {
        self.proposed.first().map_or("", |group| self.groups[group].entry_name)
    }

    /// Accepts the result of [`Action::Relocate`].
    pub fn record_relocation(&mut self, results: Vec<Result<(), RelocateError>>) {
        assert_eq!(results.len(), self.proposed.len(), "expected one result for each group");
        for (group, result) in self.proposed.drain(..).zip(results) {
            self.groups.get_mut(&group).expect("group of another attempt").record_entry(result);
        }
    }

    /// The outcome of each job. A job that has not finished counts as incomplete.
    pub fn list_outcomes(&self) -> Vec<(GroupKey, JobOutcome)> {
        let get_outcome = |progress: &Progress| progress.outcome.unwrap_or(JobOutcome::Incomplete);
        self.groups.iter().map(|(group, progress)| (group.clone(), get_outcome(progress))).collect()
    }

    fn count_active_groups(&self) -> usize {
        self.active_group_end.unwrap_or(self.groups.len())
    }

    fn collect_entry(
        &mut self,
        context: &Context<'_>,
        mut plan: impl FnMut(&mut Progress) -> Result<Option<GroupRelocation>>,
    ) -> Result<Vec<GroupRelocation>> {
        let (mut groups, mut change_count, mut max_change_count) =
            (Vec::new(), 0, ENTRY_CHANGE_COUNT);
        let active_count = self.count_active_groups();
        let active_groups = self.groups.values_mut().take(active_count);
        for progress in active_groups.filter(|progress| progress.outcome.is_none()) {
            if change_count >= max_change_count {
                break;
            }
            if let Some(relocation) = plan(progress)? {
                change_count += relocation.changes.len() + 1;
                let removed = relocation.changes.iter().flat_map(|change| &change.removed);
                if removed.filter_map(Location::holder).any(|node| context.topology.is_lost(node)) {
                    max_change_count = LOSS_ENTRY_CHANGE_COUNT;
                }
                groups.push(relocation);
            }
        }
        Ok(groups)
    }

    fn build_entry(&mut self, groups: Vec<GroupRelocation>) -> Action {
        self.proposed = groups.iter().map(|relocation| relocation.group.clone()).collect();
        let changes = groups.iter().flat_map(|relocation| &relocation.changes);
        let packs: BTreeSet<PackId> =
            changes.flat_map(|change| &change.added).filter_map(Location::pack).collect();
        let pack_sizes = packs.into_iter().map(|pack| (pack, self.pack_sizes[&pack])).collect();
        let mut part_updates = BTreeMap::new();
        for (index, group) in self.proposed.iter().enumerate() {
            let progress = self.groups.get_mut(group).expect("group of another attempt");
            if progress.part_update != PartUpdate::default() {
                part_updates.insert(index, std::mem::take(&mut progress.part_update));
            }
        }
        let extension = RelocateExtension { part_updates }.into();
        Action::Relocate(Relocate { epoch: self.epoch, pack_sizes, groups, extension })
    }
}
