//! Elections, proposals, and the replication of entries with their payloads.

use tiermem_consensus::quorum::{LostNodes, compute_quorum_value};
use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::NodeId;

use super::state::{Entries, Location, MAX_PROPOSAL_COUNT, Proposal, Replica, State, list_triples};
use super::{OneRoundModel, Protocol, Rule};

/// What happens to the payloads of an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payloads {
    /// They become durable together with the entries.
    Synced,
    /// Their write is still in flight when the entries are durable.
    Delayed,
    /// The leader omits those of committed entries.
    Omitted,
}

/// One step of Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum LogAction {
    /// Wins the next term with three `voters`, or else with all survivors.
    Elect { leader: usize, voters: Option<[usize; 3]> },
    /// Adds an entry with its payload to the log that the leader has in memory.
    Propose { leader: usize, holders: Option<[usize; 3]> },
    /// After `StaleLocations`, replaces the stale copies and proposes the other locations again.
    ReproposeWithoutPayload { leader: usize },
    /// Fsyncs the leader's log, and acknowledges it if permitted. The leader does so too.
    Append { leader: usize, replica: usize, payloads: Payloads },
    /// Replaces the log by the committed state of the leader, which contains no payload.
    InstallSnapshot { leader: usize, replica: usize },
    /// Completes a delayed payload write.
    SyncPayload { replica: usize, proposal: usize },
    /// Applies the committed entries of the replica's log, and flushes the index.
    Flush { replica: usize },
    /// Commits and applies the `Rejoin` entry of the current boot.
    Rejoin { replica: usize },
}

impl OneRoundModel {
    pub(super) fn list_elections(&self, state: &State, emit: &mut impl FnMut(LogAction)) {
        for (leader, candidate) in state.list_survivors() {
            let rank = state.compute_rank(candidate.log);
            for voters in list_triples().filter(|set| set.contains(&leader)).map(Some).chain([None])
            {
                let get_vote = |index: usize| {
                    let voter = &state.replicas[index];
                    let is_granted = voters.is_none_or(|voters| voters.contains(&index))
                        && !voter.is_destroyed
                        && state.compute_rank(voter.log) <= rank;
                    (u8::from(is_granted), voter.is_recovering)
                };
                if self.compute_quorum(state, get_vote) == 1 {
                    emit(LogAction::Elect { leader, voters });
                }
            }
        }
    }

    /// The second proposal either competes with the first or repeats it after `StaleLocations`.
    pub(super) fn list_proposals(&self, state: &State, emit: &mut impl FnMut(LogAction)) {
        for (leader, node) in state.list_survivors().filter(|(_, node)| node.is_leader) {
            let (memory, first) = (state.get_leader_memory(leader), state.history.proposals[0]);
            let is_refused = first.is_stale && memory.committed.contains(0);
            if memory.log.contains(0) && !is_refused {
                continue;
            }
            match self.protocol {
                Protocol::DeferredLocations => emit(LogAction::Propose { leader, holders: None }),
                Protocol::GrantedExtents => {
                    list_triples().filter(|holders| holders.contains(&leader)).for_each(|holders| {
                        emit(LogAction::Propose { leader, holders: Some(holders) })
                    })
                }
            }
            let mut holders = state.replicas.iter().filter(|holder| holder.named_by.contains(0));
            if is_refused
                && first.term == node.term
                && holders.all(|holder| self.can_name_holder_again(state, holder))
            {
                emit(LogAction::ReproposeWithoutPayload { leader });
            }
        }
    }

    fn can_name_holder_again(&self, state: &State, holder: &Replica) -> bool {
        let receives_new_copy = holder.revoked_grants.contains(0);
        receives_new_copy
            || state.has_valid_extent(holder, 0)
            || !self.has_rule(Rule::VerifiedReproposal)
            || !self.has_rule(Rule::SeparateCopyAcknowledgement) && holder.log.contains(0)
    }

    pub(super) fn list_replication(&self, state: &State, emit: &mut impl FnMut(LogAction)) {
        for (replica, node) in state.list_survivors() {
            for (leader, sender) in state.list_survivors() {
                if sender.is_leader && sender.term >= node.term {
                    self.list_appends(state, leader, replica, emit);
                }
            }
            for proposal in node.pending_payloads.list_proposals() {
                emit(LogAction::SyncPayload { replica, proposal });
            }
            let committed = state.get_applicable_entries(replica);
            if !node.committed.includes(committed.intersect(Entries::PROPOSALS))
                && self.can_store_commit_index(node, committed)
            {
                emit(LogAction::Flush { replica });
            }
            if node.is_recovering && state.is_log_committed() && node.log == state.history.committed
            {
                emit(LogAction::Rejoin { replica });
            }
        }
    }

    fn list_appends(
        &self,
        state: &State,
        leader: usize,
        replica: usize,
        emit: &mut impl FnMut(LogAction),
    ) {
        let (sender, node) = (&state.replicas[leader], &state.replicas[replica]);
        let committed = state.get_leader_memory(leader).committed;
        let can_transfer = |proposal: usize| {
            let has_source = state.history.proposals[proposal].term == sender.term
                || sender.pending_payloads.contains(proposal)
                || state.has_entry_payload(sender, proposal);
            let is_recipient = self.has_rule(Rule::Hedge)
                || self.protocol == Protocol::DeferredLocations
                || node.named_by.contains(proposal);
            let is_accepted = self.has_rule(Rule::RecoveringSubstitute) || !node.is_recovering;
            has_source && is_recipient && is_accepted
        };
        let can_store_commit_index = self.can_store_commit_index(node, committed);
        let can_delay = state.history.delayed_payload_count < self.bounds.delayed_payloads;
        for payloads in [Payloads::Synced, Payloads::Delayed, Payloads::Omitted] {
            let (sent, omitted) = self.partition_payloads(state, leader, replica, payloads);
            let is_enabled = match payloads {
                Payloads::Synced => true,
                Payloads::Delayed => !sent.is_empty() && can_delay,
                Payloads::Omitted => !omitted.is_empty() && can_store_commit_index,
            };
            if is_enabled && sent.list_proposals().all(can_transfer) {
                emit(LogAction::Append { leader, replica, payloads });
            }
        }
        if leader != replica && !node.log.includes(committed) && can_store_commit_index {
            emit(LogAction::InstallSnapshot { leader, replica });
        }
    }

    fn can_store_commit_index(&self, replica: &Replica, committed: Entries) -> bool {
        self.protocol == Protocol::DeferredLocations
            || !self.has_rule(Rule::CommitIndexAfterPayload)
            || replica.pending_payloads.intersect(committed).is_empty()
    }

    /// Splits the proposals that `replica` lacks into those sent with and without their payload.
    fn partition_payloads(
        &self,
        state: &State,
        leader: usize,
        replica: usize,
        payloads: Payloads,
    ) -> (Entries, Entries) {
        let memory = state.get_leader_memory(leader);
        let new_entries = memory.log.subtract(state.replicas[replica].log);
        let proposals = new_entries.intersect(state.history.with_payload);
        let omitted = match payloads {
            Payloads::Synced | Payloads::Delayed => Entries::default(),
            Payloads::Omitted if !self.has_rule(Rule::PayloadWithEntry) => proposals,
            Payloads::Omitted => proposals.intersect(memory.committed),
        };
        (proposals.subtract(omitted), omitted)
    }

    pub(super) fn apply_log_action(&self, state: &mut State, action: LogAction) {
        match action {
            LogAction::Elect { leader, voters } => elect_leader(state, leader, voters),
            LogAction::Propose { leader, holders } => self.propose_write(state, leader, holders),
            LogAction::ReproposeWithoutPayload { leader } => {
                let proposal = add_proposal(state, leader);
                for holder in state.replicas.iter_mut().filter(|node| node.named_by.contains(0)) {
                    holder.named_by.insert(proposal);
                    holder.has_segment_copy = holder.revoked_grants.contains(0);
                }
            }
            LogAction::Append { leader, replica, payloads } => {
                self.append_entries(state, leader, replica, payloads);
            }
            LogAction::InstallSnapshot { leader, replica } => {
                let committed = state.get_leader_memory(leader).committed;
                let (_, omitted) =
                    self.partition_payloads(state, leader, replica, Payloads::Omitted);
                store_log(state, leader, replica, committed, omitted.intersect(committed));
                store_commit_index(state, replica, committed);
            }
            LogAction::SyncPayload { replica, proposal } => sync_payload(state, replica, proposal),
            LogAction::Flush { replica } => {
                store_commit_index(state, replica, state.get_applicable_entries(replica));
            }
            LogAction::Rejoin { replica } => state.replicas[replica].is_recovering = false,
        }
    }

    fn propose_write(&self, state: &mut State, leader: usize, holders: Option<[usize; 3]>) {
        let index = add_proposal(state, leader);
        state.history.with_payload.insert(index);
        let proposal = &mut state.history.proposals[index];
        let is_repeated = proposal.prefix.contains(0);
        proposal.payload_id = if is_repeated { 0 } else { index as u8 };
        // Without grants, a leader takes the first extent that no entry of its log names.
        let has_grants =
            self.has_rule(Rule::ExclusiveGrant) || self.protocol == Protocol::DeferredLocations;
        proposal.extent = if has_grants { index as u8 } else { is_repeated.into() };
        for (replica, node) in state.replicas.iter_mut().enumerate() {
            let is_named = holders.is_some_and(|holders| holders.contains(&replica));
            if is_named {
                node.named_by.insert(index);
            }
            if is_repeated || !is_named {
                node.revoked_grants.remove(index);
            }
            proposal.is_stale |= node.revoked_grants.contains(index) && !node.is_recovering;
        }
    }

    fn append_entries(&self, state: &mut State, leader: usize, replica: usize, payloads: Payloads) {
        let memory = state.get_leader_memory(leader);
        let (sent, omitted) = self.partition_payloads(state, leader, replica, payloads);
        store_log(state, leader, replica, memory.log, omitted);
        if payloads == Payloads::Omitted && self.has_rule(Rule::AtomicCommitIndex) {
            store_commit_index(state, replica, memory.committed);
        }
        if payloads == Payloads::Delayed {
            state.history.delayed_payload_count += 1;
            state.replicas[replica].pending_payloads.extend(sent);
        } else {
            sent.list_proposals().for_each(|proposal| sync_payload(state, replica, proposal));
        }
        let node = &mut state.replicas[replica];
        if node.pending_payloads.intersect(node.log).is_empty()
            || !self.has_rule(Rule::AcknowledgementAfterPayload)
        {
            let term = usize::from(node.term);
            node.acknowledgements[term] = (node.log, node.is_recovering);
            if memory.log != memory.committed {
                self.advance_commit_index(state, term);
            }
        }
    }

    /// Every acknowledged log ends with an entry of `term`, so a quorum of them commits it.
    fn advance_commit_index(&self, state: &mut State, term: usize) {
        let committed = Entries(self.compute_quorum(state, |replica| {
            let (log, is_recovering) = state.replicas[replica].acknowledgements[term];
            (log.0, is_recovering)
        }));
        let was_applied = state.find_applied_proposal().is_some();
        state.history.leaders[term].committed.extend(committed);
        state.history.committed.extend(committed);
        if let Some(proposal) = state.find_applied_proposal().filter(|_| !was_applied) {
            for node in state.replicas.iter_mut().filter(|node| node.named_by.contains(proposal)) {
                node.location =
                    Some(if node.has_segment_copy { Location::Segment } else { Location::Extent });
            }
        }
    }

    /// The value that a quorum has reached, before or after the destroyed nodes are declared lost.
    /// `get_reply` returns the value of a replica, and whether it was recovering.
    fn compute_quorum(&self, state: &State, get_reply: impl Fn(usize) -> (u8, bool)) -> u8 {
        let replies: [_; VOTER_COUNT] = std::array::from_fn(get_reply);
        let get_report = |node: NodeId| match replies[node.0 as usize] {
            (value, true) => Some((RecoveryState::Recovering, value.into())),
            (value, false) => Some((RecoveryState::Active, value.into())),
        };
        let destroyed = (0..).zip(&state.replicas).filter(|(_, replica)| replica.is_destroyed);
        let lost: LostNodes = destroyed.map(|(id, _)| (NodeId(id), false)).collect();
        let compute_value = |lost| compute_quorum_value(&self.membership, lost, get_report) as u8;
        compute_value(&lost).max(compute_value(&LostNodes::new()))
    }
}

fn elect_leader(state: &mut State, leader: usize, voters: Option<[usize; 3]>) {
    let history = &mut state.history;
    history.term += 1;
    for (index, node) in state.replicas.iter_mut().enumerate() {
        if !node.is_destroyed && voters.is_none_or(|voters| voters.contains(&index)) {
            (node.term, node.is_leader) = (history.term, index == leader);
        }
        // The new leader obtains its grants from the current boots.
        node.revoked_grants = node.revoked_grants.intersect(history.proposed);
    }
    let memory = &mut history.leaders[usize::from(history.term)];
    (memory.log, memory.committed) = (state.replicas[leader].log, state.replicas[leader].committed);
    memory.log.insert(MAX_PROPOSAL_COUNT + usize::from(history.term));
}

/// Appends an entry for payload 0 and extent 0 in the memory of `leader`, and returns its index.
fn add_proposal(state: &mut State, leader: usize) -> usize {
    let (history, term) = (&mut state.history, state.replicas[leader].term);
    let index = history.proposed.list_proposals().count();
    let log = &mut history.leaders[usize::from(term)].log;
    history.proposals[index] = Proposal { term, prefix: *log, ..Proposal::default() };
    history.proposed.insert(index);
    log.insert(index);
    index
}

fn store_log(state: &mut State, leader: usize, replica: usize, log: Entries, omitted: Entries) {
    let mut node = state.replicas[replica];
    (node.term, node.is_leader, node.log) = (state.replicas[leader].term, replica == leader, log);
    for proposal in omitted.intersect(node.named_by).list_proposals() {
        if !state.has_valid_extent(&node, proposal) {
            node.unsent_reports.insert(proposal);
        }
    }
    state.replicas[replica] = node;
}

fn store_commit_index(state: &mut State, replica: usize, committed: Entries) {
    let node = &mut state.replicas[replica];
    node.committed.extend(committed.intersect(Entries::PROPOSALS));
    if node.is_leader {
        state.history.leaders[usize::from(node.term)].committed.extend(node.committed);
    }
}

fn sync_payload(state: &mut State, replica: usize, proposal: usize) {
    let Proposal { extent, payload_id, .. } = state.history.proposals[proposal];
    let node = &mut state.replicas[replica];
    node.pending_payloads.remove(proposal);
    if node.named_by.subtract(node.revoked_grants).contains(proposal) {
        node.extents[usize::from(extent)] = Some(payload_id);
    } else {
        node.substitute_copies.insert(proposal);
    }
}
