//! Selects the one cluster that a client calls.
//!
//! A drill, a clone or a restored cluster may run at an endpoint that its source has given up. Each
//! call names the selected cluster, and a node of another one refuses it. Invariants:
//!
//! - Only the answer of a seed leads into another cluster.
//! - A minority of the seeds never leads a new client into a copy.
//! - A client leaves its cluster for a copy only through a node that has served both, in one
//!   process or from the same files.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tiermem_proto::api::Routing;
use tiermem_proto::api::routing::Identity;

use super::{PROBE_INTERVAL, Router, RouterState};
use crate::Result;
use crate::peer::Peer;
use crate::shard_map::ShardMap;

const REFUSAL: &str = "it is, or may be, in another copy or restore of the cluster; to use that \
                       one, create a client with only its nodes in endpoints, or finish a \
                       move with `tiermem archive take-ownership`";

fn is_majority<'a>(
    peers: impl ExactSizeIterator<Item = &'a Arc<Peer>>,
    predicate: impl Fn(&Peer) -> bool,
) -> bool {
    peers.len() < 2 * peers.filter(|peer| predicate(peer)).count()
}

/// Whether `routing` lists `reporter`, and has each node at the endpoint that the client knows.
fn has_known_nodes(state: &RouterState, reporter: &Peer, routing: &Routing) -> bool {
    let mut nodes = routing.nodes.iter().filter(|node| !node.endpoint.is_empty());
    nodes.clone().any(|node| node.endpoint == *reporter.address)
        && nodes.all(|node| {
            let peer = state.peers_by_node.get(&node.node_id);
            peer.is_some_and(|peer| *peer.address == node.endpoint)
        })
}

impl Router {
    /// Whether `routing`, which `reporter` has sent, is that of the selected cluster. It may select
    /// that cluster, and keeps calls away from the peers of all others.
    pub(super) fn accept_identity(
        &self,
        state: &mut RouterState,
        reporter: &Peer,
        routing: &Routing,
    ) -> bool {
        let selected_id = self.channels.cluster_identity.load(Ordering::Relaxed);
        // A node that supports only cluster version 4 reports no identity.
        let Some(identity) = routing.identity.as_ref().filter(|other| other.id != selected_id)
        else {
            return true;
        };
        if !self.may_select(state, reporter, identity, routing) {
            reporter.record_failure(REFUSAL);
            return false;
        }
        self.channels.cluster_identity.store(identity.id, Ordering::Relaxed);
        // The map versions of two clusters are not comparable.
        state.map = ShardMap::default();
        for peer in &state.peers {
            peer.record_selection(identity.id);
            if peer.has_foreign_identity() {
                peer.record_failure(REFUSAL);
            }
        }
        true
    }

    /// Waits until the probes of other calls find no node of the selected cluster, and most seeds in
    /// another one. Returns a router for the same seeds that has selected no cluster.
    pub async fn wait_for_replacement(&self) -> Result<Self> {
        while !self.is_cluster_replaced() {
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        let mut channels = self.channels.clone();
        channels.cluster_identity = Arc::default();
        Self::new(&self.format_seeds(), self.allows_forwarding, channels)
    }

    fn is_cluster_replaced(&self) -> bool {
        let state = self.state.read();
        !state.peers_by_node.is_empty()
            && is_majority(state.peers[..self.seed_count].iter(), |seed| {
                seed.has_foreign_identity()
                    && state.peers_by_node.values().all(|peer| peer.has_left_cluster(seed))
            })
    }

    fn may_select(
        &self,
        state: &RouterState,
        reporter: &Peer,
        identity: &Identity,
        routing: &Routing,
    ) -> bool {
        let selected_id = self.channels.cluster_identity.load(Ordering::Relaxed);
        // Once a node knows whether it runs in a copy, its provisional ID is among the previous ones.
        let is_provisional = identity.previous_ids.is_empty();
        // A rolling upgrade has reached the reporter before the nodes that have sent the routing.
        if selected_id == 0 && !is_provisional && has_known_nodes(state, reporter, routing) {
            return true;
        }
        let seeds = &state.peers[..self.seed_count];
        if !seeds.iter().any(|seed| seed.address == reporter.address) {
            return false;
        }
        // The reporter accepts the calls of this client, as when the cluster has moved around it.
        if selected_id == 0 && !identity.may_be_copy || identity.previous_ids.contains(&selected_id)
        {
            return true;
        }
        let has_reported = |peer: &Peer| peer.get_cluster_identity() == Some(identity.id);
        if selected_id == 0 && state.peers_by_node.is_empty() {
            return is_majority(seeds.iter(), |peer| {
                has_reported(peer)
                    || routing.nodes.iter().any(|node| node.endpoint == *peer.address)
            });
        }
        // Another cluster may have replaced the selected one at its endpoints.
        let nodes = state.peers_by_node.values();
        let has_ended = nodes.clone().all(|peer| peer.has_left_cluster(reporter));
        // The nodes have exchanged their addresses, and no copy has left an original behind.
        if identity.resumed_ids.contains(&selected_id)
            && has_ended
            && is_majority(nodes.clone(), has_reported)
        {
            return true;
        }
        // The selected cluster may return after a drill, so a copy must first take the ownership.
        !is_provisional
            && !identity.may_be_copy
            && (is_majority(nodes, has_reported)
                || has_ended && is_majority(seeds.iter(), has_reported))
    }
}
