//! Moves the members of a group toward the desired voters, one entry at a time.

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use serde::{Deserialize, Serialize};
use tiermem_proto::{Core, Membership, NodeId};

/// The `context` of a configuration entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    EnterJoint {
        promoted: NodeId,
        removed: NodeId,
    },
    LeaveJoint,
    /// Starts or ends a core.
    SetCore(Option<Core>),
}

impl Change {
    /// The change as raft-rs sees it in `membership`.
    pub fn to_raft(self, membership: &Membership) -> ConfChangeV2 {
        use ConfChangeTransition::{Auto, Explicit};
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let (transition, changes) = match self {
            Self::AddLearner(node) => (Auto, vec![(AddLearnerNode, node)]),
            Self::RemoveLearner(node) => (Auto, vec![(RemoveNode, node)]),
            Self::EnterJoint { promoted, removed } => {
                (Explicit, vec![(AddNode, promoted), (RemoveNode, removed)])
            }
            Self::LeaveJoint => (Auto, vec![]),
            // raft-rs only orders this entry among the other changes, and never applies it. In a joint
            // configuration, it drops each entry that does not look like `LeaveJoint`.
            Self::SetCore(_) if !membership.outgoing_voters.is_empty() => (Auto, vec![]),
            Self::SetCore(_) => (Auto, vec![(RemoveNode, NodeId(raft::INVALID_ID as u32))]),
        };
        let changes = changes.into_iter().map(|(change_type, node)| ConfChangeSingle {
            change_type,
            node_id: node.0.into(),
            ..ConfChangeSingle::default()
        });
        ConfChangeV2 { transition, changes: changes.collect(), ..ConfChangeV2::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Propose(Change),
    TransferLeadership(NodeId),
}

/// Plans the next step of `leader`. The first of `desired` is the preferred leader. `is_ready`
/// tells whether another member is active, responsive and caught up.
pub(crate) fn plan_step(
    membership: &Membership,
    desired: &[NodeId],
    leader: NodeId,
    is_ready: impl Fn(NodeId) -> bool,
    count_zone_excess: impl Fn(&[NodeId]) -> usize,
) -> Option<Step> {
    let is_successor = |node: &NodeId| membership.voters.contains(node) && is_ready(*node);
    let transfer_leadership = || {
        let mut candidates = desired.iter().chain(&membership.voters).copied();
        candidates.find(is_successor).map(Step::TransferLeadership)
    };
    if !membership.outgoing_voters.is_empty() {
        return match membership.voters.contains(&leader) {
            true => Some(Step::Propose(Change::LeaveJoint)),
            false => transfer_leadership(),
        };
    }
    if let Some(learner) = membership.learners().find(|node| !desired.contains(node)) {
        return Some(Step::Propose(Change::RemoveLearner(learner)));
    }
    if let Some(node) = desired.iter().find(|node| !membership.members.contains_key(node)) {
        return Some(Step::Propose(Change::AddLearner(*node)));
    }
    // Without a desired successor among the voters, the leader promotes one first.
    if !desired.contains(&leader)
        && let Some(successor) = desired.iter().copied().find(is_successor)
    {
        return Some(Step::TransferLeadership(successor));
    }
    let has_rejoined = |node: &NodeId| membership.members[node].boot.is_some();
    let promoted = membership.learners().filter(has_rejoined).find(|node| is_ready(*node));
    let removable =
        membership.voters.iter().copied().filter(|node| *node != leader && !desired.contains(node));
    // With several swaps pending, the wrong pair would put a majority of the voters in one zone.
    // Among the safe pairs, an unresponsive voter leaves first, to keep the most working voters.
    let rank_removal = |removed: &NodeId| {
        let mut voters = Vec::from_iter(membership.voters.iter().copied());
        let allowed_excess = count_zone_excess(&voters).max(count_zone_excess(desired));
        voters.retain(|node| node != removed);
        voters.extend(promoted);
        (count_zone_excess(&voters).saturating_sub(allowed_excess), is_ready(*removed))
    };
    if let Some(promoted) = promoted
        && let Some(removed) = removable.min_by_key(rank_removal)
    {
        return Some(Step::Propose(Change::EnterJoint { promoted, removed }));
    }
    desired.first().copied().filter(is_successor).map(Step::TransferLeadership)
}

#[cfg(test)]
mod tests {
    use tiermem_proto::{BootId, Member};

    use super::*;

    /// The tens digit of an ID is the zone of the node.
    fn count_zone_excess(voters: &[NodeId]) -> usize {
        let count_voters = |zone| voters.iter().filter(|node| node.0 / 10 == zone).count();
        (1..=3).map(|zone| count_voters(zone).saturating_sub(2)).sum()
    }

    #[test]
    fn swap_puts_no_third_voter_in_a_zone() {
        let (voters, desired) =
            ([31, 11, 12, 21, 22].map(NodeId), [31, 11, 13, 21, 23].map(NodeId));
        let member = Member { boot: Some(BootId([1; 16])), index: 0 };
        let members = voters.iter().chain(&desired).map(|node| (*node, member)).collect();
        let membership = Membership { voters: voters.into(), members, ..Membership::default() };
        let cases: [(_, &[u32], _); 3] = [
            ("all are ready", &[], [13, 12]),
            ("the second learner is ready first", &[13], [23, 22]),
            ("a voter of another zone is unresponsive", &[22], [13, 12]),
        ];
        for (case_name, unready, expected) in cases {
            let is_ready = |node: NodeId| !unready.contains(&node.0);
            let step = plan_step(&membership, &desired, desired[0], is_ready, count_zone_excess);
            let [promoted, removed] = expected.map(NodeId);
            let expected = Step::Propose(Change::EnterJoint { promoted, removed });
            assert_eq!(step, Some(expected), "case: {case_name}");
        }
    }
}
