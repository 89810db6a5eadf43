//! Reads whose client counts the terms of the voters, through the real client and the pipeline.

use tiermem_proto::api::pipeline_client::PipelineClient;
use tiermem_proto::api::pipeline_request::Call;
use tiermem_proto::api::pipeline_response::Result as CallResult;

use super::*;

/// The sum over `nodes` of `tiermem_read_confirmations_total` for `step`.
fn count_steps(nodes: &[TestNode], step: &str) -> u64 {
    let counts =
        nodes.iter().flat_map(|node| node.gateway.request_metrics.read_paths.list_counts());
    counts.filter(|(name, _)| *name == step).map(|(_, count)| count).sum()
}

/// Commits and reads a value until the count of each of `steps` has risen.
async fn run_turns_until(nodes: &[TestNode], client: &Client, steps: &[&str]) {
    let initial_counts = Vec::from_iter(steps.iter().map(|step| count_steps(nodes, step)));
    let (group, deadline) = (client.group("agent", "group"), Instant::now() + TIMEOUT);
    for index in 0.. {
        let expected = Bytes::from(format!("{steps:?} {index}"));
        group.commit().put("state", expected.clone()).await.unwrap();
        assert_eq!(group.get("state").await.unwrap(), Some(expected));
        if steps.iter().zip(&initial_counts).all(|(step, count)| count_steps(nodes, step) > *count)
        {
            return;
        }
        assert!(Instant::now() < deadline, "no read has taken the steps {steps:?}");
        // A busy client or node would use the round of the leader.
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_chooses_the_path_by_the_voters_that_answer() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    client.ignore_term_query_cost();
    run_turns_until(&nodes, &client, &["by_client", "term_query"]).await;
    let stopped = nodes.pop().unwrap().stop().await;
    run_turns_until(&nodes, &client, &["by_client", "quorum_query"]).await;
    nodes.pop().unwrap().stop().await;
    run_turns_until(&nodes, &client, &["by_leader"]).await;
    nodes.push(TestNode::start(stopped).await.unwrap());
    run_turns_until(&nodes, &client, &["by_client"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_request_that_accepts_a_condition_gets_one() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, _) = start_cluster(root.path()).await;
    let read = api::ReadRequest { namespace: "n".into(), group: "g".into(), ..Default::default() };
    let query = |shard_id| Call::TermQuery(api::TermQuery { shard_id, needs_quorum: false });
    let cases = [
        (Call::Read(read), None),
        (query(0), Some(ErrorKind::InvalidArgument)),
        (query(u32::MAX), Some(ErrorKind::Unavailable)),
    ];
    for node in &nodes {
        for (call, expected) in &cases {
            let request = api::PipelineRequest { call: Some(call.clone()), ..Default::default() };
            let responses =
                PipelineClient::new(node.connect().await).run(stream::iter([request])).await;
            let response = responses.unwrap().into_inner().message().await.unwrap().unwrap();
            assert_eq!(response.condition, None);
            let kind = match response.result.unwrap() {
                CallResult::Failure(failure) => Some(Error::from(failure).kind()),
                _ => None,
            };
            assert!(expected.is_none() || kind == *expected, "call={call:?}, kind={kind:?}");
        }
    }
}
