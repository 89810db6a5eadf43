//! `node can-stop` and `node restart`.

use std::time::Duration;

use tiermem_client::api::ClusterStatus;
use tiermem_launcher::NodeOptions;

use crate::support::command::{create_command, expect_failure, expect_success, run_command};
use crate::support::workload::{create_agents, run_under_load, verify_all};
use crate::support::{TestCluster, wait_until};

/// Starts five nodes in the zones a, a, b, b and c.
async fn start_cluster() -> TestCluster {
    TestCluster::start_with_options(|options| {
        options.config.as_mut().unwrap().cluster.failure_timeout = Duration::from_secs(3);
        for (index, zone) in ["a", "a", "b", "b", "c"].into_iter().enumerate() {
            let arguments = vec![format!("--zone={zone}")];
            options.nodes.insert(index, NodeOptions { arguments, ..Default::default() });
        }
    })
    .await
}

#[tokio::test]
async fn zone_can_stop_with_deferred_repairs_and_then_no_other_node_can() {
    let mut cluster = start_cluster().await;
    let agents = create_agents(&cluster.client, 12).await;
    let cli = cluster.create_command_line();
    let can_stop =
        async |arguments: &[&str]| cli.run(&[&["node", "can-stop"], arguments].concat(), b"").await;
    expect_failure(can_stop(&["node-9"]).await, &["no node \"node-9\""]);
    expect_failure(can_stop(&["--zone=x"]).await, &["no zone \"x\""]);
    expect_failure(can_stop(&["--zone=a", "node-5"]).await, &["three active voters"]);
    expect_failure(can_stop(&["--zone=a", "--wait=1m", "--defer-repairs=2d"]).await, &["exceeds"]);
    expect_success(can_stop(&["--zone=a", "--wait=1m", "--defer-repairs=10m"]).await);

    for index in 0..2 {
        cluster.node_mut(index).terminate().await;
    }
    let get_status = async || cluster.get_status().await.unwrap();
    let is_deferred =
        |status: &ClusterStatus| status.conditions.iter().any(|c| c.code == "repair_deferred");
    wait_until("the repair is deferred", get_status, is_deferred).await;
    expect_failure(can_stop(&["node-5"]).await, &["cannot stop"]);
    verify_all(&agents).await;
}

#[tokio::test]
async fn restart_takes_one_zone_at_a_time_and_ends_at_a_failure() {
    let mut cluster = start_cluster().await;
    let agents = create_agents(&cluster.client, 12).await;
    let (directory, endpoints) = (tempfile::tempdir().unwrap(), cluster.endpoints().join(","));
    let run_restart = async |script: &str| {
        let arguments = ["node", "restart", "--endpoints", &endpoints, "--", "sh", "-c", script];
        let mut command = create_command(&arguments);
        command.current_dir(directory.path());
        run_command(command, b"").await
    };
    let read_requests = async || {
        let text = std::fs::read_to_string(directory.path().join("requests")).unwrap_or_default();
        let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
        lines.sort();
        lines
    };
    let script = r#"echo "$NODE_NAME $NODE_ZONE $NODE_HOST" >> requests"#;
    expect_failure(run_restart(&format!("{script}; exit 3")).await, &["node-1", "exit status: 3"]);
    assert_eq!(read_requests().await, ["node-1 a 127.0.0.1", "node-2 a 127.0.0.1"]);
    std::fs::remove_file(directory.path().join("requests")).unwrap();

    let serve_requests = async {
        for indexes in [0..2, 2..4, 4..5] {
            let is_requested = |lines: &Vec<String>| lines.len() >= indexes.end;
            wait_until("the command has run for the zone", &read_requests, is_requested).await;
            for index in indexes.clone() {
                cluster.node_mut(index).terminate().await;
            }
            for index in indexes.clone() {
                assert_eq!(read_requests().await.len(), indexes.end);
                cluster.node_mut(index).restart().await.unwrap();
            }
        }
    };
    run_under_load(&agents[..6], async {
        expect_success(tokio::join!(run_restart(script), serve_requests).0);
    })
    .await;
    verify_all(&agents).await;
}
