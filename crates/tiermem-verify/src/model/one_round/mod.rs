//! An abstract model of a commit whose payload travels with its Raft entry. The product does not
//! implement it; `journal/design/one-round-commit.md` describes both protocols and the results.
//!
//! The abstractions:
//! - Any append may be delayed for ever, which covers lazy voters and hedges at any time.
//! - An election is one step, and an append transfers the whole log of a running leader, which may
//!   be deposed. The production quorum rule decides elections and commits.
//! - An entry without a payload (`Rejoin`, report, relocation, release) commits in one step, once
//!   all entries before it have. The cutover model checks the fences that justify this.
//! - At most one write takes effect. It counts as acknowledged from the moment of its commit.
//!
//! Progress is checked as the absence of a deadlock. Replication, repair and deletion cannot repeat
//! for ever, so the shard must have converged whenever none of them can change the state.

mod copies;
mod faults;
mod replication;
mod rules;
mod state;

use anyhow::{Result, ensure};
pub use copies::CopyAction;
pub use faults::Fault;
pub use replication::{LogAction, Payloads};
pub use rules::{Protocol, Rule};
pub use state::State;
use state::{Entries, Leader, Location, MAX_PROPOSAL_COUNT, MAX_TERM_COUNT, Replica};
use stateright::{Model, Property};
use tiermem_consensus::VOTER_COUNT;
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_proto::{Membership, NodeId};
use tiermem_shard::LOCAL_COPY_COUNT;

/// The name of a safety property.
pub const WRITE_HAS_THREE_COPIES: &str = "a committed write has three copies, less the losses";
/// The name of a safety property.
pub const NO_WRONG_BYTES: &str = "no location names the bytes of another payload";
/// The name of a safety property.
pub const ONLY_TORN_ENTRIES_ARE_TRUNCATED: &str = "a boot truncates only from a torn entry";
/// The name of the progress property.
pub const SHARD_CONVERGES: &str = "the log commits, and exactly three valid locations remain";

/// The limits of one run. It starts with an elected leader and five active voters.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Bounds {
    /// The number of entries for writes. The second competes with the first, or repeats it.
    #[arg(long, default_value_t = 1)]
    pub proposals: u8,
    /// The number of leader changes.
    #[arg(long, default_value_t = 1)]
    pub elections: u8,
    /// The number of appends whose entry is durable before its payload. A restart tears them.
    #[arg(long, default_value_t = 1)]
    pub delayed_payloads: u8,
    /// The number of restarts of one node.
    #[arg(long, default_value_t = 0)]
    pub restarts: u8,
    /// The number of simultaneous restarts of all nodes.
    #[arg(long, default_value_t = 1)]
    pub power_cuts: u8,
    /// The number of destroyed machines.
    #[arg(long, default_value_t = 0)]
    pub losses: u8,
    /// A loss may also be a restart with an older disk.
    #[arg(long)]
    pub older_disks: bool,
    /// The number of copies that a drain or a compaction moves.
    #[arg(long, default_value_t = 0)]
    pub moves: u8,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    Log(LogAction),
    Copy(CopyAction),
    Fault(Fault),
}

/// The model of one shard with five voters.
pub struct OneRoundModel {
    protocol: Protocol,
    bounds: Bounds,
    removed_rule: Option<Rule>,
    membership: Membership,
}

impl OneRoundModel {
    /// Creates the model, or fails if `bounds` exceed what its state can represent.
    pub fn new(protocol: Protocol, bounds: Bounds, removed_rule: Option<Rule>) -> Result<Self> {
        for (name, value, limit) in [
            ("proposals", bounds.proposals, MAX_PROPOSAL_COUNT),
            ("elections", bounds.elections, MAX_TERM_COUNT - 1),
            ("losses", bounds.losses, MAX_MISSING_VOTERS),
        ] {
            ensure!(usize::from(value) <= limit, "{name}={value} exceeds {limit}");
        }
        let voters = (0..VOTER_COUNT as u32).map(NodeId).collect();
        let membership = Membership { voters, ..Membership::default() };
        Ok(Self { protocol, bounds, removed_rule, membership })
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Lists the actions that need no client, operator, failure or election.
    fn list_background_actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_deletions(state, &mut |action| actions.push(Action::Copy(action)));
        self.list_repairs(state, &mut |action| actions.push(Action::Copy(action)));
        self.list_replication(state, &mut |action| actions.push(Action::Log(action)));
    }

    fn can_make_progress(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        if state.find_latest_leader().is_none() {
            self.list_elections(state, &mut |action| actions.push(Action::Log(action)));
            return !actions.is_empty();
        }
        self.list_background_actions(state, &mut actions);
        actions.into_iter().any(|action| self.next_state(state, action).is_some())
    }
}

impl Model for OneRoundModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.replicas[0].is_leader = true;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_background_actions(state, actions);
        self.list_faults(state, &mut |fault| actions.push(Action::Fault(fault)));
        if state.history.proposed.list_proposals().count() < self.bounds.proposals.into() {
            self.list_proposals(state, &mut |action| actions.push(Action::Log(action)));
        }
        if state.history.term < self.bounds.elections {
            self.list_elections(state, &mut |action| actions.push(Action::Log(action)));
        }
        if state.history.move_count < self.bounds.moves {
            self.list_moves(state, &mut |action| actions.push(Action::Copy(action)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Log(action) => self.apply_log_action(&mut next, action),
            Action::Copy(action) => copies::apply_copy_action(&mut next, action),
            Action::Fault(fault) => self.apply_fault(&mut next, fault),
        }
        discard_unused_fields(&mut next);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WRITE_HAS_THREE_COPIES, |_, state| is_write_durable(state)),
            Property::always(NO_WRONG_BYTES, |_, state| !names_wrong_bytes(state)),
            Property::always(ONLY_TORN_ENTRIES_ARE_TRUNCATED, |_, state: &State| {
                !state.history.has_truncated_complete_entry
            }),
            Property::always(SHARD_CONVERGES, |model: &Self, state| {
                has_converged(state) || model.can_make_progress(state)
            }),
            Property::sometimes("a write has converged", |_, state: &State| {
                state.find_applied_proposal().is_some() && has_converged(state)
            }),
            Property::sometimes("the only copy of a write has no location", |_, state: &State| {
                state.find_applied_proposal().is_some_and(|proposal| {
                    state.count_valid_locations(proposal) == 0
                        && state.count_replicas(|replica| state.has_copy(replica, proposal)) == 1
                })
            }),
        ]
    }
}

/// Whether the entry and the payload would each survive the rest of two losses.
fn is_write_durable(state: &State) -> bool {
    let required_count = LOCAL_COPY_COUNT - usize::from(state.history.loss_count);
    state.find_applied_proposal().is_none_or(|proposal| {
        state.count_replicas(|replica| state.has_copy(replica, proposal)) >= required_count
            && state.count_replicas(|replica| replica.log.contains(proposal)) >= required_count
    })
}

fn names_wrong_bytes(state: &State) -> bool {
    let Some(index) = state.find_applied_proposal() else { return false };
    let proposal = state.history.proposals[index];
    (state.replicas.iter())
        .filter(|replica| replica.location == Some(Location::Extent))
        .filter_map(|replica| replica.extents[usize::from(proposal.extent)])
        .any(|payload_id| payload_id != proposal.payload_id)
}

fn has_converged(state: &State) -> bool {
    let is_current = |replica: &Replica| {
        let copy_count =
            replica.extents.iter().flatten().count() + usize::from(replica.has_segment_copy);
        !replica.is_recovering
            && replica.log == state.history.committed
            && replica.substitute_copies.is_empty()
            && copy_count == usize::from(replica.location.is_some())
    };
    state.is_log_committed()
        && state.list_survivors().all(|(_, replica)| is_current(replica))
        && (state.find_applied_proposal())
            .is_none_or(|proposal| state.count_valid_locations(proposal) == LOCAL_COPY_COUNT)
}

/// Merges states that differ only in fields which can no longer change a decision.
fn discard_unused_fields(state: &mut State) {
    for term in 0..=state.history.term {
        let is_running = state.replicas.iter().any(|node| node.is_leader && node.term == term);
        let memory = &mut state.history.leaders[usize::from(term)];
        if !is_running {
            *memory = Leader::default();
        }
        for replica in &mut state.replicas {
            let acknowledgement = &mut replica.acknowledgements[usize::from(term)];
            if !is_running || memory.committed.includes(acknowledgement.0) {
                *acknowledgement = Default::default();
            }
        }
    }
    if state.find_applied_proposal().is_some() {
        for replica in &mut state.replicas {
            // A replica never again receives the payload of an entry below its commit index.
            let complete = match replica.is_destroyed {
                true => Entries::PROPOSALS,
                false => replica.committed.subtract(replica.pending_payloads),
            };
            replica.named_by = replica.named_by.subtract(complete);
            replica.revoked_grants = replica.revoked_grants.intersect(replica.named_by);
            if replica.location != Some(Location::Extent) {
                replica.unsent_reports = Entries::default();
            }
        }
    }
}
