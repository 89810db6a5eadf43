//! Records whether the data directory has run as a member since it was last copied or moved.
//! `Lineage::has_diverged` needs that to distinguish an original from a lagging node of its copy.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{LazyLock, Once};

use bytes::Bytes;
use tiermem_control::{ArchiveOwnership, ClusterMap, NodeHistory};
use tiermem_proto::NodeId;
use tiermem_storage::Result;
use tiermem_storage::index::{Index, IndexRead};

use crate::directory_identity::DirectoryIdentity;
use crate::node_rows::{FINGERPRINT_KEY, encode_row, load_row};
use crate::view::ClusterRecord;

/// The ownership state of `map`, or the default if it has none yet.
pub fn get_ownership(map: &ClusterMap) -> &ArchiveOwnership {
    static DEFAULT: LazyLock<ArchiveOwnership> = LazyLock::new(ArchiveOwnership::default);
    map.extension.ownership.as_deref().unwrap_or(&DEFAULT)
}

/// The fingerprint of the data directory, and whether a running cluster has confirmed it.
pub struct DirectoryHistory {
    fingerprint: u64,
    is_confirmed: AtomicBool,
    row_write: Once,
    /// The generation of the map at the start of this boot, unless the directory was new.
    stored_generation: Option<u32>,
}

impl DirectoryHistory {
    pub(crate) fn load(
        index: &dyn IndexRead,
        record: &ClusterRecord,
        identity: &DirectoryIdentity,
        peer_address: &str,
    ) -> Result<Self> {
        let fingerprint = identity.compute_hash(peer_address);
        let stored: Option<u64> = load_row(index, FINGERPRINT_KEY)?;
        // A directory of format 3 has no stored fingerprint.
        let registered = record.map.nodes.get(&record.node_id);
        let is_original = !identity.may_be_copy
            && registered.is_some_and(|node| node.info.peer_address == peer_address);
        let generation = get_ownership(&record.map).lineage.position.generation;
        Ok(Self {
            fingerprint,
            row_write: Once::new(),
            is_confirmed: stored.map_or(is_original, |stored| stored == fingerprint).into(),
            stored_generation: stored.map(|_| generation),
        })
    }

    /// The history of this node, whose current map is `map`, for a comparison with `peer`.
    pub fn describe_node(&self, map: &ClusterMap, peer: NodeId) -> NodeHistory {
        let position = get_ownership(map).lineage.position;
        let is_confirmed = self.is_confirmed.load(Ordering::Relaxed);
        NodeHistory {
            position,
            confirmed_fingerprint: is_confirmed.then_some(self.fingerprint),
            peer_fingerprint: get_ownership(map).fingerprints.get(&peer).copied(),
            is_resumed: self.stored_generation == Some(position.generation),
        }
    }

    pub(crate) fn to_row(&self) -> (Bytes, Option<Bytes>) {
        encode_row(FINGERPRINT_KEY, &self.fingerprint)
    }

    /// Records that this node has the map of a leader that knows whether the cluster is a copy.
    pub fn confirm_fingerprint(&self, index: &dyn Index) {
        self.is_confirmed.store(true, Ordering::Relaxed);
        self.row_write.call_once(|| index.write(vec![self.to_row()]));
    }

    /// Whether [`Self::confirm_fingerprint`] has written its row in this boot.
    pub fn has_written_row(&self) -> bool {
        self.row_write.is_completed()
    }
}
