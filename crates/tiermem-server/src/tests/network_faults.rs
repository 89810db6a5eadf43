//! Clusters whose traffic passes proxies that change bytes, refuse connections, or lead to the wrong node.

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};

use super::*;

const PROXY_HOST: &str = "127.0.0.2";
const VALUE: &[u8] = b"balance=1000;";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Traffic {
    ClientRequests,
    ClientResponses,
    Peers,
}

#[derive(Default)]
struct Faults {
    /// The next `VALUE` in this traffic gets a changed bit.
    changed_traffic: Option<Traffic>,
    /// New peer connections reach the next node, as with stale DNS records.
    has_stale_records: bool,
    misdirected_count: usize,
    /// New connections to this client port are closed.
    blocked_port: Option<u16>,
    /// The connections to this port deliver nothing.
    paused_port: Option<u16>,
    /// Closes the open peer connections.
    disconnect: CancellationToken,
}

async fn relay_bytes(
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    traffic: Traffic,
    faults: &Mutex<Faults>,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    while let length @ 1.. = source.read(&mut buffer).await? {
        if let Some(offset) = memchr::memmem::find(&buffer[..length], VALUE)
            && faults.lock().changed_traffic.take_if(|changed| *changed == traffic).is_some()
        {
            buffer[offset + 8] ^= 8;
        }
        if faults.lock().paused_port == Some(source.local_addr()?.port()) {
            std::future::pending::<()>().await;
        }
        sink.write_all(&buffer[..length]).await?;
    }
    Ok(())
}

/// `stale_port` is present for a peer port.
async fn run_proxy(
    listener: TcpListener,
    stale_port: Option<u16>,
    faults: Arc<Mutex<Faults>>,
) -> std::io::Result<()> {
    let [requests, responses] = match stale_port {
        Some(_) => [Traffic::Peers; 2],
        None => [Traffic::ClientRequests, Traffic::ClientResponses],
    };
    loop {
        let (mut caller, _) = listener.accept().await?;
        let (faults, mut port) = (faults.clone(), listener.local_addr()?.port());
        if faults.lock().blocked_port == Some(port) {
            continue;
        }
        let mut disconnect = CancellationToken::new();
        if let Some(stale_port) = stale_port {
            let mut faults = faults.lock();
            disconnect = faults.disconnect.clone();
            if faults.has_stale_records {
                (port, faults.misdirected_count) = (stale_port, faults.misdirected_count + 1);
            }
        }
        tokio::spawn(disconnect.run_until_cancelled_owned(async move {
            let mut node = TcpStream::connect(("127.0.0.1", port)).await?;
            caller.set_nodelay(true).and(node.set_nodelay(true))?;
            let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
            tokio::select! {
                result = relay_bytes(from_caller, to_node, requests, &faults) => result,
                result = relay_bytes(from_node, to_caller, responses, &faults) => result,
            }
        }));
    }
}

async fn start_proxied_cluster(root: &Path) -> (Vec<TestNode>, Client, Arc<Mutex<Faults>>) {
    let options = join_all(start_nodes(root, 5).await.into_iter().map(TestNode::stop)).await;
    let (faults, mut endpoints) = (Arc::<Mutex<Faults>>::default(), Vec::new());
    for (index, node) in options.iter().enumerate() {
        let stale_port = options[(index + 1) % 5].get_peer_listen_address().port();
        let (port, peer_port) = (node.listen_address.port(), node.get_peer_listen_address().port());
        for (port, stale_port) in [(port, None), (peer_port, Some(stale_port))] {
            let listener = TcpListener::bind((PROXY_HOST, port)).await.unwrap();
            tokio::spawn(run_proxy(listener, stale_port, faults.clone()));
        }
        endpoints.push(format!("{PROXY_HOST}:{port}"));
    }
    let start_node = |options| {
        TestNode::start(ServerOptions { advertise_host: Some(PROXY_HOST.into()), ..options })
    };
    let nodes = try_join_all(options.into_iter().map(start_node)).await.unwrap();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::new(&endpoints.join(","), options).unwrap();
    client.init(api::InitRequest { endpoints, shard_count: 1 }).await.unwrap();
    wait_for_status(&client, |status| status.healthy).await;
    (nodes, client, faults)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn changed_bit_in_transit_is_neither_stored_nor_served() {
    let root = tempfile::tempdir().unwrap();
    let (_nodes, client, faults) = start_proxied_cluster(root.path()).await;
    // The large values take the streaming calls.
    for value_count in [1, 400_000] {
        let value = Bytes::from(VALUE.repeat(value_count));
        for traffic in [Traffic::ClientRequests, Traffic::ClientResponses, Traffic::Peers] {
            faults.lock().changed_traffic = Some(traffic);
            let group = client.group("n", format!("{traffic:?}-{value_count}"));
            group.commit().put("a", value.clone()).await.unwrap();
            assert!(group.get("a").await.unwrap().unwrap() == value, "{traffic:?}");
            wait_for_status(&client, |_| faults.lock().changed_traffic.is_none()).await;
        }
    }
    wait_for_status(&client, |status| status.healthy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_reconnect_after_stale_records_have_led_to_the_wrong_peers() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, client, faults) = start_proxied_cluster(root.path()).await;
    for node in &nodes {
        let service = node.gateway.get_service().unwrap();
        assert_eq!(service.get_routing().unwrap().node_id, service.get_node().unwrap().member.id.0);
    }
    faults.lock().has_stale_records = true;
    std::mem::take(&mut faults.lock().disconnect).cancel();
    // More than the 20 control connections between five nodes.
    let deadline = Instant::now() + TIMEOUT;
    while faults.lock().misdirected_count < 30 && Instant::now() < deadline {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(faults.lock().misdirected_count > 0);
    faults.lock().has_stale_records = false;
    client.commit(create_commit("n", VALUE.into())).await.unwrap();
    wait_for_status(&client, |status| status.healthy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forwarder_reports_a_leader_that_it_cannot_reach() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, _client, faults) = start_proxied_cluster(root.path()).await;
    let get_routing = |node: &TestNode| node.gateway.get_service().unwrap().get_routing().unwrap();
    let leader_id = get_routing(&nodes[0]).shards[0].leader_id;
    let find_node = |is_leader| {
        nodes.iter().find(|node| (get_routing(node).node_id == leader_id) == is_leader).unwrap()
    };
    faults.lock().blocked_port = Some(find_node(true).options.listen_address.port());
    let mut stub = MemoryClient::new(find_node(false).connect().await);
    let mut commit_stub = stub.clone();
    let _commit =
        tokio::spawn(async move { commit_stub.commit(create_commit("n", VALUE.into())).await });
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let routing = stub.get_routing(api::GetRoutingRequest::default()).await.unwrap();
        if routing.get_ref().unreachable_node_ids.contains(&leader_id) {
            break;
        }
        assert!(Instant::now() < deadline, "node {leader_id} is not reported");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_lookups_make_no_node_unreachable() {
    let root = tempfile::tempdir().unwrap();
    let options = join_all(start_nodes(root.path(), 5).await.into_iter().map(TestNode::stop)).await;
    let endpoints = options.iter().map(|node| format!("localhost:{}", node.listen_address.port()));
    let endpoints = Vec::from_iter(endpoints);
    let start_node = |options| {
        TestNode::start(ServerOptions { advertise_host: Some("localhost".into()), ..options })
    };
    let nodes = try_join_all(options.into_iter().map(start_node)).await.unwrap();
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = Client::new(&endpoints.join(","), options).unwrap();
    client.init(api::InitRequest { endpoints, shard_count: 1 }).await.unwrap();
    wait_for_status(&client, |status| status.healthy).await;
    let (gateway, deadline) = (&nodes[0].gateway, Instant::now() + TIMEOUT);
    loop {
        // The C library waits this long for the first name server.
        let resolver = tiermem_security::Resolver::new(|_| {
            std::thread::sleep(Duration::from_secs(5));
            Ok(vec![([127, 0, 0, 1], 0).into()])
        });
        let (service, credentials) = (gateway.get_service().unwrap(), &gateway.client_credentials);
        let status = admin_service::collect_cluster_status(service, credentials, &resolver).await;
        if status.unwrap().nodes.iter().filter(|node| node.reachable).count() == 5 {
            break;
        }
        assert!(Instant::now() < deadline, "running nodes are reported as unreachable");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_name_is_resolved_for_each_connection() {
    let root = tempfile::tempdir().unwrap();
    let credentials = tiermem_security::Credentials::generate(&root.path().join("credentials"));
    let mut options = start_nodes(root.path(), 1).await.remove(0).stop().await;
    for (index, credentials) in [None, Some(credentials.unwrap())].into_iter().enumerate() {
        let archive = ArchiveServer::bind(ArchiveOptions {
            credentials: credentials.clone(),
            advertise_host: None,
            data_directory: root.path().join(format!("moved-{index}")),
            listen_address: ([127, 0, 0, 3], 0).into(),
            emulator: Default::default(),
        });
        let archive = archive.await.unwrap();
        let address = archive.local_address();
        tokio::spawn(archive.serve(std::future::pending()));
        let old_address = SocketAddr::from(([127, 0, 0, 4], address.port()));
        options.archive_addresses = vec![old_address];
        options.archive_host_names = [(old_address, "archive".into())].into();
        options.credentials = credentials;
        let resolver = tiermem_security::Resolver::new(move |name| {
            Ok(Vec::from_iter((name == "archive").then(|| SocketAddr::new(address.ip(), 0))))
        });
        let (store, deadline) =
            (options.connect_archive(&resolver).unwrap(), Instant::now() + TIMEOUT);
        // A lookup that is slow yields the previous address.
        while let Err(error) = store.create_striped_store().list_with_delimiter(None).await {
            assert!(Instant::now() < deadline, "{error}");
        }
        // Without a name server, the address from the start serves, however old it is.
        options.archive_addresses = vec![address];
        options.archive_host_names = [(address, "archive".into())].into();
        let resolver =
            tiermem_security::Resolver::new(|_| Err(std::io::ErrorKind::TimedOut.into()));
        let store = options.connect_archive(&resolver.with_max_address_age(Duration::ZERO));
        store.unwrap().create_striped_store().list_with_delimiter(None).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unresponsive_node_holds_no_permit_of_an_access_change() {
    let root = tempfile::tempdir().unwrap();
    let (nodes, _client, faults) = start_proxied_cluster(root.path()).await;
    let (service, deadline) = (nodes[0].gateway.get_service().unwrap(), Instant::now() + TIMEOUT);
    faults.lock().paused_port = Some(nodes[4].options.get_peer_listen_address().port());
    for index in 0.. {
        let (permit, release) = tokio::sync::oneshot::channel::<()>();
        let (name, change) = (format!("tenant-{index}"), Default::default());
        let command = tiermem_control::AccessCommand::PutTenant { name, change, may_create: true };
        let mut change = Box::pin(service.change_access_with_permit(command, None, permit));
        tokio::select! {
            biased;
            _ = &mut change => assert!(Instant::now() < deadline, "each change has kept its permit"),
            _ = release => break,
        }
    }
}
