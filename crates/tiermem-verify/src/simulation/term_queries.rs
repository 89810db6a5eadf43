//! Reads in one round trip. The rule is that of the real client, and only its transport is simulated.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tiermem_client::read_quorum::{Queries, confirm_result};
use tiermem_node::{NodeService, read_small, report_term};
use tiermem_proto::{DEFAULT_TENANT, Error, GroupKey, Result, api};
use tokio::time::Instant;

use super::{Cluster, CoveragePoint};

/// Twice the usual round-trip time.
const HEDGE_DELAY: Duration = Duration::from_millis(6);

/// The result of a leader, with the condition under which it is linearizable.
pub type Answer = (Result<api::ReadResponse>, Option<api::ReadCondition>);

/// Whom one attempt asks for the term. Any choice must be safe.
#[derive(Clone, Debug)]
pub struct VoterChoice {
    /// The shard that the queries name.
    pub shard_id: u32,
    /// At least two machines.
    pub machines: Vec<usize>,
    /// Whether the leader is asked for a round from the start.
    pub has_quorum_query: bool,
}

/// Serves a read of `tenant` whose client accepts a condition, as the pipeline of the server does.
pub async fn answer_read(
    service: &NodeService,
    tenant: &str,
    request: &api::ReadRequest,
) -> Answer {
    let mut condition = None;
    let read =
        async { read_small(service.get_node()?, tenant, request, Some(&mut condition)).await };
    (read.await, condition)
}

impl Cluster {
    /// Sends `query` to `machine` now, and returns the future of its reply.
    fn send_term_query(
        self: &Arc<Self>,
        machine: usize,
        query: api::TermQuery,
    ) -> impl Future<Output = Result<api::TermReport>> + use<> {
        let cluster = self.clone();
        let report = move |service: Arc<NodeService>| async move {
            report_term(service.get_node()?, query).await
        };
        let call = tokio::spawn(async move { cluster.call_node(None, machine, report).await });
        let call = tokio_util::task::AbortOnDropHandle::new(call);
        async move {
            let reply = call.await.expect("a call does not panic");
            reply.unwrap_or_else(|| Err(Error::unavailable("the connection failed")))
        }
    }

    /// Sends the queries of `choice`, and returns the result of `answer`, which is that of the machine
    /// `leader`, once the client accepts it.
    pub async fn confirm_answer(
        self: &Arc<Self>,
        leader: usize,
        choice: &VoterChoice,
        answer: impl Future<Output = Answer>,
    ) -> Result<api::ReadResponse> {
        let query_quorum = |shard_id| {
            self.send_term_query(leader, api::TermQuery { shard_id, needs_quorum: true })
        };
        let query = api::TermQuery { shard_id: choice.shard_id, needs_quorum: false };
        let replies = choice.machines.iter().map(|machine| self.send_term_query(*machine, query));
        let queries = Queries {
            voter_replies: replies.map(|reply| async { reply.await.ok() }).collect(),
            quorum_reply: choice.has_quorum_query.then(|| query_quorum(choice.shard_id)),
            hedge_time: Instant::now() + HEDGE_DELAY,
        };
        let (result, condition) = answer.await;
        let has_condition = condition.is_some() && result.as_ref().is_ok_and(|r| !r.streamed);
        let query_again = |shard_id| {
            self.record_coverage(CoveragePoint::LateVoters);
            query_quorum(shard_id)
        };
        let result = confirm_result(result, condition, queries, query_again).await;
        if has_condition {
            self.record_coverage(match result {
                Ok(_) => CoveragePoint::OneRoundTripRead,
                Err(_) => CoveragePoint::DiscardedAnswer,
            });
        }
        result
    }

    /// Chooses the voters of `request` by the map of a random machine, which may be outdated. Sometimes
    /// it chooses all machines, among them learners and former members, or the shard of another key.
    fn draw_voters(&self, leader: usize, request: &api::ReadRequest) -> Option<VoterChoice> {
        let machine_count = self.list_machines().len();
        let (source, mode) = {
            let mut random = self.random.lock();
            (random.random_range(0..machine_count), random.random_range(0..10))
        };
        let map = self.get_machine(source).get_service()?.get_map().ok()?;
        let key = GroupKey::new(DEFAULT_TENANT, &request.namespace, &request.group);
        let shard = map.find_shard(if mode == 0 { &[] } else { key.as_bytes() });
        let replicas = map.shards.get(&shard)?.replicas.iter();
        let mut machines = match mode {
            0..3 => Vec::from_iter(0..machine_count),
            _ => replicas.filter_map(|node| Some(self.find_machine(*node)?.index)).collect(),
        };
        machines.retain(|machine| *machine != leader);
        let choice = VoterChoice { shard_id: shard.0, machines, has_quorum_query: mode % 5 == 4 };
        (choice.machines.len() >= 2).then_some(choice)
    }

    /// One attempt of a read at the machine `leader`. A response may be `streamed`, and so is that of a
    /// client without a map.
    pub(super) async fn read_with_term_queries(
        self: &Arc<Self>,
        leader: usize,
        request: api::ReadRequest,
    ) -> Result<api::ReadResponse> {
        let Some(choice) = self.draw_voters(leader, &request) else {
            return Ok(api::ReadResponse { streamed: true, ..Default::default() });
        };
        let read = |service: Arc<NodeService>| async move {
            answer_read(&service, DEFAULT_TENANT, &request).await
        };
        let answer = async {
            let answer = self.call_node(None, leader, read).await;
            answer.unwrap_or_else(|| (Err(Error::unavailable("the connection failed")), None))
        };
        self.confirm_answer(leader, &choice, answer).await
    }
}
