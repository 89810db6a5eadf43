//! Reports, repair, relocation and the deletion of copies.

use tiermem_shard::LOCAL_COPY_COUNT;

use super::state::{Location, Replica, State, list_triples};
use super::{OneRoundModel, Protocol, Rule};

/// One change of the copies or of their locations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum CopyAction {
    /// Commits the first locations of a payload, after copying it to the `holders` that lack it.
    CommitLocations { holders: [usize; 3] },
    /// Commits the report that the location on `replica` has no copy.
    ReportMissing { replica: usize },
    /// Replaces a location that is reported missing or is on a destroyed node.
    Repair { replaced: usize, target: usize },
    /// The substitute `target` copies its payload again, and replaces a location by that copy.
    Relocate { replaced: usize, target: usize },
    /// Replaces the location on a node that is drained or down.
    Move { replaced: usize, target: usize },
    /// Deletes a copy that no location names. This needs no log entry.
    DeleteSubstituteCopy { replica: usize, proposal: usize },
    /// Commits the release of an unreferenced extent, and deletes it.
    ReleaseExtent { replica: usize, proposal: usize },
    /// Commits the release of an unreferenced segment, and deletes it.
    ReleaseSegment { replica: usize },
}

impl OneRoundModel {
    pub(super) fn list_repairs(&self, state: &State, emit: &mut impl FnMut(CopyAction)) {
        let Some(proposal) = find_relocatable_proposal(state) else { return };
        let has_source = self.has_source(state, proposal);
        if has_source && state.replicas.iter().all(|node| node.location.is_none()) {
            list_triples()
                .filter(|holders| holders.iter().all(|index| !state.replicas[*index].is_destroyed))
                .for_each(|holders| emit(CopyAction::CommitLocations { holders }));
        }
        for (replica, node) in state.list_survivors() {
            let has_unsent_report = self.has_rule(Rule::MissingCopyReport)
                && node.unsent_reports.contains(proposal)
                && node.location == Some(Location::Extent);
            // The segment check after a `Rejoin` finds the copies that an older disk lacks.
            let fails_segment_check = node.has_older_disk
                && !node.is_recovering
                && node.location.is_some()
                && !state.has_valid_location(node, proposal);
            if has_unsent_report || fails_segment_check {
                emit(CopyAction::ReportMissing { replica });
            }
        }
        for (replaced, target) in list_replacements(state) {
            let is_invalid = is_known_invalid(&state.replicas[replaced]);
            if is_invalid && has_source {
                emit(CopyAction::Repair { replaced, target });
            }
            let node = &state.replicas[target];
            if self.protocol == Protocol::GrantedExtents
                && self.has_rule(Rule::SubstituteRelocation)
                && node.substitute_copies.intersect(node.committed).contains(proposal)
                && (is_invalid
                    || replaced == target
                    || !self.has_rule(Rule::VerifiedRelocation)
                    || are_other_locations_valid(state, replaced, proposal))
            {
                emit(CopyAction::Relocate { replaced, target });
            }
        }
    }

    pub(super) fn list_moves(&self, state: &State, emit: &mut impl FnMut(CopyAction)) {
        let Some(proposal) = find_relocatable_proposal(state) else { return };
        let needs_verification =
            self.protocol == Protocol::GrantedExtents && self.has_rule(Rule::VerifiedMove);
        for (replaced, target) in list_replacements(state) {
            if self.has_source(state, proposal)
                && (!needs_verification || are_other_locations_valid(state, replaced, proposal))
            {
                emit(CopyAction::Move { replaced, target });
            }
        }
    }

    fn has_source(&self, state: &State, proposal: usize) -> bool {
        state.replicas.iter().any(|replica| match self.has_rule(Rule::SearchByPayloadId) {
            true => state.has_copy(replica, proposal),
            false => state.has_valid_location(replica, proposal),
        })
    }

    pub(super) fn list_deletions(&self, state: &State, emit: &mut impl FnMut(CopyAction)) {
        let proposals = &state.history.proposals;
        let live_extent = state.find_applied_proposal().map(|applied| proposals[applied].extent);
        let can_commit = state.is_log_committed();
        for (replica, node) in state.list_survivors() {
            let mut unpinned = state.history.with_payload;
            if self.has_rule(Rule::EntryPin) {
                unpinned = unpinned.subtract(node.log.subtract(node.committed));
            }
            for proposal in unpinned.list_proposals() {
                if node.substitute_copies.contains(proposal)
                    && !self.must_retain_copy(state, node, proposal)
                {
                    emit(CopyAction::DeleteSubstituteCopy { replica, proposal });
                }
                let is_referenced = node.location == Some(Location::Extent)
                    && live_extent == Some(proposals[proposal].extent);
                if can_commit && state.has_valid_extent(node, proposal) && !is_referenced {
                    emit(CopyAction::ReleaseExtent { replica, proposal });
                }
            }
            if can_commit && node.has_segment_copy && node.location != Some(Location::Segment) {
                emit(CopyAction::ReleaseSegment { replica });
            }
        }
    }

    fn must_retain_copy(&self, state: &State, substitute: &Replica, proposal: usize) -> bool {
        let has_row =
            substitute.committed.contains(proposal) && !state.history.proposals[proposal].is_stale;
        let is_relocated = state.replicas.iter().any(|n| n.location == Some(Location::Segment));
        let is_redundant = match self.protocol {
            Protocol::DeferredLocations => is_relocated,
            Protocol::GrantedExtents if self.has_rule(Rule::VerifiedRelease) => {
                state.count_valid_locations(proposal) == LOCAL_COPY_COUNT
            }
            // The substitute trusts a row that another relocation has left without a known fault.
            Protocol::GrantedExtents => {
                is_relocated && !state.replicas.iter().any(is_known_invalid)
            }
        };
        self.has_rule(Rule::SubstituteRetention) && has_row && !is_redundant
    }
}

pub(super) fn apply_copy_action(state: &mut State, action: CopyAction) {
    match action {
        CopyAction::CommitLocations { holders } => {
            holders.into_iter().for_each(|holder| add_location(state, holder));
        }
        CopyAction::ReportMissing { replica } => {
            state.replicas[replica].location = Some(Location::Missing);
        }
        CopyAction::Repair { replaced, target }
        | CopyAction::Relocate { replaced, target }
        | CopyAction::Move { replaced, target } => {
            state.history.move_count += u8::from(matches!(action, CopyAction::Move { .. }));
            state.replicas[replaced].location = None;
            add_location(state, target);
        }
        CopyAction::DeleteSubstituteCopy { replica, proposal } => {
            state.replicas[replica].substitute_copies.remove(proposal);
        }
        CopyAction::ReleaseExtent { replica, proposal } => {
            let node = &mut state.replicas[replica];
            node.extents[usize::from(state.history.proposals[proposal].extent)] = None;
            node.revoked_grants.insert(proposal);
        }
        CopyAction::ReleaseSegment { replica } => state.replicas[replica].has_segment_copy = false,
    }
}

fn add_location(state: &mut State, holder: usize) {
    let node = &mut state.replicas[holder];
    (node.has_segment_copy, node.location) = (true, Some(Location::Segment));
    // The named copy supersedes a substitute copy on the same node, unless an entry pins that one.
    node.substitute_copies = node.substitute_copies.subtract(node.committed);
}

/// Lists each node with a location, paired with each node that can hold its replacement.
fn list_replacements(state: &State) -> impl Iterator<Item = (usize, usize)> {
    let holders = state.replicas.iter().enumerate().filter(|(_, node)| node.location.is_some());
    holders.flat_map(move |(replaced, _)| {
        (state.list_survivors())
            .filter(move |(target, node)| *target == replaced || node.location.is_none())
            .map(move |(target, _)| (replaced, target))
    })
}

fn is_known_invalid(holder: &Replica) -> bool {
    holder.location.is_some_and(|location| location == Location::Missing || holder.is_destroyed)
}

fn are_other_locations_valid(state: &State, replaced: usize, proposal: usize) -> bool {
    state.replicas.iter().enumerate().all(|(index, node)| {
        index == replaced || node.location.is_none() || state.has_valid_location(node, proposal)
    })
}

fn find_relocatable_proposal(state: &State) -> Option<usize> {
    state.find_applied_proposal().filter(|_| state.is_log_committed())
}
