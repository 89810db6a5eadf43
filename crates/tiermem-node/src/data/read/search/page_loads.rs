//! Loads and builds the pages that are not in DRAM. Small pages share their steps and their fetches, also
//! across groups, so the work of a search follows its bytes and not the number of its groups.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::BULK_STEP_BYTES;
use tiermem_holder::is_only_in_archive;
use tiermem_proto::Result;
use tiermem_search::{PageBuilder, PageFormat, PageInput, PageSpan, has_documents};
use tiermem_shard::query::Slice;
use tiermem_shard::{DurableTier, Slot};
use tiermem_transport::split_by_size;

use super::super::archive_fetch::MIN_FETCH_COST;
use super::super::bulk::{Parts, compute_cost};
use super::super::{Reader, measure_payloads, measure_slices};
use super::group::SearchedGroup;
use super::shared_fetch::fetch_together;
use super::{CONCURRENCY, Search, estimate_scan_rows, run_step};

/// The memory of the payload row of a document, and of its row in a page.
const DOCUMENT_BYTES: u64 = 512;
/// The cost of the small pages that share a fetch from the archive: their bytes, and a GET for each pack.
const ARCHIVE_BATCH_BYTES: u64 = 4 << 20;

/// One page of a search.
#[derive(Clone)]
pub(super) struct SearchedPage {
    pub group: Arc<SearchedGroup>,
    pub span_index: usize,
}

/// A page that is not in DRAM, and the payloads from which it is created.
struct PageLoad {
    page: SearchedPage,
    slices: Vec<Slice>,
}

/// Creates the data of a page from the result of its fetch, and the slots of the fetched payloads.
type CreatePage = fn(&SearchedPage, Result<Parts>, Vec<Slot>) -> Result<Option<Bytes>>;

impl SearchedPage {
    pub fn get_span(&self) -> &PageSpan {
        &self.group.get_spans()[self.span_index]
    }

    /// The memory for building the page: its documents, and the page.
    pub fn estimate_build_bytes(&self) -> u64 {
        let (span, group_bytes) =
            (self.get_span(), self.group.record.get_logical_usage().sum_bytes());
        2 * span.estimate_source_bytes().min(group_bytes)
            + DOCUMENT_BYTES * span.document_count as u64
    }

    pub fn find_in_dram(&self) -> Option<PageInput> {
        let Reader { node, group, touch_time, .. } = &self.group.reader;
        let data = node.store.dram.get(group, &[self.get_span().id], *touch_time).pop()??;
        self.is_usable(&data).then(|| self.create_input(data))
    }

    fn is_usable(&self, data: &[u8]) -> bool {
        has_documents(data, self.get_span())
            && PageFormat::decode(data) >= Some(self.group.min_page_format)
    }

    fn create_input(&self, data: Bytes) -> PageInput {
        PageInput::new(self.group.scope.clone(), data, self.get_span().removed.clone())
    }

    /// Selects the stored page; nothing if it is on a slower tier than its documents.
    fn select_stored_page(self) -> Result<PageLoad> {
        let (SearchedGroup { reader, rows, .. }, span) = (&*self.group, self.get_span());
        let mut slice =
            span.stored_slot.map_or(Ok(None), |slot| reader.select_payload(rows, slot))?;
        if slice.as_ref().is_some_and(|slice| is_only_in_archive(&slice.payload))
            && !reader.has_cold_document(rows, span.slots.clone())?
        {
            slice = None;
        }
        Ok(PageLoad { page: self, slices: Vec::from_iter(slice) })
    }

    fn select_documents(self) -> Result<PageLoad> {
        let SearchedGroup { reader, rows, attached_copies, .. } = &*self.group;
        let mut slices = reader.list_documents(rows, self.get_span().slots.clone())?;
        slices.iter_mut().for_each(|slice| attached_copies.add_location(&mut slice.payload));
        Ok(PageLoad { page: self, slices })
    }

    /// Returns the stored page if the search can use it, and has an outdated one replaced.
    fn check_stored_page(&self, parts: Result<Parts>, slots: Vec<Slot>) -> Result<Option<Bytes>> {
        // The fetch reports damaged copies, and repair drops a page that has no other.
        let data = parts.ok().flatten().and_then(|mut parts| parts.pop());
        let Some((data, &slot)) = data.zip(slots.first()) else { return Ok(None) };
        let SearchedGroup { reader, rows, record, min_page_format, .. } = &*self.group;
        let reader = Reader { touch_time: None, ..reader.clone() };
        // Format 4 serves nearly all searches, so only one that it cannot serve replaces it.
        let required_format = (*min_page_format).clamp(PageFormat::V4, reader.select_page_format());
        if !has_documents(&data, self.get_span()) {
            reader.node.page_writer.replace_page(&reader, slot);
        } else if PageFormat::decode(&data) < Some(required_format) {
            let stored = reader.select_payload(rows, slot)?;
            let is_archived = record.placement.tier == DurableTier::Archive
                || stored.is_some_and(|slice| is_only_in_archive(&slice.payload));
            if !is_archived {
                reader.node.page_writer.replace_page(&reader, slot);
            } else if !self.is_usable(&data) {
                reader.node.page_writer.schedule_archived_page(&reader, slot);
            }
        }
        Ok(Some(data).filter(|data| self.is_usable(data)))
    }

    /// Returns `None` if a document has been collected.
    fn build_page(&self, parts: Result<Parts>, slots: Vec<Slot>) -> Result<Option<Bytes>> {
        let Some(parts) = parts? else { return Ok(None) };
        let documents = Vec::from_iter(slots.into_iter().zip(parts));
        Ok(Some(PageBuilder::new(&documents, PageFormat::V5)?.build()))
    }
}

impl PageLoad {
    fn find_archived_slice(&self) -> Option<&Slice> {
        self.slices.iter().find(|slice| is_only_in_archive(&slice.payload))
    }
}

/// Divides `loads` into batches that share a fetch. No local page waits for the archive.
fn split_into_batches(loads: Vec<PageLoad>) -> impl Iterator<Item = Vec<PageLoad>> {
    let (mut archived, local): (Vec<_>, Vec<_>) =
        loads.into_iter().partition(|load| load.find_archived_slice().is_some());
    let get_location = |load: &PageLoad| {
        load.find_archived_slice()?.payload.locations.first().map(|copy| (copy.file, copy.offset))
    };
    archived.sort_by_cached_key(get_location);
    // A large page stays alone, so that concurrent searches share its fetch.
    let mut last_pack = None;
    let add_cost = |load: PageLoad| {
        let packs = load.slices.iter().filter(|slice| is_only_in_archive(&slice.payload));
        let packs = packs.map(|slice| slice.payload.locations.first().map(|copy| copy.file));
        let request_count =
            packs.filter(|pack| std::mem::replace(&mut last_pack, *pack) != *pack).count();
        let cost = match measure_payloads(&load.slices) {
            MIN_FETCH_COST.. => ARCHIVE_BATCH_BYTES,
            bytes => {
                bytes
                    + DOCUMENT_BYTES * load.slices.len() as u64
                    + MIN_FETCH_COST * request_count as u64
            }
        };
        (load, cost.min(ARCHIVE_BATCH_BYTES) as u32)
    };
    let archived = Vec::from_iter(archived.into_iter().map(add_cost));
    let compute_local_cost =
        |load: &PageLoad| compute_cost(&load.slices).min(BULK_STEP_BYTES) as u32;
    let archived = split_by_size(archived, ARCHIVE_BATCH_BYTES, |(_, cost)| *cost).into_iter();
    let archived = archived.map(|batch| batch.into_iter().map(|(load, _)| load).collect());
    archived.chain(split_by_size(local, BULK_STEP_BYTES, compute_local_cost))
}

impl Search<'_> {
    /// Returns each of `pages` with its stored page, or with `None` if that cannot be used.
    pub(super) async fn load_stored_pages(
        &self,
        pages: Vec<SearchedPage>,
    ) -> Result<Vec<(SearchedPage, Option<PageInput>)>> {
        let count_rows = |page: &SearchedPage| match page.group.record.usage.cold_bytes {
            0 => estimate_scan_rows(0),
            _ => estimate_scan_rows(page.get_span().document_count as u64),
        };
        let loads = self.map_in_steps(pages, count_rows, SearchedPage::select_stored_page).await?;
        self.run_loads(loads, SearchedPage::check_stored_page).await
    }

    /// Builds `pages` from their documents. Returns `None` if one has been collected.
    pub(super) async fn build_pages(
        &self,
        pages: Vec<SearchedPage>,
    ) -> Result<Option<Vec<PageInput>>> {
        let count_rows =
            |page: &SearchedPage| estimate_scan_rows(page.get_span().document_count as u64);
        let count_excess = |page: &SearchedPage, bytes: u64| {
            bytes.saturating_sub(page.get_span().estimate_source_bytes())
        };
        let loads = self.map_in_steps(pages, count_rows, SearchedPage::select_documents).await?;
        let excesses =
            loads.iter().map(|load| count_excess(&load.page, measure_slices(&load.slices)));
        self.memory.grow_buffer(excesses.sum()).await?;
        let results = self.run_loads(loads, SearchedPage::build_page).await?;
        let excesses = (results.iter()).filter_map(|(page, input)| {
            Some(count_excess(page, input.as_ref()?.data.len() as u64))
        });
        self.memory.grow_buffer(excesses.sum()).await?;
        Ok(results.into_iter().map(|(_, input)| input).collect())
    }

    async fn run_loads(
        &self,
        loads: Vec<PageLoad>,
        create_page: CreatePage,
    ) -> Result<Vec<(SearchedPage, Option<PageInput>)>> {
        // It precedes the locks, whose holders may be waiting for the archive.
        self.memory.prepare_fetch(loads.iter().find_map(PageLoad::find_archived_slice)).await?;
        let batches = split_into_batches(loads).map(|batch| self.run_batch(batch, create_page));
        stream::iter(Vec::from_iter(batches)).buffer_unordered(CONCURRENCY).try_concat().await
    }

    async fn run_batch(
        &self,
        mut loads: Vec<PageLoad>,
        create_page: CreatePage,
    ) -> Result<Vec<(SearchedPage, Option<PageInput>)>> {
        loads.sort_unstable_by_key(|load| load.page.get_span().id);
        let (mut results, mut pending, mut requests) = (Vec::new(), Vec::new(), Vec::new());
        for PageLoad { page, slices } in loads {
            let lock = page.group.lock_page(page.get_span().id).await;
            if let Some(input) = page.find_in_dram() {
                results.push((page, Some(input)));
            } else {
                let slots = Vec::from_iter(slices.iter().map(|slice| slice.slot));
                requests.push((page.group.clone(), slices));
                pending.push((page, slots, lock));
            }
        }
        if pending.is_empty() {
            return Ok(results);
        }
        let fetched = fetch_together(requests).await?;
        let create_pages = move || {
            for ((page, slots, _lock), parts) in pending.into_iter().zip(fetched) {
                let data = create_page(&page, parts, slots)?;
                data.iter().for_each(|data| page.group.cache_page(page.get_span().id, data));
                let input = data.map(|data| page.create_input(data));
                results.push((page, input));
            }
            Ok(results)
        };
        run_step(self.node, self.flow, create_pages).await
    }
}
