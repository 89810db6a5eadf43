//! Stops a node whose data directory has run in another copy of the cluster.
//!
//! Invariant: only answers to calls of this boot cause the exit. A message of a peer may have been
//! queued before the latest start of the cluster, or before its latest move.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_control::{ClusterMap, NodeInfo, NodeState};
use tiermem_member::{Member, get_ownership};
use tiermem_proto::{NodeId, ShardId};
use tiermem_storage::StorageError;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::join::{Describe, Description};
use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Tells a peer that the node with this name exits, so that the status of the cluster has the remedy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReportForeignNode(pub String);

impl PeerCall for ReportForeignNode {
    const NAME: &str = "ReportForeignNode";
    type Reply = ();
}

pub(super) fn start(node: &Arc<Node>) {
    node.member.tasks.spawn(run_checks(node.clone()));
}

async fn fetch_description(member: &Member, map: &ClusterMap, id: NodeId) -> Option<Description> {
    let address = member.cluster.addresses.resolve_address(map, id)?;
    member.environment.network.call_address(&address, &Describe, CALL_TIMEOUT).await.ok()
}

async fn run_checks(node: Arc<Node>) {
    let member = &node.member;
    loop {
        member.cluster.history.contradiction.notified().await;
        let map = member.cluster.get_map_with_lost_nodes();
        let peers = list_contradicting_peers(&node, &map).await;
        if peers.len() > MAX_MISSING_VOTERS {
            let report = ReportForeignNode(member.info.name.clone());
            let calls = peers.iter().map(|peer| {
                member.environment.network.call_address(&peer.peer_address, &report, CALL_TIMEOUT)
            });
            join_all(Vec::from_iter(calls)).await;
            return member.tasks.fail(StorageError::Fatal(format!(
                "the data directory of node {:?} has run in a copy of the cluster, to which node \
                 {:?} and two others do not belong; to join their cluster, move the directory \
                 aside, and start with an empty one, the same name and --join",
                member.info.name, peers[0].name
            )));
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Asks the control replicas and the members of the shards of `node`. Returns the addresses and names
/// of those that lack a part of the history in its `map`.
async fn list_contradicting_peers(node: &Node, map: &ClusterMap) -> Vec<NodeInfo> {
    let (member, control_replicas) = (&node.member, &map.shards[&ShardId::CONTROL].replicas);
    let own_shards = map.shards.values().filter(|shard| shard.replicas.contains(&member.id));
    let mut peers = std::collections::BTreeSet::from_iter(control_replicas);
    peers.extend(own_shards.flat_map(|shard| &shard.replicas));
    peers.retain(|id| !matches!(map.nodes[id].state, NodeState::Lost { .. }));
    let check_peer = |id: NodeId| async move {
        let description = fetch_description(member, map, id).await?;
        let peer_map = description.map.filter(|other| other.cluster_id == map.cluster_id)?;
        (description.identity.info.name == map.nodes[&id].info.name
            && peer_map.get_restore_id() == map.get_restore_id()
            && get_ownership(&peer_map)
                .lacks_history_of(get_ownership(map), control_replicas.contains(&id)))
        .then_some(description.identity.info)
    };
    let checks = Vec::from_iter(peers.into_iter().copied().map(check_peer));
    join_all(checks).await.into_iter().flatten().collect()
}
