//! Bounds the bytes of the peer messages that wait for the event loop. Raft tolerates their loss.

use std::sync::Arc;

use tiermem_consensus::Envelope;
use tiermem_proto::ShardId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const APPEND_BYTES: usize = 256 << 20;
const CONTROL_BYTES: usize = 32 << 20;

/// Appends have their own budget, so that they cannot displace heartbeats and votes.
pub(crate) struct InboxBudget {
    append_bytes: Arc<Semaphore>,
    control_bytes: Arc<Semaphore>,
}

impl Default for InboxBudget {
    fn default() -> Self {
        Self {
            append_bytes: Arc::new(Semaphore::new(APPEND_BYTES)),
            control_bytes: Arc::new(Semaphore::new(CONTROL_BYTES)),
        }
    }
}

impl InboxBudget {
    /// Reserves the memory of `messages`, or returns `None` if they must be dropped.
    pub fn admit_messages(&self, messages: &[(ShardId, Envelope)]) -> Option<OwnedSemaphorePermit> {
        let bytes = messages.iter().map(|(_, envelope)| envelope.estimate_bytes()).sum();
        self.reserve_bytes(bytes, messages.iter().any(|(_, envelope)| envelope.is_append()))
    }

    /// A batch counts for at most half of its budget, so that none is too large to be admitted.
    fn reserve_bytes(&self, bytes: usize, has_append: bool) -> Option<OwnedSemaphorePermit> {
        let (budget, limit) = match has_append {
            true => (&self.append_bytes, APPEND_BYTES),
            false => (&self.control_bytes, CONTROL_BYTES),
        };
        budget.clone().try_acquire_many_owned(bytes.min(limit / 2) as u32).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn budgets_are_separate_and_released() {
        let budget = InboxBudget::default();
        let reserve_all = |bytes, has_append| {
            Vec::from_iter(std::iter::from_fn(|| budget.reserve_bytes(bytes, has_append)))
        };
        let appends = reserve_all(1 << 20, true);
        assert_eq!((appends.len(), reserve_all(1 << 20, false).len()), (256, 32));
        drop(appends);
        assert_eq!(reserve_all(5 << 30, true).len(), 2);
    }
}
