//! Three gRPC servers that share one shard, which stores one value, and follow scripted faults.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tiermem_client::api::memory_server::{Memory, MemoryServer};
use tiermem_client::api::pipeline_server::{Pipeline, PipelineServer};
use tiermem_client::api::*;
use tiermem_client::{Bytes, Client, ClientOptions, Error};
use tiermem_proto::{CLUSTER_IDENTITY_METADATA_KEY, DIRECT_METADATA_KEY, GroupKey, NodeId};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};

use crate::erasure::OldAdminService;
use crate::proxy::Proxy;

pub const CLUSTER_TIME_US: u64 = 1_000_000_000_000;
const READ_PART_BYTES: usize = 100_000;

type Reply<T> = Result<Response<T>, Status>;

/// What the leader does with the next call.
pub enum Fault {
    Reject(Error),
    Delay(Duration),
    /// Applies a commit, or sends the first data part of a read, then runs the function and hangs.
    Hang(fn(&MockCluster)),
    /// Runs the function after this many bytes of a streamed commit, and hangs.
    InterruptUpload(usize, fn(&MockCluster)),
    /// Delays each data part of a read.
    Throttle(Duration),
}

#[derive(Default)]
pub struct State {
    pub leader_id: u32,
    /// Unless it is 0, a split has moved the group `n/g` to shard 2, which this node leads.
    pub child_leader_id: u32,
    /// This node answers a confirmation with the version 40, and the others with 0.
    pub waiting_node_id: u32,
    /// Each confirmation is answered after this delay, with a version above its `observed_version`.
    pub refusal_delay: Option<Duration>,
    /// `GetRouting` never answers.
    pub ignores_probes: bool,
    /// This node belongs to no cluster.
    pub empty_node_id: u32,
    /// This node reaches no other: it reports no leader, and never answers a forwarded commit.
    pub isolated_node_id: u32,
    /// This node knows the leader, but reports it as unreachable, and never answers a forwarded commit.
    pub blocked_forwarder_id: u32,
    /// This node has an unconfirmed time, which is far ahead.
    pub unconfirmed_node_id: u32,
    /// How far the time of each of the nodes 1, 2 and 3 has advanced. `verify_time` yields the greatest value.
    pub time_offsets_us: [u64; 3],
    /// Each node reports the time 0 as confirmed, unless the request has `verify_time`.
    pub has_outdated_time: bool,
    /// Each node reports the local time plus its skew as unconfirmed, with the skews of the others as bounds.
    pub disputed_skews: Option<[Duration; 3]>,
    /// The nodes report their bounds as builds of cluster version 5 do.
    pub omits_time_bounds: bool,
    /// With 0, the nodes report neither this nor the newest version of their build.
    pub cluster_version: u32,
    /// The nodes do not report their IDs, as builds before cluster version 7 do.
    pub omits_node_id: bool,
    /// The identities in the routing of nodes 1, 2 and 3.
    pub identities: [Option<routing::Identity>; 3],
    /// The cluster identity in the latest call that was no probe, and not in a pipeline.
    pub expected_identity: u64,
    /// The start key of a second shard in the routing.
    pub boundary: Option<Bytes>,
    /// Replaces `READ_PART_BYTES`.
    pub read_part_bytes: Option<usize>,
    pub faults: VecDeque<Fault>,
    /// For each call that reached the leader, whether it was direct.
    pub calls: Vec<bool>,
    /// The commit attempts that reached the leader, without their puts and appends.
    pub commits: Vec<CommitRequest>,
    /// The attempts to delete a namespace, which all fail.
    pub deletion_count: usize,
    /// The IDs of all commit attempts that reached the leader.
    pub attempted_ids: Vec<RequestId>,
    /// The index plus one is the version.
    pub applied_ids: Vec<RequestId>,
    pub value: Bytes,
    pub records: Vec<Bytes>,
}

#[derive(Clone)]
pub struct MockCluster {
    pub state: Arc<Mutex<State>>,
    /// The advertised endpoints of nodes 1, 2 and 3.
    pub proxies: Vec<Proxy>,
    /// The endpoints behind the proxies.
    pub private_endpoints: Vec<String>,
}

impl MockCluster {
    /// Starts a cluster that node 1 leads.
    pub async fn start(faults: impl IntoIterator<Item = Fault>) -> Self {
        let state =
            State { leader_id: 1, faults: faults.into_iter().collect(), ..State::default() };
        let mut cluster =
            Self { state: Arc::new(state.into()), proxies: vec![], private_endpoints: vec![] };
        let listeners = [(); 3].map(|()| TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap());
        for listener in &listeners {
            let address = listener.local_addr().unwrap();
            cluster.proxies.push(Proxy::start(address).await);
            cluster.private_endpoints.push(address.to_string());
        }
        for (node_id, listener) in (1..).zip(listeners) {
            let node = MockNode { node_id, cluster: cluster.clone() };
            let server = Server::builder().add_service(PipelineServer::new(node.clone()));
            let server = server.add_service(MemoryServer::new(node)).add_service(OldAdminService);
            let listener = listener.with_nodelay(Some(true));
            tokio::spawn(server.serve_with_incoming(listener));
        }
        cluster
    }

    /// Creates a client that knows only node 1.
    pub fn connect(&self) -> Client {
        let options = ClientOptions {
            timeout: Duration::from_secs(60),
            forwarding: false,
            credentials: None,
        };
        Client::new(&self.proxies[0].endpoint, options).unwrap()
    }

    pub fn elect(&self, leader_id: u32) {
        self.state.lock().leader_id = leader_id;
    }
}

#[derive(Clone)]
struct MockNode {
    node_id: u32,
    cluster: MockCluster,
}

impl MockNode {
    fn is_isolated(&self) -> bool {
        self.cluster.state.lock().isolated_node_id == self.node_id
    }

    fn is_blocked_forwarder(&self) -> bool {
        self.cluster.state.lock().blocked_forwarder_id == self.node_id
    }

    /// A request that is not direct is served as if it had been forwarded.
    fn admit<T>(&self, request: &Request<T>) -> Result<Option<Fault>, Status> {
        let is_direct = request.metadata().contains_key(DIRECT_METADATA_KEY);
        let mut state = self.cluster.state.lock();
        if state.empty_node_id == self.node_id {
            return Err(Error::unavailable("this node belongs to no cluster").into());
        }
        if is_direct && state.leader_id != self.node_id {
            let leader = Some(NodeId(state.leader_id));
            let hint = leader.filter(|_| state.isolated_node_id != self.node_id);
            return Err(Error::not_leader(hint).into());
        }
        if let Some(identity) = request.metadata().get(CLUSTER_IDENTITY_METADATA_KEY) {
            state.expected_identity = identity.to_str().unwrap().parse().unwrap();
        }
        state.calls.push(is_direct);
        Ok(state.faults.pop_front())
    }

    async fn apply(&self, request: CommitRequest, fault: Option<Fault>) -> Reply<CommitResponse> {
        let header = CommitRequest { puts: vec![], appends: vec![], ..request.clone() };
        self.cluster.state.lock().commits.push(header);
        if !request.cancelled_calls.is_empty() {
            let mut conflict = Error::new(tiermem_client::ErrorKind::Conflict, "wrong version");
            conflict.detail.recorded = true;
            return Err(
                if let Some(Fault::Reject(error)) = fault { error } else { conflict }.into()
            );
        }
        let request_id = request.request_id.unwrap();
        let version = {
            let mut state = self.cluster.state.lock();
            state.attempted_ids.push(request_id);
            if let Some(Fault::Reject(error)) = fault {
                return Err(error.into());
            }
            if !state.applied_ids.contains(&request_id) {
                state.applied_ids.push(request_id);
                state.value = request.puts.first().map(|put| put.data.clone()).unwrap_or_default();
                state.records.extend(request.appends.into_iter().flat_map(|a| a.records));
            }
            state.applied_ids.iter().position(|id| *id == request_id).unwrap() as u64 + 1
        };
        match fault {
            Some(Fault::Delay(duration)) => tokio::time::sleep(duration).await,
            Some(Fault::Hang(action)) => hang(&self.cluster, action).await,
            _ => {}
        }
        Ok(Response::new(CommitResponse { version, ..CommitResponse::default() }))
    }
}

async fn hang(cluster: &MockCluster, action: fn(&MockCluster)) {
    action(cluster);
    std::future::pending().await
}

#[tonic::async_trait]
impl Pipeline for MockNode {
    type RunStream = BoxStream<'static, Result<PipelineResponse, Status>>;

    /// Every read is too large for the pipeline.
    async fn run(&self, request: Request<Streaming<PipelineRequest>>) -> Reply<Self::RunStream> {
        use pipeline_response::Result::{Commit, Failure, Read};
        let node = self.clone();
        let answer = move |PipelineRequest { call_id, call, .. }| {
            let node = node.clone();
            async move {
                let result = match call.unwrap() {
                    pipeline_request::Call::Read(_) => {
                        Read(ReadResponse { streamed: true, ..Default::default() })
                    }
                    pipeline_request::Call::TermQuery(_) => {
                        Failure(Error::unavailable("the mock has no replicas").into())
                    }
                    pipeline_request::Call::Commit(commit) => {
                        let mut request = Request::new(commit);
                        request.metadata_mut().insert(DIRECT_METADATA_KEY, 1.into());
                        match node.commit(request).await {
                            Ok(response) => Commit(response.into_inner()),
                            Err(status) => Failure(Error::from_status(&status).unwrap().into()),
                        }
                    }
                };
                Ok(PipelineResponse { call_id, result: Some(result), ..Default::default() })
            }
        };
        Ok(Response::new(request.into_inner().map_ok(answer).try_buffer_unordered(64).boxed()))
    }
}

#[tonic::async_trait]
impl Memory for MockNode {
    async fn get_routing(&self, request: Request<GetRoutingRequest>) -> Reply<Routing> {
        if self.cluster.state.lock().ignores_probes {
            return std::future::pending().await;
        }
        if self.cluster.state.lock().empty_node_id == self.node_id {
            return Err(Error::unavailable("this node belongs to no cluster").into());
        }
        let is_time_unconfirmed = self.cluster.state.lock().unconfirmed_node_id == self.node_id
            && !request.get_ref().verify_time;
        let time_us = CLUSTER_TIME_US * if is_time_unconfirmed { 100 } else { 1 };
        let is_outdated =
            self.cluster.state.lock().has_outdated_time && !request.get_ref().verify_time;
        let offsets_us = self.cluster.state.lock().time_offsets_us;
        let offset_us = match request.get_ref().verify_time {
            true => offsets_us.into_iter().max().unwrap(),
            false => offsets_us[self.node_id as usize - 1],
        };
        let time_us = if is_outdated { 0 } else { time_us + offset_us };
        let nodes = (1..).zip(&self.cluster.proxies).map(|(node_id, proxy)| routing::Node {
            node_id,
            name: format!("node-{node_id}"),
            endpoint: proxy.endpoint.clone(),
        });
        let (replica_ids, leader_id) = (vec![1, 2, 3], self.cluster.state.lock().leader_id);
        let leader_id = if self.is_isolated() { 0 } else { leader_id };
        let mut shards =
            vec![routing::Shard { shard_id: 1, replica_ids, leader_id, ..Default::default() }];
        if let Some(start_key) = self.cluster.state.lock().boundary.clone() {
            shards.push(routing::Shard { shard_id: 2, start_key, ..shards[0].clone() });
            shards[0].end_key = shards[1].start_key.clone();
        }
        if let leader_id @ 1.. = self.cluster.state.lock().child_leader_id {
            let start_key = GroupKey::new("default", "n", "a").as_bytes().to_vec().into();
            shards.push(routing::Shard { shard_id: 2, start_key, leader_id, ..shards[0].clone() });
        }
        let nodes = nodes.collect();
        let identity = self.cluster.state.lock().identities[self.node_id as usize - 1].clone();
        let skews = self.cluster.state.lock().disputed_skews;
        let skews_us = skews.unwrap_or_default().map(|skew| skew.as_micros() as u64);
        let skew_us = skews_us[self.node_id as usize - 1];
        let time_us = skews.map_or(time_us, |skews| {
            (UNIX_EPOCH.elapsed().unwrap() + skews[self.node_id as usize - 1]).as_micros() as u64
        });
        let lead_us = skew_us - skews_us.iter().min().unwrap();
        let lag_us = skews_us.iter().max().unwrap() - skew_us;
        let bounds = tiermem_proto::TimeBounds {
            earliest_us: time_us - lead_us,
            latest_us: time_us + lag_us,
        };
        let time_fields = match self.cluster.state.lock().omits_time_bounds {
            true => {
                Routing { max_time_lead_us: lead_us, max_time_lag_us: lag_us, ..Routing::default() }
            }
            false => Routing {
                time_bounds: (!is_time_unconfirmed).then(|| bounds.into()),
                ..Routing::default()
            },
        };
        let cluster_version = self.cluster.state.lock().cluster_version;
        let node_id = if self.cluster.state.lock().omits_node_id { 0 } else { self.node_id };
        Ok(Response::new(Routing {
            node_id,
            unreachable_node_ids: Vec::from_iter(self.is_blocked_forwarder().then_some(leader_id)),
            identity,
            cluster_version,
            max_cluster_version: if cluster_version == 0 { 0 } else { cluster_version.max(6) },
            map_version: shards.len() as u64,
            cluster_time_us: time_us,
            unix_time_us: time_us,
            is_time_unconfirmed: is_time_unconfirmed || skews.is_some(),
            nodes,
            shards,
            ..time_fields
        }))
    }

    async fn commit(&self, request: Request<CommitRequest>) -> Reply<CommitResponse> {
        if (self.is_isolated() || self.is_blocked_forwarder())
            && !request.metadata().contains_key(DIRECT_METADATA_KEY)
        {
            return std::future::pending().await;
        }
        if request.get_ref().confirmation_id != 0 {
            let refusal_delay = self.cluster.state.lock().refusal_delay;
            if let Some(delay) = refusal_delay {
                tokio::time::sleep(delay).await;
                let version = request.get_ref().observed_version() + 1;
                return Ok(Response::new(CommitResponse { version, ..CommitResponse::default() }));
            }
            let is_waiting = self.cluster.state.lock().waiting_node_id == self.node_id;
            let version = if is_waiting { 40 } else { 0 };
            return Ok(Response::new(CommitResponse { version, ..CommitResponse::default() }));
        }
        let fault = self.admit(&request)?;
        self.apply(request.into_inner(), fault).await
    }

    async fn commit_stream(
        &self,
        request: Request<Streaming<CommitPart>>,
    ) -> Reply<CommitResponse> {
        let fault = self.admit(&request)?;
        let mut parts = request.into_inner();
        let (mut commit, mut value) = (CommitRequest::default(), Vec::new());
        while let Some(message) = parts.message().await? {
            match message.part.unwrap() {
                commit_part::Part::NewRequestId(_) => {
                    panic!("the routing has no deduplication window")
                }
                commit_part::Part::Header(header) => {
                    value.extend(&header.puts[0].data);
                    commit = header;
                }
                commit_part::Part::PutData(part) => value.extend_from_slice(&part.data),
                commit_part::Part::AppendRecords(part) => {
                    commit.appends[part.append_index as usize].records.extend(part.records);
                }
                commit_part::Part::End(_) => {
                    commit.puts[0].data = value.into();
                    return self.apply(commit, fault).await;
                }
            }
            if let Some(Fault::InterruptUpload(size, action)) = fault
                && value.len() >= size
            {
                hang(&self.cluster, action).await;
            }
        }
        Err(Error::invalid_argument("no end part").into())
    }

    type ReadStreamStream = BoxStream<'static, Result<ReadPart, Status>>;

    async fn read_stream(&self, request: Request<ReadRequest>) -> Reply<Self::ReadStreamStream> {
        let fault = self.admit(&request)?;
        let state = self.cluster.state.lock();
        let ObjectRead { name, offset, .. } = request.into_inner().objects.remove(0);
        let (version, value) = (state.applied_ids.len() as u64, &state.value[offset as usize..]);
        let object = Object { name, version, data_length: value.len() as u64, ..Object::default() };
        let record_sizes = state.records.iter().map(|record| record.len() as u32).collect();
        let traces = vec![Trace { name: "t".into(), record_sizes, ..Trace::default() }];
        let header = ReadResponse {
            version,
            objects: vec![object],
            traces,
            streamed: true,
            ..Default::default()
        };
        let data = [value, &state.records.concat()].concat();
        let data_parts = data
            .chunks(state.read_part_bytes.unwrap_or(READ_PART_BYTES))
            .map(|c| read_part::Part::Data(c.to_vec().into()));
        let parts: Vec<_> =
            [read_part::Part::Header(header)].into_iter().chain(data_parts).collect();
        let context = Arc::new((self.cluster.clone(), fault));
        let parts = stream::iter(parts).enumerate().then(move |(index, part)| {
            let context = context.clone();
            async move {
                match context.1 {
                    Some(Fault::Hang(action)) if index == 2 => hang(&context.0, action).await,
                    Some(Fault::Throttle(duration)) => tokio::time::sleep(duration).await,
                    _ => {}
                }
                Ok(ReadPart { part: Some(part) })
            }
        });
        Ok(Response::new(parts.boxed()))
    }

    async fn list_groups(&self, request: Request<ListGroupsRequest>) -> Reply<NamePage> {
        self.admit(&request)?;
        let (names, next_cursor) = match request.get_ref().cursor.as_str() {
            "" => (vec!["a".into(), "b".into()], "b"),
            "b" => (vec![], "c"),
            _ => (vec!["d".into()], ""),
        };
        Ok(Response::new(NamePage { names, next_cursor: next_cursor.into(), ..Default::default() }))
    }

    async fn read(&self, _: Request<ReadRequest>) -> Reply<ReadResponse> {
        Err(Status::unimplemented("Read"))
    }

    async fn stat(&self, _: Request<StatRequest>) -> Reply<StatResponse> {
        Err(Status::unimplemented("Stat"))
    }

    async fn search(&self, _: Request<SearchRequest>) -> Reply<SearchResponse> {
        Err(Status::unimplemented("Search"))
    }

    async fn explain(&self, _: Request<ExplainRequest>) -> Reply<ExplainResponse> {
        Err(Status::unimplemented("Explain"))
    }

    type ExportGroupStream = BoxStream<'static, Result<ExportPart, Status>>;

    async fn export_group(&self, _: Request<ExportGroupRequest>) -> Reply<Self::ExportGroupStream> {
        Err(Status::unimplemented("ExportGroup"))
    }

    async fn prefetch(&self, _: Request<PrefetchRequest>) -> Reply<PrefetchResponse> {
        Err(Status::unimplemented("Prefetch"))
    }

    async fn set_overrides(&self, _: Request<SetOverridesRequest>) -> Reply<SetOverridesResponse> {
        Err(Status::unimplemented("SetOverrides"))
    }

    async fn get_overrides(&self, _: Request<GetOverridesRequest>) -> Reply<Overrides> {
        Err(Status::unimplemented("GetOverrides"))
    }

    async fn r#move(&self, _: Request<MoveRequest>) -> Reply<MoveResponse> {
        Err(Status::unimplemented("Move"))
    }

    async fn list_namespaces(&self, _: Request<ListNamespacesRequest>) -> Reply<NamePage> {
        Err(Status::unimplemented("ListNamespaces"))
    }

    async fn delete_namespace(
        &self,
        _: Request<DeleteNamespaceRequest>,
    ) -> Reply<DeleteNamespaceResponse> {
        self.cluster.state.lock().deletion_count += 1;
        Err(Status::unimplemented("DeleteNamespace"))
    }
}
