//! Writes the copies of small commits that reach a shard together with one call for each holder.
//!
//! A batch takes what has arrived when its task first runs, so no commit waits for a later one.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tiermem_proto::{Error, Location, Result, ShardId};
use tiermem_storage::segment::SegmentWrite;
use tokio::sync::oneshot;

use super::commit::get_copy_count;
use super::replicate::measure_writes;
use crate::node::Node;
use crate::raft_host::Shard;

/// A larger commit gains nothing from a batch, and could make a nearly full tier refuse the others.
const MAX_BATCHED_BYTES: u64 = 32 << 10;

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

impl Node {
    /// Writes the durable copies of the payloads of one commit.
    pub(super) async fn write_copies(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        writes: &[SegmentWrite],
    ) -> Result<Copies> {
        if tiermem_storage::x!("BATCH",0)==0 || measure_writes(writes) > MAX_BATCHED_BYTES {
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
            self.tasks.spawn(write_batch(self.clone(), shard.clone()));
        }
        copies.await.map_err(|_| Error::unavailable("the node is stopping"))?
    }
}

async fn write_batch(node: Arc<Node>, shard: Arc<Shard>) {
    if tiermem_storage::x!("BATCH",0)==2 { tokio::task::yield_now().await; }
    let batch = node.copy_batches.0.lock().remove(&shard.id).expect("one task takes each batch");
    let result = node.replicate(&shard, &batch.writes, get_copy_count(), &[]).await;
    let mut result = result.map(Vec::into_iter);
    for (write_count, reply) in batch.replies {
        let copies = result.as_mut().map(|copies| copies.take(write_count).collect());
        let _ = reply.send(copies.map_err(|error| error.clone()));
    }
}
