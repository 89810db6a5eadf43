//! Interrupts the upgrade from format 3 at each of its steps.

use std::fs;
use std::time::Duration;

use tiermem_launcher::LocalCluster;

use super::*;
use crate::support::{BINARY, acquire_cluster_permit};

/// Leaves each node at another step of the replacement of its `identity` file. `node-5` has not begun.
fn interrupt_identity_updates(directory: &Path) {
    let steps = [
        ("node-1/identity.new", ""),
        ("node-2/identity.new", "format_version=4\nnode_"),
        ("node-3/identity.new", "format_version=4\nnode_name=node-3\n"),
        ("node-4/identity", "format_version=4\nnode_name=node-4\n"),
    ];
    for (path, content) in steps {
        fs::write(directory.join(path), content).unwrap();
    }
}

/// Kills the nodes while they open their files, replay the entries of format 3 and convert their
/// logs. At the end, two nodes have flushed rows of the present format, and three may not have.
async fn interrupt_first_starts(directory: &Path, addresses: &Addresses) {
    let _permit = acquire_cluster_permit().await;
    let mut options = ClusterOptions { config: None, ..ClusterOptions::new(BINARY) };
    configure_directory(&mut options, directory, addresses);
    let mut cluster = LocalCluster::prepare(options).unwrap();
    for delay in [5, 15, 45, 135].map(Duration::from_millis) {
        for index in 0..MIN_NODE_COUNT {
            let node = cluster.node_mut(index);
            tokio::time::timeout(delay, node.restart()).await.unwrap_or(Ok(())).unwrap();
            node.kill();
        }
    }
    for delay in [0, 100, 400, 1200].map(Duration::from_millis) {
        cluster.launch().await.unwrap();
        tokio::time::sleep(delay).await;
        cluster.check_alive().unwrap();
        cluster.kill_all();
    }
    cluster.launch().await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    for index in 0..2 {
        cluster.node_mut(index).terminate().await;
    }
    cluster.kill_all();
}

#[tokio::test]
async fn interrupted_upgrade_from_format_3_loses_nothing() {
    verify_fixture(3, async |directory, addresses| {
        interrupt_identity_updates(directory);
        interrupt_first_starts(directory, addresses).await;
    })
    .await;
}
