//! The replicated membership of a Raft group.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BootId, NodeId};

/// The number of voters of every Raft group.
pub const VOTER_COUNT: usize = 5;

/// The rejoin state of one voter or learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The boot of its latest applied `Rejoin` entry.
    pub boot: Option<BootId>,
    /// The log index of that entry, or of the entry that added the member.
    pub index: u64,
}

/// The members of a Raft group as of one applied index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The log index of the latest configuration change; 0 for an empty replica.
    pub configuration_index: u64,
    /// The term of that entry.
    pub configuration_term: u64,
    /// The voters; during joint consensus, the incoming half.
    pub voters: BTreeSet<NodeId>,
    /// The outgoing half during joint consensus; otherwise empty.
    pub outgoing_voters: BTreeSet<NodeId>,
    /// All voters and learners.
    pub members: BTreeMap<NodeId, Member>,
}

impl Membership {
    /// Whether `node` is a member whose latest `Rejoin` entry names `boot`.
    pub fn has_rejoined(&self, node: NodeId, boot: BootId) -> bool {
        self.members.get(&node).is_some_and(|member| member.boot == Some(boot))
    }

    /// Whether `node` votes in either half.
    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node) || self.outgoing_voters.contains(&node)
    }

    /// The members that do not vote.
    pub fn learners(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.keys().copied().filter(|node| !self.is_voter(*node))
    }
}
