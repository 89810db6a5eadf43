//! The records in a frame, which are encoded with `postcard`. Variants may be added only at the end.

use std::borrow::Cow;

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, HardState};
use serde::{Deserialize, Serialize};
use tiermem_proto::ShardId;

/// An upper bound of the usual size of a record, without the data of its entry.
pub(super) const RECORD_OVERHEAD_BYTES: u64 = 24;

#[derive(Serialize, Deserialize)]
pub(super) enum Record<'a> {
    /// The entry with this index. It replaces all entries from that index.
    Append(ShardId, u64, Cow<'a, StoredEntry>),
    /// A live entry of an older file, with its index. It replaces no other entry.
    Copy(ShardId, u64, Cow<'a, StoredEntry>),
    SetHardState(ShardId, StoredHardState),
    /// With `u64::MAX`, it discards all entries.
    TruncateBefore(ShardId, u64),
    Remove(ShardId),
    /// A random value, which gives the first frame of a boot a checksum that no torn frame had.
    StartBoot(u64),
}

/// An [`Entry`] without its index, in half of its memory.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct StoredEntry {
    term: u64,
    data: Bytes,
    /// Absent for a normal entry without a context.
    kind_and_context: Option<Box<(EntryKind, Bytes)>>,
    /// This file or a later one has the newest record of the entry.
    #[serde(skip)]
    pub file_number: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum EntryKind {
    Normal,
    ConfigurationChange,
    JointConfigurationChange,
}

impl StoredEntry {
    pub fn new(entry: Entry, file_number: u64) -> Self {
        let Entry { entry_type, term, data, context, .. } = entry;
        let kind = match entry_type {
            EntryType::EntryNormal => EntryKind::Normal,
            EntryType::EntryConfChange => EntryKind::ConfigurationChange,
            EntryType::EntryConfChangeV2 => EntryKind::JointConfigurationChange,
        };
        let kind_and_context =
            (kind != EntryKind::Normal || !context.is_empty()).then(|| Box::new((kind, context)));
        Self { term, data, kind_and_context, file_number }
    }

    pub fn to_entry(&self, index: u64) -> Entry {
        let (kind, context) =
            self.kind_and_context.as_deref().cloned().unwrap_or((EntryKind::Normal, Bytes::new()));
        let entry_type = match kind {
            EntryKind::Normal => EntryType::EntryNormal,
            EntryKind::ConfigurationChange => EntryType::EntryConfChange,
            EntryKind::JointConfigurationChange => EntryType::EntryConfChangeV2,
        };
        let (term, data) = (self.term, self.data.clone());
        Entry { entry_type, term, index, data, context, ..Entry::default() }
    }

    /// The approximate size of its record.
    pub fn measure_record(&self) -> u64 {
        let context_length = self.kind_and_context.as_ref().map_or(0, |fields| fields.1.len());
        RECORD_OVERHEAD_BYTES + (self.data.len() + context_length) as u64
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct StoredHardState {
    term: u64,
    vote: u64,
    commit: u64,
    /// As [`StoredEntry::file_number`].
    #[serde(skip)]
    pub file_number: u64,
}

impl StoredHardState {
    pub fn new(&HardState { term, vote, commit, .. }: &HardState, file_number: u64) -> Self {
        Self { term, vote, commit, file_number }
    }

    pub fn to_hard_state(self) -> HardState {
        HardState { term: self.term, vote: self.vote, commit: self.commit, ..HardState::default() }
    }
}
