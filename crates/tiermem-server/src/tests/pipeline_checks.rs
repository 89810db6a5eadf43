//! A call of the pipeline passes the same checks as a unary call. The failpoint handler is
//! thread-local, so all nodes share a thread.

use futures::future::join_all;
use tiermem_proto::api::pipeline_client::PipelineClient;
use tiermem_proto::api::pipeline_request::Call;
use tiermem_proto::api::pipeline_response::Result as CallResult;
use tiermem_proto::fault::set_failpoint_handler;
use tiermem_proto::{FORWARDED_MAP_VERSION_METADATA_KEY, TENANT_METADATA_KEY};
use tonic::Request;

use super::*;

const TENANT: &str = "a";

/// Creates `TENANT` with one object, and waits until all `nodes` know it.
async fn create_tenant(nodes: &[TestNode], client: &Client) {
    let request = api::PutTenantRequest { name: TENANT.into(), create: true, ..Default::default() };
    client.put_tenant(request).await.unwrap();
    let commit = create_commit("agent", "data".into());
    client.with_tenant(TENANT).unwrap().commit(commit).await.unwrap();
    wait_for_latest_map(nodes).await;
}

/// Waits until all `nodes` have the newest map version of any of them, and returns it.
async fn wait_for_latest_map(nodes: &[TestNode]) -> u64 {
    let get_version =
        |node: &TestNode| node.gateway.get_service().unwrap().get_map().unwrap().version;
    let (version, deadline) =
        (nodes.iter().map(get_version).max().unwrap(), Instant::now() + TIMEOUT);
    while nodes.iter().any(|node| get_version(node) < version) {
        assert!(Instant::now() < deadline, "a node lacks map version {version}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    version
}

/// Sends `call` of `TENANT` through a pipeline to each node, until a leader answers it.
async fn call_leader(
    nodes: &[TestNode],
    call: Call,
    map_version: Option<u64>,
) -> Result<(), Error> {
    let call_node = async |node: &TestNode| {
        let message = api::PipelineRequest { call: Some(call.clone()), ..Default::default() };
        let mut request = Request::new(stream::iter([message]));
        request.metadata_mut().insert(TENANT_METADATA_KEY, TENANT.parse().unwrap());
        if let Some(version) = map_version {
            request.metadata_mut().insert(FORWARDED_MAP_VERSION_METADATA_KEY, version.into());
        }
        let responses = PipelineClient::new(node.connect().await).run(request).await;
        match responses.unwrap().into_inner().message().await.unwrap().unwrap().result.unwrap() {
            CallResult::Failure(failure) => Err(Error::from(failure)),
            _ => Ok(()),
        }
    };
    let deadline = Instant::now() + TIMEOUT;
    loop {
        for result in join_all(nodes.iter().map(&call_node)).await {
            match result.as_ref().map_err(Error::kind) {
                Err(ErrorKind::NotLeader | ErrorKind::Unavailable) => {}
                _ => return result,
            }
        }
        assert!(Instant::now() < deadline, "no leader has answered");
    }
}

#[tokio::test]
async fn error_of_a_read_is_withheld_after_the_deletion_of_its_tenant() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    create_tenant(&nodes, &client).await;
    let read = Call::Read(api::ReadRequest {
        namespace: "agent".into(),
        group: "group".into(),
        traces: vec![api::TraceRead { name: "object".into(), ..Default::default() }],
        ..Default::default()
    });
    // This error reveals that the object exists, and its kind.
    let read_error = call_leader(&nodes, read.clone(), None).await.unwrap_err();
    assert!(read_error.message.contains("is not a trace"), "{read_error}");

    let (suspended, resume) = (CancellationToken::new(), CancellationToken::new());
    let tokens = (suspended.clone(), resume.clone());
    set_failpoint_handler(Some(Box::new(move |_, name| {
        let (suspended, resume) = &tokens;
        (name == "Read.after_refusal").then(|| {
            suspended.cancel();
            Box::pin(resume.clone().cancelled_owned()) as _
        })
    })));
    let (result, ()) = tokio::join!(call_leader(&nodes, read, None), async {
        tokio::time::timeout(TIMEOUT, suspended.cancelled()).await.unwrap();
        client.delete_tenant_recursively(TENANT).await.unwrap();
        wait_for_latest_map(&nodes).await;
        resume.cancel();
    });
    let map = nodes[0].gateway.get_service().unwrap().get_map().unwrap();
    assert_eq!(result.unwrap_err(), map.access.get_quota(TENANT).unwrap_err());
}

#[tokio::test]
async fn commit_with_the_map_version_of_a_deleted_tenant_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    create_tenant(&nodes, &client).await;
    let map_version = wait_for_latest_map(&nodes).await;
    client.delete_tenant_recursively(TENANT).await.unwrap();
    create_tenant(&nodes, &client).await;
    let commit = Call::Commit(create_commit("agent", "late".into()));
    let error = call_leader(&nodes, commit.clone(), Some(map_version)).await.unwrap_err();
    assert!(error.message.contains("a deletion of the tenant"), "{error}");
    call_leader(&nodes, commit, None).await.unwrap();
}
