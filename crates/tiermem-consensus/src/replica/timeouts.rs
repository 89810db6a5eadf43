//! The timeouts that raft-rs cannot decide: that of an election on slow disks, that of a leader
//! whose responsive followers are no quorum, and all timeouts on a node that lacks CPU time.

use raft::StateRole;

use super::{ELECTION_TICKS, HEARTBEAT_TICKS, Replica};
use crate::RecoveryState;

/// A leader steps down after this many ticks without heartbeat responses of a quorum.
const QUORUM_TIMEOUT_TICKS: u64 = 20;
/// The election timeout grows by its normal length for this many ticks of the latest log write.
const WRITE_TICKS_PER_FACTOR: u64 = 2;
/// Limits that growth, because one stalled write says little about the next one.
const MAX_WRITE_FACTOR: u64 = 4;
const MAX_TIMEOUT_FACTOR: u64 = 32;
/// A term with a leader is stable after this many tick intervals.
const STABLE_TERM_INTERVALS: u64 = 400;
/// The terms from a stable one on in which the timeout factor counts elapsed time.
const BOUNDED_TERM_COUNT: u32 = 4;

#[derive(Default)]
pub(super) struct Timeouts {
    /// The duration of the latest log write.
    pub write_ticks: u64,
    /// The terms that have begun since this replica last knew a leader.
    pub election_count: u32,
    /// The tick of the election, or a later one in which a quorum had answered heartbeats.
    pub quorum_tick: u64,
    /// See [`Replica::set_timeout_factor`].
    factor: u32,
    /// The ticks that `factor` has skipped since the last performed one.
    pub skipped_tick_count: u32,
    /// The current tick interval, that of the last performed tick, and that of the start of the term.
    interval_index: u64,
    tick_interval_index: u64,
    term_interval_index: u64,
    /// What remains of `BOUNDED_TERM_COUNT`.
    bounded_term_count: u32,
}

impl Timeouts {
    /// Whether an awake replica skips ticks; see [`Replica::set_timeout_factor`].
    pub fn is_extended(&self) -> bool {
        self.factor > 1
    }

    pub fn record_new_term(&mut self) {
        self.election_count += 1;
        self.term_interval_index = self.interval_index;
        self.bounded_term_count = self.bounded_term_count.saturating_sub(1);
    }
}

impl Replica {
    /// Makes an awake replica perform only one tick in `factor`, which extends its timeouts and the
    /// intervals of its retries. A leader still sends heartbeats in the other ticks, because the
    /// factors of its followers may be lower.
    ///
    /// `interval_index` counts the tick intervals since a fixed origin. A lagging driver misses ticks, so
    /// counting those makes the timeouts grow with the square of the lag. The failover of a stable group
    /// counts intervals instead. A restart and repeated elections need the longer timeouts.
    pub fn set_timeout_factor(&mut self, factor: u32, interval_index: u64) {
        (self.timeouts.factor, self.timeouts.interval_index) = (factor, interval_index);
        if interval_index >= self.timeouts.term_interval_index + STABLE_TERM_INTERVALS
            && self.leader().is_some()
            && self.recovery_state() == RecoveryState::Active
        {
            self.timeouts.bounded_term_count = BOUNDED_TERM_COUNT;
        }
    }

    /// Skips this tick if the timeout factor requires that, and returns whether it has.
    pub(super) fn skip_lagging_tick(&mut self) -> bool {
        self.timeouts.skipped_tick_count += 1;
        let Timeouts { factor, skipped_tick_count, interval_index, .. } = self.timeouts;
        let is_overdue = self.timeouts.bounded_term_count > 0
            && interval_index >= self.timeouts.tick_interval_index + u64::from(factor);
        if skipped_tick_count >= factor || is_overdue || self.is_idle() || self.tick_count == 0 {
            self.timeouts.skipped_tick_count = 0;
            self.timeouts.tick_interval_index = interval_index;
            return false;
        }
        // These delays wait for no peer, and the group stays awake until they end.
        self.next_transfer_tick = self.next_transfer_tick.saturating_sub(1);
        self.core.advance_delay(1);
        if self.is_leader() && skipped_tick_count % HEARTBEAT_TICKS as u32 == 1 {
            self.raw.ping();
        }
        true
    }

    /// Whether this tick counts toward the election timeout.
    ///
    /// An election takes the fsync of the candidate and then those of the voters. A timeout below
    /// their sum lets none succeed, and a random part below one fsync splits the votes.
    pub(super) fn admit_election_tick(&mut self) -> bool {
        if self.leader().is_some() {
            self.timeouts.election_count = 0;
        }
        let Timeouts { write_ticks, election_count, .. } = self.timeouts;
        // A repeated pre-vote ends no election.
        if election_count == 0 || self.raw.raft.state == StateRole::PreCandidate {
            return true;
        }
        // An active voter keeps the longest timeout, which `delay_campaign` selects.
        if self.recovery_state() == RecoveryState::Recovering
            || self.election_timeout < ELECTION_TICKS.end - 1
        {
            self.select_distinct_timeout();
        }
        let factor = (write_ticks / WRITE_TICKS_PER_FACTOR)
            .clamp(1, MAX_WRITE_FACTOR)
            .saturating_mul(2u64.saturating_pow(election_count - 1));
        self.pending_updates.is_empty()
            && self.tick_count.is_multiple_of(factor.min(MAX_TIMEOUT_FACTOR))
    }

    /// Gives each voter another election timeout after a failed election, because random timeouts collide
    /// in a third of the terms. Among recovering voters, any second candidate makes an election fail.
    fn select_distinct_timeout(&mut self) {
        let rank = self.applied.membership.voters.range(..self.options.node).count();
        let offset = (rank + self.term() as usize) % ELECTION_TICKS.len();
        self.raw.raft.set_randomized_election_timeout(ELECTION_TICKS.start + offset);
    }

    /// Ends the role of a leader that can neither commit nor confirm reads. raft-rs also counts
    /// recovering voters, and the followers that hear such a leader would vote for no other.
    pub(super) fn check_leader_quorum(&mut self) {
        let quorum_tick = self.compute_quorum(self.tick_count, |peer| peer.heartbeat_tick);
        self.timeouts.quorum_tick = self.timeouts.quorum_tick.max(quorum_tick);
        if self.tick_count - self.timeouts.quorum_tick > QUORUM_TIMEOUT_TICKS {
            self.raw.raft.become_follower(self.term(), raft::INVALID_ID);
        }
    }
}
