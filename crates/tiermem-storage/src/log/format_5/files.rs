//! The file operations of raft-engine, which tolerate the deletion of files that await reuse.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Permission};
use raft_engine::internals::parse_reserved_file_name;

use super::descriptors::open_with_free_descriptors;
use super::file::{FileCursor, LogFile};
use crate::disk::SpaceReserve;

pub(super) type Engine = raft_engine::Engine<LogFileSystem>;

pub(super) struct LogFileSystem {
    recovery: Mutex<Option<Recovery>>,
    reserve: Arc<SpaceReserve>,
}

struct Recovery {
    /// The engine silently skips a file whose status it cannot read.
    unopened_paths: BTreeSet<PathBuf>,
    files: Vec<LogFile>,
}

impl LogFileSystem {
    /// Starts the recovery of the files `paths`. They stay unchanged until [`Self::finish_recovery`].
    pub fn start_recovery(paths: BTreeSet<PathBuf>, reserve: Arc<SpaceReserve>) -> Self {
        Self {
            recovery: Mutex::new(Some(Recovery { unopened_paths: paths, files: Vec::new() })),
            reserve,
        }
    }

    /// Fails if a read of the recovery has failed, so that its result proves nothing.
    pub fn check_reads(&self) -> io::Result<()> {
        self.recovery.lock().iter().flat_map(|r| &r.files).try_for_each(LogFile::check_reads)
    }

    /// Fails if the recovery has skipped a file.
    pub fn check_opened_files(&self) -> io::Result<()> {
        match self.recovery.lock().as_ref().and_then(|recovery| recovery.unopened_paths.first()) {
            Some(path) => {
                Err(io::Error::other(format!("cannot open {} as a regular file", path.display())))
            }
            None => Ok(()),
        }
    }

    /// Applies the truncations of the recovery, and syncs all files.
    pub fn finish_recovery(&self) -> io::Result<()> {
        let recovery = self.recovery.lock().take();
        recovery.iter().flat_map(|recovery| &recovery.files).try_for_each(LogFile::finish_recovery)
    }

    fn open_file(&self, path: &Path, options: &OpenOptions) -> io::Result<LogFile> {
        let file = open_with_free_descriptors(|| self.reserve.run_write(|| options.open(path)))?;
        let mut recovery = self.recovery.lock();
        let is_rewrite_file = path.extension().is_some_and(|extension| extension == "rewrite");
        let file = LogFile::new(file, is_rewrite_file, recovery.is_some());
        if let Some(recovery) = &mut *recovery {
            recovery.unopened_paths.remove(path);
            recovery.files.push(file.clone());
        }
        Ok(file)
    }
}

impl FileSystem for LogFileSystem {
    type Handle = LogFile;
    type Reader = FileCursor;
    type Writer = FileCursor;

    /// An erasure deletes the files that await reuse, but cannot remove them from the list of the
    /// engine. A rotation then gets a new file, and a shutdown has nothing to reserve.
    fn reuse<P: AsRef<Path>>(&self, source: P, target: P) -> io::Result<()> {
        let target_name = target.as_ref().file_name().and_then(|name| name.to_str());
        let is_shutdown = target_name.and_then(parse_reserved_file_name).is_some();
        match fs::rename(source.as_ref(), target.as_ref()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            Err(_) if !is_shutdown => self.create(target).map(drop),
            _ => Ok(()),
        }
    }

    /// A failed rotation may have left a reused file at `path`, with entries that await erasure.
    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        self.check_opened_files()?;
        let mut options = File::options();
        self.open_file(path.as_ref(), options.read(true).write(true).create(true).truncate(true))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Self::Handle> {
        let is_writable = permission == Permission::ReadWrite;
        self.open_file(path.as_ref(), File::options().read(true).write(is_writable))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, source: P, target: P) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Reader> {
        Ok(FileCursor { handle, offset: 0, reserve: self.reserve.clone() })
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Writer> {
        self.new_reader(handle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reuse_of_a_deleted_file_succeeds() {
        let directory = tempfile::tempdir().unwrap();
        let source = directory.path().join("0000000000000001.raftlog");
        let cases =
            [("0000000000000009.raftlog", true), ("0000000000000001.raftlog.reserved", false)];
        for (target_name, is_created) in cases {
            let target = directory.path().join(target_name);
            let files = LogFileSystem::start_recovery([].into(), Arc::default());
            files.reuse(&source, &target).unwrap();
            assert_eq!(target.exists(), is_created, "target: {target_name}");
        }
    }
}
