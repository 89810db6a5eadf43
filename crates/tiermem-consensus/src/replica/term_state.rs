//! What a replica lets other tasks say about its term, so that a read needs no round of heartbeats.
//!
//! A read of the applied state of a leader is linearizable if that state has its `read_index`, and two of
//! its `voter_instances` have the same `term` and `leader` at some time after the read began. Three active
//! voters have then been in that term since, so no later leader can have committed before the read began.
//!
//! Invariant: the driver publishes [`Replica::get_term_state`] after each [`Replica::poll`], before any of
//! that output leaves. No vote, acknowledgement or commit index is thus ever ahead of the publication.

use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{NodeId, VOTER_COUNT};

use super::Replica;
use crate::RecoveryState;

/// The term of a replica that counts in the confirmation of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TermState {
    /// The current term. The replica has neither voted nor acknowledged in a higher one.
    pub term: u64,
    /// The leader of `term`.
    pub leader: NodeId,
    /// The random number of the replica object, which no other boot, shard or cluster has.
    pub instance: u64,
    /// Present if the replica is that leader.
    pub leader_state: Option<LeaderState>,
}

/// What a read of a leader needs beside its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaderState {
    /// The commit index. A follower may have applied a split up to it, whose child accepts writes.
    pub read_index: u64,
    /// The instances of the other voters that are active and have responded lately; at least two.
    pub voter_instances: [Option<u64>; VOTER_COUNT - 1],
}

impl Replica {
    /// See [`TermState::instance`].
    pub fn instance(&self) -> u64 {
        self.instance
    }

    /// `None` unless this replica and any two of the instances of its leader are a quorum.
    pub fn get_term_state(&self) -> Option<TermState> {
        let (term, leader) = (self.term(), self.leader()?);
        let is_active = self.recovery_state() == RecoveryState::Active
            || !self.is_leader() && is_planted(Bug::RecoveringTermState);
        let is_current = term >= self.floor.position.term
            && !self.has_diverged()
            && !self.lost.contains_key(&leader)
            && self.applied.membership.members.contains_key(&leader);
        if !is_active || !is_current {
            return None;
        }
        let leader_state = if self.is_leader() { Some(self.get_leader_state()?) } else { None };
        Some(TermState { term, leader, instance: self.instance, leader_state })
    }

    fn get_leader_state(&self) -> Option<LeaderState> {
        let (raft, membership) = (&self.raw.raft, &self.applied.membership);
        let has_plain_quorum = membership.voters.len() == VOTER_COUNT
            && membership.voters.contains(&self.options.node)
            && membership.outgoing_voters.is_empty()
            && !self.has_core()
            && !raft.has_pending_conf()
            && !self.floor.is_resuming
            && self.get_last_position() >= self.floor.position;
        // Before that, the leader may lack committed entries and the latest configuration.
        let has_applied_own_entry = self.applied.term == raft.term;
        if !(has_applied_own_entry || is_planted(Bug::TermStateBeforeFirstCommit))
            || !(has_plain_quorum
                || is_planted(Bug::TermStateWithoutPlainQuorum)
                || is_planted(Bug::TermStateBeforeFirstCommit))
        {
            return None;
        }
        let mut instances = (membership.voters.iter())
            .filter(|node| **node != self.options.node && !self.lost.contains_key(node))
            .filter(|node| {
                self.is_peer_active(**node)
                    || is_planted(Bug::RecoveringTermState) && self.peers.contains_key(node)
            })
            .map(|node| self.peers[node].instance);
        let voter_instances = std::array::from_fn(|_| instances.next());
        let has_quorum = voter_instances.iter().flatten().count() >= VOTER_COUNT / 2;
        has_quorum.then_some(LeaderState { read_index: raft.raft_log.committed, voter_instances })
    }
}
