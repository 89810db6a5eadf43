//! The inputs of the production quorum rule, and the variants without one rule of the core.

use tiermem_consensus::RecoveryState;
use tiermem_consensus::quorum::{LostNodes, compute_extended_quorum_value};
use tiermem_proto::{Core, NodeId};

use super::state::{Election, Replica, Replies, State};
use super::{RestartModel, Rule};

/// The core after the entry `change`.
fn get_core(state: &State, change: u8) -> Option<Core> {
    let voters = (0..).zip(&state.replicas).filter(|(_, replica)| replica.cores >> change & 1 == 1);
    Vec::from_iter(voters.map(|(id, _)| NodeId(id))).try_into().ok()
}

impl RestartModel {
    /// Whether a quorum of `election` has reached `value`, for any subset of the declarations of loss.
    pub(super) fn has_quorum(
        &self,
        state: &State,
        election: &Election,
        value: u8,
        get_replies: &dyn Fn(&Replica) -> Replies,
    ) -> bool {
        let lost = (0..).zip(&state.replicas).filter(|(_, replica)| replica.is_lost);
        let lost: Vec<NodeId> = lost.map(|(id, _)| NodeId(id)).collect();
        let reports = state.replicas.each_ref().map(|r| get_replies(r).select_reply(value));
        let configuration = state.get_entry(election.applied_change).configuration;
        let membership = &self.memberships[configuration as usize];
        let cores = self.list_cores(state, election);
        let variant_core = cores[0].filter(|_| cores[0] == cores[1]);
        let get_report = |node: NodeId| {
            let (recovery_state, value) = reports[node.0 as usize]?;
            let is_promoted = !self.has_rule(Rule::ActiveCore) && variant_core.is_some();
            Some((if is_promoted { RecoveryState::Active } else { recovery_state }, value))
        };
        let is_active =
            |node: &&NodeId| matches!(get_report(**node), Some((RecoveryState::Active, _)));
        if !self.has_rule(Rule::ThirdVoter)
            && variant_core.is_some_and(|core| core.iter().filter(is_active).count() >= 2)
        {
            return true;
        }
        (0..1_u32 << lost.len()).any(|subset| {
            let known = lost.iter().enumerate().filter(|(bit, _)| subset >> bit & 1 == 1);
            let known: LostNodes = known.map(|(_, node)| (*node, false)).collect();
            let is_reached = |cores: [Option<Core>; 2]| {
                compute_extended_quorum_value(membership, cores, &known, false, get_report)
                    >= value.into()
            };
            is_reached(cores)
                || !self.has_rule(Rule::CoreMajority)
                    && variant_core.is_some()
                    && is_reached([None; 2])
        })
    }

    /// The applied core of `election`, and the one at the end of its log.
    fn list_cores(&self, state: &State, election: &Election) -> [Option<Core>; 2] {
        let applied = get_core(state, election.applied_change);
        let appended = get_core(state, state.get_last_entry(election.log).last_change);
        match (self.removed_rule, applied) {
            (Some(Rule::AppendedCoreStart), None) | (Some(Rule::AppendedCoreEnd), Some(_)) => {
                [applied; 2]
            }
            (Some(Rule::AppliedCoreStart), None) | (Some(Rule::AppliedCoreEnd), Some(_)) => {
                [appended; 2]
            }
            _ => [applied, appended],
        }
    }
}
