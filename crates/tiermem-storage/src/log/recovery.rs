//! Reads the files of the log at a start.
//!
//! A *chain* is a sequence of frames, from the start of a file, in which each frame has the checksum of its
//! predecessor. It is *complete* if it includes the `first_file_number` of its last frame. The log is the last
//! complete chain. What follows it is a torn tail, unless the marker or any valid frame proves that a later
//! frame was durable.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_proto::{ShardId, codec};

use super::Format5Log;
use super::disk_log::MAX_WRITES_IN_FLIGHT;
use super::frame::{FileReader, Frame, FrameHeader};
use super::live::{GroupLog, LiveRecords};
use super::marker::read_marker;
use super::record::{Record, StoredEntry, StoredHardState};
use super::state::{FORMAT_5_FILE_NUMBER, LogFile, LogState};
use crate::disk::{BLOCK_BYTES, Disk, FileName};
use crate::{Result, StorageError};

/// A chain lacks the records before its start, so its entries may have gaps until it is complete.
#[derive(Default)]
struct ReplayedGroup {
    hard_state: Option<StoredHardState>,
    entries: BTreeMap<u64, StoredEntry>,
}

#[derive(Default)]
struct Chain {
    groups: BTreeMap<ShardId, ReplayedGroup>,
    /// The end of the last frame in each file.
    end_offsets: BTreeMap<u64, u64>,
    last_header: FrameHeader,
    last_checksum: u64,
    /// See [`LogState::tail`].
    tail: Bytes,
}

impl Chain {
    fn is_complete(&self) -> bool {
        let first_number = self.end_offsets.keys().next();
        first_number.is_some_and(|number| *number <= self.last_header.first_file_number)
    }

    fn add_frame(&mut self, frame: Frame, file_number: u64) -> Result<()> {
        (self.last_header, self.last_checksum) = (frame.header, frame.checksum);
        self.end_offsets.insert(file_number, frame.end_offset as u64);
        let mut remainder = frame.records;
        while !remainder.is_empty() {
            let record;
            (record, remainder) = codec::decode_prefix(remainder)?;
            self.apply_record(record, file_number);
        }
        Ok(())
    }

    fn apply_record(&mut self, record: Record, file_number: u64) {
        let replaces_entries = matches!(record, Record::Append(..));
        match record {
            Record::Append(shard, index, entry) | Record::Copy(shard, index, entry) => {
                let entries = &mut self.groups.entry(shard).or_default().entries;
                while replaces_entries && entries.keys().next_back() >= Some(&index) {
                    entries.pop_last();
                }
                let mut entry = entry.into_owned();
                entry.file_number = file_number;
                entries.insert(index, entry);
            }
            Record::SetHardState(shard, mut hard_state) => {
                hard_state.file_number = file_number;
                self.groups.entry(shard).or_default().hard_state = Some(hard_state);
            }
            Record::TruncateBefore(shard, index) => {
                if let Some(group) = self.groups.get_mut(&shard) {
                    group.entries = group.entries.split_off(&index);
                }
            }
            Record::Remove(shard) => drop(self.groups.remove(&shard)),
            Record::StartBoot(_) => {}
        }
    }

    /// Continues this complete chain. `lengths` has all files, by number.
    fn into_state(self, lengths: &BTreeMap<u64, u64>) -> Result<LogState> {
        let mut state = LogState::default();
        for (shard, ReplayedGroup { hard_state, entries }) in self.groups {
            let first_index = entries.keys().next().copied().unwrap_or(0);
            if let Some(last_index) = entries.keys().next_back()
                && last_index - first_index != entries.len() as u64 - 1
            {
                return Err(StorageError::Invariant(format!(
                    "the Raft log of shard {shard} has {} entries from index={first_index} to \
                     index={last_index}",
                    entries.len()
                )));
            }
            let entries = entries.into_values().collect();
            state.live.add_group(shard, GroupLog { hard_state, first_index, entries });
        }
        let (&active_number, &end_offset) =
            self.end_offsets.last_key_value().expect("a complete chain has a frame");
        for (&number, &length) in lengths {
            let durable_offset = self.end_offsets.get(&number).copied().unwrap_or(0);
            let file = LogFile { number, length: length - length % BLOCK_BYTES, durable_offset };
            if number <= active_number { &mut state.files } else { &mut state.prepared_files }
                .push_back(file);
        }
        (state.end_offset, state.tail) = (end_offset, self.tail);
        (state.durable, state.last_checksum) = (self.last_header, self.last_checksum);
        state.sealed_number = self.last_header.number;
        state.last_file_number = lengths.keys().copied().fold(active_number, u64::max);
        Ok(state)
    }
}

/// Receives the files in order.
#[derive(Default)]
struct Replay {
    chain: Chain,
    earlier_complete_chain: Option<Chain>,
    /// The highest frame number that is known to have been durable.
    durable_number: u64,
}

impl Replay {
    fn add_file(&mut self, reader: FileReader) -> Result<()> {
        let mut end_offset = 0;
        for frame in reader.list_frames() {
            if frame.header.previous_checksum != self.chain.last_checksum {
                self.end_chain();
            }
            self.chain.add_frame(frame, reader.file_number)?;
            self.durable_number = self.durable_number.max(frame.header.durable_number);
            end_offset = frame.end_offset;
        }
        if end_offset > 0 {
            let block_offset = end_offset - end_offset % BLOCK_BYTES as usize;
            self.chain.tail = Bytes::copy_from_slice(&reader.content[block_offset..end_offset]);
        }
        let log_id = self.chain.last_header.log_id;
        self.durable_number = reader.find_durable_number(end_offset, log_id, self.durable_number);
        Ok(())
    }

    fn end_chain(&mut self) {
        let chain = std::mem::take(&mut self.chain);
        if chain.is_complete() {
            self.earlier_complete_chain = Some(chain);
        }
    }
}

/// Returns the state in which the log continues. See [`super::DiskLog::open`].
pub(super) async fn recover_state(
    disk: &dyn Disk,
    format_5_log: &dyn Format5Log,
    nonce: u64,
) -> Result<LogState> {
    let (mut lengths, mut has_marker, mut replay) = (BTreeMap::new(), false, Replay::default());
    for (name, length) in disk.list_files().await.map_err(convert_read_error)? {
        match name {
            FileName::Log(file_number) => {
                let content = disk.read(name, 0, length as usize).await;
                let content = &content.map_err(convert_read_error)?;
                replay.add_file(FileReader { file_number, content })?;
                lengths.insert(file_number, length);
            }
            FileName::LogMarker => {
                let number = read_marker(disk).await.map_err(convert_read_error)?;
                (has_marker, replay.durable_number) = (true, replay.durable_number.max(number));
            }
            _ => {}
        }
    }
    replay.end_chain();

    // A crash may have torn the first frame of a new log.
    let is_new = lengths.iter().all(|(number, length)| *number == 1 && *length <= BLOCK_BYTES);
    let mut state = match replay.earlier_complete_chain {
        Some(chain) if chain.last_header.number < replay.durable_number => {
            let (number, offset) = chain.end_offsets.last_key_value().expect("it has a frame");
            return Err(StorageError::Corrupt(format!(
                "Raft log is corrupt: it ends with frame {} in {} at offset={offset}, but frame {} \
                 was synced",
                chain.last_header.number,
                FileName::Log(*number),
                replay.durable_number
            )));
        }
        Some(chain) => chain.into_state(&lengths)?,
        None if has_marker || (!is_new && !format_5_log.has_files().await?) => {
            return Err(StorageError::Corrupt(format!(
                "Raft log is corrupt: a file with live records is missing or damaged; it has {} files",
                lengths.len()
            )));
        }
        None => {
            let mut state = LogState::default();
            if format_5_log.has_files().await? {
                state.live =
                    LiveRecords::from_logs(format_5_log.read_logs().await?, FORMAT_5_FILE_NUMBER);
            }
            state.durable.log_id = nonce;
            state
        }
    };
    state.start_boot(nonce);
    sync_last_files(disk, &state).await.map_err(convert_read_error)?;
    Ok(state)
}

/// A killed process may have left frames and names that are readable, but not durable.
async fn sync_last_files(disk: &dyn Disk, state: &LogState) -> Result<()> {
    for file in state.files.iter().rev().take(MAX_WRITES_IN_FLIGHT).chain(&state.prepared_files) {
        disk.sync_file(FileName::Log(file.number)).await?;
    }
    disk.sync_directory().await
}

/// A failed operation proves no damage, so it must not make the node discard its metadata.
fn convert_read_error(error: StorageError) -> StorageError {
    StorageError::Fatal(format!("I/O error in Raft log: {error}"))
}
