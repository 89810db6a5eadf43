//! Finds the copies of attached payloads, by asking the members of their shard for payload IDs.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tiermem_proto::{GroupKey, Location, NodeId, PayloadId, ShardId, codec};
use tiermem_replica::{AttachedCopy, Shard};
use tiermem_shard::PayloadRecord;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Result, StorageError};
use tiermem_transport::{CALL_TIMEOUT, Lane, PeerCall};

use crate::store::PayloadStore;

/// Yields the copy that the replica of the recipient has of each attached payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct FindAttachedCopies {
    shard: ShardId,
    ids: Vec<PayloadId>,
}

impl PeerCall for FindAttachedCopies {
    const NAME: &str = "FindAttachedCopies";
    type Reply = Vec<Option<AttachedCopy>>;

    fn select_lane(&self) -> Lane {
        Lane::Foreground
    }
}

pub(super) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, FindAttachedCopies { shard, ids }| async move {
        let shard = store.replicas.get_shard(shard);
        let copies = shard.as_ref().map(|shard| shard.attachments.copies.lock());
        Ok(ids.iter().map(|id| copies.as_ref()?.0.get(id).cloned()).collect())
    });
}

type SearchReply = tiermem_proto::Result<Vec<Option<AttachedCopy>>>;

impl PayloadStore {
    /// The members of `shard` that have not been declared lost.
    pub(super) fn list_surviving_members(&self, shard: &Shard) -> Vec<NodeId> {
        let lost = self.member.cluster.get_lost_nodes();
        shard.get_membership().members.keys().copied().filter(|id| !lost.contains_key(id)).collect()
    }

    /// Asks all `nodes` at once. A reply has an element for each of `ids`.
    pub(super) fn find_attached_copies(
        &self,
        shard: ShardId,
        ids: &[PayloadId],
        nodes: &[NodeId],
    ) -> FuturesUnordered<BoxFuture<'_, SearchReply>> {
        let call = FindAttachedCopies { shard, ids: ids.to_vec() };
        nodes
            .iter()
            .map(|node| self.member.call(*node, call.clone(), CALL_TIMEOUT).boxed())
            .collect()
    }

    /// Returns the location of a copy on a member that is not stalled, for each of the attached `payloads`
    /// that has one. They belong to one shard.
    pub(crate) async fn find_unstalled_copies(
        &self,
        payloads: Vec<(&GroupKey, PayloadId)>,
    ) -> Vec<Option<Location>> {
        let mut locations = vec![None; payloads.len()];
        let shard_id = self.member.get_map().find_shard(payloads[0].0.as_bytes());
        let Some(shard) = self.replicas.get_shard(shard_id) else { return locations };
        let mut members = self.list_surviving_members(&shard);
        members.retain(|member| !self.stalls.is_stalled(*member));
        let ids = Vec::from_iter(payloads.iter().map(|(_, id)| *id));
        let mut replies = self.find_attached_copies(shard_id, &ids, &members);
        while locations.contains(&None)
            && let Some(reply) = replies.next().await
        {
            for (location, copy) in locations.iter_mut().zip(reply.unwrap_or_default()) {
                if let Some(AttachedCopy::Segment(copy)) = copy {
                    location.get_or_insert(copy);
                }
            }
        }
        locations
    }

    /// As [`Self::fetch_payloads`], if some of `payloads` have no location. Such a payload is
    /// `NotFound` only if no surviving member has an intact copy, as after it has got its locations.
    pub(crate) fn fetch_unlocated_payloads<'a>(
        &'a self,
        payloads: &'a [(&GroupKey, &PayloadRecord)],
        priority: Priority,
    ) -> BoxFuture<'a, Vec<Result<Bytes>>> {
        Box::pin(async move {
            let mut results = self.fetch_located_payloads(payloads, priority).await;
            let mut shards = self.replicas.list_data_shards();
            shards.retain(|shard| payloads.iter().any(|(group, _)| shard.owns(group.as_bytes())));
            for shard in shards {
                let (local, peers): (Vec<_>, _) = (self.list_surviving_members(&shard).into_iter())
                    .partition(|node| *node == self.member.id);
                for nodes in [local, peers] {
                    self.read_from_members(&shard, &nodes, payloads, &mut results, priority).await;
                }
            }
            results
        })
    }

    async fn read_from_members(
        &self,
        shard: &Shard,
        nodes: &[NodeId],
        payloads: &[(&GroupKey, &PayloadRecord)],
        results: &mut [Result<Bytes>],
        priority: Priority,
    ) {
        let indexes = Vec::from_iter((0..payloads.len()).filter(|&index| {
            let (group, payload) = payloads[index];
            results[index].is_err() && payload.is_unlocated() && shard.owns(group.as_bytes())
        }));
        let ids = Vec::from_iter(indexes.iter().map(|index| payloads[*index].1.id));
        let mut replies = self.find_attached_copies(shard.id, &ids, nodes);
        while indexes.iter().any(|index| results[*index].is_err())
            && let Some(reply) = replies.next().await
        {
            let (mut values, mut located) = (Vec::new(), Vec::new());
            for (position, &index) in indexes.iter().enumerate() {
                let payload = payloads[index].1;
                match reply.as_ref().map(|copies| copies.get(position).and_then(Option::as_ref)) {
                    _ if results[index].is_ok() => {}
                    Ok(Some(AttachedCopy::Segment(location))) => {
                        let locations = vec![*location];
                        located.push((index, PayloadRecord { locations, ..payload.clone() }));
                    }
                    Ok(Some(AttachedCopy::Log(data))) => {
                        let is_intact = codec::compute_checksum(data) == payload.checksum;
                        let error = StorageError::Unavailable("a reply failed its checksum".into());
                        values.push((index, is_intact.then(|| data.clone()).ok_or(error)));
                    }
                    Ok(None) => {}
                    Err(error) => {
                        values.push((index, Err(StorageError::Unavailable(error.message.clone()))));
                    }
                }
            }
            let reads = Vec::from_iter(located.iter().map(|(index, r)| (payloads[*index].0, r)));
            let fetched = self.fetch_located_payloads(&reads, priority).await;
            values.extend(located.iter().map(|(index, _)| *index).zip(fetched));
            for (index, value) in values {
                if !matches!(value, Err(StorageError::NotFound(_) | StorageError::Corrupt(_))) {
                    results[index] = value;
                }
            }
        }
    }
}
