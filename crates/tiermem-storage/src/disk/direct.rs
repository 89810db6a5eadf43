//! A [`Disk`] on a file system, with `O_DIRECT`. Small reads use Linux AIO. Every
//! other operation, and each one that the kernel declines, is one blocking task.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;
use tokio::sync::Semaphore;

use super::aio::AioQueue;
use super::aligned::AlignedBuffer;
use super::{BLOCK_BYTES, Disk, Durability, FileName, SpaceReserve};
use crate::allocation::get_allocated_bytes;
use crate::failure::is_media_error;
use crate::{Result, StorageError};

/// What differs between the directory of the segments and that of the Raft log.
#[derive(Clone, Copy)]
struct Settings {
    /// Leaves most of the common limit of 1,024 descriptors to sockets and the index.
    max_cached_file_count: usize,
    queue_depth: std::ffi::c_long,
    reports_unknown_files: bool,
}

const SEGMENT_SETTINGS: Settings =
    Settings { max_cached_file_count: 128, queue_depth: 128, reports_unknown_files: true };
/// The directory may also have the files of format 5.
const LOG_SETTINGS: Settings =
    Settings { max_cached_file_count: 6, queue_depth: 8, reports_unknown_files: false };
/// A longer request would occupy a runtime thread with copying and with pinning pages.
const MAX_AIO_LENGTH: usize = 128 << 10;
/// Bounds the reads that occupy a blocking thread. The reads of a stalled disk thus leave threads of the
/// foreground pool to other work, and those whose caller has left do not queue for one.
const MAX_BLOCKING_READ_COUNT: usize = crate::Workers::MAX_BLOCKING_THREAD_COUNT * 3 / 4;

thread_local! {
    /// The aligned source of this thread's writes. Reuse avoids page faults and zeroing.
    static WRITE_BUFFER: RefCell<AlignedBuffer> = RefCell::default();
}

/// Files that bypass the page cache, so that DRAM use is what the configuration says.
pub struct DirectDisk {
    directory: Arc<Directory>,
    /// `None` where AIO is unavailable.
    queue: Option<AioQueue>,
    blocking_reads: Arc<Semaphore>,
}

impl DirectDisk {
    /// Opens `directory`, and creates it durably if it is absent. This call blocks.
    pub fn open(directory: &Path) -> Result<Self> {
        Self::open_with(directory, SEGMENT_SETTINGS)
    }

    /// As [`Self::open`], for the Raft log.
    pub fn open_for_log(directory: &Path) -> Result<Self> {
        Self::open_with(directory, LOG_SETTINGS)
    }

    /// Blocks until all operations have ended, also those whose futures were dropped. Later ones fail.
    pub fn close(&self) {
        *self.directory.is_closed.write() = true;
        self.directory.cache.lock().files.clear();
        self.directory.reserve.release_all();
        self.queue.iter().for_each(AioQueue::wait_for_requests);
    }

    fn open_with(directory: &Path, settings: Settings) -> Result<Self> {
        let open_directory = || {
            let path = std::path::absolute(directory)?;
            tiermem_proto::durable_fs::create_directory(&path, 0o700)?;
            io::Result::Ok(Directory {
                handle: File::open(&path)?,
                path,
                settings,
                cache: Mutex::default(),
                reserve: SpaceReserve::default(),
                is_closed: RwLock::new(false),
            })
        };
        let opened = open_directory().map_err(|error| {
            convert_error(&error, format_args!("cannot open directory {}", directory.display()))
        })?;
        let queue = AioQueue::create(settings.queue_depth)
            .inspect_err(|error| tracing::info!(%error, "Linux AIO is unavailable; using threads"));
        let blocking_reads = Arc::new(Semaphore::new(MAX_BLOCKING_READ_COUNT));
        Ok(Self { directory: Arc::new(opened), queue: queue.ok(), blocking_reads })
    }

    /// Returns the queue and the open file if a request of `length` bytes can use AIO.
    fn prepare_aio(&self, name: FileName, length: usize) -> Option<(&AioQueue, Arc<File>)> {
        let queue = self.queue.as_ref().filter(|_| (1..=MAX_AIO_LENGTH).contains(&length))?;
        Some((queue, self.directory.cache.lock().get_file(name)?))
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Directory) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.directory.clone();
        let task = tokio::task::spawn_blocking(move || match &*directory.is_closed.read() {
            true => Err(StorageError::Fatal(format!("{} is closed", directory.path.display()))),
            false => operation(&directory),
        });
        match task.await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_) => Err(StorageError::Unavailable("the runtime is shutting down".into())),
        }
    }
}

#[async_trait]
impl Disk for DirectDisk {
    async fn list_files(&self) -> Result<Vec<(FileName, u64)>> {
        let files = self.run_blocking(Directory::list_files).await?;
        files.into_iter().map(|(name, metadata)| Ok((name, metadata?.len()))).collect()
    }

    async fn list_partly_readable_files(&self) -> Result<Vec<(FileName, Option<u64>)>> {
        let files = self.run_blocking(Directory::list_files).await?.into_iter();
        let convert_file = |(name, metadata): (_, Result<fs::Metadata>)| match metadata {
            Err(StorageError::Unreadable(_)) => Ok((name, None)),
            metadata => Ok((name, Some(metadata?.len()))),
        };
        // A running store may have deleted the file since its directory entry was read.
        let files =
            files.filter(|(_, metadata)| !matches!(metadata, Err(StorageError::NotFound(_))));
        files.map(convert_file).collect()
    }

    async fn list_sparse_files(&self) -> Result<Vec<(FileName, u64)>> {
        let files = self.run_blocking(Directory::list_files).await?.into_iter();
        let measure_file = |(name, metadata): (_, Result<fs::Metadata>)| {
            let metadata = metadata.ok()?;
            let unallocated_bytes = metadata.len().saturating_sub(get_allocated_bytes(&metadata));
            (unallocated_bytes > 0).then_some((name, unallocated_bytes))
        };
        Ok(files.filter_map(measure_file).collect())
    }

    async fn create_file(&self, name: FileName) -> Result<()> {
        self.run_blocking(move |directory| {
            let result = directory.reserve.run_write(|| File::create_new(directory.get_path(name)));
            result.map(drop).map_err(directory.describe_error("create", name))
        })
        .await
    }

    async fn rename_file(&self, old_name: FileName, new_name: FileName) -> Result<()> {
        self.run_blocking(move |directory| {
            let result = fs::rename(directory.get_path(old_name), directory.get_path(new_name));
            directory.close_file(old_name);
            result.map_err(directory.describe_error("rename", old_name))
        })
        .await
    }

    async fn delete_file(&self, name: FileName) -> Result<()> {
        self.run_blocking(move |directory| {
            let result = fs::remove_file(directory.get_path(name));
            directory.close_file(name);
            result.map_err(directory.describe_inode_error("delete", name))
        })
        .await
    }

    async fn sync_directory(&self) -> Result<()> {
        self.run_blocking(|directory| {
            directory.handle.sync_all().map_err(|error| convert_sync_error(&error, &directory.path))
        })
        .await
    }

    async fn refresh_file(&self, name: FileName) -> Result<()> {
        self.run_blocking(move |directory| {
            // The descriptor of a deleted file stays open, because it may have the only copy.
            directory
                .get_path(name)
                .metadata()
                .map_err(directory.describe_inode_error("find", name))?;
            directory.close_file(name);
            Ok(())
        })
        .await
    }

    async fn read(&self, name: FileName, offset: u64, length: usize) -> Result<Bytes> {
        if let Some((queue, file)) = self.prepare_aio(name, length) {
            let prefix_length = (offset % BLOCK_BYTES) as usize;
            let buffer = AlignedBuffer::allocate_zeroed(prefix_length + length);
            let result = queue.read_blocks(&file, offset - prefix_length as u64, buffer).await;
            // The blocking read below handles the end of the file and reports errors.
            if let Ok(Some(buffer)) = result {
                return Ok(buffer.into_bytes().slice(prefix_length..prefix_length + length));
            }
        }
        let permit = self.blocking_reads.clone().acquire_owned().await;
        self.run_blocking(move |directory| {
            let _permit = permit;
            let file = directory.open_file(name)?;
            read_aligned(&file, offset, length).map_err(|error| {
                let message = format!(
                    "cannot read {} at offset={offset}, length={length}: {error}",
                    directory.get_path(name).display()
                );
                match is_media_error(&error) {
                    true => StorageError::Unreadable(message),
                    false => StorageError::Unavailable(message),
                }
            })
        })
        .await
    }

    async fn write(
        &self,
        name: FileName,
        offset: u64,
        buffers: Vec<Bytes>,
        durability: Durability,
    ) -> Result<()> {
        self.run_blocking(move |directory| {
            let file = directory.open_file(name)?;
            (directory.reserve.run_write(|| write_aligned(&file, offset, &buffers)))
                .map_err(directory.describe_error("write", name))?;
            match durability {
                Durability::Deferred => Ok(()),
                Durability::Synced => directory.sync_file(&file, name),
            }
        })
        .await
    }

    async fn truncate(&self, name: FileName, length: u64) -> Result<()> {
        self.run_blocking(move |directory| {
            let file = directory.open_file(name)?;
            file.set_len(length).map_err(directory.describe_error("truncate", name))?;
            directory.sync_file(&file, name)
        })
        .await
    }

    async fn punch_holes(&self, name: FileName, ranges: Vec<Range<u64>>) -> Result<bool> {
        self.run_blocking(move |directory| {
            let file = directory.open_file(name)?;
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            for Range { start, end } in ranges {
                match rustix::io::retry_on_intr(|| fallocate(&*file, flags, start, end - start)) {
                    Ok(()) => {}
                    Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::PERM | Errno::INVAL) => {
                        return Ok(false);
                    }
                    Err(errno) => {
                        return Err(directory.describe_inode_error("punch a hole into", name)(
                            errno.into(),
                        ));
                    }
                }
            }
            Ok(true)
        })
        .await
    }

    async fn reserve_space(&self, size_bytes: u64) -> Result<()> {
        self.run_blocking(move |Directory { reserve, path, .. }| {
            reserve.allocate_space(path, size_bytes).map_err(|error| {
                convert_error(&error, format_args!("cannot reserve space in {}", path.display()))
            })
        })
        .await
    }

    async fn get_free_bytes(&self) -> Result<u64> {
        self.run_blocking(|directory| {
            let statistics = rustix::fs::fstatvfs(&directory.handle).map_err(|error| {
                let path = directory.path.display();
                convert_error(&error.into(), format_args!("cannot query the free space of {path}"))
            })?;
            Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
        })
        .await
    }
}

struct Directory {
    path: PathBuf,
    handle: File,
    settings: Settings,
    cache: Mutex<FileCache>,
    reserve: SpaceReserve,
    /// Each blocking operation holds it for reading.
    is_closed: RwLock<bool>,
}

/// The least recently used descriptors. Files are opened and closed outside its lock.
#[derive(Default)]
struct FileCache {
    files: BTreeMap<FileName, (Arc<File>, u64)>,
    use_count: u64,
    removal_count: u64,
}

impl FileCache {
    fn get_file(&mut self, name: FileName) -> Option<Arc<File>> {
        self.use_count += 1;
        let (file, last_use) = self.files.get_mut(&name)?;
        *last_use = self.use_count;
        Some(file.clone())
    }
}

impl Directory {
    fn get_path(&self, name: FileName) -> PathBuf {
        self.path.join(name.to_string())
    }

    fn describe_error(
        &self,
        verb: &'static str,
        name: FileName,
    ) -> impl FnOnce(io::Error) -> StorageError {
        move |error| {
            convert_error(&error, format_args!("cannot {verb} {}", self.get_path(name).display()))
        }
    }

    /// As [`Self::describe_error`], for an operation that begins with a read of the inode.
    fn describe_inode_error(
        &self,
        verb: &'static str,
        name: FileName,
    ) -> impl FnOnce(io::Error) -> StorageError {
        move |error| {
            let is_unreadable = matches!(name, FileName::Segment(_)) && is_media_error(&error);
            match self.describe_error(verb, name)(error) {
                StorageError::Fatal(message) if is_unreadable => StorageError::Unreadable(message),
                error => error,
            }
        }
    }

    /// Returns the result of the `stat` of each file.
    fn list_files(&self) -> Result<Vec<(FileName, Result<fs::Metadata>)>> {
        let describe_error =
            |error| convert_error(&error, format_args!("cannot list {}", self.path.display()));
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.path).map_err(describe_error)? {
            let entry = entry.map_err(describe_error)?;
            match entry.file_name().to_str().and_then(FileName::parse) {
                Some(name) => {
                    files.push((
                        name,
                        entry.metadata().map_err(self.describe_inode_error("find", name)),
                    ));
                }
                None if !self.settings.reports_unknown_files => {}
                None => tracing::warn!(path = %entry.path().display(), "ignoring an unknown file"),
            }
        }
        files.sort_unstable_by_key(|(name, _)| *name);
        Ok(files)
    }

    fn open_file(&self, name: FileName) -> Result<Arc<File>> {
        let (use_count, removal_count) = {
            let cache = &mut *self.cache.lock();
            if let Some(file) = cache.get_file(name) {
                return Ok(file);
            }
            (cache.use_count, cache.removal_count)
        };
        let mut options = OpenOptions::new();
        options.read(true).write(true);
        #[cfg(target_os = "linux")]
        std::os::unix::fs::OpenOptionsExt::custom_flags(
            &mut options,
            rustix::fs::OFlags::DIRECT.bits().cast_signed(),
        );
        let file =
            options.open(self.get_path(name)).map_err(self.describe_inode_error("open", name))?;
        let file = Arc::new(file);

        let mut cache = self.cache.lock();
        // A cached descriptor of a file that was deleted meanwhile would keep its blocks allocated.
        if cache.removal_count == removal_count {
            cache.files.entry(name).or_insert_with(|| (file.clone(), use_count));
        }
        if cache.files.len() > self.settings.max_cached_file_count {
            let oldest = cache.files.iter().min_by_key(|(_, (_, last_use))| *last_use);
            let _evicted = oldest.map(|(name, _)| *name).and_then(|name| cache.files.remove(&name));
            drop(cache);
        }
        Ok(file)
    }

    fn close_file(&self, name: FileName) {
        let mut cache = self.cache.lock();
        cache.removal_count += 1;
        let _file = cache.files.remove(&name);
        drop(cache);
    }

    fn sync_file(&self, file: &File, name: FileName) -> Result<()> {
        file.sync_data().map_err(|error| convert_sync_error(&error, &self.get_path(name)))
    }
}

fn convert_error(error: &io::Error, context: impl Display) -> StorageError {
    let message = format!("{context}: {error}");
    match (error.kind(), Errno::from_io_error(error)) {
        (ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge, _) => {
            StorageError::Full(message)
        }
        (ErrorKind::NotFound, _) => StorageError::NotFound(message),
        (_, Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM)) => StorageError::Unavailable(message),
        _ => StorageError::Fatal(message),
    }
}

/// The kernel may have dropped the unsynced state, so no error of a sync is retried.
fn convert_sync_error(error: &io::Error, path: &Path) -> StorageError {
    StorageError::Fatal(format!("fsync of {} failed: {error}", path.display()))
}

fn read_aligned(file: &File, offset: u64, length: usize) -> io::Result<Bytes> {
    let prefix_length = (offset % BLOCK_BYTES) as usize;
    let aligned_offset = offset - prefix_length as u64;
    let mut buffer = AlignedBuffer::allocate_zeroed(prefix_length + length);
    let mut read_length = 0;
    // An unaligned count means the end of the file, where `O_DIRECT` could not continue.
    while read_length < buffer.len() && read_length.is_multiple_of(BLOCK_BYTES as usize) {
        match file.read_at(&mut buffer[read_length..], aligned_offset + read_length as u64) {
            Ok(0) => break,
            Ok(count) => read_length += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    let end = read_length.min(prefix_length + length);
    Ok(buffer.into_bytes().slice(prefix_length.min(end)..end))
}

fn write_aligned(file: &File, offset: u64, buffers: &[Bytes]) -> io::Result<()> {
    assert!(offset.is_multiple_of(BLOCK_BYTES), "offset={offset} is not block-aligned");
    WRITE_BUFFER.with_borrow_mut(|aligned| {
        aligned.copy_buffers(buffers);
        file.write_all_at(aligned, offset)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_damaged_inode_of_a_segment_is_not_fatal() {
        let temporary = tempfile::tempdir().unwrap();
        let directory = DirectDisk::open(temporary.path()).unwrap().directory;
        let (node, boot) = Default::default();
        let segment = FileName::Segment(tiermem_proto::SegmentId { node, boot, sequence: 1 });
        let convert =
            |name, errno: Errno| directory.describe_inode_error("open", name)(errno.into());
        assert!(matches!(convert(segment, Errno::BADMSG), StorageError::Unreadable(_)));
        assert!(matches!(convert(segment, Errno::ACCESS), StorageError::Fatal(_)));
        assert!(matches!(convert(FileName::Log(1), Errno::BADMSG), StorageError::Fatal(_)));
    }

    /// On a frozen file system, a write from the calling thread would block all its tasks.
    #[test]
    fn overwrite_runs_only_on_a_blocking_thread() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
            let temporary = tempfile::tempdir().unwrap();
            let (disk, name) = (DirectDisk::open(temporary.path()).unwrap(), FileName::Log(1));
            let create_block = |byte| vec![Bytes::from(vec![byte; BLOCK_BYTES as usize])];
            disk.create_file(name).await.unwrap();
            disk.write(name, 0, create_block(0), Durability::Synced).await.unwrap();
            // `RWF_NOWAIT` declines a write that must update the modification time, so it takes several.
            for byte in 1..=20 {
                let (sender, receiver) = std::sync::mpsc::channel::<()>();
                tokio::task::spawn_blocking(move || receiver.recv());
                let mut write = disk.overwrite(name, 0, create_block(byte));
                let timeout = std::time::Duration::from_millis(20);
                assert!(tokio::time::timeout(timeout, &mut write).await.is_err(), "byte={byte}");
                drop(sender);
                write.await.unwrap();
            }
        });
    }

    #[test]
    fn errors_are_classified_by_errno() {
        type Constructor = fn(String) -> StorageError;
        let cases: [(Errno, Constructor); 5] = [
            (Errno::NOSPC, StorageError::Full),
            (Errno::DQUOT, StorageError::Full),
            (Errno::NOENT, StorageError::NotFound),
            (Errno::MFILE, StorageError::Unavailable),
            (Errno::IO, StorageError::Fatal),
        ];
        for (errno, create_expected) in cases {
            let error = io::Error::from(errno);
            assert_eq!(convert_error(&error, "write"), create_expected(format!("write: {error}")));
            assert!(matches!(
                convert_sync_error(&error, Path::new("file")),
                StorageError::Fatal(_)
            ));
        }
    }
}
