//! Finds peers whose addresses have changed, while the control group cannot record that.
//!
//! Only a control quorum changes an address in the map, and it needs the addresses of its members.
//! So a node that does not reach the control leader exchanges addresses with its seeds, which pass
//! them on. They overrule the map until they expire; by then the control leader has registered
//! the node, or the node has announced its address again.
//!
//! Invariant: no guarantee depends on an address, because each message names its cluster and its
//! recipient.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tiermem_control::ClusterMap;
use tiermem_proto::{BootId, Error, NodeId, Result};
use tokio::time::Instant;

use super::heartbeat::send_heartbeat;
use crate::node::Node;
use crate::peer::{PeerRequest, Request};

/// An exchange starts at most this often, and has this timeout.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
/// Above the longest interval between two heartbeats.
const MAX_LEADER_SILENCE: Duration = Duration::from_secs(3);
const ADDRESS_LIFETIME: Duration = Duration::from_secs(10);
/// The configured seeds precede the stored addresses, of which there is one for each node.
const MAX_SEED_COUNT: usize = 8;

/// The peer address of its sender, and those of other nodes that differ from the map of the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AddressReport {
    cluster_id: BootId,
    sender: NodeId,
    /// Each with its remaining lifetime.
    addresses: Vec<(NodeId, String, Duration)>,
}

/// The addresses that nodes have recently announced.
#[derive(Default)]
pub(crate) struct AddressBook {
    /// Each with its expiry time.
    addresses: RwLock<BTreeMap<NodeId, (String, Instant)>>,
    leader_contact_time: Mutex<Option<Instant>>,
}

impl AddressBook {
    /// The peer address of `id`, if `map` has that node.
    pub fn resolve_address<'a>(&self, map: &'a ClusterMap, id: NodeId) -> Option<Cow<'a, str>> {
        let registered = &map.nodes.get(&id)?.info.peer_address;
        let addresses = self.addresses.read();
        let announced = addresses.get(&id).filter(|(_, expiry)| Instant::now() < *expiry);
        Some(announced.map_or(registered.into(), |(address, _)| address.clone().into()))
    }

    /// Records that the control leader has answered a heartbeat.
    pub(super) fn record_leader_contact(&self) {
        *self.leader_contact_time.lock() = Some(Instant::now());
    }
}

fn create_report(node: &Node) -> AddressReport {
    let (map, now) = (node.get_map(), Instant::now());
    let mut addresses = vec![(node.id, node.info.peer_address.clone(), ADDRESS_LIFETIME)];
    for (id, (address, expiry)) in node.cluster.addresses.addresses.read().iter() {
        if now < *expiry && map.nodes.get(id).is_some_and(|n| n.info.peer_address != *address) {
            addresses.push((*id, address.clone(), *expiry - now));
        }
    }
    AddressReport { cluster_id: map.cluster_id, sender: node.id, addresses }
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
pub(crate) fn answer_address_exchange(node: &Node, report: AddressReport) -> Result<AddressReport> {
    adopt_report(node, report).map(|()| create_report(node))
}

async fn exchange_addresses(node: &Arc<Node>, seed: &str) -> Result<()> {
    let request = PeerRequest(Request::ExchangeAddresses(create_report(node)));
    let report: AddressReport = node.environment.network.call(seed, request).await?.0.try_into()?;
    let sender = report.sender;
    adopt_report(node, report)?;
    // The map of the seed may already have the new addresses.
    send_heartbeat(node, sender, Vec::new()).await.map(drop)
}

/// Exchanges addresses with the first `seeds` while the control leader is silent.
pub(super) async fn run_address_exchanges(node: Arc<Node>, seeds: Vec<String>) {
    let start_time = Instant::now();
    loop {
        tokio::time::sleep(EXCHANGE_INTERVAL).await;
        let contact_time = *node.cluster.addresses.leader_contact_time.lock();
        if contact_time.unwrap_or(start_time).elapsed() > MAX_LEADER_SILENCE {
            let exchanges = seeds.iter().take(MAX_SEED_COUNT).map(|s| exchange_addresses(&node, s));
            let _ = tokio::time::timeout(EXCHANGE_INTERVAL, join_all(exchanges)).await;
        }
    }
}
