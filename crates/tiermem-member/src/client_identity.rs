//! The identity of the cluster that a node shows to clients, and requires of their calls.

use tiermem_proto::api::routing::Identity;
use tiermem_proto::{Error, Result};

use crate::history::get_ownership;
use crate::member::Member;

impl Member {
    /// A node that does not know yet whether it runs in a copy has a provisional ID, so it neither
    /// routes nor forwards the clients of the original.
    pub fn describe_identity(&self) -> Identity {
        // The decision follows the adoption of the map that has it.
        let (initial_generation, first_served_generation) = self.cluster.history.get_generations();
        let map = self.get_map();
        let mut ids = Vec::from_iter(map.iterate_identities());
        let provisional_id = !ids[initial_generation as usize];
        let Some(generation) = first_served_generation else {
            return Identity { id: provisional_id, may_be_copy: true, ..Identity::default() };
        };
        let served = &self.cluster.history.served_generations;
        let resumed_ids = (served.with_files)
            .map_or(Vec::new(), |first| ids[first as usize..=initial_generation as usize].to_vec());
        let id = ids.pop().expect("a map has a history");
        ids.splice(..served.with_address.unwrap_or(generation) as usize, [provisional_id]);
        Identity { id, may_be_copy: get_ownership(&map).is_copy, previous_ids: ids, resumed_ids }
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
