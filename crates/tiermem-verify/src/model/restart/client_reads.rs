//! The read whose client counts the terms of the voters; see `TermState` in `tiermem-consensus`.
//!
//! The leader answers at any time after the read has begun, and the voters report before or after that,
//! also once it has restarted. The report of any active boot counts, although a client accepts only the
//! instances that the leader has named, and no leader knows of a lost node.

use tiermem_consensus::{RecoveryState, VOTER_COUNT};
use tiermem_proto::NodeId;

use super::state::{Configuration, State};
use super::{RestartModel, Rule};

impl RestartModel {
    /// Whether the leader of `election` may answer without a round.
    pub(super) fn may_answer_read(&self, state: &State, election: u8) -> bool {
        let record = &state.history.elections[usize::from(election)];
        let applied = state.get_entry(record.applied_change);
        let has_plain_quorum = applied.configuration != Configuration::Joint
            && !applied.has_core
            && state.get_last_entry(record.log).last_change == record.applied_change;
        let mut replicas = state.replicas.iter().enumerate();
        let leader = replicas.find(|(_, replica)| replica.role == Some(election));
        leader.is_some_and(|(index, leader)| {
            leader.get_recovery_state() == RecoveryState::Active
                && self.list_counted_voters(applied.configuration).any(|voter| voter == index)
        }) && (has_plain_quorum || !self.has_rule(Rule::PlainClientQuorum))
    }

    pub(super) fn answer_read(&self, state: &mut State, election: u8) {
        let applied_change = state.history.elections[usize::from(election)].applied_change;
        state.history.answer_configuration = Some(state.get_entry(applied_change).configuration);
        let leader = state.replicas.iter_mut().find(|replica| replica.role == Some(election));
        leader.expect("the leader runs").read_confirmation.add(RecoveryState::Active, 1);
    }

    /// Whether the leader has answered, and two other voters have reported its term.
    pub(super) fn is_answer_accepted(&self, state: &State) -> bool {
        state.history.answer_configuration.is_some_and(|configuration| {
            let voters = self.list_counted_voters(configuration);
            let reports =
                voters.filter(|index| state.replicas[*index].read_confirmation.active > 0);
            reports.count() > VOTER_COUNT / 2
        })
    }

    fn list_counted_voters(&self, configuration: Configuration) -> impl Iterator<Item = usize> {
        self.memberships[configuration as usize].voters.iter().map(|NodeId(id)| *id as usize)
    }
}
