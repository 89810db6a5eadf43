//! An abstract model of a leader that applies committed entries before its own disk has them.
//! `journal/design/stalled-disks.md` has the results.
//!
//! The abstractions:
//! - There is one term, and each of its entries may reach each disk at any time. The restart and one-round
//!   models check that an entry on three disks survives elections, restarts and losses.
//! - A state is the set of the entries whose effects it has. The outcome of a command depends on all earlier
//!   entries, so it is right if the command was applied to exactly those.
//! - A crash may follow any step, so the properties of the disk of the leader hold in each state.

use anyhow::{Result, ensure};
use stateright::{Model, Property};
use tiermem_consensus::quorum::{LostNodes, compute_quorum_value};
use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::{Membership, NodeId};
use tiermem_shard::LOCAL_COPY_COUNT;

/// The name of a safety property.
pub const ANSWER_HAS_THREE_COPIES: &str = "each entry that a client has seen is on three disks";
/// The name of a safety property.
pub const STATE_IS_LATEST_PREFIX: &str = "the published state is that of the latest applied entry";
/// The name of a safety property.
pub const LOG_COVERS_INDEX: &str = "the log continues the flushed index, and has its last entry";
/// The name of a safety property.
pub const BACKUP_IS_COMPLETE: &str = "a backup has all changes of its state";
/// The name of a safety property.
pub const MEMORY_IS_BOUNDED: &str = "the early commands stay within their budget";

/// The budget, in commands.
const MAX_EARLY_COUNT: u8 = 2;

/// The limits of one run.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Bounds {
    /// The number of entries. Each is a command, or else a `Rejoin`, a configuration or a split.
    #[arg(long, default_value_t = 5)]
    pub entries: u8,
}

/// One rule of the early apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// The leader counts in a quorum only for the entries that it has stored.
    OwnWriteBeforeCount,
    /// The early commands end before the first entry that is no command.
    StopAtBarrier,
    /// The index gets an entry only after the log.
    IndexAfterLog,
    /// The early rows of an entry go in the step in which the index gets it.
    AtomicRemoval,
    /// The early rows outlast the term, until the index has their entries.
    RowsOutlastTerm,
    /// A flush reports the position of the index, and not that of the early commands.
    StoredFlushPosition,
    /// Early commands record their keys for the next backup.
    EarlyKeyLog,
    /// The early commands have a budget.
    Budget,
}

/// A set of entries. Bit `i` stands for the entry at index `i + 1`.
type EntrySet = u8;

fn create_prefix(last_index: u8) -> EntrySet {
    (1 << last_index) - 1
}

/// The leader, and the disks of its followers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The entries that are no commands.
    barriers: EntrySet,
    /// Sorted, which merges symmetric states.
    follower_indexes: [u8; VOTER_COUNT - 1],
    is_deposed: bool,
    commit_index: u8,
    persisted_index: u8,
    truncated_index: u8,
    /// The last entry in the index, in its files, and in the report of its flush.
    stored_index: u8,
    flushed_index: u8,
    reported_index: u8,
    early_rows: EntrySet,
    /// The last entry whose effect a client may have seen.
    answered_index: u8,
    /// The entries whose keys are in the key log, and those whose changes are in the backups.
    key_log: EntrySet,
    backup: EntrySet,
    has_incomplete_backup: bool,
}

impl State {
    fn get_published_rows(&self) -> EntrySet {
        create_prefix(self.stored_index) | self.early_rows
    }

    fn get_applied_index(&self) -> u8 {
        (EntrySet::BITS - self.get_published_rows().leading_zeros()) as u8
    }

    /// All entries write one common key, for which an early row hides the index.
    fn has_latest_prefix(&self) -> bool {
        let hides_index = self.early_rows != 0 && self.early_rows < 1 << self.stored_index >> 1;
        self.get_published_rows() == create_prefix(self.answered_index) && !hides_index
    }
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    StoreOnFollower(usize),
    StoreOnLeader,
    Commit,
    ApplyEarly,
    ApplyToIndex,
    RemoveEarlyRows,
    Flush,
    Truncate,
    BackUp,
    Depose,
}

/// The model of one leader and four followers.
pub struct EarlyApplyModel {
    bounds: Bounds,
    removed_rule: Option<Rule>,
}

impl EarlyApplyModel {
    /// Creates the model, or fails if `bounds` has too many entries.
    pub fn new(bounds: Bounds, removed_rule: Option<Rule>) -> Result<Self> {
        let (entries, limit) = (u32::from(bounds.entries), EntrySet::BITS - 1);
        ensure!(entries <= limit, "entries={entries} exceeds {limit}");
        Ok(Self { bounds, removed_rule })
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn compute_quorum_index(&self, state: &State) -> u8 {
        let own_index = match self.has_rule(Rule::OwnWriteBeforeCount) {
            true => state.persisted_index,
            false => self.bounds.entries,
        };
        let voters = (0..VOTER_COUNT as u32).map(NodeId).collect();
        let get_report = |node: NodeId| {
            let index = state.follower_indexes.get(node.0 as usize).copied().unwrap_or(own_index);
            Some((RecoveryState::Active, index.into()))
        };
        let membership = Membership { voters, ..Membership::default() };
        compute_quorum_value(&membership, &LostNodes::new(), get_report) as u8
    }

    fn apply_early(&self, state: &mut State) -> Option<()> {
        let is_command = |index: &u8| state.barriers & 1 << (index - 1) == 0;
        let mut indexes = state.get_applied_index() + 1..=state.commit_index;
        let index = match self.has_rule(Rule::StopAtBarrier) {
            true => indexes.next().filter(is_command)?,
            false => indexes.find(is_command)?,
        };
        let has_budget = state.early_rows.count_ones() < MAX_EARLY_COUNT.into();
        if state.is_deposed
            || state.commit_index <= state.persisted_index
            || !has_budget && self.has_rule(Rule::Budget)
        {
            return None;
        }
        match self.has_rule(Rule::IndexAfterLog) {
            true => state.early_rows |= 1 << (index - 1),
            false => state.stored_index = index,
        }
        state.key_log |= EntrySet::from(self.has_rule(Rule::EarlyKeyLog)) << (index - 1);
        Some(())
    }
}

impl Model for EarlyApplyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let barrier_sets = 0..=create_prefix(self.bounds.entries);
        barrier_sets.map(|barriers| State { barriers, ..State::default() }).collect()
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..VOTER_COUNT - 1).map(StoreOnFollower));
        actions.extend([StoreOnLeader, Commit, ApplyEarly, ApplyToIndex, RemoveEarlyRows]);
        actions.extend([Flush, Truncate, BackUp, Depose]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        let store_entry = |index: &mut u8| *index = self.bounds.entries.min(*index + 1);
        match action {
            Action::StoreOnFollower(follower) => store_entry(&mut next.follower_indexes[follower]),
            Action::StoreOnLeader => store_entry(&mut next.persisted_index),
            Action::Commit => next.commit_index = self.compute_quorum_index(state),
            Action::ApplyEarly => self.apply_early(&mut next)?,
            Action::ApplyToIndex
                if next.stored_index < next.commit_index.min(next.persisted_index) =>
            {
                next.key_log |= 1 << next.stored_index;
                next.stored_index += 1;
                if self.has_rule(Rule::AtomicRemoval) {
                    next.early_rows &= !create_prefix(next.stored_index);
                }
            }
            Action::ApplyToIndex => {}
            Action::RemoveEarlyRows => next.early_rows &= !create_prefix(next.stored_index),
            Action::Flush => {
                next.flushed_index = next.stored_index;
                next.reported_index = match self.has_rule(Rule::StoredFlushPosition) {
                    true => next.stored_index,
                    false => next.get_applied_index(),
                };
            }
            Action::Truncate => {
                next.truncated_index = next.reported_index.min(next.persisted_index)
            }
            Action::BackUp => {
                next.backup |= std::mem::take(&mut next.key_log);
                next.has_incomplete_backup = next.backup != next.get_published_rows();
            }
            Action::Depose => {
                next.is_deposed = true;
                if !self.has_rule(Rule::RowsOutlastTerm) {
                    next.early_rows = 0;
                }
            }
        }
        next.answered_index = next.answered_index.max(next.get_applied_index());
        next.follower_indexes.sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ANSWER_HAS_THREE_COPIES, |_, state: &State| {
                let indexes = state.follower_indexes.into_iter().chain([state.persisted_index]);
                indexes.filter(|index| *index >= state.answered_index).count() >= LOCAL_COPY_COUNT
            }),
            Property::always(STATE_IS_LATEST_PREFIX, |_, state: &State| state.has_latest_prefix()),
            Property::always(LOG_COVERS_INDEX, |_, state: &State| {
                (state.truncated_index..=state.persisted_index).contains(&state.flushed_index)
            }),
            Property::always(BACKUP_IS_COMPLETE, |_, state: &State| !state.has_incomplete_backup),
            Property::always(MEMORY_IS_BOUNDED, |_, state: &State| {
                state.early_rows.count_ones() <= MAX_EARLY_COUNT.into()
            }),
            Property::sometimes(
                "two commands are answered before the disk has any",
                |_, state: &State| state.answered_index == 2 && state.persisted_index == 0,
            ),
        ]
    }
}
