//! Attachments: bytes that travel with an uncommitted entry, and are stored outside the log.
//!
//! The driver stores an attachment together with a record of its entry. That one write makes a plain
//! append durable, so the log gets such entries only with its next update. Invariants:
//!
//! - An uncommitted entry has its attachment, in memory and in every message. Each replica of the
//!   quorum that commits it has therefore stored the attachment.
//! - An entry without its attachment is stored atomically with a commit index that covers it.
//! - The log gets an entry only after the write of its attachment. If that has failed, the log gets
//!   the attachment too, so that a full tier blocks neither elections nor deletions.
//! - A record replaces a log write only if its entry follows one of the same term. The records that
//!   continue a log at a boot are thus entries of the leader that wrote the end of that log.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message};
use tiermem_proto::fault::{Bug, is_planted};

use super::{LogUpdate, PendingUpdate, Replica};

/// A command with its attachment, which may be empty.
#[derive(Clone, Debug, Default)]
pub struct Proposal {
    /// The command. It is not empty.
    pub data: Bytes,
    /// Bytes that a quorum stores, and that the state machine never sees.
    pub attachment: Bytes,
}

impl From<Bytes> for Proposal {
    fn from(data: Bytes) -> Self {
        Self { data, attachment: Bytes::new() }
    }
}

/// Entries whose attachments and records the driver must store durably.
#[derive(Debug)]
pub struct AttachmentWrite {
    /// Identifies the write in [`Replica::finish_attachment_write`].
    pub token: (u64, u64),
    /// The `context` of each is its attachment.
    pub entries: Vec<Entry>,
}

/// Whether the `context` of `entry` is an attachment. That of a `Rejoin` entry comes without data.
pub fn has_attachment(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryNormal
        && !entry.data.is_empty()
        && !entry.context.is_empty()
}

pub(crate) fn remove_attachment(entry: &mut Entry) {
    if has_attachment(entry) {
        entry.context = Bytes::new();
        // The data may share the buffer of a message with the attachment.
        entry.data = Bytes::copy_from_slice(&entry.data);
    }
}

/// Removes the attachments that the commit index of `message` covers. Returns the size of the others.
pub(super) fn remove_committed_attachments(message: &mut Message) -> u64 {
    let committed_count = message.entries.partition_point(|entry| entry.index <= message.commit);
    let (committed, uncommitted) = message.entries.split_at_mut(committed_count);
    committed.iter_mut().for_each(remove_attachment);
    uncommitted.iter().map(|entry| entry.context.len() as u64).sum()
}

struct QueuedUpdate {
    update: LogUpdate,
    is_writing_attachments: bool,
    /// The records of its entries do not make it durable.
    needs_log_write: bool,
}

#[derive(Default)]
pub(super) struct Attachments {
    /// The updates that wait for the write of their attachments, or for an earlier update.
    queue: VecDeque<QueuedUpdate>,
    /// The entries that are durable only as records.
    unlogged_entries: Vec<Entry>,
    /// The term and the vote in the latest update.
    last_vote: Option<(u64, u64)>,
    /// The term and the index of the last entry in any update since the log was cleared.
    last_position: Option<(u64, u64)>,
    pub logged_commit_index: u64,
    pub is_log_write_requested: bool,
    /// `None` if the group has no attachments.
    located_index: Option<u64>,
    /// The term and the index of a joint configuration, and the last entry when it was applied.
    joint_barrier: ((u64, u64), u64),
}

impl Attachments {
    pub fn new(logged_commit_index: u64) -> Self {
        Self { logged_commit_index, ..Self::default() }
    }

    /// The stored log may lack the entries from this index on.
    pub fn get_first_unlogged_index(&self) -> Option<u64> {
        self.unlogged_entries.first().map(|entry| entry.index)
    }
}

impl Replica {
    /// Tells a new replica that its `entries` have been recovered from records, and are not in the log.
    pub fn set_unlogged_entries(&mut self, mut entries: Vec<Entry>) {
        entries.iter_mut().for_each(remove_attachment);
        self.attachments.unlogged_entries = entries;
    }

    /// Reports the end of the [`AttachmentWrite`] with `token`.
    pub fn finish_attachment_write(&mut self, token: (u64, u64), is_stored: bool) {
        let mut queue = self.attachments.queue.iter_mut();
        if let Some(queued) = queue.find(|queued| queued.update.token == token) {
            queued.is_writing_attachments = false;
            match is_stored {
                true => queued.update.entries.iter_mut().for_each(remove_attachment),
                false => queued.needs_log_write = true,
            }
        }
    }

    /// The commit index in the stored log. A boot needs no record or attachment up to it.
    pub fn get_logged_commit_index(&self) -> u64 {
        self.attachments.logged_commit_index
    }

    /// Makes the next [`Replica::poll`] store all entries and the commit index in the log.
    pub fn request_log_write(&mut self) {
        self.attachments.is_log_write_requested = true;
    }

    /// Reports that no attachment up to `index` depends on the replicas that have stored it any more.
    pub fn set_located_index(&mut self, index: u64) {
        self.attachments.located_index = Some(index);
    }

    /// Whether the outgoing voters have no attachment that is still needed. A quorum of the new voters
    /// stores each one that is committed under the joint configuration.
    pub(super) fn can_leave_joint_configuration(&mut self) -> bool {
        let configuration = (self.term(), self.applied.membership.configuration_index);
        let Attachments { joint_barrier, located_index, .. } = &mut self.attachments;
        if joint_barrier.0 != configuration {
            *joint_barrier = (configuration, self.raw.raft.raft_log.last_index());
        }
        located_index.is_none_or(|index| index >= joint_barrier.1)
            || is_planted(Bug::RemovalBeforeLocations)
    }

    /// Starts to store `update`, which belongs to the `Ready` with `ready_number`. With `needs_log_write`,
    /// its hard state must reach the log.
    pub(super) fn queue_update(
        &mut self,
        mut update: LogUpdate,
        ready_number: u64,
        needs_log_write: bool,
    ) {
        // The log stores the leading entries while the attachments of the others are written.
        if let Some(count @ 1..) = update.entries.iter().position(has_attachment) {
            let rest = LogUpdate {
                entries: update.entries.split_off(count),
                hard_state: update.hard_state.clone(),
                ..LogUpdate::default()
            };
            update.hard_state.commit = update.hard_state.commit.min(rest.entries[0].index - 1);
            self.queue_update(std::mem::replace(&mut update, rest), ready_number - 1, true);
        }
        self.update_count += 1;
        update.token = (self.instance, self.update_count);
        self.pending_updates.push_back(PendingUpdate {
            token: self.update_count,
            start_tick: self.tick_count,
            last_ready_number: ready_number,
            has_snapshot: update.needs_index_flush,
            commit_index: update.hard_state.commit,
            is_durable: false,
            messages: Vec::new(),
        });
        let needs_log_write = !self.attachments.observe_plain_append(&update) || needs_log_write;
        let attached = update.entries.iter().filter(|entry| has_attachment(entry));
        let (token, entries) = (update.token, Vec::from_iter(attached.cloned()));
        let is_writing_attachments = !entries.is_empty();
        let queued = QueuedUpdate { update, is_writing_attachments, needs_log_write };
        self.attachments.queue.push_back(queued);
        if is_writing_attachments {
            self.output.attachment_write = Some(AttachmentWrite { token, entries });
            if is_planted(Bug::EarlyAttachmentAcknowledgement) {
                self.finish_attachment_write(token, true);
            }
        }
    }

    /// Completes the updates that their records have made durable, and passes the others to the log.
    pub(super) fn dequeue_updates(&mut self) {
        let Attachments { queue, unlogged_entries, .. } = &mut self.attachments;
        let mut has_durable_update = false;
        while let Some(queued) = queue.pop_front_if(|queued| !queued.is_writing_attachments) {
            if queued.needs_log_write {
                let merged = self.output.log_update.get_or_insert_default();
                merged.entries.append(unlogged_entries);
                merged.merge(queued.update);
            } else {
                let index = (queued.update.token.1 - self.pending_updates[0].token) as usize;
                (self.pending_updates[index].is_durable, has_durable_update) = (true, true);
                unlogged_entries.extend(queued.update.entries);
            }
        }
        if has_durable_update {
            self.complete_durable_updates();
        }
    }
}

impl Attachments {
    /// Whether `update` only appends attached entries to one of their term, and keeps the vote.
    fn observe_plain_append(&mut self, update: &LogUpdate) -> bool {
        let vote = (update.hard_state.term, update.hard_state.vote);
        let mut is_plain = self.last_vote.replace(vote) == Some(vote) && !update.entries.is_empty();
        self.last_position.take_if(|_| update.clears_entries);
        for entry in &update.entries {
            let previous = self.last_position.replace((entry.term, entry.index));
            is_plain &= has_attachment(entry) && previous == Some((entry.term, entry.index - 1));
        }
        is_plain
    }
}
