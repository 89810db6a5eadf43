//! Finds the attached payloads whose last copy a declaration of lost nodes may give up.
//!
//! No row names the holders of a payload without locations, so each node reports its own copies.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, LogPosition, NodeId, PayloadId, Result, ShardId};
use tiermem_shard::{Slot, scan_unlocated_payloads};

use crate::node::Node;

/// What one node has of the attached payloads without locations.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AttachmentReport {
    /// The payloads of which the node has a copy.
    held_ids: BTreeSet<PayloadId>,
    replicas: BTreeMap<ShardId, UnlocatedRows>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct UnlocatedRows {
    applied: LogPosition,
    members: BTreeSet<NodeId>,
    ids: BTreeSet<PayloadId>,
}

impl AttachmentReport {
    pub async fn collect(node: &Node) -> Result<Self> {
        let mut report = Self::default();
        for shard in node.replicas.list_data_shards() {
            // A copy is released after its row, so the rows are read second.
            report.held_ids.extend(shard.attachments.copies.lock().0.keys());
            let (snapshot, mut ids) = (shard.take_snapshot(), BTreeSet::new());
            for payload in scan_unlocated_payloads(&snapshot.rows, Slot::default()) {
                let payload = node.member.check_index(payload)?;
                ids.extend(payload.inline_data.is_none().then_some(payload.record.id));
            }
            let members = snapshot.applied.membership.members.keys().copied().collect();
            let applied = snapshot.applied.get_position();
            report.replicas.insert(shard.id, UnlocatedRows { applied, members, ids });
            tokio::task::yield_now().await;
        }
        Ok(report)
    }

    /// Whether this node has a copy of the payload `id`, which `shard` had at `position`, or has
    /// since applied its locations or its deletion.
    fn covers_payload(&self, id: &PayloadId, shard: &ShardId, position: LogPosition) -> bool {
        self.held_ids.contains(id)
            || self.replicas.get(shard).is_some_and(|rows| rows.applied > position)
                // A split may have moved the row to a child.
                && self.replicas.values().all(|rows| !rows.ids.contains(id))
    }
}

/// Fails if `named` may have the last copy of a payload in `first_reports`. `reports` were requested
/// after those, when each holder had its copy. They must not include those of lost nodes.
pub(super) fn check_attached_copies(
    first_reports: &[AttachmentReport],
    reports: &[AttachmentReport],
    named: &BTreeSet<NodeId>,
) -> Result<()> {
    for (shard, rows) in first_reports.iter().flat_map(|report| &report.replicas) {
        let is_covered = |id| reports.iter().any(|r| r.covers_payload(id, shard, rows.applied));
        if !rows.members.is_disjoint(named) && !rows.ids.iter().all(is_covered) {
            return Err(Error::invalid_argument(format!(
                "no other reachable node has a copy of the latest payloads of shard {shard}, so \
                 acknowledged writes may be lost; start one of the nodes, or repeat with \
                 --accept-data-loss to continue"
            )));
        }
    }
    Ok(())
}
