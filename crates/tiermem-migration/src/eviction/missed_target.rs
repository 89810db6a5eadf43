//! Warns while disk-pressure eviction keeps a group in the archive within its recall window.
//!
//! The shard does not count such groups, so its leader watches one of them as a witness. It searches
//! for another only when the witness returns or ages, or after an eviction.

use tiermem_member::{Warning, Warnings};
use tiermem_placement::{DemotionCause, History};
use tiermem_proto::{GroupKey, Result, ShardId};
use tiermem_shard::GroupRecord;

use crate::engine::{Engine, PAGE_LENGTH};
use crate::view::View;

const CODE: &str = "latency_target_missed";
/// A new leader searches this many groups for the evictions of earlier leaders.
const INITIAL_GROUP_COUNT: usize = 4096;

/// Owns the warning of one shard during one term.
pub(super) struct MissedTargetMonitor {
    warnings: Warnings,
    shard_id: ShardId,
    witness: Option<GroupKey>,
    cursor: Option<GroupKey>,
    /// The pages that the search for a witness may still read.
    remaining_page_count: usize,
}

fn is_missing_target(record: &GroupRecord, view: &View) -> bool {
    let history = History::decode(&record.placement.history);
    history.is_ok_and(|history| history.get_demotion_cause() == Some(DemotionCause::Eviction))
        && view.now.duration_since(record.placement.last_access_time) < view.policy.recall_window()
}

impl MissedTargetMonitor {
    pub fn new(warnings: Warnings, shard_id: ShardId) -> Self {
        let remaining_page_count = INITIAL_GROUP_COUNT / PAGE_LENGTH;
        Self { warnings, shard_id, witness: None, cursor: None, remaining_page_count }
    }

    pub fn record_eviction(&mut self) {
        (self.cursor, self.remaining_page_count) = (None, usize::MAX);
    }

    /// Whether a search is unfinished, or a witness may age out of its recall window.
    pub fn needs_update(&self) -> bool {
        self.remaining_page_count > 0
    }

    /// Checks the witness, or searches one page of groups for a new one.
    pub fn update_warning(&mut self, engine: &Engine, view: &View) -> Result<()> {
        if let Some(group) = &self.witness {
            let record = engine.get_group(&view.rows, group)?;
            if !record.is_some_and(|record| is_missing_target(&record, view)) {
                self.witness = None;
            }
        }
        if self.witness.is_none() && self.remaining_page_count > 0 {
            let mut page = engine.read_group_page(view, &mut self.cursor)?.into_iter();
            self.witness = page.find(|(_, r)| is_missing_target(r, view)).map(|(group, _)| group);
            self.remaining_page_count = match (&self.witness, &self.cursor) {
                (Some(_), _) => usize::MAX,
                (None, Some(_)) => self.remaining_page_count - 1,
                (None, None) => 0,
            };
            self.cursor = self.witness.clone().or(self.cursor.take());
        }
        if self.witness.is_some() {
            let warning = Warning::new(
                CODE,
                "NVMe space ran low, so groups were evicted to the archive within \
                 policy.recall_window, and their next read misses the 50 ms target",
                "add nodes, raise nvme.capacity, or shorten policy.recall_window",
            );
            self.warnings.set(warning.with_subject(self.shard_id));
        } else if self.remaining_page_count == 0 {
            self.warnings.clear_subject(CODE, self.shard_id);
        }
        Ok(())
    }
}

impl Drop for MissedTargetMonitor {
    fn drop(&mut self) {
        self.warnings.clear_subject(CODE, self.shard_id);
    }
}
