//! What the scheduler charges for the log entries of background work.
//!
//! An entry costs CPU time on all replicas, whatever the size of its payloads. Each charge is the size of an
//! upload that takes as much CPU time, about 7 us for each KiB. See `journal/design/background-charges.md`.

use tiermem_shard::Relocate;

/// The proposal, the replication and the fsyncs of the log.
const ENTRY_BYTES: u64 = 96 << 10;
/// The row of a group, its due time and its plan.
const GROUP_BYTES: u64 = 6 << 10;
/// The row of a payload that is relocated, added or removed, and the references to its files.
const CHANGE_BYTES: u64 = 6 << 10;

/// The rows that an entry changes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct EntrySize {
    pub group_count: usize,
    pub change_count: usize,
}

impl From<&Relocate> for EntrySize {
    fn from(entry: &Relocate) -> Self {
        let change_count = entry.groups.iter().map(|group| group.changes.len()).sum();
        Self { group_count: entry.groups.len(), change_count }
    }
}

impl EntrySize {
    pub fn compute_charge_bytes(self) -> u64 {
        ENTRY_BYTES
            + self.group_count as u64 * GROUP_BYTES
            + self.change_count as u64 * CHANGE_BYTES
    }
}
