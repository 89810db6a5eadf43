//! An abstract model of a read whose client counts the terms of the voters. The production [`ReadQuorum`]
//! decides it. `journal/design/one-round-trip-reads.md` has the results.
//!
//! [`super::restart`] checks that quorum under restarts, older disks, cores and replacements. This model has
//! the steps between the memory of a replica and the client:
//! - Node 0 leads term 1. A write elsewhere outdates it: in term 2 after an election, in the child of a
//!   split, or on the survivors of an accepted loss.
//! - A replica changes its memory, publishes, and sends in separate steps.
//! - A foreign group, such as the parent of a split or a copy of the cluster, stays in term 1 under node 0.
//! - Of the three lost nodes, the leader and one follower keep running unawares. The third prepares the loss.

use stateright::{Model, Property};
use tiermem_client::read_quorum::{self, Event, ReadQuorum};
use tiermem_consensus::VOTER_COUNT;
use tiermem_proto::api::{ReadCondition, ShardTerm, TermReport};

/// The name of the safety property.
pub const NO_STALE_READ: &str = "no accepted answer lacks a write from before its read";

const LEADER: usize = 0;
/// The lost node that learns of the loss. The nodes after it survive.
const PREPARING_LOST_NODE: usize = 2;
const TERM: ShardTerm = ShardTerm { cluster_identity: 1, shard_id: 1, term: 1, leader_id: 0 };

/// One rule of the read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A replica publishes a higher term before it votes.
    TermBeforeVote,
    /// The leader publishes its commit index before it sends it.
    IndexBeforeMessage,
    /// The leader answers only once it has applied that index.
    AppliedReadIndex,
    /// A report counts only for its cluster, shard and replica instance.
    ReportSource,
    /// A report counts only for its term.
    ReportTerm,
    /// A report counts only for a read that began before its query was sent.
    FreshReport,
    /// A node that has prepared a loss reports no term.
    Suspension,
}

/// How far a change has come. Each step follows the previous one, unless a rule is removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Change {
    is_in_memory: bool,
    is_published: bool,
    is_sent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Reply {
    Term(u8),
    Foreign,
    Refusal,
}

/// The replicas and one read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The change of each replica to term 2. Its message is a vote.
    terms: [Change; VOTER_COUNT],
    /// The commit of a split by the leader. Its message lets the followers start the child.
    split: Change,
    is_split_applied: bool,
    is_loss_prepared: bool,
    has_newer_write: bool,
    /// Once the read has begun, whether that write preceded it.
    is_read_after_write: Option<bool>,
    has_answer: bool,
    replies: [Option<Reply>; VOTER_COUNT],
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    RaiseTerm(usize),
    PublishTerm(usize),
    Vote(usize),
    CommitSplit,
    PublishReadIndex,
    SendCommitIndex,
    ApplySplit,
    PrepareLoss,
    WriteElsewhere,
    BeginRead,
    AnswerRead,
    ReportTerm(usize),
    ReportForeignTerm(usize),
}

/// The model of one shard and one read.
pub struct TermQueryModel {
    /// The rule that a variant lacks.
    pub removed_rule: Option<Rule>,
}

impl TermQueryModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Without a rule, a report has the expected value in the fields that the rule checks.
    fn create_report(&self, node: usize, reply: Reply) -> Option<TermReport> {
        let (term, instance) = match reply {
            Reply::Refusal => return None,
            Reply::Term(term) if self.has_rule(Rule::ReportTerm) => {
                (ShardTerm { term: term.into(), ..TERM }, node)
            }
            Reply::Foreign if self.has_rule(Rule::ReportSource) => {
                (ShardTerm { shard_id: 2, ..TERM }, VOTER_COUNT + node)
            }
            Reply::Term(_) | Reply::Foreign => (TERM, node),
        };
        Some(TermReport { term: Some(term), instance: instance as u64, has_quorum: false })
    }

    fn is_accepted(&self, state: &State) -> bool {
        let voter_instances = (1..VOTER_COUNT as u64).collect();
        let condition = ReadCondition { term: Some(TERM), voter_instances, leader_instance: 0 };
        let mut quorum = ReadQuorum::new(condition, VOTER_COUNT - 1, false);
        let replies = state.replies.iter().enumerate();
        let mut reports = replies.filter_map(|(node, r)| Some(self.create_report(node, (*r)?)));
        let accepts = |report| {
            quorum.handle_event(Event::VoterReply(report)) == Some(read_quorum::Action::Accept)
        };
        state.has_answer && reports.any(accepts)
    }

    fn can_write_elsewhere(state: &State) -> bool {
        let count_votes = |terms: &[Change]| terms.iter().filter(|term| term.is_sent).count();
        let survivors = &state.terms[PREPARING_LOST_NODE + 1..];
        count_votes(&state.terms) > VOTER_COUNT / 2
            || state.split.is_sent
            || state.is_loss_prepared && count_votes(survivors) == survivors.len()
    }

    fn can_answer(&self, state: &State) -> bool {
        let is_behind_read_index =
            state.split.is_published && self.has_rule(Rule::AppliedReadIndex);
        !state.terms[LEADER].is_published && !state.is_split_applied && !is_behind_read_index
    }
}

impl Change {
    fn send_message(&mut self, needs_publication: bool) {
        self.is_sent |= self.is_in_memory && (self.is_published || !needs_publication);
    }
}

impl Model for TermQueryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..VOTER_COUNT).flat_map(|n| [RaiseTerm(n), PublishTerm(n), Vote(n)]));
        actions.extend([CommitSplit, PublishReadIndex, SendCommitIndex, ApplySplit]);
        actions.extend([PrepareLoss, WriteElsewhere, BeginRead, AnswerRead]);
        // The outcome of a read that no write precedes cannot be stale, so only its first steps matter.
        let may_report = match state.is_read_after_write {
            None => !self.has_rule(Rule::FreshReport),
            Some(is_after_write) => is_after_write || state.terms == <[Change; _]>::default(),
        };
        let nodes = (LEADER + 1..VOTER_COUNT).filter(|n| may_report && state.replies[*n].is_none());
        actions.extend(nodes.flat_map(|node| [ReportTerm(node), ReportForeignTerm(node)]));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::RaiseTerm(node) => next.terms[node].is_in_memory = true,
            Action::PublishTerm(n) => next.terms[n].is_published = state.terms[n].is_in_memory,
            Action::Vote(node) => {
                next.terms[node].send_message(self.has_rule(Rule::TermBeforeVote))
            }
            Action::CommitSplit => next.split.is_in_memory |= !state.terms[LEADER].is_in_memory,
            Action::PublishReadIndex => next.split.is_published = state.split.is_in_memory,
            Action::SendCommitIndex => {
                next.split.send_message(self.has_rule(Rule::IndexBeforeMessage))
            }
            Action::ApplySplit => next.is_split_applied = state.split.is_in_memory,
            Action::PrepareLoss => next.is_loss_prepared = true,
            Action::WriteElsewhere => next.has_newer_write |= Self::can_write_elsewhere(state),
            Action::BeginRead => {
                next.is_read_after_write = state.is_read_after_write.or(Some(state.has_newer_write))
            }
            Action::AnswerRead => {
                next.has_answer |= state.is_read_after_write.is_some() && self.can_answer(state)
            }
            Action::ReportTerm(node) => {
                let is_suspended = state.is_loss_prepared && node >= PREPARING_LOST_NODE;
                next.replies[node] = Some(match is_suspended && self.has_rule(Rule::Suspension) {
                    true => Reply::Refusal,
                    false => Reply::Term(1 + u8::from(state.terms[node].is_published)),
                });
            }
            Action::ReportForeignTerm(node) => next.replies[node] = Some(Reply::Foreign),
        }
        let is_finished = state.is_read_after_write == Some(false) && next.terms != state.terms;
        (next != *state && !is_finished).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_READ, |model: &Self, state: &State| {
                state.is_read_after_write != Some(true) || !model.is_accepted(state)
            }),
            Property::sometimes("a read is accepted", Self::is_accepted),
            Property::sometimes("a deposed leader answers", |_, state: &State| {
                state.is_read_after_write == Some(true) && state.has_answer
            }),
        ]
    }
}
