//! Violated invariants on real directories. Bugs are planted for one thread, which runs all nodes.

use tiermem_proto::fault::{self, Bug};
use tiermem_proto::{DEFAULT_TENANT, GroupKey};

use super::*;

/// Writes a group into one namespace of each of the two data shards, and returns the namespaces.
async fn write_to_both_shards(node: &TestNode, client: &Client) -> [String; 2] {
    let map = node.gateway.get_service().unwrap().get_map().unwrap();
    let namespaces = [1, 2].map(|shard_id| {
        let is_owned = |namespace: &String| {
            map.find_shard(GroupKey::new(DEFAULT_TENANT, namespace, "group").as_bytes()).0
                == shard_id
        };
        (0..100).map(|number| number.to_string()).find(is_owned).unwrap()
    });
    for namespace in &namespaces {
        client.commit(create_commit(namespace, Bytes::from("data"))).await.unwrap();
    }
    namespaces
}

fn count_conditions(nodes: &[TestNode], code: &str, cause: &str) -> usize {
    let statuses = nodes.iter().map(|node| node.gateway.get_service().unwrap().get_node_status());
    let conditions = statuses.flat_map(|status| status.conditions);
    conditions.filter(|condition| condition.code == code && condition.cause.contains(cause)).count()
}

fn assert_no_quarantine(nodes: &[TestNode]) {
    for ServerOptions { name, data_directory, .. } in nodes.iter().map(|node| &node.options) {
        assert!(!data_directory.join("quarantine").exists(), "{name} has discarded its metadata");
    }
}

async fn verify_halt_and_recovery(bug: Bug, expected_cause: &str) {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    let [halted, running] = write_to_both_shards(&nodes[0], &client).await;
    let deleted = client.group(&halted, "deleted");
    deleted.commit().put("object", "data").await.unwrap();

    fault::plant(Some(bug));
    let has_lost_quorum = |_: &api::ClusterStatus| {
        assert_no_quarantine(&nodes);
        count_conditions(&nodes, "replica_halted", expected_cause) >= 3
    };
    tokio::select! {
        result = async { deleted.delete().await } => panic!("the deletion returned {result:?}"),
        () = wait_for_status(&client, has_lost_quorum) => {}
    }
    let api::ClusterStatus { healthy, problems, .. } = client.get_status().await.unwrap();
    let has_problem = |text| problems.iter().any(|problem| problem.contains(text));
    assert!(!healthy && !has_problem("catching up"), "{problems:?}");
    assert!(has_problem("shard 1: no quorum without its halted replicas"), "{problems:?}");
    client.commit(create_commit(&running, Bytes::from("new data"))).await.unwrap();

    let stopped = futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await;
    fault::plant(None);
    let nodes =
        futures::future::try_join_all(stopped.into_iter().map(TestNode::start)).await.unwrap();
    wait_for_status(&client, |status| status.healthy).await;
    assert_no_quarantine(&nodes);
    for (namespace, expected) in [(&halted, "data"), (&running, "new data")] {
        let snapshot = client.group(namespace, "group").read().object("object").await.unwrap();
        assert_eq!(snapshot.data("object").unwrap(), expected);
    }
    // The deletion was committed before the replicas halted.
    assert!(deleted.read().object("object").await.unwrap().data("object").is_none());
}

#[tokio::test]
async fn failed_invariant_in_apply_halts_one_shard_until_a_fixed_build_starts() {
    verify_halt_and_recovery(Bug::MiscountedDeletion, "the rows of a shard disagree").await;
}

#[tokio::test]
async fn panic_in_apply_halts_one_shard_until_a_fixed_build_starts() {
    verify_halt_and_recovery(Bug::PanickingDeletion, "planted panic").await;
}

#[tokio::test]
async fn failed_invariant_in_a_query_fails_only_that_query() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    // The entry with the locations of a smaller value could be applied with the bug.
    let data = Bytes::from(vec![7; 300 << 10]);
    client.commit(create_commit("namespace", data.clone())).await.unwrap();
    let group = client.group("namespace", "group");

    fault::plant(Some(Bug::MissedPayloadRow));
    // The client repeats a read after `Internal` until its timeout.
    let failing = client.with_timeout(Duration::from_secs(5)).group("namespace", "group");
    let error = failing.read().object("object").await.unwrap_err();
    assert!(error.message.contains("absent payload row"), "{error}");
    assert!(count_conditions(&nodes, "query_failed", "absent payload row") > 0);
    client.commit(create_commit("other", data.clone())).await.unwrap();

    fault::plant(None);
    assert_eq!(group.read().object("object").await.unwrap().data("object").unwrap()[..], data[..]);
    assert_no_quarantine(&nodes);
}

#[tokio::test]
async fn replica_that_halted_alone_is_rebuilt_from_its_peers() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    let [namespace, _] = write_to_both_shards(&nodes[0], &client).await;
    let options = nodes.pop().unwrap().stop().await;
    client.group(&namespace, "group").delete().await.unwrap();
    // A follower applies its entries in batches, so it may not have applied the deletion yet.
    let list_applied_indexes = || {
        let statuses =
            nodes.iter().map(|node| node.gateway.get_service().unwrap().get_node_status());
        let replicas = statuses.flat_map(|status| status.replicas);
        replicas.filter(|replica| replica.shard_id == 1).map(|replica| replica.applied_index)
    };
    let deletion_index = list_applied_indexes().max();
    wait_for_status(&client, |_| list_applied_indexes().min() >= deletion_index).await;

    fault::plant(Some(Bug::MiscountedDeletion));
    nodes.push(TestNode::start(options).await.unwrap());
    wait_for_status(&client, |_| count_conditions(&nodes, "replica_halted", "shard 1") == 1).await;
    client.commit(create_commit(&namespace, Bytes::from("new data"))).await.unwrap();

    let options = nodes.pop().unwrap().stop().await;
    for name in ["index", "log"] {
        std::fs::rename(options.data_directory.join(name), root.path().join(name)).unwrap();
    }
    nodes.push(TestNode::start(options).await.unwrap());
    wait_for_status(&client, |status| status.healthy).await;
    assert_eq!(count_conditions(&nodes, "replica_halted", ""), 0);
}
