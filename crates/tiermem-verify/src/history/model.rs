//! The sequential specification of one group.
//!
//! No call records an expiry. The model therefore notes which objects may have expired so far, and the
//! next read decides.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::Range;

use imbl::Vector;

use super::ordering::{Position, SEQUENCE_COUNT};
use super::{Call, Commit, CommitOutcome, RESTORED_VERSION, Snapshot, WriteId};

/// An effect that may follow the end of its call does so within this time.
const MAX_DELAY_US: i64 = 3_600_000_000;

#[derive(Clone, Debug, Default)]
pub(super) struct GroupState {
    exists: bool,
    /// `None` after a commit whose answer was lost, until a call reveals the version.
    version: Option<u64>,
    /// The highest version that has been revealed. Versions are never reused.
    max_version: u64,
    objects: BTreeMap<u8, WriteId>,
    /// For each object with a TTL, the earliest time at which that can end.
    expiry_times: BTreeMap<u8, i64>,
    /// Those of `objects` that may have expired before the current version.
    possibly_expired: BTreeSet<u8>,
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
            &self.expiry_times,
            &self.possibly_expired,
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

    /// Assumes that the objects whose TTL can end by `time` may have expired. Returns whether there is any.
    fn allow_expiries(&mut self, time: i64) -> bool {
        let due = self.expiry_times.iter().filter(|(_, expiry_time)| **expiry_time <= time);
        let names = Vec::from_iter(due.map(|(name, _)| *name));
        self.possibly_expired.extend(&names);
        if !names.is_empty() {
            self.version = None;
        }
        !names.is_empty()
    }

    fn remove_object(&mut self, name: &u8) {
        self.objects.remove(name);
        self.expiry_times.remove(name);
        self.possibly_expired.remove(name);
    }

    /// `commit` takes effect within `times`.
    fn apply(&mut self, commit: &Commit, times: Range<i64>) {
        if commit.if_version.is_none() {
            self.allow_expiries(times.end);
        }
        if commit.deletes_group {
            *self = Self { max_version: self.max_version, ..Self::default() };
        }
        commit.deletes.iter().chain(commit.puts.keys()).for_each(|name| self.remove_object(name));
        self.objects.extend(&commit.puts);
        for (name, ttl_us) in &commit.ttls_us {
            match ttl_us.filter(|_| self.objects.contains_key(name)) {
                Some(ttl_us) => self.expiry_times.insert(*name, times.start + ttl_us as i64),
                None => self.expiry_times.remove(name),
            };
        }
        for record in &commit.records {
            self.records.push_back(*record);
            self.record_hash = (self.record_hash ^ record).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            self.record_hash = self.record_hash.rotate_left(29);
        }
        let length = self.records.len() as u64;
        let kept_offset = commit.kept_record_count.map(|count| length.saturating_sub(count));
        let trim_offset = commit.trim_offset.max(kept_offset).unwrap_or(0);
        self.start_offset = trim_offset.clamp(self.start_offset, length);
        // A commit without operations creates its group too.
        self.exists =
            !commit.deletes_group || !commit.puts.is_empty() || !commit.records.is_empty();
        self.version = None;
    }

    /// Accepts `version` as the current one, if it can be.
    fn reveal_version(&mut self, version: u64) -> bool {
        if self.exists && self.version.is_none() && version > self.max_version {
            (self.version, self.max_version) = (Some(version), version);
        }
        self.has_version(version)
    }

    fn step_commit(&mut self, commit: &Commit, outcome: CommitOutcome, times: Range<i64>) -> bool {
        let holds = commit.if_version.is_none_or(|version| self.has_version(version));
        match outcome {
            CommitOutcome::Applied { version, first_offset } => {
                self.apply(commit, times);
                let offset = (self.records.len() - commit.records.len()) as u64;
                holds && self.reveal_version(version) && first_offset.is_none_or(|o| o == offset)
            }
            CommitOutcome::Conflict => {
                !holds || commit.if_version.is_some() && self.allow_expiries(times.end)
            }
            CommitOutcome::Refused => true,
            CommitOutcome::Unknown => {
                if holds {
                    self.apply(commit, times.start..times.end + MAX_DELAY_US);
                }
                true
            }
        }
    }

    /// Removes the objects that `snapshot` lacks, if they can have expired by `end_time`. Returns false if
    /// only an expiry can explain its version, and it lacks no object.
    fn resolve_expiries(&mut self, snapshot: &Snapshot, end_time: i64) -> bool {
        let needs_expiry = self.version.is_some_and(|version| version != snapshot.version);
        if self.version != Some(snapshot.version) {
            self.allow_expiries(end_time);
        }
        let mut expired = std::mem::take(&mut self.possibly_expired);
        expired.retain(|name| !snapshot.objects.contains_key(name));
        expired.iter().for_each(|name| self.remove_object(name));
        !needs_expiry || !expired.is_empty()
    }

    fn step_read(&mut self, tail: Option<u64>, snapshot: &Snapshot, end_time: i64) -> bool {
        if snapshot.version == RESTORED_VERSION {
            let snapshot = Snapshot { version: RESTORED_VERSION - 1, ..snapshot.clone() };
            return self.clone().step_read(tail, &snapshot, end_time + MAX_DELAY_US);
        }
        let length = self.records.len();
        let first_offset = length.saturating_sub(tail.map_or(length, |tail| tail as usize));
        let first_offset = first_offset.max(self.start_offset as usize);
        self.resolve_expiries(snapshot, end_time)
            && self.reveal_version(snapshot.version)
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
    /// With the start and the end of the call.
    type Op = (Call, Range<i64>, Option<Position>);
    type Metadata = ();

    fn init() -> Self::State {
        Default::default()
    }

    fn step(
        (state, indexes): &Self::State,
        (call, times, position): &Self::Op,
    ) -> (bool, Self::State) {
        let mut next_indexes = *indexes;
        if let Some((sequence, index)) = *position {
            if index != indexes[sequence as usize] {
                return (false, Self::init());
            }
            next_indexes[sequence as usize] += 1;
        }
        let mut state = state.clone();
        let is_legal = match call {
            Call::Commit(commit, outcome) => state.step_commit(commit, *outcome, times.clone()),
            Call::Read { tail, snapshot } => state.step_read(*tail, snapshot, times.end),
        };
        (is_legal, (state, next_indexes))
    }
}
