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

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use raft::eraftpb::{Entry, HardState};
use raft_engine::{Command, Config, Error, LogBatch, MessageExt, ReadableSize};
use tiermem_proto::{ShardId, codec, durable_fs};

use super::engine_files::{Engine, LogFileSystem};
use super::engine_headers::{check_rewrite_headers, sync_log_files};
use super::engine_scrub::FileLengths;
use super::{LogWrite, StoredLog};
use crate::failure::classify_io_error;
use crate::{Result, StorageError};

/// Holds node-wide values. It is above every shard ID.
const NODE_GROUP: u64 = 1 << 32;
const HARD_STATE_KEY: &[u8] = b"hard_state";
const FIRST_INDEX_KEY: &[u8] = b"first_index";
const BATCH_NUMBER_KEY: &[u8] = b"batch_number";
const SYNC_MARKER_FILE: &str = "last-synced-batch";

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

/// Opens or creates the engine in `directory`, with files of `file_bytes` each.
pub(super) fn open_engine(
    directory: &str,
    file_bytes: u64,
    lengths: &Arc<FileLengths>,
) -> Result<Engine, Error> {
    durable_fs::create_directory(Path::new(directory), 0o700)?;
    check_rewrite_headers(Path::new(directory))?;
    let config = Config {
        dir: directory.to_owned(),
        // Entries are mostly random IDs and checksums, and live for seconds.
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize(file_bytes),
        purge_threshold: ReadableSize(8 * file_bytes),
        ..Config::default()
    };
    let engine = Engine::open_with(config, Arc::new(LogFileSystem), vec![lengths.clone()])?;
    lengths.measure_files(Path::new(directory))?;
    Ok(engine)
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
    /// Checks that `engine` has recovered every batch that is known to have been synced, and syncs
    /// its files.
    pub fn open(engine: Arc<Engine>) -> Result<Self, Error> {
        let path = Path::new(engine.path()).join(SYNC_MARKER_FILE);
        let sync_marker = File::options().write(true).create(true).truncate(false).open(&path)?;
        let batch_number = read_number(&engine, NODE_GROUP, BATCH_NUMBER_KEY)?;
        let marker = std::fs::read(&path)?;
        if let Some(synced_number) = marker.first_chunk().copied().map(u64::from_le_bytes)
            && marker == encode_sync_marker(synced_number)
            && synced_number > batch_number
        {
            return Err(Error::Corruption(format!(
                "the log ends at batch {batch_number}, but batch {synced_number} was synced"
            )));
        }
        sync_log_files(Path::new(engine.path()))?;
        let groups = read_group_states(&engine)?;
        Ok(Self { engine, groups, batch_number, sync_marker, purge_lock: Arc::default() })
    }

    /// Writes `writes` atomically. After an error nothing has changed.
    pub fn write(&mut self, writes: Vec<(ShardId, LogWrite)>, sync: bool) -> Result<(), Error> {
        let mut builder = BatchBuilder::default();
        let mut changed_groups = BTreeMap::new();
        for (shard, write) in writes {
            let state = changed_groups
                .entry(shard)
                .or_insert_with(|| self.groups.get(&shard).cloned().unwrap_or_default());
            builder.add(shard.0.into(), state, write)?;
        }
        let purge_lock = builder.excludes_purge.then(|| self.purge_lock.clone());
        let _guard = purge_lock.as_ref().map(|lock| lock.lock());
        self.commit(builder.batch, sync || builder.requires_sync)?;
        self.groups.extend(changed_groups);
        Ok(())
    }

    /// Removes all discarded entries from the files.
    pub fn purge(&mut self) -> Result<(), Error> {
        // The rewrite makes truncations durable, so the rest of their batches must be durable too.
        self.write(Vec::new(), true)?;
        let _guard = self.purge_lock.lock();
        super::engine_purge::rewrite_files(&self.engine)
    }

    fn commit(&mut self, mut batch: LogBatch, sync: bool) -> Result<(), Error> {
        let batch_number = self.batch_number + 1;
        batch.put(NODE_GROUP, BATCH_NUMBER_KEY.into(), codec::encode(&batch_number))?;
        self.engine.write(&mut batch, sync).inspect_err(|_| self.delete_empty_files())?;
        self.batch_number = batch_number;
        if sync
            && let Err(error) = self.sync_marker.write_all_at(&encode_sync_marker(batch_number), 0)
        {
            tracing::debug!(%error, "cannot update the sync marker of the Raft log");
        }
        Ok(())
    }

    /// On a full device, the engine creates its next file, cannot write the header, and continues
    /// in the previous file. Recovery would then refuse a torn write there, as it is not the last.
    fn delete_empty_files(&self) {
        for file in std::fs::read_dir(self.engine.path()).into_iter().flatten().flatten() {
            let is_log_file = file.path().extension().is_some_and(|suffix| suffix == "raftlog");
            if is_log_file && file.metadata().is_ok_and(|metadata| metadata.len() == 0) {
                let _ = std::fs::remove_file(file.path());
            }
        }
    }
}

fn encode_sync_marker(batch_number: u64) -> Vec<u8> {
    let number = batch_number.to_le_bytes();
    [&number[..], &codec::compute_checksum(&number).to_le_bytes()].concat()
}
