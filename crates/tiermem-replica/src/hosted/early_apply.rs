//! Applies the commands that a quorum has committed before this leader has stored them.
//!
//! Their rows stay in memory, on top of the index. Each command is applied to the index, as on any replica,
//! once the log has it. Invariants:
//!
//! - The index never has the effect of an entry that the log lacks. A crash, a flush, a truncation and a
//!   snapshot for a peer thus see no early state.
//! - The published state never goes back, also after the end of the term.
//! - Each command has its own transaction. The index may stop after any command, and a shared transaction
//!   would omit a row that one command has changed and a later one has restored.
//! - A split is never applied early, and neither is a command that fails.
//! - The early commands of a node take at most [`MAX_EARLY_BYTES`].

use std::collections::VecDeque;

use bytes::Bytes;
use tiermem_consensus::{AppliedState, CommittedCommand, EarlyCommand, ReadId};
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_shard::{Command, Outcome};
use tiermem_storage::catch_violation;
use tiermem_storage::index::Transaction;
use tokio::sync::OwnedSemaphorePermit;

use super::HostedReplica;
use super::apply::{apply_data_commands, locate_command};
use crate::early_rows::EarlyRows;
use crate::host::ReplicaHost;
use crate::shard::EarlyView;

/// Bounds the entries, the attachments and the rows of the early commands of one node. Beyond it, requests
/// wait for the disk.
pub(crate) const MAX_EARLY_BYTES: usize = 64 << 20;

/// The writes of one early command.
struct EarlyBatch {
    /// The position of the command.
    applied: AppliedState,
    keys: Vec<Bytes>,
    _permit: OwnedSemaphorePermit,
}

/// The early commands that the index does not have yet.
#[derive(Default)]
pub(super) struct EarlyState {
    rows: EarlyRows,
    batches: VecDeque<EarlyBatch>,
    /// The command at this index was not applied early, so the later ones wait until the index has it.
    barrier_index: u64,
    /// In builds with debug assertions, the log index and the outcome of each command.
    outcomes: VecDeque<(u64, Outcome)>,
}

impl EarlyState {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// What the replica publishes on top of its stored state.
    pub fn create_view(&self) -> Option<EarlyView> {
        let applied = self.batches.back()?.applied.clone();
        Some(EarlyView { rows: self.rows.clone(), applied })
    }

    /// Drops the batches that the index has, since it has reached `stored_index`.
    pub fn remove_stored_batches(&mut self, stored_index: u64) {
        while let Some(batch) = self.batches.pop_front_if(|b| b.applied.index <= stored_index) {
            if !is_planted(Bug::StaleEarlyRows) {
                self.rows.remove_batch(batch.applied.index, &batch.keys);
            }
        }
        while self.outcomes.pop_front_if(|(index, _)| *index <= stored_index).is_some() {}
    }

    /// Checks that the command at `index`, if it was applied early, has had the same `outcome` then.
    pub fn check_outcome(&self, index: u64, outcome: &Outcome) {
        if let Ok(position) = self.outcomes.binary_search_by_key(&index, |(index, _)| *index) {
            let early_outcome = &self.outcomes[position].1;
            assert!(
                early_outcome == outcome,
                "entry {index} has outcome={outcome:?}, but had early_outcome={early_outcome:?}"
            );
        }
    }
}

fn is_split(command: &CommittedCommand) -> bool {
    matches!(tiermem_shard::decode_entry(&command.data), Ok(Command::Split { .. }))
}

impl HostedReplica {
    /// Applies the commands that only the disk of this leader delays, and answers their callers. Returns
    /// the reads that have waited for them. The index must have all commands that the replica has returned.
    pub fn apply_early_commands(&mut self, host: &ReplicaHost) -> Vec<ReadId> {
        if !self.replica.is_behind_quorum()
            || !self.shard.is_leading()
            || self.row.applied.index < self.early.barrier_index
        {
            return Vec::new();
        }
        let commands = (self.replica.list_early_commands().into_iter())
            .filter(|early| !(is_planted(Bug::EarlyApplyPastSplit) && is_split(&early.command)));
        let mut last_index = None;
        for early in commands {
            let index = early.command.index;
            let Some(outcome) = self.apply_early_command(host, early) else {
                // The command waits for the log, which also reports its error.
                self.early.barrier_index = index;
                break;
            };
            if cfg!(debug_assertions) {
                self.early.outcomes.push_back((index, outcome.clone()));
            }
            if let Some(reply) = self.proposals.take_reply(index) {
                let _ = reply.send(Ok(outcome));
            }
            last_index = Some(index);
        }
        let Some(last_index) = last_index else { return Vec::new() };
        self.shard.attachments.apply_signal.notify_waiters();
        self.observer.record_leader_apply(&self.shard);
        self.replica.record_early_apply(last_index)
    }

    /// Publishes the rows of `early`. Returns `None` if it is a split, fails, or exceeds [`MAX_EARLY_BYTES`].
    fn apply_early_command(&mut self, host: &ReplicaHost, early: EarlyCommand) -> Option<Outcome> {
        let EarlyCommand { command, size_bytes: entry_bytes } = early;
        let rows = self.shard.take_snapshot().rows;
        let mut transaction = Transaction::new(&rows);
        let commands = std::slice::from_ref(&command);
        let (mut outcomes, _) =
            catch_violation(|| apply_data_commands(&mut transaction, commands, &mut Vec::new()))
                .ok()?;
        let (outcome, changes) = (outcomes.pop()?, transaction.into_changes());
        let writes = changes.to_batch(&[]);
        let row_sizes = writes.iter().map(|(key, v)| key.len() + v.as_ref().map_or(0, Bytes::len));
        let permit_count = u32::try_from(entry_bytes + row_sizes.sum::<usize>()).ok()?;
        let permit = host.early_bytes.clone().try_acquire_many_owned(permit_count).ok()?;

        let (applied, keys) =
            (locate_command(&command), writes.iter().map(|(key, _)| key.clone()).collect());
        self.early.rows.add_batch(command.index, writes);
        self.early.batches.push_back(EarlyBatch { applied, keys, _permit: permit });
        let publish_rows = || self.shard.view.write().set_early_view(self.early.create_view());
        match is_planted(Bug::UnrecordedEarlyKeys) {
            true => publish_rows(),
            false => self.shard.write_with_key_log(&changes, publish_rows),
        }
        Some(outcome)
    }
}
