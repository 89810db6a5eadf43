//! While two voters are absent, the leader commits the other three as the *core*. Each quorum then
//! needs two active voters of the core, so those two have every committed entry, and the third may
//! restart without stopping the group.
//!
//! Invariant: a quorum is valid under the applied core, and under that of each unapplied entry in the
//! log. As in joint consensus, the quorums before and after a change therefore intersect.
//!
//! A core outlasts the replacement of a voter. If that voter is in the core, its successor takes its place
//! before the joint configuration ends. Invariant: outside a joint configuration, a core has only voters.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::{Entry, EntryType};
use tiermem_proto::{Core, LogPosition, Membership, NodeId, codec};

use super::{ELECTION_TICKS, Replica};
use crate::configuration::{Change, Step};

/// A core starts once exactly three voters have been active for this long. A core costs availability
/// if two of its voters fail as the absent ones return, so a short outage starts none.
const CORE_DELAY_TICKS: u64 = 40;

#[derive(Default)]
pub(super) struct CoreState {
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
    /// The applied core, and then that of each unapplied entry in the log.
    pub(super) fn list_cores(&self) -> impl Iterator<Item = Option<Core>> {
        let unapplied = self.core.changes.iter().filter(|(LogPosition { term, index }, _)| {
            *index > self.applied.index && self.raw.raft.raft_log.match_term(*index, *term)
        });
        [self.applied.membership.core].into_iter().chain(unapplied.map(|(_, core)| *core))
    }

    /// Whether a majority of active voters may be no quorum.
    pub fn has_core(&self) -> bool {
        self.list_cores().any(|core| core.is_some())
    }

    /// The latest core that is applied or in the log.
    pub fn get_latest_core(&self) -> Option<Core> {
        self.list_cores().flatten().last()
    }

    /// Runs in each tick.
    pub(super) fn update_core_state(&mut self) {
        self.core.changes.retain(|position, _| position.index > self.applied.index);
        let is_active = |node| self.is_member_active(node);
        let core =
            self.is_leader().then(|| select_core(&self.applied.membership, is_active)).flatten();
        self.core.advance_delay(1);
        if core != self.core.candidate.map(|(core, _)| core) {
            self.core.candidate = core.map(|core| (core, 0));
        }
    }

    /// Returns the change of the core that is due, or else `step` if the core permits it.
    pub(super) fn plan_core_step(&self, step: Option<Step>) -> Option<Step> {
        let membership = &self.applied.membership;
        let propose_core = |core| Some(Step::Propose(Change::SetCore(core)));
        let Some(core) = membership.core else {
            return match self.core.candidate {
                Some((core, age_ticks)) if age_ticks >= CORE_DELAY_TICKS => {
                    propose_core(Some(core))
                }
                _ => step,
            };
        };
        // Without a quorum under the next core, its entry would block the rejoin that restores one.
        let has_quorum_under = |core: Option<Core>| {
            let tick =
                self.compute_quorum_under([core], self.tick_count, |peer| peer.heartbeat_tick);
            // A voter with a stalled log answers heartbeats too.
            let index = self.compute_quorum_under([core], u64::MAX, |peer| peer.acknowledged);
            self.tick_count - tick < ELECTION_TICKS.start as u64 && index >= self.applied.index
        };
        // A new leader counts a voter with a stalled log as active for some seconds.
        let has_entry_of_term = |node| {
            node == self.options.node
                || self.raw.raft.raft_log.match_term(self.get_acknowledged_index(node), self.term())
        };
        let is_spare = |node| self.is_member_active(node) && has_entry_of_term(node);
        let is_obsolete = is_core_obsolete(membership, core, is_spare);
        if is_obsolete && has_quorum_under(None) {
            return propose_core(None);
        }
        match (step, replace_outgoing_voter(membership, core)) {
            (_, Some(next)) if has_quorum_under(Some(next)) => propose_core(Some(next)),
            (Some(Step::Propose(Change::LeaveJoint)), Some(_)) => None,
            _ => step,
        }
    }
}

/// The active voters of the half of `membership` that has exactly three, if the other has no fewer.
/// They are all incoming voters, because an active outgoing one makes its half the larger.
fn select_core(membership: &Membership, is_active: impl Fn(NodeId) -> bool) -> Option<Core> {
    let list_active = |half: &BTreeSet<NodeId>| {
        Vec::from_iter(half.iter().copied().filter(|node| is_active(*node)))
    };
    let halves = membership.list_halves().map(list_active);
    halves.min_by_key(Vec::len)?.try_into().ok()
}

/// Whether each half of `membership` has an active voter outside `core`.
fn is_core_obsolete(
    membership: &Membership,
    core: Core,
    is_active: impl Fn(NodeId) -> bool,
) -> bool {
    let is_spare = |node: &NodeId| !core.contains(node) && is_active(*node);
    membership.list_halves().all(|half| half.iter().any(is_spare))
}

/// If `core` has the voter that `membership` removes, returns it with the promoted voter instead.
fn replace_outgoing_voter(membership: &Membership, mut core: Core) -> Option<Core> {
    let removed = core.iter_mut().find(|node| !membership.voters.contains(node))?;
    *removed = *membership.voters.difference(&membership.outgoing_voters).next()?;
    core.sort_unstable();
    Some(core)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn core_of_a_joint_configuration_follows_its_smaller_half() {
        let membership = Membership {
            voters: [1, 2, 3, 4, 6].map(NodeId).into(),
            outgoing_voters: [1, 2, 3, 4, 5].map(NodeId).into(),
            ..Membership::default()
        };
        let cases: [(_, &[u32], _, _); 5] = [
            ("an absent voter leaves", &[1, 2, 3, 6], Some([1, 2, 3]), false),
            ("an absent voter enters", &[1, 2, 3, 5], Some([1, 2, 3]), false),
            ("an active voter leaves", &[1, 2, 5, 6], Some([1, 2, 6]), true),
            ("each half has four", &[1, 2, 3, 5, 6], None, true),
            ("one half has two", &[1, 2, 6], None, false),
        ];
        for (case_name, active, expected, expected_is_obsolete) in cases {
            let is_active = |node: NodeId| active.contains(&node.0);
            let expected = expected.map(|core| core.map(NodeId));
            assert_eq!(select_core(&membership, is_active), expected, "case: {case_name}");
            let is_obsolete = is_core_obsolete(&membership, [1, 2, 3].map(NodeId), is_active);
            assert_eq!(is_obsolete, expected_is_obsolete, "case: {case_name}");
        }
        let replace = |core: [u32; 3]| replace_outgoing_voter(&membership, core.map(NodeId));
        assert_eq!([replace([1, 2, 3]), replace([1, 2, 5])], [None, Some([1, 2, 6].map(NodeId))]);
    }
}
