//! Confirms the leadership for linearizable reads, without a lease.
//!
//! A read completes once both of these hold:
//! - A quorum has been in the term of this leader at some time after the read began. A voter shows
//!   that by answering a heartbeat of a round that started after the read arrived. No message that
//!   arrived before the read proves it, whatever the client claims about that message.
//! - The leader has applied its commit index as of the arrival, possibly early, and an entry of its own term.

use std::collections::VecDeque;

use raft::eraftpb::Message;
use tiermem_proto::{NodeId, VOTER_COUNT};

use super::Replica;

/// Further reads wait for one of these rounds, and then share the next.
const MAX_ROUNDS_IN_FLIGHT: u64 = 2;
/// The recipients of a narrow round: one more than a quorum needs, so that one late voter delays no read.
const NARROW_PEER_COUNT: usize = VOTER_COUNT / 2 + 1;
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
    /// See [`Replica::set_narrow_read_rounds`].
    has_narrow_rounds: bool,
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

    /// Selects whether a round omits the least preferred voter until it is hedged. That saves a quarter
    /// of its messages, but on a network with jitter, the second of four answers comes sooner.
    pub fn set_narrow_read_rounds(&mut self, is_narrow: bool) {
        self.reads.has_narrow_rounds = is_narrow;
    }

    /// Starts a round with all members for all pending reads. The driver calls it when a read is late.
    pub fn hedge_reads(&mut self) {
        self.reads.requested_round = self.reads.started_round + 1;
        self.start_read_round(u64::MAX, false);
    }

    /// Starts the round that reads have requested.
    pub(super) fn start_requested_round(&mut self) {
        self.start_read_round(MAX_ROUNDS_IN_FLIGHT, self.reads.has_narrow_rounds);
    }

    fn send_read_heartbeats(&mut self, is_narrow: bool) {
        let first_index = self.raw.raft.msgs.len();
        self.raw.ping();
        for heartbeat in &mut self.raw.raft.msgs[first_index..] {
            heartbeat.index = self.reads.started_round;
        }
        if is_narrow && let Some(preferred) = self.list_ready_voters().get(..NARROW_PEER_COUNT) {
            let is_omitted =
                |message: &mut Message| !preferred.contains(&NodeId(message.to as u32));
            self.raw.raft.msgs.extract_if(first_index.., is_omitted).for_each(drop);
        }
    }

    fn start_read_round(&mut self, max_rounds_in_flight: u64, is_narrow: bool) {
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
            self.send_read_heartbeats(is_narrow);
        }
    }

    /// Adds the reads that are confirmed and applied to the output.
    pub(super) fn complete_reads(&mut self) {
        let mut pending = std::mem::take(&mut self.reads.pending);
        pending.retain_mut(|read| {
            read.index = read.index.or_else(|| self.get_read_index());
            let is_complete = read.index.is_some_and(|index| index <= self.get_readable_index())
                && read.round <= self.reads.confirmed_round;
            self.output.completed_reads.extend(is_complete.then_some(read.id));
            !is_complete
        });
        self.reads.pending = pending;
    }
}
