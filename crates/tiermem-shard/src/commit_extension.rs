//! The fields that a commit has gained since format 3.

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::is_default;
use tiermem_proto::digest::ContentDigest;

/// Stored in an [`Extension`](tiermem_proto::codec::Extension). The default of each field must
/// mean the behavior of format 3.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CommitExtension {
    /// Whether a put has the name of a tag. In format 3, such a name had no meaning.
    #[serde(rename = "T", skip_serializing_if = "is_default")]
    pub has_tags: bool,
    /// The checks before the commit.
    #[serde(rename = "g", skip_serializing_if = "is_default")]
    pub guard: WriteGuard,
    /// The bytes of each payload without locations, in the order of the operations.
    #[serde(rename = "i", skip_serializing_if = "is_default")]
    pub inline_data: Vec<bytes::Bytes>,
    /// An earlier load of the group is no access to the payloads. It needs cluster version 5.
    #[serde(rename = "m", skip_serializing_if = "is_default")]
    pub is_import: bool,
}

/// What apply checks before it executes a write of a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct WriteGuard {
    /// Must equal the digest in a stored result of the request ID. Format 3 wrote none.
    #[serde(rename = "d")]
    pub digest: Option<ContentDigest>,
    /// A version of the cluster map in which the tenant existed. It must not have been deleted since.
    #[serde(rename = "v")]
    pub map_version: u64,
    /// The version that the group of a change of overrides must have.
    #[serde(rename = "g", skip_serializing_if = "is_default")]
    pub group_version: Option<u64>,
    /// For a client's change of the TTL of a namespace, the ID of the restore that created the cluster.
    #[serde(rename = "r", skip_serializing_if = "is_default")]
    pub restore_id: Option<u64>,
}
