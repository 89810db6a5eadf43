//! The identity of the cluster that a node shows to clients, and requires of their calls.

use tiermem_proto::api::routing::Identity;
use tiermem_proto::{Error, Result};

use crate::history::get_ownership;
use crate::member::Member;

impl Member {
    /// The identity of the cluster in the routing of this node.
    pub fn describe_identity(&self) -> Identity {
        let map = self.get_map();
        let (ownership, ids) = (get_ownership(&map), map.iterate_identities().collect());
        self.cluster.history.query_identity(|identity| identity.describe_to_client(ownership, ids))
    }

    /// Fails with `Unavailable` unless this node is in the cluster that a client calls `expected_id`.
    pub fn check_identity(&self, expected_id: u64) -> Result<()> {
        let Identity { id, may_be_copy, previous_ids, .. } = self.describe_identity();
        if expected_id == id
            || previous_ids.contains(&expected_id)
            || expected_id == 0 && !may_be_copy
        {
            return Ok(());
        }
        Err(Error::unavailable(
            "the node is, or may be, in another copy or restore of the cluster than the client",
        ))
    }
}
