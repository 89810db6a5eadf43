//! Finds the shard boundaries that may keep the start of an erased group name. No pass can remove it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_control::{ClusterMap, NodeState};
use tiermem_proto::boundary::{decode_group_name, get_divided_scope};
use tiermem_proto::{Result, ShardId};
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

/// Lists the shards of `map` whose lower boundary begins like no remaining group. One replica of that group
/// suffices, so a node that does not answer is skipped.
pub(super) async fn list_retaining_shards(store: &PayloadStore, map: &ClusterMap) -> Vec<u32> {
    let mut shards = BTreeSet::from_iter(list_named_boundaries(map).into_iter().map(|(id, ..)| id));
    if !shards.is_empty() {
        let nodes =
            map.nodes.iter().filter(|(_, node)| !matches!(node.state, NodeState::Lost { .. }));
        let calls = nodes.map(|(id, _)| store.member.call(*id, ListUsedBoundaries, CALL_TIMEOUT));
        for id in join_all(Vec::from_iter(calls)).await.into_iter().flatten().flatten() {
            shards.remove(&id);
        }
    }
    shards.into_iter().map(|id| id.0).collect()
}
