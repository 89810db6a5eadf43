//! A generated gRPC client, without routing, retries or validation.

use tiermem_client::api;
use tiermem_proto::api::commit_part::{End, Part, PutData};
use tiermem_proto::api::memory_client::MemoryClient;
use tiermem_proto::api::{
    Append, CommitPart, CommitRequest, DeleteNamespaceRequest, ListGroupsRequest,
    ListNamespacesRequest, MoveRequest, ObjectRead, Put, ReadRequest, StatRequest, TraceRead,
    read_part,
};
use tiermem_proto::{Tier, limits};
use tonic::client::Grpc;
use tonic::transport::Channel;
use tonic::{Code, Request};

use crate::support::{TestCluster, assert_contains, generate_data};

async fn connect(endpoint: &str) -> Channel {
    Channel::from_shared(format!("http://{endpoint}")).unwrap().connect().await.unwrap()
}

fn create_commit(data: impl Into<tiermem_client::Bytes>) -> CommitRequest {
    let puts = vec![Put { name: "state".into(), data: data.into(), ..Put::default() }];
    CommitRequest { namespace: "bela".into(), group: "trip".into(), puts, ..Default::default() }
}

fn create_read() -> ReadRequest {
    ReadRequest {
        namespace: "bela".into(),
        group: "trip".into(),
        objects: vec![ObjectRead { name: "state".into(), ..Default::default() }],
        traces: vec![TraceRead { name: "trace".into(), ..Default::default() }],
        ..Default::default()
    }
}

fn create_stream(parts: Vec<Part>) -> impl futures::Stream<Item = CommitPart> {
    futures::stream::iter(parts.into_iter().map(|part| CommitPart { part: Some(part) }))
}

/// One node leads the shard of the group, so the other four forward each call.
#[tokio::test]
async fn every_node_serves_every_call() {
    let cluster = TestCluster::start().await;
    let (namespace, group) = (|| "bela".to_owned(), || "trip".to_owned());
    for (seed, endpoint) in (0..).zip(cluster.endpoints()) {
        let mut stub = MemoryClient::new(connect(&endpoint).await);
        let appends = vec![Append { name: "trace".into(), records: vec![endpoint.clone().into()] }];
        let commit = CommitRequest { appends, if_version: Some(0), ..create_commit("small") };
        let version = stub.commit(commit.clone()).await.unwrap().into_inner().version;
        assert_eq!(stub.commit(commit).await.unwrap_err().code(), Code::Aborted);
        let response = stub.read(create_read()).await.unwrap().into_inner();
        assert_eq!((response.version, &response.objects[0].data[..]), (version, &b"small"[..]));
        assert_eq!(response.traces[0].records, [endpoint]);

        let data = generate_data(seed, 6 << 20);
        let mut parts = vec![Part::Header(create_commit(""))];
        let chunks = data.chunks(700_000).map(|chunk| data.slice_ref(chunk));
        parts.extend(chunks.map(|data| Part::PutData(PutData { put_index: 0, data })));
        parts.push(Part::End(End {}));
        stub.commit_stream(create_stream(parts)).await.unwrap();
        let read = ReadRequest { traces: Vec::new(), ..create_read() };
        let mut stream = stub.read_stream(read).await.unwrap().into_inner();
        let mut received = Vec::new();
        while let Some(message) = stream.message().await.unwrap() {
            match message.part.unwrap() {
                read_part::Part::Header(header) => received.extend(&header.objects[0].data),
                read_part::Part::Data(chunk) => received.extend(chunk),
            }
        }
        assert!(received == data);

        let tier = Tier::Archive.into();
        stub.r#move(MoveRequest { namespace: namespace(), group: group(), tier }).await.unwrap();
        let stat = StatRequest { namespace: namespace(), group: group() };
        assert_eq!(stub.stat(stat.clone()).await.unwrap().into_inner().tier, tier);
        let listing = ListGroupsRequest { namespace: namespace(), ..Default::default() };
        assert_eq!(stub.list_groups(listing).await.unwrap().into_inner().names, ["trip"]);
        let page = stub.list_namespaces(ListNamespacesRequest::default()).await.unwrap();
        assert_eq!(page.into_inner().names, ["bela"]);
        let deletion =
            DeleteNamespaceRequest { namespace: namespace(), request_id: None, call_id: 0 };
        stub.delete_namespace(deletion).await.unwrap();
        assert_eq!(stub.stat(stat).await.unwrap().into_inner().version, 0);
    }
}

/// Has the field number of `CommitRequest.namespace`, but not its type.
#[derive(Clone, PartialEq, prost::Message)]
struct MistypedCommit {
    #[prost(uint64, tag = "1")]
    namespace: u64,
}

#[tokio::test]
async fn invalid_requests_fail_clearly_and_have_no_effect() {
    let cluster = TestCluster::start().await;
    let group = cluster.client.group("bela", "trip");
    let version = group.commit().put("state", "intact").await.unwrap().version;
    let modify_commit = |modify: fn(&mut CommitRequest)| {
        let mut request = create_commit("overwritten");
        modify(&mut request);
        request
    };
    fn append_records(request: &mut CommitRequest, count: u64, size: u64) {
        let records = vec![vec![0; size as usize].into(); count as usize];
        request.appends.push(Append { name: "trace".into(), records });
    }
    let (invalid, over_limit) = (Code::InvalidArgument, Code::OutOfRange);
    let cases = [
        (modify_commit(|r| r.group.clear()), invalid, ["group", "empty"]),
        (modify_commit(|r| r.puts[0].kind = 99), invalid, ["kind", "state"]),
        (modify_commit(|r| r.deletes.push("state".into())), invalid, ["state", "more than once"]),
        (
            modify_commit(|r| r.request_id.get_or_insert_default().issue_time_us = u64::MAX),
            invalid,
            ["issue_time_us", "cluster_time_us"],
        ),
        (modify_commit(|r| r.group = "x".repeat(1025)), over_limit, ["1025", "1024"]),
        (modify_commit(|r| append_records(r, 10_000, 1)), over_limit, ["10001", "10000"]),
        (
            modify_commit(|r| append_records(r, 1, limits::MAX_RECORD_BYTES + 1)),
            over_limit,
            ["16777217", "16777216"],
        ),
    ];
    let header = || Part::Header(create_commit("overwritten"));
    let data = |put_index| Part::PutData(PutData { put_index, data: "more".into() });
    let streams = [
        ("empty", vec![]),
        ("no header", vec![data(0), Part::End(End {})]),
        ("no end", vec![header(), data(0)]),
        ("two headers", vec![header(), header(), Part::End(End {})]),
        ("unknown put_index", vec![header(), data(7), Part::End(End {})]),
    ];
    for endpoint in cluster.endpoints() {
        let channel = connect(&endpoint).await;
        let mut stub = MemoryClient::new(channel.clone());
        for (request, expected_code, expected_parts) in cases.clone() {
            let status = stub.commit(request).await.unwrap_err();
            assert_eq!(status.code(), expected_code, "{status}");
            assert_contains(status.message(), &expected_parts);
        }
        for (case_name, parts) in streams.clone() {
            let status = stub.commit_stream(create_stream(parts)).await.unwrap_err();
            assert_eq!(status.code(), invalid, "case {case_name}: {status}");
        }
        let mut transport = Grpc::new(channel);
        transport.ready().await.unwrap();
        let path = "/tiermem.v1.Memory/Commit".parse().unwrap();
        let codec = tonic_prost::ProstCodec::<_, ()>::default();
        let call = transport.unary(Request::new(MistypedCommit { namespace: 1 }), path, codec);
        assert_contains(call.await.unwrap_err().message(), &["decode", "namespace"]);
    }
    let snapshot = group.read().object("state").await.unwrap();
    assert_eq!((snapshot.version, &snapshot.data("state").unwrap()[..]), (version, &b"intact"[..]));
}

#[tokio::test]
async fn read_returns_more_metadata_than_fits_in_a_request() {
    let cluster = TestCluster::start().await;
    let (namespace, group) = ("n".to_owned(), "g".to_owned());
    let mut read = api::ReadRequest {
        namespace: namespace.clone(),
        group: group.clone(),
        ..Default::default()
    };
    let commit = api::CommitRequest { namespace, group, ..Default::default() };
    for prefix in (0..17).map(|index| format!("{index}/")) {
        let puts = (0..1000).map(|index| api::Put {
            name: format!("{prefix}{index}"),
            metadata: [("key".into(), "x".repeat(4000))].into(),
            ..Default::default()
        });
        cluster
            .client
            .commit(api::CommitRequest { puts: puts.collect(), ..commit.clone() })
            .await
            .unwrap();
        let range = Some(api::NameRange { prefix, ..Default::default() });
        read.ranges.push(api::RangeRead { range, limit: 1000, ..Default::default() });
    }
    let ranges = cluster.client.read(read).await.unwrap().ranges;
    assert_eq!(ranges.iter().map(|range| range.objects.len()).sum::<usize>(), 17_000);
}
