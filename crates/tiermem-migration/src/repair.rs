//! Repair and drain: replaces the copies in damaged files and on nodes that have failed or left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tiermem_placement::space::Pressure;
use tiermem_placement::{Job, Purpose, Scope};
use tiermem_proto::{BootId, FileId, NodeId, Result, SegmentId};
use tiermem_shard::{DurableTier, FileRecord, query};

use crate::engine::Engine;
use crate::job_limits::{JobLimits, MAINTENANCE_CONCURRENCY};
use crate::view::View;

/// The highest ID of a segment on `migrator`.
pub(crate) fn get_last_segment(node: NodeId) -> FileId {
    FileId::Segment(SegmentId { node, boot: BootId([u8::MAX; 16]), sequence: u64::MAX })
}

impl Engine {
    /// Lists the files whose copies must be replaced. It reads one row for each retained node.
    fn list_files_to_repair(&self, view: &View) -> Result<BTreeMap<FileId, FileRecord>> {
        let (mut files, mut after) = (BTreeMap::new(), None);
        while let [(FileId::Segment(first), _)] =
            self.member.check_index(query::list_files(&view.rows, after, 1))?[..]
        {
            let last = get_last_segment(first.node);
            if !view.topology.retained.contains(&first.node) {
                files.extend(self.list_files_while(&view.rows, after, |file| file <= last)?);
            }
            after = Some(last);
        }
        for file in &view.topology.damaged {
            let record = self.member.check_index(query::get_file(&view.rows, *file))?;
            files.extend(
                record.filter(|record| record.live_bytes > 0).map(|record| (*file, record)),
            );
        }
        Ok(files)
    }

    /// Whether copies still have to follow a replica to its new node.
    pub(crate) fn is_moving_copies(&self) -> bool {
        self.take_view().is_ok_and(|view| {
            !view.topology.successors.is_empty()
                && self.list_files_to_repair(&view).is_ok_and(|files| !files.is_empty())
        })
    }

    pub(crate) fn count_pending_repairs(&self) -> Result<u64> {
        let view = self.take_view()?;
        let file_count = self.list_files_to_repair(&view)?.len();
        if file_count == 0 {
            self.forget_restored_groups(&view)?;
        }
        Ok((file_count + self.repaired_groups.lock().len()) as u64)
    }

    /// Removes groups from `repaired_groups` up to the first that still lacks its warm copy.
    fn forget_restored_groups(&self, view: &View) -> Result<()> {
        let mut groups = self.repaired_groups.lock();
        while let Some(group) = groups.first() {
            let record = self.get_group(&view.rows, group)?;
            let is_waiting = record
                .is_some_and(|r| r.placement.tier == DurableTier::Nvme && r.usage.cold_bytes > 0);
            // Without space, a missing local copy is the desired state.
            if is_waiting && view.get_pressure() < Pressure::High {
                break;
            }
            groups.pop_first();
        }
        Ok(())
    }

    pub(crate) async fn run_repairs(self: Arc<Self>) {
        loop {
            let result = self.repair_files().await;
            self.pause_after("repair", result).await;
        }
    }

    /// Scans the groups for copies that need repair. Returns whether it has replaced them all.
    async fn repair_files(&self) -> Result<bool> {
        let scope = {
            let view = self.take_view()?;
            let files = self.list_files_to_repair(&view)?;
            let mut scopes = files.iter().map(|(file, record)| Scope::new(*file, record));
            let Some(mut scope) = scopes.next() else {
                return self.forget_restored_groups(&view).map(|()| true);
            };
            scopes.for_each(|other| scope.merge(&other));
            Scope { files: BTreeSet::new(), ..scope }
        };
        let (mut cursor, mut jobs, mut warm_groups) = (None, Vec::<Job>::new(), Vec::new());
        loop {
            let view = self.take_view()?;
            for (group, record) in self.read_group_page(&view, &mut cursor)? {
                let (rows, scope, topology) = (&view.rows, scope.clone(), &view.topology);
                let job =
                    Job::plan_maintenance(rows, &group, &record, Purpose::Repair, scope, topology);
                let Some(job) = self.member.check_index(job)? else { continue };
                warm_groups.extend((record.usage.warm_bytes > 0).then_some(group));
                jobs.push(job);
            }
            drop(view);
            if cursor.is_none() || JobLimits::REPAIR.are_reached(&jobs) {
                self.repaired_groups.lock().extend(warm_groups.iter().cloned());
                self.run_jobs(std::mem::take(&mut jobs), MAINTENANCE_CONCURRENCY).await;
                warm_groups.drain(..).for_each(|group| self.restorations.push(group));
            }
            if cursor.is_none() {
                return Ok(self.list_files_to_repair(&self.take_view()?)?.is_empty());
            }
            tokio::task::yield_now().await;
        }
    }
}
