//! The placement loop and migration engine of a shard leader. `tiermem_placement` decides, and
//! this module performs the I/O.
//!
//! Each kind of work has its own loop, so a slow archive delays only the loops that need it. All
//! loops run their jobs through [`Engine::run_batch`].
//!
//! | Module | Wakes on | Work |
//! |---|---|---|
//! | `due` | The due-time index | Uploads and demotions; new due times after a policy change |
//! | `touches` | Reads and commits | Persists touches |
//! | `promotion` | Touches | Promotions to NVMe |
//! | `dram_promotion` | Touches | Promotions to DRAM |
//! | `moves` | Clients | Explicit moves |
//! | `explain` | Clients | Reports the decision for one group |
//! | `prefetch` | Clients | Touches groups before they are read |
//! | `pins` | Clients | Refuses a pin to a full tier |
//! | `dram_targets` | The index of DRAM targets | Keeps those groups in DRAM |
//! | `expiry` | The expiry index | Deletes groups whose TTL has ended |
//! | `evacuation` | Holders | Empties sparse files, and those with erased groups |
//! | `relief` | Nearly full holders | Uploads and demotes early |
//! | `repair` | The file table | Repair and drain |
//! | `rebuild` | A silent holder | Rebuilds its warm copies from the archive |
//! | `relocation` | A moved leadership | Moves the warm copies to the leader |
//! | `upload` | An abandoned upload | Fences its PUT with a tombstone |
//! | `packs` | Garbage in packs | Compacts and deletes packs |
//! | `pack_erasure` | Deletions of groups | Empties the packs that name them |
//! | `pack_scrub` | A timer | Finds missing and corrupt packs |
//! | `housekeeping` | A timer | Closes attempts, collects garbage, tracks draining nodes |
//!
//! Invariants:
//! - All state here may be lost at any time: the next leader derives the work from the index.
//! - A group is in at most one unfenced attempt, and an attempt fences only less urgent ones.

mod attempt;
mod copy;
mod dram_promotion;
mod dram_targets;
mod due;
mod engine;
mod evacuation;
mod expiry;
mod explain;
mod housekeeping;
mod job_limits;
mod moves;
mod pack_erasure;
mod pack_scrub;
mod packs;
mod pins;
mod prefetch;
mod promotion;
mod queue;
mod rebuild;
mod relief;
mod relocation;
mod repair;
mod resources;
mod salvage;
mod shared_packs;
mod time_repair;
mod touches;
mod upload;
mod view;

use std::sync::Arc;

use engine::{Engine, TICK};
pub(crate) use resources::{Counters, MemoryBudget};
pub(crate) use salvage::UnreadablePayloads;
use tiermem_placement::Policy;
use tiermem_proto::{AgingTime, Error, FileId, GroupKey, Result, Tier};
use tiermem_shard::GroupRecord;
use tiermem_storage::Tasks;

use crate::node::Node;
use crate::raft_host::Shard;

/// Starts the node-wide work: dropping idle groups from DRAM.
pub(crate) fn start(node: &Arc<Node>) {
    let evictor = node.clone();
    node.tasks.spawn(async move {
        evictor.clock.wait_for_estimate().await;
        loop {
            evictor.activity.sleep_until_tick(TICK).await;
            let hot_window = Policy::new(&evictor.policy.get_config()).hot_window();
            evictor.dram.evict_idle(evictor.get_aging_time() - hot_window);
        }
    });
}

/// The latest time at which a group that was written at `time` is evaluated.
pub(crate) fn compute_commit_due_time(node: &Node, time: AgingTime) -> AgingTime {
    Policy::new(&node.policy.get_config()).compute_due_time_after_write(time)
}

/// The engine of one shard during one term. The Raft event loop calls `start` and `stop`, so they
/// must not block. `record_touch` and `record_commit` are on the path of every turn.
pub(crate) struct Leadership {
    engine: Arc<Engine>,
    tasks: Tasks,
}

impl Leadership {
    /// The replica has applied an entry of its term, so its state includes all earlier terms.
    pub fn start(node: Arc<Node>, shard: Arc<Shard>) -> Arc<Self> {
        let tasks = node.tasks.create_child();
        let engine = Arc::new(Engine::new(node, shard));
        let (waiting_engine, loop_tasks) = (engine.clone(), tasks.clone());
        tasks.spawn(async move {
            // The monotonic clock of a machine that was suspended is behind until the next samples.
            waiting_engine.node.clock.request_sampling();
            waiting_engine.node.clock.wait_for_estimate().await;
            Self::spawn_loops(&waiting_engine, &loop_tasks);
        });
        Arc::new(Self { engine, tasks })
    }

    fn spawn_loops(engine: &Arc<Engine>, tasks: &Tasks) {
        tasks.spawn(engine.clone().run_with_policy(Engine::run_housekeeping));
        tasks.spawn_background(engine.clone().run_with_policy(Engine::run_due_loop));
        tasks.spawn(engine.clone().run_touch_loop());
        tasks.spawn(engine.clone().run_nvme_promotions());
        tasks.spawn(engine.clone().run_dram_promotions());
        tasks.spawn_background(engine.clone().run_repairs());
        tasks.spawn_background(engine.clone().run_warm_rebuilds());
        tasks.spawn_background(engine.clone().run_warm_relocations());
        tasks.spawn_background(engine.clone().run_segment_compaction());
        tasks.spawn_background(engine.clone().run_with_policy(Engine::run_space_relief));
        tasks.spawn_background(engine.clone().run_pack_loop());
        tasks.spawn_background(engine.clone().run_pack_listing());
        tasks.spawn_background(engine.clone().run_pack_scrub());
        tasks.spawn(engine.clone().run_latency_probes());
        tasks.spawn(engine.clone().run_dram_targets());
        tasks.spawn(engine.clone().run_expiry());
        tasks.spawn(time_repair::run_time_repair(engine.node.clone(), engine.shard.clone()));
    }

    pub fn stop(&self) {
        self.tasks.stop();
    }

    /// A read has touched the group, and has put what it fetched into DRAM.
    pub fn record_touch(&self, group: &GroupKey, record: &GroupRecord, time: AgingTime) {
        self.engine.record_touch(group, record, time);
    }

    /// A commit that is no import has been applied and written through to DRAM.
    pub fn record_commit(&self, group: &GroupKey, is_new_group: bool, time: AgingTime) {
        self.engine.record_commit(group, is_new_group, time);
    }

    /// The latest touch, persisted or not.
    pub fn get_last_access_time(&self, group: &GroupKey, record: &GroupRecord) -> AgingTime {
        record.placement.last_access_time.max(self.engine.touches.get_recent_time(group))
    }

    /// Serves `Memory.Move`. It fails with `NotLeader` when the engine stops.
    pub async fn move_group(&self, group: GroupKey, tier: Tier) -> Result<()> {
        let result = self.tasks.bind(self.engine.move_group(&group, tier)).await;
        result.unwrap_or_else(|| Err(Error::not_leader(None)))
    }

    /// A holder asks to move the live payloads of `groups` out of its sparse segment `file`, into
    /// a new segment on the same node. It repeats the request while references remain.
    pub fn evacuate(&self, file: FileId, groups: Vec<GroupKey>) {
        for group in groups {
            self.engine.evacuations.update(group, |files| files.extend([file]));
        }
    }

    /// The groups that are due, queued or running.
    pub fn count_pending_migrations(&self) -> u64 {
        self.engine.count_pending_migrations().unwrap_or(0)
    }

    /// The files whose copies must be replaced, and the groups whose warm copy is being rebuilt.
    pub fn count_pending_repairs(&self) -> u64 {
        self.engine.count_pending_repairs().unwrap_or(1)
    }
}

impl Drop for Leadership {
    fn drop(&mut self) {
        self.stop();
    }
}
