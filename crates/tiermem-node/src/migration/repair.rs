//! The loops that keep the NVMe tier sound: repair and drain, segment compaction, space relief.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_control::{ClusterMap, NodeState, ReplicaMove};
use tiermem_placement::planner::Topology;
use tiermem_placement::space::{Pressure, count_local_bytes, plan_relief};
use tiermem_placement::{Job, Purpose, Scope};
use tiermem_proto::{BootId, FileId, GroupKey, NodeId, Result, SegmentId};
use tiermem_shard::{DurableTier, FileRecord, query};
use tokio::time::Instant;

use super::attempt::Remainder;
use super::engine::{Engine, STEP_GROUP_COUNT, TICK, View};
use super::job_limits::JobLimits;
use crate::holder::list_data_shards;
use crate::raft_host::ShardSnapshot;

const CONCURRENCY: usize = 3;
/// Space relief takes the coldest groups of each sample of this size.
const RELIEF_SAMPLE_COUNT: usize = 4096;
/// Dropped copies free their space only after the holders have compacted their segments.
const RECLAIM_DELAY: Duration = Duration::from_secs(8);
/// Relief counts garbage as free space unless the node has deleted none for this long.
const RECLAIM_TIMEOUT: Duration = Duration::from_secs(20);
/// An estimate of the segment bytes for each live byte after compaction.
const SEGMENT_EXPANSION: f64 = 1.1;

/// The highest ID of a segment on `node`.
pub(super) fn get_last_segment(node: NodeId) -> FileId {
    FileId::Segment(SegmentId { node, boot: BootId([u8::MAX; 16]), sequence: u64::MAX })
}

impl Engine {
    /// Completes `topology` with the nodes that have left the shard or are about to.
    pub(super) fn add_departures(
        &self,
        topology: &mut Topology,
        map: &ClusterMap,
        snapshot: &ShardSnapshot,
    ) {
        let (members, lost_nodes) =
            (&snapshot.applied.membership.members, self.node.cluster.get_lost_nodes());
        // A node that has left the shard serves its copies until it is down or lost.
        let others = map.nodes.iter().filter(|(id, record)| {
            matches!(record.state, NodeState::Up | NodeState::Draining)
                && !members.contains_key(id)
                && !lost_nodes.contains_key(id)
        });
        topology.draining.extend(others.map(|(id, _)| *id));
        let moves = map.shards.get(&self.shard.id).into_iter().flat_map(|shard| &shard.moves);
        for &ReplicaMove { source, target } in moves {
            topology.successors.insert(source, target);
            // The copies of a draining member are safe, so they can wait for its successor.
            let is_waiting = members.contains_key(&source)
                && map.is_up(target)
                && !topology.eligible.contains(&target);
            if is_waiting && topology.draining.remove(&source) {
                topology.retained.insert(source);
            }
        }
    }

    /// Lists the files whose copies must be replaced. It reads one row for each sound node.
    fn list_unsound_files(&self, view: &View) -> Result<BTreeMap<FileId, FileRecord>> {
        let (mut files, mut after) = (BTreeMap::new(), None);
        while let [(FileId::Segment(first), _)] =
            self.node.check_index(query::list_files(&view.rows, after, 1))?[..]
        {
            let last = get_last_segment(first.node);
            if !view.topology.retained.contains(&first.node) {
                files.extend(self.list_files_while(&view.rows, after, |file| file <= last)?);
            }
            after = Some(last);
        }
        for file in &view.topology.damaged {
            let record = self.node.check_index(query::get_file(&view.rows, *file))?;
            files.extend(
                record.filter(|record| record.live_bytes > 0).map(|record| (*file, record)),
            );
        }
        Ok(files)
    }

    pub(super) fn count_pending_repairs(&self) -> Result<u64> {
        let view = self.take_view()?;
        let file_count = self.list_unsound_files(&view)?.len();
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

    pub(super) async fn run_repairs(self: Arc<Self>) {
        loop {
            let result = self.repair_files().await;
            self.pause_after("repair", result).await;
        }
    }

    /// Scans the groups for copies in unsound files. Returns whether it has replaced them all.
    async fn repair_files(&self) -> Result<bool> {
        let scope = {
            let view = self.take_view()?;
            let files = self.list_unsound_files(&view)?;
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
                let Some(job) = self.node.check_index(job)? else { continue };
                warm_groups.extend((record.usage.warm_bytes > 0).then_some(group));
                jobs.push(job);
            }
            drop(view);
            if cursor.is_none() || JobLimits::REPAIR.are_reached(&jobs) {
                self.repaired_groups.lock().extend(warm_groups.iter().cloned());
                self.run_jobs(std::mem::take(&mut jobs), CONCURRENCY).await;
                warm_groups.drain(..).for_each(|group| self.restorations.push(group));
            }
            if cursor.is_none() {
                return Ok(self.list_unsound_files(&self.take_view()?)?.is_empty());
            }
            tokio::task::yield_now().await;
        }
    }

    pub(super) async fn run_segment_compaction(self: Arc<Self>) {
        loop {
            self.evacuations.wait_for_groups().await;
            // The requests of one round share attempts.
            tokio::time::sleep(TICK).await;
            // A cooling wave is about to drop many of the copies that compaction would rewrite.
            let has_space =
                || self.take_view().is_ok_and(|view| view.get_pressure() == Pressure::Low);
            if self.has_upload_backlog.load(Ordering::Relaxed) && has_space() {
                continue;
            }
            let requests: BTreeMap<_, _> = self.evacuations.take_all().into_iter().collect();
            match self.evacuate_files(&requests, Purpose::SegmentCompaction).await {
                Ok(remainder) => {
                    for group in remainder.deferred {
                        let deferred_files = &requests[&group];
                        self.evacuations.update(group, |files| files.extend(deferred_files));
                    }
                }
                Err(error) => self.pause_after("segment compaction", Err(error)).await,
            }
        }
    }

    /// Moves the copies of each group out of its files.
    pub(super) async fn evacuate_files(
        &self,
        requests: &BTreeMap<GroupKey, BTreeSet<FileId>>,
        purpose: Purpose,
    ) -> Result<Remainder> {
        let (requests, mut jobs) = (requests.iter().collect::<Vec<_>>(), Vec::new());
        let mut file_scopes: BTreeMap<FileId, Option<Scope>> = BTreeMap::new();
        for page in requests.chunks(STEP_GROUP_COUNT) {
            let view = self.take_view()?;
            for (group, files) in page {
                for file in *files {
                    if !file_scopes.contains_key(file) {
                        let record = self.node.check_index(query::get_file(&view.rows, *file))?;
                        file_scopes.insert(*file, record.map(|record| Scope::new(*file, &record)));
                    }
                }
                let mut scopes = files.iter().filter_map(|file| file_scopes[file].as_ref());
                let Some(mut scope) = scopes.next().cloned() else { continue };
                scopes.for_each(|other| scope.merge(other));
                let Some(record) = self.get_group(&view.rows, group)? else { continue };
                let job = Job::plan_maintenance(
                    &view.rows,
                    group,
                    &record,
                    purpose,
                    scope,
                    &view.topology,
                );
                jobs.extend(self.node.check_index(job)?);
            }
            drop(view);
            self.pace_step(purpose).await;
        }
        Ok(self.run_jobs(jobs, CONCURRENCY).await)
    }

    pub(super) async fn run_space_relief(self: Arc<Self>) {
        let (mut previous_segments, mut progress_time) = (BTreeSet::new(), Instant::now());
        loop {
            let has_space = self.take_view().is_ok_and(|view| view.get_pressure() < Pressure::High);
            // A writer may refill the space at once, so the used bytes do not show a deletion.
            let summaries = if has_space { Vec::new() } else { self.node.segments.list_segments() };
            let segments: BTreeSet<SegmentId> =
                summaries.iter().map(|summary| summary.id).collect();
            if has_space || !previous_segments.is_subset(&segments) {
                progress_time = Instant::now();
            }
            previous_segments = segments;
            let result = match has_space {
                true => Ok(true),
                false => self.relieve_space(progress_time.elapsed() < RECLAIM_TIMEOUT).await,
            };
            self.pause_after("space relief", result).await;
        }
    }

    /// The utilization of an average holder after compaction. It is relative to the capacity of this
    /// node, because its used bytes differ from those of its peers while they delete segments.
    fn estimate_live_utilization(&self) -> Result<f64> {
        let mut live_bytes = 0;
        for shard in list_data_shards(&self.node) {
            let snapshot = shard.take_snapshot();
            let usage = self.node.check_index(query::get_shard(&snapshot.rows))?.usage;
            live_bytes +=
                count_local_bytes(usage) / snapshot.applied.membership.members.len().max(1) as u64;
        }
        let capacity_bytes = self.node.segments.used_bytes() + self.node.segments.available_bytes();
        Ok(live_bytes as f64 * SEGMENT_EXPANSION / capacity_bytes.max(1) as f64)
    }

    /// Frees the excess share of all groups, then waits for the space to return, so that the delay
    /// of the holders causes no second round. While the node `is_reclaiming`, garbage is no excess:
    /// that of a backfill would otherwise send the groups of other users to the archive.
    async fn relieve_space(&self, is_reclaiming: bool) -> Result<bool> {
        let View { utilization, local_bytes: initial_bytes, .. } = self.take_view()?;
        let utilization =
            utilization.min(if is_reclaiming { self.estimate_live_utilization()? } else { 1.0 });
        let (mut cursor, mut sample, mut has_freed_space) = (None, Vec::new(), false);
        loop {
            let view = self.take_view()?;
            sample.extend(self.read_group_page(&view, &mut cursor)?);
            let mut jobs = Vec::new();
            if cursor.is_none() || sample.len() >= RELIEF_SAMPLE_COUNT {
                let (groups, context) = (std::mem::take(&mut sample), view.get_context());
                let can_upload = !self.upload_backoff.is_active();
                let planned = plan_relief(&view.rows, groups, utilization, can_upload, &context);
                jobs = self.node.check_index(planned)?;
            }
            drop(view);
            let job_count = jobs.len();
            let remainder = self.run_jobs(jobs, CONCURRENCY).await;
            has_freed_space |= job_count > remainder.failed_count + remainder.deferred.len();
            if cursor.is_none() {
                break;
            }
            tokio::task::yield_now().await;
        }
        let (relief_time, relieved_bytes) = (Instant::now(), self.take_view()?.local_bytes);
        while has_freed_space && relief_time.elapsed() < RECLAIM_DELAY {
            tokio::time::sleep(TICK).await;
            let view = self.take_view()?;
            // Writers may take the space as fast as it returns.
            let is_refilled = view.local_bytes > relieved_bytes.midpoint(initial_bytes);
            if view.get_pressure() < Pressure::High || is_refilled {
                break;
            }
        }
        Ok(has_freed_space)
    }
}
