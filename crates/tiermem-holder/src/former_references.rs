//! The references to the segments of this node from the shards that it has left.
//!
//! The copies of such a shard stay here while its members lack space. The compactor must count them as
//! live: if it moved only the other payloads of their segment, the node would store those twice.
//! These references only select compactions. The deletion of a segment needs a committed release.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_proto::{NodeId, SegmentId, ShardId};
use tiermem_storage::DirectoryEntry;
use tiermem_transport::{Lane, PeerCall};
use tokio::time::Instant;

use crate::reclaim::References;
use crate::store::PayloadStore;

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks the leader of `shard` for its references to the segments of `node`.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSegmentReferences {
    pub shard: ShardId,
    pub node: NodeId,
}

/// The reply to [`ListSegmentReferences`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentReferences {
    /// The live bytes of the shard in each referenced segment.
    pub live_bytes: BTreeMap<SegmentId, u64>,
    /// A member has reached `MAX_REPAIR_UTILIZATION`, so the copies may wait without a time limit.
    pub lacks_space: bool,
}

impl PeerCall for ListSegmentReferences {
    const NAME: &str = "ListSegmentReferences";
    type Reply = SegmentReferences;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

/// Lists the shards without a local replica whose copies have yet to move away from this node.
pub(crate) fn list_left_shards(store: &PayloadStore) -> Vec<ShardId> {
    let map = store.member.get_map();
    let left = (map.data_shards())
        .filter(|(_, shard)| shard.moves.iter().any(|change| change.source == store.member.id));
    left.map(|(id, _)| id).filter(|id| store.replicas.get_shard(*id).is_none()).collect()
}

/// Whether `shard` may refer to a segment of this node although it has no replica here. The compactions of
/// a draining node write to other nodes, so they duplicate nothing on it.
fn may_have_references(store: &PayloadStore, shard: ShardId) -> bool {
    let map = store.member.get_map();
    map.is_up(store.member.id)
        && map.shards.get(&shard).is_some_and(|shard| !shard.moves.is_empty())
        && store.replicas.get_shard(shard).is_none()
}

#[derive(Default)]
struct FormerShard {
    /// The latest reply. Without `is_current`, it includes estimates from the directories of segments.
    references: SegmentReferences,
    /// The latest call has succeeded.
    is_current: bool,
}

#[derive(Default)]
pub(crate) struct FormerReferences {
    shards: BTreeMap<ShardId, FormerShard>,
    refresh_time: Option<Instant>,
}

impl FormerReferences {
    /// Asks the leaders, at most once in `REFRESH_INTERVAL`.
    pub async fn refresh_references(&mut self, store: &PayloadStore) {
        for shard in list_left_shards(store) {
            self.shards.entry(shard).or_default();
        }
        self.shards.retain(|shard, _| may_have_references(store, *shard));
        if self.shards.is_empty()
            || self.refresh_time.is_some_and(|time| time.elapsed() < REFRESH_INTERVAL)
        {
            return;
        }
        let calls = self.shards.keys().map(|&shard| {
            let call = ListSegmentReferences { shard, node: store.member.id };
            store.replicas.call_leader_within(shard, call, CALL_TIMEOUT)
        });
        let replies = join_all(Vec::from_iter(calls)).await;
        for (shard, reply) in self.shards.values_mut().zip(replies) {
            match reply {
                Ok(references) => *shard = FormerShard { references, is_current: true },
                Err(_) => shard.is_current = false,
            }
        }
        self.refresh_time = Some(Instant::now());
    }

    /// Counts the `entries` of `segment` as live for each former shard whose leader has not answered.
    pub fn record_directory(
        &mut self,
        store: &PayloadStore,
        segment: SegmentId,
        entries: &[DirectoryEntry],
    ) {
        let (map, mut sizes) = (store.member.get_map(), BTreeMap::<ShardId, u64>::new());
        for entry in entries {
            *sizes.entry(map.find_shard(entry.group.as_bytes())).or_default() +=
                u64::from(entry.extent.size);
        }
        for (id, bytes) in sizes.into_iter().filter(|(id, _)| may_have_references(store, *id)) {
            let shard = self.shards.entry(id).or_default();
            if !shard.is_current {
                shard.references.live_bytes.entry(segment).or_insert(bytes);
            }
        }
    }

    /// Returns `local_references` with those of the former shards, or `None` if there is no such shard.
    pub fn merge_references(&self, local_references: &References) -> Option<References> {
        let mut references = (!self.shards.is_empty()).then(|| local_references.clone())?;
        for (id, shard) in &self.shards {
            for (segment, bytes) in &shard.references.live_bytes {
                references.entry(*segment).or_default().insert(*id, *bytes);
            }
        }
        Some(references)
    }

    /// Lists the former shards that refer to `segment`.
    pub fn list_shards(&self, segment: SegmentId) -> Vec<ShardId> {
        let shards = self.shards.iter();
        let shards = shards.filter(|(_, shard)| shard.references.live_bytes.contains_key(&segment));
        shards.map(|(id, _)| *id).collect()
    }

    /// Whether a compaction can empty `segment`. Its copies of a former shard are rewritten on this node only
    /// while they wait for space. Otherwise their move is running, and the compaction follows it.
    pub fn allows_compaction(&self, segment: SegmentId) -> bool {
        self.list_shards(segment)
            .iter()
            .map(|id| &self.shards[id])
            .all(|shard| shard.is_current && shard.references.lacks_space)
    }
}
