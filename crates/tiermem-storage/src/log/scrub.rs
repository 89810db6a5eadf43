//! Verifies every durable frame in the files of the log.

use std::time::Duration;

use super::DiskLog;
use super::frame::FileReader;
use super::state::LogFile;
use crate::disk::FileName;
use crate::scheduler::{CHUNK_BYTES, Priority, Scheduler};
use crate::{Result, StorageError};

/// Only a sector that stays unreadable is damage.
const READ_RETRY_COUNT: usize = 4;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);

impl DiskLog {
    pub(super) async fn verify_files(&self, scheduler: &Scheduler) -> Result<u64> {
        let (files, mut total_bytes) = (self.state.lock().files.clone(), 0);
        for file in files {
            match self.verify_file(file, scheduler).await {
                Ok(()) => total_bytes += file.durable_offset,
                Err(
                    StorageError::Corrupt(cause)
                    | StorageError::NotFound(cause)
                    | StorageError::Unreadable(cause),
                ) => {
                    // The file may have been reused or deleted meanwhile.
                    let _guard = self.directory_lock.lock().await;
                    if self.has_file(file.number) {
                        return Err(StorageError::Corrupt(format!("Raft log is corrupt: {cause}")));
                    }
                }
                Err(error) => return Err(StorageError::Unavailable(error.to_string())),
            }
        }
        Ok(total_bytes)
    }

    async fn verify_file(&self, file: LogFile, scheduler: &Scheduler) -> Result<()> {
        let (name, mut content) = (FileName::Log(file.number), Vec::new());
        self.disk.refresh_file(name).await?;
        for offset in (0..file.durable_offset).step_by(CHUNK_BYTES as usize) {
            let length = CHUNK_BYTES.min(file.durable_offset - offset);
            let read_chunk = || {
                let read = self.disk.read(name, offset, length as usize);
                scheduler.run_chunk(Priority::Scrub, length, read)
            };
            let mut result = read_chunk().await;
            for _ in 0..READ_RETRY_COUNT {
                if matches!(result, Err(StorageError::Unreadable(_))) {
                    tokio::time::sleep(READ_RETRY_INTERVAL).await;
                    result = read_chunk().await;
                }
            }
            content.extend_from_slice(&result?);
        }
        let frames = FileReader { file_number: file.number, content: &content }.list_frames();
        match frames.last().map_or(0, |frame| frame.end_offset as u64) {
            offset if offset == file.durable_offset => Ok(()),
            offset => Err(StorageError::Corrupt(format!(
                "{name} has no valid frame at offset={offset}, expected frames up to offset={}",
                file.durable_offset
            ))),
        }
    }
}
