//! The log of a simulated machine: the real [`DiskLog`] on a [`MemoryDisk`].
//!
//! After a power loss, the result of the real recovery is checked against a [`MemoryLog`].

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use parking_lot::Mutex;
use tiermem_proto::fault::record_violation;

use super::memory::MemoryLog;
use super::{Batch, DiskLog, Format5Log, LogOptions, LogPosition, LogStore, StoredLogs};
use crate::disk::MemoryDisk;
use crate::scheduler::Scheduler;
use crate::{Result, StorageError};

/// A [`LogStore`] with power losses and injected faults.
pub struct SimulatedLog {
    pub(super) log: DiskLog,
    disk: Arc<MemoryDisk>,
    model: Mutex<MemoryLog>,
    is_damaged: AtomicBool,
}

impl SimulatedLog {
    /// Creates an empty log with files of `file_bytes`.
    pub fn new(seed: u64, file_bytes: u64) -> Self {
        Self::open(MemoryDisk::new(seed), None, LogOptions { file_bytes, nonce: seed })
            .expect("an empty disk has no damage")
    }

    /// Runs the recovery, in no simulated time.
    pub(super) fn open(
        disk: MemoryDisk,
        format_5_logs: Option<StoredLogs>,
        options: LogOptions,
    ) -> Result<Self> {
        let disk = Arc::new(disk);
        let format_5_log = MemoryFormat5Log(format_5_logs.into());
        disk.set_latency(Duration::ZERO..=Duration::ZERO);
        let mut recovery = pin!(DiskLog::open(disk.clone(), &format_5_log, options));
        let log = loop {
            if let Some(result) = recovery.as_mut().now_or_never() {
                break result?;
            }
        };
        disk.set_latency(MemoryDisk::DEFAULT_LATENCY);
        let model = Mutex::new(MemoryLog::new(log.load()?));
        Ok(Self { log, disk, model, is_damaged: AtomicBool::new(false) })
    }

    /// Returns an independent log with what a power loss would leave. If that breaks the contract of
    /// [`LogStore`], it records a violation, which fails the simulation.
    pub fn copy_durable_state(&self, seed: u64) -> Self {
        let options = LogOptions { file_bytes: self.log.file_bytes, nonce: seed };
        let copy = Self::open(self.disk.copy_durable_state(seed), None, options);
        let copy = copy.unwrap_or_else(|error| {
            record_violation(&format!("the real log has failed: {error}"));
            Self::new(seed, options.file_bytes)
        });
        let recovered = copy.log.state.lock().live.to_logs();
        if let Err(details) = self.lock_model().check_recovery(&recovered) {
            record_violation(&format!(
                "the real log has recovered no prefix of its batches: {details}"
            ));
        }
        copy
    }

    /// Whether a power loss now could lose batches.
    pub fn has_unsynced_batches(&self) -> bool {
        self.lock_model().has_unsynced_batches()
    }

    /// The device, for the injection of faults.
    pub fn get_disk(&self) -> &MemoryDisk {
        &self.disk
    }

    /// Makes every later scrub fail with `Corrupt`.
    pub fn inject_damage(&self) {
        self.is_damaged.store(true, Ordering::Relaxed);
    }

    fn lock_model(&self) -> parking_lot::MutexGuard<'_, MemoryLog> {
        let mut model = self.model.lock();
        model.confirm_position(self.log.get_durable_position());
        model
    }
}

#[async_trait]
impl LogStore for SimulatedLog {
    fn load(&self) -> Result<StoredLogs> {
        self.log.load()
    }

    fn append(&self, batch: Batch) -> LogPosition {
        let position = self.log.append(batch.clone());
        self.model.lock().append_batch(position, batch);
        position
    }

    async fn sync(&self, position: LogPosition) -> Result<()> {
        self.log.sync(position).await?;
        self.model.lock().confirm_position(position);
        Ok(())
    }

    fn get_durable_position(&self) -> LogPosition {
        self.log.get_durable_position()
    }

    async fn run_maintenance(&self, scheduler: &Scheduler) -> Result<()> {
        self.log.run_maintenance(scheduler).await
    }

    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64> {
        if self.is_damaged.load(Ordering::Relaxed) {
            return Err(StorageError::Corrupt("the log has injected damage".into()));
        }
        self.log.scrub(scheduler).await.inspect_err(|error| {
            record_violation(&format!("the real log has failed its scrub: {error}"));
        })
    }

    async fn purge(&self, scheduler: &Scheduler) -> Result<()> {
        self.log.purge(scheduler).await
    }

    fn disk_bytes(&self) -> u64 {
        self.log.disk_bytes()
    }
}

/// Replaces raft-engine, which needs real files and threads. It is `None` if no file exists.
pub(super) struct MemoryFormat5Log(pub Mutex<Option<StoredLogs>>);

#[async_trait]
impl Format5Log for MemoryFormat5Log {
    async fn has_files(&self) -> Result<bool> {
        Ok(self.0.lock().is_some())
    }

    async fn read_logs(&self) -> Result<StoredLogs> {
        Ok(self.0.lock().clone().expect("the files exist"))
    }

    async fn delete_files(&self) -> Result<()> {
        *self.0.lock() = None;
        Ok(())
    }
}
