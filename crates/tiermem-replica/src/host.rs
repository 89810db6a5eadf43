//! The replicas of one node, as its other subsystems see them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock};
use tiermem_consensus::{Envelope, RecoveryState};
use tiermem_member::Member;
use tiermem_proto::{Error, ErrorKind, GroupKey, NodeId, Result, ShardId};
use tiermem_shard::Outcome;
use tiermem_storage::dram::DramTier;
use tiermem_storage::segment::SegmentStore;
use tiermem_transport::{RaftBatch, Route};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::commit_rate::CommitRate;
use crate::hosted::MAX_EARLY_BYTES;
use crate::inbox_budget::InboxBudget;
use crate::input::{Inbox, Input, InputReceiver};
use crate::shard::Shard;
use crate::snapshot_sessions::SnapshotSessions;

/// Receives the events of the replicas of a node. The event loops call it, so no method may block.
pub trait ReplicaObserver: Send + Sync {
    /// `shard` leads a data shard and has applied an entry of its term, so its state includes all
    /// earlier terms.
    fn start_leading(&self, shard: &Arc<Shard>);

    /// The term of the last [`Self::start_leading`] of `shard` has ended.
    fn stop_leading(&self, shard: &Shard);

    /// A shard for which [`Self::start_leading`] was called has applied and published entries.
    fn record_leader_apply(&self, shard: &Shard);

    /// Orders the voters of the led `shard` by preference for new entries and their attachments.
    fn sort_voters(&self, shard: &Shard) -> Vec<NodeId>;

    /// A replica is new, or its members have changed.
    fn record_membership_change(&self);

    /// A replica of a data shard has applied commands with `outcomes`.
    fn record_outcomes(&self, outcomes: &[Outcome], dropped_copies: &[tiermem_shard::DroppedCopy]);
}

/// The replicas on this node, the control group included.
pub struct ReplicaHost {
    /// The node.
    pub member: Arc<Member>,
    pub(crate) dram: Arc<DramTier>,
    pub(crate) segments: Arc<SegmentStore>,
    pub(crate) inbox: Inbox,
    /// Present until the event loops start.
    pub(crate) inputs: Mutex<Option<Vec<InputReceiver>>>,
    pub(crate) shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
    pub(crate) snapshot_sessions: SnapshotSessions,
    /// The log of each of these shards is truncated through this index, whatever its retention.
    pub log_floors: Mutex<BTreeMap<ShardId, u64>>,
    /// The size of the entries that were written since the last periodic flush of the index.
    pub(crate) unflushed_log_bytes: AtomicU64,
    /// The node asks for, or has, the permit to discard all its replicas.
    pub(crate) is_discarding: AtomicBool,
    /// The last row that the control replica has written, and its decoded map. The next version then
    /// shares its unchanged shards with the map of the node.
    pub(crate) control_map: Mutex<Option<(bytes::Bytes, tiermem_control::ClusterMap)>>,
    /// One permit for each byte that further early commands may take.
    pub early_bytes: Arc<Semaphore>,
    inbox_budget: InboxBudget,
    commit_rate: Mutex<CommitRate>,
    /// Set once the index files have a pin checkpoint of this boot.
    pub(crate) first_pin_checkpoint: tokio::sync::OnceCell<()>,
}

impl ReplicaHost {
    /// Creates a host whose replicas are not open yet; see `start_replicas`.
    pub fn new(member: Arc<Member>, dram: Arc<DramTier>, segments: Arc<SegmentStore>) -> Arc<Self> {
        let (inbox, inputs) = Inbox::create(member.environment.event_loop_count);
        Arc::new(Self {
            member,
            dram,
            segments,
            inbox,
            inputs: Mutex::new(Some(inputs)),
            shards: RwLock::default(),
            snapshot_sessions: SnapshotSessions::default(),
            log_floors: Mutex::default(),
            unflushed_log_bytes: AtomicU64::new(0),
            is_discarding: AtomicBool::new(false),
            control_map: Mutex::default(),
            early_bytes: Arc::new(Semaphore::new(MAX_EARLY_BYTES)),
            inbox_budget: InboxBudget::default(),
            commit_rate: Mutex::default(),
            first_pin_checkpoint: Default::default(),
        })
    }

    /// Runs a task whose failure stops the node.
    pub(crate) fn spawn_essential(
        &self,
        task: impl Future<Output = tiermem_storage::Result<()>> + Send + 'static,
    ) {
        let tasks = self.member.tasks.clone();
        self.member.tasks.spawn(async move {
            if let Err(error) = task.await {
                tasks.fail(error);
            }
        });
    }

    /// Hands Raft messages to the replicas, or drops them if too many wait. It does not block.
    /// Returns whether the sender is a member of the cluster.
    pub fn receive_raft(&self, mut batch: RaftBatch) -> bool {
        let (member, Route { cluster_id, from, to }) = (&self.member, batch.route);
        if (cluster_id, to) != (member.cluster.cluster_id, member.id)
            || !member.accept_sender(from, batch.extension)
        {
            return false;
        }
        member.cluster.history.remove_held_messages(&mut batch);
        for loss in member.cluster.list_prepared_losses() {
            batch.messages.retain(|(id, _)| !loss.suspends_replica(&member.info.name, *id));
        }
        member.record_contact(&batch);
        self.answer_heartbeats(from.id, &mut batch.messages);
        if !batch.messages.is_empty()
            && let Some(permit) = self.inbox_budget.admit_messages(&batch.messages)
        {
            let permit = Arc::new(permit);
            for (id, envelope) in batch.messages {
                self.inbox.send(id, Input::Message(from.id, envelope, permit.clone()));
            }
        }
        true
    }

    /// Sends one batch to each of the nodes. It does not block.
    pub(crate) fn send_messages(
        &self,
        batches: impl IntoIterator<Item = (NodeId, Vec<(ShardId, Envelope)>)>,
    ) {
        let (member, map) = (&self.member, self.member.get_map());
        let (sender_state, extension) = (member.get_own_state(), member.get_sender_extension());
        for (to, messages) in batches {
            if let Some(address) = member.cluster.addresses.resolve_address(&map, to) {
                let route = member.get_route(to);
                let batch = RaftBatch { route, sender_state, messages, extension };
                member.environment.network.send_raft(&address, batch);
            }
        }
    }

    /// Counts a commit of a led shard for [`Self::is_cpu_bound`].
    pub fn record_commit(&self) {
        self.commit_rate.lock().record_commit(Instant::now());
    }

    /// Whether the node leads commits at a high rate, and needs several threads for its requests.
    /// It then omits the optimizations of latency that cost CPU time.
    pub fn is_cpu_bound(&self) -> bool {
        self.member.tasks.is_pool_active() && self.commit_rate.lock().is_high(Instant::now())
    }

    /// The replica of `id`, if this node has one.
    pub fn get_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.read().get(&id).cloned()
    }

    /// The number of open replicas.
    pub fn count_shards(&self) -> usize {
        self.shards.read().len()
    }

    /// All open replicas, in ID order.
    pub fn list_shards(&self) -> Vec<Arc<Shard>> {
        self.shards.read().values().cloned().collect()
    }

    /// The replica of `id`, if this node believes that it leads; otherwise `NotLeader`.
    pub fn get_led_shard(&self, id: ShardId) -> Result<Arc<Shard>> {
        let shard = self.get_shard(id).ok_or_else(|| Error::not_leader(None))?;
        if let Some(cause) = shard.get_halt_cause() {
            return Err(Error::new(ErrorKind::NotLeader, cause));
        }
        match shard.get_leader() {
            Some(leader) if leader == self.member.id => Ok(shard),
            leader => {
                // The caller may have come here because the leader does not answer.
                self.member.activity.record_demand();
                Err(Error::not_leader(leader))
            }
        }
    }

    /// As [`Self::get_led_shard`], for the shard that owns `group`.
    pub fn find_led_shard(&self, group: &GroupKey) -> Result<Arc<Shard>> {
        self.find_key_leader(group.as_bytes()).inspect(|shard| shard.load.record_request(group))
    }

    /// As [`Self::get_led_shard`], for the shard that owns the encoded `key`.
    pub fn find_key_leader(&self, key: &[u8]) -> Result<Arc<Shard>> {
        let map = self.member.get_map();
        map.check_conversion()?;
        let shard = self.get_led_shard(map.find_shard(key))?;
        self.check_repeated_splits(&shard)?;
        // A request stores times. A leader reaches a quorum, so it lacks the time only briefly.
        self.member.clock.check_estimate()?;
        Ok(shard)
    }

    /// The replicas of data shards that have state.
    pub fn list_data_shards(&self) -> Vec<Arc<Shard>> {
        let mut shards = self.list_shards();
        shards.retain(|s| {
            s.id != ShardId::CONTROL && s.get_view().recovery_state != RecoveryState::Empty
        });
        shards
    }

    /// Whether this node believes that it leads the control group.
    pub fn is_control_leader(&self) -> bool {
        self.get_shard(ShardId::CONTROL)
            .is_some_and(|shard| shard.get_leader() == Some(self.member.id))
    }
}
