//! The disk, the scheduler and the catalog, which all parts of a store share. All I/O of a store
//! passes through here, where it is scheduled by priority.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tiermem_proto::SegmentId;
use tiermem_proto::fault::{Bug, is_planted};

use super::Lifetime;
use super::catalog::Catalog;
use super::catalog::spares::Spare;
use crate::disk::{BLOCK_BYTES, Disk, Durability, FileName};
use crate::scheduler::{CHUNK_BYTES, LatencyClass, Priority, Scheduler};
use crate::{Result, StorageError, Tasks};

/// The chunks of one background read that may be in flight, if the scheduler admits them.
const CHUNK_CONCURRENCY: usize = 4;

pub(super) struct SegmentFiles {
    pub disk: Arc<dyn Disk>,
    pub scheduler: Arc<Scheduler>,
    pub catalog: Mutex<Catalog>,
    /// [`Self::retire_segment`] holds it for reading, because the catalog learns of a spare after its rename.
    pub retirement_lock: tokio::sync::RwLock<()>,
    pub tasks: Tasks,
}

impl SegmentFiles {
    /// Stops the node if `result` is a fatal error.
    pub fn stop_if_fatal<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(error @ StorageError::Fatal(_)) = &result {
            self.tasks.fail(error.clone());
        }
        result
    }

    pub async fn refresh_free_bytes(&self) -> Result<()> {
        let free_bytes = self.disk.get_free_bytes().await?;
        self.catalog.lock().set_device_free_bytes(free_bytes);
        Ok(())
    }

    /// Gives the unmeasured segments their lengths, if their inodes have become readable.
    pub async fn measure_segments(&self) -> Result<()> {
        if self.catalog.lock().unmeasured.is_empty() {
            return Ok(());
        }
        for file in self.disk.list_partly_readable_files().await? {
            let mut catalog = self.catalog.lock();
            if let (FileName::Segment(id), Some(length)) = file
                && catalog.unmeasured.remove(&id)
            {
                catalog.update_segment(id, length, false);
            }
        }
        Ok(())
    }

    /// Durably creates an open segment, and returns it with the length of its file, which is 0
    /// unless a spare was reused.
    pub async fn create_segment(
        &self,
        priority: Priority,
        lifetime: Option<Lifetime>,
    ) -> Result<(SegmentId, u64)> {
        let (id, spare) = {
            let mut catalog = self.catalog.lock();
            let id = catalog.allocate_id();
            // Listed at once, so that no listed segment has a later sequence than an unlisted one.
            catalog.update_segment(id, 0, true);
            catalog.set_lifetime(id, lifetime);
            (id, catalog.take_spare_for(priority))
        };
        let create_file = async {
            let name = FileName::Segment(id);
            match spare {
                Some(spare) => self.disk.rename_file(FileName::Spare(spare.id), name).await?,
                None => self.disk.create_file(name).await?,
            }
            // This precedes any write, so the old name of a spare never returns with new content.
            self.disk.sync_directory().await
        };
        create_file.await.inspect_err(|_| self.catalog.lock().remove_segment(id))?;
        Ok((id, spare.map_or(0, |spare| spare.length)))
    }

    /// Deletes a segment, and keeps its file as a spare if one is needed.
    pub async fn retire_segment(self: &Arc<Self>, id: SegmentId) -> Result<()> {
        let _retirement = self.retirement_lock.read().await;
        if self.catalog.lock().should_keep_file(id) {
            match self.disk.rename_file(FileName::Segment(id), FileName::Spare(id)).await {
                Ok(()) => {
                    self.disk.sync_directory().await?;
                    self.catalog.lock().add_spare(id);
                    self.start_disposals();
                    return Ok(());
                }
                Err(StorageError::Full(_) | StorageError::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        self.delete_segment(id).await
    }

    /// Deletes the spare files that `take_spare` selects, and measures the free space.
    pub async fn reclaim_spares(
        &self,
        take_spare: fn(&mut Catalog) -> Option<Spare>,
    ) -> Result<()> {
        loop {
            self.refresh_free_bytes().await?;
            let Some(spare) = take_spare(&mut self.catalog.lock()) else { return Ok(()) };
            self.disk.delete_file(FileName::Spare(spare.id)).await?;
        }
    }

    /// Durably deletes a segment and its file.
    pub async fn delete_segment(&self, id: SegmentId) -> Result<()> {
        match self.disk.delete_file(FileName::Segment(id)).await {
            Ok(()) | Err(StorageError::NotFound(_)) => self.catalog.lock().remove_segment(id),
            Err(error) => return Err(error),
        }
        self.disk.sync_directory().await
    }

    /// Reads `length` bytes at `offset`, or fewer at the end of the file.
    pub async fn read_range(
        &self,
        id: SegmentId,
        offset: u64,
        length: u64,
        priority: Priority,
    ) -> Result<Bytes> {
        let name = FileName::Segment(id);
        if priority == Priority::Foreground {
            let read = self.disk.read(name, offset, length as usize);
            return self.scheduler.run_foreground(LatencyClass::Read, length, read).await;
        }
        let (disk, scheduler, end) = (self.disk.clone(), self.scheduler.clone(), offset + length);
        let read_chunks = async move {
            let chunk_starts = (offset - offset % BLOCK_BYTES..end).step_by(CHUNK_BYTES as usize);
            let reads = chunk_starts.map(|aligned_start| {
                let start = aligned_start.max(offset);
                let chunk_bytes = end.min(aligned_start + CHUNK_BYTES) - start;
                scheduler.run_chunk(
                    priority,
                    chunk_bytes,
                    disk.read(name, start, chunk_bytes as usize),
                )
            });
            let reads: Vec<_> = reads.collect();
            let mut chunks: Vec<_> =
                stream::iter(reads).buffered(CHUNK_CONCURRENCY).try_collect().await?;
            Ok(if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() })
        };
        // The scheduler admits one chunk at a time, so none may wait for a busy foreground thread.
        self.tasks.run_in_background(read_chunks).await
    }

    /// Writes and syncs one frame. `is_overwrite` says that its range has been written before.
    pub async fn write_frame(
        &self,
        id: SegmentId,
        mut offset: u64,
        buffers: Vec<Bytes>,
        priority: Priority,
        is_overwrite: bool,
    ) -> Result<()> {
        let name = FileName::Segment(id);
        let mut remaining_bytes: u64 = buffers.iter().map(|buffer| buffer.len() as u64).sum();
        if priority == Priority::Foreground {
            let write = if is_planted(Bug::SkippedFsync) {
                self.disk.write(name, offset, buffers, Durability::Deferred)
            } else if is_overwrite {
                self.disk.overwrite(name, offset, buffers)
            } else {
                self.disk.write(name, offset, buffers, Durability::Synced)
            };
            return self
                .scheduler
                .run_foreground(LatencyClass::Write, remaining_bytes, write)
                .await;
        }
        for chunk in split_into_chunks(buffers) {
            let chunk_bytes = remaining_bytes.min(CHUNK_BYTES);
            remaining_bytes -= chunk_bytes;
            let durability =
                if remaining_bytes == 0 { Durability::Synced } else { Durability::Deferred };
            let write = self.disk.write(name, offset, chunk, durability);
            self.scheduler.run_chunk(priority, chunk_bytes, write).await?;
            offset += chunk_bytes;
        }
        Ok(())
    }
}

/// Regroups `buffers` so that each group but the last has `CHUNK_BYTES` bytes.
fn split_into_chunks(buffers: Vec<Bytes>) -> Vec<Vec<Bytes>> {
    let mut chunks: Vec<Vec<Bytes>> = Vec::new();
    let mut free_length = 0;
    for mut buffer in buffers {
        while !buffer.is_empty() {
            if free_length == 0 {
                chunks.push(Vec::new());
                free_length = CHUNK_BYTES as usize;
            }
            let piece = buffer.split_to(free_length.min(buffer.len()));
            free_length -= piece.len();
            chunks.last_mut().expect("a chunk was added").push(piece);
        }
    }
    chunks
}

/// Space that is promised to a write. Dropping it returns the space.
pub(super) struct Reservation {
    files: Arc<SegmentFiles>,
    bytes: u64,
}

impl Reservation {
    pub async fn acquire(
        files: &Arc<SegmentFiles>,
        bytes: u64,
        priority: Priority,
    ) -> Result<Self> {
        if files.catalog.lock().is_limited_by_device(bytes, priority) {
            files.stop_if_fatal(files.reclaim_spares(Catalog::take_spare).await)?;
        }
        files.catalog.lock().reserve_bytes(bytes, priority)?;
        Ok(Self { files: files.clone(), bytes })
    }

    pub fn split_off(&mut self, bytes: u64) -> Self {
        self.bytes -= bytes;
        Self { files: self.files.clone(), bytes }
    }

    /// Returns the space under the caller's lock, in exchange for the charge of a segment.
    pub fn release(&mut self, catalog: &mut Catalog) {
        catalog.release_bytes(std::mem::take(&mut self.bytes));
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.files.catalog.lock().release_bytes(self.bytes);
        }
    }
}
