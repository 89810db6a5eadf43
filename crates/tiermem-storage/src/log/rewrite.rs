//! Copies the live records of old files to the end of the log, while other writes continue.
//!
//! That bounds the size of the log, and erases discarded entries.

use tiermem_proto::ShardId;

use super::DiskLog;
use super::files::retry_transient_errors;
use crate::scheduler::Scheduler;
use crate::{Result, StorageError};

/// The copies in one frame, which the batches of commits may share.
const STEP_BYTES: u64 = 64 << 10;
/// The files that one rewrite releases, and the free space that a purge needs beside that for its copies.
const REWRITTEN_FILE_COUNT: usize = 4;

impl DiskLog {
    pub(super) async fn run_rewrites(&self, scheduler: &Scheduler) -> Result<()> {
        loop {
            let change = self.file_change.notified();
            if !retry_transient_errors(|| self.rewrite_oldest_files(scheduler)).await? {
                change.await;
            }
        }
    }

    /// Counts the files in use beyond their limit.
    fn count_excess_files(&self) -> usize {
        let state = self.state.lock();
        let first_number = state.get_first_file_number();
        let unused_count = state.files.partition_point(|file| file.number < first_number);
        (state.files.len() - unused_count).saturating_sub(self.get_max_file_count(&state))
    }

    /// Returns whether a rewrite was needed.
    async fn rewrite_oldest_files(&self, scheduler: &Scheduler) -> Result<bool> {
        let _guard = self.rewrite_lock.lock().await;
        let first_number = self.state.lock().get_first_file_number();
        if self.count_excess_files() == 0 {
            return Ok(false);
        }
        let end_file_number = first_number + REWRITTEN_FILE_COUNT as u64;
        // The log must stay bounded even if commits add files faster than the scheduler admits copies.
        let is_paced = self.count_excess_files() <= 4 * REWRITTEN_FILE_COUNT;
        self.copy_records(end_file_number, is_paced.then_some(scheduler)).await?;
        Ok(true)
    }

    /// Makes the files before `end_file_number` obsolete. The active file is not among them.
    pub(super) async fn copy_records(
        &self,
        end_file_number: u64,
        scheduler: Option<&Scheduler>,
    ) -> Result<()> {
        let max_bytes = STEP_BYTES.min(self.file_bytes / 4);
        let mut next_cursor = Some((ShardId(0), 0));
        while let Some(cursor) = next_cursor {
            let copied_bytes;
            (copied_bytes, next_cursor) =
                self.state.lock().copy_records(cursor, end_file_number, max_bytes);
            if copied_bytes > 0 || next_cursor.is_none() {
                self.sync_all().await?;
            }
            match scheduler {
                Some(scheduler) if copied_bytes > 0 => {
                    scheduler.acquire_step(copied_bytes).await;
                }
                _ => tokio::task::yield_now().await,
            }
        }
        Ok(())
    }

    /// Copies all live records to new files, and deletes all others.
    pub(super) async fn purge_files(&self, scheduler: &Scheduler) -> Result<()> {
        let _guard = self.rewrite_lock.lock().await;
        // The open frame may have discarded entries, which must not reach a new file. And a recovery cannot
        // start at a file that was active and has no frame.
        self.sync_all().await?;
        let first_used_number = self.state.lock().durable.first_file_number;
        self.delete_files_before(first_used_number, scheduler).await?;
        let first_new_number = {
            let _guard = self.directory_lock.lock().await;
            self.check_free_space().await?;
            self.delete_unused_files().await?;
            let file = self.create_file().await?;
            let mut state = self.state.lock();
            state.activate_file(file);
            state.min_reusable_file_number = file.number;
            file.number
        };
        self.copy_records(first_new_number, Some(scheduler)).await?;
        self.delete_files_before(first_new_number, scheduler).await?;
        self.update_marker().await?;
        self.disk.sync_directory().await
    }

    /// The files before `end_file_number` must be obsolete.
    async fn delete_files_before(&self, end_file_number: u64, scheduler: &Scheduler) -> Result<()> {
        loop {
            let _guard = self.directory_lock.lock().await;
            if self.state.lock().files.front().is_none_or(|file| file.number >= end_file_number) {
                return Ok(());
            }
            self.delete_obsolete_file(scheduler).await?;
        }
    }

    /// A copy that filled the device would block all later writes.
    async fn check_free_space(&self) -> Result<()> {
        let live_bytes = self.state.lock().live.measure_records();
        let required_bytes = 2 * live_bytes + REWRITTEN_FILE_COUNT as u64 * self.file_bytes;
        match self.disk.get_free_bytes().await? {
            free_bytes if free_bytes < required_bytes => Err(StorageError::Full(format!(
                "tier nvme is full: cannot rewrite the Raft log: required_bytes={required_bytes}, \
                 free_bytes={free_bytes}"
            ))),
            _ => Ok(()),
        }
    }
}
