//! Roles, revocation, and tokens without a control group.

use std::time::Duration;

use futures::{StreamExt, stream};
use tiermem_client::ErrorKind::{InvalidArgument, PermissionDenied, Unavailable};
use tiermem_client::api::access_client::AccessClient;
use tiermem_client::api::admin_client::AdminClient;
use tiermem_client::api::memory_client::MemoryClient;
use tiermem_client::api::pipeline_client::PipelineClient;
use tiermem_client::{ClientCredentials, Put, Token, api};
use tiermem_proto::{GroupKey, KeyRange};
use tiermem_security::{Credentials, Secret};
use tokio::sync::oneshot;
use tonic::Code;

use super::{SecureCluster, create_request, expect_error};
use crate::support::{assert_contains, generate_data};

/// Asserts that each of the methods of `stub` refuses `token`.
macro_rules! expect_denials {
    ($stub:expr, $token:expr, $message:expr, [$($method:ident),*]) => {$(
        let status = $stub.$method(create_request($token, &[], $message)).await.err();
        let code = status.map(|status| status.code());
        assert_eq!(code, Some(Code::PermissionDenied), stringify!($method));
    )*};
}

#[tokio::test]
async fn every_method_checks_the_token_and_its_role() {
    let secure = SecureCluster::start().await;
    let token = secure.create_tenant("a").await;
    secure.create_tenant("b").await;
    let secret = Secret::from(token.expose().rsplit('.').next().unwrap().to_owned());
    let invalid_tokens = [
        Token::new(Some("a"), 1, &Secret::generate()),
        Token::new(Some("b"), 1, &secret),
        Token::new(Some("b"), 2, &secret),
        Token::new(None, 1, &secret),
        Token::new(None, 0, &secret),
    ];
    let channel = secure.open_channel(0).await;
    let invalid_tokens = invalid_tokens.iter().map(Some).chain([None]);
    for token in invalid_tokens.clone() {
        let mut memory = MemoryClient::new(channel.clone());
        expect_denials!(
            memory,
            token,
            Default::default(),
            [
                commit,
                read,
                read_stream,
                stat,
                r#move,
                explain,
                prefetch,
                set_overrides,
                get_overrides,
                export_group,
                list_groups,
                list_namespaces,
                delete_namespace,
                get_routing
            ]
        );
        expect_denials!(memory, token, stream::empty(), [commit_stream]);
        expect_denials!(PipelineClient::new(channel.clone()), token, stream::empty(), [run]);
        expect_error(secure.connect(token).group("n", "g").stat().await, PermissionDenied);
        let commit = secure.connect(token).group("n", "g").commit().put("state", "").await;
        expect_error(commit, PermissionDenied);
    }
    for token in invalid_tokens.chain([Some(&token)]) {
        expect_denials!(
            AdminClient::new(channel.clone()),
            token,
            Default::default(),
            [
                init,
                get_status,
                get_node_status,
                set_time_scale,
                declare_lost,
                drain,
                plan_stop,
                split_shard
            ]
        );
        expect_denials!(
            AccessClient::new(channel.clone()),
            token,
            Default::default(),
            [put_tenant, delete_tenant, list_tenants, create_token, revoke_token, list_tokens]
        );
    }

    // The refusal precedes the decoder, which would report the size of this message.
    let oversized = api::CommitRequest { namespace: "n".repeat(80 << 20), ..Default::default() };
    expect_denials!(MemoryClient::new(channel), None, oversized, [commit]);

    let admin = &secure.cluster.client;
    let request = api::CreateTokenRequest { admin: true, ..Default::default() };
    let token = admin.create_token(request).await.unwrap();
    let second_admin = secure.connect(Some(&token));
    second_admin.get_status().await.unwrap();
    admin.revoke_token(token.get_parts().id).await.unwrap();
    expect_error(second_admin.get_status().await, PermissionDenied);
    expect_error(admin.create_token(Default::default()).await, InvalidArgument);
}

#[tokio::test]
async fn client_without_the_right_ca_reaches_no_node() {
    let secure = SecureCluster::start().await;
    let other_directory = tempfile::tempdir().unwrap();
    let other = Credentials::generate(other_directory.path()).unwrap();
    let other_certificate = Some(other.get_trust_store().clone());
    let untrusted = "no node has a certificate that this client trusts";
    for (ca_certificate, timeout, expected) in [
        (None, Duration::from_secs(3), "timeout"),
        (other_certificate, Duration::from_secs(60), untrusted),
    ] {
        let token = secure.credentials.get_admin_token().cloned();
        let client = secure.connect_with(ClientCredentials { token, ca_certificate });
        let result = client.with_timeout(timeout).get_routing().await;
        assert_contains(&expect_error(result, Unavailable), &[expected, "TIERMEM_CA_CERTIFICATE"]);
    }
}

#[tokio::test]
async fn revocation_ends_open_streams_and_survives_a_power_cut() {
    let mut secure = SecureCluster::start().await;
    let (revoked, kept) = (secure.create_tenant("a").await, secure.create_tenant("a").await);
    let group = secure.connect(Some(&revoked)).group("n", "g");
    // The value exceeds what the windows of HTTP/2 hold.
    group.commit().put("large", generate_data(1, 40 << 20)).await.unwrap();
    // These calls open the pipeline.
    group.commit().put("state", "first").await.unwrap();
    group.get("state").await.unwrap();
    let download = group.download("large").await.unwrap().unwrap();
    let ((started, has_started), (resume, may_resume)) = (oneshot::channel(), oneshot::channel());
    let first_chunks = stream::iter([Ok(generate_data(2, 2 << 20))]);
    let chunks = first_chunks.chain(stream::once(async {
        started.send(()).unwrap();
        may_resume.await.unwrap();
        Ok(generate_data(3, 1 << 20))
    }));
    let upload = tokio::spawn(group.commit().put_with("late", Put::from_stream(chunks)).send());
    has_started.await.unwrap();

    secure.cluster.client.revoke_token(revoked.get_parts().id).await.unwrap();
    // The upload has already failed if one of its first parts arrived after the revocation.
    let _ = resume.send(());
    assert_contains(&upload.await.unwrap().unwrap_err().message, &["revoked"]);
    let error = download.write_to(tokio::io::sink()).await.unwrap_err();
    assert_contains(&error.to_string(), &["revoked"]);
    expect_error(group.commit().put("state", "second").await, PermissionDenied);
    expect_error(group.get("state").await, PermissionDenied);

    secure.cluster.kill_all();
    for index in 0..secure.cluster.nodes().len() {
        secure.cluster.node_mut(index).restart().await.unwrap();
        if index == 0 {
            // Without any other node, the decision comes from the disk of this one.
            let mut memory = MemoryClient::new(secure.open_channel(0).await);
            expect_denials!(memory, Some(&revoked), Default::default(), [get_routing]);
        }
    }
    secure.cluster.launch_healthy().await;
    expect_error(group.get("state").await, PermissionDenied);
    let group = secure.connect(Some(&kept)).group("n", "g");
    assert_eq!(group.get("state").await.unwrap().unwrap(), "first");
    assert_eq!(group.get("late").await.unwrap(), None);
}

#[tokio::test]
async fn node_that_missed_a_revocation_forwards_no_call_of_that_token() {
    let mut secure = SecureCluster::start().await;
    let token = secure.create_tenant("a").await;
    let admin = secure.cluster.client.with_tenant("a").unwrap();
    let group = admin.group("n", "g");
    group.commit().put("state", "first").await.unwrap();
    let mut memory = MemoryClient::new(secure.open_channel(0).await);
    let address = api::StatRequest { namespace: "n".into(), group: "g".into() };
    let create_call = |token, entries| create_request(token, entries, address.clone());
    memory.stat(create_call(Some(&token), &[])).await.unwrap();

    secure.cluster.node_mut(0).pause().unwrap();
    // If the paused node led the shard, this replaces it.
    group.commit().put("state", "second").await.unwrap();
    admin.revoke_token(token.get_parts().id).await.unwrap();
    let resume = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        secure.cluster.node_mut(0).resume().unwrap();
    };
    let (result, ()) = tokio::join!(memory.stat(create_call(Some(&token), &[])), resume);
    assert_contains(result.unwrap_err().message(), &["revoked"]);

    // The check at the leader, which the race above may not reach.
    let id = token.get_parts().id.to_string();
    let entries = [(tiermem_proto::FORWARDED_TOKEN_METADATA_KEY, id.as_str())];
    let call = create_call(secure.credentials.get_admin_token(), &entries);
    assert_contains(memory.stat(call).await.unwrap_err().message(), &["revoked"]);
}

#[tokio::test]
async fn tokens_work_while_the_control_group_is_down() {
    let mut secure = SecureCluster::start_with(|options| options.node_count = Some(8)).await;
    let admin = secure.cluster.client.clone();
    let (token, revoked) = (secure.create_tenant("a").await, secure.create_tenant("a").await);
    admin.revoke_token(revoked.get_parts().id).await.unwrap();
    let quota =
        api::PutTenantRequest { name: "a".into(), max_bytes: Some(1000), ..Default::default() };
    admin.put_tenant(quota.clone()).await.unwrap();

    let (status, routing) = (admin.get_status().await.unwrap(), admin.get_routing().await.unwrap());
    let is_control_member = |node: &&api::NodeStatus| node.replicas.iter().any(|r| r.shard_id == 0);
    let killed: Vec<_> = status.nodes.iter().filter(is_control_member).take(3).collect();
    let count_killed = |shard: &&api::routing::Shard| {
        killed.iter().filter(|node| shard.replica_ids.contains(&node.node_id)).count()
    };
    let shard = routing.shards.iter().min_by_key(count_killed).unwrap();
    let range = KeyRange { start: shard.start_key.clone(), end: shard.end_key.clone() };
    let mut namespaces = (0u32..).map(|number| number.to_string());
    let namespace =
        namespaces.find(|name| range.contains(GroupKey::new("a", name, "g").as_bytes()));
    for node in killed {
        let index = secure.cluster.nodes().iter().position(|process| process.name() == node.name);
        secure.cluster.node_mut(index.unwrap()).kill();
    }

    assert!(admin.with_timeout(Duration::from_secs(3)).put_tenant(quota).await.is_err());
    let namespace = namespace.unwrap();
    let group = secure.connect(Some(&token)).group(&namespace, "g");
    group.commit().put("state", "value").await.unwrap();
    assert_eq!(group.get("state").await.unwrap().unwrap(), "value");
    let result = secure.connect(Some(&revoked)).group(namespace, "g").get("state").await;
    expect_error(result, PermissionDenied);
}
