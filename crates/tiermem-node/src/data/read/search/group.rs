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
use tiermem_search::{GroupScope, Layout, PageFormat, PageSpan};
use tiermem_shard::query::{self, Slice};
use tiermem_shard::search::scan_documents;
use tiermem_shard::{GroupRecord, Slot};
use tiermem_storage::index::Keyspace;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::super::bulk::{Parts, PlanSource};
use super::super::inline_source::InlineSource;
use super::super::{Reader, SMALL_READ_BYTES, measure_payloads, split_windows};

/// The payload bytes that one fetch holds.
const FETCH_BYTES: u64 = 8 << 20;
/// The charge for a cache, and for each of its spans.
const CACHE_BYTES: u64 = 3 << 10;
const SPAN_BYTES: u64 = 256;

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
    pub scope: Arc<GroupScope>,
    layout: Arc<Layout>,
    cache: Arc<GroupCache>,
    pub min_page_format: PageFormat,
    /// Those of the shard at about the time of `rows`.
    pub attached_copies: Arc<AttachedCopies>,
}

/// One snapshot of a group, whose layout may still have to be computed.
pub(super) struct OpenedGroup {
    reader: Reader,
    rows: Keyspace,
    record: GroupRecord,
    cache: Arc<GroupCache>,
    layout: Arc<Layout>,
    /// Held while `layout` is older than `record`.
    outdated_layout: Option<OwnedMutexGuard<Arc<Layout>>>,
}

impl OpenedGroup {
    /// `record` is from the confirmed snapshot `rows`. If another search has seen a later state, this
    /// one takes a new snapshot, and returns `None` if that lacks the group. A caller that keeps several
    /// outdated groups must open them in key order.
    pub async fn open(
        reader: Reader,
        mut rows: Keyspace,
        mut record: GroupRecord,
    ) -> Result<Option<Self>> {
        let (Reader { node, shard, group, .. }, cache) =
            (&reader, GroupCache::find_or_create(&reader));
        let latest = cache.layout.clone().lock_owned().await;
        if latest.position > record.get_search_position() {
            rows = shard.take_owning_snapshot(group.as_bytes()).await?.rows;
            let Some(current) = node.member.check_index(query::get_group(&rows, group))? else {
                return Ok(None);
            };
            record = current;
        }
        let is_outdated = latest.position != record.get_search_position();
        let mut schedule_time = cache.schedule_time.lock();
        if is_outdated || schedule_time.elapsed() >= SCHEDULE_INTERVAL {
            *schedule_time = Instant::now();
            node.page_writer.schedule_group(node, group, &record);
        }
        drop(schedule_time);
        let (layout, outdated_layout) = (latest.clone(), is_outdated.then_some(latest));
        Ok(Some(Self { reader, rows, record, cache, layout, outdated_layout }))
    }

    pub fn is_outdated(&self) -> bool {
        self.outdated_layout.is_some()
    }

    /// Computes the layout, if it is outdated. It reads rows, so it must run in a step.
    pub fn update_layout(mut self) -> Result<Self> {
        if let Some(mut latest) = self.outdated_layout.take() {
            let state = (&self.reader, &self.rows, &self.record);
            self.layout = self.cache.update_layout(&mut latest, state)?;
        }
        Ok(self)
    }

    /// `index` is the position of the group in its search. The layout must be current.
    pub fn into_searched_group(
        self,
        index: usize,
        min_page_format: PageFormat,
        attached_copies: Arc<AttachedCopies>,
    ) -> SearchedGroup {
        assert!(!self.is_outdated(), "the layout precedes the snapshot");
        let Self { reader, rows, record, cache, layout, .. } = self;
        let scope = Arc::new(GroupScope {
            index,
            key: reader.group.clone(),
            record_with_deletions: (!record.range_deletions.is_empty()).then(|| record.clone()),
            write_time_ranges: record.get_search_state().write_time_ranges.clone(),
        });
        SearchedGroup {
            reader,
            rows,
            record,
            scope,
            layout,
            cache,
            min_page_format,
            attached_copies,
        }
    }
}

impl SearchedGroup {
    pub fn get_spans(&self) -> &[PageSpan] {
        &self.layout.spans
    }

    /// Concurrent searches load a page once. A caller that keeps several locks takes them in the order of
    /// their IDs.
    pub async fn lock_page(&self, id: PayloadId) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.cache.load_locks.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&id).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(id, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    /// Adds `data` to DRAM as the page `id`, if the search is a touch.
    pub fn cache_page(&self, id: PayloadId, data: &Bytes) {
        let Reader { node, group, .. } = &self.reader;
        if let Some(time) = self.cache.get_insertion_time(&self.reader) {
            // DRAM may have a page with outdated terms.
            node.store.dram.remove_payloads(group, &[id]);
            node.store.dram.insert(group, vec![(id, data.clone())], time);
        }
    }

    /// Whether this search has to touch all documents, which no other then does until it has finished.
    fn begin_document_touch(&self, time: AgingTime, interval: Duration) -> bool {
        let mut touch_time = self.cache.touch_time.lock();
        let is_due = touch_time.is_none_or(|previous| {
            previous != AgingTime::NEVER && time.duration_since(previous) >= interval
        });
        if is_due {
            *touch_time = Some(AgingTime::NEVER);
        }
        is_due
    }
}

/// Touches `groups`, and from time to time all their documents and pages, since the search could have
/// returned any of them.
pub(super) fn record_touches(groups: &[Arc<SearchedGroup>]) {
    let Some(Reader { node, touch_time: Some(time), .. }) = groups.first().map(|g| &g.reader)
    else {
        return;
    };
    let (time, interval) = (*time, node.member.policy.get_config().policy.hot_window);
    let mut due_groups = Vec::new();
    for group in groups {
        group.reader.record_touch(&group.record, &[]);
        if group.begin_document_touch(time, interval) {
            due_groups.push((group.reader.clone(), group.layout.clone(), group.cache.clone()));
        }
    }
    if due_groups.is_empty() {
        return;
    }
    node.member.tasks.spawn_background(async move {
        for (reader, layout, cache) in due_groups {
            for span in &layout.spans {
                // After an error, the next touch repeats the work.
                let _ = reader.touch_span(span);
                tokio::task::yield_now().await;
            }
            *cache.touch_time.lock() = Some(time);
        }
    });
}

impl Reader {
    pub(super) fn list_documents(&self, rows: &Keyspace, slots: Range<Slot>) -> Result<Vec<Slice>> {
        self.node.member.check_index(scan_documents(rows, &self.group, slots).collect())
    }

    pub(super) fn has_cold_document(&self, rows: &Keyspace, slots: Range<Slot>) -> Result<bool> {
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
