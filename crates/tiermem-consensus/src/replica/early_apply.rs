//! The commands that a quorum has committed before this leader has stored them.
//!
//! raft-rs returns an entry only once it is both committed and stored, so a stalled disk would stop the reads
//! and the commits of its leader. The driver may apply such commands *early*, to a state in memory.
//! [`Replica::poll`] still returns each of them once it is stored. Invariants:
//!
//! - This leader counts in a quorum only for the entries that it has stored. Three other voters thus have
//!   each early command, with its attachment.
//! - The early commands end before the first entry that is no command. All of them have the applied
//!   members, and no `Rejoin`, configuration or core takes effect before it is stored.

use raft::eraftpb::{Entry, EntryType};
use tiermem_proto::fault::{Bug, is_planted};

use super::{CommittedCommand, ReadId, Replica};

/// A committed command that this leader may not have stored.
#[derive(Debug)]
pub struct EarlyCommand {
    /// The command.
    pub command: CommittedCommand,
    /// The size of its entry with its attachment, which stay in memory until they are stored.
    pub size_bytes: usize,
}

impl Replica {
    /// Whether this replica leads, and a quorum has committed an entry that it has not stored.
    pub fn is_behind_quorum(&self) -> bool {
        self.is_leader() && self.compute_early_limit() > self.raw.raft.raft_log.persisted
    }

    fn compute_early_limit(&self) -> u64 {
        let commit_index = self.raw.raft.raft_log.committed;
        match is_planted(Bug::LeaderCountedBeforeWrite) {
            true => commit_index.max(self.compute_hedgeable_index()),
            false => commit_index,
        }
    }

    /// The last entry that the driver has applied, early or not.
    pub fn get_readable_index(&self) -> u64 {
        self.early_index.max(self.applied.index)
    }

    /// The commands after [`Self::get_readable_index`] that the driver may apply early.
    pub fn list_early_commands(&self) -> Vec<EarlyCommand> {
        if !self.is_behind_quorum() {
            return Vec::new();
        }
        let is_command =
            |entry: &&Entry| entry.entry_type == EntryType::EntryNormal && !entry.data.is_empty();
        let max_index = self.compute_early_limit();
        let entries = (self.raw.store().iterate_entries_after(self.get_readable_index()))
            .filter(|entry| is_command(entry) || !is_planted(Bug::EarlyApplyPastRejoin))
            .take_while(|entry| entry.index <= max_index && is_command(entry));
        let convert_entry = |Entry { index, term, data, context, .. }: &Entry| {
            let membership = self.applied.membership.clone();
            let command =
                CommittedCommand { index: *index, term: *term, data: data.clone(), membership };
            EarlyCommand { command, size_bytes: data.len() + context.len() }
        };
        entries.map(convert_entry).collect()
    }

    /// Reports that the driver has applied the early commands through `index`. It must keep their effects
    /// readable until it has applied them again. Returns the reads that have waited only for them.
    pub fn record_early_apply(&mut self, index: u64) -> Vec<ReadId> {
        self.early_index = index;
        self.complete_reads();
        std::mem::take(&mut self.output.completed_reads)
    }
}
