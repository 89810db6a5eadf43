//! Checks the copies of attached payloads, to which no row refers.
//!
//! A replica only says where to look. The audit remembers that after the replica has forgotten it, and
//! reads the durable bytes itself.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tiermem_proto::{Location, PayloadId};
use tiermem_replica::AttachedCopy;
use tiermem_shard::PayloadRecord;

use super::Machine;
use super::auditor::REQUIRED_COPY_COUNT;

#[derive(Clone, Default)]
pub(super) struct AttachmentAudit {
    /// The latest copy that each machine has listed of each attached payload.
    copies: BTreeMap<PayloadId, BTreeMap<usize, AttachedCopy>>,
}

impl AttachmentAudit {
    pub fn observe_machine(&mut self, machine: &Machine) {
        let Some(service) = machine.get_service() else { return };
        for shard in service.get_node().iter().flat_map(|node| node.replicas.list_shards()) {
            for (id, copy) in &shard.attachments.copies.lock().0 {
                self.copies.entry(*id).or_default().insert(machine.index, copy.clone());
            }
        }
    }

    pub fn has_all_copies(&self, id: PayloadId) -> bool {
        self.copies.get(&id).is_some_and(|copies| copies.len() >= REQUIRED_COPY_COUNT)
    }

    /// `is_accounted_for` tells whether a location is intact, or has been destroyed by a fault.
    pub fn check_copies(
        &self,
        payload: &PayloadRecord,
        mut is_accounted_for: impl FnMut(Location) -> bool,
    ) -> Result<()> {
        let copies = self.copies.get(&payload.id).into_iter().flat_map(BTreeMap::values);
        let valid = copies.filter(|copy| match copy {
            AttachedCopy::Segment(location) => is_accounted_for(*location),
            AttachedCopy::Log(_) => true,
        });
        let count = valid.count();
        ensure!(
            count >= REQUIRED_COPY_COUNT,
            "an attached payload has {count} copies, so it is not durable: {payload:?}"
        );
        Ok(())
    }
}
