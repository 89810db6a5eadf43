//! A group without work runs its Raft clock at a twentieth of the speed.
//!
//! The leader decides, and marks its heartbeats; a follower is idle while the latest heartbeat was
//! marked. Any request to a replica wakes the whole group, and so does one missed heartbeat.
//!
//! Two nodes may share many groups, and one awake group, their *sentinel*, suffices to detect the failure
//! of either. The driver passes what a sentinel finds to the idle replicas; see [`Replica::suspect_peer`].
//!
//! Invariant: idleness changes only the timing of ticks, on which no guarantee depends.

use tiermem_proto::{NodeId, VOTER_COUNT};

use super::{ELECTION_TICKS, HEARTBEAT_TICKS, Replica};
use crate::RecoveryState;
use crate::message::{Body, MessageKind};

/// An idle replica performs one tick in this many.
pub const IDLE_TICK_DIVISOR: u32 = 20;
/// A leader becomes idle after this many ticks without work.
const QUIET_TICKS: u32 = 40;
/// The same for a leader whose followers all have a sentinel.
const MONITORED_QUIET_TICKS: u32 = 6;
/// A member counts as absent from this many ticks without a response on.
const ABSENCE_TICKS: u64 = ELECTION_TICKS.start as u64 + 1;
/// A follower suspects its leader one tick before the shortest election timeout.
const SUSPICION_TICKS: usize = ELECTION_TICKS.start - 1;

#[derive(Default)]
pub(super) struct Idleness {
    pub is_idle: bool,
    /// The ticks since the last work, or while idle, since the last performed tick.
    tick_count: u32,
    /// See [`Replica::record_sentinels`].
    is_monitored: bool,
}

impl Replica {
    /// Whether the replica performs only one tick in [`IDLE_TICK_DIVISOR`].
    pub fn is_idle(&self) -> bool {
        self.idleness.is_idle
    }

    /// Makes an idle replica perform its next tick. A driver that calls this needs to tick an idle
    /// replica only once in [`IDLE_TICK_DIVISOR`] intervals.
    pub fn skip_idle_ticks(&mut self) {
        if self.idleness.is_idle {
            self.idleness.tick_count = IDLE_TICK_DIVISOR - 1;
        }
    }

    /// Tells a leader, for its next tick, that each follower is in another group that is awake. It then
    /// becomes idle sooner, and also while a member is absent.
    pub fn record_sentinels(&mut self) {
        self.idleness.is_monitored = true;
    }

    /// The peers that this awake replica is about to count as failed. Each is listed for one tick.
    pub fn list_new_suspects(&self) -> impl Iterator<Item = NodeId> {
        let members = self.applied.membership.members.keys().copied();
        let members = members.filter(|_| self.timeouts.skipped_tick_count == 0);
        members.filter(|node| match self.is_leader() {
            true => self.measure_inactivity(*node) == ABSENCE_TICKS - 1,
            false => {
                self.leader() == Some(*node) && self.raw.raft.election_elapsed == SUSPICION_TICKS
            }
        })
    }

    /// Makes an idle replica continue as if it had missed `node` at the normal speed, because another
    /// group has. If `node` runs after all, its answer ends the suspicion.
    pub fn suspect_peer(&mut self, node: NodeId) {
        if !self.is_idle() {
            return;
        }
        if self.leader() == Some(node) {
            self.wake_group();
            // The leader has one tick to answer before any follower campaigns.
            self.raw.raft.election_elapsed =
                self.raw.raft.election_elapsed.max(SUSPICION_TICKS - 1);
        } else if self.is_leader()
            && self.is_peer_active(node)
            && let Some(peer) = self.peers.get_mut(&node)
        {
            peer.last_response_tick = Some(self.tick_count.saturating_sub(ABSENCE_TICKS));
            self.raw.ping();
        }
    }

    /// Returns the group to the normal speed, because a client or an operator needs it.
    pub fn wake_group(&mut self) {
        if self.wake_replica() && !self.is_leader() {
            self.send_probes(&[]);
        }
    }

    /// Returns whether the replica was idle. The followers learn of it from the next message.
    pub(super) fn wake_replica(&mut self) -> bool {
        std::mem::take(&mut self.idleness).is_idle
    }

    /// Counts a tick of the driver, and returns whether Raft performs it.
    pub(super) fn admit_tick(&mut self, desired_voters: &[NodeId]) -> bool {
        let is_monitored = std::mem::take(&mut self.idleness.is_monitored);
        if self.tick_count == 0
            && self.recovery_state() == RecoveryState::Recovering
            && self.leader().is_none()
        {
            // The group may have become idle during the absence of this replica.
            self.send_probes(&[]);
        }
        let stays_awake = match self.is_leader() {
            true => self.has_leader_work(desired_voters, is_monitored),
            false => {
                !self.idleness.is_idle
                    || self.leader().is_none()
                    || self.raw.raft.election_elapsed > HEARTBEAT_TICKS
            }
        };
        if stays_awake {
            self.wake_group();
            return true;
        }
        self.idleness.tick_count += 1;
        let Idleness { is_idle, tick_count, .. } = self.idleness;
        let quiet_ticks = if is_monitored { MONITORED_QUIET_TICKS } else { QUIET_TICKS };
        if tick_count < if is_idle { IDLE_TICK_DIVISOR } else { quiet_ticks } {
            return !is_idle;
        }
        self.idleness = Idleness { is_idle: true, ..Idleness::default() };
        match is_idle {
            true => self.core.advance_delay((IDLE_TICK_DIVISOR - 1).into()),
            false => self.raw.ping(),
        }
        true
    }

    /// Whether a member lags, is late or has to change, or the leadership or the core has to. Unless
    /// `is_monitored`, an absent member counts too.
    fn has_leader_work(&self, desired_voters: &[NodeId], is_monitored: bool) -> bool {
        let (raft, membership) = (&self.raw.raft, &self.applied.membership);
        let last_index = raft.raft_log.last_index();
        let is_ignored = |node: NodeId| {
            node == self.options.node
                || is_monitored && self.measure_inactivity(node) >= ABSENCE_TICKS
        };
        let is_current = |node: NodeId| {
            self.measure_inactivity(node) <= HEARTBEAT_TICKS as u64
                && self.is_peer_active(node)
                && raft
                    .prs()
                    .get(node.0.into())
                    .is_some_and(|progress| progress.matched == last_index)
        };
        let is_outside_core =
            |node: NodeId| membership.core.is_some_and(|core| !core.contains(&node));
        desired_voters.first().is_none_or(|preferred| !is_ignored(*preferred))
            || membership.members.len() != desired_voters.len()
            || desired_voters.iter().any(|node| !membership.voters.contains(node))
            || desired_voters.iter().any(|node| !is_ignored(*node) && !is_current(*node))
            || self.recovery_state() != RecoveryState::Active
            || self.count_active_voters() <= VOTER_COUNT / 2
            || self.list_active_voters().any(is_outside_core)
            || raft.lead_transferee.is_some()
            || self.applied.index < last_index
    }

    /// Follows the sender of a message that has been handled. A response says nothing new, and one
    /// that was delayed must not undo the decision of the leader.
    pub(super) fn observe_idleness(&mut self, from: NodeId, kind: Option<MessageKind>, idle: bool) {
        if !idle && !kind.is_some_and(MessageKind::is_response) {
            let was_idle = self.wake_replica();
            // The leader must wake too, even if `from` cannot reach it, or the followers would depose it.
            match self.leader().filter(|_| was_idle) {
                Some(leader) if leader == self.options.node => self.raw.ping(),
                Some(leader) if leader != from => self.send(leader, Body::Probe),
                _ => {}
            }
        } else if idle && kind == Some(MessageKind::Heartbeat) && self.leader() == Some(from) {
            let is_idle = self.recovery_state() == RecoveryState::Active;
            self.idleness = Idleness { is_idle, ..Idleness::default() };
        }
    }
}
