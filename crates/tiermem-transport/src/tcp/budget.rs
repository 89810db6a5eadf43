//! A limit on the bytes that the frames of one queue hold.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Covers the allocation and the queue entry of a small frame.
const OVERHEAD_BYTES: usize = 256;

/// Bytes of a [`ByteBudget`], which return to it when the reservation is dropped.
pub(super) type Reservation = OwnedSemaphorePermit;

/// Clones share the limit. A frame counts for at most half of it, so that a frame above the limit
/// can be sent, and does not wait for the end of every small call.
#[derive(Clone)]
pub(super) struct ByteBudget {
    free_bytes: Arc<Semaphore>,
    limit_bytes: usize,
}

impl ByteBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { free_bytes: Arc::new(Semaphore::new(limit_bytes)), limit_bytes }
    }

    /// Reserves `frame_bytes`, unless they exceed what is free.
    pub fn try_reserve(&self, frame_bytes: usize) -> Option<Reservation> {
        self.free_bytes.clone().try_acquire_many_owned(self.compute_cost(frame_bytes)).ok()
    }

    /// Waits for `frame_bytes`, in the order of the calls.
    pub async fn reserve(&self, frame_bytes: usize) -> Reservation {
        let permit = self.free_bytes.clone().acquire_many_owned(self.compute_cost(frame_bytes));
        permit.await.expect("the semaphore is never closed")
    }

    fn compute_cost(&self, frame_bytes: usize) -> u32 {
        (frame_bytes + OVERHEAD_BYTES).min(self.limit_bytes / 2) as u32
    }
}
