//! Writes a fixture with the servers of a release.

use std::path::Path;
use std::time::Duration;

use tiermem_client::api::{
    CreateTokenRequest, PutTenantRequest, SetOverridesRequest, SplitShardRequest,
};
use tiermem_client::{Client, CommitBuilder, Group, Kind, Tier};
use tiermem_security::Credentials;

use super::addresses::Addresses;
use super::expected::{
    Expected, ExpectedGroup, ExpectedOverrides, ExpectedTenant, RetriedCommit, StorageState,
};
use super::{
    CREDENTIALS_DIRECTORY, EXPECTED_FILE, create_token_client, get_fixture_path, run_tar,
    start_cluster, verify_cluster,
};
use crate::support::files::find_files;
use crate::support::{TestCluster, wait_until};

const DAY: Duration = Duration::from_secs(86_400);
/// A TTL passes in real time, and a fixture must stay valid for every later release.
const CENTURY: Duration = DAY.saturating_mul(36_500);
const MAX_FIXTURE_BYTES: u64 = 2_000_000;
const TENANT_NAME: &str = "acme";
/// The collector removes about 1,000 objects with each Raft entry.
const DELETED_OBJECT_COUNT: u64 = 8000;
/// The nodes with lower indexes receive SIGKILL, which leaves no quorum.
const KILLED_NODE_COUNT: usize = 3;

/// Returns `size` compressible bytes, which differ for each `label` and in each 4 KiB.
fn generate_text(label: &str, size: usize) -> String {
    let blocks =
        (0..size.div_ceil(4096)).map(|index| format!("{:.<4096}", format!("{index} {label}")));
    blocks.collect::<String>()[..size].to_owned()
}

/// Writes objects of every kind. The trace fills one chunk row and has a tail.
async fn write_objects(group: &Group, expected: &mut ExpectedGroup) {
    let generate = |name: &str, size| {
        generate_text(&format!("{name} {} {}", group.namespace(), group.name()), size)
    };
    let values = [
        ("state", Kind::State, 9000),
        ("state", Kind::State, 100),
        ("empty", Kind::State, 0),
        ("vector", Kind::Vector, 3072),
        ("files/größe.bin", Kind::Blob, 20_000),
    ];
    for (name, kind, size) in values {
        expected.put(group, name, kind, generate(&size.to_string(), size)).await;
    }
    for offsets in [0..17, 17..19, 19..20] {
        let records = offsets.map(|offset| generate(&offset.to_string(), 40 * offset)).collect();
        expected.append(group, "trace", records).await;
    }
}

/// Writes a fresh, a warm and a cold group into `namespace`.
async fn write_storage_states(client: &Client, namespace: &str, tenant: &mut ExpectedTenant) {
    let states = [("fresh", DAY / 24), ("warm", DAY * 30), ("cold", DAY * 100)];
    for (state_index, (name, idle_time)) in states.into_iter().enumerate() {
        let group = client.group(namespace, name);
        let expected = tenant.get_group(&group);
        write_objects(&group, expected).await;
        // This value has two payloads.
        expected.put(&group, "large", Kind::Blob, generate_text(name, (1 << 20) + 5000)).await;
        expected.put(&group, "deleted", Kind::State, generate_text(name, 5000)).await;
        let commit = RetriedCommit::Delete { name: "deleted".into(), idle_time };
        expected.commit_with_id(client, &group, commit).await;
        expected.objects.remove("deleted");
        let routes: [&[Tier]; 3] = [&[], &[Tier::Archive, Tier::Nvme], &[Tier::Archive]];
        for tier in routes[state_index] {
            group.move_to(*tier).await.unwrap();
        }
        let storage = StorageState::fetch(&group).await;
        assert!(storage.state_bytes[state_index] > 1 << 20, "{name} has {storage:?}");
        expected.storage = Some(storage);
    }
}

/// Sets overrides on a namespace, a group and an object.
async fn write_overrides(client: &Client, tenant: &mut ExpectedTenant) {
    let group = client.group("overrides", "pinned");
    let set_overrides = async |names: [Option<&str>; 2], overrides: ExpectedOverrides| {
        let (namespace, message) = (group.namespace().into(), overrides.to_message());
        let ([group, object], target, ttl_us) =
            (names.map(|name| name.map(String::from)), message.target, message.ttl_us);
        let request =
            SetOverridesRequest { namespace, group, object, target, ttl_us, ..Default::default() };
        client.set_overrides(request).await.unwrap();
        overrides
    };
    let expected = tenant.get_group(&group);
    write_objects(&group, expected).await;
    let overrides =
        ExpectedOverrides { ttl: Some(CENTURY), ..ExpectedOverrides::pin_to(Tier::Nvme) };
    expected.overrides = set_overrides([Some(group.name()), None], overrides).await;
    for (name, tier) in [("state", Tier::Dram), ("files/größe.bin", Tier::Archive)] {
        expected.objects.get_mut(name).unwrap().overrides =
            set_overrides([Some(group.name()), Some(name)], ExpectedOverrides::pin_to(tier)).await;
    }
    let overrides =
        ExpectedOverrides { latency_us: Some(50_000), pin: None, ttl: Some(CENTURY * 2) };
    tenant.namespaces.get_mut(group.namespace()).unwrap().overrides =
        set_overrides([None, None], overrides).await;
}

/// Deletes a group and a namespace, and creates a group again after its deletion.
async fn write_deletions(client: &Client, namespace: &str, tenant: &mut ExpectedTenant) {
    let deleted_namespace = format!("{namespace}-deleted");
    let groups = [(namespace, "deleted"), (&deleted_namespace, "any"), (namespace, "recreated")]
        .map(|(namespace, name)| client.group(namespace, name));
    for group in &groups {
        write_objects(group, &mut ExpectedGroup::default()).await;
    }
    groups[0].delete().await.unwrap();
    client.delete_namespace(deleted_namespace.as_str()).await.unwrap();
    groups[2].delete().await.unwrap();
    tenant.get_group(&groups[2]).put(&groups[2], "new", Kind::State, "value".into()).await;
    let addresses = groups[..2].iter().map(|group| (group.namespace().into(), group.name().into()));
    tenant.deleted_groups.extend(addresses);
}

/// Splits `namespace` between its cold and its warm group.
async fn split_namespace(client: &Client, namespace: &str) {
    let (namespace, group) = (namespace.into(), "fresh".into());
    client.split_shard(SplitShardRequest { namespace, group, ..Default::default() }).await.unwrap();
    let count_splits = async || client.get_status().await.unwrap().pending_split_count;
    wait_until("the split is in the map", count_splits, |count| *count == 0).await;
}

/// Writes the state that a clean stop then flushes to the index.
async fn write_first_part(cluster: &TestCluster) -> Expected {
    let client = &cluster.client;
    let mut default_tenant = ExpectedTenant::default();
    write_storage_states(client, "flushed", &mut default_tenant).await;
    write_deletions(client, "flushed", &mut default_tenant).await;
    write_overrides(client, &mut default_tenant).await;
    split_namespace(client, "flushed").await;

    let quotas @ (max_bytes, max_requests_per_second) = (Some(1 << 30), Some(100_000));
    let name = TENANT_NAME.to_owned();
    let request = PutTenantRequest { name, create: true, max_bytes, max_requests_per_second };
    client.put_tenant(request).await.unwrap();
    let request = CreateTokenRequest { tenant: TENANT_NAME.into(), ..Default::default() };
    let token = client.create_token(request.clone()).await.unwrap();
    let revoked_token = client.create_token(request).await.unwrap();
    client.revoke_token(revoked_token.get_parts().id).await.unwrap();
    // The default tenant has a group with the same address.
    let group = create_token_client(cluster, token.expose()).group("flushed", "fresh");
    let mut named_tenant = ExpectedTenant::default();
    named_tenant.get_group(&group).put(&group, "state", Kind::State, TENANT_NAME.into()).await;

    let status = client.get_status().await.unwrap();
    Expected {
        cluster_id: status.cluster_id,
        shard_count: status.shard_count,
        default_tenant,
        named_tenant,
        tenant_name: TENANT_NAME.into(),
        quotas,
        token: token.expose().into(),
        revoked_token: revoked_token.expose().into(),
    }
}

/// Stops the cluster while a range deletion is pending and the latest entries are only in the log.
async fn stop_during_range_deletion(cluster: &mut TestCluster, tenant: &mut ExpectedTenant) {
    let group = cluster.client.group("unflushed", "range");
    let expected = tenant.get_group(&group);
    let put = |commit: CommitBuilder, index| commit.put(format!("draft/{index}"), "");
    expected.commit((0..DELETED_OBJECT_COUNT).fold(group.commit(), put)).await;
    write_objects(&group, expected).await;
    expected
        .commit_with_id(&cluster.client, &group, RetriedCommit::DeletePrefix("draft/".into()))
        .await;
    let object_count = group.stat().await.unwrap().object_count;
    for index in 0..KILLED_NODE_COUNT {
        cluster.node_mut(index).pause().unwrap();
    }
    assert!(object_count > DELETED_OBJECT_COUNT / 2, "only {object_count} objects are pending");
    for index in 0..KILLED_NODE_COUNT {
        cluster.node_mut(index).kill();
    }
    cluster.stop().await;
}

/// Compresses `directory`, without the files that contain its path.
fn write_fixture(directory: &Path, format_version: u32) {
    std::fs::remove_dir_all(directory.join("logs")).unwrap();
    super::update_layout(directory, |layout| {
        layout["credentials_directory"] = serde_json::Value::Null
    });
    let files_with_path = find_files(directory, directory.as_os_str().as_encoded_bytes());
    assert!(files_with_path.is_empty(), "{files_with_path:?} contain {directory:?}");
    let path = get_fixture_path(format_version);
    assert!(!path.exists(), "{path:?} exists, and a released fixture must not change");
    let arguments = ["--create", "--sparse", "--sort=name", "--owner=:0", "--group=:0", "."];
    run_tar(directory, &path, &arguments);
    let size = std::fs::metadata(&path).unwrap().len();
    assert!(size < MAX_FIXTURE_BYTES, "{path:?} has {size} bytes, expected < {MAX_FIXTURE_BYTES}");
}

/// Writes the fixture of `format_version`, which must be the newest cluster version of the binary at
/// the path `TIERMEM_RELEASE_BINARY`.
pub async fn generate_fixture(format_version: u32) {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    Credentials::generate(&directory.join(CREDENTIALS_DIRECTORY)).unwrap();
    let addresses = Addresses::bind_proxies().await;
    let mut cluster = start_cluster(directory, &addresses, |options| {
        options.binary =
            std::env::var_os("TIERMEM_RELEASE_BINARY").expect("the variable is set").into();
        options.shard_count = 2;
        let config = options.config.as_mut().unwrap();
        config.policy.time_scale = 0.0;
        config.cluster.deduplication_window = DAY * 365 * 500;
    })
    .await;
    let mut expected = write_first_part(&cluster).await;
    cluster.stop().await;
    cluster.launch_healthy().await;
    write_storage_states(&cluster.client, "unflushed", &mut expected.default_tenant).await;
    verify_cluster(&cluster, &expected, format_version).await;
    write_deletions(&cluster.client, "unflushed", &mut expected.default_tenant).await;
    stop_during_range_deletion(&mut cluster, &mut expected.default_tenant).await;
    drop(cluster);
    std::fs::write(directory.join(EXPECTED_FILE), serde_json::to_vec(&expected).unwrap()).unwrap();
    write_fixture(directory, format_version);
}
