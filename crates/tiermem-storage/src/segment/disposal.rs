//! Frees the blocks of large files in small, paced steps.
//!
//! On a file system with `discard`, freeing a whole segment stalls the disk for 20 to 70 ms, and freeing
//! many for much longer. See `journal/design/wave-stalls.md`.
//!
//! Invariants:
//! - A spare file shrinks only after its name is durable. A start deletes all such files.
//! - Nothing is paced while space is short.

use std::sync::Arc;
use std::time::Duration;

use super::catalog::spares::{DisposalAction, Spare};
use super::files::SegmentFiles;
use crate::disk::FileName;
use crate::scheduler::DELETION_STEP_BYTES;

const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl SegmentFiles {
    /// Starts the task that disposes of spare files, unless it is running or has no work.
    pub fn start_disposals(self: &Arc<Self>) {
        if !self.catalog.lock().claim_disposal_task() {
            return;
        }
        let files = self.clone();
        self.tasks.spawn_background(async move {
            loop {
                let is_uploading = files.scheduler.has_paced_uploads();
                let action = files.catalog.lock().plan_disposal(is_uploading);
                match action {
                    DisposalAction::Free(spare) => files.free_spare(spare).await,
                    DisposalAction::Wait => tokio::time::sleep(DEFERRAL_POLL_INTERVAL).await,
                    DisposalAction::Stop => return,
                }
            }
        });
    }

    async fn free_spare(&self, Spare { id, mut length, hole_bytes, .. }: Spare) {
        let (name, mut used_bytes) = (FileName::Spare(id), length - hole_bytes);
        while self.free_last_blocks(name, length, 0).await {
            length -= DELETION_STEP_BYTES;
            // The remaining blocks may be anywhere in the file, so `used_bytes` is an upper bound.
            self.catalog.lock().record_freed_bytes(used_bytes.saturating_sub(length));
            used_bytes = used_bytes.min(length);
        }
        let result = self.disk.delete_file(name).await;
        self.catalog.lock().record_freed_bytes(used_bytes);
        if let Err(error) = self.stop_if_fatal(result) {
            tracing::warn!(%name, %error, "cannot delete a spare file");
        }
    }

    /// Shortens a file of `length` bytes by one step toward `final_length`. Returns false instead if the
    /// caller should free the rest at once.
    pub async fn free_last_blocks(&self, name: FileName, length: u64, final_length: u64) -> bool {
        if length <= final_length + DELETION_STEP_BYTES
            || !self.catalog.lock().has_space_for_spares()
        {
            return false;
        }
        self.scheduler.acquire_deletion_step().await;
        self.stop_if_fatal(self.disk.truncate(name, length - DELETION_STEP_BYTES).await).is_ok()
    }
}
