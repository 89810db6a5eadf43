//! Finds the shards of a search, and lists and opens its groups in one of them.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::Resource;
use tiermem_proto::search_limits::encode_search_start;
use tiermem_proto::{AgingTime, GroupKey, Result, api};
use tiermem_replica::AttachedCopies;
use tiermem_shard::search::{find_cursor_after_range, has_other_objects};
use tiermem_shard::{GroupRecord, query};
use tiermem_storage::index::Keyspace;
use tiermem_transport::split_by_size;

use super::super::Reader;
use super::group::{OpenedGroup, SearchedGroup};
use super::{CONCURRENCY, STEP_ROW_COUNT, Search, estimate_scan_rows, run_step};
use crate::node::Node;

/// The group rows that are read without yielding.
const LISTING_LENGTH: usize = 256;
/// The memory of one open group without its key, with its cache and one span.
const OPEN_GROUP_BYTES: u64 = 2 << 10;

/// The progress of a search through the groups of one snapshot.
pub(super) struct Listing {
    cursor: Option<GroupKey>,
    pub is_complete: bool,
    /// `SearchResponse::partial_groups` for the groups so far.
    pub partial_groups: Vec<String>,
}

pub(super) fn encode_prefix(tenant: &str, request: &api::SearchRequest) -> Vec<u8> {
    GroupKey::encode_prefix(tenant, &request.namespace, &request.group_prefix)
}

/// The cursors of the shards after the first that a search of a namespace visits, as far as the map of
/// `node` has them.
pub(crate) fn list_shard_cursors(
    node: &Node,
    tenant: &str,
    request: &api::SearchRequest,
) -> Vec<String> {
    let (map, prefix) = (node.member.get_map(), encode_prefix(tenant, request));
    let find_next_cursor = |cursor: &String| {
        let request = api::SearchRequest {
            namespace: request.namespace.clone(),
            group_prefix: request.group_prefix.clone(),
            shard: Some(api::ShardSearch { cursor: cursor.clone(), ..Default::default() }),
            ..Default::default()
        };
        let shard = map.shards.get(&map.find_shard(&encode_search_start(tenant, &request)))?;
        Some(find_cursor_after_range(&shard.range, &prefix)).filter(|next| next > cursor)
    };
    std::iter::successors(Some(String::new()), find_next_cursor).skip(1).collect()
}

impl Search<'_> {
    fn encode_key(&self, name: &str) -> GroupKey {
        GroupKey::new(self.tenant, &self.request.namespace, name)
    }

    pub(super) fn begin_listing(&self) -> Listing {
        let cursor = self.request.shard.as_ref().map(|shard| self.encode_key(&shard.cursor));
        Listing { cursor, is_complete: false, partial_groups: Vec::new() }
    }

    /// Lists the named group, or the next groups of the namespace that have documents, until they have
    /// `min_document_count` together.
    pub(super) async fn list_groups(
        &self,
        rows: &Keyspace,
        listing: &mut Listing,
        min_document_count: u64,
    ) -> Result<Vec<(GroupKey, GroupRecord)>> {
        let Self { node, tenant, request, .. } = self;
        let Listing { cursor, is_complete, partial_groups } = listing;
        let mut check_group = |(group, record): &(GroupKey, GroupRecord)| {
            if request.list_partial_groups
                && node.member.check_index(has_other_objects(rows, group, record))?
            {
                let [_, _, name] = group.decode_names();
                partial_groups.push(name);
            }
            Result::<()>::Ok(())
        };
        if let Some(group) = request.group.as_deref().map(|name| self.encode_key(name)) {
            let record = node.member.check_index(query::get_group(rows, &group))?;
            let groups = Vec::from_iter(record.map(|record| (group, record)));
            *is_complete = true;
            return groups.iter().try_for_each(check_group).map(|()| groups);
        }
        let (prefix, mut groups, mut document_count) =
            (encode_prefix(tenant, request), Vec::new(), 0);
        loop {
            let page =
                query::list_groups_with_prefix(rows, &prefix, cursor.as_ref(), LISTING_LENGTH);
            let page = node.member.check_index(page)?;
            let (is_last_page, mut page, mut bytes) =
                (page.len() < LISTING_LENGTH, page.into_iter(), 0);
            while document_count < min_document_count
                && let Some(entry) = page.next()
            {
                check_group(&entry)?;
                *cursor = Some(entry.0.clone());
                if let count @ 1.. = entry.1.get_search_state().document_count {
                    document_count += count;
                    bytes += OPEN_GROUP_BYTES + entry.0.as_bytes().len() as u64;
                    groups.push(entry);
                }
            }
            *is_complete = is_last_page && page.len() == 0;
            self.memory.retain_bytes(bytes).await?;
            if *is_complete || document_count >= min_document_count {
                return Ok(groups);
            }
            node.store.admission.check_deadline(Resource::SearchSteps)?;
            tokio::task::yield_now().await;
        }
    }

    /// Opens the groups with `records`, which follow `first_index` earlier ones of the search.
    pub(super) async fn open_groups(
        &self,
        rows: &Keyspace,
        records: Vec<(GroupKey, GroupRecord)>,
        first_index: usize,
        attached_copies: &Arc<AttachedCopies>,
    ) -> Result<Vec<Arc<SearchedGroup>>> {
        let touch_time = (!self.request.no_touch).then(|| self.node.member.get_access_time());
        let count_rows = |(_, record): &(_, GroupRecord)| {
            estimate_scan_rows(record.get_search_state().document_count)
        };
        let batches = split_by_size(records, STEP_ROW_COUNT, count_rows).into_iter();
        let opens = Vec::from_iter(batches.map(|batch| self.open_batch(rows, batch, touch_time)));
        let groups = stream::iter(opens).buffered(CONCURRENCY).try_concat().await?;
        let min_page_format = self.query.get_min_page_format();
        let finish = |(group, index): (OpenedGroup, _)| {
            Arc::new(group.into_searched_group(index, min_page_format, attached_copies.clone()))
        };
        Ok(groups.into_iter().zip(first_index..).map(finish).collect())
    }

    /// Updates the outdated layouts of all groups with `records` in one step.
    async fn open_batch(
        &self,
        rows: &Keyspace,
        records: Vec<(GroupKey, GroupRecord)>,
        touch_time: Option<AgingTime>,
    ) -> Result<Vec<OpenedGroup>> {
        let (node, flow, mut groups) = (self.node, self.flow, Vec::with_capacity(records.len()));
        for (group, record) in records {
            let reader =
                Reader { node: node.clone(), shard: self.shard.clone(), group, touch_time, flow };
            groups.extend(OpenedGroup::open(reader, rows.clone(), record).await?);
        }
        if !groups.iter().any(OpenedGroup::is_outdated) {
            return Ok(groups);
        }
        run_step(node, flow, || groups.into_iter().map(OpenedGroup::update_layout).collect()).await
    }
}
