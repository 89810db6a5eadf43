//! The pages of one snapshot of a group.
//!
//! Pages are copies in the DRAM tier, and the layout is the attachment of the group there. They
//! therefore share its budget, and leave with the group at an eviction or an erasure.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_holder::is_only_in_archive;
use tiermem_migration::Leadership;
use tiermem_proto::{AgingTime, PayloadId, Result};
use tiermem_replica::AttachedCopies;
use tiermem_search::{
    GroupScope, Layout, PageBuilder, PageFormat, PageInput, PageSpan, has_documents,
};
use tiermem_shard::query::{self, Slice};
use tiermem_shard::search::scan_documents;
use tiermem_shard::{DurableTier, GroupRecord, Slot};
use tiermem_storage::index::Keyspace;
use tokio::time::Instant;

use super::super::bulk::{Parts, PlanSource};
use super::super::inline_source::InlineSource;
use super::super::{Reader, SMALL_READ_BYTES, measure_payloads, measure_slices, split_windows};
use super::memory::SearchMemory;
use super::run_step;

/// The payload bytes that one fetch holds.
const FETCH_BYTES: u64 = 8 << 20;
/// The charge for a cache, and for each of its spans.
const CACHE_BYTES: u64 = 3 << 10;
const SPAN_BYTES: u64 = 256;
/// The memory of the payload row of a document, and of its row in a page.
const DOCUMENT_BYTES: u64 = 512;

/// The page writer skips documents in the archive. The searches of an unchanged group therefore
/// schedule it again, once in this period.
const SCHEDULE_INTERVAL: Duration = Duration::from_secs(10);

/// What the searches of a group share during one term.
struct GroupCache {
    leadership: Weak<Leadership>,
    /// It is locked during an update, so that concurrent searches scan the index once.
    layout: Arc<tokio::sync::Mutex<Arc<Layout>>>,
    /// The same for the loads of pages, by the ID of their span.
    load_locks: Mutex<BTreeMap<PayloadId, Weak<tokio::sync::Mutex<()>>>>,
    /// The latest touch of all documents; `NEVER` while one runs.
    touch_time: Mutex<Option<AgingTime>>,
    schedule_time: Mutex<Instant>,
}

impl GroupCache {
    /// Returns the cache of the group of `reader`. A new one is attached only for a touch.
    fn find_or_create(reader: &Reader) -> Arc<Self> {
        let Reader { node, shard, group, .. } = reader;
        let leadership = node.migrator.get_leadership(shard).ok();
        let weak = leadership.as_ref().map(Arc::downgrade).unwrap_or_default();
        Self::find(reader).filter(|cache| cache.leadership.ptr_eq(&weak)).unwrap_or_else(|| {
            let (layout, load_locks, touch_time) = Default::default();
            let cache = Arc::new(Self {
                leadership: weak,
                layout,
                load_locks,
                touch_time,
                schedule_time: Instant::now().into(),
            });
            if let Some(time) = reader.touch_time.filter(|_| leadership.is_some()) {
                node.store.dram.set_attachment(group, cache.clone(), CACHE_BYTES, time);
            }
            cache
        })
    }

    fn find(reader: &Reader) -> Option<Arc<Self>> {
        reader.node.store.dram.get_attachment(&reader.group)?.downcast().ok()
    }

    async fn lock_page(&self, id: PayloadId) -> tokio::sync::OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.load_locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(id, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// The time with which `reader` may add to DRAM. After an erasure, it must not bring data back.
    fn get_insertion_time(self: &Arc<Self>, reader: &Reader) -> Option<AgingTime> {
        reader
            .touch_time
            .filter(|_| Self::find(reader).is_some_and(|cache| Arc::ptr_eq(&cache, self)))
    }

    /// Replaces `layout` by that of `record`, and drops the pages that it no longer has.
    fn update_layout(
        self: &Arc<Self>,
        layout: &mut Arc<Layout>,
        (reader, rows, record): (&Reader, &Keyspace, &GroupRecord),
    ) -> Result<Arc<Layout>> {
        let Reader { node, group, .. } = reader;
        let new = layout.update(rows, (group, record), || node.store.allocate_payload_id());
        let old = std::mem::replace(layout, Arc::new(node.member.check_index(new)?));
        let mut ids = Vec::from_iter(layout.spans.iter().map(|span| span.id));
        ids.sort_unstable();
        let obsolete =
            old.spans.iter().map(|span| span.id).filter(|id| ids.binary_search(id).is_err());
        node.store.dram.remove_payloads(group, &Vec::from_iter(obsolete));
        if let Some(time) = self.get_insertion_time(reader) {
            let span_bytes = layout.spans.iter().map(|span| SPAN_BYTES + span.measure_slots());
            let bytes = CACHE_BYTES + span_bytes.sum::<u64>();
            node.store.dram.set_attachment(group, self.clone(), bytes, time);
        }
        Ok(layout.clone())
    }
}

/// One snapshot of a group, with the layout of its pages.
pub(super) struct SearchedGroup {
    pub reader: Reader,
    pub rows: Keyspace,
    pub record: GroupRecord,
    layout: Arc<Layout>,
    cache: Arc<GroupCache>,
    min_page_format: PageFormat,
    /// Those of the shard at about the time of `rows`.
    pub attached_copies: Arc<AttachedCopies>,
}

impl SearchedGroup {
    /// The memory for building the page of `span`: its documents, and the page.
    pub fn estimate_build_bytes(&self, span: &PageSpan) -> u64 {
        let group_bytes = self.record.get_logical_usage().sum_bytes();
        2 * span.estimate_source_bytes().min(group_bytes)
            + DOCUMENT_BYTES * span.document_count as u64
    }

    /// `record` is from the confirmed snapshot `rows`. If another search has seen a later state, this
    /// one takes a new snapshot, and returns `None` if that lacks the group.
    pub async fn open(
        reader: Reader,
        mut rows: Keyspace,
        mut record: GroupRecord,
        attached_copies: Arc<AttachedCopies>,
        min_page_format: PageFormat,
    ) -> Result<Option<Self>> {
        let (Reader { node, shard, group, .. }, cache) =
            (&reader, GroupCache::find_or_create(&reader));
        let mut latest = cache.layout.clone().lock_owned().await;
        if latest.position > record.get_search_position() {
            rows = shard.take_owning_snapshot(group.as_bytes()).await?.rows;
            let Some(current) = node.member.check_index(query::get_group(&rows, group))? else {
                return Ok(None);
            };
            record = current;
        }
        let layout = if latest.position == record.get_search_position() {
            let mut schedule_time = cache.schedule_time.lock();
            if schedule_time.elapsed() >= SCHEDULE_INTERVAL {
                *schedule_time = Instant::now();
                node.page_writer.schedule_group(node, group, &record);
            }
            latest.clone()
        } else {
            node.page_writer.schedule_group(node, group, &record);
            let (cache, state) = (cache.clone(), (reader.clone(), rows.clone(), record.clone()));
            let update = move || cache.update_layout(&mut latest, (&state.0, &state.1, &state.2));
            run_step(node, reader.flow, update).await?
        };
        Ok(Some(Self { reader, rows, record, layout, cache, min_page_format, attached_copies }))
    }

    pub fn create_scope(&self, index: usize) -> Arc<GroupScope> {
        let record_with_deletions =
            (!self.record.range_deletions.is_empty()).then(|| self.record.clone());
        Arc::new(GroupScope {
            index,
            key: self.reader.group.clone(),
            record_with_deletions,
            write_time_ranges: self.record.get_search_state().write_time_ranges.clone(),
        })
    }

    pub fn get_spans(&self) -> &[PageSpan] {
        &self.layout.spans
    }

    fn is_page_usable(&self, data: &[u8], span: &PageSpan) -> bool {
        has_documents(data, span) && PageFormat::decode(data) >= Some(self.min_page_format)
    }

    pub fn get_cached_page(&self, scope: &Arc<GroupScope>, span: &PageSpan) -> Option<PageInput> {
        let Reader { node, group, touch_time, .. } = &self.reader;
        let data = node.store.dram.get(group, &[span.id], *touch_time).pop()??;
        self.is_page_usable(&data, span)
            .then(|| PageInput::new(scope.clone(), data, span.removed.clone()))
    }

    /// Returns `None` if the stored page of `span` cannot be used, or is on a slower tier than its documents.
    pub async fn load_stored_page(
        &self,
        scope: &Arc<GroupScope>,
        span: &PageSpan,
        memory: &SearchMemory<'_>,
    ) -> Result<Option<PageInput>> {
        let (Reader { node, flow, .. }, source) = (&self.reader, self.create_page_source());
        let slice = span.stored_slot.map(|slot| source.select_payload(&self.rows, slot));
        let Some(slice) = slice.transpose()?.flatten() else { return Ok(None) };
        if is_only_in_archive(&slice.payload) {
            let (reader, rows, slots) = (source.clone(), self.rows.clone(), span.slots.clone());
            if !run_step(node, *flow, move || reader.has_cold_document(&rows, slots)).await? {
                return Ok(None);
            }
        }
        // It precedes the lock, whose holder may be waiting for the archive.
        memory.prepare_fetch([&slice]).await?;
        let _lock = self.cache.lock_page(span.id).await;
        if let Some(page) = self.get_cached_page(scope, span) {
            return Ok(Some(page));
        }
        // The fetch reports damaged copies, and repair drops a page that has no other.
        let (slot, is_archived) = (slice.slot, is_only_in_archive(&slice.payload));
        let parts = source.fetch_slices(&self.rows, &self.record, vec![slice]).await;
        let Some(data) = parts.ok().flatten().and_then(|mut parts| parts.pop()) else {
            return Ok(None);
        };
        let is_archived = is_archived || self.record.placement.tier == DurableTier::Archive;
        // Format 4 serves nearly all searches, so only one that it cannot serve replaces it.
        let required_format =
            self.min_page_format.clamp(PageFormat::V4, source.select_page_format());
        let is_outdated = PageFormat::decode(&data) < Some(required_format);
        if !has_documents(&data, span) || is_outdated && !is_archived {
            node.page_writer.replace_page(&source, slot);
        } else if is_outdated && !self.is_page_usable(&data, span) {
            node.page_writer.schedule_archived_page(&source, slot);
        }
        if !self.is_page_usable(&data, span) {
            return Ok(None);
        }
        self.cache_page(scope, span, move || Ok(data)).await.map(Some)
    }

    /// Builds the page of `span` from its documents. Returns `None` if one has been collected.
    pub async fn build_cached_page(
        &self,
        scope: &Arc<GroupScope>,
        span: &PageSpan,
        memory: &SearchMemory<'_>,
    ) -> Result<Option<PageInput>> {
        let (Reader { node, flow, .. }, source) = (&self.reader, self.create_page_source());
        let (reader, rows, slots) = (source.clone(), self.rows.clone(), span.slots.clone());
        let mut slices = run_step(node, *flow, move || reader.list_documents(&rows, slots)).await?;
        slices.iter_mut().for_each(|slice| self.attached_copies.add_location(&mut slice.payload));
        let estimated_bytes = span.estimate_source_bytes();
        memory.grow_buffer(measure_slices(&slices).saturating_sub(estimated_bytes)).await?;
        memory.prepare_fetch(&slices).await?;
        let lock = self.cache.lock_page(span.id).await;
        if let Some(page) = self.get_cached_page(scope, span) {
            return Ok(Some(page));
        }
        let Some(documents) = source.fetch_documents(&self.rows, &self.record, slices).await?
        else {
            return Ok(None);
        };
        let build = move || Ok(PageBuilder::new(&documents, PageFormat::V5)?.build());
        let page = self.cache_page(scope, span, build).await?;
        drop(lock);
        memory.grow_buffer((page.data.len() as u64).saturating_sub(estimated_bytes)).await?;
        Ok(Some(page))
    }

    /// Neither a stored page nor its documents enter DRAM under their own IDs.
    fn create_page_source(&self) -> Reader {
        Reader { touch_time: None, ..self.reader.clone() }
    }

    /// Runs `create_data` in a step, and adds its result to DRAM as the page of `span`.
    async fn cache_page(
        &self,
        scope: &Arc<GroupScope>,
        span: &PageSpan,
        create_data: impl FnOnce() -> Result<Bytes> + Send + 'static,
    ) -> Result<PageInput> {
        let (cache, reader, id) = (self.cache.clone(), self.reader.clone(), span.id);
        let step = move || {
            let data = create_data()?;
            if let Some(time) = cache.get_insertion_time(&reader) {
                // DRAM may have a page with outdated terms.
                reader.node.store.dram.remove_payloads(&reader.group, &[id]);
                reader.node.store.dram.insert(&reader.group, vec![(id, data.clone())], time);
            }
            Ok(data)
        };
        let data = run_step(&self.reader.node, self.reader.flow, step).await?;
        Ok(PageInput::new(scope.clone(), data, span.removed.clone()))
    }

    /// Touches the group, and from time to time all its documents and pages, since the search could
    /// have returned any of them.
    pub fn record_touch(&self) {
        let Some(time) = self.reader.touch_time else { return };
        self.reader.record_touch(&self.record, &[]);
        let node = &self.reader.node;
        let mut touch_time = self.cache.touch_time.lock();
        let interval = node.member.policy.get_config().policy.hot_window;
        if touch_time.is_some_and(|previous| {
            previous == AgingTime::NEVER || time.duration_since(previous) < interval
        }) {
            return;
        }
        *touch_time = Some(AgingTime::NEVER);
        let (reader, layout, cache) =
            (self.reader.clone(), self.layout.clone(), self.cache.clone());
        node.member.tasks.spawn_background(async move {
            for span in &layout.spans {
                // After an error, the next touch repeats the work.
                let _ = reader.touch_span(span);
                tokio::task::yield_now().await;
            }
            *cache.touch_time.lock() = Some(time);
        });
    }
}

impl Reader {
    pub(super) fn list_documents(&self, rows: &Keyspace, slots: Range<Slot>) -> Result<Vec<Slice>> {
        self.node.member.check_index(scan_documents(rows, &self.group, slots).collect())
    }

    fn has_cold_document(&self, rows: &Keyspace, slots: Range<Slot>) -> Result<bool> {
        let mut documents = scan_documents(rows, &self.group, slots);
        let first =
            documents.find(|row| !matches!(row, Ok(slice) if !is_only_in_archive(&slice.payload)));
        Ok(self.node.member.check_index(first.transpose())?.is_some())
    }

    /// Selects all bytes of the payload in `slot`.
    pub(super) fn select_payload(&self, rows: &Keyspace, slot: Slot) -> Result<Option<Slice>> {
        let payload = self.node.member.check_index(query::get_payload(rows, &self.group, slot))?;
        Ok(payload.map(|payload| Slice { slot, range: 0..payload.get_logical_size(), payload }))
    }

    fn touch_span(&self, span: &PageSpan) -> Result<()> {
        let rows = self.shard.take_snapshot().rows;
        if let Some(record) = self.node.member.check_index(query::get_group(&rows, &self.group))? {
            let mut slices = self.list_documents(&rows, span.slots.clone())?;
            slices.extend(
                span.stored_slot.map_or(Ok(None), |slot| self.select_payload(&rows, slot))?,
            );
            self.record_touch(&record, &self.list_stale_slots(&record, &slices));
        }
        Ok(())
    }

    /// As [`Reader::fetch`], for any number of `slices` of the snapshot `rows`. A part keeps at most twice
    /// its own size in memory.
    pub(super) async fn fetch_slices(
        &self,
        rows: &Keyspace,
        record: &GroupRecord,
        slices: Vec<Slice>,
    ) -> Result<Parts> {
        let inline_source = InlineSource::new(rows, &slices);
        let needs_archive = slices.iter().any(|slice| is_only_in_archive(&slice.payload));
        let is_small = measure_payloads(&slices) <= SMALL_READ_BYTES / 2 && !needs_archive;
        let source = PlanSource { record: record.clone(), stale_slots: Vec::new(), inline_source };
        let mut parts = Vec::with_capacity(slices.len());
        for window in split_windows(slices, FETCH_BYTES) {
            let sizes = Vec::from_iter(window.iter().map(|slice| slice.payload.get_logical_size()));
            let fetched = match is_small {
                true => Box::pin(self.fetch(window, &source.inline_source)).await?,
                false => Box::pin(self.fetch_in_steps(window, &source)).await?,
            };
            let Some(fetched) = fetched else { return Ok(None) };
            // A part would keep its whole payload in memory.
            parts.extend(fetched.into_iter().zip(sizes).map(|(part, size)| {
                if part.len() < size as usize / 2 { Bytes::copy_from_slice(&part) } else { part }
            }));
        }
        Ok(Some(parts))
    }

    /// Fetches search fields, as [`PageBuilder::new`] takes them.
    pub(super) async fn fetch_documents(
        &self,
        rows: &Keyspace,
        record: &GroupRecord,
        slices: Vec<Slice>,
    ) -> Result<Option<Vec<(Slot, Bytes)>>> {
        let slots = Vec::from_iter(slices.iter().map(|slice| slice.slot));
        let parts = self.fetch_slices(rows, record, slices).await?;
        Ok(parts.map(|parts| slots.into_iter().zip(parts).collect()))
    }
}
