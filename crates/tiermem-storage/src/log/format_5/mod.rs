//! The log of formats 3 to 5, on raft-engine. A node writes it until the cluster has version 6, so that an
//! upgrade can be rolled back.

mod descriptors;
mod engine;
mod file;
mod files;
mod headers;
#[cfg(test)]
mod power_loss_tests;
mod purge;
mod recovery;
#[cfg(test)]
mod recovery_tests;
mod scrub;
mod store;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod torn_file_tests;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use async_trait::async_trait;
pub use engine::EngineLog;
use parking_lot::Mutex;
use raft_engine::internals::{FileId, FileNameExt, parse_reserved_file_name};
use tiermem_proto::ShardId;
use tiermem_proto::durable_fs::sync_directory;

use super::{Format5Log, LogWrite, StoredLog, StoredLogs};
use crate::blocking::run_blocking;
use crate::failure::classify_io_error;
use crate::scheduler::Scheduler;
use crate::{Result, StorageError};

/// The [`Format5Log`] in a directory. It starts the engine only if the log has not been converted.
pub(super) struct EngineDirectory(Arc<Directory>);

struct Directory {
    path: PathBuf,
    engine: OnceLock<EngineLog>,
    forbid_rollback: Box<dyn Fn() -> io::Result<()> + Send + Sync>,
    /// Locked during each blocking operation.
    is_closed: Mutex<bool>,
}

impl EngineDirectory {
    /// `forbid_rollback` implements [`Format5Log::forbid_rollback`], and may block.
    pub fn new(
        path: PathBuf,
        forbid_rollback: impl Fn() -> io::Result<()> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(Directory {
            path,
            engine: OnceLock::new(),
            forbid_rollback: Box::new(forbid_rollback),
            is_closed: Mutex::new(false),
        }))
    }

    /// Blocks until nothing changes the files. Later calls fail.
    pub fn close(&self) {
        *self.0.is_closed.lock() = true;
        self.0.engine.get().inspect(|engine| engine.close());
    }

    fn get_engine(&self) -> &EngineLog {
        self.0.engine.get().expect("a log that is not converted has been opened")
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Directory) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.0.clone();
        run_blocking(move || match &*directory.is_closed.lock() {
            true => Err(StorageError::Fatal("the Raft log is closed".into())),
            false => operation(&directory),
        })
        .await
    }
}

impl Directory {
    fn classify_error(&self, error: &io::Error) -> StorageError {
        classify_io_error(&format!("Raft log {}", self.path.display()), error)
    }
}

/// Lists the files of the engine and of its wrapper.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let is_own_name = |name: &str| {
        ["LOCK", store::SYNC_MARKER_FILE].contains(&name)
            || recovery::UNUSED_FILE_NAMES.iter().any(|(_, unused_name)| name == *unused_name)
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
        self.run_blocking(|directory| {
            let paths = list_files(&directory.path);
            Ok(!paths.map_err(|error| directory.classify_error(&error))?.is_empty())
        })
        .await
    }

    async fn open(&self) -> Result<StoredLogs> {
        self.run_blocking(|directory| {
            let engine = EngineLog::open(&directory.path)?;
            directory.engine.get_or_init(|| engine).load()
        })
        .await
    }

    async fn write(&self, batch: &[(ShardId, LogWrite)]) -> Result<()> {
        self.get_engine().write(batch, true).await
    }

    async fn scrub(&self, scheduler: &Scheduler) -> Result<u64> {
        self.get_engine().scrub(scheduler).await
    }

    async fn purge(&self) -> Result<()> {
        self.get_engine().purge().await
    }

    async fn forbid_rollback(&self) -> Result<()> {
        self.run_blocking(|directory| {
            (directory.forbid_rollback)().map_err(|error| directory.classify_error(&error))
        })
        .await
    }

    async fn delete_files(&self) -> Result<()> {
        self.run_blocking(|directory| {
            directory.engine.get().inspect(|engine| engine.close());
            let delete_files = || {
                list_files(&directory.path)?.into_iter().try_for_each(fs::remove_file)?;
                sync_directory(&directory.path).map_err(file::convert_sync_error)
            };
            delete_files().map_err(|error| directory.classify_error(&error))
        })
        .await
    }

    fn disk_bytes(&self) -> u64 {
        self.get_engine().disk_bytes()
    }
}
