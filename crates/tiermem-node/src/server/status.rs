//! Sums the status of all nodes into that of the cluster. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_config::Prices;
use tiermem_consensus::VOTER_COUNT;
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_proto::ShardId;
use tiermem_proto::api::{
    ArchiveTraffic, ClusterStatus, MigrationFlow, MigrationStatus, NodeStatus, ReplicaStatus,
    TierStatus,
};
use tiermem_shard::LOCAL_COPY_COUNT;

const BYTES_PER_GB: f64 = 1e9;
/// A problem names at most this many of its shards.
const MAX_LISTED_SHARDS: usize = 12;

/// Sums `nodes`, which includes the unreachable ones. `shards` has the replicas of each shard of
/// the shard map, so that a shard is noticed even if none of them answers.
pub(super) fn summarize_cluster(
    nodes: Vec<NodeStatus>,
    shards: &BTreeMap<u32, Vec<u32>>,
    prices: &Prices,
) -> ClusterStatus {
    let nodes_by_id: BTreeMap<_, _> = nodes.iter().map(|node| (node.node_id, node)).collect();
    let mut replicas_by_shard: BTreeMap<u32, Replicas> =
        shards.keys().map(|shard_id| (*shard_id, Replicas::new())).collect();
    for node in &nodes {
        for replica in &node.replicas {
            replicas_by_shard.entry(replica.shard_id).or_default().insert(node.node_id, replica);
        }
    }

    let mut status = ClusterStatus::default();
    let mut pack_bytes = 0;
    let mut shards_by_problem = BTreeMap::<Problem, Vec<u32>>::new();
    for (shard_id, replicas) in &replicas_by_shard {
        let mapped_voters = shards.get(shard_id).map_or(&[][..], Vec::as_slice);
        for problem in find_problems(replicas, mapped_voters, &nodes_by_id) {
            shards_by_problem.entry(problem).or_default().push(*shard_id);
        }
        if let Some(leader) = find_leader(replicas) {
            status.group_count += leader.group_count;
            status.fresh_bytes += leader.fresh_bytes;
            status.warm_bytes += leader.warm_bytes;
            status.cold_bytes += leader.cold_bytes;
            pack_bytes += leader.pack_bytes;
        }
    }
    status.problems = shards_by_problem
        .iter()
        .map(|(problem, shard_ids)| format!("{}: {problem}", format_shards(shard_ids)))
        .collect();
    let scrubs = nodes.iter().filter_map(|node| node.scrub.as_ref());
    status.problems.extend(scrubs.flat_map(|scrub| scrub.problems.clone()));
    status.warnings.extend(describe_upload_errors(&nodes));
    for node in &nodes {
        for condition in &node.conditions {
            let lines =
                if condition.is_problem { &mut status.problems } else { &mut status.warnings };
            lines.push(format!("node {}: {}; {}", node.name, condition.cause, condition.remedy));
        }
    }
    if shards.is_empty() {
        status.problems = vec![
            "this node belongs to no cluster yet: run `tiermem init` to create one, or wait until \
             the node has joined"
                .into(),
        ];
    }

    let price_tier = |physical_bytes: u64, price: f64| TierStatus {
        physical_bytes,
        monthly_cost: physical_bytes as f64 / BYTES_PER_GB * price,
    };
    let live_bytes = status.fresh_bytes + status.warm_bytes + status.cold_bytes;
    ClusterStatus {
        healthy: status.problems.is_empty(),
        dram: Some(price_tier(nodes.iter().map(|node| node.dram_bytes).sum(), prices.dram)),
        nvme: Some(price_tier(nodes.iter().map(|node| node.nvme_bytes).sum(), prices.nvme)),
        archive: Some(price_tier(pack_bytes, prices.archive)),
        three_copy_monthly_cost: price_tier(LOCAL_COPY_COUNT as u64 * live_bytes, prices.nvme)
            .monthly_cost,
        migrations: Some(sum_migrations(&nodes)),
        archive_traffic: Some(sum_archive_traffic(&nodes)),
        nodes,
        ..status
    }
}

/// The replicas of one shard that answered, by node ID.
type Replicas<'a> = BTreeMap<u32, &'a ReplicaStatus>;

/// A deposed leader may not know yet that it is, so the highest term decides.
fn find_leader<'a>(replicas: &Replicas<'a>) -> Option<&'a ReplicaStatus> {
    let leaders = replicas.iter().filter(|(node_id, replica)| replica.leader_id == **node_id);
    leaders.map(|(_, replica)| *replica).max_by_key(|replica| replica.term)
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
enum Problem {
    #[error("no leader")]
    NoLeader,
    #[error(
        "node {0} is unreachable; restart it, or if it will never return, run \
         `tiermem node declare-lost {0}`"
    )]
    UnreachableVoter(String),
    #[error(
        "node {0} is lost and not yet replaced; if no other node is available, add one with \
         `tiermem node run --join`"
    )]
    LostVoter(String),
    #[error("node {0} is catching up")]
    RecoveringVoter(String),
    #[error(
        "{0} voters are empty or lost, so acknowledged writes may be gone; restore their disks, or \
         stop one of them and run `tiermem node declare-lost NAME --accept-data-loss`"
    )]
    TooManyMissingVoters(usize),
    #[error("{0} of {VOTER_COUNT} voters are active")]
    TooFewActiveVoters(usize),
    #[error("copies await verification or repair")]
    PendingRepair,
}

fn find_problems(
    replicas: &Replicas,
    mapped_voters: &[u32],
    nodes_by_id: &BTreeMap<u32, &NodeStatus>,
) -> BTreeSet<Problem> {
    let leader = find_leader(replicas);
    let newest = leader.or_else(|| replicas.values().copied().max_by_key(|r| r.applied_index));
    let voters = newest.map(|replica| &replica.voter_ids[..]).filter(|voters| !voters.is_empty());
    let voters = voters.unwrap_or(mapped_voters);

    // The count of the leader lags a failure, so each voter must also answer for itself.
    let find_voter_problem = |node_id: &u32| match nodes_by_id.get(node_id) {
        None => Some(Problem::UnreachableVoter(node_id.to_string())),
        Some(node) if node.state == "lost" => Some(Problem::LostVoter(node.name.clone())),
        Some(node) if !node.reachable => Some(Problem::UnreachableVoter(node.name.clone())),
        Some(_) if replicas.get(node_id).is_some_and(|replica| replica.active) => None,
        Some(node) => Some(Problem::RecoveringVoter(node.name.clone())),
    };
    let mut problems: BTreeSet<_> = voters.iter().filter_map(find_voter_problem).collect();

    let is_missing = |node_id: &&u32| {
        nodes_by_id.get(node_id).is_some_and(|node| node.state == "lost")
            || replicas.get(node_id).is_some_and(|replica| replica.applied_index == 0)
    };
    let missing_count = voters.iter().filter(is_missing).count();
    if missing_count > MAX_MISSING_VOTERS {
        problems.insert(Problem::TooManyMissingVoters(missing_count));
    }

    let is_current = |leader: &&ReplicaStatus| {
        voters.iter().filter_map(|voter| replicas.get(voter)).all(|r| r.term <= leader.term)
    };
    let Some(leader) = leader.filter(is_current) else {
        problems.insert(Problem::NoLeader);
        return problems;
    };
    let active_count = voters.len().min(leader.active_voter_count as usize);
    if problems.is_empty() && active_count < VOTER_COUNT {
        problems.insert(Problem::TooFewActiveVoters(active_count));
    }
    if leader.pending_repair_count > 0 {
        problems.insert(Problem::PendingRepair);
    }
    problems
}

fn format_shards(shard_ids: &[u32]) -> String {
    let format_shard = |id: &u32| match ShardId(*id) {
        ShardId::CONTROL => "0 (control)".to_owned(),
        shard => shard.to_string(),
    };
    let listed: Vec<_> = shard_ids.iter().take(MAX_LISTED_SHARDS).map(format_shard).collect();
    match (listed.join(", "), shard_ids.len()) {
        (listed, 1) => format!("shard {listed}"),
        (listed, ..=MAX_LISTED_SHARDS) => format!("shards {listed}"),
        (listed, count) => format!("shards {listed} and {} more", count - MAX_LISTED_SHARDS),
    }
}

/// It is no problem, because a rolling restart must not wait for the archive.
fn describe_upload_errors(nodes: &[NodeStatus]) -> Option<String> {
    let errors = nodes.iter().filter_map(|n| Some((&n.name, &n.migrations.as_ref()?.upload_error)));
    let errors: Vec<_> = errors.filter(|(_, error)| !error.is_empty()).collect();
    let ((name, error), failing_count) = (errors.first()?, errors.len());
    Some(format!(
        "uploads to the archive fail on {failing_count} of {} nodes, so new data stays on NVMe until \
         that is full; node {name} reports: {error}",
        nodes.len()
    ))
}

fn sum_migrations(nodes: &[NodeStatus]) -> MigrationStatus {
    let mut total = MigrationStatus::default();
    let mut flow_bytes = BTreeMap::new();
    for migrations in nodes.iter().filter_map(|node| node.migrations.as_ref()) {
        total.pending += migrations.pending;
        total.completed += migrations.completed;
        total.abandoned += migrations.abandoned;
        total.replica_moves += migrations.replica_moves;
        total.relocated_bytes += migrations.relocated_bytes;
        for flow in &migrations.flows {
            *flow_bytes.entry((flow.source, flow.target)).or_default() += flow.bytes;
        }
    }
    let make_flow = |((source, target), bytes)| MigrationFlow { source, target, bytes };
    MigrationStatus { flows: flow_bytes.into_iter().map(make_flow).collect(), ..total }
}

fn sum_archive_traffic(nodes: &[NodeStatus]) -> ArchiveTraffic {
    let mut total = ArchiveTraffic::default();
    for traffic in nodes.iter().filter_map(|node| node.archive_traffic) {
        total.get_requests += traffic.get_requests;
        total.hedge_requests += traffic.hedge_requests;
        total.probe_requests += traffic.probe_requests;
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
            archive_traffic: Some(ArchiveTraffic { put_requests: 2, ..Default::default() }),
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
        let migrations = status.migrations.unwrap();
        assert_eq!((migrations.pending, migrations.flows.len()), (5, 1));
        assert_eq!(migrations.flows[0].bytes, 50);
    }

    #[test]
    fn problems_name_their_cause() {
        type Change = fn(&mut [NodeStatus]);
        let cases: [(Change, &[&str]); 9] = [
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
    fn shard_without_answers_and_node_without_cluster_are_unhealthy() {
        let shards = [(1, vec![]), (2, vec![])].into();
        let status = summarize_cluster(create_nodes(), &shards, &Prices::default());
        assert_eq!(status.problems, ["shard 2: no leader"]);
        let status = summarize_cluster(Vec::new(), &BTreeMap::new(), &Prices::default());
        assert!(!status.healthy && status.problems[0].contains("tiermem init"));
    }
}
