//! The memory of one search. Invariants:
//! - What it keeps until its end is in `CallMemory`, and its one buffer is in `SearchMemory`. It never
//!   waits for a resource of which it holds a part.
//! - Before its first fetch from the archive, both move to `ArchiveSearchMemory`, so a slow archive delays
//!   no search of local data.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tiermem_admission::{Admission, FlowId, Permit, Resource};
use tiermem_holder::is_only_in_archive;
use tiermem_proto::Result;
use tiermem_shard::query::Slice;
use tokio::sync::{Mutex, MutexGuard};

use super::super::permits::ReadPermits;

/// Each search reserves a buffer of this size at its start, so that a small one waits only once.
pub(super) const MIN_BUFFER_BYTES: u64 = 1 << 20;

pub(super) struct Reservations<'a> {
    pub permits: ReadPermits<'a>,
    /// The groups, the rankings and the response.
    retained_bytes: u64,
    buffer_bytes: u64,
    buffer: Option<Permit>,
    needs_archive: bool,
}

impl Reservations<'_> {
    async fn update_permit(&mut self) -> Result<()> {
        let buffer_bytes = if self.needs_archive { self.buffer_bytes } else { 0 };
        self.permits.reserve_memory(self.retained_bytes + buffer_bytes.max(MIN_BUFFER_BYTES)).await
    }
}

/// The reservations that the concurrent fetches of a search share.
pub(super) struct SearchMemory<'a> {
    admission: &'a Admission,
    flow: FlowId,
    reservations: Mutex<Reservations<'a>>,
    /// Whether the search has been admitted to wait for the archive.
    pub has_archive_permit: Arc<AtomicBool>,
}

impl<'a> SearchMemory<'a> {
    pub async fn admit(admission: &'a Admission, flow: FlowId) -> Result<Self> {
        let permits = ReadPermits::admit(admission, flow).await?;
        let (retained_bytes, buffer_bytes, buffer, needs_archive) = Default::default();
        let reservations =
            Reservations { permits, retained_bytes, buffer_bytes, buffer, needs_archive };
        Ok(Self {
            admission,
            flow,
            reservations: reservations.into(),
            has_archive_permit: Arc::default(),
        })
    }

    /// Reserves `retained_bytes` in place of the memory of an earlier attempt.
    pub async fn begin_attempt(&self, retained_bytes: u64) -> Result<()> {
        let mut reservations = self.reservations.lock().await;
        (reservations.buffer, reservations.buffer_bytes) = (None, 0);
        reservations.retained_bytes = retained_bytes;
        reservations.update_permit().await
    }

    /// Reserves further `bytes` until the end of the attempt.
    pub async fn retain_bytes(&self, bytes: u64) -> Result<()> {
        let mut reservations = self.reservations.lock().await;
        reservations.retained_bytes += bytes;
        reservations.update_permit().await
    }

    /// Replaces the buffer by one of `bytes`. The data of the previous one must have been dropped.
    pub async fn reserve_buffer(&self, bytes: u64) -> Result<()> {
        let mut reservations = self.reservations.lock().await;
        (reservations.buffer, reservations.buffer_bytes) = (None, bytes);
        if !reservations.needs_archive && bytes > MIN_BUFFER_BYTES {
            let permit = self.admission.admit_step(Resource::SearchMemory, self.flow, bytes).await;
            reservations.buffer = Some(permit);
        }
        reservations.update_permit().await
    }

    /// Adds `bytes` that the estimate of the buffer has missed. It never waits for them.
    pub async fn grow_buffer(&self, bytes: u64) -> Result<()> {
        let mut reservations = self.reservations.lock().await;
        reservations.buffer_bytes += bytes;
        let total_bytes = reservations.buffer_bytes;
        if !reservations.needs_archive && total_bytes > MIN_BUFFER_BYTES {
            let create_permit = || self.admission.force_admit(Resource::SearchMemory, self.flow, 1);
            reservations.buffer.get_or_insert_with(create_permit).grow(total_bytes);
        }
        reservations.update_permit().await
    }

    /// Must precede each fetch of `slices`.
    pub async fn prepare_fetch(&self, slices: impl IntoIterator<Item = &Slice>) -> Result<()> {
        if !slices.into_iter().any(|slice| is_only_in_archive(&slice.payload)) {
            return Ok(());
        }
        let mut reservations = self.reservations.lock().await;
        if !std::mem::replace(&mut reservations.needs_archive, true) {
            reservations.buffer = None;
            reservations.permits.select_memory_resource(Resource::ArchiveSearchMemory);
        }
        reservations.update_permit().await?;
        self.has_archive_permit.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Ends all reservations. The next call of [`Self::retain_bytes`] waits for the retained bytes again.
    pub async fn release_permits(&self) {
        let mut reservations = self.reservations.lock().await;
        (reservations.buffer, reservations.buffer_bytes) = (None, 0);
        reservations.permits.release_memory();
    }

    /// Gives access to the permits with which the search plans a read.
    pub async fn lock_reservations(&self) -> MutexGuard<'_, Reservations<'a>> {
        self.reservations.lock().await
    }
}
