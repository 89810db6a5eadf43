//! One open file of raft-engine. Unlike that of the engine, it keeps the numbers of its errors.
//!
//! The recovery of the engine truncates a file after any error, a failed read included. So until
//! [`LogFile::finish_recovery`], a truncation and the writes after it change only memory.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::env::{Handle, WriteExt};
use rustix::fs::FallocateFlags;
use rustix::io::Errno;

use crate::disk::SpaceReserve;

/// Starts the message of a failed sync.
pub(super) const SYNC_FAILURE: &str = "fdatasync failed";

#[derive(Clone)]
pub(super) struct LogFile {
    file: Arc<File>,
    /// A purge appends several batches to such a file without a sync, and the recovery verifies the entries
    /// of only the last one. Each write is therefore synced, so that no earlier batch can be torn.
    is_rewrite_file: bool,
    recovery: Arc<Mutex<Option<Recovery>>>,
}

#[derive(Default)]
struct Recovery {
    read_error: Option<io::Error>,
    /// The length after the deferred truncation, and the bytes that were appended to it.
    replaced_tail: Option<(u64, Vec<u8>)>,
}

/// The kernel may have dropped the unsynced pages, so the result is never of a kind that is retried.
pub(super) fn convert_sync_error(error: io::Error) -> io::Error {
    io::Error::other(format!("{SYNC_FAILURE}: {error}"))
}

impl LogFile {
    pub fn new(file: File, is_rewrite_file: bool, is_recovering: bool) -> Self {
        let recovery = Mutex::new(is_recovering.then(Recovery::default));
        Self { is_rewrite_file, file: Arc::new(file), recovery: Arc::new(recovery) }
    }

    /// Returns the first error of a read during the recovery, which the engine may have ignored.
    pub fn check_reads(&self) -> io::Result<()> {
        let error = self.recovery.lock().as_mut().and_then(|recovery| recovery.read_error.take());
        error.map_or(Ok(()), Err)
    }

    /// Applies the deferred changes, and syncs the file.
    pub fn finish_recovery(&self) -> io::Result<()> {
        let mut recovery = self.recovery.lock();
        if let Some((length, tail)) = recovery.as_ref().and_then(|r| r.replaced_tail.as_ref()) {
            self.file.set_len(*length)?;
            self.file.write_all_at(tail, *length)?;
        }
        *recovery = None;
        drop(recovery);
        self.sync()
    }

    fn record_read<T>(&self, result: io::Result<T>) -> io::Result<T> {
        if let Err(error) = &result
            && error.kind() != ErrorKind::Interrupted
            && let Some(recovery) = &mut *self.recovery.lock()
        {
            let copy = error.raw_os_error().map(io::Error::from_raw_os_error);
            recovery.read_error.get_or_insert(copy.unwrap_or_else(|| error.kind().into()));
        }
        result
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if let Some(recovery) = &mut *self.recovery.lock() {
            recovery.replaced_tail = Some((offset as u64, Vec::new()));
            return Ok(());
        }
        self.file.set_len(offset as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        if let Some(Recovery { replaced_tail: Some((length, tail)), .. }) = &*self.recovery.lock() {
            return Ok(*length as usize + tail.len());
        }
        Ok(self.record_read(self.file.metadata())?.len() as usize)
    }

    fn sync(&self) -> io::Result<()> {
        // The engine syncs when it is dropped, and a second panic would abort the process.
        if self.recovery.lock().is_some() || std::thread::panicking() {
            return Ok(());
        }
        self.file.sync_data().map_err(convert_sync_error)
    }
}

/// A position in a [`LogFile`].
pub(super) struct FileCursor {
    pub handle: Arc<LogFile>,
    pub offset: u64,
    pub reserve: Arc<SpaceReserve>,
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.handle.record_read(self.handle.file.read_at(buffer, self.offset))?;
        self.offset += length as u64;
        Ok(length)
    }
}

impl Write for FileCursor {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        let length = if let Some(recovery) = &mut *self.handle.recovery.lock()
            && let Some((_, tail)) = &mut recovery.replaced_tail
        {
            tail.write(buffer)?
        } else {
            let result = self.reserve.run_write(|| self.handle.file.write_at(buffer, self.offset));
            result.map_err(|error| match error.kind() {
                // After this message, the engine tries a file that awaits reuse.
                kind @ ErrorKind::StorageFull => io::Error::new(kind, "nospace"),
                _ => error,
            })?
        };
        if self.handle.is_rewrite_file {
            // As in the engine's own syncs, a failure panics, so that the engine is not used again.
            self.handle.sync().unwrap_or_else(|error| panic!("{error}"));
        }
        self.offset += length as u64;
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for FileCursor {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.offset = match position {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(delta) => self.offset.saturating_add_signed(delta),
            SeekFrom::End(delta) => (self.handle.file_size()? as u64).saturating_add_signed(delta),
        };
        Ok(self.offset)
    }
}

impl WriteExt for FileCursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.handle.truncate(offset)?;
        self.offset = offset as u64;
        Ok(())
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        if self.handle.recovery.lock().is_some() {
            return Ok(());
        }
        let (file, flags) = (&self.handle.file, FallocateFlags::empty());
        match rustix::fs::fallocate(file, flags, offset as u64, size as u64) {
            Err(Errno::OPNOTSUPP) => Ok(()),
            result => Ok(result?),
        }
    }
}
