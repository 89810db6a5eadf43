//! The file operations of raft-engine, which tolerate the deletion of files that await reuse.

use std::io;
use std::path::Path;
use std::sync::Arc;

use raft_engine::env::{DefaultFileSystem, FileSystem, Permission};
use raft_engine::internals::parse_reserved_file_name;

use super::engine_descriptors::open_with_free_descriptors;

pub(super) type Engine = raft_engine::Engine<LogFileSystem>;

/// The default file system, except for [`FileSystem::reuse`].
pub(super) struct LogFileSystem;

impl FileSystem for LogFileSystem {
    type Handle = <DefaultFileSystem as FileSystem>::Handle;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = <DefaultFileSystem as FileSystem>::Writer;

    /// An erasure deletes the files that await reuse, but cannot remove them from the list of the
    /// engine. A rotation then gets a new file, and a shutdown has nothing to reserve.
    fn reuse<P: AsRef<Path>>(&self, source: P, target: P) -> io::Result<()> {
        let target_name = target.as_ref().file_name().and_then(|name| name.to_str());
        let is_shutdown = target_name.and_then(parse_reserved_file_name).is_some();
        match DefaultFileSystem.reuse(source.as_ref(), target.as_ref()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            Err(_) if !is_shutdown => self.create(target).map(drop),
            _ => Ok(()),
        }
    }

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        open_with_free_descriptors(|| DefaultFileSystem.create(&path))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Self::Handle> {
        open_with_free_descriptors(|| DefaultFileSystem.open(&path, permission))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, source: P, target: P) -> io::Result<()> {
        DefaultFileSystem.rename(source, target)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(handle)
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Writer> {
        DefaultFileSystem.new_writer(handle)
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
            LogFileSystem.reuse(&source, &target).unwrap();
            assert_eq!(target.exists(), is_created, "target: {target_name}");
        }
    }
}
