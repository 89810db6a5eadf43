//! Restarts, power cuts, older disks and destroyed machines.

use super::state::{Entries, Replica, State};
use super::{OneRoundModel, Protocol, Rule};

/// One failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Fault {
    /// Begins a new boot, without the payload writes that were in flight.
    Restart { replica: usize },
    /// Restarts all nodes.
    CutPower,
    /// Begins a new boot with the initial disk.
    RollBack { replica: usize },
    /// Removes the node and its disk for ever.
    Destroy { replica: usize },
}

impl OneRoundModel {
    pub(super) fn list_faults(&self, state: &State, emit: &mut impl FnMut(Fault)) {
        for (replica, _) in state.list_survivors() {
            if state.history.restart_count < self.bounds.restarts {
                emit(Fault::Restart { replica });
            }
            if state.history.loss_count < self.bounds.losses {
                emit(Fault::Destroy { replica });
                if self.bounds.older_disks {
                    emit(Fault::RollBack { replica });
                }
            }
        }
        if state.history.power_cut_count < self.bounds.power_cuts {
            emit(Fault::CutPower);
        }
    }

    pub(super) fn apply_fault(&self, state: &mut State, fault: Fault) {
        match fault {
            Fault::Restart { replica } => {
                state.history.restart_count += 1;
                self.restart_replica(state, replica);
            }
            Fault::CutPower => {
                state.history.power_cut_count += 1;
                let previous = *state;
                previous.list_survivors().for_each(|(index, _)| self.restart_replica(state, index));
            }
            Fault::RollBack { replica } => {
                erase_disk(state, replica);
                state.replicas[replica].has_older_disk = true;
                self.restart_replica(state, replica);
            }
            Fault::Destroy { replica } => {
                erase_disk(state, replica);
                state.replicas[replica].is_destroyed = true;
            }
        }
    }

    fn restart_replica(&self, state: &mut State, replica: usize) {
        let mut node = state.replicas[replica];
        let suffix = node.log.subtract(node.committed).intersect(state.history.with_payload);
        let invalid = suffix.list_proposals().find(|index| !state.has_entry_payload(&node, *index));
        if let Some(proposal) = invalid.filter(|_| self.has_rule(Rule::BootTruncation)) {
            node.log = state.history.proposals[proposal].prefix;
            state.history.has_truncated_complete_entry |= !node.pending_payloads.contains(proposal);
        }
        (node.is_leader, node.is_recovering) = (false, true);
        node.pending_payloads = Entries::default();
        if self.protocol == Protocol::GrantedExtents {
            let permitted = Entries((1 << self.bounds.proposals) - 1);
            node.revoked_grants = permitted.subtract(state.history.proposed);
            node.revoked_grants.extend(node.named_by);
        }
        if !self.has_rule(Rule::DurableReport) {
            node.unsent_reports = Entries::default();
        }
        state.replicas[replica] = node;
    }
}

fn erase_disk(state: &mut State, replica: usize) {
    state.history.loss_count += 1;
    // These fields describe what other nodes store about this one.
    let Replica { acknowledgements, named_by, location, .. } = state.replicas[replica];
    state.replicas[replica] =
        Replica { acknowledgements, named_by, location, ..Replica::default() };
}
