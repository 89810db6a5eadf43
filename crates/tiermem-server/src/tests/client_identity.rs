//! Clients whose endpoints lead to more than one copy of a cluster.

use futures::future::{join_all, try_join_all};

use super::copies::{copy_directory, move_to_new_address, wait_for_copy_state};
use super::*;

fn create_client(endpoints: &[String]) -> Client {
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    Client::new(&endpoints.join(","), options).unwrap()
}

fn list_endpoints(nodes: &[TestNode]) -> Vec<String> {
    nodes.iter().map(TestNode::get_endpoint).collect()
}

async fn write_value(client: &Client, value: &'static str) -> Result<(), Error> {
    client.commit(create_commit("user", value.into())).await.map(drop)
}

async fn read_value(client: &Client) -> Result<Bytes, Error> {
    Ok(client.group("user", "group").get("object").await?.unwrap())
}

/// Starts five nodes, and waits until a copy of their directories would recognize itself.
async fn start_original(root: &Path) -> Vec<TestNode> {
    let (nodes, client) = start_cluster(root).await;
    let has_fingerprints = |node: &TestNode| {
        let map = node.gateway.get_service().unwrap().get_map().unwrap();
        tiermem_member::get_ownership(&map).fingerprints.len() == 5
    };
    wait_for_status(&client, |_| nodes.iter().all(has_fingerprints)).await;
    nodes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_of_a_stopped_original_refuse_a_drill_at_one_of_its_endpoints() {
    let root = tempfile::tempdir().unwrap();
    let nodes = start_original(root.path()).await;
    let endpoints = list_endpoints(&nodes);
    // The drill takes the first endpoint, which one client has only learned from the routing.
    let clients = [&endpoints[..3], &endpoints[2..]].map(create_client);
    for client in &clients {
        write_value(client, "original").await.unwrap();
    }
    let originals = join_all(nodes.into_iter().map(TestNode::stop)).await;
    let mut copies = originals.iter().map(|options| ServerOptions {
        seed_endpoints: endpoints[..1].to_vec(),
        ..copy_directory(options, &format!("drill-{}", options.name))
    });
    let mut drill = vec![TestNode::start(copies.next().unwrap()).await.unwrap()];
    for options in copies {
        drill.push(move_to_new_address(options).await);
    }
    let drill_client = create_client(&list_endpoints(&drill));
    write_value(&drill_client, "drill").await.unwrap();

    // The first read of each new client goes to a random seed.
    let new_clients = (0..20).map(|_| create_client(&endpoints[..3]));
    let expect_refusal = async |client: Client| {
        let client = client.with_timeout(Duration::from_secs(3));
        assert_eq!(read_value(&client).await.unwrap_err().kind(), ErrorKind::Unavailable);
        assert!(write_value(&client, "lost").await.is_err());
    };
    join_all(new_clients.chain(clients.clone()).map(expect_refusal)).await;
    assert_eq!(read_value(&drill_client).await.unwrap(), "drill");

    join_all(drill.into_iter().map(TestNode::stop)).await;
    let _nodes = try_join_all(originals.into_iter().map(TestNode::start)).await.unwrap();
    for client in &clients {
        assert_eq!(read_value(client).await.unwrap(), "original");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_client_gets_only_the_status_of_a_drill_at_all_its_endpoints() {
    let root = tempfile::tempdir().unwrap();
    let nodes = start_original(root.path()).await;
    let endpoints = list_endpoints(&nodes);
    let client = create_client(&endpoints);
    write_value(&client, "original").await.unwrap();
    let originals = join_all(nodes.into_iter().map(TestNode::stop)).await;
    let mut copies = Vec::from_iter(originals.iter().map(|options| ServerOptions {
        seed_endpoints: endpoints.clone(),
        ..copy_directory(options, &format!("drill-{}", options.name))
    }));
    // At its second start, the drill moves with its own files.
    for address_offset in [0, 1] {
        for (index, options) in copies.iter_mut().enumerate() {
            options.listen_address = originals[(index + address_offset) % 5].listen_address;
        }
        let drill = try_join_all(copies.into_iter().map(TestNode::start)).await.unwrap();
        wait_for_status(&client, |status| status.healthy).await;
        let client = client.with_timeout(Duration::from_secs(2));
        let (read, write) = tokio::join!(read_value(&client), write_value(&client, "lost"));
        assert_eq!(read.unwrap_err().kind(), ErrorKind::Unavailable);
        assert!(write.is_err());
        copies = join_all(drill.into_iter().map(TestNode::stop)).await;
    }
    let _nodes = try_join_all(originals.into_iter().map(TestNode::start)).await.unwrap();
    assert_eq!(read_value(&client).await.unwrap(), "original");
}

/// Returns the nodes after the move, and a client that has written before it.
async fn move_three_nodes(nodes: Vec<TestNode>) -> (Vec<TestNode>, Client) {
    let endpoints = list_endpoints(&nodes);
    let client = create_client(&endpoints);
    write_value(&client, "before").await.unwrap();
    let mut unmoved = join_all(nodes.into_iter().map(TestNode::stop)).await;
    let moved = unmoved.split_off(2);
    let mut nodes = try_join_all(unmoved.into_iter().map(TestNode::start)).await.unwrap();
    for options in moved {
        let seed_endpoints = endpoints[..2].to_vec();
        nodes.push(move_to_new_address(ServerOptions { seed_endpoints, ..options }).await);
    }
    (nodes, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_client_follows_a_move_of_three_nodes() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = move_three_nodes(start_original(root.path()).await).await;
    wait_for_status(&client, |status| status.healthy).await;
    write_value(&client, "after").await.unwrap();
    assert_eq!(read_value(&create_client(&list_endpoints(&nodes))).await.unwrap(), "after");
}

/// Restarts the moved `nodes`, and then reads through `idle_client`, which has missed the move.
async fn check_idle_client_after_restart(nodes: Vec<TestNode>, idle_client: &Client) {
    let client = create_client(&list_endpoints(&nodes));
    wait_for_status(&client, |status| status.healthy).await;
    write_value(&client, "after").await.unwrap();
    let options = join_all(nodes.into_iter().map(TestNode::stop)).await;
    let _nodes = try_join_all(options.into_iter().map(TestNode::start)).await.unwrap();
    wait_for_status(&client, |status| status.healthy).await;
    assert_eq!(read_value(idle_client).await.unwrap(), "after");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_client_follows_an_exchange_of_addresses_and_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let nodes = start_original(root.path()).await;
    let endpoints = list_endpoints(&nodes);
    let client = create_client(&endpoints);
    write_value(&client, "before").await.unwrap();
    let originals = join_all(nodes.into_iter().map(TestNode::stop)).await;
    let moved = (0..5).map(|index| ServerOptions {
        seed_endpoints: endpoints.clone(),
        listen_address: originals[(index + 1) % 5].listen_address,
        ..originals[index].clone()
    });
    let nodes = try_join_all(moved.map(TestNode::start)).await.unwrap();
    check_idle_client_after_restart(nodes, &client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_client_follows_a_move_of_three_nodes_and_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = move_three_nodes(start_original(root.path()).await).await;
    check_idle_client_after_restart(nodes, &client).await;
}

/// Starts five nodes on copies of the directories of a stopped cluster, at its addresses.
pub(super) async fn start_copied_cluster(root: &Path) -> (Vec<TestNode>, Client) {
    let originals = join_all(start_original(root).await.into_iter().map(TestNode::stop)).await;
    let copies =
        originals.iter().map(|options| copy_directory(options, &format!("moved-{}", options.name)));
    let nodes = try_join_all(copies.map(TestNode::start)).await.unwrap();
    let client = create_client(&list_endpoints(&nodes));
    wait_for_status(&client, |status| status.healthy).await;
    wait_for_copy_state(&client, &nodes, true).await;
    (nodes, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_client_follows_the_second_move_of_copied_directories() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_copied_cluster(root.path()).await;
    client.take_archive_ownership().await.unwrap();
    wait_for_copy_state(&client, &nodes, false).await;
    let (nodes, client) = move_three_nodes(nodes).await;
    check_idle_client_after_restart(nodes, &client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_client_follows_a_move_during_the_first_boot_on_copied_directories() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_copied_cluster(root.path()).await;
    client.take_archive_ownership().await.unwrap();
    wait_for_copy_state(&client, &nodes, false).await;
    let idle_client = create_client(&list_endpoints(&nodes));
    write_value(&idle_client, "before").await.unwrap();
    // The first two nodes keep running, because a restart before the move would store their generation.
    let stopped = join_all(nodes.split_off(2).into_iter().map(TestNode::stop)).await;
    let starts = stopped.into_iter().map(|options| {
        move_to_new_address(ServerOptions { seed_endpoints: list_endpoints(&nodes), ..options })
    });
    nodes.extend(join_all(starts).await);
    check_idle_client_after_restart(nodes, &idle_client).await;
}
