//! Loads the pages of a search in windows of bounded memory, and scans them in steps of bounded work.

use std::sync::Arc;

use tiermem_proto::Result;
use tiermem_search::{PageInput, SCAN_STEP_COST};
use tiermem_transport::split_by_size;

use super::group::SearchedGroup;
use super::page_loads::SearchedPage;
use super::{Search, run_step};

/// The bytes that a search holds at a time for its pages.
const WINDOW_BYTES: u64 = 48 << 20;

/// One pass over the pages of a search.
pub(super) struct PageVisitor<State> {
    pub visit: fn(&mut State, &mut dyn Iterator<Item = &PageInput>) -> Result<()>,
    /// Whether `visit` evaluates the filter of the query.
    pub uses_filter: bool,
}

impl Search<'_> {
    /// Passes all pages of `groups` to `visitor`, outside the request workers. Returns `None` if a page
    /// must be built from a document that has been collected.
    pub(super) async fn visit_pages<State: Send + 'static>(
        &self,
        groups: &[Arc<SearchedGroup>],
        state: State,
        visitor: PageVisitor<State>,
    ) -> Result<Option<State>> {
        self.visit_windows(groups, state, |state, pages| self.scan_pages(pages, state, &visitor))
            .await
    }

    /// Passes all pages of `groups` to `visit`, one window at a time. Returns `None` if `visit` does,
    /// or if a page must be built from a document that has been collected.
    pub(super) async fn visit_windows<State, Visit: Future<Output = Result<Option<State>>>>(
        &self,
        groups: &[Arc<SearchedGroup>],
        mut state: State,
        visit: impl Fn(State, Vec<PageInput>) -> Visit,
    ) -> Result<Option<State>> {
        let list_pages = |group: &Arc<SearchedGroup>| {
            let (group, span_count) = (group.clone(), group.get_spans().len());
            (0..span_count).map(move |span_index| SearchedPage { group: group.clone(), span_index })
        };
        let get_load_bytes = |page: &SearchedPage| page.get_span().load_bytes as u32;
        let (pages, mut stored, mut unstored) =
            (Vec::from_iter(groups.iter().flat_map(list_pages)), Vec::new(), Vec::new());
        for window in split_by_size(pages, WINDOW_BYTES, get_load_bytes) {
            let mut inputs = Vec::new();
            for page in window {
                match page.find_in_dram() {
                    Some(input) => inputs.push(input),
                    None if page.get_span().stored_slot.is_some() => stored.push(page),
                    None => unstored.push(page),
                }
            }
            let Some(next) = visit(state, inputs).await? else { return Ok(None) };
            state = next;
        }
        // Segments and packs are filled in the order of the commits, so a window then spans few files.
        let get_version = |page: &SearchedPage| page.get_span().slots.start.version;
        stored.sort_by_cached_key(get_version);
        for window in split_by_size(stored, WINDOW_BYTES, get_load_bytes) {
            let bytes = window.iter().map(|page| page.get_span().load_bytes).sum();
            self.memory.reserve_buffer(bytes).await?;
            let mut inputs = Vec::new();
            for (page, input) in Box::pin(self.load_stored_pages(window)).await? {
                match input {
                    Some(input) => inputs.push(input),
                    None => unstored.push(page),
                }
            }
            let Some(next) = visit(state, inputs).await? else { return Ok(None) };
            state = next;
        }
        unstored.sort_by_cached_key(get_version);
        for window in
            split_by_size(unstored, WINDOW_BYTES, |page| page.estimate_build_bytes() as u32)
        {
            let bytes = window.iter().map(SearchedPage::estimate_build_bytes).sum();
            self.memory.reserve_buffer(bytes).await?;
            let Some(inputs) = Box::pin(self.build_pages(window)).await? else { return Ok(None) };
            let Some(next) = visit(state, inputs).await? else { return Ok(None) };
            state = next;
        }
        self.memory.reserve_buffer(0).await?;
        Ok(Some(state))
    }

    async fn scan_pages<State: Send + 'static>(
        &self,
        pages: Vec<PageInput>,
        mut state: State,
        &PageVisitor { visit, uses_filter }: &PageVisitor<State>,
    ) -> Result<Option<State>> {
        for pages in self.split_into_steps(pages, uses_filter).await? {
            let step = move || visit(&mut state, &mut pages.iter()).map(|()| state);
            state = run_step(self.node, self.flow, step).await?;
        }
        Ok(Some(state))
    }

    /// Divides `pages` into steps of bounded work. It evaluates a filter that exceeds one step in advance.
    pub(super) async fn split_into_steps(
        &self,
        pages: Vec<PageInput>,
        uses_filter: bool,
    ) -> Result<Vec<Vec<PageInput>>> {
        let estimate_filter_cost = |page: &PageInput| match uses_filter {
            true => page.estimate_filter_cost(&self.query),
            false => Ok(0),
        };
        let mut costed_pages = Vec::new();
        for mut page in pages {
            while estimate_filter_cost(&page)? > SCAN_STEP_COST {
                let query = self.query.clone();
                let step = move || page.advance_filter(&query).map(|()| page);
                page = run_step(self.node, self.flow, step).await?;
            }
            let cost = page.estimate_scan_cost(&self.query) + estimate_filter_cost(&page)?;
            costed_pages.push((page, cost as u32));
        }
        let steps = split_by_size(costed_pages, SCAN_STEP_COST, |(_, cost)| *cost).into_iter();
        Ok(steps.map(|step| step.into_iter().map(|(page, _)| page).collect()).collect())
    }
}
