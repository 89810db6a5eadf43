//! Clients that send too much, send nothing, or do not read. Permits of the test stand for the
//! streams of further clients, so that few real ones saturate a node.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tiermem_admission::{Admission, FlowId, Permit, Resource};
use tiermem_proto::DEFAULT_TENANT;
use tiermem_proto::api::pipeline_client::PipelineClient;
use tiermem_proto::api::{pipeline_request, pipeline_response};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::*;

const MIB: usize = 1 << 20;

struct Fixture {
    /// The first node leads the shard of the object.
    nodes: Vec<TestNode>,
    _root: tempfile::TempDir,
}

impl Fixture {
    async fn start(object_bytes: usize) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (mut nodes, client) = start_cluster(root.path()).await;
        client.commit(create_commit("agent", vec![7; object_bytes].into())).await.unwrap();
        let group = tiermem_proto::GroupKey::new(DEFAULT_TENANT, "agent", "group");
        nodes.sort_by_cached_key(|node| {
            let service = node.gateway.get_service().unwrap();
            service.get_node().unwrap().replicas.find_led_shard(&group).is_err()
        });
        Self { nodes, _root: root }
    }
}

impl TestNode {
    fn get_admission(&self) -> Admission {
        self.gateway.get_service().unwrap().get_admission().unwrap().clone()
    }

    fn get_used_bytes(&self, resource: Resource) -> usize {
        self.get_admission().get_status(resource).used_cost as usize
    }

    fn saturate_resource(&self, resource: Resource) -> Permit {
        let (admission, flow) = (self.get_admission(), FlowId::of_tenant(DEFAULT_TENANT));
        admission.force_admit(
            resource,
            flow.to_stream_flow(),
            admission.get_status(resource).capacity,
        )
    }

    /// The client then buffers little of a response that it does not read.
    async fn connect_with_small_window(&self) -> Channel {
        let endpoint = Channel::from_shared(format!("http://{}", self.get_endpoint())).unwrap();
        endpoint.initial_stream_window_size(65_535).connect().await.unwrap()
    }
}

fn create_read() -> api::ReadRequest {
    api::ReadRequest {
        namespace: "agent".into(),
        group: "group".into(),
        objects: vec![api::ObjectRead { name: "object".into(), ..Default::default() }],
        ..Default::default()
    }
}

fn assert_overloaded(status: &tonic::Status, expected_text: &str) {
    assert_eq!(get_kind(status), ErrorKind::Unavailable, "{status:?}");
    assert!(status.message().contains(expected_text), "{status:?}");
}

async fn wait_until(description: &str, is_reached: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT / 2;
    while !is_reached() {
        assert!(Instant::now() < deadline, "not reached: {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pipeline_calls_end_while_the_client_does_not_read() {
    const READ_COUNT: usize = 20;
    let fixture = Fixture::start(MIB).await;
    let leader = &fixture.nodes[0];
    let call = Some(pipeline_request::Call::Read(create_read()));
    let requests = vec![api::PipelineRequest { call, ..Default::default() }; READ_COUNT];
    let mut stub = PipelineClient::new(leader.connect_with_small_window().await);
    let responses = stub.run(stream::iter(requests)).await.unwrap().into_inner();
    wait_until("the reads have ended, and their responses are charged", || {
        leader.get_used_bytes(Resource::ResponseMemory) > (READ_COUNT - 1) * MIB
            && leader.get_admission().get_status(Resource::Calls).used_cost == 0
    })
    .await;
    let responses: Vec<_> = responses.try_collect().await.unwrap();
    assert_eq!(responses.len(), READ_COUNT);
    for response in responses {
        let Some(pipeline_response::Result::Read(read)) = response.result else { panic!() };
        assert!(read.objects[0].data == vec![7; MIB]);
    }
    wait_until("nothing is charged", || leader.get_used_bytes(Resource::ResponseMemory) == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_responses_are_charged_and_end_on_a_saturated_node() {
    let fixture = Fixture::start(8 * MIB).await;
    // The smaller response is one message, and the larger one a stream. The second node forwards.
    for (node, length) in fixture.nodes.iter().zip([3 * MIB, 8 * MIB]) {
        let mut read = create_read();
        read.objects[0].length = Some(length as u64);
        let mut stub = MemoryClient::new(node.connect_with_small_window().await);
        let parts = stub.read_stream(read.clone()).await.unwrap().into_inner();
        let get_used_bytes = || node.get_used_bytes(Resource::ResponseMemory);
        wait_until("the response is charged", || get_used_bytes() >= 3 * MIB).await;

        let permit = node.saturate_resource(Resource::ResponseMemory);
        assert_overloaded(&stub.read(read.clone()).await.unwrap_err(), "response_memory");
        read.objects[0].length = Some(100_000);
        stub.read(read).await.unwrap();

        let _permit = node.saturate_resource(Resource::StalledMemory);
        wait_until("the response is freed", || get_used_bytes() as u64 == permit.get_cost()).await;
        assert!(parts.try_collect::<Vec<_>>().await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_uploads_leave_room_on_a_saturated_node() {
    let fixture = Fixture::start(1).await;
    let part = Some(commit_part::Part::Header(create_commit("agent", Bytes::new())));
    let start_upload = |channel: &Channel, part_count| {
        let parts = stream::iter(vec![api::CommitPart { part: part.clone() }; part_count]);
        let mut stub = MemoryClient::new(channel.clone());
        tokio::spawn(async move { stub.commit_stream(parts.chain(stream::pending())).await })
    };
    let [leader, follower, ..] = &fixture.nodes[..] else { panic!() };
    let channel = leader.connect().await;
    let uploads = Vec::from_iter((0..192).map(|_| start_upload(&channel, 1)));
    let is_saturated = || leader.get_used_bytes(Resource::CallMemory) >= 384 * MIB;
    wait_until("an upload has ended", || uploads.iter().any(JoinHandle::is_finished)).await;
    wait_until("the leader has room", || !is_saturated()).await;
    assert!(leader.get_used_bytes(Resource::CallMemory) >= 128 * MIB);

    // A stream without a header, and a forwarded one.
    let channel = follower.connect().await;
    let uploads = FuturesUnordered::from_iter([0, 1].map(|count| start_upload(&channel, count)));
    wait_until("the upload is charged", || follower.get_used_bytes(Resource::CallMemory) > 0).await;
    let _permits = [Resource::CallMemory, Resource::StalledMemory]
        .map(|resource| follower.saturate_resource(resource));
    assert_overloaded(&start_upload(&channel, 1).await.unwrap().unwrap_err(), "call_memory");
    for result in timeout(TIMEOUT / 2, uploads.collect::<Vec<_>>()).await.unwrap() {
        assert_overloaded(&result.unwrap().unwrap_err(), "the client has transferred less");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_requests_are_admitted_and_counted_before_they_are_decoded() {
    let fixture = Fixture::start(1).await;
    let node = &fixture.nodes[0];
    let mut stub = MemoryClient::new(node.connect().await);
    let large_commit = create_commit("agent", vec![0; 3 * MIB].into());
    let permit = node.saturate_resource(Resource::RequestMemory);
    assert_overloaded(&stub.commit(large_commit.clone()).await.unwrap_err(), "request_memory");
    stub.commit(create_commit("agent", vec![0; 100_000].into())).await.unwrap();
    drop(permit);
    stub.commit(large_commit.clone()).await.unwrap();

    let deletes = vec![String::new(); 40_000];
    let status = stub.commit(api::CommitRequest { deletes, ..large_commit }).await.unwrap_err();
    assert_eq!(get_kind(&status), ErrorKind::LimitExceeded);
    assert!(status.message().contains("10000 operations or selections"), "{status:?}");
    wait_until("nothing is charged", || node.get_used_bytes(Resource::RequestMemory) == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connection_that_does_not_read_its_refusals_is_closed() {
    let root = tempfile::tempdir().unwrap();
    let nodes = start_nodes(root.path(), 1).await;
    let socket = tokio::net::TcpStream::connect(nodes[0].get_endpoint()).await.unwrap();
    let mut socket = tokio::io::BufWriter::new(socket);
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    // HPACK for `POST http://a/` with an `origin`, which the authentication refuses.
    let headers = b"\x83\x86\x84\x01\x01a\x00\x06origin\x01a";
    let send_calls = async {
        for stream_id in (1u32..).step_by(2).take(4_000_000) {
            let prefix = [0, 0, headers.len() as u8, 1, 5];
            let frame = [&prefix[..], &stream_id.to_be_bytes(), headers].concat();
            if socket.write_all(&frame).await.is_err() {
                return stream_id / 2;
            }
        }
        panic!("the node keeps receiving calls")
    };
    let call_count = timeout(TIMEOUT, send_calls).await.unwrap();
    assert!(call_count > 1000, "call_count: {call_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_range_deletions_run_one_at_a_time() {
    let fixture = Fixture::start(1).await;
    let mut stub = MemoryClient::new(fixture.nodes[0].connect().await);
    let create_deletion = |range_count| {
        let create_range =
            |index| api::NameRange { prefix: format!("{index}/"), ..Default::default() };
        let delete_ranges = (0..range_count).map(create_range).collect();
        api::CommitRequest { delete_ranges, ..create_commit("agent", Bytes::new()) }
    };
    let permit = fixture.nodes[0].saturate_resource(Resource::DeletionScans);
    stub.commit(create_deletion(10)).await.unwrap();
    assert_overloaded(&stub.commit(create_deletion(1000)).await.unwrap_err(), "deletion_scans");
    drop(permit);
    stub.commit(create_deletion(1000)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_metadata_keys_are_admitted_before_they_are_decoded() {
    let fixture = Fixture::start(1).await;
    let node = &fixture.nodes[0];
    let mut stub = MemoryClient::new(node.connect().await);
    for data_bytes in [0, MIB, 3 * MIB] {
        let mut commit = create_commit("agent", vec![0; data_bytes].into());
        let flow = FlowId::of_tenant("other");
        let permit = node.get_admission().force_admit(Resource::MetadataMemory, flow, 1 << 30);
        stub.commit(commit.clone()).await.unwrap();
        commit.puts[0].metadata = (0..1000).map(|key| (key.to_string(), String::new())).collect();
        assert_overloaded(&stub.commit(commit.clone()).await.unwrap_err(), "metadata_memory");
        drop(permit);
        stub.commit(commit).await.unwrap();
    }
    wait_until("nothing is charged", || node.get_used_bytes(Resource::MetadataMemory) == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pipeline_that_precedes_the_cluster_serves_large_reads() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, mut pipelines) = (start_nodes(root.path(), 5).await, Vec::new());
    for node in &nodes {
        let (sender, requests) = futures::channel::mpsc::unbounded();
        let responses = PipelineClient::new(node.connect().await).run(requests).await.unwrap();
        pipelines.push((sender, responses.into_inner()));
    }
    let client = init_cluster(&nodes).await;
    client.commit(create_commit("agent", vec![7; 100_000].into())).await.unwrap();
    let mut read_count = 0;
    for (sender, mut responses) in pipelines {
        let call = Some(pipeline_request::Call::Read(create_read()));
        sender.unbounded_send(api::PipelineRequest { call, ..Default::default() }).unwrap();
        match responses.message().await.unwrap().unwrap().result.unwrap() {
            pipeline_response::Result::Failure(failure) => {
                assert_eq!(Error::from(failure).kind(), ErrorKind::NotLeader)
            }
            _ => read_count += 1,
        }
    }
    assert!(read_count > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stalled_download_of_an_inline_payload_delays_no_purge_of_the_index() {
    let fixture = Fixture::start(8 * MIB).await;
    let service = fixture.nodes[0].gateway.get_service().unwrap();
    let index = service.get_node().unwrap().member.environment.index.clone();
    index.flush().await.unwrap();
    let (mut commit, mut read) = (create_commit("agent", "inline".into()), create_read());
    commit.puts[0].name = "title".into();
    read.objects.push(api::ObjectRead { name: "title".into(), ..Default::default() });
    let mut stub = MemoryClient::new(fixture.nodes[0].connect_with_small_window().await);
    stub.commit(commit).await.unwrap();
    let parts = stub.read_stream(read).await.unwrap().into_inner();
    timeout(TIMEOUT / 2, index.purge()).await.expect("the purge has timed out").unwrap();
    let parts: Vec<_> = parts.try_collect().await.unwrap();
    let last_part = &parts.last().unwrap().part;
    assert!(matches!(last_part, Some(read_part::Part::Data(data)) if data.ends_with(b"inline")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_export_delays_an_erasure_only_for_a_part_of_the_deadline() {
    let fixture = Fixture::start(16 * MIB).await;
    let leader = &fixture.nodes[0];
    let service = leader.gateway.get_service().unwrap();
    let mut stub = MemoryClient::new(leader.connect_with_small_window().await);
    // The export needs its snapshot for the page of this object.
    let mut commit = create_commit("agent", "inline".into());
    commit.puts[0].name = "title".into();
    stub.commit(commit).await.unwrap();
    service.get_node().unwrap().member.environment.index.flush().await.unwrap();
    let request = api::ExportGroupRequest {
        namespace: "agent".into(),
        group: "group".into(),
        format_version: 3,
    };
    let parts = stub.export_group(request.clone()).await.unwrap().into_inner();
    let client = Client::new(&leader.get_endpoint(), ClientOptions::default()).unwrap();
    let set_deadline = async |deadline: &str| {
        let values = [("erasure.deadline".into(), deadline.into())].into();
        let request = api::UpdatePolicyRequest { values, ..Default::default() };
        client.update_policy(request).await.unwrap();
    };

    set_deadline("30s").await;
    let group = client.group("agent", "group");
    group.commit().put("deleted", "value").await.unwrap();
    group.commit().delete("deleted").await.unwrap();
    // The node ends an unread stream after 60 s in any case.
    client.erase_within(Duration::from_secs(45), |_| {}).await.unwrap();
    let status = parts.map_ok(drop).try_collect::<()>().await.unwrap_err();
    assert_eq!(get_kind(&status), ErrorKind::Unavailable, "{status:?}");
    assert!(status.message().contains("erasure.deadline"), "{status:?}");

    set_deadline("24h").await;
    let parts: Vec<_> = client.export_group(request).await.unwrap().try_collect().await.unwrap();
    let last_part = parts.last().unwrap();
    assert!(matches!(last_part, api::export_part::Part::Data(data) if data.ends_with(b"inline")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_export_neither_delays_nor_fails_at_the_erasure_of_another_group() {
    let fixture = Fixture::start(16 * MIB).await;
    let leader = &fixture.nodes[0];
    let client = Client::new(&leader.get_endpoint(), ClientOptions::default()).unwrap();
    let commit = client.group("agent", "group").commit().put("title", "inline");
    commit.append("trace", ["first", "second"]).await.unwrap();
    client.group("agent", "group").commit().put("video", vec![7; 9 << 20]).await.unwrap();
    // An export holds its segments, so it would delay the erasure of a group that shares one.
    for node in &fixture.nodes {
        let service = node.gateway.get_service().unwrap();
        service.get_node().unwrap().store.segments.seal_open_segments().await.unwrap();
    }
    client.group("agent", "other").commit().put("state", "value").await.unwrap();
    let service = leader.gateway.get_service().unwrap();
    service.get_node().unwrap().member.environment.index.flush().await.unwrap();
    let request = api::ExportGroupRequest {
        namespace: "agent".into(),
        group: "group".into(),
        format_version: 3,
    };
    let mut stub = MemoryClient::new(leader.connect_with_small_window().await);
    let parts = stub.export_group(request.clone()).await.unwrap().into_inner();

    client.group("agent", "other").delete().await.unwrap();
    // The node ends an unread stream after 60 s in any case.
    client.erase_within(Duration::from_secs(45), |_| {}).await.unwrap();
    let actual: Vec<_> = parts.map_ok(|message| message.part.unwrap()).try_collect().await.unwrap();
    let expected: Vec<_> = client.export_group(request).await.unwrap().try_collect().await.unwrap();
    assert!(actual[1..] == expected[1..], "the pages or the data differ");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn further_pipelines_of_a_connection_are_bounded() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, _client) = start_cluster(root.path()).await;
    let (node, resource) = (&nodes[0], Resource::PipelineStreams);
    let open_stream = async |channel: &Channel| {
        PipelineClient::new(channel.clone()).run(stream::pending::<api::PipelineRequest>()).await
    };
    let channel = node.connect().await;
    let _streams = [open_stream(&channel).await.unwrap(), open_stream(&channel).await.unwrap()];
    assert_eq!(node.get_admission().get_status(resource).used_cost, 1);
    let _permit =
        node.get_admission().force_admit(resource, FlowId::of_tenant(DEFAULT_TENANT), 8191);
    assert_overloaded(&open_stream(&channel).await.unwrap_err(), "pipeline");
    open_stream(&node.connect().await).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn further_calls_of_a_connection_are_bounded() {
    let fixture = Fixture::start(1).await;
    let (node, resource) = (&fixture.nodes[0], Resource::CallStreams);
    let mut stub = MemoryClient::new(node.connect().await);
    let open_stream = |_| {
        let mut stub = stub.clone();
        tokio::spawn(async move { stub.commit_stream(stream::pending::<api::CommitPart>()).await })
    };
    let streams = Vec::from_iter((0..5).map(open_stream));
    wait_until("three streams are charged", || node.get_used_bytes(resource) == 3).await;
    let permit =
        node.get_admission().force_admit(resource, FlowId::of_tenant(DEFAULT_TENANT), 16_384);
    assert_overloaded(&stub.read(create_read()).await.unwrap_err(), "call_streams");
    MemoryClient::new(node.connect().await).read(create_read()).await.unwrap();
    streams.iter().for_each(JoinHandle::abort);
    drop((permit, stub));
    wait_until("nothing is charged", || node.get_used_bytes(resource) == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_are_limited_by_the_memory_budget() {
    use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
    use tokio::io::AsyncReadExt;
    let maximum = getrlimit(Nofile).maximum;
    setrlimit(Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let root = tempfile::tempdir().unwrap();
    let options = start_nodes(root.path(), 1).await.remove(0).stop().await;
    let node = TestNode::start(ServerOptions { memory_budget_bytes: Some(0), ..options });
    let (node, mut closures) = (node.await.unwrap(), FuturesUnordered::new());
    for _ in 0..=tiermem_admission::compute_connection_capacity(0) {
        let mut socket = tokio::net::TcpStream::connect(node.get_endpoint()).await.unwrap();
        closures.push(async move { socket.read_to_end(&mut Vec::new()).await });
    }
    timeout(TIMEOUT / 2, closures.next()).await.expect("an idle connection is closed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commit_with_too_many_metadata_keys_is_refused_before_it_is_decoded() {
    let fixture = Fixture::start(1).await;
    let node = &fixture.nodes[0];
    let mut commit = create_commit("agent", Bytes::new());
    let metadata = (0..1250).map(|key| (format!("{key:x}"), String::new())).collect();
    let put = api::Put { metadata, ..commit.puts.remove(0) };
    let put_count = tiermem_proto::limits::MAX_METADATA_KEY_COUNT / 1250 + 1;
    commit
        .puts
        .extend((0..put_count).map(|index| api::Put { name: index.to_string(), ..put.clone() }));
    // With this, the decoding of the commit would be refused as an overload.
    let _permit = node.get_admission().force_admit(Resource::MetadataMemory, FlowId::NODE, 1 << 30);
    let client = Client::new(&node.get_endpoint(), ClientOptions::default()).unwrap();
    assert_eq!(client.commit(commit.clone()).await.unwrap_err().kind(), ErrorKind::LimitExceeded);
    let status = MemoryClient::new(node.connect().await).commit(commit).await.unwrap_err();
    assert_eq!(get_kind(&status), ErrorKind::LimitExceeded, "{status:?}");
}
