//! The layout of the log in raft-engine, with blocking calls.
//!
//! raft-engine copies old live entries to a second queue, and forgets a truncation once the file
//! that recorded it is purged. Recovery can then return discarded entries. To prevent that:
//! - The first live index of a group is stored with it, and recovery skips lower entries.
//! - A group that loses all entries is deleted, which is never forgotten, and created again.
//!
//! It also panics if entries are replaced, or their group is created again, while it copies them.
//! So a batch that does either excludes a purge.
//!
//! raft-engine also takes any damage in its last file for a torn write, and drops the remainder.
//! So batches are numbered, and a marker file has the number of a batch that was synced. The
//! marker needs no sync itself: it is a lower bound.
//!
//! Its recovery verifies the entries of only the last batch of a file. So a batch with entries is
//! synced before the next one is written.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use raft::eraftpb::{Entry, HardState};
use raft_engine::{Command, Config, Error, LogBatch, MessageExt, ReadableSize};
use tiermem_proto::{ShardId, codec, durable_fs};

use super::file::{SYNC_FAILURE, convert_sync_error};
use super::files::{Engine, LogFileSystem};
use super::headers::check_rewrite_headers;
use super::recovery::{
    delete_unused_files, hide_unused_files, list_log_files, persist_cached_pages,
};
use super::scrub::FileLengths;
use super::{LogWrite, StoredLog};
use crate::disk::SpaceReserve;
use crate::failure::{catch_recovery_panic, classify_io_error, parse_os_error};
use crate::{Result, StorageError};

/// Holds node-wide values. It is above every shard ID.
const NODE_GROUP: u64 = 1 << 32;
const HARD_STATE_KEY: &[u8] = b"hard_state";
const FIRST_INDEX_KEY: &[u8] = b"first_index";
const BATCH_NUMBER_KEY: &[u8] = b"batch_number";
pub(super) const SYNC_MARKER_FILE: &str = "last-synced-batch";

struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// Converts an error of the log in `directory`.
pub(super) fn classify_error(directory: &str, error: Error) -> StorageError {
    let subject = format!("Raft log {directory}");
    match error {
        Error::Io(error) => classify_io_error(&subject, &error),
        Error::TryAgain(_) => classify_io_error(&subject, &std::io::ErrorKind::StorageFull.into()),
        Error::Full | Error::Other(_) => StorageError::Fatal(format!("{subject} failed: {error}")),
        _ => StorageError::Corrupt(format!("{subject} is corrupt: {error}")),
    }
}

/// Opens or creates the engine in `directory`, with files of `file_bytes` each, and syncs them. It
/// truncates no file unless the recovery has read all of them, and has found every synced batch.
pub(super) fn open_engine(
    directory: &str,
    file_bytes: u64,
    lengths: &Arc<FileLengths>,
    reserve: &Arc<SpaceReserve>,
) -> Result<Engine, Error> {
    let path = Path::new(directory);
    durable_fs::create_directory(path, 0o700)?;
    persist_cached_pages(path)?;
    check_rewrite_headers(path)?;
    hide_unused_files(path)?;
    let config = Config {
        dir: directory.to_owned(),
        // Entries are mostly random IDs and checksums, and live for seconds.
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize(file_bytes),
        purge_threshold: ReadableSize(8 * file_bytes),
        ..Config::default()
    };
    let paths = list_log_files(path)?.into_iter().map(|(_, path)| path);
    let files = Arc::new(LogFileSystem::start_recovery(paths.collect(), reserve.clone()));
    let result =
        catch_read_panic(|| Engine::open_with(config, files.clone(), vec![lengths.clone()]));
    files.check_reads()?;
    if !matches!(result, Err(Error::Io(_) | Error::Other(_))) {
        files.check_opened_files()?;
    }
    let engine = result?;
    check_sync_marker(&engine)?;
    files.finish_recovery()?;
    delete_unused_files(path)?;
    lengths.measure_files(path)?;
    Ok(engine)
}

/// Runs a read of the files. The engine panics on some inconsistent ones, and on a lack of threads.
pub(super) fn catch_read_panic<T>(read: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    catch_recovery_panic(read).unwrap_or_else(|message| {
        Err(match parse_os_error(&message) {
            Some(error) => Error::Io(error),
            None if message.contains(SYNC_FAILURE) => Error::Other(message.into()),
            None => Error::Corruption(message),
        })
    })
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

/// Reads the logs of all groups that have entries or a hard state.
pub(super) fn read_logs(engine: &Engine) -> Result<BTreeMap<ShardId, StoredLog>, Error> {
    let mut logs = BTreeMap::new();
    for (shard, state) in read_group_states(engine)? {
        let mut log = StoredLog { hard_state: state.hard_state, entries: Vec::new() };
        if let Some((first, last)) = state.span {
            let group = shard.0.into();
            engine.fetch_entries_to::<RaftEntry>(group, first, last + 1, None, &mut log.entries)?;
        }
        if log != StoredLog::default() {
            logs.insert(shard, log);
        }
    }
    Ok(logs)
}

fn read_number(engine: &Engine, group: u64, key: &[u8]) -> Result<u64, Error> {
    engine.get(group, key).map_or(Ok(0), |bytes| {
        codec::decode(&bytes).map_err(|error| Error::Corruption(error.to_string()))
    })
}

fn read_group_states(engine: &Engine) -> Result<BTreeMap<ShardId, GroupState>, Error> {
    let mut states = BTreeMap::new();
    for group in engine.raft_groups() {
        let Ok(shard) = u32::try_from(group) else { continue };
        let first_live_index = read_number(engine, group, FIRST_INDEX_KEY)?;
        let first = engine.first_index(group).map(|first| first.max(first_live_index));
        let state = GroupState {
            hard_state: engine.get_message(group, HARD_STATE_KEY)?.unwrap_or_default(),
            span: first.zip(engine.last_index(group)).filter(|(first, last)| first <= last),
        };
        states.insert(ShardId(shard), state);
    }
    Ok(states)
}

#[derive(Clone, Default)]
struct GroupState {
    hard_state: HardState,
    /// The first and the last index.
    span: Option<(u64, u64)>,
}

/// One batch in the format of the engine.
#[derive(Default)]
struct BatchBuilder {
    batch: LogBatch,
    /// A purge makes a deletion durable by itself, so the rest of its batch must be durable too.
    requires_sync: bool,
    /// It overwrites entries or deletes a group.
    excludes_purge: bool,
}

impl BatchBuilder {
    fn add(&mut self, group: u64, state: &mut GroupState, write: LogWrite) -> Result<(), Error> {
        match write {
            LogWrite::Append(entries) => {
                let (Some(start), Some(end)) = (entries.first(), entries.last()) else {
                    return Ok(());
                };
                match state.span {
                    Some((first, _)) if start.index < first => self.clear_entries(group, state)?,
                    Some((_, last)) if start.index > last + 1 => {
                        let gap = format!("shard {group} appends {} after {last}", start.index);
                        return Err(Error::Other(gap.into()));
                    }
                    Some((_, last)) => self.excludes_purge |= start.index <= last,
                    None => {}
                }
                state.span = Some((state.span.map_or(start.index, |(first, _)| first), end.index));
                self.batch.add_entries::<RaftEntry>(group, &entries)
            }
            LogWrite::SetHardState(hard_state) => {
                state.hard_state = hard_state;
                self.batch.put_message(group, HARD_STATE_KEY.into(), &state.hard_state)
            }
            LogWrite::TruncateBefore(index) => match state.span {
                Some((_, last)) if index > last => self.clear_entries(group, state),
                Some((first, last)) if index > first => {
                    state.span = Some((index, last));
                    self.requires_sync = true;
                    self.batch.add_command(group, Command::Compact { index });
                    self.batch.put(group, FIRST_INDEX_KEY.into(), codec::encode(&index))
                }
                _ => Ok(()),
            },
            LogWrite::ClearEntries => self.clear_entries(group, state),
            LogWrite::Remove => {
                self.delete_group(group);
                *state = GroupState::default();
                Ok(())
            }
        }
    }

    fn clear_entries(&mut self, group: u64, state: &mut GroupState) -> Result<(), Error> {
        self.delete_group(group);
        state.span = None;
        self.batch.put_message(group, HARD_STATE_KEY.into(), &state.hard_state)
    }

    fn delete_group(&mut self, group: u64) {
        self.batch.add_command(group, Command::Clean);
        self.requires_sync = true;
        self.excludes_purge = true;
    }
}

/// The only writer of an engine.
pub(super) struct EngineWriter {
    engine: Arc<Engine>,
    groups: BTreeMap<ShardId, GroupState>,
    batch_number: u64,
    sync_marker: File,
    /// Must be held during a purge.
    pub purge_lock: Arc<Mutex<()>>,
}

impl EngineWriter {
    pub fn open(engine: Arc<Engine>) -> Result<Self, Error> {
        let path = Path::new(engine.path()).join(SYNC_MARKER_FILE);
        let sync_marker = File::options().write(true).create(true).truncate(false).open(&path)?;
        durable_fs::sync_parent(&path).map_err(convert_sync_error)?;
        let batch_number = read_number(&engine, NODE_GROUP, BATCH_NUMBER_KEY)?;
        let groups = read_group_states(&engine)?;
        Ok(Self { engine, groups, batch_number, sync_marker, purge_lock: Arc::default() })
    }

    /// Writes `writes` atomically. After an error nothing has changed.
    pub fn write(&mut self, writes: Vec<(ShardId, LogWrite)>, sync: bool) -> Result<(), Error> {
        let mut builder = BatchBuilder::default();
        let has_entries = writes.iter().any(|(_, write)| matches!(write, LogWrite::Append(_)));
        let mut changed_groups = BTreeMap::new();
        for (shard, write) in writes {
            let state = changed_groups
                .entry(shard)
                .or_insert_with(|| self.groups.get(&shard).cloned().unwrap_or_default());
            builder.add(shard.0.into(), state, write)?;
        }
        let purge_lock = builder.excludes_purge.then(|| self.purge_lock.clone());
        let _guard = purge_lock.as_ref().map(|lock| lock.lock());
        self.commit(builder.batch, sync || builder.requires_sync, has_entries)?;
        self.groups.extend(changed_groups);
        Ok(())
    }

    /// Removes all discarded entries from the files. The caller holds `purge_lock`, and has synced
    /// all batches.
    pub fn purge(&self) -> Result<(), Error> {
        super::purge::rewrite_files(&self.engine)
    }

    fn commit(&mut self, mut batch: LogBatch, sync: bool, has_entries: bool) -> Result<(), Error> {
        let batch_number = self.batch_number + 1;
        batch.put(NODE_GROUP, BATCH_NUMBER_KEY.into(), codec::encode(&batch_number))?;
        self.engine.write(&mut batch, sync || has_entries)?;
        self.batch_number = batch_number;
        if sync
            && let Err(error) = self.sync_marker.write_all_at(&encode_sync_marker(batch_number), 0)
        {
            tracing::debug!(%error, "cannot update the sync marker of the Raft log");
        }
        Ok(())
    }
}

fn encode_sync_marker(batch_number: u64) -> Vec<u8> {
    let number = batch_number.to_le_bytes();
    [&number[..], &codec::compute_checksum(&number).to_le_bytes()].concat()
}
