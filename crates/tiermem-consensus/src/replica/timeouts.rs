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
}

impl Replica {
    /// Makes an awake replica perform only one tick in `factor`, which extends its timeouts and the
    /// intervals of its retries. A leader still sends heartbeats in the other ticks, because the
    /// factors of its followers may be lower.
    pub fn set_timeout_factor(&mut self, factor: u32) {
        self.timeouts.factor = factor;
    }

    /// Skips this tick if the timeout factor requires that, and returns whether it has.
    pub(super) fn skip_lagging_tick(&mut self) -> bool {
        self.timeouts.skipped_tick_count += 1;
        let Timeouts { factor, skipped_tick_count, .. } = self.timeouts;
        if skipped_tick_count >= factor || self.is_idle() || self.tick_count == 0 {
            self.timeouts.skipped_tick_count = 0;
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
        if self.recovery_state() == RecoveryState::Recovering {
            self.select_distinct_timeout();
        }
        let factor = (write_ticks / WRITE_TICKS_PER_FACTOR)
            .clamp(1, MAX_WRITE_FACTOR)
            .saturating_mul(2u64.saturating_pow(election_count - 1));
        self.pending_updates.is_empty()
            && self.tick_count.is_multiple_of(factor.min(MAX_TIMEOUT_FACTOR))
    }

    /// Gives each voter another election timeout. An election among recovering voters needs all votes, so
    /// any second candidate makes it fail, and random timeouts collide in a third of the terms.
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
