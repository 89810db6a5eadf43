//! Request IDs that reach the end of the deduplication window.

use commit_part::{End, Part};
use futures::StreamExt;

use super::*;

async fn set_deduplication_window(nodes: &[TestNode], client: &Client, seconds: u64) {
    let values = [("cluster.deduplication_window".into(), format!("{seconds}s"))].into();
    client.update_policy(api::UpdatePolicyRequest { values, ..Default::default() }).await.unwrap();
    let has_window = |node: &TestNode| {
        node.gateway.get_service().unwrap().get_routing().unwrap().deduplication_window_us
            == seconds * 1_000_000
    };
    wait_for_status(client, |_| nodes.iter().all(has_window)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_without_writes_refuses_an_expired_id() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let mut request_id = client.create_request_id().await.unwrap();
    request_id.issue_time_us -= 1_000_000_000;
    let is_confirmed = |node: &TestNode| {
        node.gateway.get_service().unwrap().get_confirmed_request_time_us().is_some()
    };
    wait_for_status(&client, |_| nodes.iter().all(is_confirmed)).await;
    let request =
        api::CommitRequest { request_id: Some(request_id), ..create_commit("n", "x".into()) };
    let error = client.commit(request).await.unwrap_err();
    assert!(error.message.contains("has expired"), "{error}");
    assert_eq!(client.group("n", "group").get("object").await.unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upload_that_cannot_be_replayed_outlives_its_first_id() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    set_deduplication_window(&nodes, &client, 8).await;
    let data = Part::PutData(commit_part::PutData { put_index: 0, data: vec![0; 1 << 20].into() });
    let parts = stream::iter(vec![Ok(data); (tiermem_client::REPLAY_LIMIT_BYTES >> 20) + 1]);
    let end = stream::once(async {
        tokio::time::sleep(Duration::from_secs(9)).await;
        Ok(Part::End(End {}))
    });
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::new(&nodes[0].get_endpoint(), options).unwrap();
    let parts = parts.chain(end);
    client.commit_stream(create_commit("n", Bytes::new()), parts).await.unwrap();
}

fn wrap_parts(parts: Vec<Part>) -> impl futures::Stream<Item = api::CommitPart> {
    stream::iter(parts.into_iter().map(|part| api::CommitPart { part: Some(part) }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forwarder_keeps_the_new_request_id_of_its_client() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    set_deduplication_window(&nodes, &client, 30).await;
    let commit_twice = async |node: &TestNode| {
        let mut stub = MemoryClient::new(node.connect().await);
        let header = create_commit(&node.options.name, "x".into());
        let id = client.create_request_id().await.unwrap();
        let last_parts = stream::once(async move {
            tokio::time::sleep(Duration::from_secs(4)).await;
            wrap_parts(vec![Part::NewRequestId(id), Part::End(End {})])
        });
        let parts = wrap_parts(vec![Part::Header(header.clone())]).chain(last_parts.flatten());
        let expected = stub.commit_stream(parts).await.unwrap().into_inner();
        let retry = api::CommitRequest { request_id: Some(id), ..header };
        assert_eq!(client.commit(retry).await.unwrap().version, expected.version);
    };
    futures::future::join_all(nodes.iter().map(commit_twice)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unknown_outcome_has_the_new_request_id() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let request_id = Some(client.create_request_id().await.unwrap());
    let new_id = client.create_request_id().await.unwrap();
    let header = api::CommitRequest { request_id, ..create_commit("n", Bytes::new()) };
    let mut parts = vec![Part::Header(header), Part::NewRequestId(new_id)];
    // The data exceeds the flow-control window, so the node reads `new_id` before it fails.
    let data = Part::PutData(commit_part::PutData { put_index: 0, data: vec![0; 1 << 20].into() });
    parts.extend(vec![data; 48]);
    let tasks = nodes[0].gateway.get_service().unwrap().environment.tasks.clone();
    let failure = stream::once(async move {
        tasks.fail(StorageError::Corrupt("injected".into()));
        std::future::pending().await
    });
    let mut stub = MemoryClient::new(nodes[0].connect().await);
    let status = stub.commit_stream(wrap_parts(parts).chain(failure)).await.unwrap_err();
    assert_eq!(get_kind(&status), ErrorKind::OutcomeUnknown);
    assert_eq!(Error::from_status(&status).unwrap().detail.request_id, Some(new_id));
}
