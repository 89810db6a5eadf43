//! Checks the former members that still have copies. A leader gets no Raft messages from them, and they
//! do not compare their segments with the shard after a restart.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tiermem_placement::reconciler::{Task, TaskReport};
use tiermem_proto::{NodeId, Result, SegmentId};
use tiermem_shard::query;

use crate::engine::PAGE_LENGTH;
use crate::rebuild::InactivityTimes;
use crate::repair::{Repairer, get_last_segment};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The result of the latest check.
#[derive(Default)]
pub(crate) struct FormerHolders {
    /// The nodes that have answered, and have their segments.
    confirmed_nodes: Mutex<BTreeSet<NodeId>>,
    /// The nodes that have failed the checks for as long as a member takes to count as unresponsive.
    failed_nodes: Mutex<BTreeSet<NodeId>>,
    failure_times: InactivityTimes,
}

impl FormerHolders {
    pub fn is_confirmed(&self, node: NodeId) -> bool {
        self.confirmed_nodes.lock().contains(&node)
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
        drop(view);
        let checks = nodes.iter().map(|node| self.check_former_holder(*node));
        let mut confirmed = BTreeSet::new();
        for (node, has_segments) in nodes.iter().zip(join_all(Vec::from_iter(checks)).await) {
            confirmed.extend(has_segments?.then_some(*node));
        }
        let (state, mut suspects) = (&self.engine.former_holders, &nodes - &confirmed);
        *state.confirmed_nodes.lock() = confirmed;
        suspects.retain(|node| !member.get_map().has_planned_stop(*node));
        let failure_timeout = member.policy.get_config().cluster.failure_timeout;
        let failed = state.failure_times.update_nodes(suspects, failure_timeout);
        if std::mem::replace(&mut *state.failed_nodes.lock(), failed.clone()) != failed {
            self.engine.trigger.request_task(Task::UrgentRepair);
        }
        Ok(TaskReport::DONE.run_after((!nodes.is_empty()).then_some(CHECK_INTERVAL)))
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
        let rows = self.engine.shard.take_snapshot().rows;
        let after = node.0.checked_sub(1).map(|id| get_last_segment(NodeId(id)));
        let files = self.engine.member.check_index(query::list_files(&rows, after, PAGE_LENGTH))?;
        let live = files.into_iter().filter(|(_, file)| file.live_bytes > 0 && !file.is_damaged);
        let segments = live.filter_map(|(file, _)| file.segment());
        Ok(segments.filter(|segment| segment.node == node).collect())
    }
}
