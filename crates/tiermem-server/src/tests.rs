//! Clusters of [`NodeServer`]s in one process, on loopback sockets and temporary directories.

use std::path::Path;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tiermem_archive::{ArchiveOptions, ArchiveServer};
use tiermem_client::{Client, ClientOptions};
use tiermem_member::node_rows::CLUSTER_KEY;
use tiermem_proto::api::memory_client::MemoryClient;
use tiermem_proto::api::{self, commit_part, read_part};
use tiermem_proto::{DIRECT_METADATA_KEY, Error, ErrorKind};
use tiermem_storage::StorageError;
use tokio::task::JoinHandle;
use tonic::transport::Channel;

use crate::*;

#[cfg(debug_assertions)]
mod abandoned_reads;
#[cfg(debug_assertions)]
mod archive_durability;
mod client_identity;
mod copies;
mod deadlines;
mod halts;
mod late_attempts;
mod metadata_recovery;
mod network_faults;
mod partial_views;
#[cfg(debug_assertions)]
mod pipeline_checks;
mod request_age;
mod row_repair;
mod slow_clients;
#[cfg(debug_assertions)]
mod split_prefetch;
mod split_searches;
mod term_queries;

const TIMEOUT: Duration = Duration::from_secs(60);

struct TestNode {
    options: ServerOptions,
    gateway: Arc<Gateway>,
    shutdown: CancellationToken,
    task: JoinHandle<Result<(), ServerError>>,
}

impl TestNode {
    /// Starts a node on free ports.
    async fn create(root: &Path, name: String, archive_address: SocketAddr) -> Self {
        let mut options = ServerOptions {
            data_directory: root.join(&name),
            name,
            zone: String::new(),
            listen_address: ([127, 0, 0, 1], 0).into(),
            advertise_host: None,
            advertise_peer_address: None,
            seed_endpoints: Vec::new(),
            moved_from: None,
            archive_addresses: vec![archive_address],
            archive_host_names: Default::default(),
            config: Default::default(),
            memory_budget_bytes: None,
            credentials: None,
        };
        options.config.archive.url = Some("s3://tiermem".into());
        options.config.archive.durable = Some(true);
        loop {
            options.listen_address.set_port(reserve_ports());
            match Self::start(options.clone()).await {
                Err(ServerError::Listen { .. }) => {}
                result => return result.unwrap(),
            }
        }
    }

    async fn start(options: ServerOptions) -> Result<Self, ServerError> {
        let server = NodeServer::bind(options.clone(), start_workers()).await?;
        let (gateway, shutdown) = (server.gateway.clone(), CancellationToken::new());
        let task = tokio::spawn(server.serve(shutdown.clone().cancelled_owned()));
        Ok(Self { options, gateway, shutdown, task })
    }

    async fn stop(self) -> ServerOptions {
        self.shutdown.cancel();
        self.task.await.unwrap().unwrap();
        self.options
    }

    fn get_endpoint(&self) -> String {
        self.options.listen_address.to_string()
    }

    async fn connect(&self) -> Channel {
        let endpoint = Channel::from_shared(format!("http://{}", self.get_endpoint())).unwrap();
        endpoint.connect().await.unwrap()
    }

    fn fail(&self, error: StorageError) {
        self.gateway.get_service().unwrap().environment.tasks.fail(error);
    }
}

/// Returns the first of four ports. As in the launcher, a UDP socket with that number keeps concurrent
/// tests away from them, also while the node is stopped. It stays open until the process exits.
fn reserve_ports() -> u16 {
    loop {
        let port = rand::random_range(2500..7500) * 4;
        if let Ok(reservation) = std::net::UdpSocket::bind(("127.0.0.1", port)) {
            std::mem::forget(reservation);
            return port;
        }
    }
}

async fn start_nodes(root: &Path, node_count: usize) -> Vec<TestNode> {
    let options = ArchiveOptions {
        credentials: None,
        advertise_host: None,
        data_directory: root.join("archive"),
        listen_address: ([127, 0, 0, 1], 0).into(),
        emulator: Default::default(),
    };
    let archive = ArchiveServer::bind(options).await.unwrap();
    let archive_address = archive.local_address();
    tokio::spawn(archive.serve(std::future::pending()));
    let create = |number| TestNode::create(root, format!("node-{number}"), archive_address);
    futures::future::join_all((1..=node_count).map(create)).await
}

async fn start_cluster(root: &Path) -> (Vec<TestNode>, Client) {
    let nodes = start_nodes(root, 5).await;
    let client = init_cluster(&nodes).await;
    (nodes, client)
}

async fn init_cluster(nodes: &[TestNode]) -> Client {
    let endpoints: Vec<_> = nodes.iter().map(TestNode::get_endpoint).collect();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::new(&endpoints.join(","), options).unwrap();
    client.init(api::InitRequest { endpoints, shard_count: 2 }).await.unwrap();
    wait_for_status(&client, |status| status.healthy).await;
    client
}

async fn wait_for_status(client: &Client, is_expected: impl Fn(&api::ClusterStatus) -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let status = client.get_status().await.unwrap();
        if is_expected(&status) {
            return;
        }
        assert!(Instant::now() < deadline, "problems: {:?}", status.problems);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn get_kind(status: &tonic::Status) -> ErrorKind {
    Error::from_status(status).unwrap_or_else(|| panic!("no detail in {status:?}")).kind()
}

fn create_commit(namespace: &str, data: Bytes) -> api::CommitRequest {
    let put = api::Put { name: "object".into(), data, ..Default::default() };
    api::CommitRequest {
        namespace: namespace.into(),
        group: "group".into(),
        puts: vec![put],
        ..Default::default()
    }
}

#[tokio::test]
async fn listener_queues_a_burst_of_connections() {
    let listener = bind_listener(([127, 0, 0, 1], 0).into(), "test").await.unwrap();
    let max_count = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
    // A connection stays in the backlog after its client has closed it.
    for index in 0..max_count.trim().parse::<u32>().unwrap().min(1000) {
        let connection = tokio::net::TcpStream::connect(listener.local_addr().unwrap());
        let result = tokio::time::timeout(TIMEOUT, connection).await;
        result.unwrap_or_else(|_| panic!("the backlog is full at connection {index}")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_forwards_requests_and_streams() {
    use commit_part::{End, Part, PutData};
    let root = tempfile::tempdir().unwrap();
    let (nodes, _) = start_cluster(root.path()).await;
    let mut not_leader_count = 0;
    for (number, node) in (1..).zip(&nodes) {
        let mut stub = MemoryClient::new(node.connect().await);
        stub.commit(create_commit(&format!("small-{number}"), Bytes::from("data"))).await.unwrap();

        let chunk = Bytes::from(vec![number; 1 << 20]);
        let mut parts = vec![Part::Header(create_commit("large", Bytes::new()))];
        parts.extend(vec![Part::PutData(PutData { put_index: 0, data: chunk.clone() }); 6]);
        let to_stream = |parts: Vec<Part>| {
            stream::iter(parts.into_iter().map(|part| api::CommitPart { part: Some(part) }))
        };
        let without_end = stub.commit_stream(to_stream(parts.clone())).await.unwrap_err();
        assert_eq!(get_kind(&without_end), ErrorKind::InvalidArgument);
        parts.push(Part::End(End {}));
        stub.commit_stream(to_stream(parts)).await.unwrap();

        let read = api::ReadRequest {
            namespace: "large".into(),
            group: "group".into(),
            objects: vec![api::ObjectRead { name: "object".into(), ..Default::default() }],
            ..Default::default()
        };
        let mut stub = stub.max_decoding_message_size(usize::MAX);
        let parts = stub.read_stream(read.clone()).await.unwrap().into_inner();
        let parts: Vec<_> = parts.try_collect().await.unwrap();
        let extract_data = |part: api::ReadPart| match part.part.unwrap() {
            read_part::Part::Header(header) => header.objects[0].data.clone(),
            read_part::Part::Data(data) => data,
        };
        assert!(
            parts.into_iter().map(extract_data).collect::<Vec<_>>().concat() == chunk.repeat(6)
        );

        let mut direct_read = tonic::Request::new(read);
        direct_read.metadata_mut().insert(DIRECT_METADATA_KEY, "1".parse().unwrap());
        if let Err(status) = stub.read(direct_read).await {
            assert_eq!(get_kind(&status), ErrorKind::NotLeader);
            not_leader_count += 1;
        }
        let page = stub.list_namespaces(api::ListNamespacesRequest::default()).await.unwrap();
        assert_eq!(page.get_ref().names.len(), usize::from(number) + 1);
    }
    assert!(not_leader_count > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_with_corrupt_metadata_catches_up_without_seeds() {
    let root = tempfile::tempdir().unwrap();
    let (mut nodes, client) = start_cluster(root.path()).await;
    client.commit(create_commit("namespace", Bytes::from("data"))).await.unwrap();
    let has_peer_file = |node: &TestNode| node.options.data_directory.join("peers").exists();
    wait_for_status(&client, |_| nodes.iter().all(has_peer_file)).await;

    let old_boot = client.get_status().await.unwrap().nodes[0].boot_id.clone();
    nodes[0].fail(StorageError::Corrupt("injected".into()));
    wait_for_status(&client, |status| status.healthy && status.nodes[0].boot_id != old_boot).await;
    assert!(nodes[0].options.data_directory.join("quarantine/index/current").exists());

    let options = nodes.pop().unwrap().stop().await;
    let names_command = |problem: &String| problem.contains("`tiermem node declare-lost node-5`");
    wait_for_status(&client, |status| status.problems.iter().any(names_command)).await;
    std::fs::write(options.data_directory.join("index/current"), "damaged").unwrap();
    nodes.push(TestNode::start(options).await.unwrap());
    wait_for_status(&client, |status| status.healthy).await;

    let snapshot = client.group("namespace", "group").read().object("object").await.unwrap();
    assert_eq!(snapshot.data("object").unwrap(), "data");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_with_an_undecodable_row_stops_and_keeps_its_metadata() {
    use tiermem_storage::index::{Index, LsmIndex};
    let root = tempfile::tempdir().unwrap();
    let options = start_nodes(root.path(), 1).await.remove(0).stop().await;
    let (directory, key) = (options.data_directory.clone(), CLUSTER_KEY);
    let open_index = || LsmIndex::open(directory.join("index"), &Default::default()).unwrap();
    let index = open_index();
    index.write(vec![(key.into(), Some("\x01".into()))]);
    index.flush().await.unwrap();
    index.close();

    let error = TestNode::start(options).await.err().unwrap().to_string();
    assert!(error.contains("cannot decode a stored record with a valid checksum"), "{error}");
    assert!(!directory.join("quarantine").exists());
    assert_eq!(open_index().snapshot().get(key).unwrap().unwrap(), "\x01");
}

/// Each node gets the address of another one, and knows only one seed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_resumes_after_all_addresses_have_changed() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client) = start_cluster(root.path()).await;
    client.commit(create_commit("namespace", Bytes::from("data"))).await.unwrap();
    let stopped = futures::future::join_all(nodes.into_iter().map(TestNode::stop)).await;
    let get_address = |index: usize| stopped[index % stopped.len()].listen_address;
    let mut nodes = Vec::new();
    for (index, mut options) in stopped.iter().cloned().enumerate() {
        let _ = std::fs::remove_file(options.data_directory.join("peers"));
        options.listen_address = get_address(index + 1);
        options.seed_endpoints = vec![get_address(index + 2).to_string()];
        nodes.push(TestNode::start(options).await.unwrap());
    }
    let has_address = |(status, node): (&api::NodeStatus, &TestNode)| {
        let map = node.gateway.get_service().unwrap().get_map().unwrap();
        let registered = map.nodes.into_values().map(|record| record.info.endpoint);
        status.endpoint == node.get_endpoint()
            && registered.eq(nodes.iter().map(TestNode::get_endpoint))
    };
    wait_for_status(&client, |status| {
        status.healthy && status.nodes.iter().zip(&nodes).all(has_address)
    })
    .await;
    let snapshot = client.group("namespace", "group").read().object("object").await.unwrap();
    assert_eq!(snapshot.data("object").unwrap(), "data");
}

#[tokio::test]
async fn status_prefers_a_member_to_a_node_without_a_cluster() {
    let (root, other_root) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (members, client) = start_cluster(root.path()).await;
    let outsiders = start_nodes(other_root.path(), 1).await;
    let get_endpoint =
        |node: &TestNode| node.gateway.get_service().unwrap().get_node_status().endpoint;
    let (member, outsider) = (get_endpoint(&members[0]), get_endpoint(&outsiders[0]));
    let cluster_id = client.get_status().await.unwrap().cluster_id;
    for (endpoints, expected) in [(format!("{outsider},{member}"), &*cluster_id), (outsider, "")] {
        let client = Client::new(&endpoints, ClientOptions::default()).unwrap();
        // Once both are connected, the first attempt of a call goes to the first endpoint.
        for _ in 0..5 {
            assert_eq!(client.get_status().await.unwrap().cluster_id, expected, "{endpoints}");
        }
    }
}

#[tokio::test]
async fn bad_requests_get_typed_errors() {
    let root = tempfile::tempdir().unwrap();
    let nodes = start_nodes(root.path(), 1).await;
    let channel = nodes[0].connect().await;
    let mut stub = MemoryClient::new(channel.clone());

    let status = stub.commit(create_commit("namespace", Bytes::new())).await.unwrap_err();
    assert!(
        get_kind(&status) == ErrorKind::Unavailable && status.message().contains("tiermem init")
    );
    let status =
        stub.commit(create_commit("namespace", vec![0; 64 << 20].into())).await.unwrap_err();
    assert!(get_kind(&status) == ErrorKind::LimitExceeded && status.message().contains("67108864"));
    let status = stub.commit_stream(stream::empty()).await.unwrap_err();
    assert_eq!(get_kind(&status), ErrorKind::InvalidArgument);

    // Field 1 of `CommitResponse` is a number, and that of `CommitRequest` is a string.
    let mut grpc = tonic::client::Grpc::new(channel);
    grpc.ready().await.unwrap();
    let request = tonic::Request::new(api::CommitResponse { version: 1, ..Default::default() });
    let codec = tonic_prost::ProstCodec::<_, api::CommitResponse>::default();
    let status =
        grpc.unary(request, "/tiermem.v1.Memory/Commit".parse().unwrap(), codec).await.unwrap_err();
    assert!(
        get_kind(&status) == ErrorKind::InvalidArgument && status.message().contains("namespace")
    );
}

#[tokio::test]
async fn bind_and_serve_name_what_stops_them() {
    let root = tempfile::tempdir().unwrap();
    let node = start_nodes(root.path(), 1).await.remove(0);
    type Change = fn(&mut ServerOptions);
    let cases: [(Change, &str); 5] = [
        (|_| {}, "is in use by another process"),
        (|options| options.data_directory.push("other"), "(the client port)"),
        (|options| options.name = "a\nb".into(), "node name \"a\\nb\""),
        (|options| options.seed_endpoints = vec!["host".into()], "\"host\" is not HOST:PORT"),
        (|options| options.config.archive = Default::default(), "archive.url is not set"),
    ];
    for (change, expected) in cases {
        let mut options = node.options.clone();
        change(&mut options);
        let error = NodeServer::bind(options, start_workers()).await.err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
    node.fail(StorageError::Fatal("fsync failed".into()));
    assert!(node.task.await.unwrap().unwrap_err().to_string().contains("fsync failed"));
}

#[tokio::test]
async fn only_the_retry_of_init_succeeds_on_an_existing_cluster() {
    let root = tempfile::tempdir().unwrap();
    let nodes = start_nodes(root.path(), 5).await;
    let services = Vec::from_iter(nodes.iter().map(|node| node.gateway.get_service().unwrap()));
    let addresses = Vec::from_iter(services.iter().map(|s| s.options.info.peer_address.clone()));
    let cluster_id = services[0].init_with_token(&addresses, 2, Some(1)).await.unwrap();
    assert_eq!(services[1].init_with_token(&addresses, 2, Some(1)).await.unwrap(), cluster_id);
    for token in [None, Some(2)] {
        let error = services[0].init_with_token(&addresses, 2, token).await.unwrap_err();
        assert!(error.message.contains("already belongs to cluster"), "{error}");
    }
}

/// Planted bugs and failpoints apply only to the thread of their test.
fn start_workers() -> Workers {
    Workers::start(std::num::NonZero::<usize>::MIN).unwrap()
}
