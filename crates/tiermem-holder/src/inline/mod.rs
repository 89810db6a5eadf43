//! The commit in one round: a small payload travels in its Raft entry, and reaches segments later.
//!
//! The entry is committed once three logs have fsynced it, so the payload has three copies when the
//! client is answered. Apply stores the bytes as a row of the shard, which normally stays in the
//! write buffer of the index. The leader then has three holders write many such payloads back to
//! their segments, and commits their locations with one entry, which deletes the rows.
//!
//! | Module | Job |
//! |---|---|
//! | `limits` | Decides which commits are inline |
//! | `schedule` | Decides when a write-back starts |
//! | `write_back` | Runs the write-backs of a led shard |
//! | `copies` | Writes the copies of one holder |

mod copies;
mod limits;
mod schedule;
mod write_back;

use std::sync::Arc;
use std::sync::atomic::Ordering;

pub(crate) use copies::register_calls;
use limits::{CommitRate, InlineUsage};
use parking_lot::Mutex;
use tiermem_proto::Result;
use tiermem_replica::Shard;
use tiermem_shard::{LOCAL_COPY_COUNT, query};
use tokio::sync::RwLock;
use tokio::time::Instant;
pub use write_back::{request_write_back, run_write_backs};

use crate::store::PayloadStore;

/// The state of one node for the inline payloads of all its shards.
#[derive(Default)]
pub(crate) struct InlinePayloads {
    commit_rate: Mutex<CommitRate>,
    /// Shared by each write-back from its read of the rows until its segment write has ended.
    copy_lock: RwLock<()>,
}

impl InlinePayloads {
    /// Returns once this node can no longer write a payload back whose row it has deleted.
    pub async fn wait_for_running_copies(&self) {
        drop(self.copy_lock.write().await);
    }
}

/// Counts the inline bytes of one commit against the limit of its shard until it is dropped.
pub struct InlineReservation {
    shard: Arc<Shard>,
    size_bytes: u64,
}

impl Drop for InlineReservation {
    fn drop(&mut self) {
        self.shard.inline.proposed_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

impl PayloadStore {
    /// Returns `None` if a commit with `size_bytes` of payloads must write their copies first.
    pub fn reserve_inline_bytes(
        &self,
        shard: &Arc<Shard>,
        size_bytes: u64,
    ) -> Result<Option<InlineReservation>> {
        let member = &self.member;
        if !(1..=member.config.nvme.max_inline_commit_size.as_u64()).contains(&size_bytes)
            || !self.inline.commit_rate.lock().record_commit(size_bytes, Instant::now().into_std())
        {
            return Ok(None);
        }
        let mut available_bytes: Vec<u64> = (self.list_commit_holders(shard).into_iter())
            .map(|holder| member.get_peer_health(holder))
            .filter_map(|health| health.is_responsive.then_some(health.available_bytes))
            .collect();
        available_bytes.sort_unstable_by(|left, right| right.cmp(left));
        let applied =
            member.check_index(query::get_shard_extension(&shard.take_snapshot().rows))?;
        let proposed_bytes = shard.inline.proposed_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let reservation = InlineReservation { shard: shard.clone(), size_bytes };
        let usage = InlineUsage {
            inline_bytes: applied.inline_bytes + proposed_bytes,
            available_bytes: available_bytes.get(LOCAL_COPY_COUNT - 1).copied().unwrap_or(0),
            shard_count: self.replicas.list_shards().len() as u64,
            lag_bytes: shard.inline.lag_bytes.load(Ordering::Relaxed),
            log_retention_bytes: member.config.cluster.log_retention.as_u64(),
        };
        Ok(usage.has_capacity(size_bytes).then_some(reservation))
    }
}
