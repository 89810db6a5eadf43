//! Removes discarded entries from the files of raft-engine.
//!
//! The engine keeps purged files for reuse, and a reused file keeps its old bytes beyond the
//! written part until it is closed. So the files that await reuse are deleted before each rotation.
//! The engine still lists them, and gets new files in their place from `LogFileSystem`.

use std::fs::File;
use std::io;
use std::path::Path;

use raft_engine::Error;
use raft_engine::internals::{FileId, FileNameExt, parse_reserved_file_name};

use super::files::Engine;
use super::scrub::is_in_use;
use super::store::read_logs;

/// The free space that a purge needs beside two copies of the live entries.
const HEADROOM_BYTES: u64 = 16 << 20;

/// Copies the live entries to new files and deletes all others. Nothing else may use `engine`.
pub(super) fn rewrite_files(engine: &Engine) -> Result<(), Error> {
    delete_reusable_files(engine)?;
    // The engine panics if a rewrite meets a corrupt entry or a full device.
    let logs = read_logs(engine)?;
    let entries = logs.values().flat_map(|log| &log.entries);
    let live_bytes: u64 = entries.map(|entry| entry.data.len() as u64).sum();
    let space = rustix::fs::statvfs(engine.path()).map_err(io::Error::from)?;
    if space.f_bavail * space.f_frsize < 2 * live_bytes + HEADROOM_BYTES {
        return Err(io::Error::from(io::ErrorKind::StorageFull).into());
    }
    engine.purge_manager().must_rewrite_append_queue(None, None);
    engine.purge_manager().must_rewrite_rewrite_queue();
    Ok(delete_reusable_files(engine)?)
}

fn delete_reusable_files(engine: &Engine) -> io::Result<()> {
    let directory = Path::new(engine.path());
    let names = std::fs::read_dir(directory)?.map(|file| Ok(file?.file_name()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    // A crash then leaves no gap in the sequence of files.
    names.sort();
    for name in names.iter().filter_map(|name| name.to_str()) {
        if parse_reserved_file_name(name).is_some()
            || FileId::parse_file_name(name).is_some_and(|id| !is_in_use(engine, id))
        {
            let file = File::options().write(true).open(directory.join(name))?;
            std::fs::remove_file(directory.join(name))?;
            // Recovery refuses an empty file, so the deletion must be durable first.
            File::open(directory)?.sync_all()?;
            // The engine keeps the file open, which would keep its blocks allocated.
            file.set_len(0)?;
        }
    }
    Ok(())
}
