//! A group without work runs its Raft clock at a twentieth of the speed.
//!
//! The leader decides, and marks its heartbeats; a follower is idle while the latest heartbeat was
//! marked. Any request to a replica wakes the whole group, so the failover of an idle group takes
//! one normal election timeout from the first request. Without one, it takes twenty.
//!
//! Invariant: idleness changes only the timing of ticks, on which no guarantee depends.

use tiermem_proto::NodeId;

use super::Replica;
use crate::RecoveryState;
use crate::message::MessageKind;

/// An idle replica performs one tick in this many.
pub const IDLE_TICK_DIVISOR: u32 = 20;
/// A leader becomes idle after this many ticks without work.
const QUIET_TICKS: u32 = 40;

#[derive(Default)]
pub(super) struct Idleness {
    pub is_idle: bool,
    /// The ticks since the last work, or while idle, since the last performed tick.
    tick_count: u32,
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
        let stays_awake = match self.is_leader() {
            true => self.has_leader_work(desired_voters),
            false => !self.idleness.is_idle || self.leader().is_none(),
        };
        if stays_awake {
            self.wake_replica();
            return true;
        }
        self.idleness.tick_count += 1;
        let Idleness { is_idle, tick_count } = self.idleness;
        if tick_count < if is_idle { IDLE_TICK_DIVISOR } else { QUIET_TICKS } {
            return !is_idle;
        }
        self.idleness = Idleness { is_idle: true, tick_count: 0 };
        if !is_idle {
            self.raw.ping();
        }
        true
    }

    /// Whether a member is missing, lags or has to change, or the leadership has to.
    fn has_leader_work(&self, desired_voters: &[NodeId]) -> bool {
        let (raft, members) = (&self.raw.raft, &self.applied.membership.members);
        let last_index = raft.raft_log.last_index();
        desired_voters.first() != Some(&self.options.node)
            || members.keys().any(|node| !desired_voters.contains(node))
            || self.count_active_voters() < desired_voters.len()
            || raft.lead_transferee.is_some()
            || self.applied.index < last_index
            || raft.prs().iter().any(|(_, progress)| progress.matched < last_index)
    }

    /// Follows the sender of a message that has been handled. A response says nothing new, and one
    /// that was delayed must not undo the decision of the leader.
    pub(super) fn observe_idleness(&mut self, from: NodeId, kind: Option<MessageKind>, idle: bool) {
        if !idle && !kind.is_some_and(MessageKind::is_response) {
            self.wake_replica();
        } else if idle && kind == Some(MessageKind::Heartbeat) && self.leader() == Some(from) {
            let is_idle = self.recovery_state() == RecoveryState::Active;
            self.idleness = Idleness { is_idle, tick_count: 0 };
        }
    }
}
