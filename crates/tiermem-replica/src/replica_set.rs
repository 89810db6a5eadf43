//! The replicas of one event loop. Each round takes all waiting inputs, and produces one log write and
//! one message batch for each peer.

mod halt;
mod ticks;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tiermem_consensus::{Envelope, Output, Tombstone};
use tiermem_proto::{Error, NodeId, ShardId};
use tiermem_storage::Result;
use tiermem_storage::log::{LogWrite, StoredLog};
use tokio::time::Instant;

use crate::host::{ReplicaHost, ReplicaObserver};
use crate::hosted::{CommittedSplit, HostedReplica};
use crate::input::{Input, LifecycleRequest};
use crate::layout::ReplicaRow;
use crate::log_writer::{LogBatch, LogWriter};

/// One step blocks the event loop for well under a millisecond.
const MERGED_ROW_COUNT: usize = 256;

/// The rest of an output that concerns other replicas too.
pub(crate) struct SuspendedOutput {
    pub id: ShardId,
    /// The entry at which applying has stopped.
    pub split: Option<CommittedSplit>,
    pub output: Output,
}

pub(crate) struct ReplicaSet {
    host: Arc<ReplicaHost>,
    observer: Arc<dyn ReplicaObserver>,
    pub replicas: BTreeMap<ShardId, HostedReplica>,
    pub tombstones: BTreeMap<ShardId, Tombstone>,
    /// The term and vote of each empty replica that is not open. The log store has them too.
    pub closed_logs: BTreeMap<ShardId, StoredLog>,
    clock: ticks::TickClock,
    /// The replicas that may have output.
    pub changed: BTreeSet<ShardId>,
    /// When the requests of each replica that waits for a quorum are late.
    hedge_times: BTreeMap<ShardId, Instant>,
    outgoing: BTreeMap<NodeId, Vec<(ShardId, Envelope)>>,
    pub log_batch: LogBatch,
    pub log_writer: LogWriter,
    /// The set takes no input or tick until the lifecycle has completed these.
    pub suspended_outputs: Vec<SuspendedOutput>,
    pub lifecycle_requests: Vec<(ShardId, LifecycleRequest)>,
    /// Set during each change, so that no other event loop continues with one that has failed.
    pub is_poisoned: bool,
}

impl ReplicaSet {
    pub fn new(host: Arc<ReplicaHost>, observer: Arc<dyn ReplicaObserver>) -> Self {
        Self {
            log_writer: LogWriter::new(host.clone()),
            host,
            observer,
            replicas: BTreeMap::new(),
            tombstones: BTreeMap::new(),
            closed_logs: BTreeMap::new(),
            clock: Default::default(),
            changed: BTreeSet::new(),
            hedge_times: BTreeMap::new(),
            outgoing: BTreeMap::new(),
            log_batch: LogBatch::default(),
            suspended_outputs: Vec::new(),
            lifecycle_requests: Vec::new(),
            is_poisoned: false,
        }
    }

    pub fn open_replica(
        &mut self,
        id: ShardId,
        row: ReplicaRow,
        log: StoredLog,
    ) -> &mut HostedReplica {
        let hosted = HostedReplica::open(&self.host, self.observer.clone(), id, row, log);
        self.replicas.entry(id).insert_entry(hosted).into_mut()
    }

    pub fn create_empty_replica(&mut self, id: ShardId) {
        let log = self.closed_logs.remove(&id).unwrap_or_default();
        let tombstone = self.tombstones.get(&id).copied().unwrap_or_default();
        self.open_replica(id, ReplicaRow { tombstone, ..ReplicaRow::default() }, log);
    }

    /// Returns the replica `id` unless it has halted, and polls it at the end of the round.
    pub fn get_replica(&mut self, id: ShardId) -> Option<&mut HostedReplica> {
        self.changed.insert(id);
        self.replicas.get_mut(&id).filter(|hosted| !hosted.is_halted())
    }

    /// Whether the last round has left work that needs the replicas of all event loops.
    pub fn needs_lifecycle(&self) -> bool {
        !self.suspended_outputs.is_empty() || !self.lifecycle_requests.is_empty()
    }

    /// When the next round must run, even without an input.
    pub fn get_hedge_time(&self) -> Option<Instant> {
        self.hedge_times.values().min().copied()
    }

    /// Advances the clocks by `tick_count`, handles `inputs`, and processes the outputs.
    pub fn run_round(
        &mut self,
        tick_count: u32,
        inputs: impl Iterator<Item = (ShardId, Input)>,
    ) -> Result<()> {
        assert!(self.suspended_outputs.is_empty(), "a round began before the end of an output");
        self.is_poisoned = true;
        self.run_ticks(tick_count);
        for (id, input) in inputs {
            self.handle_input(id, input)?;
        }
        self.process_changed_replicas()?;
        self.hedge_late_requests();
        self.is_poisoned = false;
        Ok(())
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

    fn handle_input(&mut self, id: ShardId, input: Input) -> Result<()> {
        let host = self.host.clone();
        match input {
            Input::Message(from, envelope, _permit) => {
                self.receive_message(&host, id, from, envelope)
            }
            Input::Propose(data, reply) => match self.get_replica(id) {
                Some(hosted) => hosted.queue_proposal(data, reply),
                None => drop(reply.send(Err(Error::not_leader(None)))),
            },
            Input::Read(reply) => {
                if let Some(hosted) = self.get_replica(id) {
                    hosted.request_read(&host, reply);
                }
            }
            Input::Persisted(token) => {
                // After its repair, a halted replica would send no vote before this confirmation.
                if let Some(hosted) = self.replicas.get_mut(&id) {
                    hosted.replica.confirm_update(token);
                }
                if let Some(hosted) = self.get_replica(id) {
                    hosted.claim_inherited_leadership(&host);
                }
            }
            Input::AttachmentsWritten(completion) => {
                // A halted replica needs the result when it resumes.
                if let Some(HostedReplica { attachments, shard, replica, .. }) =
                    self.replicas.get_mut(&id)
                {
                    let result = attachments.finish_write(shard, replica, completion);
                    self.changed.insert(id);
                    self.halt_on_violation(id, result)?;
                }
            }
            Input::Flushed(index) => self.truncate_log(&host, id, index),
            Input::AnnounceHalt => self.announce_halt(id),
            Input::Repaired(index, changes) => self.resume_replica(id, index, &changes),
            Input::MergeLayers(reply) => {
                self.merge_layers(id)?;
                let _ = reply.send(());
            }
            Input::Wake => {}
            Input::Lifecycle(request) => self.lifecycle_requests.push((id, request)),
        }
        Ok(())
    }

    fn receive_message(
        &mut self,
        host: &ReplicaHost,
        id: ShardId,
        from: NodeId,
        envelope: Envelope,
    ) {
        let is_request = envelope.creates_replica();
        if is_request && !self.replicas.contains_key(&id) {
            self.create_empty_replica(id);
        }
        if let Some(hosted) = self.get_replica(id) {
            hosted.receive_message(host, from, envelope);
            if is_request && hosted.row.applied.index == 0 && !hosted.is_downloading {
                self.lifecycle_requests.push((id, LifecycleRequest::DownloadSkippedChild(from)));
            }
        }
    }

    fn truncate_log(&mut self, host: &ReplicaHost, id: ShardId, flushed_index: u64) {
        let index =
            flushed_index.min(host.snapshot_sessions.get_oldest_index(id).unwrap_or(u64::MAX));
        let (index, retained_bytes) = match host.log_floors.lock().get(&id).copied() {
            Some(floor) => (index.min(floor), 0),
            None => (index, host.member.config.cluster.log_retention.as_u64()),
        };
        let Some(hosted) = self.get_replica(id) else { return };
        let unwritten_index = hosted.attachments.find_first_unwritten_index();
        let index = index.min(unwritten_index.map_or(u64::MAX, |index| index - 1));
        if let Some(first_index) = hosted.replica.truncate_log(index, retained_bytes) {
            // A restart takes the term of the entry before the first from the log.
            self.log_batch.writes.push((id, LogWrite::TruncateBefore(first_index - 1)));
        }
    }

    fn merge_layers(&mut self, id: ShardId) -> Result<()> {
        let Some(hosted) = self.replicas.get_mut(&id) else { return Ok(()) };
        let index = &self.host.member.environment.index;
        let (mut batch, layers) =
            hosted.row.layers.merge_rows(index.snapshot(), MERGED_ROW_COUNT)?;
        let previous = std::mem::replace(&mut hosted.row.layers, layers.clone());
        batch.push(hosted.row.to_row(id));
        // With the old cursor, a reader of the new rows would see through the removed tombstones.
        let mut view = hosted.shard.view.write();
        index.write(batch);
        view.layers = layers;
        drop(view);
        if !hosted.row.layers.has_base() {
            tracing::info!(shard = %id, "merged the inherited rows");
            self.lifecycle_requests.push((id, LifecycleRequest::DiscardLayers(previous)));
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
            let suspended = self.apply_output(id, output)?;
            self.suspended_outputs.extend(suspended);
        }
        self.dispatch();
        Ok(())
    }

    /// Polls a replica, and queues its messages and its log update.
    pub fn collect_output(&mut self, id: ShardId) -> Result<Option<Output>> {
        let Some(hosted) = self.replicas.get_mut(&id).filter(|hosted| !hosted.is_halted()) else {
            return Ok(None);
        };
        hosted.submit_proposals(&self.host);
        let output = hosted.replica.poll().map_err(Into::into).and_then(|mut output| {
            if let Some(write) = output.attachment_write.take() {
                hosted.attachments.start_write(
                    &self.host,
                    &hosted.shard,
                    hosted.replica.is_leader(),
                    write,
                )?;
            }
            Ok(output)
        });
        let Some(mut output) = self.halt_on_violation(id, output)? else { return Ok(None) };
        let hosted = self.replicas.get_mut(&id).expect("the replica has just been polled");
        let term_state = hosted.replica.get_term_state().filter(|_| output.removal.is_none());
        hosted.shard.publish_term_state(term_state);
        let has_current_contact = hosted.replica.has_current_contact();
        hosted.shard.has_current_contact.store(has_current_contact, Ordering::Relaxed);
        for (to, envelope) in output.messages.drain(..) {
            hosted.latency_samples.record_message(to, &envelope);
            self.outgoing.entry(to).or_default().push((id, envelope));
        }
        if let Some(update) = output.log_update.take() {
            self.log_batch.add_update(id, update);
        }
        Ok(Some(output))
    }

    /// Applies the commands of `output` and answers its reads. Returns what the lifecycle must complete.
    pub fn apply_output(
        &mut self,
        id: ShardId,
        mut output: Output,
    ) -> Result<Option<SuspendedOutput>> {
        let hosted = self.replicas.get_mut(&id).expect("the replica has just been polled");
        let result = hosted.apply(&self.host, std::mem::take(&mut output.commands));
        let Some(split) = self.halt_on_violation(id, result)? else { return Ok(None) };
        if split.is_some() {
            return Ok(Some(SuspendedOutput { id, split, output }));
        }
        let hosted = self.replicas.get_mut(&id).expect("the replica has just been polled");
        output.completed_reads.extend(hosted.apply_early_commands(&self.host));
        hosted.answer_reads(&self.host, std::mem::take(&mut output.completed_reads));
        match hosted.get_hedge_time() {
            Some(time) => self.hedge_times.insert(id, time),
            None => self.hedge_times.remove(&id),
        };
        if hosted.replica.has_output() {
            self.changed.insert(id);
        }
        let is_suspended = output.removal.is_some() || output.snapshot_source.is_some();
        Ok(is_suspended.then_some(SuspendedOutput { id, split, output }))
    }

    /// Submits the queued log writes and messages.
    pub fn dispatch(&mut self) {
        if !self.log_batch.writes.is_empty() {
            self.log_writer.submit(std::mem::take(&mut self.log_batch));
        }
        if !self.outgoing.is_empty() {
            self.host.send_messages(std::mem::take(&mut self.outgoing));
        }
    }
}
