//! Calls to the other members, and their responsiveness.

use std::time::Duration;

use tiermem_proto::{Error, NodeId, Result};
use tiermem_transport::{Lane, PeerCall, PeerRequest, PeerState, RaftBatch, Route, Sender};
use tokio::time::Instant;

use crate::member::Member;

const HOLDER_ROTATION_PERIOD: Duration = Duration::from_millis(250);
/// A peer that has been unresponsive for longer is the last choice for reads and writes.
const INACTIVITY_LIMIT: Duration = Duration::from_millis(300);

/// What the latest Raft batch of a peer has shown.
#[derive(Clone, Copy, Debug)]
pub struct PeerHealth {
    /// The node has been heard from lately. Only a leader hears from all members of its shard.
    pub is_responsive: bool,
    /// The space for foreground writes on its NVMe tier.
    pub available_bytes: u64,
    /// The size of its segments.
    pub used_bytes: u64,
    /// The load of the shards that it leads, in requests a second.
    pub leader_load: f32,
    /// Its latencies are several times those of its peers.
    pub is_slow: bool,
    has_caught_up: bool,
}

impl PeerHealth {
    fn new(is_responsive: bool, state: PeerState) -> Self {
        let PeerState { used_bytes, available_bytes, leader_load, is_slow, has_caught_up } = state;
        Self { is_responsive, available_bytes, used_bytes, leader_load, is_slow, has_caught_up }
    }

    /// Whether requests to the node can be expected to take the usual time.
    pub fn is_fast(&self) -> bool {
        self.is_responsive && !self.is_slow
    }

    /// Whether the node should get leaderships. While it applies the backlog of some shards, it would
    /// delay the requests to the others.
    pub fn can_lead(&self) -> bool {
        self.is_fast() && self.has_caught_up
    }
}

impl Member {
    /// The header of a message or a call to `recipient`.
    pub fn get_route(&self, recipient: NodeId) -> Route {
        Route {
            cluster_id: self.cluster.cluster_id,
            from: self.get_sender(recipient),
            to: recipient,
        }
    }

    /// This node, as it identifies itself to `recipient`.
    pub fn get_sender(&self, recipient: NodeId) -> Sender {
        let map = self.get_map();
        let ownership = crate::get_ownership(&map);
        let history =
            self.cluster.history.query_identity(|own| own.describe_to_peer(ownership, recipient));
        Sender::new(self.id, &self.info.peer_address, history)
    }

    /// Records a Raft batch of `peer`. A peer whose replicas are idle may be unresponsive for
    /// longer. Pre-votes and probes do not count, because a peer that receives nothing sends them too.
    pub fn record_contact(&self, batch: &RaftBatch) {
        if !batch.messages.is_empty()
            && batch.messages.iter().all(|(_, envelope)| envelope.is_unsolicited())
        {
            return;
        }
        let is_idle = batch.messages.iter().all(|(_, envelope)| envelope.is_idle());
        let min_factor = if is_idle { tiermem_consensus::IDLE_TICK_DIVISOR / 2 } else { 1 };
        let factor = self.activity.get_timeout_factor().max(min_factor);
        let deadline = Instant::now() + INACTIVITY_LIMIT * factor;
        let mut contacts = self.peer_contacts.lock();
        let contact = contacts.entry(batch.route.from.id).or_insert((deadline, batch.sender_state));
        contact.0 = deadline;
        // On a slow link, appends arrive seconds after later heartbeats, with an outdated state.
        if batch.select_lane() == Lane::Control {
            contact.1 = batch.sender_state;
        }
    }

    /// The peers from which this node has received a Raft batch.
    pub fn list_contacts(&self) -> Vec<NodeId> {
        self.peer_contacts.lock().keys().copied().collect()
    }

    /// What this node tells its peers about itself.
    pub fn get_own_state(&self) -> PeerState {
        let replica_load = *self.slowness.replica_load.lock();
        PeerState {
            used_bytes: self.segments.used_bytes(),
            available_bytes: self.segments.available_bytes(),
            leader_load: replica_load.leader_load,
            is_slow: self.slowness.is_slow(),
            has_caught_up: replica_load.has_caught_up
                && !self.client_port.is_unreachable()
                && !self.slowness.has_slow_writes(),
        }
    }

    /// The state of `peer`, which may be this node.
    pub fn get_peer_health(&self, peer: NodeId) -> PeerHealth {
        if peer == self.id {
            return PeerHealth::new(true, self.get_own_state());
        }
        let Some((deadline, state)) = self.peer_contacts.lock().get(&peer).copied() else {
            let available_bytes = self.config.nvme.capacity.as_u64();
            return PeerHealth::new(false, PeerState { available_bytes, ..PeerState::default() });
        };
        PeerHealth::new(Instant::now() <= deadline, state)
    }

    /// Orders `holders` by preference, with this node last. The order rotates, so that the commits of
    /// one period share messages and fsyncs, and each member that is not slow serves equally many.
    pub fn rank_holders(&self, holders: &mut [NodeId]) {
        holders.sort_by_key(|holder| (*holder == self.id, holder.0.wrapping_sub(self.id.0)));
        let peer_count = holders.iter().filter(|holder| **holder != self.id).count();
        let period = self.get_unix_time_us() / HOLDER_ROTATION_PERIOD.as_micros() as u64;
        holders[..peer_count]
            .rotate_left(period.checked_rem(peer_count as u64).unwrap_or(0) as usize);
        self.peer_latencies.move_slow_peers_last(&mut holders[..peer_count]);
        // A node with a weak link acknowledges the few appends of a lazy voter quickly.
        holders[..peer_count].sort_by_cached_key(|peer| self.get_peer_health(*peer).is_slow);
    }

    /// Calls a member of the cluster, which may be this node. After an error, the call may or may
    /// not have taken effect.
    pub async fn call<C: PeerCall>(
        &self,
        to: NodeId,
        call: C,
        timeout: Duration,
    ) -> Result<C::Reply> {
        let reply = async {
            if to == self.id {
                return self.calls.call_locally(call).await;
            }
            let map = self.get_map();
            let address = self.cluster.addresses.resolve_address(&map, to);
            let address =
                address.ok_or_else(|| Error::unavailable(format!("node {to} is unknown")))?;
            let mut request = PeerRequest::new(Some(self.get_route(to)), &call);
            request.extension = self.get_sender_extension();
            drop(call);
            self.environment.network.call(&address, request).await?.decode_reply::<C>()
        };
        tokio::time::timeout(timeout, reply).await.map_err(|_| {
            Error::unavailable(format!("node {to} did not answer within {timeout:?}"))
        })?
    }
}
