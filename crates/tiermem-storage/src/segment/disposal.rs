//! Frees the blocks of a large file in small, paced steps.
//!
//! On a file system with `discard`, the deletion of a whole segment stalls the disk for 10 to 20 ms,
//! and that of many for much longer. See `journal/design/wave.md`.
//!
//! Invariants:
//! - A file shrinks only after its name as a spare is durable. A start deletes all such files.
//! - Its remaining bytes count as used space, and it is deleted at once when space is short.

use std::sync::Arc;

use tiermem_proto::SegmentId;

use super::files::SegmentFiles;
use crate::disk::FileName;
use crate::scheduler::Budget;

/// The bytes that one truncation frees.
pub(super) const STEP_BYTES: u64 = 2 << 20;
/// The charge for one step. A wave frees two bytes for each that it uploads, so deletion must be over
/// twice as fast. At three times the rate, its discards doubled the p99 of commits.
const STEP_CHARGE_BYTES: u64 = STEP_BYTES * 4 / 9;

impl SegmentFiles {
    /// Starts the deletion of the spare file `id`, which has `length` bytes.
    pub fn dispose_spare(self: &Arc<Self>, id: SegmentId, length: u64) {
        self.catalog.lock().add_disposed_bytes(length);
        let files = self.clone();
        self.tasks.spawn_background(async move {
            let _turn = files.disposal_queue.lock().await;
            let remaining_bytes = files.shrink_spare(id, length).await;
            let result = files.disk.delete_file(FileName::Spare(id)).await;
            files.catalog.lock().remove_disposed_bytes(remaining_bytes);
            if let Err(error) = files.stop_if_fatal(result) {
                tracing::warn!(segment = ?id, %error, "cannot delete a spare file");
            }
        });
    }

    /// Returns the remaining length.
    async fn shrink_spare(&self, id: SegmentId, mut length: u64) -> u64 {
        while length > STEP_BYTES && self.catalog.lock().has_space_for_spares() {
            self.scheduler.acquire_budget(Budget::Deletion, STEP_CHARGE_BYTES).await;
            let result = self.disk.truncate(FileName::Spare(id), length - STEP_BYTES).await;
            if self.stop_if_fatal(result).is_err() {
                break;
            }
            length -= STEP_BYTES;
            self.catalog.lock().remove_disposed_bytes(STEP_BYTES);
        }
        length
    }
}
