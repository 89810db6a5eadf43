//! The state of one shard with one attached entry.

use tiermem_consensus::VOTER_COUNT;

/// The voters, and the successor of one of them.
pub(super) const NODE_COUNT: usize = VOTER_COUNT + 1;

/// Where a replica has the entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum EntryState {
    #[default]
    Absent,
    /// In memory, while the segment write is running.
    Received,
    /// As a record in a segment.
    Recorded,
    Logged,
}

/// Where a replica has the payload durably.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum CopyState {
    #[default]
    Absent,
    Segment,
    Log,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Role {
    #[default]
    Voter,
    /// A voter of the old configuration only.
    Outgoing,
    /// A voter of the new configuration only, and a learner before.
    Incoming,
    NonMember,
}

/// What a boot recovers from an older disk. The default is the disk before the proposal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct DiskImage {
    pub entry: EntryState,
    pub copy: CopyState,
    pub has_logged_commit: bool,
    pub has_finished_erasure: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Replica {
    pub role: Role,
    pub is_leader: bool,
    /// It still acts as the leader of the previous term.
    pub is_deposed: bool,
    /// It has stored a later term than that of the deposed leader. It is false without such a leader.
    pub has_later_term: bool,
    /// It gets no uncommitted entry. Only a run without hedges has such replicas.
    pub is_always_lazy: bool,
    pub entry: EntryState,
    pub copy: CopyState,
    pub knows_commit: bool,
    /// The commit index in its log covers the entry.
    pub has_logged_commit: bool,
    /// It repeats the segment write of a payload that it has stored in its log.
    pub is_rewriting: bool,
    pub is_recovering: bool,
    /// It has been destroyed and declared lost.
    pub is_lost: bool,
    /// Its segment writes fail.
    pub is_full: bool,
    pub has_finished_erasure: bool,
    pub image: DiskImage,
}

impl Replica {
    pub fn is_running(&self) -> bool {
        !self.is_lost && self.role != Role::NonMember
    }
}

/// The committed state of the write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum WriteState {
    #[default]
    Proposed,
    /// A leader without the entry has been elected.
    Dropped,
    Unlocated,
    /// It has three locations. The cutover model checks what happens to them.
    Located,
    /// A later commit has overwritten or deleted the payload.
    Deleted,
}

/// The number of bounded actions so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Counts {
    pub elections: u8,
    pub restarts: u8,
    pub power_cuts: u8,
    pub losses: u8,
    pub full_disks: u8,
    pub images: u8,
    pub rollbacks: u8,
}

/// The replicas are sorted, which merges symmetric states. An action names one by its index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) replicas: [Replica; NODE_COUNT],
    pub(super) write: WriteState,
    pub(super) is_joint: bool,
    /// The row belongs to a child, whose replicas neither pin nor find the copies of the parent.
    pub(super) has_split: bool,
    pub(super) has_dropped_committed_entry: bool,
    pub(super) has_truncated_intact_log: bool,
    pub(super) counts: Counts,
}

impl State {
    pub(super) fn find_leader(&self) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.is_leader)
    }

    pub(super) fn find_deposed_leader(&self) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.is_deposed)
    }

    pub(super) fn list_running(&self) -> impl Iterator<Item = (usize, &Replica)> {
        self.replicas.iter().enumerate().filter(|(_, replica)| replica.is_running())
    }

    pub(super) fn count_running(&self, predicate: impl Fn(&Replica) -> bool) -> usize {
        self.list_running().filter(|(_, replica)| predicate(replica)).count()
    }

    pub(super) fn is_committed(&self) -> bool {
        !matches!(self.write, WriteState::Proposed | WriteState::Dropped)
    }

    pub(super) fn is_final(&self) -> bool {
        matches!(self.write, WriteState::Dropped | WriteState::Located)
    }

    /// Whether the payload needs no unlocated copy any more.
    pub(super) fn is_resolved(&self) -> bool {
        matches!(self.write, WriteState::Located | WriteState::Deleted)
    }
}
