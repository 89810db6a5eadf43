//! Divides the documents of a group into pages: those that are stored, and those that a search
//! builds in DRAM for the rest.

use std::collections::BTreeMap;
use std::ops::Range;

use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{GroupKey, PayloadId};
use tiermem_shard::query::Slice;
use tiermem_shard::search::{StoredPage, list_stored_pages, scan_documents};
use tiermem_shard::{GroupRecord, Slot};
use tiermem_storage::index::IndexRead;
use tiermem_storage::{Result, StorageError};

use crate::page::MAX_ROW_COUNT;

/// Vectors shrink to a quarter, so this many bytes of documents fill a page.
const MAX_SOURCE_BYTES: u64 = 4 * MAX_PAYLOAD_BYTES as u64;
/// Pages in DRAM merge up to this size, which bounds the work of a search after one new document.
const MAX_MERGED_BYTES: u64 = 512 << 10;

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
    /// The documents that have been removed since `id` was allocated.
    pub removed: Vec<Slot>,
    /// The payload that stores the page.
    pub stored_slot: Option<Slot>,
    /// An estimate of the bytes from which the page is loaded.
    pub load_bytes: u64,
}

impl PageSpan {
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
        let stored = list_stored_pages(index, group, record)?;
        let ids = BTreeMap::from_iter(previous.spans.iter().map(|s| (s.stored_slot, s.id)));
        let mut spans = Vec::from_iter(stored.iter().map(|page| PageSpan {
            id: ids.get(&Some(page.slot)).copied().unwrap_or_else(&allocate_id),
            slots: page.slots.clone(),
            document_count: page.document_count as usize,
            removed: Vec::new(),
            stored_slot: Some(page.slot),
            load_bytes: page.size.into(),
        }));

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
            let is_valid = match &removals {
                Some(removals) => {
                    for slot in removals.iter().filter(|slot| span.slots.contains(slot)) {
                        span.removed.push(*slot);
                        span.document_count = span.document_count.saturating_sub(1);
                    }
                    span.removed.len() <= span.document_count
                }
                None => {
                    let mut documents = scan_documents(index, group, span.slots.clone());
                    documents.try_fold(0, |count, row| row.map(|_| count + 1))?
                        == span.document_count
                }
            };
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
        let (position, removal_count) = (record.get_search_position(), state.removal_count);
        Ok(Self { spans, position, removal_count, end: all_slots.end })
    }
}

/// The parts of `slots` that none of the sorted `pages` covers.
fn list_gaps(mut slots: Range<Slot>, pages: &[StoredPage]) -> Vec<Range<Slot>> {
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
            stored_slot: None,
            load_bytes: 0,
        });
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
        (first.id, first.removed, first.slots.end) = (allocate_id(), Vec::new(), second.slots.end);
        first.document_count += second.document_count;
        first.load_bytes += second.load_bytes;
        spans.pop();
    }
}

/// The consecutive documents of the next page to store.
pub struct PagePlan {
    /// The documents of the small pages that directly precede `documents`, and that the page may replace.
    pub merged_documents: Vec<Slice>,
    /// The documents without a page; at least one.
    pub documents: Vec<Slice>,
}

/// Selects the first documents from `start` without a page. Returns `None` if there is none.
pub fn plan_stored_page(
    index: &dyn IndexRead,
    (group, record): (&GroupKey, &GroupRecord),
    start: Slot,
) -> Result<Option<PagePlan>> {
    let (stored, all_slots) =
        (list_stored_pages(index, group, record)?, record.get_document_slots());
    for gap in list_gaps(all_slots, &stored).into_iter().filter(|gap| gap.end > start) {
        let (mut documents, mut bytes) = (Vec::new(), 0);
        let rows = scan_documents(index, group, gap.start.max(start)..gap.end);
        for document in rows.take(MAX_ROW_COUNT) {
            let document = document?;
            bytes += document.range.len() as u64;
            documents.push(document);
            if bytes >= MAX_SOURCE_BYTES {
                break;
            }
        }
        if documents.is_empty() {
            continue;
        }
        let (new_count, mut source_bytes) = (documents.len(), bytes);
        for page in stored.iter().rev().skip_while(|page| page.slots.end > gap.start) {
            bytes += u64::from(page.size);
            let page_count = page.document_count as usize;
            if bytes > MAX_PAYLOAD_BYTES as u64
                || page_count > (2 * documents.len()).min(MAX_ROW_COUNT - documents.len())
            {
                break;
            }
            let rows = scan_documents(index, group, page.slots.start..documents[0].slot);
            let earlier = rows.take(page_count + 1).collect::<Result<Vec<_>>>()?;
            // The page of a repetitive text is much smaller than that text.
            source_bytes += earlier.iter().map(|document| document.range.len() as u64).sum::<u64>();
            if earlier.len() != page_count || source_bytes > MAX_SOURCE_BYTES {
                break;
            }
            documents.splice(..0, earlier);
        }
        let new_documents = documents.split_off(documents.len() - new_count);
        return Ok(Some(PagePlan { merged_documents: documents, documents: new_documents }));
    }
    Ok(None)
}
