//! The one task that owns all replicas. Each round takes all waiting inputs, and produces one log
//! write and one message batch for each peer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::OptionFuture;
use tiermem_consensus::{CommittedCommand, Envelope, IDLE_TICK_DIVISOR, Tombstone};
use tiermem_proto::{Error, NodeId, ShardId};
use tiermem_storage::Result;
use tiermem_storage::log::{LogWrite, StoredLog};
use tiermem_transport::RaftBatch;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};

use crate::host::{ReplicaHost, ReplicaObserver};
use crate::hosted::HostedReplica;
use crate::input::Input;
use crate::layout::{self, KeyspaceId, ReplicaRow};
use crate::leader_transfer::LeaderTransfer;
use crate::log_writer::{LogBatch, run_index_flusher, run_log_writer};
use crate::successors::PendingSnapshot;
use crate::{snapshot, split};

const MAX_INPUTS_PER_ROUND: usize = 1024;
/// A new cluster map keeps the node from being idle for this many ticks, so that all its loops see it.
const MAP_CHANGE_TICKS: u64 = 40;

pub(crate) struct EventLoop {
    pub host: Arc<ReplicaHost>,
    observer: Arc<dyn ReplicaObserver>,
    pub replicas: BTreeMap<ShardId, HostedReplica>,
    pub tombstones: BTreeMap<ShardId, Tombstone>,
    /// The term and vote of each empty replica that is not open. The log store has them too.
    closed_logs: BTreeMap<ShardId, StoredLog>,
    pub pending_snapshots: BTreeMap<ShardId, PendingSnapshot>,
    last_keyspace: KeyspaceId,
    tick_count: u64,
    /// The version of the cluster map, and the tick in which it last changed.
    map_change: (u64, u64),
    /// The replicas that may have output.
    changed: BTreeSet<ShardId>,
    /// When the requests of each replica that waits for a quorum are late.
    hedge_times: BTreeMap<ShardId, Instant>,
    pub outgoing: BTreeMap<NodeId, Vec<(ShardId, Envelope)>>,
    leader_transfer: LeaderTransfer,
    log_batch: LogBatch,
    log_writer: UnboundedSender<LogBatch>,
}

/// Opens the stored replicas and starts their tasks.
pub fn start_replicas(host: &Arc<ReplicaHost>, observer: Arc<dyn ReplicaObserver>) -> Result<()> {
    let inputs = host.inputs.lock().take().expect("the replicas are started once");
    crate::control::register_calls(host);
    crate::discard_permit::register_calls(host);
    crate::leader_calls::register_calls(host);
    snapshot::register_calls(host);
    let index = host.member.environment.index.snapshot();
    let (rows, keyspaces) = (ReplicaRow::load_all(&*index)?, layout::list_keyspaces(&*index)?);
    let mut logs = host.member.environment.log.load()?;
    let (log_writer, batches) = unbounded_channel();
    let mut event_loop = EventLoop {
        host: host.clone(),
        observer: observer.clone(),
        replicas: BTreeMap::new(),
        tombstones: BTreeMap::new(),
        closed_logs: BTreeMap::new(),
        pending_snapshots: BTreeMap::new(),
        last_keyspace: keyspaces.last().copied().unwrap_or_default(),
        tick_count: 0,
        map_change: (0, 0),
        changed: BTreeSet::new(),
        hedge_times: BTreeMap::new(),
        outgoing: BTreeMap::new(),
        leader_transfer: LeaderTransfer::default(),
        log_batch: LogBatch::default(),
        log_writer,
    };
    for keyspace in keyspaces {
        if rows.values().flat_map(|row| row.layers.list_keyspaces()).all(|used| used != keyspace) {
            event_loop.discard_keyspace(keyspace);
        }
    }
    let map = host.member.get_map();
    for (id, row) in rows {
        event_loop.tombstones.insert(id, row.tombstone);
        if row.applied.index > 0 {
            let mut hosted = HostedReplica::open(
                host,
                observer.clone(),
                id,
                row,
                logs.remove(&id).unwrap_or_default(),
            );
            let result = hosted.load_range(host);
            if map.shards.get(&id).is_some_and(|shard| shard.replicas[0] == host.member.id) {
                hosted.replica.campaign();
            }
            event_loop.replicas.insert(id, hosted);
            event_loop.halt_on_violation(id, result)?;
        }
    }
    for (id, log) in logs {
        // Entries are of no use without the state that they continue, but the vote still counts.
        if !log.entries.is_empty() {
            event_loop.log_batch.needs_index_flush = true;
            event_loop.log_batch.writes.push((id, LogWrite::ClearEntries));
        }
        event_loop.closed_logs.insert(id, StoredLog { entries: Vec::new(), ..log });
    }
    spawn_essential(host, run_log_writer(host.clone(), batches));
    spawn_essential(host, run_index_flusher(host.clone()));
    spawn_essential(host, split::run_layer_merges(host.clone()));
    crate::row_repair::start(host);
    host.member.tasks.spawn(crate::floors::run_floor_records(host.clone()));
    spawn_essential(host, event_loop.run(inputs));
    Ok(())
}

/// Runs a task whose failure stops the node.
fn spawn_essential(host: &ReplicaHost, task: impl Future<Output = Result<()>> + Send + 'static) {
    let tasks = host.member.tasks.clone();
    host.member.tasks.spawn(async move {
        if let Err(error) = task.await {
            tasks.fail(error);
        }
    });
}

impl EventLoop {
    async fn run(mut self, mut receiver: UnboundedReceiver<Input>) -> Result<()> {
        let host = self.host.clone();
        let mut ticker = host.member.activity.create_ticker();
        let mut inputs = Vec::new();
        loop {
            let hedge_timer =
                OptionFuture::from(self.hedge_times.values().min().copied().map(sleep_until));
            tokio::select! {
                biased;
                count = host.member.activity.wait_for_ticks(&mut ticker, self.is_idle()) => {
                    self.run_ticks(count);
                    self.retry_pending_snapshots()?;
                }
                _ = receiver.recv_many(&mut inputs, MAX_INPUTS_PER_ROUND) => {}
                () = std::future::ready(()), if !self.changed.is_empty() => {}
                Some(()) = hedge_timer => {}
            }
            for input in inputs.drain(..) {
                self.handle_input(input)?;
            }
            self.process_changed_replicas()?;
            self.hedge_late_requests();
            // Lets the woken tasks run, so that the next round finds a larger batch.
            tokio::task::yield_now().await;
        }
    }

    fn hedge_late_requests(&mut self) {
        let now = Instant::now();
        let late: Vec<_> = self.hedge_times.extract_if(.., |_, time| *time <= now).collect();
        for (id, _) in late {
            if let Some(hosted) = self.get_replica(id) {
                hosted.hedge_late_requests(now);
            }
        }
    }

    fn is_idle(&self) -> bool {
        self.tick_count >= self.map_change.1 + MAP_CHANGE_TICKS
            && self.replicas.values().all(|hosted| hosted.replica.is_idle() || hosted.is_halted())
    }

    /// Drops the remaining ticks once a replica has woken, because it would count them in full.
    fn run_ticks(&mut self, count: u32) {
        for _ in 0..count {
            self.tick_count += 1;
            let is_slow_tick = self.tick_count.is_multiple_of(IDLE_TICK_DIVISOR.into());
            if count == 1 || is_slow_tick {
                self.tick(is_slow_tick);
                if !self.is_idle() {
                    break;
                }
            }
        }
    }

    /// An idle replica is ticked only if `is_slow_tick`, or if it may have to wake.
    fn tick(&mut self, is_slow_tick: bool) {
        let map = self.host.member.get_map();
        let is_new_map = map.version != self.map_change.0;
        if is_new_map {
            self.map_change = (map.version, self.tick_count);
        }
        self.leader_transfer.run_round(&self.host.member, &map, &mut self.replicas);
        let ticks_all = is_slow_tick || is_new_map || self.host.member.activity.has_demand();
        if ticks_all && map.extension.resume_term > 0 {
            let dropped = self.replicas.iter().filter(|(_, hosted)| hosted.is_dropped(&map));
            for id in Vec::from_iter(dropped.map(|(id, _)| *id)) {
                // A later split may reuse `id`, so the tombstone excludes no state.
                self.remove_replica(id, Tombstone::default());
            }
        }
        let strays = self.replicas.extract_if(.., |_, hosted| hosted.is_stray(&self.host, &map));
        for (id, hosted) in strays {
            self.host.shards.write().remove(&id);
            let log = StoredLog { hard_state: hosted.replica.hard_state(), entries: Vec::new() };
            self.closed_logs.insert(id, log);
        }
        for (id, hosted) in &mut self.replicas {
            let was_idle = hosted.replica.is_idle();
            if was_idle && !ticks_all || hosted.is_halted() {
                continue;
            }
            if is_slow_tick {
                hosted.replica.skip_idle_ticks();
            }
            hosted.tick(&self.host, &map);
            if !was_idle || !hosted.replica.is_idle() || hosted.replica.has_output() {
                self.changed.insert(*id);
            }
        }
    }

    /// Returns the replica `id` unless it has halted, and polls it at the end of the round.
    pub fn get_replica(&mut self, id: ShardId) -> Option<&mut HostedReplica> {
        self.changed.insert(id);
        self.replicas.get_mut(&id).filter(|hosted| !hosted.is_halted())
    }

    pub fn create_empty_replica(&mut self, id: ShardId) {
        let log = self.closed_logs.remove(&id).unwrap_or_default();
        let tombstone = self.tombstones.get(&id).copied().unwrap_or_default();
        let row = ReplicaRow { tombstone, ..ReplicaRow::default() };
        self.replicas
            .insert(id, HostedReplica::open(&self.host, self.observer.clone(), id, row, log));
    }

    fn handle_input(&mut self, input: Input) -> Result<()> {
        let host = self.host.clone();
        match input {
            Input::Messages(from, messages, _permit) => {
                for (id, envelope) in messages {
                    if !self.replicas.contains_key(&id) && envelope.creates_replica() {
                        self.create_empty_replica(id);
                    }
                    let is_request = envelope.creates_replica();
                    if let Some(hosted) = self.get_replica(id) {
                        hosted.receive_message(&host, from, envelope);
                        if is_request && hosted.row.applied.index == 0 {
                            self.download_skipped_child(id, from);
                        }
                    }
                }
            }
            Input::Propose(id, data, reply) => match self.get_replica(id) {
                Some(hosted) => hosted.queue_proposal(data, reply),
                None => drop(reply.send(Err(Error::not_leader(None)))),
            },
            Input::Read(id, reply) => {
                if let Some(hosted) = self.get_replica(id) {
                    hosted.request_read(&host, reply);
                }
            }
            Input::Persisted(tokens) => {
                for (id, token) in tokens {
                    if let Some(hosted) = self.get_replica(id) {
                        hosted.replica.confirm_update(token);
                        hosted.claim_inherited_leadership(&host);
                    }
                }
            }
            Input::Flushed(indexes) => {
                let retained_bytes = host.member.config.cluster.log_retention.as_u64();
                for (id, index) in indexes {
                    let index =
                        index.min(host.snapshot_sessions.get_oldest_index(id).unwrap_or(index));
                    let (index, retained_bytes) = match host.log_floors.lock().get(&id).copied() {
                        Some(floor) => (index.min(floor), 0),
                        None => (index, retained_bytes),
                    };
                    let hosted = self.get_replica(id);
                    if let Some(first_index) =
                        hosted.and_then(|hosted| hosted.replica.truncate_log(index, retained_bytes))
                    {
                        // A restart takes the term of the entry before the first from the log.
                        self.log_batch.writes.push((id, LogWrite::TruncateBefore(first_index - 1)));
                    }
                }
            }
            Input::Downloaded(id, source, keyspace, Ok(state)) => {
                self.install_snapshot(id, PendingSnapshot { keyspace, state, source })?;
            }
            Input::Downloaded(id, _, keyspace, Err(error)) => {
                tracing::debug!(shard = %id, %error, "cannot get a snapshot");
                if let Some(hosted) = self.replicas.get_mut(&id) {
                    hosted.is_downloading = false;
                }
                self.discard_keyspace(keyspace);
            }
            Input::AnnounceHalt(id) => self.announce_halt(id),
            Input::Summarize(reply) => drop(reply.send(self.summarize_replicas())),
            Input::Repaired(id, index, changes) => self.resume_replica(id, index, &changes),
            Input::MergeLayers(id, reply) => {
                self.merge_layers(id)?;
                let _ = reply.send(());
            }
        }
        Ok(())
    }

    /// Sends and logs the output of all replicas first, so that the peers and the disk work while
    /// this node applies entries.
    fn process_changed_replicas(&mut self) -> Result<()> {
        let mut pending = Vec::new();
        for id in std::mem::take(&mut self.changed) {
            pending.extend(self.collect_output(id)?.map(|output| (id, output)));
        }
        self.dispatch();
        for (id, output) in pending {
            self.complete_output(id, output)?;
        }
        self.dispatch();
        Ok(())
    }

    pub fn process_replica(&mut self, id: ShardId) -> Result<()> {
        self.collect_output(id)?.map_or(Ok(()), |output| self.complete_output(id, output))
    }

    /// Polls a replica, and queues its messages and its log update.
    fn collect_output(&mut self, id: ShardId) -> Result<Option<tiermem_consensus::Output>> {
        let Some(hosted) = self.replicas.get_mut(&id).filter(|hosted| !hosted.is_halted()) else {
            return Ok(None);
        };
        hosted.submit_proposals(&self.host);
        let output = hosted.replica.poll().map_err(Into::into);
        let Some(mut output) = self.halt_on_violation(id, output)? else { return Ok(None) };
        let hosted = self.replicas.get_mut(&id).expect("the replica has just been polled");
        for (to, envelope) in output.messages.drain(..) {
            hosted.latency_samples.record_message(to, &envelope);
            self.outgoing.entry(to).or_default().push((id, envelope));
        }
        if let Some(update) = output.log_update.take() {
            self.log_batch.add_update(id, update);
        }
        Ok(Some(output))
    }

    fn apply_commands(&mut self, id: ShardId, mut commands: Vec<CommittedCommand>) -> Result<()> {
        loop {
            let hosted = self.replicas.get_mut(&id).expect("the replica has just been polled");
            let Some(split) = hosted.apply(&self.host, std::mem::take(&mut commands))? else {
                return Ok(());
            };
            self.split_replica(id, split)?;
        }
    }

    fn complete_output(&mut self, id: ShardId, output: tiermem_consensus::Output) -> Result<()> {
        let result = self.apply_commands(id, output.commands);
        if self.halt_on_violation(id, result)?.is_none() {
            return Ok(());
        }
        let hosted = self.replicas.get_mut(&id).expect("the replica has just been polled");
        hosted.answer_reads(&self.host, output.completed_reads);
        match hosted.get_hedge_time() {
            Some(time) => self.hedge_times.insert(id, time),
            None => self.hedge_times.remove(&id),
        };
        if hosted.replica.has_output() {
            self.changed.insert(id);
        }
        if let Some(tombstone) = output.removal
            && self.prepare_removal(id, tombstone)?
        {
            self.remove_replica(id, tombstone);
        } else if let Some(source) = output.snapshot_source.filter(|_| !self.is_awaiting_parent(id))
        {
            self.start_download(id, source);
        }
        Ok(())
    }

    /// Downloads a snapshot for the hosted replica `id`, unless a download is running.
    pub fn start_download(&mut self, id: ShardId, source: NodeId) {
        let hosted = self.replicas.get_mut(&id).expect("the replica is hosted");
        if !std::mem::replace(&mut hosted.is_downloading, true) {
            hosted.download_count += 1;
            let (host, keyspace) = (self.host.clone(), self.allocate_keyspace());
            self.host.member.tasks.spawn(async move {
                let result = snapshot::download(&host, id, source, keyspace).await;
                let _ = host.inbox.send(Input::Downloaded(id, source, keyspace, result));
            });
        }
    }

    fn dispatch(&mut self) {
        if !self.log_batch.writes.is_empty() {
            let _ = self.log_writer.send(std::mem::take(&mut self.log_batch));
        }
        if self.outgoing.is_empty() {
            return;
        }
        let (host, map) = (&self.host, self.host.member.get_map());
        let sender_state = host.member.get_own_state();
        for (to, messages) in std::mem::take(&mut self.outgoing) {
            if let Some(address) = host.member.cluster.addresses.resolve_address(&map, to) {
                let (route, extension) =
                    (host.member.get_route(to), host.member.get_sender_extension());
                let batch = RaftBatch { route, sender_state, messages, extension };
                host.member.environment.network.send_raft(&address, batch);
            }
        }
    }

    pub fn remove_replica(&mut self, id: ShardId, tombstone: Tombstone) {
        let Some(mut hosted) = self.replicas.remove(&id) else { return };
        tracing::info!(shard = %id, tombstone.index, "removing the replica");
        hosted.stop_leading(&self.host);
        self.host.shards.write().remove(&id);
        let tombstone = std::cmp::max_by_key(tombstone, hosted.row.tombstone, |t| t.get_position());
        self.tombstones.insert(id, tombstone);
        let row = ReplicaRow { tombstone, ..ReplicaRow::default() };
        self.host.member.environment.index.write(vec![row.to_row(id)]);
        self.log_batch.needs_index_flush = true;
        self.log_batch.writes.push((id, LogWrite::Remove));
        hosted.shard.freeze();
        self.discard_layers(&hosted.row.layers);
    }

    pub fn allocate_keyspace(&mut self) -> KeyspaceId {
        self.last_keyspace.0 += 1;
        self.last_keyspace
    }

    pub fn discard_keyspace(&self, keyspace: KeyspaceId) {
        let index = self.host.member.environment.index.clone();
        spawn_essential(
            &self.host,
            async move { layout::delete_keyspace(&*index, keyspace).await },
        );
    }
}
