//! An operator's authorization to repair the rows of a shard.

use serde::{Deserialize, Serialize};
use tiermem_proto::ShardId;
use tiermem_proto::codec::version::Feature;

use crate::ClusterMap;

/// It stays in the map, because a replica that was down meets the failing entry later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowRepair {
    /// The shard whose replicas have halted.
    pub shard: ShardId,
    /// The log index of the entry that fails without the repair.
    pub index: u64,
    /// The repair may delete damaged groups.
    pub accept_data_loss: bool,
}

impl ClusterMap {
    /// Records `repair`. Its first authorization selects the rules, because a replica may already have
    /// applied them. A halted shard cannot activate a version, so the version of the map decides.
    pub(crate) fn authorize_repair(&mut self, repair: RowRepair) {
        if self.extension.row_repairs.insert(repair)
            && self.extension.cluster_version.supports(Feature::COMPLETE_ROW_REPAIRS)
        {
            self.extension.complete_row_repairs.insert(repair);
        }
    }
}
