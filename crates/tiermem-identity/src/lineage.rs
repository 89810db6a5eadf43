//! Decides whether two nodes with one cluster ID belong to diverged histories.
//!
//! A cluster draws a new history ID when it recognizes itself as a copy. A node in an earlier
//! history is either a lagging member of that copy, or a member of the original, whose Raft logs
//! have other entries at the same indexes. See `journal/design/archive-ownership.md`.

use serde::{Deserialize, Serialize};

/// The histories that lead to a cluster map. The history of a new cluster has the ID 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Lineage {
    /// The position of the map.
    pub position: HistoryPosition,
    /// The positions at which the earlier histories were copied, indexed by generation.
    ancestors: Vec<HistoryPosition>,
}

/// A point in one history of a cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPosition {
    /// The number of earlier histories.
    pub generation: u32,
    id: u64,
    /// The number of archive claims that this history has drawn.
    claim_count: u64,
}

/// What a node tells its peers about its history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHistory {
    /// The position of its cluster map.
    pub position: HistoryPosition,
    /// The fingerprint of its directory and address, if it has been a member of a running cluster
    /// with them. It is `None` for a copied or moved directory that has not run yet.
    pub confirmed_fingerprint: Option<u64>,
    /// Its directory has run in this history before the current boot.
    pub is_resumed: bool,
    /// The fingerprint that its map has for the other node, if that is a control replica.
    pub peer_fingerprint: Option<u64>,
    /// The starts of the whole cluster that it knows.
    pub starts: crate::StartReport,
}

impl Lineage {
    pub(crate) fn start_history(&mut self, id: u64) {
        self.ancestors.push(self.position);
        let generation = self.position.generation + 1;
        self.position = HistoryPosition { generation, id, claim_count: 0 };
    }

    pub(crate) fn count_claim(&mut self) {
        self.position.claim_count += 1;
    }

    /// The IDs of the histories after the first one, oldest first.
    pub fn iterate_copy_ids(&self) -> impl DoubleEndedIterator<Item = u64> {
        let positions = self.ancestors.iter().chain([&self.position]);
        positions.filter(|position| position.generation > 0).map(|position| position.id)
    }

    /// The last position of this lineage in the history of `other`, if it includes that history.
    pub fn find_history(&self, other: HistoryPosition) -> Option<HistoryPosition> {
        let position = self.ancestors.get(other.generation as usize).unwrap_or(&self.position);
        ((position.generation, position.id) == (other.generation, other.id)).then_some(*position)
    }

    /// Whether the node `own`, which has this lineage, must refuse the messages of `peer`.
    pub fn has_diverged(&self, own: NodeHistory, peer: NodeHistory) -> bool {
        if peer.position.generation > own.position.generation {
            return is_in_original(own, peer);
        }
        let Some(common) = self.find_history(peer.position) else { return true };
        let has_original_advanced =
            own.is_resumed && peer.position.claim_count > common.claim_count;
        peer.position.generation < own.position.generation
            && (has_original_advanced || is_in_original(peer, own))
    }
}

/// Whether `older` belongs to the original of `newer`: its directory is unchanged, and either that
/// of `newer` has been restored beside it, or a copy of `older` has run in the history of `newer`.
fn is_in_original(older: NodeHistory, newer: NodeHistory) -> bool {
    older.confirmed_fingerprint.is_some_and(|confirmed| {
        newer.confirmed_fingerprint.is_none()
            || newer.peer_fingerprint.is_some_and(|recorded| recorded != confirmed)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn has_diverged_returns_expected_decision() {
        let original = Lineage::default();
        let [mut copy, mut sibling] = [(); 2].map(|()| original.clone());
        let mut ownership = crate::ArchiveOwnership::default();
        ownership.apply(crate::OwnershipCommand::ReplaceClaim(1));
        let advanced = ownership.lineage;
        assert_eq!(advanced.position.claim_count, 1);
        copy.start_history(7);
        sibling.start_history(8);
        let mut later_copy = advanced.clone();
        later_copy.start_history(9);
        later_copy.start_history(10);
        let (first, second) = (Some(1), Some(2));
        let cases = [
            ("same history", (&copy, None), (&copy, first), second, false),
            ("lagging node of the copy", (&copy, first), (&original, None), second, false),
            ("lagging node meets the copy", (&original, None), (&copy, first), None, false),
            ("unmoved member meets the copy", (&original, second), (&copy, first), None, false),
            ("old backup", (&later_copy, first), (&original, None), second, false),
            ("unmoved member", (&copy, first), (&original, second), second, false),
            ("unmoved member that was down", (&copy, first), (&original, second), None, false),
            ("drilled node in the original", (&copy, None), (&original, second), None, true),
            ("original with a drilled node", (&original, second), (&copy, None), None, true),
            ("drill at the original paths", (&copy, first), (&original, first), second, true),
            ("backup of the later original", (&copy, first), (&advanced, None), None, true),
            ("two drills", (&copy, first), (&sibling, None), None, true),
        ];
        let describe_node =
            |(lineage, confirmed_fingerprint): (&Lineage, _), peer_fingerprint| NodeHistory {
                position: lineage.position,
                confirmed_fingerprint,
                is_resumed: true,
                peer_fingerprint,
                starts: Default::default(),
            };
        for (case_name, own, peer, recorded, expected) in cases {
            let actual =
                own.0.has_diverged(describe_node(own, recorded), describe_node(peer, None));
            assert_eq!(actual, expected, "case: {case_name}");
        }
        let leftover = describe_node((&copy, first), second);
        assert!(original.has_diverged(describe_node((&original, first), None), leftover));
    }
}
