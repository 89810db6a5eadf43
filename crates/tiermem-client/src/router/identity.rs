//! Selects the one cluster that a client calls.
//!
//! A drill, a clone or a restored cluster may run at an endpoint that its source has given up. Each
//! call names the selected cluster, and a node of another one refuses it. Invariant: only the answer of
//! a seed changes the selection, and a minority of the seeds never leads into a copy.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tiermem_proto::api::Routing;
use tiermem_proto::api::routing::Identity;

use super::{Router, RouterState};
use crate::peer::Peer;
use crate::shard_map::ShardMap;

const REFUSAL: &str = "it is, or may be, in another copy or restore of the cluster; to use that \
                       one, list only its nodes in endpoints";

fn is_majority<'a>(
    peers: impl ExactSizeIterator<Item = &'a Arc<Peer>>,
    predicate: impl Fn(&Peer) -> bool,
) -> bool {
    peers.len() < 2 * peers.filter(|peer| predicate(peer)).count()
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
            if peer.get_cluster_identity().is_some_and(|id| id != identity.id) {
                peer.record_failure(REFUSAL);
            }
        }
        true
    }

    fn may_select(
        &self,
        state: &RouterState,
        reporter: &Peer,
        identity: &Identity,
        routing: &Routing,
    ) -> bool {
        let seeds = &state.peers[..self.seed_count];
        if !seeds.iter().any(|seed| seed.address == reporter.address) {
            return false;
        }
        let has_reported = |peer: &Peer| peer.get_cluster_identity() == Some(identity.id);
        let is_member = |peer: &Peer| {
            has_reported(peer) || routing.nodes.iter().any(|node| node.endpoint == *peer.address)
        };
        match self.channels.cluster_identity.load(Ordering::Relaxed) {
            0 => !identity.may_be_copy || is_majority(seeds.iter(), is_member),
            // The selected cluster has moved around the reporter, or has been replaced in place.
            selected_id => {
                identity.previous_ids.contains(&selected_id)
                    || is_majority(seeds.iter(), has_reported)
                    || is_majority(state.peers_by_node.values(), has_reported)
            }
        }
    }
}
