//! The entries of one replica in memory. The shared log on disk is read only at a restart.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::AppliedState;
use crate::replica::remove_attachment;

/// What an entry costs beside its data.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

fn measure_entry(entry: &Entry) -> u64 {
    ENTRY_OVERHEAD_BYTES + entry.data.len() as u64
}

pub(crate) struct MemoryLog {
    initial_hard_state: HardState,
    initial_configuration: ConfState,
    /// The entry before the first one.
    truncated_index: u64,
    truncated_term: u64,
    entries: VecDeque<Entry>,
    /// For each entry, the total size of the entries before it, truncated ones included.
    offsets: VecDeque<u64>,
    end_offset: u64,
}

impl MemoryLog {
    /// Joins the stored log with the state of the index. The log is dropped unless it continues
    /// that state, as after a crash during the installation of a snapshot.
    pub fn recover(applied: &AppliedState, mut hard_state: HardState, entries: Vec<Entry>) -> Self {
        let first_index = entries.first().map_or(0, |entry| entry.index);
        let applied_entry = (applied.index.checked_sub(first_index))
            .and_then(|position| entries.get(position as usize));
        let mut log = Self {
            initial_hard_state: HardState::default(),
            initial_configuration: applied.to_conf_state(),
            truncated_index: applied.index,
            truncated_term: applied.term,
            entries: VecDeque::new(),
            offsets: VecDeque::new(),
            end_offset: 0,
        };
        if first_index == applied.index + 1 {
            log.append(&entries);
        } else if applied_entry.is_some_and(|entry| entry.term == applied.term) {
            log.reset(first_index, entries[0].term);
            log.append(&entries[1..]);
        }
        hard_state.commit = hard_state.commit.clamp(applied.index, log.get_last_index());
        if hard_state.term < applied.term {
            (hard_state.term, hard_state.vote) = (applied.term, raft::INVALID_ID);
        }
        log.initial_hard_state = hard_state;
        log
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_truncated_index(&self) -> u64 {
        self.truncated_index
    }

    fn get_last_index(&self) -> u64 {
        self.truncated_index + self.entries.len() as u64
    }

    /// The size of the retained entries after `index`.
    pub fn measure_bytes_after(&self, index: u64) -> u64 {
        let offset = self.offsets.get(index.saturating_sub(self.truncated_index) as usize);
        offset.map_or(0, |offset| self.end_offset - offset)
    }

    /// The retained entries after `index`, which is at most the last index.
    pub fn iterate_entries_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.truncated_index) as usize..)
    }

    /// Appends `entries`, replacing any from the index of the first.
    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        let kept_count = (first.index - self.truncated_index - 1) as usize;
        self.end_offset = self.offsets.drain(kept_count..).next().unwrap_or(self.end_offset);
        self.entries.truncate(kept_count);
        for entry in entries {
            self.offsets.push_back(self.end_offset);
            self.end_offset += measure_entry(entry);
        }
        self.entries.extend(entries.iter().cloned());
    }

    /// Frees the attachment of the committed entry `index`.
    pub fn remove_attachment(&mut self, index: u64) {
        remove_attachment(&mut self.entries[(index - self.truncated_index - 1) as usize]);
    }

    /// Discards all entries; the log continues after a snapshot.
    pub fn reset(&mut self, index: u64, term: u64) {
        (self.truncated_index, self.truncated_term) = (index, term);
        self.offsets.clear();
        self.entries.clear();
    }

    /// Discards the oldest entries, up to `max_index`, until at most `retained_bytes` remain.
    pub fn truncate(&mut self, max_index: u64, retained_bytes: u64) {
        while self.measure_bytes_after(self.truncated_index) > retained_bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= max_index)
        {
            self.offsets.pop_front();
            (self.truncated_index, self.truncated_term) = (entry.index, entry.term);
        }
    }
}

impl Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.initial_hard_state.clone(), self.initial_configuration.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let first_index = self.truncated_index + 1;
        if low < first_index {
            return Err(StorageError::Compacted.into());
        }
        let max_size = max_size.into().unwrap_or(u64::MAX);
        let mut size = 0;
        let entries =
            self.entries.range((low - first_index) as usize..(high - first_index) as usize);
        // raft-rs applies the exact limit. It takes a shorter result for the end of the range.
        let entries = entries.take_while(|entry| {
            let is_within_limit = size <= max_size;
            size += (entry.data.len() + entry.context.len()) as u64;
            is_within_limit
        });
        Ok(entries.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.truncated_index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.truncated_term),
            Some(position) => (self.entries.get(position as usize - 1))
                .map(|entry| entry.term)
                .ok_or_else(|| StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.truncated_index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Only announces the gap. The follower fetches the rows by itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.truncated_index;
        snapshot.mut_metadata().term = self.truncated_term;
        Ok(snapshot)
    }
}
