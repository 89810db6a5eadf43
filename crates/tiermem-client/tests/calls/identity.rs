//! The selection of a cluster by a client whose only seed is node 1.

use std::time::Duration;

use futures::TryStreamExt;
use tiermem_client::Client;
use tiermem_client::api::routing::Identity;

use crate::mock::MockCluster;

const SOURCE_ID: u64 = 1;
const COPY_ID: u64 = 2;

fn create_identity(id: u64) -> Identity {
    Identity { id, may_be_copy: id == COPY_ID, previous_ids: vec![!id], resumed_ids: Vec::new() }
}

/// Makes a call, and returns the identity that it has named.
async fn fetch_selected_id(cluster: &MockCluster, client: &Client) -> u64 {
    let client = client.with_timeout(Duration::from_secs(20));
    client.list_groups("n", "").try_collect::<Vec<_>>().await.unwrap();
    cluster.state.lock().expected_identity
}

async fn expect_refusal(client: &Client) {
    let client = client.with_timeout(Duration::from_secs(1));
    client.list_groups("n", "").try_collect::<Vec<_>>().await.unwrap_err();
}

/// Connects to the source. Then node 2 leads, and node 1 reports `seed_identity`.
async fn replace_seed(seed_identity: Identity) -> (MockCluster, Client) {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().identities.fill(Some(create_identity(SOURCE_ID)));
    let client = cluster.connect();
    assert_eq!(fetch_selected_id(&cluster, &client).await, SOURCE_ID);
    cluster.state.lock().identities[0] = Some(seed_identity);
    cluster.elect(2);
    (cluster, client)
}

#[tokio::test]
async fn client_calls_a_node_that_is_upgraded_before_its_seed() {
    for id in [SOURCE_ID, COPY_ID] {
        let cluster = MockCluster::start([]).await;
        cluster.state.lock().identities[2] = Some(create_identity(id));
        cluster.elect(3);
        assert_eq!(fetch_selected_id(&cluster, &cluster.connect()).await, id);
    }
}

#[tokio::test]
async fn client_follows_its_seed_only_into_an_owner_after_the_end_of_the_source() {
    let (cluster, client) = replace_seed(create_identity(COPY_ID)).await;
    for _ in 0..5 {
        // The `NotLeader` replies lead to probes of node 1.
        for leader_id in [1, 2] {
            cluster.elect(leader_id);
            let client = client.with_timeout(Duration::from_millis(200));
            let _ = client.list_groups("n", "").try_collect::<Vec<_>>().await;
            tokio::time::sleep(Duration::from_millis(60)).await;
        }
        assert_eq!(fetch_selected_id(&cluster, &client).await, SOURCE_ID);
    }
    cluster.proxies[1..].iter().for_each(|proxy| proxy.kill());
    cluster.elect(1);
    expect_refusal(&client).await;
    let owner = Identity { may_be_copy: false, ..create_identity(COPY_ID) };
    cluster.state.lock().identities[0] = Some(owner);
    assert_eq!(fetch_selected_id(&cluster, &client).await, COPY_ID);
}

#[tokio::test]
async fn running_client_refuses_a_copy_at_all_endpoints_of_its_source() {
    let (cluster, client) = replace_seed(create_identity(COPY_ID)).await;
    cluster.state.lock().identities.fill(Some(create_identity(COPY_ID)));
    expect_refusal(&client).await;
    cluster.state.lock().identities.fill(Some(create_identity(SOURCE_ID)));
    assert_eq!(fetch_selected_id(&cluster, &client).await, SOURCE_ID);
}

#[tokio::test]
async fn running_client_follows_original_files_only_at_most_nodes_of_its_routing() {
    let identity = Identity { resumed_ids: vec![SOURCE_ID], ..create_identity(COPY_ID) };
    let (cluster, client) = replace_seed(identity.clone()).await;
    cluster.proxies[1..].iter().for_each(|proxy| proxy.kill());
    // The mock accepts any identity, so the client must probe node 1 before that node leads.
    expect_refusal(&client).await;
    cluster.elect(1);
    expect_refusal(&client).await;
    cluster.state.lock().identities.fill(Some(identity));
    cluster.proxies[1..].iter().for_each(|proxy| proxy.cut_connections());
    assert_eq!(fetch_selected_id(&cluster, &client).await, COPY_ID);
}

#[tokio::test]
async fn running_client_selects_no_provisional_identity() {
    let identity = Identity { previous_ids: Vec::new(), ..create_identity(COPY_ID) };
    let (cluster, client) = replace_seed(identity).await;
    cluster.proxies[1..].iter().for_each(|proxy| proxy.kill());
    expect_refusal(&client).await;
    cluster.proxies[0].kill();
    cluster.proxies[1..].iter().for_each(|proxy| proxy.cut_connections());
    assert_eq!(fetch_selected_id(&cluster, &client).await, SOURCE_ID);
}
