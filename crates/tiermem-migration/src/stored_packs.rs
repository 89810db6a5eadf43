//! The packs that the archive has accepted, and that are not verified yet.
//!
//! Such a *stored* pack belongs to its open attempt, and no row refers to it, so it counts as no copy. An
//! attempt *stalls* if the checks of its pack are slow or unavailable. It then continues in its own task,
//! without memory or a slot, and its caller goes on with other groups. Invariants:
//! - A stalled attempt discards its pack only after a failed check, or for an erasure.
//! - If it discards a pack, it proposes no further entry, because its other read-backs may be of any age.
//! - A shard has at most `MAX_DETACHED_COUNT` of them besides the attempts that its tasks wait for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_ownership::{ArchiveChange, ClaimManager};
use tiermem_proto::{Epoch, ServiceId};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

const MAX_DETACHED_COUNT: usize = 24;
/// After a stall of this length, a job without an upload may take a group from the attempt.
const PREEMPTION_DELAY: Duration = Duration::from_secs(60);

/// The stored packs of one led shard.
pub(crate) struct StoredPacks {
    stall_times: Mutex<BTreeMap<Epoch, Instant>>,
    stalled: Notify,
    detached_slots: Arc<Semaphore>,
    /// An erasure waits for the attempts below this epoch.
    erasure_end_epoch: AtomicU64,
    /// It follows the PUTs of all earlier leaders.
    initial_change: ArchiveChange,
    /// The latest PUT of this leader to each service.
    last_puts: Mutex<BTreeMap<ServiceId, ArchiveChange>>,
}

impl StoredPacks {
    pub fn new(ownership: &ClaimManager) -> Self {
        Self {
            stall_times: Mutex::default(),
            stalled: Notify::new(),
            detached_slots: Arc::new(Semaphore::new(MAX_DETACHED_COUNT)),
            erasure_end_epoch: AtomicU64::new(0),
            initial_change: ownership.create_change(),
            last_puts: Mutex::default(),
        }
    }

    pub fn record_put(&self, service: ServiceId, change: ArchiveChange) {
        let mut last_puts = self.last_puts.lock();
        let last_put = last_puts.entry(service).or_default();
        *last_put = change.max(*last_put);
    }

    /// A change that follows the PUT of each pack of the shard to `service`.
    pub fn get_last_put(&self, service: ServiceId) -> ArchiveChange {
        self.last_puts.lock().get(&service).copied().unwrap_or(self.initial_change)
    }

    pub fn record_stall(&self, epoch: Epoch) {
        self.stall_times.lock().entry(epoch).or_insert_with(Instant::now);
        self.stalled.notify_waiters();
    }

    pub fn finish_attempt(&self, epoch: Epoch) {
        self.stall_times.lock().remove(&epoch);
    }

    pub fn has_stalled_attempt(&self) -> bool {
        !self.stall_times.lock().is_empty()
    }

    pub fn is_stalled(&self, epoch: Epoch) -> bool {
        self.stall_times.lock().contains_key(&epoch)
    }

    pub fn is_preemptible(&self, epoch: Epoch) -> bool {
        self.stall_times.lock().get(&epoch).is_some_and(|time| time.elapsed() >= PREEMPTION_DELAY)
    }

    /// Returns once the attempt with the result of `get_epoch` has stalled and may leave its caller.
    pub async fn wait_for_stall(
        &self,
        get_epoch: impl Fn() -> Option<Epoch>,
    ) -> OwnedSemaphorePermit {
        loop {
            let stalled = self.stalled.notified();
            if get_epoch().is_some_and(|epoch| self.is_stalled(epoch)) {
                let permit = self.detached_slots.clone().acquire_owned().await;
                return permit.expect("the semaphore is never closed");
            }
            stalled.await;
        }
    }

    /// Makes the attempts below `end_epoch` fail at their next unavailable check.
    pub fn discard_stalled_packs(&self, end_epoch: Epoch) {
        self.erasure_end_epoch.fetch_max(end_epoch.0, Ordering::Relaxed);
    }

    pub fn is_awaited_by_erasure(&self, epoch: Epoch) -> bool {
        epoch.0 < self.erasure_end_epoch.load(Ordering::Relaxed)
    }
}
