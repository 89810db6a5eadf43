//! Chooses the desired replicas of each Raft group.

use std::collections::BTreeMap;

use tiermem_proto::NodeId;

use crate::ClusterMap;

/// Replaces every replica whose node is not up, as far as other nodes are available, and keeps the
/// preferred leaders on nodes that are up. A replacement is the node whose zone has the fewest
/// replicas of the group, then the node with the fewest replicas overall.
pub fn plan_assignments(map: &mut ClusterMap) {
    let mut replica_counts: BTreeMap<NodeId, usize> =
        map.nodes.keys().filter(|node| map.is_up(**node)).map(|node| (*node, 0)).collect();
    let mut leader_counts = replica_counts.clone();
    for shard in map.shards.values() {
        for node in &shard.replicas {
            replica_counts.entry(*node).and_modify(|count| *count += 1);
        }
        leader_counts.entry(shard.replicas[0]).and_modify(|count| *count += 1);
    }
    let get_zone = |node: &NodeId| &map.nodes[node].info.zone;
    for shard in map.shards.values_mut() {
        let replicas = &mut shard.replicas;
        leader_counts.entry(replicas[0]).and_modify(|count| *count -= 1);
        for index in 0..replicas.len() {
            if replica_counts.contains_key(&replicas[index]) {
                continue;
            }
            let count_in_zone = |node: &NodeId| {
                let working = replicas.iter().filter(|other| replica_counts.contains_key(other));
                working.filter(|other| get_zone(other) == get_zone(node)).count()
            };
            let spare_nodes = replica_counts.iter().filter(|(node, _)| !replicas.contains(node));
            let spare = spare_nodes.min_by_key(|(node, count)| (count_in_zone(node), **count));
            if let Some((&node, _)) = spare {
                replicas[index] = node;
                replica_counts.entry(node).and_modify(|count| *count += 1);
            }
        }
        // `min_by_key` returns the first minimum, so a balanced leader stays.
        let loads = replicas.iter().map(|node| leader_counts.get(node).unwrap_or(&usize::MAX));
        let leader_index = loads.enumerate().min_by_key(|(_, load)| **load).map_or(0, |(i, _)| i);
        replicas.swap(0, leader_index);
        leader_counts.entry(replicas[0]).and_modify(|count| *count += 1);
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::BootId;

    use super::*;
    use crate::{Command, Founder, NodeInfo};

    fn describe_node(index: usize) -> NodeInfo {
        NodeInfo {
            name: format!("n{index}"),
            zone: format!("z{}", index % 3),
            ..Default::default()
        }
    }

    fn create_map(node_count: usize) -> ClusterMap {
        let founders: Vec<Founder> = (1..=node_count)
            .map(|index| Founder { info: describe_node(index), boot: BootId::default() })
            .collect();
        ClusterMap::create(BootId::default(), &founders, 0, 0, 1.0).unwrap()
    }

    fn count_replicas(map: &ClusterMap, node: u32) -> usize {
        map.shards.values().filter(|shard| shard.replicas.contains(&NodeId(node))).count()
    }

    #[test]
    fn no_zone_holds_a_majority() {
        let mut map = create_map(12);
        map.apply(Command::MarkDown(NodeId(4))).unwrap();
        assert_eq!(count_replicas(&map, 4), 0);
        for shard in map.shards.values() {
            for zone in ["z0", "z1", "z2"] {
                let in_zone =
                    shard.replicas.iter().filter(|node| map.nodes[node].info.zone == zone);
                assert!(in_zone.count() <= 2, "{shard:?}");
            }
        }
    }

    #[test]
    fn down_node_is_replaced_once_another_joins() {
        let mut map = create_map(5);
        map.apply(Command::MarkDown(NodeId(2))).unwrap();
        assert_eq!(count_replicas(&map, 2), 11);
        assert!(map.shards.values().all(|shard| shard.replicas[0] != NodeId(2)));
        map.apply(Command::Register(describe_node(6))).unwrap();
        assert_eq!((count_replicas(&map, 2), count_replicas(&map, 6)), (0, 11));
    }

    #[test]
    fn repeated_registration_keeps_the_version() {
        let mut map = create_map(5);
        map.apply(Command::Register(describe_node(1))).unwrap();
        assert_eq!(map, create_map(5));
    }

    #[test]
    fn refused_commands_leave_the_map_unchanged() {
        let mut map = create_map(5);
        map.apply(Command::DeclareLost { node: NodeId(1), accept_data_loss: false }).unwrap();
        let expected = map.clone();
        assert!(map.apply(Command::Register(describe_node(1))).is_err());
        assert!(map.apply(Command::Drain(NodeId(2))).is_err());
        assert_eq!(map, expected);
    }
}
