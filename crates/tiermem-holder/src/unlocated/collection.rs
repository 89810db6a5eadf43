//! Tells a leader the permanent locations of the attached payloads on this node.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_proto::{Location, PayloadId, ShardId};
use tiermem_replica::{AttachedCopy, Shard};
use tiermem_transport::{Lane, PeerCall};

use crate::store::PayloadStore;

/// Yields the fsynced location of each payload that the replica of the recipient has in a segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CollectLocations {
    pub shard: ShardId,
    pub ids: Vec<PayloadId>,
}

impl PeerCall for CollectLocations {
    const NAME: &str = "CollectLocations";
    type Reply = Vec<Option<Location>>;

    fn select_lane(&self) -> Lane {
        Lane::Foreground
    }
}

pub(super) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, CollectLocations { shard, ids }| async move {
        let Some(shard) = store.replicas.get_shard(shard) else { return Ok(vec![None; ids.len()]) };
        let rewritten = write_staged_payloads(&store, &shard, &ids).await;
        let copies = shard.attachments.copies.lock();
        let find_location = |id| match (rewritten.get(id), copies.0.get(id)) {
            (Some(location), _) | (None, Some(AttachedCopy::Segment(location))) => Some(*location),
            _ => None,
        };
        Ok(ids.iter().map(find_location).collect())
    });
}

/// Writes the staged ones among `ids` to the segments of their lifetime. After a failure, they keep the
/// location of their first copy.
async fn write_staged_payloads(
    store: &PayloadStore,
    shard: &Shard,
    ids: &[PayloadId],
) -> BTreeMap<PayloadId, Location> {
    let _guard = store.write_backs.begin_write().await;
    let writes = {
        let mut staged = shard.attachments.staged_writes.lock();
        Vec::from_iter(ids.iter().filter_map(|id| staged.remove(id)))
    };
    let ids = Vec::from_iter(writes.iter().map(|write| write.payload.id));
    let locations = store.segments.write_without_padding(writes).await.unwrap_or_default();
    ids.into_iter().zip(locations).collect()
}
