//! Opens the data directories that released versions wrote. `docs/internals/formats.md` has the
//! rules.
//!
//! A fixture is the directory of a local cluster, with its credentials and `expected.json`. Its
//! configuration stops the aging clock and never expires a request ID, and its TTLs last a century,
//! so its age has no effect.

mod addresses;
mod conversion;
mod expected;
mod exports;
mod generator;
mod interruptions;

use std::path::{Path, PathBuf};
use std::process::Command;

use tiermem_client::{Client, ClientCredentials, ClientOptions, ErrorKind, Tier, Token};
use tiermem_launcher::{ClusterOptions, MIN_NODE_COUNT};
use tiermem_security::Credentials;

use self::addresses::Addresses;
use self::expected::{Expected, ExpectedGroup};
use crate::support::command::expect_failure;
use crate::support::workload::{Agent, commit_turns, verify_all};
use crate::support::{TIMEOUT, TestCluster, wait_until};

const CREDENTIALS_DIRECTORY: &str = "credentials";
const EXPECTED_FILE: &str = "expected.json";

fn get_fixture_path(format_version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("tests/fixtures/format-{format_version}.tar.gz"))
}

fn run_tar(directory: &Path, fixture_path: &Path, arguments: &[&str]) {
    let mut command = Command::new("tar");
    command.current_dir(directory).arg("--gzip").arg("--file").arg(fixture_path).args(arguments);
    assert!(command.status().unwrap().success(), "{command:?} failed");
}

fn update_layout(directory: &Path, update: impl FnOnce(&mut serde_json::Value)) {
    let path = directory.join("layout.json");
    let mut layout = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    update(&mut layout);
    std::fs::write(path, layout.to_string()).unwrap();
}

fn configure_directory(options: &mut ClusterOptions, directory: &Path, addresses: &Addresses) {
    options.data_directory = Some(directory.into());
    options.credentials_directory = Some(directory.join(CREDENTIALS_DIRECTORY));
    addresses.configure(options);
}

async fn start_cluster(
    directory: &Path,
    addresses: &Addresses,
    configure: impl FnOnce(&mut ClusterOptions),
) -> TestCluster {
    TestCluster::start_with_options(|options| {
        configure_directory(options, directory, addresses);
        configure(options);
    })
    .await
}

fn create_token_client(cluster: &TestCluster, token: &str) -> Client {
    let directory = cluster.data_directory().join(CREDENTIALS_DIRECTORY);
    let admin_credentials =
        Credentials::load(&directory).unwrap().derive_admin_client_credentials();
    let token = Some(Token::parse(token, EXPECTED_FILE).unwrap());
    let credentials = Some(ClientCredentials { token, ..admin_credentials });
    let options = ClientOptions { timeout: TIMEOUT, credentials, ..Default::default() };
    Client::new(&cluster.endpoints().join(","), options).unwrap()
}

async fn verify_cluster(cluster: &TestCluster, expected: &Expected, cluster_version: u32) {
    let status = cluster.client.get_status().await.unwrap();
    assert_eq!(status.cluster_id, expected.cluster_id);
    assert_eq!(status.shard_count, expected.shard_count);
    assert_eq!(cluster.client.get_versions().await.unwrap().active_version, cluster_version);
    expected.default_tenant.verify(&cluster.client).await;
    expected.named_tenant.verify(&create_token_client(cluster, &expected.token)).await;
    let tenants = cluster.client.list_tenants().await.unwrap();
    let tenant = tenants.iter().find(|tenant| tenant.name == expected.tenant_name).unwrap();
    assert_eq!((tenant.max_bytes, tenant.max_requests_per_second), expected.quotas);
    let group = create_token_client(cluster, &expected.revoked_token).group("any", "any");
    assert_eq!(group.stat().await.unwrap_err().kind(), ErrorKind::PermissionDenied);
    for node in cluster.nodes() {
        // Such a node would have its state from its peers instead of from the fixture.
        let is_quarantined = node.data_directory().join("quarantine").exists();
        assert!(!is_quarantined, "{} has discarded its index and log", node.name());
        // An earlier release refuses the directory because of this line.
        let identity = std::fs::read_to_string(node.data_directory().join("identity")).unwrap();
        assert!(identity.starts_with("format_version=6 "), "{identity:?}");
    }
}

/// Retries a stored commit, extends every group, and moves one group of each state.
async fn modify_groups(client: &Client, expected: &mut Expected) {
    for (namespace, expected_namespace) in &mut expected.default_tenant.namespaces {
        for (name, expected_group) in &mut expected_namespace.groups {
            let group = client.group(namespace, name);
            expected_group.verify_retry(&group).await;
            let has_storage_state = expected_group.storage.take().is_some();
            expected_group.append(&group, "trace", vec!["a new record".into()]).await;
            if has_storage_state {
                for tier in [Tier::Archive, Tier::Nvme] {
                    group.move_to(tier).await.unwrap();
                    expected_group.verify(&group).await;
                }
            }
        }
    }
}

/// Waits until the range deletions of the fixture are collected.
async fn wait_for_collection(client: &Client, expected: &Expected) {
    for (namespace, expected_namespace) in &expected.default_tenant.namespaces {
        for (name, ExpectedGroup { objects, .. }) in &expected_namespace.groups {
            let count_objects =
                async || client.group(namespace, name).stat().await.unwrap().object_count;
            let condition = format!("{namespace}/{name} has {} objects", objects.len());
            wait_until(&condition, count_objects, |count| *count == objects.len() as u64).await;
        }
    }
}

/// Extracts a fixture into `directory`.
fn extract_fixture(format_version: u32, directory: &Path) -> (Expected, Addresses) {
    run_tar(directory, &get_fixture_path(format_version), &["--extract"]);
    let expected_json = std::fs::read(directory.join(EXPECTED_FILE)).unwrap();
    (serde_json::from_slice(&expected_json).unwrap(), Addresses::rewrite_layout(directory))
}

/// Extracts a fixture, runs `prepare` on its directory, and then checks its cluster at versions 7 and 8.
async fn verify_fixture(format_version: u32, prepare: impl AsyncFnOnce(&Path, &Addresses)) {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (mut expected, addresses) = extract_fixture(format_version, directory);
    prepare(directory, &addresses).await;
    // Without a configuration, the launcher reads the stored one.
    let mut cluster = start_cluster(directory, &addresses, |options| options.config = None).await;
    assert_eq!(cluster.nodes().len(), MIN_NODE_COUNT);
    verify_cluster(&cluster, &expected, 7).await;
    wait_for_collection(&cluster.client, &expected).await;

    for cluster_version in [7, 8] {
        if cluster_version == 8 {
            cluster.client.finalize_upgrade().await.unwrap();
            wait_for_version(&cluster.client, cluster_version).await;
        }
        modify_groups(&cluster.client, &mut expected).await;
        cluster.kill_all();
        cluster.launch_healthy().await;
        verify_cluster(&cluster, &expected, cluster_version).await;
    }
    let agents = Agent::create_all(&cluster.client, 8);
    commit_turns(&agents, 2).await;
    verify_all(&agents).await;
}

/// Waits until all replicas on the running nodes have applied `cluster_version`.
async fn wait_for_version(client: &Client, cluster_version: u32) {
    let list_versions = async || {
        let nodes = client.get_versions().await.unwrap().nodes.into_iter();
        Vec::from_iter(nodes.filter(|node| node.reachable).map(|node| node.applied_version))
    };
    let condition = format!("all nodes have applied cluster version {cluster_version}");
    wait_until(&condition, list_versions, |all| all.iter().all(|v| *v == cluster_version)).await;
}

#[tokio::test]
async fn format_3_fixture_is_readable_and_writable() {
    verify_fixture(3, async |_, _| {}).await;
}

#[tokio::test]
async fn format_4_fixture_is_readable_and_writable() {
    verify_fixture(4, async |_, _| {}).await;
}

#[tokio::test]
async fn cluster_version_5_fixture_is_readable_and_writable() {
    verify_fixture(5, async |_, _| {}).await;
}

#[tokio::test]
async fn cluster_version_6_fixture_is_readable_and_writable() {
    verify_fixture(6, async |_, _| {}).await;
}

#[tokio::test]
async fn cluster_version_7_fixture_is_readable_and_writable() {
    verify_fixture(7, async |_, _| {}).await;
}

#[tokio::test]
async fn upgrade_commands_report_versions_and_need_every_node() {
    let mut cluster = TestCluster::start().await;
    let command_line = cluster.create_command_line();
    assert_eq!(
        command_line.get_text(&["upgrade", "finalize"]).await,
        "cluster version 8 is active\n"
    );
    cluster.node_mut(4).kill();
    let versions = command_line.get_json(&["upgrade", "status"]).await;
    assert_eq!(versions["nodes"][0]["applied_version"], 8);
    assert_eq!(versions["nodes"][4]["reachable"], false);
    assert!(command_line.get_text(&["upgrade", "status"]).await.contains("unreachable"));
    let output = command_line.run(&["upgrade", "finalize"], b"").await;
    expect_failure(output, &["node \"node-5\" does not answer"]);
}

#[tokio::test]
#[ignore = "writes tests/fixtures/format-7.tar.gz"]
async fn generate_format_7_fixture() {
    generator::generate_fixture(7).await;
}
