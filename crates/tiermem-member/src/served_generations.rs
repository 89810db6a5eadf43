//! Remembers across restarts in which histories of the cluster a directory has served clients, so that a
//! client that has missed a move can still follow it.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tiermem_storage::Result;
use tiermem_storage::index::{Index, IndexRead};

use crate::directory_identity::DirectoryIdentity;
use crate::node_rows::{SERVED_GENERATIONS_KEY, encode_row, load_row};

/// The first generations in which the node was a member with what it has in this boot.
pub(crate) struct ServedGenerations {
    /// With these files at any address; `None` if they have been copied since the last boot.
    pub with_files: Option<u32>,
    /// With these files at this address; `None` if either has changed since the last boot.
    pub with_address: Option<u32>,
    /// The keys of both values in the row, which no copy of the files has.
    hashes: [u64; 2],
    written_row: Mutex<Option<BTreeMap<u64, u32>>>,
}

impl ServedGenerations {
    /// `generation` is that of the stored map. `is_unchanged` covers the files and `peer_address`.
    pub fn load(
        index: &dyn IndexRead,
        identity: &DirectoryIdentity,
        peer_address: &str,
        generation: u32,
        has_original_files: bool,
        is_unchanged: bool,
    ) -> Result<Self> {
        let stored: BTreeMap<u64, u32> =
            load_row(index, SERVED_GENERATIONS_KEY)?.unwrap_or_default();
        let hashes = ["", peer_address].map(|address| identity.compute_hash(address));
        let [with_files, with_address] =
            hashes.map(|hash| stored.get(&hash).map_or(generation, |first| generation.min(*first)));
        Ok(Self {
            with_files: has_original_files.then_some(with_files),
            with_address: is_unchanged.then_some(with_address),
            hashes,
            written_row: Mutex::default(),
        })
    }

    /// Needs cluster version 5. New files and a new address count from the `first_served_generation` of
    /// this boot.
    pub fn write_row(&self, index: &dyn Index, first_served_generation: Option<u32>) {
        let entries = self.hashes.into_iter().zip([self.with_files, self.with_address]);
        let row = BTreeMap::from_iter(
            entries.filter_map(|(hash, first)| Some((hash, first.or(first_served_generation)?))),
        );
        let mut written_row = self.written_row.lock();
        if written_row.as_ref() != Some(&row) {
            index.write(vec![encode_row(SERVED_GENERATIONS_KEY, &row)]);
            *written_row = Some(row);
        }
    }
}
