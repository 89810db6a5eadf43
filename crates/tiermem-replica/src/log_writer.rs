//! Makes the log and the index durable, outside the event loop.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_consensus::LogUpdate;
use tiermem_member::Warning;
use tiermem_proto::ShardId;
use tiermem_proto::fault::reach_failpoint;
use tiermem_storage::log::LogWrite;
use tiermem_storage::scheduler::LatencyClass;
use tiermem_storage::{Result, StorageError};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, timeout_at};

use crate::host::ReplicaHost;
use crate::input::Input;

const FLUSH_INTERVAL: Duration = Duration::from_secs(5);
/// Every few flushes cause a rewrite of the first level, however few rows they have. An index
/// from `LARGE_INDEX_BYTES` is therefore flushed less often; see
/// `journal/design/turn-throughput.md`.
const LARGE_INDEX_INTERVAL_COUNT: u32 = 3;
const LARGE_INDEX_BYTES: u64 = 16 << 20;
/// Entries stay in memory until a flush, so the next interval ends with one above this size.
const MAX_UNFLUSHED_LOG_BYTES: u64 = 48 << 20;
/// A log write that takes longer keeps the node out of all quorums.
const STALL_THRESHOLD: Duration = Duration::from_secs(5);
/// An idle node syncs an empty batch this often, because only a write reveals a stalled disk.
const IDLE_SYNC_INTERVAL: Duration = Duration::from_secs(5);
const STALL_CODE: &str = "log_stalled";
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Log writes of any replicas, in order.
#[derive(Default)]
pub(crate) struct LogBatch {
    pub writes: Vec<(ShardId, LogWrite)>,
    /// The writes refer to rows of the index, which must be durable first.
    pub needs_index_flush: bool,
    tokens: Vec<(ShardId, (u64, u64))>,
}

impl LogBatch {
    fn measure_entries(&self) -> u64 {
        let entries = self.writes.iter().flat_map(|(_, write)| match write {
            LogWrite::Append(entries) => &entries[..],
            _ => &[],
        });
        entries.map(|entry| entry.data.len() as u64).sum()
    }

    pub fn add_update(&mut self, shard: ShardId, update: LogUpdate) {
        self.needs_index_flush |= update.needs_index_flush;
        if update.clears_entries {
            self.writes.push((shard, LogWrite::ClearEntries));
        }
        if !update.entries.is_empty() {
            self.writes.push((shard, LogWrite::Append(update.entries)));
        }
        self.writes.push((shard, LogWrite::SetHardState(update.hard_state)));
        self.tokens.push((shard, update.token));
    }
}

/// Repeats `operation` while the disk is full. Nothing is acknowledged in the meantime.
async fn retry_while_full<F: Future<Output = Result<()>>>(operation: impl Fn() -> F) -> Result<()> {
    let mut has_warned = false;
    loop {
        match operation().await {
            Err(StorageError::Full(message)) if !has_warned => {
                tracing::warn!(message, "waiting for disk space");
                has_warned = true;
            }
            Err(StorageError::Full(_)) => {}
            result => return result,
        }
        tokio::time::sleep(FULL_DISK_RETRY_INTERVAL).await;
    }
}

/// Awaits `write`, and reports a problem while it is overdue. The node still answers heartbeats, so
/// its leaders count it as active.
async fn report_stall(host: &ReplicaHost, write: impl Future<Output = Result<()>>) -> Result<()> {
    let mut write = std::pin::pin!(write);
    if let Ok(result) = tokio::time::timeout(STALL_THRESHOLD, &mut write).await {
        return result;
    }
    let cause = format!(
        "a write to the Raft log has not ended within {STALL_THRESHOLD:?}, so this node acknowledges no commit"
    );
    let remedy = "free space on its file system or replace the disk, before any other node stops";
    host.member.warnings.set(Warning::new(STALL_CODE, cause, remedy).mark_unhealthy());
    let result = write.await;
    host.member.warnings.clear(STALL_CODE);
    result
}

/// Awaits `write`, and tells the segment store whether the log lacks space.
async fn report_full_log(
    host: &ReplicaHost,
    write: impl Future<Output = Result<()>>,
) -> Result<()> {
    let result = write.await;
    host.segments.set_log_full(matches!(result, Err(StorageError::Full(_))));
    result
}

/// Writes all batches that have queued up with one fsync.
pub(crate) async fn run_log_writer(
    host: Arc<ReplicaHost>,
    mut batches: UnboundedReceiver<LogBatch>,
) -> Result<()> {
    let mut sync_deadline = Instant::now() + IDLE_SYNC_INTERVAL;
    loop {
        let Ok(batch) = timeout_at(sync_deadline, batches.recv()).await else {
            let sync_log = || report_full_log(&host, host.member.environment.log.write(&[], true));
            report_stall(&host, retry_while_full(sync_log)).await?;
            sync_deadline = Instant::now() + IDLE_SYNC_INTERVAL;
            continue;
        };
        let Some(mut batch) = batch else { return Ok(()) };
        while let Ok(next) = batches.try_recv() {
            batch.writes.extend(next.writes);
            batch.tokens.extend(next.tokens);
            batch.needs_index_flush |= next.needs_index_flush;
        }
        if batch.needs_index_flush {
            report_stall(&host, retry_while_full(|| host.member.environment.index.flush())).await?;
        }
        let sync = !batch.tokens.is_empty();
        reach_failpoint(host.member.id, "Log.before_write").await;
        let write_batch = || async {
            let write =
                report_full_log(&host, host.member.environment.log.write(&batch.writes, sync));
            if !sync {
                return write.await;
            }
            let write = host.segments.scheduler().run_foreground(LatencyClass::LogSync, 0, write);
            host.member.slowness.measure_log_sync(write).await
        };
        report_stall(&host, retry_while_full(write_batch)).await?;
        if sync {
            sync_deadline = Instant::now() + IDLE_SYNC_INTERVAL;
        }
        host.unflushed_log_bytes.fetch_add(batch.measure_entries(), Ordering::Relaxed);
        reach_failpoint(host.member.id, "Log.after_write").await;
        for (id, token) in batch.tokens {
            host.inbox.send(id, Input::Persisted(token));
        }
    }
}

/// Flushes the index regularly, and reports how far each log may be truncated.
pub(crate) async fn run_index_flusher(host: Arc<ReplicaHost>) -> Result<()> {
    let (index, scheduler) =
        (host.member.environment.index.clone(), host.segments.scheduler().clone());
    host.member.environment.tasks.spawn(async move { index.run_pacer(&scheduler).await });
    let (mut flushed_indexes, mut flushed_map_version) = (Vec::new(), 0);
    loop {
        let is_large = host.member.environment.index.disk_bytes() >= LARGE_INDEX_BYTES;
        for _ in 0..if is_large { LARGE_INDEX_INTERVAL_COUNT } else { 1 } {
            tokio::time::sleep(FLUSH_INTERVAL).await;
            if host.unflushed_log_bytes.load(Ordering::Relaxed) >= MAX_UNFLUSHED_LOG_BYTES {
                break;
            }
        }
        host.unflushed_log_bytes.store(0, Ordering::Relaxed);
        let applied_indexes: Vec<(ShardId, u64)> = (host.list_shards().iter())
            .map(|shard| (shard.id, shard.get_view().applied.index))
            .collect();
        // A node without replicas needs the floors of its map after a restart too.
        let map_version = host.member.get_map().version;
        if applied_indexes != flushed_indexes || map_version != flushed_map_version {
            retry_while_full(|| host.member.environment.index.flush_in_background()).await?;
            (flushed_indexes, flushed_map_version) = (applied_indexes, map_version);
        }
        for &(id, index) in &flushed_indexes {
            host.inbox.send(id, Input::Flushed(index));
        }
    }
}
