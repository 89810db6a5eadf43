//! Collects and rescores the candidates of a vector search in parts, if they do not fit into memory together.

use std::sync::Arc;

use tiermem_proto::Result;
use tiermem_search::{PageInput, Scan};

use super::group::SearchedGroup;
use super::hits::{BATCH_BYTES, select_candidates};
use super::memory::MIN_BUFFER_BYTES;
use super::{Search, run_step};

/// The buffer for a batch of candidates beside each window, or 0 if [`MIN_BUFFER_BYTES`] suffice. A batch
/// from the archive takes a slow round trip, so it must be large.
fn compute_extra_buffer_bytes(groups: &[SearchedGroup]) -> u64 {
    match groups.iter().any(|group| group.record.usage.cold_bytes > 0) {
        true => BATCH_BYTES,
        false => 0,
    }
}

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
        let extra_bytes = compute_extra_buffer_bytes(groups);
        let batch_bytes = extra_bytes.max(MIN_BUFFER_BYTES);
        let visit = |scan, pages| self.rescan_window(groups, scan, pages, batch_bytes);
        Box::pin(self.visit_windows(groups, scan, extra_bytes, visit)).await
    }

    async fn rescan_window(
        &self,
        groups: &Arc<[SearchedGroup]>,
        mut scan: Scan,
        window: Vec<PageInput>,
        batch_bytes: u64,
    ) -> Result<Option<Scan>> {
        for mut pages in self.split_into_steps(window, true).await? {
            loop {
                let step = move || scan.rescan_pages(&mut pages).map(|()| (scan, pages));
                (scan, pages) = run_step(self.node, self.flow, step).await?;
                if pages.is_empty() {
                    break;
                }
                let Some(next) = self.drain_candidates(groups, scan, batch_bytes).await? else {
                    return Ok(None);
                };
                scan = next;
            }
        }
        Ok(Some(scan))
    }

    /// Rescores all candidates. The window keeps its buffer meanwhile, so the search must already hold
    /// `batch_bytes` for each batch.
    async fn drain_candidates(
        &self,
        groups: &Arc<[SearchedGroup]>,
        mut scan: Scan,
        batch_bytes: u64,
    ) -> Result<Option<Scan>> {
        while scan.get_candidate_count() > 0 {
            let step_groups = groups.clone();
            let step = move || {
                let keys = scan.take_candidates();
                Ok((select_candidates(&step_groups, keys, batch_bytes)?, scan))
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
