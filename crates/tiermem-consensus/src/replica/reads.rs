//! Confirms the leadership for linearizable reads, without a lease.
//!
//! A read completes once both of these hold:
//! - A quorum has been in the term of this leader at some time after the read began. A voter shows
//!   that by answering a heartbeat of a round that started after the read arrived, or by reporting
//!   the nonce that the client drew for this read. The second way takes one hop less.
//! - The leader has applied its commit index as of the arrival, and an entry of its own term.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tiermem_proto::NodeId;
use tiermem_proto::fault::{Bug, is_planted};

use super::Replica;
use crate::Standing;
use crate::message::Body;
use crate::quorum::compute_quorum_value;

/// Further reads wait for one of these rounds, and then share the next.
const MAX_ROUNDS_IN_FLIGHT: u64 = 2;
/// A confirmation may arrive before its read, which may never arrive. It is kept for this long.
const CONFIRMATION_TICKS: u64 = 2;
/// Further confirmations are dropped, and their reads need a round.
const MAX_CONFIRMATION_COUNT: usize = 4096;
/// A read that no quorum confirms is forgotten after this many ticks.
pub const MAX_WAIT_TICKS: u64 = 200;

/// Identifies a read within one [`Replica`]. Later reads have higher IDs.
pub type ReadId = u64;

/// A random number that a client draws for one read, after that read has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadNonce(pub [u8; 16]);

struct PendingRead {
    id: ReadId,
    nonce: Option<ReadNonce>,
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
    /// The standing of each voter that has reported a nonce in this term, and the tick of that.
    confirmations: BTreeMap<(ReadNonce, NodeId), (Standing, u64)>,
    requested_round: u64,
    /// Every heartbeat carries it.
    pub started_round: u64,
    confirmed_round: u64,
}

impl Reads {
    /// Drops the reads and the confirmations of an earlier term or role.
    pub fn reset(&mut self) {
        self.pending.clear();
        self.confirmations.clear();
        (self.requested_round, self.confirmed_round) = (self.started_round, self.started_round);
    }

    pub fn remove_expired(&mut self, tick: u64) {
        self.confirmations.retain(|_, (_, start)| tick - *start <= CONFIRMATION_TICKS);
        while self.pending.pop_front_if(|read| tick - read.start_tick > MAX_WAIT_TICKS).is_some() {}
    }
}

impl Replica {
    /// Begins a linearizable read, unless this replica does not lead. The read may use the state
    /// machine once `Output::completed_reads` has its ID.
    ///
    /// With `nonce`, the client has asked other voters for [`Replica::confirm_read`], so no round
    /// starts for this read before [`Replica::hedge_reads`].
    pub fn request_read(&mut self, nonce: Option<ReadNonce>) -> Option<ReadId> {
        self.wake_group();
        if !self.is_leader() {
            return None;
        }
        let (index, start_tick) = (self.get_read_index(), self.tick_count);
        let reads = &mut self.reads;
        reads.last_id += 1;
        let (id, round) = (reads.last_id, reads.started_round + 1);
        if nonce.is_none() {
            reads.requested_round = round;
        }
        reads.pending.push_back(PendingRead { id, nonce, round, index, start_tick });
        Some(id)
    }

    /// Tells the leader that this replica is still in its term, after the read with `nonce` began.
    pub fn confirm_read(&mut self, nonce: ReadNonce) {
        if let Some(leader) = self.leader() {
            self.send(leader, Body::ReadConfirmation { term: self.term(), nonce });
        }
    }

    pub(super) fn record_confirmation(
        &mut self,
        (from, standing): (NodeId, Standing),
        term: u64,
        nonce: ReadNonce,
    ) {
        let has_space = self.reads.confirmations.len() < MAX_CONFIRMATION_COUNT;
        if self.is_leader() && term == self.term() && has_space {
            self.reads.confirmations.insert((nonce, from), (standing, self.tick_count));
        }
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
                && (read.round <= self.reads.confirmed_round
                    || read.nonce.is_some_and(|nonce| self.has_quorum_for_nonce(nonce)));
            self.output.completed_reads.extend(is_complete.then_some(read.id));
            !is_complete
        });
        self.reads.pending = pending;
    }

    fn has_quorum_for_nonce(&self, nonce: ReadNonce) -> bool {
        let confirmations = &self.reads.confirmations;
        let get_standing = |node| match () {
            () if node == self.options.node => Some(self.standing()),
            () if is_planted(Bug::IgnoredReadNonce) => {
                confirmations.iter().find(|(key, _)| key.1 == node).map(|(_, report)| report.0)
            }
            () => confirmations.get(&(nonce, node)).map(|(standing, _)| *standing),
        };
        let get_report = |node| Some((get_standing(node)?, 1));
        compute_quorum_value(&self.applied.membership, &self.lost, get_report) > 0
    }
}
