//! The rights of signed tokens, and everything that ends them.

use std::time::Duration;

use futures::TryStreamExt;
use tiermem_client::ErrorKind::{InvalidArgument, LimitExceeded, PermissionDenied, QuotaExceeded};
use tiermem_client::api::memory_client::MemoryClient;
use tiermem_client::{Client, Result, Token, TokenRights, api};
use tokio::time::timeout;

use super::{SecureCluster, create_request, expect_error};
use crate::support::command::{expect_success, run_command};
use crate::support::{TIMEOUT, assert_contains, wait_until};

const HOUR: Duration = Duration::from_secs(3600);

fn create_rights(namespace: &str, read_namespaces: &[&str], read_only: bool) -> TokenRights {
    TokenRights {
        namespace: Some(namespace.to_owned()).filter(|name| name != "*"),
        read_namespaces: read_namespaces.iter().map(|name| name.to_string()).collect(),
        read_only,
    }
}

async fn sign_token(signer: &Client, namespace: &str) -> Token {
    signer.sign_token(create_rights(namespace, &["handbook"], false), HOUR).await.unwrap()
}

impl SecureCluster {
    /// Reads `namespace` with `token` through each node, all of which must agree.
    async fn is_accepted(&self, token: &Token, namespace: &str) -> bool {
        let mut results = Vec::new();
        for index in 0..5 {
            let request = api::StatRequest { namespace: namespace.into(), group: "g".into() };
            let mut stub = MemoryClient::new(self.open_channel(index).await);
            let stat = async || {
                let result = stub.stat(create_request(Some(token), &[], request.clone())).await;
                result.map(drop).map_err(|status| status.code())
            };
            let result = wait_until("the node answers", stat, |result| {
                *result != Err(tonic::Code::Unavailable)
            })
            .await;
            assert!(matches!(result, Ok(()) | Err(tonic::Code::PermissionDenied)), "{result:?}");
            results.push(result.is_ok());
        }
        assert!(results.iter().all(|result| *result == results[0]), "{results:?}");
        results[0]
    }
}

#[tokio::test]
async fn signed_token_has_no_right_that_its_signer_lacks() {
    let secure = SecureCluster::start().await;
    let owner = secure.connect(Some(&secure.create_tenant("acme").await));
    for namespace in ["bela", "bela2", "handbook"] {
        owner.group(namespace, "g").commit().put("a", "1").await.unwrap();
    }
    let bela = secure.connect(Some(&sign_token(&owner, "bela").await));
    let names: Vec<String> = bela.list_namespaces("").try_collect().await.unwrap();
    assert_eq!(names, ["bela", "handbook"]);
    expect_error(bela.list_tokens().await, PermissionDenied);
    expect_error(bela.revoke_signed_tokens("bela").await, PermissionDenied);
    expect_error(
        bela.with_tenant("default").unwrap().group("bela", "g").stat().await,
        PermissionDenied,
    );
    for (rights, expected) in [
        (create_rights("bela", &["handbook"], false), true),
        (create_rights("handbook", &["bela"], true), true),
        (create_rights("handbook", &[], false), false),
        (create_rights("bela", &["bela2"], true), false),
        (create_rights("bela2", &[], true), false),
        (create_rights("*", &[], true), false),
    ] {
        let result = bela.sign_token(rights.clone(), HOUR).await.map(drop).map_err(|e| e.kind());
        assert_eq!(result, if expected { Ok(()) } else { Err(PermissionDenied) }, "{rights:?}");
    }
    let reader = owner.sign_token(create_rights("*", &[], true), HOUR).await.unwrap();
    let reader = secure.connect(Some(&reader));
    assert_eq!(reader.group("bela2", "g").get("a").await.unwrap().unwrap(), "1");
    expect_error(
        reader.sign_token(create_rights("bela", &[], false), HOUR).await,
        PermissionDenied,
    );

    let long_name = "\u{1}".repeat(1024);
    for (rights, lifetime, expected_kind) in [
        (create_rights("", &[], false), HOUR, InvalidArgument),
        (create_rights("*", &["a"], false), HOUR, InvalidArgument),
        (create_rights("a", &[], false), Duration::ZERO, InvalidArgument),
        (create_rights("a", &[], false), 169 * HOUR, LimitExceeded),
        (create_rights("a", &["b"; 33], false), HOUR, LimitExceeded),
        (create_rights(&long_name, &[], false), HOUR, LimitExceeded),
    ] {
        expect_error(owner.sign_token(rights, lifetime).await, expected_kind);
    }

    let quota =
        api::PutTenantRequest { name: "acme".into(), max_bytes: Some(1), ..Default::default() };
    secure.cluster.client.put_tenant(quota).await.unwrap();
    let append = async || -> Result<()> {
        let appender = bela.group("bela", "g").open_appender("log", Duration::ZERO)?;
        appender.append("record")?;
        appender.close().await
    };
    expect_error(wait_until("the quota applies", append, Result::is_err).await, QuotaExceeded);
}

#[tokio::test]
async fn revocation_ends_earlier_tokens_their_descendants_and_their_waits() {
    let mut secure = SecureCluster::start().await;
    let owner_token = secure.create_tenant("acme").await;
    let (owner, other_owner) = (secure.connect(Some(&owner_token)), secure.cluster.client.clone());
    let [bela, carl] = [sign_token(&owner, "bela").await, sign_token(&owner, "carl").await];
    let other_bela = sign_token(&other_owner, "bela").await;
    let client = secure.connect(Some(&bela));
    let child = client.sign_token(create_rights("handbook", &[], true), HOUR).await.unwrap();
    assert!(secure.is_accepted(&child, "handbook").await);
    let group = client.group("bela", "g");
    group.commit().append("log", ["first"]).await.unwrap();
    let mut follower = group.follow("log", None).unwrap();
    follower.receive_record().await.unwrap();

    assert_eq!(owner.revoke_signed_tokens("bela").await, Ok(vec![]));
    let renewed = sign_token(&owner, "bela").await;
    expect_error(group.commit().put("a", "1").await, PermissionDenied);
    let message =
        expect_error(timeout(TIMEOUT, follower.receive_record()).await.unwrap(), PermissionDenied);
    assert_contains(&message, &["revoked"]);
    secure.cluster.kill_all();
    secure.cluster.launch_healthy().await;
    for (token, expected) in
        [(&bela, false), (&child, false), (&carl, true), (&other_bela, true), (&renewed, true)]
    {
        assert_eq!(secure.is_accepted(token, "handbook").await, expected);
    }
    secure.cluster.client.revoke_token(owner_token.get_parts().id).await.unwrap();
    assert!(!secure.is_accepted(&carl, "carl").await);

    let signed_by_admin = sign_token(&other_owner.with_tenant("acme").unwrap(), "bela").await;
    assert!(secure.is_accepted(&signed_by_admin, "bela").await);
    other_owner.delete_tenant_recursively("acme").await.unwrap();
    secure.create_tenant("acme").await;
    assert!(!secure.is_accepted(&signed_by_admin, "bela").await);
}

#[tokio::test]
async fn token_expires_with_its_signer_and_ends_its_wait() {
    let secure = SecureCluster::start().await;
    let mut lifetime = Duration::from_secs(1);
    // On a slow machine, the signer may expire before it has signed.
    let child = loop {
        let signer =
            secure.cluster.client.sign_token(TokenRights::default(), lifetime).await.unwrap();
        match secure.connect(Some(&signer)).sign_token(create_rights("bela", &[], true), HOUR).await
        {
            Err(error) if error.kind() == PermissionDenied => lifetime *= 2,
            result => break result.unwrap(),
        }
    };
    let group = secure.connect(Some(&child)).group("bela", "g");
    let result = timeout(TIMEOUT, group.wait_for_change(0, Duration::MAX)).await.unwrap();
    assert_contains(&expect_error(result, PermissionDenied), &["expired"]);
}

#[tokio::test]
async fn restore_ends_all_signed_tokens_even_if_it_loses_their_revocation() {
    let mut secure = SecureCluster::start_with(|options| options.shard_count = 1).await;
    let owner = secure.connect(Some(&secure.create_tenant("acme").await));
    let (command_line, directory) =
        (secure.cluster.create_command_line(), secure.get_directory().to_owned());
    let run_admin_command = async |arguments: &[&str]| {
        let mut command = command_line.create_command(arguments);
        command.env("TIERMEM_CREDENTIALS", &directory);
        expect_success(run_command(command, b"").await)
    };
    let revoked = sign_token(&owner, "bela").await;
    run_admin_command(&["backup"]).await;
    owner.revoke_signed_tokens("bela").await.unwrap();
    (0..5).for_each(|index| secure.cluster.node_mut(index).erase().unwrap());
    secure.cluster.launch().await.unwrap();
    run_admin_command(&["restore"]).await;

    assert!(!secure.is_accepted(&revoked, "bela").await);
    let renewed = sign_token(&owner, "bela").await;
    assert!(secure.is_accepted(&renewed, "bela").await);
    owner.revoke_signed_tokens("bela").await.unwrap();
    assert!(!secure.is_accepted(&renewed, "bela").await);
}
