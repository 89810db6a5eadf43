//! The format of a page: columns of bytes with one row for each document, which a search reads in
//! place. Integers are little-endian. The checksum of its payload protects a stored page.

use std::borrow::Cow;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, Result, codec};
use tiermem_shard::Slot;

use crate::attributes::{self, Encoded};
use crate::document::decode_document;
use crate::json::LargeIntegers;
use crate::korean::WordForms;
use crate::layout::PageSpan;
use crate::tokens::NormalizedText;
use crate::vector::{QuantizedVector, VectorBlock};

/// Row numbers have 16 bits. A larger page would take longer to replace.
pub const MAX_ROW_COUNT: usize = 4096;
/// The version and ordinal of the slot, the token count and the write time.
const ROW_BYTES: usize = 24;
/// The bit of the token count that stores `Document::has_disputed_time`.
const DISPUTED_TIME_FLAG: u32 = 1 << 31;
/// The row and the frequency of the term.
const POSTING_BYTES: usize = 4;

/// The first byte of a page. A page of another version is ignored, and built again from its documents.
/// Each version serves all searches that the earlier ones serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PageFormat {
    /// It has other terms, and misreads one reserved key in attributes, so it serves no text or filter.
    V3 = 3,
    /// It rounds integers beyond 64 bits, so it serves no filter with a number of that size.
    V4 = 4,
    /// It serves all searches.
    V5 = 5,
}

impl PageFormat {
    /// The format of the page `data`, if this build reads it.
    pub fn decode(data: &[u8]) -> Option<Self> {
        let formats = [Self::V3, Self::V4, Self::V5];
        formats.into_iter().find(|format| data.first() == Some(&(*format as u8)))
    }
}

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

/// A binary search for the first of `count` indexes for which `precedes` is false.
fn find_partition_point(count: usize, precedes: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = usize::midpoint(low, high);
        (low, high) = if precedes(middle) { (middle + 1, high) } else { (low, middle) };
    }
    low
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
        let page = PageFormat::decode(data).and_then(|_| postcard::from_bytes(&data[1..]).ok());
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
        let row = find_partition_point(self.get_row_count(), |row| self.get_slot(row) < slot);
        (row < self.get_row_count() && self.get_slot(row) == slot).then_some(row)
    }

    /// The indexes and the texts of the terms that start with `prefix`, from `start` on.
    fn list_terms(&self, prefix: &[u8], start: &[u8]) -> impl Iterator<Item = (usize, &'a [u8])> {
        let term_count = self.terms.ends.len() / size_of::<u32>();
        // Terms differ within a few bytes, so a loop is faster than a call of `memcmp`.
        let first =
            find_partition_point(term_count, |index| self.terms.get(index).iter().lt(start));
        let terms = (first..term_count).map(|index| (index, self.terms.get(index)));
        terms.take_while(move |(_, term)| term.starts_with(prefix))
    }

    /// The rows that have a form of `word`, with the frequency of all its forms in each.
    pub fn list_postings(
        &self,
        word: &WordForms,
    ) -> impl ExactSizeIterator<Item = (usize, u16)> + use<'a> {
        let mut term_indexes = Vec::new();
        for stem in word.list_stems() {
            let prefix = stem.get_bytes();
            let Some((index, first)) = self.list_terms(prefix, prefix).next() else { continue };
            term_indexes.extend((first == prefix).then_some(index));
            let inflected = self.list_terms(prefix, stem.get_first_inflected_term());
            let forms = inflected.filter(|(_, term)| stem.accepts_suffix(&term[prefix.len()..]));
            term_indexes.extend(forms.map(|(index, _)| index));
        }
        term_indexes.sort_unstable();
        term_indexes.dedup();
        let get_postings = |index: &usize| self.postings.get(*index).as_chunks::<POSTING_BYTES>().0;
        let postings = match &term_indexes[..] {
            [index] => Cow::Borrowed(get_postings(index)),
            indexes => Cow::Owned(merge_postings(indexes.iter().flat_map(get_postings))),
        };
        (0..postings.len()).map(move |index| {
            let (row, frequency) = decode_posting(&postings[index]);
            (row.into(), frequency)
        })
    }
}

fn decode_posting(&[a, b, c, d]: &[u8; POSTING_BYTES]) -> (u16, u16) {
    (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]))
}

/// Returns one posting for each row of `postings`, with the sum of its frequencies.
fn merge_postings<'a>(
    postings: impl Iterator<Item = &'a [u8; POSTING_BYTES]>,
) -> Vec<[u8; POSTING_BYTES]> {
    let mut frequencies = BTreeMap::<u16, u16>::new();
    for (row, frequency) in postings.map(decode_posting) {
        let sum = frequencies.entry(row).or_default();
        *sum = sum.saturating_add(frequency);
    }
    let encode = |(row, frequency)| (u32::from(frequency) << 16 | u32::from(row)).to_le_bytes();
    frequencies.into_iter().map(encode).collect()
}

/// Whether `data`, which was stored or built for `span` at any time, is a page with all its documents.
pub fn has_documents(data: &[u8], span: &PageSpan) -> bool {
    Page::open(data).is_ok_and(|page| {
        let count_removed = || span.removed.iter().filter_map(|slot| page.find_row(*slot)).count();
        // Each row is a document of `span` or one of its removed ones, so a page with all needs no lookup.
        page.get_row_count() == span.document_count + span.removed.len()
            || page.get_row_count() == span.document_count + count_removed()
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
pub struct PageBuilder {
    rows: Vec<Row>,
    format: PageFormat,
}

impl PageBuilder {
    /// Analyzes the stored search fields of at most `MAX_ROW_COUNT` documents, in slot order.
    pub fn new(documents: &[(Slot, Bytes)], format: PageFormat) -> Result<Self> {
        let precision = match format {
            PageFormat::V3 => panic!("no page of format 3 is written"),
            PageFormat::V4 => LargeIntegers::Rounded,
            PageFormat::V5 => LargeIntegers::Exact,
        };
        assert!(documents.len() <= MAX_ROW_COUNT, "a page has {} documents", documents.len());
        let analyze = |(slot, data): &(Slot, Bytes)| {
            let fields = decode_document(data)?;
            let attributes = attributes::parse_attributes(&fields.attributes_json, precision)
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
        Ok(Self { rows: documents.iter().map(analyze).collect::<Result<_>>()?, format })
    }

    /// Encodes all documents.
    pub fn build(&self) -> Bytes {
        encode_rows(&self.rows, self.format)
    }

    /// Encodes the first documents within `max_bytes`, and returns their count. It is 0 only if the
    /// first document alone exceeds `max_bytes`.
    pub fn build_prefix(&self, max_bytes: usize) -> (Bytes, usize) {
        let mut row_count = self.rows.len();
        loop {
            let data = encode_rows(&self.rows[..row_count], self.format);
            if data.len() <= max_bytes || row_count == 0 {
                return (data, row_count);
            }
            let min_count = (row_count / 4).max(usize::from(row_count > 1));
            row_count = (row_count * max_bytes / data.len() * 99 / 100).max(min_count);
        }
    }
}

fn encode_rows(rows: &[Row], format: PageFormat) -> Bytes {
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
    codec::encode(&(format as u8, page)).into()
}
