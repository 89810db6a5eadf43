//! Reports the cluster versions of the nodes, and activates a newer version.
//!
//! The control log activates a version first, on the operator's command. Each shard leader then
//! copies it into the log of its shard, so all replicas change their behavior at the same entry. A
//! build that is too old stops before it applies that entry or stores that map.
//!
//! State below [`ClusterVersion::MIN_SERVED`] needs no command: the leader of each Raft group activates
//! that version with its first proposal. See `journal/design/served-versions.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tiermem_control::{ClusterMap, NodeState, ReplicaReports};
use tiermem_proto::codec::version::{ClusterVersion, VersionRange, get_supported_versions};
use tiermem_proto::{Error, NodeId, Result, ShardId, api};
use tiermem_replica::{Shard, submit_and_broadcast};
use tiermem_shard::Command;
use tiermem_storage::StorageError;
use tiermem_transport::{CALL_TIMEOUT, CallError, Network, PeerCall};

use super::declarations::{call_peers, collect_replica_reports};
use super::join::Describe;
use crate::node::Node;
use crate::service::NodeService;

const ACTIVATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_CALLS: usize = 48;

/// Asks a node for the cluster versions that it supports and uses.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetVersions;

impl PeerCall for GetVersions {
    const NAME: &str = "GetVersions";
    type Reply = VersionReport;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct VersionReport {
    supported: VersionRange,
    /// The version in the node's copy of the map.
    active: ClusterVersion,
    /// The lowest version among that map and the node's replicas.
    applied: ClusterVersion,
}

pub(super) fn register_calls(node: &Arc<Node>) {
    node.member.calls.register(node, |node, GetVersions| async move { report_versions(&node) });
}

fn report_versions(node: &Node) -> Result<VersionReport> {
    let active = node.member.get_map().extension.cluster_version;
    let mut applied = active;
    for shard in node.replicas.list_data_shards() {
        applied = applied.min(node.member.check_index(shard.get_applied_version())?);
    }
    Ok(VersionReport { supported: get_supported_versions(), active, applied })
}

/// Activates the version of the map in the shards that this node leads, and stops the node once it
/// has refused a map.
pub(super) async fn run_activations(node: Arc<Node>) {
    loop {
        node.member.activity.sleep_until_tick(ACTIVATION_INTERVAL).await;
        if let Some(refusal) = node.member.cluster.version_refusal.get() {
            return node.member.tasks.fail(StorageError::Fatal(refusal.clone()));
        }
        // A new map and a new leader each end the idleness.
        if node.member.activity.is_idle() {
            continue;
        }
        let active = node.member.get_map().extension.cluster_version;
        for shard in node.replicas.list_shards() {
            if shard.get_leader() == Some(node.member.id)
                && let Err(error) = activate_version(&node, &shard, active).await
            {
                tracing::debug!(shard = %shard.id, %error, "cannot activate the cluster version");
            }
        }
    }
}

/// Raises the led `shard` to the `active` version of the map, and at least to the oldest served one.
async fn activate_version(node: &Node, shard: &Shard, active: ClusterVersion) -> Result<()> {
    let version = active.max(ClusterVersion::MIN_SERVED);
    if shard.id == ShardId::CONTROL {
        if active < version {
            let command = tiermem_control::Command::ActivateVersion(version);
            submit_and_broadcast(&node.replicas, command).await?;
        }
    } else if node.member.check_index(shard.get_applied_version())? < version {
        shard.propose(&Command::ActivateVersion(version)).await?;
    }
    Ok(())
}

/// Adds the remedy to the `cause` for which this build cannot run beside another node.
pub(super) fn advise_full_stop(cause: &str) -> String {
    format!(
        "{cause}, and a rolling upgrade needs cluster version {}; stop all nodes, and then start them \
         with this build, which converts their data",
        ClusterVersion::MIN_SERVED
    )
}

/// Fails if a node at one of `addresses` serves at a cluster version that this build would convert. A node
/// with such data calls it before it changes any file.
pub async fn check_peer_versions(
    network: &Arc<dyn Network>,
    addresses: &[String],
) -> Result<(), String> {
    let check_peer = async |address: &String| match network
        .probe_address(address, &Describe, CALL_TIMEOUT)
        .await
    {
        Ok(description) => description.check_served_version(address),
        Err(CallError::OutdatedPeer(error)) => Err(advise_full_stop(&format!(
            "a node of an older release is running ({})",
            error.message
        ))),
        Err(_) => Ok(()),
    };
    join_all(Vec::from_iter(addresses.iter().map(check_peer))).await.into_iter().collect()
}

/// Whether `id` is draining and unused. Such a node stays in the map after it has stopped.
fn is_drained(map: &ClusterMap, reports: &ReplicaReports, id: NodeId) -> bool {
    map.nodes[&id].state == NodeState::Draining && is_unused(map, reports, id)
}

/// Whether no shard has `id` as a member or a holder. The moves of the map end later, and may omit the
/// target of a redirected move, so they count only for a shard without a report.
fn is_unused(map: &ClusterMap, reports: &ReplicaReports, id: NodeId) -> bool {
    map.shards.iter().all(|(shard_id, shard)| {
        let replicas = reports.values().filter_map(|replicas| replicas.get(shard_id));
        match replicas.filter(|r| r.applied.index > 0).max_by_key(|r| r.applied) {
            _ if shard.replicas.contains(&id) => false,
            Some(newest) => {
                !newest.membership.members.contains_key(&id) && !newest.holders.contains_key(&id)
            }
            None => shard.moves.iter().all(|change| change.source != id),
        }
    })
}

/// Returns the newest version that any of `nodes` supports, if all that are not drained support it.
fn select_version(
    mut nodes: Vec<api::NodeVersions>,
    map: &ClusterMap,
    replicas: &ReplicaReports,
) -> Result<ClusterVersion> {
    nodes.retain(|node| !map.find_node(&node.name).is_some_and(|id| is_drained(map, replicas, id)));
    let version = ClusterVersion(nodes.iter().map(|node| node.max_version).max().unwrap_or(0));
    let describe_obstacle = |node: &api::NodeVersions| {
        let supported = VersionRange::new(node.min_version, node.max_version);
        match node.reachable {
            false => {
                Some(format!("node {:?} does not answer; start it or declare it lost", node.name))
            }
            true if supported.contains(version) => None,
            true => Some(format!("node {:?} supports version {supported}; upgrade it", node.name)),
        }
    };
    let obstacles: Vec<_> = nodes.iter().filter_map(describe_obstacle).collect();
    let Some(first) = obstacles.first() else { return Ok(version) };
    Err(Error::invalid_argument(format!(
        "cannot activate cluster version {version} because of {} of {} nodes: {first}",
        obstacles.len(),
        nodes.len()
    )))
}

impl NodeService {
    /// Serves `Admin.GetVersions`.
    pub async fn get_versions(&self) -> Result<api::ClusterVersions> {
        Ok(self.collect_versions().await?.0)
    }

    /// Also returns the replicas of all nodes, if [`select_version`] needs them.
    async fn collect_versions(&self) -> Result<(api::ClusterVersions, ReplicaReports)> {
        let (node, map) = (self.get_node()?, self.get_map()?);
        let members =
            map.nodes.iter().filter(|(_, record)| !matches!(record.state, NodeState::Lost { .. }));
        let ids: Vec<NodeId> = members.map(|(id, _)| *id).collect();
        let fetch_report =
            |id| async move { (id, node.member.call(id, GetVersions, CALL_TIMEOUT).await) };
        let reports = stream::iter(ids).map(fetch_report).buffered(MAX_CONCURRENT_CALLS);
        let replicas = async {
            match map.nodes.values().any(|record| record.state == NodeState::Draining) {
                true => collect_replica_reports(node).await,
                false => ReplicaReports::new(),
            }
        };
        let (reports, replicas) = futures::join!(reports.collect::<Vec<_>>(), replicas);
        let (mut active, mut nodes) = (map.extension.cluster_version, Vec::new());
        for (id, report) in reports {
            let name = map.nodes[&id].info.name.clone();
            match report {
                Ok(report) => {
                    active = active.max(report.active);
                    nodes.push(api::NodeVersions {
                        name,
                        reachable: true,
                        min_version: report.supported.min.0,
                        max_version: report.supported.max.0,
                        applied_version: report.applied.0,
                    });
                }
                Err(_) if is_drained(&map, &replicas, id) => {}
                Err(_) => nodes.push(api::NodeVersions { name, ..Default::default() }),
            }
        }
        Ok((api::ClusterVersions { active_version: active.0, nodes }, replicas))
    }

    /// Describes the nodes that have not converted all their shards. A shard of cluster version 4 records the
    /// writes of discarded histories as deleted only then, so an earlier erasure would not wait for them.
    pub(crate) async fn list_activations_before_erasure(&self) -> Result<Vec<String>> {
        let (node, map) = (self.get_node()?, self.get_map()?);
        map.check_conversion()?;
        let lost = node.member.cluster.get_lost_nodes();
        let peers = Vec::from_iter(map.nodes.keys().filter(|id| !lost.contains_key(id)));
        let mut reports = call_peers(node, peers, &GetVersions).await;
        reports.retain(|(_, report)| report.applied < ClusterVersion::MIN_SERVED);
        let describe_node = |(id, report): &(NodeId, VersionReport)| {
            format!(
                "node {} has a shard that is still at cluster version {}",
                map.nodes[id].info.name, report.applied
            )
        };
        Ok(reports.iter().map(describe_node).collect())
    }

    /// Serves `Admin.FinalizeUpgrade`.
    pub async fn finalize_upgrade(&self) -> Result<api::FinalizeUpgradeResponse> {
        let (versions, replicas) = self.collect_versions().await?;
        let version = select_version(versions.nodes, &self.get_map()?, &replicas)?;
        let command = tiermem_control::Command::ActivateVersion(version);
        let map = submit_and_broadcast(&self.get_node()?.replicas, command).await?;
        Ok(api::FinalizeUpgradeResponse { active_version: map.extension.cluster_version.0 })
    }
}

#[cfg(test)]
mod tests {
    use tiermem_control::{Founder, NodeInfo, ShardChange};

    use super::*;

    #[test]
    fn activation_waits_for_the_replacement_of_a_draining_node() {
        let names = Vec::from_iter((1..=6).map(|number| format!("node-{number}")));
        let founders = Vec::from_iter(names.iter().cloned().map(|name| Founder {
            info: NodeInfo { name, ..NodeInfo::default() },
            boot: Default::default(),
        }));
        let mut map = ClusterMap::create(Default::default(), &founders, 1, 0, 1.0).unwrap();
        let nodes = Vec::from_iter(names.into_iter().map(|name| api::NodeVersions {
            max_version: if name == "node-1" { 7 } else { 8 },
            name,
            reachable: true,
            ..Default::default()
        }));
        map.apply(tiermem_control::Command::Drain(NodeId(1))).unwrap();
        assert!(select_version(nodes.clone(), &map, &[].into()).is_err());
        let changes = map.shards.keys().map(|id| (*id, ShardChange::FinishMoves)).collect();
        map.apply(tiermem_control::Command::ChangeShards { map_version: map.version, changes })
            .unwrap();
        assert_eq!(select_version(nodes.clone(), &map, &[].into()).unwrap(), ClusterVersion::V8);
        // No move of the map names the target of a redirected move either.
        let mut replica =
            tiermem_control::ReplicaSummary { applied: (1, 1).into(), ..Default::default() };
        replica.holders.insert(NodeId(1), false);
        let replicas = [(NodeId(2), [(tiermem_proto::ShardId(1), replica)].into())].into();
        assert!(select_version(nodes, &map, &replicas).is_err());
    }
}
