//! A cluster that is assembled from `archive run`, `node run` and `init`.

use std::os::unix::fs::PermissionsExt;

use futures::stream::{self, FuturesUnordered, StreamExt};
use rustix::process::Signal;
use tiermem_client::{Client, ClientOptions, api};
use tiermem_proto::api::memory_client::MemoryClient;
use tokio::net::TcpStream;
use tokio::process::Command;

use crate::support::command::{
    CommandLine, create_command, expect_failure, run_command, start_server, stop_child,
};
use crate::support::{
    BINARY, PortRange, TIMEOUT, TestCluster, acquire_cluster_permit, assert_contains, wait_until,
};

#[tokio::test]
async fn default_log_has_no_messages_of_the_storage_engines() {
    let mut cluster = TestCluster::start().await;
    cluster.node_mut(0).restart().await.unwrap();
    cluster.wait_until_healthy().await.unwrap();
    let log = std::fs::read_to_string(cluster.node_mut(0).log_path()).unwrap();
    // The nodes inherit RUST_LOG, which replaces the default filter.
    if std::env::var_os("RUST_LOG").is_none() {
        assert!(log.contains("INFO tiermem"), "{log}");
        assert!(!log.contains(" lsm_tree") && !log.contains(" raft_engine"), "{log}");
    }
}

#[tokio::test]
async fn node_refuses_a_dram_capacity_above_its_memory() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(1));
    std::fs::write(directory.path().join("a.toml"), "dram.capacity = '100 TB'").unwrap();
    let mut command =
        create_command(&["node", "run", "--name=a", "--data-dir=a", "--config=a.toml"]);
    command.args(["--listen", &ports.format_address(0)]).current_dir(&directory);
    expect_failure(run_command(command, b"").await, &["dram.capacity", "must be below"]);
}

#[tokio::test]
async fn init_creates_cluster_from_separate_servers() {
    let _permit = acquire_cluster_permit().await;
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(6));
    let archive_address = ports.format_address(3);
    let create_server = |arguments: &[&str], data_directory: &str, address: &str| {
        let mut command = create_command(arguments);
        command.args(["--data-dir", data_directory, "--listen", address, "--worker-threads=2"]);
        command.current_dir(&directory);
        command
    };
    let create_node = |name: &str, address: &str| {
        create_server(
            &["node", "run", "--name", name, "--archive", &archive_address],
            name,
            address,
        )
    };
    let archive = create_server(&["archive", "run"], "archive", &archive_address);
    let mut servers = vec![start_server(archive).await];
    let endpoints: Vec<_> = (0..5).map(|index| ports.format_address(4 * index)).collect();
    for (name, endpoint) in ["a", "b", "c", "d", "e"].into_iter().zip(&endpoints) {
        servers.push(start_server(create_node(name, endpoint)).await);
    }
    let duplicate = create_node("a", &ports.format_address(20));
    expect_failure(run_command(duplicate, b"").await, &["in use"]);

    let too_few = CommandLine { endpoints: endpoints[..4].join(",") };
    expect_failure(too_few.run(&["init"], b"").await, &["4 nodes", "at least 5"]);
    let cli = CommandLine { endpoints: endpoints.join(",") };
    let cluster_id = cli.get_text(&["init", "--shards=3"]).await;
    cli.get_text(&["put", "bela/trip/state", "--value=Lisbon"]).await;
    cli.get_text(&["move", "bela/trip", "archive"]).await;
    assert_eq!(cli.get_text(&["init"]).await, cluster_id);
    let mut other_node = start_server(create_node("other", &ports.format_address(20))).await;
    let mixed =
        CommandLine { endpoints: format!("{},{}", cli.endpoints, ports.format_address(20)) };
    expect_failure(mixed.run(&["init"], b"").await, &["already"]);
    other_node.kill().await.unwrap();
    assert_eq!(cli.get_json(&["status"]).await["cluster_id"], cluster_id.trim());
    assert_eq!(cli.get_text(&["get", "bela/trip/state"]).await, "Lisbon");
    for name in ["a/segments", "a/index", "a/log", "archive/buckets", "archive/staging"] {
        let mode = directory.path().join(name).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o777, 0o700, "{name}");
    }

    let config =
        format!("[archive]\nurl = 's3://tiermem/other'\nendpoint = 'http://{archive_address}'");
    std::fs::write(directory.path().join("other.toml"), config).unwrap();
    let expect_other_archive_error = async |name| {
        let arguments =
            ["node", "run", "--name", name, "--config=other.toml", "--join", &endpoints[1]];
        let command = create_server(&arguments, name, &ports.format_address(20));
        let expected = ["archive.url", "\"s3://tiermem/other\"", "\"s3://tiermem\""];
        let output = run_command(command, b"").await;
        assert_eq!(output.status.code(), Some(1));
        assert_contains(&String::from_utf8_lossy(&output.stderr), &expected);
    };
    expect_other_archive_error("f").await;
    let has_peers = async || directory.path().join("a/peers").exists();
    wait_until("node a has stored its peers", has_peers, |exists| *exists).await;
    for server in servers.iter_mut().rev() {
        assert!(stop_child(server, Signal::TERM).await.success());
    }
    expect_other_archive_error("a").await;
}

#[tokio::test]
async fn connections_above_the_descriptor_limit_stop_no_server() {
    const DESCRIPTOR_LIMIT: usize = 400;
    let _permit = acquire_cluster_permit().await;
    tiermem_launcher::raise_file_limit().unwrap();
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(5));
    let archive_address = ports.format_address(3);
    let start_limited_server = async |arguments: &[&str], name: &str, address: &str| {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$@\""), "sh", BINARY]);
        command.args(arguments).current_dir(&directory);
        command.args(["--data-dir", name, "--listen", address, "--worker-threads=2"]);
        start_server(command).await
    };
    let mut servers =
        vec![start_limited_server(&["archive", "run"], "archive", &archive_address).await];
    let endpoints: Vec<_> = (0..5).map(|index| ports.format_address(4 * index)).collect();
    for (name, endpoint) in ["a", "b", "c", "d", "e"].into_iter().zip(&endpoints) {
        let arguments = ["node", "run", "--name", name, "--archive", &archive_address];
        servers.push(start_limited_server(&arguments, name, endpoint).await);
    }
    let cli = CommandLine { endpoints: endpoints.join(",") };
    cli.get_text(&["init", "--shards=5"]).await;
    let options = ClientOptions { timeout: TIMEOUT, ..Default::default() };
    let append_record = async |client: &Client, index: usize| {
        let request = api::CommitRequest {
            namespace: format!("agent-{index}"),
            group: "group".into(),
            appends: vec![api::Append { name: "trace".into(), records: vec!["record".into()] }],
            ..Default::default()
        };
        client.commit(request).await.unwrap();
    };
    // The first node admits 100 client connections, so these clients evict each other.
    let clients: Vec<_> =
        (0..150).map(|_| Client::new(&endpoints[0], options.clone()).unwrap()).collect();
    for (index, client) in clients.iter().enumerate() {
        append_record(client, index).await;
    }
    // The gRPC, peer and HTTP ports of the first node, and the archive.
    let mut idle_sockets = Vec::new();
    for (port_offset, count) in
        [DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT, 30, DESCRIPTOR_LIMIT].into_iter().enumerate()
    {
        for _ in 0..count {
            let address = ports.format_address(port_offset as _);
            idle_sockets.push(TcpStream::connect(address).await.unwrap());
        }
    }
    for (index, client) in clients.iter().enumerate() {
        append_record(client, index).await;
    }
    cli.get_text(&["move", "agent-0/group", "archive"]).await;
    let status = String::from_utf8(cli.run(&["status"], b"").await.stdout).unwrap();
    assert_contains(&status, &["client connections have reached the limit of 100", "ulimit"]);
    drop((clients, idle_sockets));
    expect_refusal_at_the_call_limit(&endpoints[0]).await;
    assert!(servers.iter_mut().all(|server| server.try_wait().unwrap().is_none()));
}

/// Keeps calls in progress on 98 connections to `endpoint`, which admits 100 connections.
async fn expect_refusal_at_the_call_limit(endpoint: &str) {
    let connect_stub = async || MemoryClient::connect(format!("http://{endpoint}")).await.unwrap();
    let hold_call = async |_| loop {
        let status = connect_stub().await.commit_stream(stream::pending()).await.unwrap_err();
        // A status without detail means that the connection was evicted before its call began.
        if let Some(error) = tiermem_proto::Error::from_status(&status) {
            return (status.code(), error);
        }
    };
    let mut calls: FuturesUnordered<_> = (0..98).map(hold_call).collect();
    let (code, error) = tokio::time::timeout(TIMEOUT, calls.next()).await.unwrap().unwrap();
    assert_eq!((code, error.detail.retry_after_ms), (tonic::Code::Unavailable, 100));
    assert_contains(&error.message, &["limit of 93 client connections", "400 open files"]);
    let cli = CommandLine { endpoints: endpoint.into() };
    assert_contains(&cli.get_text(&["tenant", "list"]).await, &["default"]);
    drop(calls);
    assert_contains(&cli.get_text(&["ls", "agent-1/group"]).await, &["trace"]);
}
