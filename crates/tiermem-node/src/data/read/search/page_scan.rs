//! Loads the pages of a search in windows of bounded memory, and scans them in steps of bounded work.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_proto::Result;
use tiermem_search::{GroupScope, PageInput, PageSpan, SCAN_STEP_COST};
use tiermem_transport::split_by_size;

use super::group::SearchedGroup;
use super::{CONCURRENCY, Search, run_step};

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
        groups: &[SearchedGroup],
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
        groups: &[SearchedGroup],
        mut state: State,
        visit: impl Fn(State, Vec<PageInput>) -> Visit,
    ) -> Result<Option<State>> {
        let mut spans = Vec::<(Arc<GroupScope>, &PageSpan)>::new();
        for (group_index, group) in groups.iter().enumerate() {
            let scope = group.create_scope(group_index);
            spans.extend(group.get_spans().iter().map(|span| (scope.clone(), span)));
        }
        let (mut stored, mut unstored) = (Vec::new(), Vec::new());
        for window in split_by_size(spans, WINDOW_BYTES, |(_, span)| span.load_bytes as u32) {
            let mut pages = Vec::new();
            for (scope, span) in window {
                match groups[scope.index].get_cached_page(&scope, span) {
                    Some(page) => pages.push(page),
                    None if span.stored_slot.is_some() => stored.push((scope, span)),
                    None => unstored.push((scope, span)),
                }
            }
            let Some(next) = visit(state, pages).await? else { return Ok(None) };
            state = next;
        }
        for window in split_by_size(stored, WINDOW_BYTES, |(_, span)| span.load_bytes as u32) {
            self.memory
                .reserve_buffer(window.iter().map(|(_, span)| span.load_bytes).sum())
                .await?;
            let loads = Vec::from_iter(window.iter().map(|(scope, span)| {
                groups[scope.index].load_stored_page(scope, span, &self.memory)
            }));
            let pages: Vec<_> = stream::iter(loads).buffered(CONCURRENCY).try_collect().await?;
            unstored.extend(
                window
                    .into_iter()
                    .zip(&pages)
                    .filter(|(_, page)| page.is_none())
                    .map(|(span, _)| span),
            );
            let pages = pages.into_iter().flatten().collect();
            let Some(next) = visit(state, pages).await? else { return Ok(None) };
            state = next;
        }
        let estimate_bytes = |(scope, span): &(Arc<GroupScope>, &PageSpan)| {
            groups[scope.index].estimate_build_bytes(span)
        };
        for window in split_by_size(unstored, WINDOW_BYTES, |item| estimate_bytes(item) as u32) {
            self.memory.reserve_buffer(window.iter().map(estimate_bytes).sum()).await?;
            let builds = Vec::from_iter(window.iter().map(|(scope, span)| {
                groups[scope.index].build_cached_page(scope, span, &self.memory)
            }));
            let pages: Vec<_> = stream::iter(builds).buffered(CONCURRENCY).try_collect().await?;
            let Some(pages) = pages.into_iter().collect() else { return Ok(None) };
            let Some(next) = visit(state, pages).await? else { return Ok(None) };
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
