//! The actions of the restart model.

use tiermem_consensus::RecoveryState;
use tiermem_proto::NodeId;

use super::state::{
    Configuration, Election, Entry, History, Log, OUTGOING_REPLICA, Replica, Replies, State,
};
use super::{RestartModel, Rule};

/// The disk with which a node restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Disk {
    Current,
    Older,
    Empty,
}

/// One step. Election 0 is that of the initial leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    /// Starts the next election, with the last change that the replica has applied.
    Campaign { replica: usize, term: u8, applied_change: u8 },
    /// Grants a vote.
    Vote { replica: usize, election: u8 },
    /// Adds the next entry to the log that the leader has in memory.
    Propose { election: u8, changes_configuration: bool },
    /// Adds an entry that starts a core, with one bit for each of its `voters`, or ends it with none.
    ProposeCore { election: u8, voters: u8 },
    /// Fsyncs the leader's log up to `entry` and acknowledges it. The leader does so too.
    Append { replica: usize, election: u8, entry: u8 },
    /// The leader applies a committed change of the configuration or the core.
    ApplyConfiguration { election: u8 },
    /// The leader begins a read although it lacks a committed entry.
    BeginRead { election: u8 },
    /// The leader answers that read without a round.
    AnswerRead { election: u8 },
    /// Answers the heartbeat of that read, or the term query of its client.
    ConfirmRead { replica: usize },
    /// Begins a new boot.
    Restart { replica: usize, disk: Disk },
    /// An operator declares the node lost.
    DeclareLost { replica: usize },
    /// The outgoing voter learns of its removal, and discards its log and its term.
    Remove,
}

impl RestartModel {
    pub(super) fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Whether the elections of one node in one term are related, as in two variants.
    fn tracks_origins(&self) -> bool {
        !self.has_rule(Rule::TermIncrease) || !self.has_rule(Rule::InstanceBinding)
    }

    /// The recovery state with which a reply of `replica` counts, given the `rule` for such
    /// replies.
    fn get_counted_recovery_state(&self, replica: &Replica, rule: Rule) -> RecoveryState {
        match replica.get_recovery_state() {
            RecoveryState::Recovering if !self.has_rule(rule) => RecoveryState::Active,
            recovery_state => recovery_state,
        }
    }

    fn is_voter(&self, replica: usize, configuration: Configuration) -> bool {
        self.memberships[configuration as usize].is_voter(NodeId(replica as u32))
    }

    pub(super) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (election, record) in (0..).zip(state.list_elections()) {
            if record.is_won && state.is_running(election) {
                self.list_leader_actions(state, election, actions);
            }
        }
        for (index, replica) in state.replicas[..self.count_replicas()].iter().enumerate() {
            let has_equal_predecessor =
                index < state.symmetric_count.into() && state.replicas[..index].contains(replica);
            let is_vetoing = replica.is_removed && self.has_rule(Rule::Tombstone);
            if !has_equal_predecessor && !is_vetoing {
                self.list_campaigns(state, index, actions);
                self.list_replies(state, index, actions);
                self.list_faults(state, index, actions);
            }
        }
        if state.get_last_entry(state.history.committed).configuration == Configuration::New
            && !state.replicas[OUTGOING_REPLICA].is_removed
        {
            actions.push(Action::Remove);
        }
    }

    fn list_leader_actions(&self, state: &State, election: u8, actions: &mut Vec<Action>) {
        let (history, record) = (&state.history, state.history.elections[usize::from(election)]);
        let has_committed = record.committed != Log::default();
        if history.entry_count <= self.bounds.entries {
            actions.push(Action::Propose { election, changes_configuration: false });
            let &Entry { configuration, last_change, has_core, .. } =
                state.get_last_entry(record.log);
            let may_change = has_committed && record.applied_change == last_change;
            if may_change && has_core {
                actions.push(Action::ProposeCore { election, voters: 0 });
            }
            if may_change {
                self.list_changes(state, election, configuration, actions);
            }
        }
        let committed = Log(record.log.0 & history.committed.0);
        if state.get_last_entry(committed).last_change > record.applied_change {
            actions.push(Action::ApplyConfiguration { election });
        }
        if self.bounds.client_reads
            && history.stale_reader == Some(election)
            && history.answer_configuration.is_none()
            && self.may_answer_read(state, election)
        {
            actions.push(Action::AnswerRead { election });
        }
        if (has_committed || !self.has_rule(Rule::OwnCommitBeforeRead))
            && history.stale_reader.is_none()
            && !record.committed.includes(history.committed)
        {
            actions.push(Action::BeginRead { election });
        }
    }

    fn list_changes(
        &self,
        state: &State,
        election: u8,
        configuration: Configuration,
        actions: &mut Vec<Action>,
    ) {
        let record = &state.history.elections[usize::from(election)];
        let is_in_core = |replica: &Replica| replica.cores >> record.applied_change & 1 == 1;
        let is_joint = configuration == Configuration::Joint;
        if self.bounds.replacement
            && configuration != Configuration::New
            && !(is_joint && is_in_core(&state.replicas[OUTGOING_REPLICA]))
        {
            actions.push(Action::Propose { election, changes_configuration: true });
        }
        if self.bounds.core && (is_joint || !state.replicas.iter().any(is_in_core)) {
            let bits = self.memberships[configuration as usize].voters.iter().map(|id| 1 << id.0);
            let all_voters: u8 = bits.sum();
            let cores =
                (0..all_voters).filter(|set| set.count_ones() == 3 && set & !all_voters == 0);
            let leader = state.replicas.iter().position(|replica| replica.role == Some(election));
            let cores =
                cores.filter(|set| is_joint || leader.is_some_and(|leader| set >> leader & 1 == 1));
            actions.extend(cores.map(|voters| Action::ProposeCore { election, voters }));
        }
    }

    fn list_campaigns(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let replica = &state.replicas[index];
        if replica.is_empty || state.history.election_count > self.bounds.elections {
            return;
        }
        // An append carries the commit index, so only the last change in a log can be unapplied.
        let latest = state.get_last_entry(replica.log).last_change;
        let earlier_log = Log(state.get_entry(latest).log.0 & !(1 << latest));
        let previous = (latest > 0).then(|| state.get_last_entry(earlier_log).last_change);
        for applied_change in previous.into_iter().chain([latest]) {
            if state.history.committed.contains(applied_change)
                && self.is_voter(index, state.get_entry(applied_change).configuration)
            {
                let terms = replica.term + 1..=self.bounds.elections + 1;
                let terms = terms.filter(|term| self.keeps_terms_dense(state, *term));
                actions.extend(terms.map(|term| Action::Campaign {
                    replica: index,
                    term,
                    applied_change,
                }));
            }
        }
    }

    /// Campaigns that reach nobody let a candidate skip terms. Only the order of terms matters, so
    /// `term` may skip only as many as the remaining elections can use.
    fn keeps_terms_dense(&self, state: &State, term: u8) -> bool {
        let terms = state.list_elections().iter().fold(1_u32 << term, |set, e| set | 1 << e.term);
        let skipped_count = terms.ilog2() - terms.count_ones();
        skipped_count <= u32::from(self.bounds.elections - state.history.election_count)
    }

    fn list_replies(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let replica = &state.replicas[index];
        let get_rank = |log: Log| (state.get_last_entry(log).term, log.0.count_ones());
        for (election, record) in (0..).zip(state.list_elections()) {
            if record.term < replica.term {
                continue;
            }
            if record.is_won {
                let entries = (1..state.history.entry_count).filter(|e| record.log.contains(*e));
                actions.extend(entries.map(|entry| Action::Append {
                    replica: index,
                    election,
                    entry,
                }));
                if state.history.stale_reader == Some(election) && is_awaited(state, election) {
                    actions.push(Action::ConfirmRead { replica: index });
                }
            }
            let repeats_vote = !self.has_rule(Rule::TermIncrease)
                && replica.votes[usize::from(record.origin)].empty > 0;
            let is_counted = !self.has_rule(Rule::InstanceBinding)
                || !record.is_won && state.is_running(election);
            if is_counted
                && (record.term > replica.term || repeats_vote)
                && get_rank(record.log) >= get_rank(replica.log)
                && self.is_voter(index, state.get_entry(record.applied_change).configuration)
            {
                actions.push(Action::Vote { replica: index, election });
            }
        }
    }

    fn list_faults(&self, state: &State, replica: usize, actions: &mut Vec<Action>) {
        if state.history.restart_count < self.bounds.restarts {
            actions.push(Action::Restart { replica, disk: Disk::Current });
        }
        if state.history.data_loss_count < self.bounds.data_losses {
            actions.push(Action::Restart { replica, disk: Disk::Older });
            if !self.bounds.older_disks_only {
                actions.push(Action::Restart { replica, disk: Disk::Empty });
            }
            if !self.bounds.older_disks_only && !state.replicas[replica].is_lost {
                actions.push(Action::DeclareLost { replica });
            }
        }
    }

    pub(super) fn apply_action(&self, state: &mut State, action: Action) {
        let history = &mut state.history;
        match action {
            Action::Campaign { replica, term, applied_change } => {
                self.start_election(state, replica, term, applied_change);
            }
            Action::Vote { replica, election } => self.grant_vote(state, replica, election),
            Action::Propose { election, changes_configuration } => {
                if changes_configuration {
                    let kept_core = history.elections[usize::from(election)].applied_change;
                    for replica in &mut state.replicas {
                        replica.cores |= (replica.cores >> kept_core & 1) << history.entry_count;
                    }
                }
                let entry = add_entry(history, election, changes_configuration);
                if changes_configuration {
                    entry.configuration = entry.configuration.get_successor();
                }
            }
            Action::ProposeCore { election, voters } => {
                for (index, replica) in state.replicas.iter_mut().enumerate() {
                    replica.cores |= (voters >> index & 1) << history.entry_count;
                }
                add_entry(history, election, true).has_core = voters != 0;
            }
            Action::Append { replica, election, entry } => {
                self.append_entries(state, replica, election, entry);
            }
            Action::ApplyConfiguration { election } => {
                let record = &mut history.elections[usize::from(election)];
                let last_entry = history.entries[usize::from(record.log.get_last_entry())];
                record.applied_change = last_entry.last_change;
                self.count_replies(state, election);
            }
            Action::BeginRead { election } => history.stale_reader = Some(election),
            Action::AnswerRead { election } => self.answer_read(state, election),
            Action::ConfirmRead { replica } => {
                let election = history.stale_reader.expect("a read has begun");
                let replica = &mut state.replicas[replica];
                replica.observe_term(history.elections[usize::from(election)].term);
                let recovery_state =
                    self.get_counted_recovery_state(replica, Rule::RecoveringReadConfirmation);
                replica.read_confirmation.add(recovery_state, 1);
                self.count_replies(state, election);
            }
            Action::Restart { replica, disk } => {
                match disk {
                    Disk::Current => history.restart_count += 1,
                    Disk::Older | Disk::Empty => history.data_loss_count += 1,
                }
                restart_replica(&mut state.replicas[replica], disk, history.entry_count);
            }
            Action::DeclareLost { replica } => {
                history.data_loss_count += 1;
                state.replicas[replica].is_lost = true;
                (0..history.election_count)
                    .for_each(|election| self.count_replies(state, election));
            }
            Action::Remove => {
                let replica = &mut state.replicas[OUTGOING_REPLICA];
                restart_replica(replica, Disk::Empty, history.entry_count);
                replica.is_removed = true;
            }
        }
        state.history.is_stale_read_served |= self.is_answer_accepted(state);
        activate_replicas(state);
        self.discard_unused_replies(state);
    }

    fn start_election(&self, state: &mut State, index: usize, term: u8, applied_change: u8) {
        let (election, mut origin) = (state.history.election_count, 0);
        if self.tracks_origins() {
            let campaigns = state.replicas[index].campaigns;
            let mut earlier = (0..).zip(state.list_elections());
            let first = earlier.find(|(id, other)| other.term == term && campaigns >> id & 1 == 1);
            origin = first.map_or(election, |(id, _)| id);
            state.replicas[index].campaigns |= 1 << election;
        }
        let log = state.replicas[index].log;
        state.history.elections[usize::from(election)] =
            Election { term, log, applied_change, origin, ..Election::default() };
        state.history.election_count += 1;
        (state.replicas[index].term, state.replicas[index].role) = (term, Some(election));
        self.grant_vote(state, index, election);
    }

    /// The index in [`Replica::votes`] of the votes that `election` counts.
    fn get_vote_index(&self, state: &State, election: u8) -> usize {
        match self.has_rule(Rule::InstanceBinding) {
            true => election.into(),
            false => state.history.elections[usize::from(election)].origin.into(),
        }
    }

    fn grant_vote(&self, state: &mut State, index: usize, election: u8) {
        let vote_index = self.get_vote_index(state, election);
        let replica = &mut state.replicas[index];
        replica.observe_term(state.history.elections[usize::from(election)].term);
        let recovery_state = self.get_counted_recovery_state(replica, Rule::RecoveringVote);
        replica.votes[vote_index].add(recovery_state, 1);
        self.count_replies(state, election);
    }

    fn append_entries(&self, state: &mut State, index: usize, election: u8, entry: u8) {
        let term = state.history.elections[usize::from(election)].term;
        let appended = state.history.entries[usize::from(entry)];
        let replica = &mut state.replicas[index];
        replica.observe_term(term);
        replica.role.take_if(|role| *role != election);
        // An empty replica gets the entries as a snapshot.
        replica.is_empty = false;
        if !replica.log.contains(entry) {
            replica.log = appended.log;
        }
        // Raft commits by counting replicas only for an entry of the leader's term.
        if appended.term == term {
            let recovery_state =
                self.get_counted_recovery_state(replica, Rule::RecoveringAcknowledgement);
            replica.acknowledgements[usize::from(election)].add(recovery_state, entry);
            self.count_replies(state, election);
        }
    }

    /// Makes every decision for which the candidate or leader of `election` has a quorum.
    fn count_replies(&self, state: &mut State, election: u8) {
        if !state.is_running(election) {
            return;
        }
        let index = usize::from(election);
        let mut record = state.history.elections[index];
        let has_quorum = |value, get_replies: &dyn Fn(&Replica) -> Replies| {
            self.has_quorum(state, &state.history.elections[index], value, get_replies)
        };
        let vote_index = self.get_vote_index(state, election);
        record.is_won = record.is_won || has_quorum(1, &|replica| replica.votes[vote_index]);
        let committed_entry = (1..state.history.entry_count).rev().find(|entry| {
            record.log.contains(*entry)
                && !record.committed.contains(*entry)
                && state.history.entries[usize::from(*entry)].term == record.term
                && has_quorum(*entry, &|replica| replica.acknowledgements[index])
        });
        let is_read_confirmed = state.history.stale_reader == Some(election)
            && !self.bounds.client_reads
            && has_quorum(1, &|replica| replica.read_confirmation);
        let history = &mut state.history;
        if let Some(entry) = committed_entry {
            record.committed = history.entries[usize::from(entry)].log;
            history.committed.0 |= record.committed.0;
            for entry in (1..=entry).filter(|entry| record.committed.contains(*entry)) {
                history.entries[usize::from(entry)].commit_term.get_or_insert(record.term);
            }
        }
        history.is_stale_read_served |= is_read_confirmed;
        history.elections[index] = record;
    }

    /// Merges states that differ only in replies which can no longer change a decision.
    fn discard_unused_replies(&self, state: &mut State) {
        for election in 0..state.history.election_count {
            let index = usize::from(election);
            let (record, is_running) = (state.history.elections[index], state.is_running(election));
            if !is_running && !self.tracks_origins() {
                let log = if record.is_won { record.log } else { Log::INITIAL };
                state.history.elections[index] = Election { log, applied_change: 0, ..record };
            }
            let is_read_abandoned =
                state.history.stale_reader == Some(election) && !is_awaited(state, election);
            for replica in &mut state.replicas {
                if (record.is_won || !is_running) && !self.tracks_origins() {
                    replica.votes[index] = Replies::default();
                }
                let replies = &mut replica.acknowledgements[index];
                for entry in [&mut replies.active, &mut replies.recovering, &mut replies.empty] {
                    if !is_running || record.committed.contains(*entry) {
                        *entry = 0;
                    }
                }
                if is_read_abandoned {
                    replica.read_confirmation = Replies::default();
                }
            }
        }
    }
}

/// Whether the leader of `election`, or the client that has its answer, still counts confirmations.
fn is_awaited(state: &State, election: u8) -> bool {
    state.is_running(election) || state.history.answer_configuration.is_some()
}

fn add_entry(history: &mut History, election: u8, is_change: bool) -> &mut Entry {
    let (record, id) = (&mut history.elections[usize::from(election)], history.entry_count);
    let previous = history.entries[usize::from(record.log.get_last_entry())];
    let last_change = if is_change { id } else { previous.last_change };
    record.log.0 |= 1 << id;
    history.entry_count += 1;
    let entry = &mut history.entries[usize::from(id)];
    *entry =
        Entry { term: record.term, log: record.log, last_change, commit_term: None, ..previous };
    entry
}

fn restart_replica(replica: &mut Replica, disk: Disk, next_entry: u8) {
    (replica.role, replica.rejoin_entry) = (None, next_entry);
    if disk != Disk::Current {
        (replica.term, replica.log, replica.is_empty) = (1, Log::INITIAL, disk == Disk::Empty);
    }
}

fn activate_replicas(state: &mut State) {
    for replica in &mut state.replicas {
        if (replica.log.0 & state.history.committed.0) >> replica.rejoin_entry != 0 {
            replica.rejoin_entry = 0;
        }
    }
}
