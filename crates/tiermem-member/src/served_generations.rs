//! Remembers across restarts in which histories of the cluster a directory has served clients, so that a
//! client that has missed a move can still follow it.

use std::collections::BTreeMap;
use std::sync::Once;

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
    /// Both values, by hashes that no copy of the files has.
    row: BTreeMap<u64, u32>,
    row_write: Once,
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
        let create_entry = |(address, is_valid): (&str, bool)| {
            let hash = identity.compute_hash(address);
            is_valid.then(|| (hash, stored.get(&hash).map_or(generation, |g| generation.min(*g))))
        };
        let entries = [("", has_original_files), (peer_address, is_unchanged)].map(create_entry);
        let [with_files, with_address] = entries.map(|entry| entry.map(|(_, value)| value));
        let row = entries.into_iter().flatten().collect();
        Ok(Self { with_files, with_address, row, row_write: Once::new() })
    }

    /// Needs cluster version 5. Only the first call has an effect.
    pub fn write_row(&self, index: &dyn Index) {
        self.row_write
            .call_once(|| index.write(vec![encode_row(SERVED_GENERATIONS_KEY, &self.row)]));
    }
}
