//! The state that all tasks of a cluster member share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tiermem_config::Config;
use tiermem_control::{ClusterMap, NodeInfo};
use tiermem_proto::{
    AgingTime, BootId, Error, ErrorKind, GroupKey, NodeId, PayloadId, Result, ShardId,
};
use tiermem_storage::dram::DramTier;
use tiermem_storage::pack::PackStore;
use tiermem_storage::segment::{SegmentOptions, SegmentStore};
use tiermem_storage::{StorageError, Tasks};
use tokio::time::Instant;

use crate::cluster::{ClusterRecord, ClusterView, FailureDetector};
use crate::cluster_time::{self, ClusterClock};
use crate::data::{CopyBatches, LoadLimiter, PackPins};
use crate::peer::{MemberRequest, PeerRequest, Request, Response};
use crate::peer_latency::PeerLatencies;
use crate::raft_host::{Inbox, Shard, SnapshotSessions};
use crate::{Environment, NodeOptions, cluster, holder, migration, raft_host};

/// The timeout of a peer call that moves no payloads.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A peer that has been silent for longer is the last choice for reads and writes.
const SILENCE_LIMIT: Duration = Duration::from_millis(300);

/// What the latest Raft batch of a peer has shown.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerHealth {
    /// The node has been heard from lately. Only a leader hears from all members of its shard.
    pub is_responsive: bool,
    /// The space for foreground writes on its NVMe tier.
    pub available_bytes: u64,
}

/// A node that belongs to a cluster.
pub(crate) struct Node {
    pub id: NodeId,
    pub boot: BootId,
    pub info: NodeInfo,
    /// The file of this node. Read the keys of the cluster policy from `policy` instead.
    pub config: Config,
    pub policy: cluster::PolicyState,
    pub environment: Environment,
    pub tasks: Tasks,
    pub cluster: ClusterView,
    pub clock: ClusterClock,
    pub dram: DramTier,
    pub segments: Arc<SegmentStore>,
    pub packs: PackStore,
    pub ownership: crate::ownership::OwnershipState,
    pub pack_pins: PackPins,
    pub copy_batches: CopyBatches,
    pub load_limiter: LoadLimiter,
    pub holder: holder::State,
    pub erasure: crate::erasure::ErasureState,
    pub unreadable_payloads: migration::UnreadablePayloads,
    pub migration_counters: migration::Counters,
    pub migration_memory: migration::MemoryBudget,
    pub failure_detector: FailureDetector,
    pub snapshot_sessions: SnapshotSessions,
    /// The process is about to exit, so its replicas give up their leaderships.
    pub is_stopping: AtomicBool,
    pub tenant_usage: crate::quota::TenantUsage,
    pub activity: cluster::Activity,
    pub warnings: crate::Warnings,
    pub peer_latencies: PeerLatencies,
    pub inbox: Inbox,
    pub inbox_budget: raft_host::InboxBudget,
    /// The replicas on this node, the control group included.
    pub shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
    peer_contacts: Mutex<BTreeMap<NodeId, (Instant, u64)>>,
    next_payload_sequence: AtomicU64,
    random: Mutex<StdRng>,
}

impl Node {
    /// Opens the tiers and replicas, and starts the background tasks.
    pub async fn start(
        options: NodeOptions,
        environment: Environment,
        record: ClusterRecord,
    ) -> Result<Arc<Self>, StorageError> {
        let NodeOptions { info, boot, config, .. } = options;
        let (id, tasks) = (record.node_id, environment.tasks.clone());
        let capacity_bytes = config.nvme.capacity.as_u64();
        let segment_options = SegmentOptions { node: id, boot, capacity_bytes };
        let segments =
            SegmentStore::open(environment.disk.clone(), segment_options, &tasks).await?;
        segments.scheduler().apply_config(&config.scheduler);
        let (inbox, receiver) = tokio::sync::mpsc::unbounded_channel();
        let seed = std::array::from_fn(|index| boot.0[index % boot.0.len()]);
        let history = cluster::DirectoryHistory::load(
            &*environment.index.snapshot(),
            &record,
            &environment.directory_identity,
            &info.peer_address,
        )?;
        let node = Arc::new(Self {
            id,
            boot,
            info,
            policy: cluster::PolicyState::new(&config, &record.map.extension.policy),
            dram: DramTier::new(config.dram.capacity.as_u64())
                .with_probation(config.damping.dram_probation),
            packs: PackStore::new(environment.archive.clone(), record.map.cluster_id)
                .with_scheduler(segments.scheduler().clone()),
            segments,
            clock: ClusterClock::new(environment.clock.clone()),
            cluster: ClusterView::new(record, history, environment.index.clone()),
            config,
            environment,
            tasks,
            ownership: Default::default(),
            pack_pins: PackPins::default(),
            copy_batches: CopyBatches::default(),
            load_limiter: LoadLimiter::default(),
            holder: holder::State::default(),
            erasure: Default::default(),
            unreadable_payloads: Default::default(),
            migration_counters: migration::Counters::default(),
            migration_memory: migration::MemoryBudget::default(),
            failure_detector: FailureDetector::default(),
            snapshot_sessions: SnapshotSessions::default(),
            is_stopping: AtomicBool::new(false),
            tenant_usage: Default::default(),
            activity: cluster::Activity::default(),
            warnings: crate::Warnings::default(),
            peer_latencies: PeerLatencies::default(),
            inbox,
            inbox_budget: Default::default(),
            shards: RwLock::default(),
            peer_contacts: Mutex::default(),
            next_payload_sequence: AtomicU64::new(0),
            random: Mutex::new(StdRng::from_seed(seed)),
        });
        raft_host::start(&node, receiver)?;
        cluster::start(&node);
        node.tasks.spawn(cluster_time::run_sampling(node.clone()));
        node.tasks.spawn(cluster::resume_tenant_deletions(node.clone()));
        crate::quota::start(&node);
        holder::start(&node);
        crate::split::start(&node);
        migration::start(&node);
        Ok(node)
    }

    /// The newest cluster map that this node has seen.
    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.cluster.get_map()
    }

    /// The cluster time, for decisions that can be undone.
    pub fn get_unix_time_us(&self) -> u64 {
        self.clock.get_time_us()
    }

    /// The issue time of a new request ID.
    pub fn get_request_time_us(&self) -> u64 {
        self.get_map().convert_to_request_time(self.get_unix_time_us())
    }

    /// The time from which the TTL of a new write counts. It is never too early.
    pub fn get_ttl_start_time(&self) -> Result<AgingTime> {
        Ok(self.get_map().convert_to_ttl_time(self.clock.get_upper_bound_us()?))
    }

    /// The time up to which groups count as idle. It is the lower bound of a provisional time, so
    /// that wrong clocks demote no group.
    pub fn get_aging_time(&self) -> AgingTime {
        let time_us = self.clock.get_lower_bound_us().unwrap_or_else(|_| self.get_unix_time_us());
        self.get_map().clock.convert(time_us)
    }

    pub fn draw_random(&self) -> u64 {
        self.random.lock().random()
    }

    pub fn allocate_payload_id(&self) -> PayloadId {
        let sequence = self.next_payload_sequence.fetch_add(1, Ordering::Relaxed);
        PayloadId { boot: self.boot, sequence }
    }

    pub fn get_shard(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.read().get(&id).cloned()
    }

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
            Some(leader) if leader == self.id => Ok(shard),
            leader => {
                // The caller may have come here because the leader does not answer.
                self.activity.record_demand();
                Err(Error::not_leader(leader))
            }
        }
    }

    /// As [`Node::get_led_shard`], for the shard that owns `group`.
    pub fn find_led_shard(&self, group: &GroupKey) -> Result<Arc<Shard>> {
        self.find_key_leader(group.as_bytes()).inspect(|shard| shard.load.record_request(group))
    }

    /// As [`Node::get_led_shard`], for the shard that owns the encoded `key`.
    pub fn find_key_leader(&self, key: &[u8]) -> Result<Arc<Shard>> {
        let shard = self.get_led_shard(self.get_map().find_shard(key))?;
        // A request stores times. A leader reaches a quorum, so it lacks the time only briefly.
        self.clock.check_estimate()?;
        Ok(shard)
    }

    /// Passes on the result of an index read. `Invariant` fails only the caller. Any other error
    /// stops the node; after `Corrupt`, it discards its metadata and catches up from its peers.
    pub fn check_index<T>(&self, result: Result<T, StorageError>) -> Result<T> {
        result.map_err(|error| {
            if let StorageError::Invariant(violation) = &error {
                return raft_host::report_failed_query(&self.warnings, violation);
            }
            self.tasks.fail(error.clone());
            Error::unavailable(format!("the index of node {:?} failed: {error}", self.info.name))
        })
    }

    /// A peer whose replicas are idle may be silent for longer.
    pub fn record_contact(&self, peer: NodeId, available_bytes: u64, is_idle: bool) {
        let divisor = if is_idle { tiermem_consensus::IDLE_TICK_DIVISOR / 2 } else { 1 };
        let deadline = Instant::now() + SILENCE_LIMIT * divisor;
        self.peer_contacts.lock().insert(peer, (deadline, available_bytes));
    }

    pub fn get_peer_health(&self, peer: NodeId) -> PeerHealth {
        if peer == self.id {
            let available_bytes = self.segments.available_bytes();
            return PeerHealth { is_responsive: true, available_bytes };
        }
        let contact = self.peer_contacts.lock().get(&peer).copied();
        PeerHealth {
            is_responsive: contact.is_some_and(|(deadline, _)| Instant::now() <= deadline),
            available_bytes: contact.map_or(self.config.nvme.capacity.as_u64(), |(_, bytes)| bytes),
        }
    }

    /// Calls a member of the cluster, which may be this node. After an error, the call may or may
    /// not have taken effect.
    pub async fn call<T: TryFrom<Response, Error: Into<Error>>>(
        self: &Arc<Self>,
        to: NodeId,
        request: MemberRequest,
        timeout: Duration,
    ) -> Result<T> {
        let call = async {
            if to == self.id {
                return self.handle_member_request(request).await;
            }
            let map = self.get_map();
            let address = self.cluster.addresses.resolve_address(&map, to);
            let address =
                address.ok_or_else(|| Error::unavailable(format!("node {to} is unknown")))?;
            let request = PeerRequest(Request::Member {
                cluster_id: map.cluster_id,
                from: self.get_sender(to),
                to,
                request,
            });
            Ok(self.environment.network.call(&address, request).await?.0)
        };
        let response = tokio::time::timeout(timeout, call).await.map_err(|_| {
            Error::unavailable(format!("node {to} did not answer within {timeout:?}"))
        })??;
        T::try_from(response).map_err(Into::into)
    }

    /// Calls the leader of `shard`. It tries each desired replica at most once, and follows hints.
    pub async fn call_leader<T: TryFrom<Response, Error: Into<Error>>>(
        self: &Arc<Self>,
        shard: ShardId,
        request: MemberRequest,
    ) -> Result<T> {
        self.call_leader_within(shard, request, CALL_TIMEOUT).await
    }

    /// As [`Node::call_leader`], with a `timeout` for each replica.
    pub async fn call_leader_within<T: TryFrom<Response, Error: Into<Error>>>(
        self: &Arc<Self>,
        shard: ShardId,
        request: MemberRequest,
        timeout: Duration,
    ) -> Result<T> {
        let replicas = self.get_map().shards.get(&shard).map(|shard| shard.replicas.clone());
        let mut remaining = replicas.unwrap_or_default();
        let mut hint = self.get_shard(shard).and_then(|shard| shard.get_leader());
        let mut last_error = Error::not_leader(None);
        let mut tried = Vec::new();
        while let Some(target) = hint.take().or(remaining.first().copied()) {
            remaining.retain(|node| *node != target);
            tried.push(target);
            match self.call(target, request.clone(), timeout).await {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotLeader | ErrorKind::Unavailable) =>
                {
                    hint = error.leader().filter(|leader| !tried.contains(leader));
                    last_error = error;
                }
                result => return result,
            }
        }
        Err(Error::unavailable(format!("shard {shard} has no reachable leader: {last_error}")))
    }
}
