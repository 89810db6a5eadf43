//! Requests with fields that a node of an older build would ignore (SEARCH-6).

use futures::stream;
use tiermem_client::api::commit_part::{End, Part};
use tiermem_client::api::{CommitRequest, ObjectRead, Put, ReadRequest, SearchFields};
use tiermem_client::{Client, ClientOptions, ErrorKind, Result};
use tiermem_proto::codec::version::Feature;

use crate::mock::MockCluster;

/// Returns the results of a commit and of a streamed commit with search fields.
async fn send_commits(client: &Client) -> [Result<()>; 2] {
    let search = Some(SearchFields { text: "Lisbon".into(), ..Default::default() });
    let puts = vec![Put { name: "a".into(), search, ..Default::default() }];
    let request =
        CommitRequest { namespace: "n".into(), group: "g".into(), puts, ..Default::default() };
    let parts = stream::iter([Ok(Part::End(End {}))]);
    [
        client.commit(request.clone()).await.map(drop),
        client.commit_stream(request, parts).await.map(drop),
    ]
}

fn build_read() -> ReadRequest {
    let objects = vec![ObjectRead { name: "a".into(), search_fields: true, ..Default::default() }];
    ReadRequest { namespace: "n".into(), group: "g".into(), objects, ..Default::default() }
}

fn assert_refusal(result: Result<()>) {
    let error = result.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
    assert!(error.message.contains("need cluster version 6"), "{error}");
}

#[tokio::test]
async fn build_of_version_5_receives_no_search_fields() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().omits_time_bounds = true;
    for forwarding in [false, true] {
        let options = ClientOptions { forwarding, ..Default::default() };
        let client = Client::new(&cluster.proxies[0].endpoint, options).unwrap();
        assert_refusal(client.read(build_read()).await.map(drop));
        assert_refusal(client.read_stream(build_read()).await.map(drop));
        send_commits(&client).await.into_iter().for_each(assert_refusal);
    }
    assert!(cluster.state.lock().calls.is_empty());
    cluster.connect().group("n", "g").commit().put("a", "value").await.unwrap();
}

#[tokio::test]
async fn build_of_version_6_that_reports_no_version_receives_search_fields() {
    // The leader reports its time bounds at once, or only with `verify_time`.
    for unconfirmed_node_id in [0, 1] {
        let cluster = MockCluster::start([]).await;
        cluster.state.lock().unconfirmed_node_id = unconfirmed_node_id;
        let client = cluster.connect();
        send_commits(&client).await.into_iter().for_each(Result::unwrap);
        client.read(build_read()).await.unwrap();
    }
}

#[tokio::test]
async fn client_sends_search_fields_right_after_the_activation() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().cluster_version = 5;
    let client = cluster.connect();
    client.read(build_read()).await.unwrap();
    send_commits(&client).await.into_iter().for_each(assert_refusal);
    assert!(!client.supports_feature(Feature::SEARCH).await.unwrap());
    assert!(cluster.state.lock().attempted_ids.is_empty());

    cluster.state.lock().cluster_version = 6;
    send_commits(&client).await.into_iter().for_each(Result::unwrap);
    cluster.state.lock().ignores_probes = true;
    assert!(client.supports_feature(Feature::SEARCH).await.unwrap());
}

#[tokio::test]
async fn node_at_version_7_receives_no_ttl() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().cluster_version = 7;
    let ttl = std::time::Duration::from_secs(1);
    for forwarding in [false, true] {
        let options = ClientOptions { forwarding, ..Default::default() };
        let group = Client::new(&cluster.proxies[0].endpoint, options).unwrap().group("n", "g");
        let searchable = tiermem_client::Put::new("value").text("Lisbon");
        for commit in [
            group.commit().put_with("a", searchable.ttl(ttl)),
            group.commit().put_with("a", tiermem_client::Put::from_reader(&b"value"[..]).ttl(ttl)),
            group.commit().set_ttl("a", None),
            group.commit().defer_ttls(),
        ] {
            let error = commit.await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
            assert!(error.message.contains("need cluster version 8"), "{error}");
        }
    }
    assert!(cluster.state.lock().attempted_ids.is_empty());
}

#[tokio::test]
async fn node_at_version_7_receives_no_watch_and_signs_no_token() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().cluster_version = 7;
    let (client, duration) = (cluster.connect(), std::time::Duration::from_secs(3600));
    let group = client.group("n", "g");
    for result in [
        group.read().object("a").if_changed_since(1).await.map(drop),
        group.follow("a", None).unwrap().receive_record().await.map(drop),
        group.wait_for_change(1, duration).await.map(drop),
        client.sign_token(Default::default(), duration).await.map(drop),
        client.revoke_signed_tokens("n").await.map(drop),
    ] {
        let error = result.unwrap_err();
        assert!(error.message.contains("need cluster version 8"), "{error}");
    }
    assert!(cluster.state.lock().calls.is_empty());
}
