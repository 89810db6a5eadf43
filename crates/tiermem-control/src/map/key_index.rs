//! Finds the shard of a key in logarithmic time.

use std::fmt;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tiermem_proto::ShardId;
use tiermem_proto::boundary::compare_with_key;

use super::ClusterMap;

/// The start keys of the data shards in order. It is built on first use, and the clones of a map share
/// it. Whoever adds or removes a shard must replace it with the default.
#[derive(Clone, Default)]
pub(crate) struct KeyIndex(Arc<OnceLock<Vec<(Bytes, ShardId)>>>);

/// It is derived from the shards, so it never makes two maps differ.
impl PartialEq for KeyIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for KeyIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("KeyIndex")
    }
}

impl ClusterMap {
    /// Finds the shard that owns the encoded `key`.
    pub fn find_shard(&self, key: &[u8]) -> ShardId {
        let starts = self.key_index.0.get_or_init(|| {
            let starts = self.data_shards().map(|(id, shard)| (shard.range.start.clone(), id));
            let mut starts = Vec::from_iter(starts);
            starts.sort();
            starts
        });
        let end_index = starts.partition_point(|(start, _)| compare_with_key(start, key).is_le());
        starts[..end_index].last().expect("shards cover all keys").1
    }
}
