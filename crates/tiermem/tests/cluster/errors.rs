//! Invalid options and environments.

use std::net::TcpListener;

use crate::support::command::{create_command, expect_failure, run_command};
use crate::support::{PortRange, acquire_cluster_permit};

#[tokio::test]
async fn invalid_options_fail_before_anything_is_created() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("bad.toml"), "[dram]\ncapacty = 1").unwrap();
    let ports = PortRange::reserve(5);
    let (base_port, address) = (ports.base_port.to_string(), ports.format_address(0));
    let up = ["up", "--data-dir=data", "--base-port", &base_port];
    let node = ["node", "run", "--name=a", "--data-dir=data", "--listen"];
    let archive = ["archive", "run", "--data-dir=data", "--listen"];
    let cases: [(&[&str], &[&str], &[&str]); 8] = [
        (&up, &["--config=bad.toml"], &["bad.toml", "capacty"]),
        (&up, &["--config=absent.toml"], &["absent.toml"]),
        (&up, &["--nodes=4"], &["4", "at least 5"]),
        (&node, &[&address, "--config=bad.toml"], &["bad.toml", "capacty"]),
        (&archive, &[&address, "--config=bad.toml"], &["bad.toml", "capacty"]),
        (&node, &["0.0.0.0:0"], &["0.0.0.0", "--credentials"]),
        (&archive, &["0.0.0.0:0"], &["0.0.0.0", "--credentials"]),
        (&node, &["7400"], &["7400", "HOST:PORT"]),
    ];
    for (prefix, arguments, expected_parts) in cases {
        let mut command = create_command(&[prefix, arguments].concat());
        command.current_dir(&directory);
        expect_failure(run_command(command, b"").await, expected_parts);
        assert!(!directory.path().join("data").exists(), "arguments: {arguments:?}");
    }
}

#[tokio::test]
async fn busy_port_is_named() {
    let _permit = acquire_cluster_permit().await;
    // The ports of the archive, of the API of node-2, and of the peers and HTTP of node-3.
    for offset in [3, 4, 9, 10] {
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve(5));
        let address = ports.format_address(offset);
        let _listener = TcpListener::bind(&address).unwrap();
        let mut command = create_command(&["up", "--base-port", &ports.base_port.to_string()]);
        command.arg("--data-dir").arg(directory.path());
        expect_failure(run_command(command, b"").await, &[&address, "in use"]);
        assert!(!directory.path().join("cluster.json").exists());
    }
}

#[tokio::test]
async fn unreachable_cluster_is_named() {
    let ports = PortRange::reserve(1);
    let endpoint = ports.format_address(0);
    let cases: [&[&str]; 4] =
        [&["status"], &["ls"], &["put", "a/b/c", "--value=x"], &["move", "a/b", "dram"]];
    for arguments in cases {
        let mut command = create_command(arguments);
        command.args(["--endpoints", &endpoint, "--timeout=500ms"]);
        expect_failure(run_command(command, b"").await, &[&endpoint]);
    }
}
