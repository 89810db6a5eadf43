//! Adding, draining and replacing nodes.

use tiermem_client::api::{ClusterStatus, NodeStatus};
use tiermem_launcher::NodeOptions;

use crate::support::workload::{
    commit_turns, create_agents, run_under_load, verify_all, wait_for_progress,
};
use crate::support::{TestCluster, assert_contains, wait_until};

#[tokio::test]
async fn drained_node_holds_nothing_and_can_be_erased() {
    let mut cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 24).await;
    let index = cluster.add_node(NodeOptions::default()).await.unwrap();
    let cluster_id = cluster.wait_until_healthy().await.unwrap().cluster_id;
    assert_eq!(cluster.get_node_status(index).await.unwrap().cluster_id, cluster_id);

    let cli = cluster.create_command_line();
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
    let cli = cluster.create_command_line();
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

#[tokio::test]
async fn joined_nodes_take_replicas_leaders_and_payloads_under_load() {
    let mut cluster = TestCluster::start_uncached().await;
    let agents = create_agents(&cluster.client, 48).await;
    // The commits of one moment share their holders. Over a second, each member gets copies, so
    // every replica that moves has payloads to take along.
    for _ in 0..20 {
        let fresh_agents = agents.iter().step_by(3);
        futures::future::join_all(fresh_agents.map(|agent| agent.commit_turn())).await;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    run_under_load(&agents[..3], async {
        for _ in 0..2 {
            cluster.add_node(NodeOptions::default()).await.unwrap();
        }
        let has_share = |node: &NodeStatus| {
            let replicas = node.replicas.iter().filter(|replica| replica.active);
            replicas.clone().count() >= 6
                && replicas.clone().any(|replica| replica.leader_id == node.node_id)
                && node.nvme_bytes > 0
        };
        let is_balanced = |status: &ClusterStatus| {
            status.healthy && status.nodes.iter().filter(|node| has_share(node)).count() == 7
        };
        let get_status = async || cluster.get_status().await.unwrap();
        wait_until("each node has its share", get_status, is_balanced).await;
    })
    .await;
    cluster.node_mut(0).erase().unwrap();
    cluster.node_mut(1).erase().unwrap();
    verify_all(&agents).await;
}

/// Any client error fails the load.
#[tokio::test]
async fn rolling_restart_causes_no_client_error() {
    let mut cluster = TestCluster::start().await;
    let agents = create_agents(&cluster.client, 12).await;
    run_under_load(&agents[..6], async {
        for index in 0..cluster.nodes().len() {
            cluster.node_mut(index).terminate().await;
            wait_for_progress(&agents[..6]).await;
            cluster.node_mut(index).restart().await.unwrap();
            cluster.wait_until_healthy().await.unwrap();
        }
    })
    .await;
}
