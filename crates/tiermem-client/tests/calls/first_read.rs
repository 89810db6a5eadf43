//! The first read of a client, which a seed receives together with the first probe.

use std::time::Duration;

use tiermem_client::{Bytes, Client, ClientOptions, ErrorKind, Result};

use crate::mock::{Fault, MockCluster};

const VALUE: Bytes = Bytes::from_static(&[7; 250_000]);

async fn start_cluster(faults: impl IntoIterator<Item = Fault>) -> MockCluster {
    let cluster = MockCluster::start(faults).await;
    cluster.state.lock().value = VALUE;
    cluster
}

async fn check_read(client: &Client) -> Result<()> {
    assert!(client.group("n", "g").get("a").await? == Some(VALUE));
    Ok(())
}

#[tokio::test]
async fn only_a_read_is_sent_before_a_probe_is_answered() {
    let cluster = start_cluster([]).await;
    cluster.state.lock().ignores_probes = true;
    check_read(&cluster.connect()).await.unwrap();

    let client = cluster.connect();
    check_read(&client).await.unwrap();
    let group = client.with_timeout(Duration::from_millis(300)).group("n", "g");
    let error = group.commit().put("a", "value").await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert_eq!(cluster.state.lock().calls, [false, false]);
}

#[tokio::test]
async fn second_read_goes_to_the_leader() {
    let cluster = start_cluster([]).await;
    cluster.elect(2);
    let client = cluster.connect();
    check_read(&client).await.unwrap();
    check_read(&client).await.unwrap();
    assert_eq!(cluster.state.lock().calls.last(), Some(&true));
}

#[tokio::test]
async fn first_read_bypasses_dead_and_unresponsive_seeds() {
    let cluster = start_cluster([]).await;
    cluster.elect(3);
    cluster.proxies[0].kill();
    cluster.proxies[1].pause();
    let seeds: Vec<_> = cluster.proxies.iter().map(|proxy| proxy.endpoint.as_str()).collect();
    for _ in 0..20 {
        let client = Client::new(&seeds.join(","), ClientOptions::default()).unwrap();
        check_read(&client).await.unwrap();
    }
}

#[tokio::test]
async fn first_read_bypasses_a_seed_that_answers_only_probes() {
    let cluster = start_cluster([Fault::Hang(|_| {})]).await;
    cluster.elect(2);
    check_read(&cluster.connect()).await.unwrap();
    assert_eq!(cluster.state.lock().calls, [false, true]);
}

#[tokio::test]
async fn first_read_that_makes_progress_outlasts_the_regular_call() {
    let faults = [Fault::Throttle(Duration::from_millis(300)), Fault::Hang(|_| {})];
    let cluster = start_cluster(faults).await;
    // The 25 parts take 7.5 s.
    cluster.state.lock().read_part_bytes = Some(10_000);
    check_read(&cluster.connect().with_timeout(Duration::from_secs(5))).await.unwrap();
}

#[tokio::test]
async fn first_read_from_a_unresponsive_cluster_names_the_seed_and_the_timeout() {
    let cluster = start_cluster([]).await;
    cluster.proxies[0].pause();
    let client = cluster.connect().with_timeout(Duration::from_millis(300));
    let error = check_read(&client).await.unwrap_err();
    let expected = format!("timeout of 300ms: {}: no reply", cluster.proxies[0].endpoint);
    assert!(error.message.ends_with(&expected), "message: {error}");
}

#[tokio::test]
async fn first_read_is_forwarded_however_many_seeds_there_are() {
    let cluster = start_cluster([]).await;
    cluster.state.lock().ignores_probes = true;
    let mut seeds = cluster.private_endpoints.clone();
    seeds.extend(cluster.proxies.iter().map(|proxy| proxy.endpoint.clone()));
    check_read(&Client::new(&seeds.join(","), ClientOptions::default()).unwrap()).await.unwrap();
    assert_eq!(cluster.state.lock().calls, [false]);
}
