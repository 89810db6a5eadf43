//! While two voters are absent, the leader commits the other three as the *core*. Each quorum then
//! needs two active voters of the core, so those two have every committed entry, and the third may
//! restart without stopping the group.
//!
//! Invariant: a quorum is valid under the applied core, and under that of each unapplied entry in the
//! log. As in joint consensus, the quorums before and after a change therefore intersect.

use std::collections::BTreeMap;

use raft::eraftpb::{Entry, EntryType};
use tiermem_proto::{Core, LogPosition, codec};

use super::{ELECTION_TICKS, Replica};
use crate::configuration::{Change, Step};

/// A core starts once exactly three voters have been active for this long. A core costs availability
/// if two of its voters fail as the absent ones return, so a short outage starts none.
const CORE_DELAY_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct CoreState {
    is_allowed: bool,
    /// The changes that this replica has proposed or received. Its log may not have them.
    changes: BTreeMap<LogPosition, Option<Core>>,
    /// The only active voters of this leader, and for how many ticks they have been.
    candidate: Option<(Core, u64)>,
}

impl CoreState {
    /// Must see each entry before the log has it.
    pub fn record_changes(&mut self, entries: &[Entry]) {
        for entry in entries.iter().filter(|e| e.entry_type == EntryType::EntryConfChangeV2) {
            // An entry that cannot be decoded fails when it is applied.
            if let Ok(Change::SetCore(core)) = codec::decode(&entry.context) {
                self.record_change(LogPosition { term: entry.term, index: entry.index }, core);
            }
        }
    }

    pub fn record_change(&mut self, position: LogPosition, core: Option<Core>) {
        self.changes.insert(position, core);
    }

    /// Counts `tick_count` ticks toward `CORE_DELAY_TICKS`.
    pub fn advance_delay(&mut self, tick_count: u64) {
        if let Some((_, age_ticks)) = &mut self.candidate {
            *age_ticks += tick_count;
        }
    }
}

impl Replica {
    /// Lets this replica start a core as the leader. All members must support that.
    pub fn allow_core(&mut self) {
        self.core.is_allowed = true;
    }

    /// The applied core, and then that of each unapplied entry in the log.
    pub(super) fn list_cores(&self) -> impl Iterator<Item = Option<Core>> {
        let unapplied = self.core.changes.iter().filter(|(LogPosition { term, index }, _)| {
            *index > self.applied.index && self.raw.raft.raft_log.match_term(*index, *term)
        });
        [self.applied.membership.core].into_iter().chain(unapplied.map(|(_, core)| *core))
    }

    /// Whether a majority of active voters may be no quorum.
    pub(super) fn has_core(&self) -> bool {
        self.list_cores().any(|core| core.is_some())
    }

    /// Runs in each tick.
    pub(super) fn update_core_state(&mut self) {
        self.core.changes.retain(|position, _| position.index > self.applied.index);
        let has_three_voters = self.is_leader() && self.count_active_voters() == 3;
        let active = has_three_voters.then(|| Vec::from_iter(self.list_active_voters()));
        let core = active.and_then(|voters| Core::try_from(voters).ok());
        self.core.advance_delay(1);
        if core != self.core.candidate.map(|(core, _)| core) {
            self.core.candidate = core.map(|core| (core, 0));
        }
    }

    /// Returns the change of the core that is due, or else `step` if the core permits it.
    pub(super) fn plan_core_step(&self, step: Option<Step>) -> Option<Step> {
        let membership = &self.applied.membership;
        let is_swap = matches!(step, Some(Step::Propose(Change::EnterJoint { .. })));
        let Some(core) = membership.core else {
            let may_start =
                self.core.is_allowed && membership.outgoing_voters.is_empty() && !is_swap;
            return match self.core.candidate {
                Some((core, age_ticks)) if may_start && age_ticks >= CORE_DELAY_TICKS => {
                    Some(Step::Propose(Change::SetCore(Some(core))))
                }
                _ => step,
            };
        };
        let is_obsolete = is_swap || self.list_active_voters().any(|node| !core.contains(&node));
        // Without a plain quorum, the entry would block the rejoin that restores one.
        let compute_plain_quorum_tick =
            || self.compute_quorum_under([None], self.tick_count, |peer| peer.heartbeat_tick);
        if is_obsolete
            && self.tick_count - compute_plain_quorum_tick() < ELECTION_TICKS.start as u64
        {
            return Some(Step::Propose(Change::SetCore(None)));
        }
        step.filter(|_| !is_swap)
    }
}
