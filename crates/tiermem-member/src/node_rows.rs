//! The rows of the index that belong to the node, and to no state machine. Their keys start with 0.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tiermem_proto::{ShardId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

/// The segments that a boot searches for attached entries and their payloads.
pub const PIN_CHECKPOINT_KEY: &[u8] = b"\0a";
/// The plan and the progress of a restore, until the node becomes a member.
pub const RESTORE_KEY: &[u8] = b"\0b";
/// The identity of the node and the cluster map.
pub const CLUSTER_KEY: &[u8] = b"\0c";
/// When the last complete erasure pass began.
pub const ERASURE_TIME_KEY: &[u8] = b"\0e";
/// The fingerprint with which the node was last a member of a running cluster.
pub(crate) const FINGERPRINT_KEY: &[u8] = b"\0f";
/// The first state of the cluster, on the nodes that `init` has named.
pub const GENESIS_KEY: &[u8] = b"\0g";
/// The first generations of the cluster in which the directory has served.
pub(crate) const SERVED_GENERATIONS_KEY: &[u8] = b"\0h";
/// The starts that each peer has stored, which only a build of cluster version 5 records. This build
/// deletes the row, so that such a build finds no outdated one after a rollback.
pub(crate) const PEER_STARTS_KEY: &[u8] = b"\0p";
/// With a shard ID: the keyspaces and the applied position of its replica.
pub const REPLICA_PREFIX: &[u8] = b"\0r";
/// With a shard ID: the progress of its pack scrub.
pub const PACK_SCRUB_PREFIX: &[u8] = b"\0s";
/// With an encoded segment ID: the Unix time by which the scrub must read it.
pub const SEGMENT_SCRUB_PREFIX: &[u8] = b"\0t";
// The keys `\0u` and `\0y` are reserved, because earlier builds write them.

/// The key of the row of `shard` under `prefix`.
pub fn encode_shard_key(prefix: &[u8], shard: ShardId) -> Vec<u8> {
    [prefix, &shard.0.to_be_bytes()].concat()
}

/// Decodes the row at `key`, if there is one.
pub fn load_row<T: DeserializeOwned>(index: &dyn IndexRead, key: &[u8]) -> Result<Option<T>> {
    Ok(index.get(key)?.map(|value| codec::decode(&value)).transpose()?)
}

/// Returns the element of a `WriteBatch` that sets `key` to `value`.
pub fn encode_row(key: &[u8], value: &impl Serialize) -> (Bytes, Option<Bytes>) {
    (Bytes::copy_from_slice(key), Some(codec::encode(value).into()))
}
