//! The quotas of stored bytes and of requests.

use std::time::{Duration, Instant};

use tiermem_client::ErrorKind::{QuotaExceeded, RateLimited};
use tiermem_client::api::memory_client::MemoryClient;
use tiermem_client::api::{CommitRequest, DeleteNamespaceRequest, PutTenantRequest, StatRequest};
use tiermem_client::{Error, api};

use super::{SecureCluster, create_request, expect_error};
use crate::support::{assert_contains, generate_data, wait_until};

const MIB: usize = 1 << 20;

impl SecureCluster {
    async fn set_quotas(&self, max_bytes: Option<usize>, max_requests_per_second: Option<u64>) {
        let (name, max_bytes) = ("a".into(), max_bytes.map(|bytes| bytes as u64));
        let request = PutTenantRequest { name, create: false, max_bytes, max_requests_per_second };
        self.cluster.client.put_tenant(request).await.unwrap();
    }

    /// Waits until each node counts `expected` bytes for the tenant `a`.
    async fn wait_for_stored_bytes(&self, expected: usize) {
        for index in 0..self.cluster.nodes().len() {
            let mut stub = api::access_client::AccessClient::new(self.open_channel(index).await);
            let get_stored_bytes = async || {
                let token = self.credentials.get_admin_token();
                let list = stub.list_tenants(create_request(token, &[], Default::default())).await;
                list.unwrap().into_inner().tenants[0].stored_bytes
            };
            let is_expected = |bytes: &Option<u64>| *bytes == Some(expected as u64);
            wait_until("the stored bytes are counted", get_stored_bytes, is_expected).await;
        }
    }
}

#[tokio::test]
async fn stored_bytes_are_limited_across_shards_and_deletes_always_work() {
    let mut secure = SecureCluster::start().await;
    let (client, other) = (secure.create_tenant("a").await, secure.create_tenant("b").await);
    let (client, other) = (secure.connect(Some(&client)), secure.connect(Some(&other)));
    let get_group = |index: usize| client.group(format!("user-{index}"), "g");
    for index in 0..8 {
        get_group(index).commit().put("value", generate_data(1, MIB)).await.unwrap();
    }
    let (request_id, large) =
        (client.create_request_id().await.unwrap(), generate_data(2, 8 * MIB));
    let commit_large = || get_group(8).commit().put("value", large.clone()).request_id(request_id);
    let version = commit_large().await.unwrap().version;
    secure.set_quotas(Some(17 * MIB), None).await;
    // Each namespace, group and object counts 64 bytes and its path, such as a, user-0, g, value.
    let (group_bytes, object_bytes, record_bytes) = ((64 + 7) + (64 + 8), 64 + 13, 16);
    secure.wait_for_stored_bytes(16 * MIB + 9 * (group_bytes + object_bytes)).await;

    for size in [MIB + 1, 30 * MIB] {
        let result = get_group(9).commit().put("value", generate_data(3, size)).await;
        assert_contains(&expect_error(result, QuotaExceeded), &["\"a\"", &(17 * MIB).to_string()]);
    }
    assert_eq!(commit_large().await.unwrap().version, version, "a retry keeps its result");
    other.group("user-0", "g").commit().put("value", generate_data(4, 18 * MIB)).await.unwrap();
    // Overwrites do not add up, and the leader sees an append at once.
    for seed in 0..20 {
        get_group(9).commit().put("state", generate_data(seed, MIB / 4)).await.unwrap();
    }
    let append = || get_group(9).commit().append("trace", [generate_data(5, MIB / 2)]);
    append().await.unwrap();
    expect_error(append().await, QuotaExceeded);

    secure.set_quotas(Some(MIB), None).await;
    secure.cluster.kill_all();
    secure.cluster.launch_healthy().await;
    let metadata_bytes = 10 * group_bytes + 11 * object_bytes + record_bytes;
    secure.wait_for_stored_bytes(16 * MIB + 3 * MIB / 4 + metadata_bytes).await;
    expect_error(get_group(0).commit().put("small", "x").await, QuotaExceeded);
    assert_eq!(get_group(8).get("value").await.unwrap().unwrap(), large);
    get_group(8).commit().delete("value").await.unwrap();
    get_group(9).delete().await.unwrap();
    for index in 0..8 {
        client.delete_namespace(format!("user-{index}").as_str()).await.unwrap();
    }
    // The empty group of user-8 remains.
    secure.wait_for_stored_bytes(group_bytes).await;
    get_group(0).commit().put("small", "x").await.unwrap();
}

#[tokio::test]
async fn request_rate_is_limited_and_deletes_always_work() {
    let secure = SecureCluster::start().await;
    let (token, other) = (secure.create_tenant("a").await, secure.create_tenant("b").await);
    secure.set_quotas(None, Some(1)).await;
    let mut stub = MemoryClient::new(secure.open_channel(0).await);
    let (start, mut admitted_count, mut refused_count) = (Instant::now(), 0, 0);
    while refused_count < 20 {
        let stat = StatRequest { namespace: "n".into(), group: "g".into() };
        match stub.stat(create_request(Some(&token), &[], stat.clone())).await {
            Ok(_) => admitted_count += 1,
            Err(status) => {
                assert_eq!(Error::from_status(&status).unwrap().kind(), RateLimited);
                refused_count += 1;
            }
        }
        assert!(admitted_count <= 1 + start.elapsed().as_secs());
        stub.stat(create_request(Some(&other), &[], stat)).await.unwrap();
        let (namespace, group) = ("n".into(), "g".into());
        let commit = CommitRequest { namespace, group, delete_group: true, ..Default::default() };
        stub.commit(create_request(Some(&token), &[], commit)).await.unwrap();
        let deletion = DeleteNamespaceRequest::from("n");
        stub.delete_namespace(create_request(Some(&token), &[], deletion)).await.unwrap();
    }

    // The client retries until its timeout, also on the pipeline.
    let client = secure.connect(Some(&token));
    for _ in 0..3 {
        client.group("n", "g").commit().put("state", "value").await.unwrap();
    }
    let group = client.with_timeout(Duration::from_millis(400)).group("n", "g");
    let read = async || group.get("state").await.err().map(|error| error.kind());
    wait_until("a read is refused", read, |kind| *kind == Some(RateLimited)).await;
}

/// With one request a second, a second charge for the stream would refuse every attempt.
#[tokio::test]
async fn read_that_leaves_the_pipeline_counts_once() {
    let secure = SecureCluster::start().await;
    let group = secure.connect(Some(&secure.create_tenant("a").await)).group("n", "g");
    let value = generate_data(1, 2 << 20);
    group.commit().put("large", value.clone()).await.unwrap();
    secure.set_quotas(None, Some(1)).await;
    for _ in 0..3 {
        assert_eq!(group.get("large").await.unwrap().unwrap(), value);
    }
}

/// With one request a second, a charge for each shard would refuse every attempt.
#[tokio::test]
async fn search_of_a_split_namespace_counts_once_and_reveals_no_shard_boundary() {
    let secure = SecureCluster::start().await;
    let token = secure.create_tenant("a").await;
    let client = secure.connect(Some(&token));
    let (tenant, namespace, group) = ("a".into(), "n".into(), "m".into());
    let request = api::SplitShardRequest { shard_id: 0, tenant, namespace, group };
    secure.cluster.client.split_shard(request).await.unwrap();
    for name in ["first", "second"] {
        let put = tiermem_client::Put::new("").text("note");
        client.group("n", name).commit().put_with("note", put).await.unwrap();
    }
    let request = api::SearchRequest { namespace: "n".into(), ..Default::default() };
    let shard_request = api::SearchRequest { shard: Some(Default::default()), ..request.clone() };
    expect_error(client.search(shard_request).await, tiermem_client::ErrorKind::PermissionDenied);
    secure.set_quotas(None, Some(1)).await;
    for _ in 0..2 {
        assert_eq!(client.search(request.clone()).await.unwrap().hits.len(), 2);
    }
}

#[tokio::test]
async fn names_metadata_and_empty_items_count_against_the_quota() {
    let secure = SecureCluster::start().await;
    let client = secure.connect(Some(&secure.create_tenant("a").await));
    secure.set_quotas(Some(1024), None).await;
    let build_put = |name: String| api::Put { name, ..Default::default() };
    let metadata = [("key".into(), "x".repeat(2000))].into();
    let append = api::Append { name: "trace".into(), records: vec![Default::default(); 2000] };
    let empty = CommitRequest { namespace: "n".into(), group: "g".into(), ..Default::default() };
    let build_puts = |puts| CommitRequest { puts, ..empty.clone() };
    let cases = [
        ("metadata", build_puts(vec![api::Put { metadata, ..build_put("a".into()) }])),
        ("object name", build_puts(vec![build_put("x".repeat(1000))])),
        ("empty objects", build_puts((0..100).map(|n| build_put(n.to_string())).collect())),
        ("empty records", CommitRequest { appends: vec![append], ..empty.clone() }),
        ("empty group", CommitRequest { group: "x".repeat(1000), ..empty.clone() }),
    ];
    for (case_name, commit) in cases {
        let result = client.commit(commit).await.map_err(|error| error.kind());
        assert_eq!(result, Err(QuotaExceeded), "case: {case_name}");
    }
    let set_ttl = |namespace: String| {
        let ttl_us = Some(1 << 40);
        client.set_overrides(api::SetOverridesRequest { namespace, ttl_us, ..Default::default() })
    };
    expect_error(set_ttl("x".repeat(1000)).await, QuotaExceeded);
    set_ttl("x".repeat(500)).await.unwrap();
    client.commit(empty.clone()).await.unwrap();
    secure.wait_for_stored_bytes((64 + 501) + (64 + 2) + (64 + 3)).await;
    expect_error(set_ttl("y".repeat(500)).await, QuotaExceeded);

    // Above the quota, the writes that add nothing still work.
    secure.set_quotas(Some(1), None).await;
    client.commit(empty).await.unwrap();
    set_ttl("n".into()).await.unwrap();
}
