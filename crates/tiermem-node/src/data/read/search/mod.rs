//! Linearizable searches: one confirmed snapshot of each group, the pages of exactly its documents,
//! and then the objects of the hits.

mod fields;
mod group;
mod hits;
mod listing;
mod memory;
mod page_loads;
mod page_replacement;
mod page_scan;
mod page_writer;
mod second_pass;
mod shared_fetch;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::BoxFuture;
use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::{FlowId, Resource, SEARCH_STEP_COST};
use tiermem_proto::search_limits::encode_search_start;
use tiermem_proto::{Error, ErrorKind, Result, api};
use tiermem_replica::{AttachedCopies, Shard};
use tiermem_search::{
    BASE_CANDIDATE_BYTES, Query, Scan, check_response_size, count_terms, create_term_mismatch_error,
};
use tiermem_shard::GroupRecord;
use tiermem_shard::search::find_next_shard_cursor;
use tiermem_storage::index::Keyspace;
use tiermem_transport::split_by_size;
use tokio::sync::oneshot;

pub(in crate::data) use self::fields::{assign_write_times, encode_search_fields};
use self::group::{SearchedGroup, record_touches};
use self::listing::encode_prefix;
pub(crate) use self::listing::list_shard_cursors;
use self::memory::SearchMemory;
pub(crate) use self::page_replacement::register_calls;
use self::page_scan::PageVisitor;
pub use self::page_writer::PageWriter;
use super::{MAX_RESTARTS, create_overwritten_error};
use crate::data::subtask::Subtask;
use crate::node::Node;

/// The steps and the fetches that a search runs at a time.
const CONCURRENCY: usize = 48;
/// The index rows that one step reads for several groups or pages. That takes a few milliseconds.
const STEP_ROW_COUNT: u64 = 4096;
/// Finding the first row of a group takes about as long as reading this many rows.
const SEEK_ROW_COUNT: u64 = 8;
/// Each round of a search in name order lists this many times the documents of the previous one.
const LISTING_GROWTH: u64 = 4;
/// The memory of one document in a ranking, with its candidates.
const RANKED_DOCUMENT_BYTES: u64 = 1 << 10;
/// A search up to this depth reserves its rankings without counting the documents of its groups.
const MAX_UNCOUNTED_DEPTH: u64 = 1024;
/// A search with more bytes of filter and text compiles them outside the request workers.
const MAX_DIRECT_QUERY_BYTES: usize = 4 << 10;
/// The memory of a compiled filter for each byte of its JSON. A list of short values takes the most.
const FILTER_MEMORY_FACTOR: u64 = 16;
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

/// The share of a step that a scan of `document_count` documents takes, in rows.
fn estimate_scan_rows(document_count: u64) -> u32 {
    (SEEK_ROW_COUNT + document_count).min(STEP_ROW_COUNT) as u32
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
        let groups = self
            .list_groups(&rows, &mut self.begin_listing(), self.query.get_depth() as u64)
            .await?;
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
            let cursor = node
                .member
                .check_index(find_next_shard_cursor(rows, &encode_prefix(self.tenant, request)))?;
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
        let (mut listing, mut groups, mut touch_guards) =
            (self.begin_listing(), Vec::new(), Vec::new());
        let (mut earlier_scan, mut reserved_depth) = (None, self.reserved_depth);
        // A search in name order needs only the first groups. Any other has a single round.
        let mut min_count = if query.ranks_by_name() { query.get_depth() as u64 } else { u64::MAX };
        let scan = loop {
            let records = self.list_groups(rows, &mut listing, min_count).await?;
            let start = groups.len();
            groups.extend(self.open_groups(rows, records, start, &attached_copies).await?);
            let ranked_count =
                self.count_ranked_documents(groups.iter().map(|group| &group.record));
            let added_count = ranked_count.saturating_sub(reserved_depth);
            self.memory.retain_bytes(added_count * RANKED_DOCUMENT_BYTES).await?;
            reserved_depth += added_count;
            let new_groups = &groups[start..];
            touch_guards.extend(self.touch_after_archive_wait(new_groups));
            let scan = match earlier_scan.take() {
                Some(scan) => Some(scan),
                None => self.create_scan(new_groups, &mut response).await?,
            };
            let Some(scan) = scan else { return Ok(None) };
            let visitor = PageVisitor { visit: Scan::add_pages, uses_filter: true };
            let Some(scan) = self.visit_pages(new_groups, scan, visitor).await? else {
                return Ok(None);
            };
            if listing.is_complete || scan.has_all_names() {
                break scan;
            }
            (earlier_scan, min_count) = (Some(scan), min_count.saturating_mul(LISTING_GROWTH));
        };
        response.partial_groups.splice(..0, listing.partial_groups);
        let groups = Arc::<[_]>::from(groups);
        let Some(scan) = self.run_second_pass(&groups, scan).await? else { return Ok(None) };
        let Some(scan) = self.rescore_candidates(&groups, scan).await? else { return Ok(None) };
        let ranked = match request.shard {
            Some(_) => scan.into_rankings(),
            None => query.select_hits(scan.into_rankings()),
        };
        let Some(hits) = self.fetch_hits(&groups, ranked).await? else { return Ok(None) };
        record_touches(&groups);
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

    /// With text, `groups` must be all of this shard. Returns `None` as [`Self::visit_pages`] does.
    async fn create_scan(
        &self,
        groups: &[Arc<SearchedGroup>],
        response: &mut api::SearchResponse,
    ) -> Result<Option<Scan>> {
        let Self { request, query, .. } = self;
        let mut statistics = (request.shard.as_ref())
            .and_then(|shard| shard.statistics.clone())
            .unwrap_or_else(|| query.create_statistics());
        if query.has_text() {
            let visitor = PageVisitor::<(Arc<Query>, _)> {
                visit: |(query, sums), pages| count_terms(query, pages, sums),
                uses_filter: false,
            };
            let count = self.visit_pages(groups, (query.clone(), statistics), visitor);
            let Some((_, sums)) = count.await? else { return Ok(None) };
            statistics = self.search_later_shards(sums, response).await?;
        }
        Ok(Some(Scan::new(query.clone(), &statistics)))
    }

    /// Applies `work` to all `items`, in concurrent steps that each read about `STEP_ROW_COUNT` rows.
    async fn map_in_steps<Item: Send + 'static, Output: Send + 'static>(
        &self,
        items: Vec<Item>,
        count_rows: impl Fn(&Item) -> u32,
        work: fn(Item) -> Result<Output>,
    ) -> Result<Vec<Output>> {
        let steps = split_by_size(items, STEP_ROW_COUNT, count_rows).into_iter().map(|items| {
            run_step(self.node, self.flow, move || {
                items.into_iter().map(work).collect::<Result<Vec<_>>>()
            })
        });
        stream::iter(Vec::from_iter(steps)).buffered(CONCURRENCY).try_concat().await
    }

    fn is_keys_only(&self) -> bool {
        self.request.shard.as_ref().is_some_and(|shard| shard.keys_only)
    }

    /// Touches `groups` when the result is dropped, if the search has waited for the archive. A retry
    /// after a timeout then finds them promoted. An earlier promotion would repeat the GETs of the search.
    fn touch_after_archive_wait(
        &self,
        groups: &[Arc<SearchedGroup>],
    ) -> Option<oneshot::Sender<()>> {
        if self.request.no_touch || groups.iter().all(|group| group.record.usage.cold_bytes == 0) {
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        let (groups, has_waited) = (groups.to_vec(), self.memory.has_archive_permit.clone());
        self.node.member.tasks.spawn(async move {
            let _ = receiver.await;
            if has_waited.load(Ordering::Relaxed) {
                record_touches(&groups);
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
}
