//! Checks that one group is linearizable, without serializing its turns.
//!
//! The store chooses the order of concurrent commits. Each acknowledgement and each recall reveals
//! a part of that order through the trace length: a commit's *position* is the number of commits
//! before it. Invariants:
//! - A position holds one commit, and a commit has one position.
//! - An operation takes effect after everything that had completed when it was sent.
//! - A commit that was refused or has not been sent has no position.

use super::content::{COMMIT_RECORD_COUNT, PRELOAD_COMMIT, TAIL_COMMIT_COUNT, TAIL_RECORD_COUNT};
use crate::payload::WriteId;

const UNKNOWN: u32 = u32::MAX;
const REFUSED: u32 = u32::MAX - 1;

/// An answer that a correct store cannot give.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongAnswer {
    #[error("the {object} is absent")]
    Missing { object: &'static str },
    #[error("the {object} of {size} bytes matches no write to this group")]
    Corrupt { object: &'static str, size: usize },
    #[error("the trace tail has {record_count} records, expected {TAIL_RECORD_COUNT}")]
    TailLength { record_count: usize },
    #[error("the record at tail_index={tail_index} is {write:?}, which breaks the append order")]
    RecordOrder { tail_index: usize, write: WriteId },
    #[error("mixed commits: state={state}, vector_page={vector_page}, trace={trace}")]
    MixedSnapshot { state: u64, vector_page: u64, trace: u64 },
    #[error("blob {expected} holds the data of blob {actual}")]
    BlobMismatch { expected: u32, actual: u64 },
    #[error("trace_length={trace_length} is stale: at least {min_trace_length} was required")]
    Stale { trace_length: u64, min_trace_length: u64 },
    #[error("trace_length={trace_length} is impossible after {sent_count} sent commits")]
    ImpossibleLength { trace_length: u64, sent_count: usize },
    #[error("commit {commit} is visible although it was refused or never sent")]
    InvalidCommit { commit: u32 },
    #[error("commit {commit} was applied at position {first} and at position {second}")]
    DuplicatedCommit { commit: u32, first: u32, second: u32 },
    #[error("position {position} held commit {first} and now holds commit {second}")]
    LostCommit { position: u32, first: u32, second: u32 },
}

/// The number of commits that were known to be applied when an operation was sent.
#[derive(Clone, Copy, Debug)]
pub struct Floor(usize);

/// A commit in flight.
#[derive(Debug)]
pub struct PendingCommit {
    /// The commit number.
    pub commit: u32,
    floor: Floor,
}

/// What is known about the commit order of one group. It grows by 8 bytes for each commit.
pub struct GroupVerifier {
    position_by_commit: Vec<u32>,
    /// Its length is the current floor.
    commit_by_position: Vec<u32>,
    /// The numbers of the acknowledged blobs; never empty.
    blob_numbers: Vec<u32>,
}

impl GroupVerifier {
    /// Creates the verifier of a preloaded group.
    pub fn new() -> Self {
        Self {
            position_by_commit: (0..=PRELOAD_COMMIT).collect(),
            commit_by_position: (0..=PRELOAD_COMMIT).collect(),
            blob_numbers: vec![PRELOAD_COMMIT],
        }
    }

    /// Returns the floor of an operation that is sent after this call.
    pub fn get_floor(&self) -> Floor {
        Floor(self.commit_by_position.len())
    }

    /// Maps a random `selector` to an acknowledged blob.
    pub fn select_blob(&self, selector: u32) -> u32 {
        self.blob_numbers[selector as usize % self.blob_numbers.len()]
    }

    /// Checks a recall whose trace ends with the commits `tail`.
    pub fn check_recall(
        &mut self,
        floor: Floor,
        trace_length: u64,
        tail: [u32; TAIL_COMMIT_COUNT],
    ) -> Result<(), WrongAnswer> {
        let commit_count = self.check_trace_length(trace_length, floor.0)?;
        let positions = commit_count - TAIL_COMMIT_COUNT..commit_count;
        positions.zip(tail).try_for_each(|(position, commit)| self.bind_position(position, commit))
    }

    /// Checks a read of the whole trace, which consists of `commits`.
    pub fn check_trace(
        &mut self,
        floor: Floor,
        trace_length: u64,
        commits: &[u32],
    ) -> Result<(), WrongAnswer> {
        if self.check_trace_length(trace_length, floor.0)? != commits.len() {
            return Err(WrongAnswer::Missing { object: "start of the trace" });
        }
        (0..).zip(commits).try_for_each(|(position, commit)| self.bind_position(position, *commit))
    }

    /// The number of acknowledged blobs. Each selector below it names another one.
    pub fn count_blobs(&self) -> usize {
        self.blob_numbers.len()
    }

    /// Numbers a commit that is sent after this call.
    pub fn begin_commit(&mut self) -> PendingCommit {
        let commit = self.position_by_commit.len() as u32;
        self.position_by_commit.push(UNKNOWN);
        PendingCommit { commit, floor: self.get_floor() }
    }

    /// Checks an acknowledgement. A commit with an unknown outcome needs no call.
    pub fn acknowledge_commit(
        &mut self,
        pending: PendingCommit,
        trace_length: u64,
        adds_blob: bool,
    ) -> Result<(), WrongAnswer> {
        let commit_count = self.check_trace_length(trace_length, pending.floor.0 + 1)?;
        self.bind_position(commit_count - 1, pending.commit)?;
        if adds_blob {
            self.blob_numbers.push(pending.commit);
        }
        Ok(())
    }

    /// Checks that a refused commit has not been visible, and forbids that from now on.
    pub fn refuse_commit(&mut self, pending: PendingCommit) -> Result<(), WrongAnswer> {
        match std::mem::replace(&mut self.position_by_commit[pending.commit as usize], REFUSED) {
            UNKNOWN => Ok(()),
            _ => Err(WrongAnswer::InvalidCommit { commit: pending.commit }),
        }
    }

    /// Converts `trace_length` to a commit count of at least `min_commit_count`.
    fn check_trace_length(
        &self,
        trace_length: u64,
        min_commit_count: usize,
    ) -> Result<usize, WrongAnswer> {
        let min_trace_length = (min_commit_count * COMMIT_RECORD_COUNT) as u64;
        if trace_length < min_trace_length {
            return Err(WrongAnswer::Stale { trace_length, min_trace_length });
        }
        let sent_count = self.position_by_commit.len();
        let commit_count = trace_length as usize / COMMIT_RECORD_COUNT;
        if !trace_length.is_multiple_of(COMMIT_RECORD_COUNT as u64) || commit_count > sent_count {
            return Err(WrongAnswer::ImpossibleLength { trace_length, sent_count });
        }
        Ok(commit_count)
    }

    fn bind_position(&mut self, position: usize, commit: u32) -> Result<(), WrongAnswer> {
        let position_number = position as u32;
        match self.position_by_commit.get(commit as usize).copied() {
            None | Some(REFUSED) => return Err(WrongAnswer::InvalidCommit { commit }),
            Some(first) if first != UNKNOWN && first != position_number => {
                let second = position_number;
                return Err(WrongAnswer::DuplicatedCommit { commit, first, second });
            }
            Some(_) => {}
        }
        if position >= self.commit_by_position.len() {
            self.commit_by_position.resize(position + 1, UNKNOWN);
        }
        let first = self.commit_by_position[position];
        if first != UNKNOWN && first != commit {
            let position = position_number;
            return Err(WrongAnswer::LostCommit { position, first, second: commit });
        }
        self.commit_by_position[position] = commit;
        self.position_by_commit[commit as usize] = position_number;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_commits_may_apply_in_either_order() {
        let mut verifier = GroupVerifier::new();
        let early_floor = verifier.get_floor();
        let (first, second) = (verifier.begin_commit(), verifier.begin_commit());
        assert_eq!(verifier.acknowledge_commit(first, 14, false), Ok(()));
        assert_eq!(verifier.check_recall(verifier.get_floor(), 14, [2, 3, 4, 6, 5]), Ok(()));
        assert_eq!(verifier.acknowledge_commit(second, 12, false), Ok(()));
        assert_eq!(verifier.check_recall(early_floor, 10, [0, 1, 2, 3, 4]), Ok(()));
    }

    #[test]
    fn recall_older_than_an_acknowledged_commit_is_rejected() {
        let mut verifier = GroupVerifier::new();
        let pending = verifier.begin_commit();
        verifier.acknowledge_commit(pending, 12, false).unwrap();
        assert_eq!(
            verifier.check_recall(verifier.get_floor(), 10, [0, 1, 2, 3, 4]),
            Err(WrongAnswer::Stale { trace_length: 10, min_trace_length: 12 })
        );
    }

    #[test]
    fn recall_older_than_an_earlier_recall_is_rejected() {
        let mut verifier = GroupVerifier::new();
        verifier.begin_commit();
        verifier.check_recall(verifier.get_floor(), 12, [1, 2, 3, 4, 5]).unwrap();
        assert_eq!(
            verifier.check_recall(verifier.get_floor(), 10, [0, 1, 2, 3, 4]),
            Err(WrongAnswer::Stale { trace_length: 10, min_trace_length: 12 })
        );
    }

    #[test]
    fn commit_ordered_before_a_completed_commit_is_rejected() {
        let mut verifier = GroupVerifier::new();
        let (_unresolved, completed) = (verifier.begin_commit(), verifier.begin_commit());
        verifier.acknowledge_commit(completed, 14, false).unwrap();
        let late = verifier.begin_commit();
        assert_eq!(
            verifier.acknowledge_commit(late, 12, false),
            Err(WrongAnswer::Stale { trace_length: 12, min_trace_length: 16 })
        );
    }

    #[test]
    fn impossible_commit_orders_are_rejected() {
        use WrongAnswer::*;
        let cases = [
            (
                "duplicated",
                14,
                [2, 3, 4, 5, 5],
                DuplicatedCommit { commit: 5, first: 5, second: 6 },
            ),
            ("lost", 12, [1, 2, 3, 4, 6], LostCommit { position: 5, first: 5, second: 6 }),
            ("refused", 14, [2, 3, 4, 5, 7], InvalidCommit { commit: 7 }),
            ("never sent", 14, [2, 3, 4, 5, 8], InvalidCommit { commit: 8 }),
            ("odd", 13, [1, 2, 3, 4, 5], ImpossibleLength { trace_length: 13, sent_count: 8 }),
            ("too long", 18, [1, 2, 3, 4, 5], ImpossibleLength { trace_length: 18, sent_count: 8 }),
        ];
        for (case_name, trace_length, tail, expected) in cases {
            let mut verifier = GroupVerifier::new();
            let [acknowledged, _unresolved, refused] = [(); 3].map(|()| verifier.begin_commit());
            verifier.acknowledge_commit(acknowledged, 12, false).unwrap();
            verifier.refuse_commit(refused).unwrap();
            let result = verifier.check_recall(verifier.get_floor(), trace_length, tail);
            assert_eq!(result, Err(expected), "case: {case_name}");
        }
    }

    #[test]
    fn whole_trace_must_hold_every_acknowledged_commit() {
        let mut verifier = GroupVerifier::new();
        let pending = verifier.begin_commit();
        verifier.acknowledge_commit(pending, 12, false).unwrap();
        let floor = verifier.get_floor();
        assert_eq!(verifier.check_trace(floor, 12, &[0, 1, 2, 3, 4, 5]), Ok(()));
        assert!(verifier.check_trace(floor, 12, &[1, 2, 3, 4, 5]).is_err());
        assert!(verifier.check_trace(floor, 12, &[1, 0, 2, 3, 4, 5]).is_err());
        assert!(verifier.check_trace(floor, 10, &[0, 1, 2, 3, 4]).is_err());
    }

    #[test]
    fn refusal_of_a_visible_commit_is_rejected() {
        let mut verifier = GroupVerifier::new();
        let pending = verifier.begin_commit();
        verifier.check_recall(verifier.get_floor(), 12, [1, 2, 3, 4, 5]).unwrap();
        assert_eq!(verifier.refuse_commit(pending), Err(WrongAnswer::InvalidCommit { commit: 5 }));
    }
}
