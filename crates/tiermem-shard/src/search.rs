//! The rows of search. A *document* is a value whose first payload begins with its search fields.
//!
//! Invariant: documents enter the version log only at its end, so a range of slots never gains one.

mod pages;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::codec::{self, is_default};
use tiermem_proto::limits::check_limit;
use tiermem_proto::tags::TAG_PREFIX;
use tiermem_proto::{Error, GroupKey, KeyRange};
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;

pub use self::pages::{
    NewPage, PageRemovals, PageWrite, StoredPage, count_archived_page_bytes, list_stored_pages,
};
use crate::counter::Counter;
use crate::keys::{self, KeyReader, RowRange};
use crate::query::{self, Slice};
use crate::writer::Writer;
use crate::{GroupRecord, PayloadRecord, Slot, rows, split};

/// A search that has missed more removals scans the documents without a stored page.
const RECENT_REMOVAL_COUNT: usize = 16;
/// Bounds the size of a group row.
const MAX_DISTINCT_DIMENSION_COUNTS: u64 = 8;
/// The objects that a commit visits to find out whether its group has visible embeddings of several lengths.
const MAX_DIMENSION_SCAN_COUNT: usize = 16_384;

static EMPTY_STATE: SearchState = SearchState {
    document_count: 0,
    paged_count: 0,
    removed_row_count: 0,
    counts_by_dimension: BTreeMap::new(),
    last_version: 0,
    change_count: 0,
    removal_count: 0,
    erasable_removal_count: 0,
    recent_removals: Vec::new(),
    write_time_ranges: Vec::new(),
};

/// Describes the search fields of a value. The default is a value without any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DocumentShape {
    /// The size of the encoded fields.
    #[serde(rename = "s")]
    pub size: u32,
    /// 0 without an embedding.
    #[serde(rename = "d")]
    pub dimension_count: u32,
    /// Whether the write time is that of `Commit::disputed_time`. It needs cluster version 7.
    #[serde(rename = "t", skip_serializing_if = "is_default")]
    pub has_disputed_time: bool,
}

/// The search fields of a put.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedNewDocument", into = "EncodedNewDocument")]
pub struct NewDocument {
    /// Their description.
    pub shape: DocumentShape,
    /// As `api::SearchFields::allow_mixed_dimensions`.
    pub allows_mixed_dimensions: bool,
}

/// The positional encoding of a [`NewDocument`]. In cluster version 6, `flags` is a boolean.
#[derive(Serialize, Deserialize)]
struct EncodedNewDocument {
    size: u32,
    dimension_count: u32,
    flags: u8,
}

const MIXED_DIMENSIONS_FLAG: u8 = 1;
const DISPUTED_TIME_FLAG: u8 = 2;

impl From<NewDocument> for EncodedNewDocument {
    fn from(NewDocument { shape, allows_mixed_dimensions }: NewDocument) -> Self {
        let flags = u8::from(allows_mixed_dimensions) * MIXED_DIMENSIONS_FLAG
            + u8::from(shape.has_disputed_time) * DISPUTED_TIME_FLAG;
        Self { size: shape.size, dimension_count: shape.dimension_count, flags }
    }
}

impl From<EncodedNewDocument> for NewDocument {
    fn from(EncodedNewDocument { size, dimension_count, flags }: EncodedNewDocument) -> Self {
        let has_disputed_time = flags & DISPUTED_TIME_FLAG != 0;
        Self {
            shape: DocumentShape { size, dimension_count, has_disputed_time },
            allows_mixed_dimensions: flags & MIXED_DIMENSIONS_FLAG != 0,
        }
    }
}

/// What a group row stores about its documents. Hidden ones count until they are collected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct SearchState {
    /// The number of documents.
    #[serde(rename = "n")]
    pub document_count: u64,
    /// The number of documents in stored pages.
    #[serde(rename = "p", skip_serializing_if = "is_default")]
    pub paged_count: u64,
    /// The number of removed documents that stored pages still have. It needs cluster version 8.
    #[serde(rename = "x", skip_serializing_if = "is_default")]
    pub removed_row_count: u64,
    /// The number of documents whose embeddings have each dimension count; never 0.
    #[serde(rename = "d", skip_serializing_if = "is_default")]
    counts_by_dimension: BTreeMap<u32, u64>,
    /// The latest commit that has added a document.
    #[serde(rename = "v")]
    pub(crate) last_version: u64,
    /// Increases with each change of the documents or of the pages.
    #[serde(rename = "c")]
    change_count: u64,
    /// The number of documents that have ever been removed.
    #[serde(rename = "r", skip_serializing_if = "is_default")]
    pub removal_count: u64,
    /// `removal_count` at the latest deletion of an object. Any of those removals may be a value of that
    /// object. It needs cluster version 8.
    #[serde(rename = "e", skip_serializing_if = "is_default")]
    pub erasable_removal_count: u64,
    /// The version and ordinal of the latest removed documents, the oldest first.
    #[serde(rename = "l", skip_serializing_if = "is_default")]
    recent_removals: Vec<(u64, u32)>,
    /// In version order. Any element needs cluster version 7.
    #[serde(rename = "w", skip_serializing_if = "is_default")]
    pub write_time_ranges: Vec<crate::write_times::WriteTimeRange>,
}

impl SearchState {
    /// The documents that were removed after the first `removal_count`; `None` if they are too many.
    pub fn list_removals_since(&self, removal_count: u64) -> Option<Vec<Slot>> {
        let count = self.removal_count.checked_sub(removal_count)?;
        let start = self.recent_removals.len().checked_sub(count.try_into().ok()?)?;
        let removals = self.recent_removals[start..].iter();
        Some(removals.map(|&(version, ordinal)| Slot { version, ordinal }).collect())
    }

    pub(crate) fn add_document(&mut self, version: u64, shape: DocumentShape) {
        self.document_count += 1;
        self.change_count += 1;
        self.last_version = self.last_version.max(version);
        if shape.dimension_count > 0 {
            *self.counts_by_dimension.entry(shape.dimension_count).or_default() += 1;
        }
    }

    /// Refuses a commit that leaves embeddings of several dimension counts, unless `allows_mix`.
    fn check_dimensions(&self, allows_mix: bool) -> Result<(), Error> {
        let count = self.counts_by_dimension.len() as u64;
        if count > 1 && !allows_mix {
            return Err(Error::invalid_argument(format!(
                "the group would have embeddings of {:?} dimensions; to change the embedding \
                 model gradually, set allow_mixed_dimensions",
                self.counts_by_dimension.keys()
            )));
        }
        check_limit(
            "the number of dimension counts in the group",
            count,
            MAX_DISTINCT_DIMENSION_COUNTS,
        )
    }

    /// Returns `self` with the totals of `counted`, which has been computed from the rows.
    pub(crate) fn with_totals(&self, counted: &Self) -> Self {
        Self {
            document_count: counted.document_count,
            paged_count: counted.paged_count,
            removed_row_count: counted.removed_row_count,
            counts_by_dimension: counted.counts_by_dimension.clone(),
            last_version: self.last_version.max(counted.last_version),
            ..self.clone()
        }
    }
}

impl Slot {
    /// The lowest slot above this one.
    pub fn get_successor(self) -> Self {
        Self { ordinal: self.ordinal.saturating_add(1), ..self }
    }
}

impl GroupRecord {
    /// The state of its documents.
    pub fn get_search_state(&self) -> &SearchState {
        self.extension.search.as_deref().unwrap_or(&EMPTY_STATE)
    }

    /// Orders the states of the documents and pages of all groups that have had this name.
    pub fn get_search_position(&self) -> (u64, u64) {
        (self.created_version, self.get_search_state().change_count)
    }

    /// The slots that may have a document.
    pub fn get_document_slots(&self) -> Range<Slot> {
        let end_version = self.created_version.max(self.get_search_state().last_version + 1);
        Slot { version: self.created_version, ordinal: 0 }..Slot {
            version: end_version,
            ordinal: 0,
        }
    }

    /// Whether a range deletion hides the document with `name` and `slot`.
    pub fn is_document_hidden(&self, group: &GroupKey, name: &[u8], slot: Slot) -> bool {
        let key = keys::encode_object(group, self.created_version, "").with_bytes(name);
        self.is_version_hidden(&key, slot.version)
    }
}

/// Lazily reads the search fields of the documents in `slots`, as slices of their payloads.
pub fn scan_documents<'a>(
    index: &'a dyn IndexRead,
    group: &GroupKey,
    slots: Range<Slot>,
) -> impl Iterator<Item = Result<Slice>> + use<'a> {
    let [start, end] = [slots.start, slots.end].map(|slot| keys::encode_payload(group, slot));
    let documents = RowRange { start, end }.scan(index).map(|row| {
        let (key, value) = row?;
        let mut reader = KeyReader::new(&key);
        reader.skip_group()?;
        Ok(select_fields(reader.read_slot()?, codec::decode(&value)?))
    });
    documents.filter_map(Result::transpose)
}

/// Selects the search fields in `payload`, if it has any.
pub fn select_fields(slot: Slot, payload: PayloadRecord) -> Option<Slice> {
    let size = payload.extension.search_field_size;
    (size > 0).then_some(Slice { slot, payload, range: 0..size })
}

/// Whether the group has an object that is neither a document nor a tag. Hidden objects count.
pub fn has_other_objects(
    index: &dyn IndexRead,
    group: &GroupKey,
    record: &GroupRecord,
) -> Result<bool> {
    let mut other_count =
        record.object_count.saturating_sub(record.get_search_state().document_count);
    let mut tags =
        keys::select_objects(group, record.created_version, [TAG_PREFIX, "", ""]).scan(index);
    while other_count > 0 {
        let Some((_, value)) = tags.next().transpose()? else { return Ok(true) };
        let is_document = matches!(codec::decode(&value)?, rows::ObjectRow::Value { extensions, .. } if extensions.document.size > 0);
        other_count -= u64::from(!is_document);
    }
    Ok(false)
}

/// The cursor with which a search of the groups with the encoded `prefix` continues in the next
/// shard; empty if there is none.
pub fn find_next_shard_cursor(index: &dyn IndexRead, prefix: &[u8]) -> Result<String> {
    Ok(find_cursor_after_range(&query::get_shard(index)?.range, prefix))
}

/// As [`find_next_shard_cursor`], for the shard with `range`.
pub fn find_cursor_after_range(range: &KeyRange, prefix: &[u8]) -> String {
    split::find_next_shard_cursor(range, prefix)
}

impl Writer<'_> {
    /// Refuses a commit that leaves visible embeddings of several dimension counts, unless `allows_mix`.
    /// `record` is the group after the commit, which has put embeddings of `new_counts` dimensions.
    /// After `Unavailable`, a later attempt can succeed.
    pub(crate) fn check_dimension_counts(
        &self,
        group: &GroupKey,
        record: &GroupRecord,
        new_counts: &BTreeSet<u32>,
        allows_mix: bool,
    ) -> Result<Result<(), Error>> {
        let state = record.get_search_state();
        let result = state.check_dimensions(allows_mix);
        if result.is_ok()
            || allows_mix
            || new_counts.len() > 1
            || record.range_deletions.is_empty()
            || !self.extension.cluster_version.supports(Feature::VISIBLE_DIMENSION_COUNTS)
        {
            return Ok(result);
        }
        let ranges = record.list_earlier_visible_ranges(keys::select_objects(
            group,
            record.created_version,
            [""; 3],
        ));
        let mut rows = ranges.iter().flat_map(|range| range.scan(&self.rows));
        let mut visible_count = new_counts.first().copied();
        for row in rows.by_ref().take(MAX_DIMENSION_SCAN_COUNT) {
            let (key, value) = row?;
            let object: rows::ObjectRow = codec::decode(&value)?;
            if let rows::ObjectRow::Value { extensions, .. } = &object
                && let count @ 1.. = extensions.document.dimension_count
                && !record.is_object_hidden(&key, &object)
                && *visible_count.get_or_insert(count) != count
            {
                return Ok(result);
            }
        }
        if rows.next().is_none() {
            return Ok(state.check_dimensions(true));
        }
        let message = format!(
            "group {group:?} has embeddings of {:?} dimensions until its deleted ranges are collected",
            state.counts_by_dimension.keys()
        );
        Ok(Err(match record.has_new_range_deletion() {
            true => Error::invalid_argument(format!(
                "{message}; delete the ranges in an earlier commit, or set allow_mixed_dimensions"
            )),
            false => Error::unavailable(message),
        }))
    }

    /// Subtracts the document in `slot` from `record` and from its page. `is_hidden` means that an earlier
    /// commit has deleted it.
    pub(crate) fn remove_document(
        &mut self,
        group: &GroupKey,
        record: &mut GroupRecord,
        slot: Slot,
        shape: DocumentShape,
        is_hidden: bool,
    ) -> Result<()> {
        // An erasure pass waits for the collection of hidden objects after it has replaced the pages.
        match is_hidden || !self.keeps_removed_rows() {
            true => self.remove_pages(group, record, slot..slot.get_successor())?,
            false => self.remove_page_row(group, record, slot)?,
        }
        let state = record.extension.search.get_or_insert_default();
        state.document_count.decrease(1)?;
        if shape.dimension_count > 0 {
            state.counts_by_dimension.entry(shape.dimension_count).or_default().decrease(1)?;
            state.counts_by_dimension.retain(|_, count| *count > 0);
        }
        state.change_count += 1;
        state.removal_count += 1;
        if state.recent_removals.len() == RECENT_REMOVAL_COUNT {
            state.recent_removals.remove(0);
        }
        state.recent_removals.push((slot.version, slot.ordinal));
        if is_hidden {
            self.mark_removals_erasable(record);
        }
        Ok(())
    }
}
