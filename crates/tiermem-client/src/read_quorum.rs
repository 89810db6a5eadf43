//! Decides whether the unconfirmed answer of a leader is linearizable. There is no I/O here.
//!
//! The leader names its term, and the replicas of which it would count any two. The client asks those
//! replicas itself, at the same time as the leader. Invariants:
//!
//! - A [`ReadQuorum`] belongs to one attempt of one read, and sees only the replies to queries that this
//!   attempt has sent. Only the client knows that those are younger than the read.
//! - A report counts only for the exact cluster, shard, term, leader and replica instance.
//! - An error needs the same confirmation as a value.
//! - Time decides only when the leader is asked for a round, and never whether an answer is accepted.

use std::pin::pin;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tiermem_proto::VOTER_COUNT;
use tiermem_proto::fault::{Bug, is_planted};
use tokio::time::{Instant, sleep_until};

use crate::Error;
use crate::api::{ReadCondition, ReadResponse, TermReport};

/// An input of a [`ReadQuorum`].
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// A voter has replied; with `None`, it has refused or failed.
    VoterReply(Option<TermReport>),
    /// The leader has replied to a query with `needs_quorum`.
    QuorumReply(Option<TermReport>),
    /// The voters have taken as long as a round of the leader would.
    VotersLate,
}

/// What the client must do next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Return the answer.
    Accept,
    /// Send the leader a query with `needs_quorum` for the shard of the condition.
    QueryQuorum,
    /// Discard the answer.
    Discard,
}

/// The confirmation of one answer.
#[derive(Clone, Debug)]
pub struct ReadQuorum {
    condition: ReadCondition,
    /// The distinct instances that have reported the term of `condition`.
    counted_instances: Vec<u64>,
    pending_voter_count: usize,
    quorum_query: QuorumQuery,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum QuorumQuery {
    Unsent,
    /// It was sent before the answer, so it may name the parent of the shard that has answered.
    Initial,
    Final,
}

impl ReadQuorum {
    /// Begins after an answer with `condition`. The attempt has sent queries to `voter_count` voters, at
    /// least two, and with `has_quorum_query` one to the leader.
    pub fn new(condition: ReadCondition, voter_count: usize, has_quorum_query: bool) -> Self {
        Self {
            condition,
            counted_instances: Vec::new(),
            pending_voter_count: voter_count,
            quorum_query: if has_quorum_query { QuorumQuery::Initial } else { QuorumQuery::Unsent },
        }
    }

    /// Returns `None` while the client must wait for a further event.
    pub fn handle_event(&mut self, event: Event) -> Option<Action> {
        let required_count = if is_planted(Bug::SingleTermReport) { 1 } else { VOTER_COUNT / 2 };
        match event {
            Event::VoterReply(report) => {
                self.pending_voter_count -= 1;
                let report = report.filter(|report| {
                    self.matches_report(report, &self.condition.voter_instances)
                        && !self.counted_instances.contains(&report.instance)
                });
                self.counted_instances.extend(report.map(|report| report.instance));
                if self.counted_instances.len() >= required_count {
                    return Some(Action::Accept);
                }
                let max_count = self.counted_instances.len() + self.pending_voter_count;
                (max_count < required_count).then(|| self.handle_event(Event::VotersLate))?
            }
            Event::QuorumReply(Some(report))
                if report.has_quorum
                    && self.matches_report(&report, &[self.condition.leader_instance]) =>
            {
                Some(Action::Accept)
            }
            Event::QuorumReply(_) if self.quorum_query == QuorumQuery::Final => {
                Some(Action::Discard)
            }
            Event::VotersLate if self.quorum_query != QuorumQuery::Unsent => None,
            Event::QuorumReply(_) | Event::VotersLate => {
                self.quorum_query = QuorumQuery::Final;
                Some(Action::QueryQuorum)
            }
        }
    }

    /// Whether one of `instances` has reported the term of the condition.
    fn matches_report(&self, report: &TermReport, instances: &[u64]) -> bool {
        let (Some(actual), Some(expected)) = (report.term, self.condition.term) else {
            return false;
        };
        let has_source = instances.contains(&report.instance)
            && actual.cluster_identity == expected.cluster_identity
            && actual.shard_id == expected.shard_id;
        let has_term = (actual.term, actual.leader_id) == (expected.term, expected.leader_id);
        (has_source || is_planted(Bug::UncheckedReportSource))
            && (has_term || is_planted(Bug::UncheckedReportTerm))
    }
}

/// The queries that one attempt has sent together with its read.
pub struct Queries<VoterReply, QuorumReply> {
    /// At least two.
    pub voter_replies: Vec<VoterReply>,
    /// That of the leader to a query with `needs_quorum`, if one was sent.
    pub quorum_reply: Option<QuorumReply>,
    /// The time of [`Event::VotersLate`].
    pub hedge_time: Instant,
}

/// Drives a [`ReadQuorum`], and returns `result` once its `condition` holds. `query_quorum` sends the
/// leader a query with `needs_quorum` for a shard ID.
pub async fn confirm_result<Failure: From<Error>, VoterReply, QuorumReply>(
    result: Result<ReadResponse, Failure>,
    condition: Option<ReadCondition>,
    queries: Queries<VoterReply, QuorumReply>,
    query_quorum: impl Fn(u32) -> QuorumReply,
) -> Result<ReadResponse, Failure>
where
    VoterReply: Future<Output = Option<TermReport>>,
    QuorumReply: Future<Output = Result<TermReport, Failure>>,
{
    let needs_confirmation = match &result {
        // It only tells the client to repeat the read as a stream, which the leader confirms.
        Ok(response) => !response.streamed,
        Err(_) => !is_planted(Bug::UnconfirmedReadError),
    };
    let Some(condition) = condition.filter(|_| needs_confirmation) else { return result };
    let shard_id = condition.term.unwrap_or_default().shard_id;
    let Queries { voter_replies, quorum_reply, hedge_time } = queries;
    let mut quorum = ReadQuorum::new(condition, voter_replies.len(), quorum_reply.is_some());
    let mut voter_replies = FuturesUnordered::from_iter(voter_replies);
    let mut quorum_reply = pin!(quorum_reply.map_or(Fuse::terminated(), FutureExt::fuse));
    let mut hedge_timer = pin!(sleep_until(hedge_time).fuse());
    let mut failure = None;
    loop {
        let event = tokio::select! {
            biased;
            Some(report) = voter_replies.next() => Event::VoterReply(report),
            reply = &mut quorum_reply, if !quorum_reply.is_terminated() => {
                Event::QuorumReply(reply.map_err(|error| failure = Some(error)).ok())
            }
            () = &mut hedge_timer, if !hedge_timer.is_terminated() => Event::VotersLate,
        };
        match quorum.handle_event(event) {
            None => {}
            Some(Action::Accept) => return result,
            Some(Action::QueryQuorum) => quorum_reply.set(query_quorum(shard_id).fuse()),
            Some(Action::Discard) => {
                let message = format!("the term of shard {shard_id} has ended during the read");
                let error = Error::unavailable(message);
                return Err(failure.unwrap_or_else(|| error.into()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Action::{Accept, Discard, QueryQuorum};
    use super::Event::{QuorumReply, VoterReply, VotersLate};
    use super::*;
    use crate::api::ShardTerm;

    const TERM: ShardTerm = ShardTerm { cluster_identity: 7, shard_id: 3, term: 5, leader_id: 1 };

    fn create_report(instance: u64, term: ShardTerm) -> Option<TermReport> {
        Some(TermReport { term: Some(term), instance, has_quorum: instance == 10 })
    }

    /// The actions after `events`, for a leader with instance 10 that counts 20, 30 and 40.
    fn list_actions(has_quorum_query: bool, events: &[Event]) -> Vec<Option<Action>> {
        let condition = ReadCondition {
            term: Some(TERM),
            voter_instances: vec![20, 30, 40],
            leader_instance: 10,
        };
        let mut quorum = ReadQuorum::new(condition, 3, has_quorum_query);
        events.iter().map(|event| quorum.handle_event(*event)).collect()
    }

    #[test]
    fn second_report_counts_only_if_all_its_fields_match() {
        let cases = [
            ("another voter", create_report(30, TERM), true),
            ("the same voter", create_report(20, TERM), false),
            ("the leader", create_report(10, TERM), false),
            ("an unlisted instance", create_report(31, TERM), false),
            ("cluster", create_report(30, ShardTerm { cluster_identity: 8, ..TERM }), false),
            ("shard", create_report(30, ShardTerm { shard_id: 4, ..TERM }), false),
            ("higher term", create_report(30, ShardTerm { term: 6, ..TERM }), false),
            ("lower term", create_report(30, ShardTerm { term: 4, ..TERM }), false),
            ("leader", create_report(30, ShardTerm { leader_id: 2, ..TERM }), false),
            ("no term", Some(TermReport { instance: 30, ..Default::default() }), false),
            ("a refusal", None, false),
        ];
        for (case_name, report, expected) in cases {
            let events = [VoterReply(create_report(20, TERM)), VoterReply(report)];
            let expected = [None, expected.then_some(Accept)];
            assert_eq!(list_actions(false, &events), expected, "case: {case_name}");
        }
    }

    #[test]
    fn leader_is_asked_once_after_its_answer() {
        let [first, second] = [20, 30].map(|instance| VoterReply(create_report(instance, TERM)));
        let (refusal, round) = (VoterReply(None), QuorumReply(create_report(10, TERM)));
        let later_round = QuorumReply(create_report(10, ShardTerm { term: 6, ..TERM }));
        let report = create_report(10, TERM).map(|r| TermReport { has_quorum: false, ..r });
        let query = Some(QueryQuorum);
        let cases: [(_, _, &[Event], &[Option<Action>]); 8] = [
            ("refusals", false, &[refusal, refusal, round], &[None, query, Some(Accept)]),
            ("late voters", false, &[VotersLate, first, second], &[query, None, Some(Accept)]),
            ("one query", false, &[VotersLate, refusal, refusal], &[query, None, None]),
            ("later term", false, &[VotersLate, later_round], &[query, Some(Discard)]),
            ("failed round", false, &[VotersLate, QuorumReply(None)], &[query, Some(Discard)]),
            ("no quorum", false, &[VotersLate, QuorumReply(report)], &[query, Some(Discard)]),
            ("initial round", true, &[VotersLate, round], &[None, Some(Accept)]),
            ("initial round fails", true, &[later_round, later_round], &[query, Some(Discard)]),
        ];
        for (case_name, has_quorum_query, events, expected) in cases {
            assert_eq!(list_actions(has_quorum_query, events), expected, "case: {case_name}");
        }
    }
}
