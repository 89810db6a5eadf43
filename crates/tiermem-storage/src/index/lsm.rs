//! The index on disk. Invariants:
//! - All rows of a batch share one sequence number, which is published after the last row.
//! - A flush writes the changed rows of one snapshot, and flushes run in order, so the tables
//!   always hold a prefix of the batches.
//! - Each snapshot pins its own tables, so a flush or compaction keeps only the newest version of
//!   each key.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use async_trait::async_trait;
use lsm_tree::compaction::Leveled;
use lsm_tree::{AbstractTree, SeqNo, Tree};
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use super::changes::Change;
use super::dirty_keys::KeyList;
use super::lsm_block_size::adapt_block_size;
use super::lsm_disposal::ReplacedTables;
use super::lsm_files::{ErrorReporter, delete_unreferenced_tables, open_tree};
use super::pacing::{Pacer, StepCounter};
use super::view::{TableSet, View};
use super::write_buffer::WriteBuffer;
use super::{Changes, Index, IndexRead, WriteBatch, lsm_purge, lsm_scrub};
use crate::blocking::run_blocking;
use crate::failure::catch_panic;
use crate::scheduler::Scheduler;
use crate::{Result, StorageError, Tasks};

/// The size of the changed rows that starts a flush. A row that changes again counts once.
const FLUSH_THRESHOLD_BYTES: usize = 64 << 20;
/// The size of the tables that a compaction writes.
const TABLE_BYTES: u64 = 16 << 20;
/// The flushed tables that start a compaction. The first level holds as many.
const FLUSHED_TABLE_COUNT: u8 = 8;
/// Above this number of runs, compaction is not paced.
const MAX_PACED_RUN_COUNT: usize = 16;
/// From this number of runs, a flush waits for a compaction. The manifest counts the runs of a level
/// in one byte, and a flush adds at most two.
const MAX_RUN_COUNT: usize = 250;
/// The period at which retired views are freed and a flush that found no space is retried.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// An [`Index`] on lsm-tree, with one thread each for sorting, flushes and compactions.
pub struct LsmIndex {
    shared: Arc<Shared>,
    flush_requests: mpsc::Sender<FlushRequest>,
    /// `false` ends the thread.
    sort_requests: mpsc::Sender<bool>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

enum FlushRequest {
    /// The changed rows have reached `FLUSH_THRESHOLD_BYTES`.
    Automatic,
    Explicit(oneshot::Sender<Result<()>>),
    Close,
}

struct Shared {
    /// Locked only to clone it, or to change its block size.
    tree: Mutex<Tree>,
    errors: Arc<ErrorReporter>,
    pacer: Arc<Pacer>,
    /// Held to write a batch, to take a snapshot or to replace the view; never across I/O.
    buffer: Mutex<WriteBuffer>,
    /// Held from the registration of flushed tables, or the capture of compacted ones, until they
    /// are published, so that views are published in order.
    publication: Mutex<()>,
    /// Shared while table files are written; exclusive while unreferenced ones are deleted.
    table_files: RwLock<()>,
    /// Callers that wait for a rewrite of all tables, and receive the files that it has replaced.
    purge_requests: Mutex<Vec<oneshot::Sender<Result<BTreeSet<PathBuf>>>>>,
}

impl LsmIndex {
    /// Opens or creates the index in `directory`. A later checksum or device failure stops `tasks`.
    pub fn open(directory: impl AsRef<Path>, tasks: &Tasks) -> Result<Self> {
        let directory = directory.as_ref();
        let pacer = Arc::<Pacer>::default();
        let tree = open_tree(directory, pacer.clone())?;
        pacer.attach_tree(&tree);
        let errors = Arc::new(ErrorReporter { directory: directory.into(), tasks: tasks.clone() });
        let sequence = tree.get_highest_persisted_seqno().unwrap_or(0) + 1;
        let buffer = WriteBuffer::new(TableSet::capture(&tree), sequence, errors.clone());
        let shared = Arc::new(Shared {
            tree: Mutex::new(tree),
            errors,
            pacer,
            buffer: Mutex::new(buffer),
            publication: Mutex::default(),
            table_files: RwLock::default(),
            purge_requests: Mutex::default(),
        });
        let (flush_requests, flush_receiver) = mpsc::channel();
        let (compaction_requests, compaction_receiver) = mpsc::sync_channel(1);
        let (sort_requests, sort_receiver) = mpsc::channel();
        let threads = vec![
            spawn_thread("index-sort", &shared, move |shared| {
                while sort_receiver.recv() == Ok(true) {
                    let keys = shared.get_view().active.clone();
                    keys.merge_runs();
                }
            })?,
            spawn_thread("index-flush", &shared, move |shared| {
                shared.run_flushes(&flush_receiver, &compaction_requests);
            })?,
            spawn_thread("index-compact", &shared, move |shared| {
                shared.run_compactions(&compaction_receiver);
            })?,
        ];
        Ok(Self { shared, flush_requests, sort_requests, threads: Mutex::new(threads) })
    }

    /// Waits for the background threads, without a flush. Afterwards nothing changes the
    /// directory, even if snapshots remain, so it can be moved or opened again.
    pub fn close(&self) {
        let _ = self.flush_requests.send(FlushRequest::Close);
        let _ = self.sort_requests.send(false);
        self.shared.pacer.stop();
        for thread in self.threads.lock().drain(..) {
            let _ = thread.join();
        }
        self.shared.free_retired_views();
        // Dropping an obsolete table unlinks its path, which a new index may have reused by then.
        self.shared.buffer.lock().leak_retired_views();
    }

    fn write_batch<'a>(&self, batch: impl Iterator<Item = (&'a [u8], Change<'a>)>) {
        let mut buffer = self.shared.buffer.lock();
        let previous_bytes = buffer.get_dirty_bytes();
        if buffer.write(batch) {
            let _ = self.sort_requests.send(true);
        }
        if (previous_bytes + 1..=buffer.get_dirty_bytes()).contains(&FLUSH_THRESHOLD_BYTES) {
            self.shared.pacer.is_buffer_full.store(true, Ordering::Relaxed);
            let _ = self.flush_requests.send(FlushRequest::Automatic);
        }
    }
}

/// Converts `batch` to changes without a key prefix.
fn iterate_batch(batch: &WriteBatch) -> impl Iterator<Item = (&[u8], Change<'_>)> {
    let rows = batch.iter();
    rows.map(|(key, value)| (&[][..], Change { key, value: value.as_deref(), is_new: false }))
}

impl Drop for LsmIndex {
    fn drop(&mut self) {
        self.close();
    }
}

fn spawn_thread(
    name: &'static str,
    shared: &Arc<Shared>,
    body: impl FnOnce(&Shared) + Send + 'static,
) -> Result<JoinHandle<()>> {
    let shared = shared.clone();
    let run = move || {
        if let Err(message) = catch_panic(|| body(&shared)) {
            let error = StorageError::Fatal(format!("thread {name} panicked: {message}"));
            shared.errors.tasks.fail(error);
        }
    };
    crate::blocking::spawn_thread(name, run)
}

#[async_trait]
impl Index for LsmIndex {
    fn snapshot(&self) -> Arc<dyn IndexRead> {
        self.shared.buffer.lock().take_snapshot()
    }

    fn write(&self, batch: WriteBatch) {
        self.write_batch(iterate_batch(&batch));
    }

    fn write_changes(&self, prefix: &[u8], changes: &Changes, rows: WriteBatch) {
        self.write_batch(changes.iter().map(|change| (prefix, change)).chain(iterate_batch(&rows)));
    }

    async fn flush(&self) -> Result<()> {
        let _urgent = self.shared.pacer.begin_urgent_flush();
        self.flush_in_background().await
    }

    async fn run_pacer(&self, scheduler: &Scheduler) {
        self.shared.pacer.serve_requests(scheduler).await;
    }

    async fn flush_in_background(&self) -> Result<()> {
        let (reply, result) = oneshot::channel();
        let _ = self.flush_requests.send(FlushRequest::Explicit(reply));
        result.await.unwrap_or_else(|_| {
            let directory = self.shared.errors.directory.display();
            Err(StorageError::Fatal(format!("index {directory} is closed")))
        })
    }

    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64> {
        lsm_scrub::scrub_tree(|| self.shared.get_tree(), scheduler).await
    }

    async fn purge(&self) -> Result<()> {
        self.flush().await?;
        let (reply, result) = oneshot::channel();
        self.shared.purge_requests.lock().push(reply);
        // Each flush wakes the compaction thread.
        self.flush().await?;
        let closed = |_| StorageError::Unavailable("the index was closed during a purge".into());
        let paths = result.await.map_err(closed)??;
        lsm_purge::wait_for_deletion(&self.shared.get_tree(), paths).await?;
        let shared = self.shared.clone();
        run_blocking(move || {
            shared.get_view().rows.purge_rows(|| shared.buffer.lock().list_read_points());
            Ok(())
        })
        .await
    }

    fn disk_bytes(&self) -> u64 {
        self.shared.get_view().tables.compute_disk_bytes()
    }
}

impl Shared {
    fn get_view(&self) -> Arc<View> {
        self.buffer.lock().get_view().clone()
    }

    fn get_tree(&self) -> Tree {
        self.tree.lock().clone()
    }

    fn replace_view(&self, change: impl FnOnce(&mut View)) {
        self.buffer.lock().replace_view(change);
    }

    fn capture_tables(&self) -> TableSet {
        let tables = TableSet::capture(&self.get_tree());
        let has_excess_runs = tables.count_runs() > MAX_PACED_RUN_COUNT;
        self.pacer.has_excess_runs.store(has_excess_runs, Ordering::Relaxed);
        tables
    }

    fn free_retired_views(&self) {
        let unused = self.buffer.lock().take_unused_views();
        drop(unused);
    }

    fn evict_rows(&self) {
        let view = self.get_view();
        view.rows.evict_rows(|| self.buffer.lock().list_read_points());
    }

    fn run_flushes(
        &self,
        requests: &mpsc::Receiver<FlushRequest>,
        compaction_requests: &mpsc::SyncSender<()>,
    ) {
        loop {
            let reply = match requests.recv_timeout(MAINTENANCE_INTERVAL) {
                Ok(FlushRequest::Close) | Err(RecvTimeoutError::Disconnected) => return,
                Ok(FlushRequest::Explicit(reply)) => Some(reply),
                Ok(FlushRequest::Automatic) | Err(RecvTimeoutError::Timeout) => None,
            };
            self.free_retired_views();
            self.evict_rows();
            if reply.is_none() && self.buffer.lock().get_dirty_bytes() < FLUSH_THRESHOLD_BYTES {
                continue;
            }
            let result =
                self.check_run_count().and_then(|()| self.write_tables(|| self.flush_rows()));
            let has_failed = !matches!(result, Ok(()) | Err(StorageError::Full(_)));
            if let Some(reply) = reply {
                let _ = reply.send(result);
            }
            if has_failed {
                return;
            }
            let _ = compaction_requests.try_send(());
        }
    }

    fn check_run_count(&self) -> Result<()> {
        let run_count = self.get_view().tables.count_runs();
        if run_count < MAX_RUN_COUNT {
            return Ok(());
        }
        Err(StorageError::Full(format!(
            "tier nvme is full: index {} has {run_count} runs, and waits for their compaction, \
             which needs free space",
            self.errors.directory.display()
        )))
    }

    fn flush_rows(&self) -> lsm_tree::Result<()> {
        // A flush that found no space has left its rows sealed.
        self.flush_sealed_rows()?;
        {
            let mut buffer = self.buffer.lock();
            buffer.seal();
            self.pacer.is_buffer_full.store(false, Ordering::Relaxed);
        }
        self.flush_sealed_rows()
    }

    fn flush_sealed_rows(&self) -> lsm_tree::Result<()> {
        let Some(sealed) = self.buffer.lock().get_sealed_rows() else { return Ok(()) };
        let keys = sealed.view.active.list_runs(|_| true);
        let rows = sealed.view.rows.export_rows(KeyList::merge(keys.iter()), sealed.sequence);
        let mut steps = StepCounter::new(self.pacer.clone());
        let rows = rows.inspect(|row| steps.count_row(row.key.user_key.len() + row.value.len()));
        let (tables, _) = self.get_tree().flush_to_tables(rows.map(Ok))?.unwrap_or_default();
        let _publication = self.publication.lock();
        if !tables.is_empty() {
            self.get_tree().register_tables(&tables, None, None, &[], SeqNo::MAX)?;
        }
        let tables = self.capture_tables();
        self.buffer.lock().finish_flush(tables);
        Ok(())
    }

    fn run_compactions(&self, requests: &mpsc::Receiver<()>) {
        let mut replaced_tables = ReplacedTables::default();
        loop {
            let timeout =
                if replaced_tables.is_empty() { Duration::MAX } else { MAINTENANCE_INTERVAL };
            match requests.recv_timeout(timeout) {
                Ok(()) => {}
                Err(RecvTimeoutError::Timeout) => {
                    replaced_tables.free_unused_tables(&self.pacer);
                    continue;
                }
                Err(RecvTimeoutError::Disconnected) => return,
            }
            loop {
                replaced_tables.free_unused_tables(&self.pacer);
                self.serve_purge_requests();
                match self.write_tables(|| self.compact_once(&mut replaced_tables)) {
                    Ok(true) if requests.try_recv() != Err(mpsc::TryRecvError::Disconnected) => {}
                    Ok(_) | Err(StorageError::Full(_)) => break,
                    Err(_) => return,
                }
            }
        }
    }

    fn serve_purge_requests(&self) {
        let replies = std::mem::take(&mut *self.purge_requests.lock());
        if replies.is_empty() {
            return;
        }
        let result = self.write_tables(|| lsm_purge::rewrite_tables(&self.get_tree()));
        let _publication = self.publication.lock();
        let tables = Arc::new(self.capture_tables());
        self.replace_view(|view| view.tables = tables);
        replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
    }

    /// Runs at most one compaction, and returns whether the version has changed.
    fn compact_once(&self, replaced_tables: &mut ReplacedTables) -> lsm_tree::Result<bool> {
        let previous_version = self.get_tree().current_version();
        let strategy = Leveled::default()
            .with_table_target_size(TABLE_BYTES)
            .with_l0_threshold(FLUSHED_TABLE_COUNT);
        self.get_tree().compact(Arc::new(strategy), SeqNo::MAX)?;
        let _publication = self.publication.lock();
        if self.get_tree().current_version().id() == previous_version.id() {
            return Ok(false);
        }
        replaced_tables.add_tables(previous_version.iter_tables(), &self.get_tree());
        let tables = Arc::new(self.capture_tables());
        self.replace_view(|view| view.tables = tables);
        Ok(true)
    }

    /// Runs `operation`, and deletes its partial output if the device is full.
    fn write_tables<T>(&self, operation: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T> {
        let key_bytes = self.get_view().tables.compute_index_bytes_per_block();
        adapt_block_size(&mut self.tree.lock(), key_bytes);
        let result = {
            let _shared = self.table_files.read();
            operation().map_err(|error| self.errors.report(error))
        };
        if let Err(error @ StorageError::Full(_)) = &result {
            tracing::warn!(%error, "cannot write index tables");
            let _exclusive = self.table_files.write();
            if let Err(error) = delete_unreferenced_tables(&self.get_tree()) {
                tracing::warn!(%error, "cannot delete partial index tables");
            }
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// SERVER-22.
    #[tokio::test]
    async fn tables_keep_few_bytes_of_long_keys_in_memory() {
        let directory = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
        let (row_count, format_key) = (4000, |number: u64| format!("{number:03000}"));
        for numbers in [0..10, 10..row_count] {
            index.write(numbers.map(|n| (format_key(n).into(), Some("value".into()))).collect());
            index.purge().await.unwrap();
        }
        let version = index.shared.get_tree().current_version();
        let sizes = version.iter_tables().map(|table| table.pinned_block_index_size() as u64);
        let pinned_bytes: u64 = sizes.sum();
        assert!(pinned_bytes < 100 * row_count, "pinned_bytes={pinned_bytes}");
        let rows = index.snapshot();
        assert_eq!(rows.get(format_key(77).as_bytes()).unwrap().unwrap(), "value");
    }

    #[tokio::test]
    async fn purge_frees_deleted_keys_and_overwritten_values_in_memory() {
        let directory = tempfile::tempdir().unwrap();
        let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
        index.write(vec![("secret".into(), Some("a".into())), ("b".into(), Some("secret".into()))]);
        index.flush().await.unwrap();
        let snapshot = index.snapshot();
        index.write(vec![("secret".into(), None), ("b".into(), Some("kept".into()))]);
        drop(snapshot);
        index.flush().await.unwrap();
        let rows = index.shared.get_view().rows.clone();
        assert!(rows.contains_bytes(b"secret"));
        index.purge().await.unwrap();
        assert!(!rows.contains_bytes(b"secret"));
        assert_eq!(index.snapshot().get(b"secret").unwrap(), None);
        assert_eq!(index.snapshot().get(b"b").unwrap().unwrap(), "kept");
    }
}
