//! Bytes that no directory lists: those of deleted segments, in spare files and in the unwritten
//! part of reused ones, and those of torn writes.

use std::time::Duration;

use tiermem_proto::SegmentId;
use tiermem_proto::fault::{Bug, is_planted};

use super::SegmentStore;
use super::scan::Scanner;
use crate::scheduler::Priority;
use crate::{DirectoryEntry, Result};

const DISPOSAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl SegmentStore {
    /// As [`Self::read_directory`], but `None` unless the entries account for the whole file. They
    /// include the freed payloads, whose group keys and outer bytes remain.
    pub async fn read_complete_directory(
        &self,
        segment: SegmentId,
        priority: Priority,
    ) -> Result<Option<Vec<DirectoryEntry>>> {
        let length = self.get_closed_length(segment)?;
        let mut scanner = Scanner::new(&self.files, segment, length, priority);
        let result = match is_planted(Bug::HoleAsErasure) {
            true => scanner.read_unfreed_directory().await,
            false => scanner.read_stored_directory().await,
        };
        self.finish_read(segment, result)
    }

    /// Returns once no file has bytes of a segment whose file was renamed or deleted before the call.
    /// Closing a segment truncates its file.
    pub async fn erase_deleted_segments(&self) -> Result<()> {
        drop(self.files.retirement_lock.write().await);
        self.files.catalog.lock().dispose_all_spares();
        self.files.start_disposals();
        self.seal_open_segments().await?;
        self.wait_for_disposals().await;
        self.files.stop_if_fatal(self.files.disk.sync_directory().await)
    }

    /// Waits for the deletions in steps that have started. They run in order, so later ones neither
    /// delay the call nor end it early.
    async fn wait_for_disposals(&self) {
        let get_pending = || self.files.catalog.lock().get_pending_disposal();
        let end = get_pending().end;
        while get_pending().start < end {
            tokio::time::sleep(DISPOSAL_POLL_INTERVAL).await;
        }
    }
}
