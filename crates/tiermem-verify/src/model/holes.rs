//! An abstract model of a holder that frees one payload of a closed segment by a hole.
//! `journal/design/segment-holes.md` has the results.
//!
//! The abstractions:
//! - The log has only committed entries. Any command may be committed at any time, which covers each delay
//!   and each duplicate. The replica of the holder may be at any prefix.
//! - A split gives the payload to the child, which starts with the state of the parent.
//! - A neighbor of the payload stays referenced, so the segment is never released.
//! - An accepted loss keeps any prefix of the log. If the holder is a surviving voter, that includes its own log.
//!   It ends all commits and attempts, so a later location comes from a search, which reads the copy.
//! - A rollback returns the whole disk to its initial state, or only empties the log and the index.

use stateright::{Model, Property};

/// The name of a safety property.
pub const NEEDED_COPY_EXISTS: &str = "a copy that the shard counts as intact has no hole";
/// The name of a safety property.
pub const SURVIVOR_KEEPS_ITS_COPY: &str =
    "an accepted loss restores no reference to a hole of a voter with its log";
/// The name of a safety property.
pub const READ_KEEPS_ITS_COPY: &str = "no hole is recorded while a read holds the segment";
/// The name of a safety property.
pub const HOLE_IS_NO_DAMAGE: &str = "the scrub accepts each hole";
/// The name of a safety property.
pub const DAMAGE_IS_FOUND: &str = "the scrub finds zeros in a referenced copy";
/// The name of a safety property.
pub const ERASURE_IS_COMPLETE: &str = "no file has the name of an erased payload";
/// The name of a safety property.
pub const ROLLBACK_CAN_READ: &str = "no hole record precedes cluster version 8";

/// The limits of one run.
#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub struct Bounds {
    /// The number of entries in the log.
    #[arg(long, default_value_t = 6)]
    pub entries: usize,
}

/// One rule of the holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// The state has a fence of the segment.
    Fence,
    /// The state owns the group of the payload.
    Range,
    /// The child of a split has the fences of its parent.
    InheritedFence,
    /// A payload that awaits its locations counts as referenced.
    UnlocatedPayloads,
    /// The log of the holder has all entries of the state.
    StoredState,
    /// After an accepted loss, the holder compares the references with its record.
    Audit,
    /// No read holds the segment.
    Hold,
    /// The record is synced before the hole is punched.
    RecordBeforeHole,
    /// Only the record excuses zeros.
    RecordInsteadOfZeros,
    /// An erasure rewrites a segment with a freed payload too.
    RewriteForErasure,
    /// The state has cluster version 8.
    Version,
}

/// An entry of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Command {
    AddLocation,
    /// It passes the fence, and marks the segment as damaged.
    AddUnreadableLocation,
    DropCopy,
    DeletePayload,
    Fence,
    Split,
    Upgrade,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Row {
    #[default]
    Unlocated,
    Referenced,
    /// The payload has only other copies.
    Elsewhere,
    Deleted,
}

/// The state of the shard that owns the payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Shard {
    row: Row,
    is_fenced: bool,
    /// Once the shard has split, whether its parent had the fence.
    parent_fence: Option<bool>,
    is_upgraded: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Record {
    #[default]
    Absent,
    Written,
    Synced,
}

/// The log, and the holder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The state after each entry. The first one is the initial state.
    log: Vec<Shard>,
    /// The last entry in the log of the holder.
    stored_index: usize,
    /// The pass of this boot has found the payload unreferenced.
    has_proof: bool,
    record: Record,
    has_hole: bool,
    /// A fault has overwritten the payload with zeros.
    has_zeros: bool,
    is_held: bool,
    is_marked_damaged: bool,
    has_accepted_loss: bool,
    /// The check of the segments has not followed the accepted loss yet.
    is_unchecked: bool,
    has_lost_metadata: bool,
    is_rewritten: bool,
    is_erased: bool,
    violation: Option<&'static str>,
}

impl State {
    fn get_shard(&self) -> Shard {
        *self.log.last().expect("the log has the initial state")
    }

    fn needs_copy(&self) -> bool {
        matches!(self.get_shard().row, Row::Unlocated | Row::Referenced)
    }
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    Commit(Command),
    StoreEntry,
    /// Evaluates the rule on the state at this index, of the owner or of the parent of a split.
    Evaluate {
        index: usize,
        uses_parent: bool,
    },
    WriteRecord,
    SyncRecord,
    PunchHole,
    ToggleHold,
    CutPower {
        keeps_record: bool,
        keeps_hole: bool,
    },
    RollBackDisk,
    LoseMetadata,
    AcceptLoss {
        last_index: usize,
        is_survivor: bool,
    },
    CheckSegments,
    WriteZeros,
    Scrub,
    Erase,
}

/// The model of one copy.
pub struct HoleModel {
    /// Its limits.
    pub bounds: Bounds,
    /// The rule that this variant lacks.
    pub removed_rule: Option<Rule>,
}

impl HoleModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn commit(&self, state: &mut State, command: Command) -> Option<()> {
        let mut shard = state.get_shard();
        match (command, shard.row) {
            (Command::AddLocation, _) if state.has_accepted_loss && state.has_hole => {}
            (Command::AddLocation, Row::Unlocated | Row::Elsewhere) if !shard.is_fenced => {
                shard.row = Row::Referenced
            }
            (Command::AddUnreadableLocation, Row::Unlocated) => {
                (shard.row, state.is_marked_damaged) = (Row::Referenced, true)
            }
            (Command::DropCopy, Row::Unlocated | Row::Referenced) => shard.row = Row::Elsewhere,
            (Command::DeletePayload, _) => shard.row = Row::Deleted,
            (Command::Fence, _) => shard.is_fenced = true,
            (Command::Split, row) if row != Row::Unlocated && shard.parent_fence.is_none() => {
                shard.parent_fence = Some(shard.is_fenced);
                shard.is_fenced &= self.has_rule(Rule::InheritedFence);
            }
            (Command::Upgrade, _) => shard.is_upgraded = true,
            _ => {}
        }
        (shard != state.get_shard() && state.log.len() <= self.bounds.entries)
            .then(|| state.log.push(shard))
    }

    fn permits_hole(&self, state: &State, index: usize, uses_parent: bool) -> Option<bool> {
        let mut shard = state.log[index];
        if uses_parent {
            // The parent has collected the rows of the other half.
            (shard.row, shard.is_fenced) = (Row::Deleted, shard.parent_fence?);
        }
        let meets = |rule, condition: bool| condition || !self.has_rule(rule);
        Some(
            shard.row != Row::Referenced
                && meets(Rule::UnlocatedPayloads, shard.row != Row::Unlocated)
                && meets(Rule::Fence, shard.is_fenced)
                && meets(Rule::Range, !uses_parent)
                && meets(Rule::StoredState, index <= state.stored_index)
                && meets(Rule::Version, shard.is_upgraded),
        )
    }

    fn write_record(&self, state: &mut State) -> Option<()> {
        let is_allowed = state.has_proof && !(state.is_held && self.has_rule(Rule::Hold));
        is_allowed.then(|| state.record = state.record.max(Record::Written))?;
        if state.is_held {
            state.violation = Some(READ_KEEPS_ITS_COPY);
        } else if !state.get_shard().is_upgraded && !state.has_accepted_loss {
            state.violation = Some(ROLLBACK_CAN_READ);
        }
        Some(())
    }

    fn accept_loss(state: &mut State, last_index: usize, is_survivor: bool) -> Option<()> {
        let is_possible =
            !state.has_accepted_loss && (!is_survivor || last_index >= state.stored_index);
        is_possible.then(|| state.log.truncate(last_index + 1))?;
        // A holder that is no survivor rejoins with a new replica.
        (state.stored_index, state.has_proof) =
            (if is_survivor { state.stored_index } else { 0 }, false);
        (state.has_accepted_loss, state.is_unchecked) = (true, true);
        if is_survivor && !state.has_lost_metadata && state.has_hole && state.needs_copy() {
            state.violation = Some(SURVIVOR_KEEPS_ITS_COPY);
        }
        Some(())
    }

    fn scrub(&self, state: &mut State) {
        let is_excused =
            state.record != Record::Absent || !self.has_rule(Rule::RecordInsteadOfZeros);
        let finds_damage = (state.has_hole || state.has_zeros) && !is_excused
            || state.record != Record::Absent && state.needs_copy();
        state.is_marked_damaged |= finds_damage;
        if finds_damage && !state.has_zeros && !state.needs_copy() {
            state.violation = Some(HOLE_IS_NO_DAMAGE);
        } else if !finds_damage && state.has_zeros && state.needs_copy() {
            state.violation = Some(DAMAGE_IS_FOUND);
        }
    }
}

impl Model for HoleModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { log: vec![Shard::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        use Command::*;
        if state.is_erased {
            return;
        }
        let commands =
            [AddLocation, AddUnreadableLocation, DropCopy, DeletePayload, Fence, Split, Upgrade];
        actions.extend(commands.map(Commit));
        actions.extend([StoreEntry, WriteRecord, SyncRecord, PunchHole, ToggleHold, RollBackDisk]);
        actions.extend([LoseMetadata, CheckSegments, WriteZeros, Scrub, Erase]);
        for flag in [false, true] {
            actions.extend(
                [false, true].map(|keeps_hole| CutPower { keeps_record: flag, keeps_hole }),
            );
            for index in 0..state.log.len() {
                actions.push(Evaluate { index, uses_parent: flag });
                actions.push(AcceptLoss { last_index: index, is_survivor: flag });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Commit(command) => self.commit(&mut next, command)?,
            Action::StoreEntry => {
                next.stored_index = (state.stored_index + 1).min(state.log.len() - 1)
            }
            Action::Evaluate { index, uses_parent } => {
                next.has_proof |= self.permits_hole(state, index, uses_parent)?
            }
            Action::WriteRecord => self.write_record(&mut next)?,
            Action::SyncRecord if state.record == Record::Written => next.record = Record::Synced,
            Action::SyncRecord => {}
            Action::PunchHole => {
                let required = if self.has_rule(Rule::RecordBeforeHole) {
                    Record::Synced
                } else {
                    Record::Written
                };
                next.has_hole |= state.has_proof && state.record >= required;
            }
            Action::ToggleHold => next.is_held = !state.is_held,
            Action::CutPower { keeps_record, keeps_hole } => {
                if state.record == Record::Written {
                    next.record = if keeps_record { Record::Synced } else { Record::Absent };
                }
                (next.has_hole, next.has_proof) = (state.has_hole && keeps_hole, false);
            }
            Action::RollBackDisk => {
                (next.stored_index, next.has_proof) = (0, false);
                (next.record, next.has_hole) = (Record::Absent, false);
            }
            Action::LoseMetadata => {
                (next.stored_index, next.has_proof, next.has_lost_metadata) = (0, false, true)
            }
            Action::AcceptLoss { last_index, is_survivor } => {
                Self::accept_loss(&mut next, last_index, is_survivor)?
            }
            Action::CheckSegments => {
                // The check waits for the locations of the payloads from before the restart.
                (state.is_unchecked && state.get_shard().row != Row::Unlocated).then_some(())?;
                next.is_unchecked = false;
                next.is_marked_damaged |= self.has_rule(Rule::Audit)
                    && state.record != Record::Absent
                    && state.needs_copy();
            }
            Action::WriteZeros => next.has_zeros = true,
            Action::Scrub => self.scrub(&mut next),
            Action::Erase => {
                next.is_erased = state.get_shard().row == Row::Deleted;
                next.is_rewritten =
                    next.is_erased && (self.has_rule(Rule::RewriteForErasure) || !state.has_hole);
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEEDED_COPY_EXISTS, |_, state: &State| {
                !(state.has_hole && state.needs_copy())
                    || state.is_marked_damaged
                    || state.is_unchecked
            }),
            Property::always(SURVIVOR_KEEPS_ITS_COPY, |_, s: &State| {
                s.violation != Some(SURVIVOR_KEEPS_ITS_COPY)
            }),
            Property::always(READ_KEEPS_ITS_COPY, |_, s: &State| {
                s.violation != Some(READ_KEEPS_ITS_COPY)
            }),
            Property::always(HOLE_IS_NO_DAMAGE, |_, s: &State| {
                s.violation != Some(HOLE_IS_NO_DAMAGE)
            }),
            Property::always(DAMAGE_IS_FOUND, |_, s: &State| s.violation != Some(DAMAGE_IS_FOUND)),
            Property::always(ROLLBACK_CAN_READ, |_, s: &State| {
                s.violation != Some(ROLLBACK_CAN_READ)
            }),
            Property::always(ERASURE_IS_COMPLETE, |_, state: &State| {
                state.is_rewritten || !state.is_erased
            }),
            Property::sometimes(
                "an accepted loss restores a reference to a hole",
                |_, state: &State| state.has_hole && state.get_shard().row == Row::Referenced,
            ),
        ]
    }
}
