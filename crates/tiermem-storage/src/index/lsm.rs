//! The index on disk. Invariants:
//! - All rows of a batch share one sequence number, which is published after the last row.
//! - A memtable is sealed only between batches, and memtables are flushed in order, so the tables
//!   always hold a prefix of the batches.
//! - Each snapshot pins its own memtables and tables, so a flush or compaction keeps only the
//!   newest version of each key.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use async_trait::async_trait;
use lsm_tree::compaction::Leveled;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::{AbstractTree, SeqNo, Tree};
use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use super::lsm_files::{ErrorReporter, delete_unreferenced_tables, open_tree};
use super::view::{Snapshot, TableSet, View};
use super::{Index, IndexRead, WriteBatch, lsm_purge, lsm_scrub};
use crate::failure::catch_panic;
use crate::scheduler::Scheduler;
use crate::{Result, StorageError, Tasks};

/// The memtable size that starts a flush. Larger memtables write less, but insert more slowly.
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The period at which retired views are freed and a flush that found no space is retried.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// An [`Index`] on lsm-tree, with one flush thread and one compaction thread.
pub struct LsmIndex {
    shared: Arc<Shared>,
    flush_requests: mpsc::Sender<FlushRequest>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

enum FlushRequest {
    /// The active memtable has reached `MEMTABLE_BYTES`.
    Automatic,
    Explicit(oneshot::Sender<Result<()>>),
    Close,
}

struct Shared {
    tree: Tree,
    errors: Arc<ErrorReporter>,
    /// Held to write a batch or to replace the view; never across I/O.
    writer: Mutex<()>,
    latest: RwLock<Arc<Snapshot>>,
    /// Held from the registration of flushed tables, or the capture of compacted ones, until they
    /// are published, so that views are published in order.
    publication: Mutex<()>,
    /// Shared while table files are written; exclusive while unreferenced ones are deleted.
    table_files: RwLock<()>,
    /// Replaced views. The flush thread frees them, so that no reader frees a memtable.
    retired_views: Mutex<Vec<Arc<View>>>,
    /// Callers that wait for a rewrite of all tables, and receive the files that it has replaced.
    purge_requests: Mutex<Vec<oneshot::Sender<Result<BTreeSet<PathBuf>>>>>,
}

impl LsmIndex {
    /// Opens or creates the index in `directory`. A later checksum or device failure stops `tasks`.
    pub fn open(directory: impl AsRef<Path>, tasks: &Tasks) -> Result<Self> {
        let directory = directory.as_ref();
        let tree = open_tree(directory)?;
        let errors = Arc::new(ErrorReporter { directory: directory.into(), tasks: tasks.clone() });
        let view = Arc::new(View {
            active: Arc::default(),
            sealed: None,
            tables: Arc::new(TableSet::capture(&tree)),
            errors: errors.clone(),
        });
        let sequence = tree.get_highest_persisted_seqno().unwrap_or(0) + 1;
        let shared = Arc::new(Shared {
            tree,
            errors,
            writer: Mutex::default(),
            latest: RwLock::new(Arc::new(Snapshot { view, sequence })),
            publication: Mutex::default(),
            table_files: RwLock::default(),
            retired_views: Mutex::default(),
            purge_requests: Mutex::default(),
        });
        let (flush_requests, flush_receiver) = mpsc::channel();
        let (compaction_requests, compaction_receiver) = mpsc::sync_channel(1);
        let threads = vec![
            spawn_thread("index-flush", &shared, move |shared| {
                shared.run_flushes(&flush_receiver, &compaction_requests);
            })?,
            spawn_thread("index-compact", &shared, move |shared| {
                shared.run_compactions(&compaction_receiver);
            })?,
        ];
        Ok(Self { shared, flush_requests, threads: Mutex::new(threads) })
    }

    /// Waits for the background threads, without a flush. Afterwards nothing changes the
    /// directory, even if snapshots remain, so it can be moved or opened again.
    pub fn close(&self) {
        let _ = self.flush_requests.send(FlushRequest::Close);
        for thread in self.threads.lock().drain(..) {
            let _ = thread.join();
        }
        self.shared.free_retired_views();
        // Dropping an obsolete table unlinks its path, which a new index may have reused by then.
        self.shared.retired_views.lock().drain(..).for_each(std::mem::forget);
    }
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
    crate::failure::spawn_thread(name, run)
}

#[async_trait]
impl Index for LsmIndex {
    fn snapshot(&self) -> Arc<dyn IndexRead> {
        self.shared.latest.read().clone()
    }

    fn write(&self, batch: WriteBatch) {
        let _writer = self.shared.writer.lock();
        let (view, sequence) = {
            let latest = self.shared.latest.read();
            (latest.view.clone(), latest.sequence)
        };
        let previous_bytes = view.active.memtable.size();
        view.active.insert(batch, sequence);
        if previous_bytes < MEMTABLE_BYTES && view.active.memtable.size() >= MEMTABLE_BYTES {
            let _ = self.flush_requests.send(FlushRequest::Automatic);
        }
        *self.shared.latest.write() = Arc::new(Snapshot { view, sequence: sequence + 1 });
    }

    async fn flush(&self) -> Result<()> {
        let (reply, result) = oneshot::channel();
        let _ = self.flush_requests.send(FlushRequest::Explicit(reply));
        result.await.unwrap_or_else(|_| {
            let directory = self.shared.errors.directory.display();
            Err(StorageError::Fatal(format!("index {directory} is closed")))
        })
    }

    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64> {
        lsm_scrub::scrub_tree(&self.shared.tree, scheduler).await
    }

    async fn purge(&self) -> Result<()> {
        self.flush().await?;
        let (reply, result) = oneshot::channel();
        self.shared.purge_requests.lock().push(reply);
        // Each flush wakes the compaction thread.
        self.flush().await?;
        let closed = |_| StorageError::Unavailable("the index was closed during a purge".into());
        lsm_purge::wait_for_deletion(&self.shared.tree, result.await.map_err(closed)??).await
    }

    fn disk_bytes(&self) -> u64 {
        self.shared.get_view().tables.compute_disk_bytes()
    }
}

impl Shared {
    fn get_view(&self) -> Arc<View> {
        self.latest.read().view.clone()
    }

    fn replace_view(&self, change: impl FnOnce(&mut View)) {
        let _writer = self.writer.lock();
        let mut latest = self.latest.write();
        let mut view = View::clone(&latest.view);
        change(&mut view);
        self.retired_views.lock().push(latest.view.clone());
        *latest = Arc::new(Snapshot { view: Arc::new(view), sequence: latest.sequence });
    }

    fn free_retired_views(&self) {
        let is_unused = |view: &mut Arc<View>| Arc::strong_count(view) == 1;
        let unused: Vec<_> = self.retired_views.lock().extract_if(.., is_unused).collect();
        drop(unused);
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
            if reply.is_none() && self.get_view().active.memtable.size() < MEMTABLE_BYTES {
                continue;
            }
            let result = self.write_tables(|| self.flush_memtables());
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

    fn flush_memtables(&self) -> lsm_tree::Result<()> {
        // A flush that found no space has left its memtable sealed.
        self.flush_sealed_memtable()?;
        if !self.get_view().active.memtable.is_empty() {
            self.replace_view(|view| {
                view.sealed = Some(std::mem::take(&mut view.active));
            });
        }
        self.flush_sealed_memtable()
    }

    fn flush_sealed_memtable(&self) -> lsm_tree::Result<()> {
        let Some(sealed) = self.get_view().sealed.clone() else { return Ok(()) };
        let newest_versions = MvccStream::new(sealed.memtable.iter().map(Ok));
        let (tables, _) = self.tree.flush_to_tables(newest_versions)?.unwrap_or_default();
        let _publication = self.publication.lock();
        self.tree.register_tables(&tables, None, None, &[], SeqNo::MAX)?;
        let tables = Arc::new(TableSet::capture(&self.tree));
        self.replace_view(|view| (view.sealed, view.tables) = (None, tables));
        Ok(())
    }

    fn run_compactions(&self, requests: &mpsc::Receiver<()>) {
        while requests.recv().is_ok() {
            loop {
                self.serve_purge_requests();
                match self.write_tables(|| self.compact_once()) {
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
        let result = self.write_tables(|| lsm_purge::rewrite_tables(&self.tree));
        let _publication = self.publication.lock();
        let tables = Arc::new(TableSet::capture(&self.tree));
        self.replace_view(|view| view.tables = tables);
        replies.into_iter().for_each(|reply| drop(reply.send(result.clone())));
    }

    /// Runs at most one compaction, and returns whether the version has changed.
    fn compact_once(&self) -> lsm_tree::Result<bool> {
        let previous_version = self.tree.current_version().id();
        self.tree.compact(Arc::new(Leveled::default()), SeqNo::MAX)?;
        let _publication = self.publication.lock();
        if self.tree.current_version().id() == previous_version {
            return Ok(false);
        }
        let tables = Arc::new(TableSet::capture(&self.tree));
        self.replace_view(|view| view.tables = tables);
        Ok(true)
    }

    /// Runs `operation`, and deletes its partial output if the device is full.
    fn write_tables<T>(&self, operation: impl FnOnce() -> lsm_tree::Result<T>) -> Result<T> {
        let result = {
            let _shared = self.table_files.read();
            operation().map_err(|error| self.errors.report(error))
        };
        if let Err(error @ StorageError::Full(_)) = &result {
            tracing::warn!(%error, "cannot write index tables");
            let _exclusive = self.table_files.write();
            if let Err(error) = delete_unreferenced_tables(&self.tree) {
                tracing::warn!(%error, "cannot delete partial index tables");
            }
        }
        result
    }
}
