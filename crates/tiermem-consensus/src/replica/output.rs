//! The work that a replica hands to its driver.

use std::sync::Arc;

use bytes::Bytes;
use raft::SnapshotStatus;
use raft::eraftpb::{Entry, EntryType, HardState, Message, MessageType};
use tiermem_proto::codec::{self, DecodeError};
use tiermem_proto::{Membership, NodeId};

use super::attachments::remove_committed_attachments;
use super::{AttachmentWrite, ReadId, Replica};
use crate::configuration::Change;
use crate::message::{Body, RaftMessage};
use crate::{Envelope, Tombstone};

/// What the driver must do after [`Replica::poll`].
#[derive(Debug, Default)]
pub struct Output {
    /// Send these now. They may be lost, delayed, duplicated or reordered.
    pub messages: Vec<(NodeId, Envelope)>,
    /// Write and fsync this, in order, then call [`Replica::confirm_update`].
    pub log_update: Option<LogUpdate>,
    /// Write and fsync this, then call [`Replica::finish_attachment_write`].
    pub attachment_write: Option<AttachmentWrite>,
    /// Apply these, and store [`Replica::applied`] atomically with their effects.
    pub commands: Vec<CommittedCommand>,
    /// These reads may use the state machine once `commands` have been applied.
    pub completed_reads: Vec<ReadId>,
    /// Download a snapshot from this node, unless a download is running, and pass its state to
    /// [`Replica::install_snapshot`].
    pub snapshot_source: Option<NodeId>,
    /// The replica is no member any more. Replace it with this tombstone.
    pub removal: Option<Tombstone>,
}

/// A change of the stored log.
#[derive(Debug, Default)]
pub struct LogUpdate {
    /// Identifies the update in [`Replica::confirm_update`]. Unique across replicas.
    pub token: (u64, u64),
    /// The update follows a snapshot, whose rows must be durable first.
    pub needs_index_flush: bool,
    /// Discard all stored entries first.
    pub clears_entries: bool,
    /// They replace any entries from the index of the first.
    pub entries: Vec<Entry>,
    /// The current term, vote and commit index.
    pub hard_state: HardState,
}

impl LogUpdate {
    /// Adds the effect of the `next` update.
    pub(super) fn merge(&mut self, next: Self) {
        let end_index = next.entries.first().map_or(u64::MAX, |entry| entry.index);
        self.entries.retain(|entry| !next.clears_entries && entry.index < end_index);
        self.entries.extend(next.entries);
        self.needs_index_flush |= next.needs_index_flush;
        self.clears_entries |= next.clears_entries;
        (self.token, self.hard_state) = (next.token, next.hard_state);
    }
}

/// A command to apply.
#[derive(Clone, Debug)]
pub struct CommittedCommand {
    /// Its log index.
    pub index: u64,
    /// The term in which it was proposed.
    pub term: u64,
    /// The proposed bytes.
    pub data: Bytes,
    /// The members as of `index`.
    pub membership: Arc<Membership>,
}

impl Replica {
    /// Collects the work that the inputs since the last call have caused. Call it again while
    /// [`Replica::has_output`] holds. An error means that the log is damaged.
    pub fn poll(&mut self) -> Result<Output, DecodeError> {
        self.start_requested_round();
        self.dequeue_updates();
        if self.has_output() {
            self.process_ready()?;
            self.dequeue_updates();
        }
        self.complete_reads();
        Ok(std::mem::take(&mut self.output))
    }

    /// Whether [`Replica::poll`] has more work without a new input.
    pub fn has_output(&self) -> bool {
        self.raw.has_ready() || self.attachments.is_log_write_requested
    }

    /// Reports that the update with `token`, and all earlier ones, are durable.
    pub fn confirm_update(&mut self, (instance, token): (u64, u64)) {
        let is_confirmed = |other| instance == self.instance && other <= token;
        for update in self.pending_updates.iter_mut().take_while(|u| is_confirmed(u.token)) {
            (update.is_durable, self.attachments.logged_commit_index) = (true, update.commit_index);
        }
        self.complete_durable_updates();
    }

    pub(super) fn complete_durable_updates(&mut self) {
        while let Some(update) = self.pending_updates.pop_front_if(|update| update.is_durable) {
            self.raw.on_persist_ready(update.last_ready_number);
            self.timeouts.write_ticks = self.tick_count - update.start_tick;
            self.output.messages.extend(update.messages);
        }
        if self.is_leader() {
            self.forward_acknowledgements();
        }
    }

    fn process_ready(&mut self) -> Result<(), DecodeError> {
        let mut ready = self.raw.ready();
        let number = ready.number();
        let has_snapshot = !ready.snapshot().is_empty();
        if has_snapshot {
            let metadata = ready.snapshot().get_metadata();
            self.raw.mut_store().reset(metadata.index, metadata.term);
        }
        self.raw.mut_store().append(ready.entries());
        if self.is_leader() && !ready.entries().is_empty() {
            self.resize_windows();
        }
        // Otherwise a power cut could bring back a configuration whose members are long gone.
        let commits_configuration = (ready.committed_entries().iter())
            .any(|entry| entry.get_entry_type() == EntryType::EntryConfChangeV2);
        let needs_log_write =
            std::mem::take(&mut self.attachments.is_log_write_requested) || commits_configuration;
        if ready.must_sync() || needs_log_write {
            let update = LogUpdate {
                needs_index_flush: has_snapshot,
                clears_entries: std::mem::take(&mut self.must_clear_stored_entries) | has_snapshot,
                entries: ready.take_entries(),
                hard_state: self.raw.raft.hard_state(),
                ..LogUpdate::default()
            };
            self.queue_update(update, number, needs_log_write);
        }
        let mut offered_followers = Vec::new();
        let mut messages = ready.take_messages();
        messages.retain(|message| {
            let is_offer = message.get_msg_type() == MessageType::MsgSnapshot;
            offered_followers.extend(is_offer.then_some(message.to));
            !is_offer || self.may_offer_snapshot(NodeId(message.to as u32))
        });
        self.send_leader_messages(messages);
        for message in ready.take_persisted_messages() {
            // A heartbeat response promises nothing about the disk, so reads do not wait for it.
            let is_heartbeat = message.get_msg_type() == MessageType::MsgHeartbeatResponse;
            let message = self.seal_raft_message(message);
            match self.pending_updates.back_mut() {
                // While the disk stalls, the empty appends of the leader all get the same response.
                Some(update) if update.messages.last() == Some(&message) => {}
                Some(update) if !is_heartbeat => update.messages.push(message),
                _ => self.output.messages.push(message),
            }
        }
        let committed_entries = ready.take_committed_entries();
        self.raw.advance_append_async(ready);
        match self.pending_updates.back_mut() {
            Some(update) => update.last_ready_number = number,
            None => self.raw.on_persist_ready(number),
        }
        for follower in offered_followers {
            // The leader keeps probing, and repeats the offer until the follower has caught up.
            self.raw.report_snapshot(follower, SnapshotStatus::Failure);
        }
        for entry in committed_entries {
            self.apply_entry(entry)?;
        }
        if self.applied.index > self.raw.raft.raft_log.applied {
            self.raw.advance_apply_to(self.applied.index);
        }
        Ok(())
    }

    fn apply_entry(&mut self, entry: Entry) -> Result<(), DecodeError> {
        let Entry { index, term, entry_type, data, context, .. } = entry;
        (self.applied.index, self.applied.term) = (index, term);
        if entry_type == EntryType::EntryConfChangeV2 {
            let change = codec::decode::<Change>(&context)?;
            if let Change::SetCore(core) = change {
                Arc::make_mut(&mut self.applied.membership).core = core;
                return Ok(());
            }
            let configuration =
                (self.raw.apply_conf_change(&change.to_raft(&self.applied.membership)))
                    .unwrap_or_else(|error| panic!("cannot apply {change:?} at {index}: {error}"));
            self.applied.apply_configuration(index, &configuration);
            // A node that is added again starts without the acknowledgements of its past.
            if let Change::AddLearner(node) = change
                && let Some(peer) = self.peers.get_mut(&node)
            {
                peer.reset_reports();
            }
            if !self.applied.membership.members.contains_key(&self.options.node) {
                self.raw.raft.become_follower(self.term(), raft::INVALID_ID);
                self.observe_role();
                self.output.removal = Some(Tombstone { index, term });
            }
        } else if data.is_empty() && !context.is_empty() {
            self.applied.apply_rejoin(index, codec::decode(&context)?);
        } else if !data.is_empty() {
            if !context.is_empty() {
                self.raw.mut_store().remove_attachment(index);
            }
            let membership = self.applied.membership.clone();
            self.output.commands.push(CommittedCommand { index, term, data, membership });
        }
        Ok(())
    }

    /// Messages that tell the other members of the last applied entry, and have no other effect.
    pub fn create_commit_notices(&self) -> Vec<(NodeId, Envelope)> {
        let entry = Tombstone { index: self.applied.index, term: self.applied.term };
        let peers = self.applied.membership.members.keys().filter(|id| **id != self.options.node);
        peers.map(|peer| self.seal(*peer, Body::Veto(entry))).collect()
    }

    pub(super) fn send_raft_message(&mut self, mut message: Message) {
        self.heartbeats.record_message(&message, self.tick_count);
        let attached_bytes = remove_committed_attachments(&mut message);
        self.preferred_quorum.copy_budget.record_send(attached_bytes);
        if attached_bytes > 0
            && let Some(peer) = self.peers.get_mut(&NodeId(message.to as u32))
        {
            peer.attachments
                .record_append(message.index + message.entries.len() as u64, attached_bytes);
        }
        let message = self.seal_raft_message(message);
        self.output.messages.push(message);
    }

    fn seal_raft_message(&self, mut message: Message) -> (NodeId, Envelope) {
        match message.get_msg_type() {
            MessageType::MsgHeartbeat => {
                message.context = Bytes::copy_from_slice(&self.reads.started_round.to_le_bytes());
            }
            MessageType::MsgSnapshot => message.index = message.get_snapshot().get_metadata().index,
            _ => {}
        }
        self.seal(NodeId(message.to as u32), Body::Raft(RaftMessage::encode(message)))
    }

    fn seal(&self, to: NodeId, body: Body) -> (NodeId, Envelope) {
        let envelope = Envelope {
            from_instance: self.instance,
            to_instance: self.peers.get(&to).map_or(0, |peer| peer.instance),
            recovery_state: self.recovery_state(),
            configuration_index: self.applied.membership.configuration_index,
            is_idle: self.idleness.is_idle,
            replicated_index: if self.is_leader() { self.compute_replicated_index() } else { 0 },
            body,
        };
        (to, envelope)
    }

    pub(super) fn send(&mut self, to: NodeId, body: Body) {
        if to != self.options.node {
            let message = self.seal(to, body);
            self.output.messages.push(message);
        }
    }
}
