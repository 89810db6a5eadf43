//! Applies committed commands to the state machine of a replica.

use bytes::Bytes;
use tiermem_consensus::{AppliedState, CommittedCommand, TICK_INTERVAL};
use tiermem_control::ClusterMap;
use tiermem_proto::codec::version::check_readable;
use tiermem_proto::{Error, ShardId, codec};
use tiermem_shard::{Command, Outcome};
use tiermem_storage::index::{Changes, IndexRead, Transaction};
use tiermem_storage::{Result, StorageError, catch_violation};
use tokio::time::Instant;

use super::HostedReplica;
use crate::host::{ReplicaHost, ReplicaObserver};
use crate::layout::MAP_KEY;

/// A follower with this many deferred commands applies them all, because its steps do not keep up.
const MAX_DEFERRED_COMMANDS: usize = 64;
/// One step of a follower ends with the command that reaches this size. That is a few commits.
const STEP_BYTES: usize = 1 << 10;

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
        let row = self.row.to_row(self.shard.id);
        self.shard.write_with_key_log(changes, || {
            self.row.layers.write_changes(&*host.member.environment.index, changes, row);
        });
        self.shard.halt.lock().cause = None;
    }

    /// Whether the deferral of any entries has ended, so that the replica needs another step.
    pub fn has_due_entries(&self) -> bool {
        self.replica.applied().index != self.row.applied.index
            && Instant::now() >= self.next_apply_time
    }

    /// Returns how many of the deferred commands to apply now, or `None` to defer all entries.
    ///
    /// Nobody waits for a follower, and its commands share the reads and writes of common rows if
    /// they are applied together. A change of the members or a split ends the wait. Otherwise they are
    /// applied in steps, which `take_step` grants, so that they do not stall the reads of the node.
    fn count_due_commands(
        &self,
        host: &ReplicaHost,
        take_step: impl FnOnce() -> bool,
    ) -> Option<usize> {
        let (applied, commands) = (self.replica.applied(), &self.deferred_commands);
        if applied.index == self.row.applied.index {
            return None;
        }
        let is_urgent = self.replica.is_leader()
            || self.led_term.is_some()
            || commands.len() >= MAX_DEFERRED_COMMANDS
            || applied.membership != self.row.applied.membership
            || host.member.get_map().split_requests.contains_key(&self.shard.id);
        if is_urgent {
            return Some(commands.len());
        }
        if Instant::now() < self.next_apply_time || !take_step() {
            return None;
        }
        let mut total_bytes = 0;
        let last_index = commands.iter().position(|command| {
            total_bytes += command.data.len();
            total_bytes >= STEP_BYTES
        });
        Some(last_index.map_or(commands.len(), |index| index + 1))
    }

    /// Applies `commands`, publishes the new state, and answers the callers that waited for it.
    /// It stops at a split, which the caller must carry out before it calls again.
    pub fn apply(
        &mut self,
        host: &ReplicaHost,
        commands: Vec<CommittedCommand>,
        take_step: impl FnOnce() -> bool,
    ) -> Result<Option<CommittedSplit>> {
        self.deferred_commands.extend(commands);
        if let Some(due_count) = self.count_due_commands(host, take_step) {
            let mut commands = std::mem::take(&mut self.deferred_commands);
            let index = &host.member.environment.index;
            let rows = self.row.layers.open(index.snapshot());
            let mut transaction = Transaction::new(&rows);
            let (outcomes, split) = catch_violation(|| {
                let due_commands = &commands[..due_count];
                apply_commands(host, &*self.observer, self.shard.id, &mut transaction, due_commands)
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
                (None, [.., last]) if !self.deferred_commands.is_empty() => {
                    self.row.applied = locate_command(last);
                }
                (None, _) => {
                    self.row.applied = self.replica.applied().clone();
                    self.next_apply_time = Instant::now() + TICK_INTERVAL;
                }
                (Some(_), [.., previous, _]) => self.row.applied = locate_command(previous),
                (Some(_), _) => {}
            }
            let changes = transaction.into_changes();
            // Without a live snapshot, the index overwrites rows in place.
            drop(rows);
            self.shard.write_with_key_log(&changes, || {
                self.row.layers.write_changes(&**index, &changes, self.row.to_row(self.shard.id));
            });
            self.shard.attachments.apply_signal.notify_waiters();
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
