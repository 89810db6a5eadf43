//! Request IDs that reach the end of the deduplication window.

use commit_part::{End, Part};

use super::*;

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
    let values = [("cluster.deduplication_window".into(), "8s".into())].into();
    client.update_policy(api::UpdatePolicyRequest { values, ..Default::default() }).await.unwrap();
    let data = Part::PutData(commit_part::PutData { put_index: 0, data: vec![0; 1 << 20].into() });
    let parts = stream::iter(vec![Ok(data); (tiermem_client::REPLAY_LIMIT_BYTES >> 20) + 1]);
    let end = stream::once(async {
        tokio::time::sleep(Duration::from_secs(9)).await;
        Ok(Part::End(End {}))
    });
    let has_window = |node: &TestNode| {
        node.gateway.get_service().unwrap().get_routing().unwrap().deduplication_window_us
            == 8_000_000
    };
    wait_for_status(&client, |_| nodes.iter().all(has_window)).await;
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::new(&nodes[0].get_endpoint(), options).unwrap();
    let parts = futures::StreamExt::chain(parts, end);
    client.commit_stream(create_commit("n", Bytes::new()), parts).await.unwrap();
}
