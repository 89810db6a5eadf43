//! The replicated state that consensus itself owns, and the entries that change it.

use std::collections::BTreeSet;
use std::sync::Arc;

use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};
use tiermem_proto::{BootId, LogPosition, Member, Membership, NodeId};

/// The position of a state machine in the log. The driver stores it with the state machine's rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppliedState {
    /// The last applied entry; 0 for an empty replica.
    pub index: u64,
    /// The term of that entry.
    pub term: u64,
    /// The members as of that entry.
    pub membership: Arc<Membership>,
}

impl AppliedState {
    /// The first state of a group. It stands for the `Rejoin` entries of the founding boots.
    pub fn create_initial(founders: impl IntoIterator<Item = (NodeId, BootId)>) -> Self {
        let mut membership =
            Membership { configuration_index: 1, configuration_term: 1, ..Membership::default() };
        for (node, boot) in founders {
            membership.voters.insert(node);
            membership.members.insert(node, Member { boot: Some(boot), index: 1 });
        }
        Self { index: 1, term: 1, membership: Arc::new(membership) }
    }

    /// The last applied entry.
    pub fn get_position(&self) -> LogPosition {
        LogPosition { term: self.term, index: self.index }
    }

    pub(crate) fn to_conf_state(&self) -> ConfState {
        let convert = |nodes: &BTreeSet<NodeId>| nodes.iter().map(|node| node.0.into()).collect();
        ConfState {
            voters: convert(&self.membership.voters),
            voters_outgoing: convert(&self.membership.outgoing_voters),
            learners: convert(&self.membership.learners().collect()),
            ..ConfState::default()
        }
    }

    /// Applies a `Rejoin` entry at `index`. A delayed request of an earlier boot cannot have
    /// observed the entry of a later boot, so it never replaces that entry.
    pub(crate) fn apply_rejoin(&mut self, index: u64, rejoin: Rejoin) {
        let Rejoin { node, boot, observed_index } = rejoin;
        let Some(member) = self.membership.members.get(&node) else { return };
        if member.boot != Some(boot) && member.index <= observed_index {
            let member = Member { boot: Some(boot), index };
            Arc::make_mut(&mut self.membership).members.insert(node, member);
        }
    }

    /// Adopts the configuration that the entry at `index` produced.
    pub(crate) fn apply_configuration(&mut self, index: u64, configuration: &ConfState) {
        let convert =
            |ids: &[u64]| ids.iter().map(|id| NodeId(*id as u32)).collect::<BTreeSet<_>>();
        let membership = Arc::make_mut(&mut self.membership);
        (membership.configuration_index, membership.configuration_term) = (index, self.term);
        membership.voters = convert(&configuration.voters);
        membership.outgoing_voters = convert(&configuration.voters_outgoing);
        let mut nodes = convert(&configuration.learners);
        nodes.extend(membership.voters.union(&membership.outgoing_voters));
        membership.members.retain(|node, _| nodes.contains(node));
        for node in nodes {
            membership.members.entry(node).or_insert(Member { boot: None, index });
        }
    }
}

/// A committed configuration entry in which a node is no member. The default one vetoes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tombstone {
    /// The log index of the entry.
    pub index: u64,
    /// The term of the entry.
    pub term: u64,
}

impl Tombstone {
    /// The entry.
    pub fn get_position(self) -> LogPosition {
        LogPosition { term: self.term, index: self.index }
    }

    /// The tombstone of a node that is not in `membership`.
    pub fn from_membership(membership: &Membership) -> Self {
        Self { index: membership.configuration_index, term: membership.configuration_term }
    }
}

/// The `context` of an entry that makes a boot of `node` active. A command has no context.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Rejoin {
    pub node: NodeId,
    pub boot: BootId,
    /// The applied index of the replica when it asked.
    pub observed_index: u64,
}
