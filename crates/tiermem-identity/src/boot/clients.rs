//! The identity of the cluster that a node shows to clients.
//!
//! A directory remembers across restarts in which histories of the cluster it has served, so that a client
//! that has missed a move can still follow it.

use std::collections::BTreeMap;

use tiermem_proto::api::routing::Identity;

use super::{BootIdentity, StoredIdentity};
use crate::{ArchiveOwnership, DirectoryIdentity};

/// The first generations in which the node was a member with what it has in this boot.
#[derive(Debug)]
pub(super) struct ServedGenerations {
    /// With these files at any address; `None` if they have been copied since the last boot.
    with_files: Option<u32>,
    /// With these files at this address; `None` if either has changed since the last boot.
    with_address: Option<u32>,
    /// The keys of both values in the row, which no copy of the files has.
    hashes: [u64; 2],
    written_row: Option<BTreeMap<u64, u32>>,
}

impl ServedGenerations {
    /// `is_unchanged` covers the files and `peer_address`.
    pub fn new(
        directory: &DirectoryIdentity,
        peer_address: &str,
        stored: &StoredIdentity,
        is_unchanged: bool,
    ) -> Self {
        let registered_fingerprint =
            stored.registration.map(|own| directory.compute_hash(own.peer_address));
        let has_original_files = !directory.has_copied_files
            && (stored.fingerprint.is_none() || stored.fingerprint == registered_fingerprint);
        let generation = stored.ownership.lineage.position.generation;
        let hashes = ["", peer_address].map(|address| directory.compute_hash(address));
        let [with_files, with_address] = hashes.map(|hash| {
            stored.generations_row.get(&hash).map_or(generation, |first| generation.min(*first))
        });
        Self {
            with_files: has_original_files.then_some(with_files),
            with_address: is_unchanged.then_some(with_address),
            hashes,
            written_row: None,
        }
    }

    /// Returns the row if it has changed. New files and a new address count from the
    /// `first_served_generation` of this boot.
    pub fn update_row(
        &mut self,
        first_served_generation: Option<u32>,
    ) -> Option<BTreeMap<u64, u32>> {
        let entries = self.hashes.into_iter().zip([self.with_files, self.with_address]);
        let row = BTreeMap::from_iter(
            entries.filter_map(|(hash, first)| Some((hash, first.or(first_served_generation)?))),
        );
        (self.written_row.as_ref() != Some(&row)).then(|| self.written_row.insert(row).clone())
    }
}

impl BootIdentity {
    /// `ids` has the identity of the cluster in each generation, oldest first. A node that does not know
    /// yet whether it runs in a copy has a provisional ID, so it neither routes nor forwards the clients
    /// of the original.
    pub fn describe_to_client(&self, ownership: &ArchiveOwnership, mut ids: Vec<u64>) -> Identity {
        let initial_index = self.initial_generation as usize;
        let provisional_id = !ids[initial_index];
        // The caller may have read its map before this boot adopted the one in which it serves.
        let generation = self.first_served_generation.filter(|first| (*first as usize) < ids.len());
        let Some(generation) = generation else {
            return Identity { id: provisional_id, may_be_copy: true, ..Identity::default() };
        };
        let served = &self.served_generations;
        let resumed_ids = served
            .with_files
            .map_or(Vec::new(), |first| ids[first as usize..=initial_index].to_vec());
        let id = ids.pop().expect("a map has a history");
        ids.splice(..served.with_address.unwrap_or(generation) as usize, [provisional_id]);
        Identity { id, may_be_copy: ownership.is_copy, previous_ids: ids, resumed_ids }
    }
}
