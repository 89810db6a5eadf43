//! What the engines of one node share: counters and a memory budget.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tiermem_proto::{Tier, api};
use tiermem_storage::pack::ArchiveOperation;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::node::Node;

const REPAIR_BYTES: u64 = 16 << 20;

#[derive(Default)]
struct Totals {
    completed_count: u64,
    abandoned_count: u64,
    relocated_bytes: u64,
    flow_bytes: BTreeMap<(Tier, Tier), u64>,
}

/// The totals of all engines of a node.
#[derive(Default)]
pub(crate) struct Counters(Mutex<Totals>);

impl Counters {
    /// Everything but `pending` and `replica_moves`.
    pub fn get_status(&self, node: &Node) -> api::MigrationStatus {
        let eviction = ((Tier::Dram, Tier::Nvme), node.dram.evicted_bytes());
        let totals = self.0.lock();
        let flows =
            totals.flow_bytes.iter().map(|(tiers, bytes)| (*tiers, *bytes)).chain([eviction]);
        let flows = flows.filter(|(_, bytes)| *bytes > 0).map(|((source, target), bytes)| {
            api::MigrationFlow { source: source.into(), target: target.into(), bytes }
        });
        let upload_error = node.packs.get_health().get_failure(ArchiveOperation::Write);
        api::MigrationStatus {
            pending: 0,
            completed: totals.completed_count,
            abandoned: totals.abandoned_count,
            flows: flows.collect(),
            relocated_bytes: totals.relocated_bytes,
            replica_moves: 0,
            upload_error: upload_error.map(|error| error.to_string()).unwrap_or_default(),
        }
    }

    pub(super) fn record_jobs(&self, completed_count: usize, abandoned_count: usize) {
        let mut totals = self.0.lock();
        totals.completed_count += completed_count as u64;
        totals.abandoned_count += abandoned_count as u64;
    }

    pub(super) fn record_relocation(&self, bytes: u64) {
        self.0.lock().relocated_bytes += bytes;
    }

    pub(super) fn record_flow(&self, source: Tier, target: Tier, bytes: u32) {
        *self.0.lock().flow_bytes.entry((source, target)).or_default() += u64::from(bytes);
    }
}

/// Bounds the payload bytes that migrations hold in memory. Each permit is one byte. The pools are
/// separate, so that uploads to a slow archive cannot delay promotions.
pub(crate) struct MemoryBudget {
    pub(super) uploads: Semaphore,
    pub(super) promotions: Semaphore,
    /// The copies that this node receives for repairs. A call keeps running after its caller has
    /// given up and retried, so only the recipient can bound them.
    repairs: Semaphore,
    /// Held while a demotion reads a pack from local copies. Packs that shared the disk would all
    /// be complete together, and their uploads would compete with recalls in one burst.
    pub(super) pack_read_lock: tokio::sync::Mutex<()>,
}

impl MemoryBudget {
    /// Waits until this node may fetch `bytes` for a repair.
    pub async fn reserve_repair_bytes(&self, bytes: u64) -> SemaphorePermit<'_> {
        let permit = self.repairs.acquire_many(bytes.min(REPAIR_BYTES) as u32).await;
        permit.expect("the pool is never closed")
    }
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self {
            uploads: Semaphore::new(96 << 20),
            promotions: Semaphore::new(64 << 20),
            repairs: Semaphore::new(REPAIR_BYTES as usize),
            pack_read_lock: Default::default(),
        }
    }
}
