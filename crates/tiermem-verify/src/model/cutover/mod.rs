//! Migration attempts on one group, with the deletion of packs and segments. The production
//! [`tiermem_shard::apply`] executes every command, and its rows are part of the state.
//!
//! A proposed command may be applied at any later time, any number of times, or never. That covers
//! the attempts of an old and a new leader. The same holds for a PUT or DELETE in the archive.

mod state;
mod transitions;

pub use state::State;
use stateright::{Model, Property};
use tiermem_proto::FileId;
use tiermem_shard::{DurableTier, LOCAL_COPY_COUNT, verify_invariants};
pub use transitions::{Action, Step};

/// The name of a safety property.
pub const PAYLOADS_ARE_DURABLE: &str = "every live payload has a pack or three local copies";
/// The name of a safety property.
pub const FENCED_ATTEMPTS_HAVE_NO_EFFECT: &str = "a fenced attempt changes no tier or location";

/// The limits of one run. It starts with one payload on three nodes, and may delete the group once.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Bounds {
    /// The number of migration attempts, each to either tier.
    #[arg(long, default_value_t = 2)]
    pub attempts: u8,
    /// The number of commits that overwrite the payload or create the group again.
    #[arg(long, default_value_t = 1)]
    pub overwrites: u8,
    /// The number of restarts of a holder.
    #[arg(long, default_value_t = 1)]
    pub restarts: u8,
    /// The number of segment releases that the holder proposes.
    #[arg(long, default_value_t = 1)]
    pub releases: u8,
}

/// A rule that a variant removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// An unreferenced segment is deleted only after a committed fence.
    SegmentFence,
    /// An unreferenced pack is deleted only after its attempt is closed.
    PackFence,
    /// The old copies are deleted only after the cutover has committed.
    ReleaseAfterCutover,
    /// A relocation applies only with the current epoch of the group.
    EpochCheck,
}

/// The model of one shard with one group.
pub struct CutoverModel {
    /// The limits of a run.
    pub bounds: Bounds,
    /// The rule that this variant lacks.
    pub removed_rule: Option<Rule>,
}

impl Model for CutoverModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.initialize_shard();
        self.apply_action(&mut state, Action::StorePayload);
        self.apply_action(&mut state, Action::Commit { write: 0 });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAYLOADS_ARE_DURABLE, |_, state| are_payloads_durable(state)),
            Property::always(FENCED_ATTEMPTS_HAVE_NO_EFFECT, |_, state: &State| {
                !state.has_fenced_change
            }),
            Property::always("the last write is the live payload", |_, state: &State| {
                let ids = state.list_payloads().into_iter().map(|(_, payload)| payload.id);
                ids.eq(state.expected_payload)
            }),
            Property::always("the rows are consistent", |_, state: &State| {
                verify_invariants(&state.rows, &state.create_membership()).is_ok()
            }),
            Property::sometimes("a pack is the only file of a live group", |_, state: &State| {
                state.list_segments().next().is_none()
                    && state.get_group().is_some_and(|g| g.placement.tier == DurableTier::Archive)
            }),
            Property::sometimes("a group is promoted and its pack deleted", |_, state: &State| {
                !state.files.iter().any(|file| matches!(file, FileId::Pack(_)))
                    && state.get_group().is_some_and(|group| group.placement.move_count == 2)
            }),
            Property::sometimes("a DELETE is in flight for an orphan", |_, state: &State| {
                state.attempts.iter().any(|attempt| {
                    let pack = FileId::Pack(attempt.get_pack());
                    attempt.is_delete_sent
                        && state.files.contains(&pack)
                        && state.get_file(pack).is_none()
                })
            }),
            Property::sometimes("a fenced attempt has a cutover in flight", |_, state: &State| {
                let mut fenced = state.attempts.iter().filter(|attempt| attempt.is_fenced);
                fenced.any(|attempt| attempt.copy.as_ref().is_some_and(|copy| copy.is_durable))
            }),
        ]
    }
}

/// Whether each payload satisfies the copy rule, and every file that it refers to exists.
fn are_payloads_durable(state: &State) -> bool {
    state.list_payloads().iter().all(|(_, payload)| {
        let locations = &payload.locations;
        locations.iter().all(|location| state.has_file(location))
            && (locations.len() >= LOCAL_COPY_COUNT || locations.iter().any(|l| l.pack().is_some()))
    })
}
