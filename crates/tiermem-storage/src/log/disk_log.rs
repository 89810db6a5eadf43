//! The foreground path of the log: group commit, with several writes in flight.
//!
//! The log owns the future of each write, and every caller that waits for it polls it. So a write
//! completes even if the caller that has started it is cancelled.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, select_all};
use parking_lot::Mutex;
use tiermem_proto::fault::{Bug, is_planted};
use tokio::sync::Notify;

use super::recovery::recover_state;
use super::state::{FrameWrite, LogState};
use super::{Batch, Format5Log, LogPosition, LogStore, StoredLogs};
use crate::disk::{Disk, Durability, FileName};
use crate::scheduler::Scheduler;
use crate::{Result, StorageError};

/// While this many writes are in flight, further batches wait and share one frame.
pub(super) const MAX_WRITES_IN_FLIGHT: usize = 2;

/// The settings of a [`DiskLog`].
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// The size of one file, in whole blocks.
    pub file_bytes: u64,
    /// Random, and different for each start.
    pub nonce: u64,
}

impl LogOptions {
    /// The settings of a server.
    pub fn new(nonce: u64) -> Self {
        Self { file_bytes: 4 << 20, nonce }
    }
}

/// The [`LogStore`] on a [`Disk`].
pub struct DiskLog {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) file_bytes: u64,
    /// It is locked before `state`.
    writes: Mutex<VecDeque<RunningWrite>>,
    pub(super) state: Mutex<LogState>,
    /// The error of an invalid batch. It is set and read while `state` is locked.
    failure: std::sync::OnceLock<StorageError>,
    /// Held during a rewrite. It is locked before `directory_lock`.
    pub(super) rewrite_lock: tokio::sync::Mutex<()>,
    /// Held while a file is created, renamed or deleted.
    pub(super) directory_lock: tokio::sync::Mutex<()>,
    pub(super) marker_lock: tokio::sync::Mutex<()>,
    /// A file has become active or obsolete.
    pub(super) file_change: Notify,
    /// A frame with records has become durable.
    pub(super) durable_records: Notify,
}

/// A write whose frame is not durable yet. One that has failed stays here, and blocks all later ones.
struct RunningWrite {
    frame: Arc<FrameWrite>,
    completion: Completion,
}

type Completion = Shared<BoxFuture<'static, Result<()>>>;

impl RunningWrite {
    /// If the sync of a new file length fails, Linux reports that to only one of the concurrent syncs,
    /// which must be that of the earliest frame.
    fn is_exclusive(&self) -> bool {
        self.frame.file_write.extends_file
    }
}

impl DiskLog {
    /// Recovers the log on `disk`. If that has none, it creates one, with the content of `format_5_log`.
    pub(super) async fn open(
        disk: Arc<dyn Disk>,
        format_5_log: &dyn Format5Log,
        options: LogOptions,
    ) -> Result<Self> {
        let state = recover_state(&*disk, format_5_log, options.nonce).await?;
        let log = Self {
            disk,
            file_bytes: options.file_bytes,
            writes: Mutex::default(),
            state: Mutex::new(state),
            failure: Default::default(),
            rewrite_lock: Default::default(),
            directory_lock: Default::default(),
            marker_lock: Default::default(),
            file_change: Notify::new(),
            durable_records: Notify::new(),
        };
        log.convert_format(format_5_log).await?;
        Ok(log)
    }

    /// Syncs all appended batches with a new frame, which releases the files without live records.
    pub(super) async fn sync_all(&self) -> Result<()> {
        self.sync(self.append(Vec::new())).await
    }

    /// Collects the completed writes, and starts the next one if `position` needs it. Returns the writes to
    /// wait for, which are none once `position` is durable.
    fn advance_writes(&self, position: LogPosition, may_retry: bool) -> Result<Vec<Completion>> {
        let (mut writes, mut state) = (self.writes.lock(), self.state.lock());
        while let Some(RunningWrite { frame, .. }) =
            writes.pop_front_if(|write| write.completion.peek() == Some(&Ok(())))
        {
            let is_new_file = frame.file_write.offset == 0;
            if is_new_file || frame.header.first_file_number > state.durable.first_file_number {
                self.file_change.notify_waiters();
            }
            if frame.has_records {
                self.durable_records.notify_one();
            }
            state.complete_frame(&frame);
        }
        if position.0 <= state.durable.number {
            return Ok(Vec::new());
        }
        for write in &mut *writes {
            match write.completion.peek() {
                Some(Err(StorageError::Full(_))) if may_retry => {
                    *write = self.start_write(write.frame.clone());
                }
                Some(Err(error)) => return Err(error.clone()),
                _ => {}
            }
        }
        if let Some(error) = self.failure.get() {
            return Err(error.clone());
        }
        if position.0 > state.sealed_number
            && writes.len() < MAX_WRITES_IN_FLIGHT
            && !writes.iter().any(RunningWrite::is_exclusive)
        {
            writes.push_back(self.start_write(Arc::new(state.seal_frame(self.file_bytes))));
        }
        // Another thread may just have completed the first write. It is then collected at once.
        let awaited = writes.iter().enumerate();
        let awaited =
            awaited.filter(|(index, write)| *index == 0 || write.completion.peek().is_none());
        Ok(awaited.map(|(_, write)| write.completion.clone()).collect())
    }

    /// The first poll of the result submits the write.
    fn start_write(&self, frame: Arc<FrameWrite>) -> RunningWrite {
        let completion = write_frame(self.disk.clone(), frame.clone());
        RunningWrite { frame, completion: completion.boxed().shared() }
    }
}

/// It can be repeated after `Full`.
async fn write_frame(disk: Arc<dyn Disk>, frame: Arc<FrameWrite>) -> Result<()> {
    let write = &frame.file_write;
    let (name, buffers) = (FileName::Log(write.file_number), write.buffers.to_vec());
    let result = if is_planted(Bug::SkippedLogSync) {
        disk.write(name, write.offset, buffers, Durability::Deferred).await
    } else if write.extends_file {
        disk.write(name, write.offset, buffers, Durability::Synced).await
    } else {
        disk.overwrite(name, write.offset, buffers).await
    };
    result.map_err(|error| match error {
        StorageError::Full(cause) => StorageError::Full(format!(
            "tier nvme is full: the device of Raft log {name} has no space: {cause}"
        )),
        error => classify_write_error(error),
    })
}

/// Callers repeat an operation after `Full`, and a lack of descriptors or memory is as transient.
pub(super) fn classify_write_error(error: StorageError) -> StorageError {
    match error {
        StorageError::Unavailable(cause) => StorageError::Full(cause),
        StorageError::NotFound(cause) => {
            StorageError::Corrupt(format!("Raft log is corrupt: {cause}"))
        }
        error => error,
    }
}

#[async_trait]
impl LogStore for DiskLog {
    fn load(&self) -> Result<StoredLogs> {
        Ok(self.state.lock().live.to_logs())
    }

    fn append(&self, batch: Batch) -> LogPosition {
        let mut state = self.state.lock();
        if let Err(error) = state.append_batch(batch) {
            self.failure.get_or_init(|| error);
        }
        let position = LogPosition(state.sealed_number + 1);
        let _discarded_entries = std::mem::take(&mut state.live.discarded_entries);
        drop(state);
        position
    }

    async fn sync(&self, position: LogPosition) -> Result<()> {
        let mut completions = self.advance_writes(position, true)?;
        while !completions.is_empty() {
            select_all(completions).await.0?;
            completions = self.advance_writes(position, false)?;
        }
        Ok(())
    }

    fn get_durable_position(&self) -> LogPosition {
        LogPosition(self.state.lock().durable.number)
    }

    async fn run_maintenance(&self, scheduler: &Scheduler) -> Result<()> {
        tokio::try_join!(
            self.run_file_pool(scheduler),
            self.run_rewrites(scheduler),
            self.run_marker_updates(),
            self.run_space_reserve(),
        )
        .map(drop)
    }

    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64> {
        self.verify_files(scheduler).await
    }

    async fn purge(&self, scheduler: &Scheduler) -> Result<()> {
        self.purge_files(scheduler).await.map_err(classify_write_error)
    }

    fn disk_bytes(&self) -> u64 {
        let state = self.state.lock();
        let files = state.files.iter().chain(&state.prepared_files);
        files.map(|file| file.length).sum()
    }
}
