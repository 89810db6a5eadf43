//! Request IDs that are repeated, with the same content or with other content.

use tiermem_client::ErrorKind::InvalidArgument;
use tiermem_client::api;
use tiermem_client::api::commit_part::{AppendRecords, End, Part, PutData};
use tiermem_client::api::memory_client::MemoryClient;

use super::{SecureCluster, create_request, expect_error};
use crate::support::{assert_contains, generate_data};

fn build_commit(request_id: api::RequestId, value_bytes: usize) -> api::CommitRequest {
    let build_put = |name: &str, seed| api::Put {
        name: name.into(),
        data: generate_data(seed, value_bytes),
        ..Default::default()
    };
    api::CommitRequest {
        namespace: "n".into(),
        group: "g".into(),
        request_id: Some(request_id),
        puts: vec![build_put("a", 1), build_put("b", 2)],
        appends: vec![api::Append { name: "trace".into(), records: vec!["ab".into(), "c".into()] }],
        ..Default::default()
    }
}

#[tokio::test]
async fn request_id_with_other_content_is_refused() {
    let secure = SecureCluster::start().await;
    let client = &secure.cluster.client;
    let first = build_commit(client.create_request_id().await.unwrap(), 100);
    let expected = client.commit(first.clone()).await.unwrap();
    type Change = fn(&mut api::CommitRequest);
    let changes: [(&str, Change); 12] = [
        ("data", |commit| commit.puts[1].data = generate_data(3, 100)),
        ("name", |commit| commit.puts[0].name = "c".into()),
        ("kind", |commit| commit.puts[0].set_kind(api::Kind::Blob)),
        ("metadata", |commit| commit.puts[0].metadata = [("k".into(), "v".into())].into()),
        ("if_absent", |commit| commit.puts[0].if_absent = true),
        ("record sizes", |commit| commit.appends[0].records = vec!["a".into(), "bc".into()]),
        ("empty record", |commit| commit.appends[0].records.push("".into())),
        ("condition", |commit| commit.if_version = Some(0)),
        ("delete", |commit| commit.deletes.push("c".into())),
        ("range", |commit| commit.delete_ranges.push(Default::default())),
        ("delete_group", |commit| commit.delete_group = true),
        ("no puts", |commit| commit.puts.clear()),
    ];
    for (case_name, change) in changes {
        let mut commit = first.clone();
        change(&mut commit);
        let result = client.commit(commit).await.map_err(|error| error.kind());
        assert_eq!(result, Err(InvalidArgument), "case: {case_name}");
    }
    assert_eq!(client.commit(first).await.unwrap(), expected);

    let request_id = Some(client.create_request_id().await.unwrap());
    let set_ttl = |ttl_us| {
        let (namespace, ttl_us) = ("n".into(), Some(ttl_us));
        let request =
            api::SetOverridesRequest { namespace, request_id, ttl_us, ..Default::default() };
        client.set_overrides(request)
    };
    set_ttl(1 << 40).await.unwrap();
    expect_error(set_ttl(1 << 41).await, InvalidArgument);
    let deletion = api::DeleteNamespaceRequest { namespace: "n".into(), request_id, call_id: 0 };
    let message = expect_error(client.delete_namespace(deletion).await, InvalidArgument);
    assert_contains(&message, &["request ID", "other content"]);
    set_ttl(1 << 40).await.unwrap();
}

#[tokio::test]
async fn interleaved_stream_through_any_node_repeats_a_unary_commit() {
    const CHUNK_BYTES: usize = 300_000;
    let secure = SecureCluster::start().await;
    let token = secure.credentials.get_admin_token();
    let request_id = secure.cluster.client.create_request_id().await.unwrap();
    let commit = build_commit(request_id, 4 * CHUNK_BYTES);
    let mut stub = MemoryClient::new(secure.open_channel(0).await);
    let expected = stub.commit(create_request(token, &[], commit.clone())).await.unwrap();

    let (mut header, mut parts) = (commit, Vec::new());
    let records = header.appends[0].records.split_off(1);
    parts.push(Part::AppendRecords(AppendRecords { append_index: 0, records }));
    for put_index in [1, 0].repeat(4) {
        let data = header.puts[put_index as usize].data.split_to(CHUNK_BYTES);
        parts.push(Part::PutData(PutData { put_index, data }));
    }
    let parts = [vec![Part::Header(header)], parts, vec![Part::End(End {})]].concat();
    for index in 0..secure.cluster.nodes().len() {
        let parts = parts.clone().into_iter().map(|part| api::CommitPart { part: Some(part) });
        let request = create_request(token, &[], futures::stream::iter(parts));
        let mut stub = MemoryClient::new(secure.open_channel(index).await);
        assert_eq!(stub.commit_stream(request).await.unwrap().get_ref(), expected.get_ref());
    }
}

#[tokio::test]
async fn invalid_request_id_is_refused_before_the_upload() {
    let secure = SecureCluster::start().await;
    let header = build_commit(api::RequestId { issue_time_us: u64::MAX, ..Default::default() }, 1);
    let parts = futures::stream::iter([api::CommitPart { part: Some(Part::Header(header)) }]);
    let (token, mut messages) = (secure.credentials.get_admin_token(), String::new());
    for index in 0..secure.cluster.nodes().len() {
        let entries = [(tiermem_proto::DIRECT_METADATA_KEY, "1")];
        let mut stub = MemoryClient::new(secure.open_channel(index).await);
        let result = stub.commit_stream(create_request(token, &entries, parts.clone())).await;
        messages += result.unwrap_err().message();
    }
    assert_contains(&messages, &["issue_time_us"]);
}
