//! Writes an applied commit through to the DRAM tier of the leader.

use tiermem_proto::{AgingTime, PayloadId};
use tiermem_shard::Receipt;
use tiermem_storage::Payload;

use super::CommitTarget;

/// The effect of a commit on the DRAM tier of the leader.
pub(super) struct DramUpdate {
    pub deletes_group: bool,
    pub is_touch: bool,
    /// The payloads to write through.
    pub cached: Vec<Payload>,
    pub now: AgingTime,
}

impl DramUpdate {
    /// Changes the tier. The other parameters are the fields of `WriteOutcome::Applied`.
    pub fn run_after_apply(
        self,
        CommitTarget { node, shard, group, .. }: &CommitTarget,
        receipt: &Receipt,
        is_new_group: bool,
        dropped_payloads: &[PayloadId],
    ) {
        if self.deletes_group
            && let Some(copies) = node.store.dram.take_group(group)
        {
            // Freeing takes time in proportion to the number of copies.
            node.member.tasks.spawn_background(async move { drop(copies) });
        }
        if receipt.version != 0
            && self.is_touch
            && let Ok(leadership) = node.migrator.get_leadership(shard)
        {
            let copies = self.cached.into_iter().map(|p| (p.id, p.data)).collect();
            node.store.dram.insert(group, copies, self.now);
            leadership.record_commit(group, is_new_group, self.now);
        }
        node.store.dram.remove_payloads(group, dropped_payloads);
    }
}
