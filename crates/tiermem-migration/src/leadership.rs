//! The handle of the engine of one led shard.

use std::sync::Arc;

use tiermem_control::RepairProgress;
use tiermem_holder::{CompactForErasure, SegmentReferences};
use tiermem_placement::parts::needs_payload_touch;
use tiermem_proto::{AgingTime, Error, FileId, GroupKey, Result, Tier};
use tiermem_replica::Shard;
use tiermem_shard::query::{self, Slice};
use tiermem_shard::{GroupRecord, Slot};
use tiermem_storage::Tasks;

use crate::components::Components;
use crate::engine::Engine;
use crate::migrator::Migrator;

/// The engine of one shard during one term. The Raft event loop calls `start` and `stop`, so they
/// must not block. `record_touch` and `record_commit` are on the path of every turn.
pub struct Leadership {
    pub(crate) engine: Arc<Engine>,
    pub(crate) components: Arc<Components>,
    pub(crate) tasks: Tasks,
}

impl Leadership {
    /// The replica has applied an entry of its term, so its state includes all earlier terms.
    pub(crate) fn start(migrator: Arc<Migrator>, shard: Arc<Shard>) -> Arc<Self> {
        let tasks = migrator.member.tasks.create_child();
        tasks.spawn_background(tiermem_holder::run_locator(migrator.store.clone(), shard.clone()));
        let engine = Arc::new(Engine::new(migrator, shard, tasks.clone()));
        let components = Arc::new(Components::new(engine.clone()));
        engine.migrator.reconciler.add_engine(&components, tasks.clone());
        Arc::new(Self { engine, components, tasks })
    }

    pub(crate) fn stop(&self) {
        self.tasks.stop();
        self.engine.migrator.reconciler.remove_engine(&self.engine);
    }

    /// The payloads among `slices` whose read at `time` must be persisted; usually there is none.
    pub fn list_stale_slots(
        &self,
        record: &GroupRecord,
        slices: &[Slice],
        time: AgingTime,
    ) -> Vec<Slot> {
        let policy = self.engine.policy.lock().clone();
        let is_stale = |slice: &&Slice| needs_payload_touch(record, &slice.payload, time, &policy);
        slices.iter().filter(is_stale).map(|slice| slice.slot).collect()
    }

    /// A read has touched the group and its `stale_slots`, and has put what it fetched into DRAM.
    pub fn record_touch(
        &self,
        group: &GroupKey,
        record: &GroupRecord,
        stale_slots: &[Slot],
        time: AgingTime,
    ) {
        if !stale_slots.is_empty() {
            self.components.touch_recorder.record_payload_touch(group, Some(stale_slots), time);
        }
        self.components.touch_recorder.record_touch(group, record, time);
    }

    /// A commit that is no import has been applied and written through to DRAM.
    pub fn record_commit(&self, group: &GroupKey, is_new_group: bool, time: AgingTime) {
        self.components.touch_recorder.record_commit(group, is_new_group, time);
    }

    /// The latest touch, persisted or not.
    pub fn get_last_access_time(&self, group: &GroupKey, record: &GroupRecord) -> AgingTime {
        record.placement.last_access_time.max(self.engine.touches.get_recent_time(group))
    }

    /// Serves `Memory.Move`. It fails with `NotLeader` when the engine stops.
    pub async fn move_group(&self, group: GroupKey, tier: Tier) -> Result<()> {
        let result = self.tasks.bind(self.components.target_manager.move_group(&group, tier)).await;
        result.unwrap_or_else(|| Err(Error::not_leader(None)))
    }

    /// Queues the move of the live payloads of `groups` out of `file`, into a new pack or a new
    /// segment on the same node. The caller repeats the request while references remain.
    pub fn compact(&self, file: FileId, groups: Vec<GroupKey>) {
        let queue = match file {
            FileId::Segment(_) => &self.engine.compactions,
            FileId::Pack(_) => &self.engine.pack_rewrites,
        };
        for group in groups {
            queue.update(group, |files| files.extend([file]));
        }
    }

    /// Serves [`CompactForErasure`].
    pub fn compact_for_erasure(&self, call: CompactForErasure) -> Result<bool> {
        let CompactForErasure { mut request, allows_local_rewrite } = call;
        if allows_local_rewrite {
            self.engine.erased_segments.insert(request.file);
            // The holder cannot list the groups of a segment with a corrupt directory.
            if request.groups.is_empty() {
                request.groups = self.components.repairer.list_damaged_groups(request.file);
            }
        }
        self.compact(request.file, request.groups);
        Ok(!self.engine.take_view()?.topology.exhausted.is_empty())
    }

    /// Serves [`tiermem_holder::ListSegmentReferences`].
    pub fn list_segment_references(
        &self,
        node: tiermem_proto::NodeId,
    ) -> Result<SegmentReferences> {
        let view = self.engine.take_view()?;
        let files = self.engine.member.check_index(query::list_segments(&view.rows, node))?;
        Ok(SegmentReferences {
            live_bytes: files.into_iter().map(|(id, file)| (id, file.live_bytes)).collect(),
            lacks_space: !view.topology.exhausted.is_empty(),
        })
    }

    /// Whether a migration of `group` is running, or an urgent erasure waits for the group.
    pub fn is_migrating(&self, group: &GroupKey) -> bool {
        let claims = self.engine.claims.lock();
        claims.contains(group) || claims.reserved_groups.contains(group)
    }

    /// The groups that are due, queued or running.
    pub fn count_pending_migrations(&self) -> u64 {
        self.components.demoter.count_pending_migrations().unwrap_or(0)
    }

    /// The files whose copies must be replaced, and the groups whose warm copy is being rebuilt.
    /// Attached payloads that may have lost copies count as one more.
    pub fn count_pending_repairs(&self) -> u64 {
        let lacks_locations =
            self.components.repairer.has_unconfirmed_attachments().unwrap_or(true);
        self.components.repairer.count_pending_repairs().unwrap_or(1) + u64::from(lacks_locations)
    }

    /// Whether all pending repairs are moves of verified copies, while a member has no space for them.
    pub fn has_only_deferred_moves(&self) -> bool {
        let repairer = &self.components.repairer;
        repairer.has_only_deferred_moves().unwrap_or(false)
            && !repairer.has_unconfirmed_attachments().unwrap_or(true)
    }

    /// Whether the repair is copying payloads.
    pub fn get_repair_progress(&self) -> RepairProgress {
        self.components.repairer.repair_progress.lock().unwrap_or(RepairProgress::Waiting)
    }

    /// A lower bound of the copies that each fresh payload has on responsive nodes.
    pub fn count_min_copies(&self) -> Result<u32> {
        Ok(self.components.repairer.count_min_copies()? as u32)
    }

    /// Whether the latest check has found the copies on `node`, which is no member any more.
    pub fn is_former_holder_confirmed(&self, node: tiermem_proto::NodeId) -> bool {
        self.components.engine.former_holders.is_confirmed(node)
    }

    /// The nodes with a segment that the shard refers to.
    pub fn list_holders(&self) -> Result<Vec<tiermem_proto::NodeId>> {
        let repairer = &self.components.repairer;
        Ok(Vec::from_iter(repairer.list_referenced_holders(&repairer.engine.take_view()?)?))
    }
}

impl Drop for Leadership {
    fn drop(&mut self) {
        self.stop();
    }
}
