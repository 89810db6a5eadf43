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

/// As [`start_at_new_address`], and confirms the move with `moved_from`.
pub(super) async fn move_to_new_address(options: ServerOptions) -> TestNode {
    let moved_from = Some(options.listen_address.to_string());
    start_at_new_address(ServerOptions { moved_from, ..options }).await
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
    let expected_option = format!("--moved-from {}", options.listen_address);
    let copy = start_at_new_address(options).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    let list_endpoints = |node: &TestNode| -> Vec<String> {
        let routing = node.gateway.get_service().unwrap().get_routing().unwrap();
        routing.nodes.into_iter().map(|node| node.endpoint).collect()
    };
    assert!(!list_endpoints(seed).contains(&copy.get_endpoint()));
    assert!(!list_endpoints(&copy).contains(&seed.get_endpoint()));
    let conditions = copy.gateway.get_service().unwrap().get_node_status().conditions;
    assert!(conditions.iter().any(|c| c.remedy.contains(&expected_option)), "{conditions:?}");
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

    // A block-level snapshot can have all attributes of the directory itself.
    expect_refusal(ServerOptions { moved_from: None, ..member.clone() }, &nodes[0]).await;
    let moved_from = Some(member.listen_address.to_string());
    let member = expect_admission(ServerOptions { moved_from, ..member }, &client).await;

    let data_directory = root.path().join("empty");
    expect_admission(ServerOptions { data_directory, moved_from: None, ..member }, &client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn copied_directory_without_peer_addresses_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    let mut original = nodes.pop().unwrap().stop().await;
    original.seed_endpoints = nodes.iter().map(TestNode::get_endpoint).collect();
    original.moved_from = Some(original.listen_address.to_string());
    let copy = copy_directory(&expect_admission(original, &client).await, "copy");
    std::fs::remove_file(copy.data_directory.join("peers")).unwrap();
    expect_refusal(copy, &nodes[0]).await;
}

async fn forward_connections(listener: tokio::net::TcpListener, target: std::net::SocketAddr) {
    while let Ok((mut inbound, _)) = listener.accept().await {
        tokio::spawn(async move {
            let mut outbound = tokio::net::TcpStream::connect(target).await?;
            tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
        });
    }
}

/// The proxies have the role of the DNS record of a pod.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_ip_address_behind_the_advertised_host_needs_no_option() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    let mut options = nodes.pop().unwrap().stop().await;
    let new_ip_address = std::net::IpAddr::from([127, 0, 0, 2]);
    for address in [options.listen_address, options.get_peer_listen_address()] {
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        tokio::spawn(forward_connections(listener, (new_ip_address, address.port()).into()));
    }
    options.advertise_host = Some(options.listen_address.ip().to_string());
    options.listen_address.set_ip(new_ip_address);
    let node = TestNode::start(options).await.unwrap();
    let has_rejoined = || {
        let replicas = node.gateway.get_service().unwrap().get_node_status().replicas;
        !replicas.is_empty() && replicas.iter().all(|replica| replica.active)
    };
    wait_for_status(&client, |status| status.healthy && has_rejoined()).await;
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
async fn node_that_has_missed_take_ownership_moves_only_with_moved_from() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = super::client_identity::start_copied_cluster(root.path()).await;
    let mut options = nodes.pop().unwrap().stop().await;
    options.seed_endpoints = nodes.iter().map(TestNode::get_endpoint).collect();
    client.take_archive_ownership().await.unwrap();
    wait_for_copy_state(&client, &nodes, false).await;

    expect_refusal(options.clone(), &nodes[0]).await;
    options.moved_from = Some(options.listen_address.to_string());
    expect_admission(options, &client).await;
}
