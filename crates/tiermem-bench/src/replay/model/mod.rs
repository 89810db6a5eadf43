//! The expected versions of one group, and the verification of reads against them.
//!
//! Version 0 is the preloaded state, and each sent commit adds one version. A refused commit
//! leaves a version equal to its predecessor. Invariants:
//! - At most one commit is in flight, and it is the latest version.
//! - `floor` is the newest version that was acknowledged or that a completed read required.
//! - A read is correct if it matches a version between the floor when it was sent and the latest
//!   version when it completed.
//! - Only descriptors are stored, and a revision is dropped once no read can return it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};

use super::trace::{Commit, Kind, Preload};
use crate::payload::WriteId;

/// What a read returned for one object, after the verification of its bytes.
#[derive(Clone, Debug, PartialEq)]
pub enum Observation {
    Absent,
    Payload { kind: Kind, write: WriteId },
    Trace { length: u64, first_offset: u64, records: Vec<WriteId> },
}

/// The records that a read requests from each trace.
#[derive(Clone, Debug)]
pub enum Selection {
    /// The newest records.
    Tail(u64),
    /// A range of offsets.
    Page(Range<u64>),
}

impl Selection {
    fn resolve_offsets(&self, length: u64) -> Range<u64> {
        match self {
            Self::Tail(count) => length.saturating_sub(*count)..length,
            Self::Page(offsets) => offsets.start.min(length)..offsets.end.min(length),
        }
    }
}

/// A read in flight. It keeps the versions from its floor in the model.
#[must_use]
pub struct PendingRead {
    floor: u64,
}

/// The sizes of the latest version of an object.
pub enum ObjectSizes {
    /// 0 for an absent object.
    Payload(u32),
    Trace(Vec<u32>),
}

#[derive(Clone, Debug)]
enum Content {
    Absent,
    Payload {
        kind: Kind,
        line: u64,
        size: u32,
    },
    /// Indexes of all records that were ever appended under this name.
    Trace(Range<usize>),
}

#[derive(Clone, Copy)]
struct RecordWrite {
    line: u64,
    index: u32,
    size: u32,
}

#[derive(Default)]
struct ObjectHistory {
    /// The content from each version on, in ascending order. Before the first, it is absent.
    revisions: VecDeque<(u64, Content)>,
    records: VecDeque<RecordWrite>,
    dropped_record_count: usize,
}

impl ObjectHistory {
    fn get_content(&self, version: u64) -> &Content {
        let count = self.revisions.partition_point(|(first_version, _)| *first_version <= version);
        count.checked_sub(1).map_or(&Content::Absent, |index| &self.revisions[index].1)
    }

    fn list_records(&self, indexes: Range<usize>) -> impl Iterator<Item = &RecordWrite> {
        let dropped_count = self.dropped_record_count;
        self.records.range(indexes.start - dropped_count..indexes.end - dropped_count)
    }

    fn append_records(&mut self, version: u64, line: u64, sizes: &[u32]) {
        let indexes = match self.get_content(version) {
            Content::Trace(indexes) => indexes.clone(),
            _ => self.get_record_end()..self.get_record_end(),
        };
        // Records beyond the current content belong to a refused append.
        self.records.truncate(indexes.end - self.dropped_record_count);
        self.records.extend((0..).zip(sizes).map(|(index, &size)| RecordWrite {
            line,
            index,
            size,
        }));
        self.revisions.push_back((version, Content::Trace(indexes.start..self.get_record_end())));
    }

    fn get_record_end(&self) -> usize {
        self.dropped_record_count + self.records.len()
    }

    /// Drops what only versions below `min_version` contain.
    fn drop_revisions(&mut self, min_version: u64) {
        while self.revisions.get(1).is_some_and(|(version, _)| *version <= min_version) {
            if let Some((_, Content::Trace(indexes))) = self.revisions.pop_front()
                && !matches!(self.revisions[0].1, Content::Trace(_))
            {
                self.records.drain(..indexes.end - self.dropped_record_count);
                self.dropped_record_count = indexes.end;
            }
        }
    }

    fn matches_observation(
        &self,
        version: u64,
        selection: &Selection,
        actual: &Observation,
    ) -> bool {
        match (self.get_content(version), actual) {
            (Content::Absent, Observation::Absent) => true,
            (&Content::Payload { kind, line, .. }, actual) => {
                *actual == Observation::Payload { kind, write: WriteId { commit: line, index: 0 } }
            }
            (Content::Trace(indexes), Observation::Trace { length, first_offset, records }) => {
                let offsets = selection.resolve_offsets(indexes.len() as u64);
                let selected =
                    indexes.start + offsets.start as usize..indexes.start + offsets.end as usize;
                let expected = self
                    .list_records(selected)
                    .map(|record| WriteId { commit: record.line, index: record.index.into() });
                *length == indexes.len() as u64
                    && (records.is_empty() || *first_offset == offsets.start)
                    && expected.eq(records.iter().copied())
            }
            _ => false,
        }
    }
}

/// The model of one group.
#[derive(Default)]
pub struct GroupModel {
    /// Every object that a preload or a commit has named, also if it is absent now.
    objects: BTreeMap<String, ObjectHistory>,
    latest_version: u64,
    floor: u64,
    /// The number of reads in flight for each floor.
    pending_read_counts: BTreeMap<u64, usize>,
}

impl GroupModel {
    /// Adds the object of the preload record at `line` to version 0.
    pub fn add_preload(&mut self, line: u64, preload: &Preload) {
        let history = self.objects.entry(preload.object.clone()).or_default();
        history.revisions.reserve_exact(1);
        match (preload.kind, preload.get_sizes()) {
            (Kind::Trace, sizes) => history.append_records(0, line, sizes),
            (kind, sizes) => {
                history.revisions.push_back((0, Content::Payload { kind, line, size: sizes[0] }));
            }
        }
    }

    /// Adds the version of the commit at `line`, which is sent after this call.
    pub fn begin_commit(&mut self, line: u64, commit: &Commit) {
        self.latest_version += 1;
        let version = self.latest_version;
        for put in &commit.puts {
            let content = Content::Payload { kind: put.kind, line, size: put.size };
            self.prepare_history(&put.object).revisions.push_back((version, content));
        }
        for append in &commit.appends {
            self.prepare_history(&append.object).append_records(
                version,
                line,
                &append.record_sizes,
            );
        }
        for name in &commit.deletes {
            self.prepare_history(name).revisions.push_back((version, Content::Absent));
        }
    }

    fn prepare_history(&mut self, name: &str) -> &mut ObjectHistory {
        let min_version = self.pending_read_counts.keys().next().copied().unwrap_or(self.floor);
        let history = self.objects.entry(name.to_owned()).or_default();
        history.drop_revisions(min_version);
        history
    }

    /// Records that the commit in flight was acknowledged.
    pub fn acknowledge_commit(&mut self) {
        self.floor = self.latest_version;
    }

    /// Removes the effects of `commit`, which is in flight. Fails if a read has returned them.
    pub fn refuse_commit(&mut self, commit: &Commit) -> Result<(), String> {
        for name in commit.list_objects() {
            self.objects.get_mut(name).expect("begin_commit added it").revisions.pop_back();
        }
        if self.floor == self.latest_version {
            return Err("the commit was refused after a read had returned its effects".into());
        }
        Ok(())
    }

    /// Returns the version of the last sent commit.
    pub fn get_latest_version(&self) -> u64 {
        self.latest_version
    }

    /// Returns whether `name` was a trace when it last existed, counting the commit in flight.
    pub fn is_trace(&self, name: &str) -> bool {
        let revisions = self.objects.get(name).into_iter().flat_map(|history| &history.revisions);
        let last_content = revisions.rev().find(|(_, content)| !matches!(content, Content::Absent));
        matches!(last_content, Some((_, Content::Trace(_))))
    }

    /// Lists every object that was ever named, with its sizes in the latest version.
    pub fn list_objects(&self) -> impl Iterator<Item = (&String, ObjectSizes)> {
        self.objects.iter().map(|(name, history)| {
            let sizes = match history.get_content(self.latest_version) {
                Content::Absent => ObjectSizes::Payload(0),
                Content::Payload { size, .. } => ObjectSizes::Payload(*size),
                Content::Trace(indexes) => ObjectSizes::Trace(
                    history.list_records(indexes.clone()).map(|record| record.size).collect(),
                ),
            };
            (name, sizes)
        })
    }

    /// Registers a read that is sent after this call.
    pub fn begin_read(&mut self) -> PendingRead {
        *self.pending_read_counts.entry(self.floor).or_default() += 1;
        PendingRead { floor: self.floor }
    }

    /// Unregisters a read.
    pub fn end_read(&mut self, read: PendingRead) {
        let count = self.pending_read_counts.get_mut(&read.floor).expect("begin_read added it");
        *count -= 1;
        if *count == 0 {
            self.pending_read_counts.remove(&read.floor);
        }
    }

    /// Verifies a read that completed when the latest version was `max_version`.
    pub fn check_read(
        &mut self,
        read: &PendingRead,
        max_version: u64,
        selection: &Selection,
        observations: &[(&str, Observation)],
    ) -> Result<(), String> {
        let versions = read.floor..=max_version;
        let matches_version = |&version: &u64| {
            observations.iter().all(|entry| self.matches_observation(version, selection, entry))
        };
        // If several versions match, the read proves only the oldest.
        match versions.clone().find(matches_version) {
            Some(version) => {
                self.floor = self.floor.max(version);
                Ok(())
            }
            None => Err(self.describe_mismatch(versions, selection, observations)),
        }
    }

    fn matches_observation(
        &self,
        version: u64,
        selection: &Selection,
        (name, actual): &(&str, Observation),
    ) -> bool {
        match self.objects.get(*name) {
            Some(history) => history.matches_observation(version, selection, actual),
            None => *actual == Observation::Absent,
        }
    }

    fn describe_mismatch(
        &self,
        versions: RangeInclusive<u64>,
        selection: &Selection,
        observations: &[(&str, Observation)],
    ) -> String {
        let unmatched = observations.iter().find(|entry| {
            !versions.clone().any(|version| self.matches_observation(version, selection, entry))
        });
        let Some((name, actual)) = unmatched else {
            return format!("the objects belong to different versions in {versions:?}");
        };
        let history = self.objects.get(*name);
        let expected = history.map_or(&Content::Absent, |h| h.get_content(*versions.start()));
        format!(
            "object {name:?} matches no version in {versions:?}: the oldest holds {expected:?}, \
             and the read returned {:.300}",
            format!("{actual:?}")
        )
    }
}

#[cfg(test)]
mod tests;
