//! The peer addresses that overrule the cluster map, and the check of the origin of a message.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tiermem_control::{ClusterMap, NodeInfo};
use tiermem_proto::NodeId;
use tiermem_transport::Sender;
use tokio::time::Instant;

/// Above the longest interval between two heartbeats.
pub const MAX_LEADER_INACTIVITY: Duration = Duration::from_secs(3);
/// The addresses that nodes have recently announced.
#[derive(Default)]
pub struct AddressBook {
    /// Each with its expiry time.
    addresses: RwLock<BTreeMap<NodeId, (String, Instant)>>,
    leader_contact: Mutex<Option<(NodeId, Instant)>>,
    /// The stored map, if it had another peer address for this node.
    inherited_map: std::sync::OnceLock<Arc<ClusterMap>>,
    /// A node at its address in `inherited_map` has sent a message, so both are in one cluster.
    has_unmoved_peer: AtomicBool,
    pub(crate) has_logged_divergence: AtomicBool,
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
    pub(crate) fn is_known_sender(&self, map: &ClusterMap, sender: Sender) -> bool {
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
    pub fn get_responsive_leader(&self) -> Option<NodeId> {
        let (leader, time) = (*self.leader_contact.lock())?;
        (time.elapsed() <= MAX_LEADER_INACTIVITY).then_some(leader)
    }

    /// The peer address of `id`, if `map` has that node.
    pub fn resolve_address<'a>(&self, map: &'a ClusterMap, id: NodeId) -> Option<Cow<'a, str>> {
        let registered = &map.nodes.get(&id)?.info.peer_address;
        let addresses = self.addresses.read();
        let announced = addresses.get(&id).filter(|(_, expiry)| Instant::now() < *expiry);
        Some(announced.map_or(registered.into(), |(address, _)| address.clone().into()))
    }

    /// The stored map, if it had another peer address for this node.
    pub fn get_inherited_map(&self) -> Option<&Arc<ClusterMap>> {
        self.inherited_map.get()
    }

    /// The announced addresses that differ from `map`, each with its remaining lifetime.
    pub fn list_announcements(&self, map: &ClusterMap) -> Vec<(NodeId, String, Duration)> {
        let (addresses, now) = (self.addresses.read(), Instant::now());
        let current = addresses.iter().filter(|(id, (address, expiry))| {
            now < *expiry && map.nodes.get(id).is_some_and(|n| n.info.peer_address != *address)
        });
        current.map(|(id, (address, expiry))| (*id, address.clone(), *expiry - now)).collect()
    }

    /// Uses `address` for `id` until `expiry`, unless a known announcement lasts longer.
    pub fn record_announcement(&self, id: NodeId, address: String, expiry: Instant) {
        let mut addresses = self.addresses.write();
        if addresses.get(&id).is_none_or(|(_, known)| *known < expiry) {
            addresses.insert(id, (address, expiry));
        }
    }

    /// Records that the control leader has answered a heartbeat.
    pub fn record_leader_contact(&self, leader: NodeId) {
        *self.leader_contact.lock() = Some((leader, Instant::now()));
    }
}
