//! Sheds reads and commits that the node cannot serve soon, and shares its capacity among tenants.
//!
//! Work in progress is counted in slots. Once [`SLOT_LIMIT`] are in use, only a tenant below its
//! equal share is admitted, so a busy tenant delays the others by a bounded time.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tiermem_proto::{Error, Result, limits};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Several times the concurrency at which a node reaches its peak throughput.
const SLOT_LIMIT: usize = 512;
/// Bounds the memory however many tenants are below their share.
const HARD_SLOT_LIMIT: usize = 4 * SLOT_LIMIT;
/// A request takes one slot, and one more for each this many bytes that it holds in memory.
const SLOT_BYTES: u64 = 1 << 20;
const RETRY_AFTER_MS: u32 = 100;
/// The memory that all streamed reads share for their large windows.
const STREAM_BYTES: usize = 128 << 20;
/// The memory that the plans of all large reads share.
const PLAN_BYTES: usize = 2 * limits::MAX_READ_PLAN_BYTES as usize;

/// The slots of one node.
pub(crate) struct LoadLimiter {
    load: Arc<Mutex<Load>>,
    stream_bytes: Arc<Semaphore>,
    plan_bytes: Arc<Semaphore>,
}

impl Default for LoadLimiter {
    fn default() -> Self {
        Self {
            load: Arc::default(),
            stream_bytes: Arc::new(Semaphore::new(STREAM_BYTES)),
            plan_bytes: Arc::new(Semaphore::new(PLAN_BYTES)),
        }
    }
}

#[derive(Default)]
struct Load {
    slot_count: usize,
    /// Only the tenants with work in progress.
    tenant_slot_counts: BTreeMap<Arc<str>, usize>,
}

/// The slots of one request, which it returns when it is dropped.
pub(super) struct LoadPermit {
    load: Arc<Mutex<Load>>,
    tenant: Arc<str>,
    slot_count: usize,
}

impl LoadLimiter {
    /// Reserves memory for a window of a streamed read. It never waits, because the client of
    /// another stream may have stalled.
    pub(super) fn reserve_stream_bytes(&self, bytes: u32) -> Option<OwnedSemaphorePermit> {
        self.stream_bytes.clone().try_acquire_many_owned(bytes).ok()
    }

    /// Grows the `reservation` of a read plan to `plan_bytes`, or fails with a retryable error. It
    /// never waits, because incomplete plans would wait for each other.
    pub(super) fn reserve_plan_bytes(
        &self,
        reservation: &mut Option<OwnedSemaphorePermit>,
        plan_bytes: u64,
    ) -> Result<()> {
        let reserved_bytes = reservation.as_ref().map_or(0, |permit| permit.num_permits() as u64);
        let added_bytes = (plan_bytes - reserved_bytes) as u32;
        let Ok(permit) = self.plan_bytes.clone().try_acquire_many_owned(added_bytes) else {
            let mut error = Error::unavailable(format!(
                "the node is overloaded: the names, metadata and locations of large reads have \
                 reached the limit of {PLAN_BYTES} bytes, with {plan_bytes} for this read"
            ));
            error.detail.retry_after_ms = RETRY_AFTER_MS;
            return Err(error);
        };
        match reservation {
            Some(reservation) => reservation.merge(permit),
            None => *reservation = Some(permit),
        }
        Ok(())
    }

    /// Admits a request of `tenant`, or fails with a retryable error.
    pub(super) fn admit(&self, tenant: &str) -> Result<LoadPermit> {
        let mut load = self.load.lock();
        let known = load.tenant_slot_counts.get_key_value(tenant);
        let (tenant, own_count) =
            known.map_or_else(|| (tenant.into(), 0), |(k, v)| (k.clone(), *v));
        let share = SLOT_LIMIT.div_ceil(load.tenant_slot_counts.len().max(1));
        if load.slot_count >= SLOT_LIMIT && own_count >= share || load.slot_count >= HARD_SLOT_LIMIT
        {
            let mut error = Error::unavailable(format!(
                "the node is overloaded: {} of its {SLOT_LIMIT} request slots are in use, \
                 {own_count} of them by tenant {tenant:?}",
                load.slot_count
            ));
            error.detail.retry_after_ms = RETRY_AFTER_MS;
            return Err(error);
        }
        load.add_slots(&tenant, 1);
        Ok(LoadPermit { load: self.load.clone(), tenant, slot_count: 1 })
    }
}

impl Load {
    fn add_slots(&mut self, tenant: &Arc<str>, count: usize) {
        self.slot_count += count;
        *self.tenant_slot_counts.entry(tenant.clone()).or_default() += count;
    }
}

impl LoadPermit {
    /// Records that the request holds `bytes`. That never fails, but keeps later requests out.
    pub fn charge_bytes(&mut self, bytes: u64) {
        let slot_count = 1 + (bytes / SLOT_BYTES) as usize;
        if slot_count > self.slot_count {
            self.load.lock().add_slots(&self.tenant, slot_count - self.slot_count);
            self.slot_count = slot_count;
        }
    }
}

impl Drop for LoadPermit {
    fn drop(&mut self) {
        let mut load = self.load.lock();
        load.slot_count -= self.slot_count;
        let own_count = load.tenant_slot_counts.get_mut(&self.tenant).expect("it has slots");
        *own_count -= self.slot_count;
        if *own_count == 0 {
            load.tenant_slot_counts.remove(&self.tenant);
        }
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::ErrorKind;

    use super::*;

    fn admit_all(limiter: &LoadLimiter, tenant: &str) -> Vec<LoadPermit> {
        std::iter::from_fn(|| limiter.admit(tenant).ok()).collect()
    }

    #[test]
    fn busy_tenant_is_shed_while_another_gets_its_share() {
        let limiter = LoadLimiter::default();
        let mut busy = admit_all(&limiter, "busy");
        assert_eq!(busy.len(), SLOT_LIMIT);
        let error = limiter.admit("busy").err().unwrap();
        assert_eq!((error.kind(), error.detail.retry_after_ms), (ErrorKind::Unavailable, 100));

        let quiet = admit_all(&limiter, "quiet");
        assert_eq!(quiet.len(), SLOT_LIMIT / 2);
        busy.truncate(SLOT_LIMIT / 2 - 1);
        assert_eq!(admit_all(&limiter, "busy").len(), 1);
        drop((busy, quiet));
        assert!(limiter.load.lock().tenant_slot_counts.is_empty());
    }

    #[test]
    fn bytes_and_tenants_are_bounded() {
        let limiter = LoadLimiter::default();
        let mut large = limiter.admit("a").unwrap();
        large.charge_bytes(100 * SLOT_BYTES);
        assert_eq!(admit_all(&limiter, "a").len(), SLOT_LIMIT - 101);
        drop(large);
        let permits: Vec<_> = (0..10_000).flat_map(|i| limiter.admit(&i.to_string())).collect();
        assert_eq!(permits.len(), HARD_SLOT_LIMIT);
    }
}
