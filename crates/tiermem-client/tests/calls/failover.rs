//! Routing and retries of unary calls.

use std::time::Duration;

use futures::TryStreamExt;
use tiermem_client::{Client, ClientOptions, CommitResult, Error, ErrorKind, Result};

use crate::mock::{CLUSTER_TIME_US, Fault, MockCluster};

type Action = fn(&MockCluster);

async fn commit_value(client: &Client) -> Result<CommitResult> {
    client.group("n", "g").commit().put("a", "value").await
}

#[tokio::test]
async fn calls_follow_the_leader() {
    let cluster = MockCluster::start([]).await;
    let client = cluster.connect();
    for (version, leader_id) in (1..).zip([2, 3, 1, 1]) {
        cluster.elect(leader_id);
        assert_eq!(commit_value(&client).await.unwrap().version, version);
    }
}

#[tokio::test]
async fn commit_with_a_lost_reply_applies_once() {
    let cases: [(&str, Action); 6] = [
        ("connection closed", |cluster| cluster.proxies[0].cut_connections()),
        ("connection unresponsive", |cluster| cluster.proxies[0].freeze_connections()),
        ("leader unreachable only from the client", |cluster| cluster.proxies[0].pause()),
        ("leader isolated from its peers", |cluster| cluster.elect(2)),
        ("leader killed", |cluster| {
            cluster.proxies[0].kill();
            cluster.elect(2);
        }),
        ("leader paused", |cluster| {
            cluster.proxies[0].pause();
            cluster.elect(3);
        }),
    ];
    for (case_name, action) in cases {
        let cluster = MockCluster::start([Fault::Hang(action)]).await;
        let result = commit_value(&cluster.connect()).await;
        assert_eq!(result.map(|result| result.version), Ok(1), "case: {case_name}");
        let state = cluster.state.lock();
        assert!(state.attempted_ids.len() >= 2, "case: {case_name}");
        assert_eq!(state.applied_ids.len(), 1, "case: {case_name}");
    }
}

#[tokio::test]
async fn slow_call_at_a_healthy_leader_is_sent_once() {
    let cluster = MockCluster::start([Fault::Delay(Duration::from_millis(1500))]).await;
    commit_value(&cluster.connect()).await.unwrap();
    assert_eq!(cluster.state.lock().calls, [true]);
}

#[tokio::test]
async fn connection_that_answers_calls_is_kept_while_a_probe_waits_behind_them() {
    let cluster = MockCluster::start([]).await;
    cluster.proxies[0].throttle();
    let group = cluster.connect().group("n", "g");
    let commits = (0..200).map(|_| group.commit().put("a", vec![0; 32_000]).send());
    futures::future::try_join_all(commits).await.unwrap();
    assert_eq!(cluster.state.lock().calls.len(), 200);
}

#[tokio::test]
async fn cut_idle_connection_is_replaced() {
    let cluster = MockCluster::start([]).await;
    let client = cluster.connect();
    commit_value(&client).await.unwrap();
    cluster.proxies[0].cut_connections();
    assert_eq!(commit_value(&client).await.unwrap().version, 2);
    cluster.proxies[0].freeze_connections();
    assert_eq!(commit_value(&client).await.unwrap().version, 3);
}

#[tokio::test]
async fn unreachable_advertised_endpoints_are_bypassed_except_by_nodes() {
    let cluster = MockCluster::start([]).await;
    cluster.proxies.iter().for_each(|proxy| proxy.kill());
    let endpoint = &cluster.private_endpoints[2];
    commit_value(&Client::new(endpoint, ClientOptions::default()).unwrap()).await.unwrap();

    let options =
        ClientOptions { timeout: Duration::from_millis(1500), forwarding: true, credentials: None };
    let error = commit_value(&Client::new(endpoint, options).unwrap()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert_eq!(cluster.state.lock().calls, [false]);
}

#[tokio::test]
async fn forwarded_call_leaves_a_node_that_cannot_reach_the_leader() {
    for blocked_forwarder_id in [1, 2] {
        let cluster = MockCluster::start([]).await;
        cluster.elect(3);
        cluster.proxies[2].kill();
        let client = cluster.connect();
        commit_value(&client).await.unwrap();
        cluster.state.lock().blocked_forwarder_id = blocked_forwarder_id;
        assert_eq!(commit_value(&client).await.unwrap().version, 2);
    }
}

#[tokio::test]
async fn forwarded_call_leaves_an_isolated_node() {
    for isolated_node_id in [1, 2] {
        let cluster = MockCluster::start([]).await;
        cluster.elect(3);
        cluster.proxies[2].kill();
        let client = cluster.connect();
        commit_value(&client).await.unwrap();
        cluster.state.lock().isolated_node_id = isolated_node_id;
        let result = commit_value(&client).await;
        assert_eq!(result.map(|result| result.version), Ok(2), "node {isolated_node_id}");
    }
}

#[tokio::test]
async fn new_client_leaves_a_seed_that_knows_no_leader() {
    let cluster = MockCluster::start([]).await;
    cluster.elect(3);
    cluster.state.lock().isolated_node_id = 1;
    assert_eq!(commit_value(&cluster.connect()).await.unwrap().version, 1);
}

#[tokio::test]
async fn slow_call_at_a_healthy_forwarder_is_sent_once() {
    let cluster = MockCluster::start([Fault::Delay(Duration::from_millis(1500))]).await;
    cluster.elect(3);
    cluster.proxies[2].kill();
    commit_value(&cluster.connect()).await.unwrap();
    assert_eq!(cluster.state.lock().calls, [false]);
}

#[tokio::test]
async fn unreachable_cluster_is_unavailable_and_named() {
    let cluster = MockCluster::start([]).await;
    cluster.proxies[0].kill();
    cluster.proxies[1].pause();
    let endpoints = format!("{},{}", cluster.proxies[0].endpoint, cluster.proxies[1].endpoint);
    let options =
        ClientOptions { timeout: Duration::from_millis(300), forwarding: false, credentials: None };
    let error = commit_value(&Client::new(&endpoints, options).unwrap()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert!(error.message.contains(&endpoints), "message: {error}");
}

#[tokio::test]
async fn unknown_outcome_carries_an_id_that_resolves_it() {
    let tier_full = || Fault::Reject(Error::new(ErrorKind::TierFull, "nvme is full"));
    let lost_reply = Fault::Hang(|cluster| cluster.proxies[0].cut_connections());
    let faults = std::iter::repeat_with(tier_full).take(1000);
    let cluster = MockCluster::start([tier_full(), lost_reply].into_iter().chain(faults)).await;
    let client = cluster.connect();
    assert_eq!(commit_value(&client).await.unwrap_err().kind(), ErrorKind::TierFull);

    let error = commit_value(&client.with_timeout(Duration::from_secs(2))).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::OutcomeUnknown);
    cluster.state.lock().faults.clear();
    let retry = client.group("n", "g").commit().request_id(error.detail.request_id.unwrap());
    assert_eq!(retry.put("a", "value").await.unwrap().version, 1);
}

#[tokio::test]
async fn expired_id_is_reissued_with_the_time_of_the_error() {
    let mut expired = Error::new(ErrorKind::RequestExpired, "expired");
    expired.detail.cluster_time_us = 5 * CLUSTER_TIME_US;
    let cluster = MockCluster::start([Fault::Reject(expired)]).await;
    commit_value(&cluster.connect()).await.unwrap();
    let state = cluster.state.lock();
    let multiples = state.attempted_ids.iter().map(|id| id.issue_time_us / CLUSTER_TIME_US);
    assert_eq!(multiples.collect::<Vec<_>>(), [1, 5]);
}

#[tokio::test]
async fn id_from_the_future_is_reissued_with_the_time_of_the_error() {
    let mut refusal = Error::invalid_argument("issue_time_us is far above cluster_time_us");
    refusal.detail.cluster_time_us = CLUSTER_TIME_US / 2;
    let cluster = MockCluster::start([Fault::Reject(refusal)]).await;
    commit_value(&cluster.connect()).await.unwrap();
    assert_eq!(cluster.state.lock().attempted_ids[1].issue_time_us, CLUSTER_TIME_US / 2);
}

#[tokio::test]
async fn listing_continues_after_an_empty_page() {
    let cluster = MockCluster::start([]).await;
    let names: Vec<_> = cluster.connect().list_groups("n", "").try_collect().await.unwrap();
    assert_eq!(names, ["a", "b", "d"]);
}

#[tokio::test]
async fn unknown_method_is_not_retried() {
    let cluster = MockCluster::start([]).await;
    let error = cluster.connect().group("n", "g").stat().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidArgument);
}

#[test]
fn malformed_endpoints_are_rejected() {
    for endpoints in ["", " , ", "host", "host:port", ":1", "host:1/path", "https://host:1"] {
        let error = Client::new(endpoints, ClientOptions::default()).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "endpoints: {endpoints:?}");
    }
    Client::new("host:1, http://host:2,[::1]:3,", ClientOptions::default()).unwrap();
}
