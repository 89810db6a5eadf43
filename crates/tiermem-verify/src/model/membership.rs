//! The restart rule across successive replacements and a split, with a budget of two data losses
//! that each healthy moment resets.
//!
//! The model follows one key range: its log is that of the parent through the split, and then that
//! of the child. [`super::restart`] shows that one configuration, or one replacement, has one leader.
//! Here, an entry or a whole replacement is therefore one step, and the properties ask whether any
//! outdated replica could win an election, by the production [`compute_quorum_value`].
//!
//! Only the five founders fail or lag, and they are replaced in order. A wiped or rolled-back disk
//! counts as a data loss until its node has rejoined the cluster.

use anyhow::{Result, ensure};
use stateright::{Model, Property};
use tiermem_consensus::quorum::{LostNodes, MAX_MISSING_VOTERS, compute_quorum_value};
use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::{Membership, NodeId};

/// The name of a safety property.
pub const NO_SECOND_QUORUM: &str = "no outdated replica has a quorum";
/// The name of a safety property.
pub const COMMITTED_STATE_SURVIVES: &str = "a node has the committed state";

/// The limits of one run.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Bounds {
    /// The number of founders that are replaced.
    #[arg(long, default_value_t = 3)]
    pub replacements: u8,
    /// Leaves the split out.
    #[arg(long)]
    pub no_split: bool,
}

/// A rule that a variant removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A node learns of a lost node only with the floor of the declaration.
    DeclarationFloor,
    /// The map has a floor for each configuration, below which an empty replica does not vote.
    MapFloor,
    /// A parent installs a snapshot from after a split only once the node has the child.
    ChildBeforeSnapshot,
    /// Only a node that has the keys in the parent downloads the child without a quorum.
    LocalParent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Disk {
    #[default]
    Unused,
    /// It has the log through this index.
    Replica(u8),
    /// It has only this floor.
    Empty(u8),
    Tombstone,
    Lost,
}

/// The disks, and the committed log, whose first entry has the index 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; 2 * VOTER_COUNT],
    last_index: u8,
    split_index: Option<u8>,
    declaration_floor: u8,
    data_loss_count: u8,
    is_rolled_back: [bool; VOTER_COUNT],
}

/// A step. Each number is a node, and `absent` has one bit for each founder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    ReplaceVoter { absent: u8 },
    Split { absent: u8 },
    InstallParentSnapshot(usize),
    DownloadChild { node: usize, index: u8 },
    Wipe(usize),
    RollBack(usize),
    DeclareLost(usize),
    BecomeHealthy,
}

/// The model.
pub struct MembershipModel {
    bounds: Bounds,
    removed_rule: Option<Rule>,
}

impl State {
    /// The voters as of the entry `index`.
    fn list_voters(&self, index: u8) -> std::ops::Range<usize> {
        let first = usize::from(index - 1 - u8::from(self.split_index.is_some_and(|i| i <= index)));
        first..first + VOTER_COUNT
    }

    /// The current voters that have state and are not in `absent`.
    fn list_participants(&self, absent: u8) -> impl Iterator<Item = usize> {
        self.list_voters(self.last_index).filter(move |node| {
            matches!(self.disks[*node], Disk::Replica(_)) && u32::from(absent) >> node & 1 == 0
        })
    }

    fn commit_entry(&mut self, absent: u8) {
        for node in Vec::from_iter(self.list_participants(absent)) {
            self.disks[node] = Disk::Replica(self.last_index + 1);
        }
        self.last_index += 1;
    }
}

impl MembershipModel {
    /// Creates the model, without `removed_rule`.
    pub fn new(bounds: Bounds, removed_rule: Option<Rule>) -> Result<Self> {
        let count = bounds.replacements;
        ensure!(usize::from(count) <= VOTER_COUNT, "replacements={count} exceeds {VOTER_COUNT}");
        Ok(Self { bounds, removed_rule })
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Whether a candidate with the log through `index` wins after all nodes have restarted.
    fn can_win_election(&self, state: &State, index: u8) -> bool {
        let voters = state.list_voters(index).map(|node| NodeId(node as u32)).collect();
        let membership = Membership { voters, ..Membership::default() };
        // A candidate below the floor of the declarations does best without knowing them.
        let excuses_lost = index >= state.declaration_floor;
        let lost = (0..).zip(state.disks).filter(|(_, disk)| excuses_lost && *disk == Disk::Lost);
        let lost: LostNodes = lost.map(|(node, _)| (NodeId(node), false)).collect();
        let get_vote = |node: NodeId| match state.disks[node.0 as usize] {
            Disk::Replica(own_index) if own_index <= index => Some((RecoveryState::Recovering, 1)),
            Disk::Empty(floor) if floor <= index => Some((RecoveryState::Empty, 1)),
            _ => None,
        };
        compute_quorum_value(&membership, &lost, get_vote) > 0
    }

    fn list_split_actions(&self, state: &State, split_index: u8, actions: &mut Vec<Action>) {
        for node in 0..VOTER_COUNT {
            let others = state.disks.iter().enumerate().filter(|(other, _)| *other != node);
            for (_, source) in others {
                let Disk::Replica(index) = *source else { continue };
                if index < split_index || !state.list_voters(index).contains(&node) {
                    continue;
                }
                match state.disks[node] {
                    // The node may have the split entry without having applied it.
                    Disk::Replica(own) if own <= split_index => {
                        actions.push(Action::DownloadChild { node, index });
                        if !self.has_rule(Rule::ChildBeforeSnapshot) {
                            actions.push(Action::InstallParentSnapshot(node));
                        }
                    }
                    Disk::Empty(_) if !self.has_rule(Rule::LocalParent) => {
                        actions.push(Action::DownloadChild { node, index });
                    }
                    _ => {}
                }
            }
        }
    }
}

impl Model for MembershipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { last_index: 1, ..State::default() };
        state.disks[..VOTER_COUNT].fill(Disk::Replica(1));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let voters = state.list_voters(state.last_index);
        for absent in (0..1 << VOTER_COUNT).step_by(1 << voters.start) {
            if state.list_participants(absent).count() > MAX_MISSING_VOTERS {
                if voters.start < self.bounds.replacements.into() {
                    actions.push(Action::ReplaceVoter { absent });
                }
                if state.split_index.is_none() && !self.bounds.no_split {
                    actions.push(Action::Split { absent });
                }
            }
        }
        if let Some(split_index) = state.split_index {
            self.list_split_actions(state, split_index, actions);
        }
        if usize::from(state.data_loss_count) < MAX_MISSING_VOTERS {
            for node in (0..VOTER_COUNT).filter(|node| state.disks[*node] != Disk::Lost) {
                actions.extend([
                    Action::Wipe(node),
                    Action::RollBack(node),
                    Action::DeclareLost(node),
                ]);
            }
        }
        if !state.disks[voters].contains(&Disk::Lost) {
            actions.push(Action::BecomeHealthy);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, voters) = (state.clone(), state.list_voters(state.last_index));
        let mut lose_data = |node: usize, disk| {
            (next.disks[node], next.data_loss_count) = (disk, state.data_loss_count + 1);
        };
        match action {
            Action::Wipe(node) => lose_data(node, Disk::Empty(0)),
            Action::RollBack(node) => {
                lose_data(node, Disk::Replica(1));
                next.is_rolled_back[node] = true;
            }
            Action::DeclareLost(node) => {
                lose_data(node, Disk::Lost);
                if self.has_rule(Rule::DeclarationFloor) {
                    next.declaration_floor = state.last_index;
                }
            }
            Action::ReplaceVoter { absent } => {
                next.commit_entry(absent);
                next.disks[voters.end] = Disk::Replica(next.last_index);
                if next.disks[voters.start] == next.disks[voters.end] {
                    next.disks[voters.start] = Disk::Tombstone;
                }
            }
            Action::Split { absent } => {
                next.commit_entry(absent);
                next.split_index = Some(next.last_index);
            }
            Action::InstallParentSnapshot(node) => next.disks[node] = Disk::Empty(0),
            Action::DownloadChild { node, index } => next.disks[node] = Disk::Replica(index),
            Action::BecomeHealthy => {
                for (disk, is_rolled_back) in next.disks.iter_mut().zip(&mut next.is_rolled_back) {
                    if std::mem::take(is_rolled_back) && matches!(disk, Disk::Replica(_)) {
                        *disk = Disk::Tombstone;
                    }
                }
                next.disks[voters].fill(Disk::Replica(state.last_index));
                next.data_loss_count = 0;
                let floor =
                    state.last_index - u8::from(state.split_index == Some(state.last_index));
                for disk in next.disks.iter_mut().filter(|disk| matches!(disk, Disk::Empty(_))) {
                    *disk = Disk::Empty(if self.has_rule(Rule::MapFloor) { floor } else { 0 });
                }
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SECOND_QUORUM, |model: &Self, state: &State| {
                let indexes =
                    (1..state.last_index).filter(|i| state.disks.contains(&Disk::Replica(*i)));
                !{ indexes }.any(|index| model.can_win_election(state, index))
            }),
            Property::always(COMMITTED_STATE_SURVIVES, |_, state: &State| {
                state.disks.contains(&Disk::Replica(state.last_index))
            }),
            Property::sometimes("three founders have lost their data", |_, state: &State| {
                let is_missing = |disk: &&Disk| matches!(disk, Disk::Lost | Disk::Empty(_));
                state.disks.iter().filter(is_missing).count() > MAX_MISSING_VOTERS
            }),
        ]
    }
}
