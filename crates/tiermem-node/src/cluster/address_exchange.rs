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
//! - It learns no address that `tiermem_identity` attributes to another copy.
//! - A node whose directory has run in a copy stops once three nodes of the original confirm that.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::NodeInfo;
use tiermem_identity::{CopyStatus, SeedVotes};
use tiermem_member::{MAX_LEADER_INACTIVITY, Warning, get_ownership};
use tiermem_proto::{BootId, Error, ErrorKind, NodeId, Result, ShardId};
use tiermem_storage::StorageError;
use tiermem_transport::{CALL_TIMEOUT, PeerCall, Sender, SenderExtension};
use tokio::time::Instant;

use super::heartbeat::send_heartbeat;
use super::join::Describe;
use crate::node::Node;

/// An exchange starts at most this often, and has this timeout.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
const ADDRESS_LIFETIME: Duration = Duration::from_secs(10);
/// The configured seeds precede the stored addresses, of which there is one for each node.
const MAX_SEED_COUNT: usize = 8;

/// The peer address of its sender, and those of other nodes that differ from the map of the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AddressReport {
    cluster_id: BootId,
    sender: Sender,
    /// The recipient is a configured seed of the sender, or the control leader of such a seed.
    is_for_seed: bool,
    copy_status: CopyStatus,
    /// The peer address of the control leader, if the sender has lately heard from it.
    leader_address: Option<String>,
    /// Each with its remaining lifetime.
    addresses: Vec<(NodeId, String, Duration)>,
    extension: SenderExtension,
}

impl PeerCall for AddressReport {
    const NAME: &str = "ExchangeAddresses";
    type Reply = Self;
}

/// The endpoint in the stored map, if this boot of `node` has another peer address.
fn get_previous_endpoint(node: &Node) -> Option<&String> {
    let inherited_map = node.member.cluster.addresses.get_inherited_map()?;
    Some(&inherited_map.nodes[&node.member.id].info.endpoint)
}

fn create_report(node: &Node) -> AddressReport {
    let map = node.member.get_map();
    let mut addresses =
        vec![(node.member.id, node.member.info.peer_address.clone(), ADDRESS_LIFETIME)];
    addresses.extend(node.member.cluster.addresses.list_announcements(&map));
    let book = &node.member.cluster.addresses;
    let leader_address = book.get_responsive_leader().and_then(|id| book.resolve_address(&map, id));
    AddressReport {
        cluster_id: map.cluster_id,
        sender: node.member.get_sender(node.member.id),
        is_for_seed: false,
        copy_status: node
            .member
            .cluster
            .history
            .query_identity(|own| own.describe_copy_status(get_ownership(&map))),
        leader_address: leader_address.map(Cow::into_owned),
        addresses,
        extension: node.member.get_sender_extension(),
    }
}

fn check_cluster(node: &Node, report: &AddressReport) -> Result<()> {
    let (name, cluster_id) = (&node.member.info.name, report.cluster_id);
    if cluster_id != node.member.cluster.cluster_id {
        return Err(Error::unavailable(format!("node {name:?} is not in cluster {cluster_id}")));
    }
    if !node.member.has_same_restore(report.extension) {
        let message = format!("node {name:?} is in another restore of cluster {cluster_id}");
        return Err(Error::unavailable(message));
    }
    Ok(())
}

/// A build that sends no restore ID has it in its map, which the sender returns at its new address.
async fn check_restore(node: &Node, report: &AddressReport) -> Result<()> {
    let (own_id, network) = (node.member.cluster.restore_id, &node.member.environment.network);
    if report.extension.restore_id != own_id
        && let Some((_, address, _)) = report.addresses.first()
    {
        let description = network.call_address(address, &Describe, EXCHANGE_INTERVAL).await?;
        if description.map.and_then(|map| map.get_restore_id()) != own_id {
            return Err(Error::unavailable(format!(
                "{address} is in another restore of the cluster"
            )));
        }
    }
    Ok(())
}

/// After an accepted loss in the control group, new nodes reuse the IDs of those whose joins it has
/// dropped. Only the name then distinguishes a moved member from such a node.
async fn check_sender_name(node: &Node, report: &AddressReport) -> Result<()> {
    let (cluster, map) = (&node.member.cluster, node.member.get_map());
    if cluster.get_quorum_inputs(ShardId::CONTROL).1.get_resume_term() > 0
        && let Some((id, address, _)) = report.addresses.first()
        && cluster.addresses.resolve_address(&map, *id).as_deref() != Some(address)
    {
        let network = &node.member.environment.network;
        let description = network.call_address(address, &Describe, EXCHANGE_INTERVAL).await?;
        let name = description.identity.info.name;
        if map.nodes.get(id).is_some_and(|record| record.info.name != name)
            || cluster.get_map_with_lost_nodes().extension.commit_floors.has_lost_name(&name)
        {
            return Err(Error::unavailable(format!("node {name:?} at {address} is not node {id}")));
        }
    }
    Ok(())
}

/// Keeps the latest announcement of each node.
fn adopt_report(node: &Node, report: AddressReport) -> Result<()> {
    check_cluster(node, &report)?;
    let now = Instant::now();
    for (id, address, lifetime) in report.addresses {
        // The deduction covers the transit, so an address that circulates still expires.
        let expiry = now + lifetime.min(ADDRESS_LIFETIME).saturating_sub(EXCHANGE_INTERVAL);
        if id != node.member.id {
            node.member.cluster.addresses.record_announcement(id, address, expiry);
        }
    }
    Ok(())
}

/// Adopts the addresses in `report`, and returns those that this node knows.
pub(crate) async fn answer_address_exchange(
    node: &Arc<Node>,
    report: AddressReport,
) -> Result<AddressReport> {
    check_cluster(node, &report)?;
    check_restore(node, &report).await?;
    check_sender_name(node, &report).await?;
    let (book, map) = (&node.member.cluster.addresses, node.member.get_map());
    if !book.accept_sender(&map, report.sender) {
        let is_accepted = node.member.cluster.history.query_identity(|own| {
            own.accepts_new_address(get_ownership(&map), report.sender.history, report.copy_status)
        });
        if !is_accepted && let Some(record) = map.nodes.get(&report.sender.id) {
            let NodeInfo { name, endpoint, .. } = &record.info;
            return Err(Error::invalid_argument(format!(
                "the data directory counts as a copy of that of node {name:?} at {endpoint}"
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

/// The error for a call that `Member::accept_sender` has refused.
pub(crate) fn create_sender_error(node: &Node, sender: Sender) -> Error {
    let (name, id) = (&node.member.info.name, sender.id);
    Error::unavailable(format!("node {name:?} does not know node {id} at the caller's address"))
}

/// Fails if `report`, the answer from `address`, could lead a node of an original into its drill.
fn check_answer(
    node: &Node,
    address: &str,
    report: &AddressReport,
    votes: &Mutex<SeedVotes>,
) -> Result<()> {
    let own = node.member.get_sender(report.sender.id).history;
    let is_accepted =
        votes.lock().judge_answer(address, own, report.sender.history, report.copy_status);
    if is_accepted
        || node.member.cluster.addresses.accept_sender(&node.member.get_map(), report.sender)
    {
        return Ok(());
    }
    Err(Error::unavailable(format!("{address} may belong to a copy of the cluster")))
}

/// Warns that a seed has refused the address of `node` with `error`.
fn report_refusal(node: &Node, error: &Error) {
    let endpoint = get_previous_endpoint(node).unwrap_or(&node.member.info.endpoint);
    let cause = format!("a seed refuses the new address of this node: {}", error.message);
    let remedy = format!(
        "if the node has moved, restart it with --moved-from {endpoint}; in a drill, list only \
         nodes of the copy in --join"
    );
    let warning = Warning::new("address_refused", cause, remedy);
    node.member.warnings.set(warning.with_ttl(MAX_LEADER_INACTIVITY));
}

/// Returns the address of the control leader that the node at `address` knows.
async fn exchange_addresses(
    node: &Arc<Node>,
    address: &str,
    is_for_seed: bool,
    votes: &Mutex<SeedVotes>,
) -> Result<Option<String>> {
    let report = AddressReport { is_for_seed, ..create_report(node) };
    let response =
        node.member.environment.network.call_address(address, &report, EXCHANGE_INTERVAL).await;
    let mut report = response.inspect_err(|error| {
        if error.kind() == ErrorKind::InvalidArgument {
            report_refusal(node, error);
        }
    })?;
    check_cluster(node, &report)?;
    check_restore(node, &report).await?;
    check_sender_name(node, &report).await?;
    check_answer(node, address, &report, votes)?;
    let (sender, leader_address) = (report.sender, report.leader_address.take());
    adopt_report(node, report)?;
    if is_for_seed && !node.member.get_map().nodes.contains_key(&sender.id) {
        fetch_seed_map(node, address, sender).await?;
    }
    node.member.cluster.addresses.accept_sender(&node.member.get_map(), sender);
    // The map of the seed may already have the new addresses.
    send_heartbeat(node, sender.id, Vec::new()).await?;
    Ok(leader_address)
}

/// Adopts the map of `seed`, which has joined after the last map of this node. No other node may be
/// left that this node knows, and it exchanges heartbeats only with those.
async fn fetch_seed_map(node: &Node, address: &str, seed: Sender) -> Result<()> {
    let network = &node.member.environment.network;
    let description = network.call_address(address, &Describe, EXCHANGE_INTERVAL).await?;
    if let Some(map) = description.map
        && node.member.accept_history(&node.member.get_map(), seed, &description.identity.info.name)
    {
        node.member.cluster.adopt_map(map);
    }
    Ok(())
}

/// Stops this node if its advertised address leads to another process with its name. The peers of
/// that process could not tell the messages of the two apart.
async fn check_own_address(node: Arc<Node>) {
    let NodeInfo { name, peer_address, .. } = &node.member.info;
    if let Ok(other) =
        node.member.environment.network.call_address(peer_address, &Describe, CALL_TIMEOUT).await
        && other.identity.info.name == *name
        && other.identity.boot != node.member.boot
    {
        node.member.tasks.fail(StorageError::Fatal(format!(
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
    node.member.tasks.spawn(check_own_address(node.clone()));
    let (node, book, seed_count) = (&node, &node.member.cluster.addresses, seeds.len());
    let other_seeds =
        seeds.iter().take(MAX_SEED_COUNT).filter(|seed| **seed != node.member.info.peer_address);
    let votes = &Mutex::new(SeedVotes::new(other_seeds.cloned()));
    let addresses = [seeds, stored_addresses].concat();
    if !book.has_new_address() {
        tokio::time::sleep(MAX_LEADER_INACTIVITY).await;
    }
    loop {
        node.member.activity.sleep_until_tick(EXCHANGE_INTERVAL).await;
        if book.get_responsive_leader().is_none() {
            let exchanges = (0..addresses.len().min(MAX_SEED_COUNT)).map(|index| {
                let (address, is_seed) = (&addresses[index], index < seed_count);
                async move {
                    // The leader registers this node only after it has learned its address.
                    let leader_address =
                        exchange_addresses(node, address, is_seed, votes).await.ok()??;
                    exchange_addresses(node, &leader_address, is_seed, votes).await.ok()
                }
            });
            let _ = tokio::time::timeout(EXCHANGE_INTERVAL, join_all(exchanges)).await;
        }
    }
}
