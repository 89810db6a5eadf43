//! The directory of the stored pages. Each is an immutable payload that indexes all documents in a range of
//! slots. The removal of a document leaves its row in the page, and is recorded in the directory.
//!
//! Invariants:
//! - A page changes no version and no result of a read.
//! - A page with a value of a deleted object has a removal among the `erasable_removal_count` of its group,
//!   unless that object is still hidden. No such page is added, and the entry that removes one records a
//!   deletion. An erasure pass therefore only has to remove those pages before it reads the deletions.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::codec::{self, Extension, is_default};
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{AgingTime, Epoch, GroupKey, PackId};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

use crate::counter::Counter;
use crate::keys::{self, Key, KeyReader, RowRange, Table};
use crate::parts::PayloadExtension;
use crate::writer::Writer;
use crate::{DurableTier, GroupRecord, NewPayload, PayloadRecord, Slot, query, rows};

/// A row of `Table::SearchPages`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredPage {
    /// From its first row to the successor of its last one.
    pub slots: Range<Slot>,
    /// The number of documents in `slots`.
    pub document_count: u32,
    /// The payload of the page, which is a sibling of one of its rows.
    pub slot: Slot,
    /// The size of that payload.
    pub size: u32,
    /// Its rows whose documents have been removed. They need cluster version 8.
    #[serde(skip_serializing_if = "is_default")]
    pub removals: Extension<PageRemovals>,
}

/// The removed rows of a [`StoredPage`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PageRemovals {
    /// Their number.
    #[serde(rename = "n")]
    pub count: u32,
    /// The `removal_count` of the group at a time before the first of them.
    #[serde(rename = "p")]
    previous_removal_count: u64,
    /// For each, the distance of its version from the start of the page, and its ordinal. A removal
    /// appends to it without decoding it.
    #[serde(rename = "s")]
    encoded_slots: Bytes,
}

impl StoredPage {
    /// The slots of its removed rows, in ascending order.
    pub fn list_removed_slots(&self) -> Result<Vec<Slot>> {
        let (mut bytes, mut slots) = (&self.removals.encoded_slots[..], Vec::new());
        while !bytes.is_empty() {
            let (distance, ordinal);
            ((distance, ordinal), bytes) = codec::decode_prefix::<(u64, u32)>(bytes)?;
            slots
                .push(Slot { version: self.slots.start.version.saturating_add(distance), ordinal });
        }
        slots.sort_unstable();
        Ok(slots)
    }

    /// Whether it may have a row of one of the first `removal_count` removals of its group.
    pub fn has_removal_among(&self, removal_count: u64) -> bool {
        self.removals.count > 0 && self.removals.previous_removal_count < removal_count
    }

    /// Records the removal of the documents in `slots`, before which the group had `removal_count`.
    fn remove_rows(&mut self, slots: &[Slot], removal_count: u64) -> Result<()> {
        let removals = &mut self.removals.0;
        if removals.count == 0 && !slots.is_empty() {
            removals.previous_removal_count = removal_count;
        }
        let mut bytes = removals.encoded_slots.to_vec();
        for Slot { version, ordinal } in slots {
            codec::append_encoding(&(version - self.slots.start.version, ordinal), &mut bytes);
        }
        removals.encoded_slots = bytes.into();
        removals.count += slots.len() as u32;
        let mut document_count = u64::from(self.document_count);
        document_count.decrease(slots.len() as u64)?;
        self.document_count = document_count as u32;
        Ok(())
    }

    /// Such a page is not kept, which bounds its row and its size in proportion to its documents.
    fn is_mostly_removed(&self) -> bool {
        self.removals.count > self.document_count
    }
}

/// One page of a [`PageWrite`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewPage {
    /// The slot of its first document.
    pub first_slot: Slot,
    /// The slot of its last document.
    pub last_slot: Slot,
    /// The number of documents from `first_slot` to `last_slot`.
    pub document_count: u32,
    /// Its bytes, in three segments.
    pub payload: NewPayload,
}

/// The argument of [`crate::Command::StoreSearchPages`] and [`crate::Command::ReplaceSearchPages`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageWrite {
    /// The group.
    pub group: GroupKey,
    /// The `created_version` that the group must still have.
    pub created_version: u64,
    /// The `removal_count` of the group at a time when all documents of `pages` existed.
    pub removal_count: u64,
    /// Each replaces the stored pages that it overlaps.
    pub pages: Vec<NewPage>,
    /// The due time of the group.
    pub time: AgingTime,
}

/// Reads the stored pages of a group in slot order.
pub fn list_stored_pages(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
) -> Result<Vec<StoredPage>> {
    scan_overlapping_pages(index, group, record, record.get_document_slots()).collect()
}

/// Adds the sizes of up to `limit` stored pages after `cursor` to `bytes_by_pack`, and advances `cursor`.
/// It is `None` after the last page of the shard.
pub fn count_archived_page_bytes(
    index: &dyn IndexRead,
    cursor: &mut Option<Bytes>,
    limit: usize,
    bytes_by_pack: &mut BTreeMap<PackId, u64>,
) -> Result<()> {
    let rows = RowRange::of_table(Table::SearchPages)
        .starting_after(cursor.take().as_ref().map(Key::from));
    for (row_index, row) in rows.scan(index).take(limit).enumerate() {
        let (key, value) = row?;
        let (group, page) =
            (KeyReader::new(&key).read_group()?, codec::decode::<StoredPage>(&value)?);
        // The rows of a deleted group are collected one table after the other.
        let locations =
            query::get_payload(index, &group, page.slot)?.map(|payload| payload.locations);
        for pack in locations.iter().flatten().filter_map(|location| location.pack()) {
            *bytes_by_pack.entry(pack).or_default() += u64::from(page.size);
        }
        *cursor = (row_index + 1 == limit).then_some(key);
    }
    Ok(())
}

fn encode_page(group: &GroupKey, end: Slot) -> Key {
    let prefix = keys::encode_group(Table::SearchPages, group);
    prefix.with_integer(end.version).with_integer(end.ordinal.into())
}

fn scan_overlapping_pages<'a>(
    index: &'a dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
    slots: Range<Slot>,
) -> impl Iterator<Item = Result<StoredPage>> + use<'a> {
    let rows = (record.get_search_state().paged_count > 0).then(|| {
        let rows = keys::encode_group(Table::SearchPages, group).into_prefix_range();
        rows.starting_after(Some(encode_page(group, slots.start))).scan(index)
    });
    let pages = rows.into_iter().flatten().map(|row| Ok(codec::decode::<StoredPage>(&row?.1)?));
    pages.take_while(move |page| !matches!(page, Ok(page) if page.slots.start >= slots.end))
}

impl Writer<'_> {
    pub(super) fn keeps_removed_rows(&self) -> bool {
        self.extension.cluster_version.supports(Feature::REMOVED_PAGE_ROWS)
    }

    /// Must follow each deletion of objects of the group with `record`.
    pub(crate) fn mark_removals_erasable(&self, record: &mut GroupRecord) {
        if let Some(state) = record.extension.search.as_mut().filter(|_| self.keeps_removed_rows())
        {
            state.erasable_removal_count = state.removal_count;
        }
    }

    /// Records the removal of the document in `slot` in its page, if it has one.
    pub(super) fn remove_page_row(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        slot: Slot,
    ) -> Result<()> {
        let pages = scan_overlapping_pages(&self.rows, group, record, slot..slot.get_successor());
        let Some(mut page) = { pages }.next().transpose()? else { return Ok(()) };
        let state = record.extension.search.get_or_insert_default();
        page.remove_rows(&[slot], state.removal_count)?;
        state.paged_count.decrease(1)?;
        state.removed_row_count += 1;
        if page.is_mostly_removed() {
            return self.remove_page(group, record, &page);
        }
        self.put(&encode_page(group, page.slots.end), &page);
        Ok(())
    }

    /// Removes the pages that overlap `slots`.
    pub(super) fn remove_pages(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        slots: Range<Slot>,
    ) -> Result<()> {
        let pages: Vec<_> =
            scan_overlapping_pages(&self.rows, group, record, slots).collect::<Result<_>>()?;
        pages.iter().try_for_each(|page| self.remove_page(group, record, page))
    }

    fn remove_page(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        page: &StoredPage,
    ) -> Result<()> {
        let key = keys::encode_payload(group, page.slot);
        let payload = rows::get_referenced_payload(&self.rows, &key)?;
        self.remove_payload(&key, &payload)?;
        record.subtract_totals(payload.get_totals())?;
        self.delete(&encode_page(group, page.slots.end));
        let state = record.extension.search.get_or_insert_default();
        state.paged_count.decrease(page.document_count.into())?;
        state.removed_row_count.decrease(page.removals.count.into())?;
        // An erasure pass may have confirmed the deletion while this payload was live.
        if page.has_removal_among(state.erasable_removal_count) {
            self.record_group_deletion(group)?;
        }
        Ok(())
    }

    /// Removes the pages whose payloads are in `slots`, and skips the absent ones.
    pub(crate) fn drop_search_pages(&mut self, group: &GroupKey, slots: &[Slot]) -> Result<()> {
        let Some(mut record) = self.get_group(group)? else { return Ok(()) };
        let indexed = record.get_index_entries();
        for page in list_stored_pages(&self.rows, group, &record)? {
            if slots.contains(&page.slot) {
                self.remove_page(group, &mut record, &page)?;
                record.extension.search.get_or_insert_default().change_count += 1;
            }
        }
        self.put_group(group, &record, indexed);
        Ok(())
    }

    /// `row_slots` has the slots of the rows of each page. Without it, the write has no effect after a
    /// removal. It has none before cluster version 7 in the archive, and skips a page whose segments take
    /// no new reference.
    pub(crate) fn store_search_pages(
        &mut self,
        write: PageWrite,
        row_slots: Option<Vec<Vec<Slot>>>,
    ) -> Result<()> {
        let PageWrite { group, created_version, removal_count, pages, time } = write;
        let Some(mut record) = self.get_group(&group)? else { return Ok(()) };
        let has_removals = record.get_search_state().removal_count != removal_count;
        let row_slots = row_slots.filter(|slots| slots.len() == pages.len());
        let accepts_archived_group =
            self.extension.cluster_version.supports(Feature::SEARCH_PAGE_FORMAT_4);
        if record.created_version != created_version
            || has_removals && (row_slots.is_none() || !self.keeps_removed_rows())
            || !accepts_archived_group && record.placement.tier != DurableTier::Nvme
        {
            return Ok(());
        }
        let (indexed, position) = (record.get_index_entries(), record.get_search_position());
        let mut row_slots = row_slots.filter(|_| has_removals).map(Vec::into_iter);
        for page in pages {
            let rows = match row_slots.as_mut().and_then(Iterator::next) {
                Some(slots) => self.find_removed_rows(&group, &page, slots)?,
                None => Some((page.last_slot, Vec::new())),
            };
            if let Some(rows) = rows {
                self.store_page(&group, &mut record, page, rows, removal_count)?;
            }
        }
        if record.get_search_position() != position {
            // A running migration has not seen the new payloads, so it is fenced and planned again.
            record.placement.epoch = Epoch(self.advance_counter());
            record.placement.due_time = record.placement.due_time.min(time);
            self.put_group(&group, &record, indexed);
        }
        Ok(())
    }

    /// Returns the last of `slots` that still has its document, and those that have lost theirs. Returns
    /// `None` if no document is left, or if `slots` do not describe `page`.
    fn find_removed_rows(
        &self,
        group: &GroupKey,
        page: &NewPage,
        slots: Vec<Slot>,
    ) -> Result<Option<(Slot, Vec<Slot>)>> {
        if slots.len() != page.document_count as usize
            || (slots.first(), slots.last()) != (Some(&page.first_slot), Some(&page.last_slot))
            || !slots.is_sorted_by(|left, right| left < right)
        {
            return Ok(None);
        }
        let (mut last_document, mut removed_slots) = (None, Vec::new());
        for slot in slots {
            match self.rows.get(&keys::encode_payload(group, slot))? {
                Some(_) => last_document = Some(slot),
                None => removed_slots.push(slot),
            }
        }
        Ok(last_document.map(|slot| (slot, removed_slots)))
    }

    /// The documents in `removed_slots` have been removed since the group had `removal_count`.
    fn store_page(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        page: NewPage,
        (last_document, removed_slots): (Slot, Vec<Slot>),
        removal_count: u64,
    ) -> Result<()> {
        let NewPage { first_slot, last_slot, document_count, payload } = page;
        let NewPayload { id, size, checksum, locations, .. } = payload;
        let (slots, removals) = (first_slot..last_slot.get_successor(), Extension::default());
        let mut page = StoredPage { slots, document_count, slot: last_document, size, removals };
        page.remove_rows(&removed_slots, removal_count)?;
        let is_valid = (record.get_document_slots().start..=last_slot).contains(&first_slot)
            && (1..=MAX_PAYLOAD_BYTES).contains(&(size as usize))
            && document_count > 0
            && !page.is_mostly_removed()
            && !page.has_removal_among(record.get_search_state().erasable_removal_count)
            && self.can_reference_copies(&locations)?;
        let last = query::get_payload(&self.rows, group, last_document)?;
        let Some(last) = last.filter(|last| is_valid && last.extension.search_field_size > 0)
        else {
            return Ok(());
        };
        self.remove_pages(group, record, page.slots.clone())?;

        // The page ages like its last document.
        let PayloadExtension { access_time, ignored_load_time, .. } = *last.extension;
        let extension =
            PayloadExtension { access_time, ignored_load_time, ..Default::default() }.into();
        let mut payload = PayloadRecord { id, size, checksum, locations, extension, ..last };
        page.slot = record.allocate_sibling_slot(last_document);
        record.track_restored_payload(page.slot, &mut payload);
        self.add_payload(group, record, page.slot, &payload)?;
        self.put(&encode_page(group, page.slots.end), &page);
        let state = record.extension.search.get_or_insert_default();
        state.paged_count += u64::from(page.document_count);
        state.removed_row_count += u64::from(page.removals.count);
        state.change_count += 1;
        Ok(())
    }
}
