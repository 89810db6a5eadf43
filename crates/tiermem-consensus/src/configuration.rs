//! Moves the members of a group toward the desired voters, one entry at a time.

use raft::eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2};
use serde::{Deserialize, Serialize};
use tiermem_proto::{Membership, NodeId};

/// The `context` of a configuration entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    EnterJoint { promoted: NodeId, removed: NodeId },
    LeaveJoint,
}

impl Change {
    pub fn to_raft(self) -> ConfChangeV2 {
        use ConfChangeTransition::{Auto, Explicit};
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let (transition, changes) = match self {
            Self::AddLearner(node) => (Auto, vec![(AddLearnerNode, node)]),
            Self::RemoveLearner(node) => (Auto, vec![(RemoveNode, node)]),
            Self::EnterJoint { promoted, removed } => {
                (Explicit, vec![(AddNode, promoted), (RemoveNode, removed)])
            }
            Self::LeaveJoint => (Auto, vec![]),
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
    if !desired.contains(&leader) {
        return transfer_leadership();
    }
    let has_rejoined = |node: &NodeId| membership.members[node].boot.is_some();
    let promoted = membership.learners().filter(has_rejoined).find(|node| is_ready(*node));
    // An unresponsive voter leaves first, so that each step keeps the most working voters.
    let removable = membership.voters.iter().copied().filter(|node| !desired.contains(node));
    if let (Some(promoted), Some(removed)) =
        (promoted, removable.min_by_key(|node| is_ready(*node)))
    {
        return Some(Step::Propose(Change::EnterJoint { promoted, removed }));
    }
    desired.first().copied().filter(is_successor).map(Step::TransferLeadership)
}
