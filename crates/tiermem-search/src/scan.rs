//! Ranks the documents of pages.
//!
//! Pages give the final scores of text, but only bounds of the scores of vectors. The caller fetches
//! the full vectors of the candidates, until no other candidate can reach the ranking.
//!
//! The memory of the candidates is bounded. If the bounds of too many scores overlap, the first pass only
//! finds the minimum score, and a second pass collects the candidates in parts.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tiermem_proto::api::TextStatistics;
use tiermem_proto::{Error, GroupKey, Result};
use tiermem_shard::write_times::WriteTimeRange;
use tiermem_shard::{GroupRecord, Slot};

use crate::document::decode_document;
use crate::filter::Filter;
use crate::kernels::find_scores_from;
use crate::korean::WordForms;
use crate::page::Page;
use crate::query::Query;
use crate::ranking::{DocumentKey, Ranked, TopList};
use crate::text::Bm25;
use crate::vector::{VectorBlock, VectorQuery};

/// The most candidates that are fetched at a time.
const MAX_BATCH_LENGTH: usize = 256;
/// The candidates of a scan take at most this, plus `CANDIDATE_BYTES_PER_RANK` for each rank of its depth.
pub const BASE_CANDIDATE_BYTES: u64 = 256 << 10;
const CANDIDATE_BYTES_PER_RANK: u64 = 512;
/// The work of one step, in bytes that it reads. That takes some tens of milliseconds.
pub const SCAN_STEP_COST: u64 = 48 << 20;
/// The cost of opening a page, and of looking up one term in it.
const PAGE_COST: u64 = 2 << 10;
const TERM_COST: u64 = 128;

/// One snapshot of a searched group.
pub struct GroupScope {
    /// Its position among the groups of the search, which are in name order.
    pub index: usize,
    /// The group.
    pub key: GroupKey,
    /// Its row, if that has range deletions, whose documents remain in pages until they are collected.
    pub record_with_deletions: Option<GroupRecord>,
    /// The corrections of the write times in its pages.
    pub write_time_ranges: Vec<WriteTimeRange>,
}

/// A page in one snapshot.
pub struct PageInput {
    /// Its group.
    pub group: Arc<GroupScope>,
    /// The encoded page.
    pub data: Bytes,
    /// [`crate::PageSpan::removed`].
    pub removed: Vec<Slot>,
    /// Whether the first rows match the filter; see [`Self::advance_filter`].
    filter_results: Vec<bool>,
}

impl PageInput {
    /// Creates an input whose filter has not been evaluated.
    pub fn new(group: Arc<GroupScope>, data: Bytes, removed: Vec<Slot>) -> Self {
        Self { group, data, removed, filter_results: Vec::new() }
    }

    /// The cost of a scan without that of the filter, in the unit of [`SCAN_STEP_COST`].
    pub fn estimate_scan_cost(&self, query: &Query) -> u64 {
        let term_count = query.terms.as_ref().map_or(0, Vec::len) as u64;
        PAGE_COST + self.data.len() as u64 + TERM_COST * term_count
    }

    /// The cost of the filter of `query`; 0 once [`Self::advance_filter`] has evaluated all rows.
    pub fn estimate_filter_cost(&self, query: &Query) -> Result<u64> {
        let Some(filter) = &query.filter else { return Ok(0) };
        let page = Page::open(&self.data)?;
        let is_pending = self.filter_results.len() < page.get_row_count();
        Ok(u64::from(is_pending) * filter.count_conditions() * page.get_attribute_bytes() as u64)
    }

    /// Evaluates the filter of `query` for further rows: at least one, and up to [`SCAN_STEP_COST`].
    pub fn advance_filter(&mut self, query: &Query) -> Result<()> {
        let Some(filter) = &query.filter else { return Ok(()) };
        let (page, condition_count, mut cost) =
            (Page::open(&self.data)?, filter.count_conditions(), 0);
        while cost < SCAN_STEP_COST && self.filter_results.len() < page.get_row_count() {
            let row = self.filter_results.len();
            let (attributes, is_in_range) =
                (page.get_attributes(row), query.has_row_in_range(&self.group, &page, row));
            cost += u64::from(is_in_range) * condition_count * attributes.0.len() as u64;
            self.filter_results.push(is_in_range && filter.matches(Some(attributes)));
        }
        Ok(())
    }
}

struct OpenPage<'a> {
    page: Page<&'a [u8]>,
    group: &'a GroupScope,
    /// The rows of deleted and replaced objects.
    dead_rows: Vec<usize>,
    /// One bit for each row up to the last of `dead_rows`, which is set for those.
    dead_bitmap: Vec<u64>,
    /// For each row, whether it matches the filter. It is allocated at the first use of a filter.
    filter_results: OnceCell<Vec<OnceCell<bool>>>,
    initial_filter_results: &'a [bool],
}

impl<'a> OpenPage<'a> {
    fn new(PageInput { group, data, removed, filter_results }: &'a PageInput) -> Result<Self> {
        let page = Page::open(data)?;
        let mut dead_rows = Vec::from_iter(removed.iter().filter_map(|slot| page.find_row(*slot)));
        if let Some(record) = &group.record_with_deletions {
            dead_rows.extend((0..page.get_row_count()).filter(|row| {
                record.is_document_hidden(&group.key, page.get_name(*row), page.get_slot(*row))
            }));
        }
        dead_rows.sort_unstable();
        dead_rows.dedup();
        let mut dead_bitmap = vec![0; dead_rows.last().map_or(0, |row| row / 64 + 1)];
        dead_rows.iter().for_each(|row| dead_bitmap[row / 64] |= 1 << (row % 64));
        Ok(Self {
            page,
            group,
            dead_rows,
            dead_bitmap,
            filter_results: OnceCell::new(),
            initial_filter_results: filter_results,
        })
    }

    fn is_live(&self, row: usize) -> bool {
        self.dead_bitmap.get(row / 64).is_none_or(|word| word >> (row % 64) & 1 == 0)
    }

    fn is_selected(&self, query: &Query, row: usize) -> bool {
        self.is_live(row)
            && query.has_row_in_range(self.group, &self.page, row)
            && query.filter.as_ref().is_none_or(|filter| self.matches_filter(filter, row))
    }

    /// Fails with `Unavailable` if the selection of a row depends on which clock of a dispute is correct.
    fn check_write_times(&self, query: &Query) -> Result<()> {
        let ranges = &self.group.write_time_ranges;
        let is_undecided = |row| {
            query.is_time_undecided(self.group, &self.page, row) && self.is_selected(query, row)
        };
        if ranges.iter().any(|range| range.get_disputed_time().is_some())
            && (0..self.page.get_row_count()).any(is_undecided)
        {
            let [_, _, group] = self.group.key.decode_names();
            return Err(Error::unavailable(format!(
                "written_after or written_before depends on write times of group {group:?} on which the \
                 clocks of the nodes disagree; synchronize them, or start the nodes that are down"
            )));
        }
        Ok(())
    }

    /// It evaluates `filter` at most once for each row, whatever the number of its embeddings.
    fn matches_filter(&self, filter: &Filter, row: usize) -> bool {
        self.initial_filter_results.get(row).copied().unwrap_or_else(|| {
            let create_results = || vec![OnceCell::new(); self.page.get_row_count()];
            let result = &self.filter_results.get_or_init(create_results)[row];
            *result.get_or_init(|| filter.matches(Some(self.page.get_attributes(row))))
        })
    }

    fn create_key(&self, row: usize) -> DocumentKey {
        let name = String::from_utf8_lossy(self.page.get_name(row)).into_owned();
        DocumentKey { group_index: self.group.index, name, slot: self.page.get_slot(row) }
    }

    /// Returns the block with the dimension count of `vector`. No other may have a selected row.
    fn find_block(
        &self,
        query: &Query,
        vector: &VectorQuery,
    ) -> Result<Option<VectorBlock<&'a [u8]>>> {
        let mut found = None;
        for block in &self.page.vector_blocks {
            let (actual, expected) = (block.get_dimension_count(), vector.get_dimension_count());
            let mut rows = block.list_entries().map(|entry| entry.get_row());
            if actual == expected {
                found = Some(*block);
            } else if let Some(row) = rows.find(|row| self.is_selected(query, *row)) {
                let (name, [_, _, group]) =
                    (self.create_key(row).name, self.group.key.decode_names());
                return Err(Error::invalid_argument(format!(
                    "the embedding of {name:?} in group {group:?} has {actual} dimensions, but the \
                     vector of the search has {expected}"
                )));
            }
        }
        Ok(found)
    }
}

/// A page of an approximate search, between the comparison of its signs and that of its codes.
struct EstimatedPage<'a> {
    open: OpenPage<'a>,
    block: VectorBlock<&'a [u8]>,
    /// For each vector, a score that it probably does not exceed; NaN once it is known to be unselected.
    max_scores: Vec<f64>,
}

/// Adds the live documents of `inputs` to `statistics`, whether or not `query` selects them.
pub fn count_terms(
    query: &Query,
    inputs: &mut dyn Iterator<Item = &PageInput>,
    statistics: &mut TextStatistics,
) -> Result<()> {
    for input in inputs {
        let open = OpenPage::new(input)?;
        statistics.object_count += open.page.text_totals.0;
        statistics.token_count += open.page.text_totals.1;
        for token_count in open.dead_rows.iter().map(|row| open.page.get_token_count(*row)) {
            statistics.object_count -= u64::from(token_count > 0);
            statistics.token_count -= u64::from(token_count);
        }
        for (word, count) in query.word_forms.iter().zip(&mut statistics.term_object_counts) {
            let postings = open.page.list_postings(word);
            *count += match open.dead_rows.is_empty() {
                true => postings.len(),
                false => postings.filter(|(row, _)| open.is_live(*row)).count(),
            } as u64;
        }
    }
    Ok(())
}

/// What a scan does with a document that may enter the ranking by vector.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ScanPhase {
    /// It records the lower bound, and keeps the document as a candidate.
    FirstPass,
    /// The candidates have exceeded their limit, so it only records the lower bound.
    BoundsOnly,
    /// It only keeps the candidate, because the first pass has recorded its lower bound.
    SecondPass,
}

/// The memory of the candidate `key`, with the spare capacity of its list.
fn measure_candidate(key: &DocumentKey) -> u64 {
    (key.name.len() + 2 * size_of::<(f64, DocumentKey)>()) as u64
}

/// The rankings of one search in one shard.
pub struct Scan {
    query: Arc<Query>,
    weights: Bm25,
    /// The best lower bounds of vector scores.
    lower_bounds: TopList<()>,
    /// Enough candidates to fill `by_vector` have at least this score.
    min_vector_score: f64,
    /// The documents that may enter `by_vector`, with the upper bounds of their scores.
    candidates: Vec<(f64, DocumentKey)>,
    candidate_bytes: u64,
    phase: ScanPhase,
    /// The vector of the current page at which the second pass continues.
    next_vector_index: usize,
    by_vector: TopList<DocumentKey>,
    by_text: TopList<DocumentKey>,
    /// If the other rankings are not full, this one has the first documents that they lack.
    by_name: TopList<DocumentKey>,
}

impl Scan {
    /// `statistics` must cover all pages of the search.
    pub fn new(query: Arc<Query>, statistics: &TextStatistics) -> Self {
        let depth = query.get_depth();
        Self {
            query,
            weights: Bm25::new(statistics),
            lower_bounds: TopList::new(depth),
            min_vector_score: f64::NEG_INFINITY,
            candidates: Vec::new(),
            candidate_bytes: 0,
            phase: ScanPhase::FirstPass,
            next_vector_index: 0,
            by_vector: TopList::new(depth),
            by_text: TopList::new(depth),
            by_name: TopList::new(depth),
        }
    }

    /// Fails with `InvalidArgument` if a selected document has another dimension count than the query.
    pub fn add_pages(&mut self, inputs: &mut dyn Iterator<Item = &PageInput>) -> Result<()> {
        let (query, mut estimated_pages) = (self.query.clone(), Vec::new());
        for input in inputs {
            let open = OpenPage::new(input)?;
            open.check_write_times(&query)?;
            if query.has_text() {
                self.add_texts(&open, &query.word_forms);
            }
            if query.includes_unranked {
                self.add_names(&open);
            }
            let Some(vector) = &query.vector else { continue };
            let Some(block) = open.find_block(&query, vector)? else { continue };
            match vector.estimate_max_scores(&block) {
                Some(max_scores) => estimated_pages.push(EstimatedPage { open, block, max_scores }),
                None => {
                    self.add_vectors(&open, &block, vector, 0..block.get_vector_count());
                }
            }
        }
        if let Some(vector) = &query.vector {
            self.probe_best_estimates(&mut estimated_pages, vector);
            for EstimatedPage { open, block, max_scores } in &estimated_pages {
                let indexes = find_scores_from(max_scores, self.min_vector_score).into_iter();
                self.add_vectors(open, block, vector, indexes);
            }
        }
        Ok(())
    }

    /// Whether no document of a later group can be a hit.
    pub fn has_all_names(&self) -> bool {
        self.query.ranks_by_name() && self.by_name.get_worst().is_some()
    }

    /// After the last page, returns whether all pages must also be passed to [`Self::rescan_pages`].
    pub fn begin_second_pass(&mut self) -> bool {
        if self.phase == ScanPhase::BoundsOnly {
            self.phase = ScanPhase::SecondPass;
        }
        self.phase == ScanPhase::SecondPass
    }

    /// Collects the candidates of `inputs`, and removes the pages that it has completed. If some remain,
    /// the caller must rescore all candidates, and then pass the same `inputs` again.
    pub fn rescan_pages(&mut self, inputs: &mut Vec<PageInput>) -> Result<()> {
        let query = self.query.clone();
        let vector = query.vector.as_ref().expect("only a vector has candidates");
        while let Some(input) = inputs.last() {
            let open = OpenPage::new(input)?;
            if let Some(block) = open.find_block(&query, vector)? {
                let indexes = std::mem::take(&mut self.next_vector_index)..block.get_vector_count();
                if let Some(index) = self.add_vectors(&open, &block, vector, indexes) {
                    self.next_vector_index = index;
                    return Ok(());
                }
            }
            inputs.pop();
        }
        Ok(())
    }

    /// Raises `min_vector_score` to about its final value, from the codes of the vectors with the best
    /// estimates. In the order of the rows it would rise slowly, and many more codes would be read.
    fn probe_best_estimates(&mut self, pages: &mut [EstimatedPage<'_>], vector: &VectorQuery) {
        let depth = self.query.get_depth();
        let (mut best, mut min_estimate) = (TopList::new(2 * depth), self.min_vector_score);
        for (page_index, EstimatedPage { open, block, max_scores }) in pages.iter_mut().enumerate()
        {
            for index in find_scores_from(max_scores, min_estimate) {
                let max_score = &mut max_scores[index];
                if *max_score <= min_estimate {
                    continue;
                }
                if open.is_selected(&self.query, block.get_entry(index).get_row()) {
                    best.insert(*max_score, (page_index, index));
                    min_estimate = min_estimate.max(best.get_min_score());
                } else {
                    *max_score = f64::NAN;
                }
            }
        }
        let mut bounds_by_document = BTreeMap::new();
        for (_, (page_index, index)) in best.into_items() {
            let EstimatedPage { block, max_scores, .. } = &mut pages[page_index];
            // A vector that raises the minimum must be a candidate, even if its estimate is too low.
            max_scores[index] = f64::INFINITY;
            if let Some([lower, _]) = vector.compute_bounds(block, index, self.min_vector_score) {
                bounds_by_document.insert((page_index, block.get_entry(index).get_row()), lower);
            }
        }
        let mut lower_bounds = TopList::new(depth);
        bounds_by_document.into_values().for_each(|lower| lower_bounds.insert(lower, ()));
        self.min_vector_score = self.min_vector_score.max(lower_bounds.get_min_score());
    }

    fn add_names(&mut self, open: &OpenPage<'_>) {
        for row in 0..open.page.get_row_count() {
            let precedes = |(_, worst): &(_, DocumentKey)| {
                (open.group.index, open.page.get_name(row))
                    < (worst.group_index, worst.name.as_bytes())
            };
            if self.by_name.get_worst().is_none_or(precedes) && open.is_selected(&self.query, row) {
                self.by_name.insert(0.0, open.create_key(row));
            }
        }
    }

    fn add_texts(&mut self, open: &OpenPage<'_>, words: &[WordForms]) {
        let mut scores = vec![0.0; open.page.get_row_count()];
        let token_counts = (0..scores.len()).map(|row| open.page.get_token_count(row).into());
        let saturations =
            Vec::from_iter(token_counts.map(|n| self.weights.compute_half_saturation(n)));
        for (term_index, word) in words.iter().enumerate() {
            for (row, frequency) in open.page.list_postings(word) {
                scores[row] +=
                    self.weights.score_term(term_index, frequency.into(), saturations[row]);
            }
        }
        let min_score = self.by_text.get_min_score().max(f64::MIN_POSITIVE);
        for row in find_scores_from(&scores, min_score) {
            let score = scores[row];
            if score >= self.by_text.get_min_score() && open.is_selected(&self.query, row) {
                self.by_text.insert(score, open.create_key(row));
            }
        }
    }

    /// `indexes` are positions in `block`, in ascending order. In the second pass, it returns the first
    /// one whose document exceeds the limit of the candidates.
    fn add_vectors(
        &mut self,
        open: &OpenPage<'_>,
        block: &VectorBlock<&[u8]>,
        vector: &VectorQuery,
        indexes: impl Iterator<Item = usize>,
    ) -> Option<usize> {
        let mut candidate_row = None;
        for index in indexes {
            let row = block.get_entry(index).get_row();
            if !open.is_selected(&self.query, row) {
                continue;
            }
            let Some([lower, upper]) = vector.compute_bounds(block, index, self.min_vector_score)
            else {
                continue;
            };
            // A document has the score of its best vector, and only one entry in `lower_bounds`.
            if candidate_row.replace(row) == Some(row) {
                if let Some((max_score, _)) = self.candidates.last_mut() {
                    *max_score = max_score.max(upper);
                }
                continue;
            }
            if !self.prune_candidates_at_limit() {
                if self.phase == ScanPhase::SecondPass {
                    return Some(index);
                }
                self.phase = ScanPhase::BoundsOnly;
                (self.candidates, self.candidate_bytes) = (Vec::new(), 0);
            }
            if self.phase != ScanPhase::BoundsOnly {
                let key = open.create_key(row);
                self.candidate_bytes += measure_candidate(&key);
                self.candidates.push((upper, key));
            }
            if self.phase != ScanPhase::SecondPass {
                self.lower_bounds.insert(lower, ());
                let min_score = self.lower_bounds.get_min_score();
                self.min_vector_score = self.min_vector_score.max(min_score);
            }
        }
        None
    }

    /// Returns whether a further candidate may be added. Pruning must free half of the limit, because it
    /// would otherwise run for nearly each candidate.
    fn prune_candidates_at_limit(&mut self) -> bool {
        let limit_bytes =
            BASE_CANDIDATE_BYTES + CANDIDATE_BYTES_PER_RANK * self.query.get_depth() as u64;
        if self.candidate_bytes < limit_bytes {
            return true;
        }
        self.prune_candidates();
        self.candidate_bytes <= limit_bytes / 2
    }

    /// Removes the candidates that cannot reach the ranking.
    fn prune_candidates(&mut self) {
        self.min_vector_score = self.min_vector_score.max(self.by_vector.get_min_score());
        self.candidates.retain(|(max_score, _)| *max_score >= self.min_vector_score);
        self.candidate_bytes = self.candidates.iter().map(|(_, key)| measure_candidate(key)).sum();
    }

    /// The number of documents that [`Self::take_candidates`] sorts.
    pub fn get_candidate_count(&self) -> usize {
        self.candidates.len()
    }

    /// Returns the next documents for [`Self::rescore`]; none at the end. It must not precede the end of
    /// the first pass.
    pub fn take_candidates(&mut self) -> Vec<DocumentKey> {
        let is_full = self.by_vector.get_worst().is_some();
        self.prune_candidates();
        self.candidates.sort_by(|left, right| left.0.total_cmp(&right.0));
        // The exact scores of the first batch usually exclude most other candidates.
        let length = if is_full { MAX_BATCH_LENGTH } else { 2 * self.query.get_depth() };
        let start = self.candidates.len().saturating_sub(length.min(MAX_BATCH_LENGTH));
        let keys = Vec::from_iter(self.candidates.drain(start..).map(|(_, key)| key));
        self.candidate_bytes -= keys.iter().map(measure_candidate).sum::<u64>();
        keys
    }

    /// Ranks the candidate `key` by its stored search `fields`.
    pub fn rescore(&mut self, key: DocumentKey, fields: &Bytes) -> Result<()> {
        let vector = self.query.vector.as_ref().expect("only a vector has candidates");
        let document = decode_document(fields)?;
        let scores = document.list_embeddings().map(|values| vector.compute_score(&values));
        self.by_vector.insert(scores.fold(f64::NEG_INFINITY, f64::max), key);
        Ok(())
    }

    /// The documents of all rankings, as [`Query::select_hits`] takes them.
    pub fn into_rankings(self) -> Vec<Ranked<DocumentKey>> {
        let mut scores =
            BTreeMap::from_iter(self.by_name.into_items().map(|(_, k)| (k, [None; 2])));
        for (index, ranking) in [self.by_vector, self.by_text].into_iter().enumerate() {
            for (score, key) in ranking.into_items() {
                scores.entry(key).or_default()[index] = Some(score);
            }
        }
        let create = |(item, [vector_score, text_score]): (_, [_; 2])| Ranked {
            item,
            vector_score,
            text_score,
            score: None,
        };
        scores.into_iter().map(create).collect()
    }
}
