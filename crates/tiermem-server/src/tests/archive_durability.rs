//! The default of `archive.durable` for a service that no option or credential identifies.

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bundled_service_behind_a_url_is_not_durable_by_default() {
    let root = tempfile::tempdir().unwrap();
    let mut nodes = Vec::new();
    for node in start_nodes(root.path(), 5).await {
        let mut options = node.stop().await;
        let address = options.archive_addresses.remove(0);
        options.config.archive.endpoint = Some(format!("http://{address}"));
        options.config.archive.durable = None;
        nodes.push(TestNode::start(options).await.unwrap());
    }
    let client = init_cluster(&nodes).await;
    let deadline = Instant::now() + TIMEOUT;
    while client.get_policy().await.unwrap().values["archive.durable"] != "false" {
        assert!(Instant::now() < deadline, "the bundled service counts as durable");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let has_mismatch = |condition: &api::HealthCondition| condition.code == "policy_mismatch";
    wait_for_status(&client, |status| {
        let is_durable = |node: &TestNode| {
            node.gateway.get_service().unwrap().get_effective_config().archive.is_durable()
        };
        !nodes.iter().any(is_durable) && !status.conditions.iter().any(has_mismatch)
    })
    .await;
    client.commit(create_commit("namespace", Bytes::from("data"))).await.unwrap();
    // The placement of a shard adopts the policy after its node.
    let error = loop {
        match client.group("namespace", "group").move_to(tiermem_proto::Tier::Archive).await {
            Ok(()) => assert!(Instant::now() < deadline, "moves to the archive still succeed"),
            Err(error) => break error,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    assert_eq!(error.kind(), ErrorKind::Conflict);
}
