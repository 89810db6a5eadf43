//! Fixes as much of the order of concurrent calls as their answers imply.
//!
//! The search for a legal order is exponential in the number of concurrent calls whose order is open.
//! Each call therefore gets a position in one of a few sequences, and the search only interleaves those.
//! That can reject a history but never accept one, and each [`Sequence`] says why it rejects no legal one.

use super::{Call, CommitOutcome, Event, RESTORED_VERSION};

/// Calls of one group whose relative order is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sequence {
    /// Calls that returned a version, in the order of the versions, which only increase. The commit of a
    /// version precedes its reads, and those commute.
    Versioned,
    /// Reads of an absent group, by start time. If one that started earlier took effect later, it was
    /// running when the other took effect, and would have had the same answer then.
    AbsentReads,
    /// Conflicts of commits that expected an absent group, by start time for the same reason.
    CreationConflicts,
    /// Other conflicts, by end time. A replaced version never returns, so each is legal at its end.
    VersionConflicts,
}

pub(super) const SEQUENCE_COUNT: usize = Sequence::VersionConflicts as usize + 1;

/// The sequence of a call, and its index there.
pub(super) type Position = (Sequence, u32);

fn compute_sort_key(event: &Event) -> Option<(Sequence, u64, i64)> {
    Some(match &event.call {
        Call::Read { snapshot, .. } if snapshot.version == 0 => {
            (Sequence::AbsentReads, 0, event.start)
        }
        Call::Read { snapshot, .. } if snapshot.version == RESTORED_VERSION => return None,
        Call::Read { snapshot, .. } => (Sequence::Versioned, snapshot.version, event.start),
        Call::Commit(_, CommitOutcome::Applied { version: version @ 1.., .. }) => {
            (Sequence::Versioned, *version, i64::MIN)
        }
        Call::Commit(commit, CommitOutcome::Conflict) if commit.if_version == Some(0) => {
            (Sequence::CreationConflicts, 0, event.start)
        }
        Call::Commit(_, CommitOutcome::Conflict) => (Sequence::VersionConflicts, 0, event.end),
        Call::Commit(..) => return None,
    })
}

/// Returns the position of each of `events`. A commit that left no group, or whose outcome is unknown,
/// has none.
pub(super) fn assign_positions(events: &[&Event]) -> Vec<Option<Position>> {
    let mut keys = Vec::from_iter(events.iter().map(|event| compute_sort_key(event)).zip(0..));
    keys.sort();
    let (mut positions, mut lengths) = (vec![None; events.len()], [0; SEQUENCE_COUNT]);
    for (key, event_index) in keys {
        let Some((sequence, ..)) = key else { continue };
        positions[event_index] = Some((sequence, lengths[sequence as usize]));
        lengths[sequence as usize] += 1;
    }
    positions
}
