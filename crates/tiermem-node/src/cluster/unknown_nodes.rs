//! Finds the nodes that have joined after the last map of this node.
//!
//! They may be a quorum, so an accepted loss must not overlook them. They show in their heartbeats,
//! and in the claim of the cluster on the archive. If a partition hides both, the survivors that they
//! call afterwards stop, because clients follow the map from one quorum to the other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_control::{ClusterMap, NodeInfo, NodeState};
use tiermem_member::get_ownership;
use tiermem_proto::{Error, NodeId, Result, ShardId};
use tiermem_storage::StorageError;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::admission::Describe;
use super::refresh::read_committed_map;
use crate::node::Node;

/// Covers a listing and a read, within the timeout of the operator's call.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(4);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Asks a node, which need not know the caller, for the result of [`read_committed_map`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReadCommittedMap;

impl PeerCall for ReadCommittedMap {
    const NAME: &str = "ReadCommittedMap";
    type Reply = Option<ClusterMap>;
}

/// Asks the control leader, or else the archive, for the names of all nodes.
pub(super) async fn fetch_node_names(node: &Node) -> Option<BTreeSet<String>> {
    if let Some(map) = read_committed_map(node).await {
        return Some(map.nodes.into_values().map(|node| node.info.name).collect());
    }
    let listing = node.migrator.ownership.list_claimed_nodes();
    tokio::time::timeout(ARCHIVE_TIMEOUT, listing).await.ok()?.ok()
}

/// Fails unless `unknown_names` are exactly those of `node_names` that `map` lacks.
pub(super) fn check_unknown_nodes(
    map: &ClusterMap,
    node_names: Option<BTreeSet<String>>,
    unknown_names: &[&String],
) -> Result<()> {
    let Some(mut names) = node_names else {
        return Err(Error::invalid_argument(
            "neither the control group nor the archive answers, so nodes that have joined later may \
             have a quorum; restore access to the archive, or start an empty one if it is destroyed",
        ));
    };
    for name in unknown_names.iter().filter(|name| !names.contains(**name)) {
        map.resolve_node(name)?;
    }
    names.retain(|name| map.find_node(name).is_none() && !unknown_names.contains(&name));
    if names.is_empty() {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the nodes {names:?} have joined after the last state of the reachable nodes, and may have \
         a quorum; start them and add them to --join, or declare them lost in the same command"
    )))
}

/// Checks the senders of the heartbeats that this node refuses.
pub(super) async fn run_sender_checks(node: Arc<Node>) {
    let mut senders = node.refused_sender.subscribe();
    while senders.changed().await.is_ok() {
        let sender = senders.borrow_and_update().clone();
        adopt_sender_map(&node, &sender).await;
        if has_second_quorum(&node, &sender).await {
            return node.member.tasks.fail(StorageError::Fatal(format!(
                "the cluster has two histories, because node {:?} runs in a quorum that \
                 `declare-lost --accept-data-loss` could not reach; stop the nodes of one history, \
                 move their directories aside, and join them to the other",
                sender.name
            )));
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Whether `other` has the identity of the map of `node`, and lists that node at its addresses.
fn is_same_cluster(node: &Node, other: &ClusterMap) -> bool {
    other.compute_identity() == node.member.get_map().compute_identity()
        && other.nodes.get(&node.member.id).is_some_and(|record| record.info == node.member.info)
}

/// Adopts the map of an unknown `sender`. All nodes that this one knows may have been replaced.
async fn adopt_sender_map(node: &Node, sender: &NodeInfo) {
    let (cluster, network) = (&node.member.cluster, &node.member.environment.network);
    if cluster.addresses.get_responsive_leader().is_none()
        && cluster.history.may_run_data_shards()
        && cluster.get_map().find_node(&sender.name).is_none()
        && let Ok(description) =
            network.call_address(&sender.peer_address, &Describe, CALL_TIMEOUT).await
        && let Some(other) = description.map.filter(|other| is_same_cluster(node, other))
    {
        let own = cluster.get_map_with_lost_nodes();
        // Each copy begins with a start of all its nodes.
        if !description.extension.is_history_undecided
            && get_ownership(&other).starts.get_position()
                == get_ownership(&own).starts.get_position()
            && !own.extension.commit_floors.has_newer_loss(&other.extension.commit_floors)
        {
            cluster.adopt_map(other);
        }
    }
}

/// Whether `sender` reaches a control quorum that lacks an accepted loss of this node, and that
/// would outlast the exit of its lost nodes.
async fn has_second_quorum(node: &Node, sender: &NodeInfo) -> bool {
    let Some(loss) = node.member.cluster.get_quorum_inputs(ShardId::CONTROL).1.losses.pop() else {
        return false;
    };
    // Once `own` has the resumption, so has each later read of its history.
    let own = node.member.cluster.get_map_with_lost_nodes();
    let network = &node.member.environment.network;
    let reply = network.call_address(&sender.peer_address, &ReadCommittedMap, CALL_TIMEOUT).await;
    let Ok(Some(other)) = reply else { return false };
    let is_overlooked = |id: &&NodeId| {
        own.find_node(&other.nodes[*id].info.name).is_none_or(|own_id| {
            !loss.survivors.contains(&own_id)
                && !matches!(own.nodes[&own_id].state, NodeState::Lost { .. })
        })
    };
    is_same_cluster(node, &other)
        && other.extension.resume_term < own.extension.resume_term
        && other.shards[&ShardId::CONTROL].replicas.iter().filter(is_overlooked).count()
            > MAX_MISSING_VOTERS
}
