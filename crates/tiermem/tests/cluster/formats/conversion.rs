//! The first start on data below cluster version 7, while nodes are missing or run an older release.

use std::fs;

use tiermem_client::api::DeclareLostRequest;
use tiermem_launcher::LocalCluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;
use crate::support::command::{create_command, run_command};
use crate::support::files::list_files;
use crate::support::{BINARY, PortRange, acquire_cluster_permit, assert_contains};

/// Starts the fixture without its first `lost_count` nodes, which it then declares lost.
async fn convert_without_nodes(format_version: u32, lost_count: usize) {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (expected, addresses) = extract_fixture(format_version, directory);
    let mut options = ClusterOptions { config: None, ..ClusterOptions::new(BINARY) };
    configure_directory(&mut options, directory, &addresses);
    let mut cluster = LocalCluster::prepare(options).unwrap();
    let _permit = acquire_cluster_permit().await;
    cluster.archive_mut().unwrap().restart().await.unwrap();
    for index in lost_count..MIN_NODE_COUNT {
        cluster.node_mut(index).restart().await.unwrap();
    }
    // The extracted directories are a copy, which a client accepts only if most of its endpoints are in it.
    let credentials = Some(cluster.get_credentials().clone());
    let options = ClientOptions { timeout: TIMEOUT, credentials, ..Default::default() };
    let client = Client::new(&cluster.endpoints()[lost_count..].join(","), options).unwrap();
    let get_problems = async || client.get_status().await.map(|status| status.problems.join("; "));
    let is_converting = |text: &tiermem_client::Result<String>| {
        text.as_ref().is_ok_and(|text| text.contains("is converting its data"))
    };
    wait_until("the status reports the conversion", get_problems, is_converting).await.unwrap();
    let group = client.with_timeout(std::time::Duration::from_secs(3)).group("flushed", "cold");
    let error = group.stat().await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");

    let mut request = DeclareLostRequest {
        names: Vec::from_iter((0..lost_count).map(|index| cluster.node(index).name().into())),
        accept_data_loss: lost_count > 2,
        assume_no_other_quorum: false,
    };
    let declare_lost = async |request: &DeclareLostRequest| {
        client.declare_lost(request.clone()).await.map(drop).map_err(|error| error.to_string())
    };
    if format_version < 6 {
        let is_refused = |result: &Result<(), String>| {
            result.as_ref().unwrap_err().contains("records no joins before cluster version 6")
        };
        wait_until("the option is required", async || declare_lost(&request).await, is_refused)
            .await
            .unwrap_err();
    }
    request.assume_no_other_quorum = true;
    wait_until("the nodes are lost", async || declare_lost(&request).await, Result::is_ok)
        .await
        .unwrap();
    wait_for_version(&client, 7).await;
    // Only the archive is certain to have the payloads after an accepted loss.
    let groups = &expected.default_tenant.namespaces["flushed"].groups;
    groups["cold"].verify(&client.group("flushed", "cold")).await;
    if request.accept_data_loss {
        // Commits and `finalize` need three nodes.
        return;
    }
    expected.default_tenant.verify(&client).await;
    client.finalize_upgrade().await.unwrap();
    wait_for_version(&client, 8).await;
    let agents = Agent::create_all(&client, 8);
    commit_turns(&agents, 2).await;
    verify_all(&agents).await;
}

#[tokio::test]
async fn format_6_converts_once_a_dead_node_is_declared_lost() {
    convert_without_nodes(6, 1).await;
}

#[tokio::test]
async fn format_4_converts_once_a_dead_node_is_declared_lost() {
    convert_without_nodes(4, 1).await;
}

#[tokio::test]
async fn format_4_converts_after_an_accepted_loss() {
    convert_without_nodes(4, 3).await;
}

#[tokio::test]
async fn node_beside_an_older_release_exits_before_it_changes_a_file() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(2));
    let listener = TcpListener::bind(ports.format_address(5)).await.unwrap();
    let answer_as_format_6 = async {
        loop {
            let (mut stream, _) = listener.accept().await.unwrap();
            stream.write_all(b"tiermem\n\0\0\0\x06\x06node-2\0\0\0\x05").await.unwrap();
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    };
    let check_fixtures = async {
        for format_version in [3, 5, 6] {
            let root = directory.path().join(format_version.to_string());
            fs::create_dir(&root).unwrap();
            run_tar(&root, &get_fixture_path(format_version), &["--extract"]);
            let path = root.join("node-1");
            fs::write(path.join("peers"), [1, 5].map(|i| ports.format_address(i)).join("\n"))
                .unwrap();
            // Only the index tells cluster version 6 from 7, and opening it removes unused files.
            let read_files = || {
                let mut paths = list_files(&path);
                paths.retain(|file| format_version < 6 || !file.starts_with(path.join("index")));
                paths.sort();
                Vec::from_iter(paths.into_iter().map(|path| (fs::read(&path).unwrap(), path)))
            };
            let initial_files = read_files();
            let mut command =
                create_command(&["node", "run", "--name=node-1", "--data-dir=node-1"]);
            command.args([
                "--listen",
                &ports.format_address(0),
                "--archive",
                &ports.format_address(3),
            ]);
            command.current_dir(&root);
            let output = run_command(command, b"").await;
            assert_eq!(output.status.code(), Some(1));
            let parts = ["node-2 has peer protocol version 6", "stop all nodes"];
            assert_contains(&String::from_utf8_lossy(&output.stderr), &parts);
            assert!(read_files() == initial_files, "format_version={format_version}");
        }
    };
    tokio::select! { () = answer_as_format_6 => {}, () = check_fixtures => {} }
}
