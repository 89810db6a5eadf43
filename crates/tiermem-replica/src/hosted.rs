//! One replica within an event loop: its Raft state, its clock, and the view that it publishes.

mod apply;
mod early_apply;
mod requests;

use std::borrow::Cow;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;
use tiermem_consensus::{
    AppliedState, CommittedCommand, Envelope, RecoveryState, Replica, ReplicaOptions,
};
use tiermem_control::ClusterMap;
use tiermem_member::Member;
use tiermem_proto::{Error, NodeId, ShardId, codec};
use tiermem_shard::{Outcome, query};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;
use tiermem_storage::log::StoredLog;
use tokio::time::Instant;

pub(crate) use self::apply::CommittedSplit;
use self::apply::OffloadedBatch;
use self::early_apply::EarlyState;
pub(crate) use self::early_apply::MAX_EARLY_BYTES;
use crate::attachments::tracker::AttachmentTracker;
use crate::host::{ReplicaHost, ReplicaObserver};
use crate::latency_samples::LatencySamples;
use crate::layers::Layers;
use crate::layout::{MAP_KEY, ReplicaRow, ShardSnapshot};
use crate::shard::{Shard, ShardView};
use crate::waiters::{Reply, Waiters};

/// Well above the time after which an empty child downloads its state.
const ORPHAN_TICKS: u64 = 100;

pub(crate) struct HostedReplica {
    pub replica: Replica,
    pub shard: Arc<Shard>,
    observer: Arc<dyn ReplicaObserver>,
    /// The state that the index has.
    pub row: ReplicaRow,
    early: EarlyState,
    pub is_downloading: bool,
    pub download_count: usize,
    /// The resume commands that this leader has yet to propose.
    resume_commands: Vec<Bytes>,
    /// The term in which the waiters were added.
    led_term: Option<u64>,
    pub tick_count: u64,
    /// This node led the parent at the split, so it has the DRAM copies, and campaigns at once.
    pub inherits_leadership: bool,
    /// Committed commands of a follower, which are applied together.
    deferred_commands: Vec<CommittedCommand>,
    /// Until then a follower defers its commands.
    next_apply_time: Instant,
    /// The first of `deferred_commands`, while the apply thread computes their changes.
    offloaded_batch: Option<OffloadedBatch>,
    queued_proposals: Vec<(tiermem_consensus::Proposal, Reply<Outcome>)>,
    proposals: Waiters<Outcome>,
    /// The outcomes of applied commands whose state has not been published yet.
    replies: Vec<(Reply<Outcome>, Result<Outcome, Error>)>,
    reads: Waiters<ShardSnapshot>,
    pub latency_samples: LatencySamples,
    pub attachments: AttachmentTracker,
}

impl HostedReplica {
    pub fn open(
        host: &ReplicaHost,
        observer: Arc<dyn ReplicaObserver>,
        id: ShardId,
        row: ReplicaRow,
        log: StoredLog,
    ) -> Self {
        let (seed, tombstone) = (host.member.draw_random(), row.tombstone);
        let options =
            ReplicaOptions { node: host.member.id, boot: host.member.boot, seed, tombstone };
        let mut replica = Replica::new(options, row.applied.clone(), log.hard_state, log.entries);
        update_quorum_inputs(host, id, &mut replica);
        let shard = Arc::new(Shard {
            id,
            instance: replica.instance(),
            range: RwLock::default(),
            load: Default::default(),
            request_count: Default::default(),
            has_late_holder: Default::default(),
            has_current_contact: Default::default(),
            inbox: host.inbox.clone(),
            index: host.member.environment.index.clone(),
            view: RwLock::new(create_view(&replica, &row, false)),
            term_state: Default::default(),
            final_snapshot: OnceLock::new(),
            attachments: Default::default(),
            halt: Default::default(),
            key_log: Default::default(),
            watchers: Default::default(),
            leadership_end_signal: Default::default(),
        });
        host.shards.write().insert(id, shard.clone());
        observer.record_membership_change();
        Self {
            observer,
            replica,
            shard,
            row,
            early: EarlyState::default(),
            is_downloading: false,
            download_count: 0,
            resume_commands: Vec::new(),
            led_term: None,
            tick_count: 0,
            inherits_leadership: false,
            deferred_commands: Vec::new(),
            next_apply_time: Instant::now(),
            offloaded_batch: None,
            queued_proposals: Vec::new(),
            proposals: Waiters::default(),
            replies: Vec::new(),
            reads: Waiters::default(),
            latency_samples: LatencySamples::default(),
            attachments: AttachmentTracker::default(),
        }
    }

    /// Whether this is a replica of a data shard with state.
    pub fn has_data(&self) -> bool {
        self.shard.id != ShardId::CONTROL && self.row.applied.index > 0
    }

    /// Whether this is an empty replica that no leader contacts, of a shard that belongs on other
    /// nodes. It can be closed if its term and vote are kept; the next message opens it again.
    pub fn is_orphaned(&self, host: &ReplicaHost, map: &ClusterMap) -> bool {
        self.row.applied.index == 0
            && self.replica.leader().is_none()
            && !self.is_downloading
            && self.tick_count >= ORPHAN_TICKS
            && match map.shards.get(&self.shard.id) {
                Some(shard) => !shard.replicas.contains(&host.member.id),
                // A replica of a shard that an accepted loss has dropped may have requested a vote.
                None => map.extension.resume_term > 0 && self.shard.id >= map.get_next_shard_id(),
            }
    }

    /// Whether an accepted loss has dropped the split that created this replica.
    pub fn is_dropped(&self, map: &ClusterMap) -> bool {
        self.has_data()
            && self.shard.range.read().as_ref().is_some_and(|range| {
                map.is_split_dropped(self.shard.id, &range.start, self.row.applied.term)
            })
    }

    /// Publishes the range of the stored rows, and adds the shards that it proves to the map. For the
    /// control group, it adopts the stored map.
    pub fn load_range(&self, host: &ReplicaHost) -> Result<()> {
        if !self.has_data() {
            let rows = self.row.layers.open(host.member.environment.index.snapshot());
            if let Some(map) = rows.get(MAP_KEY)? {
                host.member.cluster.adopt_map(codec::decode(&map)?);
            }
            return Ok(());
        }
        let range =
            query::get_shard(&self.row.layers.open(host.member.environment.index.snapshot()))?
                .range;
        if !host.member.get_map().is_split_dropped(
            self.shard.id,
            &range.start,
            self.row.applied.term,
        ) {
            host.member.cluster.learn_shard(self.shard.id, &range.start);
        }
        if let Some(request) = host.member.get_map().split_requests.get(&self.shard.id)
            && request.key == range.end
        {
            host.member.cluster.learn_shard(request.child, &request.key);
        }
        *self.shard.range.write() = Some(range);
        self.shard.watchers.signal_all();
        Ok(())
    }

    /// Repeats the pre-vote of a new child until its peers have applied the split too.
    pub fn claim_inherited_leadership(&mut self, host: &ReplicaHost) {
        if !self.inherits_leadership {
            return;
        }
        match self.replica.leader() {
            None if self.replica.term() == self.row.applied.term => self.replica.campaign(),
            None => {}
            Some(leader) => {
                self.inherits_leadership = false;
                if leader != host.member.id {
                    host.dram.evict_range(&self.shard.get_range());
                }
            }
        }
    }

    pub fn tick(&mut self, host: &Arc<ReplicaHost>, map: &ClusterMap) {
        self.tick_count += 1;
        update_quorum_inputs(host, self.shard.id, &mut self.replica);
        let desired_voters = map.shards.get(&self.shard.id).map_or(&[][..], |s| &s.replicas);
        if host.member.is_stopping.load(Ordering::Relaxed) {
            let running = desired_voters.iter().filter(|node| !map.has_planned_stop(**node));
            self.replica.resign(&Vec::from_iter(running.copied()));
        }

        let desired_voters = match self.replica.is_leader() {
            true => order_desired_voters(&host.member, desired_voters),
            false => desired_voters.into(),
        };
        if self.has_data() {
            let Self { attachments, shard, replica, row, tick_count, .. } = self;
            attachments.run_tick(host, shard, replica, &row.applied, *tick_count);
        }
        self.replica.tick(&desired_voters, &|voters| map.count_zone_excess(voters.iter().copied()));
        self.claim_inherited_leadership(host);
        self.proposals.remove_expired(self.tick_count);
        self.reads.remove_expired(self.tick_count);
        if self.replica.is_leader() && !self.replica.is_idle() && self.has_data() {
            self.update_preferred_quorum(host);
        }
    }

    fn update_preferred_quorum(&mut self, host: &ReplicaHost) {
        self.latency_samples.record_overdue(&host.member);
        let mut peers = self.observer.sort_voters(&self.shard);
        peers.retain(|voter| *voter != host.member.id);
        self.replica.set_ranked_peers(peers);
    }

    pub fn receive_message(&mut self, host: &ReplicaHost, from: NodeId, envelope: Envelope) {
        self.replica.receive(from, envelope);
        let index = self.replica.get_acknowledged_index(from);
        self.latency_samples.record_acknowledgement(from, index, &host.member);
    }

    /// Ends everything that belongs to a term which this replica no longer leads.
    fn observe_term(&mut self, host: &ReplicaHost) {
        let led_term = self.replica.is_leader().then(|| self.replica.term());
        if led_term != self.led_term {
            tracing::debug!(shard = %self.shard.id, ?led_term, "leadership changed");
            self.led_term = led_term;
            self.resume_commands =
                led_term.map(|_| host.list_resume_commands(&self.shard)).unwrap_or_default();
            if led_term.is_some() {
                // A suspension ends the terms of this node, also if it has stopped both clocks.
                host.member.clock.invalidate_samples();
            }
            self.stop_leading(host);
        }
    }

    pub fn stop_leading(&mut self, host: &ReplicaHost) {
        self.proposals.clear();
        self.reads.clear();
        self.latency_samples = LatencySamples::default();
        if self.end_leadership() {
            host.dram.evict_range(&self.shard.get_range());
        }
    }

    /// Returns whether the replica was leading.
    fn end_leadership(&self) -> bool {
        let was_leading = std::mem::take(&mut self.shard.view.write().is_leading);
        if was_leading {
            self.shard.leadership_end_signal.notify_waiters();
            self.observer.stop_leading(&self.shard);
        }
        was_leading
    }

    pub fn is_halted(&self) -> bool {
        self.shard.get_halt_cause().is_some()
    }

    /// Releases all callers, and publishes that the replica takes no more part in its group.
    pub fn halt(&mut self, host: &ReplicaHost, cause: String) {
        self.shard.publish_term_state(None);
        self.shard.halt.lock().cause = Some(cause);
        self.queued_proposals.clear();
        self.deferred_commands.clear();
        self.offloaded_batch = None;
        self.replies.clear();
        self.stop_leading(host);
        let mut view = self.shard.view.write();
        (view.leader, view.recovery_state, view.active_voter_count) =
            (None, RecoveryState::Recovering, 0);
    }

    /// Switches to a downloaded snapshot if it is still of use, and returns the unused layers.
    pub fn install_snapshot(
        &mut self,
        host: &ReplicaHost,
        layers: Layers,
        applied: AppliedState,
    ) -> Result<Layers> {
        if !self.replica.install_snapshot(applied.clone()) {
            return Ok(layers);
        }
        tracing::info!(shard = %self.shard.id, index = applied.index, "installed a snapshot");
        self.deferred_commands.clear();
        let previous = self.row.layers.clone();
        let row = ReplicaRow { layers, applied, tombstone: self.row.tombstone };
        host.member.environment.index.write(vec![row.to_row(self.shard.id)]);
        self.adopt_row(host, row).map(|()| previous)
    }

    /// Switches to `row`, which the index already has.
    pub fn adopt_row(&mut self, host: &ReplicaHost, row: ReplicaRow) -> Result<()> {
        (self.row, self.offloaded_batch) = (row, None);
        self.early.remove_stored_batches(self.row.applied.index);
        self.load_range(host)?;
        self.observe_term(host);
        self.publish(host);
        Ok(())
    }

    fn publish(&mut self, host: &ReplicaHost) {
        let mut view = self.shard.view.write();
        if view.applied.membership != self.row.applied.membership {
            self.observer.record_membership_change();
        }
        let has_leader_applied = view.is_leading && view.applied.index < self.row.applied.index;
        *view = create_view(&self.replica, &self.row, view.is_leading);
        if !self.early.is_empty() {
            view.set_early_view(self.early.create_view());
        }
        let starts_leading = !view.is_leading
            && self.shard.id != ShardId::CONTROL
            && self.led_term == Some(self.row.applied.term);
        drop(view);
        if has_leader_applied {
            self.observer.record_leader_apply(&self.shard);
        }
        // The tasks of a leader need not know older cluster versions.
        if starts_leading && !host.needs_conversion(&self.shard) {
            self.observer.start_leading(&self.shard);
            self.shard.view.write().is_leading = true;
        }
    }
}

impl Drop for HostedReplica {
    fn drop(&mut self) {
        self.shard.publish_term_state(None);
        self.shard.view.write().leader = None;
        self.end_leadership();
    }
}

fn update_quorum_inputs(host: &ReplicaHost, id: ShardId, replica: &mut Replica) {
    let (lost, floor) = host.member.cluster.get_quorum_inputs(id);
    replica.set_lost_nodes(lost);
    replica.set_commit_floor(floor);
}

fn create_view(replica: &Replica, row: &ReplicaRow, is_leading: bool) -> ShardView {
    ShardView {
        layers: row.layers.clone(),
        applied: row.applied.clone(),
        stored: row.applied.clone(),
        early_rows: None,
        leader: replica.leader(),
        term: replica.term(),
        recovery_state: replica.recovery_state(),
        active_voter_count: if replica.is_leader() { replica.count_active_voters() } else { 0 },
        inactive_voters: replica.list_inactive_voters(),
        core: replica.get_latest_core(),
        first_log_index: replica.first_index(),
        is_leading,
    }
}

/// Returns `voters` in the order in which the local leader of their group passes them to its
/// replica. It keeps its role while the preferred leader, the first of them, should not lead.
fn order_desired_voters<'a>(member: &Member, voters: &'a [NodeId]) -> Cow<'a, [NodeId]> {
    let mut voters = Cow::Borrowed(voters);
    // If no client port is reachable, all leaderships would stay on the node that has noticed it last.
    let is_unreachable = member.client_port.is_unreachable();
    let is_suitable = |node: &NodeId| {
        let health = member.get_peer_health(*node);
        *node == member.id || health.can_lead() || is_unreachable && health.is_fast()
    };
    if voters.first().is_some_and(|preferred| !is_suitable(preferred)) {
        let own_index = voters.iter().position(|node| *node == member.id);
        if let Some(index) = own_index.or_else(|| voters.iter().position(is_suitable)) {
            voters.to_mut().swap(0, index);
        }
    }
    voters
}
