//! The sequential specification of one group.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use imbl::Vector;

use super::ordering::{Position, SEQUENCE_COUNT};
use super::{Call, Commit, CommitOutcome, Snapshot, WriteId};

#[derive(Clone, Debug, Default)]
pub(super) struct GroupState {
    exists: bool,
    /// `None` after a commit whose answer was lost, until a call reveals the version.
    version: Option<u64>,
    /// The highest version that has been revealed. Versions are never reused.
    max_version: u64,
    objects: BTreeMap<u8, WriteId>,
    /// Includes the trimmed records, which are below `start_offset`.
    records: Vector<WriteId>,
    start_offset: u64,
    /// Summarizes `records`, so that comparing states does not depend on their number.
    record_hash: u64,
}

impl GroupState {
    fn get_identity(&self) -> impl Eq + Hash + '_ {
        (
            self.exists,
            self.version,
            self.max_version,
            &self.objects,
            self.record_hash,
            self.start_offset,
        )
    }

    fn has_version(&self, version: u64) -> bool {
        match self.exists {
            true => self.version == Some(version),
            false => version == 0,
        }
    }

    fn apply(&mut self, commit: &Commit) {
        if commit.deletes_group {
            *self = Self { max_version: self.max_version, ..Self::default() };
        }
        self.objects.retain(|name, _| !commit.deletes.contains(name));
        self.objects.extend(&commit.puts);
        for record in &commit.records {
            self.records.push_back(*record);
            self.record_hash = (self.record_hash ^ record).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            self.record_hash = self.record_hash.rotate_left(29);
        }
        let length = self.records.len() as u64;
        let kept_offset = commit.kept_record_count.map(|count| length.saturating_sub(count));
        let trim_offset = commit.trim_offset.max(kept_offset).unwrap_or(0);
        self.start_offset = trim_offset.clamp(self.start_offset, length);
        self.exists |= !commit.puts.is_empty() || !commit.records.is_empty();
        self.version = None;
    }

    /// Accepts `version` as the current one, if it can be.
    fn reveal_version(&mut self, version: u64) -> bool {
        if self.exists && self.version.is_none() && version > self.max_version {
            (self.version, self.max_version) = (Some(version), version);
        }
        self.has_version(version)
    }

    fn step_commit(&mut self, commit: &Commit, outcome: CommitOutcome) -> bool {
        let holds = commit.if_version.is_none_or(|version| self.has_version(version));
        match outcome {
            CommitOutcome::Applied { version, first_offset } => {
                self.apply(commit);
                let offset = (self.records.len() - commit.records.len()) as u64;
                holds && self.reveal_version(version) && first_offset.is_none_or(|o| o == offset)
            }
            CommitOutcome::Conflict => !holds,
            CommitOutcome::Refused => true,
            CommitOutcome::Unknown => {
                if holds {
                    self.apply(commit);
                }
                true
            }
        }
    }

    fn step_read(&mut self, tail: Option<u64>, snapshot: &Snapshot) -> bool {
        let length = self.records.len();
        let first_offset = length.saturating_sub(tail.map_or(length, |tail| tail as usize));
        let first_offset = first_offset.max(self.start_offset as usize);
        self.reveal_version(snapshot.version)
            && snapshot.objects == self.objects
            && (tail == Some(0) || snapshot.first_offset == first_offset as u64)
            && self.records.skip(first_offset).iter().eq(&snapshot.records)
    }
}

impl PartialEq for GroupState {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl Eq for GroupState {}

impl Hash for GroupState {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_identity().hash(hasher);
    }
}

#[derive(Clone)]
pub(super) struct GroupModel;

impl porcupine_rs::Model for GroupModel {
    /// With the index of the next call of each sequence.
    type State = (GroupState, [u32; SEQUENCE_COUNT]);
    type Op = (Call, Option<Position>);
    type Metadata = ();

    fn init() -> Self::State {
        Default::default()
    }

    fn step((state, indexes): &Self::State, (call, position): &Self::Op) -> (bool, Self::State) {
        let mut next_indexes = *indexes;
        if let Some((sequence, index)) = *position {
            if index != indexes[sequence as usize] {
                return (false, Self::init());
            }
            next_indexes[sequence as usize] += 1;
        }
        let mut state = state.clone();
        let is_legal = match call {
            Call::Commit(commit, outcome) => state.step_commit(commit, *outcome),
            Call::Read { tail, snapshot } => state.step_read(*tail, snapshot),
        };
        (is_legal, (state, next_indexes))
    }
}
