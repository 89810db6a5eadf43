//! The attributes by which a node notices that its data directory is a copy.

use tiermem_proto::codec;
use xxhash_rust::xxh3::xxh3_64;

/// What distinguishes a data directory from its copies.
#[derive(Clone, Debug, Default)]
pub struct DirectoryIdentity {
    /// File system attributes that no restart changes and no file copy preserves.
    pub attributes: Vec<u8>,
    /// The file times do not show that a node wrote the files here. It decides for a directory of
    /// format 3, whose attributes have never been recorded.
    pub may_be_copy: bool,
    /// These are not the files with which the node was last a member at its registered address.
    pub has_copied_files: bool,
    /// The directory had no peer addresses when the process started. A node first stores them when
    /// its map has its own address.
    pub is_unregistered: bool,
    /// The endpoint from which an operator has moved the node, as `--moved-from` states it.
    pub moved_from: Option<String>,
}

impl DirectoryIdentity {
    /// The hash includes `peer_address`, because a block-level copy has the attributes of its source.
    pub fn compute_hash(&self, peer_address: &str) -> u64 {
        xxh3_64(&codec::encode(&(&self.attributes, peer_address)))
    }
}
