//! Reads a cluster map of format 3, which has no extension, from the middle of a record.

use std::collections::BTreeMap;

use tiermem_proto::codec::{self, DecodeError};
use tiermem_proto::{AgingClock, BootId, NodeId, ShardId};

use crate::{AccessTable, ClusterMap, EntryVersions, NodeRecord, ShardAssignment, SplitRequest};

/// The fields of [`ClusterMap`] before its extension.
type Format3Fields = (
    BootId,
    u64,
    BTreeMap<NodeId, NodeRecord>,
    BTreeMap<ShardId, ShardAssignment>,
    BTreeMap<ShardId, SplitRequest>,
    f64,
    AgingClock,
    f64,
    AccessTable,
    EntryVersions,
);

impl ClusterMap {
    /// Decodes the map of format 3 at the start of `bytes`, and returns the bytes that follow it.
    pub fn decode_format_3_prefix(bytes: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let (_, remainder) = codec::decode_prefix::<Format3Fields>(bytes)?;
        Ok((codec::decode(&bytes[..bytes.len() - remainder.len()])?, remainder))
    }
}
