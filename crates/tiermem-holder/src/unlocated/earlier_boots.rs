//! The copies of unlocated payloads that an earlier boot has written, and this boot may not list.
//!
//! A boot lists only the copies that its index and its readable blocks lead to. Invariants:
//! - No segment is deleted while it has a payload from before this boot that lacks its locations.
//! - A payload is recorded as lost only after each surviving member has searched its segments for it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tiermem_proto::{
    Error, FileId, KeyRange, Location, NodeId, PayloadId, Result, SegmentId, ShardId,
};
use tiermem_replica::{Shard, ShardSnapshot};
use tiermem_shard::{Slot, query, scan_unlocated_payloads};
use tiermem_storage::StorageError;
use tiermem_storage::scheduler::Priority;
use tiermem_transport::{Lane, PeerCall};

use crate::store::PayloadStore;
use crate::timeouts::compute_transfer_timeout;

/// The segments that one call searches.
const PAGE_LENGTH: usize = 16;
/// What such a call reads if one segment has no directory.
const PAGE_BYTES: u64 = 64 << 20;

/// Searches the next segments of earlier boots for `ids`, and lists the intact copies in the replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct SearchSegments {
    shard: ShardId,
    ids: BTreeSet<PayloadId>,
    /// The last segment that the previous call has searched.
    cursor: Option<SegmentId>,
}

#[derive(Debug, Serialize, Deserialize)]
struct SearchPage {
    found_ids: BTreeSet<PayloadId>,
    /// `None` if no segment was left.
    cursor: Option<SegmentId>,
}

impl PeerCall for SearchSegments {
    const NAME: &str = "SearchSegments";
    type Reply = SearchPage;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

/// Lists the attached payloads without locations in `range`. It fails while `node` is a member.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListUnlocatedPayloads {
    shard: ShardId,
    range: KeyRange,
    node: NodeId,
}

impl PeerCall for ListUnlocatedPayloads {
    const NAME: &str = "ListUnlocatedPayloads";
    type Reply = BTreeSet<PayloadId>;

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

/// The snapshot includes the removal of `call.node`, and so each commit that has counted its copies.
async fn list_unlocated_payloads(
    store: &PayloadStore,
    call: ListUnlocatedPayloads,
) -> Result<BTreeSet<PayloadId>> {
    let ListUnlocatedPayloads { shard: id, range, node } = call;
    let shard = store.replicas.get_led_shard(id)?;
    shard.take_linearizable_snapshot().await?;
    let snapshot = shard.take_snapshot();
    if snapshot.applied.membership.members.contains_key(&node) {
        return Err(Error::unavailable(format!("node {node} is a member of shard {id}")));
    }
    if store.member.check_index(query::get_shard(&snapshot.rows))?.range != range {
        return Err(Error::unavailable(format!("shard {id} has split")));
    }
    list_attached_ids(store, &snapshot)
}

fn list_attached_ids(
    store: &PayloadStore,
    snapshot: &ShardSnapshot,
) -> Result<BTreeSet<PayloadId>> {
    let mut ids = BTreeSet::new();
    for payload in scan_unlocated_payloads(&snapshot.rows, Slot::default()) {
        let payload = store.member.check_index(payload)?;
        ids.extend(payload.inline_data.is_none().then_some(payload.record.id));
    }
    Ok(ids)
}

pub(super) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, call: ListUnlocatedPayloads| async move {
        list_unlocated_payloads(&store, call).await
    });
    store
        .member
        .calls
        .register(store, |store, call| async move { search_page(&store, call).await });
}

async fn search_page(store: &PayloadStore, call: SearchSegments) -> Result<SearchPage> {
    let (node, boot) = (store.member.id, store.member.boot);
    let shard = store.replicas.get_shard(call.shard);
    let shard = shard.filter(|shard| shard.get_membership().has_rejoined(node, boot));
    let shard = shard.ok_or_else(|| {
        Error::unavailable(format!("node {node} has not rejoined shard {}", call.shard))
    })?;
    let segments = store.segments.list_segments().into_iter().map(|segment| segment.id);
    let segments = segments.filter(|id| id.boot != boot && Some(*id) > call.cursor);
    let mut page = SearchPage { found_ids: BTreeSet::new(), cursor: None };
    for segment in Vec::from_iter(segments.take(PAGE_LENGTH)) {
        page.cursor = Some(segment);
        let entries = match store.segments.search_payloads(segment, Priority::Repair).await {
            Err(StorageError::NotFound(_)) => continue,
            entries => entries?,
        };
        for entry in entries.iter().filter(|entry| call.ids.contains(&entry.id)) {
            match store.segments.read(segment, &[entry.extent], Priority::Repair).await {
                Err(StorageError::Corrupt(_) | StorageError::NotFound(_)) => continue,
                result => result?,
            };
            let location = Location { file: FileId::Segment(segment), offset: entry.extent.offset };
            shard.attachments.add_found_copy(entry.id, location);
            page.found_ids.insert(entry.id);
        }
    }
    Ok(page)
}

impl PayloadStore {
    /// Returns those of `ids` that no surviving member of `shard` has in a segment of an earlier boot.
    /// It fails unless each has read all those segments.
    pub(super) async fn select_absent_payloads(
        &self,
        shard: &Shard,
        ids: BTreeSet<PayloadId>,
    ) -> Result<BTreeSet<PayloadId>> {
        let members = self.list_surviving_members(shard).into_iter();
        let searches = Vec::from_iter(members.map(|node| self.search_member(node, shard.id, &ids)));
        let remainders = try_join_all(searches).await?;
        Ok(remainders.iter().fold(ids, |absent, remainder| &absent & remainder))
    }

    /// Returns those of `ids` that `node` does not have.
    pub(super) async fn search_member(
        &self,
        node: NodeId,
        shard: ShardId,
        ids: &BTreeSet<PayloadId>,
    ) -> Result<BTreeSet<PayloadId>> {
        let mut call = SearchSegments { shard, ids: ids.clone(), cursor: None };
        let timeout = compute_transfer_timeout(PAGE_BYTES, Priority::Repair);
        while !call.ids.is_empty() {
            let page = self.member.call(node, call.clone(), timeout).await?;
            (call.ids, call.cursor) = (&call.ids - &page.found_ids, page.cursor);
            if call.cursor.is_none() {
                break;
            }
        }
        Ok(call.ids)
    }
}

/// Whether `snapshot`, in which this boot has rejoined `shard`, may have unlocated payloads from before that.
pub(crate) fn may_have_earlier_payloads(
    store: &PayloadStore,
    shard: &Shard,
    snapshot: &ShardSnapshot,
) -> Result<bool> {
    let rejoin_index = snapshot.applied.membership.members[&store.member.id].index;
    Ok(shard.attachments.released_index.load(Ordering::Acquire) < rejoin_index
        && store.member.check_index(query::get_shard_extension(&snapshot.rows))?.unlocated_bytes
            > 0)
}

/// The unlocated payloads of which a segment of an earlier boot may have a copy.
pub(crate) struct EarlierPayloads {
    ids: BTreeSet<PayloadId>,
    /// The keys of the shards that this boot has not rejoined, and whose leader has not listed their payloads.
    unknown_ranges: Vec<KeyRange>,
}

impl EarlierPayloads {
    pub async fn collect(store: &PayloadStore) -> Result<Self> {
        let (member, mut ids, mut rejoined) = (&store.member, BTreeSet::new(), BTreeSet::new());
        for shard in store.replicas.list_data_shards() {
            let snapshot = shard.take_snapshot();
            if !snapshot.applied.membership.has_rejoined(member.id, member.boot) {
                continue;
            }
            rejoined.insert(shard.id);
            if may_have_earlier_payloads(store, &shard, &snapshot)? {
                ids.extend(list_attached_ids(store, &snapshot)?);
            }
        }
        let (map, mut unknown_ranges, mut calls) = (member.get_map(), Vec::new(), Vec::new());
        for (id, shard) in map.data_shards().filter(|(id, _)| !rejoined.contains(id)) {
            let range = shard.range.clone();
            if shard.replicas.contains(&member.id) {
                unknown_ranges.push(range);
            } else if shard.moves.iter().any(|change| change.source == member.id) {
                // A move may wait for space without a time limit, and this boot may never rejoin.
                let call =
                    ListUnlocatedPayloads { shard: id, range: range.clone(), node: member.id };
                calls.push(
                    async move { store.replicas.call_leader(id, call).await.map_err(|_| range) },
                );
            }
        }
        for reply in join_all(calls).await {
            match reply {
                Ok(unlocated_ids) => ids.extend(unlocated_ids),
                Err(range) => unknown_ranges.push(range),
            }
        }
        Ok(Self { ids, unknown_ranges })
    }

    /// Whether `segment`, whose keys are within `ranges`, is known to have none of the payloads.
    pub async fn allows_deletion(
        &self,
        store: &PayloadStore,
        segment: SegmentId,
        ranges: &[KeyRange],
    ) -> bool {
        if self.unknown_ranges.iter().any(|unknown| ranges.iter().any(|r| r.overlaps(unknown))) {
            return false;
        }
        self.ids.is_empty()
            || (store.segments.search_payloads(segment, Priority::Repair).await)
                .is_ok_and(|entries| entries.iter().all(|entry| !self.ids.contains(&entry.id)))
    }
}
