//! Which further failures the cluster survives now.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_config::ClusterConfig;
use tiermem_control::{ClusterMap, NodeState, can_separate_zones};
use tiermem_member::Warning;
use tiermem_proto::api::{FailureTolerance, HealthCondition, NodeStatus};
use tiermem_proto::redundancy::{
    count_absent_voters, count_readable_copies, is_archive_failure, is_member_working,
    list_undetected_failures,
};
use tiermem_proto::{NodeId, ShardId, VOTER_COUNT};
use tiermem_shard::LOCAL_COPY_COUNT;

use super::health::{format_names, name_shard};
use super::{Replicas, find_leader, group_replicas};

const QUORUM_SIZE: usize = VOTER_COUNT / 2 + 1;
/// With fewer zones, one of them has a majority of each shard.
const MIN_ZONE_COUNT: usize = 3;

/// The redundancy of one shard. The default is that of a shard without a leader.
#[derive(Default)]
struct Redundancy<'a> {
    /// The zone of each voter, of both halves during joint consensus.
    voter_zones: Vec<&'a str>,
    /// The same for the working voters.
    active_zones: Vec<&'a str>,
    /// The same for the holders, while copies move. Those from the time of a zone majority may all be
    /// in that zone.
    holder_zones: Vec<&'a str>,
    absent_count: usize,
    copy_count: Option<usize>,
    /// The only other copy of some payloads is in an archive that fails.
    needs_failing_archive: bool,
    lacks_repair_space: bool,
}

fn count_in_zone(zones: &[&str], zone: &str) -> usize {
    zones.iter().filter(|other| **other == zone).count()
}

impl<'a> Redundancy<'a> {
    fn measure(
        map: &'a ClusterMap,
        replicas: &Replicas,
        failed_ids: &BTreeSet<u32>,
        is_archive_failing: bool,
    ) -> Option<Self> {
        let leader = find_leader(replicas)?;
        let get_zone = |id: &u32| map.nodes.get(&NodeId(*id)).map_or("", |node| &node.info.zone);
        let is_working = |id: &&u32| is_member_working(leader, replicas, **id);
        // A busy leader may miss two running members for a moment, and they still have their copies.
        let is_running = |id| replicas.get(id).is_some_and(|r| r.active && !r.is_halted);
        let is_intact = leader.pending_repair_count == 0 && leader.voter_ids.iter().all(is_running);
        Some(Self {
            voter_zones: leader.voter_ids.iter().map(get_zone).collect(),
            active_zones: leader.voter_ids.iter().filter(is_working).map(get_zone).collect(),
            holder_zones: leader.holder_ids.iter().map(get_zone).collect(),
            absent_count: count_absent_voters(leader, replicas),
            copy_count: count_readable_copies(leader, failed_ids).filter(|_| !is_intact),
            needs_failing_archive: is_archive_failing && leader.warm_bytes > 0,
            lacks_repair_space: leader.lacks_repair_space,
        })
    }

    /// The number of active voters that may fail.
    fn count_tolerated_failures(&self) -> usize {
        if self.needs_failing_archive {
            return 0;
        }
        let voter_count = self.voter_zones.len().min(VOTER_COUNT);
        let spare_copy_count = self.copy_count.unwrap_or(LOCAL_COPY_COUNT).saturating_sub(1);
        voter_count.saturating_sub(QUORUM_SIZE + self.absent_count).min(spare_copy_count)
    }

    fn tolerates_zone(&self, zone: &str) -> bool {
        self.active_zones.len() >= QUORUM_SIZE
            && count_in_zone(&self.active_zones, zone) <= self.count_tolerated_failures()
            && count_in_zone(&self.holder_zones, zone)
                < self.copy_count.unwrap_or(LOCAL_COPY_COUNT).max(1)
    }

    fn has_zone_majority(&self) -> bool {
        let zones = &self.voter_zones;
        zones.iter().any(|zone| !zone.is_empty() && count_in_zone(zones, zone) >= QUORUM_SIZE)
    }
}

/// Returns the tolerance of the cluster, and the conditions that explain a reduced one.
pub(super) fn assess_tolerance(
    map: &ClusterMap,
    nodes: &[NodeStatus],
    config: &ClusterConfig,
) -> (FailureTolerance, Vec<HealthCondition>) {
    let replicas = group_replicas(nodes, map.shards.keys().map(|id| id.0));
    let failed_ids = list_undetected_failures(nodes);
    let is_archive_failing = nodes.iter().flat_map(|node| &node.conditions).any(is_archive_failure);
    let shards = BTreeMap::from_iter(replicas.iter().map(|(id, replicas)| {
        let redundancy = Redundancy::measure(map, replicas, &failed_ids, is_archive_failing);
        (ShardId(*id), redundancy.unwrap_or_default())
    }));
    let running_nodes = nodes.iter().filter(|node| node.reachable && !node.zone.is_empty());
    let all_zones = BTreeSet::from_iter(running_nodes.map(|node| node.zone.clone()));
    let zone_count = all_zones.len();
    let (zones, critical_zones) = (all_zones.into_iter())
        .partition(|zone| shards.values().all(|shard| shard.tolerates_zone(zone)));
    let node_count = shards.values().map(Redundancy::count_tolerated_failures).min().unwrap_or(0);

    let select_shards = |is_selected: fn(&Redundancy) -> bool| {
        Vec::from_iter(shards.iter().filter(|(_, shard)| is_selected(shard)).map(|(id, _)| *id))
    };
    let single_copy_shards = select_shards(|shard| shard.copy_count.is_some_and(|count| count < 2));
    let single_copy = describe_shards(
        "single_copy",
        &single_copy_shards,
        "payloads may have only one readable copy",
        "do not stop another node",
    );
    let lack_of_space = describe_shards(
        "repair_lacks_space",
        &select_shards(|shard| shard.lacks_repair_space),
        "the repair waits, because the members keep the last 10% of their NVMe tier for commits",
        "restart the failed nodes, add nodes, raise nvme.capacity or delete data",
    );
    let mut warnings =
        Vec::from_iter(single_copy.into_iter().chain(lack_of_space).map(Warning::mark_unhealthy));
    if zone_count >= MIN_ZONE_COUNT {
        let majority_shards = select_shards(|shard| shard.has_zone_majority());
        warnings.extend(describe_zone_majorities(map, nodes, config, &majority_shards));
    }
    warnings.extend(describe_awaited_nodes(map));
    let tolerance = FailureTolerance {
        node_count: node_count as u32,
        zones,
        critical_zones,
        single_copy_shard_count: single_copy_shards.len() as u32,
    };
    (tolerance, warnings.into_iter().map(Into::into).collect())
}

fn describe_shards(
    code: &'static str,
    shards: &[ShardId],
    cause: &str,
    remedy: &str,
) -> Option<Warning> {
    let names = format_names("shard", &Vec::from_iter(shards.iter().copied().map(name_shard)));
    (!shards.is_empty()).then(|| Warning::new(code, format!("{names}: {cause}"), remedy))
}

/// A majority in one zone is a problem while the balancer is going to end it. Otherwise it is a
/// warning, because a rolling restart would wait for ever.
fn describe_zone_majorities(
    map: &ClusterMap,
    nodes: &[NodeStatus],
    config: &ClusterConfig,
    shards: &[ShardId],
) -> Option<Warning> {
    let reachable_nodes = nodes.iter().filter(|node| node.reachable);
    let capacities = reachable_nodes.map(|node| (NodeId(node.node_id), node.nvme_capacity_bytes));
    let is_separating = |id| {
        let shard = map.shards.get(id);
        shard.is_some_and(|shard| map.count_zone_excess(shard.replicas.iter().copied()) == 0)
    };
    let can_separate = || {
        // A node that has just returned is up after its first heartbeat.
        let mut map = map.clone();
        for node in nodes.iter().filter(|n| n.state == "down" && n.reachable && !n.is_disconnected)
        {
            map.nodes.entry(NodeId(node.node_id)).and_modify(|node| node.state = NodeState::Up);
        }
        can_separate_zones(&map, &capacities.collect())
    };
    let is_temporary = shards.iter().any(is_separating)
        || !shards.is_empty() && config.max_moves_per_node > 0 && can_separate();
    let remedy = match is_temporary {
        true => "wait until the replicas have moved",
        false if config.max_moves_per_node == 0 => "raise cluster.max_moves_per_node",
        false => "add nodes to the smaller zones",
    };
    let cause = "a majority of the voters is in one zone, whose failure would stop them";
    let warning = describe_shards("zone_majority", shards, cause, remedy)?;
    Some(if is_temporary { warning.mark_unhealthy() } else { warning })
}

fn describe_awaited_nodes(map: &ClusterMap) -> Option<Warning> {
    let nodes = map.nodes.iter().filter(|(id, _)| map.is_awaited(**id) && map.is_down(**id));
    let names = Vec::from_iter(nodes.map(|(_, node)| node.info.name.clone()));
    let cause = format!(
        "after a zone outage or a planned stop, the full repair waits for {}",
        format_names("node", &names)
    );
    let remedy =
        "restart them, or run `tiermem node declare-lost` for those that will never return";
    (!names.is_empty()).then(|| Warning::new("repair_deferred", cause, remedy).mark_unhealthy())
}

#[cfg(test)]
mod tests {
    use tiermem_control::{Founder, NodeInfo};
    use tiermem_proto::BootId;
    use tiermem_proto::api::ReplicaStatus;

    use super::*;

    #[test]
    fn only_working_voters_and_readable_copies_are_tolerated_to_fail() {
        let founders = [1, 2, 3, 4, 5].map(|index| {
            let (name, zone) = (format!("node-{index}"), String::new());
            let info = NodeInfo { endpoint: name.clone(), peer_address: name.clone(), name, zone };
            Founder { info, boot: BootId([index; 16]) }
        });
        let map = ClusterMap::create(BootId::default(), &founders, 1, 0, 1.0).unwrap();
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
            state: if node_id <= 5 { "up" } else { "draining" }.into(),
            reachable: node_id <= 5,
            replicas: (0..2).filter(|_| node_id <= 5).map(create_replica).collect(),
            ..Default::default()
        };
        fn cut_voter(nodes: &mut [NodeStatus]) {
            let leader = &mut nodes[0].replicas[1];
            (leader.active_voter_count, leader.inactive_voter_ids) = (4, vec![4]);
        }
        fn stall_log(nodes: &mut [NodeStatus]) {
            nodes[4].replicas[1].is_log_stalled = true;
        }
        fn keep_former_holder(nodes: &mut [NodeStatus]) {
            let leader = &mut nodes[0].replicas[1];
            (leader.pending_repair_count, leader.min_copy_count) = (1, Some(3));
            leader.holder_ids = (1..=6).collect();
        }
        fn fail_archive(nodes: &mut [NodeStatus]) {
            nodes[1].conditions.push(Warning::new("archive_read_failing", "", "").into());
        }
        type Change = fn(&mut [NodeStatus]);
        let cases: [(_, &[Change], _); 7] = [
            ("no fault", &[], 2),
            ("a voter is cut off", &[cut_voter], 1),
            ("a log has stalled", &[stall_log], 1),
            ("both", &[cut_voter, stall_log], 0),
            ("a core has not ended", &[|nodes| nodes[2].replicas[1].has_core = true], 0),
            ("a former member has failed", &[keep_former_holder], 1),
            ("the archive fails", &[fail_archive], 0),
        ];
        for (case_name, changes, expected) in cases {
            let mut nodes = Vec::from_iter((1..=6).map(create_node));
            changes.iter().for_each(|change| change(&mut nodes));
            let (tolerance, _) = assess_tolerance(&map, &nodes, &ClusterConfig::default());
            assert_eq!(tolerance.node_count, expected, "case: {case_name}");
        }
    }

    #[test]
    fn zone_with_three_holders_is_not_tolerated() {
        let zones = vec!["a", "a", "b", "b", "c"];
        let redundancy = Redundancy {
            voter_zones: zones.clone(),
            active_zones: zones,
            holder_zones: vec!["a", "a", "a", "b", "b", "c"],
            ..Redundancy::default()
        };
        assert_eq!(
            ["a", "b", "c"].map(|zone| redundancy.tolerates_zone(zone)),
            [false, true, true]
        );
        // A former member in the zone of a single voter has one of two readable copies.
        let holder_zones = vec!["a", "b", "c", "c"];
        assert!(
            !Redundancy { holder_zones, copy_count: Some(2), ..redundancy }.tolerates_zone("c")
        );
    }
}
