//! Finds the holders whose disks have stalled, from the foreground reads of this node.
//!
//! A holder is *stalled* once a read is late, and the holder has answered no other since that read began. A
//! queue that still advances is thus no stall. One probe then repeats the read, and the stall ends with it.
//! No guarantee depends on this judgement: it only orders the copies of a read, and starts hedges.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::NodeId;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// The usual latency of the archive. A shorter stall ends before the archive would answer.
const ARCHIVE_LATENCY: Duration = Duration::from_millis(100);
/// Bounds the bytes that one node reads from the archive at a time in place of stalled holders.
const MAX_ARCHIVE_BYTES: u64 = 32 << 20;
/// The least that such a read counts, which bounds their number.
const MIN_ARCHIVE_READ_BYTES: u64 = 512 << 10;

#[derive(Default)]
struct HolderState {
    last_reply_time: Option<Instant>,
    stall_start_time: Option<Instant>,
}

type HolderStates = Arc<Mutex<BTreeMap<NodeId, HolderState>>>;

/// The stalls that one node has observed, its own included.
pub(crate) struct HolderStalls {
    holders: HolderStates,
    archive_bytes: Semaphore,
}

/// Ends the stall of its holder when it is dropped.
pub(crate) struct StallGuard {
    holders: HolderStates,
    holder: NodeId,
}

impl Drop for StallGuard {
    fn drop(&mut self) {
        let state = HolderState { last_reply_time: Some(Instant::now()), stall_start_time: None };
        self.holders.lock().insert(self.holder, state);
    }
}

impl Default for HolderStalls {
    fn default() -> Self {
        Self { holders: Arc::default(), archive_bytes: Semaphore::new(MAX_ARCHIVE_BYTES as usize) }
    }
}

impl HolderStalls {
    /// Records that `holder` has answered a read.
    pub fn record_reply(&self, holder: NodeId) {
        self.holders.lock().entry(holder).or_default().last_reply_time = Some(Instant::now());
    }

    /// Records that a read, which went to `holder` at `request_time`, is late. If that begins a stall, the
    /// caller keeps the guard until the holder has answered a probe.
    pub fn record_late_read(&self, holder: NodeId, request_time: Instant) -> Option<StallGuard> {
        let mut holders = self.holders.lock();
        let state = holders.entry(holder).or_default();
        if state.stall_start_time.is_some() || state.last_reply_time > Some(request_time) {
            return None;
        }
        state.stall_start_time = Some(request_time);
        Some(StallGuard { holders: self.holders.clone(), holder })
    }

    fn get_start_time(&self, holder: NodeId) -> Option<Instant> {
        self.holders.lock().get(&holder)?.stall_start_time
    }

    pub fn is_stalled(&self, holder: NodeId) -> bool {
        self.get_start_time(holder).is_some()
    }

    /// Whether `holder` has been stalled for longer than a read of the archive takes.
    pub fn is_slower_than_archive(&self, holder: NodeId) -> bool {
        self.get_start_time(holder).is_some_and(|time| time.elapsed() >= ARCHIVE_LATENCY)
    }

    /// Returns `None` if too many reads go to the archive in place of stalled holders already.
    pub fn try_reserve_archive_read(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        let cost = bytes.clamp(MIN_ARCHIVE_READ_BYTES, MAX_ARCHIVE_BYTES);
        self.archive_bytes.try_acquire_many(cost as u32).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stall_needs_a_holder_without_replies_and_ends_with_its_probe() {
        let (stalls, holder, first_time) = (HolderStalls::default(), NodeId(1), Instant::now());
        tokio::time::advance(Duration::from_millis(1)).await;
        stalls.record_reply(holder);
        assert!(stalls.record_late_read(holder, first_time).is_none(), "the queue has advanced");

        let guard = stalls.record_late_read(holder, Instant::now());
        assert!(guard.is_some() && stalls.is_stalled(holder) && !stalls.is_stalled(NodeId(2)));
        assert!(stalls.record_late_read(holder, Instant::now()).is_none(), "a probe is running");
        assert!(!stalls.is_slower_than_archive(holder));
        tokio::time::advance(ARCHIVE_LATENCY).await;
        assert!(stalls.is_slower_than_archive(holder));
        drop(guard);
        assert!(!stalls.is_stalled(holder));
    }

    #[test]
    fn archive_reads_are_bounded_by_count_and_by_bytes() {
        for (read_bytes, expected_count) in [(1, 64), (16 << 20, 2), (1 << 30, 1)] {
            let stalls = HolderStalls::default();
            let permits = std::iter::from_fn(|| stalls.try_reserve_archive_read(read_bytes));
            assert_eq!(Vec::from_iter(permits).len(), expected_count, "read_bytes={read_bytes}");
        }
    }
}
