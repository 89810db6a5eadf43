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

/// The failpoint handler is thread-local, so all nodes share a thread.
#[cfg(debug_assertions)]
#[tokio::test]
async fn forwarded_read_outlasts_the_admission_timeout_and_the_timeout_of_the_forwarder() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let commit = create_commit("agent", "data".into());
    client.commit(commit.clone()).await.unwrap();
    let (namespace, group, ranges) = (commit.namespace, commit.group, vec![Default::default()]);
    let read = api::ReadRequest { namespace, group, ranges, ..Default::default() };
    tiermem_proto::fault::set_failpoint_handler(Some(Box::new(|_, name| {
        let delay = ClientOptions::default().timeout + Duration::from_secs(1);
        (name == "Read.after_snapshot").then(|| Box::pin(tokio::time::sleep(delay)) as _)
    })));
    let headers = [(TIMEOUT_METADATA_KEY, "5S"), ("grpc-timeout", "60S"), ("unrelated", "")];
    let read_until_success = async |node: &TestNode, (name, value): (&'static str, &str)| {
        let (mut stub, deadline) =
            (MemoryClient::new(node.connect().await), Instant::now() + TIMEOUT);
        loop {
            let mut request = tonic::Request::new(read.clone());
            request.metadata_mut().insert(name, value.parse().unwrap());
            let Err(status) = stub.read(request).await else { break };
            assert!(Instant::now() < deadline, "{name}: {status:?}");
        }
    };
    let reads =
        nodes.iter().flat_map(|node| headers.map(|header| read_until_success(node, header)));
    futures::future::join_all(reads).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn token_creation_that_cannot_start_has_no_effect() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let turn_count = access_service::MAX_CONCURRENT_CHANGES as u32;
    let permit = nodes[0].gateway.access_changes.acquire_many(turn_count).await.unwrap();
    let creation = api::CreateTokenRequest { admin: true, ..Default::default() };
    let mut request = tonic::Request::new(creation.clone());
    request.metadata_mut().insert(TIMEOUT_METADATA_KEY, "100m".parse().unwrap());
    let mut stub = api::access_client::AccessClient::new(nodes[0].connect().await);
    let status = stub.create_token(request).await.unwrap_err();
    assert_eq!(get_kind(&status), ErrorKind::Unavailable, "{status:?}");
    assert_eq!(client.list_tokens().await.unwrap(), []);
    drop(permit);
    let creations = (0..300).map(|_| client.create_token(creation.clone()));
    futures::future::try_join_all(creations).await.unwrap();
    assert_eq!(client.list_tokens().await.unwrap().len(), 300);
}
