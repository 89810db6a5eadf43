//! An accepted loss between the two phases of `declare-lost`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::{CommitFloors, NodeId, ShardId};

/// What a node stores of an accepted loss whose outcome it does not know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparedLoss {
    /// Random for each attempt of the command.
    pub request_id: u64,
    /// The only node that may commit the loss.
    pub coordinator: NodeId,
    /// The nodes, including `coordinator`, that must all prepare the loss before that.
    pub participants: BTreeSet<NodeId>,
    /// The nodes that the command declares lost.
    pub lost_names: BTreeSet<String>,
    /// The groups that the loss resumes, each with its previous resume term.
    pub previous_terms: BTreeMap<ShardId, u64>,
}

impl PreparedLoss {
    /// Whether `floors` have this loss, or another one in its place, for each of its groups.
    pub fn is_superseded(&self, floors: &CommitFloors) -> bool {
        self.previous_terms.iter().all(|(id, term)| floors.get_floor(*id).get_resume_term() > *term)
    }

    /// Whether the node `node_name` must drop the Raft messages of `shard`.
    pub fn suspends_replica(&self, node_name: &str, shard: ShardId) -> bool {
        self.previous_terms.contains_key(&shard) || self.lost_names.contains(node_name)
    }
}
