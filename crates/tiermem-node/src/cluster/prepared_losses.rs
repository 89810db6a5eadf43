//! The two-phase commit of an accepted loss.
//!
//! Invariant: the coordinator stores a new loss only after all participants have durably prepared it.
//! A prepared node takes no part in the groups of the loss until it knows the outcome, so it
//! acknowledges no entry that a late commit would drop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tiermem_control::ClusterMap;
use tiermem_member::{PreparedLoss, Warning};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, ErrorKind, NodeId, Result};
use tiermem_transport::PeerCall;

use super::declarations::{call_peers, fetch_declarations};
use crate::node::Node;

const PROBLEM_CODE: &str = "loss_undecided";
/// Covers an index flush, within the default timeout of the operator's call.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(4);
/// Follows a [`PREPARE_TIMEOUT`], within the default timeout of the operator's call.
const ABORT_TIMEOUT: Duration = Duration::from_millis(500);
/// Limits a request for an abort marker.
const MARKER_TIMEOUT: Duration = Duration::from_secs(1);
const BROADCAST_INTERVAL: Duration = Duration::from_millis(500);
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(1);

/// Makes a node store a prepared loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PrepareLoss(PreparedLoss);

impl PeerCall for PrepareLoss {
    const NAME: &str = "PrepareLoss";
    type Reply = ();
}

/// Tells a node the request IDs of the aborted losses of a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct AbortLosses(Vec<u64>, NodeId);

impl PeerCall for AbortLosses {
    const NAME: &str = "AbortLosses";
    type Reply = ();
}

/// Asks a node what it knows of a prepared loss.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetLossState(PreparedLoss);

impl PeerCall for GetLossState {
    const NAME: &str = "GetLossState";
    type Reply = LossState;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum LossState {
    /// The node is the coordinator, and may still commit.
    Running,
    /// The node has prepared the loss, and does not know the outcome.
    Prepared,
    /// The floors of the node supersede the prepared loss.
    Committed,
    /// The coordinator never commits the loss.
    Aborted,
    /// The node has no record of the loss, possibly because its disk was wiped or rolled back.
    Unknown,
}

pub(super) fn start(node: &Arc<Node>) {
    node.member.calls.register(node, |node, PrepareLoss(loss)| async move {
        insert_prepared_loss(&node, loss)?;
        Ok(node.member.environment.index.flush().await?)
    });
    node.member
        .calls
        .register(node, |node, GetLossState(loss)| async move { Ok(report_state(&node, &loss)) });
    node.member.calls.register(&node.member, |member, AbortLosses(ids, coordinator)| async move {
        ids.into_iter().for_each(|id| member.cluster.abort_loss(id, coordinator));
        Ok(member.environment.index.flush().await?)
    });
    node.member.tasks.spawn(run_resolutions(node.clone()));
}

fn insert_prepared_loss(node: &Node, loss: PreparedLoss) -> Result<()> {
    let requests = node.declarations.requests.lock();
    if loss.participants.contains(&node.member.id) && !requests.contains_key(&loss.request_id) {
        return Err(Error::unavailable("it has restarted or aborted the request since its report"));
    }
    node.member.cluster.insert_prepared_loss(loss);
    Ok(())
}

fn report_state(node: &Node, loss: &PreparedLoss) -> LossState {
    let cluster = &node.member.cluster;
    let mut requests = node.declarations.requests.lock();
    // A concurrent commit changes these three inputs in the reverse order.
    let is_running =
        loss.coordinator == node.member.id && node.declarations.commit_lock.try_lock().is_err();
    let is_prepared = cluster.list_prepared_losses().contains(loss);
    if loss.is_superseded(&cluster.get_map_with_lost_nodes().extension.commit_floors) {
        LossState::Committed
    } else if is_prepared {
        if is_running { LossState::Running } else { LossState::Prepared }
    } else if cluster.list_aborted_losses(loss.coordinator).contains(&loss.request_id)
        // Only the boot that has sent the report knows that it has never prepared the loss.
        || loss.participants.contains(&node.member.id) && requests.remove(&loss.request_id).is_some()
    {
        cluster.abort_loss(loss.request_id, loss.coordinator);
        LossState::Aborted
    } else {
        LossState::Unknown
    }
}

/// Prepares `loss` on all its participants, and then stores `declared` on this node, the coordinator.
pub(super) async fn commit_loss(
    node: &Node,
    loss: &PreparedLoss,
    declared: &ClusterMap,
) -> Result<()> {
    let _guard = node.declarations.commit_lock.lock().await;
    let prepare_on = |id: NodeId| async move {
        node.member.call(id, PrepareLoss(loss.clone()), PREPARE_TIMEOUT).await.map_err(|error| {
            let name = declared.nodes.get(&id).map_or("", |record| &record.info.name);
            format!("node {name:?} has not stored the accepted loss: {error}")
        })
    };
    let peers = Vec::from_iter(loss.participants.iter().filter(|id| **id != loss.coordinator));
    let preparation = async {
        // The coordinator answers `Aborted` unless it is prepared itself.
        prepare_on(loss.coordinator).await?;
        try_join_all(Vec::from_iter(peers.into_iter().copied().map(prepare_on))).await
    };
    if let Err(cause) = preparation.await {
        return Err(abort_loss(node, loss, &cause).await);
    }
    reach_failpoint(node.member.id, "Declaration.before_commit").await;
    node.member.cluster.merge_declarations(declared).await.map_err(create_unknown_outcome_error)
}

/// Aborts `loss` because of `cause`, and returns the error for the operator. A participant that misses
/// the abort cannot distinguish it from a commit, and suspends the shards until it learns the outcome.
async fn abort_loss(node: &Node, loss: &PreparedLoss, cause: &str) -> Error {
    node.member.cluster.abort_loss(loss.request_id, loss.coordinator);
    let call = AbortLosses(vec![loss.request_id], loss.coordinator);
    let abort_on = |id: &NodeId| node.member.call(*id, call.clone(), ABORT_TIMEOUT);
    let replies = join_all(Vec::from_iter(loss.participants.iter().map(abort_on))).await;
    if replies.iter().any(Result::is_err) {
        // This node may fail before it reaches another one. Without the marker, its return is needed.
        let identity = node.member.get_map().compute_identity();
        let write = node.store.packs.write_abort_marker(identity, loss.request_id);
        let _ = tokio::time::timeout(MARKER_TIMEOUT, write).await;
        return create_unknown_outcome_error(cause);
    }
    Error::invalid_argument(format!(
        "no node was declared lost, because {cause}; check its disk, and repeat the command"
    ))
}

fn create_unknown_outcome_error(cause: impl std::fmt::Display) -> Error {
    let message = format!(
        "{cause}; shards may wait for the outcome of the accepted loss, so keep the named nodes \
         stopped, check the disks of the others, and repeat the command"
    );
    Error::new(ErrorKind::OutcomeUnknown, message)
}

/// Sends the aborts of this coordinator to each node, so that any of them can tell a late participant.
async fn run_abort_broadcasts(node: Arc<Node>) {
    let (member, mut confirmed_ids) = (&node.member, BTreeMap::<NodeId, u64>::new());
    loop {
        member.activity.sleep_until_tick(BROADCAST_INTERVAL).await;
        let request_ids = member.cluster.list_aborted_losses(member.id);
        let Some(&last_id) = request_ids.last() else { continue };
        let lost = member.cluster.get_lost_nodes();
        let mut peers = Vec::from_iter(member.get_map().nodes.keys().copied());
        peers.retain(|id| !lost.contains_key(id) && confirmed_ids.get(id) != Some(&last_id));
        let replies = call_peers(&node, &peers, &AbortLosses(request_ids, member.id)).await;
        confirmed_ids.extend(replies.into_iter().map(|(peer, ())| (peer, last_id)));
    }
}

async fn run_resolutions(node: Arc<Node>) {
    let (cluster, warnings) = (&node.member.cluster, &node.member.warnings);
    let mut is_broadcasting = false;
    loop {
        if !is_broadcasting && !cluster.list_aborted_losses(node.member.id).is_empty() {
            is_broadcasting = true;
            node.member.tasks.spawn(run_abort_broadcasts(node.clone()));
        }
        let losses = cluster.list_prepared_losses();
        join_all(Vec::from_iter(losses.iter().map(|loss| resolve_loss(&node, loss)))).await;
        if cluster.list_prepared_losses().is_empty() {
            warnings.clear(PROBLEM_CODE);
        }
        node.member.activity.sleep_until_tick(RESOLUTION_INTERVAL).await;
    }
}

/// Adopts or discards `loss` if its participants know the outcome. Otherwise it passes `loss` on to
/// all other nodes, because the named ones may be running, and be a quorum by themselves.
async fn resolve_loss(node: &Node, loss: &PreparedLoss) {
    let (cluster, query) = (&node.member.cluster, GetLossState(loss.clone()));
    let mut replies = call_peers(node, [&loss.coordinator], &query).await;
    if matches!(replies[..], [(_, LossState::Running)]) {
        return;
    }
    let lost = BTreeSet::from_iter(cluster.get_lost_nodes().keys().copied());
    let participants = &loss.participants - &lost;
    let map = cluster.get_map();
    let nodes = &BTreeSet::from_iter(map.nodes.keys().copied()) - &lost;
    replies.extend(call_peers(node, &(&nodes - &[loss.coordinator].into()), &query).await);
    // A lost coordinator may have committed too, so only a repeated command replaces its answer.
    let is_repeated = lost.contains(&loss.coordinator)
        && loss
            .lost_names
            .iter()
            .filter_map(|name| map.find_node(name))
            .all(|id| lost.contains(&id));
    let mut required = participants.clone();
    required.extend((!is_repeated).then_some(loss.coordinator));
    // A coordinator without its record may have committed on a volume that returns later.
    replies.retain(|reply| *reply != (loss.coordinator, LossState::Unknown));
    let find_peer = |state| replies.iter().find(|reply| reply.1 == state).map(|reply| reply.0);
    if let Some(peer) = find_peer(LossState::Committed) {
        if let Err(error) = fetch_declarations(node, peer).await {
            tracing::debug!(%error, "cannot fetch a committed loss");
        }
    } else if find_peer(LossState::Aborted).is_some()
        || required.is_subset(&replies.iter().map(|(peer, _)| *peer).collect())
        || has_abort_marker(node, loss).await
    {
        node.declarations.requests.lock().remove(&loss.request_id);
        cluster.abort_loss(loss.request_id, loss.coordinator);
    } else if cluster.list_prepared_losses().contains(loss) {
        report_undecided_loss(node, loss);
        if participants.contains(&node.member.id) {
            call_peers(node, &(&nodes - &participants), &PrepareLoss(loss.clone())).await;
        }
    }
}

async fn has_abort_marker(node: &Node, loss: &PreparedLoss) -> bool {
    let identity = node.member.get_map().compute_identity();
    let read = node.store.packs.read_abort_marker(identity, loss.request_id);
    matches!(tokio::time::timeout(MARKER_TIMEOUT, read).await, Ok(Ok(())))
}

fn report_undecided_loss(node: &Node, loss: &PreparedLoss) {
    let map = node.member.get_map();
    let name = map.nodes.get(&loss.coordinator).map_or("", |record| &record.info.name);
    let cause = format!(
        "shards wait for the outcome of an interrupted `declare-lost --accept-data-loss` of {:?}",
        Vec::from_iter(&loss.lost_names)
    );
    let remedy = format!(
        "start node {name:?} and the other nodes that ran during the command; if one never returns \
         with its data, stop the named nodes and repeat the command"
    );
    node.member.warnings.set(Warning::new(PROBLEM_CODE, cause, remedy).mark_unhealthy());
}
