//! Incoming messages, and the filter between them and raft-rs.

use raft::eraftpb::{Entry, Message, MessageType};
use raft::{ProgressState, StateRole};
use tiermem_proto::{BootId, Core, NodeId, codec};

use super::Replica;
use crate::message::{Body, MessageKind, RaftMessage};
use crate::peers::{Peer, Report};
use crate::quorum::{MAX_MISSING_VOTERS, compute_extended_quorum_value};
use crate::state::Rejoin;
use crate::{Envelope, RecoveryState, Tombstone};

impl Replica {
    /// Handles a message of the replica on `from`.
    pub fn receive(&mut self, from: NodeId, envelope: Envelope) {
        if from != self.options.node && !self.lost.contains_key(&from) {
            let kind = if let Body::Raft(raft) = &envelope.body { Some(raft.kind) } else { None };
            let Envelope { is_idle, replicated_index, .. } = envelope;
            self.handle_envelope(from, envelope);
            if self.leader() == Some(from) {
                self.announced_replicated_index = replicated_index;
            }
            self.observe_idleness(from, kind, is_idle);
        }
    }

    fn handle_envelope(&mut self, from: NodeId, envelope: Envelope) {
        let Envelope {
            from_instance, to_instance, recovery_state, configuration_index, body, ..
        } = envelope;
        self.observe_peer(from, from_instance, recovery_state);
        let own_configuration = Tombstone::from_membership(&self.applied.membership);
        let is_member = self.applied.membership.members.contains_key(&from);
        let is_for_this_instance = to_instance == self.instance;
        if is_for_this_instance && matches!(&body, Body::Raft(raft) if raft.kind.is_response()) {
            self.get_peer(from).last_response_tick = Some(self.tick_count);
        }
        let tombstone = self.options.tombstone;
        match body {
            Body::Removed(removal)
                if is_for_this_instance
                    && removal.get_position() > own_configuration.get_position()
                    && self.floor.find_loss(removal.get_position()).is_none() =>
            {
                self.output.removal = Some(removal);
            }
            Body::Removed(_) => {}
            Body::Veto(removal) => self.learn_removal(removal),
            // Once the replica has state again, its log refuses the candidates of the past.
            _ if self.applied.index == 0 && configuration_index < tombstone.index => {
                self.send(from, Body::Veto(tombstone));
            }
            _ if !is_member && configuration_index < own_configuration.index => {
                self.send(from, Body::Removed(own_configuration));
            }
            Body::Probe => {}
            Body::ReadConfirmation { .. } => {}
            Body::Rejoin { boot, observed_index } => {
                self.propose_rejoin(from, boot, observed_index);
            }
            Body::Raft(message) if message.kind.is_response() && !is_for_this_instance => {}
            Body::Raft(message) if self.is_below_floor(&message) => {}
            Body::Raft(mut message) => {
                if message.kind == MessageKind::Heartbeat {
                    // The leader bounds this index by what it believes the recipient to hold.
                    let last_index = self.raw.raft.raft_log.last_index();
                    let limit = if is_for_this_instance { last_index } else { 0 };
                    message.commit = message.commit.min(limit);
                }
                self.receive_raft_message(from, recovery_state, message);
            }
        }
    }

    /// Commits the entry that removed a peer, if the log has it. After a power cut, that peer may
    /// be the only one that knows of the commit, and no election could succeed without its vote.
    fn learn_removal(&mut self, removal: Tombstone) {
        if !self.is_leader() && self.raw.raft.raft_log.maybe_commit(removal.index, removal.term) {
            self.raw.raft.become_follower(self.term(), self.raw.raft.leader_id);
            self.observe_role();
        }
    }

    /// Starts from nothing when `from` turns out to be another instance, since its log may be
    /// shorter than before.
    fn observe_peer(&mut self, from: NodeId, instance: u64, recovery_state: RecoveryState) {
        let peer = self.peers.entry(from).or_insert_with(|| Peer::new(instance, self.tick_count));
        let is_replaced = peer.instance != instance;
        if is_replaced {
            *peer = Peer::new(instance, self.tick_count);
        }
        peer.recovery_state = recovery_state;
        if is_replaced {
            self.preferred_quorum.deferred_appends.remove(&from);
            let raft = &mut self.raw.raft;
            raft.msgs.retain(|message| message.to != u64::from(from.0));
            let next_index = raft.raft_log.last_index() + 1;
            if let Some(progress) = raft.mut_prs().get_mut(from.0.into()) {
                progress.matched = 0;
                progress.become_probe();
                progress.next_idx = next_index;
            }
        }
    }

    fn receive_raft_message(
        &mut self,
        from: NodeId,
        recovery_state: RecoveryState,
        mut wire: RaftMessage,
    ) {
        let kind = wire.kind;
        if kind == MessageKind::SnapshotOffer {
            if wire.term >= self.term() && self.raw.raft.raft_log.committed < wire.index {
                self.output.snapshot_source = Some(from);
            }
            // An append before the start of the log is answered with the commit index.
            (wire.kind, wire.index, wire.log_term, wire.commit) = (MessageKind::Append, 0, 0, 0);
        }
        let mut message = wire.decode(from, self.options.node);
        self.core.record_changes(&message.entries);
        let is_for_this_leader = self.is_leader() && message.term == self.term();
        match kind {
            // A rolled-back candidate could otherwise win the same term twice.
            MessageKind::Vote if message.term == self.term() => {}
            MessageKind::VoteResponse | MessageKind::PreVoteResponse if !message.reject => {
                self.count_vote(from, recovery_state, message);
            }
            MessageKind::AppendResponse if is_for_this_leader && !message.reject => {
                if message.index <= self.raw.raft.raft_log.last_index() {
                    self.get_peer(from).acknowledged.raise(recovery_state, message.index);
                    self.mark_recently_active(from);
                    self.forward_acknowledgements();
                    self.resume_replication(from, message.index);
                }
            }
            MessageKind::HeartbeatResponse if is_for_this_leader => {
                let tick = self.tick_count;
                let previous = self.get_peer(from).heartbeat_tick.get();
                self.get_peer(from).heartbeat_tick.raise(recovery_state, tick);
                if let Ok(round) = message.take_context()[..].try_into() {
                    self.get_peer(from).read_round.raise(recovery_state, u64::from_le_bytes(round));
                }
                self.mark_recently_active(from);
                // Reads cause many heartbeats. One check for lost appends in each tick suffices, and
                // an append with entries is such a check.
                let is_due = previous.is_none_or(|(_, previous_tick)| previous_tick < tick)
                    && (self.measure_append_age(from) > 0 || !self.is_replicating_voter(from));
                if is_due && !self.probe_paused_follower(from) {
                    self.step(message);
                }
            }
            _ => self.step(message),
        }
    }

    fn get_peer(&mut self, node: NodeId) -> &mut Peer {
        self.peers.get_mut(&node).expect("observe_peer has added the sender")
    }

    fn step(&mut self, message: Message) {
        // raft-rs refuses only responses of nodes that are no members.
        let _ = self.raw.step(message);
        self.observe_role();
    }

    pub(super) fn mark_recently_active(&mut self, node: NodeId) {
        if let Some(progress) = self.raw.raft.mut_prs().get_mut(node.0.into()) {
            progress.recent_active = true;
        }
    }

    pub(super) fn propose_rejoin(&mut self, node: NodeId, boot: BootId, observed_index: u64) {
        // `node` repeats its request, and each further entry would delay the first one.
        let is_pending =
            self.peers.get(&node).is_some_and(|peer| peer.rejoin_index > self.applied.index);
        if self.is_leader() && !is_pending && !self.applied.membership.has_rejoined(node, boot) {
            let context = codec::encode(&Rejoin { node, boot, observed_index }).into();
            let index = self.propose_entries(vec![Entry { context, ..Entry::default() }]);
            if let (Some(index), Some(peer)) = (index, self.peers.get_mut(&node)) {
                peer.rejoin_index = index;
            }
        }
    }

    /// Computes the value that a quorum has reached, given the value of this replica.
    pub(super) fn compute_quorum(&self, own_value: u64, get_report: fn(&Peer) -> Report) -> u64 {
        self.compute_quorum_under(self.list_cores(), own_value, get_report)
    }

    pub(super) fn compute_quorum_under(
        &self,
        cores: impl IntoIterator<Item = Option<Core>>,
        own_value: u64,
        get_report: fn(&Peer) -> Report,
    ) -> u64 {
        if self.get_last_position() < self.floor.position || self.has_diverged() {
            return 0;
        }
        let own_report = (self.recovery_state(), own_value);
        compute_extended_quorum_value(
            &self.applied.membership,
            cores,
            &self.lost,
            self.floor.is_resuming,
            |node| match node == self.options.node {
                true => Some(own_report),
                false => get_report(self.peers.get(&node)?).get(),
            },
        )
    }

    /// Whether `node` may be offered a snapshot. An empty replica needs a quorum that has followed
    /// this leader since it appeared. A deposed leader could otherwise turn three empty voters into
    /// a quorum for its old state, without an operator having accepted the loss.
    pub(super) fn may_offer_snapshot(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| {
            peer.recovery_state != RecoveryState::Empty
                || self.compute_quorum(self.tick_count, |peer| peer.heartbeat_tick)
                    > peer.first_contact_tick
        })
    }

    /// The lost voters, if raft-rs cannot reach a majority without them.
    pub(super) fn get_surplus_lost_voters(&self) -> Vec<NodeId> {
        let lost = self.lost.keys().copied().filter(|node| self.applied.membership.is_voter(*node));
        Some(lost.collect::<Vec<_>>())
            .filter(|lost| lost.len() > MAX_MISSING_VOTERS)
            .unwrap_or_default()
    }

    /// The type and the term of the responses that grant a vote in the running election.
    fn get_expected_vote(&self) -> Option<(MessageType, u64)> {
        match self.raw.raft.state {
            StateRole::PreCandidate => {
                Some((MessageType::MsgRequestPreVoteResponse, self.term() + 1))
            }
            StateRole::Candidate => Some((MessageType::MsgRequestVoteResponse, self.term())),
            StateRole::Follower | StateRole::Leader => None,
        }
    }

    fn count_vote(&mut self, from: NodeId, recovery_state: RecoveryState, message: Message) {
        if self.get_expected_vote() == Some((message.get_msg_type(), message.term)) {
            self.get_peer(from).vote.raise(recovery_state, 1);
            self.conclude_election();
        }
    }

    /// Passes the granted votes on to raft-rs once they form a quorum.
    pub(super) fn conclude_election(&mut self) {
        let Some((msg_type, term)) = self.get_expected_vote() else { return };
        if self.compute_quorum(1, |peer| peer.vote) == 0 {
            return;
        }
        let voters = self.peers.iter().filter(|(_, peer)| peer.vote.get().is_some());
        let mut voters: Vec<NodeId> = voters.map(|(node, _)| *node).collect();
        voters.extend(self.get_surplus_lost_voters());
        let role = self.observed_role;
        for voter in voters {
            if self.observed_role == role {
                self.step(Message { msg_type, term, from: voter.0.into(), ..Message::default() });
            }
        }
    }

    /// Passes acknowledgements on to raft-rs, such that its majority never exceeds the quorum.
    ///
    /// A majority of unclamped indexes consists of active voters, so it is a quorum. All other
    /// indexes, and with a core all indexes, are clamped to what a quorum has acknowledged.
    pub(super) fn forward_acknowledgements(&mut self) {
        self.resize_windows();
        let log = &self.raw.raft.raft_log;
        let quorum_index =
            self.compute_quorum(log.persisted, |peer| peer.acknowledged).max(log.committed);
        let has_plain_quorum = self.recovery_state() == RecoveryState::Active && !self.has_core();
        let mut indexes: Vec<(NodeId, u64, u64)> = (self.peers.iter())
            .filter_map(|(node, peer)| {
                let (recovery_state, index) = peer.acknowledged.get()?;
                let is_trusted = has_plain_quorum && recovery_state == RecoveryState::Active;
                Some((*node, index, if is_trusted { index } else { index.min(quorum_index) }))
            })
            .collect();
        let lost_voters = self.get_surplus_lost_voters().into_iter();
        indexes.extend(lost_voters.map(|node| (node, quorum_index, quorum_index)));
        for (node, acknowledged_index, index) in indexes {
            let id = u64::from(node.0);
            if self.raw.raft.prs().get(id).is_some_and(|progress| progress.matched < index) {
                self.step(Message {
                    msg_type: MessageType::MsgAppendResponse,
                    from: id,
                    term: self.term(),
                    index,
                    ..Message::default()
                });
            }
            // Flow control follows the real index, or a clamped follower would never catch up.
            if let Some(progress) = self.raw.raft.mut_prs().get_mut(id)
                && index < acknowledged_index
            {
                if progress.state == ProgressState::Replicate {
                    progress.ins.free_to(acknowledged_index);
                } else {
                    progress.become_replicate();
                }
                progress.next_idx = progress.next_idx.max(acknowledged_index + 1);
            }
        }
    }
}
