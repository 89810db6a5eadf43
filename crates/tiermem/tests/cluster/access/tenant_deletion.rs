//! `tenant delete --recursive`, and the next tenant of the same name.

use futures::TryStreamExt;
use tiermem_client::ErrorKind::{InvalidArgument, PermissionDenied};
use tiermem_client::api;
use tiermem_proto::boundary::decode_group_name;
use tiermem_proto::tags::TAG_PREFIX;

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

#[tokio::test]
async fn new_tenant_uses_an_old_shard_boundary_without_seeing_its_name() {
    let secure = SecureCluster::start().await;
    let admin = &secure.cluster.client;
    secure.create_tenant("a").await;
    let (tenant, namespace, group) = ("a".into(), "n".into(), "m-secret".into());
    admin
        .split_shard(api::SplitShardRequest { shard_id: 0, tenant, namespace, group })
        .await
        .unwrap();
    admin.delete_tenant_recursively("a").await.unwrap();
    let new = secure.connect(Some(&secure.create_tenant("a").await));
    for shard in new.get_routing().await.unwrap().shards {
        for boundary in [shard.start_key, shard.end_key] {
            assert_eq!(decode_group_name(&boundary).unwrap_or_default(), "");
        }
    }
    for name in ["a", "z"] {
        let (group, tag) = (new.group("n", name), format!("{TAG_PREFIX}t"));
        group.commit().put(&tag, name).await.unwrap();
        assert_eq!(group.get(&tag).await.unwrap().unwrap(), name);
    }
    for tags in [None, Some(Default::default())] {
        let mut request =
            api::ListGroupsRequest { namespace: "n".into(), tags, ..Default::default() };
        for expected in ["a", "z"] {
            let page = new.list_groups_page(request.clone()).await.unwrap();
            assert!(page.names == [expected] && !page.next_cursor.contains("secret"), "{page:?}");
            request.cursor = page.next_cursor;
        }
        assert_eq!(request.cursor, "");
    }
}
