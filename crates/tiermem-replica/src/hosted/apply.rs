//! Applies committed commands to the state machine of a replica.

use bytes::Bytes;
use tiermem_consensus::{AppliedState, CommittedCommand, TICK_INTERVAL};
use tiermem_control::ClusterMap;
use tiermem_proto::codec::version::check_readable;
use tiermem_proto::{Error, ShardId, codec};
use tiermem_shard::{Command, DroppedCopy, Outcome};
use tiermem_storage::index::{Changes, IndexRead, Transaction};
use tiermem_storage::{Result, StorageError, catch_violation};
use tokio::time::Instant;

use super::HostedReplica;
use crate::host::{ReplicaHost, ReplicaObserver};
use crate::layers::Layers;
use crate::layout::MAP_KEY;
use crate::offload::{JobStatus, OffloadedJob};

/// Bounds the time for which applying blocks the event loop.
const MAX_DEFERRED_COMMANDS: usize = 32;
/// The same for larger commands, such as those of migrations. It is about the size of that many commits.
const MAX_DEFERRED_BYTES: usize = 8 << 10;
/// A follower offloads a batch from this encoded size on. A smaller one takes about as long as the
/// two thread wake-ups.
const MIN_OFFLOADED_BYTES: usize = 1 << 10;
/// With this many unapplied commands, a follower no longer waits for the apply thread.
const MAX_OFFLOAD_BACKLOG: usize = 1024;

/// Deferred commands whose changes the apply thread computes.
pub(super) struct OffloadedBatch {
    /// The changes are valid only for the rows with this applied index and these layers.
    base_index: u64,
    base_layers: Layers,
    /// The position after the commands.
    applied: AppliedState,
    /// It fails at a split and at any error. The event loop then applies the commands itself.
    job: OffloadedJob<Changes>,
}

/// A committed split. The index has the writes of all earlier entries.
pub(crate) struct CommittedSplit {
    pub child: ShardId,
    pub key: Bytes,
    /// The position of its entry.
    pub applied: AppliedState,
}

impl HostedReplica {
    /// Stores `changes`, which apply the commands of the halted replica through `index`, and lets it
    /// continue like a process that was paused.
    pub fn resume(&mut self, host: &ReplicaHost, index: u64, changes: &Changes) {
        let mut commands = std::mem::take(&mut self.shard.halt.lock().commands);
        self.deferred_commands = commands.split_off(commands.partition_point(|c| c.index <= index));
        self.row.applied =
            locate_command(commands.last().expect("the repair has applied a command"));
        self.write_changes(host, changes);
        self.shard.halt.lock().cause = None;
    }

    /// Nobody waits for a follower, and its commands share the reads and writes of common rows if
    /// they are applied together. A change of the members or a split ends the wait.
    fn can_defer_commands(&self, host: &ReplicaHost) -> bool {
        !self.replica.is_leader()
            && self.led_term.is_none()
            && self.replica.applied().membership == self.row.applied.membership
            && !host.member.get_map().split_requests.contains_key(&self.shard.id)
    }

    /// Defers or offloads the unapplied commands, and stores the changes of a finished batch. Returns
    /// false if the event loop must apply them now. Each replica has its own deadline, because all
    /// batches together would stall the reads of the node.
    fn defer_commands(&mut self, host: &ReplicaHost) -> bool {
        while self.replica.applied().index != self.row.applied.index {
            let batch = self.offloaded_batch.take().filter(|batch| {
                batch.base_index == self.row.applied.index && batch.base_layers == self.row.layers
            });
            if !self.can_defer_commands(host) {
                return false;
            }
            let (is_due, command_count) =
                (Instant::now() >= self.next_apply_time, self.deferred_commands.len());
            let Some(mut batch) = batch else {
                if !is_due
                    && command_count < MAX_DEFERRED_COMMANDS
                    && self.count_deferred_bytes() < MAX_DEFERRED_BYTES
                {
                    return true;
                }
                if !self.should_offload_commands(host) {
                    return false;
                }
                self.offload_commands(host);
                continue;
            };
            match batch.job.poll_status() {
                JobStatus::Finished(changes) => {
                    self.deferred_commands.retain(|command| command.index > batch.applied.index);
                    self.row.applied = batch.applied;
                    self.write_changes(host, &changes);
                    self.shard.attachments.apply_signal.notify_waiters();
                }
                JobStatus::Running if !is_due && command_count < MAX_OFFLOAD_BACKLOG => {
                    self.offloaded_batch = Some(batch);
                    return true;
                }
                JobStatus::Running | JobStatus::Failed => return false,
            }
        }
        true
    }

    fn count_deferred_bytes(&self) -> usize {
        self.deferred_commands.iter().map(|command| command.data.len()).sum()
    }

    fn should_offload_commands(&self, host: &ReplicaHost) -> bool {
        // Each step of the merge of inherited rows changes the layers, which would discard the batch.
        self.has_data()
            && !self.row.layers.has_base()
            && self.count_deferred_bytes() >= MIN_OFFLOADED_BYTES
            && self.deferred_commands.len() < MAX_OFFLOAD_BACKLOG
            // The write of an offloaded batch misses the CPU cache for the rows that its job has read.
            && !host.is_cpu_bound()
    }

    fn offload_commands(&mut self, host: &ReplicaHost) {
        let rows = self.row.layers.open(host.member.environment.index.snapshot());
        let (observer, commands) = (self.observer.clone(), self.deferred_commands.clone());
        let compute_changes = move || {
            let mut transaction = Transaction::new(&rows);
            let mut dropped_copies = Vec::new();
            let result = catch_violation(|| {
                apply_data_commands(&mut transaction, &commands, &mut dropped_copies)
            });
            let Ok((outcomes, None)) = result else { return None };
            observer.record_outcomes(&outcomes, &dropped_copies);
            Some(transaction.into_changes())
        };
        self.next_apply_time = Instant::now() + TICK_INTERVAL;
        self.offloaded_batch = Some(OffloadedBatch {
            base_index: self.row.applied.index,
            base_layers: self.row.layers.clone(),
            applied: self.replica.applied().clone(),
            job: OffloadedJob::start(host, Some(self.shard.id), compute_changes),
        });
    }

    /// Writes `changes` and the replica row in one batch.
    fn write_changes(&mut self, host: &ReplicaHost, changes: &Changes) {
        let row = self.row.to_row(self.shard.id);
        self.shard.write_with_key_log(changes, || {
            // No reader may combine the new rows with an early row that they replace.
            let view = (!self.early.is_empty()).then(|| self.shard.view.write());
            self.row.layers.write_changes(&*host.member.environment.index, changes, row);
            if let Some(mut view) = view {
                self.early.remove_stored_batches(self.row.applied.index);
                view.early_rows = self.early.create_view().map(|early| early.rows);
            }
        });
    }

    /// Applies `commands`, publishes the new state, and answers the callers that waited for it.
    /// It stops at a split, which the caller must carry out before it calls again.
    pub fn apply(
        &mut self,
        host: &ReplicaHost,
        commands: Vec<CommittedCommand>,
    ) -> Result<Option<CommittedSplit>> {
        self.deferred_commands.extend(commands);
        if !self.defer_commands(host) {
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
                outcome.iter().for_each(|outcome| self.early.check_outcome(command.index, outcome));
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
            self.write_changes(host, &changes);
            self.shard.attachments.apply_signal.notify_waiters();
            if split.is_some() {
                return Ok(split);
            }
        }
        self.observe_term(host);
        self.publish(host);
        for (reply, outcome) in self.replies.drain(..) {
            let _ = reply.send(outcome);
        }
        Ok(None)
    }
}

pub(super) fn locate_command(command: &CommittedCommand) -> AppliedState {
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
    if shard == ShardId::CONTROL {
        let outcomes =
            commands.iter().map(|command| apply_control(host, transaction, &command.data));
        return Ok((outcomes.collect::<Result<_>>()?, None));
    }
    let mut dropped_copies = Vec::new();
    let (outcomes, split) = apply_data_commands(transaction, commands, &mut dropped_copies)?;
    observer.record_outcomes(&outcomes, &dropped_copies);
    let outcomes = outcomes.into_iter().chain(split.as_ref().map(|_| Outcome::Done));
    Ok((outcomes.map(Ok).collect(), split))
}

/// Applies the commands before the first split, and returns their outcomes and that split.
pub(super) fn apply_data_commands(
    transaction: &mut Transaction<'_>,
    commands: &[CommittedCommand],
    dropped_copies: &mut Vec<DroppedCopy>,
) -> Result<(Vec<Outcome>, Option<CommittedSplit>)> {
    let (commands, mut split) = (commands.iter(), None);
    let decoded = commands.map_while(|command| match tiermem_shard::decode_entry(&command.data) {
        Ok(Command::Split { child, key }) => {
            split = Some(CommittedSplit { child, key, applied: locate_command(command) });
            None
        }
        Ok(decoded) => Some(Ok((&*command.membership, decoded))),
        Err(error) => Some(Err(error.into())),
    });
    let outcomes =
        tiermem_shard::apply_and_list_drops(transaction, decoded.fuse(), dropped_copies)?;
    Ok((outcomes, split))
}

fn apply_control(
    host: &ReplicaHost,
    transaction: &mut Transaction<'_>,
    data: &[u8],
) -> Result<Result<Outcome, Error>> {
    let missing = || StorageError::Invariant("the control group has no cluster map".to_owned());
    let (row, mut cache) =
        (transaction.get(MAP_KEY)?.ok_or_else(missing)?, host.control_map.lock());
    let mut map: ClusterMap = match cache.take().filter(|(cached_row, _)| *cached_row == row) {
        Some((_, map)) => map,
        None => codec::decode(&row)?,
    };
    let result = map.apply(codec::decode(data)?);
    check_readable(map.extension.cluster_version).map_err(StorageError::Fatal)?;
    let row = Bytes::from(codec::encode(&map));
    transaction.put(MAP_KEY, &row);
    *cache = Some((row, map.clone()));
    host.member.cluster.adopt_map(map);
    Ok(result.map(|()| Outcome::Done))
}
