//! Writes the copies of small commits that reach a shard together with one call for each holder.
//!
//! A batch starts once the worker has run its other ready tasks, so an idle node adds no delay.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tiermem_admission::{Stage, begin_stage};
use tiermem_proto::{Error, Location, Result, ShardId};
use tiermem_replica::Shard;
use tiermem_storage::pack::ArchiveOperation;
use tiermem_storage::segment::SegmentWrite;
use tokio::sync::oneshot;

use crate::replicate::{get_copy_count, measure_writes};
use crate::space_wait::ReportedSpace;
use crate::store::PayloadStore;

/// A larger commit gains nothing from a batch, and could make a nearly full tier refuse the others.
const MAX_BATCHED_BYTES: u64 = 32 << 10;
/// An estimate of what a holder reserves beside the payloads, for headers and whole blocks.
const FRAME_OVERHEAD_BYTES: u64 = 64 << 10;

/// For each write, the locations of its copies.
type Copies = Vec<Vec<Location>>;

/// The batch of each shard that has not started yet.
#[derive(Default)]
pub(crate) struct CopyBatches(Mutex<BTreeMap<ShardId, CopyBatch>>);

#[derive(Default)]
struct CopyBatch {
    writes: Vec<SegmentWrite>,
    /// With the number of writes of each commit.
    replies: Vec<(usize, oneshot::Sender<Result<Copies>>)>,
}

impl PayloadStore {
    /// Writes the durable copies of the payloads of one commit. On a full tier, it waits some
    /// seconds for eviction to free space, unless the archive cannot take the data.
    pub async fn write_copies(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        writes: &[SegmentWrite],
        before_space_wait: impl FnOnce(),
    ) -> Result<Copies> {
        let _timer = begin_stage(Stage::Copy);
        // The retries of all waiting commits would form a batch that the freed space cannot hold.
        let write = |is_retry: bool| self.try_write_copies(shard, writes, !is_retry);
        self.retry_while_full(shard, measure_writes(writes), write, before_space_wait).await
    }

    /// As [`Self::write_copies`], for `row_bytes` of names and metadata. Their rows are on the same
    /// devices, and would otherwise take the space that deletions and restarts need.
    pub async fn wait_for_row_space(
        &self,
        shard: &Shard,
        row_bytes: u64,
        before_space_wait: impl FnOnce(),
    ) -> Result<()> {
        let check_space = |_| {
            let holders = self.list_commit_holders(shard);
            std::future::ready(self.check_space(shard, &holders, row_bytes, get_copy_count()))
        };
        self.retry_while_full(shard, row_bytes, check_space, before_space_wait).await
    }

    async fn retry_while_full<T, F: Future<Output = Result<T>>>(
        &self,
        shard: &Shard,
        bytes: u64,
        write: impl Fn(bool) -> F,
        before_space_wait: impl FnOnce(),
    ) -> Result<T> {
        let can_free_space = || {
            let is_working = |operation| self.packs.get_health().get_failure(operation).is_none();
            self.member.policy.get_config().archive.is_durable()
                && [ArchiveOperation::Read, ArchiveOperation::Write].into_iter().all(is_working)
        };
        let has_space = |margin_bytes| {
            let required_bytes = bytes + margin_bytes;
            let healths = self
                .list_commit_holders(shard)
                .into_iter()
                .map(|id| self.member.get_peer_health(id));
            let usable = healths
                .filter(|health| health.is_responsive && health.available_bytes >= required_bytes);
            usable.count() >= get_copy_count()
        };
        let get_space = || match () {
            () if !has_space(FRAME_OVERHEAD_BYTES) => ReportedSpace::Insufficient,
            () if !has_space(self.segments.used_bytes() / 8) => ReportedSpace::Low,
            () => ReportedSpace::Ample,
        };
        let leadership_end = shard.wait_for_leadership_end();
        self.space_waiters
            .retry_while_full(write, can_free_space, get_space, before_space_wait, leadership_end)
            .await
    }

    async fn try_write_copies(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        writes: &[SegmentWrite],
        allows_batch: bool,
    ) -> Result<Copies> {
        if !allows_batch || measure_writes(writes) > MAX_BATCHED_BYTES {
            return self.replicate(shard, writes, get_copy_count(), &[]).await;
        }
        let (reply, copies) = oneshot::channel();
        let is_first = {
            let mut batches = self.copy_batches.0.lock();
            let batch = batches.entry(shard.id).or_default();
            batch.writes.extend_from_slice(writes);
            batch.replies.push((writes.len(), reply));
            batch.replies.len() == 1
        };
        if is_first {
            self.member.tasks.spawn(write_batch(self.clone(), shard.clone()));
        }
        copies.await.map_err(|_| Error::unavailable("the node is stopping"))?
    }
}

async fn write_batch(store: Arc<PayloadStore>, shard: Arc<Shard>) {
    tokio::task::yield_now().await;
    let batch = store.copy_batches.0.lock().remove(&shard.id).expect("one task takes each batch");
    let result = store.replicate(&shard, &batch.writes, get_copy_count(), &[]).await;
    let mut result = result.map(Vec::into_iter);
    for (write_count, reply) in batch.replies {
        let copies = result.as_mut().map(|copies| copies.take(write_count).collect());
        let _ = reply.send(copies.map_err(|error| error.clone()));
    }
}
