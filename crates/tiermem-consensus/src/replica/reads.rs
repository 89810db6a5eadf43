//! Confirms the leadership for linearizable reads, without a lease.
//!
//! A read completes once both of these hold:
//! - A quorum has been in the term of this leader at some time after the read began. A voter shows
//!   that by answering a heartbeat of a round that started after the read arrived. No message that
//!   arrived before the read proves it, whatever the client claims about that message.
//! - The leader has applied its commit index as of the arrival, and an entry of its own term.

use std::collections::VecDeque;

use super::Replica;

/// Further reads wait for one of these rounds, and then share the next.
const MAX_ROUNDS_IN_FLIGHT: u64 = 2;
/// A read that no quorum confirms is forgotten after this many ticks.
pub const MAX_WAIT_TICKS: u64 = 200;

/// Identifies a read within one [`Replica`]. Later reads have higher IDs.
pub type ReadId = u64;

struct PendingRead {
    id: ReadId,
    /// The first round that starts after its arrival.
    round: u64,
    /// The commit index to apply first. A leader knows it once it has committed in its term.
    index: Option<u64>,
    start_tick: u64,
}

#[derive(Default)]
pub(super) struct Reads {
    last_id: ReadId,
    pending: VecDeque<PendingRead>,
    requested_round: u64,
    /// Every heartbeat carries it.
    pub started_round: u64,
    confirmed_round: u64,
}

impl Reads {
    /// Drops the reads of an earlier term or role.
    pub fn reset(&mut self) {
        self.pending.clear();
        (self.requested_round, self.confirmed_round) = (self.started_round, self.started_round);
    }

    pub fn remove_expired(&mut self, tick: u64) {
        while self.pending.pop_front_if(|read| tick - read.start_tick > MAX_WAIT_TICKS).is_some() {}
    }
}

impl Replica {
    /// Begins a linearizable read, unless this replica does not lead. The read may use the state
    /// machine once `Output::completed_reads` has its ID.
    pub fn request_read(&mut self) -> Option<ReadId> {
        self.wake_group();
        if !self.is_leader() {
            return None;
        }
        let (index, start_tick) = (self.get_read_index(), self.tick_count);
        let reads = &mut self.reads;
        reads.last_id += 1;
        let (id, round) = (reads.last_id, reads.started_round + 1);
        reads.requested_round = round;
        reads.pending.push_back(PendingRead { id, round, index, start_tick });
        Some(id)
    }

    fn get_read_index(&self) -> Option<u64> {
        let raft = &self.raw.raft;
        raft.commit_to_current_term().then_some(raft.raft_log.committed)
    }

    /// Starts a round for all pending reads. The driver calls it when a read is late.
    pub fn hedge_reads(&mut self) {
        self.reads.requested_round = self.reads.started_round + 1;
        self.start_read_round(u64::MAX);
    }

    /// Starts the round that reads have requested. It includes the lazy voters, because the
    /// second of four answers comes much sooner than the second of two.
    pub(super) fn start_requested_round(&mut self) {
        self.start_read_round(MAX_ROUNDS_IN_FLIGHT);
    }

    fn start_read_round(&mut self, max_rounds_in_flight: u64) {
        let Reads { requested_round, started_round, mut confirmed_round, .. } = self.reads;
        if confirmed_round < started_round {
            let round = self.compute_quorum(started_round, |peer| peer.read_round);
            confirmed_round = confirmed_round.max(round);
            self.reads.confirmed_round = confirmed_round;
        }
        // Before its first commit in this term, a leader may not know the latest configuration.
        if requested_round > started_round
            && started_round - confirmed_round < max_rounds_in_flight
            && self.is_leader()
            && self.raw.raft.commit_to_current_term()
        {
            self.reads.started_round += 1;
            self.raw.ping();
        }
    }

    /// Adds the reads that are confirmed and applied to the output.
    pub(super) fn complete_reads(&mut self) {
        let mut pending = std::mem::take(&mut self.reads.pending);
        pending.retain_mut(|read| {
            read.index = read.index.or_else(|| self.get_read_index());
            let is_complete = read.index.is_some_and(|index| index <= self.applied.index)
                && read.round <= self.reads.confirmed_round;
            self.output.completed_reads.extend(is_complete.then_some(read.id));
            !is_complete
        });
        self.reads.pending = pending;
    }
}
