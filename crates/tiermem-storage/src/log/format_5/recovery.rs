//! Prepares the directory of raft-engine for its recovery. No step deletes a byte.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use raft_engine::internals::{FileId, FileNameExt, LogQueue};
use tiermem_proto::durable_fs::sync_directory;

use super::file::convert_sync_error;
use super::scrub::starts_with_valid_batch;
use crate::failure::create_stray_file_error;
use crate::scheduler::CHUNK_BYTES;
use crate::scrub::read_chunk;

/// Each queue, with the name that hides its unused last file from the engine.
pub(super) const UNUSED_FILE_NAMES: [(LogQueue, &str); 2] =
    [(LogQueue::Append, "unused-append-file"), (LogQueue::Rewrite, "unused-rewrite-file")];

/// Lists the files of both queues, by sequence number. It refuses a name on which the engine
/// panics, or which it takes for a second file with the same number.
pub(super) fn list_log_files(directory: &Path) -> io::Result<Vec<(FileId, PathBuf)>> {
    let mut files = Vec::new();
    for file in fs::read_dir(directory)? {
        let (name, path) = file.map(|file| (file.file_name(), file.path()))?;
        match name.to_str().filter(|name| name.is_ascii()).map(FileId::parse_file_name) {
            Some(Some(id)) if *id.build_file_name() == name => files.push((id, path)),
            Some(None) => {}
            _ => return Err(create_stray_file_error(&path)),
        }
    }
    files.sort_by_key(|(id, _)| id.seq);
    Ok(files)
}

/// Makes the device have what the recovery will read. A killed process leaves dirty pages, which
/// are synced. A failed fsync leaves pages that count as clean, which are written again. They must
/// not be dropped instead: ext4 then fails their reads until it is mounted again.
pub(super) fn persist_cached_pages(directory: &Path) -> io::Result<()> {
    for (_, path) in list_log_files(directory)? {
        let file = File::options().read(true).write(true).open(&path)?;
        file.sync_data().map_err(convert_sync_error)?;
        let length = file.metadata()?.len();
        for offset in (0..length).step_by(CHUNK_BYTES as usize) {
            let mut cached = vec![0; CHUNK_BYTES.min(length - offset) as usize];
            file.read_exact_at(&mut cached, offset)?;
            if !read_chunk(&path, offset).is_ok_and(|stored| stored == cached) {
                file.write_all_at(&cached, offset)?;
                file.sync_data().map_err(convert_sync_error)?;
            }
        }
    }
    Ok(())
}

/// Renames the last file of each queue if it has no batch. After a failed rotation the engine has
/// continued in the previous file, whose unwritten tail it tolerates only in the last one.
pub(super) fn hide_unused_files(directory: &Path) -> io::Result<()> {
    for (queue, unused_name) in UNUSED_FILE_NAMES {
        let mut files = list_log_files(directory)?;
        files.retain(|(id, _)| id.queue == queue);
        let [.., (previous, _), (last, path)] = &files[..] else { continue };
        let is_unused = match queue {
            // A reused file has old batches. The sync marker detects a damaged first batch.
            LogQueue::Append => !starts_with_valid_batch(&fs::read(path)?, *last),
            LogQueue::Rewrite => {
                let header = super::headers::FILE_HEADER;
                path.metadata()?.len() <= header.len() as u64 && fs::read(path)? != header
            }
        };
        if is_unused && previous.seq + 1 == last.seq {
            fs::rename(path, directory.join(unused_name))?;
        }
    }
    Ok(())
}

/// Deletes what [`hide_unused_files`] has renamed, and syncs `directory`.
pub(super) fn delete_unused_files(directory: &Path) -> io::Result<()> {
    for (_, name) in UNUSED_FILE_NAMES {
        if directory.join(name).try_exists()? {
            fs::remove_file(directory.join(name))?;
        }
    }
    sync_directory(directory).map_err(convert_sync_error)
}
