//! More concurrent calls than a node admits.

use futures::future::try_join_all;
use tiermem_client::{Client, ClientOptions};

use crate::support::{TIMEOUT, TestCluster};

#[tokio::test(flavor = "multi_thread")]
async fn burst_of_several_clients_applies_each_append_once() {
    let cluster = TestCluster::start().await;
    let endpoints = cluster.endpoints().join(",");
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let clients = [(); 4].map(|()| Client::new(&endpoints, options.clone()).unwrap());
    let append = |number: u32| {
        let group = clients[number as usize % clients.len()].group("burst", "group");
        group.commit().append("trace", [number.to_be_bytes().to_vec()]).send()
    };
    try_join_all((0..4000).map(append)).await.unwrap();

    let snapshot = clients[0].group("burst", "group").read().trace("trace").await.unwrap();
    let mut records = snapshot.records("trace").to_vec();
    records.sort();
    assert!(records.into_iter().eq((0..4000u32).map(|number| number.to_be_bytes().to_vec())));
}
