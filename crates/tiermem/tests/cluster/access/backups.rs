//! `backup` and `restore`, with the tenants, tokens and policy of the source.

use std::process::Output;

use bytesize::ByteSize;
use futures::TryStreamExt;
use tiermem_client::ErrorKind::PermissionDenied;
use tiermem_security::SERVER_NAME;
use tiermem_storage::pack::{Claim, PackStore, PrivateService, connect_private};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;

use super::{SecureCluster, expect_error};
use crate::support::command::{expect_failure, expect_success, run_command};
use crate::support::workload::{commit_turns, create_agents, run_under_load, verify_all};
use crate::support::{assert_contains, wait_until};

async fn run_admin_command(secure: &SecureCluster, arguments: &[&str]) -> Output {
    let mut command = secure.cluster.create_command_line().create_command(arguments);
    command.env("TIERMEM_CREDENTIALS", secure.get_directory());
    run_command(command, b"").await
}

async fn get_text(secure: &SecureCluster, arguments: &[&str]) -> String {
    String::from_utf8(expect_success(run_admin_command(secure, arguments).await)).unwrap()
}

#[tokio::test]
async fn restore_on_empty_nodes_brings_back_data_tenants_and_policy() {
    let mut secure = SecureCluster::start_with(|options| options.shard_count = 3).await;
    let admin = secure.cluster.client.clone();
    assert_contains(&get_text(&secure, &["status"]).await, &["none yet for 3 shards"]);
    expect_failure(run_admin_command(&secure, &["restore"]).await, &["already belongs"]);
    let (kept_token, old_token) =
        (secure.create_tenant("kept").await, secure.create_tenant("reused").await);
    secure.connect(Some(&old_token)).group("n", "g").commit().put("state", "secret").await.unwrap();
    get_text(&secure, &["policy", "set", "policy.recall_window=90d"]).await;
    let agents = create_agents(&secure.connect(Some(&kept_token)), 6).await;
    run_under_load(&agents, async { drop(get_text(&secure, &["backup"]).await) }).await;
    assert_eq!(get_text(&secure, &["backup"]).await, "backed up\n");

    // Only the cluster map is backed up after these changes, so the shards have the deleted tenant.
    admin.delete_tenant_recursively("reused").await.unwrap();
    let new_token = secure.create_tenant("reused").await;
    let has_map_backup =
        async || !admin.get_status().await.unwrap().backups.unwrap().is_map_outdated;
    wait_until("the map is backed up", has_map_backup, |has_backup| *has_backup).await;

    let cluster_id = admin.get_status().await.unwrap().cluster_id;
    (0..5).for_each(|index| secure.cluster.node_mut(index).erase().unwrap());
    secure.cluster.launch().await.unwrap();
    secure.cluster.add_node(Default::default()).await.unwrap();
    let client = secure.connect(Some(&kept_token)).with_timeout(std::time::Duration::from_secs(3));
    assert_contains(&client.get_node_status().await.unwrap_err().message, &["admin.token"]);
    let early = run_admin_command(&secure, &["restore", "--at", "2020-01-01T00:00:00Z"]).await;
    expect_failure(early, &["no backup from before"]);
    assert_eq!(get_text(&secure, &["restore"]).await.trim(), cluster_id);

    verify_all(&agents).await;
    commit_turns(&agents, 2).await;
    verify_all(&agents).await;
    expect_error(
        secure.connect(Some(&old_token)).group("n", "g").get("state").await,
        PermissionDenied,
    );
    assert_eq!(
        secure.connect(Some(&new_token)).list_all_namespaces().try_next().await.unwrap(),
        None
    );
    assert_eq!(admin.get_policy().await.unwrap().values["policy.recall_window"], "90days");
    get_text(&secure, &["backup"]).await;
    let status = secure.cluster.wait_until_healthy().await.unwrap();
    assert!(!status.warnings.concat().contains("claim"), "{:?}", status.warnings);
    assert_eq!(status.nodes.len(), 6);
}

#[tokio::test]
async fn restore_refuses_a_source_address_that_fails_the_handshake() {
    let mut secure = SecureCluster::start_with(|options| {
        (options.node_count, options.shard_count) = (Some(6), 1);
        options.config.get_or_insert_default().archive.emulator.capacity = ByteSize::mib(1);
    })
    .await;
    get_text(&secure, &["backup"]).await;
    (0..6).for_each(|index| secure.cluster.node_mut(index).erase().unwrap());
    secure.cluster.launch().await.unwrap();
    secure.cluster.node_mut(5).erase().unwrap();
    let address = secure.cluster.node(5).peer_address();
    let listener = TcpListener::bind(address).await.unwrap();
    tokio::spawn(async move {
        let mut streams = Vec::new();
        while let Ok((mut stream, _)) = listener.accept().await {
            // The handshake of a node without credentials.
            let _ = stream.write_all(b"tiermem\n").await;
            streams.push(stream);
        }
    });
    let endpoints = secure.cluster.endpoints()[..5].join(",");
    let output = run_admin_command(&secure, &["restore", "--endpoints", &endpoints]).await;
    expect_failure(output, &["may run with other credentials"]);

    let (key_id, secret) = secure.credentials.derive_archive_keys();
    let service = PrivateService {
        host: None,
        address: secure.cluster.archive().unwrap().endpoint().parse().unwrap(),
        server_name: SERVER_NAME,
        tls_config: secure.credentials.get_trust_store().create_client_config(),
        key_id,
        secret_key: secret.expose(),
    };
    let store = connect_private("s3://tiermem", service).unwrap();
    let cluster_ids = PackStore::new(store.clone(), Default::default()).list_cluster_ids().await;
    let packs = PackStore::new(store.clone(), cluster_ids.unwrap()[0]);
    let claim_ids = packs.list_claims().await.unwrap();
    let arguments = ["restore", "--accept-data-loss", "--endpoints", &endpoints];
    for id in &claim_ids {
        packs.write_empty_claim(*id).await.unwrap();
    }
    expect_failure(run_admin_command(&secure, &arguments).await, &["other credentials"]);

    // A running source cannot replace its claim in a full archive.
    for id in &claim_ids {
        packs.write_claim(*id, Claim { write_time_us: 1, ..Claim::default() }).await.unwrap();
    }
    let put_filler = async |index: u32, size: usize| {
        let path = format!("filler-{index}").into();
        store.put_opts(&path, vec![0; size].into(), Default::default()).await
    };
    for exponent in (0..20).rev() {
        let _ = put_filler(exponent, 1 << exponent).await;
    }
    assert!(put_filler(20, 1).await.is_err(), "the archive is not full");
    expect_failure(run_admin_command(&secure, &arguments).await, &["other credentials"]);
    store
        .delete_stream(Box::pin(futures::stream::iter([Ok("filler-19".into())])))
        .try_collect::<Vec<_>>()
        .await
        .unwrap();
    get_text(&secure, &arguments).await;
}
