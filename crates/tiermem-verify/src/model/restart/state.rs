//! The state of the restart model. Entries and elections are numbered in order of creation.

use std::hash::{Hash, Hasher};

use tiermem_consensus::{RecoveryState, VOTER_COUNT};

/// The capacity for elections, the initial one included.
pub(super) const MAX_ELECTION_COUNT: usize = 4;
/// The capacity for entries, the initial one included.
pub(super) const MAX_ENTRY_COUNT: usize = 6;
/// The voter that the replacement removes. The replicas before it are always interchangeable.
pub(super) const OUTGOING_REPLICA: usize = VOTER_COUNT - 1;
/// The learner that the replacement promotes.
pub(super) const INCOMING_REPLICA: usize = VOTER_COUNT;

/// A set of entries, one bit each. A log holds its entries in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Log(pub u8);

impl Log {
    /// The log with only entry 0, which every replica starts with.
    pub const INITIAL: Self = Self(1);

    pub fn contains(self, entry: u8) -> bool {
        self.0 >> entry & 1 == 1
    }

    pub fn includes(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn get_last_entry(self) -> u8 {
        self.0.ilog2() as u8
    }
}

/// The progress of the replacement of one voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Configuration {
    #[default]
    Old,
    Joint,
    New,
}

impl Configuration {
    pub(super) fn get_successor(self) -> Self {
        if self == Self::Old { Self::Joint } else { Self::New }
    }
}

/// A batch with a client's write and the `Rejoin` entries of all boots that have begun.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub term: u8,
    /// The log that ends with this entry.
    pub log: Log,
    /// The configuration after that log is applied.
    pub configuration: Configuration,
    /// The last entry of that log that changes the configuration or the core; 0 if none does.
    pub last_change: u8,
    /// Whether that entry starts or keeps a core. [`Replica::cores`] has its voters.
    pub has_core: bool,
    /// The term of the leader that committed it first.
    pub commit_term: Option<u8>,
}

/// The campaign of one boot in one term, and the leadership that follows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Election {
    pub term: u8,
    /// The log of the candidate or leader in memory.
    pub log: Log,
    /// The prefix of `log` that this leader has committed; empty before its first commit.
    pub committed: Log,
    /// The last change of the configuration or the core that the candidate or leader has applied.
    pub applied_change: u8,
    pub is_won: bool,
    /// The first election of the same node in this term. Only variants record it.
    pub origin: u8,
}

/// The replies of all boots of one node to one request. Any of them may be the one that arrives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Replies {
    /// The highest value sent by an active boot.
    pub active: u8,
    /// The highest value sent by a boot that had state.
    pub recovering: u8,
    /// The highest value sent by any boot.
    pub empty: u8,
}

impl Replies {
    /// Three bits for each value, since it is below [`MAX_ENTRY_COUNT`].
    const PACKED_BITS: usize = 9;

    fn pack_fields(self) -> u32 {
        u32::from(self.active) << 6 | u32::from(self.recovering) << 3 | u32::from(self.empty)
    }

    pub fn add(&mut self, recovery_state: RecoveryState, value: u8) {
        self.empty = self.empty.max(value);
        if recovery_state != RecoveryState::Empty {
            self.recovering = self.recovering.max(value);
        }
        if recovery_state == RecoveryState::Active {
            self.active = self.active.max(value);
        }
    }

    /// Selects the reply that contributes most to a quorum for `value`.
    pub fn select_reply(self, value: u8) -> Option<(RecoveryState, u64)> {
        let replies = [
            (RecoveryState::Active, self.active),
            (RecoveryState::Recovering, self.recovering),
            (RecoveryState::Empty, self.empty),
        ];
        let (recovery_state, sent) = replies.into_iter().find(|(_, sent)| *sent >= value)?;
        Some((recovery_state, sent.into()))
    }
}

/// One replica, with the replies that it has sent. No other part of the state names a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Replica {
    pub term: u8,
    /// The fsynced log.
    pub log: Log,
    /// The first entry that can hold the `Rejoin` of this boot; 0 once the boot is active.
    pub rejoin_entry: u8,
    pub is_empty: bool,
    pub is_lost: bool,
    pub is_removed: bool,
    /// The election in which this boot is the candidate or leader.
    pub role: Option<u8>,
    /// One bit for each election that this node started. Only variants record it.
    pub campaigns: u8,
    /// One bit for each change that starts or keeps a core with this node.
    pub cores: u8,
    pub votes: [Replies; MAX_ELECTION_COUNT],
    /// The values are entry numbers.
    pub acknowledgements: [Replies; MAX_ELECTION_COUNT],
    pub read_confirmation: Replies,
}

impl Replica {
    pub fn get_recovery_state(&self) -> RecoveryState {
        match (self.is_empty, self.rejoin_entry) {
            (true, _) => RecoveryState::Empty,
            (false, 0) => RecoveryState::Active,
            (false, _) => RecoveryState::Recovering,
        }
    }

    /// Encodes all fields in one integer, which is faster to sort and to hash.
    fn pack_fields(self) -> u128 {
        let Self {
            term, log, rejoin_entry, is_empty, is_lost, is_removed, role, campaigns, ..
        } = self;
        let flags = u8::from(is_empty) | u8::from(is_lost) << 1 | u8::from(is_removed) << 2;
        let role = role.unwrap_or(u8::MAX);
        let bytes = [term << 4 | rejoin_entry, log.0, flags << 4 | campaigns, role];
        let mut packed = u128::from(u32::from_le_bytes(bytes)) << u8::BITS | u128::from(self.cores);
        for index in 0..MAX_ELECTION_COUNT {
            let bits = self.votes[index].pack_fields() << Replies::PACKED_BITS
                | self.acknowledgements[index].pack_fields();
            packed = packed << (2 * Replies::PACKED_BITS) | u128::from(bits);
        }
        packed << Replies::PACKED_BITS | u128::from(self.read_confirmation.pack_fields())
    }

    /// Adopts the term of a message. A higher one ends the role.
    pub fn observe_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.role) = (term, None);
        }
    }
}

/// The part of the state that does not depend on the order of the replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct History {
    pub entries: [Entry; MAX_ENTRY_COUNT],
    pub entry_count: u8,
    pub elections: [Election; MAX_ELECTION_COUNT],
    pub election_count: u8,
    /// All entries that any leader has committed.
    pub committed: Log,
    /// The election whose leader began a read without all committed entries.
    pub stale_reader: Option<u8>,
    /// Once that leader has answered without a round, the configuration whose voters it has named.
    pub answer_configuration: Option<Configuration>,
    pub is_stale_read_served: bool,
    pub restart_count: u8,
    pub data_loss_count: u8,
}

/// A state of the restart model.
#[derive(Clone, Debug, PartialEq)]
pub struct State {
    pub(super) replicas: [Replica; VOTER_COUNT + 1],
    /// The number of leading replicas that are interchangeable.
    pub(super) symmetric_count: u8,
    pub(super) history: History,
}

impl State {
    pub(super) fn list_elections(&self) -> &[Election] {
        &self.history.elections[..self.history.election_count.into()]
    }

    pub(super) fn get_last_entry(&self, log: Log) -> &Entry {
        &self.history.entries[usize::from(log.get_last_entry())]
    }

    pub(super) fn get_entry(&self, entry: u8) -> &Entry {
        &self.history.entries[usize::from(entry)]
    }

    /// Whether the boot that started `election` is still its candidate or leader.
    pub(super) fn is_running(&self, election: u8) -> bool {
        self.replicas.iter().any(|replica| replica.role == Some(election))
    }
}

/// The symmetry reduction. The checker identifies a state by its hash, so it explores one state of
/// each permutation class, and a counterexample keeps its replica numbers.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut replicas = self.replicas.map(Replica::pack_fields);
        replicas[..self.symmetric_count.into()].sort_unstable();
        (replicas, self.history).hash(hasher);
    }
}
