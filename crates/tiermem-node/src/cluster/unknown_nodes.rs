//! Finds the nodes that have joined after the last map of this node.
//!
//! They may be a quorum, so `declare-lost` must not overlook them. They show in their heartbeats,
//! and in the join markers and claims on the archive.
//!
//! Invariant: a durable archive has the join marker of a node before the map has that node.
//!
//! If the archive may lack markers, a declaration without a control leader needs
//! `--assume-no-other-quorum`. If that assumption is wrong, the survivors of an accepted loss stop once such
//! a node calls them, because clients follow the map from one quorum to the other.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_control::{ClusterMap, Command, NodeInfo, NodeState};
use tiermem_member::{Warning, get_ownership};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, NodeId, Result, ShardId};
use tiermem_replica::submit;
use tiermem_storage::StorageError;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use super::heartbeat::stop_lost_node;
use super::join::{ADMISSION_TIMEOUT, Describe};
use super::refresh::read_committed_map;
use crate::node::Node;

/// Covers a listing and a read, within the timeout of the operator's call.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(4);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const OVERRIDE: &str = "if you are certain that the reachable nodes have not been replaced, repeat with \
                        --assume-no-other-quorum";

/// Asks a node, which need not know the caller, for the result of [`read_committed_map`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReadCommittedMap;

impl PeerCall for ReadCommittedMap {
    const NAME: &str = "ReadCommittedMap";
    type Reply = Option<ClusterMap>;
}

/// Tells a node, which the map of the caller lacks, that it was declared lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct StopLostNode {
    /// The result of [`ClusterMap::compute_identity`].
    identity: u64,
    name: String,
}

impl StopLostNode {
    pub async fn apply_to(&self, node: &Node) {
        if self.identity == node.member.get_map().compute_identity()
            && self.name == node.member.info.name
        {
            stop_lost_node(node).await;
        }
    }
}

impl PeerCall for StopLostNode {
    const NAME: &str = "StopLostNode";
    type Reply = ();
}

/// Adds the new node `info` to the map, and returns that map.
pub(super) async fn register_new_node(node: &Node, info: NodeInfo) -> Result<ClusterMap> {
    // A marker without a control quorum would make an accepted loss wait for a node that cannot join.
    let map = read_committed_map(node).await;
    let map = map.ok_or_else(|| Error::unavailable("the control group has no leader"))?;
    if map.find_node(&info.name).is_none() {
        publish_join(node, &map, &info.name).await?;
    }
    submit(&node.replicas, Command::Register(info)).await
}

/// Writes the join marker of `node_name`. A cluster must not depend on an archive that is not durable,
/// so a failure of such an archive is no error.
async fn publish_join(node: &Node, map: &ClusterMap, node_name: &str) -> Result<()> {
    let write = node.store.packs.write_join_marker(map.compute_identity(), node_name);
    if !node.member.policy.get_config().archive.is_durable() {
        let _ = tokio::time::timeout(ARCHIVE_TIMEOUT, write).await;
        return Ok(());
    }
    write.await.map_err(|error| {
        let cause = format!("node {node_name:?} cannot join until the archive records it: {error}");
        let warning = Warning::new("join_blocked", &cause, "restore write access to the archive");
        node.member.warnings.set(warning.with_subject(node_name).with_ttl(ADMISSION_TIMEOUT));
        Error::unavailable(cause)
    })
}

/// Deletes the join markers of `lost_names`. If one remains, the survivors of a later accepted loss
/// that have missed its join must name that node again.
pub(super) async fn delete_join_markers(node: Arc<Node>, lost_names: Vec<String>) {
    let (packs, identity) = (&node.store.packs, node.member.get_map().compute_identity());
    for name in &lost_names {
        if let Err(error) = packs.delete_join_marker(identity, name).await {
            tracing::debug!(name, %error, "cannot delete a join marker");
        }
    }
}

/// The result of [`fetch_node_names`].
#[derive(Default)]
pub(super) struct NodeListing {
    pub names: BTreeSet<String>,
    /// The claims of this cluster. It is empty if the control leader has answered.
    pub claim_ids: BTreeSet<u64>,
    /// Whether the control leader has answered. This node then has all committed floors.
    pub is_from_leader: bool,
    /// The archive has the latest sequence markers that this node knows.
    is_archive_current: bool,
}

/// Asks the control leader, or else the archive, for the names of all nodes.
pub(super) async fn fetch_node_names(node: &Node) -> Option<NodeListing> {
    if let Some(map) = read_committed_map(node).await {
        let names = map.nodes.values().map(|node| node.info.name.clone()).collect();
        node.member.cluster.adopt_map(map);
        return Some(NodeListing { names, is_from_leader: true, ..Default::default() });
    }
    let claims = node.migrator.ownership.list_claimed_nodes();
    // The other nodes may have activated the markers after the last map of this one.
    let markers = node.store.packs.list_join_markers(node.member.get_map().compute_identity());
    let listing = futures::future::try_join(claims, markers);
    let (listing, sequence_check) = futures::join!(
        tokio::time::timeout(ARCHIVE_TIMEOUT, listing),
        tokio::time::timeout(ARCHIVE_TIMEOUT, node.store.packs.check_sequence())
    );
    let (claims, mut names) = listing.ok()?.ok()?;
    let is_archive_current = matches!(sequence_check, Ok(Ok(())));
    let claim_ids = claims.keys().copied().collect();
    names.extend(claims.into_values().flatten());
    Some(NodeListing { names, claim_ids, is_from_leader: false, is_archive_current })
}

/// Fails if the reachable nodes may be former voters, to which a declaration would give a quorum.
/// `is_accounted_for` selects the nodes that are named in the command or have sent a report.
/// `listing` must have passed [`require_complete_listing`].
///
/// The control leader has the floor of each configuration that has been healthy. Without it, one
/// voter of the last such configuration must report its state. At most two of the five have lost
/// their data, so at most two nodes of the cluster may be unreachable.
pub(super) fn require_no_other_quorum(
    map: &ClusterMap,
    listing: Option<NodeListing>,
    is_accounted_for: impl Fn(&NodeId) -> bool,
) -> Result<()> {
    let Some(NodeListing { mut names, is_from_leader: false, .. }) = listing else { return Ok(()) };
    names.retain(|name| {
        map.find_node(name).is_none() && !map.extension.commit_floors.has_lost_name(name)
    });
    let unreachable = map.nodes.iter().filter(|(id, record)| {
        !is_accounted_for(id) && !matches!(record.state, NodeState::Lost { .. })
    });
    names.extend(unreachable.map(|(_, record)| record.info.name.clone()));
    if names.len() <= MAX_MISSING_VOTERS {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "the control group has no leader, and the nodes {:?} do not answer and may have replaced \
         the reachable ones; start or reconnect them, or send the command to one of them, or name \
         those that will never return in the same command; or, {OVERRIDE}",
        Vec::from_iter(names)
    )))
}

/// Fails unless `listing` has every node that has joined, also those that `map` lacks.
pub(super) fn require_complete_listing(
    node: &Node,
    map: &ClusterMap,
    listing: Option<&NodeListing>,
) -> Result<()> {
    let cause = match listing {
        Some(listing) if listing.is_from_leader => return Ok(()),
        // The command may be needed before the control group can convert its state.
        _ if !map.extension.cluster_version.supports(Feature::JOIN_MARKERS) => {
            "records no joins before cluster version 6"
        }
        None => "does not answer",
        Some(listing) if listing.claim_ids.is_empty() => "has no claim of this cluster",
        Some(_) if !node.member.policy.get_config().archive.is_durable() => "is not durable",
        Some(listing) if !listing.is_archive_current => "is an outdated copy or fails requests",
        Some(_) => return Ok(()),
    };
    Err(Error::invalid_argument(format!(
        "the control group has no leader and the archive {cause}, so nodes that have joined later may \
         have a quorum; send the command to such a node, or restore access to the current archive; or, \
         {OVERRIDE}"
    )))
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
    names.retain(|name| !map.extension.commit_floors.has_lost_name(name));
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
        stop_lost_peers(&node, &sender).await;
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

/// If `sender` was declared lost by name, stops it and all other such nodes in its map.
async fn stop_lost_peers(node: &Node, sender: &NodeInfo) {
    let (cluster, network) = (&node.member.cluster, &node.member.environment.network);
    let floors = cluster.get_map_with_lost_nodes().extension.0.commit_floors;
    if floors.has_lost_name(&sender.name)
        && cluster.history.may_run_data_shards()
        && let Ok(description) =
            network.call_address(&sender.peer_address, &Describe, CALL_TIMEOUT).await
        && let Some(other) = description.map
    {
        let identity = cluster.get_map().compute_identity();
        let stop_peer = |NodeInfo { name, peer_address, .. }| async move {
            network
                .call_address(&peer_address, &StopLostNode { identity, name }, CALL_TIMEOUT)
                .await
        };
        // `other` may have an earlier address of `sender`.
        let peers = other.nodes.into_values().map(|record| record.info);
        let peers =
            peers.filter(|peer| peer.name != sender.name && floors.has_lost_name(&peer.name));
        let calls = Vec::from_iter(peers.chain([sender.clone()]).map(stop_peer));
        join_all(calls).await;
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
        let name = &other.nodes[*id].info.name;
        !own.extension.commit_floors.has_lost_name(name)
            && own.find_node(name).is_none_or(|own_id| {
                !loss.survivors.contains(&own_id)
                    && !matches!(own.nodes[&own_id].state, NodeState::Lost { .. })
            })
    };
    is_same_cluster(node, &other)
        && other.extension.resume_term < own.extension.resume_term
        && other.shards[&ShardId::CONTROL].replicas.iter().filter(is_overlooked).count()
            > MAX_MISSING_VOTERS
}
