//! Linearizable searches: one confirmed snapshot of each group, the pages of exactly its documents,
//! and then the objects of the hits.

mod fields;
mod group;
mod hits;
mod page_writer;

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::{FlowId, Resource, SEARCH_STEP_COST};
use tiermem_proto::search_limits::encode_search_start;
use tiermem_proto::{Error, GroupKey, Result, api};
use tiermem_replica::Shard;
use tiermem_search::{PageInput, Query, Scan, check_response_size, count_terms};
use tiermem_shard::search::{find_next_shard_cursor, has_other_objects};
use tiermem_shard::{GroupRecord, query};
use tiermem_storage::index::Keyspace;
use tiermem_transport::split_by_size;

pub(in crate::data) use self::fields::encode_search_fields;
use self::group::SearchedGroup;
pub use self::page_writer::PageWriter;
use super::permits::ReadPermits;
use super::{MAX_RESTARTS, Reader, create_overwritten_error};
use crate::data::subtask::Subtask;
use crate::node::Node;

/// The pages that a search holds at a time, and scans in one step.
const WINDOW_BYTES: u64 = 48 << 20;
/// The groups that a search opens at a time, and the pages that it loads.
const CONCURRENCY: usize = 48;
/// The group rows that are read without yielding.
const LISTING_LENGTH: usize = 256;
/// The memory of one document in a ranking, with its candidates.
const RANKED_DOCUMENT_BYTES: u64 = 1 << 10;
/// The memory of the fields that a small search fetches.
const MIN_SEARCH_BYTES: u64 = 1 << 20;

/// Passes a request to the shard that its `shard` field selects, on any node.
pub type SendToShard =
    dyn Fn(api::SearchRequest) -> BoxFuture<'static, Result<api::SearchResponse>> + Sync;

/// Runs `work` outside the request workers, in the share of `flow`.
async fn run_step<T: Send + 'static>(
    node: &Node,
    flow: FlowId,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let permit =
        node.store.admission.admit_step(Resource::SearchSteps, flow, SEARCH_STEP_COST).await;
    node.store.admission.check_deadline(Resource::SearchSteps)?;
    let work = move || {
        let _held_even_if_the_caller_leaves = permit;
        work()
    };
    node.member.tasks.run_computation(work).await?
}

/// The part of a search that one shard serves.
struct Search<'a> {
    node: &'a Arc<Node>,
    shard: Arc<Shard>,
    tenant: &'a str,
    request: &'a api::SearchRequest,
    query: Arc<Query>,
    flow: FlowId,
    send_to_shard: Option<&'a SendToShard>,
}

/// A response with `shard` to a request without it means that the namespace spans shards.
pub(crate) async fn search(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::SearchRequest,
    send_to_shard: Option<&SendToShard>,
) -> Result<api::SearchResponse> {
    let query = Arc::new(Query::compile(request)?);
    let (key, flow) = (encode_search_start(tenant, request), FlowId::of_tenant(tenant));
    let shard = node.replicas.find_key_leader(&key)?;
    node.store.admission.check_delay(Resource::SearchSteps, flow)?;
    let mut permits = ReadPermits::admit(&node.store.admission, flow).await?;
    let search = Search { node, shard, tenant, request, query, flow, send_to_shard };
    permits.reserve_memory(search.estimate_ranking_bytes()).await?;
    for _ in 0..MAX_RESTARTS {
        let rows = search.shard.take_owning_snapshot(&key).await?.rows;
        if let Some(response) = search.run_attempt(&rows, &mut permits).await? {
            return Ok(response);
        }
    }
    Err(create_overwritten_error())
}

impl Search<'_> {
    /// Returns `None` if a version that the attempt needs has been collected.
    async fn run_attempt(
        &self,
        rows: &Keyspace,
        permits: &mut ReadPermits<'_>,
    ) -> Result<Option<api::SearchResponse>> {
        let Self { node, request, query, .. } = self;
        let mut response = api::SearchResponse::default();
        if request.group.is_none() {
            let cursor =
                node.member.check_index(find_next_shard_cursor(rows, &self.encode_prefix()))?;
            response.shard = (request.shard.is_some() || !cursor.is_empty())
                .then_some(api::ShardSearch { cursor, statistics: None });
            if request.shard.is_none() && response.shard.is_some() {
                return Ok(Some(response));
            }
        }
        let records = self.list_groups(rows, &mut response.partial_groups).await?;
        let groups = self.open_groups(rows, records).await?;
        let mut statistics = (request.shard.as_ref())
            .and_then(|shard| shard.statistics.clone())
            .unwrap_or_else(|| query.create_statistics());
        if query.has_text() {
            let counted_query = query.clone();
            let count = self.visit_pages(&groups, statistics, move |sums, pages| {
                count_terms(&counted_query, pages, sums)
            });
            let Some(sums) = count.await? else { return Ok(None) };
            statistics = self.search_later_shards(sums, &mut response, permits).await?;
        }
        let scan = Scan::new(query.clone(), &statistics);
        let Some(scan) = self.visit_pages(&groups, scan, Scan::add_pages).await? else {
            return Ok(None);
        };
        let Some(scan) = self.rescore_candidates(&groups, scan).await? else { return Ok(None) };
        let ranked = match request.shard {
            Some(_) => scan.into_rankings(),
            None => query.select_hits(scan.into_rankings()),
        };
        let Some(hits) = self.fetch_hits(&groups, ranked, permits).await? else { return Ok(None) };
        groups.iter().for_each(SearchedGroup::record_touch);
        if request.group.is_some() {
            response.version = groups.first().map_or(0, |group| group.record.version);
        }
        let later_hits = std::mem::replace(&mut response.hits, hits);
        if !later_hits.is_empty() {
            response.hits.extend(later_hits);
            query.truncate_rankings(&mut response.hits);
            check_response_size(prost::Message::encoded_len(&response) as u64)?;
        }
        Ok(Some(response))
    }

    fn estimate_ranking_bytes(&self) -> u64 {
        MIN_SEARCH_BYTES + self.query.get_depth() as u64 * RANKED_DOCUMENT_BYTES
    }

    /// `statistics` cover this shard and the earlier ones. Returns those of the whole search, and adds
    /// the results of the later shards to `response`.
    async fn search_later_shards(
        &self,
        statistics: api::TextStatistics,
        response: &mut api::SearchResponse,
        permits: &mut ReadPermits<'_>,
    ) -> Result<api::TextStatistics> {
        let Some(shard) = &mut response.shard else { return Ok(statistics) };
        shard.statistics = Some(statistics);
        if !shard.cursor.is_empty() {
            let send =
                self.send_to_shard.ok_or_else(|| Error::internal("send_to_shard is unset"))?;
            let call =
                send(api::SearchRequest { shard: Some(shard.clone()), ..self.request.clone() });
            // The next shard may need the same memory, so waiting searches must not hold it.
            permits.release_memory();
            // In a task, so that the depth of the stack does not grow with the shards of this node.
            let later = Subtask::spawn(&self.node.member.tasks, call).join().await??;
            let later_bytes = prost::Message::encoded_len(&later) as u64;
            permits.reserve_memory(self.estimate_ranking_bytes() + later_bytes).await?;
            (*shard, response.hits) = (later.shard.unwrap_or_default(), later.hits);
            response.partial_groups.extend(later.partial_groups);
        }
        let totals = shard.statistics.clone().filter(|_| shard.cursor.is_empty());
        totals.ok_or_else(|| Error::internal("the next shard has returned no total statistics"))
    }

    fn encode_prefix(&self) -> Vec<u8> {
        GroupKey::encode_prefix(self.tenant, &self.request.namespace, &self.request.group_prefix)
    }

    /// Lists the named group, or the groups of the namespace that have documents.
    async fn list_groups(
        &self,
        rows: &Keyspace,
        partial_groups: &mut Vec<String>,
    ) -> Result<Vec<(GroupKey, GroupRecord)>> {
        let Self { node, tenant, request, .. } = self;
        let encode_key = |name: &str| GroupKey::new(tenant, &request.namespace, name);
        let mut add_partial_groups = |groups: &[(GroupKey, GroupRecord)]| {
            for (group, record) in groups.iter().filter(|_| request.list_partial_groups) {
                if node.member.check_index(has_other_objects(rows, group, record))? {
                    let [_, _, name] = group.decode_names();
                    partial_groups.push(name);
                }
            }
            Result::<()>::Ok(())
        };
        if let Some(group) = request.group.as_deref().map(encode_key) {
            let record = node.member.check_index(query::get_group(rows, &group))?;
            let groups = Vec::from_iter(record.map(|record| (group, record)));
            return add_partial_groups(&groups).map(|()| groups);
        }
        let mut cursor = request.shard.as_ref().map(|shard| encode_key(&shard.cursor));
        let (prefix, mut groups) = (self.encode_prefix(), Vec::new());
        loop {
            let page =
                query::list_groups_with_prefix(rows, &prefix, cursor.as_ref(), LISTING_LENGTH);
            let page = node.member.check_index(page)?;
            add_partial_groups(&page)?;
            cursor = page.get(LISTING_LENGTH - 1).map(|(group, _)| group.clone());
            groups
                .extend(page.into_iter().filter(|(_, r)| r.get_search_state().document_count > 0));
            if cursor.is_none() {
                return Ok(groups);
            }
            node.store.admission.check_deadline(Resource::SearchSteps)?;
            tokio::task::yield_now().await;
        }
    }

    async fn open_groups(
        &self,
        rows: &Keyspace,
        records: Vec<(GroupKey, GroupRecord)>,
    ) -> Result<Vec<SearchedGroup>> {
        let touch_time = (!self.request.no_touch).then(|| self.node.member.get_access_time());
        let open = |(group, record)| {
            let (node, shard) = (self.node.clone(), self.shard.clone());
            let reader = Reader { node, shard, group, touch_time, flow: self.flow };
            SearchedGroup::open(reader, rows.clone(), record)
        };
        let groups = stream::iter(records).map(open).buffered(CONCURRENCY);
        Ok(groups.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Calls `visit` for each window of the pages of `groups`, outside the request workers.
    async fn visit_pages<State: Send + 'static>(
        &self,
        groups: &[SearchedGroup],
        mut state: State,
        visit: impl Fn(&mut State, &mut dyn Iterator<Item = &PageInput>) -> Result<()>
        + Send
        + Sync
        + 'static,
    ) -> Result<Option<State>> {
        let (visit, caller, mut spans) = (Arc::new(visit), Arc::new(()), Vec::new());
        for (group_index, group) in groups.iter().enumerate() {
            let (scope, sizes) = (group.create_scope(group_index), group.list_load_sizes());
            spans.extend(sizes.enumerate().map(|(index, size)| (scope.clone(), index, size)));
        }
        for window in split_by_size(spans, WINDOW_BYTES, |(.., size)| *size) {
            let (mut pages, mut missing) = (Vec::new(), Vec::new());
            for (scope, index, size) in window {
                match groups[scope.index].get_cached_page(&scope, index) {
                    Some(page) => pages.push(page),
                    None => missing.push((scope, index, size)),
                }
            }
            let mut memory = None;
            if !missing.is_empty() {
                let bytes = missing.iter().map(|(.., size)| u64::from(*size)).sum();
                let admission = &self.node.store.admission;
                memory = Some(admission.admit_step(Resource::SearchMemory, self.flow, bytes).await);
                let mut loads = stream::iter(0..missing.len())
                    .map(|index| {
                        let (scope, span_index, _) = &missing[index];
                        groups[scope.index].load_page(scope, *span_index)
                    })
                    .buffered(CONCURRENCY);
                while let Some(page) = loads.try_next().await? {
                    let Some(page) = page else { return Ok(None) };
                    pages.push(page);
                }
            }
            // If this future is dropped, the step ends at the next page, and nothing reads its result.
            let (visit, caller) = (visit.clone(), Arc::downgrade(&caller));
            let step = move || {
                let _memory = memory;
                let mut pages = pages.iter().take_while(|_| caller.strong_count() > 0);
                visit(&mut state, &mut pages).map(|()| state)
            };
            state = run_step(self.node, self.flow, step).await?;
        }
        Ok(Some(state))
    }
}
