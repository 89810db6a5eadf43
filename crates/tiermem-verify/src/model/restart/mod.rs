//! An abstract model of the restart rule. The production [`compute_extended_quorum_value`] decides every
//! election, commit and read.
//!
//! The abstractions only add behaviour, so safety carries over to the protocol within the bounds:
//! - A request stays deliverable for ever, also after its sender has restarted. A reply counts
//!   from the moment it is sent until its recipient loses its role, even if its sender restarts.
//! - A quorum takes effect as soon as its replies exist, and a replica is active as soon as its
//!   log has a committed entry that is younger than its boot.
//! - An older disk is the initial one. Delayed appends then lead to every state in between.
//! - A node that is declared lost keeps running, and each decision may or may not know of it.
//! - A leader may start a core with any two other voters, and end it, at any time. In a joint
//!   configuration, it may also set any three of the incoming voters as the core.
//! - Only reads that would be stale are started, so none may ever be confirmed.
//!
//! [`compute_extended_quorum_value`]: tiermem_consensus::quorum::compute_extended_quorum_value

mod client_reads;
mod quorums;
mod state;
mod transitions;

use anyhow::{Result, ensure};
pub use state::State;
use state::{
    Configuration, INCOMING_REPLICA, Log, MAX_ELECTION_COUNT, MAX_ENTRY_COUNT, OUTGOING_REPLICA,
};
use stateright::{Model, Property};
use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::{Membership, NodeId};
pub use transitions::{Action, Disk};

/// The name of a safety property.
pub const ONE_LEADER_PER_TERM: &str = "one leader boot per term";
/// The name of a safety property.
pub const COMMITTED_ENTRIES_SURVIVE: &str = "no committed entry is lost or replaced";
/// The name of a safety property.
pub const NO_STALE_READ: &str = "no stale read";

/// The initial core consists of the replicas before this one, unless it has the outgoing voter.
const INITIAL_CORE_END: usize = 3;

/// The limits of one run. It starts with an elected leader and one committed entry.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Bounds {
    /// The number of further campaigns.
    #[arg(long, default_value_t = 1)]
    pub elections: u8,
    /// The number of further log entries, configuration changes included.
    #[arg(long, default_value_t = 2)]
    pub entries: u8,
    /// The number of restarts with the current disk.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// The number of older disks, empty disks and declarations of loss. The guarantees need <= 2.
    #[arg(long, default_value_t = 2)]
    pub data_losses: u8,
    /// Makes every data loss an older disk, which leaves more states for the other bounds.
    #[arg(long)]
    pub older_disks_only: bool,
    /// Replaces one voter by joint consensus, which takes two entries.
    #[arg(long)]
    pub replacement: bool,
    /// Lets a leader start and end a core, which takes one entry each.
    #[arg(long)]
    pub core: bool,
    /// Starts with a committed core, which leaves the entries for its end and what follows.
    #[arg(long)]
    pub initial_core: bool,
    /// Puts the voter that the replacement removes into the initial core.
    #[arg(long, requires_all = ["initial_core", "replacement"])]
    pub outgoing_core: bool,
    /// Starts with the committed joint configuration of the replacement.
    #[arg(long, requires = "replacement")]
    pub initial_joint: bool,
    /// Lets the client confirm each read by the terms of the voters, instead of the leader.
    #[arg(long)]
    pub client_reads: bool,
}

/// A rule that a variant removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// The vote of a recovering replica counts only if all voters vote.
    RecoveringVote,
    /// The acknowledgement of a recovering replica counts only if all voters acknowledge.
    RecoveringAcknowledgement,
    /// The read confirmation of a recovering replica counts only if all voters confirm.
    RecoveringReadConfirmation,
    /// A vote must raise the term of the voter.
    TermIncrease,
    /// A reply counts only for the instance that sent the request.
    InstanceBinding,
    /// A removed replica ignores older configurations.
    Tombstone,
    /// With a core, three active voters are no quorum unless two of them are in it.
    CoreMajority,
    /// Those two must be active.
    ActiveCore,
    /// Those two need a third voter.
    ThirdVoter,
    /// A quorum needs two voters of a core as soon as the log has its start.
    AppendedCoreStart,
    /// A quorum needs three active voters until the start of the core is applied.
    AppliedCoreStart,
    /// A quorum needs three active voters as soon as the log has the end of the core.
    AppendedCoreEnd,
    /// A quorum needs two voters of a core until its end is applied.
    AppliedCoreEnd,
    /// A client confirms no read in a joint configuration, with a core, or during a change of either.
    PlainClientQuorum,
    /// A leader answers no read before it has committed in its term.
    OwnCommitBeforeRead,
}

/// The model of one Raft group.
pub struct RestartModel {
    bounds: Bounds,
    removed_rule: Option<Rule>,
    /// Indexed by [`Configuration`]. The node ID of a replica is its index.
    memberships: [Membership; 3],
}

impl RestartModel {
    /// Creates the model, without `removed_rule`. It fails if `bounds` exceed the state's capacity.
    pub fn new(bounds: Bounds, removed_rule: Option<Rule>) -> Result<Self> {
        let Bounds { elections, entries, .. } = bounds;
        let (max_elections, max_entries) = (MAX_ELECTION_COUNT - 1, MAX_ENTRY_COUNT - 1);
        ensure!(
            usize::from(elections) <= max_elections,
            "elections={elections} exceeds {max_elections}"
        );
        ensure!(usize::from(entries) <= max_entries, "entries={entries} exceeds {max_entries}");
        let list_voters = |excluded: usize| {
            (0..=VOTER_COUNT).filter(|id| *id != excluded).map(|id| NodeId(id as u32)).collect()
        };
        let old = Membership { voters: list_voters(INCOMING_REPLICA), ..Membership::default() };
        let new = Membership { voters: list_voters(OUTGOING_REPLICA), ..Membership::default() };
        let joint = Membership { outgoing_voters: old.voters.clone(), ..new.clone() };
        Ok(Self { bounds, removed_rule, memberships: [old, joint, new] })
    }

    fn count_replicas(&self) -> usize {
        VOTER_COUNT + usize::from(self.bounds.replacement)
    }

    fn create_initial_state(&self, leader: Option<usize>) -> State {
        let replica = state::Replica { term: 1, log: Log::INITIAL, ..Default::default() };
        let mut state = State {
            replicas: [replica; VOTER_COUNT + 1],
            symmetric_count: VOTER_COUNT as u8 - u8::from(self.bounds.replacement),
            history: Default::default(),
        };
        let (history, log) = (&mut state.history, Log::INITIAL);
        let Bounds { initial_core: has_core, outgoing_core, initial_joint, .. } = self.bounds;
        let configuration = if initial_joint { Configuration::Joint } else { Configuration::Old };
        history.entries[0] =
            state::Entry { term: 1, log, has_core, configuration, ..Default::default() };
        history.elections[0] =
            state::Election { term: 1, log, committed: log, is_won: true, ..Default::default() };
        (history.entry_count, history.election_count, history.committed) = (1, 1, log);
        for index in [0, 1, if outgoing_core { OUTGOING_REPLICA } else { INITIAL_CORE_END - 1 }] {
            state.replicas[index].cores = has_core.into();
        }
        match leader {
            Some(leader) => state.replicas[leader].role = Some(0),
            None => state.replicas.iter_mut().for_each(|replica| replica.rejoin_entry = 1),
        }
        state
    }
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    /// A healthy group, and a group after a power cut.
    fn init_states(&self) -> Vec<State> {
        let mut leaders = vec![Some(0), None];
        leaders.extend(self.bounds.initial_core.then_some(Some(INITIAL_CORE_END)));
        leaders.extend(self.bounds.replacement.then_some(Some(OUTGOING_REPLICA)));
        leaders.into_iter().map(|leader| self.create_initial_state(leader)).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(ONE_LEADER_PER_TERM, |_, state| has_one_leader_per_term(state)),
            Property::always(COMMITTED_ENTRIES_SURVIVE, |_, state| keeps_committed_entries(state)),
            Property::always(NO_STALE_READ, |_, state: &State| !state.history.is_stale_read_served),
            Property::sometimes("a leader is elected without an active voter", |_, state| {
                let is_active = |replica: &state::Replica| replica.rejoin_entry == 0;
                has_new_leader(state) && !state.replicas[..VOTER_COUNT].iter().any(is_active)
            }),
            Property::sometimes("all rejoin after the last data loss", |model: &Self, state| {
                let is_active =
                    |r: &state::Replica| r.get_recovery_state() == RecoveryState::Active;
                state.history.data_loss_count == model.bounds.data_losses
                    && has_new_leader(state)
                    && state.replicas[..VOTER_COUNT].iter().all(|r| is_active(r) && !r.is_lost)
            }),
            Property::sometimes("a deposed leader gets a read confirmation", |_, state: &State| {
                let mut followers = state.replicas.iter().filter(|replica| replica.role.is_none());
                followers.any(|replica| replica.read_confirmation.active > 0)
            }),
        ];
        if self.bounds.data_losses > 0 {
            let name = "an acknowledgement outlives its entry on the disk";
            properties.push(Property::sometimes(name, |_, state: &State| {
                (state.replicas.iter()).any(|replica| {
                    let mut entries = replica.acknowledgements.iter().map(|replies| replies.active);
                    entries.any(|entry| entry > 0) && replica.log == Log::INITIAL
                })
            }));
        }
        if self.bounds.initial_core && self.bounds.restarts + self.bounds.data_losses > 0 {
            // Without a core, the restarted voter could rejoin only through a fourth one.
            let name = "a voter rejoins while two others are absent";
            properties.push(Property::sometimes(name, |_, state: &State| {
                let (voters, history) = (&state.replicas[..VOTER_COUNT], &state.history);
                history.restart_count + history.data_loss_count > 0
                    && voters.iter().all(|replica| replica.rejoin_entry == 0 && !replica.is_lost)
                    && voters.iter().filter(|replica| replica.log == Log::INITIAL).count() == 2
            }));
        }
        if self.bounds.replacement {
            properties.push(Property::sometimes("a voter is removed", |_, state: &State| {
                state.replicas[OUTGOING_REPLICA].is_removed
            }));
        }
        properties
    }
}

fn has_new_leader(state: &State) -> bool {
    state.list_elections()[1..].iter().any(|election| election.is_won)
}

fn has_one_leader_per_term(state: &State) -> bool {
    let leaders = || state.list_elections().iter().filter(|election| election.is_won);
    leaders().all(|leader| leaders().filter(|other| other.term == leader.term).count() == 1)
}

/// Whether the committed entries form one log, a node that is not lost has that log, and each
/// leader has the entries that were first committed in an earlier term.
fn keeps_committed_entries(state: &State) -> bool {
    let committed = state.history.committed;
    let replicas = &state.replicas;
    let is_complete = |leader: &state::Election| {
        let mut entries = state.history.entries.iter();
        entries.all(|entry| {
            entry
                .commit_term
                .is_none_or(|term| leader.term <= term || leader.log.includes(entry.log))
        })
    };
    state.get_last_entry(committed).log == committed
        && replicas.iter().any(|replica| !replica.is_lost && replica.log.includes(committed))
        && state.list_elections().iter().filter(|election| election.is_won).all(is_complete)
}
