//! The status of a cluster whose answering node does not reach all running nodes by its map.

use futures::future::join_all;

use super::copies::{move_to_new_address, start_at_new_address};
use super::*;

/// Stops all `nodes`, and starts the first four at new addresses. Returns them and the fifth's options.
async fn move_four_nodes(nodes: Vec<TestNode>) -> (Vec<TestNode>, ServerOptions) {
    let mut stopped = join_all(nodes.into_iter().map(TestNode::stop)).await;
    let (fifth, mut moved) = (stopped.pop().unwrap(), Vec::new());
    for mut options in stopped {
        options.seed_endpoints = moved.iter().map(TestNode::get_endpoint).collect();
        moved.push(start_at_new_address(options).await);
    }
    (moved, fifth)
}

fn count_reachable_nodes(status: &api::ClusterStatus) -> usize {
    status.nodes.iter().filter(|node| node.reachable).count()
}

fn connect_client(endpoints: &str) -> Client {
    Client::new(endpoints, ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() }).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_after_a_partial_address_change_advises_only_the_stopped_node() {
    let root = tempfile::tempdir().unwrap();
    let (moved, _) = move_four_nodes(start_cluster(root.path()).await.0).await;
    let client = connect_client(&moved[0].get_endpoint());
    wait_for_status(&client, |status| {
        let advice: Vec<_> =
            status.problems.iter().filter(|p| p.contains("declare-lost")).collect();
        count_reachable_nodes(status) == 4
            && !advice.is_empty()
            && advice.iter().all(|text| text.ends_with("declare-lost node-5`"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_comes_from_the_majority_if_the_first_endpoint_is_cut_off() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, _) = start_cluster(root.path()).await;
    // The fifth node misses the moves of all others, which also do not know its new address.
    let fifth = nodes.pop().unwrap().stop().await;
    for _ in 0..4 {
        let mut options = nodes.remove(0).stop().await;
        options.seed_endpoints = nodes.iter().map(TestNode::get_endpoint).collect();
        nodes.push(move_to_new_address(options).await);
        let is_registered = || {
            let map = nodes[0].gateway.get_service().unwrap().get_map().unwrap();
            map.nodes.values().any(|node| node.info.endpoint == nodes[3].get_endpoint())
        };
        wait_for_status(&connect_client(&nodes[0].get_endpoint()), |status| {
            let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
            is_registered() && replicas.filter(|replica| replica.active).count() == 4 * 3
        })
        .await;
    }
    let cut_off = start_at_new_address(fifth).await;
    let status = connect_client(&cut_off.get_endpoint()).get_status().await.unwrap();
    assert_eq!((&*status.health, count_reachable_nodes(&status)), ("unavailable", 1));

    let endpoints = format!("{},{}", cut_off.get_endpoint(), nodes[0].get_endpoint());
    for _ in 0..20 {
        let status = connect_client(&endpoints).get_status().await.unwrap();
        assert_eq!(count_reachable_nodes(&status), 4, "{:?}", status.problems);
    }
    assert!(status.problems[0].contains("is cut off"), "{:?}", status.problems);
}
