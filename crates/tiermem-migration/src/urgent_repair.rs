//! Gives a second copy to the fresh payloads that have two of their three on failed nodes.
//!
//! It starts long before those nodes count as down, needs no control group and no new member, and
//! does not wait behind the ordinary repair of any shard.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use tiermem_placement::Job;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::{FileId, NodeId, Result};
use tiermem_shard::{LOCAL_COPY_COUNT, Slot, scan_unlocated_payloads};

use crate::job_limits::MAINTENANCE_CONCURRENCY;
use crate::repair::Repairer;
use crate::view::View;

impl Repairer {
    pub(crate) async fn repair_single_copies(
        &self,
        blocked_fingerprint: Option<u64>,
    ) -> Result<TaskReport> {
        let view = self.engine.take_view()?;
        let mut unreadable = self.list_referenced_holders(&view)?;
        unreadable.retain(|node| !view.topology.is_readable(*node));
        let mut report = self.engine.report_remaining_work(&view, &unreadable);
        let unresponsive = view.topology.unresponsive.clone();
        drop(view);
        let compensated_holders = &self.compensated_holders;
        compensated_holders.lock().retain(|node| unreadable.contains(node));
        if self.count_copies_without(&unreadable)? > 1 {
            report = TaskReport::DONE;
        } else if blocked_fingerprint.map(TaskReport::blocked) != Some(report) {
            self.engine.is_restoring_redundancy.store(true, Ordering::Relaxed);
            // The scan would skip the payloads of a node that has returned.
            let may_continue =
                |view: &View| unreadable.iter().all(|node| !view.topology.is_readable(*node));
            let scan = self.warm_copy_manager.scan_groups(
                may_continue,
                Job::plan_urgent_repair,
                MAINTENANCE_CONCURRENCY,
            );
            if scan.await? {
                (*compensated_holders.lock(), report) = (unreadable, TaskReport::DONE);
            }
        }
        Ok(report.run_after(self.warm_copy_manager.get_inactivity_check_delay(&unresponsive)))
    }

    /// A lower bound of the copies that each fresh payload has on other nodes than `holders`.
    fn count_copies_without(&self, holders: &BTreeSet<NodeId>) -> Result<usize> {
        if holders.is_empty() || self.engine.get_shard_record()?.usage.fresh_bytes == 0 {
            return Ok(LOCAL_COPY_COUNT);
        }
        let compensated = self.compensated_holders.lock();
        let missing_count = holders.difference(&compensated).count()
            + usize::from(!holders.is_disjoint(&compensated));
        Ok(LOCAL_COPY_COUNT.saturating_sub(missing_count))
    }

    /// Whether attached payloads may have lost copies: they have failed to get their locations, or are
    /// from another leader.
    pub(crate) fn has_unconfirmed_attachments(&self) -> Result<bool> {
        let is_stalled = self.engine.shard.attachments.is_locating_stalled.load(Ordering::Relaxed);
        // The scan passes the tombstones of all located payloads, so a heartbeat must not repeat it.
        if !is_stalled && self.has_located_earlier_payloads.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let rows = self.engine.shard.take_snapshot().rows;
        let oldest = scan_unlocated_payloads(&rows, Slot::default()).next().transpose();
        let is_unconfirmed = self.engine.member.check_index(oldest)?.is_some_and(|payload| {
            payload.inline_data.is_none()
                && (is_stalled || payload.record.id.boot != self.engine.member.boot)
        });
        self.has_located_earlier_payloads.store(!is_unconfirmed, Ordering::Relaxed);
        Ok(is_unconfirmed)
    }

    /// A lower bound of the copies that each payload without an intact pack has on responsive nodes. A node does not
    /// count if it has a damaged segment, or has not checked its segments since its start.
    pub(crate) fn count_min_copies(&self) -> Result<usize> {
        if self.has_unconfirmed_attachments()? {
            return Ok(0);
        }
        let (membership, record) =
            (self.engine.shard.get_membership(), self.engine.get_shard_record()?);
        let is_unconfirmed = |node: &NodeId| {
            let Some(member) = membership.members.get(node) else {
                return !self.engine.former_holders.is_confirmed(*node);
            };
            !self.engine.member.get_peer_health(*node).is_responsive
                || member.boot.is_none()
                || record.checked_boots.get(node) != member.boot.as_ref()
        };
        if !membership.members.keys().any(is_unconfirmed) && self.count_pending_repairs()? == 0 {
            return Ok(LOCAL_COPY_COUNT);
        }
        let view = self.engine.take_view()?;
        let mut holders = self.list_referenced_holders(&view)?;
        holders.retain(|node| is_unconfirmed(node) || !view.topology.is_readable(*node));
        for file in &view.topology.damaged {
            if let FileId::Segment(segment) = file {
                holders.insert(segment.node);
            }
        }
        let mut count = self.count_copies_without(&holders)?;
        // The payloads of a missing pack have only their warm copies until the repair.
        let has_damaged_pack = (view.topology.damaged)
            .difference(&self.packs_without_local_copies.lock())
            .any(|file| matches!(file, FileId::Pack(_)));
        if has_damaged_pack && record.usage.warm_bytes > 0 {
            count = count.min(view.topology.get_warm_copy_count().saturating_sub(holders.len()));
        }
        Ok(count)
    }
}
