//! Decides whether a shard splits early because one namespace has most of its groups.
//!
//! A hash spreads namespaces over the shards, but not the groups of one namespace. An application
//! that uses a single namespace would otherwise have one leader until its shard reaches a limit.

use tiermem_control::ClusterMap;
use tiermem_proto::GroupKey;

/// Shards never merge, so early splits leave most of the shard limit to the splits by size and load.
const MAX_SHARDS_PER_NODE: usize = 6;

/// Whether the namespace of `group`, which has `namespace_group_count` of the `shard_group_count`
/// groups of its shard, needs one more shard. It gets at most one for each node that is up.
pub(super) fn needs_another_shard(
    map: &ClusterMap,
    group: &GroupKey,
    namespace_group_count: u64,
    shard_group_count: u64,
    spread_group_count: u64,
) -> bool {
    if namespace_group_count <= spread_group_count.max(shard_group_count / 2) {
        return false;
    }
    let [tenant, namespace, _] = group.decode_names();
    let prefix = GroupKey::encode_prefix(&tenant, &namespace, "");
    let (mut shard_count, mut namespace_shard_count) = (0, 0);
    for (id, shard) in map.data_shards() {
        let count = 1 + usize::from(map.split_requests.contains_key(&id));
        shard_count += count;
        namespace_shard_count += if shard.range.overlaps_prefix(&prefix) { count } else { 0 };
    }
    let node_count = map.nodes.keys().filter(|node| map.is_up(**node)).count();
    namespace_shard_count < node_count && shard_count < MAX_SHARDS_PER_NODE * node_count
}
