//! The file system of raft-engine during its recovery: copies of the files, in memory.
//!
//! That recovery truncates a file after any error, a failed read included. With copies, no read fails and
//! no stored byte changes.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

/// The content of each file that the engine has not opened yet.
pub(super) struct MemoryFiles(pub Mutex<BTreeMap<PathBuf, Vec<u8>>>);

#[derive(Default)]
pub(super) struct MemoryFile(Mutex<Vec<u8>>);

pub(super) struct FileCursor {
    file: Arc<MemoryFile>,
    offset: u64,
}

impl FileSystem for MemoryFiles {
    type Handle = MemoryFile;
    type Reader = FileCursor;
    type Writer = FileCursor;

    fn create<P: AsRef<Path>>(&self, _: P) -> io::Result<MemoryFile> {
        Ok(MemoryFile::default())
    }

    /// A file that awaits reuse has no copy, and opens as an empty one.
    fn open<P: AsRef<Path>>(&self, path: P, _: Permission) -> io::Result<MemoryFile> {
        Ok(MemoryFile(self.0.lock().remove(path.as_ref()).unwrap_or_default().into()))
    }

    fn delete<P: AsRef<Path>>(&self, _: P) -> io::Result<()> {
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, _: P, _: P) -> io::Result<()> {
        Ok(())
    }

    fn new_reader(&self, file: Arc<MemoryFile>) -> io::Result<FileCursor> {
        Ok(FileCursor { file, offset: 0 })
    }

    fn new_writer(&self, file: Arc<MemoryFile>) -> io::Result<FileCursor> {
        self.new_reader(file)
    }
}

impl Handle for MemoryFile {
    fn truncate(&self, length: usize) -> io::Result<()> {
        self.0.lock().truncate(length);
        Ok(())
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.0.lock().len())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl FileCursor {
    fn run_operation<T>(&mut self, operation: impl FnOnce(&mut Cursor<&mut Vec<u8>>) -> T) -> T {
        let mut content = self.file.0.lock();
        let mut cursor = Cursor::new(&mut *content);
        cursor.set_position(self.offset);
        let result = operation(&mut cursor);
        self.offset = cursor.position();
        result
    }
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.run_operation(|cursor| cursor.read(buffer))
    }
}

impl Write for FileCursor {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.run_operation(|cursor| cursor.write(buffer))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for FileCursor {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.run_operation(|cursor| cursor.seek(position))
    }
}

impl WriteExt for FileCursor {
    fn truncate(&mut self, length: usize) -> io::Result<()> {
        self.offset = length as u64;
        self.file.truncate(length)
    }

    fn allocate(&mut self, _: usize, _: usize) -> io::Result<()> {
        Ok(())
    }
}
