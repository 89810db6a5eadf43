//! The features that need a cluster version, because an older build cannot read what they write.
//!
//! A feature of a shard is checked against the version in its `Shard` row. A feature of the control
//! group or of a node is checked against the version of the cluster map.

use super::version::ClusterVersion;

/// A set of rows, log commands and peer messages. See [`ClusterVersion::supports`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feature(ClusterVersion);

impl Feature {
    /// The cluster version that introduced this feature.
    pub const fn get_first_version(self) -> ClusterVersion {
        self.0
    }

    /// Map: a write that continues in another shard carries the token ID of its caller.
    pub const FORWARDED_WRITE_TOKENS: Self = Self(ClusterVersion::V6);

    /// Node: a seed writes a join marker to the archive before it registers a new node.
    pub const JOIN_MARKERS: Self = Self(ClusterVersion::V6);

    /// Control group: the authorization of a shard repair selects the complete repair rules.
    pub const COMPLETE_ROW_REPAIRS: Self = Self(ClusterVersion::V6);

    /// Shard: the activation deletes the data that cluster version 4 has left without a reference.
    pub const VERSION_4_CLEANUP: Self = Self(ClusterVersion::V6);

    /// Control group: the leader serves the peer call of `archive hold`.
    pub const ARCHIVE_HOLDS: Self = Self(ClusterVersion::V6);

    /// Control group: the map keeps the IDs of all claims of its history.
    pub const RETIRED_CLAIMS: Self = Self(ClusterVersion::V6);

    /// Shard: the bounds and the progress of an erasure pass in the archive are recorded.
    pub const RESUMABLE_ERASURE: Self = Self(ClusterVersion::V6);

    /// Shard: a TTL starts with a log entry that follows its commit.
    pub const TTL_STAMPS: Self = Self(ClusterVersion::V6);
}
