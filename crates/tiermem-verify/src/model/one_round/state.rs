//! The state of the one-round model.

use std::hash::{Hash, Hasher};

use tiermem_consensus::VOTER_COUNT;

pub(super) const MAX_PROPOSAL_COUNT: usize = 2;
pub(super) const MAX_TERM_COUNT: usize = 4;

/// A set of entries. Bits 0 and 1 are the proposals, and each higher bit is the empty entry that
/// begins a term. Of two prefixes of one log, the longer one is the greater number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Entries(pub u8);

impl Entries {
    pub const PROPOSALS: Self = Self((1 << MAX_PROPOSAL_COUNT) - 1);

    pub fn contains(self, entry: usize) -> bool {
        self.0 >> entry & 1 == 1
    }

    pub fn includes(self, other: Self) -> bool {
        other.subtract(self).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn insert(&mut self, entry: usize) {
        self.0 |= 1 << entry;
    }

    pub fn remove(&mut self, entry: usize) {
        self.0 &= !(1 << entry);
    }

    pub fn extend(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub fn intersect(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn subtract(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn list_proposals(self) -> impl Iterator<Item = usize> {
        (0..MAX_PROPOSAL_COUNT).filter(move |proposal| self.contains(*proposal))
    }
}

/// What the committed row of the payload says about one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Location {
    /// A granted extent, which the node may never have written.
    Extent,
    /// A copy that the node has reported as missing.
    Missing,
    /// A copy that was durable before an entry named it.
    Segment,
}

/// The entry of a client's write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Proposal {
    pub term: u8,
    /// The entries that precede this one.
    pub prefix: Entries,
    pub payload_id: u8,
    /// The index in [`Replica::extents`] that the entry names on each of its holders.
    pub extent: u8,
    /// The entry follows the `Rejoin` of a holder, so its outcome is `StaleLocations`.
    pub is_stale: bool,
}

/// The memory of a running leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Leader {
    pub log: Entries,
    pub committed: Entries,
}

/// One node, with every fact that refers to it, so that sorting the nodes permutes all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Replica {
    pub term: u8,
    pub is_leader: bool,
    pub is_recovering: bool,
    pub is_destroyed: bool,
    pub has_older_disk: bool,
    pub log: Entries,
    /// The greater of the durable commit index and the flushed applied index.
    pub committed: Entries,
    /// For each term, the acknowledged log and whether the replica was recovering at that time.
    pub acknowledgements: [(Entries, bool); MAX_TERM_COUNT],
    /// The proposals that name this node as a holder.
    pub named_by: Entries,
    /// The proposals whose extent is no longer writable, because of a restart or a release.
    pub revoked_grants: Entries,
    /// The proposals whose payload write is in flight.
    pub pending_payloads: Entries,
    /// The ID of the durable payload in each granted extent.
    pub extents: [Option<u8>; MAX_PROPOSAL_COUNT],
    /// The proposals with a durable copy that can be found only by its payload ID.
    pub substitute_copies: Entries,
    pub has_segment_copy: bool,
    /// The proposals for which this node knows that it has not written the named extent.
    pub unsent_reports: Entries,
    pub location: Option<Location>,
}

/// The part of the state that refers to no particular node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct History {
    /// The latest term, which is also the number of elections.
    pub term: u8,
    pub leaders: [Leader; MAX_TERM_COUNT],
    pub proposals: [Proposal; MAX_PROPOSAL_COUNT],
    pub proposed: Entries,
    /// The proposals whose payload travels with the entry.
    pub with_payload: Entries,
    pub committed: Entries,
    pub has_truncated_complete_entry: bool,
    pub delayed_payload_count: u8,
    pub restart_count: u8,
    pub power_cut_count: u8,
    pub loss_count: u8,
    pub move_count: u8,
}

/// One state of the shard. Replica 0 leads term 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub(super) replicas: [Replica; VOTER_COUNT],
    pub(super) history: History,
}

impl State {
    pub(super) fn list_survivors(&self) -> impl Iterator<Item = (usize, &Replica)> {
        self.replicas.iter().enumerate().filter(|(_, replica)| !replica.is_destroyed)
    }

    pub(super) fn get_leader_memory(&self, leader: usize) -> Leader {
        self.history.leaders[usize::from(self.replicas[leader].term)]
    }

    pub(super) fn find_latest_leader(&self) -> Option<usize> {
        self.replicas.iter().position(|node| node.is_leader && node.term == self.history.term)
    }

    /// Whether a further entry can commit, because no uncommitted entry precedes it.
    pub(super) fn is_log_committed(&self) -> bool {
        let memory = self.find_latest_leader().map(|leader| self.get_leader_memory(leader));
        memory.is_some_and(|memory| memory.log == memory.committed)
    }

    /// The entries that `replica` may know to be committed. A leader learns only from its quorum.
    pub(super) fn get_applicable_entries(&self, replica: usize) -> Entries {
        let node = &self.replicas[replica];
        node.log.intersect(match node.is_leader {
            true => self.get_leader_memory(replica).committed,
            false => self.history.committed,
        })
    }

    /// The last term and the length of `log`, which Raft compares in an election.
    pub(super) fn compute_rank(&self, log: Entries) -> (u32, u32) {
        ((log.0 >> MAX_PROPOSAL_COUNT).checked_ilog2().unwrap_or(0), log.0.count_ones())
    }

    /// The committed proposal that took effect. A client or a reader may have seen its result.
    pub(super) fn find_applied_proposal(&self) -> Option<usize> {
        let mut committed = self.history.committed.list_proposals();
        committed.find(|proposal| !self.history.proposals[*proposal].is_stale)
    }

    pub(super) fn has_valid_extent(&self, replica: &Replica, proposal: usize) -> bool {
        let Proposal { extent, payload_id, .. } = self.history.proposals[proposal];
        replica.extents[usize::from(extent)] == Some(payload_id)
    }

    /// Whether the payload that came with the entry of `proposal` is durable on `replica`.
    pub(super) fn has_entry_payload(&self, replica: &Replica, proposal: usize) -> bool {
        self.has_valid_extent(replica, proposal) || replica.substitute_copies.contains(proposal)
    }

    /// Whether `replica` has any durable copy with the payload ID of `proposal`.
    pub(super) fn has_copy(&self, replica: &Replica, proposal: usize) -> bool {
        let proposals = &self.history.proposals;
        replica.has_segment_copy
            || self.history.proposed.list_proposals().any(|other| {
                proposals[other].payload_id == proposals[proposal].payload_id
                    && self.has_entry_payload(replica, other)
            })
    }

    pub(super) fn has_valid_location(&self, replica: &Replica, proposal: usize) -> bool {
        match replica.location {
            Some(Location::Extent) => self.has_valid_extent(replica, proposal),
            Some(Location::Segment) => replica.has_segment_copy,
            Some(Location::Missing) | None => false,
        }
    }

    pub(super) fn count_valid_locations(&self, proposal: usize) -> usize {
        self.count_replicas(|replica| self.has_valid_location(replica, proposal))
    }

    pub(super) fn count_replicas(&self, predicate: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().filter(|replica| predicate(replica)).count()
    }
}

/// The symmetry reduction: states that differ only in the order of the replicas have one hash.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut replicas = self.replicas;
        replicas.sort_unstable();
        (replicas, self.history).hash(hasher);
    }
}

/// Lists all sets of three replicas.
pub(super) fn list_triples() -> impl Iterator<Item = [usize; 3]> {
    (0..VOTER_COUNT).flat_map(|third| {
        (0..third).flat_map(move |second| (0..second).map(move |first| [first, second, third]))
    })
}
