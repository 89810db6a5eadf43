//! Prepares the search fields of a commit.

use bytes::Bytes;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, Result, api};
use tiermem_replica::Shard;
use tiermem_search::encode_document;
use tiermem_shard::search::NewDocument;

use crate::node::Node;

/// Encodes the bytes that precede the data of `put` in its first payload, if it has search fields.
/// They have the time of this attempt, so the digest of the commit must not cover them.
pub(in crate::data) fn encode_search_fields(
    node: &Node,
    shard: &Shard,
    put: &api::Put,
) -> Result<Option<(Bytes, NewDocument)>> {
    let Some(fields) = &put.search else { return Ok(None) };
    if !node.member.check_index(shard.get_cluster_version())?.supports(Feature::SEARCH) {
        let message = format!(
            "the search fields of {:?} need cluster version 6; run `tiermem upgrade finalize`",
            put.name
        );
        let is_activating =
            node.member.get_map().extension.cluster_version.supports(Feature::SEARCH);
        return Err(if is_activating {
            Error::unavailable(message)
        } else {
            Error::invalid_argument(message)
        });
    }
    let now = node.member.clock.estimate_bounds()?;
    encode_document(&put.name, fields, now.earliest_us.midpoint(now.latest_us)).map(Some)
}
