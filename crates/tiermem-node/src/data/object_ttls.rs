//! The TTLs of objects in requests and responses.

use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, Result, TtlTime, api, limits};
use tiermem_replica::Shard;

use crate::node::Node;

/// Refuses a commit with TTLs of objects before it writes anything, unless `shard` supports them.
pub(super) fn check_cluster_version(
    node: &Node,
    shard: &Shard,
    request: &api::CommitRequest,
) -> Result<()> {
    if !limits::has_object_ttls(request)
        || node.member.check_index(shard.get_cluster_version())?.supports(Feature::OBJECT_TTLS)
    {
        return Ok(());
    }
    let message = format!(
        "the TTLs of objects need cluster version {}; run `tiermem upgrade finalize`",
        Feature::OBJECT_TTLS.get_first_version()
    );
    // The map has the version before its shards.
    Err(match node.member.get_map().extension.cluster_version.supports(Feature::OBJECT_TTLS) {
        true => Error::unavailable(message),
        false => Error::invalid_argument(message),
    })
}

/// Converts each `expiry_time_us` in the `response` of a read plan to the cluster time. A TTL that has not
/// started counts from now.
pub(super) fn convert_expiry_times(node: &Node, response: &mut api::ReadResponse) {
    let range_objects = response.ranges.iter_mut().flat_map(|range| &mut range.objects);
    let mut times: Option<(u64, TtlTime)> = None;
    for object in response.objects.iter_mut().chain(range_objects).filter(|o| o.ttl_us != 0) {
        let (now_us, now) = *times.get_or_insert_with(|| {
            let now_us = node.member.get_unix_time_us();
            (now_us, node.member.get_map().convert_to_ttl_time(now_us))
        });
        object.expiry_time_us = match object.expiry_time_us {
            0 => now_us.saturating_add(object.ttl_us),
            time_us => time_us.saturating_add(now_us).saturating_sub(now.0),
        };
    }
}
