//! Finds peers whose addresses have changed, while the control group cannot record that.
//!
//! Only a control quorum changes an address in the map, and it needs the addresses of its members.
//! So a node that does not reach the control leader exchanges addresses with its seeds, which pass
//! them on. They overrule the map until they expire; by then the control leader has registered
//! the node, or the node has announced its address again.
//!
//! A copy of the data directories has the cluster ID, the node IDs and the stored addresses of its
//! original. Invariants that keep the two apart:
//! - A node accepts a message only from the address at which it knows the sender.
//! - It learns the new address of a sender only if an operator has made it a seed of that sender,
//!   and no node with that ID answers at the previous address.
//! - Only a copy learns the new address of a copy, unless an operator has confirmed the move.
//! - A node whose directory has run in a copy stops at the first message of the original.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_control::{ClusterMap, NodeHistory, NodeInfo};
use tiermem_proto::{BootId, Error, ErrorKind, NodeId, Result};
use tiermem_storage::StorageError;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use super::heartbeat::send_heartbeat;
use super::history::get_ownership;
use crate::node::{CALL_TIMEOUT, Node};
use crate::peer::{PeerRequest, PeerResponse, Request, Response};

/// An exchange starts at most this often, and has this timeout.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
/// Above the longest interval between two heartbeats.
const MAX_LEADER_SILENCE: Duration = Duration::from_secs(3);
const ADDRESS_LIFETIME: Duration = Duration::from_secs(10);
/// The configured seeds precede the stored addresses, of which there is one for each node.
const MAX_SEED_COUNT: usize = 8;

/// The origin of a peer message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub id: NodeId,
    address_hash: u64,
    history: NodeHistory,
}

impl Sender {
    fn has_address(&self, peer_address: &str) -> bool {
        xxh3_64(peer_address.as_bytes()) == self.address_hash
    }

    pub fn new(id: NodeId, peer_address: &str) -> Self {
        Self { id, address_hash: xxh3_64(peer_address.as_bytes()), history: NodeHistory::default() }
    }
}

/// The peer address of its sender, and those of other nodes that differ from the map of the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AddressReport {
    cluster_id: BootId,
    sender: Sender,
    /// The recipient is a configured seed of the sender, or the control leader of such a seed.
    is_for_seed: bool,
    /// The result of [`is_part_of_copy`] for the sender.
    is_from_copy: bool,
    /// The result of [`is_readdressed_copy`] for the sender.
    is_from_readdressed_copy: bool,
    /// The peer address of the control leader, if the sender has lately heard from it.
    leader_address: Option<String>,
    /// Each with its remaining lifetime.
    addresses: Vec<(NodeId, String, Duration)>,
}

/// The addresses that nodes have recently announced.
#[derive(Default)]
pub(crate) struct AddressBook {
    /// Each with its expiry time.
    addresses: RwLock<BTreeMap<NodeId, (String, Instant)>>,
    leader_contact: Mutex<Option<(NodeId, Instant)>>,
    /// The stored map, if it had another peer address for this node.
    inherited_map: std::sync::OnceLock<Arc<ClusterMap>>,
    /// A node at its address in `inherited_map` has sent a message, so both are in one cluster.
    has_unmoved_peer: AtomicBool,
    has_logged_refusal: AtomicBool,
    has_logged_divergence: AtomicBool,
    /// The senders that belong to another history and have an unchanged directory.
    diverged_peers: Mutex<BTreeSet<NodeId>>,
}

impl AddressBook {
    /// Notes whether the stored `map` has another peer address for this node than `info`.
    pub fn compare_own_address(&self, map: Arc<ClusterMap>, id: NodeId, info: &NodeInfo) {
        if map.nodes.get(&id).is_some_and(|node| node.info.peer_address != info.peer_address) {
            self.inherited_map.get_or_init(|| map);
        }
    }

    /// Whether this boot has started at another peer address than the stored one.
    pub fn has_new_address(&self) -> bool {
        self.inherited_map.get().is_some()
    }

    /// Whether this node knows `sender` at the address from which it sends.
    fn is_known_sender(&self, map: &ClusterMap, sender: Sender) -> bool {
        self.resolve_address(map, sender.id).is_some_and(|known| sender.has_address(&known))
    }

    /// As [`Self::is_known_sender`], and records a message from an unmoved peer.
    pub fn accept_sender(&self, map: &ClusterMap, sender: Sender) -> bool {
        let is_known = self.is_known_sender(map, sender);
        let inherited = self.inherited_map.get().and_then(|map| map.nodes.get(&sender.id));
        if is_known && inherited.is_some_and(|node| sender.has_address(&node.info.peer_address)) {
            self.has_unmoved_peer.store(true, Ordering::Relaxed);
        }
        is_known
    }

    /// Whether `info` may describe a node of the cluster from which this node was copied.
    pub fn is_inherited(&self, id: NodeId, info: &NodeInfo) -> bool {
        let inherited = self.inherited_map.get().and_then(|map| map.nodes.get(&id));
        !self.has_unmoved_peer.load(Ordering::Relaxed) && inherited.is_some_and(|n| n.info == *info)
    }

    /// The control leader, if it has lately answered a heartbeat.
    fn get_responsive_leader(&self) -> Option<NodeId> {
        let (leader, time) = (*self.leader_contact.lock())?;
        (time.elapsed() <= MAX_LEADER_SILENCE).then_some(leader)
    }

    /// The peer address of `id`, if `map` has that node.
    pub fn resolve_address<'a>(&self, map: &'a ClusterMap, id: NodeId) -> Option<Cow<'a, str>> {
        let registered = &map.nodes.get(&id)?.info.peer_address;
        let addresses = self.addresses.read();
        let announced = addresses.get(&id).filter(|(_, expiry)| Instant::now() < *expiry);
        Some(announced.map_or(registered.into(), |(address, _)| address.clone().into()))
    }

    /// Records that the control leader has answered a heartbeat.
    pub(super) fn record_leader_contact(&self, leader: NodeId) {
        *self.leader_contact.lock() = Some((leader, Instant::now()));
    }
}

impl Node {
    pub fn get_sender(&self, recipient: NodeId) -> Sender {
        let history = self.cluster.history.describe_node(&self.get_map(), recipient);
        Sender { history, ..Sender::new(self.id, &self.info.peer_address) }
    }

    /// Whether this node may process a message of `sender`.
    pub fn accept_sender(&self, sender: Sender) -> bool {
        let map = self.get_map();
        // A drill calls the previous addresses of its nodes, which must have no effect.
        if !self.cluster.addresses.is_known_sender(&map, sender) {
            return false;
        }
        let (ownership, own) =
            (get_ownership(&map), self.cluster.history.describe_node(&map, sender.id));
        // The Raft logs of two histories have different committed entries at the same indexes.
        if !ownership.lineage.has_diverged(own, sender.history) {
            return self.cluster.addresses.accept_sender(&map, sender);
        }
        if !self.cluster.addresses.has_logged_divergence.swap(true, Ordering::Relaxed) {
            tracing::warn!(peer = %sender.id, "refusing a node of another copy of the cluster");
        }
        // Only a restored directory stops, and only beside three unchanged ones: one or two may be
        // members that were down while the cluster moved.
        let mut peers = self.cluster.addresses.diverged_peers.lock();
        peers.extend(sender.history.confirmed_fingerprint.map(|_| sender.id));
        if own.is_resumed && own.confirmed_fingerprint.is_none() && peers.len() > MAX_MISSING_VOTERS
        {
            self.tasks.fail(StorageError::Fatal(format!(
                "the data directory of node {:?} has run in a copy of the cluster, to which the \
                 nodes {peers:?} do not belong; to join their cluster, move the directory aside, \
                 and start with an empty one, the same name and --join",
                self.info.name
            )));
        }
        false
    }
}

/// Whether `node` belongs to a cluster that is known to be a copy, or has copied files at a new
/// address. `--moved-from` overrules both for one move only, so a copied command line has no effect.
fn is_part_of_copy(node: &Node) -> bool {
    let identity = &node.environment.directory_identity;
    let inherited_map = node.cluster.addresses.inherited_map.get();
    let previous_endpoint = inherited_map.map(|map| &map.nodes[&node.id].info.endpoint);
    match previous_endpoint {
        Some(endpoint) if identity.moved_from.as_ref() == Some(endpoint) => false,
        Some(_) if identity.has_copied_files => true,
        _ => node.get_map().extension.ownership.as_deref().is_some_and(|own| own.is_copy),
    }
}

/// Whether `node` has copied files at a new address, and no operator has confirmed the move.
fn is_readdressed_copy(node: &Node) -> bool {
    node.environment.directory_identity.has_copied_files
        && node.cluster.addresses.has_new_address()
        && is_part_of_copy(node)
}

fn create_report(node: &Node) -> AddressReport {
    let (map, now) = (node.get_map(), Instant::now());
    let mut addresses = vec![(node.id, node.info.peer_address.clone(), ADDRESS_LIFETIME)];
    for (id, (address, expiry)) in node.cluster.addresses.addresses.read().iter() {
        if now < *expiry && map.nodes.get(id).is_some_and(|n| n.info.peer_address != *address) {
            addresses.push((*id, address.clone(), *expiry - now));
        }
    }
    let book = &node.cluster.addresses;
    let leader_address = book.get_responsive_leader().and_then(|id| book.resolve_address(&map, id));
    AddressReport {
        cluster_id: map.cluster_id,
        sender: node.get_sender(node.id),
        is_for_seed: false,
        is_from_copy: is_part_of_copy(node),
        is_from_readdressed_copy: is_readdressed_copy(node),
        leader_address: leader_address.map(Cow::into_owned),
        addresses,
    }
}

/// Keeps the latest announcement of each node.
fn adopt_report(node: &Node, report: AddressReport) -> Result<()> {
    if report.cluster_id != node.cluster.cluster_id {
        let (name, cluster_id) = (&node.info.name, report.cluster_id);
        return Err(Error::unavailable(format!("node {name:?} is not in cluster {cluster_id}")));
    }
    let (mut addresses, now) = (node.cluster.addresses.addresses.write(), Instant::now());
    for (id, address, lifetime) in report.addresses {
        // The deduction covers the transit, so an address that circulates still expires.
        let expiry = now + lifetime.min(ADDRESS_LIFETIME).saturating_sub(EXCHANGE_INTERVAL);
        if id != node.id && addresses.get(&id).is_none_or(|(_, known)| *known < expiry) {
            addresses.insert(id, (address, expiry));
        }
    }
    Ok(())
}

/// Serves `Request::ExchangeAddresses`.
pub(crate) async fn answer_address_exchange(
    node: &Arc<Node>,
    report: AddressReport,
) -> Result<AddressReport> {
    let (book, map) = (&node.cluster.addresses, node.get_map());
    if !book.accept_sender(&map, report.sender) {
        let is_known_copy = map.extension.ownership.as_deref().is_some_and(|own| own.is_copy);
        // A cluster that counts as a copy can be the original of a further copy.
        let (own, peer) = (node.get_sender(report.sender.id).history, report.sender.history);
        let is_original_of_sender = report.is_from_readdressed_copy
            && own.confirmed_fingerprint.is_some()
            && match peer.confirmed_fingerprint {
                None => peer.position.generation >= own.position.generation,
                Some(_) => peer.position.generation > own.position.generation,
            };
        if (is_original_of_sender
            || report.is_from_copy && !(is_known_copy || is_part_of_copy(node)))
            && let Some(record) = map.nodes.get(&report.sender.id)
        {
            let NodeInfo { name, endpoint, .. } = &record.info;
            return Err(Error::invalid_argument(format!(
                "the data directory is a copy of that of node {name:?} at {endpoint}; in a drill, \
                 list only nodes of the copy in --join; to replace that node, pass --moved-from \
                 {endpoint}"
            )));
        }
        let moved = (report.addresses.iter())
            .filter(|(id, address, _)| book.resolve_address(&map, *id).as_deref() != Some(address));
        let probes: Vec<_> = moved.map(|(id, ..)| send_heartbeat(node, *id, Vec::new())).collect();
        if !report.is_for_seed || join_all(probes).await.iter().any(Result::is_ok) {
            return Err(create_sender_error(node, report.sender));
        }
    }
    adopt_report(node, report).map(|()| create_report(node))
}

/// The error for a call that [`AddressBook::accept_sender`] has refused.
pub(crate) fn create_sender_error(node: &Node, sender: Sender) -> Error {
    let (name, id) = (&node.info.name, sender.id);
    Error::unavailable(format!("node {name:?} does not know node {id} at the caller's address"))
}

/// Returns the address of the control leader that the node at `address` knows.
async fn exchange_addresses(
    node: &Arc<Node>,
    address: &str,
    is_for_seed: bool,
) -> Result<Option<String>> {
    let request = Request::ExchangeAddresses(AddressReport { is_for_seed, ..create_report(node) });
    let response = node.environment.network.call(address, PeerRequest(request)).await;
    let response = response.inspect_err(|error| {
        if error.kind() == ErrorKind::InvalidArgument
            && !node.cluster.addresses.has_logged_refusal.swap(true, Ordering::Relaxed)
        {
            tracing::error!(address, %error, "a seed refuses the new address of this node");
        }
    })?;
    let mut report: AddressReport = response.0.try_into()?;
    let (sender, leader_address) = (report.sender, report.leader_address.take());
    adopt_report(node, report)?;
    node.cluster.addresses.accept_sender(&node.get_map(), sender);
    // The map of the seed may already have the new addresses.
    send_heartbeat(node, sender.id, Vec::new()).await?;
    Ok(leader_address)
}

/// Stops this node if its advertised address leads to another process with its name. The peers of
/// that process could not tell the messages of the two apart.
async fn check_own_address(node: Arc<Node>) {
    let NodeInfo { name, peer_address, .. } = &node.info;
    let call = node.environment.network.call(peer_address, PeerRequest(Request::Describe));
    if let Ok(Ok(PeerResponse(Response::Description(other)))) =
        tokio::time::timeout(CALL_TIMEOUT, call).await
        && other.identity.info.name == *name
        && other.identity.boot != node.boot
    {
        node.tasks.fail(StorageError::Fatal(format!(
            "a node named {name:?} is already running at {peer_address}, which this node \
             advertises too; give a copy its own address"
        )));
    }
}

/// Exchanges addresses with the first `seeds` and `stored_addresses` while the control leader is
/// unresponsive.
pub(super) async fn run_address_exchanges(
    node: Arc<Node>,
    seeds: Vec<String>,
    stored_addresses: Vec<String>,
) {
    node.tasks.spawn(check_own_address(node.clone()));
    let (node, book, seed_count) = (&node, &node.cluster.addresses, seeds.len());
    let addresses = [seeds, stored_addresses].concat();
    if !book.has_new_address() {
        tokio::time::sleep(MAX_LEADER_SILENCE).await;
    }
    loop {
        tokio::time::sleep(EXCHANGE_INTERVAL).await;
        if book.get_responsive_leader().is_none() {
            let exchanges = (0..addresses.len().min(MAX_SEED_COUNT)).map(|index| {
                let (address, is_seed) = (&addresses[index], index < seed_count);
                async move {
                    // The leader registers this node only after it has learned its address.
                    let leader_address =
                        exchange_addresses(node, address, is_seed).await.ok()??;
                    exchange_addresses(node, &leader_address, is_seed).await.ok()
                }
            });
            let _ = tokio::time::timeout(EXCHANGE_INTERVAL, join_all(exchanges)).await;
        }
    }
}
