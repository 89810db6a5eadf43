//! Decides whether the data of a cluster stays available without some nodes. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::{ClusterStatus, NodeStatus, ReplicaStatus};
use crate::redundancy::{
    Replicas, count_absent_voters, count_readable_copies, is_archive_failure, is_member_working,
    list_undetected_failures,
};
use crate::{ShardId, VOTER_COUNT};

/// Three of five voters are a quorum, and one of three copies keeps a payload readable.
const MAX_ABSENT_COUNT: usize = VOTER_COUNT / 2;

/// Lists the reasons why `nodes` must not stop together.
pub fn list_obstacles(status: &ClusterStatus, nodes: &[&NodeStatus]) -> Vec<String> {
    let stopped_ids = BTreeSet::from_iter(nodes.iter().map(|node| node.node_id));
    let mut shards = BTreeMap::<u32, Replicas>::new();
    for node in &status.nodes {
        for replica in &node.replicas {
            shards.entry(replica.shard_id).or_default().insert(node.node_id, replica);
        }
    }
    let is_archive_failing = status.conditions.iter().any(is_archive_failure);
    let failed_ids = list_undetected_failures(&status.nodes);
    let (mut shards_by_cause, mut leader_count) = (BTreeMap::<_, Vec<u32>>::new(), 0);
    for (shard_id, replicas) in &shards {
        let term = replicas.values().map(|replica| replica.term).max();
        let leader = replicas.iter().find(|(id, r)| r.leader_id == **id && Some(r.term) == term);
        let Some((_, leader)) = leader else { continue };
        leader_count += 1;
        if let Some(cause) =
            find_obstacle(leader, replicas, &stopped_ids, &failed_ids, is_archive_failing)
        {
            shards_by_cause.entry(cause).or_default().push(*shard_id);
        }
    }
    let describe_cause = |(cause, shard_ids): (&str, Vec<u32>)| match shard_ids.len() - 1 {
        0 => format!("shard {} {cause}", shard_ids[0]),
        count => format!("shard {} and {count} more {cause}", shard_ids[0]),
    };
    let mut obstacles = Vec::from_iter(shards_by_cause.into_iter().map(describe_cause));
    // The control group is no data shard.
    let shard_count = status.shard_count + 1;
    if leader_count < shard_count || status.health == "unavailable" {
        obstacles.push("not every shard has a leader and a quorum".to_owned());
    }
    obstacles
}

fn find_obstacle(
    leader: &ReplicaStatus,
    replicas: &Replicas,
    stopped_ids: &BTreeSet<u32>,
    failed_ids: &BTreeSet<u32>,
    is_archive_failing: bool,
) -> Option<&'static str> {
    let is_active = |id: &&u32| is_member_working(leader, replicas, **id);
    // An active learner holds copies, and may become a voter at any moment.
    let members = || leader.voter_ids.iter().chain(&leader.learner_ids);
    let stopped_count = members().filter(is_active).filter(|id| stopped_ids.contains(id)).count();
    let inactive_count = count_absent_voters(leader, replicas);
    if inactive_count + stopped_count > MAX_ABSENT_COUNT {
        return Some("would have fewer than three active voters");
    }
    if ShardId(leader.shard_id) == ShardId::CONTROL {
        return None;
    }
    let inactive_learner_count = leader.learner_ids.iter().filter(|id| !is_active(id)).count();
    // Former members hold copies until the repair ends. A leader of cluster version 6 does not name them.
    let may_hold_copies = |id: &&u32| {
        leader.pending_repair_count > 0
            && (leader.possible_holder_ids.is_empty() || leader.possible_holder_ids.contains(id))
    };
    let stopped_holder_count = stopped_ids.iter().filter(may_hold_copies).count();
    let may_lack_copies = match leader.pending_repair_count {
        0 => inactive_count + inactive_learner_count + stopped_count > MAX_ABSENT_COUNT,
        _ => count_readable_copies(leader, failed_ids).unwrap_or(0) <= stopped_holder_count,
    };
    if may_lack_copies {
        return Some("may have payloads without a readable copy until a repair or move ends");
    }
    // A member that does not work may still serve its copies.
    let stops_member = members().any(|id| stopped_ids.contains(id) && replicas.contains_key(id));
    (is_archive_failing && leader.warm_bytes > 0 && (stops_member || stopped_holder_count > 0))
        .then_some("may have payloads whose only other copy is in the failing archive")
}

#[cfg(test)]
mod tests {
    use crate::api::HealthCondition;

    use super::*;

    /// Seven nodes. The first five are the voters of shards 0 and 1, which node 1 leads.
    fn create_status() -> ClusterStatus {
        let create_replica = |shard_id| ReplicaStatus {
            shard_id,
            leader_id: 1,
            active: true,
            voter_ids: (1..=5).collect(),
            active_voter_count: 5,
            warm_bytes: 1,
            ..Default::default()
        };
        let create_node = |node_id| NodeStatus {
            node_id,
            replicas: (0..2).filter(|_| node_id <= 5).map(create_replica).collect(),
            ..Default::default()
        };
        ClusterStatus {
            nodes: (1..=7).map(create_node).collect(),
            shard_count: 1,
            ..Default::default()
        }
    }

    fn get_leader(status: &mut ClusterStatus) -> &mut ReplicaStatus {
        &mut status.nodes[0].replicas[1]
    }

    fn start_repair(status: &mut ClusterStatus) {
        let leader = get_leader(status);
        (leader.pending_repair_count, leader.min_copy_count) = (1, Some(2));
    }

    fn fail_former_member(status: &mut ClusterStatus) {
        start_repair(status);
        get_leader(status).holder_ids.push(6);
        status.nodes[5].state = "draining".into();
    }

    fn fail_archive(status: &mut ClusterStatus) {
        let code = "archive_read_failing".to_owned();
        status.conditions.push(HealthCondition { code, ..Default::default() });
    }

    #[test]
    fn nodes_can_stop_only_if_quorums_and_copies_remain() {
        type Case = (&'static str, fn(&mut ClusterStatus), &'static [usize], &'static str);
        let cases: [Case; 17] = [
            ("two voters and both other nodes", |_| {}, &[1, 2, 6, 7], ""),
            ("three voters", |_| {}, &[1, 2, 3], "shard 0 and 1 more would have fewer"),
            ("a third is unreachable", |s| s.nodes[4].replicas.clear(), &[1, 2], "three active"),
            ("a named one is unreachable", |s| s.nodes[1].replicas.clear(), &[1, 2], ""),
            (
                "a third recovers",
                |s| s.nodes[4].replicas[0].active = false,
                &[1, 2],
                "shard 0 would",
            ),
            (
                "a third is cut off",
                |s| get_leader(s).active_voter_count = 4,
                &[1, 2],
                "shard 1 would",
            ),
            (
                "a third has a stalled log",
                |s| s.nodes[4].replicas[1].is_log_stalled = true,
                &[1, 2],
                "shard 1 would",
            ),
            (
                "a core has not ended",
                |s| s.nodes[2].replicas[1].has_core = true,
                &[1, 2],
                "shard 1 would",
            ),
            ("a failed former member", fail_former_member, &[1], "readable copy"),
            ("no leader", |s| s.nodes[0].replicas.truncate(1), &[7], "leader"),
            ("a deposed leader", |s| s.nodes[1].replicas[1].term = 1, &[7], "leader"),
            ("an absent learner", |s| get_leader(s).learner_ids.push(6), &[1, 2], "readable copy"),
            ("one of two copies", start_repair, &[1], ""),
            ("a possible former member", start_repair, &[1, 7], "readable copy"),
            ("unknown copies", |s| get_leader(s).pending_repair_count = 1, &[1], "readable copy"),
            ("warm copies without the archive", fail_archive, &[1], "failing archive"),
            ("no copies without the archive", fail_archive, &[7], ""),
        ];
        for (case_name, change_status, node_ids, expected) in cases {
            let mut status = create_status();
            change_status(&mut status);
            let nodes = Vec::from_iter(node_ids.iter().map(|id| &status.nodes[id - 1]));
            let actual = list_obstacles(&status, &nodes).concat();
            let is_match = actual.contains(expected) && actual.is_empty() == expected.is_empty();
            assert!(is_match, "case: {case_name}, obstacles: {actual:?}");
        }
    }
}
