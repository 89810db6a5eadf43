//! Checks the former members that still have copies. A leader gets no Raft messages from them, and they
//! do not compare their segments with the shard after a restart.
//!
//! While the members are too full for them, the copies stay on a former member without a time limit. The
//! leader verifies all its segments, so that it counts no damaged copy. Unless that node is draining, the
//! shard is healthy meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tiermem_placement::reconciler::{Task, TaskReport};
use tiermem_proto::{BootId, FileId, NodeId, Result, SegmentId};
use tiermem_shard::{Command, FileRecord, query};

use crate::engine::PAGE_LENGTH;
use crate::rebuild::InactivityTimes;
use crate::repair::{Repairer, get_last_segment};
use crate::view::View;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The segments of one node that each check verifies.
const VERIFICATION_PAGE_LENGTH: usize = 1024;

/// The progress of the verification of the segments of one former member.
#[derive(Clone, Copy, Default)]
struct Verification {
    /// The boot that has answered for all pages so far.
    boot: Option<BootId>,
    /// The last segment of the previous page.
    cursor: Option<FileId>,
    /// `boot` has answered for each segment at least once.
    is_complete: bool,
}

/// The result of the latest check.
#[derive(Default)]
pub(crate) struct FormerHolders {
    /// The nodes that have answered, and have their segments.
    confirmed_nodes: Mutex<BTreeSet<NodeId>>,
    /// The nodes that have failed the checks for as long as a member takes to count as unresponsive.
    failed_nodes: Mutex<BTreeSet<NodeId>>,
    failure_times: InactivityTimes,
    verifications: Mutex<BTreeMap<NodeId, Verification>>,
}

impl FormerHolders {
    pub fn is_confirmed(&self, node: NodeId) -> bool {
        self.confirmed_nodes.lock().contains(&node)
    }

    pub fn list_verified_nodes(&self) -> BTreeSet<NodeId> {
        let verifications = self.verifications.lock().clone().into_iter();
        let complete = verifications.filter(|(_, verification)| verification.is_complete);
        complete.map(|(node, _)| node).filter(|node| self.is_confirmed(*node)).collect()
    }

    pub fn list_failed_nodes(&self) -> BTreeSet<NodeId> {
        self.failed_nodes.lock().clone()
    }
}

impl Repairer {
    pub(crate) async fn check_former_holders(&self) -> Result<TaskReport> {
        let (member, view) = (&self.engine.member, self.engine.take_view()?);
        let membership = self.engine.shard.get_membership();
        let mut nodes = &self.list_referenced_holders(&view)? & &view.topology.running;
        nodes.retain(|node| !membership.members.contains_key(node));
        let deferred_sources = &self.list_deferred_sources(&view) & &nodes;
        drop(view);
        let checks = nodes.iter().map(|node| self.check_former_holder(*node));
        let mut confirmed = BTreeSet::new();
        for (node, has_segments) in nodes.iter().zip(join_all(Vec::from_iter(checks)).await) {
            confirmed.extend(has_segments?.then_some(*node));
        }
        let (state, mut suspects) = (&self.engine.former_holders, &nodes - &confirmed);
        let verified_nodes = &confirmed | &deferred_sources;
        *state.confirmed_nodes.lock() = confirmed;
        suspects.retain(|node| !member.get_map().has_planned_stop(*node));
        let failure_timeout = member.policy.get_config().cluster.failure_timeout;
        let failed = state.failure_times.update_nodes(suspects, failure_timeout);
        if std::mem::replace(&mut *state.failed_nodes.lock(), failed.clone()) != failed {
            self.engine.trigger.request_task(Task::UrgentRepair);
        }
        let mut verifications = BTreeMap::new();
        for node in verified_nodes {
            let previous = state.verifications.lock().get(&node).copied().unwrap_or_default();
            let failed = Verification { is_complete: false, ..previous };
            verifications
                .insert(node, self.verify_next_page(node, previous).await.unwrap_or(failed));
        }
        *state.verifications.lock() = verifications;
        Ok(TaskReport::DONE.run_after((!nodes.is_empty()).then_some(CHECK_INTERVAL)))
    }

    /// The sources of moves that stay in the cluster, while a member has no space for their copies.
    pub(crate) fn list_deferred_sources(&self, view: &View) -> BTreeSet<NodeId> {
        let (map, topology) = (self.engine.member.get_map(), &view.topology);
        let sources = topology.successors.keys().filter(|_| !topology.exhausted.is_empty());
        sources.copied().filter(|node| map.is_up(*node) && !topology.is_lost(*node)).collect()
    }

    /// Marks the damaged segments of `node` in the page that follows `previous.cursor`.
    async fn verify_next_page(&self, node: NodeId, previous: Verification) -> Result<Verification> {
        let page = self.list_segment_page(node, previous.cursor, VERIFICATION_PAGE_LENGTH)?;
        let cursor = page.get(VERIFICATION_PAGE_LENGTH - 1).map(|(id, _)| FileId::Segment(*id));
        let live = page.into_iter().filter(|(_, file)| is_live(file));
        let lengths = live.map(|(segment, file)| (segment, file.length)).collect();
        let (boot, damaged) = self.engine.store.find_damaged_segments(node, lengths).await?;
        if !damaged.is_empty() {
            let files = damaged.into_iter().map(FileId::Segment).collect();
            self.engine.shard.propose(&Command::MarkDamaged(files)).await?;
        }
        if previous.boot != Some(boot) && previous.cursor.is_some() {
            return Ok(Verification::default());
        }
        let is_complete = cursor.is_none() || previous.is_complete && previous.boot == Some(boot);
        Ok(Verification { boot: Some(boot), cursor, is_complete })
    }

    async fn check_former_holder(&self, node: NodeId) -> Result<bool> {
        let segments = self.list_live_segments(node)?;
        let Ok(missing) = self.engine.store.find_missing_segments(node, segments).await else {
            return Ok(false);
        };
        // The node deletes the segments that the repair has released meanwhile.
        Ok(missing.is_empty() || missing.is_disjoint(&self.list_live_segments(node)?))
    }

    /// The first segments of `node` with copies that count as intact.
    fn list_live_segments(&self, node: NodeId) -> Result<BTreeSet<SegmentId>> {
        let page = self.list_segment_page(node, None, PAGE_LENGTH)?.into_iter();
        Ok(page.filter(|(_, file)| is_live(file)).map(|(segment, _)| segment).collect())
    }

    /// Lists up to `limit` segments of `node` that follow `cursor`.
    fn list_segment_page(
        &self,
        node: NodeId,
        cursor: Option<FileId>,
        limit: usize,
    ) -> Result<Vec<(SegmentId, FileRecord)>> {
        let rows = self.engine.shard.take_snapshot().rows;
        let after = cursor.or(node.0.checked_sub(1).map(|id| get_last_segment(NodeId(id))));
        let files = self.engine.member.check_index(query::list_files(&rows, after, limit))?;
        let segments = files.into_iter().filter_map(|(id, file)| Some((id.segment()?, file)));
        Ok(segments.filter(|(segment, _)| segment.node == node).collect())
    }
}

fn is_live(file: &FileRecord) -> bool {
    file.live_bytes > 0 && !file.is_damaged
}
