//! Finds the shard boundaries that may keep the start of an erased group name. No pass can remove it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{ClusterMap, NodeState};
use tiermem_proto::boundary::{decode_group_name, get_divided_scope};
use tiermem_proto::{NodeId, Result, ShardId};
use tiermem_shard::erasure::has_group_with_prefix;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};

use crate::store::PayloadStore;

/// Asks a node for the shards whose lower boundary begins like a group in one of its replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListUsedBoundaries;

impl PeerCall for ListUsedBoundaries {
    const NAME: &str = "ListUsedBoundaries";
    type Reply = BTreeSet<ShardId>;
}

pub(super) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, ListUsedBoundaries| async move {
        list_used_boundaries(&store).await
    });
}

/// Lists the shards whose lower boundary is inside a namespace, with its scope and its start of a group name.
fn list_named_boundaries(map: &ClusterMap) -> Vec<(ShardId, &[u8], String)> {
    let boundaries = map.data_shards().filter_map(|(id, shard)| {
        let (scope, bound) =
            (get_divided_scope(&shard.range.start)?, decode_group_name(&shard.range.start)?);
        // A split appends this character to the start of the name below the boundary.
        Some((id, scope, bound.strip_suffix(char::MAX).unwrap_or(&bound).to_owned()))
    });
    boundaries.filter(|(.., prefix)| !prefix.is_empty()).collect()
}

async fn list_used_boundaries(store: &PayloadStore) -> Result<BTreeSet<ShardId>> {
    let (map, mut used) = (store.member.get_map(), BTreeSet::new());
    let boundaries = list_named_boundaries(&map);
    for shard in store.replicas.list_data_shards() {
        let (rows, range) = (shard.take_snapshot().rows, shard.get_range());
        let scopes = [&range.start, &range.end].map(|boundary| get_divided_scope(boundary));
        for (id, scope, prefix) in &boundaries {
            if scopes.contains(&Some(scope))
                && !used.contains(id)
                && store.member.check_index(has_group_with_prefix(&rows, scope, prefix))?
            {
                used.insert(*id);
            }
            tokio::task::coop::consume_budget().await;
        }
    }
    Ok(used)
}

/// Lists the shards of `map` whose lower boundary begins like no remaining group, and those for which
/// that is unknown.
pub(super) async fn list_retaining_shards(
    store: &PayloadStore,
    map: &ClusterMap,
) -> (Vec<u32>, Vec<u32>) {
    if list_named_boundaries(map).is_empty() {
        return Default::default();
    }
    let nodes = map.nodes.iter().filter(|(_, node)| !matches!(node.state, NodeState::Lost { .. }));
    let calls = nodes.map(|(id, _)| async move {
        Some((*id, store.member.call(*id, ListUsedBoundaries, CALL_TIMEOUT).await.ok()?))
    });
    classify_boundaries(map, &join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect())
}

/// As [`list_retaining_shards`], from the `replies` of the nodes that have answered.
fn classify_boundaries(
    map: &ClusterMap,
    replies: &BTreeMap<NodeId, BTreeSet<ShardId>>,
) -> (Vec<u32>, Vec<u32>) {
    let mut unchecked_scopes = BTreeSet::new();
    for (_, shard) in map.data_shards() {
        if !shard.replicas.iter().any(|node| replies.contains_key(node)) {
            let bounds = [&shard.range.start, &shard.range.end];
            unchecked_scopes
                .extend(bounds.into_iter().filter_map(|bound| get_divided_scope(bound)));
        }
    }
    let (mut retaining, mut unchecked) = (Vec::new(), Vec::new());
    for (id, scope, _) in list_named_boundaries(map) {
        match replies.values().any(|used| used.contains(&id)) {
            true => {}
            false if unchecked_scopes.contains(scope) => unchecked.push(id.0),
            false => retaining.push(id.0),
        }
    }
    (retaining, unchecked)
}

#[cfg(test)]
mod tests {
    use tiermem_control::{Founder, NodeInfo};
    use tiermem_proto::boundary::encode_after_group;
    use tiermem_proto::{BootId, GroupKey};

    use super::*;

    /// ERASE-50
    #[test]
    fn boundary_is_unchecked_unless_a_replica_has_answered() {
        let create_founder = |index: u32| Founder {
            info: NodeInfo {
                name: index.to_string(),
                endpoint: index.to_string(),
                peer_address: index.to_string(),
                ..NodeInfo::default()
            },
            boot: BootId::default(),
        };
        let founders = Vec::from_iter((0..5).map(create_founder));
        let mut map = ClusterMap::create(BootId::default(), &founders, 2, 0, 1.0).unwrap();
        let boundary = encode_after_group(&GroupKey::new("tenant", "users", "carol"));
        map.shards.get_mut(&ShardId(2)).unwrap().range.start = boundary;
        let classify = |node, used: &[ShardId]| {
            classify_boundaries(&map, &[(NodeId(node), used.iter().copied().collect())].into())
        };
        assert_eq!(classify(1, &[ShardId(2)]), (vec![], vec![]));
        assert_eq!(classify(1, &[]), (vec![2], vec![]));
        assert_eq!(classify(6, &[]), (vec![], vec![2]));
    }
}
