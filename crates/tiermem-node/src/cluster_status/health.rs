//! Derives the health of the cluster from the status of its nodes. `tiermem status`, the dashboard
//! and the metrics all show the conditions of this module.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_consensus::VOTER_COUNT;
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_control::ClusterMap;
use tiermem_member::{START_HOLD_CODE, Warning};
use tiermem_proto::ShardId;
use tiermem_proto::api::{ClusterStatus, HealthCondition, NodeStatus, ReplicaStatus};
use tiermem_proto::redundancy::count_absent_voters;
use tiermem_proto::redundancy::count_required_repairs;

use super::{Replicas, find_leader};

/// The problems during which some requests cannot be served.
const UNAVAILABLE_CODES: [&str; 3] = ["no_quorum", "no_leader", "voters_missing"];

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Problem {
    NoQuorum,
    HaltedQuorum,
    NoLeader,
    NoReplica,
    UnreachableVoter(String),
    LostVoter(String),
    HaltedVoter(String),
    RecoveringVoter(String),
    TooManyMissingVoters(usize),
    TooFewActiveVoters(usize),
    PendingRepair,
}

impl Problem {
    /// Returns the code, the cause and the remedy.
    fn describe(&self) -> (&'static str, String, String) {
        match self {
            Self::NoQuorum => (
                "no_quorum",
                "no quorum, so the requests that need it fail".into(),
                "restart or reconnect the unreachable nodes; if they run, the answering node is cut \
                 off and the shards may serve, so ask one of them"
                    .into(),
            ),
            Self::HaltedQuorum => (
                "no_quorum",
                "no quorum without its halted replicas, so reads and commits fail".into(),
                "see \"Violated invariants\" in docs/operations/runbooks.md".into(),
            ),
            Self::NoLeader => ("no_leader", "no leader".into(), String::new()),
            Self::NoReplica => (
                "voters_missing",
                "no reachable node has a replica".into(),
                "start the nodes that had one, or declare them lost with --accept-data-loss; if this \
                 remains, stop the clients, run `tiermem backup` for the other shards, and rebuild the \
                 cluster with `tiermem restore`"
                    .into(),
            ),
            Self::UnreachableVoter(name) => (
                "node_unreachable",
                format!("node {name} is unreachable"),
                format!(
                    "restart it, or if it will never return, run `tiermem node declare-lost {name}`"
                ),
            ),
            Self::LostVoter(name) => (
                "node_lost",
                format!("node {name} is lost and not yet replaced"),
                "if no other node is available, add one with `tiermem node run --join`".into(),
            ),
            Self::HaltedVoter(name) => {
                ("voter_halted", format!("the replica on node {name} has halted"), String::new())
            }
            Self::RecoveringVoter(name) => {
                ("node_catching_up", format!("node {name} is catching up"), String::new())
            }
            Self::TooManyMissingVoters(count) => (
                "voters_missing",
                format!("{count} voters are empty or lost, so acknowledged writes may be gone"),
                "restore their disks, or stop one of them and run `tiermem node declare-lost NAME \
                 --accept-data-loss`"
                    .into(),
            ),
            Self::TooFewActiveVoters(count) => (
                "voters_inactive",
                format!("{count} of {VOTER_COUNT} voters are active"),
                String::new(),
            ),
            Self::PendingRepair => {
                ("repair_pending", "copies await verification or repair".into(), String::new())
            }
        }
    }
}

fn create_problem(code: &'static str, cause: &str, remedy: &str) -> HealthCondition {
    Warning::new(code, cause, remedy).mark_unhealthy().into()
}

/// The problem of a cluster that has not converted the data of an older release.
pub(super) fn describe_conversion(map: &ClusterMap) -> Option<HealthCondition> {
    let remedy = "for nodes that will never return, run `tiermem node declare-lost`; repeat it also \
                  if their loss was accepted at cluster version 4";
    map.check_conversion().err().map(|error| create_problem("converting", &error.message, remedy))
}

/// Returns a status in which only the fields about health are set. `shards` has the replicas of
/// each shard in the cluster map.
pub(super) fn assess_health(
    nodes: &[NodeStatus],
    shards: &BTreeMap<u32, Vec<u32>>,
    replicas_by_shard: &BTreeMap<u32, Replicas>,
) -> ClusterStatus {
    let mut conditions = if shards.is_empty()
        && nodes.iter().any(|node| !node.conditions.is_empty())
    {
        merge_node_conditions(nodes)
    } else if shards.is_empty() {
        let remedy = "to recover a cluster from its backups, run `tiermem restore`; only for a new \
                          cluster, run `tiermem init`; otherwise wait until the node has joined";
        vec![create_problem("no_cluster", "this node belongs to no cluster yet", remedy)]
    } else {
        [
            list_shard_conditions(nodes, shards, replicas_by_shard),
            list_down_nodes(nodes, shards),
            merge_node_conditions(nodes),
        ]
        .concat()
    };
    set_resume_remedy(&mut conditions, nodes, shards);
    summarize_conditions(ClusterStatus { conditions, ..Default::default() }, !shards.is_empty())
}

/// Derives the other fields about health from the `conditions` of `status`.
pub(super) fn summarize_conditions(status: ClusterStatus, has_cluster: bool) -> ClusterStatus {
    let conditions = &status.conditions;
    let [problems, warnings] = [true, false].map(|is_problem| {
        let selected = conditions.iter().filter(|condition| condition.is_problem == is_problem);
        selected.map(format_condition).collect::<Vec<_>>()
    });
    let health = match () {
        () if !has_cluster => "unavailable",
        () if conditions.iter().any(|c| UNAVAILABLE_CODES.contains(&&*c.code)) => "unavailable",
        () if !problems.is_empty() => "degraded",
        () if !warnings.is_empty() => "warning",
        () => "healthy",
    };
    let (healthy, health) = (problems.is_empty(), health.into());
    ClusterStatus { healthy, health, problems, warnings, ..status }
}

/// Gives the conditions of shards that wait for unreachable nodes the one command that resumes them all.
/// It names every unreachable node, because without a control leader it fails if three others are.
fn set_resume_remedy(
    conditions: &mut [HealthCondition],
    nodes: &[NodeStatus],
    shards: &BTreeMap<u32, Vec<u32>>,
) {
    let mut missing = nodes.iter().filter(|node| !node.reachable && node.state != "lost");
    let names = Vec::from_iter(missing.clone().map(|node| node.name.clone()));
    let control_replicas = shards.get(&ShardId::CONTROL.0).map_or(&[][..], Vec::as_slice);
    let blocks_start = missing.any(|node| control_replicas.contains(&node.node_id));
    // Among active voters, an election succeeds without an operator.
    let blocks_election = !names.is_empty()
        && conditions.iter().any(|condition| condition.code == "node_catching_up");
    for HealthCondition { code, remedy, .. } in conditions {
        if code == START_HOLD_CODE && blocks_start || code == "no_leader" && blocks_election {
            *remedy = format!(
                "start {}; or, for nodes that will never return, run `tiermem node declare-lost {}`",
                format_names("node", &names),
                names.join(" ")
            );
        }
    }
}

/// Reports the unreachable nodes that have been replaced in all shards, so that no shard names them.
fn list_down_nodes(nodes: &[NodeStatus], shards: &BTreeMap<u32, Vec<u32>>) -> Vec<HealthCondition> {
    let is_replaced = |node: &&NodeStatus| {
        (node.state == "down"
            || node.state == "draining" && (!node.reachable || node.is_disconnected))
            && !shards.values().any(|replicas| replicas.contains(&node.node_id))
    };
    let describe_node = |NodeStatus { name, reachable, .. }: &NodeStatus| {
        if *reachable {
            let cause =
                format!("node {name} runs, but the control leader gets no heartbeat from it");
            return Warning::new("node_down", cause, "reconnect its peer port").into();
        }
        let (_, cause, remedy) = Problem::UnreachableVoter(name.clone()).describe();
        Warning::new("node_down", cause, remedy).into()
    };
    nodes.iter().filter(is_replaced).map(describe_node).collect()
}

/// The conditions that one node reports about itself.
pub fn list_node_conditions(node: &NodeStatus) -> Vec<HealthCondition> {
    let findings = node.scrub.iter().flat_map(|scrub| &scrub.problems);
    let findings = findings.map(|text| create_problem("scrub_finding", text, ""));
    findings.chain(node.conditions.iter().cloned()).collect()
}

/// Merges the conditions with the same code and remedy, so that an outage that 300 nodes see takes
/// one line. Conditions without a remedy merge only if their causes are equal.
fn merge_node_conditions(nodes: &[NodeStatus]) -> Vec<HealthCondition> {
    let mut merged = BTreeMap::new();
    for node in nodes {
        for condition in list_node_conditions(node) {
            let HealthCondition { code, cause, remedy, is_problem, .. } = condition.clone();
            let key = (code, is_problem, if remedy.is_empty() { cause } else { remedy });
            let names = &mut merged.entry(key).or_insert(condition).node_names;
            if names.last() != Some(&node.name) {
                names.push(node.name.clone());
            }
        }
    }
    merged.into_values().collect()
}

fn list_shard_conditions(
    nodes: &[NodeStatus],
    shards: &BTreeMap<u32, Vec<u32>>,
    replicas_by_shard: &BTreeMap<u32, Replicas>,
) -> Vec<HealthCondition> {
    let nodes_by_id: BTreeMap<_, _> = nodes.iter().map(|node| (node.node_id, node)).collect();
    let mut shards_by_problem = BTreeMap::<Problem, Vec<String>>::new();
    for (shard_id, replicas) in replicas_by_shard {
        let mapped_voters = shards.get(shard_id).map_or(&[][..], Vec::as_slice);
        for problem in find_problems(replicas, mapped_voters, &nodes_by_id) {
            shards_by_problem.entry(problem).or_default().push(name_shard(ShardId(*shard_id)));
        }
    }
    let describe_problem = |(problem, shard_names): (Problem, Vec<String>)| {
        let (code, cause, remedy) = problem.describe();
        create_problem(code, &format!("{}: {cause}", format_names("shard", &shard_names)), &remedy)
    };
    shards_by_problem.into_iter().map(describe_problem).collect()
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

    let is_halted = |node_id: &u32| replicas.get(node_id).is_some_and(|replica| replica.is_halted);
    // The count of the leader lags a failure, so each voter must also answer for itself.
    let find_voter_problem = |node_id: &u32| match nodes_by_id.get(node_id) {
        None => Some(Problem::UnreachableVoter(node_id.to_string())),
        Some(node) if node.state == "lost" => Some(Problem::LostVoter(node.name.clone())),
        Some(node) if !node.reachable => Some(Problem::UnreachableVoter(node.name.clone())),
        Some(node) if is_halted(node_id) => Some(Problem::HaltedVoter(node.name.clone())),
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
    if replicas.values().all(|replica| replica.applied_index == 0)
        && nodes_by_id.values().any(|node| node.state == "lost")
        && !problems.iter().any(|problem| matches!(problem, Problem::UnreachableVoter(_)))
    {
        problems.insert(Problem::NoReplica);
    }

    let is_reachable = |node_id: &&u32| nodes_by_id.get(node_id).is_some_and(|node| node.reachable);
    let running_count = voters.iter().filter(is_reachable).filter(|id| !is_halted(id)).count();
    if !voters.is_empty() && 2 * running_count <= voters.len() {
        // A leader keeps its role for a while after it has lost its quorum.
        let has_halted_voter = voters.iter().any(is_halted);
        problems.insert(if has_halted_voter { Problem::HaltedQuorum } else { Problem::NoQuorum });
        return problems;
    }

    let is_current = |leader: &&ReplicaStatus| {
        voters.iter().filter_map(|voter| replicas.get(voter)).all(|r| r.term <= leader.term)
    };
    let Some(leader) = leader.filter(is_current) else {
        problems.insert(Problem::NoLeader);
        return problems;
    };
    let active_count = VOTER_COUNT.saturating_sub(count_absent_voters(leader, replicas));
    if problems.is_empty() && active_count < VOTER_COUNT {
        problems.insert(Problem::TooFewActiveVoters(active_count));
    }
    // A learner takes payload copies, whose repair starts only once it is down or lost.
    let learners = leader.learner_ids.iter().filter_map(|node_id| nodes_by_id.get(node_id));
    let unreachable = learners.filter(|node| node.state == "up" && !node.reachable);
    problems.extend(unreachable.map(|node| Problem::UnreachableVoter(node.name.clone())));
    if count_required_repairs(leader) > 0 {
        problems.insert(Problem::PendingRepair);
    }
    problems
}

pub(super) fn name_shard(id: ShardId) -> String {
    match id {
        ShardId::CONTROL => "0 (control)".to_owned(),
        shard => shard.to_string(),
    }
}

pub(super) fn format_names(noun: &str, names: &[String]) -> String {
    let suffix = if names.len() == 1 { "" } else { "s" };
    format!("{noun}{suffix} {}", tiermem_proto::join_abbreviated(names, ", "))
}

fn format_condition(HealthCondition { cause, remedy, node_names, .. }: &HealthCondition) -> String {
    let subject = match &node_names[..] {
        [] => String::new(),
        [name] => format!("node {name}: "),
        [name, others @ ..] => format!("node {name} (also {}): ", format_names("node", others)),
    };
    format!("{subject}{cause}{}{remedy}", if remedy.is_empty() { "" } else { "; " })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_without_a_replica_has_a_restore_as_its_remedy() {
        for (reachable, expected) in [(true, true), (false, false)] {
            let lost = NodeStatus { node_id: 1, state: "lost".into(), ..Default::default() };
            let nodes = [lost, NodeStatus { node_id: 2, reachable, ..Default::default() }];
            let status =
                assess_health(&nodes, &[(1, vec![2])].into(), &[(1, Replicas::new())].into());
            assert_eq!(status.problems.concat().contains("tiermem restore"), expected);
        }
    }

    #[test]
    fn start_hold_names_one_command_for_all_unreachable_nodes() {
        let mut nodes = Vec::from_iter((1..=7).map(|node_id| NodeStatus {
            node_id,
            name: format!("n{node_id}"),
            reachable: node_id <= 3,
            ..Default::default()
        }));
        nodes[0].conditions.push(create_problem(START_HOLD_CODE, "cause", "remedy"));
        let status = assess_health(&nodes, &[(0, (1..=5).collect())].into(), &BTreeMap::new());
        assert!(
            status.problems[0].ends_with("`tiermem node declare-lost n4 n5 n6 n7`"),
            "{status:?}"
        );
    }

    #[test]
    fn shards_that_wait_after_a_power_cut_name_one_command() {
        let nodes = Vec::from_iter((1..=7).map(|node_id| NodeStatus {
            node_id,
            name: format!("n{node_id}"),
            reachable: node_id <= 5,
            ..Default::default()
        }));
        for (other_code, expected) in [("node_catching_up", true), ("node_unreachable", false)] {
            let mut conditions = ["no_leader", other_code].map(|code| create_problem(code, "", ""));
            set_resume_remedy(&mut conditions, &nodes, &[(0, (1..=5).collect())].into());
            assert_eq!(conditions[0].remedy.ends_with("declare-lost n6 n7`"), expected);
        }
    }

    #[test]
    fn unreachable_learner_is_a_problem_until_it_is_down() {
        let replica = ReplicaStatus {
            shard_id: 1,
            leader_id: 1,
            active: true,
            applied_index: 1,
            voter_ids: (1..=5).collect(),
            learner_ids: vec![6],
            active_voter_count: 5,
            ..Default::default()
        };
        let replicas = [(1, Replicas::from_iter((1..=5).map(|id| (id, &replica))))].into();
        for (state, reachable, expected) in
            [("up", true, true), ("up", false, false), ("down", false, true)]
        {
            let create_node =
                |node_id| NodeStatus { node_id, reachable: true, ..Default::default() };
            let mut nodes = Vec::from_iter((1..=5).map(create_node));
            nodes.push(NodeStatus { state: state.into(), reachable, ..create_node(6) });
            let status = assess_health(&nodes, &[(1, (2..=6).collect())].into(), &replicas);
            assert_eq!(status.healthy, expected, "state={state} reachable={reachable}");
        }
    }

    #[test]
    fn down_node_is_reported_although_its_api_port_answers() {
        for (state, is_disconnected, expected_count) in
            [("down", false, 1), ("draining", false, 0), ("draining", true, 1)]
        {
            let node = NodeStatus {
                state: state.into(),
                reachable: true,
                is_disconnected,
                ..Default::default()
            };
            assert_eq!(list_down_nodes(&[node], &BTreeMap::new()).len(), expected_count);
        }
    }
}
