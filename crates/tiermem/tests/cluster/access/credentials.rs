//! The command line of access control, and where secrets must not appear.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tiermem_client::{Client, ClientCredentials, ClientOptions, Tier, Token};
use tiermem_launcher::NodeOptions;
use tiermem_security::Secret;

use super::SecureCluster;
use crate::support::command::{create_command, expect_failure, expect_success, run_command};
use crate::support::files::list_files;
use crate::support::{TestCluster, assert_contains};

fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[tokio::test]
async fn init_generates_private_files_once() {
    let root = tempfile::tempdir().unwrap();
    let directory = root.path().join("credentials");
    let init = || {
        run_command(create_command(&["init", "--credentials", directory.to_str().unwrap()]), b"")
    };
    expect_success(init().await);
    assert_eq!(get_mode(&directory), 0o700);
    for name in ["ca.pem", "ca.key", "admin.token", "archive.credentials"] {
        assert_eq!(get_mode(&directory.join(name)), 0o600, "{name}");
    }
    let key = fs::read(directory.join("ca.key")).unwrap();
    expect_failure(init().await, &["--endpoints", "at least 5"]);
    assert_eq!(fs::read(directory.join("ca.key")).unwrap(), key);
}

#[tokio::test]
async fn cluster_launches_without_the_admin_token_file() {
    let mut secure = SecureCluster::start_with(|options| {
        let directory = options.credentials_directory.as_ref().unwrap();
        fs::remove_file(directory.join("admin.token")).unwrap();
    })
    .await;
    secure.cluster.wait_until_healthy().await.unwrap();
    let client = secure.connect(secure.credentials.get_admin_token());
    assert_contains(&client.list_tenants().await.unwrap_err().message, &["not the admin.token"]);
}

#[test]
fn token_is_not_sent_beyond_loopback_without_tls() {
    let token = Some(Token::new(Some("a"), 1, &Secret::generate()));
    let credentials = Some(ClientCredentials { token, ca_certificate: None });
    // Creating a client opens no connection.
    let result = Client::new("node.invalid:1", ClientOptions { credentials, ..Default::default() });
    assert_contains(&result.unwrap_err().message, &["requires TLS"]);
}

#[tokio::test]
async fn commands_manage_tenants_on_a_loopback_cluster() {
    let cluster = TestCluster::start().await;
    let admin = cluster.create_command_line();
    admin.get_text(&["tenant", "create", "acme", "--max-bytes=1KiB"]).await;
    admin.get_text(&["tenant", "set", "acme", "--max-requests-per-second=500"]).await;
    let tenant = &admin.get_json(&["tenant", "list"]).await[0];
    assert_eq!(
        (&tenant["max_bytes"], &tenant["max_requests_per_second"]),
        (&1024.into(), &500.into())
    );
    let token = admin.get_text(&["token", "create", "acme", "--label=agent"]).await;
    assert_contains(&admin.get_text(&["token", "list"]).await, &["acme", "agent"]);
    let run_as_tenant = async |arguments: &[&str], input: &[u8]| {
        let mut command = admin.create_command(arguments);
        command.env("TIERMEM_TOKEN", &token);
        run_command(command, input).await
    };
    expect_success(run_as_tenant(&["put", "n/g/o"], b"value").await);
    expect_failure(run_as_tenant(&["put", "n/g/o"], &[0; 2000]).await, &["quota of 1024"]);
    expect_failure(run_as_tenant(&["status"], b"").await, &["admin token"]);
    assert_eq!(admin.get_text(&["ls"]).await, "");
    assert_eq!(admin.get_text(&["get", "n/g/o", "--tenant=acme"]).await, "value");

    let failures: [(&[&str], &str); 8] = [
        (&["tenant", "set", "acme"], "needs --max-bytes"),
        (&["tenant", "create", "acme"], "already exists"),
        (&["tenant", "create", "Not Valid"], "a-z"),
        (&["tenant", "set", "absent", "--max-bytes=none"], "does not exist"),
        (&["tenant", "delete", "acme"], "--recursive"),
        (&["tenant", "delete", "default", "--recursive"], "cannot be deleted"),
        (&["token", "create", "absent"], "does not exist"),
        (&["token", "revoke", "99"], "does not exist"),
    ];
    for (arguments, expected) in failures {
        expect_failure(admin.run(arguments, b"").await, &[expected]);
    }
    admin.get_text(&["override", "no-groups", "--ttl=1s", "--tenant=acme"]).await;
    admin.get_text(&["tenant", "delete", "acme", "--recursive"]).await;
    admin.get_text(&["tenant", "create", "acme"]).await;
    let overrides = admin.get_text(&["override", "no-groups", "--tenant=acme"]).await;
    assert_eq!(overrides, "target  none\nttl     none\n");
    expect_failure(run_as_tenant(&["ls"], b"").await, &["revoked"]);
    assert_eq!(admin.get_text(&["ls", "--tenant=acme"]).await, "");
}

#[tokio::test]
async fn secrets_appear_in_no_log_file_error_or_command_line() {
    let mut secure = SecureCluster::start_with(|options| {
        options.environment.push(("RUST_LOG".into(), "trace".into()));
    })
    .await;
    let command_line = secure.cluster.create_command_line();
    let (directory, mut texts) = (secure.get_directory().to_owned(), Vec::new());
    let mut run = async |arguments: &[&str], expects_success: bool| {
        let mut command = command_line.create_command(arguments);
        command.env("TIERMEM_CREDENTIALS", &directory).env("RUST_LOG", "trace");
        command.current_dir(&directory);
        let output = run_command(command, b"value").await;
        assert_eq!(output.status.success(), expects_success, "{output:?}");
        texts.push((arguments[..2].join(" "), [output.stdout, output.stderr].concat()));
    };
    run(&["tenant", "create", "a"], true).await;
    run(&["token", "create", "a", "--output=a.token"], true).await;
    run(&["token", "create", "a", "--output=a.token"], false).await;
    assert_eq!(get_mode(&directory.join("a.token")), 0o600);
    let token = Token::read(&directory.join("a.token")).unwrap();
    run(&["put", "n/g/o", "--token-file=a.token"], true).await;
    let client = secure.connect(Some(&token));
    client.group("n", "g").move_to(Tier::Archive).await.unwrap();
    run(&["status", "--json"], true).await;
    run(&["token", "list", "--json"], true).await;
    run(&["status", "--token-file=a.token"], false).await;
    run(&["token", "revoke", token.expose()], false).await;
    run(&["ls", "n", "--token-file", token.expose()], false).await;
    run(&["ls", "n", "--token-file=ca.key"], false).await;
    run(&["ls", "n", "--ca-certificate=ca.key"], false).await;
    run(&["token", "revoke", "1"], true).await;
    run(&["ls", "n", "--token-file=a.token"], false).await;
    // A node joins with nothing but the credentials.
    secure.cluster.add_node(NodeOptions::default()).await.unwrap();
    secure.cluster.wait_until_healthy().await.unwrap();

    let debug_output = format!("{client:?}{:?}{:?}", *secure.cluster, secure.credentials);
    texts.push(("Debug".into(), debug_output.into()));
    for process in secure.cluster.nodes().iter().chain(secure.cluster.archive()) {
        let path = format!("/proc/{}/cmdline", process.pid().unwrap());
        texts.push((path.clone(), fs::read(path).unwrap()));
    }
    secure.cluster.stop().await;
    for path in list_files(secure.cluster.data_directory()) {
        texts.push((path.display().to_string(), fs::read(path).unwrap()));
    }
    assert!(texts.iter().any(|(name, _)| name.ends_with("cluster.json")));

    let credentials = &secure.credentials;
    let (node_token, (_, archive_secret)) =
        (credentials.derive_node_token(), credentials.derive_archive_keys());
    let ca_key = fs::read_to_string(directory.join("ca.key")).unwrap();
    let tokens = [&token, &node_token, credentials.get_admin_token().unwrap()];
    let secrets = tokens.map(|token| token.expose().rsplit('.').next().unwrap());
    for (name, text) in &texts {
        let text = String::from_utf8_lossy(text);
        for secret in
            secrets.iter().chain(&[archive_secret.expose(), ca_key.lines().nth(1).unwrap()])
        {
            assert!(!text.contains(secret), "{name} holds a secret");
        }
    }
}

#[tokio::test]
async fn reopened_cluster_keeps_its_credentials() {
    let root = tempfile::tempdir().unwrap();
    let data_directory = Some(root.path().to_owned());
    let secure =
        SecureCluster::start_with(|options| options.data_directory = data_directory.clone());
    let SecureCluster { mut cluster, credentials, directory } = secure.await;
    cluster.kill_all();
    drop(cluster);
    let cluster =
        super::TestCluster::start_with_options(|options| options.data_directory = data_directory);
    let secure = SecureCluster { cluster: cluster.await, credentials, directory };
    let result = secure.connect(None).get_routing().await;
    super::expect_error(result, super::ErrorKind::PermissionDenied);
}
