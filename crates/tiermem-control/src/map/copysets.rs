//! The replica sets of a new cluster.
//!
//! A replica set is a pattern of offsets on a ring of the nodes, rotated to its preferred leader, so
//! all nodes get equally many replicas. The distances within the patterns differ as far as the zones
//! allow. A node then shares each of its shards with other peers, and its repair reads from up to 40
//! nodes, where consecutive offsets would give 8. See `journal/design/parallel-repair.md`.

use std::collections::BTreeMap;

use tiermem_proto::{NodeId, VOTER_COUNT};

use super::NodeRecord;
use crate::assignment::MAX_ZONE_REPLICAS;

/// Each pattern adds one copyset for each node. Two leave half of `COPYSETS_PER_NODE` to the balancer.
const PATTERN_COUNT: usize = 2;

type Pattern = Vec<usize>;

/// Yields the replicas of the control group, and then those of each data shard, without an end.
pub(super) fn list_replica_sets(
    nodes: &BTreeMap<NodeId, NodeRecord>,
) -> impl Iterator<Item = Vec<NodeId>> + use<> {
    let ring = order_ring(nodes);
    let zones: Vec<&str> = ring.iter().map(|id| &*nodes[id].info.zone).collect();
    let (patterns, consecutive) = (select_patterns(&zones), Pattern::from_iter(0..VOTER_COUNT));
    (0_usize..).map(move |shard_index| {
        let pattern = match shard_index.checked_sub(1) {
            None => &consecutive,
            Some(data_index) => &patterns[data_index / ring.len() % patterns.len()],
        };
        pattern.iter().map(|offset| ring[(shard_index + offset) % ring.len()]).collect()
    })
}

/// Orders the nodes so that those of each zone are evenly spaced.
fn order_ring(nodes: &BTreeMap<NodeId, NodeRecord>) -> Vec<NodeId> {
    let mut zones: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    for (id, node) in nodes {
        zones.entry(&node.info.zone).or_default().push(*id);
    }
    let mut positions: Vec<(usize, NodeId)> = (zones.values())
        .flat_map(|zone| {
            let spacing = (nodes.len() << 16) / zone.len();
            zone.iter().enumerate().map(move |(index, id)| (index * spacing + spacing / 2, *id))
        })
        .collect();
    positions.sort_by_key(|(position, _)| *position);
    positions.into_iter().map(|(_, id)| id).collect()
}

/// `zones` has the zone of each node of the ring.
fn select_patterns(zones: &[&str]) -> Vec<Pattern> {
    let (node_count, consecutive) = (zones.len(), Pattern::from_iter(0..VOTER_COUNT));
    // In a smaller cluster, consecutive offsets already make every node a peer of every other.
    if node_count < 2 * VOTER_COUNT {
        return vec![consecutive];
    }
    let count_same_zone_pairs = |distance: usize| {
        (0..node_count).filter(|i| zones[*i] == zones[(i + distance) % node_count]).count()
    };
    let same_zone_counts = Vec::from_iter((0..node_count).map(count_same_zone_pairs));
    // How many pairs of offsets have each distance, in either direction.
    let mut use_counts = vec![0; node_count];
    let select_pattern = |_| {
        let mut pattern = vec![0];
        while pattern.len() < VOTER_COUNT {
            let sum_counts = |counts: &[usize], offset: usize| -> usize {
                pattern.iter().map(|other| counts[offset.abs_diff(*other)]).sum()
            };
            let offset = (1..node_count)
                .filter(|offset| !pattern.contains(offset))
                .min_by_key(|o| (sum_counts(&same_zone_counts, *o), sum_counts(&use_counts, *o)))
                .expect("the ring has more nodes than a pattern");
            for distance in pattern.iter().map(|other| offset.abs_diff(*other)) {
                use_counts[distance] += 1;
                use_counts[node_count - distance] += 1;
            }
            pattern.push(offset);
        }
        // The greedy selection must not separate the zones less well than the ring does.
        let is_safe = count_zone_excess(zones, &pattern) <= count_zone_excess(zones, &consecutive);
        if is_safe { pattern } else { consecutive.clone() }
    };
    (0..PATTERN_COUNT).map(select_pattern).collect()
}

/// Counts the replicas that exceed the limit of their zone, over all rotations of `pattern`.
fn count_zone_excess(zones: &[&str], pattern: &[usize]) -> usize {
    let count_in_rotation = |start: usize| {
        let get_zone = |index: usize| zones[(start + pattern[index]) % zones.len()];
        let count_earlier = |index| (0..index).filter(|i| get_zone(*i) == get_zone(index)).count();
        (0..pattern.len()).filter(|index| count_earlier(*index) >= MAX_ZONE_REPLICAS).count()
    };
    (0..zones.len()).map(count_in_rotation).sum()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tiermem_proto::BootId;

    use crate::{ClusterMap, Founder, NodeInfo};

    #[test]
    fn nodes_of_a_new_cluster_have_many_peers_and_equally_many_replicas() {
        // (node count, zone count, expected minimum of peers)
        let cases = [(5, 1, 4), (9, 3, 8), (10, 1, 9), (30, 5, 24), (50, 1, 34), (50, 5, 30)];
        for (node_count, zone_count, min_peer_count) in
            cases.into_iter().chain([(51, 3, 30), (52, 5, 20), (300, 3, 36), (300, 5, 40)])
        {
            let create_founder = |index: usize| {
                let (name, zone) = (index.to_string(), (index % zone_count).to_string());
                Founder {
                    info: NodeInfo { name, zone, ..Default::default() },
                    boot: BootId::default(),
                }
            };
            let founders = Vec::from_iter((0..node_count).map(create_founder));
            let map = ClusterMap::create(BootId::default(), &founders, 0, 0, 1.0).unwrap();
            let case_name = format!("{node_count} nodes in {zone_count} zones");
            for node in map.nodes.keys() {
                let shards = map.data_shards().filter(|(_, shard)| shard.replicas.contains(node));
                let copysets = Vec::from_iter(shards.map(|(_, shard)| shard.get_copyset()));
                let peer_count = BTreeSet::from_iter(copysets.iter().flatten()).len() - 1;
                assert_eq!(copysets.len(), 10, "{case_name}");
                assert!(peer_count >= min_peer_count, "{case_name}: {peer_count} peers");
                for copyset in copysets {
                    assert_eq!(copyset.len(), 5, "{case_name}");
                    let excess = map.count_zone_excess(copyset.into_iter());
                    assert!(zone_count == 1 || excess == 0, "{case_name}: zone excess {excess}");
                }
            }
        }
    }
}
