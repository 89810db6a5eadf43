//! Linearizable searches: one confirmed snapshot of each group, the pages of exactly its documents,
//! and then the objects of the hits.

mod fields;
mod group;
mod hits;
mod memory;
mod page_replacement;
mod page_scan;
mod page_writer;
mod second_pass;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::{FlowId, Resource, SEARCH_STEP_COST};
use tiermem_proto::search_limits::encode_search_start;
use tiermem_proto::{Error, ErrorKind, GroupKey, Result, api};
use tiermem_replica::{AttachedCopies, Shard};
use tiermem_search::{
    BASE_CANDIDATE_BYTES, Query, Scan, check_response_size, count_terms, create_term_mismatch_error,
};
use tiermem_shard::search::{find_next_shard_cursor, has_other_objects};
use tiermem_shard::{GroupRecord, query};
use tiermem_storage::index::Keyspace;
use tokio::sync::oneshot;

pub(in crate::data) use self::fields::{assign_write_times, encode_search_fields};
use self::group::SearchedGroup;
use self::memory::SearchMemory;
pub(crate) use self::page_replacement::register_calls;
use self::page_scan::PageVisitor;
pub use self::page_writer::PageWriter;
use super::{MAX_RESTARTS, Reader, create_overwritten_error};
use crate::data::subtask::Subtask;
use crate::node::Node;

/// The groups that a search opens at a time, and the pages that it loads.
const CONCURRENCY: usize = 48;
/// The group rows that are read without yielding.
const LISTING_LENGTH: usize = 256;
/// The memory of one document in a ranking, with its candidates.
const RANKED_DOCUMENT_BYTES: u64 = 1 << 10;
/// A search up to this depth reserves its rankings without counting the documents of its groups.
const MAX_UNCOUNTED_DEPTH: u64 = 1024;
/// A search with more bytes of filter and text compiles them outside the request workers.
const MAX_DIRECT_QUERY_BYTES: usize = 4 << 10;
/// The memory of a compiled filter for each byte of its JSON. A list of short values takes the most.
const FILTER_MEMORY_FACTOR: u64 = 16;
/// The memory of one open group without its key, with its cache and one span.
const OPEN_GROUP_BYTES: u64 = 2 << 10;
/// The first attempt of a search keeps the locations of at most this many attached payloads.
const MAX_INITIAL_ATTACHMENT_COUNT: usize = 256;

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
    memory: SearchMemory<'a>,
    /// The number of ranked documents for which each attempt reserves memory at its start.
    reserved_depth: u64,
}

/// A response with `shard` to a request without it means that the namespace spans shards.
pub(crate) async fn search(
    node: &Arc<Node>,
    tenant: &str,
    request: &api::SearchRequest,
    send_to_shard: Option<&SendToShard>,
) -> Result<api::SearchResponse> {
    // A large query is compiled only by the leader, and only after the admission of its memory.
    let is_large = request.filter_json.len() + request.text().len() > MAX_DIRECT_QUERY_BYTES;
    let query = if is_large { Query::compile_ranking(request) } else { Query::compile(request) }?;
    let (reserved_depth, query) = (query.get_depth() as u64, Arc::new(query));
    let (key, flow) = (encode_search_start(tenant, request), FlowId::of_tenant(tenant));
    let shard = node.replicas.find_key_leader(&key)?;
    node.store.admission.check_delay(Resource::SearchSteps, flow)?;
    let memory = SearchMemory::admit(&node.store.admission, flow).await?;
    let mut search =
        Search { node, shard, tenant, request, query, flow, send_to_shard, memory, reserved_depth };
    if reserved_depth > MAX_UNCOUNTED_DEPTH {
        search.reserved_depth = Box::pin(search.estimate_ranked_count(&key)).await?;
    }
    for attempt_index in 0..MAX_RESTARTS {
        search.memory.begin_attempt(search.estimate_initial_bytes()).await?;
        if is_large && attempt_index == 0 {
            let request = request.clone();
            search.query = Arc::new(run_step(node, flow, move || Query::compile(&request)).await?);
        }
        let rows = search.shard.take_owning_snapshot(&key).await?.rows;
        let attached_copies = search.copy_attached_locations(attempt_index > 0);
        if let Some(response) = search.run_attempt(&rows, attached_copies).await? {
            return Ok(response);
        }
    }
    Err(create_overwritten_error())
}

impl Search<'_> {
    /// The memory of the compiled filter, the candidates and the rankings.
    fn estimate_initial_bytes(&self) -> u64 {
        let api::SearchRequest { filter_json, vector, .. } = self.request;
        filter_json.len() as u64 * FILTER_MEMORY_FACTOR
            + if vector.is_empty() { 0 } else { BASE_CANDIDATE_BYTES }
            + self.reserved_depth * RANKED_DOCUMENT_BYTES
    }

    /// The most documents that a ranking of the groups with `records` can have.
    fn count_ranked_documents<'r>(&self, records: impl Iterator<Item = &'r GroupRecord>) -> u64 {
        let document_count = records.map(|record| record.get_search_state().document_count).sum();
        (self.query.get_depth() as u64).min(document_count)
    }

    /// [`Self::count_ranked_documents`] in a separate snapshot of the shard that owns `key`. It keeps no
    /// memory, so that the search can then wait for all that it needs.
    async fn estimate_ranked_count(&self, key: &[u8]) -> Result<u64> {
        self.memory.begin_attempt(0).await?;
        let rows = self.shard.take_owning_snapshot(key).await?.rows;
        let groups = self.list_groups(&rows, &mut Vec::new()).await?;
        self.memory.release_permits().await;
        Ok(self.count_ranked_documents(groups.iter().map(|(_, record)| record)))
    }

    /// The replica forgets the location of an attached payload soon after its overwrite. Copying many
    /// locations would delay the commits of a busy shard, so only a search that `has_restarted` does that.
    fn copy_attached_locations(&self, has_restarted: bool) -> Arc<AttachedCopies> {
        let copies = self.shard.attachments.copies.lock();
        match has_restarted || copies.0.len() <= MAX_INITIAL_ATTACHMENT_COUNT {
            true => Arc::new(copies.clone()),
            false => Arc::default(),
        }
    }

    /// Returns `None` if a version that the attempt needs has been collected.
    async fn run_attempt(
        &self,
        rows: &Keyspace,
        attached_copies: Arc<AttachedCopies>,
    ) -> Result<Option<api::SearchResponse>> {
        let Self { node, request, query, .. } = self;
        let mut response = api::SearchResponse::default();
        if request.group.is_none() {
            let cursor =
                node.member.check_index(find_next_shard_cursor(rows, &self.encode_prefix()))?;
            response.shard =
                (request.shard.is_some() || !cursor.is_empty()).then_some(api::ShardSearch {
                    cursor,
                    statistics: None,
                    keys_only: self.is_keys_only(),
                });
            if request.shard.is_none() && response.shard.is_some() {
                return Ok(Some(response));
            }
        }
        let records = self.list_groups(rows, &mut response.partial_groups).await?;
        let groups = self.open_groups(rows, records, attached_copies).await?;
        let ranked_count = self.count_ranked_documents(groups.iter().map(|group| &group.record));
        let added_count = ranked_count.saturating_sub(self.reserved_depth);
        self.memory.retain_bytes(added_count * RANKED_DOCUMENT_BYTES).await?;
        let _touch_guard = self.touch_after_archive_wait(&groups);
        let mut statistics = (request.shard.as_ref())
            .and_then(|shard| shard.statistics.clone())
            .unwrap_or_else(|| query.create_statistics());
        if query.has_text() {
            let visitor = PageVisitor::<(Arc<Query>, _)> {
                visit: |(query, sums), pages| count_terms(query, pages, sums),
                uses_filter: false,
            };
            let count = self.visit_pages(&groups, (query.clone(), statistics), visitor);
            let Some((_, sums)) = count.await? else { return Ok(None) };
            statistics = self.search_later_shards(sums, &mut response).await?;
        }
        let scan = Scan::new(query.clone(), &statistics);
        let visitor = PageVisitor { visit: Scan::add_pages, uses_filter: true };
        let Some(scan) = self.visit_pages(&groups, scan, visitor).await? else { return Ok(None) };
        let Some(scan) = self.run_second_pass(&groups, scan).await? else { return Ok(None) };
        let Some(scan) = self.rescore_candidates(&groups, scan).await? else { return Ok(None) };
        let ranked = match request.shard {
            Some(_) => scan.into_rankings(),
            None => query.select_hits(scan.into_rankings()),
        };
        let Some(hits) = self.fetch_hits(&groups, ranked).await? else { return Ok(None) };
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

    fn is_keys_only(&self) -> bool {
        self.request.shard.as_ref().is_some_and(|shard| shard.keys_only)
    }

    /// Touches `groups` when the result is dropped, if the search has waited for the archive. A retry
    /// after a timeout then finds them promoted. An earlier promotion would repeat the GETs of the search.
    fn touch_after_archive_wait(
        &self,
        groups: &Arc<[SearchedGroup]>,
    ) -> Option<oneshot::Sender<()>> {
        if self.request.no_touch || groups.iter().all(|group| group.record.usage.cold_bytes == 0) {
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        let (groups, has_waited) = (groups.clone(), self.memory.has_archive_permit.clone());
        self.node.member.tasks.spawn(async move {
            let _ = receiver.await;
            if has_waited.load(Ordering::Relaxed) {
                groups.iter().for_each(SearchedGroup::record_touch);
            }
        });
        Some(sender)
    }

    /// `statistics` cover this shard and the earlier ones. Returns those of the whole search, and adds
    /// the results of the later shards to `response`.
    async fn search_later_shards(
        &self,
        statistics: api::TextStatistics,
        response: &mut api::SearchResponse,
    ) -> Result<api::TextStatistics> {
        let Some(shard) = &mut response.shard else { return Ok(statistics) };
        shard.statistics = Some(statistics);
        if !shard.cursor.is_empty() {
            let send =
                self.send_to_shard.ok_or_else(|| Error::internal("send_to_shard is unset"))?;
            let call =
                send(api::SearchRequest { shard: Some(shard.clone()), ..self.request.clone() });
            // The next shard may need the same memory, so waiting searches must not hold it.
            self.memory.release_permits().await;
            // In a task, so that the depth of the stack does not grow with the shards of this node.
            let later = Subtask::spawn(&self.node.member.tasks, call).join().await?;
            // A node of cluster version 6 refuses the statistics if it splits the text into other terms.
            let later = later.map_err(|error| {
                let is_mismatch = error.kind() == ErrorKind::InvalidArgument
                    && error.message.contains("shard.statistics do not belong");
                if is_mismatch { create_term_mismatch_error() } else { error }
            })?;
            self.memory.retain_bytes(prost::Message::encoded_len(&later) as u64).await?;
            (*shard, response.hits) = (later.shard.unwrap_or_default(), later.hits);
            response.partial_groups.extend(later.partial_groups);
        }
        let totals = shard.statistics.clone().filter(|_| shard.cursor.is_empty());
        let totals = totals
            .ok_or_else(|| Error::internal("the next shard has returned no total statistics"))?;
        self.query.check_totals(&totals, self.request.text()).map(|()| totals)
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
            let mut bytes = 0;
            for (group, record) in page {
                if record.get_search_state().document_count > 0 {
                    bytes += OPEN_GROUP_BYTES + group.as_bytes().len() as u64;
                    groups.push((group, record));
                }
            }
            self.memory.retain_bytes(bytes).await?;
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
        attached_copies: Arc<AttachedCopies>,
    ) -> Result<Arc<[SearchedGroup]>> {
        let touch_time = (!self.request.no_touch).then(|| self.node.member.get_access_time());
        let (node, shard, flow, rows) =
            (self.node.clone(), self.shard.clone(), self.flow, rows.clone());
        let min_page_format = self.query.get_min_page_format();
        let open = move |(group, record)| {
            let reader =
                Reader { node: node.clone(), shard: shard.clone(), group, touch_time, flow };
            SearchedGroup::open(
                reader,
                rows.clone(),
                record,
                attached_copies.clone(),
                min_page_format,
            )
        };
        let groups = stream::iter(records).map(open).buffered(CONCURRENCY);
        Ok(groups.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }
}
