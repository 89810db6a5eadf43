//! Sums the status of all nodes into that of the cluster. There is no I/O here.

mod health;
mod tolerance;

use std::collections::BTreeMap;

use tiermem_config::{Config, Prices};
use tiermem_control::{ClusterMap, NodeRecord, NodeState};
use tiermem_proto::NodeId;
use tiermem_proto::api::{
    ArchiveTraffic, BackupStatus, ClusterStatus, MigrationFlow, MigrationStatus, NodeStatus,
    ReplicaStatus, TierStatus,
};
use tiermem_proto::redundancy::Replicas;
use tiermem_shard::LOCAL_COPY_COUNT;

pub use self::health::list_node_conditions;
use crate::status::name_state;

const BYTES_PER_GB: f64 = 1e9;

/// Combines the registry entry of a node with what its endpoint has reported.
pub fn merge_node_status(
    id: NodeId,
    record: &NodeRecord,
    map: &ClusterMap,
    reported: Option<NodeStatus>,
) -> NodeStatus {
    // Another node may have taken over the endpoint. One that is rejoining has no cluster ID yet.
    let is_same_node = |status: &NodeStatus| {
        status.name == record.info.name
            && ["", &map.cluster_id.to_string()].contains(&status.cluster_id.as_str())
            && map.iterate_identities().chain([0]).any(|id| id == status.cluster_identity)
    };
    let reported = reported.filter(is_same_node).unwrap_or_default();
    let state = match record.state {
        NodeState::Draining if reported.state == "drained" => "drained",
        state => name_state(state),
    };
    NodeStatus {
        name: record.info.name.clone(),
        node_id: id.0,
        endpoint: record.info.endpoint.clone(),
        peer_address: record.info.peer_address.clone(),
        zone: record.info.zone.clone(),
        state: state.to_owned(),
        ..reported
    }
}

/// `nodes` has the result of [`merge_node_status`] for each node of `map`.
pub fn describe_cluster(
    map: &ClusterMap,
    nodes: Vec<NodeStatus>,
    config: &Config,
) -> ClusterStatus {
    let shards = (map.shards.iter())
        .map(|(id, shard)| (id.0, shard.replicas.iter().map(|node| node.0).collect()))
        .collect();
    let (tolerance, conditions) = tolerance::assess_tolerance(map, &nodes, &config.cluster);
    let mut status = summarize_cluster(nodes, &shards, &config.prices);
    status.conditions.extend(conditions);
    status.conditions.extend(health::describe_conversion(map));
    ClusterStatus {
        tolerance: Some(tolerance),
        cluster_id: map.cluster_id.to_string(),
        time_scale: map.clock.scale,
        shard_count: map.data_shards().count() as u32,
        pending_split_count: map.split_requests.len() as u32,
        ..health::summarize_conditions(status, true)
    }
}

/// Sums `nodes`, which includes the unreachable ones. `shards` has the replicas of each shard of
/// the shard map, so that a shard is noticed even if none of them answers.
pub fn summarize_cluster(
    nodes: Vec<NodeStatus>,
    shards: &BTreeMap<u32, Vec<u32>>,
    prices: &Prices,
) -> ClusterStatus {
    let replicas_by_shard = group_replicas(&nodes, shards.keys().copied());
    let mut status = health::assess_health(&nodes, shards, &replicas_by_shard);
    let (mut pack_bytes, mut saved_bytes) = (0, 0);
    for replicas in replicas_by_shard.values() {
        if let Some(leader) = find_leader(replicas) {
            status.group_count += leader.group_count;
            status.fresh_bytes += leader.fresh_bytes;
            status.warm_bytes += leader.warm_bytes;
            status.cold_bytes += leader.cold_bytes;
            pack_bytes += leader.pack_bytes;
            saved_bytes += leader.saved_bytes;
        }
    }

    let price_tier = |physical_bytes: u64, price: f64| TierStatus {
        physical_bytes,
        monthly_cost: physical_bytes as f64 / BYTES_PER_GB * price,
    };
    status.logical_bytes = status.fresh_bytes + status.warm_bytes + status.cold_bytes;
    status.stored_bytes = status.logical_bytes.saturating_sub(saved_bytes);
    ClusterStatus {
        dram: Some(price_tier(nodes.iter().map(|node| node.dram_bytes).sum(), prices.dram)),
        nvme: Some(price_tier(nodes.iter().map(|node| node.nvme_bytes).sum(), prices.nvme)),
        archive: Some(price_tier(pack_bytes, prices.archive)),
        three_copy_monthly_cost: price_tier(
            LOCAL_COPY_COUNT as u64 * status.stored_bytes,
            prices.nvme,
        )
        .monthly_cost,
        migrations: Some(sum_migrations(&nodes)),
        backups: Some(sum_backups(&nodes, prices)),
        archive_traffic: Some(sum_archive_traffic(&nodes)),
        archive_request_cost: price_requests(sum_archive_traffic(&nodes), prices),
        nodes,
        ..status
    }
}

/// The replicas on `nodes` by shard ID, with an entry for each of `shard_ids`.
fn group_replicas(
    nodes: &[NodeStatus],
    shard_ids: impl Iterator<Item = u32>,
) -> BTreeMap<u32, Replicas<'_>> {
    let mut replicas = BTreeMap::from_iter(shard_ids.map(|shard_id| (shard_id, Replicas::new())));
    for node in nodes {
        for replica in &node.replicas {
            replicas.entry(replica.shard_id).or_default().insert(node.node_id, replica);
        }
    }
    replicas
}

/// A deposed leader may not know yet that it is, so the highest term decides.
fn find_leader<'a>(replicas: &Replicas<'a>) -> Option<&'a ReplicaStatus> {
    let leaders = replicas.iter().filter(|(node_id, replica)| replica.leader_id == **node_id);
    leaders.map(|(_, replica)| *replica).max_by_key(|replica| replica.term)
}

fn sum_backups(nodes: &[NodeStatus], prices: &Prices) -> BackupStatus {
    let mut total = BackupStatus::default();
    for backups in nodes.iter().filter_map(|node| node.backups) {
        total.enabled |= backups.enabled;
        total.is_map_outdated |= backups.is_map_outdated;
        total.age_us = total.age_us.max(backups.age_us);
        total.max_age_us = total.max_age_us.max(backups.max_age_us);
        total.missing_shard_count += backups.missing_shard_count;
        total.stored_bytes += backups.stored_bytes;
    }
    BackupStatus {
        monthly_cost: total.stored_bytes as f64 / BYTES_PER_GB * prices.archive,
        ..total
    }
}

fn sum_migrations(nodes: &[NodeStatus]) -> MigrationStatus {
    let mut total = MigrationStatus::default();
    let mut flow_bytes = BTreeMap::new();
    for migrations in nodes.iter().filter_map(|node| node.migrations.as_ref()) {
        total.pending += migrations.pending;
        total.completed += migrations.completed;
        total.abandoned += migrations.abandoned;
        total.replica_moves += migrations.replica_moves;
        total.merged_payloads += migrations.merged_payloads;
        total.task_runs += migrations.task_runs;
        total.relocated_bytes += migrations.relocated_bytes;
        for flow in &migrations.flows {
            *flow_bytes.entry((flow.source, flow.target)).or_default() += flow.bytes;
        }
    }
    let make_flow = |((source, target), bytes)| MigrationFlow { source, target, bytes };
    MigrationStatus { flows: flow_bytes.into_iter().map(make_flow).collect(), ..total }
}

/// S3 charges a LIST like a PUT, and nothing for a DELETE.
fn price_requests(traffic: ArchiveTraffic, prices: &Prices) -> f64 {
    let get_count = traffic.get_requests
        + traffic.probe_requests
        + traffic.claim_requests.saturating_sub(traffic.claim_write_requests);
    let put_count = traffic.put_requests + traffic.list_requests + traffic.claim_write_requests;
    (get_count as f64 * prices.archive_get + put_count as f64 * prices.archive_put) / 1e6
}

fn sum_archive_traffic(nodes: &[NodeStatus]) -> ArchiveTraffic {
    let mut total = ArchiveTraffic::default();
    for traffic in nodes.iter().filter_map(|node| node.archive_traffic) {
        total.get_requests += traffic.get_requests;
        total.urgent_get_requests += traffic.urgent_get_requests;
        total.hedge_requests += traffic.hedge_requests;
        total.probe_requests += traffic.probe_requests;
        total.claim_requests += traffic.claim_requests;
        total.head_requests += traffic.head_requests;
        total.claim_write_requests += traffic.claim_write_requests;
        total.put_requests += traffic.put_requests;
        total.delete_requests += traffic.delete_requests;
        total.list_requests += traffic.list_requests;
        total.downloaded_bytes += traffic.downloaded_bytes;
        total.uploaded_bytes += traffic.uploaded_bytes;
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    /// Five nodes with one shard, which node 1 leads.
    fn create_nodes() -> Vec<NodeStatus> {
        let create_node = |node_id| NodeStatus {
            name: format!("node-{node_id}"),
            node_id,
            reachable: true,
            dram_bytes: GB,
            nvme_bytes: 5 * GB,
            archive_traffic: Some(ArchiveTraffic {
                put_requests: 2,
                list_requests: 6,
                ..Default::default()
            }),
            migrations: Some(MigrationStatus {
                pending: 1,
                flows: vec![MigrationFlow { source: 2, target: 3, bytes: 10 }],
                ..Default::default()
            }),
            replicas: vec![ReplicaStatus {
                shard_id: 1,
                leader_id: 1,
                term: 2,
                active: true,
                applied_index: 7,
                voter_ids: vec![1, 2, 3, 4, 5],
                active_voter_count: 5,
                group_count: node_id.into(),
                warm_bytes: 25 * GB,
                pack_bytes: 1000 * GB,
                ..Default::default()
            }],
            ..Default::default()
        };
        (1..=5).map(create_node).collect()
    }

    fn summarize(nodes: Vec<NodeStatus>) -> ClusterStatus {
        summarize_cluster(nodes, &[(1, vec![1, 2, 3, 4, 5])].into(), &Prices::default())
    }

    fn disconnect(node: &mut NodeStatus) {
        (node.reachable, node.replicas) = (false, Vec::new());
    }

    #[test]
    fn figures_are_summed_and_shard_figures_come_from_the_newest_leader() {
        let mut nodes = create_nodes();
        (nodes[2].replicas[0].leader_id, nodes[2].replicas[0].term) = (3, 3);
        let status = summarize(nodes);
        assert_eq!((status.healthy, status.group_count), (true, 3));
        let costs =
            [status.dram, status.nvme, status.archive].map(|tier| tier.unwrap().monthly_cost);
        assert_eq!((costs, status.three_copy_monthly_cost), ([12.5, 2.0, 23.0], 6.0));
        assert_eq!(status.archive_traffic.unwrap().put_requests, 10);
        assert_eq!(status.archive_request_cost, 40.0 * 5.0 / 1e6);
        let migrations = status.migrations.unwrap();
        assert_eq!((migrations.pending, migrations.flows.len()), (5, 1));
        assert_eq!(migrations.flows[0].bytes, 50);
    }

    #[test]
    fn problems_name_their_cause() {
        type Change = fn(&mut [NodeStatus]);
        let cases: [(Change, &[&str]); 10] = [
            (
                |nodes| nodes[2..].iter_mut().for_each(|node| node.replicas[0].applied_index = 0),
                &["--accept-data-loss"],
            ),
            (|nodes| disconnect(&mut nodes[4]), &["`tiermem node declare-lost node-5`"]),
            (|nodes| disconnect(&mut nodes[0]), &["shard 1: no leader", "declare-lost node-1"]),
            (|nodes| nodes[1].state = "lost".into(), &["node node-2 is lost"]),
            (|nodes| nodes[1].replicas[0].active = false, &["node node-2 is catching up"]),
            (|nodes| nodes[1].replicas.clear(), &["node node-2 is catching up"]),
            (|nodes| nodes[1].replicas[0].term = 3, &["no leader"]),
            (|nodes| nodes[0].replicas[0].active_voter_count = 4, &["4 of 5 voters"]),
            (|nodes| nodes[1].replicas[0].has_core = true, &["3 of 5 voters"]),
            (|nodes| nodes[0].replicas[0].pending_repair_count = 1, &["repair"]),
        ];
        for (change, expected) in cases {
            let mut nodes = create_nodes();
            change(&mut nodes);
            let ClusterStatus { healthy, problems, .. } = summarize(nodes);
            assert!(!healthy && problems.len() == expected.len(), "{problems:?}");
            assert!(
                problems.iter().zip(expected).all(|(p, text)| p.contains(text)),
                "{problems:?}"
            );
        }
    }

    #[test]
    fn replaced_node_is_reported_until_it_is_declared_lost() {
        for (state, expected) in [("down", "warning"), ("draining", "warning"), ("lost", "healthy")]
        {
            let mut nodes = create_nodes();
            nodes.push(NodeStatus { node_id: 6, state: state.into(), ..Default::default() });
            assert_eq!(summarize(nodes).health, expected);
        }
    }

    #[test]
    fn health_is_unavailable_without_a_quorum_although_the_leader_answers() {
        let mut nodes = create_nodes();
        assert_eq!(summarize(nodes.clone()).health, "healthy");
        for (index, expected) in [(1, "degraded"), (2, "degraded"), (3, "unavailable")] {
            disconnect(&mut nodes[index]);
            assert_eq!(summarize(nodes.clone()).health, expected);
        }
    }

    #[test]
    fn one_member_without_its_metadata_leaves_the_cluster_available() {
        let mut nodes = create_nodes();
        let problem = tiermem_member::Warning::new("no_cluster", "cause", "").mark_unhealthy();
        (nodes[4].replicas, nodes[4].conditions) = (Vec::new(), vec![problem.into()]);
        assert_eq!(summarize(nodes).health, "degraded");
    }

    #[test]
    fn warning_of_several_nodes_takes_one_line_and_permits_restarts() {
        let mut nodes = create_nodes();
        for node in &mut nodes[1..4] {
            let warning =
                tiermem_member::Warning::new("code", format!("cause {}", node.node_id), "remedy");
            node.conditions = vec![warning.into(); 2];
        }
        let status = summarize(nodes);
        assert_eq!((status.healthy, &*status.health), (true, "warning"));
        assert_eq!(status.warnings, ["node node-2 (also nodes node-3, node-4): cause 2; remedy"]);
    }

    #[test]
    fn shard_without_answers_and_node_without_cluster_are_unhealthy() {
        let shards = [(1, vec![]), (2, vec![])].into();
        let status = summarize_cluster(create_nodes(), &shards, &Prices::default());
        assert_eq!(status.problems, ["shard 2: no leader"]);
        let status = summarize_cluster(Vec::new(), &BTreeMap::new(), &Prices::default());
        assert!(!status.healthy && status.problems[0].contains("tiermem init"));
        // STATUS-22
        assert!(status.problems[0].contains("from its backups, run `tiermem restore`"));
    }
}
