//! The counters that the engines of one node share.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tiermem_proto::{Tier, api};
use tiermem_storage::pack::ArchiveOperation;

use crate::migrator::Migrator;

#[derive(Default)]
struct Totals {
    completed_count: u64,
    abandoned_count: u64,
    relocated_bytes: u64,
    merged_count: u64,
    flow_bytes: BTreeMap<(Tier, Tier), u64>,
}

/// The totals of all engines of a node.
#[derive(Default)]
pub struct Counters(Mutex<Totals>);

impl Counters {
    /// Everything but `pending` and `replica_moves`.
    pub fn get_status(&self, migrator: &Migrator) -> api::MigrationStatus {
        let store = &migrator.store;
        let eviction = ((Tier::Dram, Tier::Nvme), store.dram.evicted_bytes());
        let totals = self.0.lock();
        let flows =
            totals.flow_bytes.iter().map(|(tiers, bytes)| (*tiers, *bytes)).chain([eviction]);
        let flows = flows.filter(|(_, bytes)| *bytes > 0).map(|((source, target), bytes)| {
            api::MigrationFlow { source: source.into(), target: target.into(), bytes }
        });
        let upload_error = store.packs.get_health().get_failure(ArchiveOperation::Write);
        api::MigrationStatus {
            pending: 0,
            completed: totals.completed_count,
            abandoned: totals.abandoned_count,
            flows: flows.collect(),
            relocated_bytes: totals.relocated_bytes,
            merged_payloads: totals.merged_count,
            replica_moves: 0,
            task_runs: migrator.reconciler.get_run_count(),
            upload_error: upload_error.map(|error| error.to_string()).unwrap_or_default(),
        }
    }

    pub(crate) fn record_jobs(&self, completed_count: usize, abandoned_count: usize) {
        let mut totals = self.0.lock();
        totals.completed_count += completed_count as u64;
        totals.abandoned_count += abandoned_count as u64;
    }

    pub(crate) fn record_merge(&self, source_count: usize) {
        self.0.lock().merged_count += source_count as u64;
    }

    pub(crate) fn record_relocation(&self, bytes: u64) {
        self.0.lock().relocated_bytes += bytes;
    }

    pub(crate) fn record_flow(&self, source: Tier, target: Tier, bytes: u32) {
        *self.0.lock().flow_bytes.entry((source, target)).or_default() += u64::from(bytes);
    }
}
