//! Collects and rescores the candidates of a vector search in parts, if they do not fit into memory together.

use std::sync::Arc;

use tiermem_proto::Result;
use tiermem_search::{PageInput, Scan};

use super::group::SearchedGroup;
use super::hits::select_candidates;
use super::memory::MIN_BUFFER_BYTES;
use super::{Search, run_step};

impl Search<'_> {
    /// Runs the second pass of `scan`, if it needs one. Returns `None` if a document has been collected.
    pub(super) async fn run_second_pass(
        &self,
        groups: &Arc<[SearchedGroup]>,
        mut scan: Scan,
    ) -> Result<Option<Scan>> {
        if !scan.begin_second_pass() {
            return Ok(Some(scan));
        }
        let visit = |scan, pages| self.rescan_window(groups, scan, pages);
        Box::pin(self.visit_windows(groups, scan, visit)).await
    }

    async fn rescan_window(
        &self,
        groups: &Arc<[SearchedGroup]>,
        mut scan: Scan,
        window: Vec<PageInput>,
    ) -> Result<Option<Scan>> {
        for mut pages in self.split_into_steps(window, true).await? {
            loop {
                let step = move || scan.rescan_pages(&mut pages).map(|()| (scan, pages));
                (scan, pages) = run_step(self.node, self.flow, step).await?;
                if pages.is_empty() {
                    break;
                }
                let Some(next) = self.drain_candidates(groups, scan).await? else {
                    return Ok(None);
                };
                scan = next;
            }
        }
        Ok(Some(scan))
    }

    /// Rescores all candidates. The window keeps its buffer meanwhile, so each batch must fit into the
    /// minimum buffer that every search holds.
    async fn drain_candidates(
        &self,
        groups: &Arc<[SearchedGroup]>,
        mut scan: Scan,
    ) -> Result<Option<Scan>> {
        while scan.get_candidate_count() > 0 {
            let step_groups = groups.clone();
            let step = move || {
                let keys = scan.take_candidates();
                Ok((select_candidates(&step_groups, keys, MIN_BUFFER_BYTES)?, scan))
            };
            let batches;
            (batches, scan) = run_step(self.node, self.flow, step).await?;
            for batch in batches {
                let Some(next) = self.rescore_batch(groups, scan, batch).await? else {
                    return Ok(None);
                };
                scan = next;
            }
        }
        Ok(Some(scan))
    }
}
