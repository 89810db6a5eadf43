//! The ways in which a client passes its deadline to the admission control.

use tiermem_admission::{FlowId, RejectionReason, Resource};
use tiermem_proto::api::pipeline_client::PipelineClient;
use tiermem_proto::api::{pipeline_request, pipeline_response};
use tiermem_proto::{DEFAULT_TENANT, TIMEOUT_METADATA_KEY};

use super::*;

#[tokio::test]
async fn calls_of_a_saturated_node_end_at_their_deadline() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let commit = create_commit("agent", "data".into());
    let version = client.commit(commit.clone()).await.unwrap().version;
    let take_all_slots = |node: &TestNode| {
        let (service, flow) =
            (node.gateway.get_service().unwrap(), FlowId::of_tenant(DEFAULT_TENANT));
        service.get_admission().unwrap().admit_now(Resource::Calls, flow, 512).unwrap()
    };
    let permits: Vec<_> = nodes.iter().map(take_all_slots).collect();
    let (mut unary_errors, mut pipeline_errors) = (String::new(), String::new());
    for node in &nodes {
        let channel = node.connect().await;
        let mut stub = MemoryClient::new(channel.clone());
        let mut request = tonic::Request::new(commit.clone());
        request.set_timeout(Duration::from_millis(100));
        stub.commit(request).await.unwrap_err();

        let mut request = tonic::Request::new(commit.clone());
        request.metadata_mut().insert(TIMEOUT_METADATA_KEY, "100m".parse().unwrap());
        unary_errors += stub.commit(request).await.unwrap_err().message();

        let call = Some(pipeline_request::Call::Commit(commit.clone()));
        let request = api::PipelineRequest { call, timeout_ms: 100, ..Default::default() };
        let responses = PipelineClient::new(channel).run(stream::iter([request])).await;
        let response = responses.unwrap().into_inner().message().await.unwrap().unwrap();
        let Some(pipeline_response::Result::Failure(failure)) = response.result else {
            panic!("a saturated node has answered {response:?}");
        };
        pipeline_errors += &failure.message;
    }
    for errors in [unary_errors, pipeline_errors] {
        assert!(errors.contains(&RejectionReason::Deadline.to_string()), "{errors}");
    }
    drop(permits);
    let stat = api::StatRequest { namespace: commit.namespace, group: commit.group };
    assert_eq!(client.stat(stat).await.unwrap().version, version);
}
