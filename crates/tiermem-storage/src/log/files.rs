//! Prepares the next files of the log, and deletes surplus ones.
//!
//! A write is cheapest if it overwrites blocks, so an obsolete file is renamed and reused, and only a log that
//! grows fills a new file with zeros. No write waits for that: without a prepared file, the active one grows.

use std::time::Duration;

use bytes::Bytes;

use super::DiskLog;
use super::disk_log::classify_write_error;
use super::state::{LogFile, LogState};
use crate::disk::{Durability, FileName, allows_reservation};
use crate::scheduler::{Budget, CHUNK_BYTES, Priority, Scheduler};
use crate::{Result, StorageError};

/// A file is filled in a sequence of small writes, so each one goes ahead of the chunks of migrations.
const PRIORITY: Priority = Priority::Repair;
const PREPARED_FILE_COUNT: usize = 2;
/// The log may have this many files, beside those for two copies of its live records. They must hold what is
/// written between two truncations, so that few entries are ever copied.
const BASE_FILE_COUNT: u64 = 32;
/// The space that the disk reserves for a full device, in files.
const RESERVE_FILE_COUNT: u64 = 8;
/// The reserve is allocated this long after the start, when the recovery of the node has its space.
const RESERVE_DELAY: Duration = Duration::from_secs(1);
const RESERVE_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Repeats `operation` while the disk lacks space, or the process lacks descriptors.
pub(super) async fn retry_transient_errors<T, F: Future<Output = Result<T>>>(
    operation: impl Fn() -> F,
) -> Result<T> {
    loop {
        match operation().await {
            Err(StorageError::Full(cause) | StorageError::Unavailable(cause)) => {
                tracing::debug!(cause, "the maintenance of the Raft log waits");
            }
            result => return result.map_err(classify_write_error),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

impl DiskLog {
    /// With more files in use, the oldest ones are rewritten.
    pub(super) fn get_max_file_count(&self, state: &LogState) -> usize {
        (BASE_FILE_COUNT + 2 * state.live.measure_records() / self.file_bytes) as usize
    }

    pub(super) async fn run_file_pool(&self, scheduler: &Scheduler) -> Result<()> {
        loop {
            let change = self.file_change.notified();
            if !retry_transient_errors(|| self.adjust_files(scheduler)).await? {
                change.await;
            }
        }
    }

    /// Prepares or deletes one file, and returns whether that was needed.
    async fn adjust_files(&self, scheduler: &Scheduler) -> Result<bool> {
        let _guard = self.directory_lock.lock().await;
        let (obsolete_file, is_reusable, needs_file, has_surplus) = {
            let state = self.state.lock();
            let file = state.get_obsolete_file();
            let is_reusable = file.is_some_and(|file| {
                file.number >= state.min_reusable_file_number && file.length == self.file_bytes
            });
            let max_file_count = self.get_max_file_count(&state) + PREPARED_FILE_COUNT;
            let needs_file = state.prepared_files.len() < PREPARED_FILE_COUNT;
            (file, is_reusable, needs_file, state.files.len() > max_file_count)
        };
        let file = match obsolete_file {
            Some(file) if is_reusable && needs_file => self.reuse_file(file).await?,
            Some(_) if !is_reusable || has_surplus => {
                return self.delete_obsolete_file(scheduler).await.map(|()| true);
            }
            None if needs_file => Some(self.fill_file(self.create_file().await?, scheduler).await?),
            _ => return Ok(false),
        };
        self.state.lock().prepared_files.extend(file);
        Ok(true)
    }

    /// Renames `file`, the oldest one. Returns `None` if it no longer exists.
    async fn reuse_file(&self, file: LogFile) -> Result<Option<LogFile>> {
        let number = self.state.lock().allocate_file_number();
        let result = self.disk.rename_file(FileName::Log(file.number), FileName::Log(number)).await;
        let exists = check_existence(result)?;
        self.state.lock().files.pop_front();
        self.disk.sync_directory().await?;
        Ok(exists.then_some(LogFile { number, length: file.length, durable_offset: 0 }))
    }

    /// Durably creates an empty file. The caller holds `directory_lock`.
    pub(super) async fn create_file(&self) -> Result<LogFile> {
        let number = self.state.lock().allocate_file_number();
        self.disk.create_file(FileName::Log(number)).await?;
        self.disk.sync_directory().await?;
        Ok(LogFile { number, length: 0, durable_offset: 0 })
    }

    /// Writes zeros to the empty `file`, until space is short or the active file has outgrown its size.
    async fn fill_file(&self, mut file: LogFile, scheduler: &Scheduler) -> Result<LogFile> {
        if !allows_reservation(self.disk.get_free_bytes().await?, self.file_bytes) {
            return Ok(file);
        }
        let name = FileName::Log(file.number);
        let zeros = Bytes::from(vec![0; self.file_bytes.min(CHUNK_BYTES) as usize]);
        while file.length < self.file_bytes && self.state.lock().end_offset <= self.file_bytes {
            let length = CHUNK_BYTES.min(self.file_bytes - file.length);
            let buffers = vec![zeros.slice(..length as usize)];
            let write = self.disk.write(name, file.length, buffers, Durability::Deferred);
            match scheduler.run_chunk(PRIORITY, length, write).await {
                Ok(()) => file.length += length,
                Err(StorageError::Full(_)) => break,
                Err(error) => return Err(error),
            }
        }
        self.disk.truncate(name, file.length).await?;
        Ok(file)
    }

    /// Deletes the oldest file if it is obsolete. The caller holds `directory_lock`.
    pub(super) async fn delete_obsolete_file(&self, scheduler: &Scheduler) -> Result<()> {
        let Some(file) = self.state.lock().get_obsolete_file() else { return Ok(()) };
        scheduler.acquire_budget(Budget::Deletion, file.length).await;
        check_existence(self.disk.delete_file(FileName::Log(file.number)).await)?;
        self.state.lock().files.pop_front();
        Ok(())
    }

    /// Durably deletes every file that is not in `files`: the prepared ones, and those that a failed or
    /// cancelled operation has left. The caller holds `directory_lock`.
    pub(super) async fn delete_unused_files(&self) -> Result<()> {
        self.state.lock().prepared_files.clear();
        self.file_change.notify_waiters();
        for (name, _) in self.disk.list_files().await? {
            if let FileName::Log(number) = name
                && !self.has_file(number)
            {
                check_existence(self.disk.delete_file(name).await)?;
            }
        }
        self.disk.sync_directory().await
    }

    pub(super) fn has_file(&self, number: u64) -> bool {
        self.state.lock().files.binary_search_by_key(&number, |file| file.number).is_ok()
    }

    pub(super) async fn run_space_reserve(&self) -> Result<()> {
        tokio::time::sleep(RESERVE_DELAY).await;
        loop {
            if let Err(error) = self.disk.reserve_space(RESERVE_FILE_COUNT * self.file_bytes).await
            {
                tracing::debug!(%error, "cannot reserve space for the Raft log");
            }
            tokio::time::sleep(RESERVE_INTERVAL).await;
        }
    }
}

/// Returns whether the file of an operation existed.
fn check_existence(result: Result<()>) -> Result<bool> {
    match result {
        Err(StorageError::NotFound(_)) => Ok(false),
        result => result.map(|()| true),
    }
}
