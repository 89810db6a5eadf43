//! Reads the logs of all groups with raft-engine, and blocks.
//!
//! - The engine forgets a truncation once the file that recorded it is purged. So each group has its first
//!   live index, and lower entries are skipped.
//! - It takes any damage in its last file for a torn write, and drops the remainder. So batches are numbered,
//!   and a marker file has the number of a batch that was synced.

use std::path::Path;
use std::sync::Arc;

use raft::eraftpb::Entry;
use raft_engine::{Config, Error, MessageExt};
use tiermem_proto::{ShardId, codec};

use super::files::read_log_files;
use super::memory_files::MemoryFiles;
use crate::failure::{catch_recovery_panic, classify_io_error, parse_os_error};
use crate::log::{StoredLog, StoredLogs};
use crate::{Result, StorageError};

type Engine = raft_engine::Engine<MemoryFiles>;

/// Holds node-wide values. It is above every shard ID.
pub(super) const NODE_GROUP: u64 = 1 << 32;
pub(super) const HARD_STATE_KEY: &[u8] = b"hard_state";
pub(super) const FIRST_INDEX_KEY: &[u8] = b"first_index";
pub(super) const BATCH_NUMBER_KEY: &[u8] = b"batch_number";
pub(super) const SYNC_MARKER_FILE: &str = "last-synced-batch";

pub(super) struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// Returns the logs in `directory` that have entries or a hard state. It deletes no stored byte.
pub(super) fn read_logs(directory: &Path) -> Result<StoredLogs> {
    // The engine panics on some inconsistent files, and on a lack of threads.
    let result = catch_recovery_panic(|| recover_logs(directory)).unwrap_or_else(|message| {
        Err(parse_os_error(&message).map_or(Error::Corruption(message), Error::Io))
    });
    let subject = format!("Raft log {}", directory.display());
    result.map_err(|error| match error {
        Error::Io(error) => classify_io_error(&subject, &error),
        Error::TryAgain(_) | Error::Full | Error::Other(_) => {
            StorageError::Fatal(format!("{subject} failed: {error}"))
        }
        _ => StorageError::Corrupt(format!("{subject} is corrupt: {error}")),
    })
}

fn recover_logs(directory: &Path) -> Result<StoredLogs, Error> {
    let dir = directory.to_str().ok_or(Error::Other("its path is not valid UTF-8".into()))?.into();
    let files = read_log_files(directory)?.into_iter().collect();
    let files = Arc::new(MemoryFiles(parking_lot::Mutex::new(files)));
    let result = Engine::open_with_file_system(Config { dir, ..Config::default() }, files.clone());
    // The engine skips a file whose status it cannot read.
    if !matches!(result, Err(Error::Io(_) | Error::Other(_)))
        && let Some(path) = files.0.lock().keys().next()
    {
        let message = format!("cannot open {} as a regular file", path.display());
        return Err(std::io::Error::other(message).into());
    }
    let engine = result?;
    check_sync_marker(&engine)?;
    let mut logs = StoredLogs::new();
    for group in engine.raft_groups() {
        let Ok(shard) = u32::try_from(group) else { continue };
        let hard_state = engine.get_message(group, HARD_STATE_KEY)?.unwrap_or_default();
        let mut log = StoredLog { hard_state, entries: Vec::new() };
        let first_live_index = read_number(&engine, group, FIRST_INDEX_KEY)?;
        let first = engine.first_index(group).map(|first| first.max(first_live_index));
        if let Some((first, last)) = first.zip(engine.last_index(group))
            && first <= last
        {
            engine.fetch_entries_to::<RaftEntry>(group, first, last + 1, None, &mut log.entries)?;
        }
        if log != StoredLog::default() {
            logs.insert(ShardId(shard), log);
        }
    }
    Ok(logs)
}

/// Checks that `engine` has recovered every batch that is known to have been synced.
fn check_sync_marker(engine: &Engine) -> Result<(), Error> {
    let batch_number = read_number(engine, NODE_GROUP, BATCH_NUMBER_KEY)?;
    let marker = match std::fs::read(Path::new(engine.path()).join(SYNC_MARKER_FILE)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    if let Some(synced_number) = marker.first_chunk().copied().map(u64::from_le_bytes)
        && marker == encode_sync_marker(synced_number)
        && synced_number > batch_number
    {
        return Err(Error::Corruption(format!(
            "the log ends at batch {batch_number}, but batch {synced_number} was synced"
        )));
    }
    Ok(())
}

fn read_number(engine: &Engine, group: u64, key: &[u8]) -> Result<u64, Error> {
    engine.get(group, key).map_or(Ok(0), |bytes| {
        codec::decode(&bytes).map_err(|error| Error::Corruption(error.to_string()))
    })
}

pub(super) fn encode_sync_marker(batch_number: u64) -> Vec<u8> {
    let number = batch_number.to_le_bytes();
    [&number[..], &codec::compute_checksum(&number).to_le_bytes()].concat()
}
