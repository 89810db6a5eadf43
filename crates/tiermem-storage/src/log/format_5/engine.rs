//! The threads of the engine. One thread writes, and another purges files, so a purge delays only a write
//! that replaces entries or deletes a group.
//! After any error other than `Full`, every later write fails with that error.
//! If a purge lacks space, or the engine panics for lack of file descriptors, the call fails with
//! `Full`, and the next one recovers the files as after a crash of the process.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tiermem_proto::ShardId;
use tokio::sync::oneshot;

use super::files::Engine;
use super::scrub::{FileLengths, is_in_use, verify_file};
use super::store::{EngineWriter, catch_read_panic, classify_error, open_engine, read_logs};
use super::{LogWrite, StoredLog};
use crate::blocking::run_blocking;
use crate::disk::SpaceReserve;
use crate::failure::{catch_recoverable_panic, is_descriptor_shortage, parse_os_error};
use crate::scheduler::Scheduler;
use crate::{Result, StorageError};

/// The size of one log file. Eight files start a purge, after which files are reused.
const FILE_BYTES: u64 = 16 << 20;
/// The engine copies live entries that outlast nine purges, so nine periods must exceed the time
/// between two truncations of a group.
const PURGE_INTERVAL: Duration = Duration::from_secs(3);

/// The size of the [`SpaceReserve`], in log files. Five leaders send at most 20 MiB of inline
/// payloads a second.
const RESERVE_FILE_COUNT: u64 = 2;
/// The reserve is allocated this long after the start, when the recovery of the node has its space.
const RESERVE_DELAY: Duration = Duration::from_secs(1);

/// An open log on raft-engine.
pub struct EngineLog(Arc<Supervisor>);

/// Opens, reopens and closes the engine.
struct Supervisor {
    directory: String,
    file_bytes: u64,
    purge_interval: Duration,
    /// While no engine is open, all calls fail with the error: `Full` until it is reopened, and
    /// `Fatal` after [`EngineLog::close`].
    running: RwLock<Result<Running>>,
    /// Held while `running` is replaced, which may block.
    replacement_lock: Mutex<()>,
}

struct Running {
    health: Arc<Health>,
    file_lengths: Arc<FileLengths>,
    engine: Arc<Engine>,
    purge_lock: Arc<Mutex<()>>,
    requests: mpsc::Sender<Request>,
    /// Dropping it stops the purge thread.
    purge_guard: mpsc::Sender<()>,
    threads: [JoinHandle<()>; 2],
}

struct Request {
    operation: Operation,
    reply: oneshot::Sender<Result<()>>,
}

enum Operation {
    Write { batch: Vec<(ShardId, LogWrite)>, sync: bool },
    Purge,
}

struct Health {
    directory: String,
    failure: OnceLock<StorageError>,
}

impl Health {
    fn run_read<T>(&self, operation: impl FnOnce() -> raft_engine::Result<T>) -> Result<T> {
        catch_read_panic(operation).map_err(|error| classify_error(&self.directory, error))
    }

    /// Runs a purge. A failed one may have forgotten the deletions of groups, and the next purge
    /// would delete the files that record them. So the engine is not used again.
    fn run_purge(&self, operation: impl FnOnce() -> raft_engine::Result<()>) -> Result<()> {
        self.run_write(operation).map_err(|error| self.failure.get_or_init(|| error).clone())
    }

    /// Runs a write unless an earlier one has failed. The engine panics on a failed fsync.
    fn run_write(&self, operation: impl FnOnce() -> raft_engine::Result<()>) -> Result<()> {
        if let Some(error) = self.failure.get() {
            return Err(error.clone());
        }
        let result = catch_recoverable_panic(operation);
        let has_panicked = result.is_err();
        result
            .unwrap_or_else(|message| match parse_shortage_panic(&message) {
                Some(error) => Err(error.into()),
                None => Err(raft_engine::Error::Other(message.into())),
            })
            .map_err(|error| match classify_error(&self.directory, error) {
                error @ StorageError::Full(_) if !has_panicked => error,
                error => self.failure.get_or_init(|| error).clone(),
            })
    }
}

/// Returns the error that the engine has unwrapped, if it is a lack of descriptors or a lack of space
/// for a write. A failed fsync is neither: its panic has no error type of the engine.
fn parse_shortage_panic(message: &str) -> Option<std::io::Error> {
    let has_any = |texts: [&str; 2]| texts.iter().any(|text| message.contains(text));
    if message.contains("value: TryAgain(")
        || (message.contains("value: Io(") && has_any(["kind: StorageFull", "kind: QuotaExceeded"]))
    {
        return Some(std::io::ErrorKind::StorageFull.into());
    }
    parse_os_error(message).filter(is_descriptor_shortage)
}

impl EngineLog {
    /// Opens or creates the log in `directory`.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(directory.as_ref(), FILE_BYTES, PURGE_INTERVAL)
    }

    pub(crate) fn open_with(
        directory: &Path,
        file_bytes: u64,
        purge_interval: Duration,
    ) -> Result<Self> {
        let directory = directory.to_str().ok_or_else(|| {
            StorageError::Fatal(format!("log directory {directory:?} is not valid UTF-8"))
        })?;
        Ok(Self(Arc::new(Supervisor {
            running: RwLock::new(Ok(Running::open(directory, file_bytes, purge_interval)?)),
            directory: directory.to_owned(),
            file_bytes,
            purge_interval,
            replacement_lock: Mutex::default(),
        })))
    }

    /// Completes the queued writes and releases the directory. Later calls fail.
    pub fn close(&self) {
        let _guard = self.0.replacement_lock.lock();
        self.0.close_engine(self.create_closed_error());
    }

    fn access<T>(&self, operation: impl FnOnce(&Running) -> Result<T>) -> Result<T> {
        self.0.running.read().as_ref().map_err(Clone::clone).and_then(operation)
    }

    async fn call_writer(&self, operation: Operation) -> Result<()> {
        if self.0.get_transient_failure().is_some() {
            let supervisor = self.0.clone();
            run_blocking(move || supervisor.reopen_engine()).await?;
        }
        let (reply, result) = oneshot::channel();
        self.access(|running| {
            let request = Request { operation, reply };
            running.requests.send(request).map_err(|_| self.create_closed_error())
        })?;
        result.await.unwrap_or_else(|_| Err(self.create_closed_error()))
    }

    fn create_closed_error(&self) -> StorageError {
        StorageError::Fatal(format!("Raft log {} is closed", self.0.directory))
    }
}

impl Supervisor {
    /// The error because of which the engine must be reopened, if it must.
    fn get_transient_failure(&self) -> Option<StorageError> {
        let running = self.running.read();
        let failure = running.as_ref().map_or_else(Some, |running| running.health.failure.get());
        failure.filter(|error| matches!(error, StorageError::Full(_))).cloned()
    }

    fn reopen_engine(&self) -> Result<()> {
        let _guard = self.replacement_lock.lock();
        if let Some(failure) = self.get_transient_failure() {
            self.close_engine(failure);
            let running = Running::open(&self.directory, self.file_bytes, self.purge_interval);
            *self.running.write() = running;
        }
        Ok(())
    }

    /// Makes later calls fail with `error`.
    fn close_engine(&self, error: StorageError) {
        let Ok(running) = std::mem::replace(&mut *self.running.write(), Err(error)) else { return };
        drop((running.requests, running.purge_guard));
        for thread in running.threads {
            let _ = thread.join();
        }
        // The engine syncs its files when it is dropped, and panics if that fails.
        if let Err(message) = catch_recoverable_panic(|| drop(running.engine)) {
            tracing::error!(message, "cannot close the Raft log");
        }
    }
}

impl Running {
    fn open(directory: &str, file_bytes: u64, purge_interval: Duration) -> Result<Self> {
        // After an error the engine is dropped, which syncs its files and may panic.
        catch_recoverable_panic(|| Self::start(directory, file_bytes, purge_interval)).map_err(
            |message| classify_error(directory, raft_engine::Error::Other(message.into())),
        )?
    }

    fn start(directory: &str, file_bytes: u64, purge_interval: Duration) -> Result<Self> {
        let health = Arc::new(Health { directory: directory.to_owned(), failure: OnceLock::new() });
        let (file_lengths, reserve) = (Arc::default(), Arc::<SpaceReserve>::default());
        let engine = Arc::new(
            health.run_read(|| open_engine(directory, file_bytes, &file_lengths, &reserve))?,
        );
        let mut writer = health.run_read(|| EngineWriter::open(engine.clone()))?;
        // A process crash can leave batches only in the page cache, and the node will rely on
        // them. On a full device the engine syncs them too, as it tries its next file.
        match health.run_write(|| writer.write(Vec::new(), true)) {
            Ok(()) | Err(StorageError::Full(_)) => {}
            Err(error) => return Err(error),
        }

        let purge_lock = writer.purge_lock.clone();
        let (requests, receiver) = mpsc::channel::<Request>();
        let writer_thread = spawn_thread("log-write", &health, move |health| {
            for Request { operation, reply } in receiver {
                let _ = reply.send(match operation {
                    Operation::Write { batch, sync } => {
                        health.run_write(|| writer.write(batch, sync))
                    }
                    // A rewrite makes truncations durable, so the rest of their batches must be too.
                    Operation::Purge => {
                        health.run_write(|| writer.write(Vec::new(), true)).and_then(|()| {
                            let _guard = writer.purge_lock.lock();
                            health.run_purge(|| writer.purge())
                        })
                    }
                });
            }
        })?;
        let (purge_guard, closed) = mpsc::channel();
        let (purged_engine, thread_purge_lock) = (engine.clone(), purge_lock.clone());
        let purge_thread = spawn_thread("log-purge", &health, move |health| {
            let mut delay = purge_interval.min(RESERVE_DELAY);
            while closed.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                delay = purge_interval;
                let reserve_bytes = RESERVE_FILE_COUNT * file_bytes;
                if let Err(error) = reserve.allocate_space(&health.directory, reserve_bytes) {
                    tracing::debug!(%error, "cannot reserve space for the Raft log");
                }
                let _guard = thread_purge_lock.lock();
                if let Err(error) =
                    health.run_purge(|| purged_engine.purge_expired_files().map(drop))
                {
                    tracing::warn!(%error, "cannot purge the Raft log");
                }
            }
        })?;
        let threads = [writer_thread, purge_thread];
        Ok(Self { health, file_lengths, engine, purge_lock, requests, purge_guard, threads })
    }
}

impl Drop for EngineLog {
    fn drop(&mut self) {
        self.close();
    }
}

fn spawn_thread(
    name: &str,
    health: &Arc<Health>,
    body: impl FnOnce(&Health) + Send + 'static,
) -> Result<JoinHandle<()>> {
    let health = health.clone();
    crate::blocking::spawn_thread(name, move || body(&health))
}

impl EngineLog {
    /// Reads the logs of all groups.
    pub fn load(&self) -> Result<BTreeMap<ShardId, StoredLog>> {
        self.access(|running| {
            // A purge could delete a file between the lookup of an entry and its read.
            let _guard = running.purge_lock.lock();
            running.health.run_read(|| read_logs(&running.engine))
        })
    }

    /// Applies `batch` atomically. After `Full`, nothing was written.
    pub async fn write(&self, batch: &[(ShardId, LogWrite)], sync: bool) -> Result<()> {
        self.call_writer(Operation::Write { batch: batch.to_vec(), sync }).await
    }

    /// See [`crate::log::LogStore::scrub`].
    pub async fn scrub(&self, scheduler: &Scheduler) -> Result<u64> {
        let mut total_bytes = 0;
        for file @ (id, length) in self.access(|running| Ok(running.file_lengths.list_files()))? {
            let result = verify_file(Path::new(&self.0.directory), file, scheduler).await;
            if self.access(|running| Ok(is_in_use(&running.engine, id)))? {
                result?;
                total_bytes += length;
            }
        }
        Ok(total_bytes)
    }

    /// See [`crate::log::LogStore::purge`].
    pub async fn purge(&self) -> Result<()> {
        self.call_writer(Operation::Purge).await
    }

    pub(super) fn disk_bytes(&self) -> u64 {
        let files = super::list_files(Path::new(&self.0.directory)).into_iter().flatten();
        files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
    }
}
