//! The rows of the index that belong to the node, and to no state machine. Their keys start with 0.
//!
//! | Key | Value |
//! |---|---|
//! | `00 'c'` | The identity of the node and the cluster map |
//! | `00 'e'` | When the last complete erasure pass began |
//! | `00 'f'` | The fingerprint with which the node was last a member of a running cluster |
//! | `00 'r' shard` | The keyspaces and the applied position of a replica |
//! | `00 's' shard` | The progress of the pack scrub |
//! | `00 'y'` | The lowest ID of the shards that are younger than this index |

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tiermem_proto::{ShardId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

pub(crate) const CLUSTER_KEY: &[u8] = b"\0c";
pub(crate) const ERASURE_TIME_KEY: &[u8] = b"\0e";
pub(crate) const FINGERPRINT_KEY: &[u8] = b"\0f";
pub(crate) const REPLICA_PREFIX: &[u8] = b"\0r";
pub(crate) const PACK_SCRUB_PREFIX: &[u8] = b"\0s";
pub(crate) const YOUNGER_SHARD_KEY: &[u8] = b"\0y";

pub(crate) fn encode_shard_key(prefix: &[u8], shard: ShardId) -> Vec<u8> {
    [prefix, &shard.0.to_be_bytes()].concat()
}

pub(crate) fn load_row<T: DeserializeOwned>(
    index: &dyn IndexRead,
    key: &[u8],
) -> Result<Option<T>> {
    Ok(index.get(key)?.map(|value| codec::decode(&value)).transpose()?)
}

/// Returns the element of a `WriteBatch` that sets `key` to `value`.
pub(crate) fn encode_row(key: &[u8], value: &impl Serialize) -> (Bytes, Option<Bytes>) {
    (Bytes::copy_from_slice(key), Some(codec::encode(value).into()))
}
