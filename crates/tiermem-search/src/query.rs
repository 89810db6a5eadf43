//! A validated search request.

use std::ops::Range;

use tiermem_proto::limits::{MAX_MESSAGE_BYTES, check_limit};
use tiermem_proto::search_limits::{DEFAULT_HIT_COUNT, MAX_TERM_COUNT, validate_search};
use tiermem_proto::{Error, Result, api};
use tiermem_shard::write_times::{Correction, find_correction};

use crate::filter::Filter;
use crate::json::LargeIntegers;
use crate::korean::WordForms;
use crate::page::{Page, PageFormat};
use crate::ranking::FUSION_DEPTH;
use crate::scan::GroupScope;
use crate::tokens::{NormalizedText, sort_as_version_6};
use crate::vector::VectorQuery;

/// What a search selects, and how it ranks.
pub struct Query {
    pub(crate) vector: Option<VectorQuery>,
    /// The distinct tokens of the text, if the request has text.
    pub(crate) terms: Option<Vec<String>>,
    /// One for each of `terms`.
    pub(crate) word_forms: Vec<WordForms>,
    pub(crate) filter: Option<Filter>,
    min_page_format: PageFormat,
    name_prefix: String,
    write_times_us: Option<Range<u64>>,
    /// Whether documents without a score are hits.
    pub(crate) includes_unranked: bool,
    /// The positions of the hits in the final ranking.
    pub(crate) hit_indexes: Range<usize>,
}

impl Query {
    /// Fails with `InvalidArgument` or `LimitExceeded` for an invalid `request`.
    pub fn compile(request: &api::SearchRequest) -> Result<Self> {
        validate_search(request)?;
        let api::SearchRequest { vector, text, filter_json, .. } = request;
        let mut terms = NormalizedText::new(request.text()).list_query_terms();
        check_limit("the count of distinct words in text", terms.len() as u64, MAX_TERM_COUNT)?;
        if request.shard.is_some() {
            // The statistics are indexed by term, and another shard may have a leader of the previous release.
            terms = sort_as_version_6(request.text(), &terms).unwrap_or(terms);
        }
        if let Some(statistics) = request.shard.as_ref().and_then(|shard| shard.statistics.as_ref())
        {
            check_statistics(statistics, request.text(), &terms)?;
        }
        let (start_us, end_us) = (request.written_after_us, request.written_before_us);
        let limit = if request.limit == 0 { DEFAULT_HIT_COUNT } else { request.limit };
        let (filter, precision) =
            (!filter_json.is_empty()).then(|| Filter::parse(filter_json)).transpose()?.unzip();
        let min_page_format = match precision {
            Some(LargeIntegers::Exact) => PageFormat::V5,
            None if text.is_none() => PageFormat::V3,
            _ => PageFormat::V4,
        };
        Ok(Self {
            vector: (!vector.is_empty())
                .then(|| VectorQuery::new(vector, request.metric(), request.approximate)),
            word_forms: terms.iter().map(|term| WordForms::new(term)).collect(),
            terms: text.is_some().then_some(terms),
            filter,
            min_page_format,
            name_prefix: request.name_prefix.clone(),
            write_times_us: start_us
                .or(end_us)
                .map(|_| start_us.unwrap_or(0)..end_us.unwrap_or(u64::MAX)),
            includes_unranked: request.include_unranked || vector.is_empty() && text.is_none(),
            hit_indexes: request.offset as usize..(request.offset + limit) as usize,
        })
    }

    /// As [`Self::compile`], but without the filter, the terms and the vector, which take most of the
    /// time. The result has the depth of `request` and merges its rankings, but cannot scan pages.
    pub fn compile_ranking(request: &api::SearchRequest) -> Result<Self> {
        validate_search(request)?;
        Self::compile(&api::SearchRequest {
            namespace: request.namespace.clone(),
            vector: Vec::from_iter(request.vector.first().copied()),
            text: request.text.as_ref().map(|_| String::new()),
            include_unranked: request.include_unranked,
            offset: request.offset,
            limit: request.limit,
            ..Default::default()
        })
    }

    /// Whether the ranking needs the statistics of [`crate::count_terms`].
    pub fn has_text(&self) -> bool {
        self.terms.is_some()
    }

    /// Whether the hits are the first selected documents in the order of their groups and names.
    pub fn ranks_by_name(&self) -> bool {
        self.vector.is_none() && !self.has_text()
    }

    /// The oldest format whose pages give exact results.
    pub fn get_min_page_format(&self) -> PageFormat {
        self.min_page_format
    }

    /// The statistics of no documents.
    pub fn create_statistics(&self) -> api::TextStatistics {
        let term_object_counts = vec![0; self.terms.as_ref().map_or(0, Vec::len)];
        api::TextStatistics { term_object_counts, has_version_7_terms: true, ..Default::default() }
    }

    /// Fails unless the `totals` of the later shards count the terms of this query, which has `text`.
    pub fn check_totals(&self, totals: &api::TextStatistics, text: &str) -> Result<()> {
        check_statistics(totals, text, self.terms.as_deref().unwrap_or_default())
    }

    /// The number of documents that each ranking needs.
    pub fn get_depth(&self) -> usize {
        let is_hybrid = self.vector.is_some() && self.has_text();
        self.hit_indexes.end.max(if is_hybrid { FUSION_DEPTH } else { 0 })
    }

    /// Whether the write time of `row` is selected, or `None` if that depends on the result of a dispute.
    fn has_time_in_range(
        &self,
        group: &GroupScope,
        page: &Page<&[u8]>,
        row: usize,
    ) -> Option<bool> {
        let Some(times_us) = &self.write_times_us else { return Some(true) };
        let is_in_range = |correction_us: &i64| {
            times_us.contains(&page.get_write_time_us(row).saturating_add_signed(*correction_us))
        };
        let correction = find_correction(&group.write_time_ranges, page.get_slot(row).version);
        match correction.filter(|_| page.has_disputed_time(row)) {
            None => Some(is_in_range(&0)),
            Some(Correction::Resolved(correction_us)) => Some(is_in_range(correction_us)),
            Some(Correction::Unresolved(time)) => {
                let mut results = time.corrections_us.values().map(is_in_range);
                results.next().filter(|first| results.all(|result| result == *first))
            }
        }
    }

    pub(crate) fn is_time_undecided(
        &self,
        group: &GroupScope,
        page: &Page<&[u8]>,
        row: usize,
    ) -> bool {
        self.has_time_in_range(group, page, row).is_none()
    }

    /// Whether the name of `row` is selected, and its write time may be.
    pub(crate) fn has_row_in_range(
        &self,
        group: &GroupScope,
        page: &Page<&[u8]>,
        row: usize,
    ) -> bool {
        let name_prefix = &self.name_prefix;
        self.has_time_in_range(group, page, row) != Some(false)
            && (name_prefix.is_empty() || page.get_name(row).starts_with(name_prefix.as_bytes()))
    }
}

fn check_statistics(statistics: &api::TextStatistics, text: &str, terms: &[String]) -> Result<()> {
    let api::TextStatistics { object_count, token_count, term_object_counts, .. } = statistics;
    let mut counts = term_object_counts.iter().chain([object_count, token_count]);
    if counts.any(|count| *count > u64::MAX / 2) {
        return Err(Error::invalid_argument("shard.statistics has a count above 2^63"));
    }
    // The counts are indexed by the positions of their terms.
    let has_same_terms = statistics.has_version_7_terms || sort_as_version_6(text, terms).is_some();
    match has_same_terms && term_object_counts.len() == terms.len() {
        true => Ok(()),
        false => Err(create_term_mismatch_error()),
    }
}

/// The error of a search across shards whose leaders split its text into different terms.
pub fn create_term_mismatch_error() -> Error {
    Error::unavailable(
        "shard.statistics have other terms than text, because the nodes run different releases; \
         search again after the upgrade of all nodes",
    )
}

/// Fails with `LimitExceeded` if a response of `bytes` does not fit into one message.
pub fn check_response_size(bytes: u64) -> Result<()> {
    let quantity = "the hits are too large; lower limit or set metadata_only. Their size in bytes";
    check_limit(quantity, bytes, MAX_MESSAGE_BYTES as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_of_a_search_across_shards_have_the_order_of_version_6() {
        let request = api::SearchRequest {
            namespace: "n".into(),
            text: Some("Łódź trip".into()),
            shard: Some(Default::default()),
            ..Default::default()
        };
        assert_eq!(Query::compile(&request).unwrap().terms.unwrap(), ["trip", "lodz"]);
    }

    #[test]
    fn statistics_of_version_6_are_refused_if_their_terms_differ() {
        for (text, is_accepted) in [("Café trip", true), ("Łódź trip", true), ("すし", false)]
        {
            let mut request = api::SearchRequest {
                namespace: "n".into(),
                text: Some(text.into()),
                ..Default::default()
            };
            let query = Query::compile(&request).unwrap();
            query.check_totals(&query.create_statistics(), text).unwrap();
            let statistics =
                api::TextStatistics { term_object_counts: vec![0; 2], ..Default::default() };
            assert_eq!(query.check_totals(&statistics, text).is_ok(), is_accepted, "{text}");
            request.shard.get_or_insert_default().statistics = Some(statistics);
            assert_eq!(Query::compile(&request).is_ok(), is_accepted, "{text}");
        }
    }
}
