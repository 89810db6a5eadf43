//! The log of formats 3 to 5, on raft-engine. It is only read, for its conversion.

mod files;
mod memory_files;
mod reader;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use async_trait::async_trait;
use parking_lot::Mutex;
use raft_engine::internals::{FileId, FileNameExt, parse_reserved_file_name};
use tiermem_proto::durable_fs::sync_directory;

use super::{Format5Log, StoredLogs};
use crate::blocking::run_blocking;
use crate::failure::classify_io_error;
use crate::{Result, StorageError};

/// The [`Format5Log`] in a directory. The lock is held during each blocking operation, and has the path
/// until the directory is closed.
pub(super) struct EngineDirectory(Arc<Mutex<Option<PathBuf>>>);

impl EngineDirectory {
    pub fn new(path: PathBuf) -> Self {
        Self(Arc::new(Mutex::new(Some(path))))
    }

    /// Blocks until nothing changes the files. Later calls fail.
    pub fn close(&self) {
        self.0.lock().take();
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: fn(&Path) -> Result<T>,
    ) -> Result<T> {
        let path = self.0.clone();
        run_blocking(move || match &*path.lock() {
            Some(path) => operation(path),
            None => Err(StorageError::Fatal("the Raft log is closed".into())),
        })
        .await
    }
}

fn classify_error(directory: &Path, error: &io::Error) -> StorageError {
    classify_io_error(&format!("Raft log {}", directory.display()), error)
}

/// Lists the files of the engine and of its wrapper.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let is_own_name = |name: &str| {
        ["LOCK", reader::SYNC_MARKER_FILE].contains(&name)
            || files::UNUSED_FILE_NAMES.iter().any(|(_, unused_name)| name == *unused_name)
            || parse_reserved_file_name(name).is_some()
            || FileId::parse_file_name(name).is_some_and(|id| id.build_file_name() == name)
    };
    let mut paths = Vec::new();
    for file in fs::read_dir(directory)? {
        let file = file?;
        if file.file_name().to_str().is_some_and(|name| name.is_ascii() && is_own_name(name)) {
            paths.push(file.path());
        }
    }
    Ok(paths)
}

#[async_trait]
impl Format5Log for EngineDirectory {
    async fn has_files(&self) -> Result<bool> {
        self.run_blocking(|path| {
            Ok(!list_files(path).map_err(|error| classify_error(path, &error))?.is_empty())
        })
        .await
    }

    async fn read_logs(&self) -> Result<StoredLogs> {
        self.run_blocking(reader::read_logs).await
    }

    async fn delete_files(&self) -> Result<()> {
        self.run_blocking(|path| {
            let delete_files = || {
                list_files(path)?.into_iter().try_for_each(fs::remove_file)?;
                sync_directory(path)
            };
            delete_files().map_err(|error| classify_error(path, &error))
        })
        .await
    }
}
