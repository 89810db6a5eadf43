//! Divides the documents of a group into pages: those that are stored, and those that a search
//! builds in DRAM for the rest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{GroupKey, PayloadId};
use tiermem_shard::query::Slice;
use tiermem_shard::search::{StoredPage, list_stored_pages, scan_documents};
use tiermem_shard::{GroupRecord, Slot};
use tiermem_storage::index::IndexRead;
use tiermem_storage::{Result, StorageError};

use crate::page::MAX_ROW_COUNT;

/// Vectors shrink to a quarter, so this many bytes of documents fill a page.
pub const MAX_SOURCE_BYTES: u64 = 4 * MAX_PAYLOAD_BYTES as u64;
/// Pages in DRAM merge up to this size, which bounds the work of a search after one new document.
const MAX_MERGED_BYTES: u64 = 512 << 10;
/// The first layout of a group with at most this many documents is one span, and needs no row. Building its
/// page again after many removals takes about as long as finding them.
const MAX_UNLISTED_COUNT: u64 = 16;

/// The documents of one page.
#[derive(Clone, Debug)]
pub struct PageSpan {
    /// The key of the page in DRAM. Its content has all documents of `slots` that were live at any one
    /// time since this ID was allocated.
    pub id: PayloadId,
    /// No other span overlaps them.
    pub slots: Range<Slot>,
    /// The number of documents in `slots`.
    pub document_count: usize,
    /// The removed documents that the page may have, in ascending order.
    pub removed: Vec<Slot>,
    /// The documents of `slots` when `id` was allocated, if they were listed then.
    initial_slots: Option<Arc<Vec<Slot>>>,
    /// The payload that stores the page.
    pub stored_slot: Option<Slot>,
    /// An estimate of the bytes from which the page is loaded.
    pub load_bytes: u64,
}

impl PageSpan {
    /// The memory of its lists of slots.
    pub fn measure_slots(&self) -> u64 {
        let initial_count = self.initial_slots.as_ref().map_or(0, |slots| slots.capacity());
        ((self.removed.capacity() + initial_count) * size_of::<Slot>()) as u64
    }

    fn list_documents(&self) -> Option<impl Iterator<Item = Slot>> {
        let slots = self.initial_slots.as_ref()?.iter().copied();
        Some(slots.filter(|slot| self.removed.binary_search(slot).is_err()))
    }

    /// Applies `removals`, or else compares the span with the rows of `group`. Returns whether its page
    /// remains useful.
    fn apply_removals(
        &mut self,
        removals: Option<&[Slot]>,
        index: &dyn IndexRead,
        group: &GroupKey,
    ) -> Result<bool> {
        let previous_count = self.removed.len();
        if let Some(removals) = removals {
            self.removed.extend(removals.iter().filter(|slot| self.slots.contains(slot)));
            self.removed.sort_unstable();
        } else {
            let documents = scan_documents(index, group, self.slots.clone());
            let slots: Vec<_> = documents.map(|row| Ok(row?.slot)).collect::<Result<_>>()?;
            let Some(initial_slots) = &self.initial_slots else {
                return Ok(slots.len() == self.document_count);
            };
            let is_removed = |slot: &Slot| slots.binary_search(slot).is_err();
            self.removed = initial_slots.iter().copied().filter(is_removed).collect();
        }
        let added_count = self.removed.len().saturating_sub(previous_count);
        self.document_count = self.document_count.saturating_sub(added_count);
        Ok(self.removed.len() <= self.document_count)
    }

    /// An upper estimate of the payload bytes that building the page from its documents holds.
    pub fn estimate_source_bytes(&self) -> u64 {
        let max_bytes = (self.document_count * MAX_PAYLOAD_BYTES) as u64;
        self.stored_slot.map_or(self.load_bytes, |_| max_bytes.min(2 * MAX_SOURCE_BYTES))
    }
}

/// The pages of one state of a group. Each document is in exactly one of them.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// In slot order.
    pub spans: Vec<PageSpan>,
    /// [`GroupRecord::get_search_position`] of that state.
    pub position: (u64, u64),
    removal_count: u64,
    /// All documents are below this slot.
    end: Slot,
}

impl Layout {
    /// Computes the layout for `record`, which must not be older than `self`. It keeps the IDs of the
    /// spans that remain valid, and reads only the rows that may have changed.
    pub fn update(
        &self,
        index: &dyn IndexRead,
        (group, record): (&GroupKey, &GroupRecord),
        allocate_id: impl Fn() -> PayloadId,
    ) -> Result<Self> {
        let (state, all_slots) = (record.get_search_state(), record.get_document_slots());
        let empty = Self { end: all_slots.start, ..Self::default() };
        let previous = if self.position.0 == record.created_version { self } else { &empty };
        let (position, removal_count) = (record.get_search_position(), state.removal_count);
        let load_bytes = record.get_logical_usage().sum_bytes();
        if previous.spans.is_empty()
            && state.paged_count == 0
            && (1..=MAX_UNLISTED_COUNT).contains(&state.document_count)
            && record.object_count == state.document_count
            && load_bytes <= MAX_MERGED_BYTES
        {
            let span = PageSpan {
                id: allocate_id(),
                slots: all_slots.clone(),
                document_count: state.document_count as usize,
                removed: Vec::new(),
                initial_slots: None,
                stored_slot: None,
                load_bytes,
            };
            return Ok(Self { spans: vec![span], position, removal_count, end: all_slots.end });
        }
        let stored = list_stored_pages(index, group, record)?;
        let ids = BTreeMap::from_iter(previous.spans.iter().map(|s| (s.stored_slot, s.id)));
        let create_span = |page: &StoredPage| {
            Ok(PageSpan {
                id: ids.get(&Some(page.slot)).copied().unwrap_or_else(&allocate_id),
                slots: page.slots.clone(),
                document_count: page.document_count as usize,
                removed: page.list_removed_slots()?,
                initial_slots: None,
                stored_slot: Some(page.slot),
                load_bytes: page.size.into(),
            })
        };
        let mut spans: Vec<_> = stored.iter().map(create_span).collect::<Result<_>>()?;

        let removals = state.list_removals_since(previous.removal_count);
        let mut unknown = Vec::new();
        for span in &previous.spans {
            let gaps = list_gaps(span.slots.clone(), &stored);
            if gaps != std::slice::from_ref(&span.slots) {
                unknown.extend(gaps);
                continue;
            }
            let load_bytes = span.estimate_source_bytes();
            let mut span = PageSpan { stored_slot: None, load_bytes, ..span.clone() };
            let is_valid = span.apply_removals(removals.as_deref(), index, group)?;
            if is_valid { spans.push(span) } else { unknown.push(span.slots) }
        }
        unknown.extend(list_gaps(previous.end..all_slots.end, &stored));

        // The newest slots usually have all missing documents, so the other gaps need no scan.
        let mut document_count: usize = spans.iter().map(|span| span.document_count).sum();
        while let Some(slots) = unknown.pop_if(|_| (document_count as u64) < state.document_count) {
            let new_spans = divide_documents(scan_documents(index, group, slots), &allocate_id)?;
            document_count += new_spans.iter().map(|span| span.document_count).sum::<usize>();
            spans.extend(new_spans);
        }
        if document_count as u64 != state.document_count {
            return Err(StorageError::Invariant(format!(
                "{group:?} has {document_count} documents, but its row has {state:?}"
            )));
        }
        spans.sort_unstable_by_key(|span| span.slots.start);
        merge_last_spans(&mut spans, &allocate_id);
        Ok(Self { spans, position, removal_count, end: all_slots.end })
    }
}

/// The parts of `slots` that none of the sorted `pages` covers.
pub fn list_gaps(mut slots: Range<Slot>, pages: &[StoredPage]) -> Vec<Range<Slot>> {
    let (first, end) = (pages.partition_point(|page| page.slots.end <= slots.start), slots.end);
    let mut gaps = Vec::new();
    for page in pages[first..].iter().take_while(|page| page.slots.start < end) {
        gaps.push(slots.start..page.slots.start);
        slots.start = page.slots.end;
    }
    gaps.push(slots);
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

fn divide_documents(
    documents: impl Iterator<Item = Result<Slice>>,
    allocate_id: impl Fn() -> PayloadId,
) -> Result<Vec<PageSpan>> {
    let mut spans = Vec::<PageSpan>::new();
    for document in documents {
        let Slice { slot, payload, .. } = document?;
        let has_space = |span: &mut PageSpan| {
            span.document_count < MAX_ROW_COUNT && span.load_bytes < MAX_SOURCE_BYTES
        };
        let mut span = spans.pop_if(has_space).unwrap_or_else(|| PageSpan {
            id: allocate_id(),
            slots: slot..slot,
            document_count: 0,
            removed: Vec::new(),
            initial_slots: None,
            stored_slot: None,
            load_bytes: 0,
        });
        Arc::make_mut(span.initial_slots.get_or_insert_default()).push(slot);
        span.slots.end = slot.get_successor();
        span.document_count += 1;
        span.load_bytes += u64::from(payload.get_logical_size());
        spans.push(span);
    }
    Ok(spans)
}

/// Merges as a binary counter carries, so that single writes leave a logarithmic number of spans.
fn merge_last_spans(spans: &mut Vec<PageSpan>, allocate_id: impl Fn() -> PayloadId) {
    while let [.., first, second] = &mut spans[..]
        && first.stored_slot.or(second.stored_slot).is_none()
        && first.document_count <= second.document_count
        && first.document_count + second.document_count <= MAX_ROW_COUNT
        && first.load_bytes + second.load_bytes <= MAX_MERGED_BYTES
    {
        let documents = first.list_documents().zip(second.list_documents());
        first.initial_slots = documents.map(|(left, right)| Arc::new(left.chain(right).collect()));
        (first.id, first.removed, first.slots.end) = (allocate_id(), Vec::new(), second.slots.end);
        first.document_count += second.document_count;
        first.load_bytes += second.load_bytes;
        spans.pop();
    }
}
