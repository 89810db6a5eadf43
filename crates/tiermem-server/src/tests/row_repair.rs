//! `Admin.RepairShard`, after all replicas have stored the same wrong rows.

use tiermem_storage::index::Direction;

use super::*;

const NAMESPACE_TABLE: u8 = 10;
const PAYLOAD_TABLE: u8 = 5;

/// Writes the groups `a` and `b`, and removes the first row of `table` on every node. It then deletes
/// `a`, and returns the ID of the shard once three of its replicas have halted.
async fn halt_shard(nodes: &[TestNode], client: &Client, table: u8) -> u32 {
    for name in ["a", "b"] {
        client.group("namespace", name).commit().put("object", name).await.unwrap();
    }
    for node in nodes {
        let index = node.gateway.get_service().unwrap().environment.index.clone();
        // The table byte follows the byte 1 and the ID of a keyspace.
        let list_keys = |table| {
            let snapshot = index.snapshot();
            let keys = snapshot.scan(&[1], &[2], Direction::Forward).map(|row| row.unwrap().0);
            Vec::from_iter(keys.filter(|key| key[5] == table))
        };
        wait_for_status(client, |_| list_keys(PAYLOAD_TABLE).len() == 2).await;
        index.write(vec![(list_keys(table).remove(0), None)]);
    }
    let list_halted = |status: &api::ClusterStatus| {
        let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
        Vec::from_iter(replicas.filter(|replica| replica.is_halted).map(|replica| replica.shard_id))
    };
    let group = client.group("namespace", "a");
    let deletion = async {
        group.commit().delete("object").await?;
        group.delete().await
    };
    tokio::select! {
        result = deletion => panic!("the deletion returned {result:?}"),
        () = wait_for_status(client, |status| list_halted(status).len() >= 3) => {}
    }
    list_halted(&client.get_status().await.unwrap())[0]
}

async fn verify_recovery(client: &Client) {
    wait_for_status(client, |status| status.healthy).await;
    for (name, expected) in [("a", None), ("b", Some(&Bytes::from("b")))] {
        let snapshot = client.group("namespace", name).read().object("object").await.unwrap();
        assert_eq!(snapshot.data("object"), expected);
    }
    client.group("namespace", "b").commit().put("other", "data").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wrong_derived_row_is_repaired_without_loss_or_restart() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    for shard_id in [0, 1, 99] {
        let error = client.repair_shard(shard_id, false).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
    }
    let shard_id = halt_shard(&nodes, &client, NAMESPACE_TABLE).await;
    client.repair_shard(shard_id, false).await.unwrap();
    verify_recovery(&client).await;

    let stopped = futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await;
    let _nodes =
        futures::future::try_join_all(stopped.into_iter().map(TestNode::start)).await.unwrap();
    verify_recovery(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_group_is_deleted_only_with_accept_data_loss() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let shard_id = halt_shard(&nodes, &client, PAYLOAD_TABLE).await;
    let error = client.repair_shard(shard_id, false).await.unwrap_err();
    assert!(error.message.contains("--accept-data-loss would delete"), "{error}");
    client.repair_shard(shard_id, true).await.unwrap();
    verify_recovery(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_that_halts_with_three_running_voters_is_repaired_after_the_map_has_moved_it() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    let stopped = futures::future::join_all(nodes.drain(3..).map(TestNode::stop)).await;
    let shard_id = halt_shard(&nodes, &client, NAMESPACE_TABLE).await;
    for number in 0..3 {
        let archive_address = nodes[0].options.archive_addresses[0];
        let node = TestNode::create(root.path(), format!("spare-{number}"), archive_address).await;
        let seed_endpoints = vec![nodes[0].get_endpoint()];
        let options = ServerOptions { seed_endpoints, ..node.stop().await };
        nodes.push(TestNode::start(options).await.unwrap());
    }
    wait_for_status(&client, |status| status.nodes.len() == 8).await;
    client.drain(api::DrainRequest { name: nodes[0].options.name.clone() }).await.unwrap();
    client.repair_shard(shard_id, false).await.unwrap();
    let _nodes =
        futures::future::try_join_all(stopped.into_iter().map(TestNode::start)).await.unwrap();
    verify_recovery(&client).await;
}

/// Sends one request of `shard repair` to `node`. The first one has a `log_index` of 0.
async fn request_repair(
    node: &TestNode,
    shard_id: u32,
    log_index: u64,
) -> Result<api::RepairShardResponse, Error> {
    let request = api::RepairShardRequest { shard_id, log_index, accept_data_loss: false };
    node.gateway.get_service()?.repair_shard(request).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retry_of_a_finished_repair_succeeds() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let shard_id = halt_shard(&nodes, &client, NAMESPACE_TABLE).await;
    client.repair_shard(shard_id, false).await.unwrap();
    verify_recovery(&client).await;
    client.repair_shard(shard_id, false).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repair_is_unavailable_while_unresponsive_voters_may_be_a_halted_majority() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    let shard_id = halt_shard(&nodes, &client, NAMESPACE_TABLE).await;
    futures::future::join_all(nodes.drain(2..).map(TestNode::stop)).await;
    let error = request_repair(&nodes[0], shard_id, 0).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
    assert!(error.message.contains("have not reported"), "{error}");
}

/// Returns five nodes and the ID of a shard that has halted on the first three. The others lack the
/// failed entry.
async fn halt_three_voters(root: &Path) -> (Vec<TestNode>, Client, u32) {
    let (mut nodes, client) = start_cluster(root).await;
    let stopped = futures::future::join_all(nodes.drain(3..).map(TestNode::stop)).await;
    let shard_id = halt_shard(&nodes, &client, NAMESPACE_TABLE).await;
    for options in stopped {
        nodes.push(TestNode::start(options).await.unwrap());
    }
    let is_control_complete =
        |replica: &api::ReplicaStatus| replica.shard_id == 0 && replica.active_voter_count == 5;
    wait_for_status(&client, |status| {
        let replicas = || status.nodes.iter().flat_map(|node| &node.replicas);
        replicas().any(is_control_complete)
            && replicas().filter(|replica| replica.shard_id == 0 && replica.active).count() == 5
    })
    .await;
    (nodes, client, shard_id)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_is_repaired_after_one_of_three_halted_voters_is_lost_or_wiped() {
    for is_wiped in [false, true] {
        let root = tempfile::tempdir().unwrap();
        let (mut nodes, client, shard_id) = halt_three_voters(root.path()).await;
        let options = nodes.remove(0).stop().await;
        if is_wiped {
            std::fs::remove_dir_all(&options.data_directory).unwrap();
            let seed_endpoints = vec![nodes[0].get_endpoint()];
            nodes.push(TestNode::start(ServerOptions { seed_endpoints, ..options }).await.unwrap());
        } else {
            let request =
                api::DeclareLostRequest { names: vec![options.name], ..Default::default() };
            client.declare_lost(request).await.unwrap();
        }
        client.repair_shard(shard_id, false).await.unwrap();
        let snapshot = client.group("namespace", "b").read().object("object").await.unwrap();
        assert_eq!(snapshot.data("object"), Some(&Bytes::from("b")), "is_wiped={is_wiped}");
        futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repair_is_not_confirmed_while_no_answering_replica_has_passed_the_entry() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client, shard_id) = halt_three_voters(root.path()).await;
    let replicas = client.get_status().await.unwrap().nodes.into_iter().flat_map(|n| n.replicas);
    let applied_indexes = replicas.filter(|r| r.shard_id == shard_id).map(|r| r.applied_index);
    let log_index = applied_indexes.max().unwrap() + 1;
    futures::future::join_all(nodes.drain(..3).map(TestNode::stop)).await;
    let error = request_repair(&nodes[0], shard_id, log_index).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repair_is_unavailable_until_restarted_replicas_have_halted_or_rejoined() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, _) = start_cluster(root.path()).await;
    let stopped = futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await;
    let starts = stopped.into_iter().take(4).map(TestNode::start);
    let nodes = futures::future::try_join_all(starts).await.unwrap();
    let deadline = Instant::now() + TIMEOUT;
    loop {
        assert!(Instant::now() < deadline, "the replicas have not answered");
        tokio::time::sleep(Duration::from_millis(50)).await;
        let error = request_repair(&nodes[0], 1, 0).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
        if error.message.contains("rejoined") {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repair_is_not_confirmed_while_the_shard_has_no_quorum() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client, shard_id) = halt_three_voters(root.path()).await;
    let names = vec![nodes.remove(0).stop().await.name];
    client.declare_lost(api::DeclareLostRequest { names, ..Default::default() }).await.unwrap();
    // Two active voters and a recovering one remain, which are no quorum.
    let stopped = nodes.pop().unwrap().stop().await;
    let (deadline, mut log_index) = (Instant::now() + TIMEOUT, 0);
    loop {
        let result = request_repair(&nodes[0], shard_id, log_index).await;
        match &result {
            Ok(response) => {
                assert_ne!(response.halted_count, 0, "the repair was confirmed");
                log_index = response.log_index;
            }
            Err(error) if error.message.contains("has not resumed") => break,
            Err(_) => {}
        }
        assert!(Instant::now() < deadline, "result={result:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    nodes.push(TestNode::start(stopped).await.unwrap());
    client.repair_shard(shard_id, false).await.unwrap();
}
