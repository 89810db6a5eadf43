//! An operator's authorization to repair the rows of a shard.

use serde::{Deserialize, Serialize};
use tiermem_proto::ShardId;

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
