//! The effects of the [`CommitFloor`] of the group.

use bytes::Bytes;
use raft::GetEntriesContext;
use raft::eraftpb::{Entry, EntryType};
use tiermem_proto::{CommitFloor, LogPosition, NodeId, codec};

use super::Replica;
use crate::Tombstone;
use crate::configuration::Change;
use crate::message::{MessageKind, RaftMessage};

impl Replica {
    /// Replaces the floor. The driver passes one that is no older than its lost nodes.
    pub fn set_commit_floor(&mut self, floor: CommitFloor) {
        if self.term() < floor.get_resume_term() {
            // No new entry may have the position of one that the lost voters committed.
            self.raw.raft.become_follower(floor.get_resume_term(), raft::INVALID_ID);
            self.observe_role();
        }
        if floor.find_loss(self.options.tombstone.get_position()).is_some() {
            self.options.tombstone = Tombstone::default();
        }
        self.floor = floor;
        if self.is_leader() && self.has_diverged() {
            self.raw.raft.become_follower(self.term(), raft::INVALID_ID);
            self.observe_role();
        }
        if self.is_dropped(self.applied.get_position()) && self.is_dropped(self.get_last_position())
        {
            self.output.removal = Some(Tombstone::default());
        }
    }

    /// Whether the survivors of an accepted loss, without this node, may have replaced the
    /// committed entry at `position`.
    pub(super) fn is_dropped(&self, position: LogPosition) -> bool {
        self.floor
            .find_loss(position)
            .is_some_and(|loss| !loss.survivors.contains(&self.options.node))
    }

    /// Whether the replica has passed the floor without its configuration, as in a quorum of former
    /// voters. A higher term must not let it replace the log of the real one.
    pub(super) fn has_diverged(&self) -> bool {
        self.applied.get_position() >= self.floor.position
            && self.applied.membership.configuration_index < self.floor.configuration_index
    }

    /// The last entry of the log.
    pub fn get_last_position(&self) -> LogPosition {
        let log = &self.raw.raft.raft_log;
        LogPosition { term: log.last_term(), index: log.last_index() }
    }

    fn list_entries_after(&self, index: u64) -> Vec<Entry> {
        let log = &self.raw.raft.raft_log;
        log.entries(log.first_index().max(index + 1), None, GetEntriesContext::empty(false))
            .expect("all entries from first_index on are in memory")
    }

    /// Lists the nodes that the unapplied entries of the log add to the group, committed or not.
    pub fn list_unapplied_members(&self) -> impl Iterator<Item = NodeId> {
        let entries = self.list_entries_after(self.applied.index).into_iter();
        let changes = entries.filter(|entry| entry.entry_type == EntryType::EntryConfChangeV2);
        changes.filter_map(|entry| match codec::decode(&entry.context) {
            Ok(Change::AddLearner(node)) => Some(node),
            _ => None,
        })
    }

    /// Lists the terms and the bytes of the commands in the log after `index`, committed or not.
    pub fn list_commands_after(&self, index: u64) -> Vec<(u64, Bytes)> {
        let entries = self.list_entries_after(index);
        // A configuration change and a rejoin have a context.
        let commands =
            entries.into_iter().filter(|entry| entry.context.is_empty() && !entry.data.is_empty());
        commands.map(|entry| (entry.term, entry.data)).collect()
    }

    /// Whether `message` comes from a candidate or a leader that lacks the entry of the floor.
    /// raft-rs itself refuses a lower term, and tells the sender.
    pub(super) fn is_below_floor(&self, message: &RaftMessage) -> bool {
        let floor = self.floor.position;
        message.term >= self.term()
            && match message.kind {
                MessageKind::PreVote | MessageKind::Vote => {
                    LogPosition { term: message.log_term, index: message.index } < floor
                }
                kind => !kind.is_response() && message.term < floor.term,
            }
    }
}
