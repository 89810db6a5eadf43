//! The `[split]` section.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

/// When the leader of a shard splits it. Lower limits spread data and load sooner, and cost more
/// Raft groups. See `journal/design/splits.md`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SplitConfig {
    /// Whether shards split by size and by load.
    pub automatic: bool,
    /// The payload bytes of a shard, in all tiers, each payload counted once.
    #[serde(serialize_with = "crate::file::serialize_size")]
    pub size: ByteSize,
    /// The groups of a shard.
    pub group_count: u64,
    /// The groups of one namespace in a shard, until that namespace has a shard for each node.
    pub spread_group_count: u64,
    /// The client requests of a shard in each second.
    pub request_rate: f64,
    /// For how long a shard must exceed `request_rate`.
    #[serde(with = "humantime_serde")]
    pub busy_duration: Duration,
}

impl Default for SplitConfig {
    fn default() -> Self {
        Self {
            automatic: true,
            size: ByteSize::gib(256),
            group_count: 500_000,
            spread_group_count: 1000,
            request_rate: 10_000.0,
            busy_duration: Duration::from_secs(10),
        }
    }
}
