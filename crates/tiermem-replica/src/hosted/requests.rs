//! The proposals and reads that wait for a replica.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tiermem_consensus::{Proposal, ReadId};
use tiermem_proto::Error;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_shard::Outcome;
use tokio::time::Instant;

use super::HostedReplica;
use crate::host::ReplicaHost;
use crate::layout::ShardSnapshot;
use crate::waiters::Reply;

/// Read rounds are narrow while 95% of the confirmations take less than this, which bounds the latency
/// that the omitted voter could save. See `journal/design/request-path.md`.
const MAX_NARROW_ROUND_LATENCY: Duration = Duration::from_millis(3);

impl HostedReplica {
    /// When [`Self::hedge_late_requests`] has work.
    pub fn get_hedge_time(&self) -> Option<Instant> {
        self.reads.get_hedge_time().into_iter().chain(self.proposals.get_hedge_time()).min()
    }

    /// Brings in the lazy voters for the requests that the preferred ones have not answered in time.
    pub fn hedge_late_requests(&mut self, now: Instant) {
        if self.proposals.take_due_hedge(now) {
            self.replica.hedge_proposals();
        }
        if self.reads.take_due_hedge(now) {
            self.replica.hedge_reads();
        }
    }

    pub fn queue_proposal(&mut self, proposal: Proposal, reply: Reply<Outcome>) {
        self.queued_proposals.push((proposal, reply));
    }

    pub fn request_read(&mut self, host: &ReplicaHost, reply: Reply<ShardSnapshot>) {
        self.observe_term(host);
        self.replica
            .set_narrow_read_rounds(self.reads.get_hedge_delay() < MAX_NARROW_ROUND_LATENCY);
        match self.replica.request_read() {
            Some(id) => self.reads.add_waiter(id, self.tick_count, reply),
            None => drop(reply.send(Err(Error::not_leader(self.replica.leader())))),
        }
    }

    /// Appends the queued proposals as one batch.
    pub fn submit_proposals(&mut self, host: &ReplicaHost) {
        self.observe_term(host);
        if self.queued_proposals.is_empty() && self.resume_commands.is_empty() {
            return;
        }
        if self.shard.has_late_holder.swap(false, Ordering::Relaxed) {
            self.update_preferred_quorum(host);
        }
        let (commands, mut replies): (Vec<_>, Vec<_>) = self.queued_proposals.drain(..).unzip();
        if is_planted(Bug::ReversedBatchReplies) && replies.len() >= 16 {
            replies.reverse();
        }
        let resume_count = self.resume_commands.len() as u64;
        let first_index = (self
            .replica
            .propose(self.resume_commands.iter().cloned().map(Proposal::from).chain(commands)))
        .map(|index| index + resume_count);
        if first_index.is_some() {
            self.resume_commands.clear();
        }
        let other_leader = self.replica.leader().filter(|leader| *leader != host.member.id);
        for (offset, reply) in (0..).zip(replies) {
            match first_index {
                Some(index) => self.proposals.add_waiter(index + offset, self.tick_count, reply),
                None => drop(reply.send(Err(Error::not_leader(other_leader)))),
            }
        }
    }

    /// Answers the reads `ids`. The commands of the same output must have been applied.
    pub fn answer_reads(&mut self, host: &ReplicaHost, ids: Vec<ReadId>) {
        let mut snapshot = None;
        for id in ids {
            if let Some(reply) = self.reads.take_reply(id) {
                let snapshot = snapshot.get_or_insert_with(|| self.take_read_snapshot(host));
                let _ = reply.send(snapshot.clone());
            }
        }
    }

    fn take_read_snapshot(&self, host: &ReplicaHost) -> Result<ShardSnapshot, Error> {
        let snapshot = self.shard.take_snapshot();
        if self.has_data() {
            host.check_tenant_fence(&snapshot)?;
        }
        Ok(snapshot)
    }
}
