//! Chooses the node for an attempt, and detects attempts that wait for the wrong node.
//!
//! All knowledge comes from probes (`GetRouting`) and `NotLeader` replies. Probes run only on
//! demand, at most one for each peer, and all calls share their results.

mod first_read;
mod identity;
mod voters;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use tiermem_proto::api::{GetRoutingRequest, Routing};
use tiermem_proto::boundary::is_owner_hidden;
use tiermem_proto::codec::version::ClusterVersion;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::voters::QueryBudget;
use crate::channel::ChannelFactory;
use crate::import_window::ImportWindows;
use crate::locks::{Mutex, RwLock};
use crate::peer::{Connection, Peer, ProbeFailure};
use crate::shard_map::{ShardMap, Target};
use crate::{Error, Result};

/// The interval between probes of a peer while calls wait for it.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// The interval between probes of a leader whose calls are being forwarded.
const FORWARDED_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The age at which the map and the cluster time are refreshed in the background.
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// A node that is unreachable for longer than an election takes, yet still leads, is unreachable
/// only from this client.
const FORWARDING_DELAY: Duration = Duration::from_millis(700);
/// Up to this many seeds are probed together.
const MAX_PROBED_SEED_COUNT: usize = 16;
/// Of more seeds, this many are probed in one `PROBE_INTERVAL`, because each may answer with a large map.
const SEED_SAMPLE_LENGTH: usize = 3;
/// The same for the other nodes, while no replica of a target is reachable.
const NODE_SAMPLE_LENGTH: usize = 4;

/// The destination of one attempt.
#[derive(Clone)]
pub(crate) struct Route {
    pub connection: Connection,
    /// The presumed leader. `None` lets the node forward the request.
    pub leader_id: Option<u32>,
}

#[derive(Default)]
struct RouterState {
    map: ShardMap,
    /// The seeds first.
    peers: Vec<Arc<Peer>>,
    peers_by_node: HashMap<u32, Arc<Peer>>,
    /// A cluster time, and when it was received.
    clock: Option<(u64, Instant)>,
    is_clock_confirmed: bool,
}

impl RouterState {
    fn intern_peer(&mut self, address: &str, channels: &ChannelFactory) -> Result<Arc<Peer>> {
        if let Some(peer) = self.peers.iter().find(|peer| *peer.address == *address) {
            return Ok(peer.clone());
        }
        let peer = Arc::new(Peer::new(address, channels)?);
        self.peers.push(peer.clone());
        Ok(peer)
    }

    fn iterate_replicas(&self, target: Target<'_>) -> impl Iterator<Item = (u32, &Arc<Peer>)> {
        let replica_ids = self.map.find_shard(target).into_iter().flat_map(|s| &s.replica_ids);
        replica_ids.filter_map(|id| Some((*id, self.peers_by_node.get(id)?)))
    }

    /// The connections to the nodes that report a leader of `target`, and no failure to reach it.
    fn list_forwarders(&self, target: Target<'_>) -> Vec<Connection> {
        let reports = self.map.list_reports(target).iter().filter(|report| report.leader_id != 0);
        reports
            .filter_map(|report| {
                let peer = self.peers.iter().find(|peer| peer.address == report.reporter)?;
                (!peer.reports_unreachable(report.leader_id)).then_some(peer)
            })
            .filter_map(Peer::get_connection)
            .collect()
    }

    /// Whether `forwarder` knows or reaches no leader of `target`, while another reachable node does.
    fn has_better_forwarder(&self, target: Target<'_>, forwarder: &Peer) -> bool {
        let leader_id = self.map.find_shard(target).map_or(0, |shard| shard.leader_id);
        let mut reports = self.map.list_reports(target).iter();
        let may_know_leader = match reports.find(|report| report.reporter == forwarder.address) {
            Some(report) => report.leader_id != 0,
            // The report of a replica expires while its probe waits behind a large transfer.
            None => {
                self.iterate_replicas(target).any(|(_, peer)| peer.address == forwarder.address)
            }
        };
        let is_other = |connection: &Connection| connection.peer.address != forwarder.address;
        (!may_know_leader || forwarder.reports_unreachable(leader_id))
            && self.list_forwarders(target).iter().any(is_other)
    }
}

/// Whether calls to `node_id` at `peer` need a forwarder.
fn is_cut_off(node_id: u32, peer: &Peer) -> bool {
    peer.get_unreachable_duration() >= FORWARDING_DELAY || peer.detect_wrong_node(node_id)
}

impl crate::Client {
    /// For a node that forwards calls: the nodes that it has lately failed to reach.
    pub fn list_unreachable_node_ids(&self) -> Vec<u32> {
        let state = self.router.state.read();
        let peers = state.peers_by_node.iter().filter(|(_, peer)| peer.has_recent_probe());
        peers.filter(|(id, peer)| is_cut_off(**id, peer)).map(|(id, _)| *id).collect()
    }
}

pub(crate) struct Router {
    pub channels: ChannelFactory,
    pub import_windows: ImportWindows,
    seed_count: usize,
    /// Random, so that the clients of a large cluster begin with different seeds.
    seed_offset: usize,
    creation_time: Instant,
    allows_forwarding: bool,
    state: RwLock<RouterState>,
    probe_finished: Notify,
    query_budget: Mutex<QueryBudget>,
    ignores_query_cost: AtomicBool,
}

impl Router {
    pub fn new(endpoints: &str, allows_forwarding: bool, channels: ChannelFactory) -> Result<Self> {
        let mut state = RouterState::default();
        for address in endpoints.split(',').map(str::trim).filter(|address| !address.is_empty()) {
            state.intern_peer(address, &channels)?;
        }
        let seed_count = state.peers.len();
        if seed_count == 0 {
            let message = format!("endpoints {endpoints:?} contains no HOST:PORT");
            return Err(Error::invalid_argument(message));
        }
        Ok(Self {
            channels,
            import_windows: ImportWindows::default(),
            seed_count,
            seed_offset: rand::random_range(0..seed_count),
            creation_time: Instant::now(),
            allows_forwarding,
            state: state.into(),
            probe_finished: Notify::new(),
            ignores_query_cost: AtomicBool::new(false),
            query_budget: Mutex::new(QueryBudget::new(Instant::now())),
        })
    }

    /// The endpoints that the user named.
    pub fn list_seeds(&self) -> Vec<String> {
        let state = self.state.read();
        state.peers[..self.seed_count].iter().map(|peer| peer.address.to_string()).collect()
    }

    /// The endpoints that the user named, separated by commas.
    pub fn format_seeds(&self) -> String {
        self.list_seeds().join(",")
    }

    /// Why [`Self::wait_for_route`] has not returned.
    pub fn describe_problems(&self, target: Target<'_>) -> String {
        let state = self.state.read();
        let mut peers: Vec<_> = state.iterate_replicas(target).map(|(_, peer)| peer).collect();
        if peers.is_empty() {
            peers.extend(&state.peers[..self.seed_count]);
        }
        let problems: Vec<_> = peers.iter().filter_map(|peer| peer.describe_problem()).collect();
        if problems.is_empty() {
            "no node reports a shard map".into()
        } else {
            tiermem_proto::join_abbreviated(&problems, "; ")
        }
    }

    /// The current cluster time, once any node has reported it.
    pub fn get_cluster_time_us(&self) -> Option<u64> {
        let (time_us, receipt_time) = self.state.read().clock?;
        Some(time_us.saturating_add(receipt_time.elapsed().as_micros() as u64))
    }

    /// The current cluster time, once a node has reported a confirmed one.
    pub fn get_confirmed_time_us(&self) -> Option<u64> {
        let is_confirmed = self.state.read().is_clock_confirmed;
        self.get_cluster_time_us().filter(|_| is_confirmed)
    }

    /// A request for what the map lacks; see [`ShardMap::select_request_version`].
    pub fn create_routing_request(&self, is_connected: bool) -> GetRoutingRequest {
        let map = &mut self.state.write().map;
        GetRoutingRequest {
            known_map_version: map.select_request_version(Instant::now(), is_connected),
            base_map_version: map.get_base_version(),
            verify_time: false,
        }
    }

    pub fn set_cluster_time_us(&self, time_us: u64) {
        self.state.write().clock = Some((time_us, Instant::now()));
    }

    pub fn get_deduplication_window_us(&self) -> u64 {
        self.state.read().map.deduplication_window_us
    }

    /// A lower bound of the active cluster version.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.state.read().map.cluster_version
    }

    pub fn find_shard_id(&self, target: Target<'_>) -> Option<u32> {
        self.state.read().map.find_shard(target).map(|shard| shard.shard_id)
    }

    pub fn list_shard_ids(&self) -> Vec<u32> {
        self.state.read().map.shards.iter().map(|shard| shard.route.shard_id).collect()
    }

    /// Applies a `NotLeader` reply, and refreshes the map in case the shard has moved or split.
    pub fn record_hint(self: &Arc<Self>, target: Target<'_>, route: &Route, leader_id: u32) {
        self.state.write().map.record_hint(target, leader_id);
        if route.leader_id == Some(leader_id) {
            route.connection.peer.record_own_redirect();
        }
        self.start_probe(&route.connection.peer, PROBE_INTERVAL);
    }

    /// Asks the replicas of `target` for its leader, or further nodes if it has no replicas.
    pub fn refresh_route(self: &Arc<Self>, target: Target<'_>) {
        self.probe_target(target, 2 * PROBE_INTERVAL);
    }

    /// Waits until a node can take the attempt numbered `attempt_index`, or refuses the token,
    /// or no node has a valid certificate.
    pub async fn wait_for_route(
        self: &Arc<Self>,
        target: Target<'_>,
        attempt_index: usize,
    ) -> Result<Route> {
        let mut wait_start = None;
        loop {
            let probe_finished = self.probe_finished.notified();
            if let Some(route) = self.select_route(target, attempt_index) {
                return Ok(route);
            }
            let wait_start = *wait_start.get_or_insert_with(Instant::now);
            let get_denial = |peer: &Arc<Peer>| peer.get_denial_since(wait_start);
            if let Some(denial) = self.state.read().peers.iter().find_map(get_denial) {
                return Err(denial);
            }
            if self.are_seeds_untrusted_since(wait_start) {
                return Err(Error::unavailable(format!(
                    "no node has a certificate that this client trusts: {}",
                    self.describe_problems(Target::Seed)
                )));
            }
            if !self.probe_first_choice(target) {
                self.probe_target(target, PROBE_INTERVAL);
            }
            let _ = timeout(PROBE_INTERVAL, probe_finished).await;
        }
    }

    /// Whether no node has ever answered, and all seeds have failed a probe since `time`, at least one
    /// of them for its certificate.
    fn are_seeds_untrusted_since(&self, time: Instant) -> bool {
        let state = self.state.read();
        let mut failures = state.peers.iter().map(|peer| peer.get_probe_failure_since(time));
        state.clock.is_none()
            && failures.clone().all(|failure| failure.is_some())
            && failures.any(|failure| failure == Some(ProbeFailure::InvalidCertificate))
    }

    fn select_route(self: &Arc<Self>, target: Target<'_>, attempt_index: usize) -> Option<Route> {
        let state = self.state.read();
        let select_any = |peers: &[Arc<Peer>]| {
            let connection = rotate(peers, attempt_index).find_map(Peer::get_connection)?;
            Some(Route { connection, leader_id: None })
        };
        let shard = match target {
            Target::Seed => return select_any(&state.peers[..self.seed_count]),
            Target::AnyNode => return select_any(&state.peers),
            Target::Key(_) | Target::Shard(_) => state.map.find_shard(target)?,
        };
        let select_forwarder = || match rotate(&state.list_forwarders(target), attempt_index).next()
        {
            Some(connection) => Some(Route { connection: connection.clone(), leader_id: None }),
            None => select_any(&state.peers),
        };
        if matches!(target, Target::Key(key) if is_owner_hidden(&shard.start_key, key)) {
            return select_forwarder();
        }
        let select_direct = |(leader_id, peer): (u32, &Arc<Peer>)| {
            let connection =
                peer.get_connection().filter(|_| !peer.detect_wrong_node(leader_id))?;
            if state.clock.is_some_and(|(_, time)| time.elapsed() > REFRESH_INTERVAL) {
                self.start_probe(peer, REFRESH_INTERVAL);
            }
            Some(Route { connection, leader_id: Some(leader_id) })
        };
        let leader = state.peers_by_node.get(&shard.leader_id).map(|peer| (shard.leader_id, peer));
        if let Some(route) = leader.and_then(select_direct) {
            return Some(route);
        }
        let candidates: Vec<_> = match leader {
            Some(leader) => vec![leader],
            None => state.iterate_replicas(target).collect(),
        };
        if let Some(route) = rotate(&candidates, attempt_index).copied().find_map(select_direct) {
            return Some(route);
        }
        if !self.allows_forwarding || !candidates.iter().all(|(id, peer)| is_cut_off(*id, peer)) {
            return None;
        }
        let route = select_forwarder()?;
        drop(state);
        self.probe_target(target, FORWARDED_PROBE_INTERVAL);
        Some(route)
    }

    /// Checks an attempt that has stalled. Returns the reason to abandon it, if there is one.
    pub fn check_route(self: &Arc<Self>, target: Target<'_>, route: &Route) -> Option<String> {
        let peer = &route.connection.peer;
        if route.connection.is_broken() {
            return Some(format!("{} stopped responding", peer.address));
        }
        self.start_probe(peer, 2 * PROBE_INTERVAL);
        if matches!(target, Target::AnyNode | Target::Seed) {
            return None;
        }
        self.probe_target(target, 2 * PROBE_INTERVAL);
        let state = self.state.read();
        let Some(presumed_leader_id) = route.leader_id else {
            return state
                .has_better_forwarder(target, peer)
                .then(|| format!("{} reaches no leader to forward the call to", peer.address));
        };
        let leader_id = state.map.find_shard(target)?.leader_id;
        (leader_id != 0 && leader_id != presumed_leader_id)
            .then(|| format!("{} lost the leadership before it replied", peer.address))
    }

    /// Probes only the node that `target` most likely needs: one seed without a map, and then the presumed
    /// or preferred leader. Returns false once that node has had one `PROBE_INTERVAL` or a result.
    fn probe_first_choice(self: &Arc<Self>, target: Target<'_>) -> bool {
        let state = self.state.read();
        let peer = match (target, state.map.find_shard(target)) {
            (Target::AnyNode | Target::Seed, _) => None,
            (_, None) => Some(&state.peers[self.seed_offset]),
            (_, Some(shard)) => (state.peers_by_node.get(&shard.leader_id))
                .or_else(|| Some(state.iterate_replicas(target).next()?.1)),
        };
        let peer = peer.filter(|peer| peer.is_untried(PROBE_INTERVAL));
        peer.inspect(|peer| self.start_probe(peer, PROBE_INTERVAL)).is_some()
    }

    /// Probes the replicas of `target`, and other peers if no replica is reachable.
    fn probe_target(self: &Arc<Self>, target: Target<'_>, interval: Duration) {
        let state = self.state.read();
        let mut has_reachable_replica = false;
        for (_, peer) in state.iterate_replicas(target) {
            has_reachable_replica |= peer.get_connection().is_some();
            self.start_probe(peer, interval);
        }
        if !has_reachable_replica {
            let (seeds, others) = state.peers.split_at(self.seed_count);
            // Each finished probe leads here again, so the samples may change only with the time.
            let round = self.creation_time.elapsed().div_duration_f64(PROBE_INTERVAL) as usize;
            let sample_length = if matches!(target, Target::Seed) { 0 } else { NODE_SAMPLE_LENGTH };
            let sample = rotate(others, round * NODE_SAMPLE_LENGTH).take(sample_length);
            let seeds = match seeds.len() > MAX_PROBED_SEED_COUNT {
                true => rotate(seeds, self.seed_offset + round * SEED_SAMPLE_LENGTH)
                    .take(SEED_SAMPLE_LENGTH),
                false => rotate(seeds, 0).take(seeds.len()),
            };
            seeds.chain(sample).for_each(|peer| self.start_probe(peer, interval));
        }
    }

    fn start_probe(self: &Arc<Self>, peer: &Arc<Peer>, interval: Duration) {
        let Some(probe) = peer.begin_probe(interval) else { return };
        let router = self.clone();
        tokio::spawn(async move {
            // The selection of another identity needs a complete routing.
            let request = match probe.0.has_foreign_identity() {
                true => GetRoutingRequest::default(),
                false => router.create_routing_request(probe.0.get_connection().is_some()),
            };
            if let Some(routing) = probe.fetch_routing(request).await {
                router.merge_routing(&probe.0, &routing);
            }
            drop(probe);
            router.probe_finished.notify_waiters();
        });
    }

    pub fn merge_routing(&self, reporter: &Peer, routing: &Routing) {
        let now = Instant::now();
        let mut state = self.state.write();
        if !self.accept_identity(&mut state, reporter, routing)
            || !state.map.merge_routing(&reporter.address, routing, now)
        {
            return;
        }
        if crate::cluster_time::has_current_time(routing) || state.clock.is_none() {
            state.clock = Some((crate::cluster_time::estimate_request_time_us(routing), now));
            state.is_clock_confirmed = !routing.is_time_unconfirmed;
        }
        if routing.is_partial && routing.base_map_version == 0 {
            return;
        }
        let previous = std::mem::take(&mut state.peers_by_node);
        for node in &routing.nodes {
            let known = previous.get(&node.node_id).filter(|peer| *peer.address == node.endpoint);
            // A node with a malformed endpoint is left out, so its calls are forwarded.
            let peer =
                known.cloned().or_else(|| state.intern_peer(&node.endpoint, &self.channels).ok());
            state.peers_by_node.extend(peer.map(|peer| (node.node_id, peer)));
        }
        // Another cluster may reuse an endpoint that has left the map.
        let endpoints: HashSet<&str> = routing.nodes.iter().map(|node| &*node.endpoint).collect();
        let mut learned = state.peers.split_off(self.seed_count);
        learned.retain(|peer| endpoints.contains(&*peer.address));
        state.peers.append(&mut learned);
    }
}

/// Iterates over all `items`, starting at `start` modulo their count.
fn rotate<T>(items: &[T], start: usize) -> impl Iterator<Item = &T> {
    items.iter().cycle().skip(start % items.len().max(1)).take(items.len())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tiermem_proto::api::routing;

    use super::*;

    /// The test never yields, so no probe runs.
    #[tokio::test(start_paused = true)]
    async fn new_client_probes_one_seed_and_then_one_replica() {
        let endpoints = Vec::from_iter((1..=10).map(|port| format!("127.0.0.1:{port}")));
        let channels = ChannelFactory::new(&Default::default());
        let router = Arc::new(Router::new(&endpoints[..5].join(","), true, channels).unwrap());
        let list_probed_endpoints = || {
            assert!(router.wait_for_route(Target::Shard(1), 0).now_or_never().is_none());
            let state = router.state.read();
            let peers = state.peers.iter().filter(|peer| peer.has_recent_probe());
            Vec::from_iter(peers.map(|peer| peer.address.to_string()))
        };
        let seed = endpoints[router.seed_offset].clone();
        assert_eq!(list_probed_endpoints(), std::slice::from_ref(&seed));

        let nodes = (1..).zip(&endpoints).map(|(node_id, endpoint)| routing::Node {
            node_id,
            endpoint: endpoint.clone(),
            ..Default::default()
        });
        let shard =
            routing::Shard { shard_id: 1, replica_ids: vec![8, 6, 7, 9, 10], ..Default::default() };
        let routing = Routing { nodes: nodes.collect(), shards: vec![shard], ..Default::default() };
        let reporter = router.state.read().peers[router.seed_offset].clone();
        router.merge_routing(&reporter, &routing);
        assert_eq!(list_probed_endpoints(), [seed, endpoints[7].clone()]);
    }

    /// CLIENT-42. The test never yields, so no probe runs.
    #[tokio::test(start_paused = true)]
    async fn unreachable_target_causes_a_bounded_number_of_probes_in_a_large_cluster() {
        for (target, expected_count) in [(Target::Seed, 1), (Target::Shard(1), 5)] {
            let channels = ChannelFactory::new(&Default::default());
            let router = Arc::new(Router::new("127.0.0.1:1", true, channels).unwrap());
            let nodes = (1..=300).map(|node_id| routing::Node {
                node_id,
                endpoint: format!("127.0.0.1:{node_id}"),
                ..Default::default()
            });
            let shard = routing::Shard { shard_id: 1, replica_ids: vec![1], ..Default::default() };
            let routing =
                Routing { nodes: nodes.collect(), shards: vec![shard], ..Default::default() };
            let seed = router.state.read().peers[0].clone();
            router.merge_routing(&seed, &routing);
            (0..100).for_each(|_| router.probe_target(target, PROBE_INTERVAL));
            let state = router.state.read();
            assert_eq!(state.peers.len(), 300);
            let probed_count = state.peers.iter().filter(|peer| peer.has_recent_probe()).count();
            assert_eq!(probed_count, expected_count);
        }
    }
}
