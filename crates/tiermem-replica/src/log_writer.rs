//! Makes the log and the index durable, without blocking an event loop.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tiermem_consensus::LogUpdate;
use tiermem_member::Warning;
use tiermem_proto::ShardId;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_storage::log::{LogPosition, LogWrite};
use tiermem_storage::scheduler::LatencyClass;
use tiermem_storage::{Result, StorageError};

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
/// A node syncs an empty batch this often, because only a write reveals a stalled disk.
const IDLE_SYNC_INTERVAL: Duration = Duration::from_secs(5);
/// The condition of a node whose log write is overdue.
pub const STALL_CODE: &str = "log_stalled";
const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Identifies updates in `Replica::confirm_update`.
type UpdateTokens = Vec<(ShardId, (u64, u64))>;

/// Log writes of any replicas, in order.
#[derive(Default)]
pub(crate) struct LogBatch {
    pub writes: Vec<(ShardId, LogWrite)>,
    /// The writes refer to rows of the index, which must be durable first.
    pub needs_index_flush: bool,
    tokens: UpdateTokens,
}

impl LogBatch {
    fn measure_entries(&self) -> u64 {
        let entries = self.writes.iter().flat_map(|(_, write)| match write {
            LogWrite::Append(entries) => &entries[..],
            _ => &[],
        });
        entries.map(|entry| entry.data.len() as u64).sum()
    }

    fn merge(&mut self, mut next: Self) {
        next.needs_index_flush |= self.needs_index_flush;
        if self.writes.is_empty() {
            *self = next;
            return;
        }
        self.writes.extend(next.writes);
        self.tokens.extend(next.tokens);
        self.needs_index_flush = next.needs_index_flush;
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
/// the leaders of idle shards count it as active.
pub(crate) async fn report_stall<T>(host: &ReplicaHost, write: impl Future<Output = T>) -> T {
    let mut write = std::pin::pin!(async {
        let start_time = tokio::time::Instant::now();
        let result = write.await;
        host.member.slowness.record_log_write(start_time);
        result
    });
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

/// Returns once `position` is durable. Only the latency of a foreground sync is reported.
async fn sync_log(host: &ReplicaHost, position: LogPosition, is_foreground: bool) -> Result<()> {
    let sync_once = || async {
        let sync = host.member.environment.log.sync(position);
        let result = if is_foreground {
            let sync = host.segments.scheduler().run_foreground(LatencyClass::LogSync, 0, sync);
            host.member.slowness.measure_log_sync(sync).await
        } else {
            sync.await
        };
        host.segments.set_log_full(matches!(result, Err(StorageError::Full(_))));
        result
    };
    report_stall(host, retry_while_full(sync_once)).await
}

/// The writes of one event loop to the shared log. It has no task: [`Self::submit`] starts a write, and
/// [`Self::wait_for_persisted`] completes it. Clones share their state.
#[derive(Clone)]
pub(crate) struct LogWriter(Arc<Mutex<WriterState>>);

struct WriterState {
    host: Arc<ReplicaHost>,
    /// The writes that have not been appended, because they follow those of `index_flush`.
    queued: LogBatch,
    /// Returns the batch that waits for it.
    index_flush: Option<BoxFuture<'static, Result<LogBatch>>>,
    /// The tokens that each of `syncs` confirms.
    unconfirmed: VecDeque<(LogPosition, UpdateTokens)>,
    syncs: FuturesOrdered<BoxFuture<'static, Result<()>>>,
    /// What the event loop receives next.
    output: Result<UpdateTokens>,
    /// That of the event loop.
    waker: Waker,
}

impl LogWriter {
    pub fn new(host: Arc<ReplicaHost>) -> Self {
        Self(Arc::new(Mutex::new(WriterState {
            host,
            queued: LogBatch::default(),
            index_flush: None,
            unconfirmed: VecDeque::new(),
            syncs: FuturesOrdered::new(),
            output: Ok(Vec::new()),
            waker: Waker::noop().clone(),
        })))
    }

    /// Writes `batch` after all earlier batches of this writer. One without tokens waits for a later sync.
    pub fn submit(&self, batch: LogBatch) {
        let state = &mut *self.0.lock();
        state.queued.merge(batch);
        let waker = state.waker.clone();
        if state.poll_output(&mut Context::from_waker(&waker)).is_ready() {
            waker.wake();
        }
    }

    /// Returns the tokens of updates that have become durable, in order. It is cancel-safe.
    pub async fn wait_for_persisted(&self) -> Result<UpdateTokens> {
        std::future::poll_fn(|context| {
            let state = &mut *self.0.lock();
            state.waker.clone_from(context.waker());
            ready!(state.poll_output(context));
            Poll::Ready(state.output.as_mut().map(std::mem::take).map_err(|error| error.clone()))
        })
        .await
    }
}

impl WriterState {
    /// It is ready if `output` has a token or an error.
    fn poll_output(&mut self, context: &mut Context) -> Poll<()> {
        if self.output.is_ok()
            && let Err(error) = self.advance_writes(context)
        {
            self.output = Err(error);
        }
        if self.output.as_ref().is_ok_and(Vec::is_empty) { Poll::Pending } else { Poll::Ready(()) }
    }

    fn advance_writes(&mut self, context: &mut Context) -> Result<()> {
        while let Some(batch) = self.take_appendable_batch(context)? {
            self.append_batch(batch);
        }
        while let Poll::Ready(Some(result)) = self.syncs.poll_next_unpin(context) {
            result?;
            let (_, tokens) = self.unconfirmed.pop_front().expect("each sync has tokens");
            self.output.as_mut().map_err(|error| error.clone())?.extend(tokens);
        }
        Ok(())
    }

    fn take_appendable_batch(&mut self, context: &mut Context) -> Result<Option<LogBatch>> {
        if self.index_flush.is_none() && self.queued.needs_index_flush {
            let (host, batch) = (self.host.clone(), std::mem::take(&mut self.queued));
            self.index_flush = Some(Box::pin(async move {
                let flush = retry_while_full(|| host.member.environment.index.flush());
                report_stall(&host, flush).await.map(|()| batch)
            }));
        }
        let Some(flush) = &mut self.index_flush else {
            return Ok(Some(std::mem::take(&mut self.queued)).filter(|b| !b.writes.is_empty()));
        };
        let Poll::Ready(result) = flush.poll_unpin(context) else { return Ok(None) };
        self.index_flush = None;
        result.map(Some)
    }

    fn append_batch(&mut self, batch: LogBatch) {
        self.host.unflushed_log_bytes.fetch_add(batch.measure_entries(), Ordering::Relaxed);
        let position = self.host.member.environment.log.append(batch.writes);
        match self.unconfirmed.back_mut() {
            _ if batch.tokens.is_empty() => {}
            Some((last_position, tokens)) if *last_position == position => {
                tokens.extend(batch.tokens);
            }
            _ => {
                self.unconfirmed.push_back((position, batch.tokens));
                let host = self.host.clone();
                self.syncs.push_back(Box::pin(async move {
                    reach_failpoint(host.member.id, "Log.before_write").await;
                    sync_log(&host, position, true).await?;
                    reach_failpoint(host.member.id, "Log.after_write").await;
                    Ok(())
                }));
            }
        }
    }
}

pub(crate) async fn run_idle_syncs(host: Arc<ReplicaHost>) -> Result<()> {
    loop {
        tokio::time::sleep(IDLE_SYNC_INTERVAL).await;
        sync_log(&host, host.member.environment.log.append(Vec::new()), false).await?;
    }
}

/// Maintains the files of the log.
pub(crate) async fn run_log_maintenance(host: Arc<ReplicaHost>) -> Result<()> {
    host.member.environment.log.run_maintenance(host.segments.scheduler()).await
}

/// Flushes the index regularly, and reports how far each log may be truncated.
pub(crate) async fn run_index_flusher(host: Arc<ReplicaHost>) -> Result<()> {
    let (index, scheduler) =
        (host.member.environment.index.clone(), host.segments.scheduler().clone());
    host.member
        .environment
        .tasks
        .spawn_background(async move { index.run_pacer(&scheduler).await });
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
            .map(|shard| match is_planted(Bug::TruncationThroughEarlyCommands) {
                true => (shard.id, shard.get_view().applied.index),
                false => (shard.id, shard.get_view().stored.index),
            })
            .collect();
        // A node without replicas needs the floors of its map after a restart too.
        let map_version = host.member.get_map().version;
        if applied_indexes != flushed_indexes || map_version != flushed_map_version {
            crate::attachments::recovery::update_pin_checkpoint(&host);
            retry_while_full(|| host.member.environment.index.flush_in_background()).await?;
            (flushed_indexes, flushed_map_version) = (applied_indexes, map_version);
        }
        for &(id, index) in &flushed_indexes {
            host.inbox.send(id, Input::Flushed(index));
        }
    }
}
