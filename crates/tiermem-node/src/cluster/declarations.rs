//! `node declare-lost`, which needs no quorum of the control group.
//!
//! Invariant: a node learns of a lost node only together with commit floors that
//! are no older than the declaration.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_consensus::quorum::LostNodes;
use tiermem_control::{
    ClusterMap, Declaration, NodeState, ReplicaReports, ReplicaSummary, UnappliedSplit,
};
use tiermem_member::{Member, PreparedLoss};
use tiermem_proto::api::DeclareLostRequest;
use tiermem_proto::codec::{Extension, is_default};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, ErrorKind, NodeId, Result, ShardId};
use tiermem_transport::{CALL_TIMEOUT, PeerCall};
use tokio::time::Instant;

use super::attachment_reports::{AttachmentReport, check_attached_copies};
use super::damage_reports::{self, DamageReport, SegmentLengths, verify_marked_segments};
use super::heartbeat::send_heartbeat;
use super::prepared_losses::commit_loss;
use super::unknown_nodes::{
    check_unknown_nodes, delete_join_markers, fetch_node_names, require_complete_listing,
    require_no_other_quorum,
};
use crate::node::Node;

/// Exceeds the duration of a request, whose node may fail before it has ended it.
const PENDING_TIMEOUT: Duration = Duration::from_secs(15);

/// The `declare-lost` commands in which this boot takes part.
#[derive(Default)]
pub(crate) struct RunningDeclarations {
    /// For each request ID, the named nodes and the time of the latest report.
    pub(super) requests: Mutex<BTreeMap<u64, (BTreeSet<NodeId>, Instant)>>,
    /// Held while this node coordinates the two phases of an accepted loss.
    pub(super) commit_lock: tokio::sync::Mutex<()>,
}

/// Gives a node the declarations that the control group may not have recorded.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct MergeDeclarations {
    /// The newest map of the sender.
    map: Arc<ClusterMap>,
    /// That map with all lost nodes and floors.
    declared: Arc<ClusterMap>,
}

impl MergeDeclarations {
    async fn apply_to(self, member: &Member) -> Result<()> {
        member.cluster.adopt_map_with_all_splits(Arc::unwrap_or_clone(self.map));
        Ok(member.cluster.merge_declarations(&self.declared).await?)
    }
}

impl PeerCall for MergeDeclarations {
    const NAME: &str = "MergeDeclarations";
    type Reply = ();
}

/// Tells a node that an operator accepts the losses in its floors now.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ConfirmFloors;

impl PeerCall for ConfirmFloors {
    const NAME: &str = "ConfirmFloors";
    type Reply = ();
}

/// Asks a node for its declarations.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetDeclarations;

impl PeerCall for GetDeclarations {
    const NAME: &str = "GetDeclarations";
    type Reply = MergeDeclarations;
}

/// Asks a node whether the control leader or an operator has confirmed the floors of its boot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GetFloorConfirmation;

impl PeerCall for GetFloorConfirmation {
    const NAME: &str = "GetFloorConfirmation";
    type Reply = bool;
}

/// Replaces the nodes that the request `request_id` is about to declare lost, and asks for a report.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PrepareDeclaration {
    request_id: u64,
    nodes: BTreeSet<NodeId>,
}

impl PeerCall for PrepareDeclaration {
    const NAME: &str = "PrepareDeclaration";
    type Reply = PreparationReport;
}

#[derive(Debug, Serialize, Deserialize)]
struct PreparationReport {
    map_version: u64,
    lost: LostNodes,
    /// The nodes of the other running requests.
    pending: BTreeSet<NodeId>,
    replicas: BTreeMap<ShardId, ReplicaSummary>,
    extension: Extension<ReportExtension>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct ReportExtension {
    /// Those of all replicas of the node.
    unapplied_splits: Vec<UnappliedSplit>,
    attachments: AttachmentReport,
    /// Omits the empty sets.
    unapplied_members: BTreeMap<ShardId, BTreeSet<NodeId>>,
    #[serde(skip_serializing_if = "is_default")]
    damage: DamageReport,
}

impl PreparationReport {
    /// Returns the replicas with their `unapplied_members` and without the damage that `valid_lengths`
    /// disproves, and the attachments.
    fn into_replicas(
        mut self,
        valid_lengths: &SegmentLengths,
    ) -> (BTreeMap<ShardId, ReplicaSummary>, AttachmentReport) {
        self.extension.0.damage.clear_intact_holders(&mut self.replicas, valid_lengths);
        for (id, members) in self.extension.0.unapplied_members {
            self.replicas.entry(id).or_default().unapplied_members = members;
        }
        (self.replicas, self.extension.0.attachments)
    }
}

pub(super) fn register_calls(node: &Arc<Node>) {
    damage_reports::register_calls(node);
    let (member, calls) = (&node.member, &node.member.calls);
    calls.register(member, |member, call: MergeDeclarations| async move {
        call.apply_to(&member).await
    });
    calls.register(member, |member, ConfirmFloors| async move {
        member.cluster.confirm_floors();
        Ok(())
    });
    calls.register(member, |member, GetFloorConfirmation| async move {
        Ok(member.cluster.are_floors_confirmed())
    });
    calls.register(member, |member, GetDeclarations| async move {
        let declared = Arc::new(member.cluster.get_map_with_lost_nodes());
        Ok(MergeDeclarations { map: member.get_map(), declared })
    });
    calls.register(node, move |node, PrepareDeclaration { request_id, nodes }| {
        let mut requests = node.declarations.requests.lock();
        requests.retain(|id, (_, time)| *id != request_id && time.elapsed() < PENDING_TIMEOUT);
        let pending = requests.values().flat_map(|(nodes, _)| nodes).copied().collect();
        let names_nodes = !nodes.is_empty();
        requests.insert(request_id, (nodes, Instant::now()));
        drop(requests);
        async move {
            let map_version = node.member.get_map().version;
            let lost = LostNodes::clone(&node.member.cluster.get_lost_nodes());
            let replicas = node.replicas.summarize_replicas().await?;
            let splits = replicas.values().flat_map(|replica| &replica.unapplied_splits);
            let unapplied_splits = splits.cloned().collect();
            let attachments = AttachmentReport::collect(&node).await?;
            let members = replicas.iter().map(|(id, r)| (*id, r.unapplied_members.clone()));
            let unapplied_members = members.filter(|(_, members)| !members.is_empty()).collect();
            let damage = if names_nodes {
                DamageReport::collect(&node, &replicas).await?
            } else {
                DamageReport::default()
            };
            let extension =
                ReportExtension { unapplied_splits, attachments, unapplied_members, damage }.into();
            Ok(PreparationReport { map_version, lost, pending, replicas, extension })
        }
    });
}

/// Adopts the declarations of `peer`, if its `lost` nodes show that this node lacks any.
pub(super) async fn adopt_lost_nodes(node: &Node, peer: NodeId, lost: LostNodes) -> Result<()> {
    let (known, map) = (node.member.cluster.get_lost_nodes(), node.member.get_map());
    // `map` is as new as that of `peer`, so an accepted loss has dropped the join of such a node.
    let is_dropped = |id| map.extension.resume_term > 0 && !map.nodes.contains_key(id);
    if lost.iter().all(|(id, accepted)| known.get(id) >= Some(accepted) || is_dropped(id)) {
        Ok(())
    } else {
        fetch_declarations(node, peer).await
    }
}

/// Adopts the confirmed floors of `peer`. This node may be the only one that can win an election.
/// Only a surviving control voter counts, because any other node may have missed the end of the loss.
pub(super) async fn adopt_confirmation(node: &Node, peer: NodeId) {
    let is_survivor = || {
        let map = node.member.cluster.get_map_with_lost_nodes();
        let floor = map.extension.commit_floors.get_floor(ShardId::CONTROL);
        floor.is_resuming && floor.losses.last().is_some_and(|loss| loss.survivors.contains(&peer))
    };
    if node.member.cluster.has_unconfirmed_loss()
        && is_survivor()
        && matches!(node.member.call(peer, GetFloorConfirmation, CALL_TIMEOUT).await, Ok(true))
        && fetch_declarations(node, peer).await.is_ok()
    {
        node.member.cluster.confirm_floors();
    }
}

pub(super) async fn fetch_declarations(node: &Node, peer: NodeId) -> Result<()> {
    let reply = node.member.call(peer, GetDeclarations, CALL_TIMEOUT).await?;
    if node.member.cluster.has_dropped_split(&reply.declared) {
        return Ok(());
    }
    reply.apply_to(&node.member).await
}

/// Returns the replies of those `peers` that answer `call`.
pub(super) async fn call_peers<C: PeerCall>(
    node: &Node,
    peers: impl IntoIterator<Item = &NodeId>,
    call: &C,
) -> Vec<(NodeId, C::Reply)> {
    let mut calls = Vec::new();
    for &peer in peers {
        let reply = node.member.call(peer, call.clone(), CALL_TIMEOUT);
        calls.push(async move { Some((peer, reply.await.ok()?)) });
    }
    join_all(calls).await.into_iter().flatten().collect()
}

/// Asks all nodes that are not lost for their replicas.
pub(crate) async fn collect_replica_reports(node: &Node) -> ReplicaReports {
    let (map, lost) = (node.member.get_map(), node.member.cluster.get_lost_nodes());
    let peers = Vec::from_iter(map.nodes.keys().filter(|id| !lost.contains_key(id)));
    let request = PrepareDeclaration { request_id: 0, nodes: BTreeSet::new() };
    let replies = call_peers(node, peers, &request).await;
    replies.into_iter().map(|(peer, report)| (peer, report.replicas)).collect()
}

/// Tells all reachable nodes directly. The control leader records it once there is one.
pub(crate) async fn declare_lost(node: &Arc<Node>, command: &DeclareLostRequest) -> Result<()> {
    let DeclareLostRequest { names, accept_data_loss, .. } = command;
    let map = node.member.get_map();
    let floors = node.member.cluster.get_map_with_lost_nodes().extension.0.commit_floors;
    let names =
        names.iter().filter(|name| map.find_node(name).is_some() || !floors.has_lost_name(name));
    // An accepted loss may include nodes that have joined after the map of the survivors.
    let (names, unknown_names): (Vec<_>, Vec<_>) =
        names.partition(|name| !accept_data_loss || map.find_node(name).is_some());
    let ids = names.iter().map(|name| map.resolve_node(name)).collect::<Result<Vec<_>>>()?;
    let replies = join_all(ids.iter().map(|id| send_heartbeat(node, *id, Vec::new()))).await;
    if let Some((name, _)) = names.iter().zip(replies).find(|(_, reply)| reply.is_ok()) {
        return Err(Error::invalid_argument(format!("node {name:?} is running; stop it first")));
    }
    let request = PrepareDeclaration {
        request_id: node.member.draw_random(),
        nodes: BTreeSet::from_iter(ids),
    };
    let mut reports = ReplicaReports::new();
    let result = execute_declaration(node, &request, &unknown_names, command, &mut reports).await;
    if result.is_err() {
        let withdrawal = PrepareDeclaration { nodes: BTreeSet::new(), ..request };
        call_peers(node, reports.keys(), &withdrawal).await;
    } else {
        let lost_names = names.into_iter().cloned().collect();
        node.member.tasks.spawn(delete_join_markers(node.clone(), lost_names));
    }
    result
}

/// Asks all nodes, also those that only a newer map has, and adopts what they know of the cluster.
/// Returns the nodes of concurrent requests, the unapplied splits of all replicas, and their attachments.
async fn collect_first_reports(
    node: &Node,
    request: &PrepareDeclaration,
    reports: &mut ReplicaReports,
    damage_reports: &mut BTreeMap<NodeId, DamageReport>,
) -> Result<(BTreeSet<NodeId>, Vec<UnappliedSplit>, Vec<AttachmentReport>)> {
    let (mut unapplied_splits, mut attachments) = (Vec::new(), Vec::new());
    let (mut asked, mut pending) = (request.nodes.clone(), BTreeSet::new());
    loop {
        asked.extend(node.member.cluster.get_lost_nodes().keys());
        let mut peers = Vec::from_iter(node.member.get_map().nodes.keys().copied());
        peers.retain(|peer| asked.insert(*peer));
        if peers.is_empty() {
            return Ok((pending, unapplied_splits, attachments));
        }
        let replies = call_peers(node, &peers, request).await;
        reports.extend(replies.iter().map(|(peer, report)| (*peer, report.replicas.clone())));
        for (peer, report) in replies {
            if report.map_version > node.member.get_map().version {
                // The command plans a floor for the child of a dropped split too.
                let reply = node.member.call(peer, GetDeclarations, CALL_TIMEOUT).await?;
                reply.apply_to(&node.member).await?;
            }
            adopt_lost_nodes(node, peer, report.lost).await?;
            pending.extend(report.pending);
            unapplied_splits.extend(report.extension.0.unapplied_splits);
            attachments.push(report.extension.0.attachments);
            damage_reports.insert(peer, report.extension.0.damage);
            for (id, replica) in report.replicas {
                if let Some(range) = replica.range
                    && !node.member.get_map().is_split_dropped(
                        id,
                        &range.start,
                        replica.applied.term,
                    )
                {
                    node.member.cluster.learn_shard(id, &range.start);
                }
            }
        }
    }
}

async fn execute_declaration(
    node: &Node,
    request: &PrepareDeclaration,
    unknown_names: &[&String],
    command: &DeclareLostRequest,
    first_reports: &mut ReplicaReports,
) -> Result<()> {
    let (cluster, named) = (&node.member.cluster, &request.nodes);
    let &DeclareLostRequest { accept_data_loss, assume_no_other_quorum, .. } = command;
    let needs_listing = accept_data_loss || !assume_no_other_quorum;
    let listing = async { if needs_listing { fetch_node_names(node).await } else { None } };
    let mut damage_reports = BTreeMap::new();
    let collected = collect_first_reports(node, request, first_reports, &mut damage_reports);
    let (listing, collected) = futures::join!(listing, collected);
    let (mut lost, unapplied_splits, first_attachments) = collected?;
    let valid_lengths = if accept_data_loss {
        SegmentLengths::new()
    } else {
        verify_marked_segments(node, first_reports, &damage_reports, named).await
    };
    // A later floor may be newer than all reports.
    let mut earlier_map = cluster.get_map_with_lost_nodes();
    let replies = call_peers(node, first_reports.keys(), request).await;
    let (reports, mut attachments): (ReplicaReports, BTreeMap<_, _>) = (replies.into_iter())
        .map(|(peer, report)| (peer, report.into_replicas(&valid_lengths)))
        .map(|(peer, (replicas, attachments))| ((peer, replicas), (peer, attachments)))
        .unzip();
    reach_failpoint(node.member.id, "Declaration.after_reports").await;
    let declared = LostNodes::clone(&cluster.get_lost_nodes());
    lost.extend(declared.keys());
    let mut map = cluster.get_map_with_lost_nodes();
    if let Some(name) = unknown_names.iter().find(|name| map.find_node(name).is_some()) {
        return Err(Error::unavailable(format!("this node has only now learned of node {name:?}")));
    }
    if map.extension.commit_floors.has_newer_loss(&earlier_map.extension.commit_floors)
        || map.extension.cluster_version != earlier_map.extension.cluster_version
    {
        return Err(Error::unavailable("another command has changed the cluster during this one"));
    }
    let plan_floors = |map: &ClusterMap| {
        let (lost, reports) = (&lost, &reports);
        Declaration { map, named, unknown_names, lost, accept_data_loss, first_reports, reports }
            .plan_floors()
    };
    let mut floors = plan_floors(&earlier_map)?;
    if !accept_data_loss {
        attachments.retain(|peer, _| !lost.contains(peer));
        let new_ids = named.iter().copied().filter(|id| !declared.contains_key(id)).collect();
        check_attached_copies(
            &first_attachments,
            &Vec::from_iter(attachments.into_values()),
            &new_ids,
        )?;
    }
    if earlier_map.precedes_control_loss(&floors) {
        // The control group may have lost the requests of these splits, and their children need floors.
        earlier_map.insert_unapplied_splits(&unapplied_splits);
        map.merge_shards(&earlier_map);
        floors = plan_floors(&earlier_map)?;
    }
    let earlier_floor = earlier_map.extension.commit_floors.get_floor(ShardId::CONTROL);
    if let Some(loss) =
        floors.0.get_mut(&ShardId::CONTROL).and_then(|floor| floor.losses.last_mut())
        && loss.term > earlier_floor.get_resume_term()
    {
        loss.claim_ids = listing.iter().flat_map(|listing| &listing.claim_ids).copied().collect();
    }
    if accept_data_loss && floors.0.values().any(|floor| floor.is_resuming) {
        // `plan_floors` has required the answers of the nodes in the map.
        let names = listing.as_ref().map(|listing| listing.names.clone());
        check_unknown_nodes(&earlier_map, names, unknown_names)?;
        if !assume_no_other_quorum {
            require_complete_listing(node, &earlier_map, listing.as_ref())?;
        }
    } else if !assume_no_other_quorum {
        require_complete_listing(node, &earlier_map, listing.as_ref())?;
        let is_accounted_for = |id: &NodeId| named.contains(id) || first_reports.contains_key(id);
        require_no_other_quorum(&earlier_map, listing, is_accounted_for)?;
    }
    // Only a new accepted loss stores `unknown_names`.
    if !floors.has_newer_loss(&map.extension.commit_floors)
        && let Some(name) = unknown_names.first()
    {
        map.resolve_node(name)?;
    }
    let (mut previous_terms, mut survivors) = (BTreeMap::new(), BTreeSet::<NodeId>::new());
    for (id, floor) in floors.0.iter() {
        let previous_term = map.extension.commit_floors.get_floor(*id).get_resume_term();
        if let Some(loss) = floor.losses.last().filter(|loss| loss.term > previous_term) {
            previous_terms.insert(*id, previous_term);
            survivors.extend(&loss.survivors);
        }
    }
    survivors.retain(|id| *id != node.member.id && reports.contains_key(id));
    map.extension.commit_floors.merge_floors(&floors);
    let mut lost_names = BTreeSet::from_iter(unknown_names.iter().copied().cloned());
    for (_, record) in map.nodes.iter_mut().filter(|(id, _)| named.contains(id)) {
        record.state = NodeState::Lost { accept_data_loss };
        lost_names.insert(record.info.name.clone());
    }
    let call = MergeDeclarations { map: cluster.get_map(), declared: Arc::new(map) };
    if previous_terms.is_empty() {
        cluster.merge_declarations(&call.declared).await?;
    } else {
        let (request_id, coordinator) = (request.request_id, node.member.id);
        let participants = reports.keys().copied().chain([coordinator]).collect();
        let loss =
            PreparedLoss { request_id, coordinator, participants, lost_names, previous_terms };
        commit_loss(node, &loss, &call.declared).await?;
    }
    let merged = call_peers(node, first_reports.keys(), &call).await;
    let merged = BTreeSet::from_iter(merged.into_iter().map(|(peer, ())| peer));
    if accept_data_loss {
        call_peers(node, &merged, &ConfirmFloors).await;
    }
    if !survivors.is_empty() && survivors.is_disjoint(&merged) {
        let message = "no surviving voter has confirmed the accepted loss; repeat the command";
        return Err(Error::new(ErrorKind::OutcomeUnknown, message));
    }
    Ok(())
}
