//! The format of a page: columns of bytes with one row for each document, which a search reads in
//! place. Integers are little-endian. The checksum of its payload protects a stored page.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, Result, codec};
use tiermem_shard::Slot;

use crate::attributes::{self, Encoded};
use crate::document::decode_document;
use crate::layout::PageSpan;
use crate::tokens::NormalizedText;
use crate::vector::{QuantizedVector, VectorBlock};

/// A page of another version is ignored, and built again from its documents.
const FORMAT_VERSION: u8 = 4;
/// This version has other terms, and misreads one reserved key in attributes. It serves the other searches.
const PREVIOUS_FORMAT_VERSION: u8 = 3;
/// Row numbers have 16 bits. A larger page would take longer to build again after an overwrite.
pub const MAX_ROW_COUNT: usize = 4096;
/// The version and ordinal of the slot, the token count and the write time.
const ROW_BYTES: usize = 24;
/// The bit of the token count that stores `Document::has_disputed_time`.
const DISPUTED_TIME_FLAG: u32 = 1 << 31;
/// The row and the frequency of the term.
const POSTING_BYTES: usize = 4;

/// A list of byte strings.
#[derive(Default, Serialize, Deserialize)]
struct Strings<Column> {
    /// The end offset of each string in `bytes`, in 32 bits.
    ends: Column,
    bytes: Column,
}

impl Strings<Vec<u8>> {
    fn push(&mut self, string: &[u8]) {
        self.bytes.extend(string);
        self.ends.extend((self.bytes.len() as u32).to_le_bytes());
    }

    fn as_slices(&self) -> Strings<&[u8]> {
        Strings { ends: &self.ends, bytes: &self.bytes }
    }
}

impl<'a> Strings<&'a [u8]> {
    fn get(&self, index: usize) -> &'a [u8] {
        let get_end = |index: usize| u32::from_le_bytes(self.ends.as_chunks().0[index]) as usize;
        &self.bytes[index.checked_sub(1).map_or(0, get_end)..get_end(index)]
    }
}

/// A binary search among `count` sorted items. `compare` orders an item relative to the expected one.
fn find_sorted(count: usize, compare: impl Fn(usize) -> Ordering) -> Option<usize> {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = usize::midpoint(low, high);
        match compare(middle) {
            Ordering::Less => low = middle + 1,
            Ordering::Equal => return Some(middle),
            Ordering::Greater => high = middle,
        }
    }
    None
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page<Column> {
    rows: Column,
    names: Strings<Column>,
    attributes: Strings<Column>,
    /// In ascending order.
    terms: Strings<Column>,
    /// For each term, its postings in the order of their rows.
    postings: Strings<Column>,
    /// The number of rows with a token, and the number of all tokens.
    pub text_totals: (u64, u64),
    pub vector_blocks: Vec<VectorBlock<Column>>,
}

impl<'a> Page<&'a [u8]> {
    pub fn open(data: &'a [u8]) -> Result<Self> {
        let columns =
            data.strip_prefix(&[FORMAT_VERSION]).or(data.strip_prefix(&[PREVIOUS_FORMAT_VERSION]));
        let page = columns.and_then(|columns| postcard::from_bytes(columns).ok());
        page.ok_or_else(|| Error::internal("an index page has an unknown format"))
    }

    pub fn get_row_count(&self) -> usize {
        self.rows.len() / ROW_BYTES
    }

    fn get_field<const LENGTH: usize>(&self, row: usize, offset: usize) -> [u8; LENGTH] {
        *self.rows[row * ROW_BYTES + offset..].first_chunk().expect("the row exists")
    }

    pub fn get_slot(&self, row: usize) -> Slot {
        let version = u64::from_le_bytes(self.get_field(row, 0));
        Slot { version, ordinal: u32::from_le_bytes(self.get_field(row, 8)) }
    }

    pub fn get_token_count(&self, row: usize) -> u32 {
        u32::from_le_bytes(self.get_field(row, 12)) & !DISPUTED_TIME_FLAG
    }

    pub fn has_disputed_time(&self, row: usize) -> bool {
        u32::from_le_bytes(self.get_field(row, 12)) & DISPUTED_TIME_FLAG != 0
    }

    pub fn get_write_time_us(&self, row: usize) -> u64 {
        u64::from_le_bytes(self.get_field(row, 16))
    }

    pub fn get_name(&self, row: usize) -> &'a [u8] {
        self.names.get(row)
    }

    pub fn get_attributes(&self, row: usize) -> Encoded<'a> {
        Encoded(self.attributes.get(row))
    }

    /// The size of the attributes of all rows.
    pub fn get_attribute_bytes(&self) -> usize {
        self.attributes.bytes.len()
    }

    pub fn find_row(&self, slot: Slot) -> Option<usize> {
        find_sorted(self.get_row_count(), |row| self.get_slot(row).cmp(&slot))
    }

    /// The rows that have `term`, with its frequency in each.
    pub fn list_postings(
        &self,
        term: &str,
    ) -> impl ExactSizeIterator<Item = (usize, u16)> + use<'a> {
        let term_count = self.terms.ends.len() / size_of::<u32>();
        // Terms differ within a few bytes, so a loop is faster than a call of `memcmp`.
        let index =
            find_sorted(term_count, |index| self.terms.get(index).iter().cmp(term.as_bytes()));
        let postings = index.map_or(&[][..], |index| self.postings.get(index));
        postings
            .as_chunks::<POSTING_BYTES>()
            .0
            .iter()
            .map(|&[a, b, c, d]| (u16::from_le_bytes([a, b]).into(), u16::from_le_bytes([c, d])))
    }
}

/// Whether the page `data` can serve a search with text or a filter.
pub fn has_current_format(data: &[u8]) -> bool {
    data.first() == Some(&FORMAT_VERSION)
}

/// Whether `data`, which was stored or built for `span` at any time, is a page with all its documents.
pub fn has_documents(data: &[u8], span: &PageSpan) -> bool {
    Page::open(data).is_ok_and(|page| {
        let removed_count = span.removed.iter().filter_map(|slot| page.find_row(*slot)).count();
        page.get_row_count() == span.document_count + removed_count
    })
}

struct Row {
    slot: Slot,
    name: String,
    write_time_us: u64,
    has_disputed_time: bool,
    attributes: Vec<u8>,
    token_count: u32,
    /// The distinct tokens.
    terms: Strings<Vec<u8>>,
    /// One for each of `terms`.
    frequencies: Vec<u16>,
    vectors: Vec<QuantizedVector>,
}

/// The analyzed documents of one page.
pub struct PageBuilder(Vec<Row>);

impl PageBuilder {
    /// Analyzes the stored search fields of at most `MAX_ROW_COUNT` documents, in slot order.
    pub fn new(documents: &[(Slot, Bytes)]) -> Result<Self> {
        assert!(documents.len() <= MAX_ROW_COUNT, "a page has {} documents", documents.len());
        let analyze = |(slot, data): &(Slot, Bytes)| {
            let fields = decode_document(data)?;
            let attributes = attributes::parse_attributes(&fields.attributes_json)
                .map_err(|error| Error::internal(format!("invalid stored attributes: {error}")))?;
            let (mut token_count, mut terms, mut frequencies) = (0, Strings::default(), Vec::new());
            for (term, frequency) in NormalizedText::new(&fields.text).count_document_tokens() {
                token_count += frequency;
                terms.push(term.as_bytes());
                frequencies.push(u16::try_from(frequency).unwrap_or(u16::MAX));
            }
            let vectors = fields.list_embeddings().map(|v| QuantizedVector::new(&v)).collect();
            Ok(Row {
                slot: *slot,
                write_time_us: fields.write_time_us,
                has_disputed_time: fields.has_disputed_time,
                attributes: attributes::encode_value(&attributes),
                token_count,
                terms,
                frequencies,
                vectors,
                name: fields.name,
            })
        };
        documents.iter().map(analyze).collect::<Result<_>>().map(Self)
    }

    /// Encodes all documents.
    pub fn build(&self) -> Bytes {
        encode_rows(&self.0)
    }

    /// Encodes the first documents within `max_bytes`, and returns their count. It is 0 only if the
    /// first document alone exceeds `max_bytes`.
    pub fn build_prefix(&self, max_bytes: usize) -> (Bytes, usize) {
        let mut row_count = self.0.len();
        loop {
            let data = encode_rows(&self.0[..row_count]);
            if data.len() <= max_bytes || row_count == 0 {
                return (data, row_count);
            }
            let min_count = (row_count / 4).max(usize::from(row_count > 1));
            row_count = (row_count * max_bytes / data.len() * 99 / 100).max(min_count);
        }
    }
}

fn encode_rows(rows: &[Row]) -> Bytes {
    let mut page = Page::<Vec<u8>>::default();
    let mut postings = Vec::with_capacity(rows.iter().map(|row| row.frequencies.len()).sum());
    let mut vectors = BTreeMap::<usize, Vec<_>>::new();
    for (row, index) in rows.iter().zip(0u16..) {
        page.rows.extend(row.slot.version.to_le_bytes());
        page.rows.extend(row.slot.ordinal.to_le_bytes());
        let flags = u32::from(row.has_disputed_time) * DISPUTED_TIME_FLAG;
        page.rows.extend((row.token_count | flags).to_le_bytes());
        page.rows.extend(row.write_time_us.to_le_bytes());
        page.names.push(row.name.as_bytes());
        page.attributes.push(&row.attributes);
        page.text_totals.0 += u64::from(row.token_count > 0);
        page.text_totals.1 += u64::from(row.token_count);
        for (term_index, frequency) in row.frequencies.iter().enumerate() {
            postings.push((row.terms.as_slices().get(term_index), [index, *frequency]));
        }
        for vector in &row.vectors {
            vectors.entry(vector.get_dimension_count()).or_default().push((index, vector));
        }
    }
    postings.sort_unstable();
    for term_postings in postings.chunk_by(|left, right| left.0 == right.0) {
        let fields = term_postings.iter().flat_map(|(_, posting)| *posting);
        page.terms.push(term_postings[0].0);
        page.postings.push(&Vec::from_iter(fields.flat_map(u16::to_le_bytes)));
    }
    page.vector_blocks = vectors.values().map(|vectors| VectorBlock::build(vectors)).collect();
    codec::encode(&(FORMAT_VERSION, page)).into()
}
