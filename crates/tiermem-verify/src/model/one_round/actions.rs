//! The steps of the protocol, and the faults.

use tiermem_shard::LOCAL_COPY_COUNT;

use super::state::{CopyState, DiskImage, EntryState, NODE_COUNT, Replica, Role, WriteState};
use super::{OneRoundModel, Rule, State};

/// What a crash leaves of a running segment write. The record and the payload may be in two files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum TornWrite {
    Nothing,
    RecordOnly,
    Complete,
}

/// One step. A number is the index of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    Append(usize),
    FinishWrite(usize),
    Commit,
    SyncLog(usize),
    StartRewrite(usize),
    FinishRewrite(usize),
    /// Writes the missing copies, and commits three locations.
    Locate,
    DeleteCopy(usize),
    /// A committed deletion frees space.
    FreeSpace(usize),
    Elect(usize),
    /// An election that the leader misses. Each bit of `voter_mask` is the index of a granted vote.
    Depose {
        candidate: usize,
        voter_mask: u8,
    },
    AppendFromDeposedLeader(usize),
    CommitByDeposedLeader,
    InstallSnapshot(usize),
    DeletePayload,
    FinishErasure(usize),
    Split,
    EnterJoint,
    /// The operator then destroys the removed node.
    LeaveJoint,
    FillDisk(usize),
    Restart(usize, TornWrite),
    PowerCut(TornWrite),
    Destroy(usize),
    /// A restart with the log, but without the segments.
    LoseSegments(usize),
    CaptureImage(usize),
    /// A restart with the captured disk, or else with that before the proposal.
    RollBack(usize),
}

impl Action {
    /// Whether it can help a deposed leader to commit an entry that its successor lacks.
    pub(super) fn can_follow_dropped_entry(self) -> bool {
        matches!(
            self,
            Self::AppendFromDeposedLeader(_)
                | Self::FinishWrite(_)
                | Self::CommitByDeposedLeader
                | Self::Restart(..)
                | Self::Destroy(_)
                | Self::RollBack(_)
        )
    }
}

impl OneRoundModel {
    /// Lists the actions that need no client, operator, fault or election.
    pub(super) fn list_background_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let can_commit = self.can_commit_later_entry(state);
        for (index, replica) in state.list_running() {
            let has_log_copy = replica.copy == CopyState::Log;
            let candidates = [
                (Action::Append(index), state.find_leader().is_some()),
                (Action::FinishWrite(index), replica.entry == EntryState::Received),
                (Action::SyncLog(index), replica.entry >= EntryState::Recorded),
                (Action::StartRewrite(index), has_log_copy && !replica.is_full),
                (Action::FinishRewrite(index), replica.is_rewriting),
                (Action::DeleteCopy(index), can_commit && !self.is_pinned(state, replica)),
                (Action::FreeSpace(index), can_commit),
            ];
            actions.extend(select_enabled(candidates));
        }
        let can_locate = can_commit
            && state.write == WriteState::Unlocated
            && self.can_find_copy(state)
            && state.count_running(|replica| !replica.is_full && !replica.is_recovering)
                >= LOCAL_COPY_COUNT;
        let candidates =
            [(Action::Commit, self.is_acknowledged(state)), (Action::Locate, can_locate)];
        actions.extend(select_enabled(candidates));
    }

    pub(super) fn list_elections(&self, state: &State, actions: &mut Vec<Action>) {
        // A vote is stored after the earlier log updates, so it waits for a running write.
        let can_vote = |replica: &Replica| replica.entry != EntryState::Received;
        let has_entry = |replica: &Replica| replica.entry != EntryState::Absent;
        for (index, candidate) in state.list_running() {
            let grants_vote =
                |voter: &Replica| can_vote(voter) && (has_entry(candidate) || !has_entry(voter));
            if (candidate.role != Role::Incoming || state.is_joint)
                && can_vote(candidate)
                && self.has_quorum(state, grants_vote)
            {
                actions.push(Action::Elect(index));
                if self.bounds.deposed_leader
                    && state.find_leader().is_some()
                    && state.find_deposed_leader().is_none()
                {
                    let is_quorum = |voter_mask: &u8| {
                        let mut next = *state;
                        store_later_term(&mut next.replicas, *voter_mask);
                        let is_valid = |voter: &Replica| {
                            !voter.has_later_term
                                || voter.is_running() && !voter.is_leader && grants_vote(voter)
                        };
                        next.replicas[index].has_later_term
                            && next.replicas.iter().all(is_valid)
                            && self.has_quorum(&next, |voter| voter.has_later_term)
                    };
                    let voter_masks = (0..1 << NODE_COUNT).filter(is_quorum);
                    actions.extend(
                        voter_masks
                            .map(|voter_mask| Action::Depose { candidate: index, voter_mask }),
                    );
                }
            }
        }
    }

    pub(super) fn list_deposed_leader_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.find_deposed_leader().is_none() {
            return;
        }
        let accepts_term =
            |replica: &Replica| !replica.has_later_term || !self.has_rule(Rule::TermCheck);
        let followers = state.list_running().filter(|(_, replica)| accepts_term(replica));
        actions.extend(followers.map(|(index, _)| Action::AppendFromDeposedLeader(index)));
        if self.has_quorum(state, |replica| accepts_term(replica) && self.can_acknowledge(replica))
        {
            actions.push(Action::CommitByDeposedLeader);
        }
    }

    /// Lists the actions of clients and operators, the snapshots and the faults.
    pub(super) fn list_external_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (bounds, counts) = (self.bounds, state.counts);
        let can_commit = self.can_commit_later_entry(state);
        let is_allowed = |rule| can_commit && (state.is_resolved() || !self.has_rule(rule));
        let has_successor = state.count_running(|replica| replica.role == Role::Incoming) > 0;
        let leader_stays = state.find_leader().is_some_and(|leader| leader.role != Role::Outgoing);
        let can_leave = state.is_joint && leader_stays && is_allowed(Rule::LocateBeforeRemoval);
        actions.extend(select_enabled([
            (Action::DeletePayload, bounds.erasure && can_commit),
            (Action::Split, bounds.split && !state.is_joint && is_allowed(Rule::LocateBeforeSplit)),
            (Action::EnterJoint, has_successor && leader_stays),
            (Action::LeaveJoint, can_leave),
        ]));
        let can_capture = counts.images < bounds.images && self.can_roll_back(state);
        let torn_writes = [TornWrite::Nothing, TornWrite::RecordOnly, TornWrite::Complete];
        if counts.power_cuts < bounds.power_cuts {
            actions.extend(torn_writes.map(Action::PowerCut));
        }
        for (index, replica) in state.list_running() {
            let can_install = can_commit
                && !replica.is_leader
                && replica.entry != EntryState::Received
                && (replica.copy != CopyState::Log || !self.has_rule(Rule::LogCopyRetention));
            let can_erase = state.write == WriteState::Deleted
                && replica.has_logged_commit
                && (!replica.is_rewriting || !self.has_rule(Rule::ErasureAfterWrites));
            actions.extend(select_enabled([
                (Action::InstallSnapshot(index), can_install),
                (Action::FinishErasure(index), can_erase),
                (
                    Action::FillDisk(index),
                    counts.full_disks < bounds.full_disks && !replica.is_full,
                ),
                (Action::Destroy(index), counts.losses < bounds.losses),
                (Action::LoseSegments(index), counts.losses < bounds.losses),
                (Action::CaptureImage(index), can_capture && replica.entry >= EntryState::Recorded),
                (Action::RollBack(index), self.can_roll_back(state)),
            ]));
            if counts.restarts < bounds.restarts {
                actions.extend(torn_writes.map(|torn_write| Action::Restart(index, torn_write)));
            }
        }
    }

    fn is_pinned(&self, state: &State, replica: &Replica) -> bool {
        let is_logged = replica.has_logged_commit || !self.has_rule(Rule::PinUntilLogged);
        let is_needed =
            !state.is_resolved() && !state.has_split && self.has_rule(Rule::PinUntilLocated);
        !replica.knows_commit || !is_logged || is_needed
    }

    pub(super) fn apply_action(&self, state: &mut State, action: Action) {
        let can_rejoin = self.can_commit_later_entry(state);
        let leader = state.find_leader().copied().unwrap_or_default();
        let deposed_leader = state.find_deposed_leader().copied().unwrap_or_default();
        let is_committed = state.is_committed();
        let State { replicas, counts, .. } = state;
        match action {
            Action::Append(index) => {
                self.receive_append(&leader, &mut replicas[index]);
                replicas[index].is_recovering &= !(can_rejoin && replicas[index].has_logged_commit);
                replicas[index].has_later_term = deposed_leader.is_deposed;
                replicas[index].is_deposed = false;
            }
            Action::AppendFromDeposedLeader(index) => {
                self.receive_append(&deposed_leader, &mut replicas[index]);
            }
            Action::CommitByDeposedLeader => {
                replicas.iter_mut().for_each(|replica| replica.knows_commit |= replica.is_deposed);
                state.has_dropped_committed_entry |= state.write == WriteState::Dropped;
                if state.write == WriteState::Proposed {
                    state.write = WriteState::Unlocated;
                }
            }
            Action::FinishWrite(index) => {
                let replica = &mut replicas[index];
                if !replica.is_full {
                    (replica.entry, replica.copy) = (EntryState::Recorded, CopyState::Segment);
                } else if self.has_rule(Rule::LogFallback) {
                    (replica.entry, replica.copy) = (EntryState::Logged, CopyState::Log);
                }
            }
            Action::Commit => {
                replicas.iter_mut().for_each(|replica| replica.knows_commit |= replica.is_leader);
                if !is_committed {
                    state.write = WriteState::Unlocated;
                }
            }
            Action::SyncLog(index) => {
                replicas[index].entry = EntryState::Logged;
                replicas[index].has_logged_commit = replicas[index].knows_commit;
            }
            Action::StartRewrite(index) => replicas[index].is_rewriting = true,
            Action::FinishRewrite(index) => {
                (replicas[index].is_rewriting, replicas[index].copy) = (false, CopyState::Segment);
            }
            Action::Locate => *state = State { write: WriteState::Located, ..State::default() },
            Action::DeleteCopy(index) => replicas[index].copy = CopyState::Absent,
            Action::FreeSpace(index) => replicas[index].is_full = false,
            Action::Elect(index) | Action::Depose { candidate: index, .. } => {
                counts.elections += u8::from(leader.is_leader);
                for replica in replicas.iter_mut() {
                    replica.is_deposed = replica.is_leader && action != Action::Elect(index);
                    replica.is_leader = false;
                }
                if let Action::Depose { voter_mask, .. } = action {
                    store_later_term(replicas, voter_mask);
                }
                replicas[index].is_leader = true;
                if replicas[index].entry == EntryState::Absent {
                    state.has_dropped_committed_entry = is_committed;
                    state.write = WriteState::Dropped;
                }
            }
            Action::InstallSnapshot(index) => {
                let replica = &mut replicas[index];
                (replica.has_later_term, replica.is_deposed) = (deposed_leader.is_deposed, false);
                replica.entry = EntryState::Logged;
                (replica.knows_commit, replica.has_logged_commit) = (true, true);
                if replica.copy == CopyState::Log {
                    replica.copy = CopyState::Absent;
                }
            }
            Action::DeletePayload => state.write = WriteState::Deleted,
            Action::FinishErasure(index) => {
                replicas[index].copy = CopyState::Absent;
                replicas[index].has_finished_erasure = true;
            }
            Action::Split => state.has_split = true,
            Action::EnterJoint => state.is_joint = true,
            Action::LeaveJoint => {
                for replica in replicas {
                    *replica = match replica.role {
                        Role::Outgoing => Replica { role: Role::NonMember, ..Replica::default() },
                        _ => Replica { role: Role::Voter, ..*replica },
                    };
                }
                state.is_joint = false;
            }
            Action::FillDisk(index) => {
                counts.full_disks += 1;
                replicas[index].is_full = true;
            }
            Action::Restart(index, torn_write) => {
                counts.restarts += 1;
                state.has_truncated_intact_log |= self.restart(&mut replicas[index], torn_write);
            }
            Action::PowerCut(torn_write) => {
                counts.power_cuts += 1;
                for replica in replicas.iter_mut().filter(|replica| replica.is_running()) {
                    state.has_truncated_intact_log |= self.restart(replica, torn_write);
                }
            }
            Action::Destroy(index) => {
                counts.losses += 1;
                let role = replicas[index].role;
                replicas[index] = Replica { role, is_lost: true, ..Replica::default() };
            }
            Action::LoseSegments(index) => {
                counts.losses += 1;
                replicas[index].copy = CopyState::Absent;
                self.restart(&mut replicas[index], TornWrite::Nothing);
            }
            Action::CaptureImage(index) => {
                counts.images += 1;
                let mut booted = replicas[index];
                self.restart(&mut booted, TornWrite::Nothing);
                let Replica { entry, copy, has_logged_commit, has_finished_erasure, .. } = booted;
                replicas[index].image =
                    DiskImage { entry, copy, has_logged_commit, has_finished_erasure };
            }
            Action::RollBack(index) => {
                counts.losses += 1;
                counts.rollbacks += 1;
                let Replica { role, is_always_lazy, is_full, image, .. } = replicas[index];
                replicas[index] = Replica {
                    role,
                    is_always_lazy,
                    is_full,
                    image,
                    entry: image.entry,
                    copy: image.copy,
                    knows_commit: image.has_logged_commit,
                    has_logged_commit: image.has_logged_commit,
                    has_finished_erasure: image.has_finished_erasure,
                    is_recovering: self.has_rule(Rule::RecoveryAfterRollback),
                    ..Replica::default()
                };
            }
        }
    }

    fn receive_append(&self, leader: &Replica, replica: &mut Replica) {
        if replica.entry == EntryState::Absent {
            let has_payload =
                leader.entry == EntryState::Received || leader.copy != CopyState::Absent;
            let is_refused = replica.is_always_lazy
                || replica.is_recovering && !self.has_rule(Rule::RecoveringHolder);
            if leader.knows_commit || !has_payload || !self.has_rule(Rule::PayloadWithEntry) {
                replica.entry = EntryState::Logged;
                replica.has_logged_commit =
                    leader.knows_commit && self.has_rule(Rule::AtomicCommitIndex);
            } else if !is_refused {
                replica.entry = EntryState::Received;
            }
        }
        replica.knows_commit |= leader.knows_commit;
    }

    /// Returns whether the boot has truncated an entry of the stored log.
    fn restart(&self, replica: &mut Replica, torn_write: TornWrite) -> bool {
        let was_logged = replica.entry == EntryState::Logged;
        let has_record = match replica.entry {
            EntryState::Received => !replica.is_full && torn_write != TornWrite::Nothing,
            entry => entry == EntryState::Recorded && replica.copy == CopyState::Segment,
        };
        if has_record && torn_write == TornWrite::Complete {
            replica.copy = CopyState::Segment;
        }
        let is_truncated = !replica.has_logged_commit
            && replica.copy == CopyState::Absent
            && self.has_rule(Rule::BootTruncation);
        let has_entry = was_logged || has_record && self.has_rule(Rule::EntryRecovery);
        replica.entry =
            if has_entry && !is_truncated { EntryState::Logged } else { EntryState::Absent };
        (replica.is_leader, replica.is_rewriting, replica.is_recovering) = (false, false, true);
        (replica.is_deposed, replica.knows_commit) = (false, replica.has_logged_commit);
        was_logged && is_truncated
    }
}

fn store_later_term(replicas: &mut [Replica], voter_mask: u8) {
    for (index, replica) in replicas.iter_mut().enumerate() {
        replica.has_later_term = voter_mask & (1 << index) != 0;
    }
}

fn select_enabled<const N: usize>(candidates: [(Action, bool); N]) -> impl Iterator<Item = Action> {
    candidates.into_iter().filter_map(|(action, is_enabled)| is_enabled.then_some(action))
}
