//! The rule for every choice of holders: the three copies of a payload span two zones.
//!
//! It is mandatory for a zone without a majority of the voters, because each quorum then includes
//! another zone anyway. For a zone with a majority it is a preference, so that its commits continue
//! while the other zones are down or full.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{Membership, NodeId};
use tiermem_shard::LOCAL_COPY_COUNT;

/// The zones of the holders of one shard. A node without a zone shares it with no other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HolderZones {
    zones: BTreeMap<NodeId, String>,
    /// The zones that must not have all copies of a payload.
    limited_zones: BTreeSet<String>,
}

impl FromIterator<(NodeId, String)> for HolderZones {
    fn from_iter<I: IntoIterator<Item = (NodeId, String)>>(zones: I) -> Self {
        let zones = zones.into_iter().filter(|(_, zone)| !zone.is_empty()).collect();
        Self { zones, limited_zones: BTreeSet::new() }
    }
}

impl HolderZones {
    /// Makes the rule mandatory where `membership` allows that without the nodes that are declared lost.
    pub fn limit_zones(
        mut self,
        membership: &Membership,
        is_lost: impl Fn(NodeId) -> bool,
    ) -> Self {
        let is_limited = |zone: &&String| {
            let is_elsewhere = |node: &&NodeId| self.zones.get(node) != Some(zone);
            [&membership.voters, &membership.outgoing_voters].into_iter().any(|voters| {
                let mut others = voters.iter().filter(is_elsewhere);
                2 * others.clone().count() > voters.len() && others.any(|node| !is_lost(*node))
            })
        };
        self.limited_zones = self.zones.values().filter(is_limited).cloned().collect();
        self
    }

    /// Whether both nodes have a zone, and it is the same.
    pub fn is_same_zone(&self, node: NodeId, other: NodeId) -> bool {
        self.zones.get(&node).is_some_and(|zone| self.zones.get(&other) == Some(zone))
    }

    fn find_single_zone(&self, holders: impl IntoIterator<Item = NodeId>) -> Option<&String> {
        let mut zones = holders.into_iter().map(|node| self.zones.get(&node));
        let first = zones.next()??;
        let count = zones.try_fold(1, |count, zone| (zone == Some(first)).then_some(count + 1))?;
        (count >= LOCAL_COPY_COUNT).then_some(first)
    }

    /// Whether `holders` are at least three, and all in one zone.
    pub fn is_single_zone(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        self.find_single_zone(holders).is_some()
    }

    /// Whether `holders` are in a single zone, for which the rule is mandatory.
    pub fn is_forbidden(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        self.find_single_zone(holders).is_some_and(|zone| self.limited_zones.contains(zone))
    }

    /// Whether a copy on `node` should replace one of those on `holders`, which are in a single zone.
    /// Unless that is forbidden, `node` must be able to take it at once, as `is_ready` says.
    pub fn needs_copy_on(&self, holders: &[NodeId], node: NodeId, is_ready: bool) -> bool {
        self.find_single_zone(holders.iter().copied()).is_some_and(|zone| {
            self.zones.get(&node) != Some(zone) && (is_ready || self.limited_zones.contains(zone))
        })
    }

    /// Reorders the ranked `candidates`, so that their first ones and `holders` span two zones.
    pub fn spread_candidates(
        &self,
        holders: &[NodeId],
        candidates: &mut [NodeId],
        is_ready: impl Fn(NodeId) -> bool,
    ) {
        let missing_count = LOCAL_COPY_COUNT.saturating_sub(holders.len());
        if self.zones.is_empty() || !(1..candidates.len()).contains(&missing_count) {
            return;
        }
        let selected = [holders, &candidates[..missing_count]].concat();
        let others = &mut candidates[missing_count - 1..];
        let is_needed = |node: &NodeId| self.needs_copy_on(&selected, *node, is_ready(*node));
        if let Some(index) = others.iter().position(is_needed) {
            others[..=index].rotate_right(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_three_candidates_span_two_zones() {
        // The nodes 1 to 3 are in zone a. The voters, the ready nodes, and the expected order.
        let cases: [(_, [u32; 5], &[u32], [u32; 6]); 4] = [
            ("learner in zone a", [1, 2, 4, 5, 6], &[4, 5], [1, 2, 4, 3, 5, 6]),
            ("no node is ready", [1, 2, 4, 5, 6], &[], [1, 2, 4, 3, 5, 6]),
            ("majority in zone a", [1, 2, 3, 4, 5], &[5], [1, 2, 5, 3, 4, 6]),
            ("only that majority is ready", [1, 2, 3, 4, 5], &[1, 2, 3], [1, 2, 3, 4, 5, 6]),
        ];
        for (case_name, voters, ready, expected) in cases {
            let membership = Membership { voters: voters.map(NodeId).into(), ..Default::default() };
            let zones = (1..).map(NodeId).zip("aaabbc".chars().map(String::from));
            let zones = HolderZones::from_iter(zones).limit_zones(&membership, |_| false);
            let mut candidates = [1, 2, 3, 4, 5, 6].map(NodeId);
            zones.spread_candidates(&[], &mut candidates, |node| ready.contains(&node.0));
            assert_eq!(candidates, expected.map(NodeId), "case: {case_name}");
        }
    }
}
