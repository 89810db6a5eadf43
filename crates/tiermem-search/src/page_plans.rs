//! Selects the documents of the pages that the leader stores: new pages, and replacements of pages with
//! removed rows.

use tiermem_proto::GroupKey;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_shard::query::Slice;
use tiermem_shard::search::{StoredPage, list_stored_pages, scan_documents};
use tiermem_shard::{GroupRecord, Slot};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::layout::{MAX_SOURCE_BYTES, list_gaps};
use crate::page::MAX_ROW_COUNT;

/// A page with one removed row for this many documents is replaced. That bounds both the index, at 4/3 of
/// its minimum size, and the rewritten rows, at 3 for each removal.
const DOCUMENTS_PER_REMOVED_ROW: u64 = 3;

/// Whether pages with `document_count` documents and `removed_count` removed rows should be replaced.
pub fn is_sparse(document_count: u64, removed_count: u64) -> bool {
    removed_count * DOCUMENTS_PER_REMOVED_ROW >= document_count.max(1)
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

/// Selects the documents of the page that replaces `pages[position]`, with those of its neighbors in
/// `pages` as far as they fit. It selects none if the page has a document that is only in the archive.
pub fn plan_replacement(
    index: &dyn IndexRead,
    group: &GroupKey,
    pages: &[StoredPage],
    position: usize,
) -> Result<Vec<Slice>> {
    let estimate_bytes = |page: &StoredPage| {
        let (document_count, removed_count) = (page.document_count, page.removals.count);
        u64::from(page.size) * u64::from(document_count) / u64::from(document_count + removed_count)
    };
    let list_documents = |pages: &[StoredPage]| -> Result<Option<Vec<Slice>>> {
        let count: usize = pages.iter().map(|page| page.document_count as usize).sum();
        let bytes: u64 = pages.iter().map(estimate_bytes).sum();
        if count > MAX_ROW_COUNT || bytes > MAX_PAYLOAD_BYTES as u64 {
            return Ok(None);
        }
        let slots = pages[0].slots.start..pages[pages.len() - 1].slots.end;
        let documents: Vec<_> =
            scan_documents(index, group, slots).take(count + 1).collect::<Result<_>>()?;
        let source_bytes: u64 = documents.iter().map(|document| document.range.len() as u64).sum();
        let is_usable = documents.len() == count
            && (pages.len() == 1 || source_bytes <= MAX_SOURCE_BYTES)
            && !documents.iter().any(|document| document.payload.is_cold());
        Ok(is_usable.then_some(documents))
    };
    let mut selected = position..position + 1;
    let Some(mut documents) = list_documents(&pages[selected.clone()])? else {
        return Ok(Vec::new());
    };
    // One neighbor on each side suffices, because a replacement adds no page.
    for (earlier_count, later_count) in [(usize::from(position > 0), 0), (0, 1)] {
        let extended = selected.start - earlier_count..pages.len().min(selected.end + later_count);
        if extended != selected
            && let Some(merged) = list_documents(&pages[extended.clone()])?
        {
            (selected, documents) = (extended, merged);
        }
    }
    Ok(documents)
}
