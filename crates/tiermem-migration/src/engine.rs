//! The state and the helpers that the tasks of one leader share.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_holder::PayloadStore;
use tiermem_member::Member;
use tiermem_placement::reconciler::Task;
use tiermem_placement::{Policy, Purpose};
use tiermem_proto::{AgingTime, FileId, GroupKey, NodeId, Result};
use tiermem_replica::{ReplicaHost, Shard};
use tiermem_shard::{FileRecord, GroupRecord, ShardExtension, ShardRecord, query};
use tiermem_storage::Tasks;
use tiermem_storage::index::Keyspace;
use tiermem_storage::scheduler::Budget;

use crate::attempt::Claims;
use crate::charges::EntrySize;
use crate::expiring_set::ExpiringSet;
use crate::migrator::Migrator;
use crate::queue::GroupQueue;
use crate::rebuild::InactivityTimes;
use crate::reconciler::TaskTrigger;
use crate::stored_packs::StoredPacks;
use crate::touches::Touches;
use crate::upload_backoff::UploadBackoff;
use crate::view::View;

/// The period in which events start a task at most once.
pub(crate) const TICK: Duration = Duration::from_millis(200);
/// The pause after a pass that has left work undone.
pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The rows that a task reads before it lets other tasks run.
pub(crate) const PAGE_LENGTH: usize = 128;
/// The groups that a paced task evaluates in one step.
pub(crate) const STEP_GROUP_COUNT: usize = 8;
/// A shard that has applied an entry within this time counts as busy.
const BUSY_DURATION: Duration = Duration::from_secs(1);
/// Exceeds the first delays of a blocked repair, so that its retries reach every other member.
const REFUSAL_TTL: Duration = Duration::from_secs(60);
/// A holder repeats its request for the compaction of an erased segment several times within this time.
const ERASED_SEGMENT_TTL: Duration = Duration::from_secs(60);

/// What the [components](crate::components) of one led shard share during one term.
pub(crate) struct Engine {
    pub member: Arc<Member>,
    pub replicas: Arc<ReplicaHost>,
    pub store: Arc<PayloadStore>,
    pub migrator: Arc<Migrator>,
    pub shard: Arc<Shard>,
    pub policy: Mutex<Policy>,
    pub claims: Mutex<Claims>,
    pub touches: Touches,
    pub upload_backoff: UploadBackoff,
    pub stored_packs: StoredPacks,
    /// They end with the term.
    pub tasks: Tasks,
    /// Touched groups that have payloads without a local copy, with the time of the touch.
    pub nvme_promotions: GroupQueue<AgingTime>,
    /// As `nvme_promotions`, for groups that no client waits for.
    pub restorations: GroupQueue<AgingTime>,
    /// Touched groups that are not in DRAM, with the time of the touch.
    pub dram_promotions: GroupQueue<AgingTime>,
    /// The sparse segments that each group must leave.
    pub compactions: GroupQueue<BTreeSet<FileId>>,
    /// The packs that each group must leave for an erasure.
    pub pack_rewrites: GroupQueue<BTreeSet<FileId>>,
    /// The attempts up to this epoch belong to earlier leaders.
    pub last_inherited_epoch: u64,
    pub trigger: Arc<TaskTrigger>,
    pub inactivity_times: InactivityTimes,
    pub former_holders: crate::former_holders::FormerHolders,
    /// The latest repair has found a file that is damaged or on a failed node.
    pub is_restoring_redundancy: AtomicBool,
    /// The damaged files with live payloads, as of the last view.
    pub damaged_files: Mutex<BTreeSet<FileId>>,
    /// The source of `Topology::refusing`. Heartbeats do not report how much of a reserve is free.
    pub refusing_holders: ExpiringSet<NodeId>,
    /// The source of `Topology::erased`.
    pub erased_segments: ExpiringSet<FileId>,
}

impl Engine {
    pub fn new(migrator: Arc<Migrator>, shard: Arc<Shard>, tasks: Tasks) -> Self {
        let mut policy = Policy::new(&migrator.member.policy.get_config());
        let (trigger, mut last_inherited_epoch) = (migrator.reconciler.create_trigger(), u64::MAX);
        if let Ok(record) =
            migrator.member.check_index(query::get_shard(&shard.take_snapshot().rows))
        {
            policy.recover_archive_p99(record.policy_fingerprint);
            last_inherited_epoch = record.counter;
        }
        Self {
            policy: Mutex::new(policy),
            stored_packs: StoredPacks::new(&migrator.ownership),
            member: migrator.member.clone(),
            replicas: migrator.replicas.clone(),
            store: migrator.store.clone(),
            migrator,
            shard,
            claims: Mutex::default(),
            touches: Touches::new(&trigger),
            upload_backoff: UploadBackoff::default(),
            tasks,
            nvme_promotions: GroupQueue::new(&trigger, Task::NvmePromotion),
            restorations: GroupQueue::new(&trigger, Task::Restoration),
            dram_promotions: GroupQueue::new(&trigger, Task::DramPromotion),
            compactions: GroupQueue::new(&trigger, Task::SegmentCompaction),
            pack_rewrites: GroupQueue::new(&trigger, Task::PackRewrite),
            last_inherited_epoch,
            trigger,
            inactivity_times: InactivityTimes::default(),
            former_holders: Default::default(),
            is_restoring_redundancy: AtomicBool::new(true),
            damaged_files: Mutex::default(),
            refusing_holders: ExpiringSet::new(REFUSAL_TTL),
            erased_segments: ExpiringSet::new(ERASED_SEGMENT_TTL),
        }
    }

    pub fn get_shard_record(&self) -> Result<ShardRecord> {
        self.member.check_index(query::get_shard(&self.shard.take_snapshot().rows))
    }

    pub fn get_shard_extension(&self) -> Result<ShardExtension> {
        self.member.check_index(query::get_shard_extension(&self.shard.take_snapshot().rows))
    }

    /// The time until a task has work again, which `read_delay` takes from the first entry of an
    /// index by time. A busy shard skips that read: its tasks run in each tick anyway, and many
    /// deleted rows may precede that entry.
    pub fn find_next_delay(
        &self,
        read_delay: impl FnOnce() -> tiermem_storage::Result<Option<Duration>>,
    ) -> Result<Option<Duration>> {
        match self.trigger.measure_idle_time() < BUSY_DURATION {
            true => Ok(Some(TICK / 2)),
            false => self.member.check_index(read_delay()),
        }
    }

    pub fn get_group(&self, rows: &Keyspace, group: &GroupKey) -> Result<Option<GroupRecord>> {
        let record = self.member.check_index(query::get_group(rows, group))?;
        Ok(record.filter(|_| self.shard.owns(group.as_bytes())))
    }

    /// Reads the file table above `after`, up to the first file that is not `is_included`.
    pub fn list_files_while(
        &self,
        rows: &Keyspace,
        mut after: Option<FileId>,
        is_included: impl Fn(FileId) -> bool,
    ) -> Result<Vec<(FileId, FileRecord)>> {
        let mut files = Vec::new();
        loop {
            let page = self.member.check_index(query::list_files(rows, after, PAGE_LENGTH))?;
            let previous_count = files.len();
            files.extend(page.into_iter().take_while(|(file, _)| is_included(*file)));
            if files.len() < previous_count + PAGE_LENGTH {
                return Ok(files);
            }
            after = files.last().map(|(file, _)| *file);
        }
    }

    /// Reads the next groups in key order, and advances `cursor`. It is `None` after the last.
    pub fn read_group_page(
        &self,
        view: &View,
        cursor: &mut Option<GroupKey>,
    ) -> Result<Vec<(GroupKey, GroupRecord)>> {
        let page = query::list_group_records(&view.rows, cursor.as_ref(), PAGE_LENGTH);
        let page = self.member.check_index(page)?;
        *cursor = page.get(PAGE_LENGTH - 1).map(|(group, _)| group.clone());
        Ok(page)
    }

    /// Visits the groups whose key starts with `prefix`, with the current target of their namespace.
    /// Each page is from its own snapshot.
    pub async fn visit_groups(
        &self,
        prefix: &[u8],
        mut visit: impl FnMut(GroupKey, GroupRecord),
    ) -> Result<()> {
        let mut cursor = None;
        loop {
            let rows = self.shard.take_snapshot().rows;
            let page = query::list_groups_with_prefix(&rows, prefix, cursor.as_ref(), PAGE_LENGTH);
            let mut page = self.member.check_index(page)?;
            for (group, record) in &mut page {
                self.member.check_index(query::inherit_namespace_target(&rows, group, record))?;
            }
            drop(rows);
            cursor = page.get(PAGE_LENGTH - 1).map(|(group, _)| group.clone());
            page.into_iter().for_each(|(group, record)| visit(group, record));
            if cursor.is_none() {
                return Ok(());
            }
            tokio::task::yield_now().await;
        }
    }

    /// Whether work for `purpose` only moves intact copies, for a join or a drain.
    pub fn is_rebalancing(&self, purpose: Purpose) -> bool {
        purpose == Purpose::Repair && !self.is_restoring_redundancy.load(Ordering::Relaxed)
    }

    /// Ends a step of index work: lets other tasks run, and charges the step to the scheduler if
    /// only the cost of storage, a join or a drain depends on it.
    pub async fn pace_step(&self, purpose: Purpose) {
        let scheduler = self.store.segments.scheduler();
        match self.select_index_budget(purpose) {
            Some(Budget::CompactionIndexChange) => scheduler.acquire_compaction_step().await,
            Some(_) => scheduler.acquire_cpu_step().await,
            None => {}
        }
        tokio::task::yield_now().await;
    }

    /// As [`Self::pace_step`], after an entry of `size`.
    pub async fn pace_entry(&self, purpose: Purpose, size: EntrySize) {
        if let Some(budget) = self.select_index_budget(purpose) {
            let scheduler = self.store.segments.scheduler();
            scheduler.acquire_budget(budget, size.compute_charge_bytes()).await;
        }
        self.pace_step(purpose).await;
    }

    fn select_index_budget(&self, purpose: Purpose) -> Option<Budget> {
        match purpose {
            Purpose::SegmentCompaction => Some(Budget::CompactionIndexChange),
            Purpose::Demotion | Purpose::PackCompaction => Some(Budget::IndexChange),
            _ => self.is_rebalancing(purpose).then_some(Budget::IndexChange),
        }
    }
}
