//! One replica within the event loop: its state machine and the callers that wait for it.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::RwLock;
use tiermem_consensus::{
    AppliedState, CommittedCommand, Envelope, ReadId, RecoveryState, Replica, ReplicaOptions,
    TICK_INTERVAL,
};
use tiermem_control::ClusterMap;
use tiermem_proto::codec::version::check_readable;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{Error, NodeId, ShardId, codec};
use tiermem_shard::{Command, Outcome, query};
use tiermem_storage::index::{Changes, IndexRead, Transaction};
use tiermem_storage::log::StoredLog;
use tiermem_storage::{Result, StorageError, catch_violation};
use tokio::time::Instant;

use crate::host::{ReplicaHost, ReplicaObserver};
use crate::latency_samples::LatencySamples;
use crate::layers::Layers;
use crate::layout::{MAP_KEY, ReplicaRow};
use crate::leader_transfer::order_desired_voters;
use crate::shard::{Shard, ShardSnapshot, ShardView};
use crate::split::CommittedSplit;
use crate::waiters::{Reply, Waiters};

/// Well above the time after which an empty child downloads its state.
const STRAY_TICKS: u64 = 100;
/// Bounds the time for which applying blocks the event loop.
const MAX_DEFERRED_COMMANDS: usize = 32;

pub(crate) struct HostedReplica {
    pub replica: Replica,
    pub shard: Arc<Shard>,
    observer: Arc<dyn ReplicaObserver>,
    pub row: ReplicaRow,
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
    queued_proposals: Vec<(Bytes, Reply<Outcome>)>,
    proposals: Waiters<Outcome>,
    /// The outcomes of applied commands whose state has not been published yet.
    replies: Vec<(Reply<Outcome>, Result<Outcome, Error>)>,
    reads: Waiters<ShardSnapshot>,
    pub latency_samples: LatencySamples,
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
            range: RwLock::default(),
            load: Default::default(),
            request_count: Default::default(),
            inbox: host.inbox.clone(),
            index: host.member.environment.index.clone(),
            view: RwLock::new(create_view(&replica, &row, false)),
            final_snapshot: OnceLock::new(),
            inline: Default::default(),
            halt: Default::default(),
            key_log: Default::default(),
            leadership_end_signal: Default::default(),
        });
        host.shards.write().insert(id, shard.clone());
        observer.record_membership_change();
        Self {
            observer,
            replica,
            shard,
            row,
            is_downloading: false,
            download_count: 0,
            resume_commands: Vec::new(),
            led_term: None,
            tick_count: 0,
            inherits_leadership: false,
            deferred_commands: Vec::new(),
            next_apply_time: Instant::now(),
            queued_proposals: Vec::new(),
            proposals: Waiters::default(),
            replies: Vec::new(),
            reads: Waiters::default(),
            latency_samples: LatencySamples::default(),
        }
    }

    /// Whether this is a replica of a data shard with state.
    pub fn has_data(&self) -> bool {
        self.shard.id != ShardId::CONTROL && self.row.applied.index > 0
    }

    /// Whether this is an empty replica that no leader contacts, of a shard that belongs on other
    /// nodes. It can be closed if its term and vote are kept; the next message opens it again.
    pub fn is_stray(&self, host: &ReplicaHost, map: &ClusterMap) -> bool {
        self.row.applied.index == 0
            && self.replica.leader().is_none()
            && !self.is_downloading
            && self.tick_count >= STRAY_TICKS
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

    pub fn tick(&mut self, host: &ReplicaHost, map: &ClusterMap) {
        self.tick_count += 1;
        update_quorum_inputs(host, self.shard.id, &mut self.replica);
        let desired_voters = map.shards.get(&self.shard.id).map_or(&[][..], |s| &s.replicas);
        if host.member.is_stopping.load(Ordering::Relaxed) {
            self.replica.resign(desired_voters);
        }
        if host.member.activity.has_demand() {
            self.replica.wake_group();
        }
        let desired_voters = match self.replica.is_leader() {
            true => order_desired_voters(&host.member, desired_voters),
            false => desired_voters.into(),
        };
        self.replica.tick(&desired_voters, &|voters| map.count_zone_excess(voters.iter().copied()));
        self.claim_inherited_leadership(host);
        self.proposals.remove_expired(self.tick_count);
        self.reads.remove_expired(self.tick_count);
        if self.replica.is_leader() && !self.replica.is_idle() && self.has_data() {
            self.shard
                .inline
                .lag_bytes
                .store(self.replica.measure_max_lag_bytes(), Ordering::Relaxed);
            self.update_preferred_quorum(host);
        }
    }

    fn update_preferred_quorum(&mut self, host: &ReplicaHost) {
        self.latency_samples.record_overdue(&host.member);
        let voters = self.row.applied.membership.voters.iter().copied();
        let mut peers: Vec<_> = voters.filter(|voter| *voter != host.member.id).collect();
        host.member.rank_holders(&mut peers);
        self.replica.set_ranked_peers(peers);
    }

    pub fn receive_message(&mut self, host: &ReplicaHost, from: NodeId, envelope: Envelope) {
        self.replica.receive(from, envelope);
        let index = self.replica.get_acknowledged_index(from);
        self.latency_samples.record_acknowledgement(from, index, &host.member);
    }

    /// When [`Self::hedge_late_requests`] has work.
    pub fn get_hedge_time(&self) -> Option<Instant> {
        self.reads.get_hedge_time().into_iter().chain(self.proposals.get_hedge_time()).min()
    }

    /// Brings in the lazy voters for the requests that the preferred ones have not answered in time.
    pub fn hedge_late_requests(&mut self, now: Instant) {
        if self.proposals.take_due_hedge(now) {
            self.replica.hedge_proposals();
        }
        if self.reads.take_due_hedge(now) {
            self.replica.hedge_reads();
        }
    }

    pub fn queue_proposal(&mut self, data: Bytes, reply: Reply<Outcome>) {
        self.queued_proposals.push((data, reply));
    }

    pub fn request_read(&mut self, host: &ReplicaHost, reply: Reply<ShardSnapshot>) {
        self.observe_term(host);
        match self.replica.request_read() {
            Some(id) => self.reads.add_waiter(id, self.tick_count, reply),
            None => drop(reply.send(Err(Error::not_leader(self.replica.leader())))),
        }
    }

    /// Appends the queued proposals as one batch.
    pub fn submit_proposals(&mut self, host: &ReplicaHost) {
        self.observe_term(host);
        let (commands, mut replies): (Vec<_>, Vec<_>) = self.queued_proposals.drain(..).unzip();
        if is_planted(Bug::ReversedBatchReplies) && replies.len() >= 16 {
            replies.reverse();
        }
        let resume_count = self.resume_commands.len() as u64;
        let first_index =
            (self.replica.propose(self.resume_commands.iter().cloned().chain(commands)))
                .map(|index| index + resume_count);
        if first_index.is_some() {
            self.resume_commands.clear();
        }
        let other_leader = self.replica.leader().filter(|leader| *leader != host.member.id);
        for (offset, reply) in (0..).zip(replies) {
            match first_index {
                Some(index) => self.proposals.add_waiter(index + offset, self.tick_count, reply),
                None => drop(reply.send(Err(Error::not_leader(other_leader)))),
            }
        }
    }

    /// Ends everything that belongs to a term which this replica no longer leads.
    fn observe_term(&mut self, host: &ReplicaHost) {
        let led_term = self.replica.is_leader().then(|| self.replica.term());
        if led_term != self.led_term {
            tracing::debug!(shard = %self.shard.id, ?led_term, "leadership changed");
            self.led_term = led_term;
            self.resume_commands =
                led_term.map(|_| host.list_resume_commands(self.shard.id)).unwrap_or_default();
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
        self.shard.halt.lock().cause = Some(cause);
        self.queued_proposals.clear();
        self.deferred_commands.clear();
        self.replies.clear();
        self.stop_leading(host);
        let mut view = self.shard.view.write();
        (view.leader, view.recovery_state, view.active_voter_count) =
            (None, RecoveryState::Recovering, 0);
    }

    /// Stores `changes`, which apply the commands of the halted replica through `index`, and lets it
    /// continue like a process that was paused.
    pub fn resume(&mut self, host: &ReplicaHost, index: u64, changes: &Changes) {
        let mut commands = std::mem::take(&mut self.shard.halt.lock().commands);
        self.deferred_commands = commands.split_off(commands.partition_point(|c| c.index <= index));
        self.row.applied =
            locate_command(commands.last().expect("the repair has applied a command"));
        let row = self.row.to_row(self.shard.id);
        self.shard.write_with_key_log(changes, || {
            self.row.layers.write_changes(&*host.member.environment.index, changes, row);
        });
        self.shard.halt.lock().cause = None;
    }

    /// Nobody waits for a follower, and its commands share the reads and writes of common rows if
    /// they are applied together. A change of the members or a split ends the wait. Each replica has
    /// its own deadline, because all batches together would stall the reads of the node.
    fn can_defer_commands(&self, host: &ReplicaHost) -> bool {
        !self.replica.is_leader()
            && self.led_term.is_none()
            && Instant::now() < self.next_apply_time
            && self.deferred_commands.len() < MAX_DEFERRED_COMMANDS
            && self.replica.applied().membership == self.row.applied.membership
            && !host.member.get_map().split_requests.contains_key(&self.shard.id)
    }

    /// Applies `commands`, publishes the new state, and answers the callers that waited for it.
    /// It stops at a split, which the caller must carry out before it calls again.
    pub fn apply(
        &mut self,
        host: &ReplicaHost,
        commands: Vec<CommittedCommand>,
    ) -> Result<Option<CommittedSplit>> {
        self.deferred_commands.extend(commands);
        if self.replica.applied().index != self.row.applied.index && !self.can_defer_commands(host)
        {
            self.next_apply_time = Instant::now() + TICK_INTERVAL;
            let mut commands = std::mem::take(&mut self.deferred_commands);
            let index = &host.member.environment.index;
            let rows = self.row.layers.open(index.snapshot());
            let mut transaction = Transaction::new(&rows);
            let (outcomes, split) = catch_violation(|| {
                apply_commands(host, &*self.observer, self.shard.id, &mut transaction, &commands)
            })
            .inspect_err(|_| self.shard.halt.lock().commands = commands.clone())?;
            self.deferred_commands = commands.split_off(outcomes.len());
            for (command, outcome) in commands.iter().zip(outcomes) {
                if self.led_term == Some(command.term)
                    && let Some(reply) = self.proposals.take_reply(command.index)
                {
                    self.replies.push((reply, outcome));
                }
            }
            match (&split, &commands[..]) {
                (None, _) => self.row.applied = self.replica.applied().clone(),
                (Some(_), [.., previous, _]) => self.row.applied = locate_command(previous),
                (Some(_), _) => {}
            }
            let changes = transaction.into_changes();
            // Without a live snapshot, the index overwrites rows in place.
            drop(rows);
            self.shard.write_with_key_log(&changes, || {
                self.row.layers.write_changes(&**index, &changes, self.row.to_row(self.shard.id));
            });
            self.shard.inline.apply_signal.notify_waiters();
            if split.is_some() {
                return Ok(split);
            }
        }
        self.observe_term(host);
        self.publish();
        for (reply, outcome) in self.replies.drain(..) {
            let _ = reply.send(outcome);
        }
        Ok(None)
    }

    /// Answers the reads `ids`. The commands of the same output must have been applied.
    pub fn answer_reads(&mut self, host: &ReplicaHost, ids: Vec<ReadId>) {
        let mut snapshot = None;
        for id in ids {
            if let Some(reply) = self.reads.take_reply(id) {
                let snapshot = snapshot.get_or_insert_with(|| self.take_read_snapshot(host));
                let _ = reply.send(snapshot.clone());
            }
        }
    }

    /// A node whose map lacks the deletion of a tenant would accept its tokens for the data of the
    /// next tenant of that name, so it serves no read.
    fn take_read_snapshot(&self, host: &ReplicaHost) -> Result<ShardSnapshot, Error> {
        let snapshot = self.shard.take_snapshot();
        if self.has_data() {
            let extension = host.member.check_index(query::get_shard_extension(&snapshot.rows))?;
            let (version, fence_version) =
                (host.member.get_map().version, extension.tenant_fence_version);
            if version < fence_version {
                return Err(Error::unavailable(format!(
                    "the leader has map version {version}, but its shard requires {fence_version}"
                )));
            }
        }
        Ok(snapshot)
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
        self.row = row;
        self.load_range(host)?;
        self.observe_term(host);
        self.publish();
        Ok(())
    }

    fn publish(&mut self) {
        let mut view = self.shard.view.write();
        if view.applied.membership != self.row.applied.membership {
            self.observer.record_membership_change();
        }
        let has_leader_applied = view.is_leading && view.applied.index != self.row.applied.index;
        *view = create_view(&self.replica, &self.row, view.is_leading);
        let starts_leading = !view.is_leading
            && self.shard.id != ShardId::CONTROL
            && self.led_term == Some(self.row.applied.term);
        drop(view);
        if has_leader_applied {
            self.observer.record_leader_apply(&self.shard);
        }
        if starts_leading {
            self.observer.start_leading(&self.shard);
            self.shard.view.write().is_leading = true;
        }
    }
}

impl Drop for HostedReplica {
    fn drop(&mut self) {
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
        leader: replica.leader(),
        term: replica.term(),
        recovery_state: replica.recovery_state(),
        active_voter_count: if replica.is_leader() { replica.count_active_voters() } else { 0 },
        first_log_index: replica.first_index(),
        is_leading,
    }
}

fn locate_command(command: &CommittedCommand) -> AppliedState {
    let CommittedCommand { index, term, membership, .. } = command;
    AppliedState { index: *index, term: *term, membership: membership.clone() }
}

/// The outcomes of the first commands, and the split that is the last of them, if there is one.
type AppliedCommands = (Vec<Result<Outcome, Error>>, Option<CommittedSplit>);

fn apply_commands(
    host: &ReplicaHost,
    observer: &dyn ReplicaObserver,
    shard: ShardId,
    transaction: &mut Transaction<'_>,
    commands: &[CommittedCommand],
) -> Result<AppliedCommands> {
    let commands = commands.iter();
    if shard == ShardId::CONTROL {
        let outcomes = commands.map(|command| apply_control(host, transaction, &command.data));
        return Ok((outcomes.collect::<Result<_>>()?, None));
    }
    let mut split = None;
    let decoded = commands.map_while(|command| match tiermem_shard::decode_entry(&command.data) {
        Ok(Command::Split { child, key }) => {
            split = Some(CommittedSplit { child, key, applied: locate_command(command) });
            None
        }
        Ok(decoded) => Some(Ok((&*command.membership, decoded))),
        Err(error) => Some(Err(error.into())),
    });
    let outcomes = tiermem_shard::apply_batch(transaction, decoded.fuse())?;
    observer.record_outcomes(&outcomes);
    let outcomes = outcomes.into_iter().chain(split.as_ref().map(|_| Outcome::Done));
    Ok((outcomes.map(Ok).collect(), split))
}

fn apply_control(
    host: &ReplicaHost,
    transaction: &mut Transaction<'_>,
    data: &[u8],
) -> Result<Result<Outcome, Error>> {
    let missing = || StorageError::Invariant("the control group has no cluster map".to_owned());
    let mut map: ClusterMap = codec::decode(&transaction.get(MAP_KEY)?.ok_or_else(missing)?)?;
    let result = map.apply(codec::decode(data)?);
    check_readable(map.extension.cluster_version).map_err(StorageError::Fatal)?;
    transaction.put(MAP_KEY, codec::encode(&map));
    host.member.cluster.adopt_map(map);
    Ok(result.map(|()| Outcome::Done))
}
