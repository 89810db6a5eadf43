//! The log in a directory of the file system.

use std::path::Path;
use std::sync::Arc;

use super::disk_log::classify_write_error;
use super::format_5::EngineDirectory;
use super::{DiskLog, LogOptions};
use crate::Result;
use crate::disk::DirectDisk;

/// The files of a [`DiskLog`]. Dropping it closes them.
pub struct LogDirectory {
    disk: Arc<DirectDisk>,
    format_5_log: EngineDirectory,
}

impl LogDirectory {
    /// Opens or creates the directory `path`, and blocks.
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self {
            disk: Arc::new(DirectDisk::open_for_log(path).map_err(classify_write_error)?),
            format_5_log: EngineDirectory::new(path.to_owned()),
        })
    }

    /// Recovers the log. It may be called once. It converts a log of format 5, so the releases of that format
    /// must refuse the node directory before.
    pub async fn recover_log(&self, options: LogOptions) -> Result<DiskLog> {
        DiskLog::open(self.disk.clone(), &self.format_5_log, options).await
    }

    /// Blocks until nothing changes the files. Later writes of the log fail.
    pub fn close(&self) {
        self.format_5_log.close();
        self.disk.close();
    }
}

impl Drop for LogDirectory {
    fn drop(&mut self) {
        self.close();
    }
}
