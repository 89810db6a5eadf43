//! Reports the groups that repair cannot complete, because a payload has no usable copy.

use tiermem_placement::planner::Topology;
use tiermem_proto::{GroupKey, Location, Result};
use tiermem_shard::{PayloadRecord, Slot, query};

use crate::engine::PAGE_LENGTH;
use crate::repair::Repairer;

const MAX_NAMED_GROUP_COUNT: usize = 4;
/// The other objects of a group are intact, and a retained backup may have the lost ones.
pub(crate) const LOST_PAYLOAD_REMEDY: &str = "within backup.retention, copy what a `tiermem restore \
    --clone --at TIME` can read, and then delete only the unreadable objects";

/// The scrub reports the payloads whose only copy is in a damaged pack.
fn is_lost(payload: &PayloadRecord, topology: &Topology) -> bool {
    let is_unusable = |copy: &Location| {
        topology.damaged.contains(&copy.file)
            || copy.holder().is_some_and(|node| topology.is_lost(node))
    };
    payload.locations.iter().any(|copy| copy.holder().is_some())
        && payload.locations.iter().all(is_unusable)
}

impl Repairer {
    /// Publishes which of `groups`, whose repair has just been tried, have a lost payload.
    pub(crate) async fn report_lost_payloads(&self, groups: &[GroupKey]) -> Result<()> {
        let (topology, mut lost_groups) = (self.engine.take_view()?.topology, Vec::new());
        for group in groups {
            if self.has_lost_payload(group, &topology).await? {
                lost_groups.push(group);
            }
        }
        let count = lost_groups.len();
        *self.loss_report.lock() = (count > 0).then(|| {
            format!(
                "{count} groups of shard {}, including {:?}, have payloads whose copies are all damaged \
                 or on failed nodes; start those nodes or restore their disks. Otherwise these payloads \
                 are lost: {LOST_PAYLOAD_REMEDY}",
                self.engine.shard.id,
                &lost_groups[..count.min(MAX_NAMED_GROUP_COUNT)]
            )
        });
        Ok(())
    }

    async fn has_lost_payload(&self, group: &GroupKey, topology: &Topology) -> Result<bool> {
        let mut start = Slot::default();
        loop {
            tokio::task::coop::consume_budget().await;
            let snapshot = self.engine.shard.take_snapshot();
            let page = query::list_payloads_through(
                &snapshot.rows,
                group,
                start,
                self.engine.get_shard_record()?.counter,
                PAGE_LENGTH,
            );
            let rows = self.engine.member.check_index(page)?;
            match rows.get(PAGE_LENGTH - 1) {
                _ if rows.iter().any(|(_, payload)| is_lost(payload, topology)) => return Ok(true),
                Some((slot, _)) => start = Slot { ordinal: slot.ordinal + 1, ..*slot },
                None => return Ok(false),
            }
        }
    }
}
