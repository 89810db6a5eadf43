//! `tenant delete --recursive`, and the next tenant of the same name.

use futures::TryStreamExt;
use tiermem_client::ErrorKind::{InvalidArgument, PermissionDenied};

use super::{SecureCluster, expect_error};

#[tokio::test]
async fn new_tenant_inherits_neither_data_nor_request_results() {
    let secure = SecureCluster::start().await;
    let old = secure.connect(Some(&secure.create_tenant("a").await));
    let other = secure.connect(Some(&secure.create_tenant("ab").await)).group("n", "g");
    other.commit().put("state", "kept").await.unwrap();
    let request_id = old.create_request_id().await.unwrap();
    for index in 0..20 {
        let commit = old.group(format!("user-{index}"), "g").commit();
        commit.put("state", "value").request_id(request_id).await.unwrap();
    }
    expect_error(secure.cluster.client.delete_tenant("a").await, InvalidArgument);
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_tiermem"));
    command.args(["tenant", "delete", "a", "--recursive"]);
    command.env("TIERMEM_ENDPOINTS", secure.cluster.endpoints().join(","));
    command.env("TIERMEM_CREDENTIALS", secure.get_directory());
    assert!(command.status().await.unwrap().success());

    let new = secure.connect(Some(&secure.create_tenant("a").await));
    assert_eq!(new.list_all_namespaces().try_next().await.unwrap(), None);
    let group = new.group("user-0", "g");
    group.commit().put("state", "value").request_id(request_id).await.unwrap();
    assert_eq!(group.get("state").await.unwrap(), Some("value".into()));
    expect_error(old.group("user-0", "g").get("state").await, PermissionDenied);
    assert_eq!(other.get("state").await.unwrap(), Some("kept".into()));
}
