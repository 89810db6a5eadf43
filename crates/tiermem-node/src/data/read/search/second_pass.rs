//! Collects and rescores the candidates of a vector search in parts, if they do not fit into memory together.

use std::sync::Arc;

use tiermem_holder::is_only_in_archive;
use tiermem_proto::Result;
use tiermem_search::{PageInput, Scan};
use tiermem_shard::query::Slice;

use super::group::SearchedGroup;
use super::hits::{BATCH_BYTES, select_candidates};
use super::memory::MIN_BUFFER_BYTES;
use super::{Search, run_step};

/// The memory that a search needs for the candidate `slice`. The admission of a fetch from the archive
/// bounds its payloads, of which the search keeps at most twice the slice.
fn measure_held_bytes(slice: &Slice) -> u32 {
    let payload_bytes = slice.payload.get_logical_size();
    match is_only_in_archive(&slice.payload) {
        true => payload_bytes.min(2 * slice.range.len() as u32),
        false => payload_bytes,
    }
}

impl Search<'_> {
    /// Runs the second pass of `scan`, if it needs one. Returns `None` if a document has been collected.
    pub(super) async fn run_second_pass(
        &self,
        groups: &Arc<[Arc<SearchedGroup>]>,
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
        groups: &Arc<[Arc<SearchedGroup>]>,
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

    /// Rescores all candidates. The window keeps its buffer meanwhile, so a batch larger than the
    /// minimum buffer of every search needs an optional buffer, for which nothing waits.
    async fn drain_candidates(
        &self,
        groups: &Arc<[Arc<SearchedGroup>]>,
        mut scan: Scan,
    ) -> Result<Option<Scan>> {
        // Each batch from the archive takes a slow round trip. Warm data is read there without its holder.
        let may_read_archive = (groups.iter().map(|group| &group.record.usage))
            .any(|usage| usage.cold_bytes > 0 || usage.warm_bytes > 0);
        while scan.get_candidate_count() > 0 {
            let admit_buffer =
                || self.node.store.admission.try_admit_buffer(self.flow, BATCH_BYTES);
            let buffer = may_read_archive.then(admit_buffer).flatten();
            let batch_bytes = if buffer.is_some() { BATCH_BYTES } else { MIN_BUFFER_BYTES };
            let step_groups = groups.clone();
            let step = move || {
                let keys = scan.take_candidates();
                Ok((select_candidates(&step_groups, keys, batch_bytes, measure_held_bytes)?, scan))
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
