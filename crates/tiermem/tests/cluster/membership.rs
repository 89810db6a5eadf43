//! Adding, draining and replacing nodes.

use tiermem_launcher::NodeOptions;

use crate::support::command::CommandLine;
use crate::support::workload::{commit_turns, create_agents, run_under_load, verify_all};
use crate::support::{TestCluster, assert_contains, wait_until};

#[tokio::test]
async fn drained_node_holds_nothing_and_can_be_erased() {
    let mut cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 24).await;
    let index = cluster.add_node(NodeOptions::default()).await.unwrap();
    let cluster_id = cluster.wait_until_healthy().await.unwrap().cluster_id;
    assert_eq!(cluster.get_node_status(index).await.unwrap().cluster_id, cluster_id);

    let cli = CommandLine { endpoints: cluster.endpoints().join(",") };
    run_under_load(&agents[..3], async {
        assert_contains(&cli.get_text(&["node", "drain", "node-1"]).await, &["is drained"]);
    })
    .await;
    let drained = cluster.get_node_status(0).await.unwrap();
    assert_eq!((drained.replicas.len(), drained.nvme_bytes), (0, 0));
    cluster.node_mut(0).erase().unwrap();
    cluster.wait_until_healthy().await.unwrap();

    cluster.node_mut(1).kill();
    cluster.node_mut(2).kill();
    verify_all(&agents).await;
    commit_turns(&agents, 1).await;
}

/// With two nodes gone, a restart of a third leaves too few active voters.
#[tokio::test]
async fn declare_lost_resumes_shards_that_wait_for_lost_nodes() {
    let mut cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 24).await;
    let cli = CommandLine { endpoints: cluster.endpoints().join(",") };
    cluster.node_mut(0).erase().unwrap();
    cluster.node_mut(1).erase().unwrap();
    cluster.node_mut(2).restart().await.unwrap();
    let get_status = async || cli.get_text(&["status"]).await;
    let names_command = |status: &String| {
        ["declare-lost node-1", "declare-lost node-2"].iter().all(|text| status.contains(text))
    };
    wait_until("the status names the command", get_status, names_command).await;

    // The status advises one command for each node, and the first leaves no quorum yet.
    for name in ["node-1", "node-2"] {
        cli.get_text(&["node", "declare-lost", name]).await;
    }
    verify_all(&agents).await;
    commit_turns(&agents, 1).await;
    for _ in 0..2 {
        cluster.add_node(NodeOptions::default()).await.unwrap();
    }
    cluster.wait_until_healthy().await.unwrap();
    cluster.node_mut(3).kill();
    cluster.node_mut(4).kill();
    verify_all(&agents).await;
}
