//! Gives a second copy to the fresh payloads that have two of their three on failed nodes.
//!
//! It starts long before those nodes count as down, needs no control group and no new member, and
//! does not wait behind the ordinary repair of any shard.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use tiermem_placement::Job;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::{NodeId, Result};
use tiermem_shard::LOCAL_COPY_COUNT;

use crate::engine::Engine;
use crate::job_limits::MAINTENANCE_CONCURRENCY;
use crate::view::View;

impl Engine {
    pub(crate) async fn repair_single_copies(
        &self,
        blocked_fingerprint: Option<u64>,
    ) -> Result<TaskReport> {
        let view = self.take_view()?;
        let mut unreadable = self.list_referenced_holders(&view)?;
        unreadable.retain(|node| !view.topology.is_readable(*node));
        let mut report = self.report_remaining_work(&view, &unreadable);
        let unresponsive = view.topology.unresponsive.clone();
        drop(view);
        let compensated_holders = &self.task_states.compensated_holders;
        compensated_holders.lock().retain(|node| unreadable.contains(node));
        if self.count_copies_without(&unreadable)? > 1 {
            report = TaskReport::DONE;
        } else if blocked_fingerprint.map(TaskReport::blocked) != Some(report) {
            self.is_restoring_redundancy.store(true, Ordering::Relaxed);
            // The scan would skip the payloads of a node that has returned.
            let may_continue =
                |view: &View| unreadable.iter().all(|node| !view.topology.is_readable(*node));
            let scan =
                self.scan_groups(may_continue, Job::plan_urgent_repair, MAINTENANCE_CONCURRENCY);
            if scan.await? {
                (*compensated_holders.lock(), report) = (unreadable, TaskReport::DONE);
            }
        }
        Ok(report.run_after(self.get_inactivity_check_delay(&unresponsive)))
    }

    /// A lower bound of the copies that each fresh payload has on other nodes than `holders`.
    fn count_copies_without(&self, holders: &BTreeSet<NodeId>) -> Result<usize> {
        if holders.is_empty() || self.get_shard_record()?.usage.fresh_bytes == 0 {
            return Ok(LOCAL_COPY_COUNT);
        }
        let compensated = self.task_states.compensated_holders.lock();
        let missing_count = holders.difference(&compensated).count()
            + usize::from(!holders.is_disjoint(&compensated));
        Ok(LOCAL_COPY_COUNT.saturating_sub(missing_count))
    }

    /// A lower bound of the copies that each fresh payload has on responsive nodes.
    pub(crate) fn count_min_copies(&self) -> Result<usize> {
        let membership = self.shard.get_membership();
        let is_unresponsive = |node: &NodeId| {
            membership.members.contains_key(node)
                && !self.member.get_peer_health(*node).is_responsive
        };
        if !membership.members.keys().any(is_unresponsive) && self.count_pending_repairs()? == 0 {
            return Ok(LOCAL_COPY_COUNT);
        }
        let view = self.take_view()?;
        let mut holders = self.list_referenced_holders(&view)?;
        holders.retain(|node| is_unresponsive(node) || !view.topology.is_readable(*node));
        self.count_copies_without(&holders)
    }
}
