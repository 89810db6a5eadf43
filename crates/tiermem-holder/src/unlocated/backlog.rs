//! Bounds the payloads that the led shards of a node have attached, and not located yet.
//!
//! Each such payload costs memory on its holders, time at a boot, and space in the report for
//! `declare-lost`, whatever its size. No row counts them, so a leader counts those of its own term.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tiermem_proto::ShardId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The unlocated payloads of one shard: eight batches of its locator.
const MAX_SHARD_PAYLOAD_COUNT: usize = 4096;
/// Those of all shards that one node leads.
const MAX_NODE_PAYLOAD_COUNT: usize = 4 * MAX_SHARD_PAYLOAD_COUNT;
/// The uncommitted attachments of those shards. If the disks fill, these bytes go to the Raft logs. A
/// node follows four shards for each that it leads, so it gets half of its reserve of 32 MiB.
const MAX_NODE_PROPOSED_BYTES: usize = 3 << 20;

pub(crate) struct NodeBacklog {
    proposed_bytes: Arc<Semaphore>,
    payloads: Arc<Semaphore>,
    shards: Mutex<BTreeMap<ShardId, Weak<ShardBacklog>>>,
}

impl Default for NodeBacklog {
    fn default() -> Self {
        Self {
            proposed_bytes: Arc::new(Semaphore::new(MAX_NODE_PROPOSED_BYTES)),
            payloads: Arc::new(Semaphore::new(MAX_NODE_PAYLOAD_COUNT)),
            shards: Mutex::default(),
        }
    }
}

/// It exists as long as the locator of its shard, or a commit, refers to it.
pub(super) struct ShardBacklog {
    payloads: Arc<Semaphore>,
    /// The permits of the commits that have ended.
    applied: Mutex<PayloadPermits>,
}

/// Counts payloads against the limits of their shard and of the node.
#[derive(Default)]
pub(super) struct PayloadPermits(Option<(OwnedSemaphorePermit, OwnedSemaphorePermit)>);

/// The share of one commit. Its payloads count until the locator has covered them.
pub(super) struct BacklogReservation {
    backlog: Arc<ShardBacklog>,
    payloads: PayloadPermits,
    _proposed_bytes: OwnedSemaphorePermit,
}

impl NodeBacklog {
    pub(super) fn get_shard_backlog(&self, shard: ShardId) -> Arc<ShardBacklog> {
        let mut shards = self.shards.lock();
        shards.get(&shard).and_then(Weak::upgrade).unwrap_or_else(|| {
            let payloads = Arc::new(Semaphore::new(MAX_SHARD_PAYLOAD_COUNT));
            let backlog = Arc::new(ShardBacklog { payloads, applied: Mutex::default() });
            shards.retain(|_, other| other.strong_count() > 0);
            shards.insert(shard, Arc::downgrade(&backlog));
            backlog
        })
    }

    /// Returns `None` if the attachment would exceed a limit.
    pub(super) fn reserve_payloads(
        &self,
        shard: ShardId,
        payload_count: u64,
        size_bytes: u64,
    ) -> Option<BacklogReservation> {
        let acquire = |semaphore: &Arc<Semaphore>, count: u64| {
            semaphore.clone().try_acquire_many_owned(count.try_into().ok()?).ok()
        };
        let backlog = self.get_shard_backlog(shard);
        let _proposed_bytes = acquire(&self.proposed_bytes, size_bytes)?;
        let permits =
            (acquire(&backlog.payloads, payload_count)?, acquire(&self.payloads, payload_count)?);
        Some(BacklogReservation {
            backlog,
            payloads: PayloadPermits(Some(permits)),
            _proposed_bytes,
        })
    }
}

impl ShardBacklog {
    /// Moves the permits of the ended commits to `permits`, which the locator drops after its next round.
    pub fn take_applied_permits(&self, permits: &mut PayloadPermits) {
        permits.take_from(&mut self.applied.lock());
    }
}

impl PayloadPermits {
    pub fn count_payloads(&self) -> usize {
        self.0.as_ref().map_or(0, |(permit, _)| permit.num_permits())
    }

    fn take_from(&mut self, other: &mut Self) {
        match (&mut self.0, other.0.take()) {
            (Some((shard, node)), Some((other_shard, other_node))) => {
                shard.merge(other_shard);
                node.merge(other_node);
            }
            (own @ None, permits) => *own = permits,
            (Some(_), None) => {}
        }
    }
}

impl Drop for BacklogReservation {
    fn drop(&mut self) {
        self.backlog.applied.lock().take_from(&mut self.payloads);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_share_the_limits_of_their_node() {
        let node = NodeBacklog::default();
        let reserve = |shard, count, bytes| node.reserve_payloads(ShardId(shard), count, bytes);
        let reservation = reserve(1, 1, 2 << 20).unwrap();
        assert!(reserve(2, 1, 2 << 20).is_none(), "the proposed bytes exceed the limit");
        drop(reservation);

        let mut locators = Vec::from_iter((1..=4).map(|id| node.get_shard_backlog(ShardId(id))));
        assert!((1..=4).all(|shard| reserve(shard, 4096, 2 << 20).is_some()));
        assert!(reserve(5, 1, 1).is_none(), "the payload count exceeds the limit");
        locators.pop();
        assert!(reserve(5, 1, 1).is_some(), "a shard still counts after its leadership");
    }
}
