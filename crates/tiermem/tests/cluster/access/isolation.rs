//! Two tenants with equal names and request IDs.

use std::time::Duration;

use futures::{TryStreamExt, stream};
use tiermem_client::ErrorKind::{NotFound, PermissionDenied};
use tiermem_client::api::memory_client::MemoryClient;
use tiermem_client::api::{self, commit_part::Part};
use tiermem_client::{Client, Tier};

use super::{SecureCluster, create_request, expect_error};
use crate::support::generate_data;

async fn list_namespaces(client: &Client) -> Vec<String> {
    client.list_namespaces("").try_collect().await.unwrap()
}

#[tokio::test]
async fn every_call_sees_only_the_data_of_its_tenant() {
    let secure = SecureCluster::start().await;
    // One name is a prefix of the other.
    let (owner, other) = (secure.create_tenant("a").await, secure.create_tenant("ab").await);
    let (owner, other) = (secure.connect(Some(&owner)), secure.connect(Some(&other)));
    let admin = &secure.cluster.client;
    let (group, other_group) = (owner.group("n", "g"), other.group("n", "g"));
    let (large, request_id) = (generate_data(1, 9 << 20), owner.create_request_id().await.unwrap());
    group.commit().put("state", "of a").request_id(request_id).await.unwrap();
    group.commit().put("large", large.clone()).append("trace", ["record"]).await.unwrap();
    group.set_ttl(Some(Duration::from_secs(86_400))).await.unwrap();

    for client in [&other, admin] {
        let group = client.group("n", "g");
        assert_eq!(group.read().prefix("").trace("trace").await.unwrap().version, 0);
        assert!(group.download("large").await.unwrap().is_none());
        assert_eq!(group.stat().await.unwrap().version, 0);
        expect_error(group.explain().await, NotFound);
        expect_error(group.prefetch(None).await, NotFound);
        expect_error(group.move_to(Tier::Archive).await, NotFound);
        expect_error(group.set_ttl(None).await, NotFound);
        let (namespace, name) = ("n".to_owned(), Some("g".to_owned()));
        let request = api::GetOverridesRequest { namespace, group: name, object: None };
        expect_error(client.get_overrides(request).await, NotFound);
        let request =
            api::ExportGroupRequest { namespace: "n".into(), group: "g".into(), format_version: 3 };
        expect_error(client.export_group(request).await.map(drop), NotFound);
        let request = api::PrefetchRequest { namespace: "n".into(), ..Default::default() };
        assert!(client.prefetch(request).await.unwrap().groups.is_empty());
        assert!(client.list_groups("n", "").try_next().await.unwrap().is_none());
        assert!(list_namespaces(client).await.is_empty());
    }

    other_group.commit().put("state", "of ab").request_id(request_id).await.unwrap();
    other.group("only-ab", "g").commit().put("state", "").await.unwrap();
    assert_eq!(other_group.get("state").await.unwrap().unwrap(), "of ab");
    assert_eq!(list_namespaces(&owner).await, ["n"]);
    other.delete_namespace("n").await.unwrap();
    admin.delete_namespace("n").await.unwrap();
    group.move_to(Tier::Archive).await.unwrap();
    assert_eq!(group.get("state").await.unwrap().unwrap(), "of a");
    assert_eq!(group.get("large").await.unwrap().unwrap(), large);

    assert_eq!(list_namespaces(&admin.with_tenant("ab").unwrap()).await, ["only-ab"]);
    expect_error(admin.with_tenant("absent").unwrap().group("n", "g").stat().await, NotFound);
    let selection = other.with_tenant("a").unwrap();
    expect_error(selection.group("n", "g").get("state").await, PermissionDenied);
}

#[tokio::test]
async fn forwarded_calls_keep_their_tenant() {
    let secure = SecureCluster::start().await;
    let tokens = [secure.create_tenant("a").await, secure.create_tenant("b").await];
    let node_count = secure.cluster.nodes().len();
    for index in 0..node_count {
        let mut stub = MemoryClient::new(secure.open_channel(index).await);
        for token in &tokens {
            let (tenant, token) = (token.get_parts().tenant.unwrap(), Some(token));
            let create_commit = |namespace: &str| api::CommitRequest {
                namespace: namespace.into(),
                group: "g".into(),
                appends: vec![api::Append {
                    name: "trace".into(),
                    records: vec![tenant.to_owned().into()],
                }],
                ..Default::default()
            };
            for namespace in ["n", tenant] {
                stub.commit(create_request(token, &[], create_commit(namespace))).await.unwrap();
            }
            let parts = [Part::Header(create_commit("n")), Part::End(Default::default())];
            let parts = stream::iter(parts.map(|part| api::CommitPart { part: Some(part) }));
            stub.commit_stream(create_request(token, &[], parts)).await.unwrap();

            let traces = vec![api::TraceRead { name: "trace".into(), ..Default::default() }];
            let (namespace, group) = ("n".into(), "g".into());
            let read = api::ReadRequest { namespace, group, traces, ..Default::default() };
            let response = stub.read(create_request(token, &[], read)).await.unwrap().into_inner();
            assert_eq!(response.traces[0].records, vec![tenant; 2 * (index + 1)]);
            let page = stub.list_namespaces(create_request(token, &[], Default::default())).await;
            assert_eq!(page.unwrap().into_inner().names, [tenant, "n"]);
        }
    }
    assert!(list_namespaces(&secure.cluster.client).await.is_empty());
}

#[tokio::test]
async fn limited_token_sees_only_the_shard_boundaries_of_its_namespace() {
    let secure = SecureCluster::start().await;
    let admin = &secure.cluster.client;
    for name in ["own", "other"] {
        let (tenant, namespace, group) = ("default".into(), name.into(), name.into());
        let request = api::SplitShardRequest { shard_id: 0, tenant, namespace, group };
        admin.split_shard(request).await.unwrap();
    }
    let (tenant, namespace) = ("default".into(), Some("own".into()));
    let limited = Some(api::LimitedToken { tenant, namespace, lifetime_us: None });
    let token = admin.create_token(api::CreateTokenRequest { limited, ..Default::default() }).await;
    let client = secure.connect(Some(&token.unwrap()));
    let shards = client.get_routing().await.unwrap().shards;
    let boundaries = shards.iter().flat_map(|shard| [&shard.start_key, &shard.end_key]);
    let names = boundaries.filter_map(|key| tiermem_proto::boundary::decode_group_name(key));
    assert_eq!(Vec::from_iter(names.filter(|name| !name.is_empty())), ["own", "own"]);
    for name in ["a", "z"] {
        client.group("own", name).commit().put("state", name).await.unwrap();
        let denial = client.group("other", name).get("state").await;
        expect_error(denial, tiermem_client::ErrorKind::PermissionDenied);
    }
}
