//! Nodes that start at a new address on copied or moved files.

use super::*;

/// Starts a node with `options` on other ports.
pub(super) async fn start_at_new_address(mut options: ServerOptions) -> TestNode {
    loop {
        options.listen_address.set_port(reserve_ports());
        match TestNode::start(options.clone()).await {
            Err(ServerError::Listen { .. }) => {}
            result => return result.unwrap(),
        }
    }
}

pub(super) fn copy_directory(options: &ServerOptions, name: &str) -> ServerOptions {
    let data_directory = options.data_directory.with_file_name(name);
    let mut command = std::process::Command::new("cp");
    command.arg("-a").arg(&options.data_directory).arg(&data_directory);
    assert!(command.status().unwrap().success());
    ServerOptions { data_directory, ..options.clone() }
}

/// Waits until the maps of all `nodes` have the value `is_copy`.
pub(super) async fn wait_for_copy_state(client: &Client, nodes: &[TestNode], is_copy: bool) {
    let has_state = |node: &TestNode| {
        let map = node.gateway.get_service().unwrap().get_map().unwrap();
        tiermem_member::get_ownership(&map).is_copy == is_copy
    };
    wait_for_status(client, |_| nodes.iter().all(has_state)).await;
}

async fn expect_refusal(options: ServerOptions, seed: &TestNode) {
    let copy = start_at_new_address(options).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    let list_endpoints = |node: &TestNode| -> Vec<String> {
        let routing = node.gateway.get_service().unwrap().get_routing().unwrap();
        routing.nodes.into_iter().map(|node| node.endpoint).collect()
    };
    assert!(!list_endpoints(seed).contains(&copy.get_endpoint()));
    assert!(!list_endpoints(&copy).contains(&seed.get_endpoint()));
    copy.stop().await;
}

/// Returns the options of the node after it has stored its new address and stopped.
async fn expect_admission(options: ServerOptions, client: &Client) -> ServerOptions {
    let node = start_at_new_address(options).await;
    let peers_path = node.options.data_directory.join("peers");
    let peer_address = node.options.get_peer_listen_address().to_string();
    wait_for_status(client, |status| {
        status.healthy
            && status.nodes.iter().any(|status| status.endpoint == node.get_endpoint())
            && std::fs::read_to_string(&peers_path).is_ok_and(|text| text.contains(&peer_address))
    })
    .await;
    node.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copied_directory_replaces_a_stopped_node_only_with_moved_from() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    let mut original = nodes.pop().unwrap().stop().await;
    original.seed_endpoints = nodes.iter().map(TestNode::get_endpoint).collect();
    let mut copy = copy_directory(&original, "copy");
    expect_refusal(copy.clone(), &nodes[0]).await;

    copy.moved_from = Some(original.listen_address.to_string());
    let member = expect_admission(copy, &client).await;
    // The next copy inherits `moved_from`, which names an endpoint that the node has left.
    expect_refusal(copy_directory(&member, "second-copy"), &nodes[0]).await;

    let data_directory = root.path().join("moved-disk");
    std::fs::rename(&member.data_directory, &data_directory).unwrap();
    expect_admission(ServerOptions { data_directory, moved_from: None, ..member }, &client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_that_counts_as_a_copy_refuses_the_nodes_of_its_own_copy() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let has_claim = |node: &TestNode, is_copy| {
        let map = node.gateway.get_service().unwrap().get_map().unwrap();
        let ownership = tiermem_member::get_ownership(&map);
        ownership.published_claim.is_some() && ownership.is_copy == is_copy
    };
    wait_for_status(&client, |_| nodes.iter().all(|node| has_claim(node, false))).await;
    let mut moved = Vec::new();
    for options in futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await {
        let options = copy_directory(&options, &format!("moved-{}", options.name));
        moved.push(TestNode::start(options).await.unwrap());
    }
    wait_for_status(&client, |status| {
        status.healthy && moved.iter().all(|node| has_claim(node, true))
    })
    .await;

    let mut stopped = moved.pop().unwrap().stop().await;
    stopped.seed_endpoints = moved.iter().map(TestNode::get_endpoint).collect();
    expect_refusal(copy_directory(&stopped, "drill"), &moved[0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the node was admitted only with moved_from")]
async fn node_that_has_missed_take_ownership_changes_its_address() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = super::client_identity::start_copied_cluster(root.path()).await;
    let mut options = nodes.pop().unwrap().stop().await;
    options.seed_endpoints = nodes.iter().map(TestNode::get_endpoint).collect();
    client.take_archive_ownership().await.unwrap();
    wait_for_copy_state(&client, &nodes, false).await;

    let moved = start_at_new_address(options.clone()).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    let routing = nodes[0].gateway.get_service().unwrap().get_routing().unwrap();
    if routing.nodes.iter().all(|node| node.endpoint != moved.get_endpoint()) {
        moved.stop().await;
        options.moved_from = Some(options.listen_address.to_string());
        expect_admission(options, &client).await;
        panic!("the node was admitted only with moved_from");
    }
}
