//! Writes the first frames of a log: those of a new one, or the live records of a log of format 5.
//!
//! The old log counts as the file `FORMAT_5_FILE_NUMBER`, so the conversion is a rewrite of that file. Its last
//! frame completes the chain. Until then a recovery reads the old log, and the conversion starts again.

use super::disk_log::classify_write_error;
use super::{DiskLog, Format5Log};
use crate::{Result, StorageError};

impl DiskLog {
    /// Returns once the log has a complete chain, and `format_5_log` has no file. No other call runs meanwhile.
    pub(super) async fn convert_format(&self, format_5_log: &dyn Format5Log) -> Result<()> {
        let has_chain = !self.state.lock().files.is_empty();
        if has_chain && !format_5_log.has_files().await? {
            return Ok(());
        }
        if !has_chain {
            let live_bytes = self.state.lock().live.measure_records();
            self.write_first_frames().await.map_err(|error| match classify_write_error(error) {
                StorageError::Full(cause) if live_bytes > 0 => StorageError::Full(format!(
                    "cannot convert the Raft log, which needs about {live_bytes} free bytes: {cause}"
                )),
                error => error,
            })?;
        }
        // The marker comes first. Without it, the recovery of a damaged log could use what is left of format 5.
        self.update_marker().await.map_err(classify_write_error)?;
        format_5_log.delete_files().await
    }

    async fn write_first_frames(&self) -> Result<()> {
        self.delete_unused_files().await?;
        let file = self.create_file().await?;
        self.state.lock().activate_file(file);
        self.copy_records(file.number, None).await
    }
}
