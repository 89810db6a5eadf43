//! An abstract model of a commit whose payload is attached to its Raft entry, from the proposal until
//! the payload has its locations. `journal/design/one-round-model.md` has the results.
//!
//! The abstractions:
//! - There is one attached entry. It counts as acknowledged from the moment of its commit.
//! - Any append may be delayed for ever, which covers lazy voters and hedges at any time.
//! - An election is one step. The production quorum rule decides elections and commits.
//! - At most one deposed leader runs, until it restarts or learns of a later term, or until the next
//!   election. A rollback always forgets the later term.
//! - A later entry (`Rejoin`, locations, deletion, split, release) commits in one step, while a
//!   quorum has the attached one. The cutover model checks the fences that justify this.
//!
//! Progress is checked as the absence of a deadlock. No background action can repeat for ever, so the
//! shard must have converged whenever none of them can change the state.

mod actions;
mod rules;
mod state;

pub use actions::{Action, TornWrite};
use anyhow::{Result, ensure};
pub use rules::Rule;
pub use state::State;
use state::{CopyState, DiskImage, EntryState, Replica, Role, WriteState};
use stateright::{Model, Property};
use tiermem_consensus::quorum::{LostNodes, MAX_MISSING_VOTERS, compute_quorum_value};
use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::{Membership, NodeId};
use tiermem_shard::LOCAL_COPY_COUNT;

/// The name of a safety property.
pub const WRITE_HAS_THREE_COPIES: &str = "a committed write has three copies, less the losses";
/// The name of a safety property.
pub const LEADER_CAN_READ: &str = "a leader finds a copy of an unlocated payload";
/// The name of a safety property.
pub const INTACT_LOG_IS_NOT_TRUNCATED: &str = "a boot truncates the log only after a loss";
/// The name of a safety property.
pub const ERASURE_IS_FINAL: &str = "no copy appears after an erasure";
/// The name of the progress property.
pub const SHARD_CONVERGES: &str =
    "the payload gets its locations, or else all its copies are deleted";

/// The limits of one run. It starts with five active voters, whose leader has proposed the entry.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[group(skip)]
pub struct Bounds {
    /// The number of elections that depose a running leader.
    #[arg(long, default_value_t = 1)]
    pub elections: u8,
    /// The number of restarts of one node.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// The number of simultaneous restarts of all nodes.
    #[arg(long, default_value_t = 1)]
    pub power_cuts: u8,
    /// The number of machines that are destroyed, lose their segments or are rolled back.
    #[arg(long, default_value_t = 2)]
    pub losses: u8,
    /// The number of those losses that may be a restart with an older disk.
    #[arg(long, default_value_t = 2)]
    pub rollbacks: u8,
    /// The number of such disks that may be from after the proposal.
    #[arg(long, default_value_t = 0)]
    pub images: u8,
    /// A leader may miss an election, and continue to append and commit.
    #[arg(long)]
    pub deposed_leader: bool,
    /// The number of disks on which segment writes fail until a deletion is committed.
    #[arg(long, default_value_t = 0)]
    pub full_disks: u8,
    /// One voter is replaced, and then destroyed.
    #[arg(long)]
    pub replacement: bool,
    /// The shard may split.
    #[arg(long)]
    pub split: bool,
    /// The payload may be deleted and erased.
    #[arg(long)]
    pub erasure: bool,
}

/// The model of one shard with five voters.
pub struct OneRoundModel {
    bounds: Bounds,
    removed_rule: Option<Rule>,
}

impl OneRoundModel {
    /// Creates the model, or fails if `bounds` exceed the guarantees.
    pub fn new(bounds: Bounds, removed_rule: Option<Rule>) -> Result<Self> {
        let losses = usize::from(bounds.losses);
        ensure!(losses <= MAX_MISSING_VOTERS, "losses={losses} exceeds {MAX_MISSING_VOTERS}");
        Ok(Self { bounds, removed_rule })
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Whether the replicas with `predicate` are a quorum.
    fn has_quorum(&self, state: &State, predicate: impl Fn(&Replica) -> bool) -> bool {
        let (mut membership, mut lost) = (Membership::default(), LostNodes::new());
        for (node, replica) in (0..).map(NodeId).zip(&state.replicas) {
            let is_old_voter = matches!(replica.role, Role::Voter | Role::Outgoing);
            let is_new_voter = matches!(replica.role, Role::Voter | Role::Incoming);
            let is_voter = if state.is_joint { is_new_voter } else { is_old_voter };
            membership.voters.extend(is_voter.then_some(node));
            membership.outgoing_voters.extend((state.is_joint && is_old_voter).then_some(node));
            lost.extend(replica.is_lost.then_some((node, false)));
        }
        let get_report = |node: NodeId| {
            let replica = &state.replicas[node.0 as usize];
            let recovery_state = match replica.is_recovering {
                true => RecoveryState::Recovering,
                false => RecoveryState::Active,
            };
            predicate(replica).then_some((recovery_state, 1))
        };
        compute_quorum_value(&membership, &lost, get_report) == 1
    }

    fn can_acknowledge(&self, replica: &Replica) -> bool {
        let required = match self.has_rule(Rule::AcknowledgementAfterPayload) {
            true => EntryState::Recorded,
            false => EntryState::Received,
        };
        replica.entry >= required
    }

    /// Whether a quorum acknowledges the entry to the leader of the latest term.
    fn is_acknowledged(&self, state: &State) -> bool {
        let has_one_term = state.find_deposed_leader().is_none();
        let acknowledges = |replica: &Replica| {
            (has_one_term || replica.has_later_term) && self.can_acknowledge(replica)
        };
        state.find_leader().is_some() && self.has_quorum(state, acknowledges)
    }

    fn can_roll_back(&self, state: &State) -> bool {
        state.counts.losses < self.bounds.losses && state.counts.rollbacks < self.bounds.rollbacks
    }

    /// Resets the fields that no later action reads, which merges equivalent states.
    fn reset_unused_fields(&self, state: &mut State) {
        if state.find_deposed_leader().is_none() {
            state.replicas.iter_mut().for_each(|replica| replica.has_later_term = false);
        }
        if !self.can_roll_back(state) {
            (state.counts.images, state.counts.rollbacks) = (0, self.bounds.rollbacks);
            state.replicas.iter_mut().for_each(|replica| replica.image = DiskImage::default());
        }
    }

    fn can_commit_later_entry(&self, state: &State) -> bool {
        state.find_leader().is_some_and(|leader| leader.knows_commit) && self.is_acknowledged(state)
    }

    fn can_find_copy(&self, state: &State) -> bool {
        let is_asked =
            |replica: &Replica| replica.is_leader || self.has_rule(Rule::SearchByPayloadId);
        !state.has_split
            && state.count_running(|replica| is_asked(replica) && replica.copy != CopyState::Absent)
                > 0
    }

    fn can_make_progress(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.list_background_actions(state, &mut actions);
        if state.find_leader().is_none() {
            self.list_elections(state, &mut actions);
        }
        actions.into_iter().any(|action| self.next_state(state, action).is_some())
    }
}

impl Model for OneRoundModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        let replicas = &mut state.replicas;
        (replicas[0].is_leader, replicas[0].entry) = (true, EntryState::Received);
        for replica in &mut replicas[LOCAL_COPY_COUNT..VOTER_COUNT] {
            replica.is_always_lazy = !self.has_rule(Rule::Hedge);
        }
        (replicas[1].role, replicas[VOTER_COUNT].role) = match self.bounds.replacement {
            true => (Role::Outgoing, Role::Incoming),
            false => (Role::Voter, Role::NonMember),
        };
        self.reset_unused_fields(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_final() && state.find_deposed_leader().is_none() {
            return;
        }
        self.list_deposed_leader_actions(state, actions);
        self.list_background_actions(state, actions);
        self.list_external_actions(state, actions);
        if state.find_leader().is_none() || state.counts.elections < self.bounds.elections {
            self.list_elections(state, actions);
        }
        if state.is_final() {
            actions.retain(|action| action.can_follow_dropped_entry());
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        self.apply_action(&mut next, action);
        self.reset_unused_fields(&mut next);
        let has_changed = next != *state;
        next.replicas.sort_unstable();
        has_changed.then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WRITE_HAS_THREE_COPIES, |_, state| is_write_durable(state)),
            Property::always(LEADER_CAN_READ, |model: &Self, state: &State| {
                state.write != WriteState::Unlocated
                    || state.find_leader().is_none()
                    || model.can_find_copy(state)
            }),
            Property::always(INTACT_LOG_IS_NOT_TRUNCATED, |_, state: &State| {
                !state.has_truncated_intact_log
            }),
            Property::always(ERASURE_IS_FINAL, |_, state: &State| {
                state.count_running(|r| r.has_finished_erasure && r.copy != CopyState::Absent) == 0
            }),
            Property::always(SHARD_CONVERGES, |model: &Self, state| {
                has_converged(state) || model.can_make_progress(state)
            }),
            Property::sometimes("a write gets its locations", |_, state: &State| {
                state.write == WriteState::Located
            }),
            Property::sometimes("the only copy of a write has no location", |_, state: &State| {
                state.write == WriteState::Unlocated
                    && state.count_running(|replica| replica.copy != CopyState::Absent) == 1
            }),
        ]
    }
}

/// Whether the entry and an unlocated payload would each survive the rest of two losses.
fn is_write_durable(state: &State) -> bool {
    let required_count = LOCAL_COPY_COUNT - usize::from(state.counts.losses);
    let has_entry = |replica: &Replica| match replica.entry {
        EntryState::Recorded => replica.copy == CopyState::Segment,
        entry => entry == EntryState::Logged,
    };
    let copy_count = state.count_running(|replica| replica.copy != CopyState::Absent);
    !state.has_dropped_committed_entry
        && (!state.is_committed()
            || state.is_final()
            || state.count_running(has_entry) >= required_count)
        && (state.write != WriteState::Unlocated || copy_count >= required_count)
}

fn has_converged(state: &State) -> bool {
    let is_behind = |replica: &Replica| {
        replica.is_recovering || !replica.has_logged_commit || replica.copy != CopyState::Absent
    };
    state.is_final() || state.is_resolved() && state.count_running(is_behind) == 0
}
