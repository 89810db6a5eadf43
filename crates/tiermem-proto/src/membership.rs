//! The replicated membership of a Raft group.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{BootId, NodeId};

/// The number of voters of every Raft group.
pub const VOTER_COUNT: usize = 5;

/// No node has an ID with this bit, because IDs count the nodes that have joined.
const JOINT_CORE_FLAG: u32 = 1 << 31;

/// The rejoin state of one voter or learner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The boot of its latest applied `Rejoin` entry.
    pub boot: Option<BootId>,
    /// The log index of that entry, or of the entry that added the member.
    pub index: u64,
}

/// The three voters that have stayed active while the other two were absent, in ascending order.
pub type Core = [NodeId; CORE_SIZE];
const CORE_SIZE: usize = 3;

/// The members of a Raft group as of one applied index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "EncodedMembership")]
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
    /// The voters of which each quorum needs two.
    pub core: Option<Core>,
}

/// The released encoding of [`Membership`], which other encodings embed, so it cannot grow. A core is
/// stored as `outgoing_voters`. That is unambiguous, because a real outgoing half has a removed voter.
/// In a joint configuration, the core is added to that half, with `JOINT_CORE_FLAG` in its IDs.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Membership")]
struct EncodedMembership<'a> {
    configuration_index: u64,
    configuration_term: u64,
    voters: Cow<'a, BTreeSet<NodeId>>,
    outgoing_voters: Cow<'a, BTreeSet<NodeId>>,
    members: Cow<'a, BTreeMap<NodeId, Member>>,
}

impl Serialize for Membership {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut outgoing_voters = Cow::Borrowed(&self.outgoing_voters);
        if let Some(core) = self.core {
            let flag = if self.outgoing_voters.is_empty() { 0 } else { JOINT_CORE_FLAG };
            outgoing_voters.to_mut().extend(core.map(|node| NodeId(node.0 | flag)));
        }
        let encoded = EncodedMembership {
            configuration_index: self.configuration_index,
            configuration_term: self.configuration_term,
            voters: Cow::Borrowed(&self.voters),
            outgoing_voters,
            members: Cow::Borrowed(&self.members),
        };
        encoded.serialize(serializer)
    }
}

impl From<EncodedMembership<'_>> for Membership {
    fn from(encoded: EncodedMembership<'_>) -> Self {
        let (voters, mut half) =
            (encoded.voters.into_owned(), encoded.outgoing_voters.into_owned());
        let core = match half.len() == CORE_SIZE && half.is_subset(&voters) {
            true => std::mem::take(&mut half),
            false => half.split_off(&NodeId(JOINT_CORE_FLAG)),
        };
        let core = Vec::from_iter(core.iter().map(|node| NodeId(node.0 & !JOINT_CORE_FLAG)));
        Self {
            configuration_index: encoded.configuration_index,
            configuration_term: encoded.configuration_term,
            voters,
            outgoing_voters: half,
            members: encoded.members.into_owned(),
            core: core.try_into().ok(),
        }
    }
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

    /// The voters, and during joint consensus the outgoing half. An empty replica has neither.
    pub fn list_halves(&self) -> impl Iterator<Item = &BTreeSet<NodeId>> {
        [&self.voters, &self.outgoing_voters].into_iter().filter(|half| !half.is_empty())
    }

    /// The members that do not vote.
    pub fn learners(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.members.keys().copied().filter(|node| !self.is_voter(*node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn encoding_distinguishes_a_core_from_a_joint_configuration() {
        let plain = Membership { voters: (1..=5).map(NodeId).collect(), ..Membership::default() };
        let joint = Membership { outgoing_voters: (2..=6).map(NodeId).collect(), ..plain.clone() };
        let with_core = Membership { core: Some([1, 3, 5].map(NodeId)), ..plain.clone() };
        let joint_with_core = Membership { core: Some([2, 3, 6].map(NodeId)), ..joint.clone() };
        for expected in [plain, joint, with_core, joint_with_core] {
            assert_eq!(codec::decode::<Membership>(&codec::encode(&expected)).unwrap(), expected);
        }
    }
}
