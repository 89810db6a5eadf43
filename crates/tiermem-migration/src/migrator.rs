//! What the engines of all led shards of one node share.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use tiermem_admission::StageTimes;
use tiermem_backup::ArchiveAuthority;
use tiermem_holder::{
    Compact, CompactForErasure, DiscardStalledPacks, ListSegmentReferences, PayloadStore,
};
use tiermem_member::Member;
use tiermem_ownership::{ClaimManager, MarkMissingPacks, SweepForeignPacks};
use tiermem_placement::Policy;
use tiermem_proto::{AgingTime, Error, Result, ShardId};
use tiermem_replica::{ReplicaHost, Shard};

use crate::eviction::NodeSpace;
use crate::latency_probes::run_latency_probes;
use crate::leadership::Leadership;
use crate::reconciler::{Reconciler, run_observer};
use crate::resources::Counters;
use crate::salvage::UnreadablePayloads;

/// The placement and migration work of one node.
pub struct Migrator {
    pub(crate) member: Arc<Member>,
    pub(crate) replicas: Arc<ReplicaHost>,
    pub(crate) store: Arc<PayloadStore>,
    /// The claim of this cluster on the archive.
    pub ownership: Arc<ClaimManager>,
    /// The totals of all engines.
    pub counters: Counters,
    /// What the tasks of all engines wait for.
    pub stage_times: StageTimes,
    /// Held while a demotion reads a pack from local copies. Packs that shared the disk would all
    /// be complete together, and their uploads would compete with recalls in one burst.
    pub(crate) pack_read_lock: tokio::sync::Mutex<()>,
    pub(crate) space: NodeSpace,
    pub(crate) pending_pins: parking_lot::Mutex<crate::pending_pins::PendingPins>,
    pub(crate) unreadable_payloads: UnreadablePayloads,
    pub(crate) reconciler: Arc<Reconciler>,
    pub(crate) leaderships: RwLock<BTreeMap<ShardId, Arc<Leadership>>>,
}

impl Migrator {
    /// Creates a migrator that leads no shard yet.
    pub fn new(store: Arc<PayloadStore>) -> Arc<Self> {
        Arc::new(Self {
            member: store.member.clone(),
            replicas: store.replicas.clone(),
            ownership: ClaimManager::new(store.clone()),
            store,
            counters: Counters::default(),
            stage_times: StageTimes::default(),
            pack_read_lock: Default::default(),
            space: NodeSpace::default(),
            pending_pins: Default::default(),
            unreadable_payloads: UnreadablePayloads::default(),
            reconciler: Arc::default(),
            leaderships: RwLock::default(),
        })
    }

    /// Serves the calls of other nodes, and starts the reconciler.
    pub fn start(self: &Arc<Self>) {
        crate::lineage::register_calls(self);
        crate::override_copies::register_calls(self);
        crate::trimmed_payloads::register_calls(self);
        self.member.calls.register(self, |migrator, Compact { shard, file, groups }| async move {
            migrator
                .get_leadership(&*migrator.replicas.get_led_shard(shard)?)?
                .compact(file, groups);
            Ok(())
        });
        self.member.calls.register(self, |migrator, call: CompactForErasure| async move {
            let shard = migrator.replicas.get_led_shard(call.request.shard)?;
            migrator.get_leadership(&shard)?.compact_for_erasure(call)
        });
        self.member.calls.register(self, |migrator, call: ListSegmentReferences| async move {
            let shard = migrator.replicas.get_led_shard(call.shard)?;
            migrator.get_leadership(&shard)?.list_segment_references(call.node)
        });
        self.member.calls.register(self, |migrator, call: DiscardStalledPacks| async move {
            let shard = migrator.replicas.get_led_shard(call.shard)?;
            migrator
                .get_leadership(&shard)?
                .engine
                .stored_packs
                .discard_stalled_packs(call.end_epoch);
            Ok(())
        });
        self.member.calls.register(self, |migrator, SweepForeignPacks(shard)| async move {
            migrator
                .get_leadership(&*migrator.replicas.get_led_shard(shard)?)?
                .sweep_foreign_packs()
                .await
        });
        self.member.calls.register(self, |migrator, MarkMissingPacks(shard)| async move {
            migrator
                .get_leadership(&*migrator.replicas.get_led_shard(shard)?)?
                .mark_missing_packs()
                .await
        });
        self.member.tasks.spawn(self.reconciler.clone().run_dispatcher());
        self.member.tasks.spawn(run_observer(self.clone()));
        self.member.tasks.spawn(run_latency_probes(self.clone()));
    }

    /// Starts the engine of `shard` for its new term. It does not block.
    pub fn start_leading(self: &Arc<Self>, shard: &Arc<Shard>) {
        let leadership = Leadership::start(self.clone(), shard.clone());
        self.leaderships.write().insert(shard.id, leadership);
    }

    /// The led `shard` has applied entries. It does not block.
    pub fn record_apply(&self, shard: &Shard) {
        if let Some(leadership) = self.leaderships.read().get(&shard.id) {
            leadership.engine.trigger.record_apply();
        }
    }

    /// Stops the engine of `shard`, which also ends its reference to this migrator.
    pub fn stop_leading(&self, shard: &Shard) {
        let leadership = self.leaderships.write().remove(&shard.id);
        leadership.inspect(|leadership| leadership.stop());
    }

    /// The engine of `shard` in the current term, or `NotLeader`.
    pub fn get_leadership(&self, shard: &Shard) -> Result<Arc<Leadership>> {
        let leadership = self.leaderships.read().get(&shard.id).cloned();
        // A task may still have the handle of a replica that was removed and created again.
        let leadership =
            leadership.filter(|leadership| std::ptr::eq(&*leadership.engine.shard, shard));
        leadership.ok_or_else(|| Error::not_leader(shard.get_leader()))
    }

    /// One message for each of the first damaged packs of each led shard.
    pub fn describe_damaged_packs(&self) -> Vec<String> {
        let leaderships: Vec<_> = self.leaderships.read().values().cloned().collect();
        leaderships.iter().flat_map(|leadership| leadership.describe_damaged_packs()).collect()
    }

    /// The latest time at which a group that was written at `time` is evaluated.
    pub fn compute_commit_due_time(&self, time: AgingTime) -> AgingTime {
        Policy::new(&self.member.policy.get_config()).compute_due_time_after_write(time)
    }
}

#[async_trait::async_trait]
impl ArchiveAuthority for Migrator {
    fn is_original(&self) -> bool {
        self.ownership.is_original()
    }

    async fn authorize_upload(&self) -> Result<()> {
        tiermem_ownership::authorize_upload(&self.ownership).await?;
        self.ownership.record_archive_change();
        Ok(())
    }
}
