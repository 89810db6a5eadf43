//! A small read on the pipeline, with the term queries that save the round of its leader.

use std::sync::atomic::Ordering;

use futures::FutureExt;
use tokio::time::{Instant, sleep_until};

use crate::api::pipeline_request::Call;
use crate::api::pipeline_response::Result as CallResult;
use crate::api::{PipelineRequest, ReadRequest, ReadResponse, TermQuery, TermReport};
use crate::call::Attempt;
use crate::leader_change::wait_for_successor;
use crate::pipeline::{ResponseReceiver, convert_failure};
use crate::read_quorum::{Queries, confirm_result};
use crate::retry::Failure;
use crate::shard_map::Target;
use crate::window::CallKind;
use crate::{Client, Error};

async fn receive_voter_reply(receiver: ResponseReceiver) -> Option<TermReport> {
    match receiver.await.ok()?.ok()?.result? {
        CallResult::TermReport(report) => Some(report),
        _ => None,
    }
}

impl Client {
    /// Reads the group `target`. Returns `None` if the read is too large or too slow for the pipeline.
    pub(crate) async fn send_pipelined_read(
        &self,
        attempt: &Attempt,
        target: Target<'_>,
        request: ReadRequest,
    ) -> Result<Option<ReadResponse>, Failure> {
        let (route, leader) = (&attempt.route, &attempt.route.connection);
        let permit = attempt.wait_for_window(CallKind::Read).await?;
        let voters = self.router.select_voters(target, route);
        let (call, accepts_condition) = (Some(Call::Read(request)), voters.is_some());
        let request = PipelineRequest { call, accepts_condition, ..Default::default() };
        let receiver = attempt.queue_request(request).await;
        let query_quorum = |shard_id| {
            let receiver = leader.send_term_query(TermQuery { shard_id, needs_quorum: true });
            async move {
                match attempt.receive_response(receiver).await?.result {
                    Some(CallResult::TermReport(report)) => Ok(report),
                    result => Err(convert_failure(result)),
                }
            }
        };
        let queries = voters.as_ref().map(|voters| {
            let query = TermQuery { shard_id: voters.shard_id, needs_quorum: false };
            let receivers =
                voters.connections.iter().map(|(_, voter)| voter.send_term_query(query));
            Queries {
                quorum_reply: voters.needs_quorum_query().then(|| query_quorum(voters.shard_id)),
                voter_replies: receivers.map(|reply| receive_voter_reply(reply).shared()).collect(),
                hedge_time: Instant::now() + 2 * voters.round_trip_time,
            }
        });
        let find_successor = async {
            // After a split, the voters of the parent would contradict the leader of the child each time.
            let queries = queries.as_ref().filter(|_| !attempt.is_retry);
            let (voters, queries) = voters.as_ref().zip(queries)?;
            sleep_until(queries.hedge_time).await;
            let node_ids = voters.connections.iter().map(|(node_id, _)| *node_id);
            let replies = node_ids.zip(queries.voter_replies.clone());
            Some(wait_for_successor(route.leader_id?, replies).await)
        };
        let response = tokio::select! {
            biased;
            response = attempt.receive_response(receiver) => response?,
            Some(successor) = find_successor => return Err(Error::not_leader(Some(successor)).into()),
        };
        permit.record_result(response.result.as_ref());
        leader.pipeline.is_node_busy.store(response.is_busy, Ordering::Relaxed);
        let result = match response.result {
            Some(CallResult::Read(response)) => Ok(response),
            result => Err(convert_failure(result)),
        };
        let response = match (queries, response.condition) {
            (_, None) => result,
            (Some(queries), condition) => {
                let hedge_time = queries.hedge_time;
                let query_again = |shard_id| {
                    // Voters that are only late are no sign of an outdated map.
                    if Instant::now() < hedge_time {
                        self.router.record_refused_queries(route);
                    }
                    query_quorum(shard_id)
                };
                Box::pin(confirm_result(result, condition, queries, query_again)).await
            }
            (None, Some(_)) => Err(Error::internal("a read had an unrequested condition").into()),
        }?;
        Ok(Some(response).filter(|response| !response.streamed))
    }
}
