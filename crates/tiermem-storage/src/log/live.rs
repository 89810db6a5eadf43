//! The live records of all groups, and the files that they keep in use.
//!
//! An entry shares its data with the replica that has appended it, so a rewrite reads no file.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb::Entry;
use tiermem_proto::{ShardId, codec};

use super::record::{RECORD_OVERHEAD_BYTES, Record, StoredEntry, StoredHardState};
use super::{LogWrite, StoredLog, StoredLogs};
use crate::{Result, StorageError};

/// One call of [`LiveRecords::copy_records`] visits at most this many entries, because appends wait for it.
const MAX_VISITED_ENTRY_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct GroupLog {
    pub hard_state: Option<StoredHardState>,
    /// The index of the first of `entries`.
    pub first_index: u64,
    pub entries: VecDeque<StoredEntry>,
}

/// The size of the live records, by their `file_number`. No value is 0.
#[derive(Default)]
struct FileUsage(BTreeMap<u64, u64>);

impl FileUsage {
    fn add_bytes(&mut self, file_number: u64, bytes: u64) {
        *self.0.entry(file_number).or_default() += bytes;
    }

    fn remove_bytes(&mut self, file_number: u64, bytes: u64) {
        let live_bytes = self.0.get_mut(&file_number).expect("each live record is counted");
        *live_bytes -= bytes;
        if *live_bytes == 0 {
            self.0.remove(&file_number);
        }
    }

    fn move_record(&mut self, file_number: &mut u64, new_file_number: u64, bytes: u64) {
        self.add_bytes(new_file_number, bytes);
        self.remove_bytes(std::mem::replace(file_number, new_file_number), bytes);
    }
}

/// Where new records go.
pub(super) struct RecordOutput<'a> {
    /// The frame in `buffer` will be written to this file or a later one.
    pub file_number: u64,
    pub buffer: &'a mut Vec<u8>,
}

impl RecordOutput<'_> {
    fn add_record(&mut self, record: &Record) {
        codec::append_encoding(record, self.buffer);
    }
}

/// The group and the entry index at which a rewrite continues.
pub(super) type RewriteCursor = (ShardId, u64);

#[derive(Default)]
pub(super) struct LiveRecords {
    groups: BTreeMap<ShardId, GroupLog>,
    usage: FileUsage,
    /// The owner frees them outside its lock.
    pub discarded_entries: Vec<StoredEntry>,
}

impl LiveRecords {
    /// Adopts `logs`, which are in the file `file_number`.
    pub fn from_logs(logs: StoredLogs, file_number: u64) -> Self {
        let mut records = Self::default();
        for (shard, StoredLog { hard_state, entries }) in logs {
            let group = GroupLog {
                hard_state: Some(StoredHardState::new(&hard_state, file_number)),
                first_index: entries.first().map_or(0, |entry| entry.index),
                entries: entries.into_iter().map(|e| StoredEntry::new(e, file_number)).collect(),
            };
            records.add_group(shard, group);
        }
        records
    }

    /// `shard` must be new.
    pub fn add_group(&mut self, shard: ShardId, group: GroupLog) {
        if let Some(hard_state) = group.hard_state {
            self.usage.add_bytes(hard_state.file_number, RECORD_OVERHEAD_BYTES);
        }
        for entry in &group.entries {
            self.usage.add_bytes(entry.file_number, entry.measure_record());
        }
        self.groups.insert(shard, group);
    }

    pub fn to_logs(&self) -> StoredLogs {
        let logs = self.groups.iter().map(|(shard, group)| {
            let hard_state = group.hard_state.unwrap_or_default().to_hard_state();
            let entries = group.entries.iter().zip(group.first_index..=u64::MAX);
            let entries = entries.map(|(entry, index)| entry.to_entry(index)).collect();
            (*shard, StoredLog { hard_state, entries })
        });
        logs.filter(|(_, log)| *log != StoredLog::default()).collect()
    }

    /// The oldest file that may have a live record.
    pub fn get_first_file_number(&self) -> Option<u64> {
        self.usage.0.keys().next().copied()
    }

    /// The approximate size of all live records.
    pub fn measure_records(&self) -> u64 {
        self.usage.0.values().sum()
    }

    /// Applies `write`, and adds its records to `output`. Fails if it would leave a gap between entries.
    pub fn apply_write(
        &mut self,
        shard: ShardId,
        write: LogWrite,
        output: &mut RecordOutput,
    ) -> Result<()> {
        match write {
            LogWrite::Append(entries) => return self.append_entries(shard, entries, output),
            LogWrite::SetHardState(hard_state) => {
                let hard_state = StoredHardState::new(&hard_state, output.file_number);
                output.add_record(&Record::SetHardState(shard, hard_state));
                self.usage.add_bytes(output.file_number, RECORD_OVERHEAD_BYTES);
                let previous = self.groups.entry(shard).or_default().hard_state.replace(hard_state);
                self.discard_hard_state(previous);
            }
            LogWrite::TruncateBefore(index) => {
                output.add_record(&Record::TruncateBefore(shard, index));
                self.discard_entries(shard, 0, index);
            }
            LogWrite::ClearEntries => {
                return self.apply_write(shard, LogWrite::TruncateBefore(u64::MAX), output);
            }
            LogWrite::Remove => {
                output.add_record(&Record::Remove(shard));
                self.discard_entries(shard, 0, u64::MAX);
                let previous = self.groups.remove(&shard).and_then(|group| group.hard_state);
                self.discard_hard_state(previous);
            }
        }
        Ok(())
    }

    fn append_entries(
        &mut self,
        shard: ShardId,
        entries: Vec<Entry>,
        output: &mut RecordOutput,
    ) -> Result<()> {
        let Some(start_index) = entries.first().map(|entry| entry.index) else { return Ok(()) };
        self.discard_entries(shard, start_index, u64::MAX);
        let group = self.groups.entry(shard).or_default();
        if group.entries.is_empty() {
            group.first_index = start_index;
        }
        for entry in entries {
            let index = group.first_index + group.entries.len() as u64;
            if entry.index != index {
                return Err(StorageError::Fatal(format!(
                    "shard {shard} appends index={} to the Raft log, expected {index}",
                    entry.index
                )));
            }
            let entry = StoredEntry::new(entry, output.file_number);
            output.add_record(&Record::Append(shard, index, Cow::Borrowed(&entry)));
            self.usage.add_bytes(output.file_number, entry.measure_record());
            group.entries.push_back(entry);
        }
        Ok(())
    }

    fn discard_hard_state(&mut self, hard_state: Option<StoredHardState>) {
        if let Some(hard_state) = hard_state {
            self.usage.remove_bytes(hard_state.file_number, RECORD_OVERHEAD_BYTES);
        }
    }

    /// Discards the entries in `start_index..end_index`, which are a prefix or a suffix.
    fn discard_entries(&mut self, shard: ShardId, start_index: u64, end_index: u64) {
        let Some(GroupLog { first_index, entries, .. }) = self.groups.get_mut(&shard) else {
            return;
        };
        let [start, end] = [start_index, end_index]
            .map(|index| index.saturating_sub(*first_index).min(entries.len() as u64) as usize);
        if start == 0 {
            *first_index += end as u64;
        }
        self.discarded_entries.extend(entries.drain(start..end).inspect(|entry| {
            self.usage.remove_bytes(entry.file_number, entry.measure_record());
        }));
        if start < end && entries.capacity() > 4 * entries.len() {
            entries.shrink_to(2 * entries.len());
        }
    }

    /// Copies about `max_bytes` of the live records of the files before `end_file_number` to `output`.
    /// Returns the copied bytes, and the next cursor unless all such records have been copied.
    pub fn copy_records(
        &mut self,
        (start_shard, start_index): RewriteCursor,
        end_file_number: u64,
        max_bytes: u64,
        output: &mut RecordOutput,
    ) -> (u64, Option<RewriteCursor>) {
        let (mut copied_bytes, mut visited_count) = (0, 0);
        for (&shard, group) in self.groups.range_mut(start_shard..) {
            if let Some(hard_state) = &mut group.hard_state
                && hard_state.file_number < end_file_number
            {
                output.add_record(&Record::SetHardState(shard, *hard_state));
                let bytes = RECORD_OVERHEAD_BYTES;
                self.usage.move_record(&mut hard_state.file_number, output.file_number, bytes);
            }
            let start_index = if shard == start_shard { start_index } else { 0 };
            let start_position = start_index.saturating_sub(group.first_index) as usize;
            for position in start_position..group.entries.len() {
                let (entry, index) =
                    (&mut group.entries[position], group.first_index + position as u64);
                if copied_bytes >= max_bytes || visited_count == MAX_VISITED_ENTRY_COUNT {
                    return (copied_bytes, Some((shard, index)));
                }
                visited_count += 1;
                if entry.file_number < end_file_number {
                    output.add_record(&Record::Copy(shard, index, Cow::Borrowed(entry)));
                    let bytes = entry.measure_record();
                    self.usage.move_record(&mut entry.file_number, output.file_number, bytes);
                    copied_bytes += bytes;
                }
            }
        }
        (copied_bytes, None)
    }
}
