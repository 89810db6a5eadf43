//! Which members of a shard get new copies, by their capacity and their utilization.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::NodeId;

/// The preferred leader keeps warm copies while the free share of its tier is at least this fraction
/// of that of all the shard's holders. One large shard therefore does not fill one node.
const MIN_FREE_SPACE_RATIO: f64 = 0.8;
/// Holders whose capacities differ by less than this factor count as equal.
const MAX_EQUAL_CAPACITY_RATIO: f64 = 1.25;
/// The utilization by which a holder above its share may exceed the emptiest one, if they are unequal.
const UTILIZATION_TOLERANCE: f64 = 0.05;

/// The NVMe tier of one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct HolderSpace {
    /// The size of its segments.
    pub used_bytes: u64,
    /// The space for foreground writes.
    pub available_bytes: u64,
}

impl HolderSpace {
    fn get_capacity_bytes(&self) -> u64 {
        self.used_bytes.saturating_add(self.available_bytes)
    }

    /// Between 0 and 1. A tier without any space is full.
    pub fn compute_utilization(&self) -> f64 {
        1.0 - self.available_bytes as f64 / self.get_capacity_bytes().max(1) as f64
    }
}

fn compute_total_utilization(holders: &BTreeMap<NodeId, HolderSpace>) -> f64 {
    let add_space = |total: HolderSpace, space: &HolderSpace| HolderSpace {
        used_bytes: total.used_bytes.saturating_add(space.used_bytes),
        available_bytes: total.available_bytes.saturating_add(space.available_bytes),
    };
    holders.values().fold(HolderSpace::default(), add_space).compute_utilization()
}

/// The `holders` that have more than their share by capacity. Among holders of equal capacity there
/// are none, because the rotation of copies and the balancer keep those even.
pub fn find_overfilled_holders(holders: &BTreeMap<NodeId, HolderSpace>) -> BTreeSet<NodeId> {
    let capacities = holders.values().map(HolderSpace::get_capacity_bytes);
    let [min_bytes, max_bytes] =
        [capacities.clone().min(), capacities.max()].map(|bytes| bytes.unwrap_or(0) as f64);
    if max_bytes <= MAX_EQUAL_CAPACITY_RATIO * min_bytes {
        return BTreeSet::new();
    }
    let total_utilization = compute_total_utilization(holders);
    let min_utilization =
        holders.values().map(HolderSpace::compute_utilization).fold(1.0, f64::min);
    let limit = total_utilization.max(min_utilization + UTILIZATION_TOLERANCE);
    let overfilled = holders.iter().filter(|(_, space)| space.compute_utilization() > limit);
    overfilled.map(|(node, _)| *node).collect()
}

/// Returns `preferred_leader` if it should keep the warm copies of its shard, so that reads find them
/// on the node at which they arrive. `holders` has the responsive members.
pub fn select_warm_holder(
    preferred_leader: NodeId,
    holders: &BTreeMap<NodeId, HolderSpace>,
) -> Option<NodeId> {
    let free_share = 1.0 - holders.get(&preferred_leader)?.compute_utilization();
    let has_space = free_share >= MIN_FREE_SPACE_RATIO * (1.0 - compute_total_utilization(holders));
    (has_space && !find_overfilled_holders(holders).contains(&preferred_leader))
        .then_some(preferred_leader)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_are_compared_by_utilization() {
        // (name, used bytes and capacity of nodes 0.., overfilled nodes, node 0 keeps warm copies)
        let cases: [(_, _, &[u32], _); 8] = [
            ("equal", [(30, 100), (20, 100), (20, 100)], &[], true),
            ("equal, one large shard", [(60, 100), (10, 100), (10, 100)], &[], false),
            ("small leader with its share", [(50, 100), (200, 400), (200, 400)], &[], true),
            ("small leader above its share", [(20, 100), (20, 400), (20, 400)], &[0], false),
            ("small follower", [(80, 400), (80, 400), (80, 100)], &[2], true),
            ("one is far below its share", [(53, 100), (212, 400), (39, 100)], &[0, 1], false),
            ("one is a little below it", [(53, 100), (212, 400), (49, 100)], &[], true),
            ("no space at all", [(0, 0), (10, 100), (10, 100)], &[0], false),
        ];
        for (case_name, spaces, overfilled, is_warm_holder) in cases {
            let spaces = spaces.map(|(used_bytes, capacity_bytes)| HolderSpace {
                used_bytes,
                available_bytes: capacity_bytes - used_bytes,
            });
            let holders = (0..).map(NodeId).zip(spaces).collect();
            let expected = (overfilled.iter().copied().map(NodeId).collect(), is_warm_holder);
            let warm_holder = select_warm_holder(NodeId(0), &holders);
            let actual = (find_overfilled_holders(&holders), warm_holder.is_some());
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}
