//! Connections that a stale DNS record has led to another node than that of their endpoint.

use std::time::Duration;

use tiermem_client::{Client, ClientOptions};

use crate::mock::MockCluster;

/// Leads the endpoint of the leader, node 1, to node 2 until the client has connected to it.
async fn connect_to_wrong_node(cluster: &MockCluster, forwarding: bool) -> Client {
    let options = ClientOptions { timeout: Duration::from_secs(30), forwarding, credentials: None };
    let client = Client::new(&cluster.proxies[0].endpoint, options).unwrap();
    cluster.proxies[0].redirect_connections(&cluster.private_endpoints[1]);
    cluster.elect(2);
    client.group("n", "g").commit().put("a", "value").await.unwrap();
    cluster.elect(1);
    client
}

#[tokio::test]
async fn client_reconnects_once_the_record_is_correct() {
    for omits_node_id in [false, true] {
        let cluster = MockCluster::start([]).await;
        cluster.state.lock().omits_node_id = omits_node_id;
        // The client of a node never takes a forwarder.
        let client = connect_to_wrong_node(&cluster, true).await;
        cluster.proxies[0].redirect_connections(&cluster.private_endpoints[0]);
        client.group("n", "g").commit().put("a", "value").await.unwrap();
        assert_eq!(cluster.state.lock().calls, [true, true], "omits_node_id={omits_node_id}");
    }
}

#[tokio::test]
async fn client_takes_a_forwarder_while_the_record_is_stale() {
    let cluster = MockCluster::start([]).await;
    let client = connect_to_wrong_node(&cluster, false).await;
    client.group("n", "g").commit().put("a", "value").await.unwrap();
    assert_eq!(cluster.state.lock().calls, [true, false]);
}
